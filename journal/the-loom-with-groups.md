# The whole `loom` with groups, trees and 8-bit products

## The questions, as written before the runs

A first, short run of the whole `loom` joins the pieces, which were each tried only alone, and on a few nodes.

1. With a quarter of the rows' bytes and half of the arithmetic, what binds? *Our guess:* the processors of the hosts that have two groups, at about 170 tokens/s a member, and a step of 12 s.
2. Do groups stay where they are put, and does each host learn from three quarters of its rows? *Our guess:* under 20 moves, and a worst host of 70%.
3. How much sooner does the saved loss fall? It reached 2.12 after 511 s. *Our guess:* 330 s.
