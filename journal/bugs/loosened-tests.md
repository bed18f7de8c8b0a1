# Eleven tests that were loosened after a failure

**How it showed.** A reading of the history found eleven tests that ask for less than they once did. The cause in each was
a failure that was met by changing the test, or in one case a limit of the node.

Someone who made none of the changes has read each against its first form. Six were right as they are, or nearly, and five
were not.

## The old test was wrong, or the new one is as strict

| test | change | reading |
| --- | --- | --- |
| `a_partition_splits_a_council_and_only_the_majority_saves` | 20 s became 23 s, from the last save or a new owner | Parts of that age are due only every 20.4 s, so 20 s contradicted the rule for saves. The new limit is that rule and 2 s. It had little to spare: three seeds of seven missed it, each by a part that was inherited just too late for a batch. Such a part now follows that batch at once, and twelve of twelve pass. |
| `the_first_machine_keeps_the_record_of_one_that_is_lost_and_exports_from_the_rest` | round trips of 300 ms, and 15 s to form | The race was the recorder's, which assumes links slower than its 20 ms. The assertions are the same. |
| `a_reader_whose_link_is_too_slow_is_told_so_and_not_that_the_holders_are_away` | some fetch fails, and not part 0's | Nothing promises that a fetch fails. It now checks the kind of every failure, which is stricter. |
| `test_two_trainers_each_train_half_and_a_latecomer_knows_both` | 1,250 tokens for 50 rows | The workload is easier, but the losses demanded are the same, and [were also reached with 50](../python.md), at the very end of the time allowed. It tests sharing, and no rate of learning is promised. |
| `a_node_whose_link_falls_to_one_mbps_finds_out_and_is_rid_of_its_shards` | the node's own wait went to 27 s | Here the system was changed and not the test, which still allows no dropped step. The cost is a later failover for a member whose packets come and whose reports don't. |
| `an_heir_that_slept_takes_up_no_part_that_it_could_not_serve`, and its sibling | seeds in which the heir has loaded its part are skipped | Such an heir may rightly begin, so the old test was wrong on them. The case is now forced, and asserted on all six seeds: the leader holds no copy, and neither it nor the holders have room. |

## Restored

| test | what was wrong | fix |
| --- | --- | --- |
| `trainers_train_one_shared_model_and_a_broken_one_does_it_little_harm` | 0.05 on one seed had become 0.1 on each of six. It compared three working trainers with four, which alone is 0.035. | It compares with a run in which that trainer pauses, and holds each seed to 0.05. The twelve figures were -0.021 to 0.037. |
| `test_the_example_learns_and_is_short` | It had been given a longer text, since on a short one the loss jumped about. | It has the short text again, and [the cause is mended](example-loss.md). |
| `rotated_rows_are_as_near_as_their_bits_allow_whatever_their_outliers_and_their_errors_cancel` | It had two widths and one scale. | It has them all again, and [found a bug](odd-widths.md). |
| `honest_members_count_almost_in_full_whether_or_not_they_have_a_signal_in_common` | 0.99 had become 0.98, and 1.98 had become 1.85, to fit a rule that took chance for disagreement. | It has the old bounds. Up to two standard errors are forgiven, and less as the members agree more. A liar still counts for nothing at three. |

**The last has a cost.** These are counted norms, over 1,000 turns of that test's members. The liars are a fifth, at three times the usual size.

| common signal | an honest member at twice the pace, before and after | a liar, before and after |
| --- | --- | --- |
| 0 | 1.86, 1.99 | 2.45, 2.84 |
| 0.05 | 1.85, 1.96 | 1.71, 2.47 |
| 0.08 | 1.95, 1.98 | 0.16, 0.25 |
| 0.11 and more | 2.00, 2.00 | 0.00, 0.00 |

`a_weak_signal_is_enough_to_tell_liars_from_honest_members` holds the third row.

## Still to be restored

| test | change | reading |
| --- | --- | --- |
| `trainers_that_a_shards_owner_has_framed_find_it_out` | the attacker makes the accusations itself, and `outcome.failures` is ignored | It no longer shows that a framing owner is found out unaided, and a node that exited would pass. [Since restored](shard-owners.md). |

**Tried against it.** With the new weights, the flood of tiny gradients among twelve trainers stayed harmless on four more seeds. No liar can count for over three
medians, before or after. What a `flip` at a weak signal now costs in learning was not measured. The rotation of rows was read for widths under 8 and between powers of two, and nothing was found.
