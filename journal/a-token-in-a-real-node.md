# A token in a real node: huge pages that are kept

**Decision.** A node of a large model takes its memory in huge pages, and keeps what it frees for minutes, while it has 600 MB to spare.
A token then takes 15% less by `bench`, and a tenth less among 200 real members, who use an eighth more memory. **The arithmetic gives the same bits as before.** The record is now 7.1 ms a token, so the aim of 6 is still missed.

## The problem

[Among 200 real members](the-loom-with-quick-saves.md) a token cost 15 ms of a member's processor, where `bench` said 8.5. That run's counters give the load:

| | |
| --- | --- |
| a call | 126 rows over a group's 16 experts, so 8 for each |
| a batch | about two calls, or 14 rows for each expert |
| an expert's step | 67 ms, every 4.5 s, on 750 rows. That is 1.3 steps a turnaround, and not the two that we intend. |

We ran that load on one Zen 5 core, with 16 experts. [The peaks](a-cheaper-token.md#the-roofline) give the limits.

| ms a token | limit | that core, before | the real members | their ratio |
| --- | --- | --- | --- | --- |
| calls | 0.71 | 1.7 | 5.0 | 2.9 |
| experts' steps | 0.43 | 1.2 | 2.8 | 2.3 |
| the trunk, with its pushes | 0.75 | 1.9 | 4.5 | 2.4 |

So those cores were slower at everything, and no one kernel was to blame. [On less crowded machines](hosts-count-what-they-do.md) the same kernels took 10 ms a token.
A profile of a node there had 16% in the kernel, with 28,000 page faults a second.

## What each change gains

The machine ran 60 to 190 threads on 32 virtual cores. Old and new ran at the same time, on one core or on two neighbours.

| huge pages alone, one run of each | small pages | huge pages |
| --- | --- | --- |
| a sequence through the trunk, with its pushes, ms | 1,820 | 1,625 |
| calls of 14 rows there and back, µs a row | 56 | 43 |
| an expert's step, ms | 29 | 25 |
| the same sequence, if freed memory is kept for only 25 ms | 2,100 | **2,660** |

The last row is why [huge pages had failed before](a-cheaper-token.md#what-failed), we think. A virtual machine hands free huge pages to its host, and faulting them in again is slow.
The allocator gives back all that is free whenever its delay ends, and blocks of 32 MB at once. So the delay is now four minutes, for blocks of up to 1 GB.

| other changes | by itself |
| --- | --- |
| An expert's first rows are written to its gradient, and not added to zeros | Fresh pages faulted twice, which was 7% of that real node's profile. It matters where memory isn't kept. Not timed apart. |
| A call's rows are shared evenly among tiles, and packing fetches the next rows | About 2% of a host's time together, which is within the noise. Packing fell from 13.6 to 11.4% of a profile. |

| all together, on one core at the same time | before | after |
| --- | --- | --- |
| `bench`, ms a token, four runs | 5.19, 5.63, 4.96, 5.46 | 4.46, 4.92, 4.17, 4.41 |
| calls of 14 rows, µs a row | 66, 78 | 54, 50 |
| an expert's step among those calls, ms | 31.6, 31.1 | 32.3, 30.3 |
| a sequence with its pushes, ms | 2,380, 2,060 | 2,060, 1,830 |

A step's gain is uncertain: `bench` shows 11%, and this load none.

**In real nodes.** Four members of `loom`, with 32 experts each, made 1.75 million page faults each in their first 135 s. With huge pages they made 6,000 to 310,000, the more when a quarter of their memory didn't come in huge pages.
Their peaks rose from 4.0 GB to between 4.6 and 5.2. **Their kernel time in that start was 6 to 20 s, where it had been 8.** These runs were starved of processor, so they say nothing of a rate.

## Among 200 real members

Each column is one short run, on the less crowded machines. The second also has other changes than these.

| | before | after |
| --- | --- | --- |
| tokens/s a member; its cores | 187; 1.87 | 183; 1.65 |
| **a token, ms** | 10.0 | **9.0** |
| a step; its arithmetic, s | 9.75; 2.2 | 9.0; 1.65 |
| peak memory: median; most, GB | 3.2; 4.7 | 3.6; 4.9 |

The start took as long as before. **The rate didn't rise,** since links now set it.

## The record

Each figure in `recorded.json` is [the earlier one](a-cheaper-token.md#the-record), times its median ratio in those four runs of `bench`. So it is still no one machine's measurement.
The hollow model's factors for a real node's colder caches are as they were.

## What failed, and what we left

| | result |
| --- | --- |
| Wide vectors for whole matrices' sizes, in "Fetch rows ahead of packing, and use wide vectors for whole matrices' sizes" | No gain. A shard's checks wait for the second-level cache. |
| "Add a delta's products to a run of weights at once" | Applying a delta gained 0 to 13%, and making one lost 5 to 24%. |
| One step of an expert in a turnaround | It would save about 4% of a token, since they take only 1.3 now. The study needed 4 to 5% more tokens with one than with two, in one seed at a width of 256. |
| Packing, and the weights' gradient, in the step and not in a call | Not built. It saves no work, and would shorten the mean wait by about 2 ms. But experts rest in proportion to their steps' time, so they would step less often. |
| Twice the gap between batches | Not built. By our estimate it saves 5% of a token, and lengthens a step by 4%. |
| Keeping the hidden layer for the backward call | Not built. We estimate 3% of a token, for 100 to 150 MB a group. |
| No input gradient from far hosts, which no step waits for | Not built. Trainers check those too, and a host would learn which gradients are never checked. |
| A lower priority for optimizers than for calls | Not built. A volunteer's arithmetic has the lowest already, and calls have threads of their own. |

## Wrong guesses

- We took a call for 30 rows an expert. It is 8.
- We expected fusing the optimizer's passes to matter. They are a tenth of its step. Products are nearly half, and packing them a quarter.

## What stands in the way

- **A volunteer with the default 4,000 MB** who trains and hosts `loom` comes within 600 MB of that, and gains only the small changes.
- **The rest of the profile is flat.** We estimate no other change at over 3% of a token. The network's thread, which is most of "the rest", was not profiled at the full fan-out.
- **No processor with AVX2 alone was timed.** Its tiles are as they were, and it should gain less, since it waits less for memory.
