# What the fixes of 1.0.0-rc.4 cost

1.0.0-rc.4 only mends bugs. Did that slow training? We timed 1.0.0-rc.3 (`17c568f5`) against rc.4 before its release (`93c36baa`), in shortened runs of `home` and `full-size`.

**Yes. `home` makes 9% fewer useful tokens a second and reaches a loss 5% later. `full-size` makes about as many, and reaches a loss 10% later.**
In both, every run of rc.4 was later than every run of rc.3, and ended at a higher loss. None of the twelve runs was void, broke a promise, stalled a part, named a suspect or had an unplanned exit.

| median (range) of three | rc.3 | rc.4 | rc.4 over rc.3 |
| --- | --- | --- | --- |
| `home`: time to 2.1 bits per byte, s | 70 (67 to 71) | 74 (73 to 76) | 1.05 |
| `home`: useful tokens/s | 76,246 (75,913 to 77,774) | 69,228 (69,223 to 71,067) | 0.91 |
| `full-size`: time to 2.6, s | 94 (93 to 96) | 104 (104 to 113) | 1.10 |
| `full-size`: useful tokens/s | 6,193 (6,146 to 6,477) | 6,275 (5,709 to 6,899) | 1.01, within the spread |
| processor time of both, s | 4,684 (4,386 to 4,859) | 4,049 (3,998 to 4,116) | 0.86 |

## Method

The builds took turns, rc.3 first, on a quiet virtual machine with 32 AMD EPYC cores and 128 GB, on 10 January 2027. A turn ran `home` and then `full-size`.
There was no warm-up, and these are all the runs. In a checkout of each commit:

```sh
apt-get install dict-gcide
zcat /usr/share/dictd/gcide.dict.dz > gcide.txt
head -c 39000000 gcide.txt > train.txt
tail -c 8192 gcide.txt > held-out.txt
cargo build --release
export HIVEMESH_BACK_OFF=never HIVEMESH_NO_PORT_MAPPING=1
run="target/release/hivemesh lab run"
$run scenarios/home.toml --out out/home --data /usr/share/dictd/gcide.dict.dz --seed 61873 \
    --set train_s=80 --set faults.0.at_s=25 --set 'faults.0.restart_after_s=[25,40]'
$run scenarios/full-size.toml --out out/full-size --data train.txt --held-out held-out.txt --seed 73519 \
    --calm --set train_s=120
scripts/brief-report.py out/*/report.json
```

