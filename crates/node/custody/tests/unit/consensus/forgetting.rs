//! Voters whose disks go back in time.

use std::cell::RefCell;

use super::Council;
use crate::consensus::message::MessageBody;
use crate::consensus::{PersistentState, RaftMessage, RaftNode};

#[test]
fn nothing_decided_is_undone_and_the_council_heals_while_a_majority_stays_sure() {
    let mut decided = 0;
    for seed in 0..300 {
        println!("seed {seed}");
        let mut council = Council::of(4 + (seed % 6) as u8, seed);
        council.storm(20_000, true);

        council.sides.fill(true);
        council.calm(200);
        let leader = council.leader(0..council.voters.len());
        council.voters[leader.unwrap()].raft.propose(&[u32::MAX]);
        council.calm(12);
        for voter in &council.voters {
            assert!(voter.raft.is_sure());
            assert_eq!(voter.raft.state().unwrap().1.0.last(), Some(&u32::MAX));
        }
        decided += council.decided.len();
    }
    assert!(decided > 300 * 20, "the storms must leave room for decisions, but there were {decided}");
}

#[test]
fn nothing_decided_is_undone_however_many_voters_forget() {
    let mut stopped = 0;
    for seed in 0..300 {
        let mut council = Council::of(3 + (seed % 7) as u8, seed);
        council.storm(20_000, false);
        council.sides.fill(true);
        council.calm(200);
        stopped += usize::from(!council.has_sure_majority_without(None));
    }
    assert!(stopped > 30, "the storms must take most voters' memory often, but did so {stopped} times");
}

#[test]
fn a_deposed_leader_cannot_commit_with_a_voter_that_has_forgotten_the_election() {
    let mut council = Council::of(5, 0);
    council.sides = vec![false, false, true, true, true];
    council.pass(80, |place| place >= 2, |_| true);
    let new_leader = council.leader(2..5).unwrap();
    council.voters[new_leader].raft.propose(&[1]);
    council.pass(8, |place| place >= 2, |_| true);

    // With this one, the old leader has three of five again.
    let forgetful = if new_leader == 2 { 3 } else { 2 };
    council.restart_stale(forgetful);
    council.sides[forgetful] = false;
    council.voters[0].raft.propose(&[2]);
    council.pass(12, |place| place == 0, |_| true);
    assert_eq!(council.leader(0..2), Some(0));
    assert_eq!(council.decided, [1]);
    assert!(!council.voters[forgetful].raft.is_sure());
}

/// No more than two are forgetful at once, but the old leader hears from three.
#[test]
fn a_deposed_leader_cannot_add_up_voters_that_forgot_at_different_times() {
    let mut council = Council::of(5, 0);
    council.sides = vec![false, false, true, true, true];
    council.pass(80, |place| place >= 2, |_| true);
    let new_leader = council.leader(2..5).unwrap();
    council.voters[new_leader].raft.propose(&[1]);
    council.pass(8, |place| place >= 2, |_| true);

    let first = if new_leader == 2 { 3 } else { 2 };
    council.restart_stale(first);
    council.sides[first] = false;
    council.voters[0].raft.propose(&[2]);
    council.pass(12, |place| place == 0, |_| true);

    // The old leader sleeps while the first catches up.
    council.sides = vec![false, true, true, true, true];
    council.pass(40, |place| place > 0, |_| true);
    assert!(council.voters[first].raft.is_sure());

    for place in (2..5).filter(|&place| place != first) {
        council.restart_stale(place);
        council.sides[place] = false;
    }
    council.voters[0].raft.publish_commit();
    council.pass(12, |_| false, |_| true);
    assert_eq!(council.leader(0..1), Some(0));
    council.pass(12, |place| place == 0, |_| true);
    assert_eq!(council.decided, [1]);
}

#[test]
fn a_leader_that_has_forgotten_its_term_does_not_win_it_again() {
    let mut council = Council::of(5, 0);
    council.voters[0].raft.transfer_leadership(2);
    council.pass(2, |_| false, |message| !matches!(message.body, MessageBody::AppendEntries { .. }));
    let term = council.voters[1].raft.term_elected().unwrap();

    council.restart_stale(1);
    for _ in 0..200 {
        council.pass(1, |place| place == 1, |_| true);
        assert_ne!(council.voters[1].raft.term_elected(), Some(term));
    }
    council.calm(100);
    let leader = council.leader(0..5).unwrap();
    assert!(council.voters[leader].raft.established_term() > Some(term) && council.voters[1].raft.is_sure());
}

