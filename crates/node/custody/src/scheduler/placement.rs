//! Which host should run which part: the one with the least load for its share.
//!
//! Experts and shards are balanced separately. Where experts are large, a part goes to one of its holders instead, so
//! that no checkpoint has to travel, and loads may be somewhat uneven (`journal/heirs-are-holders.md`).

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use hivemesh_ids::stand_in::scale;
use hivemesh_ids::{PartId, PeerId};

use crate::config::Layout;
use crate::wire::Room;

/// The share for experts beyond a host's limit. It gets one only if the others have no room.
const SHARE_BEYOND_LIMIT: f32 = 1e-4;
/// A host whose share is under this is meant to have no parts at all.
pub const SHARE_LEAST: f32 = 0.005;
/// A holder inherits a part until it has this many times its fair load. Three holders that share a dead host's parts gain
/// a third each, and two gain a half.
const LOAD_INHERITED_MAX: f32 = 1.75;
/// A part that is dear to move stays unless its host would have this many times its fair load without it. Routing biases
/// even out the rest.
const LOAD_TOLERATED: f32 = 1.1;

/// Each shard's traffic, relative to the others'. Any other part weighs 1.
pub type ShardWeights = Arc<BTreeMap<PartId, u32>>;

/// Whatever is a pair here is for experts and for shards.
#[derive(Clone, Debug)]
pub struct HostLoad {
    pub peer: PeerId,
    /// Its fair load, relative to the usual host's.
    pub shares: [f32; 2],
    /// A small share brings it few new experts, but takes none away.
    pub keeps_experts: bool,
    /// However small its share, trainers need not wait for its shards.
    pub serves_shards: bool,
    /// Why its share is next to nothing, if it is.
    pub unfit_for: &'static str,
    pub experts_max: u32,
    pub parts_max: u32,
    pub room: Option<Room>,
    /// The memory that a part takes.
    pub part_bytes: [u64; 2],
    /// Among equally loaded hosts, a part goes to the one with the highest rank.
    pub ranks: [Rank; 2],
    /// How many parts it has, including those on their way to it, and their weight.
    pub counts: [u32; 2],
    pub weights: [u32; 2],
    /// How many more experts it could fetch in time, beside those on their way.
    pub fetches_left: i32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    /// This is its first council. Councils decide without each other, and would otherwise all pick the same best host.
    pub is_home: bool,
    pub link_log2: u32,
    pub nearness: Reverse<u16>,
}

pub struct HostTable {
    /// In order of id.
    pub all: Vec<HostLoad>,
    pub layout: Layout,
    pub shard_weights: ShardWeights,
}

impl HostLoad {
    /// Its load for its share, with a further part of weight `more` if that is not 0.
    fn relative_load(&self, is_shard: bool, more: u32) -> f32 {
        (self.weights[usize::from(is_shard)] + more) as f32 / self.share(is_shard, more)
    }

    fn share(&self, is_shard: bool, more: u32) -> f32 {
        match self.shares[usize::from(is_shard)] {
            share if is_shard => share,
            share if self.counts[0] + more > self.experts_max => share * SHARE_BEYOND_LIMIT,
            share if self.keeps_experts && more == 0 => share.max(1.0),
            share => share,
        }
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
        self.all.binary_search_by_key(&peer, |host| host.peer).ok().map(|place| &self.all[place])
    }

    fn weight(&self, part: PartId) -> u32 {
        self.shard_weights.get(&part).map_or(1, |&weight| weight.max(1))
    }

    /// Notes that `peer` gains or loses a part.
    pub fn count(&mut self, peer: PeerId, part: PartId, change: i32) {
        let (kind, weight) = (usize::from(self.layout.is_shard(part)), self.weight(part) as i32);
        if let Ok(place) = self.all.binary_search_by_key(&peer, |host| host.peer) {
            let HostLoad { counts, weights, .. } = &mut self.all[place];
            counts[kind] = counts[kind].saturating_add_signed(change);
            weights[kind] = weights[kind].saturating_add_signed(change * weight);
        }
    }

    /// Notes that `peer` has yet to fetch the part's save.
    pub fn count_fetch(&mut self, peer: PeerId, part: PartId) {
        if let Ok(place) = self.all.binary_search_by_key(&peer, |host| host.peer) {
            self.all[place].fetches_left -= i32::from(!self.layout.is_shard(part));
        }
    }

    pub fn can_fetch(&self, peer: PeerId, part: PartId) -> bool {
        self.layout.is_shard(part) || self.get(peer).is_some_and(|host| host.fetches_left > 0)
    }

    /// Its counts and shares, for the log.
    pub fn describe(&self, peer: Option<PeerId>) -> impl std::fmt::Debug {
        (peer, peer.and_then(|peer| self.get(peer)).map(|host| (host.counts, host.shares)))
    }

