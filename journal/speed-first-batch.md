# The first batch of speed work, on real processes

Do the changes to the arithmetic, the trunk's exchange, pacing and saves shorten the time to a loss, taken together? We timed
1.0.0-rc.2 (`f9f28bba`, "old") against `b6280c76` ("new", "Move no experts among hosts that are all overloaded") in `deep`.

**In 240 s of training they showed no gain in time.** The new code reached the old code's median final loss after 223 s, after
229 s, and once not at all. The old code's own best run reached it after 226 s. No run reached the target of 2.55.
A node used 21% less processor time, but the median run made 4% fewer useful tokens, and work stayed unsaved for longer.

## Method

The runs took turns, old first, on one virtual machine with 32 AMD EPYC cores and 128 GB that ran nothing else, on 8 January 2027.
There was no warm-up, and these six are all the runs. In a checkout of each commit:

```sh
apt-get update && apt-get install -y dict-gcide
zcat /usr/share/dictd/gcide.dict.dz > gcide.txt
head -c 39000000 gcide.txt > train.txt
tail -c 8192 gcide.txt > held-out.txt
cargo build --release
HIVEMESH_BACK_OFF=never target/release/hivemesh lab run scenarios/deep.toml --data train.txt --held-out held-out.txt \
    --out out/deep --calm --seed 81821 --set train_s=240
```

That is 20 nodes on emulated home links, with all 16 layers of `loom` and no faults. Both builds trained the `hivemesh` architecture.

**The run was shortened from 900 s to 240 s, which also shortens the learning rate's decay.** So its losses and times can't be
compared with those of a whole `deep`, and the start weighs more in each mean.

## Every run

Each exited with 0. None was void, broke a promise or had an unplanned exit. `time_to_target_s` was null in all six.

| | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| saved loss at 240 s, bits per byte | 2.5853 | 2.6209 | 2.6143 | 2.6815 | 2.5785 | 2.5790 |
| **time to 2.6143,** the old code's median at the end, s | 226 | over 240 | 240 | over 240 | 223 | 229 |
| time to the final loss of the old run before it, s | | | | over 240 | 220 | 229 |
| useful tokens/s | 549 | 568 | 607 | 423 | 603 | 547 |
| a step, median s | 38.0 | 38.0 | 37.0 | 28.5 | 33.0 | 30.5 |
| a node's cores, median | 1.16 | 1.15 | 1.08 | 0.79 | 0.91 | 0.90 |
| a node's cores, most | 1.58 | 1.57 | 1.58 | 1.02 | 1.30 | 1.28 |
| a node's memory, most MB | 2,350 | 2,359 | 2,258 | 2,151 | 2,222 | 2,051 |
| unsaved age, p99 s | 45 | 48 | 50 | 80 | 92 | 75 |
| stalled parts, with work unsaved for 85 s | 0 | 3 | 0 | 13 | 31 | 1 |
| trunk lag, p99 % | 122 | 120 | 126 | 61 | 59 | 72 |
| trunk gap, median s | 60.5 | not kept | 61.4 | not kept | 105 | 94.4 |
| the whole command, s | 281 | 283 | 282 | 283 | 283 | 283 |
| the machine's processor time, scoring included, s | 6,511 | 6,518 | 6,296 | 4,354 | 5,024 | 4,849 |
| its cores' wait for the physical machine's, s | 4.2 | 7.1 | 3.1 | 64.6 | 2.7 | 6.1 |

The times to a loss are first crossings, interpolated between the samples below. They fall at the end of the run, so they mostly lack
the second sample that `time_to_target_s` asks for.

The worst run, new 1, waited far longer for physical cores than any other. That may have slowed it, but the lab did not find it
void, so it counts. The other two end within 0.01 of the best old run, and the old runs differ among themselves by 0.04.

