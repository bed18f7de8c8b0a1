//! How a leader commits an owner's saves. All of this is within step 5 of `owner/save.rs`, in this order:
//!
//! - The owner sends a [`Commit`], which asks for a commit: a `Command::Save` that it has signed, and its holders'
//!   receipts.
//! - The leader checks the signature and the receipts, and that the state machine would accept the save (here). It adds
//!   the command to its next entry (`requests.rs`), of which it proposes two a second at most (`leader.rs`).
//! - Each follower verifies the signature again before it appends the entry (`validation.rs`).
//! - Raft commits the entry, and every replica applies it by the rules of [`CouncilState::would_accept`].
//! - A majority of the witnesses signs for that (`marking.rs`). The saves that those rules accept now count as saved.
//! - The leader tells the owner which saves the new state lacks, and which holders to replace. The owner has a second
//!   replica confirm the rest: it asks in `directory/opinions.rs`, and is answered in `cross_checks.rs`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hivemesh_ids::{PartId, PeerId};

use super::{Replica, ReplicaState};
use crate::limits::{PARTNERS, SAVE_BATCH_PARTS_MAX};
use crate::receipt::StorageReceipt;
use crate::scheduler::Scheduler;
use crate::state_machine::{Command, CouncilState, Owner, PartRecord, SignedCommand};
use crate::wire::{Commit, CommitReply, SaveBatch};

/// By then a node has read the requests that waited while it slept. Their receipts may be of any age.
const AWAKE_MIN: Duration = Duration::from_secs(2);

impl Replica {
    /// `None` tells the owner to ask again.
    pub async fn commit(self: &Arc<Self>, from: PeerId, commit: Commit) -> Option<CommitReply> {
        let Commit { life, batch, signature, receipts, released, .. } = commit;
        let by = Owner { peer: from, life };
        let save = SignedCommand { command: Command::Save { by, batch: batch.clone() }, signature };
        if !(is_within_bounds(&batch) && self.leads() && save.is_genuine(self.scope)) {
            return None;
        }
        // Without witnesses, a save would rest on the word of the founder's disk.
        self.state
            .lock()
            .raft
            .state()
            .filter(|(_, state)| batch.saves.is_empty() || !state.witnesses.is_empty())?;
        // An earlier attempt's answer came too late. On slow disks, so would any that waited for another entry.
        if self.has_confirmed(&batch, &released) {
            return Some(CommitReply { refused: Vec::new(), strangers: Vec::new() });
        }
        let is_awake =
            self.directory.net.online_since().is_some_and(|since| self.world().since(since) >= AWAKE_MIN);
        (is_awake || batch.saves.is_empty()).then_some(())?;
        let strangers = self.strangers(by, &batch)?;
        let has_receipts = strangers.is_empty() && self.check_receipts(by, &batch, &receipts)?;
        // A batch that fails is left out of the entry, but still waits for it. So every answer is read from the
        // committed state, and a save that an earlier attempt recorded is not called refused.
        let is_relayed = |state: &CouncilState| has_receipts && may_enter_log(state, by, &batch);
        let unrecorded = |state: &CouncilState| -> Vec<PartId> {
            batch.saves.iter().filter(|save| !state.has_recorded(save)).map(|save| save.part).collect()
        };
        // The parts that the owner hands over get their new owners in the same entry, just after their last saves, and
        // never without them.
        let propose = |scheduler: &Scheduler, state: &CouncilState| {
            let staying = if is_relayed(state) { Vec::new() } else { unrecorded(state) };
            let going: BTreeSet<_> =
                released.into_iter().filter(|(part, _)| !staying.contains(part)).collect();
            scheduler.pass_on(state, by, &Vec::from_iter(going))
        };
        let answer =
            |_: &Scheduler, state: &CouncilState| CommitReply { refused: unrecorded(state), strangers };
        self.relay_and_answer(|state| is_relayed(state).then_some(save), propose, answer).await
    }

    /// Whether the confirmed state has all these saves, and the `released` epochs have ended. No later leader or era undoes that.
    fn has_confirmed(&self, batch: &SaveBatch, released: &[(PartId, u32)]) -> bool {
        self.state.lock().raft.confirmed().is_some_and(|(_, state)| {
            let has_ended = |(part, epoch): &(PartId, u32)| {
                state.records.get(part).is_some_and(|record| record.epoch > *epoch)
            };
            batch.saves.iter().all(|save| state.has_recorded(save)) && released.iter().all(has_ended)
        })
    }

    /// The holders that this leader has not heard from, and that no recorded save names. An owner could have made their
    /// keys up, or taken those of its pure clients. But they may also have died with the leader that knew them.
    fn strangers(&self, by: Owner, batch: &SaveBatch) -> Option<Vec<PeerId>> {
        let own = self.state.lock();
        let (leader, (_, state)) = (own.leader_state.as_ref()?, own.raft.state()?);
        let is_member = |peer: PeerId| {
            let holds = |record: &PartRecord| {
                record.saved.as_ref().is_some_and(|saved| saved.holders.contains(&peer))
            };
            // The state machine accepts a save only from the member that it has as the owner.
            peer == by.peer
                || (leader.scheduler.has_heard_from(peer) && self.directory.net.member_behind(peer) == peer)
                || state.records.values().any(holds)
        };
        Some(batch.holders.iter().copied().filter(|&peer| !is_member(peer)).collect())
    }

    /// Whether the holders have signed for the saves. `None` if this replica can't tell yet.
    fn check_receipts(&self, by: Owner, batch: &SaveBatch, receipts: &[StorageReceipt]) -> Option<bool> {
        let ReplicaState { raft, leader_state, .. } = &mut *self.state.lock();
        let (leader, (_, state)) = (leader_state.as_mut()?, raft.state()?);
        Some(leader.receipts.admit(state, by, batch, receipts, self.world().now()))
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
