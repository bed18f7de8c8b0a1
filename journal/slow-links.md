# Full-size experts on slow links

**Decision.** A host asks the gates for fewer rows as its link fills, in either direction. Shards and copies are placed
in proportion to link speed, and a round's calls are spread over time. In `full-size`, the longest that a shard went
without a trainer's gradient (the *trunk gap*) fell from 70, 80 and 160 s to 49, 48 and 64. **That cost 15 to 18% of the
tokens and 0.08 to 0.13 bits per byte.** A second set of changes brought the time to a loss of 4.0 from 60, 40 and 60 s
to 40, and won back neither. [The link's budget](link-budget.md) and [exact deltas](exact-deltas.md) have since replaced
the shares and formats here.

## The problem

`full-size` missed two targets. The trunk gap was 120 s or more, against 60, and work went unsaved for 125 to 137 s,
against 120. We blamed slow *uplinks*, which were only half of the cause.

These runs were on two machines of 8 cores, so the two nodes that crash were drawn at random and were not an expert's
holders. The loss is scored on 8 KB. Seeds 301 and 302 have nodes with a fast uplink and a downlink of 10 Mbps; 303 has
slow uplinks. We listed every long gap with the calls in it, and each node's bytes in both directions.

1. **A full downlink is invisible.** A host refuses what its CPU or uplink can't finish. But a request that overflows
   its router is never seen, so the host looks idle, answers little, and *asks for more rows*. Lost packets and
   timed-out pushes are sent again, and it stays full. In seed 301, 71% of the calls to one such node's parts failed,
   one shard got nothing from some trainer in all 600 s, and two joins missed their 10 s.
2. **A crash cost three exchange periods.** Trainers went on summing gradients under the dead owner's ticket until their
   next pull, and pushed nothing until the pull after that: 120 s.
3. **A 40 s period left no room** for even one failover.
4. **Saves to or from a slow link took 45 to 55 s,** and a node's shards waited for its expert.

## First: feedback from the link

Seed 301, one run each. The first three were stopped early, so their gaps are lower bounds.

| | calls that failed at the slow downlink | worst gap, s |
| --- | --- | --- |
| before | 71% | 600 |
| pulls send differences, at half the period; new owners are pulled at once; shards and copies go by link speed | 78% | 85 by 85 s |
| and resends that back off | 62% | 203 by 210 s |
| **and load shedding by the link's use** | 36% | 95 |
| and fewer moves, one shard handed over at a time, a bound on backing off, pulls retried at once | 23% | 47 |

We had expected moving shards off the slow link to be the cure. By itself it did nothing: with one shard left, experts'
rows filled the link as before. It needed feedback.

- **Load shedding.** As calls fill the busier direction from 50% to 80%, a host's *pressure* rises to its maximum. That
  steers rows away at once, and lowers its fair share of them to a tenth. It replaced a fixed 17% of the link for
  experts. Nearly every host now has some pressure, so trainers divide the fair share by the hosts' mean willingness to
  take rows. Otherwise all the gate's biases would sink to their limit together and balance nothing. The old rule had
  that flaw too, but no run was long enough to show it.
- **A trainer's share** went from a fixed 30% of its link to 40%, or less while calls take over 80%. A fixed 33% made
  58% and 52% of the link limit (seeds 301 and 302, 260 s), and 42% with back-off made 59% and 58%. The back-off once
  spaced a slow trainer's steps 30 s apart, which was a gap by itself, so we stopped it at 8 s.
- **Pulls sent differences,** at 4 bits, from any of the last 16 versions served. Every eighth pull was whole, to clear
  the rounding errors. A pull cost 0.56 bytes per weight instead of 1.03, so the trunk was exchanged in 22 s instead of
  39, and pushes doubled. For `tiny` this lost 17% of the tokens in `home`'s first minute, we think because the smaller
  pulls showed less of the downlink's speed. So small shards stayed whole, and simulated `home` was as before (2.58 and
  2.59 bits at 20 s, against 2.59 and 2.60).
- **A new owner** is pulled as soon as its ownership certificate is seen, and again once a step has begun, so that this
  step's gradient can go at once.
- **Placement by link speed.** Once a minute a node rates its link, less the 600 KB/s that it needs anyway, and is given
  shards and copies in proportion. Our first version moved 25 to 29 of the 75 shards, some twice, and those moves became
  the longest gaps. Rating every 30 s made it 67 moves. Waiting for all the ratings, and moving only for a gain of half,
  leaves 10 to 12. A dead node's expert at first went to the *slowest* link, because that node had the fewest shards,
  and took 55 s to fetch.
- **Large checkpoints got their own queue of saves.** A separate budget for each queue made saves 21% of all bytes, so
  they shared one, except in their first saves. A save whose holders fall silent now asks a spare, where it used to wait
  20 s and begin again.

Whole runs on seeds 301, 302 and 303, which we had tuned on:

