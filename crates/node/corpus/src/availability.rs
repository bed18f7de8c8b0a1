//! Which replicated pieces a sample of other peers hold.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;
use serde::{Deserialize, Serialize};

use crate::limits::{BITFIELD_LIFETIME, COPIES_WANTED, SAMPLE_PEERS_MAX};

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
    /// The same for peers that share a computer.
    pub machine: Option<u64>,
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
        Self { bits, is_organiser, is_leaving: false, has_room: false, machine: None, uptime_s }
    }

    fn stays(&self) -> bool {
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

/// The computer that a node runs on.
#[derive(Clone, Copy)]
pub struct Machine {
    pub id: u64,
    /// The run's invite leads nowhere else, so there is no other computer for the text to be safe on.
    pub is_trial: bool,
}

/// In place of a computer's own number.
const UNTOLD: u32 = u32::MAX;

impl Machine {
    /// `kind` is the same for all nodes on a computer, and for computers that are much alike. `own` tells those apart,
    /// unless the node's container hides it.
    pub fn id_of(kind: u32, own: Option<u32>) -> u64 {
        u64::from(kind) << 32 | u64::from(own.unwrap_or(UNTOLD))
    }

    pub fn may_be_same(one: u64, other: u64) -> bool {
        one == other || one >> 32 == other >> 32 && (is_untold(one) || is_untold(other))
    }
}

fn is_untold(machine: u64) -> bool {
    machine as u32 == UNTOLD
}

pub(crate) struct Availability {
    peers: BTreeMap<PeerId, Sampled>,
    machine: Option<u64>,
    /// Whether other nodes on that machine count. They don't for an organiser who wants to switch it off.
    counts_own_machine: bool,
}

struct Sampled {
    asked: Instant,
    bitfield: Bitfield,
    /// Its pieces count as copies.
    is_replica: bool,
}

impl Availability {
    pub fn seen_from(machine: Option<Machine>, is_organiser: bool) -> Self {
        let counts_own_machine = !is_organiser || machine.is_none_or(|machine| machine.is_trial);
        Self { peers: BTreeMap::new(), machine: machine.map(|machine| machine.id), counts_own_machine }
    }

    pub fn note(&mut self, peer: PeerId, bitfield: Bitfield, now: Instant) {
        self.peers.insert(peer, Sampled { asked: now, bitfield, is_replica: false });
        self.find_replicas();
    }

    /// Nodes on one computer have one disk between them, so only the fullest counts, and none beside the organiser.
    fn find_replicas(&mut self) {
        let mut peers = Vec::from_iter(self.peers.values_mut());
        peers.sort_by_cached_key(|Sampled { bitfield, .. }| {
            (!bitfield.is_organiser, bitfield.machine.is_some_and(is_untold), Reverse(bitfield.len()))
        });
        let mut counted = BTreeSet::from_iter(self.machine.filter(|_| !self.counts_own_machine));
        for Sampled { bitfield, is_replica, .. } in peers {
            let is_apart = |machine: u64| match self.machine == Some(machine) {
                true => self.counts_own_machine,
                false => {
                    let mut alike = counted.range(machine >> 32 << 32..=machine | u64::from(UNTOLD));
                    !alike.any(|&other| Machine::may_be_same(machine, other)) && counted.insert(machine)
                }
            };
            let may_count = bitfield.stays() || bitfield.is_organiser;
            *is_replica = may_count && bitfield.machine.is_none_or(is_apart) && bitfield.stays();
        }
    }

    fn retain(&mut self, keeps: impl Fn(&PeerId, &Sampled) -> bool) {
        self.peers.retain(|peer, sampled| keeps(peer, sampled));
        self.find_replicas();
    }

    /// The peers in the sample whose pieces count as copies.
    pub fn counted(&self) -> impl Iterator<Item = PeerId> {
        self.peers.iter().filter(|(_, peer)| peer.is_replica).map(|(&peer, _)| peer)
    }

    /// Whether the peer stays, and may make one more copy of the piece. The one that it seems to share a computer with
    /// may be lying.
    pub fn lacks(&self, peer: PeerId, piece: usize) -> bool {
        self.peers.get(&peer).is_some_and(|Sampled { bitfield, .. }| {
            let both = bitfield.machine.zip(self.machine);
            let is_apart =
                self.counts_own_machine || both.is_none_or(|(its, own)| !Machine::may_be_same(its, own));
            bitfield.stays() && is_apart && !bitfield.holds(piece)
        })
    }

    /// The number of those that stay, but share a computer with another.
    pub fn sharing_a_machine(&self) -> usize {
        self.peers.values().filter(|peer| peer.bitfield.stays() && !peer.is_replica).count()
    }

    /// Whether any that count are on this node's own computer.
    pub fn relies_on_own_machine(&self) -> bool {
        let is_here = |peer: &Sampled| peer.is_replica && peer.bitfield.machine == self.machine;
        self.machine.is_some() && self.peers.values().any(is_here)
    }

    /// The piece's holders that are not handing over. The organiser may be among them.
    pub fn stayers(&self, piece: usize) -> impl Iterator<Item = PeerId> {
        self.holders(piece).filter(|holder| !self.peers[holder].bitfield.is_leaving)
    }

    pub fn has_any_copy(&self) -> bool {
        self.peers.values().any(|peer| peer.is_replica && !peer.bitfield.bits.is_empty())
    }

    pub fn leavers(&self) -> usize {
        self.peers.values().filter(|peer| peer.bitfield.is_leaving).count()
    }

    pub fn peers(&self) -> impl Iterator<Item = PeerId> {
        self.peers.keys().copied()
    }

    pub fn organiser(&self) -> Option<PeerId> {
        self.peers.iter().find(|(_, peer)| peer.bitfield.is_organiser).map(|(&peer, _)| peer)
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.retain(|&other, _| other != peer);
    }

    pub fn keep_only(&mut self, peers: &[PeerId]) {
        self.retain(|peer, _| peers.contains(peer));
    }

    /// Keeps the `pinned` peers and those that were asked last, so the sample keeps changing.
    pub fn keep_newest(&mut self, now: Instant, pinned: &[PeerId]) {
        self.retain(|_, peer| now < peer.asked + BITFIELD_LIFETIME);
        let mut others = Vec::from_iter(self.peers().filter(|peer| !pinned.contains(peer)));
        others.sort_by_key(|&peer| self.asked_at(peer));
        others.truncate(others.len().saturating_sub(SAMPLE_PEERS_MAX));
        self.retain(|peer, _| !others.contains(peer));
    }

    /// Keeps the `count` peers that hold the most pieces, and of the rest, up to `count_max` in all, those without
    /// which some of the `pieces` would have too few copies that have been shown.
    pub fn keep_fullest(
        &mut self,
        (count, count_max): (usize, usize),
        pieces: usize,
        is_shown: impl Fn(PeerId, usize) -> bool,
    ) {
        let mut peers = Vec::from_iter(std::mem::take(&mut self.peers));
        peers.sort_by_cached_key(|(_, peer)| (peer.is_replica, peer.bitfield.len()));
        let mut copies = vec![0; pieces];
        for (peer, sampled) in peers.into_iter().rev() {
            let held = Vec::from_iter((0..pieces).filter(|&piece| sampled.has_copy(piece)));
            let is_needed = held.iter().any(|&piece| copies[piece] < COPIES_WANTED);
            if self.peers.len() < if is_needed { count_max } else { count } {
                held.into_iter().for_each(|piece| copies[piece] += usize::from(is_shown(peer, piece)));
                self.peers.insert(peer, sampled);
            }
        }
    }

    pub fn asked_at(&self, peer: PeerId) -> Option<Instant> {
        self.peers.get(&peer).map(|peer| peer.asked)
    }

    /// The peers that are known to have started well before `began`.
    pub fn older_than(&self, began: Instant) -> BTreeSet<PeerId> {
        let is_older = |Sampled { asked, bitfield, .. }: &Sampled| {
            Duration::from_secs(bitfield.uptime_s.into())
                > asked.saturating_duration_since(began) + SAME_COHORT
        };
        self.peers.iter().filter(|(_, entry)| is_older(entry)).map(|(&peer, _)| peer).collect()
    }

    /// All the peers that could serve the piece.
    pub fn holders(&self, piece: usize) -> impl Iterator<Item = PeerId> {
        self.peers.iter().filter(move |(_, peer)| peer.bitfield.holds(piece)).map(|(&peer, _)| peer)
    }

    /// The holders whose copies count.
    pub fn replicas(&self, piece: usize) -> impl Iterator<Item = PeerId> {
        self.peers.iter().filter(move |(_, peer)| peer.has_copy(piece)).map(|(&peer, _)| peer)
    }

    pub fn is_seen(&self, piece: usize) -> bool {
        self.holders(piece).next().is_some()
    }

    /// The peers to fetch the piece from. The organiser is one only if nobody else has it, or everyone would ask the
    /// organiser.
    pub fn sources(&self, piece: usize) -> impl Iterator<Item = PeerId> {
        let has_replica = self.replicas(piece).next().is_some();
        self.holders(piece).filter(move |holder| !has_replica || self.peers[holder].is_replica)
    }
}

impl Sampled {
    fn has_copy(&self, piece: usize) -> bool {
        self.is_replica && self.bitfield.holds(piece)
    }
}
