# The whole `loom` with groups, trees and 8-bit products

## The questions, as written before the runs

A first, short run of the whole `loom` joins the pieces, which were each tried only alone, and on a few nodes.

1. With a quarter of the rows' bytes and half of the arithmetic, what binds? *Our guess:* the processors of the hosts that have two groups, at about 170 tokens/s a member, and a step of 12 s.
2. Do groups stay where they are put, and does each host learn from three quarters of its rows? *Our guess:* under 20 moves, and a worst host of 70%.
3. How much sooner does the saved loss fall? It reached 2.12 after 511 s. *Our guess:* 330 s.

That run had its cores only 57% used, while the trainers' own processors spaced 80% of the steps. So a second short run asked:

4. Do two stages at once, and half as many steps computing again, fill the cores? *Our guess:* 30% more tokens, for a step that is a tenth longer.

And before the whole run, and its control:

5. When does the saved loss reach 1.7? *Our guess:* after 750 s, and it ends at 1.55.
6. How much of the gain is these machines'? 1.0.0-rc.4 runs on the same ones for its first ten minutes. *Our guess:* it reaches 2.12 after 500 s, as before.

The whole run then fell behind the first short one, whose rates decayed four times as fast. So:

7. Are the rates too high at this width? A last run has 0.6 of them, for its first eight minutes. *Our guess:* 0.08 bits lower at 450 s.
