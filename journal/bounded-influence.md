# Bounding one member's influence on training

**Decision.** A part's owner clips each member's contribution to three times the median member's, in norm and in tokens.
It counts less, down to nothing, from a member whose gradients keep opposing the others'. A trainer leaves out experts
whose outputs are steadily four times too large. With 4 of 20 trainers reversing their gradients, the saved loss ended
0.06 above an honest run's on real processes, and all four were named as suspects within 43 s. With no defence, in the
simulator, it diverged to 15.7. With 4 of 20 hosts answering noise it ended 0.17 above, against 0.36 with no defence,
and **that is a miss.** Honest runs lose 0.2 to 1.2% of their shards' tokens and 0.4 to 2.3% of their experts' rows.

## The problem

A push was weighted by the tokens that it claimed, and the only check was on its size *for each token*. So the attack
`flip` reverses its gradient, claims 200 times its tokens and is 200 times as large. It also sends experts reversed rows
ten times as large, which is under the outlier rule's 16. The attack `garbage` is a host that answers both passes with
noise ten times the size of the truth.

All runs below have 20 nodes, `tiny` with 64 experts, the links of `hostile`, and 180 s, with a fifth of the nodes
attacking from 40 s. Each figure is one run's saved loss, and "calm" is the same run with no attack.

## Trainers

| simulator, seed 1 | calm | `flip` | `flip` at only three times the usual size |
| --- | --- | --- | --- |
| no defence | 2.074 | 15.730 | |
| the bound, and dropping a member who opposes the step's running sum | | 2.299 | |
| the same, against a consensus with one vote for each member | 2.073 | 2.217 | 2.181 |

The first design compared each gradient with the sum so far, which cost no memory. But liars at the bound made up much
of that sum. Honest members' mean cosine with it fell from 0.19 to 0.10, and a liar was dropped only about half of the
time. The consensus direction is now a sum of unit vectors, one from each member, and the liars then got no weight on
shards.

