# Checking the councils that share no key

**Result.** A reviewer who had written none of the code ran [the outside check](outside-check.md) seven times on
`f118997`. No answer was wrong: promises 1 to 4 and the expiry of records held in 830,000 checks. But four of the runs
were starved of CPU. There 40 joins were late, and **one run lost three shards,** because failovers took 18 to 40 s
where they should take 10. Of 300 new simulator seeds 3 failed, and of 400 on later code 7 did.

## The outside check

The first four runs shared one of the kernel's scheduling groups, on a machine at a load of 200 to 326. Their nodes
often stopped training for want of CPU, and in the two forms that were run both ways they counted a sixth and a
twentieth of the tokens. The other three had a group each, on the same busy machine. All kept their nodes' folders in
memory, so a sync cost nothing.

| form | seed | starved | result |
| --- | --- | --- | --- |
| `faults` | 2101 | yes | 1 late join; the count of tokens fell (below) |
| `rollback` | 2102 | yes | no violation, but 85 late joins on a machine that wasn't running them, so no pass |
| `absence` | 2103 | yes | 4 late joins; the count of tokens fell |
| `founders` | 2104 | yes | 35 late joins; **3 shards died with the founders**, so exports failed and new trainers couldn't begin |
| `founders` | 2104 | no | held. This is a control for the line above, and doesn't undo it. |
| `faults` | 2106 | no | held |
| `recovery` | 2107 | no | held |

The checker set aside another 61, 84 and 34 late joins in seeds 2101, 2103 and 2104, since the joiner itself hadn't been
scheduled. `rollback` and `absence` were not run unstarved.

**The lost shards.** All six holders of each were founders, who died within 35 s. That is more than promise 1 covers,
but earlier code had repaired its copies in time. Seconds from a founder's death until its parts had new owners:

| | the leader's parts | the others' |
| --- | --- | --- |
| earlier code, seed 1302, at a load of up to 137 | 17 | 8 to 11 |
| seed 2104, starved | 36 to 40 | 18 to 33 |
| seed 2104, the control | 17 to 18 | 8 to 13 |

We first suspected the longer wait for [a member whose packets still arrive](strict-again.md#a-link-that-collapses), but
the control has that too. What is left is [the leader's slowdown](an-overloaded-leader.md): a lag of 0.5 to 2 s makes it
take two to eight times as long to call a member dead, and it stays the leader. That is an inference, since the record
has no lag in it. A volunteer who starts a game could do the same to a council.

**The count of tokens fell.** A new rule saw members report 218,000 tokens just after a total power cut, when the swarm
had counted 490,000. A node with no count of its own gives the curve's last point, which may be minutes old. It is
harmless in a long run, but the guide didn't say it. The guide and the rule now do, and the rule then held in the last
three runs.

## The simulator

Seeds 911000 to 911299 broke no promise. We changed no draw and no check for the three that failed.

| seed | failure | why |
| --- | --- | --- |
| 911056 | A council saved nothing for 210 s, until the end | Its leader was the one hostile member, and nobody accused it. [A leader that only refuses](../docs/internals/custody.md#a-voter-that-lies) kept leading until it was banned, which is [since fixed](one-member.md#a-leader-that-records-nothing). We didn't find why the attack never got to its forgeries. |
| 911040 | The saved loss rose to 16.4 | One of only two trainers reversed its gradients. The defence needs an honest majority, and the draw doesn't ensure one. |
| 911049 | An expert saved nothing after healing | No trainer was left, and the probes never stepped that one of a thousand experts. The checker asks for a save that nothing calls for. |

## On the last code

These ran on `b790330`, which has
[the fixed slowdown](an-overloaded-leader.md#the-first-signal-was-wrong-and-lost-data). The author of that fix ran them.

`faults` (seed 2115) held every promise. `founders` on seed 2104 was starved again, this time by giving its 24 nodes two
cores. It lost nothing, and failovers took 9 to 22 s, but 3 joins were late, so it did not pass. We don't know that it
was starved as hard as before.

Of simulator seeds 930000 to 930399, 393 passed. [Four of the seven](believing-a-copy.md) were later traced to holders
and to the census, and [the other three](one-member.md) to a lone trainer and to a certificate chain.

| seeds | attack | failure |
| --- | --- | --- |
| 930025, 930272 | `wreck` | One version named two sets of weights. In the first, an honest holder took the false save, after its owner's clock had been changed, which we wrongly took for the cause. |
| 930391 | `wreck` | After a recovery, a part went on from a false copy that only the attacker had. That was a known hole. |
| 930078, 930240 | `flip` | The saved loss rose past 20. The first had only two trainers; we did not look into the second. |
| 930149 | `coup` | Two joins took 10.5 and 10.6 s. We don't know whether the attack is why. |
| 930143 | none | A census made an uncommitted copy on six disks the save, and no `saved` line said so. The checker then looked for the save before it. |

For the last we tried reporting such a copy as saved at once. The seed passed, but two tests failed, in which the old
council was only cut off and the part's history forked from its saves. So we left it out.

## The fault tests that changed since `4c8dbe8`

| change | verdict |
| --- | --- |
| The outside check lost its excuses after an order, and the give-up test waits 5 s for the warning | Stricter. The test now asks every member to name the part, where it had asked one voter for any warning. |
| The link that collapses may lose no step | Stricter. The leader's timeout was raised twice to pass it, to 27 s. |
| The lab's cap on the CPU | Its file is that of `5c1df00` again, and the simulator's follows the same rule. The count of late packets still excuses more than it did then. |
| When the simulated organiser may found again | Sound for five voters. For six, [the argument](strict-again.md#what-no-design-can-do) fails: any five of six include three of a majority, so one remembers. The node asks for all six, which errs on the safe side. |
| Two chosen seeds for text that outlives its founders by 24 s | Seeds 7001 to 7020 all pass too. |
| A node allowed no parts, now no memory | The same assertion. |
| The memory guard's test | As strict, of a gentler guard. It ignored the guard's warning, and now checks it. |
| A hostile node's lines are not judged | Sound. Only its own word is dropped, and only from when it turned. |
| Gathering allowed a node one expert too many for ever | **Weaker.** Now for 20 s at most. |
| A member named before it had turned hostile passed | **Weak.** It now fails the seed. |
| The patient owner's test excused any breach of promise 2 | **Weak.** Its examples must now all be of two weights under one version. |
| Seven false sets of receipts were refused, and no true one was tried | **It might never have failed.** True receipts are now seen to pass. |
| Honest members' influence: 0.99 became 0.98, and 1.98 became 1.85 for a fast one | Weaker, because [the rule](bounded-influence.md) changed. Left as it is. |
| Saves may be over 85 s apart where they would take a quarter of a node's time | Weaker, by [design](the-whole-loom.md). The outside check still holds its models to 85 s. |
