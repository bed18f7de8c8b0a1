# Twenty volunteers, outside the lab

The lab starts its nodes itself and hands them their text, so it says nothing of `init`, `join` or the
shared corpus. [`scripts/homelinks-run`](../scripts/homelinks-run) uses only the public commands, on the
`homelinks` emulator: 10-50 Mbit/s, round trips of 100-1,000 ms, 0.5% loss, and its NAT filter on most
hosts. It trains `tiny` on the benchmark corpus, kills the founder, and deletes the key and the corpus.

```sh
scripts/homelinks-run target/release/hivemesh PATH/TO/homelinks --data gcide.dict.dz --out out/twenty --seed 2
```

Both runs shared their machine with much other work, so take the rates as rough. The emulator delivered
0.02% and 0.05% of packets over 10 ms late.

| | seed 1, commit 547a695 | seed 2, commit ed0bc45 |
| --- | --- | --- |
| behind NAT at the start | 15 of 20 | 15 of 20 |
| corpus pieces only on the founder, at 62 s | 0 of 150 | 0 of 150 |
| founder killed at | 121 s | 79 s |
| saved model just before, bits per byte | 2.329 | 2.349 |
| and afterwards | 2.206, 2.144, 2.077, by 451 s | 2.150, 2.081, 2.041, by 296 s |
| a newcomer, invited by a volunteer, is training after | 7 s | 6 s |
| the model that the newcomer exports | 2.059 | 2.030 |
| tokens/s a node at the end: open, behind NAT | 250, 279 | 554, 538 |
| `export` of 541 parts | 36 to 50 s | 10 to 15 s |

Losses are on the first 200 KB of the held-out text. The start of the second newcomer's sample:

```text
The surface of theliar commers.
      [1913 Webster]

          I am {Selcan be desire to stude; to cause
```

## What it showed

**`export` was bound by round trips.** Each part costs two, one to its council and one to a holder, and
we fetched 32 parts at once whatever their size. That is too few for `tiny`, and would be 100 MB at once
for `loom`. It now fetches about 2.5 MB at once, and between 3 and 128 parts. The runs differ in their
links and in other commits too, so not all of the gain need be from this.

**Real processes found a stall that the simulator had not.** The test of a run outliving its founder
killed it the moment that its council listed five voters. Three of them had not yet caught up, and the
council never elected another leader. A newcomer is now made a voter only once it says that it has caught
up, and custody's own tests cover that moment. The command's test now waits until all five really vote.
