//! Promise 2 among Python's threads.
//!
//! The client orders its answers on its own thread. The threads that wait for them then get the interpreter in any
//! order, so each answer is checked once more while its thread has it.

use std::collections::BTreeMap;

use hivemesh_client::CallError;
use hivemesh_ids::{PartId, Version};
use parking_lot::Mutex;

#[derive(Default)]
pub struct ShownVersions(Mutex<BTreeMap<PartId, Highest>>);

#[derive(Default)]
struct Highest {
    served: Option<Version>,
    saved: Option<Version>,
}

impl ShownVersions {
    pub fn show_answer(&self, part: PartId, version: Version) -> Result<(), CallError> {
        let mut all = self.0.lock();
        let highest = all.entry(part).or_default();
        if Some(version) < highest.served.max(highest.saved) {
            return Err(CallError::Outdated);
        }
        highest.served = Some(version);
        Ok(())
    }

    /// Returns whether it may be shown. A save may be below what has been served.
    pub fn show_save(&self, part: PartId, version: Option<Version>) -> bool {
        let mut all = self.0.lock();
        let highest = all.entry(part).or_default();
        highest.saved = highest.saved.max(version);
        highest.saved == version
    }
}
