//! Which pieces a sample of other peers hold.

use std::collections::BTreeMap;
use std::time::Instant;

use hivemesh_ids::PeerId;
use hivemesh_world::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use crate::limits::{CENSUS_LIFE, CENSUS_PEERS_MAX};

/// One bit for each piece of the manifest.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Inventory(Vec<u8>);

impl Inventory {
    fn len(&self) -> u32 {
        self.0.iter().map(|byte| byte.count_ones()).sum()
    }

    pub fn holds(&self, piece: usize) -> bool {
        self.0.get(piece / 8).is_some_and(|byte| byte >> (piece % 8) & 1 == 1)
    }
}

impl FromIterator<usize> for Inventory {
    fn from_iter<I: IntoIterator<Item = usize>>(pieces: I) -> Self {
        let mut bits = Vec::new();
        for piece in pieces {
            bits.resize(bits.len().max(piece / 8 + 1), 0);
            bits[piece / 8] |= 1 << (piece % 8);
        }
        Self(bits)
    }
}

#[derive(Default)]
pub(crate) struct Census(BTreeMap<PeerId, (Instant, Inventory)>);

impl Census {
    pub fn note(&mut self, peer: PeerId, inventory: Inventory, now: Instant) {
        self.0.insert(peer, (now, inventory));
        if self.0.len() > CENSUS_PEERS_MAX {
            let oldest = self.0.iter().min_by_key(|(_, (asked, _))| *asked).map(|(&peer, _)| peer);
            self.0.retain(|&peer, _| Some(peer) != oldest);
        }
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.0.remove(&peer);
    }

    pub fn keep_only(&mut self, peers: &[PeerId]) {
        self.0.retain(|peer, _| peers.contains(peer));
    }

    pub fn expire(&mut self, now: Instant) {
        self.0.retain(|_, (asked, _)| now < *asked + CENSUS_LIFE);
    }

    pub fn asked_at(&self, peer: PeerId) -> Option<Instant> {
        self.0.get(&peer).map(|&(asked, _)| asked)
    }

    pub fn holders(&self, piece: usize) -> impl Iterator<Item = PeerId> {
        self.0.iter().filter(move |(_, (_, inventory))| inventory.holds(piece)).map(|(&peer, _)| peer)
    }

    /// Any holder but the one who holds most, if there is another: that is the organiser, whom all would ask.
    pub fn source(&self, piece: usize, rng: &mut Rng) -> Option<PeerId> {
        let richest = self.holders(piece).max_by_key(|holder| self.0[holder].1.len());
        self.holders(piece).filter(|&holder| Some(holder) != richest).choose(rng).or(richest)
    }

    pub fn copies(&self, piece: usize) -> u16 {
        self.holders(piece).count() as u16
    }
}
