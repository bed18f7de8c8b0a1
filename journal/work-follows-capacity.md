# Work follows capacity

**Decision.** A leader gives each member a share of the experts and of the shards by its measured link and processor, and changes that share only for a
difference that is large or has lasted ([the rules](../docs/internals/placement.md)). Dropped rows remain as a backstop, judged against other hosts'. On fifty real
nodes, `moved` calls fell from 320,000 to 29,000 in 600 s; `f9f28bba` had 14,000. Other changes came in between those runs.

Every figure here is one run. All but that one are on virtual time.

## The trace

The calm stand-in, with leaders logging each move, for 360 s at K = 8:

| moves | cause |
| --- | --- |
| 691 of experts, 260 of them in one minute | Every host dropped over 15% of its rows, and each halved its share at another moment. Experts went from those that had cut to those that had yet to, and back. |
| 24 more | The heir had not fetched them in 45 s. |
| 52 of shards | Links were first rated a minute in, seconds apart. At K = 16 the first one rated drew 37 of 152 shards, and then gave half away. |

While 200 nodes with eight councils formed, about 1,600 parts moved. Each council had placed its parts before most of its members knew that they should serve it.

## Options

- **Damp the old feedback further.** [That had been tried twice](bugs/hosts-near-the-limit.md). A host alone can't tell its own lateness from everyone's.
- **Place in exact proportion, always.** No link is measured until training starts, so much of the model would move in the first minutes. Among home links, biases steer rows for nothing. Not built.
- **Test each link when a node joins.** It would make the first placement right, for some 10 MB and several seconds of every start. Not built, so fibre gets its experts two minutes late.
- **Shares with hysteresis, kept by the leader.** Built. It replaced the host's cuts and trials, the cube rule, the weight for overloaded hosts, and ratings as shares of shards.

## Results

Rates are useful tokens/s: a node's in the stand-in, and the swarm's for DSL.

| | before | after |
| --- | --- | --- |
| calm stand-in, K = 16: moves; rate; the worst host's rows learned from | 442; 35.1; 50% | 0; **42.4**; 77% |
| the same at K = 8, where other changes had come in too | 771; 33.2; 46% | 2; 47.7; 77% |
| 200 nodes forming: moves | 1,593 | 0 |
| 14 on cable and fibre, in the second half of 100 s | 20,856 | 24,086 |
| with six more on DSL | 20,056 | 24,224 |
| the same two, over the whole 100 s | 19,380; 18,343 | 21,600; 21,005 |
| a fifth on fibre, eight cores each, K = 16: whole run; second half | not run | 122; 140 |

Only the first row is this change by itself. The two moves at K = 8 were shards, when a node's reachability was in doubt for some seconds.
DSL members still cost 3% over the first 100 s, since they begin with experts. The fibre hosts ended with 41 experts to the others' 13 or 14.

**A worse run.** Seed 2 at K = 16 moved 37 experts, and its worst host learned from 40% of its rows. Two hosts on 10 Mbps dropped about half of theirs, one of them with 19 experts and with 9.
We think that its eleven shards filled the link, so such a host now sheds shards first. That run was not repeated.

## The slow hosts' tests

Two uplinks of five fall to between 1 and 5 Mbps, on various seeds. Each row adds to the one above.

| | cases that pass |
| --- | --- |
| capacity, and halving the experts of a host that drops too many | none of the three tests |
| a second cut takes the rest | 6 of 7; a sound host lost its experts, because the two slow *trainers* dropped its rows |
| the two worst trainers are not believed | 5 of 12 |
| the link is measured by its bursts | 10 of 12 |
| the processor is measured over a minute | 15 of 20 |
| no experts under 4.4 Mbps | **20 of 20**, on 14 seeds |

**We had assumed that a node knows its link.** It didn't. Calls come in bursts, and the pacer lowers its estimate only after two full seconds, so a link of 3 Mbps was believed to carry 15.
Any limit on dropped rows then has hosts that hover at it, and are cut at a random time. The bursts' own rate finds such a link in 10 to 40 s. The pacer doesn't use it yet.

A true measure of the processor made things worse: all five members were then limited by it alike, which hid the slow links. With a single expert, links of 3 to 4 Mbps learned from 76 to 99% of their rows,
and with a full share at 5 Mbps from 93%. That is where 4.4 comes from, and it was measured on `tiny` only.

The scheduler's own estimate of speed was no use for this. It decays to a slow guess, so an idle real node seemed eight times slower than a busy one.

## Other members' queues

The bursts' rate also found slow links where there were none. Two members that saved to a holder on 1 Mbps took its link for their own, and one of them
handed a shard to that very holder. Trainers behind relays, on 10 Mbps or more, found 2 to 4 and lost their experts, though they dropped no rows. We had also suspected
overloaded open hosts and the second cut. The leaders' logs showed neither.

| a queue is not believed if | seeds of `far`, half relayed, on which nothing moves |
| --- | --- |
| (it always is) | 0 of 2 |
| four fifths of it is one peer's, and relayed packets are left out | 5 of 6; not seed 1 (seed 9 not run) |
| it is one peer's, or 30% of the bytes that queued were relayed | 7 of 8; not seed 9 |
| it is one peer's, or a fifth of all bytes were relayed (kept) | 9 of 10; not seed 9 |

The last two rows can't be told apart by these runs. On seed 9 only an eighth of the bytes are relayed, and the delay probably comes from several busy peers at once. A lower limit would hide that case,
but most members of a mixed swarm would then never find a link that really is slow. A needless move costs less than an expert that doesn't learn.
[A later rule](bugs/needless-moves.md) mended seed 9.

A link that had fallen to 1 Mbps also spent 15 s sending its shards whole to a fifth and a sixth holder, while their handover waited. Ending that save early when a
handover waits gained only 1.2 s, and was dropped. Such a link now leaves those copies to the heir.

## Liars

A lone member that overstates its capacity now gets three times the usual share of experts, where it used to get no more than others. Some gain is unavoidable while a leader takes capacity on trust.
Its gain in shards fell from up to sixteen times to three. The most that liars could get before, four times an even share, is still the bound, and it now takes three trainers to blame a host, not two.
