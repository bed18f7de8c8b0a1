# Tests that changed for 1.0.0-rc.2

A failing fault test is met by mending the node. A test that is itself wrong is replaced by one as strict, and someone
else checks that. This is that check, of every test, harness and judge that existed at c46483b. **It is a reading: nothing
was run for it.** Most of its remedies were applied afterwards, as the next section says. The later tables describe the
tests as they were before that.

No existing test's seed changed, and no story's time limit was raised. The workloads that changed are all named below.

## The remedies

Each of these was run, and passes or fails as expected. None found a new bug. None was tried against a broken node.

| applied | what was seen |
| --- | --- |
| Both tests of one of only two trainers assert under 8.0 bits per byte. | 6.71 and 6.84. The bound is [not true of every seed](bugs/needs-recomputing.md). |
| The unequal layers' mean biases are bounded at 0.25. | They stay within 0.09. |
| `honest_experts_never_grow_past_the_trainers_filter` has its 3,000 turnarounds again. | It takes 138 s on a busy machine. |
| `Swarm::settle` is lenient with several councils only if `councils_may_overlap` is set. That is a field, since `trained_by` settles too. | Only `a_founder_whose_note_says_that_its_council_has_grown_starts_no_second_one` sets it. Without it, that story ends with four of eleven nodes idle. |
| The model check explores each safe case with and without `firmly`. | All hold. |
| `wandering.rs` counts only the experts that a voter has had under the present leader. | The stories pass. |
| The two stories clear `is_split`, and save again. | They pass. |
| `many_can_leave_*` excuse no loss in a census. Without a fault, somebody must be let go if three stay. | The calm story's seed leaves one node, so `many_can_leave_and_delete_their_folders_if_three_stay` is new. All of its eight leavers are let go. In the census and the partition nobody is. |
| The four expected failures have words that fit only their own bug. | In `stale_snapshots.rs`, the checker excuses only the parts that were given up. |
| The only open member's move without a host name is an expected failure, and a known issue. | None of the four is in touch after 30 minutes. |
| What the penalty adds to the gradient is checked by finite differences, in one round. | It matches when an offset makes the reply large. When a gain did, the gradient was a third of the measured one, presumably because large input gradients are clipped. |

**Not applied:** seeds without the organiser's folder, and the drill of peak memory.
The first form of the corpus of eight caches [came back later](bugs/text-copies.md).

## Not as strict

| test | change | reading | the smallest remedy |
| --- | --- | --- | --- |
| `one_of_only_two_trainers_can_stop_the_learning_but_not_wreck_the_model` | [replaced by two](bugs/needs-recomputing.md) | Its name claimed too much, but now nothing bounds the harm. The expected failure asks only that the liar is named, and in the other `harmed != before` is true of any training. | Assert `harmed < 8.0` again. If that fails, make it an expected failure of its own. |
| the simulator's founder | has an organiser's folder that no fault reaches, in every seed | Seeds with `FirstDisk` failed, and the fix needs that folder to survive. A backup of a whole machine takes it back too. Only one story of `custody`, an expected failure, still has that case. | Leave the folder out in a share of seeds, and list a second council among their allowances. |
| `hot_experts_stay_balanced_when_layers_have_unequal_numbers_of_experts` | 20 minutes for 80, with a new bound of 1.0 on the layers' mean biases | The old one was right, and slow. The defect took an hour to show, and a slower drift now passes. The means stay within 0.1. | Bound them at 0.25, or run for 80 minutes. |
| `honest_experts_never_grow_past_the_trainers_filter` | 1,200 turnarounds for 3,000, on made-up text | The text had to change. It asserts more, and failed without the fix, but growth that is merely slower passes. | Train 150 turnarounds for each sample, and not 60. |
| three tests in `peers/processes.rs` | deleted | They needed a running swarm. Those on virtual time count open files and refusals, so no test bounds a real node's peak memory under attack. | A drill in `check/` that holds the rise of `VmHWM` under 192 MB. |
| `Swarm::settle`, with two councils | is content if each council's experts are on different nodes | Councils place their parts independently, so the old demand was a matter of luck. But nodes may now idle in every such story. With one council nothing changes. | Put it behind an argument of `settle_with`, for the stories that need it. |
| the test of finite differences | `without_penalty` | Right for the loss. But trainers use the gradient with the penalty, whose size nothing checks. | One more case, of the loss and the penalty together. |
| `volunteers_behind_routers_follow_the_only_open_member_to_its_new_address` | the nodes are given a host name | The old case is impossible, and stays open with no test. | Keep the old form as an expected failure. |
| the model check | calls `review` with `firmly` false | It checks what it did before, but the node now also calls it with true. | Explore both. |

## New tests that ask for too little

| test | reading | the smallest remedy |
| --- | --- | --- |
| `a_rollback_undoes_a_raft_snapshot_that_was_taken_on_trust`, `a_council_that_stays_split_says_so_and_the_organiser_can_join_its_halves` | They set the checker's `is_split`, which excuses lost and forked saves, and never clear it. | Clear it once the damage is undone, and save again, as `a_council_that_the_founder_starts_from_its_first_disk_gives_way_to_the_one_that_it_forgot` does. |
| the seven `many_can_leave_*` | They pass if every leaver is told to keep its folder. The census's also allows any loss, though no disk is lost but by leave. | Assert `gone > 0` where three or more stay in a calm swarm, and drop the census's excuse. |
| the random stories in `wandering.rs` | `settle_with` was widened twice for them, and then narrowed. It excuses a voter that has ever had four experts, where the node's rule is about recent ones. | Count only the recent ones. |
| `the_loss_of_a_piece_of_a_corpus_of_eight_caches_is_reported` | Its first form was wrong, since a copy survived. But that form found [a piece that stayed at three copies](bugs/text.md), which nobody traced. | Keep that form, asserting four copies. |