| saved loss at, s | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| 0 and 20 | 8.1533 | 8.1533 | 8.1533 | 8.1533 | 8.1533 | 8.1533 |
| 40 | 4.5656 | 4.4416 | 4.4713 | 4.5052 | 4.6209 | 4.5590 |
| 60 | 4.0946 | 4.3756 | 4.0577 | 4.2686 | 3.9388 | 3.6505 |
| 80 | 3.7749 | 3.8253 | 3.6532 | 3.3216 | 3.4186 | 3.2913 |
| 100 | 3.4630 | 3.3314 | 3.2813 | 3.2743 | 3.1475 | 3.1158 |
| 120 | 3.0681 | 3.0514 | 2.9966 | 3.1560 | 3.0216 | 2.9748 |
| 140 | 2.8978 | 2.9410 | 2.8887 | 2.9857 | 2.9791 | 2.8812 |
| 160 | 2.7968 | 2.8400 | 2.8388 | 2.9113 | 2.8927 | 2.8704 |
| 180 | 2.7390 | 2.8087 | 2.7734 | 2.8485 | 2.7853 | 2.7504 |
| 200 | 2.6650 | 2.7427 | 2.7753 | 2.8132 | 2.7084 | 2.6669 |
| 220 | 2.6279 | 2.6811 | 2.7339 | 2.7189 | 2.6209 | 2.6421 |
| 240 | 2.5853 | 2.6209 | 2.6143 | 2.6815 | 2.5785 | 2.5790 |

| calls by outcome | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| `ok` | 379,382 | 380,009 | 381,516 | 317,682 | 354,975 | 339,151 |
| `busy` | 2,589 | 2,582 | 2,414 | 6,534 | 8,952 | 6,446 |
| `congested` | 0 | 0 | 0 | 521 | 1,533 | 601 |
| `moved` | 292 | 312 | 332 | 889 | 1,141 | 1,513 |
| `timeout` | 1,842 | 2,127 | 2,785 | 1,975 | 2,138 | 2,075 |
| `duplicate` | 138 | 238 | 195 | 66 | 75 | 216 |
| `rationed` | 136 | 94 | 121 | 79 | 86 | 185 |
| `starved` | 8 | 31 | 10 | 165 | 4 | 8 |
| `expired` | 10 | 16 | 12 | 9 | 51 | 8 |
| `outdated` | 10 | 3 | 4 | 7 | 18 | 11 |

| MB sent, by purpose | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| calls | 3,972 | 3,941 | 4,112 | 2,951 | 3,948 | 3,633 |
| saves | 1,456 | 1,581 | 1,599 | 1,909 | 1,876 | 1,906 |
| trunk | 1,145 | 1,153 | 1,171 | 1,275 | 1,408 | 1,372 |
| dht | 76 | 79 | 82 | 63 | 70 | 67 |
| custody | 37 | 43 | 42 | 32 | 34 | 34 |
| relay | 0.2 | 0.2 | 0.2 | 0.1 | 0.2 | 0.2 |

## What differs

In these figures, every new run lies outside the old runs' range. Each compares the medians of three.

- **Better:** a node takes 0.90 cores against 1.15, and a step 30.5 s against 38. The trunk's lag at p99 is halved. The saved loss is
  ahead at 80 s, 3.32 against 3.77, though that lead is gone by 140 s, and at 160 s every new run is behind every old one.
- **Saves are later.** The unsaved age at p99 is 80 s against 48. Every new run had stalled parts, as did one old run.
  Yet 21% more bytes were charged to saves, and 19% more to the trunk. A packet is charged to its connection's latest purpose, so
  that split is rough.
- **More calls are turned away.** There are 2.5 times as many `busy` and 3.7 times as many `moved`, and only the new code has `congested`.

## What this leaves open

- The processor time that was freed did not become tokens. These runs don't show what limits them instead.
- The loss is that of the saved model, so later saves may hide a gain in the live one, which we did not score. "Give saves a tenth of a
  node's time" is the first change to time by itself. That is a guess: no change was timed alone here.
- One seed is one draw of the links. Nothing here covers faults, the rate after four minutes, or nodes with twenty experts each.
