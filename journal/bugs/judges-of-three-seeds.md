# The judge blamed the product in two seeds

**Found by** a run of 500 simulator seeds, of which three failed. The third was [a bug of the product](a-repeated-attempt.md).

| seed | how it showed | cause | fix and test |
| --- | --- | --- | --- |
| 73000395 | A part that was given up began from its initial weights, though a holder was said to have its save. | Three holders had gone for good. The fourth synced its copy at 9.4 s and went back to an old disk at 10.9 s, and the save was confirmed at 15.7 s. The judge of orders looked for lost files only from the confirmation on. | It looks from the sync on, as the judge of other losses does. `a_give_up_excuses_a_copy_that_was_lost_between_its_sync_and_the_confirmation` |
| 73000371 | Nine parts stayed unsaved though their council was said to be well. | Six members lost power while the list of witnesses changed from ten to eleven. Five of the ten were left, so the council had to wait. The record had only the union of the two lists. | It has both, and each needs its quorum. `a_stall_is_excused_if_either_list_of_a_change_of_witnesses_lacks_its_majority` |

Both tests failed without their fixes, and each has a case beside it that must still be blamed. The first seed's old record now passes, with the loss listed.
The second's lacks the two lists, so it can't be judged again.
