//! Which host should run which part: the one with the least load for its share.
//!
//! Experts and shards are balanced separately. Where experts are large, a part goes to one of its holders instead, so
//! that no checkpoint has to travel, and loads may be somewhat uneven (`journal/heirs-are-holders.md`).
//!
//! Councils decide without each other. Single experts are so many that each council can balance its own. A host has only
//! a group or two in all, so those in its other councils count too (`journal/groups-have-one-host.md`).

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use hivemesh_ids::stand_in::scale;
use hivemesh_ids::{PartId, PeerId};

use super::lot::Lot;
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

/// A group's rows and saves take about as much of a link as this many average shards.
const SHARDS_PER_GROUP: u32 = 2;

/// Every trainer keeps a flow to every host, and some homes' routers hold only 1,200. So beyond this many hosts, shards go
/// to those that have experts (`journal/a-thousand-hosts.md`).
const HOSTS_MAX: usize = 1024;

/// Each shard's traffic, relative to the others'. Any other part weighs 1.
pub type ShardWeights = Arc<BTreeMap<PartId, u32>>;

/// Whatever is a pair here is for experts and for shards.
#[derive(Clone, Debug)]
pub struct HostLoad {
    pub peer: PeerId,
    /// Its fair load, relative to the usual host's.
    pub shares: [f32; 2],
    /// The same for the parts that it has. It is higher where a move would cost more than it gains.
    pub shares_to_keep: [f32; 2],
    /// The experts that it has from the councils before this one in its row, and from those after. They are 0 without groups.
    pub elsewhere: [u32; 2],
    /// This council's place in that row.
    pub place: u32,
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
    /// This is its first council, or its second if it has a group elsewhere, and so on. Councils decide without each other,
    /// and would otherwise all pick the same best host.
    pub has_turn: bool,
    /// Its link's rate, in coarse steps.
    pub link: u32,
    pub nearness: Reverse<u16>,
}

pub struct HostTable {
    /// In order of id.
    pub all: Vec<HostLoad>,
    pub layout: Layout,
    pub shard_weights: ShardWeights,
    /// The weight of the average shard.
    pub shard_weight: u32,
    /// How many councils count towards a host's load of experts: all that the usual member serves, or only this one.
    pub councils_counted: u32,
}

impl HostLoad {
    /// Its share, if it is to get `more` parts.
    fn share(&self, is_shard: bool, more: u32) -> f32 {
        let experts = self.counts[0] + self.elsewhere.iter().sum::<u32>() + more;
        let is_limited = !is_shard && experts > self.experts_max;
        self.shares[usize::from(is_shard)] * if is_limited { SHARE_BEYOND_LIMIT } else { 1.0 }
    }

    /// Its experts in later councils don't count, so that a host with too many gives up only the last.
    fn weight_to_keep(&self, is_shard: bool) -> u32 {
        self.weights[usize::from(is_shard)] + if is_shard { 0 } else { self.elsewhere[0] }
    }

    fn is_over_limit(&self, is_shard: bool) -> bool {
        !is_shard && self.weight_to_keep(false) > self.experts_max
    }

    fn share_to_keep(&self, is_shard: bool) -> f32 {
        match self.is_over_limit(is_shard) {
            true => self.shares[0] * SHARE_BEYOND_LIMIT,
            false => self.shares_to_keep[usize::from(is_shard)],
        }
    }

    fn parts(&self) -> u32 {
        self.counts.iter().sum()
    }

    fn has_experts(&self) -> bool {
        self.counts[0] > 0 || self.elsewhere != [0; 2]
    }

    /// It is next to nothing if trainers would keep a flow too many, for this host's shards alone.
    fn factor_for_flows(&self, is_shard: bool, places_left: impl Fn() -> isize) -> f32 {
        let is_surplus = is_shard && !self.has_experts() && places_left() < isize::from(self.parts() == 0);
        if is_surplus { SHARE_BEYOND_LIMIT } else { 1.0 }
    }

    fn bytes(&self) -> u64 {
        self.counts.iter().zip(self.part_bytes).map(|(&count, bytes)| u64::from(count) * bytes).sum()
    }

    /// The memory that its parts take beyond what it offers.
    fn excess_bytes(&self) -> u64 {
        self.room.map_or(0, |room| self.bytes().saturating_sub(room.offered_bytes))
    }

