//! A real folder that can be slow or full, and that knows what a power cut would take from it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Seek, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use hivemesh_model::stand_in::hollow;
use hivemesh_world::Disk;
use hivemesh_world::real::Folder;
use parking_lot::Mutex;
use tokio::sync::MutexGuard;

use crate::folder::files_in;
use crate::unsynced::Unsynced;

pub struct LabDisk {
    real: Folder,
    path: PathBuf,
    state: Mutex<State>,
    /// Only where the power may fail. Its lock keeps each change and its note together.
    unsynced: Option<tokio::sync::Mutex<Unsynced>>,
}

struct State {
    fsync: Duration,
    full: bool,
    capacity_bytes: Option<u64>,
    /// Kept only if there is a capacity.
    sizes: BTreeMap<String, u64>,
    /// Real time in which the node has waited for the disk, and when that was last added to.
    busy: (Duration, Instant),
}

impl LabDisk {
    pub fn open(path: &Path, capacity_bytes: Option<u64>, unsynced: Option<Unsynced>) -> io::Result<Self> {
        unsynced.as_ref().map(Unsynced::reset).transpose()?;
        let size = |file: &Path| Some((file.file_name()?.to_str()?.to_owned(), file.metadata().ok()?.len()));
        let sizes =
            capacity_bytes.iter().flat_map(|_| files_in(path)).filter_map(|file| size(&file)).collect();
        let busy = (Duration::ZERO, Instant::now());
        let state = Mutex::new(State { fsync: Duration::ZERO, full: false, capacity_bytes, sizes, busy });
        Ok(Self {
            real: Folder::open(path)?,
            path: path.into(),
            state,
            unsynced: unsynced.map(tokio::sync::Mutex::new),
        })
    }

    pub fn set_health(&self, fsync: Duration, full: bool) {
        let mut state = self.state.lock();
        (state.fsync, state.full) = (fsync, full);
    }

    pub fn take_busy(&self) -> Duration {
        std::mem::take(&mut self.state.lock().busy.0)
    }

    /// Time in which several of these overlap counts about once.
    async fn timed<T>(&self, work: impl Future<Output = T>) -> T {
        let (began, result) = (Instant::now(), work.await);
        let (now, (busy, counted_to)) = (Instant::now(), &mut self.state.lock().busy);
        *busy += now.saturating_duration_since(began.max(std::mem::replace(counted_to, now)));
        result
    }

    fn make_room(&self, name: &str, new_size: impl FnOnce(u64) -> u64) -> io::Result<()> {
        let State { full, capacity_bytes, sizes, .. } = &mut *self.state.lock();
        let old = sizes.get(name).copied().unwrap_or(0);
        let new = new_size(old);
        if *full || capacity_bytes.is_some_and(|capacity| sizes.values().sum::<u64>() - old + new > capacity)
        {
            return Err(io::ErrorKind::StorageFull.into());
        }
        sizes.extend(capacity_bytes.map(|_| (name.to_owned(), new)));
        Ok(())
    }

    async fn spin(&self) {
        let fsync = self.state.lock().fsync;
        if !fsync.is_zero() {
            self.timed(tokio::time::sleep(fsync)).await;
        }
    }

    async fn notes(&self) -> Notes<'_> {
        Notes(match &self.unsynced {
            Some(unsynced) => Some(unsynced.lock().await),
            None => None,
        })
    }
}

/// Leaves holes for the ballast, which then takes no room.
fn write_sparse(path: &Path, bytes: &[u8]) -> io::Result<()> {
    const ZEROS: [u8; 4096] = [0; _];
    let (mut file, mut place) = (File::create(path)?, 0);
    for block in bytes.chunks(ZEROS.len()) {
        if block != &ZEROS[..block.len()] {
            file.seek(io::SeekFrom::Start(place))?;
            file.write_all(block)?;
        }
        place += block.len() as u64;
    }
    file.set_len(place)
}

struct Notes<'a>(Option<MutexGuard<'a, Unsynced>>);

impl Notes<'_> {
    /// On the node's own thread: the files are small and never synced, and a hop to another thread would
    /// cost more.
    fn keep(&self, change: impl FnOnce(&Unsynced) -> io::Result<()>) -> io::Result<()> {
        self.0.as_deref().map_or(Ok(()), change)
    }
}