The scenario files are the same in both commits, and the seeds and lengths are those of [rc.3's timing](timing-of-rc3.md#after-the-last-fixes). **The runs are cut to a fifth of their length or less,**
and so is the learning rate's decay. Losses are the saved model's, in held-out bits per byte, and times are interpolated between scores 20 s apart.

`home`'s 2.1 is that entry's loss. **No run of either build reached its 2.4476 for `full-size`,** so we chose 2.6 and 2.75 afterwards, which every run crossed.
rc.3 made 6,753 to 7,338 tokens/s in `full-size` there, and 6,146 to 6,477 here, on another machine of the same kind. So compare the builds only within one entry.

## Every run

| `home` | rc.3, 1 | rc.3, 2 | rc.3, 3 | rc.4, 1 | rc.4, 2 | rc.4, 3 |
| --- | --- | --- | --- | --- | --- | --- |
| **time to 2.1,** s | 70 | 67 | 71 | 73 | 76 | 74 |
| useful tokens/s | 75,913 | 77,774 | 76,246 | 71,067 | 69,228 | 69,223 |
| saved loss at 20 s | 2.725 | 2.863 | 2.772 | **4.075** | **4.067** | **4.402** |
| at 40 s | 2.267 | 2.291 | 2.276 | 2.321 | 2.353 | 2.340 |
| at 60 s | 2.138 | 2.124 | 2.136 | 2.152 | 2.157 | 2.155 |
| at 80 s | 2.063 | 2.058 | 2.070 | 2.073 | 2.085 | 2.076 |
| a step, median s | 2.6 | 2.6 | 2.7 | 2.6 | 2.6 | 2.6 |
| failover, p99 s | 13.8 | 13.1 | 13.6 | 13.4 | 13.2 | 13.7 |
| unsaved age, p99 s | 15.9 | 16.1 | 15.7 | 17.0 | 17.1 | 17.2 |
| a node's cores, median | 0.29 | 0.25 | 0.30 | 0.24 | 0.22 | 0.23 |
| calls: `ok` | 3,405,162 | 3,296,056 | 3,376,432 | 3,055,433 | 3,045,212 | 2,994,795 |
| `timeout` | 12,335 | 12,407 | 12,564 | 13,026 | 12,479 | 12,892 |
| `duplicate` | 1 | 6 | 5 | 224 | 255 | 289 |

| `full-size` | rc.3, 1 | rc.3, 2 | rc.3, 3 | rc.4, 1 | rc.4, 2 | rc.4, 3 |
| --- | --- | --- | --- | --- | --- | --- |
| **time to 2.6,** s | 96 | 94 | 93 | 104 | 113 | 104 |
| time to 2.75, s | 75 | 75 | 75 | 79 | 84 | 83 |
| useful tokens/s | 6,193 | 6,477 | 6,146 | 6,275 | 5,709 | 6,899 |
| saved loss at 20 s | 4.411 | 4.413 | 4.542 | 5.608 | 4.679 | 4.528 |
| at 40 s | 3.252 | 3.292 | 3.434 | 3.564 | 3.486 | 3.537 |
| at 60 s | 2.910 | 2.905 | 2.909 | 3.042 | 3.176 | 3.019 |
| at 80 s | 2.691 | 2.698 | 2.691 | 2.728 | 2.775 | 2.772 |
| at 100 s | 2.574 | 2.560 | 2.550 | 2.618 | 2.660 | 2.619 |
| at 120 s | 2.512 | 2.476 | 2.495 | 2.518 | 2.568 | 2.520 |
| a step, median s | 4.4 | 4.5 | 5.0 | 5.0 | 5.4 | 4.9 |
| unsaved age, p99 s | 29.8 | 29.5 | 29.0 | 31.0 | 33.9 | 33.4 |
| a node's cores, median | 1.46 | 1.47 | 1.53 | 1.33 | 1.30 | 1.34 |
| calls: `ok` | 180,921 | 184,276 | 178,277 | 167,725 | 153,360 | 186,792 |
| `busy` | 2,635 | 4,877 | 1,590 | 969 | 1,545 | 452 |
| `timeout` | 1,640 | 1,980 | 1,328 | 878 | 718 | 908 |
| `duplicate` | 27 | 76 | 44 | 189 | 162 | 203 |

| a turn of both | rc.3, 1 | rc.3, 2 | rc.3, 3 | rc.4, 1 | rc.4, 2 | rc.4, 3 |
| --- | --- | --- | --- | --- | --- | --- |
| the whole turn, s | 260 | 260 | 260 | 262 | 264 | 262 |
| the machine's processor time, s | 4,684 | 4,386 | 4,859 | 4,116 | 4,049 | 3,998 |
| its cores' wait for physical ones, s | 42 | 13 | 42 | 2 | 38 | 1 |

rc.3 waited longer for cores in two pairs of three, which favours rc.4 and may account for some of the gap in processor time. rc.4's worst run of `full-size` was in the turn in which it waited.

## Not measured

- **The cause.** 323 commits lie between the builds, and we neither bisected nor took a profile. **`home` starts much more slowly:** by the medians it is 1.30 bits behind at 20 s, 0.06 at 40 s and 0.01 at 80 s.
  [The slow start for claimed tokens](bugs/first-to-reach-a-shard.md) acts then, but was measured at only 0.01 to 0.11 bits after 20 s. Nor do we know why more calls end as `duplicate`.
- **Whether the cost lasts.** We have only each run's mean rate, so we can't tell a delay at the start from a lower rate throughout. Neither scenario ran at full length.
- Other seeds, other scenarios, faults in `full-size`, the `loom` on many machines, memory, Python trainers and graphics cards.
- Anything that changed after `93c36baa`.
