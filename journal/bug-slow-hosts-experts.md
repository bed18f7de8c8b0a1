# Trainers drop slow hosts' answers, and the export uses those experts

**Open.** With two of five hosts at 2 Mbps, the export is not within 0.03 bits of what trainers get.

**How it showed.** `scripts/long-run.py --slow-mbps 2` ran on real processes. In 20 million tokens the export less the trainers grew from -0.001 to +0.016 bits.
In 20 million more, from that export, it was +0.004, +0.013, **+0.039** and **+0.050**, and the export's loss rose from 1.89 to 1.98 before it fell to 1.94.
[The earlier check](bug-export-routing.md) had only 3 million tokens.

**The cause.** Training goes without most of the slow hosts' answers. One way was shown on virtual time, and [there is probably another](#what-was-tried). A round stops at 1.4 times the usual round once half of its rows are back (`round.rs`), which is meant for hosts that have crashed together.
A slow host can be later than that in every round. The usual round is then measured without it, so it stays late. Its answers are dropped, its experts get no gradients, and the trunk learns to do without them.
But the host has counted those rows as load, so its biases keep a fifth of all rows coming, and keep its link full. The export makes all those visits, to experts that the trunk has left behind.

In the real runs the slow hosts' experts took a step every 3 s, as an idle expert does. Two exports, scored in PyTorch on the same 4,096 tokens:

| | after 20 million tokens | after about 37 million |
| --- | --- | --- |
| share of the visits that go to the slow hosts' experts | 0.23 | 0.22 |
| the export's loss | 1.916 | 1.962 |
| with half of their answers dropped | 1.905 | 1.911 |
| with all dropped, as in a round | 1.899 | 1.865 |
| with the gate never choosing them | 1.897 | 1.869 |

So the rise was those experts' doing, and the model that training saw went on improving. The script's figure for the trainers lies between, and understates the gap:
a score waits for every answer. That it is lower than the export's at all is probably from calls that the slow hosts refuse, which was not measured.

**The test.** `known_bug_the_export_uses_slow_hosts_experts_no_more_than_training_did` has two of five hosts at 0.5 Mbps, on virtual time. On 12 seeds, 20 to 34% of all visits were dropped, where a tenth is allowed.
The slow hosts' experts added 0.015 to 0.032 bits after 65 s. That grows too slowly for a quick test, so it fails on the visits. `the_saved_model_routes_as_it_was_trained_when_two_hosts_are_slow` misses this, since it compares only the biases.

## What was tried

The test's swarm for 240 s, on one seed. "Under pressure" is above 0.25.

| a round | of the slow experts' rows, learned from | they add, bits | one trainer's tokens | the export's loss |
| --- | --- | --- | --- | --- |
| as it is | 0.8% | +0.064 | 888,000 | 1.752 |
| waits for nine tenths of its rows, if a host is under pressure | 19% | -0.032 | 720,000 | 1.629 |
| waits for every call, if a host is under pressure | 73% | -0.200 | 276,000 | 1.791 |

The second is not enough: refusals count among the nine tenths, and at 0.25 Mbps the slow experts learned from 6 to 12% of their rows and still did harm, on four seeds.

The third was then limited to rounds in which over a tenth of the rows go to hosts under pressure. The test passed with that on six seeds of six, and so did the trainers' 67 other quick tests.
**But it hardly helped on real processes, and was not kept.** In 75 s at 2 Mbps, side by side on a busy machine, the swarm counted 67% of the tokens that were trained on, and 63% without the change.
The slow hosts' experts still took 35 steps to the others' 116. So lateness is not all: there most of their calls probably fail even when they are waited for, by refusal or by their deadline. Which was not measured.

It would also let a few members that claim pressure hold every round to its calls' deadline, and does nothing for slow hosts that have under a tenth of the rows.
A better rule might have an expert that learns from few of its rows, for whatever reason, lower its saved bias until the gate leaves it out. That was not built.

## Who meets it

It takes hosts that miss nearly every round, so it depends on how short the others' rounds are. In the test's swarm it showed at 0.5 Mbps with round trips of 10 and 100 ms.
It did not show at 500 ms, at 1 Mbps and 100 ms, or at 2 Mbps and 10 ms: there the slow experts learned from 63 to 77% of their rows, and lowered the loss. Each was one short run.
With links that are all alike, the experts learned from over 99% of their rows. Whether it happens on links of 10 to 50 Mbps with unequal round trips was not measured.
