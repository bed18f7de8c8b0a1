//! Tells a swarm that is overloaded from a few hosts that are slow. No clock and no I/O.
//!
//! A slow host sheds its own rows, by its experts' biases, so it is no reason for a trainer to send the others less.
//! Rows that the sound hosts miss too are: either all are full, or the trainer's own link is.

use std::collections::BTreeMap;

use hivemesh_client::CallError;
use hivemesh_ids::PeerId;

/// The hosts with the worst records are not believed. This is more than the fifth that may be hostile.
const DOUBTED_SHARE: f32 = 0.25;
/// The weight of each round in a host's record.
const RECORD_EMA_RATE: f32 = 0.2;
/// Twice as many hosts as a node has connections for.
const RECORDS_MAX: usize = 9216;

/// What became of a round's rows at one host.
#[derive(Clone, Copy, Default)]
pub struct HostRows {
    sent: usize,
    missed: usize,
}

impl HostRows {
    /// Counts a call, whose result is `None` if the round didn't wait for it. A part that has moved or gone says
    /// nothing of load.
    pub fn count<T>(&mut self, rows: usize, result: &Option<Result<T, CallError>>) {
        use CallError::{Busy, Congested, Starved, Timeout};
        self.sent += rows;
        if matches!(result, None | Some(Err(Busy | Congested | Starved | Timeout))) {
            self.missed += rows;
        }
    }

    fn missed_share(self) -> f32 {
        self.missed as f32 / self.sent.max(1) as f32
    }
}

/// For each host, an EMA of the share of its rows that it has missed.
#[derive(Default)]
pub struct HostRecords(BTreeMap<PeerId, f32>);

impl HostRecords {
    /// Returns the share of the round's rows that the sound hosts missed. They are chosen by their earlier rounds, since
    /// leaving out the worst of this one would hide an overload that strikes hosts in turn.
    pub fn note_round(&mut self, round: &BTreeMap<PeerId, HostRows>) -> f32 {
        if self.0.len() > RECORDS_MAX {
            self.0.retain(|host, _| round.contains_key(host));
        }
        let mut records = Vec::from_iter(round.keys().map(|host| self.0.get(host).copied().unwrap_or(0.0)));
        records.sort_by(|one, other| other.total_cmp(one));
        let Some(&worst_sound) = records.get((DOUBTED_SHARE * records.len() as f32) as usize) else {
            return 0.0;
        };

        let mut sound = HostRows::default();
        for (&host, rows) in round {
            let record = self.0.entry(host).or_default();
            if *record <= worst_sound {
                sound.sent += rows.sent;
                sound.missed += rows.missed;
            }
            *record += RECORD_EMA_RATE * (rows.missed_share() - *record);
        }
        sound.missed_share()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last of ten rounds to twenty hosts, of which those that `fails` picks give this error.
    fn overload(error: CallError, fails: impl Fn(u8, u8) -> bool) -> f32 {
        let (mut records, mut last) = (HostRecords::default(), 0.0);
        for number in 0..10 {
            let mut round = BTreeMap::<_, HostRows>::new();
            for host in 0..20 {
                let result = if fails(number, host) { Err(error.clone()) } else { Ok(()) };
                round.entry(PeerId([host; 32])).or_default().count(8, &Some(result));
            }
            last = records.note_round(&round);
        }
        last
    }

    #[test]
    fn a_fifth_of_the_hosts_are_an_overload_only_if_all_take_their_turn() {
        assert_eq!(overload(CallError::Busy, |_, host| host < 4), 0.0);
        assert!(overload(CallError::Busy, |round, host| host % 5 == round % 5) >= 0.2);
    }

    #[test]
    fn parts_that_move_are_no_overload() {
        assert_eq!(overload(CallError::Moved, |_, _| true), 0.0);
        assert_eq!(overload(CallError::Timeout, |_, _| true), 1.0);
    }
}
