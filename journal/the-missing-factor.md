# Why the real `loom` made half of what its stand-in did

## The question, as written before the run

The whole `loom` made 13 useful tokens/s a node. A stand-in with the same links and measured job times makes 25. Which
resource did the real nodes run out of, that the stand-in's don't?

One machine can't answer it: fifty real nodes take 200 GB. So we run 50 nodes with 1,024 experts, five to a machine of
eight cores as in the whole run, for eleven minutes. If they don't fall to about 13, we run 100. Each guess has a
counter:

| guess | it would show as |
| --- | --- |
| The machines' cores were slower than the bench's, or were shared. | `job_cpu_us`, `job_elapsed_us` and `step_cpu_s` against `hivemesh bench`; `host_processor` refusals |
| Downlinks were flooded. The run sent 811 GB and received 719, and its links lose only 0.5%. | `bytes_dropped`, `headers_and_resends` and timeouts |
| The trunk's deltas were far over their budget. | `delta_bytes`, and the bytes of `Pull` and `Borrow` |
| Real text sends a sequence to few experts, so messages come in bursts. | `rows_per_call` |

We expect the first and the second.

Fifty nodes made about 17, on machines that were over 90% busy. That leaves two questions, for 21 machines. Do 100 nodes,
whose calls are half as large, fall to 13, and what moves their parts after two crashes? And what do the same fifty make
when they have twice the machines?

## The answer

**The real run's machines were short of cores, and its nodes also scored the held-out text. The first stand-in's job times were
somewhat low too.** With cores to spare, no scoring, and job times from `hivemesh bench`, real nodes and [the stand-in](the-stand-in.md) agree within a tenth.

Each column is one run on seed 1601, or for a stand-in on seed 1. Figures are a node's, from 240 to 480 s. The real runs kept
every promise, and none was void. They took 104 core-hours. The stand-ins had a bench of 35.4 ms a token, from one of those machines.

| | 50 real, five to a machine | 50 real, on twice the machines | stand-in for 50, K = 4 | 100 real, five to a machine | stand-in for 100, K = 8 |
| --- | --- | --- | --- | --- | --- |
| scores the held-out text | yes | no | no | yes | no |
| **useful tokens/s** | **17.8** | **28.0** | **30.5** | **15.4** | **23.7** |
| tokens asked for | 32.1 | 36.8 | 39.4 | 27.0 | 32.1 |
| forward rows refused; timed out, % | 17.0; 3.5 | 13.4; 4.6 | 11.8; 6.9 | 21.3; 2.4 | 13.4; 7.0 |
| the experts' queue: processor time; by the clock | 0.58; 0.72 | 0.66; 0.69 | 0.61; 0.65 | 0.61; 0.77 | 0.63; 0.65 |
| an expert's step, ms of processor | 282 | 265 | 232 | 279 | 232 |
| a trainer's step, s | 31.5 | 29.0 | 30.0 | 31.0 | 29.0 |
| training's share of the link, whose floor is 0.08 | 0.10 | 0.15 | 0.16 | 0.09 | 0.12 |
| `StoreCopies`; `Pull`, KB/s | 783; 295 | 1,042; 304 | 853; 288 | 757; 304 | 866; 280 |
| dropped at the downlink, KB/s | 33 | 42 | 39 | 26 | 41 |
| rows a call: p10, p50, p99 | 11, 29, 102 | 10, 29, 102 | 23, 33, 59 | 4, 14, 63 | 11, 16, 31 |

The second column's run crossed the hour, and we take its 150 KB/s of `FetchCheckpoint` for the hourly snapshot. The fourth lost two nodes at 330 s.

**The queue is about 70% busy in every column.** That is where a host begins to refuse, and trainers back off until it stays
there. An expert's optimizer takes 0.23 to 0.28 of it whatever the load, and calls get the rest. So anything that stretches jobs
comes out of the calls' part twice, and the rate falls by more than the stretch.

- **Shared cores.** Five nodes on eight cores left the machines 93% busy in the first minutes, by their host's count. Jobs run at a low
  priority, so they took 1.24 times their processor time, and 1.5 times in the second and third minutes. On twice the machines it was 1.04.
- **Cold weights.** The first stand-in took 4.4 ms for 8 rows there and back, from a loop on one expert. Going round twenty, as a
  host does, it is 5.1 to 6 ms, and two rows cost 70 to 90% as much as eight. Among 200 nodes a call has about eight rows. Our
  stand-in for 200 makes 20.0 with the slower of those, and 24.3 with the quicker, where the first made 25. The slower is nearer
  to what jobs took on real nodes.
- **Scoring.** The swarm's own held-out curve asked for about 14% of the forward rows among 50 nodes, and 7% among 100 and in the whole run.
  We changed it together with the machines, so **we don't know each one's share** of the step from 17.8 to 28.0.

So of 25 against 13, low job times were a factor of up to 1.25. The rest, 1.5, is the factor between the crowded real runs and their
stand-ins, which is 1.7 for 50 nodes and 1.5 for 100. We didn't run 200 again, so that last step is inference.

**Wrong guesses.** Downlinks dropped only 1 to 2% of the bytes, and no more than the stand-in's. The whole run's 11% is unexplained; it had
older rules for saves. The trunk's deltas are 1.4 to 1.5 times their budget, at 2.1 to 2.3 bytes a move where the code assumes 1.5, but
the first stand-in had nearly that. Real calls do vary more in size than the toy's, and the agreement above leaves little for that to explain.

**Slowing the stand-in overshoots.** With a `cpu` fault of 0.67, which is how much longer a crowded machine's optimizer step took, the
stand-ins made 10.8 for 100 nodes and 10.2 for 200, where the real runs made 15.4 and 13.4. We didn't tune that. A real machine is
crowded only while the nodes are busy.

**For the next whole run:** give each node three cores of a machine, and watch `job_elapsed_us` against `job_cpu_us`.
