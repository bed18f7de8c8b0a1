//! What a council's log holds, and what applying it does. Logs hold commands by their places in the enum.

use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_trust::{Endorsement, SignersCertificate};
use serde::{Deserialize, Serialize};

use super::{Owner, retired};
use crate::checkpoint::{Copies, Digest};
use crate::snapshots::Change;
use crate::wire::{Discard, GiveUp, Reclaim, SaveBatch};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Ends the given epoch of each part, and begins the next with `to` as its owner.
    Assign {
        /// The leader.
        by: PeerId,
        to: Owner,
        parts: Vec<(PartId, u32)>,
    },
    Save {
        by: Owner,
        batch: SaveBatch,
    },
    /// A holder reports that it no longer has these copies.
    ReportLostCopies {
        holder: PeerId,
        copies: Vec<(PartId, Digest)>,
    },
    /// It is [retired].
    ReportMissedSaves {
        saves: Vec<(PartId, Version)>,
    },
    /// The organiser's order to stop waiting for these saves. It applies only to parts that are still at them.
    GiveUp {
        order: GiveUp,
        saves: Vec<(PartId, Option<Version>)>,
    },
    /// The organiser's order to drop all older copies. It applies only to parts that have not branched again since.
    Discard(Discard),
    /// Ends a census, or the search for a save that is lost or given up. The part goes on from `from`, or from its
    /// initial weights.
    Resume {
        part: PartId,
        epoch: u32,
        serial: u32,
        from: Option<Copies>,
    },
    Snapshots(Change),
    /// Ends the named epoch of each part, and leaves it without an owner.
    Unassign {
        parts: Vec<(PartId, u32)>,
    },
    Certify(SignersCertificate),
    /// The same, but it never replaces the chain's last certificate.
    CertifyAppended(SignersCertificate),
    /// Changes of the catalog that two replicas have found right at this date.
    Seconded {
        now_s: u64,
        changes: Vec<Change>,
        endorsements: Vec<Endorsement>,
    },
    /// It is [retired].
    Doubt {
        epoch: u32,
    },
    /// It is [retired].
    Reviewed {
        part: PartId,
        epoch: u32,
        later: Option<Box<retired::LaterSave>>,
    },
    /// For parts in a census: the last generation never saved these. Only earlier releases say which parts `had_lost` a save.
    CensusFindings {
        had_lost: Vec<PartId>,
        never_saved: Vec<PartId>,
    },
    /// The part has just gone on from a later checkpoint than this save, which was given up. Nobody confirmed that one, so
    /// the save is reported and its copies are kept, as after any give-up.
    KeepGivenUp {
        part: PartId,
        save: Version,
    },
    /// One step of a change of witnesses: see [`WitnessList::change`](crate::witness::WitnessList::change).
    ChangeWitnesses {
        revision: u64,
        to: Vec<PeerId>,
    },
    /// On the organiser's order, parts go on from these copies, which they had abandoned. Their last saves are abandoned in turn.
    Reclaim {
        order: Reclaim,
        found: Vec<(PartId, Copies)>,
    },
    /// The part has just gone on from what a search found, and no member had its copy in this rollback's snapshot. So that order,
    /// which may have been obeyed long ago, is not to undo what it saves from now on.
    PassRollback {
        part: PartId,
        number: u64,
    },
    /// The part has just been rolled back in a council that has split. The order may have been meant for the other half, so the
    /// saves that it undoes are reported and kept.
    KeepUndone {
        part: PartId,
    },
}

/// What applying a command has done. The state machine does no I/O, so its replica logs and records these, in
/// `Replica::report`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    Saved(PartId, Copies),
    Lost {
        part: PartId,
        lost: Version,
        resumed: Option<Version>,
    },
    /// The part has no owner in the epoch that begins with this version.
    Vacated(PartId, Version),
    /// An owner or a certificate was recorded. Followers are about to be asked for their signatures, so the leader
    /// tells them the commit index at once.
    SignaturesDue,
}

impl Command {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Assign { .. } => "grant",
            Self::Save { .. } => "save",
            Self::ReportLostCopies { .. } => "report of a lost copy",
            _ => "command",
        }
    }
}
