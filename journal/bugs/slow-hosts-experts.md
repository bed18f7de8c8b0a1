# Trainers drop slow hosts' answers, and the export uses those experts

**Decision.** Trainers tell each host how many of its answers they dropped. A host that drops many first asks for fewer rows, through its saved biases, and then gives up experts.
Rounds wait for a host that is only far, and a link that is known to be slow is given no experts. [The fix](#the-fix) has the numbers. The sections before it are how the bug stood.

**How it showed.** `scripts/long-run.py --slow-mbps 2` ran on real processes. In 20 million tokens the export less the trainers grew from -0.001 to +0.016 bits.
In 20 million more, from that export, it was +0.004, +0.013, **+0.039** and **+0.050**, and the export's loss rose from 1.89 to 1.98 before it fell to 1.94.
[The earlier check](export-routing.md) had only 3 million tokens.

**The cause.** Training goes without most of the slow hosts' answers. One way was shown on virtual time, and [there is probably another](#what-was-tried-first). A round stops at 1.4 times the usual round once half of its rows are back (`round.rs`), which is meant for hosts that have crashed together.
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

## What was tried first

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

## The causes, measured

1. **Refusals and lateness.** On real processes at 2 Mbps, 56% of the slow hosts' rows were refused, 44% were late and 0.3% in time. No host knew that its answers were dropped.
2. **Far hosts, with no pressure at all.** In `scenarios/far.toml` one host of twelve is 900 to 1,000 ms away. Messages to near hosts are delayed by three quarters of the difference, and the round's grace of 1.15 ended before the far answer could arrive.
3. **Latecomers got whole layers.** Rebalancing moved the highest-numbered experts first, so slow hosts that joined 20 s late got 0, 0, 9 and 16 of the layers' 16 experts. Biases only move rows within a layer.

## The fix

| change | where |
| --- | --- |
| **Wait.** No answer is dropped before 1.15 times the farthest round trip, or before 300 ms. | `round.rs` |
| **Appetite.** Each forward message says how many rows the trainer's steps used and dropped. The host pools that, and scales its fair rows by the square of the share that is used, down to 2%. | `dropped_rows.rs`, `HostNotice::appetite` |
| **Share.** After each 20 s with over a fifth dropped, the host multiplies its share of experts by the share that is used. Its leader places by that, relative to the median host's. It doubles again in 5 minutes. | `dropped_rows.rs`, `owners.rs` |
| **Lot.** Which experts move goes by a hash. | `owners.rs` |
| **Known slow.** A link under 2.4 Mbps gets no new experts while others have room. A volunteer's limit counts from the first report, so a latecomer never has any to lose. | `placement.rs`, `link_rating.rs` |

Each was switched on alone, in one binary, on virtual time. One run each, on the trainers' test text repeated 40 times. The loss is the mean of the last three scores.
`slow.toml`, seed 4, has two hosts of five at 0.5 Mbps, which they aren't told:

| switched on | rows dropped | the worst host's rows learned from, after 100 s | useful tokens/s | loss at 300 s |
| --- | --- | --- | --- | --- |
| nothing | 30% | 1% | 2,164 | 1.834 |
| lot | 32% | 1% | 2,089 | 1.850 |
| wait | 26% | 1% | 2,277 | 1.809 |
| appetite | 8.7% | 17% | 2,723 | 1.781 |
| share | 3.4% | 99% | 2,815 | 1.635 |
| all but share | 4.2% | 22% | 2,800 | 1.742 |
| all but appetite | 2.2% | 100% | 2,835 | 1.633 |
| **all** | 1.1% | 100% | 2,859 | 1.637 |

`far.toml`, seed 2:

| switched on | rows dropped | the worst host's rows learned from, whole run | useful tokens/s | loss at 480 s |
| --- | --- | --- | --- | --- |
| nothing | 7.9% | 11% | 5,656 | 1.279 |
| wait | 0.5% | 99% | 6,063 | 1.225 |
| appetite | 1.5% | 21% | 5,959 | 1.268 |
| share | 1.2% | 12%, and it had no experts after 100 s | 5,881 | 1.203 |
| **all** | 0.1% | 99% | 6,064 | 1.214 |

Taking the far host's experts did as well as waiting for it, and halved the median step. We wait all the same, since a real run needs every host's memory, and a host that is far from most is near to some.

**Moving the experts is the remedy for a slow host.** Biases alone hide most of the dropped rows, but leave two fifths of the experts nearly idle, and that costs 0.1 bits. With the experts moved, the appetite adds nothing to the loss.
It stays for swarms whose memory is full, where no expert can move. The lot gains nothing here, since these hosts don't join late.

**A slow host that doesn't know it still misses its rows until it has found out.** Over the whole of `slow.toml` its experts learned from 12% of their rows, which were 31,000 and not 490,000.
It will try an expert again after some twenty minutes, and lose it within half a minute. "Known slow" spares a volunteer's limit even that.

### Designs that lost

- **Counting only learned rows as load.** Dropped rows then look like too little load, so the biases rise. The slow hosts drew 98% of all rows, and 91% were dropped.
- **Each trainer scaling a host's fair rows by its own record,** with no new field in a message. It cut the dropped rows from 33% to 5.3%, but the host and its leader never learn of it, so no expert can move. On real processes the long run's quarters still failed, by 0.0002 bits.
- **The leader's weight for overloaded hosts** was not reused. It goes by the bytes answered, which are few at a host that refuses, takes 130 s to reach its floor, and stops at a tenth. At 2 Mbps even one expert of 64 is too many. This was by reading.
- **The median member's dropped share,** as other defences have it. Among thousands of trainers each sends a host a message or two in the time that counts, so its share is 0 or 1. The host pools the rows, bounds each member's weight, and leaves out the worst.

### On real processes

`scripts/long-run.py --slow-mbps 2` now starts its slow nodes 20 s into the training, and also demands that each host's experts learn from three quarters of their rows between any two comparisons.
The old program made 3,000 tokens/s there, with all five nodes started together, and we stopped it at 2.8 million. The new one makes about 15,000. **Its slow nodes are given no experts, so they meet that demand by being sent no rows.** The way by which a host finds out that it is slow was run only on virtual time.

A first run of 12 million tokens, in the test profile, passed: gaps of -0.004 and -0.006, quarters of 2.083, 1.984, 1.948 and 1.876, and 98% of the worst host's rows learned from.
Then a release build ran twice for 40 million tokens, side by side on four cores, in about an hour. Both passed. That build had all of these changes, and those to the biases and to large experts.

| | the export less the trainers, eight times | the quarters' means | the worst host's rows learned from |
| --- | --- | --- | --- |
| first | -0.007 to -0.012 | 1.905, 1.752, 1.725, 1.701 | 94 to 98% |
| second | -0.008 to -0.012 | 1.925, 1.762, 1.725, 1.711 | 95 to 98% |

### What it costs

`home` and `hot` on virtual time, cut down to 16 nodes, 128 experts and 280 s, with seed 1. One run each. At their full sizes they were too slow for the cores that we had.

| | useful tokens/s, before and after | loss | median step, s |
| --- | --- | --- | --- |
| `home` | 22,063 and 21,928 | 2.041 and 2.037 | 2.31 and 2.31 |
| `hot` | 15,056 and 15,045 | 2.080 and 2.074 | 2.38 and 2.38 |

A slow volunteer now earns credit for training, but none for hosting. Two trainers that lie can take a host's experts, which `SECURITY.md` lists.
A host that only one of several trainers finds late keeps its experts, and that trainer goes on without its answers.

### The tests and the judge

`the_export_uses_slow_hosts_experts_no_more_than_training_did` is the former expected failure, unchanged. It has no councils, so it tests the appetite. `races/slow_hosts.rs` has whole nodes on both scenarios.

The simulator's judge compared the export only with a score, which waits for every answer and tries again. It now also takes the text through the forward half of a real step (`Trainer::rehearse`).
Before work stops, it also demands that every host's experts learn from three quarters of their rows.
With the fixes switched off, that demand failed both scenarios: the far host learned from 4,226 of 48,987 rows, and a slow one from 2,938 of 17,404. **The comparison of losses passed both.**
We had expected it to find the far host. It is made at rest, allows 0.03 bits and is tried again, and we didn't find out which of those let it through. So it is the count of rows that guards against this bug.
