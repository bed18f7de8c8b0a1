//! The events that a node adds to a history, for the checker. The recorder adds the time and the node's id.

use std::time::Duration;

use hivemesh_ids::{CallId, ClientId, Fingerprint, PartId, PeerId, Version};

use crate::{Offence, Suspicion};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Op {
    Forward,
    Backward,
}

#[derive(Clone, Copy, Debug)]
pub enum Event<'a> {
    /// A call was asked for so long `ago`, before any pacing. A backward call has its forward call's `id`.
    Ask { part: PartId, op: Op, id: CallId, ago: Duration },
    /// A call returns. `outcome` is `ok` or the error's name. Every `Ask` gets one.
    Call { part: PartId, op: Op, id: CallId, outcome: &'static str, shown: Option<(Version, Fingerprint)> },
    /// An owner applied `gradients`. `visits` counts their rows that were not all zero.
    Step {
        part: PartId,
        parent: Version,
        version: Version,
        weights: Fingerprint,
        gradients: &'a [(CallId, Version)],
        visits: u64,
    },
    /// The push that spends the ticket of pull `id` carries a residual of gradients from as far back as `oldest`.
    Residual { part: PartId, id: CallId, oldest: Version },
    /// An heir has loaded its weights, and is about to ask its council whether the part is still its own.
    Loaded { part: PartId },
    /// A new owner starts from `parent`, or from the initial weights. It is dated from the part's last `Loaded`,
    /// since that is the moment for which the council has vouched.
    Own { part: PartId, parent: Option<Version>, version: Version, weights: Fingerprint },
    /// An owner has stopped because its council gave the part to another, and not by a handover.
    Deposed { part: PartId, version: Version },
    /// A council has left the part with no owner, in the epoch that begins with `version`.
    Vacated { part: PartId, version: Version },
    /// An owner gave its first answer of an epoch.
    Answered { part: PartId, version: Version },
    /// A holder has synced a checkpoint.
    Stored { part: PartId, version: Version, weights: Fingerprint },
    /// A council accepted a save, or a change of its holders.
    Saved { part: PartId, version: Version, weights: Fingerprint, holders: &'a [PeerId] },
    /// Every copy of the saved version `lost` is gone, and the part goes on from `resumed`.
    Lost { part: PartId, lost: Version, resumed: Option<Version> },
    /// The organiser's order, such as `give_up` or `rollback`, is about to be given. No `part` means all.
    Order { kind: &'static str, part: Option<PartId> },
    /// This node has caught another misbehaving.
    Suspect(&'a Suspicion),
    /// This node has come to show `suspect` as named, by its signature or by enough accusers.
    Named { suspect: PeerId, offence: Offence },
    /// A lookup returns.
    Lookup { client: ClientId, took: Duration, hosts: &'a [PeerId] },
}

pub trait Recorder: Send + Sync + 'static {
    fn record(&self, event: Event<'_>);

    /// The asks or the ends of one message's calls. A write for each would be most of what a call costs its caller.
    fn record_all(&self, events: &[Event<'_>]) {
        events.iter().for_each(|&event| self.record(event));
    }
}

/// The recorder of a node whose history is not recorded.
pub struct Unwatched;

impl Recorder for Unwatched {
    fn record(&self, _: Event<'_>) {}
}