| | before | both thresholds at 75% | **kept** |
| --- | --- | --- | --- |
| worst gap of any trainer, s | 600, 229, 188 | 47, 49, 55 | 57, 57, 56 |
| of the median trainer, s | 186, 120, 121 | 39, 43, 50 | 40, 41, 48 |
| unsaved age p99, s | 100, 87, 108 | 78, 72, 85 | 79, 72, 86 |
| the longest, s | 108, 106, 163 | 93, 89, 102 | 93, 88, 97 |
| useful tokens ÷ the link limit | 57%, 60%, 73% | 60%, 51%, 65% | 58%, 52%, 68% |
| time to 4.0, s | 60, 60, 60 | 60, 40, 40 | 40, 40, 60 |
| loss at the end | 2.13, 2.07, 2.13 | 2.14, 2.14, 2.18 | 2.14, 2.14, 2.16 |
| broken promises | 2, 0, 0 | 0, 0, 0 | 0, 0, 0 |

Two seeds made 7% and 14% fewer tokens, and all ended 0.02 to 0.07 bits worse: exchanging the trunk twice as often
bought nothing that we could see. Shards were now saved more often than experts, which flatters the p99, so the longest
age is given too. The gap had little slack, since a crash that also takes the leader costs a period, 18 s of failover
and a slow trainer's next step. The loss at 40 s was 3.4 to 4.3, so the time to 4.0 is partly luck. Fast hosts refused
up to 14% of their calls, probably for lack of CPU.

With all 16 layers on 15 nodes (seed 6, stopped after 230 s, one run each), trainers delivered 10,100 shard gradients
against 6,800, and the longest wait for a save was 175 s against 215. Training began some 25 s later, because a hundred
shards moved while the trunk was first being fetched, and the loss at 220 s was 2.66 against 2.61. Over a third of the
forward calls failed in both.

## Second: which bytes are worth sending

The saved model still needed 60 s to pass 4.0, though the live one passed it within 20. We planned to go back to the
long period and to pace each round's calls. Neither was the cure.

First we asked what the trunk's bytes buy. This is [the study](optimizer.md#the-study) as `loom` with 2 layers: 16
trainers of 384 tokens, a fifth of the calls lost, the live model, one run each. Differences under 0.02 are noise. The
switches (`HM_NAME=value`) are at `6474455`.

| bits per byte at | 20 s | 40 s | 60 s | 80 s |
| --- | --- | --- | --- | --- |
| before: the trunk is exchanged in 22 s | 3.51 | 3.05 | 2.89 | 2.80 |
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

We had guessed that the rates, tuned on `tiny`, were wrong at this width, but no other rate was better. Instead, **three
quarters of the trunk's bytes were attention, which learns nothing useful in a run's first minutes.** The embedding and
the head, a sixteenth of the trunk, were waiting behind it. Every shard got an equal share of the bytes, so cutting
those two finer was enough to exchange them at every step. That gained more than exchanging *everything* at every step,
so some of the gain must come from the optimizer, which whitens each shard separately. We did not separate the two.

**Two bits.** A large shard's pushes and differences went from 4.25 bits per weight to 2.5. Eighty seconds say little
about attention, so we also ran `tiny` to its end, with 12 trainers and an exchange every 15 s:

| push, pull | 4 bits, whole | 4, 4 | 4, 2 | 2, 4 | 2, 2 |
| --- | --- | --- | --- | --- | --- |
| seconds to 2.75 | 97 | 93 | 96 | 90 | 103 |
| loss at 540 s | 2.382 | 2.377 | 2.374 | 2.380 | 2.388 |

Those runs had four evenly spaced levels. Then a test of error feedback failed: one steady outlier among 64 numbers got
only an eighth of its size through, so its residual grew until its neighbours were all noise. Real transformers grow
such channels. So each group got two scales, for its large and its small numbers, at 2 bytes more.

Then we followed the saved model on real processes, with seed 412 (the worst of the last comparison), for 140 s, one run
each on a busy machine. Each row adds to the one above.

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

- **The first saves took 20 to 70 s,** on a seventh of each link, half of which went to saving attention every 8 s. We
  gave transfers a quarter, and saved only the small, fast-learning shards back to back.
- **A save that had three copies waited up to 13 s more for the fourth,** mostly in vain. We cut that to 2.5 s in a
  part's first 50 s. Committing at three and again at four would need no wait. We didn't build that: a holder may be
  told to drop its copy between the two commits, and the council would then count a copy that isn't there.
- **Every trainer fetched 8.7 MB of initial weights,** which it could compute from the run's seed. Whether the fetch had
  ended when the clock started was luck, worth 5 s, and that luck is in the second to fourth rows. They are no longer
  sent.
- **An early first save failed the test** that holds saves to 15% of a slow uplink. We made the second save wait as much
  longer as the first came early.

