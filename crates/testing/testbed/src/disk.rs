//! A disk that does everything that [`Disk`]'s contract allows, and fails on demand.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use hivemesh_world::{Disk, Rng};
use parking_lot::Mutex;
use rand::Rng as _;

use crate::limits::FSYNC;

/// A machine's disk, as a test holds it: its own reads and writes take no time.
#[derive(Clone)]
pub struct SimDisk(pub(crate) Arc<Mutex<DiskState>>);

/// What was durable on a disk at one moment.
#[derive(Clone, Default)]
pub struct DiskSnapshot(BTreeMap<String, Bytes>);

pub(crate) struct DiskState {
    files: BTreeMap<String, File>,
    pub fsync: Duration,
    pub read_time: Option<Duration>,
    pub fails_reads: bool,
    full: bool,
    takes_empty_files: bool,
    rng: Rng,
}

/// `None` is "no such file".
#[derive(Default)]
struct File {
    cached: Option<Bytes>,
    durable: Option<Bytes>,
    /// Only appends are unsynced, so a crash can't touch what was durable.
    only_appended: bool,
}

impl File {
    fn synced(bytes: Bytes) -> Self {
        Self { cached: Some(bytes.clone()), durable: Some(bytes), only_appended: true }
    }

    fn after_power_loss(self, rng: &mut Rng) -> Option<Bytes> {
        let safe_bytes = if self.only_appended { self.durable.as_ref().map_or(0, Bytes::len) } else { 0 };
        match (rng.random_range(0..4), self.cached) {
            (0, cached) => cached,
            (1, Some(cached)) => Some(cached.slice(..rng.random_range(safe_bytes..=cached.len()))),
            _ => self.durable,
        }
    }
}

impl DiskState {
    pub fn read(&self, name: &str) -> Option<Bytes> {
        self.files.get(name)?.cached.clone()
    }

    pub fn write(&mut self, name: &str, bytes: Bytes) -> io::Result<()> {
        let file = self.files.entry(name.to_owned()).or_default();
        (file.cached, file.only_appended) = (None, false);
        self.append(name, bytes)
    }

    /// A full disk takes a part of `bytes` before it says so. An empty file needs no room.
    pub fn append(&mut self, name: &str, bytes: Bytes) -> io::Result<()> {
        let fails = self.full && !(bytes.is_empty() && self.takes_empty_files);
        let taken = if fails { bytes.slice(..self.rng.random_range(0..=bytes.len() / 2)) } else { bytes };
        let file = self.files.entry(name.to_owned()).or_default();
        file.cached = Some(match file.cached.take() {
            Some(start) => [start, taken].concat().into(),
            None => taken,
        });
        if fails { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    pub fn sync(&mut self, name: &str) -> io::Result<()> {
        let bytes = self.read(name).ok_or(io::ErrorKind::NotFound)?;
        self.files.insert(name.to_owned(), File::synced(bytes));
        Ok(())
    }

    /// The name is durable at once, but the contents are no safer than they were.
    pub fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.read(from).ok_or(io::ErrorKind::NotFound)?;
        let mut file = self.files.remove(from).unwrap_or_default();
        file.durable.get_or_insert_default();
        self.files.insert(to.to_owned(), file);
        Ok(())
    }

    pub fn remove(&mut self, name: &str) {
        if let Some(file) = self.files.get_mut(name) {
            (file.cached, file.only_appended) = (None, false);
            // Some later sync would have carried most removals to the disk; this also bounds a long run's memory.
            if self.rng.random_ratio(15, 16) {
                self.files.remove(name);
            }
        }
    }

    pub fn list(&self, prefix: &str) -> Vec<String> {
        let from_prefix =
            self.files.range(prefix.to_owned()..).take_while(|(name, _)| name.starts_with(prefix));
        from_prefix.filter(|(_, file)| file.cached.is_some()).map(|(name, _)| name.clone()).collect()
    }

    pub fn lose_power(&mut self) {
        for (name, file) in std::mem::take(&mut self.files) {
            self.files.extend(file.after_power_loss(&mut self.rng).map(|bytes| (name, File::synced(bytes))));
        }
    }
}

impl SimDisk {
    pub(crate) fn new(rng: Rng) -> Self {
        Self(Arc::new(Mutex::new(DiskState {
            files: BTreeMap::new(),
            fsync: FSYNC,
            read_time: None,
            fails_reads: false,
            full: false,
            takes_empty_files: true,
            rng,
        })))
    }

