//! Kademlia's routing table, without I/O.
//!
//! Beyond the paper's k-buckets it remembers the servers of every key in use, so that a lookup is made once.
//! Peers that fall silent stay and are tried again: that is how a partition heals.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;

use crate::Key;
use crate::limits::{
    HEARD_LATELY, NEIGHBOURS_MAX, PING_EVERY, REPLICAS, SETTLED_AFTER, SHORTLIST, TABLE_PEERS_MAX,
};
use crate::wire::{DhtRole, KnownPeers, ShortId};

/// The size of a bucket, as in the Kademlia paper.
const K: usize = 20;
/// A peer that doesn't answer the asker is referred to it again only if it was heard this recently.
const VOUCH_WITHIN: Duration = Duration::from_secs(20);
/// A silent peer that another vouches for is tried again at once, but not more often than this.
const VOUCHED_RETRY_EVERY: Duration = Duration::from_secs(10);
/// A peer silent this long is forgotten, unless it is a neighbour or we are cut off from everybody.
const FORGET_AFTER: Duration = Duration::from_secs(900);

pub(crate) struct RoutingTable {
    me: PeerId,
    entries: BTreeMap<PeerId, RoutingEntry>,
    /// Rises whenever the choice of some key's servers may have changed.
    pub revision: u64,
}

#[derive(Clone, Copy)]
struct RoutingEntry {
    role: DhtRole,
    /// `None` for a peer that we know only by referral. Such a peer is used, but never passed on.
    heard: Option<Instant>,
    pinged: Option<Instant>,
    silence: Option<Silence>,
}

#[derive(Clone, Copy)]
struct Silence {
    since: Instant,
    vouched_for: bool,
    /// When another peer last named it.
    named: Option<Instant>,
}

impl RoutingEntry {
    const REFERRED: Self = Self { role: DhtRole::Server, heard: None, pinged: None, silence: None };

    fn is_live_server(&self) -> bool {
        self.role == DhtRole::Server && self.silence.is_none()
    }
}

fn within(limit: Duration, time: Option<Instant>, now: Instant) -> bool {
    time.is_some_and(|time| now < time + limit)
}

impl RoutingTable {
    pub fn new(me: PeerId) -> Self {
        Self { me, entries: BTreeMap::new(), revision: 0 }
    }

    pub fn heard(&mut self, peer: PeerId, role: DhtRole, now: Instant) {
        if role == DhtRole::Guest {
            self.revision += u64::from(self.entries.remove(&peer).is_some());
        } else if let Some(entry) = self.admit(peer) {
            let changed = entry.role != role || entry.silence.is_some();
            *entry = RoutingEntry { role, heard: Some(now), silence: None, ..*entry };
            self.revision += u64::from(changed);
        }
    }

    /// Another peer named this one as a server.
    pub fn referred(&mut self, peer: PeerId, now: Instant) {
        let Some(entry) = self.admit(peer) else { return };
        if let Some(silence) = &mut entry.silence {
            (silence.vouched_for, silence.named) = (true, Some(now));
        } else if entry.role == DhtRole::Member && !within(PING_EVERY, entry.heard, now) {
            *entry = RoutingEntry::REFERRED;
            self.revision += 1;
        }
    }

    /// A call sent at `asked` has had no answer.
    pub fn unanswered(&mut self, peer: PeerId, asked: Instant) {
        if let Some(entry) = self.entries.get_mut(&peer)
            && entry.silence.is_none()
        {
            entry.silence = Some(Silence { since: asked, vouched_for: false, named: None });
            self.revision += 1;
        }
    }

    pub fn contains(&self, peer: PeerId) -> bool {
        self.entries.contains_key(&peer)
    }

    pub fn is_silent(&self, peer: PeerId) -> bool {
        self.entries.get(&peer).is_some_and(|entry| entry.silence.is_some())
    }

    pub fn is_server(&self, peer: PeerId) -> bool {
        self.entries.get(&peer).is_some_and(RoutingEntry::is_live_server)
    }

