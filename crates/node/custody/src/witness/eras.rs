//! The number of a new era.
//!
//! It must be above every era that its witnesses have promised. It should also be above those that they have forgotten, or members
//! who return from one would outrank the council that works. Only the date can say how many of those there may be. A wrong date
//! costs a wait at most: see `RestartPoint::is_outvoted`.

use super::list::{Electorate, UNRELIABLE_MAX};
use super::mark::Ballot;
use super::restart::Canvass;

/// Up to here an offer may name any era, so no witness needs the date. That is half of all eras, and lasts until 2088.
pub const DATED_ERAS_END: u32 = 1 << 27;
/// Beyond those, one offer raises a witness's era by this much at most, so that a liar can't use up the eras.
pub const ERA_STEP_MAX: u32 = 256;
/// The start of 2020, in Unix seconds.
const FIRST_DATE_S: u64 = 1_577_836_800;
/// A restart takes about this long, so eras don't run ahead of the date.
const ERA_S: u64 = 16;

pub fn era_at(date_s: u64) -> u32 {
    (date_s.saturating_sub(FIRST_DATE_S) / ERA_S).min(DATED_ERAS_END.into()) as u32
}

impl Canvass {
    /// The era of the date that most of them have.
    pub fn dated_era(&self) -> u32 {
        let mut dates = Vec::from_iter(self.0.values().map(|stance| stance.date_s));
        dates.sort();
        dates.get(dates.len().saturating_sub(1) / 2).map_or(0, |&date_s| era_at(date_s))
    }

    /// An era beyond `known`, and beyond all that were promised in its generation. A few may lie, so their word raises it only
    /// a little, unless `electorate` has no quorum without them.
    pub fn next_ballot(&self, electorate: &Electorate, known: Ballot) -> Ballot {
        let era = |ballot: Ballot| if ballot.generation == known.generation { ballot.era } else { 0 };
        let mut eras: Vec<u32> = self.0.values().map(|stance| era(stance.promised)).collect();
        eras.sort();
        let has_quorum = |&&most: &&u32| {
            electorate.lack_to_restart(|peer| self.is_able(peer) && era(self.0[&peer].promised) <= most) == 0
        };
        let needed = eras.iter().find(has_quorum).map_or(0, |&era| era.min(DATED_ERAS_END));
        let believed = eras.get(eras.len().saturating_sub(UNRELIABLE_MAX + 1)).copied().unwrap_or(0);
        let floor = believed.max(needed).max(known.era);
        let highest = eras.last().copied().unwrap_or(0).min(floor.saturating_add(ERA_STEP_MAX / 2));
        Ballot { era: highest.max(floor).saturating_add(1), ..known }
    }
}
