//! This node as a holder of other members' saves, and of parts of snapshots.
//!
//! [`store`] decides what it takes, and [`audit`] what it may drop. The files are in the
//! [checkpoint store](crate::checkpoint_store) and the [snapshot store](crate::snapshot_store::SnapshotStore).

mod audit;
mod relay;
mod snapshots;
mod spares;
mod store;
mod successors;
mod thinning;
mod vouching;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use hivemesh_ids::{PartId, PeerId};
use hivemesh_net::Turns;
use hivemesh_world::World;
use parking_lot::Mutex;

use crate::checkpoint::{Digest, hashing};
use crate::checkpoint_store::READ_RETRY;
use crate::context::Context;
use crate::limits::BUNDLE_BYTES_MAX;
use crate::membership::{CouncilMembership, Memberships};
use crate::snapshot_store::SnapshotStore;
use crate::wire::{Challenge, DiskInventory, FetchCheckpoint, HeldCopies};
use audit::AuditState;

pub struct CopyHolder {
    context: Arc<Context>,
    memberships: Memberships,
    pub(crate) snapshots: SnapshotStore,
    /// By the council's number.
    audits: Vec<Mutex<AuditState>>,
    /// Each is held while this node copies parts of snapshots for that council.
    snapshot_copying: Vec<tokio::sync::Mutex<()>>,
    /// The same for a spare copy of a save.
    spare_copying: Vec<tokio::sync::Mutex<()>>,
    /// A call of a few bytes has a whole file read, or a whole checkpoint rebuilt. They are apart, so that no number
    /// of readers holds up a save.
    reading: Turns,
    storing: Turns,
    readings: Mutex<vouching::Readings>,
    outbox: Mutex<relay::Outbox>,
    /// The bytes that are being fetched for each owner's saves.
    fetching: Mutex<BTreeMap<PeerId, usize>>,
}

impl CopyHolder {
    pub fn new(context: Arc<Context>, memberships: Memberships, snapshots: SnapshotStore) -> Arc<Self> {
        let (expert_bytes, shard_bytes) = context.config.checkpoint_bytes;
        let file_bytes = expert_bytes.max(shard_bytes).max(BUNDLE_BYTES_MAX);
        Arc::new(Self {
            // A file and its checkpoints are in memory together, and a save has its base's as well.
            reading: Turns::of_bytes(2 * file_bytes),
            storing: Turns::of_bytes(4 * file_bytes),
            readings: Mutex::default(),
            outbox: Mutex::default(),
            fetching: Mutex::default(),
            audits: memberships.iter().map(|_| Mutex::default()).collect(),
            snapshot_copying: memberships.iter().map(|_| Default::default()).collect(),
            spare_copying: memberships.iter().map(|_| Default::default()).collect(),
            context,
            memberships,
            snapshots,
        })
    }

    pub fn holds_copies(&self, council: u16) -> bool {
        self.context.store.holds_any(|part| self.context.layout.council_of(part) == council)
    }

    /// Whether this node has a save of one of the council's parts, or a snapshot's copy of one.
    pub fn holds_anything(&self, council: u16) -> bool {
        self.holds_copies(council)
            || self.snapshots.holds_any(|part| self.context.layout.council_of(part) == council)
    }

    pub fn copies(&self, is_wanted: impl Fn(PartId) -> bool) -> HeldCopies {
        let items = self.snapshots.holdings(|item| is_wanted(item.part)).items;
        let unlisted = self.snapshots.unlisted().into_iter().filter(|item| is_wanted(item.part)).collect();
        HeldCopies {
            saves: self.context.store.labels().into_iter().filter(|&(part, _)| is_wanted(part)).collect(),
            items,
            unlisted,
        }
    }

    /// A checkpoint from this node's disk, whether it is there as a save or as a part of a snapshot.
    pub async fn read_copy(&self, part: PartId, digest: Digest) -> Option<Bytes> {
        match self.context.store.fetch(part, digest).await {
            Some(bytes) => Some(bytes),
            None => self.snapshots.fetch(part, digest).await,
        }
    }

    pub async fn keep_retrying_reads(self: Arc<Self>) {
        loop {
            self.world().sleep(READ_RETRY).await;
            self.context.store.retry_failed_reads().await;
            self.snapshots.retry_failed_reads().await;
        }
    }

    pub async fn answer_fetch(&self, from: PeerId, request: FetchCheckpoint) -> Option<Bytes> {
        if let Some(delta) = self.outbox.lock().get(request.part, request.digest) {
            return Some(delta);
        }
        let member = self.context.directory.net.member_behind(from);
        self.reading.take(member, self.read_copy(request.part, request.digest)).await?
    }

    pub async fn answer_challenge(&self, from: PeerId, challenge: Challenge) -> Option<Digest> {
        let answer = async {
            let (bytes, me) = (self.read_copy(challenge.part, challenge.digest).await?, self.context.id());
            Some(hashing(self.world(), bytes.len(), move || challenge.answer(me, &bytes)).await)
        };
        // An owner takes a late answer for a missing copy, so no crowd of readers may keep it waiting.
        let turns = if self.context.store.has_copies_from(from) { &self.storing } else { &self.reading };
        turns.take(self.context.directory.net.member_behind(from), answer).await?
    }

    /// All that this node has of a council's parts, for a census or a search for a lost part.
    pub fn inventory(&self, membership: &CouncilMembership) -> DiskInventory {
        let is_wanted = |part| self.context.layout.council_of(part) == membership.council;
        let items = self.snapshots.holdings(|item| is_wanted(item.part)).items;
        DiskInventory {
            held: self.context.store.labels().into_iter().filter(|&(part, _)| is_wanted(part)).collect(),
            vouchers: self.context.store.vouchers(is_wanted),
            in_snapshots: items.into_iter().map(|item| (item.part, item.label)).collect(),
            first_council: membership.first_council(),
        }
    }

    fn world(&self) -> &World {
        self.context.world()
    }

    /// Such a holder signs for every save, and never tells its council what it lacks.
    #[cfg(feature = "hostile")]
    fn keeps_nothing(&self) -> bool {
        self.world().is_attacking(hivemesh_world::Attack::NoStore)
    }
}