    pub fn knows_a_server(&self) -> bool {
        self.entries.values().any(RoutingEntry::is_live_server)
    }

    pub fn is_cut_off(&self, now: Instant) -> bool {
        self.heard_lately(now).next().is_none()
    }

    pub fn heard_lately(&self, now: Instant) -> impl Iterator<Item = PeerId> {
        self.select(move |entry| entry.silence.is_none() && within(HEARD_LATELY, entry.heard, now))
    }

    /// Every member that isn't known to be silent, server or not.
    pub fn members(&self) -> impl Iterator<Item = PeerId> {
        self.select(|entry| entry.silence.is_none())
    }

    /// Every member that has been heard, even if it has since fallen silent.
    pub fn met(&self) -> impl Iterator<Item = PeerId> {
        self.select(|entry| entry.heard.is_some())
    }

    pub fn all_servers(&self) -> impl Iterator<Item = PeerId> {
        self.select(RoutingEntry::is_live_server)
    }

    /// The servers nearest to `key`, other than this node.
    pub fn closest_servers(&self, key: Key, count: usize) -> Vec<PeerId> {
        self.closest(key, count, |_, entry| entry.is_live_server())
    }

    /// Whether this node is one of the closest servers to `key`. One that has only
    /// just fallen silent still counts, since its writers may not yet have noticed and come here instead.
    pub fn is_near(&self, key: Key, now: Instant) -> bool {
        let servers = self.servers_with_writers(key, now);
        servers.get(REPLICAS - 1).is_none_or(|&last| key.distance(last) >= key.distance(self.me))
    }

    /// The key's servers, with those that have fallen silent so lately that its writers may have found no others yet.
    ///
    /// It may be only this node that doesn't hear them. So a silence counts from when it came back `online`, and not at
    /// all if another has named the server since a read `began`.
    pub fn recent_servers(&self, key: Key, online: Instant, began: Instant, now: Instant) -> Vec<PeerId> {
        let may_have_writers = |silence: Silence| {
            now < silence.since.max(online) + SETTLED_AFTER || silence.named >= Some(began)
        };
        self.closest(key, REPLICAS, |_, entry| {
            entry.role == DhtRole::Server && entry.silence.is_none_or(may_have_writers)
        })
    }

    /// The key's servers that have just fallen silent, if fewer than two are left.
    pub fn missed_servers(&self, key: Key, now: Instant) -> Vec<PeerId> {
        let mut silent = self.servers_with_writers(key, now);
        let is_missed = |entry: &RoutingEntry| entry.silence.is_some() && entry.heard.is_some();
        silent.retain(|server| self.entries.get(server).is_some_and(is_missed));
        if silent.len() >= REPLICAS - 1 { silent } else { Vec::new() }
    }

    fn servers_with_writers(&self, key: Key, now: Instant) -> Vec<PeerId> {
        self.closest(key, REPLICAS, |_, entry| {
            entry.role == DhtRole::Server
                && entry.silence.is_none_or(|silence| now < silence.since + SETTLED_AFTER)
        })
    }

    /// Where a lookup starts. With no server left, anybody is better than nobody.
    pub fn seeds(&self, key: Key) -> Vec<PeerId> {
        let mut seeds = self.closest_servers(key, K);
        if seeds.is_empty() {
            seeds = self.closest(key, SHORTLIST, |_, _| true);
        }
        seeds
    }

    pub fn known_peers(&self, key: Key) -> KnownPeers {
        let known = self.closest_servers(key, SHORTLIST);
        let radius = known.get(SHORTLIST - 1).map_or(u64::MAX, |last| key.distance(*last));
        let around = self.entries.range(key.sharing_bits(radius.leading_zeros()));
        let silent = around.filter(|&(&peer, entry)| entry.silence.is_some() && key.distance(peer) <= radius);
        let short_ids = |peers: Vec<PeerId>| peers.into_iter().map(ShortId::of).collect();
        KnownPeers {
            key,
            radius,
            known: short_ids(known),
            unresponsive: short_ids(nearest(key, SHORTLIST, silent.map(|(peer, _)| *peer))),
        }
    }

