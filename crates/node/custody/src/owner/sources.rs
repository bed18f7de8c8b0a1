//! Which of a large save's holders is sent the delta, and passes it on to the others. Nothing here does I/O.
//!
//! They take turns, and one that was slow to pass the last on has fewer. The owner goes by its own clock, and not by what
//! holders say of their links.

use std::collections::BTreeMap;
use std::time::Duration;

use hivemesh_ids::PeerId;

use crate::limits::{CALL_TIME, HOLDERS_MAX};

/// The slowest still has one turn for so many of the quickest's, which shows when it has recovered.
const TURNS_APART_MAX: f32 = 4.0;

#[derive(Default)]
pub struct Sources(BTreeMap<PeerId, Source>);

#[derive(Default)]
struct Source {
    /// How long the last delta took to get from it to another holder.
    took: Duration,
    /// How many turns it is ahead of its share.
    lead: f32,
}

impl Sources {
    pub fn choose(&mut self, holders: &[PeerId]) -> Option<PeerId> {
        if self.0.len() > HOLDERS_MAX {
            self.0.retain(|peer, _| holders.contains(peer));
        }
        holders.iter().for_each(|&holder| _ = self.0.entry(holder).or_default());
        // Round trips alone can take that long, and say nothing of an uplink.
        let took = |holder: &PeerId| self.0[holder].took.max(CALL_TIME);
        let quickest = holders.iter().map(took).min()?;
        let chosen = *holders.iter().min_by(|one, other| self.0[one].lead.total_cmp(&self.0[other].lead))?;
        let (slowness, level) = (took(&chosen).div_duration_f32(quickest), self.0[&chosen].lead);
        self.0.values_mut().for_each(|source| source.lead = (source.lead - level).max(0.0));
        self.0.get_mut(&chosen)?.lead = (slowness * slowness).min(TURNS_APART_MAX);
        Some(chosen)
    }

    pub fn note(&mut self, source: PeerId, took: Duration) {
        self.0.entry(source).and_modify(|source| source.took = took);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn turns(took_s: [u64; 3]) -> [usize; 3] {
        let (mut sources, holders) = (Sources::default(), [1, 2, 3].map(|byte| PeerId([byte; 32])));
        let mut turns = [0; 3];
        for _ in 0..90 {
            let chosen = sources.choose(&holders).unwrap();
            let place = holders.iter().position(|&holder| holder == chosen).unwrap();
            sources.note(chosen, Duration::from_secs(took_s[place]));
            turns[place] += 1;
        }
        turns
    }

    #[test]
    fn holders_that_keep_up_pass_on_equal_shares() {
        assert_eq!(turns([1, 3, 5]), [30; 3]);
    }

    #[test]
    fn a_slow_holder_passes_few_on_but_is_still_tried() {
        assert!((9..=12).contains(&turns([60, 3, 5])[0]), "{:?}", turns([60, 3, 5]));
    }
}
