# A trainer that starves its own calls

**Finding.** On a machine with too few cores, trainers went on at full speed and gave up nearly half of their own rows. Slowing them down made **a fifth to a half more useful tokens,** and `thousand`'s loss fell 1.6 to 2 times as soon.
**Decision.** A trainer that gives up over a tenth of a forward round for lack of processor spaces its steps further apart. This adds two constants, and removes none.

## The problem

[The rate module](one-rate.md) was built so that a missed row sets no rate. That is right for rows that a host misses, since hosts say what they can take. But it also removed the only sign that the trainer's *own* machine is full.
The other signs missed it. The token bucket counts only the processor time that the process gets. The rule for steps that are computing takes all of the machine's cores for the node's own, and believes no more than three times a step's processor time.

We found it only at the end, when `thousand` was first timed [against rc.4](small-swarms-against-rc4.md) and made two thirds of its tokens.

## The rule

After each forward round, the least spacing is multiplied by 0.9 plus the share of rows that the node gave up. It starts from the last step's spacing, and in a model of several rounds each counts for its share of a step.
So it settles where a tenth is given up, and falls by a tenth with each clean step. It is dropped once no round has been starved for 20 s.

The first form lacked that last part, and failed the test that a swarm has its pace back within a minute of a game: it made 9 tokens/s, where it had made 60.

## What it gains by itself

`thousand`, with seed 64504, ran on the same eleven machines of eight cores, first without the rule and then with its first form. The second run was stopped after 200 s. Each ran once.

| | without (`db69b1c1`) | with |
| --- | --- | --- |
| forward rows that trainers gave up: the first 120 s; after that | 42; 43% | 10; 7% |
| useful tokens/s a member, in those times | 74; 86 | 108; 120 |
| a step, median s | 7.2 | 5.0 |
| the saved loss at 60; 120; 180 s | 2.93; 2.28; 2.15 | 2.49; 2.08; 1.95 |
| **time to 1.95,** s | 360 | **180** |
| calls that took over 3 s | 11,831 in 540 s | 4,554 in the first 100 s, and 290 in the next 100 |

The first run was void, since a machine was short of cores, and that is the condition under test. The second was on the same machines, so its late calls may be theirs too. They came mostly before the trainers had slowed down.

The released form then ran for 200 s on eleven other machines, with no control beside it. **It gained less:** trainers gave up 20% of their rows and made 88, then 103 tokens/s. The loss was 2.61, 2.16 and 2.00 at those times, where it took about 290 s to 2.00 without the rule.
5,204 of a million calls were late. We can't tell whether the other machines or the forgetting after 20 s made the difference. It has not been timed against rc.4.

We tried no other bound than a tenth. Among 200 real members of `loom`, trainers give up under one row in a thousand, so the rule should do nothing there.
