use std::collections::BTreeMap;

use hivemesh_ids::PeerId;

use crate::limits::{HELD_BYTES, HELD_BYTES_PER_PEER};

/// The memory that peers' requests, and our replies to them, may hold.
#[derive(Default)]
pub struct Budget {
    by_peer: BTreeMap<PeerId, usize>,
    total: usize,
}

impl Budget {
    #[must_use]
    pub fn take(&mut self, peer: PeerId, bytes: usize) -> bool {
        let held = self.by_peer.get(&peer).copied().unwrap_or(0);
        // A peer that holds nothing may have one message of any size that its kind allows.
        let fits = (held == 0 || held + bytes <= HELD_BYTES_PER_PEER) && self.total + bytes <= HELD_BYTES;
        if fits && bytes > 0 {
            self.by_peer.insert(peer, held + bytes);
            self.total += bytes;
        }
        fits
    }

    pub fn give_back(&mut self, peer: PeerId, bytes: usize) {
        let Some(held) = self.by_peer.get_mut(&peer) else { return };
        *held -= bytes;
        self.total -= bytes;
        if *held == 0 {
            self.by_peer.remove(&peer);
        }
    }
}
