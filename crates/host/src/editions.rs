//! A shard's weights as they were lately served, so that a caller who has one edition needs only the change.

use std::collections::VecDeque;

use hivemesh_ids::Version;
use hivemesh_model::Packed;

use crate::limits::EDITIONS_KEPT;

/// Oldest first.
#[derive(Default)]
pub struct Editions(VecDeque<(Version, Packed)>);

impl Editions {
    /// The change from `held` to `version`, or the whole weights if `held` is not remembered.
    pub fn serve(
        &mut self,
        version: Version,
        held: Option<Version>,
        make: impl FnOnce() -> Packed,
    ) -> Packed {
        if self.0.back().is_none_or(|(newest, _)| *newest != version) {
            if self.0.len() == EDITIONS_KEPT {
                self.0.pop_front();
            }
            self.0.push_back((version, make()));
        }
        let (_, newest) = &self.0[self.0.len() - 1];
        self.find(held).map_or_else(|| newest.clone(), |earlier| newest.change_from(earlier))
    }

    /// Every epoch's step 0 is the initial weights, which a caller can make from the run's seed.
    pub fn find(&self, held: Option<Version>) -> Option<&Packed> {
        let held = held?;
        let is_held = |edition: Version| held == edition || (held.step, edition.step) == (0, 0);
        self.0.iter().find(|(edition, _)| is_held(*edition)).map(|(_, weights)| weights)
    }
}

#[cfg(test)]
mod tests {
    use hivemesh_model::Bits;

    use super::*;

    const LEN: usize = 256;

    fn version(step: usize) -> Version {
        Version { generation: 0, epoch: 1, step: step as u64 }
    }

    fn weights(step: usize) -> Packed {
        let value = |index: usize| (index as f32).sin() + 0.02 * (step as f32) * (index as f32 * 0.3).cos();
        Packed::pack(&(0..LEN).map(value).collect::<Vec<_>>(), LEN, Bits::Eight)
    }

    #[test]
    fn a_change_is_under_a_third_of_the_size_and_brings_the_old_weights_close_to_the_new() {
        let mut editions = Editions::default();
        let whole = editions.serve(version(0), None, || weights(0));
        let change = editions.serve(version(5), Some(version(0)), || weights(5));
        assert!(change.wire_bytes() * 100 < whole.wire_bytes() * 31);

        let [old, change, new] = [whole, change, weights(5)].map(|packed| packed.unpack_row(LEN).unwrap());
        let squares = |miss: &dyn Fn(usize) -> f32| (0..LEN).map(|index| miss(index).powi(2)).sum::<f32>();
        let (before, after) =
            (squares(&|at| old[at] - new[at]), squares(&|at| old[at] + change[at] - new[at]));
        assert!(after < 0.12 * before, "{after} of {before}");
    }

    #[test]
    fn a_caller_that_has_made_the_initial_weights_is_sent_nothing_until_they_change() {
        let (mut editions, initial) = (Editions::default(), Some(Version::default()));
        assert_eq!(editions.serve(version(0), initial, || weights(0)).wire_bytes(), 0);
        assert_eq!(editions.serve(version(1), initial, || weights(1)), weights(1).change_from(&weights(0)));
    }

    #[test]
    fn a_caller_whose_edition_is_forgotten_or_of_another_epoch_gets_the_whole_weights() {
        let mut editions = Editions::default();
        for step in 0..=EDITIONS_KEPT {
            editions.serve(version(step), None, || weights(step));
        }
        for held in [version(0), Version { epoch: 0, ..version(3) }] {
            let served = editions.serve(version(EDITIONS_KEPT), Some(held), || unreachable!());
            assert_eq!(served, weights(EDITIONS_KEPT));
        }
    }
}
