//! Standing for election: when, and which votes to believe.

use std::collections::BTreeMap;

use super::quorum::{self, Standing};
use super::{Roster, SeatId};
use crate::limits::ELECTION_TICKS;

/// Ticks without a leader before a seat stands: between one and two election timeouts, by chance.
pub fn patience_ticks(life: u64, term: u64, attempt: u64) -> usize {
    let lot = blake3::hash(&crate::codec::encode(&(life, term, attempt))).as_bytes()[0];
    ELECTION_TICKS + 1 + usize::from(lot) % ELECTION_TICKS
}

/// Votes that Raft has not been shown, because they may not be enough.
#[derive(Default)]
pub struct Tally {
    /// The term, and whether it is a trial.
    ballot: (u64, bool),
    granted: BTreeMap<SeatId, Standing>,
}

impl Tally {
    /// Returns the voters once they make a quorum together with `candidate`, and until then none.
    pub fn add(
        &mut self,
        roster: &Roster,
        ballot: (u64, bool),
        candidate: (SeatId, Standing),
        voter: (SeatId, Standing),
    ) -> Vec<SeatId> {
        if self.ballot != ballot {
            *self = Self { ballot, granted: BTreeMap::new() };
        }
        self.granted.extend([voter, candidate]);
        if !quorum::is_met(roster, |seat| self.granted.get(&seat).copied()) {
            return Vec::new();
        }
        std::mem::take(&mut self.granted).into_keys().filter(|&seat| seat != candidate.0).collect()
    }
}
