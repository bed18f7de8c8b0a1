# The second batch of speed work, on real processes

[The first batch](speed-first-batch.md) did not shorten the time to a loss. Has the work since then? We timed 1.0.0-rc.2
(`f9f28bba`, "The ledger and the known issues have the last findings": old) against "Wait for all input gradients in a model of one
round" (new), in `deep` and `full-size`.

**`full-size` reaches the old code's final loss 1.19 times as soon. `deep` does so 1.08 times as soon, which is within the spread
of the old runs.** The aims were 1.5 and 2 times, and both are missed. **One new run of `deep` broke the deadline promise three times,**
in a turn when the machine was short of physical cores.

| median (range) of three | old | new | gain |
| --- | --- | --- | --- |
| `deep`: time to 2.6033 bits per byte, s | 240 (220 to over 240) | 222 (180 to over 240) | 1.08 |
| `deep`: useful tokens/s | 572 (520 to 657) | 878 (631 to 941) | 1.53 |
| `full-size`: time to 2.4583, s | 120 (115 to over 120) | 101 (99 to 107) | 1.19 |
| `full-size`: useful tokens/s | 5,176 (5,138 to 5,225) | 7,378 (6,391 to 7,426) | 1.43 |

## Method

The builds took turns, old first, on one virtual machine with 32 AMD EPYC cores and 128 GB that ran nothing else, on 8 January 2027.
A turn was `deep` and then `full-size`. There was no warm-up, the seed was new, and these are all the runs. With the text prepared as
for the first batch, in a checkout of each commit:

```sh
cargo build --release
export HIVEMESH_BACK_OFF=never
run="target/release/hivemesh lab run --data train.txt --held-out held-out.txt --calm --seed 92143"
$run scenarios/deep.toml --out out/deep --set train_s=240
$run scenarios/full-size.toml --out out/full-size --set train_s=120
```

Both scenarios read bytes, so both builds trained the `hivemesh` architecture. The runs were shortened from 900 and 600 s, which
also shortens the learning rate's decay, so their losses can't be compared with those of whole runs.

As in the first batch, the loss to reach is the old code's median at the end. Times to a loss are first crossings, interpolated
between samples. Only `time_to_target_s` asks for a second sample.

| a turn of both scenarios | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| the machine's processor time, scoring included, s | 9,795 | 9,532 | 9,594 | 9,305 | 10,426 | 10,384 |
| its cores' wait for the physical machine's, s | 34 | 15 | 6 | **1,415** | 9 | 53 |

No run was void or had an unplanned exit. So new 1 counts, although that wait probably slowed it.

## Every run of `deep`

| | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| **time to 2.6033,** s | over 240 | 220 | 240 | over 240 | 180 | 222 |
| time to 3.0, s | 133 | 113 | 119 | 138 | 110 | 132 |
| time to 2.75, s | 202 | 152 | 203 | 202 | 153 | 176 |
| `time_to_target_s`, for 2.55 | null | null | null | null | 200 | null |
| useful tokens/s | 520 | 657 | 572 | 631 | 941 | 878 |
| a step, median s | 35.0 | 34.0 | 35.0 | 31.0 | 21.5 | 21.0 |
| a node's cores, median | 1.24 | 1.20 | 1.21 | 1.17 | 1.37 | 1.36 |
| a node's memory, most MB | 2,389 | 2,316 | 2,285 | 2,314 | 2,302 | 2,314 |
| unsaved age, p99 s | 43 | 44 | 41 | 42 | 38 | 36 |
| unsaved age, most s | 82 | 82 | 80 | 89 | 69 | 59 |
| stalled parts, with work unsaved for 85 s | 0 | 0 | 0 | **2** | 0 | 0 |
| broken promises | 0 | 0 | 0 | **3** | 0 | 0 |
| trunk lag, p99 % | 124 | 126 | 126 | 62 | 90 | 86 |
| trunk gap, median s | 60 | 61 | 67 | 85 | 36 | 43 |
| the whole command, s | 280 | 281 | 281 | 301 | 291 | 292 |
| calls: `ok` | 407,051 | 403,664 | 403,142 | 367,940 | 449,681 | 434,348 |
| `busy` | 4,108 | 4,049 | 4,294 | 27,876 | 13,135 | 25,671 |
| `moved` | 418 | 422 | 419 | 977 | 0 | 0 |
| `timeout` | 1,425 | 2,442 | 2,405 | 7,502 | 5,594 | 7,743 |
| `duplicate` | 135 | 177 | 134 | 6,676 | 3,701 | 3,806 |
| `starved` | 4 | 29 | 9 | 5,836 | 588 | 627 |
| `congested` | 0 | 0 | 0 | 377 | 260 | 134 |
| other outcomes | 107 | 147 | 126 | 89 | 16 | 3 |
| MB sent for calls | 4,237 | 4,437 | 4,234 | 2,168 | 2,765 | 2,619 |
| for saves | 1,409 | 1,499 | 1,527 | 1,315 | 986 | 884 |
| for the trunk | 1,137 | 1,175 | 1,176 | 1,478 | 1,620 | 1,582 |