## Two trade-offs

**The valve** (`4ecc33f`) releases a round's calls at a share of the link's rate, each with its own deadline. The
forecast had promised 11% from it, with 16 layers. Here it gave 2 to 3%, which is noise, and a fifth fewer failed calls.
A slow downlink is full of all kinds of traffic, and spreading one kind doesn't empty it. We kept it, at a higher rate,
for rounds that can't cross a link within one deadline.

**Counting saves in a link's use** makes hosts shed rows, and trainers slow down, during a save. It cost 10% of the
tokens on seed 412, and about 14% on seed 421, where other things changed too. It cost no loss, and took the worst gap
from 58 s to 47 and 48, so we kept it. Letting trainers fill 92% of a link instead of 80% won no tokens back (2,428
against 2,443).

With all 16 layers on 15 nodes (seed 6, 240 s, one run), every promise held, 82% of calls succeeded, and the loss at
220 s was 2.38. The same swarm had 2.66 before, but on other held-out text, so take that only as no worse. We made no
such run without the valve. Each node had 2 experts and 38 shards to save, and work went unsaved for up to 204 s.

## On new seeds

Each set of changes was timed alternately with the code before it, on an idle machine, for 420 s: `296f4fe` against
`d08e5a1`, and `494bc1c` against `ec7e050`.

| | before the first set, seeds 411 to 413 | after | before the second, seeds 431 to 433 | after |
| --- | --- | --- | --- | --- |
| time to 4.0, s | 60, 80, 60 | 60, 60, 60 | 60, 40, 60 | **40, 40, 40** |
| loss at 60 s | | | 3.37, 3.11, 3.27 | 3.08, 2.94, 2.94 |
| at 420 s | 2.26, 2.31, 2.31 | 2.35, 2.44, 2.39 | 2.37, 2.33, 2.33 | 2.35, 2.32, 2.34 |
| useful tokens ÷ what the links allow | 70%, 49%, 54% | 59%, 40%, 46% | 50%, 60%, 59% | 49%, 63%, 57% |
| unsaved age p99, s | 88, 123, 124 | 82, 87, 89 | 84, 84, 83 | 85, 82, 82 |
| worst trunk gap, s | 70, 80, 160 | 49, 48, 64 | 56, 58, 47 | 51, 47, 48 |
| slowest join, s | | | 5.8, 6.0, 6.3 | 10.0, 7.5, 6.7 |

**We had underrated the price of the first set.** Every seed lost tokens and loss, and two fell under half of the link
limit, where the old code had one. We kept it because full links had broken a promise. We did not separate the cost of
the doubled pushes from that of backing off.

**The second set's gains didn't last.** The loss at 60 s fell by 0.17 to 0.33, but by 420 s the losses were level, and
so were the tokens (-2%, +4%, -4%). We had expected the finer cut's 0.13 bits and seed 412's 11% more tokens to carry
over. But the cut only brings forward what the trunk would learn anyway, and that seed had the fullest links. Joins were
slower: the 10.0 s was 9.996, and its history is gone. The outside check then
[found a late one](bugs/late-joins.md#an-owner-on-a-full-link).

Every link was now about 70% full. The link limit counts only uplinks, and a call needs both directions: seed 421, whose
downlinks are mostly slow, made a third of the limit in its first 140 s, and passed 4.0 only at 60 s.

## What a second reader found

- The second save's longer wait was added *after* the cap on unsaved work, so a slow link could have left 125 s or more
  unsaved.
- A host priced every pull that named a version as a difference. After a failover the heir knows no old version and
  sends whole weights, 3.3 times as large, so it would have admitted pulls that it should refuse. We fixed both.
- A call's 3 s begin when the valve releases it, and no page said so. [The promises](../docs/reference/promises.md) now do.

## Tried and dropped

- **Leaving a quarter of the downlink unreserved,** for bursts. Calls were held back until they timed out: the worst gap
  was 99 s against 64 in one seed, and 56 against 57 in the other. `202354b`, which reserves less after each flooded
  second, had the same effect, with worst gaps of 78 and 68 s (seeds 301 and 302, 240 s). It now acts only while others'
  requests are few, and they were 56 and 56 (stopped at 205 s, after the crash).
- **A fourth step in flight** gave no more tokens, and took 240 MB more memory.
- **Sending long calls at a fixed 500 KB/s,** so that a fast sender can't overflow a slow receiver's router (`667f26c`).
  Calls succeeded no more often (93.2% against 92.9%), and tokens fell by 7%.

## Not built

- **Pushing a dead owner's gradient under the new owner's ticket.** It would save a step, but the gradient would name a
  version that it was not computed from, and one that timed out might count twice. Promise 4 would hold only on paper.
- **Holders that pass copies on,** so that a slow owner uploads once. Shedding rows made enough room. It is the next
  thing to try for links under 10 Mbps.
