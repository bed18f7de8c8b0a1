//! Replicas under an adversary that delays, drops and repeats messages, and turns disks back.

use hivemesh_ids::PeerId;
use hivemesh_world::Rng;
use proptest::prelude::*;
use rand::{Rng as _, SeedableRng};
use serde::{Deserialize, Serialize};

use super::message::{Ballot, Body, Entry, Position};
use super::quorum::Standing;
use super::record::State;
use super::*;
use crate::codec::encode;
use crate::limits::FORGETFUL_MAX;

/// Remembers every command.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Scroll(Vec<u32>);

impl Machine for Scroll {
    type Command = u32;
    type Effect = ();

    fn apply(&mut self, command: u32, _: &mut Vec<()>) {
        self.0.push(command);
    }
}

struct Voter {
    replica: Replica<Scroll>,
    file: Vec<u8>,
    old_file: Vec<u8>,
    unsynced: Vec<Write>,
    forgetful: bool,
}

/// Seat `n` is `voters[n - 1]`.
struct Council {
    voters: Vec<Voter>,
    in_flight: Vec<Envelope>,
    /// Messages cross only between voters on the same side.
    sides: Vec<bool>,
    /// The longest scroll that anyone has applied.
    decided: Vec<u32>,
    rng: Rng,
}

impl Council {
    fn of(size: u8, seed: u64) -> Self {
        let image = |seat| match seat {
            1 => Image::founding(0, PeerId([1; 32]), Scroll::default()),
            _ => Image::blank(0, seat),
        };
        let voter = |seat| Voter {
            replica: Replica::new(image(seat), 0),
            file: vec![],
            old_file: vec![],
            unsynced: vec![],
            forgetful: false,
        };
        let (voters, sides) = ((1..=size.into()).map(voter).collect(), vec![true; size.into()]);
        let mut council =
            Self { voters, in_flight: Vec::new(), sides, decided: Vec::new(), rng: Rng::seed_from_u64(seed) };
        council.voters[0].replica.hear_second_opinion(0);
        council.calm(4);
        let invite = (2..=size).map(|seat| PeerId([seat; 32])).collect();
        council.voters[0].replica.reseat(&Reseat { invite, ..Reseat::default() });
        council.calm(20);
        council.voters[0]
            .replica
            .reseat(&Reseat { promote: (2..=size.into()).collect(), ..Reseat::default() });
        council.calm(20);
        council.voters.iter_mut().for_each(|voter| voter.old_file = voter.file.clone());
        assert!(council.voters.iter().all(|voter| voter.replica.is_sure()));
        council
    }

    /// Takes a voter's output, and checks that it agrees with all that was ever decided.
    fn collect(&mut self, place: usize) {
        let voter = &mut self.voters[place];
        let output = voter.replica.take_output();
        voter.unsynced.extend(output.writes);
        voter.forgetful &= !voter.replica.is_sure();
        self.in_flight.extend(output.messages);
        if let Some((_, Scroll(scroll))) = voter.replica.state() {
            assert!(scroll.iter().zip(&self.decided).all(|(a, b)| a == b), "two voters decided differently");
            self.decided.extend(scroll.iter().skip(self.decided.len()));
        }
    }

    fn sync(&mut self, place: usize) {
        self.collect(place);
        let voter = &mut self.voters[place];
        for write in std::mem::take(&mut voter.unsynced) {
            match write {
                Write::Replace(bytes) => voter.file = bytes.into(),
                Write::Append(bytes) => voter.file.extend(bytes),
            }
            voter.replica.synced();
        }
        self.collect(place);
    }

    fn deliver(&mut self, envelope: Envelope, spared: bool) {
        let (from, to) = (envelope.from as usize - 1, envelope.to as usize - 1);
        let arrives = spared && self.sides[from] == self.sides[to];
        self.voters[from].replica.sent(envelope.to, envelope.is_snapshot(), arrives);
        match envelope.blank_vote().filter(|_| self.voters[to].replica.state().is_none()) {
            _ if !arrives => {}
            Some(vote) => self.in_flight.push(vote),
            None => self.voters[to].replica.receive(envelope),
        }
        self.collect(to);
    }

    fn calm(&mut self, ticks: usize) {
        for _ in 0..ticks {
            self.voters.iter_mut().for_each(|voter| voter.replica.tick());
            for _ in 0..3 {
                (0..self.voters.len()).for_each(|place| self.sync(place));
                std::mem::take(&mut self.in_flight)
                    .into_iter()
                    .for_each(|envelope| self.deliver(envelope, true));
            }
        }
    }

    fn restart(&mut self, place: usize) {
        let forgetful = self.voters.iter().filter(|voter| voter.forgetful).count();
        let voter = &mut self.voters[place];
        if voter.forgetful || forgetful < FORGETFUL_MAX {
            voter.file = if self.rng.random_ratio(1, 3) { Vec::new() } else { voter.old_file.clone() };
            voter.forgetful = true;
        }
        let image = Image::read(&voter.file).unwrap_or(Image::blank(0, place as u64 + 1));
        (voter.replica, voter.unsynced) = (Replica::new(image, self.rng.random()), Vec::new());
    }

    fn storm(&mut self, steps: u32) {
        for step in 0..steps {
            let place = self.rng.random_range(0..self.voters.len());
            match self.rng.random_range(0..2000) {
                0..3 => self.restart(place),
                3..6 => self.voters[place].old_file = self.voters[place].file.clone(),
                6 => self.sides = self.sides.iter().map(|_| self.rng.random()).collect(),
                7 => self.sides.fill(true),
                8..100 => _ = self.voters[place].replica.propose(&[step]),
                100..500 => self.voters[place].replica.tick(),
                500..900 => self.sync(place),
                fate if !self.in_flight.is_empty() => {
                    let envelope = self.in_flight.swap_remove(self.rng.random_range(0..self.in_flight.len()));
                    if fate < 920 {
                        self.in_flight.push(envelope.clone());
                    }
                    self.deliver(envelope, fate < 1950);
                }
                _ => {}
            }
            self.collect(place);
        }
    }
}

