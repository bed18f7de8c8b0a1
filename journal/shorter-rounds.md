# Shorter rounds, and which missed rows slow a trainer down

**Decision.** Pulls leave before a stage computes, and are paced apart from rounds. A step of many rounds doesn't delay its near hosts.
The oldest step has the link first. A refusal is retried once, if the answer could come within a usual round. The link's budget follows
each round, and only the rows that hosts with good records miss. Where links are the limit, a step's waits fell from 16.9 to 14.4 s.

## The problem, and the floor

A step of `loom` took 28 s, of which 18 were eight rounds. With eight experts a token, a forward round is 1.6 MB each way, which is 0.8 s
of a 20 Mbps link, and the longest round trip is 1 s. So the rounds could take about 10 s on idle links.

## How it was measured

Faster arithmetic and smaller saves were being built at the same time, so we wanted a swarm whose links are the limit. We ran
[the stand-in](the-stand-in.md) for a **lighter model, which is not `loom`**: `nemotron_h` with `expert_hidden = 512` and `width = 512`, on three cores.
Its rows are `loom`'s, and it was timed at 9.9 ms a token. Runs had a ballast of 16 and lasted 200 s. Rates are useful tokens/s a node, from 70 s on.
"Answered" is the share of rows that were in time both ways. Each cell is one run, and differences under a tenth in a rate are noise.

| change, by itself; seed 1 | rate | step, s | waits, s | answered |
| --- | --- | --- | --- | --- |
| none | 87.5 | 23.0 | 16.8 | 86% |
| **P:** pulls early and apart | 93.9 | 22.0 | 15.3 | 87% |
| **D:** near hosts are not delayed | 92.6 | 22.0 | 15.9 | 87% |
| **O:** the oldest step has the link first | 89.4 | 23.5 | 16.7 | 86% |
| **R:** refusals are retried | 88.2 | 23.5 | 16.7 | 86% |
| B: gradients leave faster, since their replies are small | 83.8 | 23.5 | 16.9 | 84% |

| together | rate, by seed | step, s | answered, % |
| --- | --- | --- | --- |
| none | 87.5, 74.2, 97.3 | 23, 25, 23.5 | 86, 77, 88 |
| all five | 94.8, 71.5, 98.4 | 21.5, 23, 21.5 | 88, 74, 90 |
| all but D | 93.1, 76.2, 99.1 | 22, 23, 22 | 87, 76, 90 |
| all five, and the pacer at 100% of the link, not 75% | 90.5 | 21.5 | 86 |
| all five, and the pacer at 55% | 95.7 | 21.5 | 89 |
| all five, and a large round begins with its median host | 89.7, 58.2, 100.3 | 21.5, 23.5, 21.5 | 85, 70, 89 |
| all five, and a floor of 3% of the link, not 8% | 95.2, 67.1, 98.3 | 21.5, 23, 21 | 88, 75, 91 |
| all five, and one step computes at a time, the oldest | 81.3 | 27.5 | 84 |
| all five, and **N:** the new budget | 91.5, 74.7 | 21.5, 23 | 88, 79 |
| with N, aiming at 10% missed, not 5% | 96.7, 72.8 | 22, 23 | 88, 76 |
| with N, and rounds wait for 80% | 83.1, 62.0 | 20, 21 | 83, 73 |
| with N, and links 70% full, not 80% | 81.3, 63.4 | 19.5, 22 | 91, 81 |

We kept P, D, O, R and N. O and R showed no gain by themselves on the lighter model, whose hosts seldom refuse. They are there for
larger pushes and for busier hosts, and may be removed if they show none there. The rivals are in the commit "Try rivals for pacing, behind an environment variable".

| before; with P, D, O, R and N | rate | step, s | answered, % |
| --- | --- | --- | --- |
| the lighter model at a ballast of 8 | 89.8; 93.2 | 23.5; 21.0 | 84; 88 |
| the transformer `loom` on two cores, at 31 ms a token, seed 1 | 13.9; 12.5 | 29.5; 29.0 | 37; 48 |
| the same, seed 3 | 16.4; 20.0 | 29.5; 28.0 | 43; 64 |
| `home`, calm, 12 simulated nodes for 40 s; the swarm's rate | 15,934; 15,906 | 2.31; 2.38 | |
| `hot`, likewise, so without its storm | 10,487; 10,390 | 2.38; 2.38 | |

The transformer's hosts are overloaded throughout these first 200 s, and the new budget is at its floor.

## Wrong guesses

- **That the pacer made rounds long.** At 55% and at 100% of the link they took the same time. With all five changes, a middling link's
  forward round had half of its rows after 1.2 s, four fifths after 1.4 s and nine tenths after 1.7 s. We read that as queues at the hosts'
  links: emptier links shortened it.
- **That stages waited long for their pulls.** That was 0.5 s a step. Most of P's gain was in the rounds, which had shared a pacer with the pulls.
- **That the oldest step should have the processor to itself.** A stage then used one core, so the others stood idle. Try it again now
  that a stage can use several.
- **That farthest-first floods the downlink.** Sending from the median host outwards, and then from the nearest, spreads the replies
  evenly on paper. It gained nothing.

## What is left

Links that are 70% full trade an eighth of the tokens for steps that are 4 to 9% shorter. The stand-in has no loss, so it can't say which is better.
The controllers for the link, the processor and messages are still separate, and a refusal still doesn't say which resource was full.
