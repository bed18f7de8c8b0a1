//! How a leader commits an owner's saves. All of this is within step 5 of `owner/save.rs`, in this order:
//!
//! - The owner sends a [`Commit`], which asks for a commit: a `Command::Save` that it has signed, and its holders'
//!   receipts.
//! - The leader checks the signature and the receipts, and that the state machine would accept the save (here). It adds
//!   the command to its next entry (`requests.rs`), of which it proposes two a second at most (`leader.rs`).
//! - Each follower verifies the signature again before it appends the entry (`validation.rs`).
//! - Raft commits the entry, and every replica applies it by the rules of [`CouncilState::would_accept`]. The saves
//!   that those rules accept now count as saved.
//! - The leader tells the owner which saves the new state lacks. The owner has a second replica confirm the rest: it
//!   asks in `opinions.rs`, and is answered in `cross_checks.rs`.

use std::collections::BTreeSet;
use std::sync::Arc;

use hivemesh_ids::{PartId, PeerId};

use super::{Replica, ReplicaState};
use crate::limits::{MEMBER_UNPOLLED, PARTNERS, SAVE_BATCH_PARTS_MAX};
use crate::receipt::StorageReceipt;
use crate::scheduler::Scheduler;
use crate::state_machine::{Command, CouncilState, Owner, PartRecord, SaveBatch, SignedCommand};
use crate::wire::Commit;

impl Replica {
    /// Returns the parts whose saves were refused. `None` tells the owner to ask again.
    pub async fn commit(self: &Arc<Self>, from: PeerId, commit: Commit) -> Option<Vec<PartId>> {
        let Commit { life, batch, signature, receipts, released, .. } = commit;
        let by = Owner { peer: from, life };
        let save = SignedCommand { command: Command::Save { by, batch: batch.clone() }, signature };
        if !(is_within_bounds(&batch) && self.leads() && save.is_genuine(self.scope)) {
            return None;
        }
        let has_receipts = self.check_receipts(by, &batch, &receipts)?;
        // A batch that fails is left out of the entry, but still waits for it. So every answer is read from the
        // committed state, and a save that an earlier attempt recorded is not called refused.
        let relay = |state: &CouncilState| (has_receipts && may_enter_log(state, by, &batch)).then_some(save);
        // The parts that the owner hands over get their new owners in the same entry, just after their last saves.
        let propose = |scheduler: &Scheduler, state: &CouncilState| {
            let released: Vec<_> = released.iter().copied().collect::<BTreeSet<_>>().into_iter().collect();
            scheduler.pass_on(state, by, &released)
        };
        let answer = |_: &Scheduler, state: &CouncilState| {
            batch.saves.iter().filter(|save| !state.has_recorded(save)).map(|save| save.part).collect()
        };
        self.relay_and_answer(relay, propose, answer).await
    }

    /// Whether the holders are members and have signed for the saves. `None` if this replica can't tell yet.
    fn check_receipts(&self, by: Owner, batch: &SaveBatch, receipts: &[StorageReceipt]) -> Option<bool> {
        let ReplicaState { raft, leader_state, first_members, .. } = &mut *self.state.lock();
        let (leader, (configuration, state)) = (leader_state.as_mut()?, raft.state()?);
        // An owner could otherwise sign receipts itself, with made-up keys or those of its pure clients.
        let is_member = |&peer: &PeerId| {
            let holds = |record: &PartRecord| {
                record.saved.as_ref().is_some_and(|saved| saved.holders.contains(&peer))
            };
            (leader.scheduler.has_heard_from(peer) && self.directory.net.member_behind(peer) == peer)
                || state.records.values().any(holds)
        };
        let are_members = batch.holders.iter().all(is_member);
        // A new leader may not have heard from the holders yet, so it doesn't refuse a true owner for that.
        let is_owner =
            || batch.saves.iter().any(|save| state.would_accept(by, &batch.holders, save).is_some());
        if !are_members && is_owner() && leader.scheduler.time_as_leader() < MEMBER_UNPOLLED {
            return None;
        }
        // Those that are no longer running never will be noted.
        let running = batch.holders.iter().copied().filter(|&peer| leader.scheduler.stays(peer));
        if are_members && first_members.lacks((configuration, state), running) {
            return None;
        }
        Some(are_members && leader.receipts.admit(state, by, batch, receipts, self.world().now()))
    }
}

/// A save's holders are at most its owner, the owner's partners and an heir. Each part of a batch may have its own
/// heir.
fn is_within_bounds(batch: &SaveBatch) -> bool {
    batch.holders.len() <= SAVE_BATCH_PARTS_MAX + PARTNERS + 1
        && batch.saves.len() <= SAVE_BATCH_PARTS_MAX
        && batch.saves.iter().all(|save| save.held_by.len() <= PARTNERS + 2)
}

/// The owner has signed the batch as a whole, so it enters the log whole or not at all. At least one save must be
/// acceptable, or any stranger could fill the log. The others must be beyond ever being accepted, or they would
/// escape the check of receipts.
fn may_enter_log(state: &CouncilState, by: Owner, batch: &SaveBatch) -> bool {
    let (accepted, rest): (Vec<_>, Vec<_>) =
        batch.saves.iter().partition(|save| state.would_accept(by, &batch.holders, save).is_some());
    !accepted.is_empty() && rest.iter().all(|save| state.is_past(save))
}
