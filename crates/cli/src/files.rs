//! Small files that must survive a crash or a full disk.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Result, anyhow, bail};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn unwritable(path: &Path, error: io::Error) -> anyhow::Error {
    let path = path.display();
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
            anyhow!("the disk is full, so {path} can't be written; free some space")
        }
        _ => anyhow!("can't write {path}: {error}; choose a folder that you may write to"),
    }
}

/// Leaves the old file or the new one, whole, and readable only by its owner.
pub fn replace(path: &Path, bytes: &[u8]) -> Result<()> {
    let write = || {
        let mut draft = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
        draft.write_all(bytes)?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        sync_name(path)
    };
    write().map_err(|error| unwritable(path, error))
}

/// A new file that anyone may read, and that survives a power cut once this returns.
pub fn create(path: &Path, bytes: &[u8]) -> Result<()> {
    let write = || {
        let mut file = File::create(path)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        sync_name(path)
    };
    write().map_err(|error| unwritable(path, error))
}

/// Windows can't open a directory, and journals names by itself.
fn sync_name(path: &Path) -> io::Result<()> {
    path.parent().filter(|_| cfg!(unix)).map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    replace(path, &serde_json::to_vec_pretty(value)?)
}

/// `None` if there is no such file.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    match fs::read(path) {
        Ok(bytes) => serde_json::from_slice(&bytes).map(Some).map_err(|error| {
            anyhow!("{} is damaged ({error}); restore it from a backup, or delete it", path.display())
        }),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => bail!("can't read {}: {error}", path.display()),
    }
}

/// Held until the file is dropped or the process dies. `None` if another process holds it.
pub fn try_lock(path: &Path) -> Result<Option<File>> {
    let file =
        File::options().create(true).append(true).open(path).map_err(|error| unwritable(path, error))?;
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(unwritable(path, error)),
    }
}
