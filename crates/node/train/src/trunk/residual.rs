//! How long a trainer keeps a shard's residual, which is what compression has left out of its pushes. No clock and no I/O.
//!
//! Whatever is cleared is never learned, so it is kept for as long as the bound on staleness allows, with room for
//! the push's own delay (`journal/keeping-the-residual.md`).

use hivemesh_ids::{CallId, ClientId, Version};
use hivemesh_protocol::STALENESS_MAX;
use hivemesh_protocol::push::ShardPush;
use hivemesh_world::history::Event;

/// A residual is cleared once in this many versions. The other six are for a push that is later than those before it.
const CYCLE_VERSIONS: u64 = 27;
/// A shard that publishes at every step is pushed whole. Little is left out, and its pushes' staleness varies more.
const WHOLE_CYCLE_VERSIONS: u64 = 17;
const _: () = assert!(CYCLE_VERSIONS < STALENESS_MAX);

pub struct ResidualLife {
    cycle: u64,
    /// Trainers begin together. If they cleared together too, a whole version's pushes would be poor ones.
    phase: u64,
    /// How many versions late the last push was.
    staleness: u8,
}

impl ResidualLife {
    pub fn new(is_low_rank: bool, draw: usize) -> Self {
        let cycle = if is_low_rank { CYCLE_VERSIONS } else { WHOLE_CYCLE_VERSIONS };
        Self { cycle, phase: draw as u64 % cycle, staleness: 0 }
    }

    pub fn note_push(&mut self, staleness: u8) {
        self.staleness = staleness;
    }

    /// How many versions before `version` the oldest gradient in a push may have been computed. A slow trainer leaves
    /// more room, so that its pushes aren't refused for their residuals.
    pub fn age_max(&self, version: Version) -> u8 {
        let into_cycle = (version.step % self.cycle + self.phase) % self.cycle;
        into_cycle.min(STALENESS_MAX.saturating_sub(2 * u64::from(self.staleness) + 2)) as u8
    }
}

/// What a history needs to judge a push's residual, if it has one.
pub fn event(client: ClientId, push: &ShardPush) -> Option<Event<'static>> {
    let (&ShardPush { part, number, version, .. }, age) = (push, push.gradient.residual_age);
    let oldest = Version { step: version.step.saturating_sub(age.into()), ..version };
    (age > 0).then_some(Event::Residual { part, id: CallId { client, number }, oldest })
}

#[cfg(test)]
mod tests {
    use hivemesh_model::device::ResidualAge;

    use super::*;

    /// The age of the residual in each push, of one push a version.
    fn ages(life: &ResidualLife) -> Vec<u8> {
        let mut age = ResidualAge::default();
        let versions = (0..270).map(|step| Version { step, ..Version::default() });
        Vec::from_iter(versions.map(|version| age.admit(version, life.age_max(version)).1))
    }

    #[test]
    fn a_residual_lasts_27_versions_and_trainers_clear_theirs_in_turn() {
        let mut clearing = [0; 270];
        for draw in 0..27 {
            let ages = ages(&ResidualLife::new(true, draw));
            assert_eq!(ages.iter().max(), Some(&26));
            clearing.iter_mut().zip(ages).for_each(|(count, age)| *count += usize::from(age == 0));
        }
        assert_eq!(clearing[1..], [1; 269]);
        assert_eq!(ages(&ResidualLife::new(false, 0)).iter().max(), Some(&16));
    }

    #[test]
    fn a_push_that_is_twice_as_late_as_the_last_is_not_refused_for_its_residual() {
        for staleness in (0..=16).chain([u8::MAX]) {
            let mut life = ResidualLife::new(true, 5);
            life.note_push(staleness);
            let oldest = u64::from(ages(&life).into_iter().max().unwrap());
            assert!(oldest == 0 || oldest + 2 * u64::from(staleness) < STALENESS_MAX, "{staleness}");
        }
    }
}
