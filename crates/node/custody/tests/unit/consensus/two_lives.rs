//! One key on two computers: the first sleeps with all that it remembers, while the second takes its place.

use rand::Rng as _;

use super::{Council, Voter};
use crate::consensus::{PersistentState, RaftNode};

impl Council {
    /// Starts the replica on another computer, and returns the life that sleeps meanwhile.
    fn move_house(&mut self, place: usize) -> Voter {
        let raft = RaftNode::new(PersistentState::blank(0, place as u64 + 1), self.rng.random());
        let other = Voter { raft, file: vec![], old_file: vec![], unpersisted: vec![] };
        std::mem::replace(&mut self.voters[place], other)
    }

    fn propose_everywhere(&mut self) {
        (0..).zip(&mut self.voters).for_each(|(number, voter)| _ = voter.raft.propose(&[number]));
    }
}

/// The other six split evenly, and each side has one of the seventh's lives.
#[test]
fn a_life_that_another_has_replaced_makes_no_majority() {
    for (near, far) in [(0..3, 3..6), (3..6, 0..3)] {
        let mut council = Council::of(7, 0);
        let sleeper = council.move_house(6);
        council.calm(40);
        assert!(council.voters[6].raft.is_sure());

        council.sides = (0..7).map(|place| far.contains(&place)).collect();
        council.pass(100, |place| !far.contains(&place), |_| true);
        council.propose_everywhere();
        council.pass(8, |place| !far.contains(&place), |_| true);
        let decided = council.decided.clone();
        assert_eq!(decided.len(), 1);

        council.voters[6] = sleeper;
        council.sides = (0..7).map(|place| near.contains(&place)).collect();
        for _ in 0..50 {
            council.propose_everywhere();
            council.pass(4, |place| !near.contains(&place), |_| true);
        }
        assert_eq!(council.decided, decided);

        council.sides.fill(true);
        council.calm(200);
        assert!(council.voters.iter().all(|voter| voter.raft.is_sure()));
        assert_eq!(council.voters[6].raft.state().unwrap().1.0, council.decided);
    }
}

#[test]
fn nothing_decided_is_undone_when_two_computers_take_turns_with_one_key() {
    let mut decided = 0;
    for seed in 0..200 {
        println!("seed {seed}");
        let mut council = Council::of(3 + 2 * (seed % 2) as u8, seed);
        let place = council.rng.random_range(0..3);
        let mut sleeper = council.move_house(place);
        for _ in 0..12 {
            council.storm(2500, true);
            std::mem::swap(&mut council.voters[place], &mut sleeper);
            council.sides = council.sides.iter().map(|_| council.rng.random_ratio(2, 3)).collect();
        }
        decided += council.decided.len();
    }
    assert!(decided > 200 * 10, "the storms must leave room for decisions, but there were {decided}");
}
