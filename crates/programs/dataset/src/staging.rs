//! The folder in which a corpus is built. It holds the finished pieces and a record of how far the work has
//! come, and nothing in it counts until it is published.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::thread;

use hivemesh_corpus::Piece;
use hivemesh_durable::{sync_folder, write_synced};

use crate::DatasetError;

const PROGRESS_FILE: &str = ".progress";
const LOCK: &str = ".lock";
/// A disk syncs several files together much faster than one after another.
const WRITERS: usize = 8;

pub(crate) struct Staging {
    dir: PathBuf,
    _lock: File,
}

impl Staging {
    pub fn open(dir: &Path) -> Result<Self, DatasetError> {
        let lock = fs::create_dir_all(dir).and_then(|()| File::create(dir.join(LOCK)));
        let lock = lock.map_err(DatasetError::unwritable(dir))?;
        lock.try_lock().map_err(|_| DatasetError::Busy(dir.into()))?;
        Ok(Self { dir: dir.into(), _lock: lock })
    }

    /// Removes what an attempt with other inputs left.
    pub fn clear(&self) -> Result<(), DatasetError> {
        let remove = |entry: io::Result<fs::DirEntry>| match entry?.path() {
            path if path.ends_with(LOCK) => Ok(()),
            path if path.is_dir() => fs::remove_dir_all(path),
            path => fs::remove_file(path),
        };
        remove_progress(&self.dir)
            .and_then(|()| fs::read_dir(&self.dir))
            .and_then(|mut entries| entries.try_for_each(remove))
            .map_err(DatasetError::unwritable(&self.dir))
    }

    /// Once it returns, the pieces survive a power cut.
    pub fn store(&self, pieces: &[Piece]) -> Result<(), DatasetError> {
        let store = |piece: &Piece| write_synced(&self.dir.join(&piece.path), &piece.bytes);
        let folders: BTreeSet<_> =
            pieces.iter().map(|piece| self.dir.join(&piece.path).with_file_name("")).collect();
        let store_all = || {
            folders.iter().try_for_each(fs::create_dir_all)?;
            thread::scope(|scope| {
                let shares = pieces.chunks(pieces.len().div_ceil(WRITERS).max(1));
                let writers: Vec<_> =
                    shares.map(|share| scope.spawn(move || share.iter().try_for_each(store))).collect();
                writers.into_iter().try_for_each(|writer| writer.join().expect("writing doesn't panic"))
            })?;
            folders.iter().chain([&self.dir]).try_for_each(|folder| sync_folder(folder))
        };
        store_all().map_err(DatasetError::unwritable(&self.dir))
    }

    /// Leaves the old record or the new one, whole.
    pub fn save_progress(&self, progress: &[u8]) -> Result<(), DatasetError> {
        let (path, draft) = (self.dir.join(PROGRESS_FILE), self.dir.join(format!("{PROGRESS_FILE}.new")));
        write_synced(&draft, progress)
            .and_then(|()| fs::rename(draft, &path))
            .map_err(DatasetError::unwritable(&path))
    }
}

/// `None` if there is no record. One that can't be read just now may be of hours of work.
pub(crate) fn read_progress(staging: &Path) -> Result<Option<Vec<u8>>, DatasetError> {
    let path = staging.join(PROGRESS_FILE);
    match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map(Some).map_err(DatasetError::unwritable(&path)),
    }
}

/// Moves a finished corpus's pieces into `corpus`, beside any that are there, and removes `staging`.
pub fn publish(staging: &Path, corpus: &Path) -> Result<(), DatasetError> {
    let moved = move_into(staging, corpus).and_then(|()| corpus.parent().map_or(Ok(()), sync_folder));
    moved.map_err(DatasetError::unwritable(corpus)).map(|()| discard(staging))
}

/// Whether `corpus` lacks any of the pieces in `staging`, or has one damaged.
pub fn has_news(staging: &Path, corpus: &Path) -> bool {
    fs::read_dir(staging).into_iter().flatten().flatten().any(|entry| {
        let (path, target) = (entry.path(), corpus.join(entry.file_name()));
        match path.is_dir() {
            true => has_news(&path, &target),
            false => {
                !entry.file_name().as_encoded_bytes().starts_with(b".")
                    && fs::read(path).ok() != fs::read(target).ok()
            }
        }
    })
}

pub fn discard(staging: &Path) {
    // Whatever stays is cleared away by the next attempt.
    let _ = remove_progress(staging).and_then(|()| fs::remove_dir_all(staging));
}

/// It must go before any of the pieces that it counts as stored.
fn remove_progress(staging: &Path) -> io::Result<()> {
    match fs::remove_file(staging.join(PROGRESS_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| sync_folder(staging)),
    }
}

fn move_into(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)?.collect::<io::Result<Vec<_>>>()? {
        let (name, target) = (entry.file_name(), to.join(entry.file_name()));
        if target.is_dir() {
            move_into(&entry.path(), &target)?;
        } else if !name.as_encoded_bytes().starts_with(b".") {
            fs::rename(entry.path(), target)?;
        }
    }
    sync_folder(to)
}
