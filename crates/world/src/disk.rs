use std::io;

use async_trait::async_trait;
use bytes::Bytes;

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
        let draft = format!("draft-{name}");
        self.write(&draft, bytes).await?;
        self.sync(&draft).await?;
        self.rename(&draft, name).await
    }
}