    /// The servers near the asker's key that `asker` doesn't know; and the member at that very point,
    /// server or not, which is how a peer's new address is found.
    pub fn referrals(&self, known_peers: &KnownPeers, asker: PeerId, now: Instant) -> Vec<PeerId> {
        let KnownPeers { key, radius, known, unresponsive } = known_peers;
        let mut referrals = self.closest(*key, SHORTLIST, |peer, entry| {
            let sought = key.distance(peer) == 0 && entry.silence.is_none();
            (entry.is_live_server() || sought) && entry.heard.is_some() && peer != asker
        });
        referrals.retain(|&peer| {
            let (distance, short_id) = (key.distance(peer), ShortId::of(peer));
            let fresh = || within(VOUCH_WITHIN, self.entries.get(&peer).and_then(|entry| entry.heard), now);
            let is_new = !known.contains(&short_id) && (!unresponsive.contains(&short_id) || fresh());
            distance == 0 || (distance <= *radius && is_new)
        });
        referrals
    }

    /// The peers to ping now: neighbours in their turn, one peer of each bucket that has been quiet, and
    /// silent peers that somebody vouched for.
    pub fn due_pings(&self, now: Instant) -> Vec<PeerId> {
        let here = Key::at(self.me);
        let depth = self.depth();
        let pinged_lately = |entry: &RoutingEntry| within(PING_EVERY, entry.pinged, now);
        let mut due = self.closest_servers(here, NEIGHBOURS_MAX);
        due.retain(|peer| here.bucket(*peer) >= depth && !self.entries.get(peer).is_some_and(pinged_lately));

        let mut freshest = BTreeMap::new();
        for (&peer, entry) in self.entries.iter().filter(|(_, entry)| entry.is_live_server()) {
            let best = freshest.entry(here.bucket(peer)).or_insert((None, peer));
            *best = (*best).max((entry.heard.max(entry.pinged), peer));
        }
        let quiet = freshest.range(..depth).filter(|(_, (time, _))| !within(PING_EVERY, *time, now));
        due.extend(quiet.map(|(_, (_, peer))| *peer));

        due.extend(self.select(move |entry| {
            entry.silence.is_some_and(|silence| silence.vouched_for)
                && !within(VOUCHED_RETRY_EVERY, entry.pinged, now)
        }));
        due
    }

    /// The silent peer whose turn it is to be tried again.
    pub fn next_retry(&self) -> Option<PeerId> {
        let silent = self.entries.iter().filter(|(_, entry)| entry.silence.is_some());
        silent.min_by_key(|(_, entry)| entry.pinged).map(|(peer, _)| *peer)
    }

    /// Since when the peer has been silent, and when it last had its turn.
    pub fn silence_of(&self, peer: PeerId) -> Option<(Instant, Option<Instant>)> {
        let entry = self.entries.get(&peer)?;
        Some((entry.silence?.since, entry.pinged))
    }

    pub fn mark_pinged(&mut self, peer: PeerId, now: Instant) {
        if let Some(entry) = self.entries.get_mut(&peer) {
            entry.pinged = Some(now);
            entry.silence.iter_mut().for_each(|silence| silence.vouched_for = false);
        }
    }

    /// Makes every neighbour due, because this node's contact or role has changed.
    pub fn forget_pings(&mut self) {
        self.entries.values_mut().for_each(|entry| entry.pinged = None);
    }

    /// The buckets in which no server is known, although the swarm is large enough to have some there.
    pub fn empty_buckets(&self) -> Vec<u32> {
        let here = Key::at(self.me);
        let filled: BTreeSet<_> = self.all_servers().map(|peer| here.bucket(peer)).collect();
        (0..self.depth()).filter(|bucket| !filled.contains(bucket)).collect()
    }

