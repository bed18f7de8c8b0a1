//! An owner's complaint about a leader that keeps ending its epochs before anything of them is saved.
//!
//! An honest leader takes a running part with unsaved steps only from an owner that it has not heard from, or for a
//! rollback. Its polls show which report it has last heard, so the owner knows when it had no such reason.

use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;
use hivemesh_world::{Offence, Suspicion};

use super::ignored_save::{PATIENCE, REMEMBERED};

/// Well beyond the once that a leader relieves a suspect.
const LOSSES_MIN: u32 = 6;

/// The leader's rank, and the number of the standing rollback.
pub type Reign = ((u32, u64), u64);

/// It begins again when a save is recorded, and when the leader may have taken this node for dead.
#[derive(Default)]
pub(super) struct WastedWork(Option<Losses>);

struct Losses {
    reign: Reign,
    count: u32,
    first: Instant,
    last: Instant,
}

impl WastedWork {
    /// An assignment has taken away steps that no save has.
    pub fn note_loss(&mut self, now: Instant, reign: Reign) {
        let earlier = self.0.take().filter(|losses| losses.reign == reign && now < losses.last + REMEMBERED);
        let (count, first) = earlier.map_or((0, now), |losses| (losses.count, losses.first));
        self.0 = Some(Losses { reign, count: count + 1, first, last: now });
    }

    pub fn complaint(&mut self, council: u16, reign: Reign, leader: PeerId) -> Option<Suspicion> {
        let lasted = |losses: &Losses| -> Duration { losses.last - losses.first };
        let losses = self.0.take_if(|losses| {
            losses.reign == reign && losses.count >= LOSSES_MIN && lasted(losses) >= PATIENCE
        })?;
        let evidence = format!(
            "as the leader of council {council}, it took this owner's unsaved work {} times in {} s and let it save nothing",
            losses.count,
            lasted(&losses).as_secs()
        );
        Some(Suspicion { suspect: leader, offence: Offence::SavesIgnored, part: None, evidence })
    }
}