    /// Whether it could take so many parts, if so many bytes were `freed`.
    fn has_room(&self, is_shard: bool, count: u32, freed: u64) -> bool {
        let bytes = self.bytes() + u64::from(count) * self.part_bytes[usize::from(is_shard)];
        self.parts() + count <= self.parts_max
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

    /// How many more hosts this council may have, by its share of [`HOSTS_MAX`]. Single experts may need any number.
    fn places_left(&self) -> isize {
        let places = HOSTS_MAX * self.councils_counted as usize / usize::from(self.layout.councils());
        let hosts = self.all.iter().filter(|host| host.parts() > 0 || host.has_experts()).count();
        if self.layout.has_groups() { places as isize - hosts as isize } else { isize::MAX }
    }

    fn share_to_keep(&self, host: &HostLoad, is_shard: bool) -> f32 {
        host.share_to_keep(is_shard) * host.factor_for_flows(is_shard, || self.places_left())
    }

    /// The weight of the part with the rest of its group, which will follow it.
    fn weight_of_group(&self, part: PartId) -> u32 {
        self.weight(part) * self.layout.group_size(part)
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
            Some(host) if host.is_over_limit(is_shard) => "late",
            Some(host) if host.share_to_keep(is_shard) < SHARE_LEAST => host.unfit_for,
            Some(host) if self.share_to_keep(host, is_shard) < SHARE_LEAST => "flows",
            Some(_) => "uneven",
        }
    }

    pub fn owned(&self, peer: PeerId, is_shard: bool) -> u32 {
        self.get(peer).map_or(0, |host| host.counts[usize::from(is_shard)])
    }

    pub fn has_room(&self, peer: PeerId, is_shard: bool, count: u32) -> bool {
        self.get(peer).is_some_and(|host| host.has_room(is_shard, count, 0))
    }

    /// Whether `peer` must give up a part of this kind, even if nobody else can take it.
    pub fn is_overfull(&self, peer: PeerId, is_shard: bool) -> bool {
        self.get(peer).is_some_and(|host| host.is_overfull(is_shard))
    }

    /// A host that would have room if it gave up an expert. Preferably one that must do so anyway.
    pub fn displace(&self, is_shard: bool) -> Option<PeerId> {
        let available = self.all.iter().filter(|host| host.room.is_some_and(|room| room.can_displace));
        let able = available.filter(|host| host.has_room(is_shard, 1, host.part_bytes[0]));
        able.max_by_key(|host| (host.excess_bytes(), host.counts[0])).map(|host| host.peer)
    }

    /// The weight that counts against a host that might be given a lot.
    fn weight_to_take(&self, host: &HostLoad, is_shard: bool, is_new: bool) -> u32 {
        let (size, others) = (self.layout.councils.group_size, self.councils_counted - 1);
        let groups = if self.layout.has_groups() { host.counts[0] / size } else { 0 };
        if is_shard {
            return host.weights[1] + groups * SHARDS_PER_GROUP * self.shard_weight;
        }
        // All councils place their new groups at once, before any report can tell of that. So a member's first group is left to
        // its first council, its second to its second, and so on round. Later that only bounds what a false report can gain.
        let presumed = match is_new {
            true => host.place.min(others) + groups * others,
            false => groups.saturating_sub(1) * others,
        };
        host.weights[0] + host.elsewhere.iter().sum::<u32>().max(presumed * size)
    }

    /// The host's load for its share, if it had `more` weight.
    fn load_with(&self, host: &HostLoad, lot: &Lot, more: u32) -> f32 {
        let weight = self.weight_to_take(host, lot.is_shard, lot.holders.is_empty());
        (weight + more) as f32 / host.share(lot.is_shard, more)
    }

    /// The load that the hosts which have room would all have, if their parts of this kind were spread evenly.
    fn fair_load(&self, is_shard: bool) -> f32 {
        let places_left = self.places_left();
        let is_wanted = |host: &&HostLoad| host.factor_for_flows(is_shard, || places_left) == 1.0;
        let able = || self.all.iter().filter(|host| host.has_room(is_shard, 1, 0)).filter(is_wanted);
        let reported: u32 = able().map(|host| self.weight_to_take(host, is_shard, false)).sum();
        // Other councils have about as many as this one, whatever a member says.
        let likely = able().map(|host| host.weights[0] * self.councils_counted).sum();
        let weight = if is_shard { reported } else { reported.min(likely) };
        weight as f32 / able().map(|host| host.shares[usize::from(is_shard)]).sum::<f32>()
    }

    /// Whether the host has room for the lot, and is not one that is to have it only if nobody else has.
    pub fn welcomes(&self, peer: PeerId, Lot { count, is_shard, .. }: &Lot) -> bool {
        self.get(peer).is_some_and(|host| {
            let factor = host.factor_for_flows(*is_shard, || self.places_left());
            host.has_room(*is_shard, *count, 0) && factor * host.share(*is_shard, *count) >= SHARE_LEAST
        })
    }

