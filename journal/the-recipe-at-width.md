# The recipe, in few turnarounds

## The questions, as written before the runs

No card could be had, and this machine's cores are taken, so these need a cluster: about 400 runs of a quarter of `loom`'s width, each of 11 core-minutes.

1. Which rates, first weights and settings of the optimizer lower the loss after 36 turnarounds, with the nodes' own shards, delays, pushes and deltas?
   *Our guess:* a smaller first head and embedding, and a shorter momentum, for 1.3 times in all. The rates themselves are about right.
2. Does the gain last for 170 turnarounds, at twice the width, and on other text?
3. What do backward rounds that wait for 40%, rarer pushes and 8-bit activations cost?
