//! Where an export's parts come from.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use hivemesh_corpus::{Digest, Manifest, SourceShare};
use hivemesh_custody::{ArchiveError, PartState, SnapshotName, SnapshotReader};
use hivemesh_ids::{FoundingId, PartId, Version};
use hivemesh_model::files::PartVersions;
use hivemesh_node::{Credit, Guest, Point, RollbackState};
use hivemesh_run::{Invite, RunFile};

use crate::{guest, words};

const EXPORT_TRIES: usize = 4;
/// Councils take their parts back within seconds of hearing the order, if the snapshot's copies are there.
const ROLLBACK_WAITS: usize = 20;
const ROLLBACK_CHECKED_EVERY: Duration = Duration::from_secs(1);

pub enum Fetched {
    Saved(PartState),
    /// The save that was wanted can't be had, and this came before it.
    Older(PartState),
    NeverSaved,
}

/// What the model card says of the run. It is empty for a snapshot, which must always give the same files.
#[derive(Default)]
pub struct Training {
    pub sources: Vec<SourceShare>,
    /// Whether the sources' shares follow the organiser's latest order.
    pub knows_shares: bool,
    pub curve: Vec<Point>,
}

pub trait ExportSource {
    fn run(&self) -> &RunFile;

    fn founding(&self) -> Option<FoundingId>;

    /// The number of the last rollback that its saves have been through, or zero.
    fn rollback(&self) -> u64 {
        0
    }

    /// An export that was cut off is resumed only from a source with the same identity.
    fn identity(&self) -> Option<String>;

    /// The whole name, if it is a snapshot.
    fn snapshot(&self) -> Option<SnapshotName> {
        None
    }

    async fn fetch(&self, part: PartId) -> Result<Fetched>;

    /// The run's last saves and its last rollback, if it gives older ones.
    async fn latest(&self) -> Result<Option<(PartVersions, u64)>> {
        Ok(None)
    }

    /// Whether a part that an earlier attempt fetched at this version would be the same now.
    async fn is_still(&self, _part: PartId, _version: Version) -> bool {
        true
    }

    /// Whether all that has been fetched is of one model. If not, the source must be opened anew.
    async fn is_unchanged(&self) -> Result<bool> {
        Ok(true)
    }

    /// A replicated piece of the corpus, checked against its name.
    async fn piece(&self, digest: Digest) -> Option<Bytes>;

    /// The manifests that the organiser's orders name, beside the run file's.
    async fn later_manifests(&self) -> Vec<Digest>;

    /// Those of them that may be the newest. A search of the swarm for one that it has dropped takes long to fail.
    async fn newest_manifests(&self) -> Vec<Digest> {
        self.later_manifests().await
    }

    async fn credit(&self) -> Credit;

    async fn training(&self) -> Training {
        Default::default()
    }
}

/// The last saves of a running swarm.
pub struct SwarmSource<'a> {
    guest: &'a Guest,
    invite: &'a Invite,
    /// As it was before any part was fetched.
    rollback: RollbackState,
    /// One part's wait in vain is enough. Every batch of a large model would otherwise wait as long.
    has_waited_for_a_save: AtomicBool,
    /// A council that is recovered may go on from a copy that a rollback threw away, until it goes back again.
    generation: u32,
    partial: bool,
}

impl<'a> SwarmSource<'a> {
    /// Fails if a rollback has yet to reach some part, unless the export may be `partial`.
    pub async fn open(guest: &'a Guest, invite: &'a Invite, partial: bool) -> Result<Self> {
        let mut rollback = guest.rollback_state().await;
        for _ in 0..ROLLBACK_WAITS {
            if !rollback.behind.is_empty() && rollback.unheard.is_none() {
                guest.net.world().sleep(ROLLBACK_CHECKED_EVERY).await;
                rollback = guest.rollback_state().await;
            }
        }
        let swarm = Self {
            guest,
            invite,
            rollback,
            has_waited_for_a_save: AtomicBool::new(false),
            generation: guest.archive.generation(),
            partial,
        };
        swarm.check(&swarm.rollback)?;
        Ok(swarm)
    }

    fn check(&self, rollback: &RollbackState) -> Result<()> {
        if let Some(error) = rollback.unheard {
            ensure!(self.partial, "{error}, or add --partial");
            eprintln!(
                "Warning: a council doesn't answer, so it is unknown whether a rollback has reached its parts."
            );
        }
        let behind = Vec::from_iter(rollback.behind.iter().map(|&part| self.run().model.part_name(part)));
        if !behind.is_empty() {
            let words = format!(
                "a rollback has yet to reach {}: {}",
                words::plural(behind.len(), "part"),
                words::list(&behind)
            );
            ensure!(self.partial, "{words}; run this again later, or add --partial to take the mixture");
            eprintln!("Warning: {words}. They may have the weights that it throws away.");
        }
        Ok(())
    }
}

