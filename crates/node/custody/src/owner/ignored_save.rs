//! An owner's complaint about a leader that goes on polling it, but records none of its saves.
//!
//! Such a leader forges nothing, so no follower can catch it. Once two owners have complained it is named, and its
//! followers elect another. This is the view change of PBFT, with the owners' timers in place of the replicas'.

use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;
use hivemesh_trust::SIGNERS;
use hivemesh_world::{Offence, Suspicion};

use super::PartOwner;
use crate::wire::CheckSaves;

/// An honest leader steps down after 30 s without a commit, and an owner gives back a part whose save has been
/// refused for a minute (`commit.rs`). So only a leader that lies keeps a save waiting for this long.
pub(super) const PATIENCE: Duration = Duration::from_secs(120);
/// An attempt to commit takes far less. After a longer gap, the owner itself may have been asleep.
const ATTEMPT_MAX: Duration = Duration::from_secs(45);

/// A save whose parts were taken away sooner than this may have been recorded, as a handover's is.
const WAIT_COUNTED_MIN: Duration = Duration::from_secs(10);
/// What earlier saves waited is forgotten after so long without an attempt.
pub(super) const REMEMBERED: Duration = Duration::from_secs(600);

/// Adds up the waits of the saves that one leader has left unrecorded, since it last recorded one. The end of an
/// epoch doesn't begin the count again, because the leader can end epochs whenever it likes.
#[derive(Default)]
pub(super) struct IgnoredSave(Option<Wait>);

struct Wait {
    leader: PeerId,
    /// For earlier saves, and for the present one.
    earlier: Duration,
    present: Option<Duration>,
    last_attempt: Instant,
}

impl IgnoredSave {
    pub fn begin_save(&mut self) {
        if let Some(wait) = &mut self.0 {
            wait.earlier +=
                wait.present.take().filter(|&waited| waited >= WAIT_COUNTED_MIN).unwrap_or_default();
        }
    }

    /// The wait for a handover ends with the loss of its parts whether or not it was recorded, so it isn't added.
    pub fn end_handover(&mut self) {
        self.0.iter_mut().for_each(|wait| wait.present = None);
    }

    /// The leader has recorded one of this owner's saves. One in another lane that it still keeps waiting stays counted.
    pub fn forget_earlier(&mut self) {
        self.0.iter_mut().for_each(|wait| wait.earlier = Duration::ZERO);
    }

    /// Call it before each attempt to commit, with the leader if that has just polled this node.
    pub fn note_attempt(&mut self, now: Instant, council: u16, leader: Option<PeerId>) -> Option<Suspicion> {
        let goes_on = |wait: &Wait| {
            let gap_max = if wait.present.is_some() { ATTEMPT_MAX } else { REMEMBERED };
            Some(wait.leader) == leader && now < wait.last_attempt + gap_max
        };
        let waited =
            |wait: Wait| (wait.earlier, wait.present.map(|waited| waited + (now - wait.last_attempt)));
        let (earlier, present) = self.0.take().filter(goes_on).map(waited).unwrap_or_default();
        let (leader, present) = (leader?, present.unwrap_or_default());
        if earlier + present < PATIENCE || present < WAIT_COUNTED_MIN {
            self.0 = Some(Wait { leader, earlier, present: Some(present), last_attempt: now });
            return None;
        }
        let evidence = format!(
            "as the leader of council {council}, it polled this owner for {} s and let it save nothing",
            (earlier + present).as_secs()
        );
        Some(Suspicion { suspect: leader, offence: Offence::SavesIgnored, part: None, evidence })
    }
}

impl PartOwner {
    /// Accuses the leader, unless its followers explain the wait. They may have the `awaited` saves after all, when the
    /// leader's answers were only too slow, and then this returns true. Or this node may reach none of them, and can get
    /// no second word for anything.
    pub(super) async fn complain(&self, complaint: Suspicion, awaited: CheckSaves) -> bool {
        let directory = &self.context.directory;
        let followers = directory.signers(awaited.council, &[complaint.suspect]);
        let asked = followers.len();
        let count = directory.ask_all(followers, &awaited).await;
        let is_recorded = !awaited.saves.is_empty() && count.agree >= SIGNERS && count.is_carried();
        if !is_recorded && (asked == 0 || count.absent < asked) {
            self.world().suspect(complaint);
        }
        is_recorded
    }
}
