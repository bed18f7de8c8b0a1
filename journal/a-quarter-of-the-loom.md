# A quarter of the `loom`, as the measure of learning

## The questions, as written before the runs

The stand-in doesn't learn, and `deep` has bytes for tokens and under two experts a node. Neither can say how soon the real model reaches a loss.
Fifty nodes of twenty experts each take 200 GB, so one machine can't either. We run `scripts/whole-loom/quarter.toml`, three nodes to a machine of eight cores.

1. On the same text and cores, how much sooner than 1.0.0-rc.2 does the present code reach a loss, and what holds it back?
2. Does the stock form, `nemotron_h`, cost over 10% in time to a loss at the real width?
3. After each further batch of changes: is the code ready for the whole `loom`?
