//! Which replicated pieces a sample of other peers hold.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;
use serde::{Deserialize, Serialize};

use crate::limits::{BITFIELD_LIFETIME, SAMPLE_PEERS_MAX};

/// The pieces that a peer has synced to its disk, like BitTorrent's bitfield.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Bitfield {
    /// One bit for each piece of the manifest.
    bits: Vec<u8>,
    /// The peer reads the organiser's folder. It may leave at any time, so its pieces don't count as copies.
    is_organiser: bool,
    /// The peer is handing over, so its pieces don't count either.
    pub is_leaving: bool,
    /// It could take a piece without giving up another.
    pub has_room: bool,
    /// For how long the peer has been running.
    uptime_s: u32,
}

impl Bitfield {
    pub fn new(pieces: impl IntoIterator<Item = usize>, is_organiser: bool, uptime: Duration) -> Self {
        let mut bits = Vec::new();
        for piece in pieces {
            bits.resize(bits.len().max(piece / 8 + 1), 0);
            bits[piece / 8] |= 1 << (piece % 8);
        }
        let uptime_s = uptime.as_secs().try_into().unwrap_or(u32::MAX);
        Self { bits, is_organiser, is_leaving: false, has_room: false, uptime_s }
    }

    pub fn is_replica(&self) -> bool {
        !self.is_organiser && !self.is_leaving
    }

    fn len(&self) -> u32 {
        self.bits.iter().map(|byte| byte.count_ones()).sum()
    }

    pub fn holds(&self, piece: usize) -> bool {
        self.bits.get(piece / 8).is_some_and(|byte| byte >> (piece % 8) & 1 == 1)
    }
}

/// Machines that start within this time of each other may well stop together. Custody assumes the same.
const SAME_COHORT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Availability(BTreeMap<PeerId, (Instant, Bitfield)>);

impl Availability {
    pub fn note(&mut self, peer: PeerId, bitfield: Bitfield, now: Instant) {
        self.0.insert(peer, (now, bitfield));
    }

    /// The number of peers in the sample, without the organiser and those that are leaving.
    pub fn len(&self) -> usize {
        self.0.values().filter(|(_, bitfield)| bitfield.is_replica()).count()
    }

    pub fn leavers(&self) -> usize {
        self.0.values().filter(|(_, bitfield)| bitfield.is_leaving).count()
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.0.remove(&peer);
    }

    pub fn keep_only(&mut self, peers: &[PeerId]) {
        self.0.retain(|peer, _| peers.contains(peer));
    }

    /// Keeps the peers that were asked last, so the sample keeps changing.
    pub fn keep_newest(&mut self, now: Instant) {
        self.0.retain(|_, (asked, _)| now < *asked + BITFIELD_LIFETIME);
        self.keep_best(SAMPLE_PEERS_MAX, |asked, _| asked);
    }

    /// Keeps the peers that hold the most pieces.
    pub fn keep_fullest(&mut self, count: usize) {
        self.keep_best(count, |_, bitfield| bitfield.len());
    }

    fn keep_best<K: Ord>(&mut self, count: usize, rank: impl Fn(Instant, &Bitfield) -> K) {
        let mut peers = Vec::from_iter(std::mem::take(&mut self.0));
        peers.sort_by_cached_key(|(_, (asked, bitfield))| rank(*asked, bitfield));
        self.0.extend(peers.into_iter().rev().take(count));
    }

    pub fn asked_at(&self, peer: PeerId) -> Option<Instant> {
        self.0.get(&peer).map(|&(asked, _)| asked)
    }

    /// The peers that are known to have started well before `began`.
    pub fn older_than(&self, began: Instant) -> BTreeSet<PeerId> {
        let is_older = |(asked, bitfield): &(Instant, Bitfield)| {
            Duration::from_secs(bitfield.uptime_s.into())
                > asked.saturating_duration_since(began) + SAME_COHORT
        };
        self.0.iter().filter(|(_, entry)| is_older(entry)).map(|(&peer, _)| peer).collect()
    }

    /// All the peers that could serve the piece.
    pub fn holders(&self, piece: usize) -> impl Iterator<Item = PeerId> {
        self.0.iter().filter(move |(_, (_, bitfield))| bitfield.holds(piece)).map(|(&peer, _)| peer)
    }

    /// The holders other than the organiser and those that are leaving.
    pub fn replicas(&self, piece: usize) -> impl Iterator<Item = PeerId> {
        self.holders(piece).filter(|holder| self.0[holder].1.is_replica())
    }

    pub fn is_seen(&self, piece: usize) -> bool {
        self.holders(piece).next().is_some()
    }

    /// The peers to fetch the piece from. The organiser is one only if nobody else has it, or everyone would ask the
    /// organiser.
    pub fn sources(&self, piece: usize) -> impl Iterator<Item = PeerId> {
        let has_replica = self.replicas(piece).next().is_some();
        self.holders(piece).filter(move |holder| !has_replica || self.0[holder].1.is_replica())
    }
}
