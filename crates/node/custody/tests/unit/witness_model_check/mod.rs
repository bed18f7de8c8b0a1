//! An exhaustive check that no restart passes over a confirmed state, on the product's own lists, quorums and records.
//!
//! Within an era the log is taken to be one line, which is what Raft gives among voters that have not forgotten. It leaves out
//! Raft itself, and progress. `forks.rs` has the logs that a liar can make, and `beyond.rs` has vetoes, latecomers and one key in two places.

mod beyond;
mod forks;
mod model;
mod rules;

use model::Violation::{BeginsAnEraTwice, LosesAConfirmedState};
use model::{Bounds, search};
use rules::Without;

/// Members are numbered from 0. The first `listed` are the first witnesses, and the first `unreliable` agree to everything.
fn bounds(members: usize, listed: u8, unreliable: u8, eras: &'static [u32], entries: u8) -> Bounds {
    Bounds {
        members,
        first: (1 << listed) - 1,
        unreliable: (1 << unreliable) - 1,
        eras,
        entries,
        given_up: None,
    }
}

/// A search that never got as far as a restart would show nothing.
#[track_caller]
fn assert_is_safe(bounds: Bounds) {
    for without in [None, Some(Without::MarksInOffers)] {
        let coverage = search(bounds, without).unwrap();
        println!("{bounds:?}: {coverage:?}");
        assert!(coverage.restarted > 0 && (bounds.entries == 0 || coverage.with_a_new_list > 0));
    }
}

#[test]
fn three_witnesses_with_one_unreliable_lose_nothing_in_up_to_three_restarts() {
    assert_is_safe(bounds(3, 3, 1, &[0, 1, 2], 2));
    assert_is_safe(bounds(3, 3, 1, &[0, 1, 2, 3], 1));
}

#[test]
fn four_to_seven_witnesses_with_two_unreliable_lose_nothing() {
    assert_is_safe(bounds(4, 4, 2, &[0, 1, 2], 1));
    assert_is_safe(bounds(5, 5, 2, &[0, 1, 2], 1));
    assert_is_safe(bounds(6, 6, 2, &[0, 1], 1));
    assert_is_safe(bounds(7, 7, 2, &[0, 1, 2], 0));
}

#[test]
fn a_list_that_changes_up_to_twice_around_a_restart_loses_nothing() {
    assert_is_safe(bounds(3, 2, 1, &[0, 1], 4));
    assert_is_safe(bounds(4, 2, 0, &[0, 1], 2));
    assert_is_safe(bounds(4, 3, 1, &[0, 1], 3));
    assert_is_safe(bounds(5, 5, 2, &[0, 1], 2));
}

#[test]
fn of_two_candidates_for_one_era_at_most_one_begins_it() {
    assert_is_safe(bounds(3, 3, 1, &[0, 1, 1], 2));
    assert_is_safe(bounds(7, 7, 2, &[0, 1, 1], 0));
}

/// The council is given up while it works, and then either half restarts, by itself or on the order to recover.
#[test]
fn after_a_give_up_each_half_keeps_its_own_saves_and_only_the_organiser_can_choose_between_them() {
    for eras in [&[0, 100, 101], &[0, 100, 200]] {
        let bounds = Bounds { given_up: Some(1), ..bounds(4, 3, 1, eras, 1) };
        assert_is_safe(bounds);
        assert_eq!(search(bounds, Some(Without::TheOrganisersChoice)).err(), Some(LosesAConfirmedState));
        assert_eq!(search(bounds, Some(Without::ComparingMarks)).err(), Some(LosesAConfirmedState));
    }
}

/// With the rule, a test above finds the same bounds safe, or wider ones.
#[test]
fn each_rule_is_needed() {
    let (three, growing) = (bounds(3, 3, 1, &[0, 1], 1), bounds(4, 2, 0, &[0, 1], 2));
    for (rule, bounds, violation) in [
        (Without::Confirmation, three, LosesAConfirmedState),
        (Without::SpareWitnesses, three, LosesAConfirmedState),
        (Without::ComparingMarks, three, LosesAConfirmedState),
        (Without::KeepingPromises, three, LosesAConfirmedState),
        (Without::OneOfferAnEra, bounds(3, 3, 1, &[0, 1, 1], 0), BeginsAnEraTwice),
        (Without::JointConsensus, growing, LosesAConfirmedState),
        (Without::WaitingForEachStep, growing, LosesAConfirmedState),
        (Without::TwoWitnesses, bounds(3, 2, 1, &[0, 1], 3), LosesAConfirmedState),
        (Without::TheBound, bounds(5, 5, 3, &[0, 1], 1), LosesAConfirmedState),
    ] {
        assert_eq!(search(bounds, Some(rule)).err(), Some(violation), "without {rule:?}");
    }
}