| saved loss at, s | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 8.2502 | 8.2502 | 8.2502 | 8.0935 | 8.0935 | 8.0935 |
| 20 | 8.2502 | 8.2502 | 8.2502 | 7.3173 | 7.5807 | 6.9985 |
| 40 | 4.5362 | 4.3994 | 4.3729 | 4.2357 | 4.4599 | 4.3533 |
| 60 | 3.9121 | 3.8729 | 3.9643 | 4.2163 | 4.4890 | 4.5865 |
| 80 | 3.8391 | 3.5688 | 3.7553 | 3.3999 | 3.4733 | 3.7211 |
| 100 | 3.5302 | 3.0981 | 3.3319 | 3.3592 | 3.0891 | 3.3019 |
| 120 | 3.1873 | 2.9501 | 2.9884 | 3.1284 | 2.9144 | 3.0865 |
| 140 | 2.9056 | 2.8149 | 2.8844 | 2.9828 | 2.8211 | 2.9397 |
| 160 | 2.8433 | 2.7048 | 2.8878 | 2.8894 | 2.7105 | 2.8249 |
| 180 | 2.7718 | 2.6955 | 2.8345 | 2.7975 | 2.6044 | 2.7309 |
| 200 | 2.7554 | 2.6436 | 2.7759 | 2.7595 | 2.5443 | 2.6605 |
| 220 | 2.6937 | 2.6027 | 2.6275 | 2.6667 | 2.5240 | 2.6077 |
| 240 | 2.6390 | 2.5441 | 2.6033 | 2.6101 | 2.4877 | 2.5510 |

New 1's third sample was taken at 41 s.

## Every run of `full-size`

`time_to_target_s` was null in all six: new 2 and new 3 were under the target of 2.40 only at their last sample.

| | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| **time to 2.4583,** s | 120 | 115 | over 120 | 107 | 101 | 99 |
| time to 3.0, s | 62 | 56 | 64 | 52 | 45 | 42 |
| time to 2.75, s | 78 | 74 | 85 | 69 | 59 | 57 |
| useful tokens/s | 5,138 | 5,225 | 5,176 | 6,391 | 7,378 | 7,426 |
| a step, median s | 4.8 | 4.9 | 4.9 | 5.0 | 4.5 | 4.9 |
| a node's cores, median | 1.48 | 1.54 | 1.52 | 1.41 | 1.49 | 1.49 |
| a node's memory, most MB | 966 | 965 | 975 | 982 | 900 | 812 |
| unsaved age, p99 s | 33 | 35 | 35 | 27 | 27 | 28 |
| unsaved age, most s | 55 | 57 | 56 | 35 | 39 | 39 |
| stalled parts | 0 | 0 | 0 | 0 | 0 | 0 |
| broken promises | 0 | 0 | 0 | 0 | 0 | 0 |
| trunk lag, p99 % | 86 | 84 | 94 | 59 | 64 | 66 |
| trunk gap, median s | 26 | 22 | 18 | 9 | 9 | 8 |
| the whole command, s | 183 | 184 | 183 | 154 | 154 | 152 |
| calls: `ok` | 159,499 | 161,107 | 163,383 | 191,447 | 213,352 | 214,681 |
| `busy` | 4,253 | 4,184 | 3,788 | 2,484 | 1,082 | 925 |
| `moved` | 1,100 | 973 | 437 | 0 | 0 | 0 |
| `timeout` | 211 | 177 | 222 | 1,742 | 1,221 | 1,041 |
| other outcomes | 44 | 48 | 28 | 95 | 57 | 32 |
| MB sent for calls | 1,781 | 1,813 | 1,785 | 1,102 | 1,235 | 1,247 |
| for saves | 617 | 656 | 627 | 400 | 414 | 396 |
| for the trunk | 584 | 591 | 572 | 1,081 | 1,147 | 1,135 |

| saved loss at, s | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 8.1566 | 8.1566 | 8.1566 | 8.3704 | 8.3704 | 8.3704 |
| 20 | 5.0131 | 4.8110 | 5.2039 | 5.8120 | 5.1465 | 4.8939 |
| 40 | 3.6572 | 3.4031 | 3.7769 | 3.2248 | 3.1009 | 3.0393 |
| 60 | 3.0378 | 2.8863 | 3.0569 | 2.8373 | 2.7273 | 2.6988 |
| 80 | 2.7131 | 2.6915 | 2.8004 | 2.6363 | 2.5716 | 2.5095 |
| 100 | 2.5438 | 2.5409 | 2.6143 | 2.4802 | 2.4637 | 2.4547 |
| 120 | 2.4583 | 2.4321 | 2.4709 | 2.4169 | 2.3670 | 2.3716 |

## What differs

- **The broken deadlines.** New 1 of `deep` exited with 1, for three violations of promise 3. The last one listed was a call of 3.009 s.
  We did not keep the history, so we know nothing more of the other two. In that turn the machine's cores spent a tenth of their time
  waiting for physical ones, and ten times as many calls were `starved` as in the other new runs. That is the likely cause, but it is not
  proved. No old run met such a wait, so we can't say whether the old code would have kept the promise. We did not repeat the run.
- **The first batch's late saves are nearly gone.** `deep` had 2, 0 and 0 stalled parts, where that batch had 13, 31 and 1 on another
  seed. The two were in new 1. The unsaved age at p99 is 38 s against the old code's 43, where it was 80 against 48.
- **Tokens rose more than learning did.** In `full-size` every new run is ahead of every old one from 40 s on. In `deep` a step takes
  21.5 s against 35, and the final loss is 2.551 against 2.603. But every new run is behind every old one at 60 s, their ranges overlap
  at every later sample, and the median new run reaches 3.0 later, after 132 s against 119.
- **More calls fail.** `deep` has 6.2 times as many `busy`, 3.1 times as many `timeout` and 28 times as many `duplicate`, and
  627 `starved` against 9. `full-size` has 5.8 times as many `timeout`, but a quarter as many `busy`. `moved` is gone from five of
  the six new runs. The commonest refusal in all six is `host_processor`.
- **A node in `deep` takes 13% more processor time,** 1.36 cores against 1.21, so its tokens a core rose 1.36 times. In `full-size`
  it takes about the same.

## What this leaves open

- Twenty nodes at 1.36 cores take 27 of the 32, before the lab's own work. So the machine may limit the new code in `deep`.
- `deep`'s runs differ among themselves by 0.1 bits per byte, twice the gap between the medians. Three runs can't settle a gain so small.
- No change was timed alone. Nothing here covers faults, other seeds, longer runs, words, `nemotron_h` or nodes with twenty experts.