/// No message is repeated here. Two rounds of pre-votes and one of votes are only late.
#[test]
fn votes_for_a_candidates_earlier_life_do_not_elect_it_with_a_stale_log() {
    let mut council = Council::of(5, 0);
    council.voters[0].raft.propose(&[1]);
    council.calm(8);
    let late = RefCell::new(Vec::new());
    let only_requests = |message: &RaftMessage| {
        if message.to == 2 && matches!(message.body, MessageBody::RequestVoteResponse { granted: true, .. }) {
            late.borrow_mut().push(message.clone());
        }
        message.from == 2 && message.to != 1
    };
    council.pass(100, |place| place > 0, only_requests);
    let first_round: Vec<_> = late.borrow_mut().drain(..3).collect();
    first_round.into_iter().for_each(|vote| council.deliver(vote, true));
    council.pass(1, |_| false, only_requests);
    let late = late.take();
    assert!(late.len() >= 6 && late.iter().filter(|vote| vote.is_vote()).count() == 3);

    council.restart_stale(1);
    council.pass(40, |place| place == 1, |_| false);
    late.into_iter().for_each(|vote| council.deliver(vote, true));
    assert_eq!(council.voters[1].raft.term_elected(), None, "it lacks a committed entry");
}

/// Only its witnesses can restart it then.
#[test]
fn a_council_elects_nobody_once_half_of_its_voters_have_restarted() {
    for restarted in [0..3, 2..5, 0..5] {
        let mut council = Council::of(5, 0);
        for place in restarted {
            council.voters[place].old_file = council.voters[place].file.clone();
            council.restart_stale(place);
        }
        council.calm(24);
        for _ in 0..400 {
            council.calm(1);
            assert_eq!(council.leader(0..5), None);
        }
    }
}

/// The second voter sleeps as it sends its requests for votes. Two voters grant them with empty disks and catch up, an entry
/// is committed, and the other two grant them with old disks. Returns whether the sleeper is elected without the entry.
fn is_elected_by_four_that_forgot(council: &mut Council) -> bool {
    let requests = RefCell::new(Vec::new());
    council.voters[0].raft.transfer_leadership(2);
    let hold_back = |message: &RaftMessage| {
        let is_request = matches!(message.body, MessageBody::RequestVote { .. });
        requests.borrow_mut().extend(is_request.then(|| message.clone()));
        !is_request && requests.borrow().is_empty()
    };
    council.pass(2, |_| false, hold_back);
    let request =
        |place: usize| requests.borrow().iter().find(|one| one.to == place as u64 + 1).cloned().unwrap();
    council.sides[1] = false;
    for place in [2, 3] {
        let voter = &mut council.voters[place];
        voter.raft = RaftNode::new(PersistentState::blank(0, place as u64 + 1), 7);
        (voter.file, voter.unpersisted) = (Vec::new(), Vec::new());
        council.voters[place].raft.receive(request(place));
        council.sync(place);
        let votes: Vec<_> =
            council.in_flight.extract_if(.., |message| message.to == 2 && message.is_vote()).collect();
        votes.into_iter().for_each(|vote| council.voters[1].raft.receive(vote));
        council.voters[place].raft = RaftNode::new(PersistentState::blank(0, place as u64 + 1), 8);
        council.pass(40, |place| place != 1, |_| true);
        assert!(council.voters[place].raft.is_sure());
    }
    council.voters[0].raft.propose(&[1]);
    council.pass(8, |place| place != 1, |_| true);
    assert_eq!(council.decided, [1]);

    council.sides = vec![false, false, true, true, false];
    for place in [0, 4] {
        council.restart_stale(place);
        council.deliver(request(place), true);
    }
    council.pass(2, |_| false, |message| matches!(message.body, MessageBody::RequestVoteResponse { .. }));
    council.voters[1].raft.term_elected().is_some()
}

/// Only the candidate's own vote is sure.
#[test]
fn a_council_loses_no_entry_when_four_disks_forget_within_one_election() {
    let mut council = Council::of(5, 0);
    assert!(!is_elected_by_four_that_forgot(&mut council));
    council.sides.fill(true);
    council.calm(300);
    for voter in &council.voters {
        assert_eq!(voter.raft.state().unwrap().1.0, [1]);
    }
}