Experts were still harmed. Their signal is weak, since only the sum of a call's output gradients is compared. So a liar
slipped back over the threshold now and then, and spent at once all the allowance that it had saved up. The last design
has no threshold: the allowance falls by one median for each standard error of disagreement ([less, now, where members hardly agree](bugs/loosened-tests.md#restored)). On real processes (seed 2)
it gave 2.274 against a calm 2.210, and each liar was named 39 to 43 s after it began, by 15 or 16 owners. Nobody was
named in the calm runs. We did not run the earlier designs on real processes, so the two sets of figures can't be
compared.

## When most trainers vanish

[The outside check](checking-the-release.md#honest-trainers-were-named) cut two of six trainers off for 40 s, and owners on their side named both as liars. A member adds to the reference only once in a
period, and a period waits for half of the members, or for 32 steps. So the two were compared, again and again, with a direction that the part had long since moved along, while the
absent members' old scores stood for "the others agree". A test of that alone accused a member at its 22nd step.

The reference is now dropped once nobody has added to it for four steps. In the simulator, with 12 nodes and a third of them cut off for 45 s, an honest trainer had been accused in 4 seeds of 36, and named in 2. Now none is. The price is that
a liar who begins just then [is caught later](checking-the-release.md#readings-of-the-two-fixes).
We rejected two other rules by argument. Judging only a member's first gradient in each period would let a liar send an honest one first. Ending a period after four quiet steps would let
a fast liar push the slow members out of the medians.

## The first to reach a shard

This was [fixed later](bugs/first-to-reach-a-shard.md). In simulator seed 44000162, one of three trainers reverses its gradients, and is back from a blackout 2 to 4 s before the others. The saved loss went from 8.20 bits to 9.95.
Since "Call the roll before deposing, and confirm heirs sooner" the seed has other timings. It reaches 9.09, which the simulator excuses as a lone liar's doing.

**The cause.** A part that has just been loaded has no medians until it has heard three members, and counts everything in full until then. In that time each shard counted one to five of the liar's pushes, at 3,200 tokens each, beside under 100 honest tokens.
Afterwards it counted none. Claimed tokens also raise the learning rate, here about sevenfold.

| tried alone, on the seed's first timings | saved loss at 80 s |
| --- | --- |
| nothing | 9.95 |
| One of three members gets one median, and not three. | 9.96 |
| Of two members, a push counts for at most three times the other's recent tokens. | 9.41 |
| With no medians, nothing counts for the first 4 periods, or 8. An honest trainer would lose its first gradients too. | 9.42, 8.36 |
| With no medians, the rate rises over 8 periods, 16 or 32. | 9.01, 8.39, 8.69 |
| With no medians, a push counts for at most 64 tokens. That would slow a lone trainer for good. | 8.50 |
| A slow start: that limit doubles in each period, or in 2, or 4. | 9.19, 8.59, 8.55 |
| The same from 32 tokens, or from 128, doubling in 2 periods. | 8.49, 8.45 |

We finished the last, with the whole claim charged to the member's allowance, and ran the seed's blackout and attack on 60 new seeds:

| | without | with |
| --- | --- | --- |
| mean saved loss at 80 s | 8.01 | 7.71 |
| the worst | 11.42 | 10.29 |
| seeds that were half a bit above their start | 10 | 2 |
| seeds that the simulator called wrecked | 3 | 1 |

It costs honest runs a little. With one, two and four trainers of `tiny`, on two seeds each, the loss was 0.01 to 0.11 bits higher after 20 s, and from 0.02 lower to 0.03 higher after 80 s.

**It is not in the release.** With it, 504 of 505 tests passed, but in `a_far_hosts_experts_learn_from_their_rows_from_the_start` the far host learned from 74.7% of its rows, where 75% is required.
That run was not traced, and the slow start is probably not its cause: the first minute of `far.toml` gave 70 to 98% on seven seeds without it, and 70 to 99% on five with it.
In the worst of the seven, 13,436 rows' gradients were refused because their experts were being handed over, and only 982 rows were late.
The code is in "Believe a push's tokens only gradually until there is a median", with which
`known_bug_the_first_member_to_reach_a_shard_gains_little_by_claiming_many_tokens` holds.

## Hosts

Honest answers were never over 3.3 times the upper quartile of their layer's, in about 50,000 that we sampled.

| | calm | no defence | shrinking large answers | leaving them out |
| --- | --- | --- | --- | --- |
| simulator, seed 1 | 2.074 | 2.453 | 2.334 | 2.303 |
| real processes, seed 4 | 2.365 | 2.724 | | 2.539 |
| real processes, seed 2 | 2.210 | | | 2.326 |

Shrinking was also wrong where we first put it: in the MoE layer, it made a token's output depend on the rest of its
batch, in evaluation too, and a test caught that. We judge an expert by its mean size and not by one answer, because at
full size an answer is a row or two, and leaving out rare large ones would train another function than is saved.

We think that the rest of the harm is that a fifth of the saved experts stop learning while the trunk learns to do
without them. Naming their hosts would move them, but an honest heir of a large expert would be named too. A check that
doesn't depend on size exists, but we did not build it: an expert is homogeneous of degree 2, so `dx · x = 2 dy · y` for
each row, which noise fails. Such hosts are [now named](one-member.md), by comparing their answers with their saves.

A host also steers tokens by the bias that it publishes. A trainer now believes less of a positive bias as that expert
draws over four times its share. This has only a unit test; no attack in the lab uses the bias.

## The cost

| real processes, calm, 300 s | shards' tokens kept | experts' rows kept | outputs left out |
| --- | --- | --- | --- |
| `home` with 24 nodes and no kill, seed 3 | 99.8% | 97.7% | 0.2% |
| `full-size` with 8 nodes, 8 experts and no kill, seed 3 | 98.8% | 99.6% | not counted |

Side by side on seed 4, that `home` ended at 2.148 with the defences and 2.155 without. The lab called every real run
here void, since the machine was overloaded and 3 to 12% of packets were late; runs that are compared ran at the same
time. We have not timed `home` or `full-size` to their targets, with and without.
