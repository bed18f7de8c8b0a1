use std::io;

use async_trait::async_trait;
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::format::Format;

/// Begins the name of a file that could not be read. Only a person deletes such a file.
pub const SET_ASIDE_PREFIX: &str = "unreadable-";

/// Begins the name of a file that is still being written. Nothing has counted on one that a crash has left.
pub const DRAFT_PREFIX: &str = "draft-";

/// A node's folder: a flat set of named files.
///
/// Nothing is durable until [`Disk::sync`] returns. After a crash, a file written since its last sync
/// is whole and old, whole and new, or new and torn; one appended to may have lost any tail of what
/// was appended. Any file may also be stale or corrupt, so readers check what they read.
#[async_trait]
pub trait Disk: Send + Sync + 'static {
    /// `None` if there is no such file.
    async fn read(&self, name: &str) -> io::Result<Option<Bytes>>;
    /// Creates the file, or overwrites it in place.
    async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()>;
    /// Creates the file if need be.
    async fn append(&self, name: &str, bytes: Bytes) -> io::Result<()>;
    /// Makes the file's contents and its name durable.
    async fn sync(&self, name: &str) -> io::Result<()>;
    /// Atomic, and durable once it returns. Replaces `to`.
    async fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Succeeds if there is no such file. A crash may bring the file back.
    async fn remove(&self, name: &str) -> io::Result<()>;
    /// The names that start with `prefix`, in order.
    async fn list(&self, prefix: &str) -> io::Result<Vec<String>>;

    /// Replaces a file durably; a crash leaves the old one or the new one, whole.
    async fn replace(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let draft = format!("{DRAFT_PREFIX}{name}");
        self.write(&draft, bytes).await?;
        self.sync(&draft).await?;
        self.rename(&draft, name).await
    }

    /// As `replace`, for files that are written often: a disk may spare the sync of the draft's name.
    async fn create(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.replace(name, bytes).await
    }

    /// Removes what a crash or a failure has left of the unfinished files whose names begin so.
    async fn remove_drafts(&self, prefix: &str) {
        for draft in self.list(&format!("{DRAFT_PREFIX}{prefix}")).await.unwrap_or_default() {
            // If it can't be removed, it is found again at the next start.
            let _ = self.remove(&draft).await;
        }
    }

    /// Moves a file that can't be read out of the way of its successor. `contents` make its new name unique.
    async fn set_aside(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        let hash = blake3::hash(contents).to_hex();
        self.rename(name, &format!("{SET_ASIDE_PREFIX}{name}-{}", &hash[..8])).await
    }
}

impl dyn Disk {
    /// `None` if there is no such file, or if it could not be understood and has been set aside.
    pub async fn load<T>(&self, name: &str, format: &Format<T>) -> io::Result<Option<T>>
    where
        T: Serialize + DeserializeOwned,
    {
        self.load_with(name, |file| format.decode(file).ok()).await
    }

    /// Like `load`, for a file that takes more than decoding to understand.
    pub async fn load_with<T>(
        &self,
        name: &str,
        understand: impl FnOnce(&[u8]) -> Option<T>,
    ) -> io::Result<Option<T>> {
        let Some(file) = self.read(name).await? else { return Ok(None) };
        if let Some(value) = understand(&file) {
            return Ok(Some(value));
        }
        self.set_aside(name, &file).await.map(|()| None)
    }
}
