//! Keeping a spare copy of a save that its owner is not repairing (`scheduler/spares.rs`).

use hivemesh_ids::{PartId, PeerId};

use super::CopyHolder;
use crate::checkpoint::Digest;
use crate::checkpoint_store::Bundle;
use crate::limits::{HOLDERS_MAX, REPLICAS_MAX};
use crate::receipt::{ReceiptEntry, Voucher};
use crate::wire::{AskSaveStatus, AskVoucher, KeepSpare, PartCopy, SaveStatus};

/// The nearest replica may be behind, and the next may be dead.
const REPLICAS_ASKED_MAX: usize = 3;

impl CopyHolder {
    /// This node counts as their sender. Its own saves differ from them in having a serial.
    pub fn spares(&self) -> Vec<(PartId, Digest)> {
        self.context.store.unnumbered(self.context.id())
    }

    pub fn sign_voucher(&self, AskVoucher { part, label }: AskVoucher) -> Option<Voucher> {
        let entry = ReceiptEntry { digest: label.hash(part), serial: 0, base: None, elapsed_s: None };
        let is_here = self.context.store.labels().contains(&(part, label));
        is_here.then(|| Voucher::sign(&self.context.directory.net, vec![entry]))
    }

    /// `None` unless the copy is synced. A leader could fill a disk with checkpoints of its own, so another replica must
    /// say that this one is the part's last save.
    pub async fn keep_spare(&self, from: PeerId, request: KeepSpare) -> Option<()> {
        let (context, KeepSpare { part, mut copies, voucher, contacts }) = (&self.context, request);
        let (directory, council, label) = (&context.directory, context.layout.council_of(part), copies.label);
        (part.0 < context.layout.parts && directory.leader(council) == Some(from)).then_some(())?;
        let _one_at_a_time = self.spare_copying.get(usize::from(council))?.try_lock().ok()?;
        let is_here = self.spares().contains(&(part, label.digest));
        if is_here && context.store.fetch(part, label.digest).await.is_some() {
            return Some(());
        }
        contacts
            .into_iter()
            .take(HOLDERS_MAX + REPLICAS_MAX)
            .for_each(|contact| _ = directory.net.learn(contact));
        let mut replicas = if directory.signs_alone(council, from) {
            vec![from]
        } else {
            directory.signers(council, &[from])
        };
        replicas.truncate(REPLICAS_ASKED_MAX);
        let question =
            AskSaveStatus { council, generation: directory.generation(council), parts: [part].into() };
        let confirms = |_, statuses: Option<Vec<SaveStatus>>| {
            statuses?.iter().any(|status| (status.part, status.saved) == (part, Some(label))).then_some(())
        };
        directory.ask_any(replicas, 1, &question, confirms).await?;

        copies.holders.truncate(HOLDERS_MAX);
        // Another member's voucher lets a census believe a lone copy. It is asked for first, while the holders are still there.
        let is_anothers = |voucher: &Voucher| {
            voucher.names(part, label)
                && voucher.receipt.holder != context.id()
                && voucher.is_from_a_member(&directory.net)
        };
        let voucher = if from == context.id() {
            let holders = copies.holders.clone();
            directory.ask_any(holders, 1, &AskVoucher { part, label }, |_, one| one.filter(is_anothers)).await
        } else {
            Some(voucher).filter(is_anothers)
        };
        let checkpoint =
            context.retriever.retrieve(part, &copies, context.config.checkpoint_bytes_of(part)).await.ok()?;
        // With a branch of its own, it supersedes nothing.
        let copy = PartCopy { checkpoint, serial: 0, last_save: None, since: label.version };
        let vouchers = Vec::from_iter(voucher);
        self.note_spare(council);
        context.store.put(Bundle { sender: context.id(), copies: vec![copy], vouchers }).await.then_some(())
    }
}