#[async_trait]
impl Disk for LabDisk {
    async fn read(&self, name: &str) -> io::Result<Option<Bytes>> {
        self.timed(self.real.read(name)).await
    }

    async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.make_room(name, |_| bytes.len() as u64)?;
        let notes = self.notes().await;
        notes.keep(|unsynced| unsynced.before_write(name))?;
        if !hollow::is_on() {
            return self.timed(self.real.write(name, bytes)).await;
        }
        let path = self.path.join(name);
        self.timed(tokio::task::spawn_blocking(move || write_sparse(&path, &bytes))).await?
    }

    async fn append(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.make_room(name, |old| old + bytes.len() as u64)?;
        let notes = self.notes().await;
        notes.keep(|unsynced| unsynced.before_append(name))?;
        self.timed(self.real.append(name, bytes)).await
    }

    async fn sync(&self, name: &str) -> io::Result<()> {
        self.spin().await;
        let notes = self.notes().await;
        self.timed(self.real.sync(name)).await?;
        notes.keep(|unsynced| unsynced.settle(name))
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.spin().await;
        let notes = self.notes().await;
        // A cut between the two steps must never undo the old file's changes on the new file.
        notes.keep(|unsynced| unsynced.settle(to))?;
        self.timed(self.real.rename(from, to)).await?;
        let sizes = &mut self.state.lock().sizes;
        if let Some(size) = sizes.remove(from) {
            sizes.insert(to.to_owned(), size);
        }
        notes.keep(|unsynced| unsynced.after_rename(from, to))
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        let notes = self.notes().await;
        self.real.remove(name).await?;
        self.state.lock().sizes.remove(name);
        notes.keep(|unsynced| unsynced.settle(name))
    }

    async fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.real.list(prefix).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_power_cut_takes_exactly_what_was_not_synced() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let unsynced = Unsynced { disk: dir.path().join("disk"), notes: dir.path().join("notes") };
        let disk = LabDisk::open(&unsynced.disk, None, Some(unsynced.clone()))?;
        for name in ["appended", "rewritten", "both", "synced"] {
            disk.replace(name, "old".into()).await?;
        }
        for name in ["appended", "both", "synced", "new"] {
            disk.append(name, "+".into()).await?;
        }
        for name in ["rewritten", "both", "draft"] {
            disk.write(name, "x".into()).await?;
        }
        disk.sync("synced").await?;
        disk.rename("draft", "torn").await?;
        assert_eq!(disk.read("appended").await?.unwrap(), "old+");

        unsynced.drop_all()?;
        assert_eq!(disk.list("").await?, ["appended", "both", "rewritten", "synced", "torn"]);
        for (name, left) in
            [("appended", "old"), ("both", "old"), ("rewritten", "old"), ("synced", "old+"), ("torn", "")]
        {
            assert_eq!(disk.read(name).await?.unwrap(), left, "{name}");
        }
        Ok(())
    }

    #[test]
    fn a_file_with_holes_reads_back_whole() -> io::Result<()> {
        let file = tempfile::NamedTempFile::new()?;
        for bytes in [[&[7; 5000][..], &[0; 20_000], &[9]].concat(), [&[1][..], &[0; 9000]].concat()] {
            write_sparse(file.path(), &bytes)?;
            assert_eq!(std::fs::read(file.path())?, bytes);
        }
        Ok(())
    }

    #[tokio::test]
    async fn a_disk_fills_up_by_its_size_or_by_a_fault() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let disk = LabDisk::open(dir.path(), Some(10), None)?;
        disk.replace("a", "123456".into()).await?;
        assert_eq!(disk.write("b", "12345".into()).await.unwrap_err().kind(), io::ErrorKind::StorageFull);
        disk.remove("a").await?;
        disk.write("b", "12345".into()).await?;
        disk.set_health(Duration::ZERO, true);
        assert!(disk.append("b", "6".into()).await.is_err());
        assert_eq!(disk.read("b").await?.unwrap(), "12345");
        Ok(())
    }
}
