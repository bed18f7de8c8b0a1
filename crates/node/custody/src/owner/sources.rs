//! Which of a large save's holders is sent the delta, and passes it on to the others. Nothing here does I/O.
//!
//! It is the one with the least work on its way, and idle ones take turns. A holder may be slow to reach, or slow to pass a delta on. If it
//! had its turn all the same, its saves would come to fill the owner's lanes (`journal/a-slow-holder.md`). The owner goes by its
//! own clock, and not by what holders say of their links.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hivemesh_ids::{PartId, PeerId};

use crate::limits::{CALL_TIME, HOLDERS_MAX};

#[derive(Default)]
pub struct Sources {
    /// How long the last save through each holder took, and when it began.
    last: BTreeMap<PeerId, (Duration, Instant)>,
    /// The source of each save that is under way, and when it began.
    under_way: BTreeMap<PartId, (PeerId, Instant)>,
}

impl Sources {
    /// [`Self::end`] must follow.
    pub fn choose(&mut self, part: PartId, holders: &[PeerId], now: Instant) -> Option<PeerId> {
        if self.last.len() > HOLDERS_MAX {
            self.last.retain(|peer, _| holders.contains(peer));
        }
        let last_turn = |holder| self.last.get(&holder).map(|&(_, began)| began);
        let chosen = *holders.iter().min_by_key(|&&holder| (self.backlog(holder, now), last_turn(holder)))?;
        self.under_way.insert(part, (chosen, now));
        Some(chosen)
    }

    pub fn end(&mut self, part: PartId, now: Instant) {
        if let Some((source, began)) = self.under_way.remove(&part) {
            self.last.insert(source, (now - began, began));
        }
    }

    /// Each save on its way counts for as long as the holder's last one took, or as it has taken so far.
    fn backlog(&self, holder: PeerId, now: Instant) -> Duration {
        let took = self.last.get(&holder).map_or(CALL_TIME, |&(took, _)| took);
        let theirs = self.under_way.values().filter(|&&(source, _)| source == holder);
        theirs.map(|&(_, began)| took.max(now - began)).sum()
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
mod tests {
    use super::*;

    /// How many of an owner's saves go through each holder in six minutes, if one is due every 4 s and it has six lanes.
    fn turns(took_s: impl Fn(u64) -> [u64; 3]) -> [usize; 3] {
        let (mut sources, holders) = (Sources::default(), [1, 2, 3].map(|byte| PeerId([byte; 32])));
        let (start, mut ends, mut turns) = (Instant::now(), BTreeMap::new(), [0; 3]);
        for second in 0..360 {
            let (now, part) = (start + Duration::from_secs(second), PartId(second as u32));
            ends.extract_if(.., |_, end| *end == second).for_each(|(part, _)| sources.end(part, now));
            if second % 4 == 0 && ends.len() < 6 {
                let chosen = sources.choose(part, &holders, now).unwrap();
                let place = holders.iter().position(|&holder| holder == chosen).unwrap();
                ends.insert(part, second + took_s(second)[place]);
                turns[place] += 1;
            }
        }
        turns
    }

    #[test]
    fn holders_that_keep_up_pass_on_equal_shares() {
        assert_eq!(turns(|_| [1, 3, 5]), [30; 3]);
    }

    #[test]
    fn a_slow_holder_passes_few_on_and_delays_no_other_save_but_is_still_tried() {
        let turns = turns(|_| [60, 3, 5]);
        assert!((5..=12).contains(&turns[0]) && turns.iter().sum::<usize>() == 90, "{turns:?}");
    }

    #[test]
    fn a_holder_that_was_slow_once_has_its_turns_again() {
        let turns = turns(|second| [if second == 0 { 60 } else { 12 }, 12, 12]);
        assert!(turns[0] >= 12, "{turns:?}");
    }
}
