# `extend` repeated the mix of a rollback that had been undone

**Found by** a tester of the fixes to orders and keys.

**How it showed.** Every node's folder was restored, to undo a rollback. The next `extend` took the mix from 59.5/40.5 to 100/0.

**Cause.** Commands [build on the orders in the organiser's folder](orders-through-stale-members.md). They left out the
rollback, but not the mix that was ordered with it.

**Fix.** They also leave out any mix, and its notes, from before a rollback that the members lack. The rate is in the rollback's
own order.

**Test.** `a_later_order_does_not_repeat_the_mix_of_a_rollback_that_was_undone_from_backups`.

**Cost.** Members that have only missed a rollback look the same, so a `mix` or `add-data` through them builds on their older mix.