impl ExportSource for SwarmSource<'_> {
    fn founding(&self) -> Option<FoundingId> {
        self.guest.net.founding()
    }

    /// A mixture has not been through all of the last, so the next export may have fewer steps.
    fn rollback(&self) -> u64 {
        self.rollback.last.saturating_sub(u64::from(!self.rollback.behind.is_empty()))
    }

    fn run(&self) -> &RunFile {
        &self.guest.run
    }

    /// Parts from before a rollback must not be mixed with those from after it, so a mixture is never resumed.
    fn identity(&self) -> Option<String> {
        let Self { guest, invite, rollback: RollbackState { last, behind, unheard }, generation, .. } = self;
        let (swarm, since) =
            ((invite.organiser(), guest.net.founding()), (*last > 0).then_some((last, generation)));
        (behind.is_empty() && unheard.is_none()).then(|| format!("the swarm of {swarm:?} after {since:?}"))
    }

    async fn is_still(&self, part: PartId, version: Version) -> bool {
        matches!(self.guest.archive.saved(part).await, Ok(Some(saved)) if saved.version == version)
    }

    async fn is_unchanged(&self) -> Result<bool> {
        let now = self.guest.rollback_state().await;
        let is_recovered = now.last > 0 && self.guest.archive.generation() != self.generation;
        if now.last > self.rollback.last || is_recovered {
            return Ok(false);
        }
        if now != self.rollback {
            self.check(&now)?;
        }
        Ok(true)
    }

    async fn fetch(&self, part: PartId) -> Result<Fetched> {
        let mut fetched = match self.has_waited_for_a_save.load(Ordering::Relaxed) {
            true => Err(ArchiveError::NotYetSaved(part)),
            false => self.guest.fetch(part).await,
        };
        for _ in 1..EXPORT_TRIES {
            fetched = match fetched {
                Ok(_) => break,
                // The members may be too few, or their disks too full, for that save ever to come.
                Err(ArchiveError::NotYetSaved(_)) => {
                    self.has_waited_for_a_save.store(true, Ordering::Relaxed);
                    self.guest.archive.fetch_restored(part, self.run().model.checkpoint_bytes(part)).await
                }
                Err(_) => self.guest.fetch(part).await,
            };
        }
        Ok(fetched?.map_or(Fetched::NeverSaved, Fetched::Saved))
    }

    async fn piece(&self, digest: Digest) -> Option<Bytes> {
        guest::piece(self.guest, digest).await
    }

    async fn later_manifests(&self) -> Vec<Digest> {
        ordered_manifests(self.guest)
    }

    async fn newest_manifests(&self) -> Vec<Digest> {
        Vec::from_iter(self.guest.orders(|orders| orders.manifest()))
    }

    async fn credit(&self) -> Credit {
        self.guest.credit().await
    }

    async fn training(&self) -> Training {
        let sources = async {
            let first = self.run().data.as_ref()?.manifest;
            let piece = self.piece(self.guest.orders(|orders| orders.manifest()).unwrap_or(first)).await?;
            Some(self.guest.mix().describe(&Manifest::decode(&piece).ok()?))
        };
        let (sources, progress) = futures::future::join(sources, self.guest.progress()).await;
        Training {
            sources: sources.unwrap_or_default(),
            knows_shares: true,
            curve: progress.unwrap_or_default().curve,
        }
    }
}

/// One of a running swarm's snapshots.
pub struct SnapshotSource<'a> {
    guest: &'a Guest,
    invite: &'a Invite,
    reader: SnapshotReader,
}

impl<'a> SnapshotSource<'a> {
    pub async fn open(guest: &'a Guest, invite: &'a Invite, name: SnapshotName) -> Result<Self> {
        Ok(Self { reader: guest.archive.open_snapshot(name).await?, guest, invite })
    }
}

impl ExportSource for SnapshotSource<'_> {
    fn founding(&self) -> Option<FoundingId> {
        self.guest.net.founding()
    }

    fn run(&self) -> &RunFile {
        &self.guest.run
    }

    fn identity(&self) -> Option<String> {
        Some(format!("snapshot {} of {}", self.reader.name, self.invite.organiser()))
    }

    fn snapshot(&self) -> Option<SnapshotName> {
        Some(self.reader.name)
    }

    async fn fetch(&self, part: PartId) -> Result<Fetched> {
        let fetched = self.reader.fetch(part, self.run().model.checkpoint_bytes(part)).await?;
        Ok(fetched.map_or(Fetched::NeverSaved, Fetched::Saved))
    }

    async fn latest(&self) -> Result<Option<(PartVersions, u64)>> {
        let survey = self.guest.archive.survey().await?;
        let saves = survey.into_iter().filter_map(|one| Some((one.part, one.saved?.version)));
        Ok(Some((saves.collect(), self.guest.rollback_state().await.last)))
    }

    async fn piece(&self, digest: Digest) -> Option<Bytes> {
        guest::piece(self.guest, digest).await
    }

    async fn later_manifests(&self) -> Vec<Digest> {
        ordered_manifests(self.guest)
    }

    async fn newest_manifests(&self) -> Vec<Digest> {
        Vec::from_iter(self.guest.orders(|orders| orders.manifest()))
    }

    /// It is empty, since credit goes on growing and a snapshot must always give the same files.
    async fn credit(&self) -> Credit {
        Credit::default()
    }
}

fn ordered_manifests(guest: &Guest) -> Vec<Digest> {
    guest.orders(|orders| orders.manifest().into_iter().chain(orders.earlier_manifests()).collect())
}
