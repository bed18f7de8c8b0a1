# Deltas and placement, checked from outside

**The question.** Since [the last check](outside-check-of-the-speed-work.md), shards are saved by their deltas, parts are placed by capacity, owners that are cut off keep their parts, nodes speak IPv6,
and a run can stop itself. Do real processes still keep [the promises](../check/PROMISES.md)? The check's author wrote none of that code.

**The answer.** No run lost a confirmed save or a running owner's steps, or broke the time limit of a call or a join. No version fell or had two hashes, and no gradient counted twice. Eleven of fifteen stories held.
Three broke because [large experts round their answers](#large-experts-round-their-answers), and one because [failovers have become slower](#failovers-are-slower-on-far-links).

## How

The list gained P82 to P90. The check gained the story `deltas`, and the drills `diverges` and `finishes`. The program and the Python client were built in the dev profile, from the commit after
"Record what 4,000 members cost, simulated and real". **No later fix was checked,** among them those to the rating of links by their bursts, to shards' copies on collapsed links, and to scoring after a rollback.

Stories had 6 MB of text, one recorder, two trainers and a newcomer every 3 s. Four or five ran at once on eight cores of a busy machine. Each seed was played once. The records were judged again after
"Restore four rules that the outside check lost in its merger", and the same stories held.

"Plugs" means `--power-cuts`. "Large" means [a cut-down `small`](../check/strict/README.md#large-shards), of whose 38 shards 18 are pulled as deltas. The number is its `expert_hidden`.

## The runs

| seed | story or drill | result |
| --- | --- | --- |
| 99001 | `deltas --nodes 9`, large 64, plugs | **broke** P5 7 times and P14 1,169 times, by rounding. All 18 large shards exported bit for bit, before and after the blackout. |
| 99002 | `split --nodes 12` | held. Last time this story threw away the work of 43 parts. |
| 99003 | `slow_hosts --nodes 8` | held. The two slow hosts had lost all their parts within 50 s. The others learned from 95% of their rows or more. |
| 99004 | `mix rounds=3 at_once=3 --nodes 9`, plugs | held, through a partition, a rollback, leavers, and empty and damaged disks |
| 99005 | `exports --nodes 7`, large 64 | **broke** P14 925 times and P39 471 times, by rounding |
| 99006 | `club absent=2 stale=2 gap=3 --nodes 12` | held. Saving resumed 86 s after the tenth was back. |
| 99007 | `relays rounds=4 --nat-pct 40 --nodes 10` | held |
| 99008 | `upgrade` from `f9f28bba`, 9 nodes, plugs | held |
| 99009 | `mix rounds=3 at_once=3 --nodes 8`, large 64, plugs | **broke** P5 14 times, P14 626 times and P39 23 times, by rounding |
| 99010 | `leaders rounds=3 --nodes 9` | held |
| 99011 | `failovers --nodes 10` | **broke** P31 |
| 99012 | `deposed rounds=1 seconds=35 --nodes 8` | held |
| 99013 | `deltas --nodes 9`, large 32 | held |
| 99014 | `slow_hosts --nat-pct 40 --nodes 9` | held |
| 99015 | `founders --nodes 9`, with 0.3 cores a node | held |
| 99016 | `diverges` | held. The loss went from 2.45 to 7.61 bits, the run stopped, and after the rollback it reached 2.27. |
| 99017 | `finishes` | held |
| | `scripts/ipv6-drill` | passed |
| | `scripts/long-run.py --slow-mbps 2 --tokens 3e6 --comparisons 3 --held-out-windows 64 --sample-s 15` | passed. The export less the trainers was -0.008, -0.009 and -0.003 bits. The two slow nodes were sent no rows, so it no longer tries a slow host's experts. |

Three rehearsals had earlier builds. `diverges` (99090) and `finishes` (99091) held. `deltas rounds=2 --nodes 8`, large 64 (99092), **broke** P5 8 times and P14 1,008 times, by rounding.

**Not played:** every other story and drill, among them `absent_shard`, `nights`, `forgetful`, `founder_early` and `give_up`. No story had IPv6, symmetric NAT, several councils, full-size experts or a graphics card.
Nothing judged P87 to P90, or the default of half the cores. A record doesn't say whether a shard's save travelled as its deltas or as a difference, only that the result was right.

## What failed

### Large experts round their answers

The judge works out what a downloaded expert should answer, and allows 0.01%. An expert of 32,768 weights or more [multiplies in 16-bit integers](processor-arithmetic.md), and `expert_hidden = 64` makes just that many.
Its answers were off by 0.07% at the median, and by 1% at most. `tiny`'s experts are too small for this.

The weights were right:

- Every broken case compares an answer with a download or an export. In the four runs, all 4,440 pairs of hashes of one version agreed, and so did all 6,195 pairs of answers.
- That rounding was redone in NumPy for 226 exported experts. It brought the median difference down to 0.00002%, and all within the judge's limit.
- With experts half as large, which multiply in floats, `deltas` held (99013).

The manual called `bits=32` exact, and now gives these figures. The judge is unchanged, and the story's recipe has the smaller experts, which were chosen after the failure. So **no story can pass with the experts of `small` or `loom`.**
A wider limit would pass them, but might hide a step's change of the weights. Copying the rounding into the judge would tie it to one processor's arithmetic. Calls in 32 bits have [since been made exact](exact-calls.md).

### Failovers are slower on far links

In 99011 the first heir showed after 9.2, 11.4, 11.1 and 9.3 s, and the judge allows a median of 10. The two slow ones had the farthest leaders. Owners were then killed among seven nodes with round trips of 700 to 900 ms,
and no clients, on cores that were full:

| build | until half of the dead owner's parts served again, s |
| --- | --- |
| `f9f28bba` | 11.5, 12.1, 11.2, 11.5 |
| one from before the speed work | 13.7, 12.6 |
| `0444a99f` | 14.1, 12.2 |
| two in between | 12.9, 13.9; 12.2, 13.2 |
| this one, twice | 13.8, 14.9, 14.4, 13.2; 14.4, 12.3 |

The first guess was the new [grace for owners that are cut off](healed-partitions.md). That was wrong: older builds are about as slow, and the leader's log shows it naming heirs on time, after 7.6 and 6.4 s.
The time goes after that. The likely cause is the two round trips of [the witnesses' mark](witnesses.md), which was not traced. The gap first looked like 4 s, because `f9f28bba` lists a part in `status` before it serves.
This is not mended, and only `failovers` tests it.

## The earlier bugs' reproductions

All 50 ran, and 48 passed. The full disk in the background was watched for one minute and not for 30. The same two **failed** as [last time](outside-check-of-the-speed-work.md#the-earlier-bugs-reproductions),
for the same reasons, and the same changed copies passed: the lone founder's with `order recover`, and the count's with `--set architecture=hivemesh`.
