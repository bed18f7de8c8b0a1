# The small scenarios, old code against new

The speed work was aimed at the real size. What did it do to the small scenarios? We timed 1.0.0-rc.2 (`f9f28bba`: old) against
1.0.0-rc.3 (new), on real processes, before its last fixes and after.

**Both aims are missed.** `thousand` was to make 1.5 times the useful tokens a second, and `home`, `hot` and `hostile` were to be no slower.
[With the last fixes](#after-the-last-fixes), `thousand` makes 1.03 times the tokens and takes 1.29 times as long to reach a loss. `home` takes 1.14 times as long.

## Before the last fixes

`thousand` makes 0.83 times the tokens, learns more slowly still, and was void in all three new runs. `home`, `hot` and `hostile` make about as many tokens, but
take 5 to 14% longer to reach a loss. No promise broke in any of the 24 runs.

| median (range) of three | old | new | new over old |
| --- | --- | --- | --- |
| `thousand`: useful tokens/s | 43,350 (34,239 to 45,391) | 35,787 (35,140 to 36,908), void | 0.83 |
| `thousand`: time to 2.5 bits per byte, s | 66 (64 to 76) | 103 (101 to 104), void | 1.56 |
| `home`: useful tokens/s | 80,624 (80,190 to 80,660) | 80,824 (80,518 to 80,850) | 1.00 |
| `home`: time to 2.0, s | 94 (91 to 95) | 103 (100 to 104) | 1.10 |
| `hot`: useful tokens/s | 40,121 (40,063 to 40,189) | 39,173 (39,108 to 39,404) | 0.98 |
| `hot`: time to 2.1, s | 76 (75 to 78) | 80 (79 to 82) | 1.05 |
| `hostile`: useful tokens/s | 50,022 (49,976 to 50,237) | 49,052 (49,011 to 49,067) | 0.98 |
| `hostile`: time to 2.25, s | 56 (56 to 57) | 64 (64 to 67) | 1.14 |

**The two builds don't train the same model.** The scenario files are the same, but the preset `tiny` now defaults to `nemotron_h`,
where the old code has only the `hivemesh` architecture. So this compares what each release does with one file. It can't tell the
architecture's cost from the swarm's.

## Method

The builds took turns, old first, on a quiet machine of 32 cores (virtual, AMD EPYC, 128 GB), on 9 January 2027. There was no warm-up,
and these are all the runs. No scenario sets `cores_per_node`, so the lab capped no node. New is `be107555` in `thousand`, and
"Print a lab report's main figures on one line" in the others. Those three ran one after another in each turn, on a fresh machine of the same kind.

```sh
cargo build --release
export HIVEMESH_BACK_OFF=never
run="target/release/hivemesh lab run --data /usr/share/dictd/gcide.dict.dz --seed 40427"
$run scenarios/thousand.toml --out out/thousand --calm --set train_s=120
$run scenarios/home.toml --out out/home --set train_s=120 --set faults.0.at_s=40 --set 'faults.0.restart_after_s=[40,60]'
$run scenarios/hot.toml --out out/hot --set train_s=100 --set faults.0.at_s=25 --set faults.0.for_s=25 \
    --set faults.1.at_s=55 --set faults.1.for_s=20 --set faults.2.at_s=80 --set faults.2.for_s=10
$run scenarios/hostile.toml --out out/hostile --set train_s=100 --set faults.0.at_s=15 --set faults.1.at_s=20 \
    --set faults.2.at_s=35 --set faults.3.at_s=55
scripts/brief-report.py out/*/report.json
```

**The runs were cut to between a fifth and a third of their length,** with earlier and shorter faults, and none in `thousand`. That also
shortens the learning rate's decay, so the losses can't be compared with those of whole runs. Only `hot` reached its own target, at its first sample
(20 s) in all six runs. So we chose round losses afterwards, which every run crossed. Times are first crossings, interpolated between samples.

## Every run of `thousand`

A run is void if over 1% of its packets are late. Some new samples were taken up to 2 s after the time given.

| | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| **useful tokens/s** | 34,239 | 43,350 | 45,391 | 35,787 | 35,140 | 36,908 |
| the same, from 20 to 30 s | 15,739 | 30,254 | 29,221 | 37,315 | 44,475 | 43,676 |
| the same, from 100 to 110 s | 46,457 | 62,383 | 60,274 | 37,303 | 30,204 | 37,348 |
| void, with this share of packets late | no | no | no | **1.1%** | **1.5%** | **1.0%** |
| saved loss at 20 s | 5.371 | 3.877 | 4.054 | 4.444 | 4.545 | 4.501 |
| at 40 s | 3.188 | 2.965 | 3.009 | 3.763 | 3.699 | 3.597 |
| at 60 s | 2.687 | 2.558 | 2.542 | 3.120 | 3.024 | 2.981 |
| at 80 s | 2.458 | 2.360 | 2.328 | 2.723 | 2.736 | 2.679 |
| at 100 s | 2.300 | 2.224 | 2.195 | 2.518 | 2.499 | 2.525 |
| **at 120 s** | 2.215 | 2.156 | 2.128 | 2.393 | 2.427 | 2.398 |
| a step, median s | 4.5 | 4.4 | 4.5 | 5.5 | 5.8 | 5.4 |
| unsaved age, p99 s | 13.4 | 13.2 | 13.2 | 17.8 | 15.2 | 14.8 |
| broken promises | 0 | 0 | 0 | 0 | 0 | 0 |
| calls: `ok` | 4,261,705 | 5,216,082 | 5,504,077 | 2,849,652 | 2,789,235 | 2,890,666 |
| `moved` | 0 | 0 | 0 | 18,176 | 18,969 | 19,110 |
| `starved` | 104,826 | 8,285 | 10,774 | 57,986 | 82,436 | 65,306 |
| `timeout` | 33,714 | 34,211 | 50,065 | 21,279 | 20,644 | 29,288 |
| MB sent for calls | 6,279 | 7,656 | 8,149 | 6,696 | 6,686 | 6,832 |
| for the DHT | 242 | 242 | 246 | 712 | 678 | 684 |
| for custody | 227 | 236 | 239 | 314 | 323 | 326 |
| for saves | 1,158 | 1,207 | 1,209 | 897 | 924 | 940 |
| for the trunk | 169 | 191 | 207 | 165 | 165 | 169 |
| the whole command, s | 234 | 235 | 232 | 243 | 244 | 235 |
| the machine's processor time, s | 5,436 | 5,432 | 5,338 | 5,648 | 5,635 | 5,513 |
| its cores' wait for the physical machine's, s | 55 | 2 | 3 | 24 | 20 | 70 |

## Every run of the others

None was void, broke a promise, lost a save, stalled a part or had an unplanned exit. In a whole turn, the machine's cores waited for
physical ones for 3, 13 and 2 s (old) and 9, 30 and 7 s (new). Processor time includes the lab's and the scoring.

### `home`

| | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| **time to 2.0,** s | 94 | 95 | 91 | 104 | 100 | 103 |
| useful tokens/s | 80,190 | 80,624 | 80,660 | 80,518 | 80,850 | 80,824 |
| saved loss at 20 s | 2.542 | 2.551 | 2.574 | 2.779 | 2.697 | 2.730 |
| at 40 s | 2.216 | 2.206 | 2.200 | 2.265 | 2.272 | 2.279 |
| at 60 s | 2.137 | 2.110 | 2.112 | 2.148 | 2.141 | 2.155 |
| at 80 s | 2.038 | 2.036 | 2.025 | 2.050 | 2.039 | 2.052 |
| at 100 s | 1.984 | 1.987 | 1.980 | 2.005 | 1.999 | 2.004 |
| at 120 s | 1.962 | 1.961 | 1.959 | 1.979 | 1.980 | 1.981 |
| failover, p99 s | 12.6 | 11.6 | 11.8 | 13.7 | 13.1 | 13.7 |
| unsaved age, p99 s | 12.9 | 13.3 | 13.2 | 15.3 | 15.3 | 15.2 |
| processor time, s | 1,784 | 1,878 | 1,782 | 1,931 | 1,961 | 1,880 |

### `hot`

| | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| **time to 2.1,** s | 78 | 75 | 76 | 82 | 80 | 79 |
| useful tokens/s | 40,063 | 40,189 | 40,121 | 39,108 | 39,404 | 39,173 |
| saved loss at 20 s | 2.655 | 2.615 | 2.635 | 2.759 | 2.800 | 2.794 |
| at 40 s | 2.277 | 2.278 | 2.284 | 2.288 | 2.298 | 2.312 |
| at 60 s | 2.160 | 2.155 | 2.161 | 2.161 | 2.172 | 2.172 |
| at 80 s | 2.092 | 2.082 | 2.085 | 2.103 | 2.100 | 2.097 |
| at 100 s | 2.055 | 2.049 | 2.052 | 2.067 | 2.060 | 2.061 |
| unsaved age, p99 s | 13.7 | 13.8 | 14.0 | 15.3 | 15.0 | 15.3 |
| calls: `busy` | 41,831 | 41,674 | 41,459 | 32,696 | 33,516 | 37,486 |
| processor time, s | 941 | 978 | 903 | 992 | 950 | 958 |

### `hostile`

| | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| **time to 2.25,** s | 56 | 57 | 56 | 64 | 67 | 64 |
| useful tokens/s | 49,976 | 50,022 | 50,237 | 49,067 | 49,052 | 49,011 |
| saved loss at 20 s | 2.647 | 2.643 | 2.647 | 2.752 | 2.779 | 2.795 |
| at 40 s | 2.391 | 2.379 | 2.386 | 2.423 | 2.425 | 2.434 |
| at 60 s | 2.220 | 2.228 | 2.218 | 2.261 | 2.287 | 2.265 |
| at 80 s | 2.176 | 2.141 | 2.161 | 2.203 | 2.186 | 2.183 |
| at 100 s | 2.176 | 2.111 | 2.161 | 2.203 | 2.144 | 2.183 |
| unsaved age, p99 s | 39.2 | 17.0 | 37.4 | 36.4 | 16.5 | 30.1 |
| suspects named | 11 | 10 | 11 | 10 | 10 | 10 |
| calls: `invalid` | 21,669 | 22,405 | 22,163 | 50,588 | 50,237 | 50,937 |
| processor time, s | 803 | 823 | 805 | 828 | 857 | 821 |

Only `home` had failovers to time.

## What those runs left open

- **Why `thousand` is slower.** The new code starts faster, peaks before 40 s and falls back, while the old one keeps rising. It sends
  2.8 times the bytes for the DHT, and 19,000 of its calls end as `moved` in a calm run, against none. Both builds load the machine heavily,
  so this says little about 1,000 nodes with cores of their own. We took no profile.
- **How much is the architecture.** The run to make next is the new code with `--set model.architecture=hivemesh`.
- **In four runs of `hostile`, two of each build, the saved loss did not move in the last 20 s,** and work stayed unsaved about twice as long.
  The coup at 55 s may have held saves up. We did not keep the histories, so we can't say, nor whether every suspect was a liar.
- `deep` was not timed again. Its latest figures are those of [the second batch](speed-second-batch.md).

## `modest` and `routers`

`modest` had [collapsed on a crowded machine](last-checks-of-rc3.md). Was that a regression? On a quiet one it did not collapse, and no run was void.
**But it broke the deadline promise in one old run and two new ones, and only the new code stalled parts.** It reaches a loss 1.37 times as late.
`routers` makes 1.15 times the tokens, reaches a loss at about the same time, and kept every promise.

New is `29506178`. The method is the one above, with the seed of the run that collapsed. `routers` loses one founder, since there is no time to replace them all.

```sh
run="target/release/hivemesh lab run --data /usr/share/dictd/gcide.dict.dz --seed 5101"
$run scenarios/modest.toml --out out/modest --set train_s=110 --set faults.0.at_s=30 --set faults.1.at_s=80 --set faults.1.for_s=15
$run scenarios/routers.toml --out out/routers --set train_s=70 --set faults.0.at_s=10 --set faults.1.at_s=35 \
    --set faults.1.spread_s=5 --set faults.1.select.count=1 --set faults.2.at_s=50
```

| `modest` | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| **time to 2.15,** s | 72 | 67 | 62 | 96 | 85 | 92 |
| useful tokens/s | 39,393 | 42,285 | 47,304 | 39,007 | 43,202 | 40,554 |
| saved loss at 20 s | 3.195 | 2.790 | 2.694 | 3.646 | 3.391 | 3.516 |
| at 60 s | 2.199 | 2.180 | 2.157 | 2.301 | 2.266 | 2.290 |
| at 110 s | 2.051 | 2.041 | 2.039 | 2.119 | 2.101 | 2.110 |
| **violations of the deadline promise** | 0 | **474** | 0 | **621** | 0 | **55** |
| **stalled parts,** with work unsaved for 85 s | 0 | 0 | 0 | **11** | **5** | **11** |
| unsaved age, p99 s | 16.9 | 16.4 | 17.1 | 18.8 | 19.0 | 19.9 |
| a step, median s | 2.9 | 2.9 | 2.9 | 3.4 | 3.4 | 3.4 |
| the slowest join, s | 7.3 | 8.2 | 7.5 | 8.1 | 5.1 | 5.1 |
| calls: `ok` | 10,231,264 | 9,311,671 | 9,937,614 | 7,598,033 | 8,058,827 | 7,802,123 |
| `starved` | 29,958 | 25,262 | 26,789 | 36,981 | 29,806 | 33,941 |
| `timeout` | 84,940 | 62,886 | 65,525 | 85,744 | 96,629 | 94,519 |

| `routers` | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| **time to 2.3,** s | 55 | 55 | 56 | 57 | 55 | 56 |
| useful tokens/s | 40,740 | 40,226 | 40,151 | 44,421 | 49,339 | 46,252 |
| saved loss at 20 s | 2.767 | 2.738 | 2.775 | 2.801 | 2.824 | 2.844 |
| at 70 s | 2.215 | 2.218 | 2.239 | 2.235 | 2.206 | 2.209 |
| failover, p99 s | 20.7 | 22.5 | 22.7 | 15.6 | 16.9 | 16.7 |
| unsaved age, p99 s | 26.7 | 26.4 | 29.1 | 28.8 | 27.7 | 28.1 |
| calls: `timeout` | 58,239 | 64,335 | 58,558 | 38,865 | 24,931 | 35,038 |
| MB relayed | 348 | 380 | 342 | 260 | 280 | 261 |
| the cores' wait for physical ones, in a turn of both, s | 5 | 17 | 2 | 7 | 1 | 8 |

We did not keep the histories, so neither finding is traced.

- **The late calls** are probably of the fault that leaves 30 nodes a fiftieth of their 0.08 cores, which is beyond [the known limit](bugs/sudden-starvation.md).
- **The stalls** must have begun in the first 25 s, before the crowd came. One run of the new code with 40 nodes and a crowd of 20, on a busy machine, had no stall and no late call.

## After the last fixes

New is `8daf1863`, which has the fix of [the needless moves](bugs/needless-moves.md). The method is the same, with a new seed and a shorter `home`.
No promise broke and no part stalled. `hot` and `hostile` were not timed again.

```sh
run="target/release/hivemesh lab run --data /usr/share/dictd/gcide.dict.dz --seed 61873"
$run scenarios/thousand.toml --out out/thousand --calm --set train_s=120
$run scenarios/home.toml --out out/home --set train_s=80 --set faults.0.at_s=25 --set 'faults.0.restart_after_s=[25,40]'
```

| `thousand` | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| **useful tokens/s** | 30,949 | 39,437 | 41,180 | 35,934 | 40,531 | 42,566 |
| **time to 2.5,** s | 78 | 71 | 69 | 97 | 90 | 91 |
| void, with this share of packets late | **1.5%** | no | no | **1.4%** | no | no |
| saved loss at 20 s (new: 21) | 5.040 | 3.970 | 4.071 | 4.456 | 4.767 | 4.747 |
| at 40 s | 3.326 | 3.054 | 3.050 | 3.416 | 3.320 | 3.319 |
| at 60 s | 2.718 | 2.666 | 2.587 | 3.056 | 2.879 | 2.953 |
| at 80 s | 2.475 | 2.355 | 2.384 | 2.656 | 2.590 | 2.614 |
| at 100 s | 2.327 | 2.245 | 2.245 | 2.471 | 2.404 | 2.405 |
| at 120 s | 2.237 | 2.166 | 2.160 | 2.362 | 2.328 | 2.319 |
| a step, median s | 4.5 | 4.4 | 4.4 | 5.3 | 4.9 | 4.8 |
| unsaved age, p99 s | 13.3 | 13.1 | 13.3 | 15.9 | 14.3 | 14.3 |
| calls: `ok` | 3,955,986 | 4,691,827 | 4,876,336 | 3,065,389 | 3,599,920 | 3,672,370 |
| `moved` | 80 | 0 | 0 | 2,419 | 1,319 | 1,658 |
| `starved` | 133,089 | 28,238 | 34,635 | 92,557 | 37,096 | 15,594 |
| `timeout` | 29,530 | 39,871 | 39,057 | 16,832 | 21,698 | 18,975 |
| MB sent for the DHT | 243 | 239 | 239 | 362 | 311 | 306 |
| for custody | 230 | 234 | 234 | 313 | 331 | 340 |
| processor time, s | 4,983 | 5,067 | 5,093 | 5,263 | 5,383 | 5,107 |
| the cores' wait for physical ones, in a turn of both, s | **261** | 20 | 6 | **95** | 5 | 2 |

The gain in tokens, 1.03 times by the medians, is within the old runs' spread. The two void runs came in the turns when the machine was short of physical cores.
Against the runs before the fixes, `moved` fell from 19,000 to 1,700, and the DHT's bytes from 2.8 times the old code's to 1.3 times.
Those runs had another seed and machine, and no fix was timed alone here.

| `home`, none void | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| **time to 2.1,** s | 60 | 63 | 61 | 67 | 70 | 71 |
| useful tokens/s | 79,496 | 79,800 | 79,059 | 78,709 | 77,514 | 78,012 |
| saved loss at 20 s | 2.600 | 2.571 | 2.584 | 2.661 | 2.761 | 2.762 |
| at 40 s | 2.236 | 2.236 | 2.231 | 2.262 | 2.270 | 2.263 |
| at 60 s | 2.101 | 2.110 | 2.104 | 2.123 | 2.135 | 2.136 |
| at 80 s | 2.040 | 2.049 | 2.046 | 2.059 | 2.066 | 2.073 |
| failover, p99 s | 12.7 | 14.1 | 13.4 | 13.9 | 13.8 | 13.7 |
| unsaved age, p99 s | 13.0 | 13.4 | 12.6 | 15.2 | 15.5 | 16.3 |
| processor time, s | 1,268 | 1,269 | 1,182 | 1,305 | 1,270 | 1,252 |

In both scenarios the builds now make about as many tokens, so a token of the new one teaches less. We still haven't told the architecture's share of that from the swarm's.

### `full-size`

The builds are the same. The command is [the second batch's](speed-second-batch.md#method) with `--seed 73519`, and the loss to reach is again the old code's median at the end.
**By the medians, the new code makes 1.48 times the tokens and reaches that loss 1.11 times as soon. The aim of 1.5 is missed, and one new run did not reach it at all.**
The second batch measured 1.19 on another seed; three runs can't tell the two apart. No run was void, broke a promise or stalled a part.

| | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| **time to 2.4476,** s | over 120 | 115 | 120 | 109 | 107 | over 120 |
| time to 2.75, s | 79 | 71 | 69 | 67 | 68 | 69 |
| useful tokens/s | 4,564 | 5,328 | 4,952 | 7,338 | 7,317 | 6,753 |
| saved loss at 20 s | 4.6784 | 4.6250 | 4.7609 | 4.3755 | 4.5796 | 4.4061 |
| at 40 s | 3.5142 | 3.3067 | 3.3544 | 3.3827 | 3.2341 | 3.2572 |
| at 60 s | 3.0465 | 2.8719 | 2.8673 | 2.8238 | 2.8322 | 2.8029 |
| at 80 s | 2.7411 | 2.6398 | 2.6179 | 2.6005 | 2.6177 | 2.6798 |
| at 100 s | 2.5625 | 2.5172 | 2.5138 | 2.4764 | 2.4799 | 2.5570 |
| at 120 s | 2.4847 | 2.4254 | 2.4476 | 2.4090 | 2.3922 | 2.4540 |
| a node's cores, median | 1.32 | 1.35 | 1.47 | 1.48 | 1.47 | 1.48 |
| a node's memory, most MB | 870 | 956 | 906 | 962 | 1,017 | 976 |
| unsaved age, p99 s | 38 | 40 | 41 | 30 | 29 | 29 |
| calls: `timeout` | 1,180 | 1,080 | 1,124 | 1,941 | 2,216 | 1,366 |
| the cores' wait for physical ones, s | 83 | 1 | 45 | 3 | 1 | 25 |

Two old runs waited longer for cores than any new one, which favours the new code. In the second pair neither waited, and the gains were 1.37 times in tokens and 1.07 in time.
