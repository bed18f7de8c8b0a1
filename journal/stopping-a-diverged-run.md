# Stopping a diverged run

**Decision.** Every member stops training while the signed scores of the curve say that the loss has stayed far above its
best. It is a function of the scores, with no vote, latch or file. The councils keep the last snapshot from before the loss
left its best. [docs/guides/progress.md](../docs/internals/progress.md#divergence) has the rule.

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
[13%, under overload](the-held-out-curve.md#a-busy-swarm-looked-like-a-bad-model).

## Three later corrections

Each has unit tests, which fail when that correction is taken out. No whole swarm has been driven to a loss that is not a number.

| what went wrong | now |
| --- | --- |
| A loss that is not a number gave no score, so the worst ruin stopped nothing. | It is scored as 999 bits, which keeps the format and the medians as they are. Such a run is scored though its count stands still, since it makes no gradients. |
| A source that the mix had left out was forgotten, and its loss could stop a healthy run. | The mean of the other sources' losses counts. |
| A rollback was taken to be over after 20 s, so a slow one put a mixed model's score on the curve. | It is over once each part has a new epoch, or after ten minutes. |

## Where it goes wrong

- **A healthy run came near to being stopped.** `tiny` trained on a dictionary and on Rust, until `order mix` left the Rust out. The held-out loss went from
  2.30 to 3.05 bits, which is a third more. It went on training, probably because the first score that named the order was already 2.54.
  Such a source no longer counts, but one with a tiny weight does.
- **A run that overfits is called diverged** (`known_bug_a_run_whose_training_loss_still_falls_is_not_called_diverged`). Requiring the training loss to rise too would tell them apart. We didn't build that: a stopped run
  has no training loss, so it would start again, and a model that is a quarter worse on new text is worth stopping anyway.
- **Disks with room for two snapshots** hold the best and the newest complete one, and neither may go before a third is complete (`known_bug_snapshots_go_on_beside_an_old_best_on_disks_with_room_for_two`).
  With room for three, snapshots go on. Dropping the newest first would give up a complete snapshot for one that may never be.
- **A scorer that has just started** has no epochs from before a rollback, so it waits 20 s at most (`known_bug_a_member_that_has_just_started_waits_for_the_end_of_a_rollback`).
  A part that moved in the two intervals before the order also counts as having gone back.
- **A run that is down to one trainer has no readings,** but on that trainer, so `snapshots` calls an old snapshot the best. To believe one scorer would let a liar
  date the best after a ruin, and the true best would then expire. The test is `known_bug_the_best_snapshot_follows_a_run_that_is_down_to_one_trainer`.
  Believing whoever has scored alone for the last 32 intervals doesn't help. A liar that trains alone through a night gives just the scores that an honest trainer would
  (`a_member_that_is_left_to_score_alone_cannot_date_the_best_after_a_ruin`). Keeping both candidates would be safe, but takes another snapshot's room. Neither was built.
