# Full links, and what on them is worth its bytes

**The problem.** [The work on slow links](slow-links.md) had met `full-size`'s trunk gap, and paid 15 to 18% of the tokens and 0.1 bits for it. The saved model still
needed 60 s to pass 4.0, though the live one passed it within 20. Our plan was to go back to the long trunk period and to pace each round's calls. Neither
was the cure.

## First we asked what the trunk's bytes buy

[The study](optimizer.md), as `loom` with 2 layers: 16 trainers of 384 tokens, a fifth of the calls lost, the live model, one run each. Differences under 0.02 are noise.
The switches (`HM_NAME=value`) are at `6474455`.

| bits a byte at | 20 s | 40 s | 60 s | 80 s |
| --- | --- | --- | --- | --- |
| as it was: the trunk goes round in 22 s | 3.51 | 3.05 | 2.89 | 2.80 |
| in 40 s | 3.52 | 3.05 | 2.89 | 2.79 |
| at every step | 3.48 | 3.04 | 2.85 | 2.75 |
| attention's rate × 0.3; × 10 | 3.51; 3.50 | 3.05; 3.05 | 2.89; 2.90 | 2.80; 2.79 |
| the head's × 0.5; × 5 | 3.52; 3.47 | 3.05; 3.16 | 2.89; 2.99 | 2.80; 2.85 |
| the projections' and gates' × 4 | 3.55 | 3.18 | 3.03 | 2.86 |
| the experts' × 0.5 | 4.17 | 3.13 | 2.89 | 2.78 |
| the head in 16 shards, not 2 | 3.63 | 3.03 | 2.82 | 2.76 |
| the embedding in 16 | 3.52 | 3.01 | 2.86 | 2.75 |
| both in 16 | 3.49 | 2.97 | 2.83 | 2.70 |
| both in 8, pulled as 4-bit changes | 3.39 | 3.00 | 2.83 | 2.66 |
| **both in 8, and 2 bits each way** | 3.40 | 3.01 | 2.85 | 2.67 |

We had guessed that the rates, tuned on `tiny`, were wrong at this width. No other rate was better. What we found is that **three quarters of the trunk's bytes were attention, which
teaches nothing in a run's first minutes,** while the embedding and the head, a sixteenth of it, were waiting their turn behind it. Every shard gets an equal share of
the bytes, so cutting those two finer is all it takes to exchange them at every step, and it spreads them over more owners. The cut is worth more than exchanging
*everything* at every step, so some of the gain must be the optimizer's, which whitens each shard apart. We haven't separated the two. `tiny`, and a vocabulary of words, are cut as before.

**Two bits.** A large shard's pushes and changes now take 2.5 bits a weight and not 4.25. A push's error goes with the next push, and the changes' errors are cleared by every eighth pull. Eighty
seconds say little about attention, so we also ran `tiny` to its end, with 12 trainers and an exchange every 15 s:

| push, pull | 4 bits, whole | 4, 4 | 4, 2 | 2, 4 | 2, 2 |
| --- | --- | --- | --- | --- | --- |
| seconds to 2.75 | 97 | 93 | 96 | 90 | 103 |
| loss at 540 s | 2.382 | 2.377 | 2.374 | 2.380 | 2.388 |

Those runs had four evenly spaced levels. Then a test that we wrote for error feedback failed: one steady outlier among 64 numbers got an eighth of its size through, so its debt
grew until its neighbours were all noise. Real transformers grow such channels. A group now carries two sizes, the means of its large and of its small numbers, for 2 bytes more.

## Then we followed the saved model

Real processes, seed 412 (the worst of the last comparison), 140 s, one run each on a busy machine. Each row adds to the one above.

| | loss at 40 s | at 140 s | useful tokens/s | calls that succeed | worst gap, s | longest unsaved, s |
| --- | --- | --- | --- | --- | --- | --- |
| before | 4.59 | 2.81 | 2,785 | 89.8% | 52 | 113 |
| a valve on each round, at half the link | 5.06 | 2.86 | 2,839 | 90.6% | 73 | 111 |
| the finer cut, 2 bits, and a quarter of the link for saves | 4.71 | 2.67 | 3,290 | 92.7% | 57 | 99 |
| shards saved less often, and an expert's first save at 10 s | 4.42 | 2.69 | 3,422 | 93.3% | 46 | 94 |
| initial weights aren't sent; no long wait for a fourth copy | 3.85 | 2.67 | 3,525 | 92.5% | 58 | 89 |
| *(the same without the valve)* | 3.49 | 2.64 | 3,437 | 90.6% | 54 | 86 |
| saves count in a link's use | 3.76 | 2.62 | 3,156 | 94.9% | 47 | 83 |
| **the valve at three quarters, and small shards saved apart** | 3.52 | 2.65 | 3,092 | 93.5% | 49 | 81 |

