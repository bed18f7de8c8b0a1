# Pushes without pulls

**Decision.** A trainer's push has no ticket. Steps that follow each other closely share one. Pushes have twice the bytes a token, within a fifth of the uplink.

## The problem

A ticket came only from a pull, so a step whose pull was late pushed nothing to that shard. And each step compressed all 1,124 shards, which takes about 1.1 s of processor by the bench, and their owners 0.4 s more,
however few tokens it has. At 250 tokens/s that is 0.4 cores.

## At most once

| the owner remembers | for 4,000 trainers | |
| --- | --- | --- |
| each trainer's highest number | 0.3 MB | Steps overlap and pushes are sent again, so it would refuse honest ones. |
| every number of the last 32 versions | 6 MB or more | A flood makes it grow. |
| **each trainer's 16 highest, and refuses any below** | 1 MB | |

A step's use of a copy is recorded as a forward call, and the push takes its id. So the judges needed no change, and still compare the owner's claim with the version that the trainer recorded.

The time from a ticket to its push used to pace a shard's steps. A push now states that age. A liar could always choose it, by waiting or hurrying, and the same medians bound it.

**Programs keep their tickets.** A ticket tells the owner that a pause or a rollback has come between a pull and its push, and answers "was it taken?" after a handover. A node's trainer needs neither.

## How often

A stage's large shards are held if they were pushed less than half a step's duration ago. With steps of 11 s that begin every 4 s, every other one pushes. A push has bytes for all its tokens.

- **It saves processor and messages.** In [the stand-in](trees-for-the-trunk.md#what-was-measured), where only the widest trainers overlap that much, it sent 17% fewer messages of pushes. Adding a gradient to the residual
  is charged as expanding one is, a third of compressing it. That is an estimate.
- **What it does to learning was not measured.** The nearest runs are the study's, which wait far longer. A push in [every fourth turnaround](sharing-the-bytes.md#many-trainers) tied with a quarter of the bytes in each.
  At a width of 256, one in every second turnaround was 0.013 bits better than half the bytes under one recipe, and 0.017 worse under another.
- A held gradient is lost if the residual is cleared before the next push, which is one time in 27 or less.

## How large

In the study at a width of 256, twice the pushes gained 0.02 to 0.04 bits after 36 turnarounds, and half of them lost 0.05 to 0.07. So pushes are now 8 MB for 1,024 tokens of `loom`, where they were 4.
A fifth of the uplink bounds that, since [a byte of rows teaches as much there](sharing-the-bytes.md#what-a-byte-teaches). A trainer at 250 tokens/s on the mean link then pushes 8.6 MB in a turnaround of 11 s.

## One message for a stage, and not for a step

An owner's seven or eight shards lie in about four stages. One message for all would save three in four, about 55 a second at 250 tokens/s, or 0.04 cores. But the head's gradient would wait for the whole backward pass,
which is 6 s where its turnaround is now 2 or 3. We chose the shorter turnaround, by argument. Putting one stage's shards on one owner would give both.
