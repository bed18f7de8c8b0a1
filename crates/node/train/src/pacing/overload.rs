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

/// What a row was missed for want of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Resource {
    OwnLink,
    OwnProcessor,
    HostLinks,
    HostProcessors,
}

impl Resource {
    pub const ALL: [Self; 4] = [Self::OwnLink, Self::OwnProcessor, Self::HostLinks, Self::HostProcessors];

    /// The result is `None` if the round didn't wait for it. A part that has moved or gone says nothing of load.
    pub fn lacking<T>(result: &Option<Result<T, CallError>>) -> Option<Self> {
        match result {
            Some(Err(CallError::Congested)) => Some(Self::OwnLink),
            Some(Err(CallError::Starved)) => Some(Self::OwnProcessor),
            // A host refuses what would wait for its processor, and more seldom for its uplink. What is late without a
            // refusal has mostly been held up or lost in a router.
            Some(Err(CallError::Busy)) => Some(Self::HostProcessors),
            None | Some(Err(CallError::Timeout)) => Some(Self::HostLinks),
            Some(_) => None,
        }
    }
}

/// Shares of a round's rows, by [`Resource`].
pub type MissedShares = [f32; Resource::ALL.len()];

/// What became of a round's rows at one host.
#[derive(Clone, Copy, Default)]
pub struct HostRows {
    sent: usize,
    missed: [usize; Resource::ALL.len()],
    /// Of those, the ones that the round didn't wait for.
    cut_off: usize,
}

impl HostRows {
    pub fn count<T>(&mut self, rows: usize, result: &Option<Result<T, CallError>>) {
        self.sent += rows;
        self.cut_off += if result.is_none() { rows } else { 0 };
        Resource::lacking(result).inspect(|&resource| self.missed[resource as usize] += rows);
    }

    fn add(&mut self, other: &Self) {
        self.sent += other.sent;
        self.missed.iter_mut().zip(other.missed).for_each(|(sum, more)| *sum += more);
    }

    pub fn missed_in_all(self) -> f32 {
        Resource::ALL.map(|resource| self.missed_share(resource)).iter().sum()
    }

    fn missed_share(self, resource: Resource) -> f32 {
        self.missed[resource as usize] as f32 / self.sent.max(1) as f32
    }
}

/// The share of its rows that a round didn't wait for.
pub fn cut_off_share(round: &BTreeMap<PeerId, HostRows>) -> f32 {
    let sum = |count: fn(&HostRows) -> usize| round.values().map(count).sum::<usize>() as f32;
    sum(|rows| rows.cut_off) / sum(|rows| rows.sent).max(1.0)
}

/// For each host, an EMA of the share of its rows that it has missed.
#[derive(Default)]
pub struct HostRecords(BTreeMap<PeerId, f32>);

impl HostRecords {
    /// For hosts' resources, only the sound hosts' rows count. They are chosen by their earlier rounds, since
    /// leaving out the worst of this one would hide an overload that strikes hosts in turn.
    pub fn note_round(&mut self, round: &BTreeMap<PeerId, HostRows>) -> MissedShares {
        if self.0.len() > RECORDS_MAX {
            self.0.retain(|host, _| round.contains_key(host));
        }
        let mut records = Vec::from_iter(round.keys().map(|host| self.0.get(host).copied().unwrap_or(0.0)));
        records.sort_by(|one, other| other.total_cmp(one));
        let Some(&worst_sound) = records.get((DOUBTED_SHARE * records.len() as f32) as usize) else {
            return MissedShares::default();
        };

        let [mut all, mut sound] = [HostRows::default(); 2];
        for (&host, rows) in round {
            let record = self.0.entry(host).or_default();
            all.add(rows);
            if *record <= worst_sound {
                sound.add(rows);
            }
            let missed = rows.missed_share(Resource::HostLinks) + rows.missed_share(Resource::HostProcessors);
            *record += RECORD_EMA_RATE * (missed - *record);
        }
        Resource::ALL.map(|resource| match resource {
            Resource::OwnLink | Resource::OwnProcessor => all.missed_share(resource),
            Resource::HostLinks | Resource::HostProcessors => sound.missed_share(resource),
        })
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
            last = records.note_round(&round).iter().sum();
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
