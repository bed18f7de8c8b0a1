//! The copies that this node dropped because a later one was said to be saved.
//!
//! It never reports those as lost. A leader could otherwise confirm saves without recording them, wait for the
//! recorded one to go from every disk, and then send the part back to its initial weights.
//!
//! That holds only within a generation. A census may name a save that the old council went on from, and the new one
//! must learn that it is gone. It can't go back past such a save without the organiser's order.

use std::collections::{BTreeMap, VecDeque};

use hivemesh_ids::PeerId;

use crate::checkpoint::{Digest, Label};

/// About four hours of a full-size owner's saves, in 48 KB.
const OF_SENDER_MAX: usize = 4096;
const SENDERS_MAX: usize = 128;

/// By sender, so that nobody can push out another's. Each has its copy's generation.
#[derive(Default)]
pub struct Tombstones(BTreeMap<PeerId, VecDeque<([u8; 8], u32)>>);

fn short(digest: Digest) -> [u8; 8] {
    std::array::from_fn(|index| digest.0[index])
}

impl Tombstones {
    pub fn add(&mut self, sender: PeerId, label: Label) {
        if self.0.len() == SENDERS_MAX && !self.0.contains_key(&sender) {
            self.0.pop_first();
        }
        let digests = self.0.entry(sender).or_default();
        digests.drain(..digests.len().saturating_sub(OF_SENDER_MAX - 1));
        digests.push_back((short(label.digest), label.version.generation));
    }

    /// For a copy that was stored again, and has now really been lost.
    pub fn remove(&mut self, digest: Digest) {
        self.0.values_mut().for_each(|digests| digests.retain(|&(dropped, _)| dropped != short(digest)));
    }

    pub fn has(&self, digest: Digest, generation: u32) -> bool {
        self.0.values().flatten().any(|&(dropped, of)| dropped == short(digest) && of >= generation)
    }
}
