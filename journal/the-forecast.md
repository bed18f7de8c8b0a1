# Forecasting a run that can't be made

## The problem

Open Loom is 4,000 nodes with 12B parameters. The largest runs that we can make have 1,000 nodes or full-size experts, but not both.

## Options

- **Divide the uplinks by the bytes a token takes.** That gave the design's 229,000 tokens/s. `full-size` reaches 56 to 64% of that
  bound and the whole `loom` 15 to 33%, so it is no forecast.
- **Use the simulator.** Only reasoned about: it does the real arithmetic in one thread.
- **Apply the trainer's pacing rules to a population of links,** with one measured share for what is refused or late. This was the
  first method (`scripts/forecast.py` at `296f4fe`).
- **Find each node's mean rates as a fixed point.** Not built. What fails in a `loom` run is a burst: 2.2 MB leave at once and must
  be answered in 2.6 s, while the mean load of the same link is about a half.
- **Play the rules message by message, with no arithmetic and no packets.** This is the second method.

## The first method failed its test

Each prediction was committed before its run. For 21 nodes with all 16 layers it said 653 tokens/s, and the run made 183. That run
showed two defects in the trainer, and we expected mending them to close the gap. It made 228. Unchanged, the method said 3,732 for
120 nodes, and the run made 2,682 from 120 s on: 39% too high, where 25% was asked. It had no slowest host in it.

## The second method

`scripts/forecasting/` gives each node an uplink, a downlink with a router's queue, and a processor. Over them it plays the trainer's
pace and rounds, the trunk's pulls and pushes, the host's admission and pressure, and the saves. Each file names the code that it
follows, and `figures.py` holds every number. Beyond 128 nodes it plays 128, whose calls each stand for several.

It leaves out faults, routers that translate addresses, the DHT, handovers, staleness, and how links' rates are learned. Its saves
are politer than the real ones, and come out 15 to 35% short in bytes.

**One figure was fitted:** a node finds and keeps busy 84% of its link. With all of it, the four `loom` and `full-size` runs came out
12 to 54% too high; 88% and 80% of the nominal rate were tried, and we took a point between. We also rewrote the saves once after
seeing these runs, since they sent up to 2.4 times the real bytes. So **these are fits, not tests.** They are on each run's own links, with the
rules as of `62d8f32` ([commands](../docs/results/forecast-fits.txt)):

| useful tokens/s from 120 s on | first method | second | measured | second ÷ measured |
| --- | --- | --- | --- | --- |
| `full-size` | calibrated on it | 4,046; 3,773 | 4,420; 4,264 | 0.92; 0.88 |
| 16 layers, 21 nodes, first run | 653 | 434 | 172 | **2.53** |
| the second run | 653 | 250 | 254 | 0.99 |
| 16 layers, 120 nodes | 3,732 | 3,125 | 2,682 | 1.17 |
| `home` | | 29,234 to 30,613 | 23,008 to 23,713 | 1.24 to **1.33** |
| `thousand`, 50 nodes | | 12,741 to 13,056 | 15,647 to 17,035 | 0.75 to 0.82 |
| 200 nodes | | 52,092 | 62,866 | 0.83 |
| 1,000 nodes | | 276,643 to 278,876 | 266,717 to 268,948 | 1.03 to 1.04 |

The first 21-node run pushed the whole trunk at once, a defect that the method doesn't have. In `home` it takes larger steps than real
trainers do; we think that `tiny` never presses a link hard enough to learn its rate. The `thousand` rows take the processor's speed from the
1,000-node run, whose rate is simply the limit on messages.

**Which links are drawn matters as much as the method.** Four draws of 21 links differed by a factor of 2.4, because with two experts a
layer every token must pass the slowest host. So the `links` example prints what a seed will draw, and a small run is forecast on those.

## What it found in Open Loom

The first method took a step to be one sequence, and blamed the limit of 200 messages a second. But the code asked for 24 *rows* a
message, a number measured on `tiny`, whose rows are an eighth as large. Among 4,096 experts that made a step three sequences and a round
6.7 MB, which few home links carry within a call's deadline. No run could have shown it: it takes more than 2,700 experts and 680 hosts.

| forecast, one play each, before the changes for slow links | useful tokens/s | rows that miss a round |
| --- | --- | --- |
| as the code stood | 29,000 | 43% |
| three sequences, each call leaving when the link has room | 82,000 | 18% |
| one sequence | 65,000 | 10% |
| **one sequence, and 400 messages a second** | 95,000 | 12% |
| the same, each call leaving when the link has room | 112,000 | 7% |

