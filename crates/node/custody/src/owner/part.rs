//! What an owner knows of one epoch of one part.

use std::collections::BTreeSet;
use std::time::Instant;

use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_trust::Endorsement;
use hivemesh_world::Task;

use super::draft::{Draft, SaveCost};
use super::setback::Setback;
use crate::checkpoint::{Checkpoint, Digest, Label};
use crate::limits::STEP_BELIEVED_MAX;
use crate::wire::{SaveToCheck, TaskKind};

/// It is dropped when the epoch ends, and an epoch that has ended never comes back, whatever a leader says.
pub struct OwnedPart {
    /// The generation and the epoch, at step 0.
    pub epoch_start: Version,
    /// The number of the last rollback that the part has been through.
    pub rollback: u64,
    /// What the leader last told this node to do with it.
    pub task: TaskKind,
    /// See [`PartTask::unsaved_s`](crate::wire::PartTask).
    pub unsaved_s: u32,
    pub phase: PartPhase,
    /// The host has its weights. It is still loading until the council has confirmed the epoch.
    pub is_installed: bool,
    /// Where the part's present branch begins: its [`Lineage::since`](crate::lineage::Lineage).
    pub branch_start: Version,
    pub leased_until: Option<Instant>,
    pub proof: OwnershipProof,

    /// What the council has as saved: the checkpoint that the epoch began from, or its last save.
    pub saved: Option<SavedCheckpoint>,
    /// The epoch began from the weights that this node had in an earlier one, which are ahead of the save that it was given.
    pub is_carried_over: bool,
    /// When the saved checkpoint was taken, or when this node loaded it.
    pub saved_taken: Option<Instant>,
    /// Attempts to save are numbered from 1 in each epoch. These are the last one committed, and the last one made.
    pub saved_serial: u32,
    pub last_serial: u32,
    /// The last attempt that the council has been asked to record.
    pub submitted: Option<Submission>,
    /// What the last attempt to save in this epoch cost.
    pub cost: Option<SaveCost>,
    /// When it first stepped after its last save.
    pub unsaved_since: Option<Instant>,
    /// Its turn to be saved has come.
    pub is_due: bool,
    /// For a large part, those who were to hold its copies at its last turn.
    pub partners: Option<BTreeSet<PeerId>>,
    /// The heir that its last save was sent to, whether or not that signed in time.
    pub offered_to: Option<PeerId>,
    /// A holder of its last save has failed a challenge, so it is saved again even if it doesn't step.
    pub has_failed_holder: bool,
    /// A checkpoint that reached too few holders, and is to be sent again as it is.
    pub to_repeat: Option<Box<Draft>>,
    /// How its last attempt to save failed, if it did.
    pub setback: Option<Setback>,
    /// Since when its leader has asked for an urgent repair.
    pub short_since: Option<Instant>,
    /// The urgent repairs that were begun since its newest work was last saved.
    pub repairs_begun: u32,
    /// Its last attempt was a new checkpoint, and a holder refused that.
    pub was_newest_refused: bool,
}

pub enum PartPhase {
    Loading {
        _task: Task,
    },
    Running,
    /// It has taken no gradients since this time, because it is being handed over.
    Frozen(Instant),
    /// It was given back at this time. A council that had nobody to give it to must be asked again.
    Released(Instant),
}

/// The owner keeps the bytes in memory, because the next checkpoint travels as a delta from them.
#[derive(Clone)]
pub struct SavedCheckpoint {
    pub checkpoint: Checkpoint,
    pub holders: Vec<PeerId>,
}

/// An attempt to save that has reached three disks.
#[derive(Clone, Copy)]
pub struct Submission {
    pub label: Label,
    pub serial: u32,
}

impl Submission {
    pub fn to_check(self, part: PartId) -> SaveToCheck {
        let reached = (self.label.version.epoch, self.serial);
        SaveToCheck { part, digest: Some(self.label.digest), reached, version: None }
    }
}

/// How the owner shows that the epoch is its own, and that it began from the right save.
#[derive(Default)]
pub struct OwnershipProof {
    /// The save that the epoch began from.
    pub origin: Option<Digest>,
    /// The next save must name that origin. This ends once the council has accepted a save.
    pub must_show_origin: bool,
    /// The signatures on its ownership certificate.
    pub endorsements: Vec<Endorsement>,
    /// The number of the council's list of signers, if that list lets one voter sign alone.
    pub sole_signers_number: Option<u64>,
    pub renewal: Option<Task>,
    /// When it last asked for new signatures because a caller refused these.
    pub replaced_at: Option<Instant>,
}

impl OwnedPart {
    pub fn new(epoch_start: Version, rollback: u64, task: TaskKind, phase: PartPhase) -> Self {
        let origin = task.origin();
        Self {
            epoch_start,
            rollback,
            task,
            unsaved_s: 0,
            phase,
            is_installed: false,
            branch_start: Version::default(),
            leased_until: None,
            proof: OwnershipProof { origin, must_show_origin: origin.is_some(), ..Default::default() },
            saved: None,
            is_carried_over: false,
            saved_taken: None,
            saved_serial: 0,
            last_serial: 0,
            submitted: None,
            cost: None,
            unsaved_since: None,
            is_due: false,
            partners: None,
            offered_to: None,
            has_failed_holder: false,
            to_repeat: None,
            setback: None,
            short_since: None,
            repairs_begun: 0,
            was_newest_refused: false,
        }
    }

    /// A leader can't take a part back to before a rollback that its last save has been through. A council that is founded
    /// anew would obey that order again.
    pub fn last_rollback(&self) -> u64 {
        self.rollback.max(self.saved.as_ref().map_or(0, |saved| saved.checkpoint.label.rollback))
    }

    /// Whether its weights descend from the save with which this task begins.
    pub fn descends_from(&self, task: &TaskKind) -> bool {
        task.origin() == self.proof.origin
            || matches!(task, TaskKind::Start(Some(copies)) if copies.label.version.same_epoch(self.epoch_start))
    }

    /// An epoch that was carried over has no version for the weights of an earlier epoch's save.
    pub fn can_resend(&self) -> bool {
        !self.is_carried_over || self.saved_serial > 0
    }

    pub fn submitted_version(&self) -> Option<Version> {
        self.submitted.map(|submission| submission.label.version)
    }

    pub fn has_loaded(&self) -> bool {
        !matches!(self.phase, PartPhase::Loading { .. })
    }

    pub fn is_unsaved(&self, version: Version) -> bool {
        let saved = self.saved.as_ref().map(|saved| saved.checkpoint.label.version);
        version.step != version_in(self.epoch_start, saved).step
    }
}

/// The version that the weights of the `saved` one, or the initial ones, have in an epoch. A step is its owner's word, so
/// an heir counts afresh from one that is absurd. The epoch is higher, so the version rises all the same.
pub fn version_in(epoch: Version, saved: Option<Version>) -> Version {
    let believed = saved.filter(|saved| saved.same_epoch(epoch) || saved.step <= STEP_BELIEVED_MAX);
    Version { step: believed.map_or(0, |saved| saved.step), ..epoch }
}
