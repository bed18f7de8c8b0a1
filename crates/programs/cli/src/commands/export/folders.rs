//! The last saves in stopped nodes' folders. Nothing here writes to them, not even a lock.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::join_all;
use hivemesh_corpus::{Digest, Manifest, Mix};
use hivemesh_custody::{FoundOnDisk, OfflineArchive};
use hivemesh_ids::{FoundingId, PartId, PeerId};
use hivemesh_node::{Credit, RollbackState, stored_curve, stored_manifests, stored_run_file};
use hivemesh_run::{RunFile, SignedRunFile};
use hivemesh_world::Disk;
use hivemesh_world::real::Folder;
use tokio::sync::Mutex;

use super::source::{ExportSource, Fetched, Training};
use crate::home::Home;
use crate::words;

pub struct FolderSource {
    run: RunFile,
    founding: FoundingId,
    /// The last that any of them knew to be ordered, or less while that has not reached every part.
    rollback: u64,
    disks: Vec<Arc<dyn Disk>>,
    archive: OfflineArchive,
    /// A disk gains nothing from many reads at once, and each holds a checkpoint in memory.
    reading: Mutex<()>,
}

impl FolderSource {
    /// Fails if any part is missing, unless the export may be `partial`.
    pub async fn open(dirs: &[PathBuf], partial: bool) -> Result<Self> {
        let (mut disks, mut first) = (Vec::new(), None);
        for dir in dirs {
            let (disk, signed) = open_one(dir).await?;
            let (first_dir, first_signed) = first.get_or_insert_with(|| (dir, signed.clone()));
            ensure!(
                signed == *first_signed,
                "{} and {} are of different runs, or of two foundings of one; give the folders of one alone",
                first_dir.display(),
                dir.display()
            );
            disks.push(disk);
        }
        let (_, signed) = first.context("give at least one folder")?;
        let (run, founding) = (signed.open_unverified()?, signed.founding());
        let archive = OfflineArchive::open_with_keys(
            disks.clone(),
            &Vec::from_iter(dirs.iter().map(|dir| key_of(dir))),
            run.division(),
        )
        .await;
        let ordered = join_all(disks.iter().map(|disk| RollbackState::last_on(&**disk))).await;
        let mut folders = Self {
            run,
            founding,
            rollback: ordered.into_iter().max().unwrap_or(0),
            disks,
            archive: archive.context("can't read the folders")?,
            reading: Mutex::new(()),
        };

        refuse_a_split(dirs, &folders.archive.split_off())?;
        let missing =
            folders.parts().filter(|&part| matches!(folders.archive.find(part), FoundOnDisk::Missing { .. }));
        let missing: Vec<_> = missing.map(|part| folders.run.model.part_name(part)).collect();
        ensure!(
            partial || missing.is_empty(),
            "these folders lack the last saves of {}: {}; give more nodes' folders, or add --partial",
            words::plural(missing.len(), "part"),
            words::list(&missing)
        );
        let behind = folders.archive.awaiting_rollback(folders.rollback).len();
        folders.rollback = folders.rollback.saturating_sub(u64::from(behind > 0));
        ensure!(
            partial || behind == 0,
            "a rollback had not reached {} when these nodes stopped; start them again to finish it, \
             or add --partial to take the mixture",
            words::plural(behind, "part")
        );
        let unconfirmed: Vec<_> = folders.archive.unconfirmed_councils().iter().map(u16::to_string).collect();
        if !unconfirmed.is_empty() {
            eprintln!(
                "Warning: too few voters or witnesses of council {} are among these folders, or it had yet to finish a recovery, \
                 so the newest copies are taken. A later save or a rollback may be unknown here.",
                words::list(&unconfirmed)
            );
        }
        let unsure = Vec::from_iter(
            folders.archive.unsure_parts().into_iter().map(|part| folders.run.model.part_name(part)),
        );
        if !unsure.is_empty() {
            eprintln!(
                "Warning: these folders don't show whether the last saves of {} were confirmed. They are taken, though a \
                 restarted run may go on from the ones before. More nodes' folders would tell.",
                words::list(&unsure)
            );
        }
        Ok(folders)
    }

