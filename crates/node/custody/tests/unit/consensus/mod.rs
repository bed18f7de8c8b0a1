//! Replicas under an adversary that delays, drops and repeats messages, and turns disks back.

mod forgetting;
mod garbage;
mod lying_leader;
mod model_check;
mod two_lives;

use hivemesh_ids::PeerId;
use hivemesh_world::Rng;
use rand::{Rng as _, SeedableRng};
use serde::{Deserialize, Serialize};

use super::*;

/// Remembers every command.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct CommandList(Vec<u32>);

impl StateMachine for CommandList {
    type Command = u32;
    type Effect = ();

    /// There are no witnesses here, so whatever is applied is confirmed.
    type Basis = ();

    fn is_confirmed((): &()) -> bool {
        true
    }

    fn apply(&mut self, command: u32, _: &mut Vec<()>) {
        self.0.push(command);
    }
}

struct Voter {
    raft: RaftNode<CommandList>,
    file: Vec<u8>,
    old_file: Vec<u8>,
    unpersisted: Vec<DiskWrite>,
}

/// Replica `n` is `voters[n - 1]`.
struct Council {
    voters: Vec<Voter>,
    in_flight: Vec<RaftMessage>,
    /// Messages cross only between voters on the same side.
    sides: Vec<bool>,
    /// The longest scroll that anyone has applied.
    decided: Vec<u32>,
    rng: Rng,
}

impl Council {
    fn of(size: u8, seed: u64) -> Self {
        let persistent_state = |replica| match replica {
            1 => PersistentState::founding(0, PeerId([1; 32]), CommandList::default()),
            _ => PersistentState::blank(0, replica),
        };
        let voter = |replica| Voter {
            raft: RaftNode::new(persistent_state(replica), 0),
            file: vec![],
            old_file: vec![],
            unpersisted: vec![],
        };
        let (voters, sides) = ((1..=size.into()).map(voter).collect(), vec![true; size.into()]);
        let mut council =
            Self { voters, in_flight: Vec::new(), sides, decided: Vec::new(), rng: Rng::seed_from_u64(seed) };
        council.voters[0].raft.note_remembered();
        council.calm(4);
        let add_learners = (2..=size).map(|replica| PeerId([replica; 32])).collect();
        council.voters[0].raft.propose_conf_change(&ConfChange { add_learners, ..ConfChange::default() });
        council.calm(20);
        council.voters[0].raft.propose_conf_change(&ConfChange {
            promote: (2..=size.into()).collect(),
            ..ConfChange::default()
        });
        council.calm(20);
        council.voters.iter_mut().for_each(|voter| voter.old_file = voter.file.clone());
        assert!(council.voters.iter().all(|voter| voter.raft.is_sure()));
        council
    }

    /// Takes a voter's output, and checks that it agrees with all that was ever decided.
    fn collect(&mut self, place: usize) {
        let voter = &mut self.voters[place];
        let output = voter.raft.take_output();
        voter.unpersisted.extend(output.writes);
        if let Some((at, state)) = voter.raft.applied() {
            voter.raft.confirm(at, Base { state: state.clone(), basis: () });
        }
        self.in_flight.extend(output.messages);
        if let Some((_, CommandList(commands_applied))) = voter.raft.state() {
            assert!(
                commands_applied.iter().zip(&self.decided).all(|(a, b)| a == b),
                "two voters decided differently"
            );
            self.decided.extend(commands_applied.iter().skip(self.decided.len()));
        }
    }

    fn sync(&mut self, place: usize) {
        self.collect(place);
        let voter = &mut self.voters[place];
        for write in std::mem::take(&mut voter.unpersisted) {
            match write {
                DiskWrite::Replace(bytes) => voter.file = bytes.into(),
                DiskWrite::Append(bytes) => voter.file.extend(bytes),
            }
            voter.raft.on_persisted();
        }
        self.collect(place);
    }

    fn deliver(&mut self, message: RaftMessage, spared: bool) {
        let (from, to) = (message.from as usize - 1, message.to as usize - 1);
        let arrives = spared && self.sides[from] == self.sides[to];
        self.voters[from].raft.report_delivery(message.to, message.is_snapshot(), arrives);
        if arrives {
            self.voters[to].raft.receive(message);
        }
        self.collect(to);
    }

    fn calm(&mut self, ticks: usize) {
        self.pass(ticks, |_| true, |_| true);
    }

    /// Time passes only for the places that are `awake`, and only the `spared` messages arrive.
    fn pass(&mut self, ticks: usize, awake: impl Fn(usize) -> bool, spared: impl Fn(&RaftMessage) -> bool) {
        for _ in 0..ticks {
            (0..self.voters.len())
                .filter(|&place| awake(place))
                .for_each(|place| self.voters[place].raft.tick());
            for _ in 0..3 {
                (0..self.voters.len()).for_each(|place| self.sync(place));
                for message in std::mem::take(&mut self.in_flight) {
                    let spared = spared(&message);
                    self.deliver(message, spared);
                }
            }
        }
    }

    fn leader(&self, among: std::ops::Range<usize>) -> Option<usize> {
        among.into_iter().find(|&place| self.voters[place].raft.established_term().is_some())
    }

    fn restart_stale(&mut self, place: usize) {
        let voter = &mut self.voters[place];
        voter.raft = RaftNode::new(PersistentState::read(&voter.old_file).unwrap(), self.rng.random());
        voter.unpersisted.clear();
    }

    fn restart(&mut self, place: usize) {
        let voter = &mut self.voters[place];
        voter.file = if self.rng.random_ratio(1, 3) { Vec::new() } else { voter.old_file.clone() };
        let persistent_state =
            PersistentState::read(&voter.file).unwrap_or(PersistentState::blank(0, place as u64 + 1));
        (voter.raft, voter.unpersisted) = (RaftNode::new(persistent_state, self.rng.random()), Vec::new());
    }

    fn has_sure_majority_without(&self, place: Option<usize>) -> bool {
        let sure =
            (0..self.voters.len()).filter(|&other| Some(other) != place && self.voters[other].raft.is_sure());
        2 * sure.count() > self.voters.len()
    }

    /// Unless it `spares_a_majority`, any number of voters may have forgotten at once.
    fn storm(&mut self, steps: u32, spares_a_majority: bool) {
        for step in 0..steps {
            let place = self.rng.random_range(0..self.voters.len());
            match self.rng.random_range(0..2000) {
                0..3 if spares_a_majority && !self.has_sure_majority_without(Some(place)) => {}
                0..3 => self.restart(place),
                3..6 => self.voters[place].old_file = self.voters[place].file.clone(),
                6 => self.sides = self.sides.iter().map(|_| self.rng.random()).collect(),
                7 => self.sides.fill(true),
                8..100 => _ = self.voters[place].raft.propose(&[step]),
                100..500 => self.voters[place].raft.tick(),
                500..900 => self.sync(place),
                fate if !self.in_flight.is_empty() => {
                    let message = self.in_flight.swap_remove(self.rng.random_range(0..self.in_flight.len()));
                    if fate < 920 {
                        self.in_flight.push(message.clone());
                    }
                    self.deliver(message, fate < 1950);
                }
                _ => {}
            }
            self.collect(place);
        }
    }
}
