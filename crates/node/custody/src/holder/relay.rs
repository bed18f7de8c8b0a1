//! A holder's place in the chain of a large save (`owner/delivery.rs`): it fetches the delta from the holder before it, and
//! keeps that for the next. It also fetches the base from another holder, if it lacks that.
//!
//! The owner names both by their digests. So whoever passes on other bytes wastes a transfer and nothing more, and no bytes
//! are held against an owner but its own.

use std::collections::VecDeque;

use bytes::Bytes;
use futures::future::try_join;
use hivemesh_ids::PartId;
use hivemesh_ids::stand_in::scaled;
use tokio::sync::SemaphorePermit;

use super::CopyHolder;
use crate::checkpoint::{Copies, Digest};
use crate::limits::{CHECKPOINT_SLACK_BYTES, SAVE_BATCH_BYTES_MAX};
use crate::retrieve::transfer_time;
use crate::wire::{CopyOffer, Relay};

/// What a holder fetches for saves at once: three owners' batches. Any more is sent by its owner, whose requests the net bounds.
pub const FETCHED_BYTES_MAX: usize = 3 * SAVE_BATCH_BYTES_MAX;

/// The deltas that the next holders have yet to fetch, oldest first.
#[derive(Default)]
pub struct Outbox(VecDeque<(PartId, Digest, Bytes)>);

impl Outbox {
    pub fn put(&mut self, part: PartId, digest: Digest, delta: Bytes) {
        self.0.retain(|(other, ..)| *other != part);
        self.0.push_back((part, digest, delta));
        while self.0.iter().map(|(.., delta)| delta.len()).sum::<usize>() > SAVE_BATCH_BYTES_MAX {
            self.0.pop_front();
        }
    }

    pub fn take(&mut self, part: PartId, digest: Digest) -> Option<Bytes> {
        let place = self.0.iter().position(|one| (one.0, one.1) == (part, digest))?;
        self.0.remove(place).map(|(.., delta)| delta)
    }
}

impl CopyHolder {
    /// Fills in what the owner has left out of its offer, or returns `None`. The bytes count as held until the result is dropped.
    pub(super) async fn complete(&self, offer: &mut CopyOffer, relay: &Relay) -> Option<SemaphorePermit<'_>> {
        let (context, part) = (&self.context, offer.copy.checkpoint.part);
        let is_lacking = |base: &&Copies| {
            offer.base.is_none()
                && offer.copy.base() == Some(base.label.digest)
                && !context.store.has(part, base.label.digest)
        };
        let whole_bytes = context.config.checkpoint_bytes_of(part);
        let source = relay.source.map(|source| Copies { label: relay.label, holders: vec![source] });
        let delta = source.as_ref().map(|copies| (copies, whole_bytes.min(relay.bytes as usize)));
        let base = relay.base.as_ref().filter(is_lacking).map(|copies| (copies, whole_bytes));
        let bytes: usize = delta.iter().chain(&base).map(|&(_, bytes)| bytes).sum();
        let room = self.fetched_bytes.try_acquire_many(bytes as u32).ok()?;

        relay.contacts.iter().for_each(|contact| _ = context.directory.net.learn(contact.clone()));
        let fetch = async |wanted: Option<(&Copies, usize)>| {
            let Some((copies, bytes)) = wanted else { return Ok(None) };
            let fetched = context.retriever.retrieve(part, copies, bytes).await.ok();
            fetched.filter(|one| one.bytes.len() <= 2 * bytes + CHECKPOINT_SLACK_BYTES).map(Some).ok_or(())
        };
        let both = try_join(fetch(delta), fetch(base));
        let (delta, base) =
            self.world().within(transfer_time(scaled(SAVE_BATCH_BYTES_MAX)), both).await?.ok()?;
        if let Some(delta) = delta {
            offer.copy.checkpoint.bytes = delta.bytes;
        }
        offer.base = base.or(offer.base.take());
        Some(room)
    }
}
