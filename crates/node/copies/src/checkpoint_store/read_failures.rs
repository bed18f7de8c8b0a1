//! Files that the system fails to read. That says nothing of what is in them, and mostly passes, as when the process is
//! out of file handles. So such a file stays as it is, and is tried again. So is one that has vanished, since its disk may
//! only be away.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use hivemesh_world::World;
use parking_lot::Mutex;

/// A file that has failed for this long may be on a bad sector, so the council is left to replace its copies. A guess.
const FAILING_MAX: Duration = Duration::from_secs(600);
pub const READ_RETRY: Duration = Duration::from_secs(10);
/// A node that is starting tries its files this often, a second apart, before it goes on without them.
const ATTEMPTS_AT_START: usize = 5;

#[derive(Default)]
pub struct ReadFailures {
    /// When each began to fail, or `None` if its copies are not counted until it can be read.
    failing: Mutex<BTreeMap<String, Option<Instant>>>,
    vanished: Mutex<BTreeSet<String>>,
}

impl ReadFailures {
    /// Returns whether the file's copies are no longer to be counted.
    pub fn note(&self, name: &str, now: Instant) -> bool {
        let files = &mut *self.failing.lock();
        let since = files.entry(name.into()).or_insert(Some(now));
        since.take_if(|since| now >= *since + FAILING_MAX);
        since.is_none()
    }

    /// Returns whether the file's copies had stopped being counted.
    pub fn clear(&self, name: &str) -> bool {
        let had_vanished = self.vanished.lock().remove(name);
        self.failing.lock().remove(name) == Some(None) || had_vanished
    }

    pub fn note_vanished(&self, name: &str) {
        self.failing.lock().remove(name);
        self.vanished.lock().insert(name.into());
    }

    pub fn to_retry(&self, prefix: &str) -> Vec<String> {
        let mut names = self.names(prefix);
        names.extend(self.vanished.lock().iter().filter(|name| name.starts_with(prefix)).cloned());
        names
    }

    pub fn names(&self, prefix: &str) -> Vec<String> {
        self.failing.lock().keys().filter(|name| name.starts_with(prefix)).cloned().collect()
    }

    /// Whether some file is failing whose copies are still counted.
    pub fn is_in_doubt(&self) -> bool {
        self.failing.lock().values().any(Option::is_some)
    }

    /// The files that may hold copies of which this node's stores know nothing.
    pub fn uncounted(&self) -> Vec<String> {
        let mut names = Vec::from_iter(self.vanished.lock().iter().cloned());
        names.extend(
            self.failing.lock().iter().filter(|(_, since)| since.is_none()).map(|(name, _)| name.clone()),
        );
        names
    }

    /// Has `read` try each of a store's files at the start, until it has cleared them all or it is time to go on.
    pub async fn read_all<F: Future>(
        &self,
        world: &World,
        prefix: &str,
        read: impl Fn(String) -> F,
    ) -> std::io::Result<()> {
        let names = world.disk().list(prefix).await?;
        self.failing.lock().extend(names.into_iter().map(|name| (name, None)));
        for attempt in 0..ATTEMPTS_AT_START {
            if attempt > 0 && !self.names(prefix).is_empty() {
                world.sleep(Duration::from_secs(1)).await;
            }
            for name in self.names(prefix) {
                read(name).await;
            }
        }
        Ok(())
    }
}