Apart from those seven, we saw no new test that can pass without doing its work. The search was for tests with no
assertion, an early return or an "or" in an assertion. The rest of some 200 were not all read.

## Expected failures

Each asserts the right behaviour. These four could also be matched by another failure.

| `expected` | also matches | the smallest remedy |
| --- | --- | --- |
| "was saved", in `stale_snapshots.rs` | two of the checker's assertions, for any part and at any stage, so a newly lost save would be hidden | Set `is_split` just before the voters go back, and end with an assertion of its own about that part. |
| "nobody has named the liar", in `races/liars.rs` | the honest trainer being named | First assert, in other words, that nobody else is named. |
| "the leader is not named", in `hostile/coup.rs` | an honest member being accused | The same. |
| "Busy", in `greed.rs` | any unwrapped `Busy` | Give the last call an `expect` with words of its own. |

## As strict, or stricter

| change | reading |
| --- | --- |
| `Swarm::shun`, in `two_minutes_of_failed_saves_fill_no_holders_quota` and the two stories of an heir that finds a holder | An unanswered dial to an open node is now [also sent through other members](bugs/unreachable-hosts.md), so a cut that leaves a node on both sides is got round. That is right for the node, and the stories' fault no longer happened. Their waits, seeds and assertions are the same. `races/heirs.rs` and `races/versions.rs` have such cuts too, but assert that they took effect. |
| `Swarm::settle` accepts one absent voter | The node now [keeps it on purpose](bugs/council-removes-its-majority.md). It is accepted only with six or eight running nodes, and if the leader names it. |
| `Swarm::serve_all` | It also asks that the server is the owner. |
| `is_split` | It is off in every story that existed. |
| `test_a_slow_call_on_a_starved_machine_is_no_pass`, and the judge | What was a doubt is now a violation. The judge also counts downloads as seen, times `saved`, and excuses fewer joins. The history's checker counts downloads too. |
| the simulator's threshold and sequels | A wreck is 8.25 to 9.25 bits, where it was 16. The new draws come last, so each seed keeps its faults. A sequel allows no loss and no order to recover. |
| the corpus of twenty caches | It was cut short for a while, and has its 900 s again. It now also wants four copies and a handover. |
| the export from killed nodes' folders | It deletes snapshots' copies too. The old one was wrong when it ran across the hour. |
| `a_node_that_an_earlier_release_had_paused_does_not_say_that_it_has_handed_over` | It is new, and its two nodes couldn't save. The handover's commit only added tests. |
| `the_heads_bias_does_not_sink_as_a_whole` | It trains the bias alone, for as long and to the same bound, and failed without the fix. |
| `an_impostor_that_says_it_is_busy_hides_no_expert` | The old way to make it say `Busy` has been mended. The new way always does. |
| a dead owner's ticket, in Python | It wants exactly `Moved`, where it took either of two errors. |
| the crashed host that a liar keeps listed | It is an expected failure, with the same assertion. |
| texts | The two of prose are exact copies of the guides that were used. The export's test reads one file, and no longer a folder. |
| `--open`, `--void-unknown`, and the stories of orders and of stopped nodes | New defaults are spelt out, and two assertions with an "or" now have an "and". |
| `scripts/test` | Every suite, library, binary and documentation test runs, on either path. |
| `golden/FROZEN` | It has lost only the messages of wire 4, which is no longer spoken. |

## The second batch