#[test]
fn nothing_decided_is_undone_while_at_most_two_voters_have_forgotten() {
    let mut decided = 0;
    for seed in 0..300 {
        println!("seed {seed}");
        let mut council = Council::of(4 + (seed % 6) as u8, seed);
        council.storm(20_000);

        council.sides.fill(true);
        council.calm(200);
        let leader = council.voters.iter().position(|voter| voter.replica.term_led().is_some());
        council.voters[leader.unwrap_or_else(|| panic!("seed {seed} has no leader"))]
            .replica
            .propose(&[u32::MAX]);
        council.calm(12);
        for voter in &council.voters {
            assert!(voter.replica.is_sure(), "seed {seed}");
            assert_eq!(voter.replica.state().unwrap().1.0.last(), Some(&u32::MAX), "seed {seed}");
        }
        decided += council.decided.len();
    }
    assert!(decided > 300 * 20, "the storms must leave room for decisions, but there were {decided}");
}

fn number() -> impl Strategy<Value = u64> {
    prop_oneof![12 => 0..14u64, 1 => Just(u64::MAX), 1 => Just((1 << 60) - 1)]
}

fn reseat() -> impl Strategy<Value = Reseat> {
    let seats = || prop::collection::vec(0..7u64, 0..4);
    let invite = prop::collection::vec((0..8u8).prop_map(|peer| PeerId([peer; 32])), 0..3);
    (invite, seats(), seats()).prop_map(|(invite, promote, remove)| Reseat { invite, promote, remove })
}

fn body() -> impl Strategy<Value = Body> {
    let position = || (number(), number()).prop_map(|(index, term)| Position { index, term });
    let noise = || prop::collection::vec(any::<u8>(), 0..8);
    let payload = prop_oneof![noise(), reseat().prop_map(|reseat| encode(&reseat))];
    let entry = (number(), any::<bool>(), payload).prop_map(|(term, reseats, payload)| Entry {
        term,
        reseats,
        payload: payload.into(),
    });
    let state = prop_oneof![
        noise(),
        reseat().prop_map(|reseat| {
            let founded = Roster::of_founder(PeerId([1; 32]));
            let roster = founded.begin(&reseat).map_or(founded, |(roster, _)| roster);
            encode(&State { roster, machine: Scroll::default() })
        })
    ];
    let ballot = prop_oneof![Just(Ballot::Trial), Just(Ballot::Real), Just(Ballot::Transfer)];
    prop_oneof![
        (position(), number(), prop::collection::vec(entry, 0..4))
            .prop_map(|(after, commit, entries)| Body::Append { after, commit, entries }),
        number().prop_map(|index| Body::Appended { index }),
        (number(), position()).prop_map(|(index, hint)| Body::Mismatch { index, hint }),
        (number(), prop::option::of(0..2u64))
            .prop_map(|(commit, vouched)| Body::Heartbeat { commit, vouched }),
        Just(Body::HeartbeatHeard),
        (ballot, position(), position()).prop_map(|(ballot, last, commit)| Body::Canvass {
            ballot,
            last,
            commit
        }),
        (any::<bool>(), any::<bool>(), position()).prop_map(|(trial, granted, commit)| Body::Vote {
            trial,
            granted,
            commit
        }),
        (position(), state).prop_map(|(at, state)| Body::Snapshot { at, state: state.into() }),
        Just(Body::TakeOver),
    ]
}

fn envelope() -> impl Strategy<Value = Envelope> {
    let standing = prop_oneof![Just(Standing::Sure), Just(Standing::Unsure), Just(Standing::Blank)];
    (0..6u64, 1..3u64, 0..2u64, standing, prop_oneof![3 => 2..4u64, 1 => number()], body())
        .prop_map(|(from, to, life, standing, term, body)| Envelope { from, to, life, standing, term, body })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, failure_persistence: None, ..ProptestConfig::default() })]

    /// A voter that lies can spoil its council's decisions, but must not crash its fellows.
    #[test]
    fn no_message_panics_a_leader_or_a_follower(messages in prop::collection::vec((envelope(), 0..24usize, any::<bool>()), 1..40)) {
        let mut council = Council::of(4, 0);
        for (envelope, ticks, sync) in messages {
            let replica = &mut council.voters[envelope.to as usize - 1].replica;
            replica.receive(envelope);
            (16..ticks).for_each(|_| (0..8).for_each(|_| replica.tick()));
            replica.propose(&[1]);
            replica.take_output();
            (0..usize::from(sync) * 4).for_each(|_| replica.synced());
        }
    }

    #[test]
    fn a_damaged_file_reads_as_an_older_one_or_as_none(cut in 0..3000usize, flip in 0..3000usize, bit in 0..8u8) {
        let mut council = Council::of(4, 0);
        for command in 0..20 {
            council.voters[0].replica.propose(&[command]);
            council.calm(1);
        }
        let mut file = council.voters[1].file.clone();
        file.truncate(cut);
        if let Some(byte) = file.get_mut(flip) {
            *byte ^= 1 << bit;
        }
        if let Some(image) = Image::<Scroll>::read(&file) {
            let replica = Replica::new(image, 1);
            prop_assert!(replica.state().is_none_or(|(_, scroll)| council.decided.starts_with(&scroll.0)));
        }
    }
}
