# Sharing a node's cores

**Decision.** Calls, shards, experts' optimizers and a trainer's stages each have a lane. A stage's helper threads take whatever
the rest of the process leaves, piece by piece. The trunk's gradients are formed off the step's path. A volunteer without a
limit lends half of the machine. A stage is 2.15 times as fast on three free cores, and hosts hardly refuse for the processor.

## The problem

Early in a run the loss follows the number of steps. On the stand-in a step took 24 s, of which 7 were its own arithmetic on
one core, while the median node used 0.9 of its two. A host ran calls one at a time, in line with optimizer steps of 0.15 s.
One estimate of speed served both, though a step's nominal operation takes 40 times a call's, so admission overrated every call.

The roofline, on a quiet Zen core: a step's arithmetic is 3.4 s, of which the next round needs 2.4. Three cores, less one for
hosting and the network, could do that in 1.2 s. With the serial share of 0.2 it is 1.5.

## Why helpers ask before each piece

A stage lasts up to a second, and a call a millisecond. We weighed three designs, and built the last.

| design | what is wrong with it |
| --- | --- |
| A stage reserves the cores that are free as it begins. | Calls wait for it, or a core stays idle for them. |
| It takes all cores, and the system shares them out. | The node passes its limit. A cap that is enforced from outside then stalls calls too. |
| Its own thread does all pieces that nobody else takes. Helpers take one only while the process's clock is within the limit. | A job's own thread never yields, so four lanes can pass a limit of two for a moment. |

The last needs no accounts of who uses what. Fractions of a core, the network's thread and backing off all show in that one clock.

## Each change

The stand-in at K = 16 for 300 s, with our own architecture and seed 1. Each row adds one change to the row above. Figures are for
two cores and three. One run's noise is about a second, and a tenth of the rate. The kernels were timed on a busy machine, with a
serial share of 0.42, so **these understate the gain from cores**.

| | step, s | its stages, s | round, s | refused for the processor | useful tokens/s |
| --- | --- | --- | --- | --- | --- |
| before; the trunk takes 6.9 ms a token | 25.0; 23.5 | | 2.06; 1.97 | 272; 254 | 35; 40 |
| lanes, and one stage at a time | 27.0; 26.0 | 8.2; 7.6 | 1.84; 1.84 | 0; 0 | 41; 42 |
| helpers | 25.0; 23.5 | 7.0; 5.3 | 1.84; 1.91 | 0; 0 | 38; 39 |
| a message's calls at once; optimizers get a tenth of the cores | 26.0; 23.5 | 7.6; 5.6 | 1.88; 1.78 | 0; 0 | 45; 40 |
| the same code, with the trunk timed at 5.3 ms | 23.0; 20.5 | 5.8; 4.4 | 1.75; 1.75 | 7; 0 | 41; 44 |
| gradients formed by the push; timed anew, at 5.8 ms | 21.0; 18.5 | 5.0; 3.7 | 1.78; 1.63 | 8; 0 | 41; 42 |

Lanes alone made steps longer. A message's calls at once gained nothing that one run can show. On three cores the optimizers' larger
share gave a fifth more steps of experts.

| seeds 1, 2 and 3 | step, s | refused for the processor | useful tokens/s |
| --- | --- | --- | --- |
| before, at 5.3 ms, on two cores | 22.0, 23.5, 23.0 | 616, 239, 791 | 38, 29, 41 |
| on three | 21.5, 23.0, 22.0 | 486, 211, 589 | 37, 31, 41 |
| after, at 5.8 ms, on two cores | 21.0, 22.0, 21.5 | 8, 4, 0 | 41, 30, 51 |
| on three | 18.5, 20.0, 18.5 | 0, 0, 0 | 42, 30, 50 |

Fifty real nodes of `nemotron_h` went from 65,330 such refusals to 1,309, from steps of 20 s to 14, and from a peak of 4.83 GB to 4.54.
That is one run of each, with a third core and many other changes between them. **Helpers gained nothing that shows there.** The machines were
full: a call's thread took 1.7 times its processor time, and stages took as long as theirs.

## Measuring the serial share

It must be timed by the clock, and that needs idle cores. On a machine with twice as much work as cores we got anything from 0.42
to 1.0, even at a raised priority. Helpers waited for a core longer than they ran. Pinning each to its own gave 0.36
and 0.38, and a quiet machine 0.20. A profile shows copies, zeroing and page faults in what is left, and a product's eight pieces
don't divide among three threads. Under contention, helpers cost about a sixth more processor time, which the stand-in leaves out.

## What is left

- Eight rounds on the wire are now three quarters of a step.
- Experts step one at a time, so optimizers can use one core at most.
- The ordinary simulator's machines have one core. Only the stand-in's have more.
