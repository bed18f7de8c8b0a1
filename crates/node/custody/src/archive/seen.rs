//! The saves that one client has been shown, so that it is never shown an older one afterwards (promise 2).

use std::collections::BTreeMap;
use std::sync::Arc;

use hivemesh_ids::{PartId, Version};
use parking_lot::Mutex;

/// Cheap to clone; clones share what they have seen.
#[derive(Clone)]
pub struct SeenSaves {
    highest: Arc<Mutex<BTreeMap<PartId, Version>>>,
    tell: Arc<dyn Fn(PartId, Version) + Send + Sync>,
}

impl SeenSaves {
    /// `tell` hears of each save before the reader does, so that the same client's calls can keep above it.
    pub fn new(tell: impl Fn(PartId, Version) + Send + Sync + 'static) -> Self {
        Self { highest: Arc::default(), tell: Arc::new(tell) }
    }

    /// `None` stands for the initial weights, which are below every save.
    pub(super) fn is_outdated(&self, part: PartId, version: Option<Version>) -> bool {
        version < self.highest.lock().get(&part).copied()
    }

    /// Returns whether the version may be shown. It must be more than a leader's word, or a liar could raise the
    /// floor beyond every real version.
    pub(crate) fn show(&self, part: PartId, version: Option<Version>) -> bool {
        let mut highest = self.highest.lock();
        if version < highest.get(&part).copied() {
            return false;
        }
        if let Some(version) = version {
            highest.insert(part, version);
            (self.tell)(part, version);
        }
        true
    }
}
