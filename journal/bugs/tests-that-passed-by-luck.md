# Two seeded tests passed by luck

**Found by** the whole suite, after other fixes had shifted their timing.

| test | how it showed | the cause | the change |
| --- | --- | --- | --- |
| `an_heir_on_far_links_waits_for_no_second_mark` | The mean of its eight seeds was 11.1 s, and it allows 11. | Single runs take 9.6 to 12.2 s, so a mean of eight is uncertain by about a quarter of a second. | It runs 64 seeds, with those eight and the same limit. Their mean is 10.9 s. We didn't run the 64 on the earlier code. |
| `the_curve_and_the_best_snapshot_follow_a_rollback_and_its_undoing` | Its premise failed: the model must come within 3% of its lowest loss after the last rollback. | The loss had levelled out near 0.9 bits, and one reading before the ruin was a lucky 0.69. Waiting 220 s more didn't help. | The sound snapshot is taken after 25 s and not 60, while the model still learns fast. Its assertions are unchanged. A second reader called the lucky reading a bug, so the old timing stays as a test of [its fix](best-snapshot-forgotten.md). |

`one_lucky_reading_does_not_pin_the_best_once_the_loss_has_levelled_out` failed once the rate control had changed. Its readings were 0.89 and 0.94 before the ruin, and level at 1.005 after the rollback.
So the model was not as good again, and the node was right to keep the earlier best. The story now asks for a later best only if two readings in a row are as low as the second lowest before. A unit test has the lucky
reading of 0.69 itself, so that it does not depend on a run.

`the_best_snapshot_follows_a_run_that_is_down_to_one_trainer` began to pass in the same way, with no fix. Its bug now has [a test of its own](best-snapshot-forgotten.md).

`a_snapshot_from_a_spike_is_not_the_best_once_the_loss_has_recovered` trained at a hundred times the usual rate, and needed the model to recover. After other changes it stayed near 2.5 bits, where it had
had 1.05. For a while the test had a milder spike, which hid the cause.
The model does recover: on six seeds its training loss came back to 0.17 to 0.37 bits. But it learns its one sentence by heart, and the held-out text had the words in another order. On three of those seeds the held-out loss
ended at 1.9 to 2.7 bits. So the test has its hundredfold rate again, and scores the sentence that is trained on.

`the_last_snapshot_is_the_best_though_a_run_ends_a_little_above_its_lowest_loss` needs a run that ends above it, which 3 of 16 seeds gave. So on one build in five, none of its eight did. It had stopped asking for one. It now checks all eight, and goes on to further seeds until it has one.
