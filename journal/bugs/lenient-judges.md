# The judges excused too much, and blamed the wrong things

**Found by** a reading of the project's records. Each test here had been expected to fail.

| how it showed | the fix | the test |
| --- | --- | --- |
| A stall failed no lab run and no stand-in. | It fails both. | `a_stall_fails_a_stand_in` |
| A late join was excused if its owner's link or processor was slowed. | It breaks promise 5. The simulator names the known issue. | `an_owners_slow_link_or_processor_excuses_no_late_join` |
| The judge of rows passed on one good half minute. | It counts over all the time that it watches. | `the_judge_of_rows_fails_a_host_that_drops_over_a_quarter_while_it_watches` |
| `give-up` excused the loss of any part of its council. | It excuses none while a holder is well and has the save. | `a_give_up_excuses_no_loss_of_a_save_whose_holders_all_run` |
| During a power cut, parts with no running holder were scored at their initial weights. | Such a score is left off the curve, unless it is the last. | `a_power_cut_puts_no_false_point_on_the_curve_of_the_saved_loss` |
| An election at the judge's one last look failed a seed with a patient liar. | It looks for as long as a swarm has to heal. | `a_swarm_with_spoilt_experts_is_not_failed_for_an_election_at_the_last_look` |
| A stall was reported while routers kept the last members apart. | While no open member runs, the simulator records those behind a symmetric NAT as having no route. | `no_stall_is_reported_while_routers_keep_the_last_members_apart` |
| The simulator gave `give-up --all` through the liar. | It chooses a member that has never been hostile. | `the_organiser_gives_no_council_to_a_liar` |

**A changed test.** `an_order_excuses_one_loss_of_the_parts_that_it_names` had `give-up` excuse a loss while all holders ran, which is the fourth bug. Its holders are now down.

**Cost.** Full-size runs now exit with 1 for as long as their saves take over 85 s.

**A wrecked export** passed, with a note, after any excused loss. The swarm now trains on for 180 s, and the seed fails if its export is still wrecked (`a_lost_save_excuses_no_export_that_stays_wrecked`).

**Three tests had been given an organiser's order,** and nothing then showed that the cases beside them need none. Each keeps its order, since the design asks for it, and has such a neighbour again.

| needs an order | because | needs none |
| --- | --- | --- |
| A founder crashes before any witness has signed. | Its disk could be an old copy. The test now also asserts that it waits then, and only then. | `a_lone_voter_that_crashes_just_as_its_first_witness_has_signed_needs_no_order` |
| A part's files vanish under running holders. | Their disks may only be away. | `a_part_that_loses_every_copy_says_so_and_goes_on_at_a_higher_version`, whose holders restart without them |
| Two of three witnesses forget. | They may have confirmed a save that the third never saw. | `one_of_three_witnesses_forgets_and_the_council_needs_no_order` |

**Still open.** Stalls are not judged while a voter is hostile.