| change | reading |
| --- | --- |
| `a_give_up_that_every_voter_has_forgotten_is_not_undone_when_the_old_holders_return` | Stricter than the expected failure. It has the same seed and limits, excuses no part, asserts over all that were given up, and runs again with a blackout. The checker watches its further 90 s too. |
| `Swarm::settle_with` | Stricter. It counts only a voter's experts under the present leader, so it excuses fewer idle voters. |
| `trained_shards_move_to_a_faster_link_one_at_a_time` | The old one was wrong: it took a handover of its set-up for the first move. But the new one didn't see moves in up to 30 s after the link changed. It now settles before that, and has its first limits. It passes on five seeds. |
| `known_bug_a_review_passes_over_no_save_whose_holders_are_newer_than_the_record` | Its second case is mended and has a test of its own, so it now has the case that is left. Whoever changed it also read it. |
| the set-up of the stories of a split, in `stories/stale.rs` | Its limit had been raised from 120 s to 180 s, and is 120 s again. It settles in 51 to 57 s on 13 seeds. It wipes the organiser's folder, since a founder without one now starts no second council, and its earlier restarts keep the disk, so that they add up. The assertions are the same. |
| `a_council_that_stays_split_says_so_and_the_organiser_can_join_its_halves` | Its old halves now merge, which another story asserts. It has halves that still don't, and the same assertions and limits. |
| the tests of `fork.rs` | They pass the dates that the rule now needs. Two expected failures have become tests with the same assertions or more. The rule by which the half with more restarts gave way was itself wrong. |
| `a_salvaged_copy_is_not_called_saved_until_three_peers_have_it` | It rests before the kill. Without that it failed on 5 of 34 seeds, and in each no copy on two disks was ever made: twice the owner's last commit stayed open, and three times no holder took its next checkpoint. So the story was wrong. The assertions are the same, and it passed 24 other seeds. |
| the founder's second disk, in stories, the node's tests and the lab | It has one, as `join --key` gives it. `stale_founder.rs` and a third of the simulator's first disks go without. |
| the simulator's seeds with an old organiser's folder | They are new. They allow only owners that begin from the initial weights, no more of them than did, and name the known issue. |
| The story in which `leave` gave up on held-back work is now two. | The old one asserted the bug. One new story has its workload and wants the steps saved. The other keeps its assertion, for work that is held back for good. As strict. |
| The three stories in which a wrong date expires a snapshot (seeds 410, 411 and 137) | They began from what is now mended, so they had to let the date stand for longer. But their swarm also rested throughout, so a snapshot that was taken anew would have had the same bytes. They now train and save after the snapshot, rest only while the date stands, and train again. |
| The leader has no disk room in the two stories of an heir that finds a holder and no leader. | A spare on the leader would take away the fault, and the stories assert that it happened. Seeds, waits and assertions are the same. As strict. |
| `trainers_that_a_shards_owner_has_framed_find_it_out` | It now also fails if an honest member is named. It asks only for an accusation where there is one victim, which is right, and is not so on its own seed. It had lost the attacker's accusations, so its old workload is back as `..._framed_and_accused_find_it_out`. |
| `noise_is_refused_after_a_minute_of_training_that_could_not_be_saved` | It was an expected failure, and has the same body. |
| `a_file_whose_writing_a_power_loss_cut_off_leaves_no_warning` is gone. | It planted files that no power cut can leave, and wanted them removed, though only damage to a confirmed file makes one. `a_bundle_that_a_power_cut_has_left_half_written_is_no_cause_for_a_warning` has the real power cut. |
| the test of a broken trainer | It compares with a run in which that trainer pauses. The first form also counted the loss of its work, which no defence can prevent. Each seed has the first bound of 0.05 again. Right, and as strict. |
| the saved routing with two slow hosts | 0.03 for 0.05. Stricter. |
| the rotated rows | Both old widths have the old bounds. At one bit and widths under 64, which are new, the bound on the sum of equal rows is no more than that on one row, so it doesn't show that their errors cancel. No run sends such rows unless it sets `row_bits`. |
| the two stories of a waiting heir, and that of an empty host | They force the case that they used to hope for, on every seed, and assert that it happened. Stricter. |
| `with_many_shards` | Only the set-up's first placement is limited, before training and the fault. No limit has changed. At one shift of 24 it gives the slow node under ten shards, and the story says so. |
| `a_deposed_owner_is_not_expected_to_answer` | The 3 s come after its assertions, and only let the newcomer write its record. As strict. |
| a join counts an unusable output as an answer | The promise is the owner's answer within 10 s. The sweep at the end still refuses such an output. Right. |
| a shard that was never saved may rest | Only at step 0 with no trainer up, when there is nothing to save. Right. |
| the rule for stalls and a full disk | The excuse was wrong, and is gone: [the node is mended](bugs/full-disk-restart.md). |
| `an_owner_that_saves_nothing_more_loses_its_parts` | It was an expected failure, has the same waits, and asserts two things more. |
| `a_node_sends_an_address_that_has_never_answered_little_more_than_it_was_sent` | The old one was wrong: its request no longer decoded, so nothing could be reflected. It has the same bound, and first checks that the reply is large. |
| the lab's probe, two tests of `overload.rs` and one of `races/joins.rs` call `listed` | `listed` is the old `lookup`, so they test what they did. `lookup` returns only hosts that `listed` would, so the check of promise 5 holds for it too. Its time and wholeness are tested in `peers/lookups.rs`, and its deadline by the outside check. |
| `a_client_whose_clocks_stood_still_lists_no_host_that_died_meanwhile` | It had been moved to steady links and given 10 s more, which hid [two real bugs](bugs/lookups-left-out-live-hosts.md). It has its first wait again, on both home and steady links. On home links its first lookup may be repeated too. It passes on 12 seeds. |
| `one_member_that_dials_only_through_others_closes_no_open_node` | It has steady links and a cut in both directions. That was its set-up: in the old form, 3 of 96 dials on 12 seeds didn't get through the cut in 6 s, and the node stayed open in all. |
| the large round, in `overload.rs` | The old one started each call's clock late, which was the bug. It has the same seed, bytes and bounds, and now also checks the record's times and that each answer is its own call's. It [passes on half of other seeds](bugs/waits-before-the-deadline.md), as before. |
| `losing_every_copy_of_any_flight_of_a_handshake_costs_about_one_round_trip` | The last flight is now repeated sooner, and beat the lower bound of 2.7 s. It must now take 2.3 to 2.5 s, where 3 s had been allowed. |
| the large round, again | It wanted all 18 calls answered on paths with random loss, which no promise says and [no pace achieves](bugs/waits-before-the-deadline.md#the-large-rounds-lost-calls), so it passed by its seed. It now wants that on ten seeds without such loss, and nine tenths on 16 seeds with it. Its old assertion is a `known_bug_` test. |
| `a_trainers_wait_in_the_pacer_is_within_the_deadline` | It has the same workload and bound, and also wants an answer, a refusal and a true record. |
| `a_batchs_wait_for_its_link_is_within_the_deadline` | It follows `RemoteMoE`, which no longer waits for room; the Python test of 64 threads times that itself. It would have passed if every call were refused, and now wants an answer. |
| the Python trainer's count of tokens | The expected failure asked a function to guess what only a council knows. The guest's assertion in its place fails, with no count, if the guest doesn't ask the councils. |
| `test_the_example_learns_and_is_short` | Its old text, steps and bound stay, and a stricter case is added. The example's new norm mends the model, whose loss was at fault. |
| the flooded downlink and the refused certificate, in `joins.rs` | Each lost only its `should_panic`. |
| the unit test of spaced-out pushes | Its pushes come back in eleven steps, where they took seven, because [the rule has changed](bugs/late-joins-and-floods.md). |
| `without_links_a_swap_that_is_cut_off_leaves_the_old_export_or_the_new` | The old one wanted every file to change under its own name at once, which no rename can do, so it was wrong. The new one wants a whole export as our readers find it, at every step and for more layouts. It is weaker in allowing `transformers` to refuse when two models differ, and it only imitates that library. It also covers the test of replaced files, which is gone. |
| `the_count_goes_on_when_most_experts_get_room_late` | Its one count had the same input as forty liars would give, so it was wrong. The new one has the same rows and wants the same 500, after one earlier count. A trainer without that count lags, and the test says by exactly how much. |
| the tests of eight and twenty caches | No existing one changed. The first form of that of eight is back, with its seed and its 300 s, and excuses only a piece that had no copy left and is warned of. |
| the short passage, the source's own end, the backup and the two members out of touch | They were expected failures, and keep their assertions. The first adds 32 shorter passages, and the third checks the refusal's words and the way round it. |

## What those readers changed

They changed tests and judges too, between a1f9dc96 and 674aed3b. Someone who wrote none of it read those changes, and ran nothing.

**Not as strict.** Each remedy has since been applied and run. "Other seeds" are those of `HIVEMESH_SEED_SHIFT`.

| change | reading | the smallest remedy | what it showed |
| --- | --- | --- | --- |
| `a_council_with_a_long_chain_replaces_voters_that_die_in_quick_succession` lost its last `save_all` (5a4be284). | The old one was right: a council that replaces its voters must also go on saving. [A bug that lost parts in just such a story](bugs/short-lived-leaders.md) was mended afterwards, but the line didn't come back. That bug's own test asks for new owners, and not for saves. | End with `swarm.save_all(60)` again. | It passes, also with four other seeds. |
| `a_founder_with_an_empty_disk_undoes_no_save_that_it_confirmed_as_the_only_voter` (98a0129a) | It may now give `order recover`, which is right where the council has grown to three, a known issue. It gains a check that each save is served on. But on every seed it lost its checks that the swarm settles, saves again and reports no loss. | End with `settle(180)`, `save_all(40)` and `losses() == 0` again, and require that some case needs no order. | It passes, also with eight other seeds. |
| `snapshots_whose_date_has_passed_make_room_for_one_that_the_organiser_orders` waits 700 s, and not 100, before its order (497faeb9). | The old one was not wrong: an organiser may order a snapshot while automatic ones are being taken. That case failed, and is now neither tested nor a known issue. | Run both waits. If 100 s still fails, mend the node, or make that an expected failure with a row. | 700 s passes with nine seeds of nine. **100 s fails with three of them**, though not with the story's own. It is now `known_bug_expired_snapshots_make_room_for_an_ordered_one_amid_automatic_ones`, which tries up to twenty. The cause wasn't looked for. |
| The rule for stalls grants a review 60 s more (606f1922). | No promise bounds the time to a save, so none forbids that minute or grants it. It was documented before, so the old rule failed a node that worked as designed. But the rule infers a review from faults and doesn't see one, any fault on a voter or holder within 85 s counts as an absence, and such a seed passes plainly. | Print such a seed as `passed, but ...`. | The report lists such parts as `excused_stalls`, which a written record tests, and the simulator prints the first. No seed has been seen to print it. |
| `every_piece_that_outlives_the_holders_of_one_has_four_copies_again` (52903df4) | The old one was wrong where the deaths take a second piece's last copy, and the new one has a second seed. But it counts files without cutting the power or comparing their bytes, so a copy that is unsynced or wrong now counts. | Also assert `fewest_copies >= 4` at the end, over the pieces that had a copy left. | It passes with both its seeds. |
| `the_count_goes_on_when_most_experts_get_room_late` (3e720ffb) | The old one was right to want a late trainer's count exact. The fix for counting twice makes it short, and the first report was moved from 1.5 rows to 1.125, which makes that 12.5 and not 50. It is the lesser harm, and the changelog has it as a cost. | Keep the exact count as an expected failure. | It fails, as `known_bug_a_late_trainers_count_is_exact_when_most_experts_got_room_late`. |

**As strict, or stricter.**

| change | reading |
| --- | --- |
| `a_file_whose_writing_a_power_loss_cut_off_leaves_no_warning` became `a_confirmed_file_that_has_lost_its_end_is_kept_and_reported`. | The old one was wrong once files got their names only when whole: it wanted a damaged, confirmed file deleted in silence. Real power cuts are tested in a first write and in a rewrite, and both want no warning. |
| `a_client_whose_clocks_stood_still_lists_no_host_that_died_meanwhile` (fea84651) | Its first form also had home links, 10 s and one second try for the heir. The new second try and the 5 s before it are in the set-up, and first lookups have a test of their own. The lookup after the sleep has no second try, and steady links have none at all. |
| The empty founder's story trains only once it has settled (25d659f2). | That is its set-up, and brings the first saves nearer to the council's growth. No assertion changed in that commit. |
| `trained_shards_move_to_a_faster_link_one_at_a_time` (bf61920a) | It has its 80 s again, and counts every move after the link has changed. Stricter. |
| the tests of 7d2a7fa7 | The starved owner's expected failure has the same body. The unit test of pushes follows the new rule step for step, and the slower return is in the changelog. The others are new. |
| `an_heir_completes_no_certificate_with_the_chain_of_a_council_that_is_founded_anew_on_its_leader` | It waits for its case where it used to sleep, asserts that it has come, and keeps its assertion. |
| `known_bug_a_review_passes_over_no_save_whose_holders_are_newer_than_the_record` (b5997e52) | Its former second case is now asserted in a test that passes, and a harder one has its place. Its first case, which still fails, is the same. |
| the simulator's other judges | Each excuses less: a full disk, an owner that saves nothing, a wreck before the liar has turned, a trainer that wasn't lied to, and a voter that never restarted. |
| `Swarm::forgetful`, the set-up of the splits, the framed trainers, the batch's wait and the liar's lookup | Each has more work, a shorter limit or one more assertion. |
| the strict check's `mix` (f2bb22c9) | It now leaves each snapshot's part a copy, as it did each save. The old one was wrong: nothing can keep what has been wiped from every disk. |
| the strict check's `thinning` and `capped` | Their old settings were ones that a node refuses. 900 s outlasts the drill as 3,600 did, and a refused limit now ends the story. |
| the golden files of `ledger.v2` and of calls 34 and 48 | They were recorded again. None is frozen or was ever released. |

## When reviews began to close snapshots and to wait for any holder

| test | change |
| --- | --- |
| `a_review_waits_for_no_holder_that_a_learner_makes_up` | It wasn't wrong. It is now an expected failure, as [the price](bugs/one-members-memory.md) of passing over no true save. |
| `one_members_memory_holds_a_part_up_only_if_it_could_know_and_names_a_member_that_is_away` | For the same reason it expects a wait for an unknown holder too, and none when every holder has answered. |
| `known_bug_a_review_passes_over_no_save_whose_holders_are_newer_than_the_record` | Its first case passes, in a test of its own. Its second is still an expected failure, under a name that says so. |
| The two tests of a half-forgotten snapshot, and `a_snapshot_that_every_voter_has_forgotten_is_listed_and_gives_the_same_weights` | They wanted the snapshot complete even if a part's copies had all gone with the old disks, which only other weights could bring about. They now want that part left out, and compare every other part's bytes, in the same time. |
| `a_rollback_that_every_voter_has_forgotten_is_neither_undone_nor_made_again` | It failed on two of eight other seeds, before these changes too. In each, every copy of the failing part's last save had gone with the voters' disks. The check of descent now leaves out such a part, and no other. |

## Those remedies, read by someone else

Someone who wrote neither the tests nor the remedies of 0f8c2a16 compared each with the test as it first was.

| test | as strict as the original? |
| --- | --- |
| `a_council_with_a_long_chain_replaces_voters_that_die_in_quick_succession` | Yes. It is the original, line for line. |
| `a_founder_with_an_empty_disk_undoes_no_save_that_it_confirmed_as_the_only_voter` | No. Its `settle(180)` came after a new wait of 120 s, so the swarm had 300 s where it had 180. It is now `settle(60)`. It still allows `order recover` in two cases of three, if a node asks for it, which is the known issue of small councils. It asks more in that each save is served on. |
| the ordered snapshot on full disks | Not then: the original's wait of 100 s ran only as an expected failure, which its own seed could have met too. Since that bug was mended it passes with that seed and 19 more, which is stricter. |
| `every_piece_that_outlives_the_holders_of_one_has_four_copies_again` | Nearly. A piece that came back through a copy on its way had its bytes compared in the original, and now only its files counted. It is now compared too. Excusing a second piece that lost every copy is right. |
| the late trainer's count | No, and it can't be while that fails. The expected failure has the original's rows and counts, and no other assertion has its words. |
| the rule for stalls | It fails exactly what it did before that commit, so it still grants the minute that the original didn't. What it excuses is now printed, and is added after the simulator has looked at its allowances, so it hides nothing else. |
| `known_bug_honest_work_that_is_held_back_for_over_an_hour_is_saved_in_the_end` | It was new. It first asserts that its case has come, and only the last assertion has the expected words. |

## The third batch

Someone who wrote neither the tests of forgotten snapshots nor their fixes read these.

| test | reading |
| --- | --- |
| The two tests of a half-forgotten snapshot, and `a_snapshot_that_every_voter_has_forgotten_is_listed_and_gives_the_same_weights` | The old ones were wrong: only other weights could complete a snapshot that had lost every copy of a part. The new ones have the same seeds and limits, and compare bytes. They let a lost part pass for one at its initial weights, and now want an error. |
| `a_rollback_that_every_voter_has_forgotten_is_neither_undone_nor_made_again` | The old one was wrong about a part whose saves since the rollback are on no disk. But the new one checked nothing of that part's weights. Every part must now descend from the snapshot, and not from the save that was thrown away. |
| `a_review_waits_for_no_holder_that_a_learner_makes_up`, and the unit test of one member's memory | They weren't wrong, and it is a loss that the first now fails. It has its seed, workload and assertion. The fix stays because [the old bug was worse](bugs/one-members-memory.md#what-is-left). |
| `a_leader_that_gives_out_no_parts_is_replaced` (read by someone else again, as were the next) | It was `known_bug_a_leader_that_gives_out_no_parts_is_accused`, and has its seed, attack and 300 s. The old one wanted no part served and the leader accused, which would accuse an honest leader without room too. The new one no longer wants that, but wants every part served and saved, and the liar kept from the lead. It fails without the fix. |
| `honest_work_that_is_held_back_for_over_an_hour_is_saved_in_the_end`, `a_shard_moves_though_its_leader_ignores_complaints`, and the tests of a dead member under short-lived leaders and of a leader with a backlog | They have only lost their prefixes, and the last prints its times. No test was removed or loosened when the taking of unsaved parts by force was undone. |
| `expired_snapshots_make_room_for_an_ordered_one_amid_automatic_ones`, and the test of a liar's ban | The first has only lost its prefix, and the second has gained a case. |

That reader changed these.

| test | change |
| --- | --- |
| `a_give_up_that_every_voter_has_forgotten_is_not_undone_when_the_old_holders_return` | On one other seed it failed its own precondition: a part's last save was on the voters alone. Only then, that part's owner is now restarted until it isn't. No assertion or limit has changed. |
| `a_council_that_hears_of_it_late_goes_back_then_and_the_other_does_not_again` | Its set-up wanted all eight nodes to own a part, which two councils that place five experts each don't promise. That failed on two of 16 seeds, and then on its own. It now sets `councils_may_overlap`. The story itself is the same. |
| `a_council_that_has_forgotten_a_snapshot_enters_no_stray_copy` | It has lost its prefix. Its strays are written as a holder now writes them. With files of an earlier release it is still an expected failure. |

Someone else again read those three, and restored none.

| test | reading |
| --- | --- |
| `a_give_up_that_every_voter_has_forgotten…` | The old one was wrong: nothing promises that a save has a holder that doesn't vote, and without one there is nothing to check. The restart comes before the fault, only where the old test was bound to fail, and after ten the same `expect` fails. As strict. |
| `a_council_that_hears_of_it_late…` | The old set-up was wrong. A leader's `HostTable` counts its own council's parts alone, so two councils may choose the same nodes. That leaves a node idle in a tiny swarm, which costs speed and no answer. Each council must still put its experts on five different nodes, and the story settles only in its set-up. No assertion on the rollback has changed. |
| `a_council_that_has_forgotten_a_snapshot_enters_no_stray_copy` | Alone it is weaker, since it tells the store that its strays are unentered. But the old case is kept, seed and all, as an expected failure, and another test has a real leader leave the strays. This reader moved its set-up into a function, with the same seed, waits and assertion. |

Someone who wrote neither the fixes of second councils and lone censuses nor their tests read these.

| test | reading |
| --- | --- |
| `a_census_takes_no_import_from_a_member_that_shows_the_founders_chain` | It wasn't wrong, but its proof that the liar was asked needs a census of two to search, which now [waits](bugs/recovered-alone.md). A third member had been added before the order, so the original case was no longer run. The reader put that case back, with its 90 s and its check of every part. The third joins afterwards, and the parts are checked again. Only the proof that the liar was asked comes later than it did. |
| `known_bug_a_council_that_is_cut_off_confirms_no_save_after_it_is_recovered` | As strict. Its body moved into a function, with the same seed, members, cut, waits and assertion. |

Someone who wrote neither the tests of large experts, shards and the count nor their fixes read these.

| test | reading |
| --- | --- |
| `an_export_is_what_trainers_see_while_an_expert_is_outside_their_filter` | Not as strict. It gained a spot check before it compares, which is another workload, and the old one wasn't wrong. The original is back, line for line, as `known_bug_an_export_is_what_trainers_see_before_they_have_checked_a_large_expert`. |
| `the_count_goes_on_when_most_experts_get_room_late` | Stricter. The old one pinned the late trainer's shortfall of 12.5 rows, and this wants none. `a_late_trainers_count_is_exact_when_most_experts_got_room_late` lost only its prefix. |
| `a_newcomer_doubts_a_first_answer_that_is_unlike_the_shards_save` | As strict: the same seed, weights, wait and assertion, moved into a function. |
| `a_trainer_that_swings_an_expert_cannot_make_its_owner_seem_to_lie` | Stricter, by an assertion that a liar is not excused. |
| the simulator's allowance for false weights | Stricter. It no longer excuses the naming of a framed trainer. |

**Changed by that reader,** and read below. `a_young_expert_that_learns_one_thing_fast_is_saved_within_85_s` asked that one save pass, which would let noise pass too.
With the same steps and bound it now has the waypoints share the 85 s, and asserts that one save is still refused. Two new stories on whole nodes hold the time. The `patient_wreck` attack now keeps its weights under 950,000, since no checkpoint holds a million.

Someone who wrote neither the tests of the text and the commands nor their fixes read these.

| test | reading |
| --- | --- |
| `a_node_that_has_used_its_days_share_hands_over` | It was loosened after one failure, and was not wrong. It is restored, and [the handover is mended](bugs/silent-holders.md). |
| `the_loss_of_a_piece_of_a_corpus_of_eight_caches_is_reported` | The old one was wrong: it checked that its piece was gone by cutting the power, which brings back files that were deleted earlier. It failed so, with no copy before the cut and one after. The new one counts that very piece's files, where any piece did before, and has the same seed, time and demand for a warning. It is as strict. |
| `volunteers_copy_the_pieces_that_only_liars_claim` | It has only lost its prefix. |
| `a_ban_outlasts_a_replacement_of_the_key_through_a_node_that_missed_it` | One call became two, with the same arguments. It is as strict. |
| the commands' choice of ports | It only avoids more ports. |

Someone who wrote neither the network's tests nor its fixes read these.

| test | reading |
| --- | --- |
| the large round, in three tests | The old one wasn't wrong in what it wanted, only in passing by its seed. Its assertion of all 18 answers on home links is kept, on seeds 1 to 60, as an expected failure with a row in the README. One seed in four loses a call, so that fails reliably. The other two tests are additions, and neither is as strict. We saw no fix either: a long path has time for one resend within 3 s, and random loss can take that too. |
| `losing_every_copy_of_any_flight_of_a_handshake_costs_about_one_round_trip` | As strict. The seed and the outages are the same, and so are the bounds for two flights. For the third, the upper bound fell from 3 s to 2.5 s, and the lower one still shows that the flight was lost. |
| the checker of joins, and `own.confirmed` | The old one was wrong: promise 5 excuses a time with no running owner, and an heir runs only once it has its certificate. The new one also stops excusing a fault on an heir that isn't yet the owner. It [catches planted misses](bugs/unconfirmed-heir.md) as before. |
| `any_number_of_keys_that_wait_in_twenty_kinds_of_handler_leave_room_in_another` | As strict. It has the same keys and calls. They share one origin's places in the new reserve with the flood, which fills those first, so the honest 32 still need room of their own. |
| the four former expected failures of many keys and two liars | Each passes with its old seed, workload and assertion. The hidden sleep's witness and the closed node's liars are what they were. Each harder case, of many addresses, is a new expected failure. |

Someone who wrote none of this batch then went through every test, judge and harness that it changed, and read those that only their changers had.

| test | reading |
| --- | --- |
| `a_census_takes_no_import_from_a_member_that_shows_the_founders_chain`, as restored | As strict. The original's seed, 90 s and check of every part come first, unchanged. A census of two now asks nobody, so the proof that the liar was asked rightly waits for a third. |
| `a_founder_with_an_empty_disk_undoes_no_save…`, with `settle(60)` | As strict again. With the wait before it, that is the original's 180 s. |
| `every_piece_that_outlives_the_holders_of_one_has_four_copies_again` | Stricter. It compares the bytes of every piece that it did, and of those that came back. |
| `a_node_that_has_used_its_days_share_hands_over`, as restored | It is its first form, line for line. So is `known_bug_an_export_is_what_trainers_see_before_they_have_checked_a_large_expert`. |
| the tests of forgotten snapshots and of a forgotten rollback, as their reader left them | Stricter. Each only gained an assertion. |
| the set-up of the tests of stray copies | As strict. The seed, waits, strays and assertion are the same. A second reader of `with_strays` agrees, and it now also fails if the snapshot never had the part. These tests would pass if the strays were never found, so the test of a stray's seconding asserts that they are. |
| `known_bug_a_review_passes_over_no_save_whose_holders_are_newer_than_the_record` | As strict. Both cases have their old inputs. The first must now wait, where anything but going on would do. |
| `a_swarm_that_never_stops_keeps_no_snapshot_past_its_time` | As strict. It asks `is_over` for `is_outlived`. That also allows a snapshot with 20 later ones of its kind, which this test never has, and refuses a stand-in. |
| `a_young_expert_that_learns_one_thing_fast_is_saved_within_85_s` | The old one was wrong: it wanted holders to take one save of seven times the expert's size, which noise would pass too. The steps, the bound and the 85 s in all are the same, and two stories hold whole nodes to 80 s. As strict. |
| the `patient_wreck` attack | **Narrower.** It was changed after seed 7310012 failed, and that failure was a true one: a liar that saves nothing more keeps its part. This attack no longer reaches that case, which `known_bug_an_owner_that_pretends_its_work_is_held_back_loses_its_part` shows. Below 950,000 it is the same. **Since restored,** and [the node mended](bugs/damaged-for-good.md). |
| the strict check's P43 | Stricter. The old rule was too lenient, and excused a resumed export's older parts. A planted test has that case. |
| its P60 | As strict for every earlier story, since only `garbled` declares a liar. The promise is about honest members, and a planted test still catches one that is named beside a liar. |
| its P27, which was new | The first form was wrong, since a node that rests at its cap must use no network. But the second excused any resting node, also one that rests by mistake. This reader made it excuse one only in a story that gave a cap, and planted both cases. |
| its `small_router`, which was new | The first form was wrong. It had newcomers join through a node whose 20 flows were used up, which could answer only by passing its limit, and which no invite names unless it is told to. The limit is judged as before, and so are joins to that node's experts. |
| its `mix`, `recover_if_stuck` and the rig | As strict. `mix` has the same default faults, and now exports every snapshot. With no member to give it on, `recover_if_stuck` gives no order where it crashed, and the stall is still judged. |
| the golden files of wire version 5 | Twelve were recorded again. None is frozen or was ever released, and no file of a disk format changed. |

`a_member_that_leaves_a_second_council_still_shows_a_census_the_first_ones_saves` had its set-up moved into a function by this reader, with the same seed, waits and assertions. The tests of hidden sleeps gained a loop, which they pass through once.
The rest only follow a renamed or widened function, or gained a case.

Someone else read that reader's changes.

| test | reading |
| --- | --- |
| the set-ups in `sole_voters.rs` | As strict. The moved set-up has the same steps and waits, and its old caller has no blackout, as before. The story of a minute's wait gained a blackout, without which it would now pass with no audit. Its old case, with no wait at all, is a test of its own. |
| the tests of hidden sleeps | As strict. With one pass, the seed, the pauses and both assertions are the old ones, in the old order. Each further pass takes its own `before`, so an earlier sleep can't stand in for a later one. |
| P27 | Stricter than the form that it replaced, and the planted test fails with either half of the condition gone. It is still looser than it might be: the one story that gives a cap excuses any resting node in it, not only the capped one. |

**Changed by this second reader, and read in the fourth batch.** A council no longer grows while the organiser's folder is full, so three stories can't use that to lose the note.
`a_voter_that_goes_back_to_just_before_a_promotion_waits_for_its_learners` and `known_bug_a_founder_whose_organisers_folder_has_gone_back_too_starts_no_second_council` now empty the folder once the founder is down. It returns to the same empty folder, with the same seeds and assertions.
`a_founder_that_could_write_no_note_starts_no_second_council` waits two minutes longer, and frees the folder once `status` asks for that. Its last assertions are the old ones.

## Two more changes to the strict check

Someone else has read both, [below](#the-last-reading).

| test | what was wrong, and what replaced it |
| --- | --- |
| the story `give_up` | It killed a part's holders by a list that could be 5 s old. Once the part had just moved, so it never waited, and the judge complained of warnings that weren't due. Now the story starts those nodes and aims again, but only if an answer of `saved` from after the kill names a holder that runs, and the part is served. Otherwise it is judged as before, after the same 45 s. P5 still covers the save that was served. Three misses end the story with an error. On real processes, with one holder left off the first list on purpose, it noticed the miss, aimed again, and held. |
| P27 | In the story with a monthly cap it excused any resting node. Now it excuses only the one that was given that cap. The planted test has a cap on another node, and another limit on this one. |

## The fourth batch

| test | reading |
| --- | --- |
| `a_liar_does_not_hide_that_the_text_is_lost` | As strict. It lost its prefix and its expected failure, and has the same seeds, waits and assertion. |
| `a_thiefs_issuers_push_no_absent_issuer_out` | As strict. Its body is the same, and the thief now shows 384 issuers for 256. It has only a member's first issuer, so the fix is narrower than its name, and a new expected failure has the rest. |
| `a_swing_through_all_six_looks_gets_no_owner_accused` | As strict. It lost its prefix and its expected failure, and its body is the same. |
| `no_export_takes_the_place_of_one_with_another_tokenizer` | As strict. Its set-up moved into a function, with the same inputs and assertions. |
| `an_expert_that_its_save_bears_out_is_used_until_it_is_not_or_has_shrunk`, and the spot check in `long_runs.rs` | As strict. A verdict now carries the size of the answer that was checked, and they pass that. No input or assertion changed, and the size can only leave more out. |
| `a_voter_that_goes_back_to_just_before_a_promotion_waits_for_its_learners`, and the expected failure of a folder that has gone back | As strict. A full folder no longer lets a council grow, so the old set-up could not run. The founder returns to the same empty folder, with the same seeds and assertions. |
| `a_founder_that_could_write_no_note_starts_no_second_council` | As strict. The two minutes pass before the founder dies, and excuse nothing: a council that grew in them without its note would still fail the old assertions. One that waited without saying so would never be saved. |
| the set-ups in `second_copies.rs` | As strict. With nobody lost, `recover_during_a_split` is the old story line for line. The story of a clock that was a day ahead asserts only on a seed whose first council has the higher versions, and fails if none has. |
| the simulator's judge of stalls, and when it gives `order recover` | The old ones were wrong, since a change of voters needs a quorum of the new ones too. Their lack of one excuses only a change that was seen to be sound, and a planted test has each side. The rule for one set of voters is the old one, moved. As strict. |
| its judge of a small council's spares | The old one was wrong to want a named liar as a voter. An honest member that is left out still counts. As strict. |
| `they_draw_every_attack`, and the `patient_wreck` attack | Stricter. The first counts one more attack, which is drawn last, so no seed loses anything. The second is its first form again. |
| `the_copies_that_a_leader_has_left_unentered_are_not_inherited_though_their_holders_have_restarted` | As strict. Its body became a function, which without a liar has the same seed, waits and assertions. It still asserts that the strays were found. |
| `a_census_finds_the_saves_from_before_a_split_that_only_one_member_of_the_first_council_stands_up_for`, and `has_grown` | As strict. The first lost its expected failure and kept its seed and body. The second is the old closure as a function. |
| the review's unit tests, and the liars in `hostile/review.rs` | As strict. No older unit test has a member above 24, so each gives the answer that it did. The liars now also claim one history, which can only help them. |

**Changed since.** The story of an owner that serves on through a longer review is an expected failure with the same body, since [its fix was undone](bugs/owners-stop-in-a-review.md). `known_bug_a_census_finds_the_saves_from_before_a_split_that_only_one_member_stands_up_for` passes with its old body, under a name that says `of_the_first_council`. `has_grown` in `sole_voters.rs` became a function.
In the review's unit tests, members from 30 on say that they have had one history, and no older test has such a member. The liars in `hostile/review.rs` say so too.

**Changed with the snapshots' fixes.** `a_snapshot_is_repaired_although_its_leader_neglects_that` and `a_forgotten_order_that_is_heard_of_just_before_its_date_is_not_taken_again` lost their expected failures.
The first also asserts that the leader stays. Both `order_snapshot` helpers and one story in `reviews.rs` name the reviews that an order follows, as the command does. Three forged lists have a new field, which is empty.

## The last reading

Someone who wrote none of the fourth batch read all its changes to code and tests, from `63c0676b` to `2a2ac9b8`, and ran nothing. No existing test's seed or limit changed. These had had no second reader.

| test | reading |
| --- | --- |
| the story `give_up` | The old one was wrong, since it judged a wait that its fault had not caused. The new one has the same 45 s and the same judge. It aims again only on a later answer of `saved` that names a running holder, so a part that goes on from an older save still breaks P5, and three misses are an error. As strict. |
| P27 | Stricter. Only the node with the cap is excused, and the planted test fails for a cap on another node or another limit on this one. |
| the judge of joins, and `vacated` | The old one was wrong: promise 5 excuses a time with no running owner, and it had no line for this one. The excuse begins at that line and ends with the next owner, and two planted cases hold each end. It is the leader's word, and is also written when the only heir would be a leader that has its share already. So the judge doesn't ask whether a council was right to leave a part unowned; a seed's demand for progress does. As strict as the promise. |
| `a_snapshot_is_repaired_although_its_leader_neglects_that` | Stricter. It has the same seed, deaths, 600 s and assertion, and the leader must stay. |
| `a_forgotten_order_that_is_heard_of_just_before_its_date_is_not_taken_again` | As strict. It lost only its expected failure. |
| both `order_snapshot` functions, and `no_snapshot_takes_the_recorded_save_of_a_part_that_waits_for_a_later_one` | As strict. They give the order that the command now gives. With the old one, a council that had had a review would take nothing, and that story would pass without doing its work. |
| three forged lists | As strict. Their councils have had no review, so the date that they name is true, and each is still refused for its own lie. |
| `a_part_that_no_wait_can_bring_within_the_bound_goes_to_another_owner_unasked` | It was new, and its first form contradicted an older test, which was right. It now has the narrower case, with the same seed and limit. Its fake host only says that the checkpoint is younger, so no test has the real host's `is_younger`. |
| the story of an owner that serves on through a longer review | It was new, and has the same body as an expected failure. The test of the deposed owner that undid its fix still passes as it was. |
