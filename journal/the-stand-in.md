# A toy that stands in for the whole `loom`

**Decision.** The simulator runs the real nodes with a toy model, at a K-th of the swarm's size, on links and cores that are K times slower.
The toy's shape gives most messages their size, and kernels charge the times that `hivemesh bench` measured. It replaces
[the forecast](the-forecast.md). [docs/internals/stand-in.md](../docs/internals/stand-in.md) says how to use it, and
[the missing factor](the-missing-factor.md) compares it with real nodes.

## The problem

The whole `loom` takes 300 cores, and `deep` and `full-size` don't have its bottlenecks. The forecast restated the code's rules in Python,
had to be edited with them, and was 2.8 times too high. A first stand-in found the real limits, but it was a patch to 74 files: a row of 16 numbers was padded to
one of 512, the scheduler slept for typed-in times, and signatures and the history were skipped. The scheduler, kernels, saves and pacing are all about to
change, and each change would have needed a second edit in it.

## What we chose

Only the chosen ones were built. The others' costs are arithmetic.

| choice | instead of | why |
| --- | --- | --- |
| Slow links, with real message sizes. | Fewer nodes on real links. | That needs no scaled constants, but messages are K times too large, which hides their overhead. It also has K times the packets to simulate. |
| Experts of the real width, with 16 hidden units. | Padded rows. | Rows then pass through the real formats, and nothing that sizes a call needs to know. |
| Padded checkpoints. | Experts of a K-th of the real size. | Those need no padding at all, but their optimizers and calls would take most of another core. |
| A trunk of width 1,024 / K², with a K-th of the shards. | Real shards. | A whole real shard is K times too heavy for the link. That made an early trial collapse. |
| Kernels charge their own time, and the simulated processor collects it. | Times in the host's scheduler. | The scheduler runs unchanged, with its own estimates. |
| A file of measurements. | The toy's own time, multiplied. | That would follow every change, but no seed would replay. |
| Made-up words. | The bytes of a text. | 31 of the embedding's 32 shards would get no gradient. |

What is left in the product: 13 kernels that charge, padding in three places, and about 35 uses of a scaled constant.

## What the measurements changed

Each figure is a node's, from one run.

- **Cold weights.** The bench goes round twenty experts. A call of 8 rows then takes 5.1 to 6 ms there and back, and not the 4.4 of a loop on one.
- **The toy's own deltas were too small.** We had hoped to leave them alone. But a toy's shard has little to move: its served weights lagged by 5%,
  where real ones lag by 50%. So pulls were 171 KB/s, against a real 300. Padding each delta to the bench's 2.39 bytes a move gave 298. From 120 to 240 s the rate went
  from 22.6 to 21.2. Real nodes had 2.1 to 2.3 bytes a move.
- **Saves' deltas needed nothing.** The toy's, in proportion, are 2.3 MB. Real ones were 2.0 to 2.2.
- **The bench is only as steady as its machine.** Eleven quiet machines gave 30.4 to 37.6 ms a token. One of them later gave 28.8, 31.1 and 31.4, and
  the baseline has the middle one. With a load of 100 on 32 cores it was 58.

## The baseline

For 200 nodes it gives 23.3, 21.3 and 24.0 useful tokens/s a node on seeds 1 to 3, and 24.3, 22.0 and 24.5 from 240 s on
([later code makes more](figures-of-rc3.md#the-stand-in)). At K = 16, seed 1 gives 19.5 and 19.0, so the coarser toy is a fifth lower. With a bench of
35.4 ms in place of 31.1, it gives 20.0 from 240 s on: calls that take 17% longer cost 18% of the rate.

## What failed

**Upkeep doesn't shrink.** The DHT, polls and certificates take as many bytes on a toy's link as on a real one, so they weigh K times too much.

- Seed 2 never formed. Two open nodes with 10 and 11 Mbps down, one of them the leader, were offered twice what their toy links carry from the moment that
  parts were placed, and retries kept it so. Trainers complained, and six hosts were shunned. Nothing brakes control traffic on a flooded downlink,
  which may be true of a real link of 1.3 Mbps too. A swarm that hasn't formed in 100 s now gets its full-size links until it has. That avoids the burst, and doesn't cure the weight.
  Seed 2 then formed at 112 s, and is the slowest of the three. Seeds 1 and 3 ran before that change.
- For 1,000 nodes at K = 32 it gave 12.1, with 29% of the bytes in the DHT, councils and relaying, and three late joins. For 4,000 at K = 64 it never formed. Neither says
  anything of those swarms. The cure is to charge control traffic a K-th of its bytes, in the links and in the pacer alike, which we didn't try.

**It is slower than the first.** A virtual minute takes about a minute of a busy core, against 22 s. It checks signatures and keeps the history, and its rows are real.
Its profile is flat. It takes 4 GB, which we take to be mostly the padded copies of saves.
