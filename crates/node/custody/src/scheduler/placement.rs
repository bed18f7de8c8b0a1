//! Which host should run which part: the one with the least load for its share.
//!
//! Experts and shards are balanced separately.

use std::cmp::Reverse;

use hivemesh_ids::{PartId, PeerId};

use super::Room;

/// The share of shards for a host behind a router. It is over a half, so that one shard there is preferred to a
/// second on an open host.
const SHARD_SHARE_BEHIND_NAT: f32 = 0.6;
/// A shard moves to a faster link only for this much gain, since every trainer loses a gradient by it.
const RATED_GAIN_MIN: f32 = 1.5;
/// The share of new experts for a link that is far slower than most. It gets one only if the others have no room.
const NEW_EXPERT_SHARE_SLOW: f32 = 1e-4;

#[derive(Clone, Debug)]
pub struct HostLoad {
    pub peer: PeerId,
    /// Its fair load, relative to the other hosts'.
    pub share: f32,
    /// Multiplies its share of shards. It follows the link's speed, because a shard's host can't turn calls away as
    /// an expert's can.
    pub capacity: f32,
    /// Multiplies its share of experts. It is below 1 once trainers have dropped too many of its answers.
    pub expert_share: f32,
    /// It is given no experts that others can take, but keeps those that it has for as long as it serves them in time.
    pub is_slow: bool,
    pub parts_max: u32,
    pub room: Option<Room>,
    /// The memory that an expert takes, and a shard.
    pub part_bytes: [u64; 2],
    pub open: bool,
    /// Among equally loaded hosts, a shard goes to the best connected.
    pub connection: u32,
    /// How many experts and how many shards it has, including those on their way to it.
    pub counts: [u32; 2],
}

pub struct HostTable(pub Vec<HostLoad>);

impl HostLoad {
    fn relative_load(&self, is_shard: bool, more: u32) -> f32 {
        let for_shards = self.capacity * if self.open { 1.0 } else { SHARD_SHARE_BEHIND_NAT };
        let for_experts =
            self.expert_share * if self.is_slow && more > 0 { NEW_EXPERT_SHARE_SLOW } else { 1.0 };
        let share = self.share * if is_shard { for_shards } else { for_experts };
        (self.counts[usize::from(is_shard)] + more) as f32 / share
    }

    fn parts(&self) -> u32 {
        self.counts.iter().sum()
    }

    fn bytes(&self) -> u64 {
        self.counts.iter().zip(self.part_bytes).map(|(&count, bytes)| u64::from(count) * bytes).sum()
    }

    /// The memory that its parts take beyond what it offers.
    fn excess_bytes(&self) -> u64 {
        self.room.map_or(0, |room| self.bytes().saturating_sub(room.offered_bytes))
    }

    /// Whether it could take a part, if so many bytes were `freed`.
    fn has_room(&self, is_shard: bool, freed: u64) -> bool {
        let bytes = self.bytes() + self.part_bytes[usize::from(is_shard)];
        self.parts() < self.parts_max
            && self.room.is_none_or(|room| bytes.saturating_sub(freed) <= room.offered_bytes)
    }

    /// Whether it must give up a part of this kind. It gives up shards only when it has no experts left, since
    /// training can't do without them.
    fn is_overfull(&self, is_shard: bool) -> bool {
        self.room.is_some_and(|room| room.must_shed)
            && self.excess_bytes() > 0
            && !(is_shard && self.counts[0] > 0)
    }
}

impl HostTable {
    fn get(&self, peer: PeerId) -> Option<&HostLoad> {
        self.0.binary_search_by_key(&peer, |host| host.peer).ok().map(|place| &self.0[place])
    }

    /// Notes that `peer` gains or loses a part. Hosts are in order of id.
    pub fn count(&mut self, peer: PeerId, is_shard: bool, change: i32) {
        if let Ok(place) = self.0.binary_search_by_key(&peer, |host| host.peer) {
            let count = &mut self.0[place].counts[usize::from(is_shard)];
            *count = count.saturating_add_signed(change);
        }
    }

