# Hosts that stayed near the limit for dropped rows, and swarms of mostly slow hosts

[Placing by measured capacity](../work-follows-capacity.md) has since replaced these rules.

**Decision.** A host that drops over 15% of its rows for 20 s, not all in a row, at least halves its share of the experts.
Each further cut puts its next trial off by five minutes. A leader compares shares with the upper quartile's.
A host whose link is only just too slow can still need over two minutes, and [three of the tests fail again](#it-did-not-last).

Every host's experts should learn from three quarters of their rows. [A second reading](../second-reading-of-routing.md) and
[the outside check](../outside-check-of-witnesses.md) each found a case where they didn't. All runs here are of `slow.toml` on virtual time, one run each.

## A little too slow

Two uplinks of five fall in mid-run. The table has the worse host's share learned from, 100 to 145 s later; "none" means that it had no experts.
Each column adds its change to those before it.

| round trips, ms; uplink, Mbps | before | good moments don't reset the count; refused gradients count; later trials; running totals | a limit of 15%, not 20% | cuts of a half at least (and smaller packets) |
| --- | --- | --- | --- | --- |
| 10; 1 | 37% | none | none | none |
| 10; 2 | none | | 72% | none |
| 10; 2.5 | | | 0% of 709 rows | none |
| 10; 3 | 59% | 76% | 44% | none |
| 10; 3.5 | | | 67% | **56%** |
| 10; 4 | 85% | | 75% | **72%** |
| 100 to 1,000; 2 | 78% | | 75% | none |
| 100 to 1,000; 3 | 90% | 71% | 91% | 79% |
| 100 to 1,000; 4 | 78% | | 79% | 92% |

**Our first guess was wrong.** We blamed the timer, which one good second used to reset, and gradients that the host refused. Mending only those two
left seven runs of eight exactly as they were. The 37% went with the [double count](../second-reading-of-routing.md#reports-count-twice).

The 71% had the real run's symptom. That host's estimate hovered between 12 and 25%, while it learned from 71%: the estimate leaves out the member that has dropped the
most, and can't see gradients that never arrive. Asking for fewer rows held it just there. With a lower limit it did cut its share, but by a fifth at a time, which
moves nothing from a host of two experts. Hence the halving.

The runs near the limit differ by tens of points from one change to the next, and at 4 Mbps the old rule did better. So this narrows the band of links that fail, and doesn't close it
(`known_bug_hosts_that_are_only_just_too_slow_learn_from_their_rows`). Real processes were not run again for this entry.

## Most hosts are slow

With three slow hosts of five, the median share was a slow host's, so all counted as sound. Going by the highest share would let two liars draw every expert to themselves.
The upper quartile bounds what a host can gain at about four times its share, where the median allowed two. A swarm in which over three quarters are too slow still keeps its experts on them.

That alone took the experts off within 105 s, and the test still failed: two minutes later each share had grown enough for a trial, in which an expert learned from a quarter of its rows.
So repeated cuts now delay the trial, by up to half an hour. Trials remain, since only rows show what a host can serve.

## When all are overloaded

In the stand-in every host drops too many, and each cuts its share at its own moment, so experts went round and round. A leader now divides shares by the cube of the usual one.
After the first two minutes of a run of 300 s at K = 16, that left 167 moves of 292, and the rate was 14.1 tokens/s a node against 13.9. Why so many remain is not traced.

## It did not last

The tests for most hosts being slow, and for uplinks of 3 Mbps, passed with these rules. They failed once the cube, [shorter rounds](../shorter-rounds.md) and [the wire's priorities](../the-wire.md) had come in. We didn't find out which
of those did it. On real processes, the outside check's case [now holds](../outside-check-of-the-speed-work.md), at 94 and 99%.

| for a host that has been cut already | most are slow | near, 3 Mbps | far, 3 Mbps |
| --- | --- | --- | --- |
| no other rule, as now | 60% | 57% | 69% |
| a limit of 10% | 15% | 59% | 66% |
| that, and the next cut after 10 s | 22% | passes | passes |

We took neither ("Try quicker and stricter repeated cuts of a host's experts"), since the first column got much worse. Our guess is that sound hosts are then cut too, and the cube excuses the slow ones.
The three are expected failures, with their bodies unchanged. In the last two, a second host is also told of about a thousand rows and learns from none; those may be late reports of earlier rows.

**The design is the limit.** A host finds its share by failing, which takes minutes and is noisy. Placing experts by each host's measured link and processor should replace most of this.
