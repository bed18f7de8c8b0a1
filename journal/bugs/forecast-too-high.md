# `plan` forecast three times the whole `loom`'s real rate

**Found by** a reading of the project's records.

[The forecast has since been replaced](../planning-a-run.md), with the fit and the tests that are named here.

**How it showed.** For 200 nodes it gave 16,751 tokens/s. [The real run's](../the-whole-loom-again.md) median was 5,263.

**The cause.** The forecast is a roofline, which the stand-in reaches and 200 real nodes didn't.

**The fix.** It is fitted to the real runs. Up to 100 hosts a swarm attains the roofline. Beyond that its share falls as the square of the hosts, down to a third.
This is a fit to two runs, and no explanation: the shape between them is a guess, and so is the third for thousands.

**Tests.** `the_forecast_is_within_a_quarter_of_the_whole_looms_real_rate`, `the_forecast_is_within_a_quarter_of_the_real_run_of_a_hundred_nodes`. The second replaces a test against the stand-in, which no forecast could meet together with the first.

**The cost.** For `tiny` on 1,000 nodes it now gives 229,000 tokens/s, where it gave 687,000 and the real run made 385,000.

**Why the real rate fell is still not known.** We suspected the trainers' controller, which aims to miss 5% of the rows though a round may cut off 10% however idle the hosts are. Real swarms of 50 and 100 missed 6.5 and 7.4% in all.
By its formula, sound hosts would have to miss 11% to hold a trainer at the last rate that was seen. The run left no report that could show that, so we didn't change the controller. The stand-in for 200 still shows no such fall: it made 69 tokens/s a node over 1,300 s.

**The fit misses a third run.** The forecast for `tiny` on 1,000 nodes is 0.6 of the real rate (`known_bug_the_forecast_is_within_a_quarter_of_the_real_run_of_a_thousand_nodes`). We tried two other shapes.

| the share of the roofline | `loom` on 200, really 5,263 | `tiny` on 1,000, really 385,000 |
| --- | --- | --- |
| falls with the hosts, to a third | 5,583 | 229,000 |
| falls with the hosts, to 0.56 | 9,380 | 384,000 |
| falls with the hosts times the experts | 5,583 | 687,000 |

A constant for each model would meet all three, and forecast nothing.
