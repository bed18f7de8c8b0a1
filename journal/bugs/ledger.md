# The ledger of 1.0.0-rc.2

Every bug that was known of 1.0.0-rc.1, and each that was found while mending those, with how it ended. It was kept by someone who wrote none of the fixes, and who looked up each test in the code.
The links lead to the causes, the other tests and the costs.

| end | means |
| --- | --- |
| fixed | The test passes. The entry says whether it was seen to fail without the fix. |
| **tried and failed** | A fix was built and run, and was not enough or did more harm. |
| **impossible** | The entry shows that no rule can mend it, within the stated terms. |
| **not reached** | No fix was built. An argument that one would be large or costly counts as this. |
| no bug | A test or a measurement shows that. |

A test whose name has `known_bug_` was expected to fail. Tests have the names that they had in that release, and many of those bugs have since been closed: [the known issues](../../docs/known-issues.md) are today's.

## Saves, snapshots, text, keys and exports

| bug | end | its test, or why |
| --- | --- | --- |
| [`leave` let a folder with the only copy go, in five ways](leaving.md) | fixed | `the_last_members_to_leave_are_told_to_keep_their_folders`, and four more beside it |
| [The same for text](leaving.md) | fixed | `holders_that_leave_together_do_not_count_on_each_other` |
| [A node that the last release had paused said that it had handed over](leaving.md) | fixed | `a_node_that_an_earlier_release_had_paused_does_not_say_that_it_has_handed_over` |
| [A handover gave up on holders of text that were silent for a moment](silent-holders.md) | fixed | `a_member_that_rests_waits_for_holders_that_are_silent_for_a_moment` |
| [A holder vouched to a leaver for copies that it hadn't read](vouching-unread.md) | fixed | `a_holder_vouches_to_a_leaver_for_no_copy_that_it_has_lost` |
| [It still did for what it couldn't read in a second](vouching-unread.md) | fixed | `a_holder_with_a_slow_disk_vouches_to_a_leaver_for_no_copy_that_it_has_lost` |
| [An honest checkpoint was held back for ever](held-back-saves.md) | fixed | `honest_training_can_always_be_saved_in_the_end` |
| [Nothing repaired the last save meanwhile](held-back-saves.md) | fixed | `a_save_is_copied_again_though_the_next_is_held_back` |
| [One such part stopped its owner's other saves](held-back-saves.md) | fixed | `one_part_that_cannot_be_saved_does_not_stop_the_saves_of_its_owners_others` |
| [`status` didn't name it](held-back-saves.md) | fixed | `work_at_a_rate_that_no_holder_heard_of_is_saved_in_the_end_and_named_meanwhile` |
| [A young expert was held back for minutes](held-back-saves.md#a-young-expert-that-moves-very-far) | fixed | `a_young_expert_that_has_grown_many_times_over_is_saved_within_85_s` |
| [`leave` and elections cut that wait short](held-back-waits.md) | fixed | `an_owner_that_leaves_waits_until_work_that_is_held_back_is_saved` |
| [A handover that no holder took dropped its steps](handover-without-holders.md) | fixed | `a_handover_that_no_holder_takes_for_minutes_drops_no_steps` |
| [On a link under 1 Mbps a handover never ended](handover-without-holders.md#on-a-link-under-1-mbps) | fixed | `a_handover_ends_with_every_step_on_a_link_of_half_a_megabit_or_less` |
| [A part whose checkpoints stayed damaged was never saved again](damaged-for-good.md) | fixed | `a_part_whose_checkpoints_stay_damaged_goes_to_another_owner_unasked` |
| [Work that waited for a suspended council was dropped](council-stood-still.md) | fixed | `work_that_waited_for_a_council_whose_clocks_keep_stopping_is_saved_in_the_end` |
| [Three or more stale voters undid saves, and versions were made twice](stale-voters.md) | fixed | `three_stale_voters_undo_no_save` |
| [A stale holder dropped its older copy on the reply that showed it to lack the last](stale-voters.md) | fixed | `stale_holders_keep_their_older_copies_while_they_lack_the_last_save` |
| [A review didn't wait for a save that one replica remembered](one-members-memory.md) | fixed | `a_part_waits_for_a_save_that_only_a_learner_or_a_late_voter_remembers` |
| [A review adopted a save that no disk had](one-members-memory.md) | fixed | `a_part_whose_last_save_is_only_remembered_reports_the_loss_and_goes_on_from_the_newest_that_exists` |
| [A forgotten give-up was undone](forgotten-give-up.md) | fixed | `a_give_up_that_every_voter_has_forgotten_is_not_undone_when_the_old_holders_return` |
| [A give-up in a review let a version fall, and stayed in force](give-up-in-a-review.md) | fixed | `a_give_up_in_a_review_lets_no_version_fall` |
| [A give-up that found a later checkpoint kept nothing](give-up-finds-more.md) | fixed | `a_give_up_that_finds_a_later_checkpoint_is_warned_of_and_the_save_is_kept_when_it_turns_up` |
| [A review passed over a save after a leap of which only newcomers knew](one-members-memory.md) | fixed | `a_review_passes_over_no_save_after_a_give_up_and_a_leap_of_which_only_newcomers_know` |
| [It still does if they have been in a second council, or seen a sole voter restart](one-members-memory.md) | **tried and failed** | A wait could end only in `give-up`, with the same result. `known_bug_a_review_passes_over_no_save_after_a_leap_of_which_only_newcomers_know` |
| [One member's false memory holds up a review or a census](one-members-memory.md#what-is-left) | **tried and failed** | Wanting a second witness lost true saves, and wanting the owner's signature hid true losses. `known_bug_a_replicas_false_memory_of_a_save_on_an_absent_member_holds_up_no_review`, `known_bug_a_review_waits_for_no_holder_that_a_learner_makes_up`, `known_bug_a_false_memory_of_a_save_on_absent_holders_holds_up_no_census` |
| [A council's log can lose an entry if four disks forget within one election](../model-checking.md#what-is-left) | no bug | The model lacks the rule of the firm quorum. `a_council_loses_no_entry_when_four_disks_forget_within_one_election` |
| [A founder's first disk started a second council that never merged](second-council.md) | fixed | `a_founder_whose_note_says_that_its_council_has_grown_starts_no_second_one`, `a_council_that_the_founder_starts_from_its_first_disk_gives_way_to_the_one_that_it_forgot` |
| [A lone founder never hosted again after a restart](second-council.md) | fixed | `a_founder_that_is_still_alone_hosts_again_after_a_restart` |
| [Other sole voters could start a second council](sole-voters.md) | fixed | `a_last_voter_that_is_not_the_founder_starts_no_second_council_from_an_old_disk` |
| [So could a founder whose organiser's folder was full](sole-voters.md#a-folder-that-cant-be-written) | fixed | `a_founder_that_could_write_no_note_starts_no_second_council` |
| [And one that died just as its swarm grew again](sole-voters.md#a-later-growth) | fixed | `a_founder_that_dies_just_as_its_council_grows_again_starts_no_second_one` |
| [It still can if the folder can't be written then](sole-voters.md#a-later-growth) | **tried and failed** | Waiting for it stopped a swarm whose organiser had put the drive away. `known_bug_a_founder_that_could_write_no_note_of_a_later_growth_starts_no_second_council` |
| [Clients of a second council took the true owners for impostors](clients-after-a-merge.md) | fixed | `clients_that_have_used_a_second_council_reach_the_true_owners_after_the_merge` |
| [A client left the first council, whose founder's clock had been ahead](clients-after-a-merge.md#a-client-left-the-first-council) | fixed | `a_client_stays_with_the_first_council_although_its_founders_clock_was_a_day_ahead` |
| [A review, a census or `--from-folders` took a second council's copies](second-councils-copies.md) | fixed | `a_blackout_while_two_councils_merge_adopts_nothing_of_the_second`, `a_census_during_a_split_takes_nothing_of_the_second_council`, `the_folders_of_a_second_council_are_told_from_the_first_ones` |
| [A census still did after restarts, a second order or a founder's lie](second-councils-copies.md#the-census-makes-the-merge) | fixed | `a_census_during_a_split_outlasts_restarts_and_a_second_order`, `a_founder_cannot_make_its_second_council_seem_too_old_for_a_census_to_pass_over` |
| [A founder whose organiser's folder has gone back too starts a second council](second-council.md) | **tried and failed** | Making it wait stopped every lone founder. `known_bug_a_founder_whose_organisers_folder_has_gone_back_too_starts_no_second_council` |
| [A second council that is old or twice as large doesn't give way](second-council.md) | **tried and failed** | The other rule abandoned the larger half's saves. `known_bug_a_second_council_that_has_grown_to_twice_the_first_merges_with_it` |
| [Nor does one whose founder's clock was far ahead](second-council.md) | **tried and failed** | The other rule made the true council give way. `known_bug_two_councils_merge_although_the_founders_clock_was_a_day_ahead` |
| [A last voter that meets only an outdated member starts a second council](sole-voters.md) | **tried and failed** | Waiting for more members stopped honest swarms, and still missed a case. `known_bug_a_last_voter_that_meets_only_an_outdated_member_starts_no_second_council` |
| [A client can follow the second council while two stay split](clients-after-a-merge.md#while-they-stay-split) | **tried and failed** | Fewer witnesses didn't mend it, since its versions can't fall. Refusing both halves was not built. `known_bug_a_client_follows_the_first_council_while_two_stay_split` |
| [A census that hears few of the first council takes the second's copies](second-councils-copies.md#the-census-makes-the-merge) | **tried and failed** | With fewer witnesses, two members outweighed a whole council. `known_bug_a_census_that_hears_few_of_the_first_council_takes_nothing_of_the_second` |
| [A census passed over true saves from before a split](second-councils-copies.md#a-true-save-is-disowned-too) | fixed | `a_census_finds_the_saves_from_before_a_split_that_only_one_member_of_the_first_council_stands_up_for` |
| [It still does if only the second council's newcomers hold them](second-councils-copies.md#a-true-save-is-disowned-too) | **impossible** | All that they know came from one member, who may lie. `known_bug_a_census_finds_the_saves_from_before_a_split_that_only_newcomers_to_the_second_council_hold` |
| [An invite from before the founding leads to either of two foundings](founded-twice.md) | **impossible** | It is the same for both, as long as `init` prints one. `known_bug_an_invite_from_before_the_founding_leads_to_one_swarm_only` |
| [A holder that returned to a grown swarm was never asked](holder-never-asked.md) | fixed | `a_waiting_part_goes_on_when_a_holder_returns_to_a_swarm_that_has_grown` |
| [An owner of over 134 MB stopped saving](large-owners.md) | fixed | `three_nodes_with_room_save_a_model_of_450_mb` |
| [`replace-key` from a backup destroyed the key](replace-key.md) | fixed | `a_backup_replaces_a_stolen_key_and_keeps_those_who_were_invited_since` |
| [The recovery key failed for a lost key or a forgotten passphrase](replace-key.md) | fixed | `a_key_that_is_lost_damaged_or_sealed_for_good_is_replaced` |
| [`replace-key` voided invites unasked](brief-members-issuer.md) | fixed | `a_backup_asks_before_it_voids_the_invites_of_members_that_are_off`, `the_issuer_of_a_member_that_stayed_for_a_moment_is_remembered` |
| [An order was lost to a replacement that was cut off or running](half-spread-replacement.md) | fixed | `an_order_stands_though_a_member_returns_with_a_replacement_that_was_cut_off` |
| [`passphrase` wrote the old key over the new](old-key-written-back.md) | fixed | `no_passphrase_is_set_and_no_invite_printed_while_the_key_is_being_replaced` |
| [A thief's issuers pushed absent ones out of members' lists](brief-members-issuer.md#a-thiefs-issuers-pushed-absent-ones-out) | fixed | For a member's first 128. `a_thiefs_issuers_push_no_absent_issuer_out` |
| [They still push out later ones](brief-members-issuer.md#a-thiefs-issuers-pushed-absent-ones-out) | **impossible** | No bounded list keeps them all. `known_bug_a_thiefs_issuers_push_out_none_that_came_after_many_others` |
| [Two overlapping exports published zeros](exports.md) | fixed | `an_export_publishes_no_drafts_but_its_own` |
| [A kill during the swap left nothing that loads](exports.md) | fixed | `a_swap_that_is_cut_off_after_any_step_leaves_the_old_export_or_the_new` |
| [The same without symbolic links](swap-without-links.md) | fixed | `without_links_a_swap_that_is_cut_off_leaves_the_old_export_or_the_new` |
| [Without links, `transformers` finds no model in mid-swap if the two configs differ](swap-without-links.md) | **impossible** | No one rename changes all that it reads. `known_bug_without_links_transformers_finds_a_model_all_through_a_swap_to_another_config` |
| [An export deleted the earlier one's files](exports.md) | fixed | `an_export_that_cant_get_the_held_out_text_keeps_the_earlier_ones` |
| [After a power cut an export had no header](export-without-a-header.md) | fixed | `an_export_is_whole_after_a_power_cut_before_its_first_sync` |
| [A resumed export kept old parts](exports.md) | fixed | `a_resumed_export_keeps_only_the_parts_that_are_still_the_last_saves` |
| [A load that spanned the swap mixed two exports](exports.md) | fixed | `test_an_export_that_is_replaced_between_two_of_its_files_is_refused`, `no_export_takes_the_place_of_one_with_another_tokenizer` |
| [`export --partial` kept a tokenizer that couldn't be its own](exports.md) | fixed | `a_partial_export_keeps_no_tokenizer_that_cannot_be_its_own` |
| [An earlier release's export doesn't notice that it is replaced](exports.md) | **impossible** | Its code is loaded before we can change it. `test_known_bug_an_older_exports_code_notices_that_it_is_replaced` |
| [An export of a swarm that trains never ends if every attempt is cut off](exports.md) | **impossible** | It can't both keep old parts and have the last saves. `known_bug_an_export_of_a_swarm_that_trains_ends_though_every_attempt_is_cut_off` |
| [A few wrong clocks expired every snapshot, and an id was retaken](snapshots-and-dates.md) | fixed | `four_wrong_clocks_of_twelve_change_no_snapshot` |
| [A snapshot that found no room was finished with later weights](snapshots-and-dates.md) | fixed | `a_snapshot_that_found_no_room_is_not_completed_with_weights_of_an_hour_later` |
| [Expiry dropped a part's last copies](snapshots-and-dates.md) | fixed | `a_swarm_that_was_off_for_two_weeks_keeps_the_last_copies_of_a_part` |
| [Parts were left out of snapshots after growth](snapshots-and-dates.md) | fixed | `a_snapshot_takes_the_parts_that_wait_for_room_after_the_swarm_has_grown` |
| [A wrong date at founding stopped all snapshots](snapshots-and-dates.md) | fixed | `snapshots_are_taken_once_the_first_nodes_calendar_has_been_put_right` |
| [The last snapshot lacked the last steps, or was never taken](snapshots-and-dates.md) | fixed | `the_last_snapshot_waits_for_the_last_steps_to_be_saved`, `the_last_snapshot_is_taken_after_sixteen_ordered_ones` |
| [Clocks that were wrong together expired snapshots](wrong-dates-together.md) | fixed | `no_snapshot_is_lost_while_every_calendar_is_a_year_ahead` |
| [They still date a snapshot falsely, and are believed after ten days](wrong-dates-together.md) | **impossible** | A jump can't be told from an outage. `known_bug_no_snapshot_is_lost_however_long_every_calendar_is_a_year_ahead` |
| [Nobody challenged snapshots' copies](wrong-dates-together.md#challenges) | fixed | `copies_for_a_snapshot_that_their_holder_only_claims_are_made_again` |
| [Weekly snapshots piled up](snapshots-pile-up.md) | fixed | `a_swarm_that_never_stops_keeps_no_snapshot_past_its_time` |
| [A swarm that is off at night lost its daily snapshots](nights.md) | fixed | `a_swarm_that_is_off_every_night_has_a_snapshot_of_each_day` |
| [`snapshots` shows a stand-in with an expiry that it outlasts](nights.md) | no bug | That is the earliest date at which it may go. |
| [Automatic snapshots took an ordered one's room](ordered-snapshot-without-room.md) | fixed | `expired_snapshots_make_room_for_an_ordered_one_amid_automatic_ones` |
| [Stale voters forgot a snapshot, and took its id again](forgotten-snapshot.md) | fixed | `a_snapshot_that_every_voter_has_forgotten_is_listed_and_gives_the_same_weights`, `an_id_that_every_disk_has_forgotten_is_not_taken_again` |
| [A stray copy was inherited into a forgotten snapshot](stray-copies.md) | fixed | `a_council_that_has_forgotten_a_snapshot_enters_no_stray_copy`, `a_member_does_not_leave_with_the_only_marked_copy_of_a_part` |
| [`leave` let the true copy go for such a stray](stray-copies.md) | fixed | `a_member_does_not_leave_with_the_only_true_copy_of_a_part_for_which_a_stray_was_inherited` |
| [The last snapshot is retaken if the last saves are forgotten with it](forgotten-snapshot.md#what-is-left) | **tried and failed** | Closing it left a run with none after a blackout. `known_bug_the_last_snapshot_keeps_its_weights_when_the_last_saves_are_forgotten_with_it` |
| [A forgotten id is retaken when its date comes twice](forgotten-snapshot.md#what-is-left) | **impossible** | Nothing within reach shows that it was ever due. `known_bug_a_forgotten_id_is_not_taken_again_when_its_date_comes_a_second_time` |
| [A forgotten order was retaken if it was heard of just before its date](outdated-order.md) | fixed | `a_forgotten_order_that_is_heard_of_just_before_its_date_is_not_taken_again` |
| [A stray copy of an earlier release can be inherited](stray-copies.md) | **impossible** | Its file is just like an entered one's. `known_bug_a_council_that_has_forgotten_a_snapshot_enters_no_stray_copy_of_an_earlier_release` |
| [`order snapshot` didn't notice that a recovery had ended it](outdated-order.md) | fixed | `a_snapshot_is_ordered_again_when_a_recovery_interrupts_it` |
| [A census went on from an older copy whose holder had heard of a later save](census-forgets.md) | fixed | `a_census_waits_for_a_save_of_which_the_holder_of_an_older_copy_has_heard` |
| [It still does if no running member has heard of the last save](census-forgets.md) | **tried and failed** | Waiting for a second holder also held up true saves, and two old disks defeat it. `known_bug_a_census_waits_for_a_save_of_which_no_running_member_has_heard` |
| [A council that is only cut off goes on saving after `order recover`](census-forgets.md) | **tried and failed** | The rule that stopped it also stopped five true survivors. `known_bug_a_council_that_is_cut_off_confirms_no_save_after_it_is_recovered`, `known_bug_a_council_that_is_cut_off_with_most_members_confirms_no_save_after_it_is_recovered` |
| [An organiser that was cut off alone lost saves by that order](recovered-alone.md) | fixed | `an_organiser_that_is_cut_off_and_recovers_the_council_loses_no_save` |
| [A recovered council forgot earlier losses](census-forgets.md) | fixed | `a_council_that_is_founded_anew_goes_on_warning_of_earlier_losses` |
| [It didn't believe the founder's import](import-after-recovery.md) | fixed | `a_council_that_is_recovered_on_its_founder_finds_the_import` |
| [A census waited for a false save, and then believed it](one-members-memory.md) | fixed | `a_false_memory_gains_no_witnesses_by_being_waited_for` |
| [`add-data` lost the tokenizer or earlier text, and blocked later additions](text.md) | fixed | `added_text_that_was_lost_with_the_organisers_disk_costs_neither_earlier_text_nor_later_nor_the_export`, `a_newcomer_keeps_the_text_that_was_added_before_while_the_last_addition_has_not_gone_out` |
| [`add-data` refused lost text, and other text of the same name and length](text-copies.md) | fixed | `added_text_whose_pieces_were_lost_before_they_spread_can_be_added_again`, `other_text_of_the_same_name_and_length_is_no_repeat` |
| [Text was called safe on four keys that shared one disk](text.md) | fixed | `nodes_that_share_a_machine_count_as_one_disk_and_those_beside_the_organiser_as_none` |
| [Containers with networks of their own counted as separate disks](text.md) | fixed | `containers_on_one_computer_are_that_computer`. Virtual machines still do. |
| [A large corpus was never called safe](text.md) | fixed | `an_organiser_whose_corpus_fills_twenty_caches_is_told_when_it_may_leave` |
| [A holder that lied about its text was believed](text-copies.md) | fixed | `a_holder_that_lies_about_its_pieces_does_not_make_it_safe_to_leave` |
| [A piece stayed at three copies, and a last copy was given up](text-copies.md) | fixed | `a_piece_whose_keepers_have_no_room_is_kept_by_members_that_are_further_from_it`, `the_last_holder_of_a_piece_does_not_count_on_those_that_have_just_died` |
| [False claims kept a piece from being copied](false-claims-of-text.md) | fixed | `volunteers_copy_the_pieces_that_only_liars_claim` |
| [One member's pleas stopped the copying](pleas.md) | fixed | `one_members_pleas_do_not_keep_volunteers_from_copying_the_text` |
| [Three holders show a piece to a leaver, and then won't send it](false-claims-of-text.md) | **impossible** | They can refuse after any check. `known_bug_holders_that_show_the_text_and_will_not_send_it_let_no_volunteer_go` |
| [A liar hid that a piece was lost](hidden-loss-of-text.md) | fixed | `a_liar_does_not_hide_that_the_text_is_lost`, `one_kept_excerpt_answers_few_questions_whatever_length_is_claimed`. One that keeps over half of the piece still can. |
| [Text whose first copies have not gone out dies with its machines](text.md) | no bug | Nobody is told that it is safe. `every_piece_is_synced_on_four_other_disks_at_the_moment_that_the_organiser_may_leave` |
| [A passing read error was taken for corruption](read-errors.md) | fixed | `files_that_fail_to_be_read_for_a_while_are_not_taken_for_corrupt` |
| [A node overwrote a user's files](read-errors.md) | fixed | `a_node_refuses_a_folder_in_which_it_would_overwrite_somebodys_files` |
| [A half-written file warned for good](half-written.md) | fixed | `a_bundle_that_a_power_cut_has_left_half_written_is_no_cause_for_a_warning` |
| [Repair waited behind ordinary saves, and `status` said nothing](slow-repair.md) | fixed | `on_a_slow_link_repair_goes_ahead_of_ordinary_saves`. The whole `loom` was not run again. |
| [Repair waited for a failover, or for a leader with a backlog](repair-without-an-owner.md) | fixed | `a_save_outlives_holders_that_die_one_at_a_time_while_no_heir_can_load_it`, `a_leader_with_a_backlog_has_saves_repaired_within_half_a_minute` |
| [Failover is still slow where three or more voters are starved](repair-without-an-owner.md#a-leader-with-a-backlog) | **tried and failed** | Always passing the lead on took 32 s where it takes 100, which is still late, and could send it round. `known_bug_saves_are_repaired_within_half_a_minute_though_four_voters_have_a_backlog` |
| [Experts changed owner 300 times after two crashes](../the-whole-loom.md) | **not reached** | Seen once, and not traced. |
| [Disks filled up with dropped copies](full-of-dropped-copies.md) | fixed | `saving_goes_on_after_a_rollback_on_disks_with_room_for_twice_what_they_must_keep` |
| [Nothing is saved if the needed copies fill every disk](full-of-dropped-copies.md) | **impossible** | A save is synced before the last may go. `status` says so. `known_bug_saving_goes_on_when_the_needed_copies_fill_every_disk` |

## Wrong answers

| bug | end | its test, or why |
| --- | --- | --- |
| [The export got worse in a calm run](large-experts.md) | fixed | `honest_experts_never_grow_past_the_trainers_filter`, and `scripts/long-run.py` |
| [An expert that was outside the filter stayed there, or only in the export](large-experts.md#one-that-is-outside-the-filter-all-the-same) | fixed | `an_expert_that_is_far_outside_the_filter_comes_back`, `trainers_see_what_is_exported_though_training_stopped_with_an_expert_outside_their_filter` |
| [Until a trainer has checked a large expert, its scores differ from the export's](large-experts.md#one-that-is-outside-the-filter-all-the-same) | **tried and failed** | Using it unchecked let a liar's noise in. `known_bug_an_export_is_what_trainers_see_before_they_have_checked_a_large_expert` |
| [That fix let in a host that answered only its first rows truly](large-experts.md#one-that-is-outside-the-filter-all-the-same) | fixed | `an_owner_that_answers_only_its_first_rows_truly_is_not_borne_out`, `a_large_expert_is_left_out_again_when_it_has_long_gone_unchecked` |
| [And one true answer excused noise of any size](large-experts.md#one-that-is-outside-the-filter-all-the-same) | fixed | `one_true_answer_excuses_no_noise_that_is_far_larger` |
| [The export routed differently from the trainers](export-routing.md) | fixed | `the_saved_model_routes_as_it_was_trained_when_two_hosts_are_slow` |
| [Trainers drop slow hosts' answers, and the export uses those experts](slow-hosts-experts.md) | **tried and failed** | Waiting for most answers was not enough. Waiting for all passed the test, at a third of the speed, but hardly helped on real processes. `known_bug_the_export_uses_slow_hosts_experts_no_more_than_training_did` |
| [With few rows for each expert, all biases rose to their limit](biases-at-their-limit.md) | fixed | `biases_stay_far_from_their_limit_when_there_are_many_more_experts_than_rows` |
| [Scoring the held-out text moved the model](score-moved-biases.md) | fixed | `a_score_leaves_the_model_as_it_is` |
| [A client saw a version fall after a download](versions-fall.md) | fixed | `a_client_that_has_downloaded_the_heirs_save_is_not_answered_by_the_deposed_owner` |
| [Downloads and `saved` fell below each other](versions-fall.md) | fixed | `a_download_that_a_newer_save_overtakes_is_not_shown`, `a_reader_is_shown_no_save_below_one_that_it_has_seen_though_the_whole_council_names_it` |
| [A deposed owner took gradients from a client that had seen its heir](versions-fall.md) | fixed | `a_client_that_has_seen_the_heir_gives_the_deposed_owner_no_gradient` |
| [A download was of a checkpoint that was never confirmed](unconfirmed-downloads.md) | fixed | `no_download_is_of_an_unconfirmed_checkpoint_from_before_an_epoch_that_has_served` |
| [A gradient that counted no rows was applied late](late-gradients.md) | fixed | `a_gradient_reaches_the_weights_in_the_step_that_takes_it_or_never` |
| [A push's remainder outlived any number of versions](late-gradients.md) | fixed | `a_push_is_as_stale_as_the_oldest_gradient_that_it_carries` |
| [`RemoteMoE.backward` gave a wrong gradient](python-gradients.md) | fixed | `test_the_first_of_many_large_batches_gets_its_whole_gradient` |
| [An export that spanned a rollback mixed both models](exports.md) | fixed | `an_export_that_spans_a_rollback_has_none_of_what_was_thrown_away` |
| [Orders were lost through a node that was stale or alone](lost-orders.md) | fixed | `an_order_that_only_a_node_out_of_touch_has_taken_is_no_success`, `a_ban_outlasts_a_replacement_of_the_key_through_a_node_that_missed_it` |
| [And with a clock set back, or past 4,096 issuers](lost-orders.md) | fixed | `an_order_that_members_confirm_is_obeyed_though_the_clock_has_gone_back`, `a_new_key_takes_over_every_ban_and_issuer_or_none` |
| [An order that came while the disks were full was lost](councils-that-need-an-order.md#a-rollback-whose-order-is-lost) | fixed | `an_order_that_came_while_the_disks_were_full_outlasts_a_later_blackout` |
| [Held-out text was trained on](held-out-trained-on.md) | fixed | `held_out_text_is_left_out_of_every_source_that_repeats_it` |
| [The head's bias sank for ever](sinking-bias.md) | fixed | `the_heads_bias_does_not_sink_as_a_whole` |
| [Balancing failed with unequal layers](export-routing.md) | fixed | `hot_experts_stay_balanced_when_layers_have_unequal_numbers_of_experts` |
| [The count of tokens was wrong while experts waited for room](count-of-tokens.md) | fixed | `experts_that_wait_for_room_are_not_in_the_count_of_tokens` |
| [A crash took hours off the curve](count-of-tokens.md) | fixed | `a_crash_late_in_a_long_run_takes_no_old_points_off_the_curve` |
| [A finished run trained again after a blackout](count-of-tokens.md) | fixed | `the_count_falls_only_once_every_expert_has_been_heard_of`. That this was the cause is our reading; the failure was never traced. |
| [In an open run, three keys make a point of the curve](count-of-tokens.md) | **impossible** | Keys are free. `known_bug_one_persons_keys_make_no_point_on_an_open_runs_curve` |
| [An owner that has had most experts in turn inflates the count](count-of-tokens.md) | **tried and failed** | Remembering which experts had leapt helped no later trainer, and a slower liar passed. A rollback undoes it. `known_bug_an_owner_that_has_had_most_experts_in_turn_does_not_inflate_the_count` |
| [A lookup was called complete with 11 of 19 writers](partial-lookup.md) | fixed | `a_server_calls_a_listing_complete_only_once_writers_have_come_to_it_for_that_key` |
| [A lying server hid a host](partial-lookup.md#a-server-that-lies) | fixed | `a_server_that_calls_a_partial_listing_complete_keeps_no_host_out_of_a_lookup`, `a_lying_server_hides_no_host_while_the_keys_other_servers_are_overdue` |
| [The only member that a newcomer knows hides a host](partial-lookup.md#a-server-that-lies) | **impossible** | A lone founder says just the same. `known_bug_the_only_member_that_a_newcomer_knows_hides_no_host_from_it` |
| [So can one person who is all three servers, in an open run](partial-lookup.md#a-server-that-lies) | **impossible** | Nothing tells the keys from three members. `known_bug_one_persons_three_keys_hide_no_host_in_an_open_run` |
| [Lookups passed over silent servers, and left live hosts out](lookups-past-silent-servers.md) | fixed | `a_client_that_was_cut_off_is_told_of_every_live_host_or_of_nothing`, `a_newcomer_is_told_of_servers_that_have_just_fallen_silent` |
| [Lookups left out paused hosts, and often timed out](lookups-left-out-live-hosts.md) | fixed | `a_lookup_leaves_out_no_host_that_is_paused_for_a_moment` |
| [`export --from-folders` passed off a snapshot's copy as the last save](read-errors.md) | fixed | `stopped_nodes_do_not_pass_off_a_snapshot_as_the_last_save_of_a_part_in_census` |
| [The exported tokenizer added `<s>`, and couldn't pad](python-gradients.md) | fixed | `test_a_tokenizer_that_adds_tokens_is_exported_as_the_model_knows_it` |
| [A look under `no_grad` stopped the experts from learning](python-gradients.md) | fixed | `test_looking_at_the_experts_without_gradients_does_not_cut_the_graph` |
| [The Python example's loss jumped about](example-loss.md) | fixed | `test_the_example_learns_and_is_short` |
| [Rows of odd widths were not rotated](odd-widths.md) | fixed | `rotated_rows_are_as_near_as_their_bits_allow_whatever_their_outliers_and_their_errors_cancel` |
| [An import's rate starts at its highest](../starting-from-an-export.md#left-as-it-is) | no bug | It is the new run's own schedule, which can warm up. `the_rate_warms_up_holds_and_decays` |
| [Something once sent rows in a paused run](../balancing.md#after-a-pause) | **not reached** | It could not be repeated, and was never traced. |
| [A node that rested first forgot its limits and invite](starting-and-resting.md) | fixed | `a_node_that_rests_before_it_joins_remembers_its_invite_and_its_limits` |
| [A clock that was set back cleared the month's count](starting-and-resting.md) | fixed | `a_clock_that_is_set_back_past_a_billing_day_and_then_right_keeps_the_count` |
| [So did one that jumped ahead](clock-ahead.md) | fixed | `a_clock_that_jumps_past_a_billing_day_and_is_set_right_keeps_the_count` |
| [While it is ahead, the node spends a fresh month's shares](clock-ahead.md) | **tried and failed** | Taking the count along starved a computer that had been off. Its peers' date miscounted at each start. Keeping that on disk was not built. `known_bug_a_clock_that_is_a_month_ahead_gives_no_fresh_cap` |
| [A node near its cap stopped without handing over](handover-at-a-cap.md) | fixed | `no_handover_is_cut_short_by_a_small_cap` |
| [A node sent a little more than its upload limit](upload-limit.md) | fixed | `a_node_with_more_to_send_passes_its_upload_limit_in_no_fifteen_seconds` |

## Members who lie

| bug | end | its test, or why |
| --- | --- | --- |
| [One member put a part beyond a rollback](beyond-a-rollback.md) | fixed | `a_voter_can_put_no_part_beyond_a_rollback`, `an_owner_without_a_vote_can_put_no_part_beyond_a_recovery_and_a_rollback` |
| [A leader forged snapshots, past or future](forged-snapshots.md) | fixed | `a_voter_cannot_forge_the_next_automatic_snapshot`, `a_voter_cannot_forge_a_snapshot_that_seems_to_be_from_yesterday` |
| [`export --snapshot` and `order rollback` believed the leader alone](forged-snapshots.md) | fixed | `a_leader_cannot_pass_off_its_own_weights_as_a_snapshot_that_an_honest_leader_took` |
| [A leader outlasted its ban in eleven more ways](a-leaders-last-acts.md) | fixed | `a_leader_cannot_have_an_honest_owner_vouch_for_a_rollback_that_was_never_ordered`, and the rest of `hostile/last_acts.rs` |
| [A leader that took no snapshots had the last complete one dropped](neglected-snapshots.md) | fixed | `a_leader_that_takes_no_snapshots_cannot_have_another_council_drop_the_last_complete_one`, `a_snapshot_is_taken_although_its_leader_neglects_it` |
| [The leader of a swarm of three signs alone when a member leaves](a-leaders-last-acts.md) | **tried and failed** | Refusing that stopped the two at any restart. `known_bug_the_leader_of_a_swarm_of_three_does_not_come_to_sign_alone_when_a_member_leaves` |
| [A leader makes its chain too long to send](neglected-snapshots.md#a-chain-that-is-too-long) | **tried and failed** | A stricter limit stalled honest councils. `known_bug_a_leader_cannot_make_the_chain_too_long_to_send_in_two_months` |
| [A leader spoils a snapshot by declaring a doubt](neglected-snapshots.md#the-holes-themselves) | **not reached** | The last complete one stays. `known_bug_a_leader_cannot_spoil_a_snapshot_by_declaring_a_doubt` |
| [A leader made no new copies of a snapshot](unrepaired-snapshots.md) | fixed | `a_snapshot_is_repaired_although_its_leader_neglects_that` |
| [In a large swarm a leader hides one lost part of a snapshot from `snapshots`](neglected-snapshots.md) | tried, and not kept | Asking every holder works with 500 members. With 4,000, which was not run, it would take minutes. `known_bug_a_leader_cannot_hide_one_lost_part_of_a_snapshot_in_a_large_swarm` |
| [A leader had every copy of a shard deleted](dropped-for-no-save.md) | fixed | `a_leader_cannot_have_every_copy_of_a_shard_deleted` |
| [A leader used up the room for snapshots](forged-snapshots.md) | fixed | `a_voter_that_leads_for_a_moment_cannot_use_up_the_room_for_snapshots_for_good` |
| [A leader turned a rollback into random weights](beyond-a-rollback.md) | fixed | `a_leader_cannot_turn_a_rollback_into_a_return_to_the_initial_weights` |
| [A reader stayed with a deposed liar](reader-stays-with-a-liar.md) | fixed | `a_reader_that_has_met_a_lying_leader_finds_its_successor` |
| [A false count of rows stopped every heir from saving](what-an-heir-inherits.md) | fixed | `an_owners_false_count_of_rows_does_not_keep_its_heirs_from_saving` |
| [A false step made an heir's version fall](what-an-heir-inherits.md) | fixed | `an_owners_false_step_does_not_make_its_heirs_versions_fall` |
| [One client made a node allocate gigabytes](memory-budget.md) | fixed | `a_holder_reads_few_files_at_once_for_anyone_and_still_serves_others`, `a_long_list_of_empty_offers_is_not_decoded` |
| [One member stopped every save with stalled uploads](memory-budget.md) | fixed | `one_members_stalled_uploads_stop_no_save_and_no_call`, `many_small_stalled_uploads_stop_nothing_in_an_open_run` |
| [Waiting handlers and QUIC's buffers escaped the budget](waiting-handlers.md) | fixed | `many_keys_calls_that_wait_in_their_handlers_leave_memory_for_others`, `replies_that_are_never_acknowledged_are_not_kept_without_limit` |
| [Callers or holders that lost what they were sent took a node's uplink](lossy-callers.md) | fixed | `callers_that_lose_most_of_their_replies_leave_the_uplink_to_others`, `holders_that_lose_most_of_their_saves_leave_the_uplink_to_others` |
| [In an open run, over 500 addresses fill one kind of handler](waiting-handlers.md#many-keys-in-an-open-run) | **impossible** | They look like as many members. `known_bug_one_person_with_many_addresses_leaves_room_in_a_handler` |
| [In an open run, false keys fill a council's list](holder-never-asked.md) | **impossible** | A bounded list must choose among claims that it can't tell apart. `known_bug_a_holder_is_enrolled_however_many_false_keys_claim_copies` |
| [One trainer's flood made the others count for nothing, or hid a reversed gradient](floods.md) | fixed | `one_trainer_of_twelve_cannot_outweigh_the_rest_by_a_flood_of_tiny_gradients`, `no_flood_of_gradients_that_agree_hides_a_reversed_one` |
| [One member's timestamps put every host to sleep](false-sleep.md) | fixed | `one_members_timestamps_put_no_host_to_sleep` |
| [One member hides the fifth sleep in five minutes](false-sleep.md#two-liars-and-an-open-run) | **tried and failed** | Three liars could then keep interrupting a node. `known_bug_one_member_hides_none_of_many_sleeps` |
| [In an open run, many addresses hide a sleep](false-sleep.md#two-liars-and-an-open-run) | **impossible** | The two sides differ in nothing that the node can see. `known_bug_one_person_with_many_addresses_hides_no_sleep` |
| [An impostor hid an expert by saying `Busy`](busy-impostor.md) | fixed | `an_impostor_that_says_it_is_busy_hides_no_expert`, `a_crowd_of_impostors_hides_no_expert_in_an_open_run` |
| [One member kept a dead host listed, and so did a client that had slept](dead-hosts-listed.md) | fixed | `a_crashed_host_is_gone_from_lookups_in_thirty_seconds_whatever_one_member_says`, `a_client_whose_clocks_stood_still_lists_no_host_that_died_meanwhile` |
| [One member hid a live host, or filled the store of records](one-members-records.md) | fixed | `a_record_from_a_hosts_last_life_hides_none_of_its_experts`, `one_members_pure_clients_keep_no_hosts_records_out` |
| [A node sent 2,500 times what it received to any address](reflection.md) | fixed | `a_node_sends_an_address_that_has_never_answered_little_more_than_it_was_sent` |
| [A relay wrote into its own loopback or LAN](reflection.md) | fixed | `a_relay_sends_nothing_to_its_own_loopback_or_lan` |
| [A mirror's redirects reached the volunteer's machine, and its failures escaped the cap](reflection.md) | fixed | `a_mirror_redirects_to_itself_but_to_no_other_service_on_this_machine`, `a_file_that_is_too_long_counts_against_the_monthly_limit` |
| [Replies could be turned on another member, or on a forged address](reflection.md#a-forged-address) | fixed | `replies_cannot_be_turned_on_another_node_of_the_run`, `a_forged_address_is_sent_little_more_than_was_sent_in_its_name` |
| [Each new connection can turn 16 KB on a forged address](reflection.md#what-is-left) | **not reached** | `known_bug_new_connections_earn_nothing_to_turn_on_a_forged_address` |
| [A contact can name any address, which is then dialled for 10 s](reflection.md#what-is-left) | **not reached** | A probe would cost every first call a round trip. `known_bug_an_address_that_a_contact_names_is_sent_little_more_than_the_contact` |
| [Other users of a computer read a key and deleted a node](other-users.md) | fixed | `other_users_get_neither_a_members_key_nor_the_pages_token` |
| [An invite that is given as an argument is public for an instant](other-users.md) | **impossible** | The system lists it before the program runs. `known_bug_an_invite_that_is_given_as_an_argument_is_never_public` |
| [A thief's text survived the key's replacement](replace-key.md) | fixed | `a_new_key_undoes_a_thiefs_text_and_bans` |
| [A replaced key can still give a newcomer a false run file](replace-key.md#a-newcomer-that-joins-through-the-thief) | **tried and failed** | No rule can mend it for an old invite. A hash in the founding's id shut older runs out, or was too short. A new form of invite was not built. `known_bug_a_replaced_key_gives_no_newcomer_a_false_run_file` |
| [It can also sign a rival first council](replace-key.md#a-rival-first-council) | **tried and failed** | Refusing the old key refused the true council too. A new form of order was not built. `known_bug_a_replaced_key_founds_no_rival_first_council` |
| [The recovery key can't be replaced](../../docs/reference/defences.md#what-is-not) | **not reached** |  |
| [A connected client never learned of a later ban](late-bans.md) | fixed | `a_client_that_connected_before_a_ban_refuses_the_banned_key` |
| [One member had honest members named for a week](framed-members.md) | fixed | `trainers_that_a_shards_owner_has_framed_are_not_left_named_once_it_is_banned`, `one_trainer_cannot_have_an_honest_owner_named_for_false_saves` |
| [A shard's owner stalled training or framed trainers, and newcomers believed any lender](shard-owners.md) | fixed | `a_shards_owner_that_answers_no_pulls_is_relieved_of_its_shards`, `trainers_that_a_shards_owner_has_framed_find_it_out` |
| [An owner sends false weights that stay near its save](shard-owners.md#framing-without-a-jump) | **tried and failed** | The comparison catches only far ones, since honest shards move as much. `known_bug_a_newcomer_doubts_a_shard_of_which_a_seventh_is_false` |
| [Or any, while no save can be had](shard-owners.md#while-nothing-is-saved) | **tried and failed** | Doubting them stopped honest shards. `known_bug_an_owner_cannot_turn_a_shard_round_slowly_while_no_save_can_be_had` |
| [A newcomer trains on a false save](shard-owners.md#when-it-is-the-save-that-lies) | **tried and failed** | It can't tell which is false, and taking neither kept it from training. `known_bug_a_newcomer_does_not_train_on_a_false_save` |
| [A long swing of an expert had its honest owner accused](shard-owners.md#framing-through-an-expert) | fixed | `a_swing_through_all_six_looks_gets_no_owner_accused` |
| [A lying owner serves other weights than its version names](blind-judges.md) | **impossible** | The hash is the owner's word too. `known_bug_a_lying_owner_cannot_serve_other_weights_than_its_version_names` |
| [A leader that recorded no saves was never accused](ignored-saves.md) | fixed | `a_leader_that_records_no_saves_is_accused_though_it_keeps_ending_epochs` |
| [A leader that gave out no parts, or ignored complaints, led until it was banned](neglected-parts.md) | fixed | `a_leader_that_gives_out_no_parts_is_replaced` |
| [It still does if no voter has room, or if it has used up the notices](neglected-parts.md) | **not reached** | Nothing is lost. `known_bug_a_leader_that_gives_out_no_parts_is_replaced_though_no_voter_has_room`, `known_bug_a_leader_that_gives_out_no_parts_is_barred_though_it_has_used_up_the_notices` |
| [A leader never ends a review](neglected-parts.md) | **not reached** | Nothing is lost. `known_bug_a_leader_that_never_ends_a_review_is_replaced` |
| [An owner that saved nothing more kept its parts](unsaving-owner.md) | fixed | `an_owner_that_saves_nothing_more_loses_its_parts` |
| [One that pretends its work is held back still does](unsaving-owner.md) | **tried and failed** | Taking such parts dropped honest work. `known_bug_an_owner_that_pretends_its_work_is_held_back_loses_its_part` |
| [Crude noise was saved after an election, or in a part's first seconds](claims-of-time.md) | fixed | `a_new_leader_believes_no_more_training_time_than_has_passed`, `noise_is_refused_in_a_parts_first_seconds_whatever_age_it_claims` |
| [And after a minute of unsaved training](crude-noise.md) | fixed | `noise_is_refused_after_a_minute_of_training_that_could_not_be_saved` |
| [A leader checks nobody's receipts for its own parts, and so can save noise](claims-of-time.md#where-no-leader-checks-the-claim) | **tried and failed** | Asking its holders didn't stop a false claim of time. `known_bug_a_leader_cannot_save_its_own_part_without_receipts` |
| [A census goes on from a copy that holders took on a false claim of time](claims-of-time.md#where-no-leader-checks-the-claim) | **tried and failed** | Holders that bounded the claim never took honest work that had been held back. `known_bug_a_census_takes_no_copy_for_which_its_owner_claimed_years_of_training` |
| [One person could hold two of a council's keys by default](other-users.md#personal-invites-are-the-default) | fixed | `a_run_needs_personal_invites_unless_it_is_opened_or_at_a_private_address` |
| [Two replicas together can erase a council's parts](two-replicas.md) | **impossible** | While two signatures speak for a council. More were not tried. `known_bug_two_replicas_together_cannot_erase_a_councils_parts` |
| [An owner with a holder can pass any save](../../docs/reference/defences.md#what-is-not) | **not reached** | The design is for one liar. |
| [Pure clients filled lists, queues, tickets and relays, and had losses reported](pure-clients.md) | fixed | `a_members_pure_clients_take_no_place_on_a_councils_list`, `a_crowd_of_readers_keeps_nobody_from_a_leader`, `a_pure_client_cannot_have_a_loss_reported_after_a_recovery` |
| [A member has a false loss reported after a recovery](pure-clients.md) | **tried and failed** | Wanting a second witness hid true losses, and so did wanting the owner's signature. `known_bug_a_member_cannot_have_a_loss_reported_after_a_recovery` |
| [A banned key stopped a relay's clients](banned-keys-and-relays.md) | fixed | `a_banned_key_cannot_take_all_that_a_relay_passes_on` |
| [Any peer kept a small council from electing, with a huge revision](councils-that-never-elect.md) | fixed | `a_newcomers_made_up_revision_does_not_keep_a_small_council_from_electing` |
| [A host that lies only in backward calls is not named](needs-recomputing.md#a-host-that-lies-only-in-backward-calls) | **tried and failed** | A check without the weights caught a plain reversal, and not a slightly altered one. Recomputing was not built. `known_bug_an_input_gradient_that_its_host_has_reversed_is_not_used` |
| [A lie about room starts a run early](../gathering.md#not-done) | **not reached** | `known_bug_a_member_that_overstates_its_room_starts_no_run` |
| [The Python client screens no answers](needs-recomputing.md#a-host-that-lies-only-in-backward-calls) | **not reached** | The known issues have it with the lying owner. |
| [A patient owner spoils its parts](needs-recomputing.md) | **tried and failed** | Tighter bounds only slowed it, and held honest work back. Only recomputing would tell, which was not built. `known_bug_a_patient_owner_cannot_spoil_the_saved_model`. A ban and a rollback undo it: `an_owner_that_creeps_away_from_what_it_serves_is_named_and_a_ban_and_a_rollback_undo_it` |
| [One of only two trainers reverses its gradients](needs-recomputing.md) | **tried and failed** | The rule that we tried named both. `known_bug_one_of_only_two_trainers_that_reverses_its_gradients_is_named`. A ban and a rollback undo it: `a_ban_and_a_rollback_undo_what_one_of_only_two_trainers_has_done` |

## Stalls, crashes and deadlines

| bug | end | its test, or why |
| --- | --- | --- |
| [Members that left and came back were locked out](skipped-certificates.md) | fixed | `a_small_swarm_goes_on_after_its_members_have_left_and_come_back` |
| [Clients of a large run could refuse honest owners](skipped-certificates.md) | fixed | `a_client_accepts_an_old_owner_after_two_long_lived_signers_have_certified_a_new_council` |
| [A council removed a live voter and kept the dead](council-removes-its-majority.md) | fixed | `five_of_nine_voters_go_on_when_one_of_them_is_named_a_suspect` |
| [It shrank from nine to eight](council-removes-its-majority.md) | fixed | `five_of_nine_voters_go_on_although_one_of_them_was_cut_off_when_the_other_four_died` |
| [Deaths during a change strand it](council-removes-its-majority.md) | no bug | `three_voters_may_die_at_any_moment_while_a_fourth_is_removed` |
| [An import stalled when a snapshot fell due](import-and-snapshot.md) | fixed | `an_import_gets_out_though_an_hourly_snapshot_falls_due` |
| [After a rollback, parts that waited for room could never be exported](rollback-without-room.md) | fixed | `parts_that_wait_for_room_can_be_read_after_a_rollback` |
| [After `order recover`, a part stayed dead with no warning](dead-part-after-recovery.md) | fixed | `a_part_whose_holders_were_cut_off_with_the_old_council_goes_on_when_they_return` |
| [A lone voter that restarted while it added a learner never campaigned](councils-that-never-elect.md) | fixed | `a_lone_voter_that_restarts_while_it_adds_a_learner_resumes` |
| [A suspect with the longest log stopped its council](councils-that-never-elect.md) | fixed | `five_of_nine_voters_go_on_when_their_leader_is_named_a_suspect` |
| [So did 128 uncommitted entries](councils-that-never-elect.md) | fixed | `a_council_starts_after_a_blackout_however_many_entries_were_uncommitted` |
| [Every part waited after a founder was lost as the only voter](census-forgets.md) | fixed | `one_order_revives_a_run_whose_founder_was_lost_as_the_only_voter_before_anything_was_saved`, `a_founder_that_loses_its_disk_as_the_only_voter_goes_on_with_no_order` |
| [A full list of members kept holders out](holder-never-asked.md) | fixed | `a_full_list_of_members_keeps_no_holder_out` |
| [A full disk counted as a voter's restart](full-disk-restart.md) | fixed | `five_of_nine_voters_go_on_saving_after_their_disks_have_been_full` |
| [Under short-lived leaders no dead owner was replaced](short-lived-leaders.md) | fixed | `the_parts_of_dead_leaders_get_new_owners_while_one_leader_dies_after_another`, `a_dead_members_parts_get_new_owners_though_no_leader_lasts_for_ten_seconds` |
| [A new leader's `status` said that more members must join](new-leaders-false-shortage.md) | fixed | `a_new_leader_that_has_yet_to_hear_its_members_does_not_say_that_more_must_join` |
| [So did a council's last voter](new-leaders-false-shortage.md) | fixed | `the_last_of_five_voters_says_who_must_return_and_not_that_more_must_join` |
| [A council whose only voter is lost needs an order](councils-that-need-an-order.md#those-that-stay) | **impossible** | That voter may only be cut off. `known_bug_a_council_goes_on_when_its_only_voter_is_lost` |
| [So does one with four voters destroyed and a fifth restarted](census-forgets.md) | **impossible** | It can't be told from a partition with one old disk. `known_bug_saving_goes_on_when_four_voters_are_destroyed_and_a_fifth_restarts` |
| [And one of under seven that lacks a voter after a blackout](councils-that-need-an-order.md#those-that-stay) | **tried and failed** | A smaller quorum gave two leaders in the model. `known_bug_five_voters_can_spare_one_after_a_blackout` |
| [And one whose new leaders keep dying within 6 s](councils-that-need-an-order.md#those-that-stay) | **tried and failed** | Six variants were tried. `known_bug_a_council_outlives_leaders_that_die_five_seconds_apart` |
| [Owners wait if every copy of a rollback's order is lost](councils-that-need-an-order.md#a-rollback-whose-order-is-lost) | **tried and failed** | Starting without it undid confirmed saves. `known_bug_owners_go_on_when_every_copy_of_a_rollbacks_order_is_lost` |
| [Followers stood against a leader that had stopped leading](neglected-parts.md) | fixed | `nobody_gives_notice_to_a_leader_that_has_stopped_leading` |
| [A node died on a full disk, or couldn't start on one](starting-and-resting.md) | fixed | `a_node_goes_on_when_its_log_cant_be_written`, `a_node_starts_on_a_full_disk` |
| [A founder exited if its key was in use or gone, and a failed founding kept the key](starting-and-resting.md) | fixed | `a_founder_waits_for_its_key_and_later_goes_on_without_it`, `a_key_whose_founding_failed_founds_from_another_folder` |
| [A killed `init` couldn't be repeated](cut-off-init.md) | fixed | `an_init_that_was_killed_at_its_very_end_can_be_repeated_but_a_run_without_its_key_is_left_alone` |
| [A node in the background that crashed stayed down](background-crash.md) | fixed | `a_node_in_the_background_comes_back_from_a_crash_but_not_from_leaving` |
| [A forked Python child hung](python-gradients.md) | fixed | `test_a_forked_child_is_told_to_connect_again_and_leaves_its_parent_connected` |
| [One tokenizer asked for 8 GB](starting-and-resting.md) | fixed | `an_enormous_id_is_refused_before_room_is_made_for_it` |
| [Calls were late when their node was suddenly starved](sudden-starvation.md) | fixed | `a_message_for_many_small_experts_makes_no_call_of_their_starved_host_late`, `a_node_that_is_suddenly_starved_behind_many_running_tasks_begins_early_to_give_up_its_calls` |
| [A call is late if its thread is stopped for over 0.4 s](sudden-starvation.md) | **impossible** | No program can answer while it doesn't run. `known_bug_a_call_is_in_time_though_its_thread_is_stopped_for_half_a_second` |
| [One run of `home` had 2,551 late calls](../second-round-benchmarks.md) | **not reached** | It was of earlier code, and was never traced. |
| [One huge Python call made others late](python-gradients.md) | fixed | `test_a_call_too_large_for_a_message_is_refused_before_it_is_sent` |
| [The pacer's and `RemoteMoE`'s waits came before the deadline](waits-before-the-deadline.md) | fixed | `a_trainers_wait_in_the_pacer_is_within_the_deadline`, `a_batchs_wait_for_its_link_is_within_the_deadline` |
| [A large round loses a call or two on long, lossy paths](waits-before-the-deadline.md#the-large-rounds-lost-calls) | **tried and failed** | Wider gaps took up to three times as long, and still lost some. `known_bug_a_large_round_loses_no_call_on_lossy_paths` |
| [A node behind a router took itself for open](unreachable-hosts.md) | fixed | `a_newcomer_reaches_a_host_whose_first_dial_back_slipped_through_its_router` |
| [With some routers it did so for good](address-filters.md) | fixed | `a_host_whose_router_filters_by_address_alone_stops_counting_as_open_until_that_changes` |
| [Three members or addresses close a new open node](address-filters.md#three-keys-in-an-open-run) | **impossible** | It gets the very packets that it would behind a router. `known_bug_one_person_with_many_addresses_closes_no_open_node` |
| [Relays went deaf, or a host had moved](unreachable-hosts.md) | fixed | `a_newcomer_reaches_a_host_whose_relays_can_send_but_not_hear`, `a_peer_that_was_last_heard_at_a_new_address_is_dialled_there` |
| [The sides of a partition never merged](partition-never-merges.md) | fixed | `two_sides_that_have_both_restarted_in_a_partition_merge_when_it_heals` |
| [A running node never looked its invite's name up again](unreachable-hosts.md) | fixed | `volunteers_behind_routers_follow_the_only_open_member_to_its_new_address` |
| [Without a name, nobody finds the only known member that has moved](unreachable-hosts.md) | **impossible** | Neither end can learn the other's address. `known_bug_volunteers_behind_routers_follow_the_only_open_member_without_a_host_name` |
| [A newcomer's only address has changed](unreachable-hosts.md) | **impossible** | No packet can pass between it and the swarm. `known_bug_a_newcomer_joins_though_the_only_address_in_its_invite_has_changed` |
| [Joins were late through a flooded downlink, or to a capped uplink](late-joins-and-floods.md) | fixed | `a_newcomer_joins_through_and_reaches_an_owner_whose_downlink_is_flooded`, `a_newcomer_reaches_an_owner_whose_capped_uplink_is_full` |
| [Three joins were late in a rollback](late-joins-and-floods.md#joins-in-a-rollback) | **not reached** | It could not be repeated. `newcomers_reach_their_experts_all_through_a_rollback` passes. |
| [A member whose ban was lifted handed it to newcomers](late-joins-and-floods.md#a-member-that-is-admitted-again) | fixed | `a_member_that_has_just_been_admitted_again_gives_a_newcomer_no_old_bans`, `a_member_that_was_down_when_a_ban_was_lifted_keeps_no_newcomer_from_an_expert` |
| [A node never noticed that its uplink had collapsed](late-joins-and-floods.md#an-uplink-that-collapses) | fixed | `newcomers_reach_an_owner_whose_uplink_has_collapsed` |
| [Joins are still late just after such a collapse](late-joins-and-floods.md#an-uplink-that-collapses) | **tried and failed** | That fix needs some seconds. `known_bug_newcomers_reach_an_owner_just_as_its_uplink_collapses` |
| [Lossy callers pass for a collapse if nobody else is heard](late-joins-and-floods.md#an-uplink-that-collapses) | **impossible** | The node sees just what a collapse would show. `known_bug_dialled_callers_do_not_lower_the_uplink_of_a_node_that_hears_nobody_else` |
| [Joins to a starved owner are late](late-joins-and-floods.md#a-starved-owner) | **tried and failed** | It now hands over, but only after 30 s. `known_bug_a_newcomer_reaches_the_expert_of_an_owner_with_a_thousandth_of_a_core` |
| [So are joins through a starved node](late-joins-and-floods.md#a-starved-owner) | **impossible** | A newcomer knows no other. `known_bug_a_newcomer_joins_through_a_node_with_a_ten_thousandth_of_a_core` |
| [A client on 2 Mbps reaches few of thousands of experts at once](late-joins-and-floods.md#still-open-a-downlink-of-2-mbps) | **tried and failed** | Six variants were tried. `known_bug_a_client_on_two_mbps_reaches_most_experts_when_it_calls_them_all_at_once` |
| [Nobody serves an expert whose review lasts longer than the others'](owners-stop-in-a-review.md) | **tried and failed** | Serving on let a deposed owner answer, so it was undone. `known_bug_an_owner_serves_on_while_its_expert_is_in_review_though_other_parts_have_gone_on`, `known_bug_an_owner_that_its_council_has_forgotten_serves_on_while_its_expert_is_in_review` |
| [A reader on a slow link blamed the council](slow-reader-blames-the-council.md) | fixed | `a_reader_whose_link_is_too_slow_is_told_so_and_not_that_the_holders_are_away` |
| [An owner didn't notice that callers refused its certificate](refused-certificate.md) | fixed | `an_owner_whose_certificate_is_refused_gets_another` |
| [Memory rose by 16% under churn](memory-under-churn.md) | no bug | In 72 minutes the live heaps rose by 4 MB at most. The rest was the allocator's. |
| [Two small maps were never pruned](memory-under-churn.md) | fixed | `hosts_that_were_last_seen_overloaded_are_forgotten`, `a_leader_keeps_nothing_of_members_that_came_and_went` |

## The checks themselves

| check | end | what is there |
| --- | --- | --- |
| [Tests no longer train on the project's own text, and timed ones have their own cores](blind-judges.md) | done |  |
| [Nine stories that failed on other seeds](stories-on-other-seeds.md) | done | Each has a cause, though two of those are by reading. |
| [Two tests could choose the same port](ports-of-tests.md) | done | No test forces that race. |
| [The judges' blind spots](blind-judges.md#what-the-judges-still-missed) | done | Each new rule has a planted violation. |
| [The checker took an unconfirmed heir for a running owner](unconfirmed-heir.md) | done | `an_heir_is_no_running_owner_until_its_council_has_confirmed_it` |
| [The simulator took two known issues for new failures](stranded-seeds.md) | done | Both seeds pass, and the order ends their stalls. `a_change_that_faults_have_stranded_gets_the_organisers_order_only_if_it_was_sound` |
| [Seeds never drew one of the attacks](stranded-seeds.md#seeds-never-drew-no_pulls) | done | `they_draw_every_attack` |
| [The judge of joins didn't know that an expert waited for room](joins-to-waiting-experts.md) | done | `the_record_names_the_experts_that_wait_for_room` |
| [Seeds draw what was never drawn](blind-judges.md) | done | `they_draw_every_attack`, `they_draw_what_ordinary_use_brings` |
| [The councils' three fuzzers are in the tree](skipped-certificates.md) | done | `stories/wandering.rs` |
| [2,000 new seeds on the final code](../long-checks.md#the-last-seeds) | **not reached** | About 580 were run just before the last four fixes, and 880 on earlier code. |
| [A reader got no list of snapshots after a recovery](reader-after-a-recovery.md) | fixed | `a_reader_lists_the_snapshots_after_a_recovery_on_the_leader_that_it_knew` |
| [Learners piled up while a sole voter waited for its note](learners-pile-up.md) | fixed | `a_council_grows_after_a_crowd_has_come_while_the_organisers_folder_was_full` |
| [A large expert is left out for a few more checks after a quiet answer](large-experts.md) | **not reached** | No other rule was tried. `known_bug_an_export_is_what_trainers_see_after_they_have_checked_only_a_quiet_answer` |
| [Two seeds' exports differ from a trainer's score, and one seed's part stays unsaved for 85 s](../long-checks.md#the-last-seeds) | **not reached** | No cause was found, and there is no test. |
| [Snapshots pass their half of the disk by a few kilobytes](../strict-check-runs.md) | **not reached** | There is no test. |
| [Eleven loosened tests](loosened-tests.md) | done | Five were restored, and six confirmed by a second reader. [Later changes](../tests-that-changed.md) were read too. |
| [Every promise checked from outside](../../check/PROMISES.md) | done | Its table has each result, and the commit. |
| [Every scenario and drill on the final code](../long-checks.md) | **not reached** | All 50 drills passed. `modest` and `deep` were not run, and `thousand` was void. That entry has each one's commit. |
| [The long run with two slow hosts](slow-hosts-experts.md) | done | It **failed**: after 40 million tokens the export was 0.05 bits worse than the trainers' score, where 0.03 is allowed. That bug is open. |
| [`home` and `full-size` timed on the final code](../cost-of-the-fixes.md) | done | Both were shortened, and the program lacked the last few small fixes. |
| [Two older fixes that were made by reading are replayed](../a-day-of-churn.md) | **not reached** | An expert that was never saved again, and [a council of `loom` that never started](../the-whole-loom.md#the-first-launch-failed). |
| [Windows itself, macOS, Docker, systemd, real routers, and training on a graphics card](../../docs/guides/volunteers.md#what-has-been-tried) | **not reached** | Never run. |
