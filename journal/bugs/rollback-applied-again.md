# A standing rollback was applied to a part again

**Found by** the second tester of the record, on real processes.

| how it showed | fix | test |
| --- | --- | --- |
| `order reclaim` of a save from before a rollback left the part at the snapshot, and the save was dropped as an ancestor. | A reclaimed part keeps its number. | `a_save_from_before_a_rollback_stays_once_it_is_reclaimed` |
| `give-up --all` rolled back a part that `rollback --partial` had left as it was. | The new council takes each last save's number from the old one's marked state, and keeps it if the census finds that save. | `a_census_keeps_the_rollback_that_left_a_save_unchanged` |

**Cause.** A part that resumed took the number of its last rollback from the checkpoint's label. In both cases the organiser had chosen to keep weights with an older number.

**Cost.** A log that an unreleased build wrote just after such a reclaim replays to another state than was signed, and its council then needs an order.

## With no log left

**How it showed.** If no running member had a log, a census had only the label, and rolled back a part that had been left and not saved since.

**Fix.** A part whose label lacks its last rollback is saved again at once, with the same weights and the new number. Of two labels with one version, a census takes the higher number.

**Test.** `a_census_keeps_the_rollback_that_left_a_save_unchanged_though_no_log_is_left`.

**Cost.** One more save of each part that is left. Until an owner has made it, only the logs tell such a part from one that the order has yet to reach.
