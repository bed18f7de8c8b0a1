//! What makes a trainer's push count at most once: each shard remembers the numbers that it has taken. No clock and no I/O.

use std::collections::{BTreeMap, BTreeSet};

use hivemesh_ids::{CallId, ClientId, PeerId, Version};
use hivemesh_protocol::STALENESS_MAX;
use hivemesh_protocol::calls::Refusal;

/// A push that has been overtaken by this many of its trainer's later ones is refused, since it may have been taken.
const NUMBERS_KEPT: usize = 16;
/// Twice the planned swarm.
const TRAINERS_MAX: usize = 8192;
/// A member has one trainer, and another after each restart.
const TRAINERS_PER_MEMBER_MAX: usize = 32;

/// For one epoch. A trainer is known by its member too, so that nobody can use up another's numbers.
#[derive(Default)]
pub struct TakenPushes(BTreeMap<(PeerId, ClientId), Taken>);

#[derive(Default)]
struct Taken {
    /// The highest.
    numbers: BTreeSet<u64>,
    /// The latest step that any of its pushes was computed from.
    step: u64,
}

impl TakenPushes {
    pub fn has(&self, member: PeerId, id: CallId) -> bool {
        self.0.get(&(member, id.client)).is_some_and(|taken| taken.numbers.contains(&id.number))
    }

    /// Succeeds if the push has surely not been taken, and can be remembered.
    pub fn check(&self, member: PeerId, id: CallId) -> Result<(), Refusal> {
        let Some(Taken { numbers, .. }) = self.0.get(&(member, id.client)) else {
            let own = self.0.range((member, ClientId(0))..).take_while(|((whose, _), _)| *whose == member);
            let has_room = self.0.len() < TRAINERS_MAX && own.count() < TRAINERS_PER_MEMBER_MAX;
            return if has_room { Ok(()) } else { Err(Refusal::Busy) };
        };
        if numbers.contains(&id.number) {
            return Err(Refusal::Duplicate);
        }
        let is_forgotten = numbers.len() == NUMBERS_KEPT && Some(&id.number) < numbers.first();
        if is_forgotten { Err(Refusal::Expired) } else { Ok(()) }
    }

    pub fn insert(&mut self, member: PeerId, id: CallId, computed_from: Version) {
        let taken = self.0.entry((member, id.client)).or_default();
        taken.step = taken.step.max(computed_from.step);
        taken.numbers.insert(id.number);
        if taken.numbers.len() > NUMBERS_KEPT {
            taken.numbers.pop_first();
        }
    }

    /// Forgets the trainers all of whose pushes would be refused as stale at this version.
    pub fn forget_stale(&mut self, version: Version) {
        self.0.retain(|_, taken| version.step.saturating_sub(taken.step) <= STALENESS_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANN: PeerId = PeerId([1; 32]);

    fn id(number: u64) -> CallId {
        CallId { client: ClientId(7), number }
    }

    fn at(step: u64) -> Version {
        Version { step, ..Version::default() }
    }

    #[test]
    fn no_number_is_taken_twice_in_any_order_until_it_is_stale() {
        let mut taken = TakenPushes::default();
        for number in (0..100).map(|turn| turn ^ 5) {
            assert_eq!(taken.check(ANN, id(number)), Ok(()));
            taken.insert(ANN, id(number), at(10));
        }
        taken.forget_stale(at(10 + STALENESS_MAX));
        assert!((0..100).all(|turn| taken.check(ANN, id(turn ^ 5)).is_err()));
        assert_eq!(taken.check(PeerId([2; 32]), id(99)), Ok(()), "one member has used up another's number");
        taken.forget_stale(at(11 + STALENESS_MAX));
        assert!(taken.0.is_empty());
    }

    #[test]
    fn one_member_cannot_fill_the_table() {
        let mut taken = TakenPushes::default();
        for id in (0..10_000).map(|client| CallId { client: ClientId(client), number: 0 }) {
            if taken.check(ANN, id).is_ok() {
                taken.insert(ANN, id, at(0));
            }
        }
        assert_eq!(taken.0.len(), TRAINERS_PER_MEMBER_MAX);
    }
}
