# An order after a restore revived what a rollback had undone

**Found by** the second tester of the operator's tools.

**How it showed.** A rate of 10 and bad text were rolled back, and the nodes were restored from earlier backups. `order extend` then brought both back.

**The cause.** The organiser's folder withheld the rollback and its mix, but sent the orders that those had overridden.

**The fix.** It withholds such a rate too. Text still comes back, since the members may only have been off, but with the last mix.

**Test.** `an_order_after_a_restore_revives_nothing_that_a_rollback_undid`.
