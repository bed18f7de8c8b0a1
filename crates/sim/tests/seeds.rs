//! A share of the seeds that `lab sim` runs by the thousand, and every seed that ever failed.
//!
//! A seed fixes its swarm and its faults for good. Its exact interleaving changes with the code, so a bug
//! that needs precise timing also gets a story in `races`.

use hivemesh_sim::Trial;

fn pass(seeds: impl IntoIterator<Item = u64>) {
    let run = |seed| {
        let outcome = Trial::drawn(seed).run();
        assert!(outcome.passed(), "seed {seed} failed:\n{outcome}");
    };
    std::thread::scope(|scope| seeds.into_iter().for_each(|seed| drop(scope.spawn(move || run(seed)))));
}

#[test]
fn a_seed_replays_exactly() {
    let [first, again, other] = [7, 7, 8].map(|seed| Trial::drawn(seed).run().digest());
    assert_eq!(first, again);
    assert_ne!(first, other);
}

#[test]
fn running_owners_answer_while_their_council_has_no_leader() {
    pass([0, 2, 39, 42, 55]);
}

#[test]
fn newcomers_reach_a_part_that_is_being_handed_over() {
    pass([50, 105, 206, 239]);
}

#[test]
fn a_council_with_blank_voters_gets_a_leader_that_can_commit() {
    pass([12, 32, 46, 61, 212, 259, 279, 292]);
}

#[test]
fn a_council_is_not_ruined_by_a_deaf_leader_or_by_shrinking() {
    pass([209, 1761]);
}

#[test]
fn a_council_stays_large_enough_to_start_without_one_voter() {
    pass([4295, 6160, 7030, 13448]);
}

#[test]
fn newcomers_get_past_dead_keepers_and_a_lapsed_lease() {
    pass([288, 715, 1329, 1388, 1513, 1893, 1937]);
}

#[test]
fn the_organiser_revives_a_council_that_voters_left_during_a_blackout() {
    pass([1477, 1793]);
}

#[test]
fn a_deposed_owner_is_not_expected_to_answer() {
    pass([714]);
}

#[test]
fn a_newcomer_reaches_an_owner_whose_relay_sleeps() {
    pass([1591]);
}

#[test]
fn an_idle_council_remembers_its_last_change_of_roster_through_a_blackout() {
    pass([3056]);
}

#[test]
fn an_owner_that_slept_through_its_own_start_never_serves() {
    pass([4569]);
}

#[test]
fn a_newcomer_wastes_no_call_on_an_earlier_owner() {
    pass([1411, 1723]);
}

#[test]
fn an_expert_that_comes_to_an_empty_host_still_steps() {
    pass([8399, 8649, 8799, 8849, 8949]);
}

#[test]
fn a_newcomer_reaches_an_owner_whose_relay_dies_in_their_handshake() {
    pass([6453]);
}

#[test]
fn a_newcomer_reaches_an_owner_that_has_just_moved() {
    pass([6881, 7512, 10450]);
}

#[test]
fn a_crowd_that_comes_during_a_blackout_gets_in() {
    pass([7451, 20984]);
}

#[test]
fn an_heir_that_slept_and_finds_no_leader_is_not_yet_an_owner() {
    pass([11370]);
}

#[test]
fn an_heir_that_was_cut_off_does_not_begin_after_its_successor_has_saved() {
    pass([14601]);
}

#[test]
fn a_garbled_address_book_does_not_make_a_node_think_itself_reachable() {
    pass([14137]);
}

#[test]
fn an_owner_that_sleeps_just_after_its_start_serves_on_as_a_caretaker() {
    pass([30462]);
}

#[test]
fn a_part_whose_heir_dies_with_the_council_is_still_answered_for() {
    pass([32987]);
}

#[test]
fn a_swarm_that_has_lost_every_trainer_still_keeps_its_trunk() {
    pass([33634]);
}

#[test]
fn a_node_with_a_corrupt_disk_and_a_dead_invite_gets_in_through_those_who_call_it() {
    pass([40987]);
}

#[test]
fn voters_that_leave_just_after_a_blackout_wait_to_be_replaced() {
    pass([120464]);
}

#[test]
fn a_council_does_not_invite_and_drop_one_member_for_ever() {
    pass([121834]);
}