    /// Logs why a part is to change owner, with both hosts' loads and shares.
    pub fn log_move(&self, part: PartId, from: Option<PeerId>, to: Option<PeerId>, why: &str) {
        let load = |peer: Option<PeerId>| {
            let host = peer.and_then(|peer| self.get(peer));
            (peer, host.map(|host| (host.counts, host.share, host.capacity)))
        };
        tracing::debug!(part = part.0, why, from = ?load(from), to = ?load(to), "a part moves");
    }

    pub fn owned(&self, peer: PeerId, is_shard: bool) -> u32 {
        self.get(peer).map_or(0, |host| host.counts[usize::from(is_shard)])
    }

    pub fn has_room(&self, peer: PeerId, is_shard: bool) -> bool {
        self.get(peer).is_some_and(|host| host.has_room(is_shard, 0))
    }

    /// Whether `peer` must give up a part of this kind, even if nobody else can take it.
    pub fn is_overfull(&self, peer: PeerId, is_shard: bool) -> bool {
        self.get(peer).is_some_and(|host| host.is_overfull(is_shard))
    }

    /// A host that would have room if it gave up an expert. Preferably one that must do so anyway.
    pub fn displace(&self, is_shard: bool) -> Option<PeerId> {
        let available = self.0.iter().filter(|host| host.room.is_some_and(|room| room.can_displace));
        let able = available.filter(|host| host.has_room(is_shard, host.part_bytes[0]));
        able.max_by_key(|host| (host.excess_bytes(), host.counts[0])).map(|host| host.peer)
    }

    /// The host whose relative load would be least with the part. A tie goes to a faster link, and then to a holder.
    pub fn choose(
        &self,
        part: PartId,
        is_shard: bool,
        holders: &[PeerId],
        allowed: impl Fn(PeerId) -> bool,
    ) -> Option<PeerId> {
        let able = self.0.iter().filter(|host| host.has_room(is_shard, 0) && allowed(host.peer));
        // Positive floats are in the same order as their bits.
        let best = able.min_by_key(|host| {
            let connection = Reverse(if is_shard { host.connection } else { 0 });
            let others = host.counts[usize::from(!is_shard)];
            (
                host.relative_load(is_shard, 1).to_bits(),
                Reverse(host.capacity.to_bits()),
                connection,
                others,
                !holders.contains(&host.peer),
                lottery_number(host.peer, part.0),
            )
        });
        best.map(|host| host.peer)
    }

    /// The parts of this kind that `peer` has, over its share. It is infinite if the host may not keep what it has.
    pub fn relative_load(&self, peer: PeerId, is_shard: bool) -> f32 {
        self.get(peer)
            .filter(|host| host.parts() <= host.parts_max && !host.is_overfull(is_shard))
            .map_or(f32::INFINITY, |host| host.relative_load(is_shard, 0))
    }

    /// Whether a shard would move only because `to` has the faster link, while `from` could well keep it.
    pub fn is_for_speed(&self, from: PeerId, to: PeerId) -> bool {
        let (Some(from), Some(to)) = (self.get(from), self.get(to)) else { return false };
        let may_keep =
            from.capacity >= 1.0 && self.relative_load(from.peer, true).is_finite() && from.share >= to.share;
        may_keep && from.capacity < to.capacity
    }

    /// Whether moving a part would leave its new host less loaded than its old one was.
    pub fn is_gain(&self, from: PeerId, to: PeerId, is_shard: bool) -> bool {
        let Some(to) = self.get(to) else { return false };
        let by_rating = is_shard && self.get(from).is_some_and(|from| from.capacity < to.capacity);
        to.relative_load(is_shard, 1) * if by_rating { RATED_GAIN_MIN } else { 1.01 }
            < self.relative_load(from, is_shard)
    }
}

/// A hash of the peer, for breaking ties evenly and in the same way every time.
pub fn lottery_number(peer: PeerId, salt: u32) -> u64 {
    let id = peer.0.iter().rev().take(8).fold(0, |id, &byte| id << 8 | u64::from(byte));
    let mixed = (id ^ u64::from(salt)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