    /// One that is in no machine, so that no fault reaches it.
    pub fn apart() -> Self {
        Self::new(rand::SeedableRng::seed_from_u64(0))
    }

    pub fn snapshot(&self) -> DiskSnapshot {
        let files = &self.0.lock().files;
        DiskSnapshot(
            files.iter().filter_map(|(name, file)| Some((name.clone(), file.durable.clone()?))).collect(),
        )
    }

    pub fn restore(&self, snapshot: &DiskSnapshot) {
        self.0.lock().files =
            snapshot.0.iter().map(|(name, bytes)| (name.clone(), File::synced(bytes.clone()))).collect();
    }

    pub fn wipe(&self) {
        self.0.lock().files.clear();
    }

    pub fn remove_where(&self, mut chosen: impl FnMut(&str) -> bool) {
        self.0.lock().files.retain(|name, _| !chosen(name));
    }

    pub fn set_full(&self, full: bool) {
        self.0.lock().full = full;
    }

    /// Whether it does so while it is full.
    pub fn set_takes_empty_files(&self, takes: bool) {
        self.0.lock().takes_empty_files = takes;
    }

    /// The machine's own reads fail, as when its process is out of file handles.
    pub fn set_failing_reads(&self, fails: bool) {
        self.0.lock().fails_reads = fails;
    }

    /// As if every file were large. By default a read comes from the cache.
    pub fn set_read_time(&self, takes: Duration) {
        self.0.lock().read_time = Some(takes);
    }

    /// The mean time of a sync or a rename; `None` restores the default.
    pub fn set_fsync(&self, takes: impl Into<Option<Duration>>) {
        self.0.lock().fsync = takes.into().unwrap_or(FSYNC);
    }

    /// Flips one bit in every file.
    pub fn corrupt(&self) {
        self.corrupt_where(|_| true);
    }

    /// Flips one bit in every file whose name is `chosen`.
    pub fn corrupt_where(&self, mut chosen: impl FnMut(&str) -> bool) {
        let DiskState { files, rng, .. } = &mut *self.0.lock();
        for (_, file) in files.iter_mut().filter(|(name, _)| chosen(name)) {
            let Some(mut bytes) = file.cached.as_deref().filter(|bytes| !bytes.is_empty()).map(Vec::from)
            else {
                continue;
            };
            let at = rng.random_range(0..bytes.len());
            bytes[at] ^= 1 << rng.random_range(0..8);
            *file = File::synced(bytes.into());
        }
    }

    pub fn names(&self, prefix: &str) -> Vec<String> {
        self.0.lock().list(prefix)
    }

    pub fn used_bytes(&self) -> usize {
        self.0.lock().files.values().filter_map(|file| file.cached.as_ref()).map(Bytes::len).sum()
    }
}

#[async_trait]
impl Disk for SimDisk {
    async fn read(&self, name: &str) -> io::Result<Option<Bytes>> {
        Ok(self.0.lock().read(name))
    }

    async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.0.lock().write(name, bytes)
    }

    async fn append(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.0.lock().append(name, bytes)
    }

    async fn sync(&self, name: &str) -> io::Result<()> {
        self.0.lock().sync(name)
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.lock().rename(from, to)
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.0.lock().remove(name);
        Ok(())
    }

    async fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        Ok(self.0.lock().list(prefix))
    }
}