    /// Whether the host has enough beyond its fair load to be worth a move that is dear.
    pub fn is_overloaded(&self, peer: PeerId, lot: &Lot) -> bool {
        let load = self.relative_load(peer, lot.is_shard);
        let Some(host) = self.get(peer).filter(|_| load.is_finite()) else { return true };
        let (share, fair) = (self.share_to_keep(host, lot.is_shard), self.fair_load(lot.is_shard));
        let rest = host.weight_to_keep(lot.is_shard).saturating_sub(self.weight_of_group(lot.first));
        // The last test is for hosts of only a part or two. A council has too few groups to know their fair load so well.
        share < SHARE_LEAST
            || rest as f32 / share >= LOAD_TOLERATED * fair
            || (rest > 0 && self.layout.group_size(lot.first) == 1 && load > LOAD_INHERITED_MAX * fair)
    }

    /// The next owner of a lot that leaves a live host: a holder if possible, unless it would only have to pass one on.
    pub fn choose_successor(
        &self,
        lot: &Lot,
        from: PeerId,
        allowed: impl Fn(PeerId) -> bool,
    ) -> Option<PeerId> {
        if self.relative_load(from, lot.is_shard).is_infinite() {
            return self.choose_heir(lot, allowed);
        }
        let holder = self.choose_holder(lot, LOAD_TOLERATED, &allowed);
        holder.filter(|&holder| self.is_gain(from, holder, lot)).or_else(|| self.choose(lot, allowed))
    }

    /// The next owner of a lot that must have one soon: a holder, unless all are unfit or swamped.
    pub fn choose_heir(&self, lot: &Lot, allowed: impl Fn(PeerId) -> bool) -> Option<PeerId> {
        // A whole group would take minutes to fetch, from links that are full of repairs.
        let most = if lot.count > 1 { f32::MAX } else { LOAD_INHERITED_MAX };
        self.choose_holder(lot, most, &allowed).or_else(|| self.choose(lot, allowed))
    }

    /// The least loaded of the holders that have no more than `most` times their fair load, if experts are large.
    fn choose_holder(&self, lot: &Lot, most: f32, allowed: impl Fn(PeerId) -> bool) -> Option<PeerId> {
        if !self.layout.has_large_experts() || lot.holders.is_empty() {
            return None;
        }
        let load_max = most * self.fair_load(lot.is_shard);
        [&lot.holders_of_all, &lot.holders].into_iter().find_map(|holders| {
            self.choose(lot, |peer| {
                holders.contains(&peer)
                    && allowed(peer)
                    && self.welcomes(peer, lot)
                    && self.get(peer).is_some_and(|host| self.load_with(host, lot, 0) <= load_max)
            })
        })
    }

    /// The host whose relative load would be least with the lot. A tie goes by rank, and then to a holder.
    pub fn choose(&self, lot: &Lot, allowed: impl Fn(PeerId) -> bool) -> Option<PeerId> {
        let (is_shard, weight) = (lot.is_shard, self.weight_of_group(lot.first));
        let able = self.all.iter().filter(|host| host.has_room(is_shard, lot.count, 0) && allowed(host.peer));
        let places_left = self.places_left();
        // Positive floats are in the same order as their bits.
        let best = able.min_by_key(|host| {
            let others = host.counts[usize::from(!is_shard)];
            (
                (self.load_with(host, lot, weight) / host.factor_for_flows(is_shard, || places_left))
                    .to_bits(),
                Reverse(host.ranks[usize::from(is_shard)]),
                others,
                !lot.holders.contains(&host.peer),
                lottery_number(host.peer, lot.first.0),
            )
        });
        best.map(|host| host.peer)
    }

    /// The parts of this kind that `peer` has, over its share. It is infinite if the host may not keep what it has.
    pub fn relative_load(&self, peer: PeerId, is_shard: bool) -> f32 {
        self.get(peer)
            .filter(|host| host.parts() <= host.parts_max && !host.is_overfull(is_shard))
            .map_or(f32::INFINITY, |host| {
                host.weight_to_keep(is_shard) as f32 / self.share_to_keep(host, is_shard)
            })
    }

    /// Whether a shard would move only because `to` has the faster link, while `from` could well keep it.
    pub fn is_for_speed(&self, from: PeerId, to: PeerId) -> bool {
        let (Some(from), Some(to)) = (self.get(from), self.get(to)) else { return false };
        from.serves_shards
            && from.shares[1] < to.shares[1]
            && self.relative_load(from.peer, true).is_finite()
            && to.weights[1] > 0
    }

    /// Whether moving a lot would leave its new host less loaded than its old one was.
    pub fn is_gain(&self, from: PeerId, to: PeerId, lot: &Lot) -> bool {
        // A light shard counts as an average one, or every move would set off several small corrections.
        let weight = self.weight_of_group(lot.first).max(if lot.is_shard { self.shard_weight } else { 0 });
        self.get(to)
            .is_some_and(|to| self.load_with(to, lot, weight) * 1.01 < self.relative_load(from, lot.is_shard))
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
