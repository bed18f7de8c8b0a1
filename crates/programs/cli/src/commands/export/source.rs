//! Where an export's parts come from.

use anyhow::Result;
use bytes::Bytes;
use hivemesh_corpus::Digest;
use hivemesh_custody::{PartState, SnapshotId, SnapshotReader};
use hivemesh_ids::PartId;
use hivemesh_node::{Credit, Guest};
use hivemesh_run::{Invite, RunFile};

use crate::guest;

const EXPORT_TRIES: usize = 4;

pub enum Fetched {
    Saved(PartState),
    /// The save that was wanted can't be had, and this came before it.
    Older(PartState),
    NeverSaved,
}

pub trait ExportSource {
    fn run(&self) -> &RunFile;

    /// An export that was cut off is resumed only from a source with the same identity.
    fn identity(&self) -> Option<String>;

    async fn fetch(&self, part: PartId) -> Result<Fetched>;

    /// A replicated piece of the corpus, checked against its name.
    async fn piece(&self, digest: Digest) -> Option<Bytes>;

    /// The manifests that the organiser's orders name, beside the run file's.
    async fn later_manifests(&self) -> Vec<Digest>;

    async fn credit(&self) -> Credit;
}

/// The last saves of a running swarm.
pub struct SwarmSource<'a> {
    pub guest: &'a Guest,
    pub invite: &'a Invite,
}

impl ExportSource for SwarmSource<'_> {
    fn run(&self) -> &RunFile {
        &self.guest.run
    }

    /// Parts from before a rollback must not be mixed with those from after it.
    fn identity(&self) -> Option<String> {
        Some(format!(
            "the swarm of {} after rollback {}",
            self.invite.organiser(),
            self.guest.last_rollback()
        ))
    }

    async fn fetch(&self, part: PartId) -> Result<Fetched> {
        let mut fetched = self.guest.fetch(part).await;
        for _ in 1..EXPORT_TRIES {
            if fetched.is_err() {
                fetched = self.guest.fetch(part).await;
            }
        }
        Ok(fetched?.map_or(Fetched::NeverSaved, Fetched::Saved))
    }

    async fn piece(&self, digest: Digest) -> Option<Bytes> {
        guest::piece(self.guest, digest).await
    }

    async fn later_manifests(&self) -> Vec<Digest> {
        self.guest.orders(|orders| orders.manifest().into_iter().chain(orders.earlier_manifest()).collect())
    }

    async fn credit(&self) -> Credit {
        self.guest.credit().await
    }
}

/// One of a running swarm's snapshots.
pub struct SnapshotSource<'a> {
    swarm: SwarmSource<'a>,
    id: SnapshotId,
    reader: SnapshotReader,
}

impl<'a> SnapshotSource<'a> {
    pub async fn open(swarm: SwarmSource<'a>, id: SnapshotId) -> Result<Self> {
        Ok(Self { reader: swarm.guest.archive.open_snapshot(id).await?, swarm, id })
    }
}

impl ExportSource for SnapshotSource<'_> {
    fn run(&self) -> &RunFile {
        self.swarm.run()
    }

    fn identity(&self) -> Option<String> {
        Some(format!("snapshot {} of {}", self.id, self.swarm.invite.organiser()))
    }

    async fn fetch(&self, part: PartId) -> Result<Fetched> {
        let fetched = self.reader.fetch(part, self.run().model.checkpoint_bytes(part)).await?;
        Ok(fetched.map_or(Fetched::NeverSaved, Fetched::Saved))
    }

    async fn piece(&self, digest: Digest) -> Option<Bytes> {
        self.swarm.piece(digest).await
    }

    async fn later_manifests(&self) -> Vec<Digest> {
        self.swarm.later_manifests().await
    }

    /// It is empty, since credit goes on growing and a snapshot must always give the same files.
    async fn credit(&self) -> Credit {
        Credit::default()
    }
}
