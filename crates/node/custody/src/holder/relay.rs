//! A holder's place in the chain of a large save (`owner/delivery.rs`): it fetches the delta from the first holder,
//! or keeps it for those after. It also fetches the base from another holder, if it lacks that.
//!
//! The owner names both by their digests. So whoever passes on other bytes wastes a transfer and nothing more, and no bytes
//! are held against an owner but its own.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use futures::future::try_join;
use hivemesh_ids::stand_in::scaled;
use hivemesh_ids::{PartId, PeerId};
use parking_lot::Mutex;

use super::CopyHolder;
use crate::checkpoint::{Checkpoint, Copies, Digest, hashing};
use crate::limits::{CHECKPOINT_SLACK_BYTES, SAVE_BATCH_BYTES_MAX};
use crate::retrieve::transfer_time;
use crate::wire::{CopyOffer, Relay};

/// What a holder fetches for saves at once: three owners' batches. Any more is sent by its owner, whose requests the net bounds.
const FETCHED_BYTES_MAX: usize = 3 * SAVE_BATCH_BYTES_MAX;
const FETCHED_BYTES_OF_ONE_OWNER_MAX: usize = FETCHED_BYTES_MAX / 2;
/// A delta's length is its owner's word. Each fetch counts for this much at least, which bounds their number.
const FETCH_BYTES_MIN: usize = 1 << 20;

/// An owner's bytes among those that are being fetched, until it is dropped.
pub struct Room<'a>(&'a Mutex<BTreeMap<PeerId, usize>>, PeerId, usize);

impl<'a> Room<'a> {
    fn take(fetching: &'a Mutex<BTreeMap<PeerId, usize>>, owner: PeerId, bytes: usize) -> Option<Self> {
        let mut by_owner = fetching.lock();
        let own = by_owner.get(&owner).unwrap_or(&0) + bytes;
        let fits = own <= FETCHED_BYTES_OF_ONE_OWNER_MAX
            && by_owner.values().sum::<usize>() + bytes <= FETCHED_BYTES_MAX;
        fits.then(|| {
            by_owner.insert(owner, own);
            Self(fetching, owner, bytes)
        })
    }
}

impl Drop for Room<'_> {
    fn drop(&mut self) {
        let mut by_owner = self.0.lock();
        by_owner.entry(self.1).and_modify(|bytes| *bytes -= self.2);
        by_owner.retain(|_, bytes| *bytes > 0);
    }
}

/// The last deltas that were kept for other holders to fetch, oldest first.
#[derive(Default)]
pub struct Outbox(VecDeque<(PartId, Digest, Bytes)>);

impl Outbox {
    fn put(&mut self, part: PartId, digest: Digest, delta: Bytes) {
        self.0.retain(|(other, ..)| *other != part);
        self.0.push_back((part, digest, delta));
        while self.0.iter().map(|(.., delta)| delta.len()).sum::<usize>() > SAVE_BATCH_BYTES_MAX {
            self.0.pop_front();
        }
    }

    pub fn get(&self, part: PartId, digest: Digest) -> Option<Bytes> {
        self.0.iter().find(|one| (one.0, one.1) == (part, digest)).map(|(.., delta)| delta.clone())
    }
}

impl CopyHolder {
    /// Keeps a delta for the next holder, if it has the digest by which its owner names it. Under another, it would be served in
    /// place of a saved checkpoint.
    pub(super) async fn pass_on(&self, delta: Checkpoint) {
        let intact = hashing(self.world(), delta.bytes.len(), || delta.is_intact().then_some(delta));
        if let Some(Checkpoint { part, label, bytes }) = intact.await {
            self.outbox.lock().put(part, label.digest, bytes);
        }
    }

    /// Fills in what the owner has left out of its offer, or returns `None`. The bytes count as held until the result is dropped.
    pub(super) async fn complete(
        &self,
        owner: PeerId,
        offer: &mut CopyOffer,
        relay: &Relay,
    ) -> Option<Room<'_>> {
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
        let bytes: usize = delta.iter().chain(&base).map(|&(_, bytes)| bytes.max(FETCH_BYTES_MIN)).sum();
        let room = Room::take(&self.fetching, owner, bytes)?;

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