So a step now grows until its messages have 816 *bytes*, which for `tiny` is the same, and fuller messages may go at up to 400 a second.
At 1,000 nodes, 190 a second took 0.12 of a core with everything else included, so 400 should add at most a quarter of a core to what
`full-size` takes. No scenario's steps change, and **no real run has exercised the new rule.**

That table's last row (`--paced-rounds`, at `82ee6e6`) was not yet in the code. A trainer's own round is what makes its node refuse others, and in the forecast
pacing it cuts refusals from 6% of calls to under 1%. It later became the valve.

## After the changes for slow links

The method then took on [those rules](slow-links.md), with nothing fitted again. For three `full-size` runs that it had not been
fitted to (seeds 301 to 303, 120 to 400 s) it gave 1.10, 0.94 and 0.90 of the measured rate on the old rules, and 1.06, 1.15 and 0.96 on nearly
the new ones. Those runs had been made, so they are still no test. **The test is
[a prediction for 60 nodes](../docs/results/forecast-before-the-fourth-loom-run.txt):** 1,243 useful tokens/s.

**It passed.** The run made 1,449, so the prediction was 14% low. Steps took 28.0 s against 25.3, and 84% of calls succeeded, as predicted. The rate rose from about 1,300 to over 1,500 during the run, which the method doesn't show.

| 4,000 volunteers on those rules (`8e201a1`), two plays each | useful tokens/s | a step, s | the trunk goes round in, s |
| --- | --- | --- | --- |
| as the code then stood | 85,000 | 28 | 297 |
| a trunk 20 times as fast, as a card might be | 89,000 | 20 | 301 |
| `--paced-rounds` | 95,000 | 32 | 293 |
| `TRUNK_BYTES_PER_S` halved | 103,000 | 28 | 603 |
| both of those | 118,000 | 31 | 600 |

The limit was now the links. The trunk took a third of what a node sends, and a quarter of the tokens were wasted on calls that were
refused or late. Halving the trunk's rate would reach 100,000, but tokens are not learning: the trunk would get half as many rounds of
feedback, and what that costs is unmeasured. So we left it. Pacing the rounds was the change to try first.

A wrong guess: when the new rules first cost the method a fifth of `full-size`, we blamed the reading of the link's use for the 16-layer
figure too, and compared two different draws of links. On the same links the cost there was 13%, and that reading hardly mattered.

## After the changes for full links

**The 60-node test was of the earlier rules.** The method now plays [the present ones](full-links.md), and again nothing was fitted: two bits, shards
of the sizes that the code cuts, the valve, three lanes of saves, and transfers that get a quarter of a link and count in its use. It leaves out a save's wait for
its spare copy, and that initial weights aren't sent, which matters only before measuring begins.

Changed rules need a new test, so we committed [a prediction for three `full-size` runs](../docs/results/forecast-before-full-size.txt) before they were made:
3,419, 4,430 and 3,216 useful tokens/s from 120 to 400 s, on seeds 441 to 443. Its weak point is that 98% of its calls succeed, where short real runs had 93 to 95%.
**It passed:** the runs made 3,782, 5,078 and 3,598, so it was 10, 13 and 11% low. 95 to 97% of their calls succeeded.

| [4,000 volunteers](../docs/results/forecast-open-loom.txt), four plays each | useful tokens/s | a step, s | calls that succeed | the trunk goes round in, s |
| --- | --- | --- | --- | --- |
| **as the code stands** | **94,000** | 31 | 92% | 276 |
| a trunk 20 times as fast, as a card might be | 95,000 | 22 | 93% | 280 |
| no valve | 86,000 | 28 | 87% | 281 |
| `TRUNK_BYTES_PER_S` halved | 110,000 | 30 | 93% | 525 |

**So 100,000 is still not forecast.** The plays gave 92,000 to 98,000, and the gap is smaller than the 14% by which the method missed in its test. The trunk's
upload fell from 668 to 448 KB/s, yet without the valve the rate is about what it was. We think that the room goes to the slack that saves now keep, but didn't play that apart.
**Nearly all of the gain is the valve's, and that is the least tested part:** with 2 layers it measured 2 to 3%, and the one small run of 16 layers that had it has no twin without it.
