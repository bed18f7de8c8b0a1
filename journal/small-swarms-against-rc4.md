# Small swarms against 1.0.0-rc.4

The work of 1.0.0-rc.5 was aimed at the whole `loom`, on the condition that `home`, `hot`, `full-size` and `thousand` reach their losses no later than before.
We timed rc.4 (`6b772678`) against rc.5 twice, in shortened runs.

**At `db69b1c1`, `home` is 8% sooner, `hot` is 12% sooner, and `full-size` is level. [`thousand` misses the condition](#a-thousand-nodes-on-one-machine):** both releases overloaded the machine, and rc.5 did much worse.
We also timed rc.5 [against the first version](#against-the-first-version).

## The second timing

This is `db69b1c1`, by [the first timing's method](#method), with its levels and the new seed 27653. Each cell lists all three runs, in order.
None was void, broke a promise, stalled a part, named a suspect or had an unplanned exit.

| | rc.4 | rc.5 | rc.5 over rc.4, by the medians |
| --- | --- | --- | --- |
| **`home`: time to 2.1,** s | 74.9; 72.0; over 80 | 69.4; 67.6; 69.1 | 0.92 |
| time to 2.15, s | 61.7; 61.9; 70.9 | 60.8; 58.5; 59.4 | 0.96 |
| saved loss at 80 s | 2.083; 2.078; 2.108 | 2.064; 2.059; 2.061 | |
| useful tokens/s | 80,980; 82,146; 74,532 | 93,193; 92,688; 93,188 | 1.15 |
| failover, p99 s | 20.3; 20.4; 21.8 | 20.7; 20.0; 20.2 | |
| unsaved age, p99 s | 19.0; 18.7; 18.6 | **20.2; 21.0; 19.8** | |
| the share of its rows that the worst host learned from | 96%; 94%; 90% | **87%; 86%; 88%** | |
| timeouts | 11,251; 11,922; 14,146 | 13,298; 12,800; 12,663 | |
| **`hot`: time to 2.2,** s | 65.4; 68.0; 66.2 | 58.9; 57.9; 58.3 | 0.88 |
| saved loss at 70 s (none reached 2.15) | 2.183; 2.191; 2.183 | 2.155; 2.151; 2.151 | |
| useful tokens/s | 34,424; 33,482; 33,861 | 41,672; 41,763; 41,974 | 1.23 |
| unsaved age, p99 s | 14.5; 14.7; 14.8 | **14.9; 15.4; 15.1** | |
| the worst host's share | 96%; 88%; 96% | 86%; 89%; 89% | |
| timeouts | 481; 587; 433 | **1,672; 1,485; 1,288** | |
| calls that ended as `starved` | 429; 1,918; 1,054 | **7,065; 5,491; 5,734** | |
| **`full-size`: time to 2.6,** s | 96.7; 86.6; 88.4 | 84.1; 87.4; 89.9 | 0.99, within the spread |
| time to 2.75, s | 83.7; 76.9; 76.1 | 66.9; 73.6; 72.5 | 0.94 |
| saved loss at 120 s | 2.472; 2.455; 2.461 | 2.470; 2.470; 2.515 | |
| useful tokens/s | 6,817; 7,299; 7,033 | 7,696; 8,041; 7,461 | 1.09 |
| unsaved age, p99 s | 45.6; 36.0; 39.6 | 48.1; 44.5; 44.2 | |
| the worst host's share | 94%; 91%; 91% | 95%; 94%; 93% | |
| timeouts | 417; 629; 510 | 52; 65; 44 | |
| processor time of all three, s | 5,058; 4,925; 5,006 | 4,081; 4,110; 4,107 | 0.82 |
| the cores' wait for physical ones, s | 25; 4; 18 | 2; 2; 3 | |

Figures in bold are worse in every run of rc.5 than in any of rc.4. In `full-size`, rc.5 was later to 2.6 in two of the three pairs.

## A thousand nodes on one machine

**`thousand` misses the condition: rc.5 (`2bfb4582`, 38 commits before the one above) was worse than rc.4 in every pair.** It made two thirds of the useful tokens, and its saved loss ended at 4.12, against 2.91.
All six runs were void, since the machine could not keep up. So they show how each release behaves on an overloaded machine, and not how fast it is among a thousand computers.
No run reached either level that we had chosen, 2.75 and 2.5.

The method is the same, on another machine of the same kind:

```sh
target/release/hivemesh lab run --seed 52919 --set record.score_every_s=10 scenarios/thousand.toml \
    --out out/thousand --data $text --calm --set train_s=110
```

| `thousand`, all void | rc.4, 1 | rc.4, 2 | rc.4, 3 | rc.5, 1 | rc.5, 2 | rc.5, 3 |
| --- | --- | --- | --- | --- | --- | --- |
| **the last saved loss,** at 110 to 114 s | 2.906 | 3.124 | 2.802 | 4.122 | 4.195 | 3.870 |
| **useful tokens/s** | 29,504 | 26,134 | 28,095 | 16,313 | 19,517 | 18,496 |
| packets that were late | 3.6% | 7.0% | 5.1% | 20.3% | 19.2% | 20.4% |
| a step, median s | 9.25 | 10.5 | 8.75 | 20.0 | 28.5 | 22.5 |
| unsaved age, p99 s | 29.9 | 23.3 | 18.9 | 45.3 | 53.8 | 56.5 |
| calls that broke the promised deadline | 3 | 0 | 0 | 14 | 4 | 16 |
| calls: `ok` | 2,537,111 | 2,055,194 | 2,279,351 | 1,350,740 | 1,599,221 | 1,551,418 |
| `starved` | 682,333 | 870,057 | 621,265 | 2,928,903 | 2,834,648 | 3,334,343 |
| `moved` | 2,085 | 2,981 | 1,343 | 13,432 | 12,139 | 13,758 |
| `timeout` | 5,026 | 6,092 | 10,759 | 1,546 | 209 | 326 |
| the whole run, s | 303 | 306 | 306 | 238 | 240 | 237 |
| the machine's processor time, s | 6,747 | 6,961 | 6,917 | 5,926 | 6,140 | 6,005 |
| its cores' wait for physical ones, s | 275 | 38 | 37 | 42 | 62 | 56 |

No other promise broke, and no run stalled a part, named a suspect or had an unplanned exit.

- **rc.5 makes half as many calls again, and 61 to 66% of them end as `starved`,** against 21 to 29%. Our guess is that it slows down too little on an overloaded machine. We did not keep the histories, so this is not traced.
- The whole run is 68 s shorter with rc.5. If it starts to train that much sooner after the launch, it may do so in a less settled swarm. We did not check.
- rc.4 too is far slower here than [rc.3 was](timing-of-rc3.md#after-the-last-fixes), at 40,531 tokens/s. Those runs scored the saved model half as often, on another machine, so the figures can't be compared.

## Against the first version

**In a `home` of 60 s, rc.5 (`db69b1c1`) reaches 2.3 in 40 s, where [the first version](baseline.md) (`2feb6277`) takes 51.** It makes 4.8 times the useful tokens, with 2.7 times the processor time.
**The first version is sooner to 2.75,** saves its work sooner and fails over sooner. No run was void, broke a promise or had an unplanned exit.

The builds took turns as above, and the three levels were chosen beforehand. The first version can only score every 20 s, so both did, and the interpolated times are coarse.

```sh
target/release/hivemesh lab run scenarios/home.toml --seed 70141 --out out/home --data $text \
    --set train_s=60 --set faults.0.at_s=20 --set 'faults.0.restart_after_s=[20,30]'
```

| `home` | the first version | rc.5 |
| --- | --- | --- |
| time to 2.75, s | under 20 in all | 33.5; 33.5; 32.6 |
| time to 2.3, s | 51.4; 51.6; 50.6 | 39.8; 40.0; 39.5 |
| time to 2.2, s | over 60 in all | 50.5; 51.3; 49.7 |
| saved loss at 20 s | 2.599; 2.605; 2.604 | 3.715; 3.689; 3.573 |
| at 40 s | 2.353; 2.349; 2.337 | 2.284; 2.300; 2.269 |
| at 60 s | 2.260; 2.264; 2.268 | 2.125; 2.123; 2.126 |
| useful tokens/s | 18,279; 17,937; 18,236 | 85,665; 87,152; 86,707 |
| failover, p99 s | 10.8; 10.7; 10.4 | 14.0; 14.2; 14.3 |
| unsaved age, p99 s | 8.3; 8.4; 8.6 | 18.4; 18.6; 18.6 |
| timeouts | 5,205; 4,778; 5,227 | 13,118; 14,947; 14,614 |
| processor time, s | 468; 408; 413 | 1,082; 1,114; 1,166 |

## The first timing

This was of rc.5 before its last fixes (`01c28784`), in shortened runs of the first three.

**`hot` is 14% sooner. `home` is 5% sooner by the medians, though one void run was the latest of all six. `full-size` misses the condition: its median is 2% later,**
which is within the spread, and its worst run is 12% later than rc.4's worst. `thousand` was not run.
None of the eighteen runs broke a promise, stalled a part, named a suspect or had an unplanned exit.

| median (range) of three | rc.4 | rc.5 | rc.5 over rc.4 |
| --- | --- | --- | --- |
| `home`: time to 2.1 bits per byte, s | 69 (69 to 72) | 66 (64 to 76) | 0.95 |
| `home`: useful tokens/s | 86,424 (85,211 to 86,651) | 95,290 (85,339 to 95,639) | 1.10 |
| `hot`: time to 2.2, s | 65 (64.5 to 66) | 56 (55 to 56) | 0.86 |
| `hot`: useful tokens/s | 34,898 (34,645 to 35,052) | 42,679 (42,525 to 42,863) | 1.22 |
| `full-size`: time to 2.6, s | 99 (95 to 102) | 101 (98 to 114) | 1.02, within the spread |
| `full-size`: useful tokens/s | 6,874 (5,414 to 6,972) | 7,012 (6,765 to 7,462) | 1.02, within the spread |
| processor time of all three, s | 4,698 (4,620 to 5,231) | 4,159 (3,967 to 4,300) | 0.89 |

These are worse in every run of rc.5 than in any of rc.4:

- **`full-size`'s work stays unsaved for longer:** 47 s at p99, against 29. In `hot` it is 15.3 s against 14.5.
- **The worst host learns from fewer of its rows** in `home` (91% against 97%, by the medians) and in `hot` (85% against 96%). Both are above the promised 75%.
- More of `hot`'s calls time out: about 1,300 of 2.8 million, against 540 of 2.3 million.

## Method

The builds took turns, rc.4 first, on a virtual machine with 32 AMD EPYC cores and 128 GB that ran nothing else, on 10 January 2027. A turn ran the three scenarios one after another.
There was no warm-up, and these are all the runs. The scenario files are the same in both commits, and the seed is new. In a checkout of each:

```sh
apt-get install dict-gcide
text=/usr/share/dictd/gcide.dict.dz
zcat $text > gcide.txt
head -c 39000000 gcide.txt > train.txt
tail -c 8192 gcide.txt > held-out.txt
cargo build --release
export HIVEMESH_BACK_OFF=never HIVEMESH_NO_PORT_MAPPING=1
run="target/release/hivemesh lab run --seed 84317 --set record.score_every_s=10"
$run scenarios/home.toml --out out/home --data $text --set train_s=80 \
    --set faults.0.at_s=25 --set 'faults.0.restart_after_s=[25,40]'
$run scenarios/hot.toml --out out/hot --data $text --set train_s=70 --set faults.0.at_s=18 --set faults.0.for_s=18 \
    --set faults.1.at_s=39 --set faults.1.for_s=14 --set faults.2.at_s=56 --set faults.2.for_s=7
$run scenarios/full-size.toml --out out/full-size --data train.txt --held-out held-out.txt --calm --set train_s=120
scripts/brief-report.py out/*/report.json
```

**The runs are cut to under a quarter of their length,** and so is the learning rate's decay. Losses are the saved model's, in held-out bits per byte, and times are interpolated between scores 10 s apart.

All the levels were chosen before the runs. 2.1 for `home`, and 2.6 and 2.75 for `full-size`, are those of [rc.4's timing](cost-of-rc4.md). `hot` is shorter than the 100 s in which
[it once reached 2.1](timing-of-rc3.md), so it was given 2.15 and 2.2. rc.4 reached only the second. Another seed gives other links, so compare the builds only within this entry.

## Every run

| a turn of all three | rc.4, 1 | rc.4, 2 | rc.4, 3 | rc.5, 1 | rc.5, 2 | rc.5, 3 |
| --- | --- | --- | --- | --- | --- | --- |
| the whole turn, s | 365 | 362 | 363 | 360 | 355 | 356 |
| the machine's processor time, s | 4,620 | 5,231 | 4,698 | 4,159 | 4,300 | 3,967 |
| its cores' wait for physical ones, s | **585** | 187 | 9 | **766** | 88 | 1 |

**The first pair was short of physical cores,** and rc.5's `home` was void in it, with 1.2% of its packets late. It is counted in the medians all the same. No other run was void.
The third pair hardly waited, and there rc.5 was sooner in all three: by 8% in `home`, 14% in `hot` and 1% in `full-size`.

| `home` | rc.4, 1 | rc.4, 2 | rc.4, 3 | rc.5, 1 (void) | rc.5, 2 | rc.5, 3 |
| --- | --- | --- | --- | --- | --- | --- |
| **time to 2.1,** s | 68.7 | 72.2 | 69.4 | **76.4** | 66.2 | 63.9 |
| time to 2.15, s | 58.3 | 59.0 | 58.9 | 62.6 | 53.5 | 53.4 |
| useful tokens/s | 86,651 | 85,211 | 86,424 | 85,339 | 95,639 | 95,290 |
| saved loss at 20 s | 3.715 | 3.764 | 2.784 | 2.861 | 3.317 | 3.539 |
| at 40 s | 2.303 | 2.334 | 2.345 | 2.382 | 2.267 | 2.253 |
| at 60 s | 2.139 | 2.143 | 2.142 | 2.160 | 2.118 | 2.116 |
| at 80 s | 2.077 | 2.080 | 2.072 | 2.088 | 2.063 | 2.054 |
| a step, median s | 2.6 | 2.6 | 2.6 | 3.0 | 2.6 | 2.6 |
| failover, p99 s | 20.0 | 22.7 | 14.2 | 23.2 | 17.8 | 12.5 |
| unsaved age, p99 s | 16.1 | 16.9 | 16.5 | 17.6 | 16.1 | 16.5 |
| the share of its rows that the worst host learned from | 97% | 97% | 96% | 88% | 91% | 93% |
| a node's cores, median | 0.26 | 0.27 | 0.22 | 0.29 | 0.29 | 0.26 |
| calls: `ok` | 3,278,173 | 3,213,653 | 3,251,167 | 3,383,369 | 3,597,040 | 3,609,822 |
| `timeout` | 10,601 | 10,836 | 10,967 | 8,812 | 11,199 | 11,047 |

| `hot` | rc.4, 1 | rc.4, 2 | rc.4, 3 | rc.5, 1 | rc.5, 2 | rc.5, 3 |
| --- | --- | --- | --- | --- | --- | --- |
| **time to 2.2,** s | 65.1 | 65.9 | 64.5 | 56.0 | 55.9 | 55.3 |
| time to 2.15, s | over 70 | over 70 | over 70 | 69.3 | 67.9 | 68.7 |
| useful tokens/s | 34,898 | 34,645 | 35,052 | 42,525 | 42,679 | 42,863 |
| saved loss at 20 s | 2.842 | 3.935 | 2.806 | 3.946 | 3.923 | 3.877 |
| at 30 s | 2.563 | 2.581 | 2.548 | 2.438 | 2.450 | 2.456 |
| at 50 s | 2.277 | 2.264 | 2.272 | 2.229 | 2.230 | 2.224 |
| at 70 s | 2.183 | 2.186 | 2.180 | 2.148 | 2.142 | 2.146 |
| a step, median s | 2.6 | 2.6 | 2.6 | 2.6 | 2.6 | 2.5 |
| unsaved age, p99 s | 14.5 | 14.7 | 14.5 | 15.3 | 15.4 | 15.2 |
| the share of its rows that the worst host learned from | 96% | 93% | 96% | 85% | 83% | 90% |
| a node's cores, median | 0.16 | 0.18 | 0.15 | 0.21 | 0.21 | 0.19 |
| calls: `ok` | 2,220,578 | 2,204,428 | 2,234,942 | 2,789,363 | 2,790,748 | 2,817,136 |
| `timeout` | 514 | 656 | 537 | 1,282 | 1,754 | 1,326 |

| `full-size` | rc.4, 1 | rc.4, 2 | rc.4, 3 | rc.5, 1 | rc.5, 2 | rc.5, 3 |
| --- | --- | --- | --- | --- | --- | --- |
| **time to 2.6,** s | 95.3 | 102.2 | 99.3 | 101.4 | **114.4** | 97.9 |
| time to 2.75, s | 83.5 | 83.0 | 83.6 | 79.6 | 80.0 | 77.3 |
| useful tokens/s | 5,414 | 6,874 | 6,972 | 6,765 | 7,012 | 7,462 |
| saved loss at 20 s | 4.337 | 4.391 | 4.049 | 4.205 | 4.105 | 4.248 |
| at 40 s | 3.458 | 3.372 | 3.371 | 3.361 | 3.353 | 3.360 |
| at 60 s | 3.093 | 3.026 | 3.092 | 2.932 | 2.940 | 2.934 |
| at 80 s | 2.810 | 2.793 | 2.797 | 2.747 | 2.750 | 2.724 |
| at 100 s | 2.568 | 2.604 | 2.595 | 2.607 | 2.644 | 2.588 |
| at 120 s | 2.549 | 2.520 | 2.491 | 2.541 | 2.587 | 2.500 |
| a step, median s | 5.1 | 5.0 | 5.0 | 2.8 | 2.8 | 2.7 |
| unsaved age, p99 s | 30.9 | 28.9 | 28.4 | **47.1** | **47.8** | **47.5** |
| the share of its rows that the worst host learned from | 88% | 90% | 91% | 91% | 90% | 91% |
| a node's cores, median | 1.15 | 1.36 | 1.36 | 0.55 | 0.56 | 0.55 |
| calls: `ok` | 154,074 | 188,451 | 189,724 | 97,053 | 101,196 | 108,028 |
| `timeout` | 852 | 422 | 604 | 40 | 54 | 64 |

In `full-size`, rc.5 is ahead in every run from 40 to 80 s, and rc.4 has caught up by 90. rc.5 makes about as many tokens with two fifths of the cores, in steps little over half as long.

## Why the worst host is worse

We played the shortened `hot` in the simulator, with 24 nodes and 256 experts, once for each row. **The worst host is the one that the storm is aimed at.** In rc.5 every other learned from 96% or more.

| | the storm's host learned from | timeouts | useful tokens/s |
| --- | --- | --- | --- |
| rc.4 | 90% | 196 of 710,000 | 20,457 |
| rc.5 (`ca65693d`) | 74% | 264 of 800,000 | 22,475 |
| the same, with a greedy caller's queue cut from 200 to 100 ms | 78% | | 22,540 |

- About two fifths of its loss comes during the storm. Its answers queue, and a round [no longer waits](one-rate.md#what-it-costs) for a late host. We guessed that the storm's 200 ms of queue was what made them late, but halving it gained little, so we left it.
- The rest comes afterwards. It has been late for 20 s, so six of its eleven experts move just as the storm ends, and refuse gradients for up to 10 s. It then stays over the stricter limit of its probation, and loses the others.
  rc.4's host lost rows in the same way, but fewer, since it had shed more of them by its biases.

The simulator didn't show twice the timeouts, so those are not traced. Nor is `home`'s worst host.

## A wrong guess about `full-size`'s saves

A round of saves now costs at most a tenth of a node's time from the start, where rc.4's first saves came sooner. We took that for the cause, and tried rc.4's first interval ("Try Young's first interval as the least round of turns").
The stand-in shows the long waits, with `--calm --set model.ballast=4 --set swarm.cores_per_node=2 --set train_s=120`:

| unsaved age at p99, s | seed 84317 | 84318 | 84319 |
| --- | --- | --- | --- |
| as it is | 57 | 81 | 41 |
| with rc.4's first interval | 53 | 80 | 41 |

It gained almost nothing, and two stories of slow links failed with it, so we took it back. The cause is still unknown.

## Not measured

- **`thousand` on enough machines not to be void, and `modest`,** which was to have no late call or join on three new seeds.
- **Why `full-size` loses its lead.** The longer wait for saves could hide the last of its learning from the saved model, but we did not compare that with the served one. Nor do we know what holds its rate, now that most of its cores are idle.
- Full-length runs, other seeds, and faults in `full-size`.
- Anything that changed after `db69b1c1`, such as "Slow a trainer down while it gives up its own calls".
