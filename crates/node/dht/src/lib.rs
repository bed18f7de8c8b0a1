//! Kademlia, and short-lived signed records with many writers a key.
//!
//! A writer signs all its records at once, as one announcement, and renews a lease on it at the servers
//! closest to each of its keys. A server is a node that strangers can reach. A reader copies the
//! announcement and what is left of the lease. So wherever a record has been copied, it expires 26 s
//! after its writer last renewed it.
//!
//! The decisions are in modules without I/O: `lookup`, `table`, `store`, `watchlist` and `awake`. Three
//! tasks drive them, in `publish`, `read` and `refresh`, and `serve` answers other nodes.

mod announcement;
mod awake;
mod bootstrap;
mod confirm;
#[cfg(test)]
mod hostile_tests;
mod inner;
mod key;
mod life_signs;
mod limits;
mod lookup;
mod publish;
mod read;
mod refresh;
mod revalidate;
mod serve;
mod served_keys;
mod store;
mod table;
mod waiters;
mod watchlist;
mod wire;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use hivemesh_ids::PeerId;
use hivemesh_net::{DialError, Net};
use hivemesh_world::Task;
use thiserror::Error;

pub use key::Key;
pub use limits::{LEASE, VALUE_BYTES_MAX};

use inner::DhtInner;
use limits::{REPLICAS, TIMEOUT_SLACK};
use wire::DhtRole;

#[derive(Clone, Copy, Debug)]
pub struct DhtConfig {
    /// False for a pure client. A node that strangers can't reach stores no records for others either way.
    pub keeps_records: bool,
}

/// What one writer says under one key. `net` knows how to reach the writer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DhtRecord {
    pub writer: PeerId,
    pub value: Bytes,
    /// By this node's clock. Of two writers, the one whose record expires later was heard of last.
    pub expires: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum BootstrapError {
    #[error("there is no other node's address to join through; ask a member for a fresh invite")]
    NoAddress,
    /// The node goes on trying by itself.
    #[error("no member answered; check your connection, or ask a member for a fresh invite")]
    NoAnswer,
    #[error("{address}: {why}")]
    Refused { address: SocketAddr, why: DialError },
}

/// Worth another try.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum LookupError {
    #[error("none of the nodes that store the record answered in time")]
    Timeout,
    #[error("this node can't reach any other; check your connection")]
    CutOff,
}

/// One node's part in the DHT. Cheap to clone; it stops when the last clone is dropped.
#[derive(Clone)]
pub struct Dht {
    inner: Arc<DhtInner>,
    _tasks: Arc<[Task; 3]>,
}

impl Dht {
    pub fn start(net: Net, config: DhtConfig) -> Self {
        let inner = Arc::new(DhtInner::new(net, config));
        inner.serve();
        let [table, announced, watching] = [(); 3].map(|()| inner.clone());
        let tasks = [
            inner.world.spawn_owned(async move { table.refresh_forever().await }),
            inner.world.spawn_owned(async move { announced.publish_forever().await }),
            inner.world.spawn_owned(async move {
                futures::future::join(watching.watch_forever(), watching.doubt_forever()).await;
            }),
        ];
        Self { inner, _tasks: Arc::new(tasks) }
    }

    /// Returns the first peer to answer. The addresses are remembered, and tried again whenever this node
    /// is cut off, even if none answers now.
    pub async fn join(&self, addresses: &[SocketAddr], deadline: Instant) -> Result<PeerId, BootstrapError> {
        self.inner.join(addresses, deadline).await
    }

    /// Replaces the records that this node keeps alive. Every watcher fetches and checks each change, so
    /// values should change seldom. A value longer than [`VALUE_BYTES_MAX`] is left out.
    pub fn announce(&self, records: BTreeMap<Key, Bytes>) {
        self.inner.state().own_records.replace_set(records);
        self.inner.publisher_wake.notify_one();
    }

    /// Sets or withdraws one more record, which [`Dht::announce`] leaves alone.
    pub fn announce_one(&self, key: Key, value: Option<Bytes>) {
        self.inner.state().own_records.replace_single(key, value);
        self.inner.publisher_wake.notify_one();
    }

    /// From the cache if that is fresh and not empty, and otherwise from the swarm.
    pub async fn get(&self, key: Key, deadline: Instant) -> Result<Vec<DhtRecord>, LookupError> {
        if self.inner.has_fresh(key) { Ok(self.listed(key)) } else { self.refetch(key, deadline).await }
    }

    /// From the swarm, together with whatever else is cached and unexpired. It takes one node's word that no writer is
    /// missing. But if that brings no news, two servers are asked afterwards, so a liar can't mislead a reader for long.
    pub async fn refetch(&self, key: Key, deadline: Instant) -> Result<Vec<DhtRecord>, LookupError> {
        let before = self.listed(key);
        let records = self.read(key, deadline, || self.inner.read_detached(key)).await?;
        let is_known = |new: &DhtRecord| {
            let at = before.binary_search_by_key(&new.writer, |old| old.writer);
            at.is_ok_and(|at| before[at].value == new.value)
        };
        if records.iter().all(is_known) {
            self.inner.confirm_in_background(key);
        }
        Ok(records)
    }

