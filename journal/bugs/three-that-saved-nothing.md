# Three members saved nothing for 130 s, once

**Found by** a tester of custody, on real processes. **It has not shown again, and its cause is not known.**

**How it showed.** One of three was stopped for 8 s. The other two were killed, it woke, and they started again. After 130 s two said that a third member must come.
The third gave no troubles, which that script also reports of a node that has exited. No logs were kept.

**What the words show.** Only a member whose council works says that, and three witnesses must all promise a restart. So the third had taken part in it, and fell silent afterwards.

**How we looked.** We ran the same script on three nodes for 45 minutes in all, two thirds of that with the same seed. It made 88 faults, of which 30 were such sleeps, and saving always resumed,
within 57 s. Three earlier reruns found nothing, and nor do the 24 seeds of `three_members_save_again_after_two_restarts_in_a_row_of_which_one_sleeps_through_the_second`.
