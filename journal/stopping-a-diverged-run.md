# Stopping a diverged run

**Decision.** Every member stops training while the signed scores of the curve say that the loss has stayed far above its
best. It is a function of the scores, with no vote, latch or file. The councils keep the last snapshot from before the loss
left its best. [docs/guides/progress.md](../docs/guides/progress.md#divergence) has the rule.

## The problem

After `order rate 10`, a run's held-out loss went from 7.4 to 16.5 bits, where guessing gives 15.6. It trained on, and the
hourly snapshot kept the ruin. After three hours no hourly snapshot from before it would have been left.

## Who stops it

These are arguments. Only the last was built.

| option | against it |
| --- | --- |
| `monitor` signs a pause | The key would have to be online and unlocked all month. |
| A council records a pause | There are several councils, and a leader may lie. |
| Each trainer watches its own training loss | That changes with the mix, and a newcomer knows no best. |
| Each member latches on the curve | A host that serves rubbish for ten minutes, or an overload, would stop the run until the organiser woke. Newcomers would have to learn of the latch. |
| **Each member follows the curve, and a stopped run is still scored** | Seven forward passes an interval go on while it is stopped. |

## What the plain curve got wrong

- In a swarm of under seven, one score makes a point. And of two scores the point is the lower, so a liar could set a best of
  0.1 bits, beside which every honest loss is a ruin. The rule therefore takes two scores, and bounds each side by the median that
  one liar can't move that way.
- The first design counted points from the time of the last order. That is by the organiser's clock, and if it were an hour slow
  `resume` would do nothing. Each score now names the order that its scorer knew.
- The curve was thinned evenly by time. A long stop, still scored, would have thinned the best away, and the run would have
  started again by itself. It is now thinned by tokens.

## Which snapshot stays

Scoring each snapshot would mean fetching 12 GB. Keeping all that were there at the best moment needs no catalog, but
doubles the disk, for good if a new mix raises the loss for good. So one stays, chosen by its date. In a healthy run it is the
newest, and costs nothing. It may have been taken during a spike from which the run then recovered.

## On real processes

Four nodes trained `tiny`, scored every 10 s, with a snapshot every 30 s that was kept for 60. At fifty times the usual rate the
loss went 2.32, 3.73, 4.07, 5.14, 5.36, 5.17, and the organiser's node had stopped 49 s after the order. Three minutes on, the snapshot from 11 s before
the order was the only old one. After a rollback to it the loss went on down from 2.32 to 2.21.

That trial found two faults. A score that was taken during the rollback said 10.41, worse than the ruin, and stayed on the curve. And once
the run had ended, an earlier snapshot was still called the best, because the last one is taken after the last score.

## Not shown

The quarter, the half bit and the five readings are guesses. The worst rise that we have seen in a healthy run is
[13%, under overload](the-held-out-curve.md#a-busy-swarm-looked-like-a-bad-model). A loss that is not a number gives no score, and so stops nothing.

## Where it goes wrong

- **A healthy run came near to being stopped.** `tiny` trained on a dictionary and on Rust, until `order mix` left the Rust out. The held-out loss went from
  2.30 to 3.05 bits, which is a third more. It went on training, probably because the first score that named the order was already 2.54.
- **A run that is down to one trainer has no readings,** but on that trainer, so `snapshots` calls an old snapshot the best. To believe one scorer would let a liar
  date the best after a ruin, and the true best would then expire. The test is `known_bug_the_best_snapshot_follows_a_run_that_is_down_to_one_trainer`.