    /// Cuts each bucket down to the k peers that were heard most recently, sparing those near a key in use.
    pub fn prune(&mut self, in_use: impl Iterator<Item = Key>, now: Instant) {
        if self.is_cut_off(now) {
            return;
        }
        // Neighbours are never given up on, or a long partition would split the swarm for good. Others are,
        // or the whole swarm would keep dialling the address of each one who has left.
        let (here, radius) = (Key::at(self.me), self.neighbourhood());
        self.entries.retain(|&peer, entry| {
            here.distance(peer) <= radius
                || entry.silence.is_none_or(|silence| now < silence.since + FORGET_AFTER)
        });
        let spared: BTreeSet<_> = in_use.flat_map(|key| self.closest_servers(key, SHORTLIST)).collect();
        let mut ranked: Vec<_> = self.entries.iter().map(|(peer, entry)| (*peer, *entry)).collect();
        ranked.sort_by_key(|(_, entry)| Reverse(entry.heard));
        let mut filled = BTreeMap::new();
        for (peer, entry) in ranked {
            // The silent and the unreachable are counted separately, and never crowd out a server.
            let group = (Key::at(self.me).bucket(peer), entry.role, entry.silence.is_some());
            let count = filled.entry(group).or_insert(0);
            *count += 1;
            if *count > K && !spared.contains(&peer) {
                self.entries.remove(&peer);
            }
        }
    }

    /// The distance within which a server is one of this node's neighbours.
    pub fn neighbourhood(&self) -> u64 {
        let here = Key::at(self.me);
        let farthest = self.closest_servers(here, NEIGHBOURS_MAX).get(NEIGHBOURS_MAX - 1).copied();
        farthest.map_or(u64::MAX, |peer| here.distance(peer))
    }

    /// Peers in this bucket or a nearer one may store the same keys as this node.
    fn depth(&self) -> u32 {
        let here = Key::at(self.me);
        self.closest_servers(here, REPLICAS).last().map_or(0, |peer| here.bucket(*peer))
    }

    fn admit(&mut self, peer: PeerId) -> Option<&mut RoutingEntry> {
        if peer != self.me && self.entries.len() < TABLE_PEERS_MAX && !self.entries.contains_key(&peer) {
            self.entries.insert(peer, RoutingEntry::REFERRED);
            self.revision += 1;
        }
        self.entries.get_mut(&peer)
    }

    /// The `count` wanted peers nearest to `key`, nearest first.
    ///
    /// Those that share more leading bits with the key are nearer than all others, and lie side by side in the table. So
    /// the search widens from the key, and a trainer that knows thousands of peers looks at a few dozen.
    fn closest(&self, key: Key, count: usize, wanted: impl Fn(PeerId, &RoutingEntry) -> bool) -> Vec<PeerId> {
        let mut bits = (self.entries.len() / (2 * count + 1)).checked_ilog2().unwrap_or(0);
        loop {
            let around = self.entries.range(key.sharing_bits(bits));
            let found = nearest(
                key,
                count,
                around.filter(|&(&peer, entry)| wanted(peer, entry)).map(|(peer, _)| *peer),
            );
            if found.len() == count || bits == 0 {
                return found;
            }
            bits = bits.saturating_sub(2);
        }
    }

    fn select(&self, wanted: impl Fn(&RoutingEntry) -> bool) -> impl Iterator<Item = PeerId> {
        self.entries.iter().filter(move |(_, entry)| wanted(entry)).map(|(peer, _)| *peer)
    }
}

/// The `count` peers nearest to `key`, nearest first.
pub(crate) fn nearest(key: Key, count: usize, peers: impl Iterator<Item = PeerId>) -> Vec<PeerId> {
    let mut best: Vec<PeerId> = Vec::with_capacity(count + 1);
    for peer in peers {
        let distance = key.distance(peer);
        if best.len() < count || best.last().is_some_and(|last| distance < key.distance(*last)) {
            best.insert(best.partition_point(|other| key.distance(*other) <= distance), peer);
            best.truncate(count);
        }
    }
    best
}

#[cfg(test)]
mod tests;
