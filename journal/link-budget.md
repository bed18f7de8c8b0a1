# The link's budget

**Decision.** A trainer's own calls take whatever hosting, the trunk and saves leave of 80% of its link, in as many
overlapping steps as that needs (`338848f`). With rows at 3, 3, 2 and 1 bits, `full-size` went from 62% to 105% of what
the links allow at 8 bits, and `home` from 24,000 to about 100,000 tokens/s.
[docs/internals/network.md](../docs/internals/network.md#the-links-budget) has the budget on one page.

## The problem

Every trainer took the same 40% of its own link, and backed off when the link was 80% full. From 50% on, a host asked
the gates for fewer rows. Both rules read one measure of the link's use, which included the node's *own* training. So a
node's bursts made it turn callers away, and a fast link could not make up for a slow one. `home` used a fifth of its
links, because it ran one step at a time and each waited 2.1 s for the farthest host.

## What we built

The network layer now reports the share of the link taken by everything *except* the node's own calls. The trainer gets
80% less that share, with no integrator to wind up. What a node hosts is the mean of what the others send, so across a
swarm this is a feedback loop with a gain of -1 and a delay of about a step. Smoothing the reading over 16 s keeps it
stable, and a test runs it with half a minute of delay. Hosts read the same number, so a node asks for fewer rows only
once its own training is at its floor.

This replaced four rules: a fixed share, a back-off on the link's use, a cap on that back-off, and a rule for the number
of steps in flight. Five things still act on a link: this budget, a back-off when hosts refuse, hosts' load shedding and
admission, [the valve](slow-links.md#two-trade-offs) that spreads a round's calls, and [the pacer](pacer.md). So there
are fewer controllers, but not yet one.

## Step by step

`full-size`, seed 701, one run each, on several machines with two random nodes killed in place of two holders. The
planned length differs, which moves the learning-rate schedule, and the last two were scored on 24 KB. So only the
tokens and bytes compare well.

| | planned, s | useful tokens/s | of the limit | bytes per visit | calls that succeed | time to 2.40, s |
| --- | --- | --- | --- | --- | --- | --- |
| `5c1df00` | 600 | 4,788 | 62% | 1,824 | 96.0% | 247 |
| [exact deltas](exact-deltas.md), and the largest entries pushed (`9563545`) | 300 | 4,655 | 61% | 1,737 | 95.2% | 218 |
| this budget, and rows at 3, 3, 2, 2; void, on 24 cores | 240 | 5,710 | 75% | 1,186 | 87.5% | 136 |
| low-rank pushes and rows at 3, 3, 2, 1, on 48 cores | 240 | 8,029 | 105% | 989 | 96.2% | 114 |

The third row is how we learned that CPUs had become the limit, which led to
[the hand-written backward pass](trunk-arithmetic.md).

## Wrong guesses

- **That more tokens would be enough for `home`.** With 4.3 times as many and the old optimizer, the saved loss at 140 s
  was 2.04, against 2.07. Delay and an oscillating bias in the head were the limit, and
  [the new optimizer](whitened-muon.md) is what let the tokens count.
- **That small steps could overlap without limit.** Eight in flight broke two tests of nodes short of CPU, which we saw
  only after landing it. A step that could be larger now overlaps only in twos, which fixed one. The other needed
  [a change to how a starved node reads its socket](a-starved-node.md). Neither test was changed.
- **That hosts' load shedding was spoiling the saved model,** since it changes the routing in training but not in
  scoring. The saved loss was about what the training loss had been one save earlier, so we left it.

## Calling near hosts later

A round waits for its farthest host, so a near host's answer lay unused for up to 0.9 s. Delaying each message by three
quarters of the difference makes those answers fresher, and the round no longer (`1280ce6`). We expected a third more
turnarounds to be worth a good deal. On `home` (seed 701, no faults, 160 s, one pair of runs) it gained 0.01 to 0.02
bits at every sample, with 4% fewer tokens. That is near the noise, and we kept it only because every sample agreed.

## What is left

A 10 Mbps node in `deep` is nearly full with hosting, the trunk and saves, so it trains at the floor: a step in two
minutes. That sets the worst *trunk gap*: the longest that a shard goes without a given trainer's gradient.
