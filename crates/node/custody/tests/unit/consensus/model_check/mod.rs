//! Every state that a small council can reach while its voters forget. Each safeguard is also taken out in turn,
//! which shows that it is needed and that the check can fail.

mod model;

use stateright::{Checker, HasDiscoveries, Model};

use model::{Bounds, COMPLETE, Forgetting, ONE_LEADER, Safeguard};

const FIVE: Bounds = Bounds { voters: 5, elections: 2, entries: 1, restarts: 1, coarse: false };

fn check(bounds: Bounds, without: Option<Safeguard>) -> impl Checker<Forgetting> {
    let checker = Forgetting::new(bounds, without).checker().finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.spawn_bfs().join();
    println!("{bounds:?} without {without:?}: {} states", checker.unique_state_count());
    checker
}

fn assert_safe(bounds: Bounds) {
    check(bounds, None).assert_properties();
}

#[test]
fn five_voters_are_safe_through_two_elections_and_a_restart() {
    assert_safe(FIVE);
}

#[test]
fn four_voters_are_safe_through_two_elections_and_two_restarts() {
    assert_safe(Bounds { voters: 4, restarts: 2, ..FIVE });
}

#[test]
fn five_voters_are_safe_when_a_third_forgets_after_the_first_has_caught_up() {
    assert_safe(Bounds { elections: 1, entries: 2, restarts: 3, coarse: true, ..FIVE });
}

#[test]
fn three_voters_are_safe_when_each_may_forget_and_one_twice() {
    assert_safe(Bounds { voters: 3, entries: 3, restarts: 4, coarse: true, ..FIVE });
}

#[test]
fn without_the_quorum_rule_a_committed_entry_is_lost() {
    check(FIVE, Some(Safeguard::QuorumRule)).assert_any_discovery(COMPLETE);
}

#[test]
fn without_probation_a_committed_entry_is_lost() {
    check(FIVE, Some(Safeguard::Probation)).assert_any_discovery(COMPLETE);
}

#[test]
fn if_votes_do_not_name_the_candidates_life_a_committed_entry_is_lost() {
    check(FIVE, Some(Safeguard::VoteNamesLife)).assert_any_discovery(COMPLETE);
}

#[test]
fn if_a_vote_may_be_repeated_a_term_has_two_leaders() {
    check(FIVE, Some(Safeguard::OneVoteATerm)).assert_any_discovery(ONE_LEADER);
}
