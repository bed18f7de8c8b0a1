//! The calls by which holders and followers check what an owner says of its saves.

use std::future::ready;
use std::sync::Arc;

use super::Member;
use crate::wire::{AskReceipts, AskUnsaved, ShowReceipts};

impl Member {
    pub(super) fn serve_save_checks(self: &Arc<Self>) {
        let (net, member) = (&self.context.directory.net, Arc::downgrade(self));
        let replica = move |council: u16| member.upgrade()?.memberships.get(usize::from(council))?.replica();
        let replica_of = replica.clone();
        net.serve(move |_, AskUnsaved { council, generation, parts }| {
            let replica = replica_of(council).filter(|replica| replica.generation == generation);
            ready(replica.map(|replica| replica.unsaved(&parts)).unwrap_or_default())
        });
        let replica_of = replica.clone();
        net.serve(move |from, ShowReceipts { council, vouchers }| {
            if let Some(replica) = replica_of(council) {
                replica.note_receipts(from, vouchers);
            }
            ready(())
        });
        let context = Arc::downgrade(&self.context);
        net.serve(move |from, AskReceipts { council, saves }| {
            let receipts = replica(council).zip(context.upgrade()).map(|(replica, context)| {
                let on_disk = || context.store.vouchers(|part| saves.iter().any(|save| save.0 == part));
                replica.receipts(from, &saves, on_disk)
            });
            ready(receipts.unwrap_or_default())
        });
    }
}
