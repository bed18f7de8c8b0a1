//! A leader checks other owners' receipts, and its followers check its own: they append no save of the leader's until another
//! member has signed for that checkpoint, which a holder does only after its check.
//!
//! Receipts are not in the log. The leader shows them just before the entry, and a follower that has missed that asks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use futures::future::{join, join_all, select};
use hivemesh_ids::{PartId, PeerId};

use crate::checkpoint::{Digest, Label};
use crate::limits::{CALL_TIME, HOLDERS_MAX, REPLICAS_MAX, SAVE_BATCH_PARTS_MAX, TICK};
use crate::receipt::Voucher;
use crate::replica::Replica;
use crate::state_machine::{Command, SignedCommand};
use crate::wire::{AskReceipts, AskSaveStatus, AskVoucher, Save, SaveBatch, SaveStatus};

/// Eight for each entry that a log keeps. A follower that needs an older one is told by another replica that it is past.
const RECEIPTS_KEPT: usize = 2048;
const PROVEN_MAX: usize = 1 << 15;

#[derive(Default)]
pub struct OwnSaves {
    /// For this node's own saves, the newest first.
    receipts: VecDeque<Voucher>,
    /// A leader, and the hashes of the labels that it may record as its own saves, each up to which serial.
    proven: Option<(PeerId, BTreeMap<Digest, u32>)>,
}

impl OwnSaves {
    fn prove(&mut self, leader: PeerId, hashes: impl Iterator<Item = (Digest, u32)>) {
        self.proven.take_if(|(known, proven)| *known != leader || proven.len() > PROVEN_MAX);
        self.proven.get_or_insert((leader, BTreeMap::new())).1.extend(hashes);
    }

    fn is_proven(&self, leader: PeerId, save: &Save) -> bool {
        let hash = save.label.hash(save.part);
        self.proven
            .as_ref()
            .is_some_and(|(known, proven)| *known == leader && proven.get(&hash) >= Some(&save.serial))
    }
}

impl Replica {
    pub fn note_receipts(&self, owner: PeerId, mut vouchers: Vec<Voucher>) {
        let net = &self.directory.net;
        if owner == net.id() {
            let receipts = &mut self.state.lock().last_saves.own.receipts;
            vouchers.into_iter().for_each(|voucher| receipts.push_front(voucher));
            receipts.truncate(RECEIPTS_KEPT);
        } else if self.state.lock().leader.is_some_and(|(_, leader)| leader == owner) {
            vouchers.retain(|voucher| voucher.receipt.holder != owner && voucher.is_from_a_member(net));
            let entries = vouchers.iter().flat_map(|voucher| &voucher.receipt.entries);
            self.state.lock().last_saves.own.prove(owner, entries.map(|entry| (entry.digest, u32::MAX)));
        }
    }

    /// One for each of these saves of this node's, for another replica. After a restart, they are `on_disk` with its own copies.
    pub fn receipts(
        &self,
        asker: PeerId,
        saves: &[(PartId, Label)],
        on_disk: impl FnOnce() -> Vec<Voucher>,
    ) -> Vec<Voucher> {
        let has_replica =
            self.state.lock().raft.state().is_some_and(|(all, _)| all.replica_of(asker).is_some());
        if !has_replica {
            return Vec::new();
        }
        let mut wanted: BTreeSet<Digest> = saves.iter().map(|(part, label)| label.hash(*part)).collect();
        let is_wanted = |one: &&Voucher| {
            one.receipt.entries.iter().filter(|entry| wanted.remove(&entry.digest)).count() > 0
        };
        let (on_disk, state) = (on_disk(), self.state.lock());
        state.last_saves.own.receipts.iter().chain(&on_disk).filter(is_wanted).cloned().collect()
    }

    /// Whether somebody else vouches for each of the leader's own saves among the `commands`.
    pub(super) async fn are_own_saves_vouched_for(&self, leader: PeerId, commands: &[SignedCommand]) -> bool {
        let unproven = || {
            let (state, mut unproven) = (self.state.lock(), Vec::new());
            for signed in commands {
                if let Command::Save { by, batch } = &signed.command
                    && by.peer == leader
                {
                    let saves =
                        batch.saves.iter().filter(|save| !state.last_saves.own.is_proven(leader, save));
                    let is_past = |save| state.raft.state().is_some_and(|(_, state)| state.is_past(save));
                    unproven.extend(saves.filter(|save| !is_past(save)).map(|save| (batch, save)));
                }
            }
            unproven.truncate(SAVE_BATCH_PARTS_MAX);
            unproven
        };
        let saves = unproven();
        if saves.is_empty() || self.directory.signs_alone(self.council, leader) {
            return true;
        }
        let saves = saves.iter().map(|(_, save)| (save.part, save.label)).collect();
        let shown =
            self.directory.call(leader, &AskReceipts { council: self.council, saves }, CALL_TIME).await;
        self.note_receipts(leader, shown.unwrap_or_default());

        let saves = unproven();
        let is_done = async {
            while !unproven().is_empty() {
                self.world().sleep(TICK).await;
            }
        };
        let of_holders = join_all(saves.iter().map(|(batch, save)| self.ask_holders(leader, batch, save)));
        select(std::pin::pin!(is_done), std::pin::pin!(join(self.ask_replicas(leader, &saves), of_holders)))
            .await;
        unproven().is_empty()
    }

    async fn ask_holders(&self, leader: PeerId, batch: &SaveBatch, save: &Save) {
        let holders =
            save.held_by.iter().take(HOLDERS_MAX).filter_map(|&at| batch.holders.get(usize::from(at)));
        let (others, &Save { part, label, .. }) =
            (holders.copied().filter(|&one| one != leader).collect(), save);
        let is_true = |one: &Voucher| one.names(part, label) && one.is_from_a_member(&self.directory.net);
        let found = self
            .directory
            .ask_any(others, 1, &AskVoucher { part, label }, |_, one| one.filter(is_true))
            .await;
        self.note_receipts(leader, Vec::from_iter(found));
    }

    /// Holders drop a save that has been followed by another. By then other replicas' confirmed records are past it.
    async fn ask_replicas(&self, leader: PeerId, saves: &[(&SaveBatch, &Save)]) {
        let parts = saves.iter().map(|(_, save)| save.part).collect();
        let question = AskSaveStatus { council: self.council, generation: self.generation, parts };
        let note = |_, statuses: Option<Vec<SaveStatus>>| {
            let statuses = statuses?;
            let is_past = |save: &&Save| {
                let place = ((save.label.version.generation, save.label.version.epoch), save.serial);
                statuses
                    .iter()
                    .filter(|status| status.part == save.part)
                    .any(|status| status.saved == Some(save.label) || (status.current, status.serial) > place)
            };
            let past = saves.iter().map(|&(_, save)| save).filter(is_past);
            self.state
                .lock()
                .last_saves
                .own
                .prove(leader, past.map(|save| (save.label.hash(save.part), save.serial)));
            None::<()>
        };
        let others = self.directory.signers(self.council, &[leader, self.directory.net.id()]);
        self.directory.ask_any(others, REPLICAS_MAX, &question, note).await;
    }
}