- **The first saves took 20 to 70 s,** on a seventh of each link, half of which went to saving attention every 8 s. Transfers now get a quarter. Shards have two lanes, and only the small ones, which
  learn fast, are saved back to back.
- **A save that had its three copies waited up to 13 s more for the fourth,** mostly in vain. In a part's first 50 s, when the next save follows at once, it now waits 2.5 s. Committing at three and
  again at four would need no wait at all. We didn't build it: a holder may be told to drop its copy between the two commits, and the council would then count a copy that isn't there.
- **Every trainer fetched 8.7 MB that it already had.** The initial weights come from the run's seed. Whether the fetch had ended when the clock started was luck, worth 5 s; that luck is in the second to fourth rows.
  Once a shard has arrived untrained, a trainer names the initial weights for the rest, and is sent nothing. This helps only at the start of a run.
- **An early first save broke the story** that holds saves to 15% of a slow uplink. The second save now waits as much longer as the first came early.

## Two trade-offs

**The valve** (`4ecc33f`) lets a round's calls leave at a share of the link, each with a deadline of its own. The forecast had promised 11% from it, with 16 layers. Here it gave 2 to 3%, which is noise, and a fifth fewer
failed calls. A slow downlink is full of *everything*, and spreading one part of that doesn't empty it. We kept it, wider, for rounds that can't cross a link within one deadline at all: with 16 layers a round is twice as large.

**Counting saves in a link's use** makes hosts shed rows, and trainers slow down, while a save has its quarter. It cost 10% of the tokens on seed 412, and about 14% on seed 421, where other things changed too. It cost no loss, and took the worst gap from
58 s to 47 and 48. We took the slack. Letting trainers fill 92% of a link instead of 80% won no tokens back (2,428 against 2,443).

**With all 16 layers** on 15 nodes (seed 6, 240 s, one run, `docs/results/earlier/loom-fifth.json`), every promise held, 82% of calls succeeded, and the loss at 220 s was 2.38. The same swarm had 2.66 before,
but on another few kilobytes of held-out text, so take that as no worse. We made no such run without the valve. Each of those nodes has 2 experts and 38 shards to save, and work went unsaved for up to 204 s.

## What a second reader found

- The second save's longer wait was added *after* the cap on unsaved work, so on a slow link it could have left 125 s or more unsaved.
- A host priced every pull that named a version as a change. After a failover the heir remembers none and sends whole weights, 3.3 times as large, so it would have taken pulls that it should refuse. It now
  looks first, and a trainer names nothing to a new owner.
- A call's 3 s begin when the valve lets it go, and no page said so. [The promises](../docs/promises.md) now do.

## Tried and dropped

**Sending long calls at a fixed 500 KB/s,** so that a fast sender can't overflow a slow receiver's router by itself (`667f26c`). Calls succeeded no more often (93.2% against 92.9%), and tokens fell by 7%.

## On other seeds

Alternating with the old code on an idle machine (seeds 431 to 433, 420 s), the time to 4.0 went from 60, 40 and 60 s to 40 on all three, and the loss at 60 s fell by 0.17 to 0.33. **But by 420 s the losses were
level, and so were the tokens** (-2%, +4%, -4%). We had expected the finer cut's 0.13 bits to last, and the 11% more tokens of seed 412 to carry over. Neither did: the cut only brings forward what the trunk would
learn anyway, and that seed gained most because it was the fullest. The slowest joins were a second longer, and the outside check then [found a late one](late-joins.md#an-owner-on-a-full-link).

## What is left

Every link is now about 70% full, and nearly all of the calls' bytes are useful, so more tokens need fewer other bytes. The link limit counts uplinks only, and a call needs both directions: seed 421, whose downlinks are mostly slow,
made a third of it in its first 140 s, and passed 4.0 only at 60 s. [The benchmarks](earlier-benchmarks.md#full-size) use other seeds than these two.
