# Checking the release

**Finding.** At `7e6780c`, which lacks only [a fix to the routing biases](balancing.md#after-a-pause), the five promises held in all of 869,300 checks in five runs of the outside check. No save or text was lost, nobody was named, and no running node changed its mind about being open.
The other forms last ran at `30348f0`. Between the two, the node changed only in the dial-back test, whose fix [leaves a gap](#readings-of-the-last-changes).

At `30348f0`, promises 1 to 4 had held in 13 runs, but promise 5 broke in one: [a node behind NAT took itself for open](#a-node-behind-nat-took-itself-for-open), and newcomers could not reach its experts for 144 s.
Another run [failed a rule of the judge](#the-count-after-a-pause) that was too narrow.

At `c892159`, the five promises had held in all of 2,401,000 checks in 13 runs, but three of those runs failed. In a partition of 40 s, [two honest trainers were named](#honest-trainers-were-named) for false gradients, and two of three runs of `founders`
[lost 24 and 5 of the text's 161 pieces](#text-still-dies-with-the-founders). [Both](bounded-influence.md#when-most-trainers-vanish) have [fixes](corpus-sharing.md#one-fetch-from-each-holder), and neither came back.

Of seven earlier runs, both of `founders` had lost text, and `recovery` failed a rule of the judge that was itself wrong. Five changes to fault tests or judges were too weak, and are undone or narrowed.
None of the four rounds' reviewers had written any of the code. The first also [model-checked the councils](model-checking.md) and [simulated a day of churn](a-day-of-churn.md).

## The final code

These ran at `7e6780c`, on machines like [those below](#the-release-candidate). No run was repeated.

| form | seed | calls | joins in time | saves followed by a new owner | result |
| --- | --- | --- | --- | --- | --- |
| `faults`, 40% behind NAT, relays killed, which had missed 78 joins | 4501 | 44,393 | 4,802 | 220 | held |
| the same form | 4701 | 43,536 | 4,707 | 224 | held |
| `strain`, which had failed the count | 4505 | 33,249 | 526 | 69 | held, with one lone charge of false gradients against an id that was no node's |
| `founders` | 4703 | 22,099 | 503 | 104 | held; `homelinks` warned once of lag, as the last exports ended |
| on eight machines | | 38,181 | 1,430 | 128 | held |

The last had six machines with a trainer and a host each, and two with clients, at a round trip of 150 ms with 0.5% loss between two sites. In seven minutes it had a partition of 50 s, power cuts after which one machine came back stale
and one empty, and a power cut of all. The founder's machine lost power for good, and was destroyed.

Nodes were open for 7.8 hours in all, and behind NAT for 2.7. In readings 2 s apart, none went from one to the other, across a restart or not. Seed 4501 had shown two such changes before. The fault was rare, so two clean runs are weak evidence for the fix.

By the nodes' starting times, no retest fell within the 30 s of the storm in `strain`. So a sixth run, with seed 4705, had only a storm of 330 s and the blackout. The stormed owner was due three retests in it, and it and all others stayed open.
The judge found no violation, but gave no verdict, as no host had been dead for long. That run is not in the totals.

### Readings of the last changes

| change | verdict |
| --- | --- |
| `41bb574`: the dial-back test goes on, and needs two results | No error found, but two limits, neither seen in a run. **The first result after a start or a move is believed alone,** so a stray packet then still makes a node behind NAT open, for about two minutes. And a helper that sends nothing, as one at its limit on flows may, counts as a failed test. Two in a row now close an open node until two tests succeed. The new tests feed in results, and none sends a stray packet through a NAT. |
| `c7c0dc0`: the judge takes `pause` for a restart | Sound. The supervisor does end the node at `pause` and start a new one at `resume`. The excuse ends with the node's first count of its own, and a frozen node gets none. Both records of seed 4505 fail the old rule and pass this one. Its test would not notice if another node's pause, or a later one, were excused too. |
| `7e6780c`: the example's test trains on `ARCHITECTURE.md` | The assertion is stricter, with three losses under the same limit. **The workload is easier:** it was changed after a failure, and no test now meets [the unsteady loss](python.md#a-text-that-is-learned-by-heart), which is documented and not mended. That the new text can't be learned by heart is doubtful. It has 9 KB, is read 33 times, and ends at 1.0 to 1.2 bits where a megabyte ends at 2.5. Its bytes' frequencies alone give 4.6 bits, where the licence's gave 5.1, against a limit of 4. We did not run it. |

## Before the last fix

These ran at `30348f0`, on machines like [those below](#the-release-candidate), with the Python client of `c892159`. They made 2,412,500 checks of the five promises. No run was void or repeated.

| form | seed | calls | joins in time | saves followed by a new owner | result |
| --- | --- | --- | --- | --- | --- |
| `faults`, 40% behind NAT, relays killed | 4501 | 45,286 | 4,612 | 228 | **78 joins missed** |
| `faults`, still | 4502 | 28,328 | 509 | 114 | held |
| `faults`, full-size parts | 4507 | 45,444 | 674 | 52 | held |
| `recovery` | 4504 | 28,954 | 392 | 166 | held |
| `strain` | 4505 | 33,315 | 525 | 67 | **one node's count of tokens was old in 3 readings** |
| `waking` | 4506 | 33,451 | 3,466 | 55 | held |
| `rollback` | 4508 | 50,538 | 1,004 | 122 | held |
| `absence` | 4509 | 39,618 | 747 | 86 | held |
| `founders`, which had lost 24 | 3103 | 22,392 | 494 | 104 | held |
| `founders`, which had lost 9 | 3105 | 22,310 | 515 | 104 | held |
| `founders`, which had lost 5 | 4203 | 22,479 | 512 | 105 | held |
| `founders` | 4503 | 22,084 | 496 | 104 | held |
| on nine machines | | 104,678 | 3,900 | 310 | held, once two false lines of ours were taken out |

In `founders` the organiser was told that it was safe to leave after 50 to 83 s, and died at 91 s. Each run ended with at least eight copies of every piece.

The run on nine machines had the faults of the earlier one, and three partitions, of 60, 45 and 60 s. Their small sides had three of seven, two of six and two of five trainers, who went on training 11 or 12 shards there. No charge was made.
**The judge first failed it, through our mistake.** When we emptied one machine's folders we copied its two keys back without syncing them. The last power cut left both files empty, and the nodes said so and refused to start.
Our record said that they were up, so the judge counted 23 missed joins through one of them, and 4 times a silent node. With those two lines removed the same record passes. That blackout thus also cost two nodes for good.

### A node behind NAT took itself for open

In seed 4501 a node behind NAT restarted, found that it was behind NAT, and took two relays. Some 20 s later it called itself open, which drops the relays. It kept its peers and its parts, and stayed so until the blackout 144 s later.
All 78 misses were of four experts that it owned, and 76 of them had no answer in 20 s. The network's code is the same as at `c892159`, where seed 4210 showed no such change.

A node behind NAT repeated its dial-back test, one packet that got through made it open, and **an open node never tested again** unless its address or settings changed. We don't know how the packet got through.
The helper sends six copies, each from a random port, and may be a client. A new client started every 0.7 s at one address, so we think that a copy left from the port of an earlier one, to which the NAT was still open.
In the same run an open node took itself for one behind NAT for about 4 s after a restart.

Since `41bb574` an open node tests again every two minutes. A result that contradicts what a node believes is tested again after 3 s, and it takes two in a row to change its mind.

### The count after a pause

In seed 4505 a node that had been told to `pause` and `resume` gave the curve's last count, 0.24 million, for about 6 s, while the others gave 2.7 million. That is [what a node does](../docs/internals/progress.md#the-schedule) until it has a count of its own.
The judge allowed it only after a crash or a restart. Since `c7c0dc0` it allows it after `pause` too, and finds nothing else in that record.

### Readings of the two fixes

The figures are from a Python copy of `influence.rs`, on made-up gradients and without the rule for outliers. None is from a swarm.

| change | verdict |
| --- | --- |
| `47ccbf9`: the reference is dropped after four steps in which nobody adds to it | Sound. When most trainers left and the gradient then turned, honest ones were reported in 88 of 96 trials before, and in none after. In a steady swarm a liar is caught as before. **One who starts as most trainers vanish is caught later:** as one of three left it was reported after about 113 steps, not 22, and 12 of its gradients counted, not 5. As one of two it was never reported, and about 30 counted. No test has a liar among those who are left. |
| The same file, before and after | Agreement ignores a gradient's size. A liar that sent seven tiny honest gradients for each large reversed one was never reported, and counted for up to about three members. The bound holds, but only plain reversal is named. |
| `30348f0`: one fetch from each holder, and newcomers first take what none of them has | No error found, and a holder that stalls now holds up one fetch, not four. It has two costs, neither measured. A piece with one copy no longer comes before those that only older peers hold, however many they are. And a fetch from a mirror marks a peer as busy, so while only the organiser has the text, a node takes one piece at a time from the mirror. |

## The release candidate

These ran at `c892159`. Each run on `homelinks` had a virtual machine of eight cores to itself, and all but `still` had 40 MB of text. No run was void or repeated.

| form | seed | calls | joins in time | saves followed by a new owner | result |
| --- | --- | --- | --- | --- | --- |
| `faults` | 4201 | 28,122 | 562 | 148 | held |
| `faults`, still | 4202 | 29,059 | 500 | 143 | held |
| `faults`, 40% behind NAT, relays killed | 4210 | 42,757 | 4,923 | 217 | held |
| `faults`, full-size parts | 4207 | 43,629 | 736 | 51 | held |
| `recovery` | 4204 | 29,684 | 374 | 165 | held, with one lone charge of false gradients |
| `strain` | 4205 | 33,259 | 533 | 66 | held |
| `waking` | 4206 | 33,358 | 3,489 | 55 | held |
| `rollback` | 4208 | 48,551 | 1,002 | 119 | held |
| `absence` | 4209 | 39,308 | 743 | 90 | held |
| `founders` | 4203 | 22,199 | 527 | 106 | **5 pieces of text lost** |
| `founders`, which had lost 16 | 3103 | 21,430 | 520 | 104 | **24 pieces of text lost** |
| `founders`, which had lost 9 | 3105 | 22,181 | 492 | 104 | held |
| on nine machines | | 102,825 | 4,218 | 230 | **two honest trainers named** |

The last had seven virtual machines with a trainer and a host each, and two with clients, at round trips of 150 and 300 ms with 0.5% loss. In 19 minutes it had kills, pauses, a partition, stale and empty disks,
a machine that was off for 12 minutes, and power cuts of one machine, of two and of all. The founder's machine was destroyed. A file that was never synced came back without its last line from every power cut.

### Honest trainers were named

The partition left two machines, with two of the six running trainers and ten shards, on the small side. After 28 s the owners of four of those shards began to accuse the two trainers of false gradients, and by 35 s both were named.
The names spread when it healed, and outlived the blackout. At the end, 14 minutes later, every member's `status` advised a ban, and the two made 1,700 tokens/s where the others made 9,400. Hosts refuse a named trainer's gradients for a week.

We think that `influence.rs` goes on counting trainers that have vanished. With over half gone, a period ends only after 32 steps, and the absent stay in the medians for four periods. Their old agreement then stands for
"the others agree", while those who are left are compared with a reference that is up to 32 steps old. **We have not confirmed that.** If so, any sudden loss of most trainers could do it. The four partitions on `homelinks` drew no charge.
[The fix](bounded-influence.md#when-most-trainers-vanish) came later.

### Text still dies with the founders

Since `118d770` the organiser sends the first copy of its text before it trains. That did what it says: every piece had left the organiser within 80 s, where 13 and 9 never had. It trained only from about 75, 68 and 40 s (seeds 3103, 3105 and 4203).
But the lost pieces reached only other founders, who died between 96 and 131 s. The organiser had not been told that it was safe to leave, and every member warned of the loss.

In seeds 4203 and 3105, the first copies all but stopped for 20 to 30 s with about 15 pieces to go, and then nearly all of those went to one founder. A piece that only the organiser has is left to its nearest member, so we think that one member held them up.
In seed 4203 all five lost pieces were on that founder alone. In seed 3103 the newcomers had a minute and did not fetch everything, though 10 of the lost pieces had been on four founders or more.
[The fix](corpus-sharing.md#one-fetch-from-each-holder) came later.

### Second readings

| change | verdict |
| --- | --- |
| `b1e1903`: the judge doesn't count as saved the work of a council with no majority | Sound for the `recovery` form. **Too weak for other records:** it dated the loss from the last crash, however old, so a majority that was lost to a partition excused work that had been saved. It now takes the last fault of any kind, and tests hold both ends of the excuse. Seed 4204 passes by both rules. |
| `9b2521e`: a repair that the council left out is not called recorded | Correct, by reading. The leader and the second replica now both compare the serial, and a repair that stays refused ends its epoch as any save does. Its test covers those two answers, but not that the owner then saves again. |

## The outside check

These are the earlier runs. They had 20 or 24 nodes on `homelinks`, 40 MB of text, and folders on a real disk. Two ran at a time on eight cores, which were a quarter or more idle when we looked, and no recorder stalled.

| form | seed | commit | result |
| --- | --- | --- | --- |
| `rollback` | 3101 | `c4b4c4b` | held |
| `absence` | 3102 | `c4b4c4b` | held |
| `founders` | 3103 | `c4b4c4b` | **16 pieces of text lost** |
| `faults` | 3104 | `c4b4c4b` | held |
| `founders` | 3105 | `e644cac` | **9 pieces of text lost** |
| `recovery` | 3106 | `e644cac` | **The count of tokens fell,** by the rule as it was |
| `faults` | 3107 | `e644cac` | held, and ran alone |

An eighth run, of 14 nodes with seed 3100, only tried the setup, and is void. The machine's disk filled, which cut the record short and kept a node from starting, and our shell hung up on a paused node.

**The lost text.** Both seeds gave the organiser an uplink of 13 Mbps, where the seed that passed before had 25. It was killed after about 90 s, and had not been told that it was safe to leave. So this is
[the known limit](corpus-sharing.md#outliving-all-the-founders), and every member warned of it. But that link could carry the text in 25 s, and 13 and 9 pieces had never left it. It is not a
regression: with nine nodes on the links of seed 3105, 58, 120 and 152 pieces had left after 30, 60 and 90 s at `ac7df5c`, and 58, 121 and 158 at `e644cac`. We expected that an organiser that sent each piece once before it trained would mend it. [It did not](#text-still-dies-with-the-founders).

**The count that fell.** A council that has lost its majority saves nothing, so the recovery rightly took the count from 1.09 to 0.77 million. Two minutes later, after a second recovery, the judge demanded the 1.09 million, because it
took any count that old to be saved. It now dates such a count from the deaths that called for the recovery, and the same record passes. A planted test shows that a count below that one still fails. A [second reader](#second-readings) narrowed it.

## The fault tests and judges that changed since `1440d2e`

A second reader went through each change. For the commits that only rename or move, a script compared the numbers, comparisons and assertions before and after, and each difference in a judge's constants was read.

| change | verdict |
| --- | --- |
| The outside judge excused any count of tokens that equalled the curve's last point | **Weaker.** It excused any node at any time, and a false point too. Now it excuses only a node that has shown no count of its own since it restarted, and holds the point to the old rule as of the point's date. |
| The simulator excused a wrecked model once a lying trainer had been the only one at work | **Weaker.** Five seconds alone excused the rest of the run, and a score that was not a number. Now only the rises in the next three scores are taken off. Seeds 930078 and 930240 still pass, at 60 and 27 bits per byte: in both, the one honest trainer was switched off. |
| The new story of a framing owner excused any breach of promise 2 | **Weak.** Its examples must now all be of two weights under one version. The story also has the attacker accuse its victims, so it doesn't show how soon honest owners would. |
| Two new stories were loosened for other seeds: 8 bits per byte became 10, and 120 s became 180 | **Weaker.** Both limits are back. [One seed in six](one-member.md) took over 120 s, so a later change may well trip the second. |
| After a partition, every part had 20 s to be saved again, and now has 23 | **Weaker,** though the old limit was wrong: those parts are saved every 20.4 s by design, so it passed by its phase. The 20 s are back, and only a part that was saved in the last 3 s has 23 s from that save. |
| The stories of a member that plants copies, and of an owner that has its holders drop the last save | Stricter: the attacks are now refused, where they had been cleared up or named. The new stories run only with personal invites. |
| The story of a salvaged copy puts it on two disks, not one | Follows the census, which no longer believes one member. It now also asserts that the part went on from that copy. |
| The Python checker of lab histories no longer judges the five promises | **Less is checked twice.** Each rule that went has a twin in the lab's checker, but a blind spot there is now caught only by the black box. |
| The lab dates a kill by its signal | Sound. The process can do nothing after that moment, and the 30 s of its records begin sooner. |
| The stories of two attacks that succeeded were deleted | They asserted the harm. Both attacks now have stories that assert the defence. |
| A test of the message rate uses a cap of 0.03 cores, not 0.05 | The same assertions, at the same share of the new starting rate. |
| Gathering, framed members, the creeping owner, true receipts, the memory guard's warning, and a leader that is held up | Stricter, or new. |
| The testbed fails a test after 25 hours of virtual time, not 12 | Our own change, for [the day of churn](a-day-of-churn.md). It only ends tests that hang. |
| After the fix to the dial-back test, the story of a split council found one part saved 24.4 s after its last save. A part's 23 s now also begin again when a new owner starts to serve it, and the flat 20 s are only for a part that has had neither. | The old rule was wrong, since a part that is handed over can just miss its new owner's turn. The new one is up to 3 s looser for those, and stricter for about half of all parts. No part was late in 60 seeds, but two took the whole 23 s. |
| After the fix to the biases, the test of a broken trainer missed its limit of 0.05 by 0.003. It now holds the mean of six seeds to that limit, and each seed to 0.1. | The old test had passed by luck: of 15 seeds it fails 7 without the fix and 4 with it. The new one catches a steady harm more surely, and is **looser for one seed.** A broken trainer costs about 0.035, so the test no longer says "no harm". |