    fn parts(&self) -> impl Iterator<Item = PartId> + use<> {
        (0..self.run.model.parts()).map(PartId)
    }
}

/// `split_off` has places in `dirs`.
pub(super) fn refuse_a_split(dirs: &[PathBuf], split_off: &[usize]) -> Result<()> {
    ensure!(
        split_off.is_empty(),
        "these folders are from both halves of a council that had split, and each half has its own saves; leave out those \
         of the smaller half, or give them alone: {}",
        Vec::from_iter(split_off.iter().map(|&place| dirs[place].display().to_string())).join(", ")
    );
    Ok(())
}

/// `dir` is a node's folder, or the store in it, which is all that the lab's nodes have.
async fn open_one(dir: &Path) -> Result<(Arc<dyn Disk>, SignedRunFile)> {
    let home = Home { dir: dir.into() };
    ensure!(!home.is_locked(), "a node is running in {}; stop it, or export from its swarm", dir.display());
    let not_a_node =
        || format!("{} is not the folder of a node in a run that this release can read", dir.display());
    let store = [home.store(), home.dir].into_iter().find(|path| path.is_dir()).with_context(not_a_node)?;
    let disk: Arc<dyn Disk> = Arc::new(Folder::open(store)?);
    let signed = stored_run_file(&*disk).await.with_context(not_a_node)?;
    Ok((disk, signed))
}

/// Whose folder it is, if it shows that.
fn key_of(dir: &Path) -> Option<PeerId> {
    let home = Home { dir: dir.into() };
    let personal = || Some(home.settings().ok()?.invite()?.personal()?.identity().id());
    personal().or_else(|| Some(dir.join("node.key").exists().then(|| home.identity())?.ok()?.id()))
}

impl ExportSource for FolderSource {
    fn rollback(&self) -> u64 {
        self.rollback
    }

    fn founding(&self) -> Option<FoundingId> {
        Some(self.founding)
    }

    fn run(&self) -> &RunFile {
        &self.run
    }

    /// `None` if a part is missing, since a resumed export would count its older save as the last.
    fn identity(&self) -> Option<String> {
        let found: Vec<_> = self.parts().map(|part| self.archive.find(part)).collect();
        let is_whole = !found.iter().any(|found| matches!(found, FoundOnDisk::Missing { .. }));
        is_whole.then(|| format!("the folders of {:?} with {found:?}", self.run))
    }

    async fn fetch(&self, part: PartId) -> Result<Fetched> {
        let kind = match self.archive.find(part) {
            FoundOnDisk::NeverSaved => return Ok(Fetched::NeverSaved),
            FoundOnDisk::Saved(_) => Fetched::Saved,
            FoundOnDisk::Missing { .. } => Fetched::Older,
        };
        let _turn = self.reading.lock().await;
        self.archive.fetch(part).await.map(kind).context("it is in none of the folders")
    }

    async fn piece(&self, digest: Digest) -> Option<Bytes> {
        for disk in &self.disks {
            if let Ok(Some(piece)) = disk.read(&digest.file_name()).await
                && Digest::of(&piece) == digest
            {
                return Some(piece);
            }
        }
        None
    }

    async fn later_manifests(&self) -> Vec<Digest> {
        let named = join_all(self.disks.iter().map(|disk| stored_manifests(&**disk))).await;
        BTreeSet::from_iter(named.concat()).into_iter().collect()
    }

    async fn credit(&self) -> Credit {
        Credit::stored(&self.disks).await
    }

    async fn training(&self) -> Training {
        let named = self.run.data.iter().map(|data| data.manifest).chain(self.later_manifests().await);
        let pieces = join_all(named.map(|digest| self.piece(digest))).await;
        let manifests = pieces.iter().flatten().filter_map(|piece| Manifest::decode(piece).ok());
        let sources = manifests.map(|manifest| Mix::default().describe(&manifest)).max_by_key(Vec::len);
        let curve = stored_curve(&self.disks, &self.run).await;
        Training { sources: sources.unwrap_or_default(), knows_shares: false, curve }
    }
}