    /// Why the host is to hand over a part of this kind.
    pub fn reason_to_give_up(&self, peer: PeerId, is_shard: bool) -> &'static str {
        match self.get(peer) {
            None => "leaving",
            Some(_) if self.relative_load(peer, is_shard).is_infinite() => "no_room",
            Some(host) if !is_shard && host.counts[0] > host.experts_max => "late",
            Some(host) if self.is_last_resort(peer, is_shard, 0) => host.unfit_for,
            Some(_) => "uneven",
        }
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
        let available = self.all.iter().filter(|host| host.room.is_some_and(|room| room.can_displace));
        let able = available.filter(|host| host.has_room(is_shard, host.part_bytes[0]));
        able.max_by_key(|host| (host.excess_bytes(), host.counts[0])).map(|host| host.peer)
    }

    /// The relative load that the hosts which have room would all have, if their parts of this kind were spread evenly.
    fn fair_load(&self, is_shard: bool) -> f32 {
        let (kind, able) = (usize::from(is_shard), self.all.iter().filter(|host| host.has_room(is_shard, 0)));
        let (weight, share) = able
            .fold((0, 0.0), |(weight, share), host| (weight + host.weights[kind], share + host.shares[kind]));
        weight as f32 / share
    }

    /// Whether the host is to have a part of this kind only if nobody else has room for it.
    fn is_last_resort(&self, peer: PeerId, is_shard: bool, more: u32) -> bool {
        self.get(peer).is_none_or(|host| host.share(is_shard, more) < SHARE_LEAST)
    }

    /// Whether the host has enough beyond its fair load to be worth a move that is dear.
    pub fn is_overloaded(&self, peer: PeerId, part: PartId) -> bool {
        let is_shard = self.layout.is_shard(part);
        let Some(host) = self.get(peer).filter(|_| !self.must_give_up(peer, is_shard)) else { return true };
        let rest = host.weights[usize::from(is_shard)].saturating_sub(self.weight(part));
        let fair = self.fair_load(is_shard);
        // The second test is for hosts of only a part or two.
        rest as f32 / host.share(is_shard, 0) >= LOAD_TOLERATED * fair
            || (rest > 0 && host.relative_load(is_shard, 0) > LOAD_INHERITED_MAX * fair)
    }

    fn must_give_up(&self, peer: PeerId, is_shard: bool) -> bool {
        self.is_last_resort(peer, is_shard, 0) || self.relative_load(peer, is_shard).is_infinite()
    }

    /// The next owner of a part that leaves a live host: a holder if possible, unless it would only have to pass one on.
    pub fn choose_successor(
        &self,
        (part, from): (PartId, PeerId),
        holders: &[PeerId],
        allowed: impl Fn(PeerId) -> bool,
    ) -> Option<PeerId> {
        if self.must_give_up(from, self.layout.is_shard(part)) {
            return self.choose_heir(part, holders, allowed);
        }
        let holder = self.choose_holder(part, holders, LOAD_TOLERATED, &allowed);
        holder
            .filter(|&holder| self.is_gain(from, holder, part))
            .or_else(|| self.choose(part, holders, allowed))
    }

    /// The next owner of a part that must have one soon: a holder, unless all are unfit or swamped.
    pub fn choose_heir(
        &self,
        part: PartId,
        holders: &[PeerId],
        allowed: impl Fn(PeerId) -> bool,
    ) -> Option<PeerId> {
        let holder = self.choose_holder(part, holders, LOAD_INHERITED_MAX, &allowed);
        holder.or_else(|| self.choose(part, holders, allowed))
    }

    /// The least loaded of the holders that have no more than `most` times their fair load, if experts are large.
    fn choose_holder(
        &self,
        part: PartId,
        holders: &[PeerId],
        most: f32,
        allowed: impl Fn(PeerId) -> bool,
    ) -> Option<PeerId> {
        if !self.layout.has_large_experts() || holders.is_empty() {
            return None;
        }
        let is_shard = self.layout.is_shard(part);
        let load_max = most * self.fair_load(is_shard);
        self.choose(part, holders, |peer| {
            holders.contains(&peer)
                && allowed(peer)
                && !self.is_last_resort(peer, is_shard, 1)
                && self.relative_load(peer, is_shard) <= load_max
        })
    }

    /// The host whose relative load would be least with the part. A tie goes by rank, and then to a holder.
    pub fn choose(
        &self,
        part: PartId,
        holders: &[PeerId],
        allowed: impl Fn(PeerId) -> bool,
    ) -> Option<PeerId> {
        let (is_shard, weight) = (self.layout.is_shard(part), self.weight(part));
        let able = self.all.iter().filter(|host| host.has_room(is_shard, 0) && allowed(host.peer));
        // Positive floats are in the same order as their bits.
        let best = able.min_by_key(|host| {
            let others = host.counts[usize::from(!is_shard)];
            (
                host.relative_load(is_shard, weight).to_bits(),
                Reverse(host.ranks[usize::from(is_shard)]),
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
        from.serves_shards
            && from.shares[1] < to.shares[1]
            && self.relative_load(from.peer, true).is_finite()
            && to.weights[1] > 0
    }

    /// Whether moving a part would leave its new host less loaded than its old one was.
    pub fn is_gain(&self, from: PeerId, to: PeerId, part: PartId) -> bool {
        let (is_shard, Some(to)) = (self.layout.is_shard(part), self.get(to)) else { return false };
        // A light shard counts as an average one, or every move would set off several small corrections.
        let average = self.shard_weights.values().sum::<u32>().checked_div(self.shard_weights.len() as u32);
        let weight = self.weight(part).max(average.filter(|_| is_shard).unwrap_or(0));
        to.relative_load(is_shard, weight) * 1.01 < self.relative_load(from, is_shard)
    }
}

/// The size of an expert's checkpoint, which decides what a move costs.
pub fn expert_mb(layout: Layout) -> f32 {
    layout.expert_bytes as f32 * scale() as f32 / 1e6
}

/// A hash of the peer, for breaking ties evenly and in the same way every time.
pub fn lottery_number(peer: PeerId, salt: u32) -> u64 {
    let id = peer.0.iter().rev().take(8).fold(0, |id, &byte| id << 8 | u64::from(byte));
    let mixed = (id ^ u64::from(salt)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
