# When a trainer pulls and pushes the trunk

This is the first round's design. [Exact deltas](exact-deltas.md) has what replaced its periods and formats.

What is exchanged, and why trainers don't step the trunk themselves, is in the model's entries. This
one is about timing.

## The problem

The age of a trunk gradient, from the owner's serving the weights to its getting the gradient back,
limits how fast the model can learn. Promise 4 also wants each gradient to name the version that it
was computed from, so a pull and its push are tied by a ticket, as an expert's calls are.

## Small shards: just in time

| `home` in the simulator, seeds 11 and 12 (`c44310a`) | saved bits per byte at 20 s |
| --- | --- |
| pull again as soon as the last weights are in use | 2.763, 2.792 |
| **time each pull to arrive 120 ms before the next step** | 2.684, 2.688 |

The first design pushed a gradient only once newer weights had arrived, so that no step was ever left
without a ticket. That looked harmless while steps ran back to back. But a pull that came a moment
late held the push for a whole step, and at 1,000 nodes a shard went 39 s (median of trainers' worst)
without a trainer's gradient. Now a small shard is pushed as the step ends, and a step whose pull is
late uses the old weights and teaches that shard nothing.

A paused trainer keeps a fresh copy, so its first step starts at once. That made the first gradients
look very old, which would have slowed the owners' pace; a push now says how long its weights lay unused.

## Large shards: a fixed share of the slowest link

Each shard gets an equal part of 250 KB/s, so `full-size`'s large ones went round every 40 s and its
small ones every step. The rate is fixed and not a share of the trainer's own link, because owners
serve as much as trainers pull and may have the slowest link themselves.

Pushes were at first sent once and forgotten. In `full-size` 4% of calls timed out, each lost push
doubled a gap, and the median trainer's worst gap was 120 s against a limit of 60. Large pushes are
now resent, which the ticket makes safe. That was not enough for the whole `loom`: one step completes dozens of shards, all were
pushed at once, 22% of all calls were turned away by the trainers' own links, and some shards never got through in 720 s. With 7
pushes in flight at most, it was 0.2%. The limit of 60 s was still missed. [Slow links](slow-links.md) tells how it was met, and why the period is now 22 s.

## A bug on the way

Pulling only from owners that have a measured round trip (`060c032`) stopped every trainer that owned a
shard itself, since a node had no round trip to itself. The trainer's own tests kept hosts and
trainers apart, and missed it; the real-process test caught it within minutes.