    /// For an answer from which no one node can leave a writer out. It is slower, since the servers must be dialled.
    pub async fn get_confirmed(&self, key: Key, deadline: Instant) -> Result<Vec<DhtRecord>, LookupError> {
        self.read(key, deadline, || self.inner.confirm_detached(key)).await
    }

    /// Asks a writer itself for its record, which no server can then hide. The record is listed here afterwards.
    pub async fn ask_writer(&self, key: Key, writer: PeerId, deadline: Instant) {
        if self.inner.net.contact_of(writer).is_none() {
            self.find_peer(writer, deadline).await;
        }
        self.inner.read_from(writer, key, 0, wire::ReadPriority::Awaited).await;
    }

    async fn read<F: Future<Output = bool>>(
        &self,
        key: Key,
        deadline: Instant,
        attempt: impl Fn() -> F,
    ) -> Result<Vec<DhtRecord>, LookupError> {
        let inner = &self.inner;
        let alone = || inner.state().table.is_cut_off(inner.world.now());
        // A founder that nobody has joined yet is the only server there is.
        let founding = || inner.role() == DhtRole::Server && alone() && inner.state().bootstrap.is_empty();
        let read = async {
            while !(founding() || attempt().await) {
                inner.world.sleep(TIMEOUT_SLACK).await;
            }
        };
        match inner.world.before(deadline, read).await {
            Some(()) => Ok(self.listed(key)),
            None if alone() => Err(LookupError::CutOff),
            None => Err(LookupError::Timeout),
        }
    }

    /// Keeps `key` fresh in the background from now on. Watch the keys with the most writers first.
    pub fn watch(&self, key: Key) {
        self.inner.state().watchlist.watch(key);
    }

    /// The same, for a key whose writers all write to `top` too. Only that is read, so far fewer servers are dialled.
    pub fn watch_beneath(&self, key: Key, top: Key) {
        self.inner.state().watchlist.watch_beneath(key, top);
    }

    /// The same as [`Dht::listed`], without the writers that this node has found to be gone whatever others say.
    pub fn cached(&self, key: Key) -> Vec<DhtRecord> {
        let (mut records, state) = (self.listed(key), self.inner.state());
        records.retain(|record| !state.gone.contains(&record.writer));
        records
    }

    /// The unexpired records that are here already, in order of writer.
    pub fn listed(&self, key: Key) -> Vec<DhtRecord> {
        let state = self.inner.state();
        let listed = state.store.listed(key, self.inner.world.now());
        let mut records: Vec<_> = listed
            .filter(|(announcement, _)| !self.inner.net.is_banned(announcement.writer))
            .filter_map(|(announcement, expires)| {
                Some(DhtRecord {
                    writer: announcement.writer,
                    value: announcement.value(key)?.clone(),
                    expires,
                })
            })
            .collect();
        records.sort_unstable_by_key(|record| record.writer);
        records
    }

    /// Changes whenever [`Dht::cached`] would give other records, apart from leases being renewed or expiring.
    pub fn revision(&self) -> u64 {
        self.inner.state().store.revision
    }

    /// Completes when a listing of `key` next arrives, or a read of any key brings a record for it. That is often
    /// well before the read returns.
    pub fn next_update(&self, key: Key) -> impl Future<Output = ()> {
        self.inner.state().waiters.wait_for(key)
    }

    /// True if the writer itself has answered since `since`, or was heard here less than a lease ago. False if it has
    /// answered nothing for 10 s. `None` if neither is known by the deadline.
    pub async fn is_alive(&self, writer: PeerId, since: Instant, deadline: Instant) -> Option<bool> {
        self.inner.is_alive(writer, since, deadline).await
    }

    /// Those of `writers` that were heard here less than a lease ago, by a clock that has not stood still since, or
    /// that answer now. It takes a round trip.
    pub async fn alive_among(&self, writers: BTreeSet<PeerId>, deadline: Instant) -> BTreeSet<PeerId> {
        self.inner.alive_among(writers, deadline).await
    }

    /// Asks a member's neighbours for its newest contact. Returns whether `net` now has one.
    pub async fn find_peer(&self, peer: PeerId, deadline: Instant) -> bool {
        let DhtInner { net, world, .. } = &*self.inner;
        world.before(deadline, self.inner.find_node(Key::at(peer), REPLICAS)).await;
        net.contact_of(peer).is_some()
    }

    /// Every member in the routing table that is not known to be silent. In a small swarm that is nearly all.
    pub fn members(&self) -> Vec<PeerId> {
        self.inner.state().table.members().collect()
    }

    /// The members of the routing table that have been heard, with those that fell silent in the last minutes.
    pub fn met(&self) -> Vec<PeerId> {
        self.inner.state().table.met().collect()
    }

    /// Other members that were alive within the last minute, in order. Never a pure client.
    pub fn peers(&self) -> Vec<PeerId> {
        let DhtInner { net, world, .. } = &*self.inner;
        let peers: BTreeSet<_> = {
            let (state, now) = (self.inner.state(), world.now());
            let writers = state.store.live(now).map(|announcement| announcement.writer);
            writers
                .filter(|writer| !state.table.is_silent(*writer))
                .chain(state.table.heard_lately(now))
                .collect()
        };
        peers
            .into_iter()
            .filter(|&peer| peer != net.id() && !net.is_silent(peer) && !net.is_banned(peer))
            .collect()
    }
}
