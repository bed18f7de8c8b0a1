//! Each member's long bulk replies, of which only the first few are sent at a time.
//!
//! Bulk transfers share the uplink equally, and one is refused if the backlog would make it late. Otherwise a member
//! that asked for fifty checkpoints would have fifty shares, and have everyone else's transfers refused.

use std::collections::BTreeMap;

use hivemesh_ids::PeerId;

use crate::handles::StreamKey;

/// More than one, so that one that is held up doesn't stop the member's others.
const SENT_AT_ONCE: usize = 2;

/// In the order asked. The memory budget bounds their number.
#[derive(Default)]
pub struct Downloads(BTreeMap<PeerId, Vec<StreamKey>>);

impl Downloads {
    /// Returns whether it may begin now.
    pub fn add(&mut self, member: PeerId, key: StreamKey) -> bool {
        let keys = self.0.entry(member).or_default();
        keys.push(key);
        keys.len() <= SENT_AT_ONCE
    }

    /// Returns the one that may begin in its place.
    pub fn remove(&mut self, member: PeerId, key: StreamKey) -> Option<StreamKey> {
        let keys = self.0.get_mut(&member)?;
        let place = keys.iter().position(|&other| other == key)?;
        keys.remove(place);
        let next = keys.get(SENT_AT_ONCE - 1).copied().filter(|_| place < SENT_AT_ONCE);
        if keys.is_empty() {
            self.0.remove(&member);
        }
        next
    }
}
