//! What the DHT's tasks share, and the two things that they all do: call a peer and look up a key.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hivemesh_ids::PeerId;
use hivemesh_net::{CallError, Contact, Net, Reachability, Rpc};
use hivemesh_world::World;
use parking_lot::{Mutex, MutexGuard};
use rand::Rng as _;
use tokio::sync::{Notify, Semaphore};

use crate::announcement::AnnouncementId;
use crate::awake::AwakeProof;
use crate::bootstrap::BootstrapList;
use crate::confirm::SPARE_CONFIRMATIONS_MAX;
use crate::life_signs::Unanswered;
use crate::limits::{CALL_TIMEOUT, SHORTLIST, TIMEOUT_SLACK};
use crate::lookup::{IterativeLookup, LookupStep};
use crate::publish::OwnRecords;
use crate::read::rationing::RATIONED_READS_MAX;
use crate::served_keys::ServedKeys;
use crate::store::AnnouncementStore;
use crate::table::RoutingTable;
use crate::waiters::KeyWaiters;
use crate::watchlist::Watchlist;
use crate::wire::{DhtRole, Find, FindReply, Want};
use crate::{DhtConfig, Key};

/// The watchers remembered as short cuts for recursive queries. It is enough that one is still connected.
const WATCHERS_MAX: usize = 8;
/// It is assumed for a peer that was never measured, and is that of the slowest link that we plan for.
const ROUND_TRIP_UNKNOWN: Duration = Duration::from_secs(1);

pub(crate) struct DhtInner {
    pub net: Net,
    pub world: World,
    pub publisher_wake: Notify,
    pub peer_met: Notify,
    /// Told when [`DhtState::online_since`] changes.
    pub woke: Notify,
    pub spare_confirmations: Arc<Semaphore>,
    pub read_places: Semaphore,
    config: DhtConfig,
    started: Instant,
    /// The random origin of the clock that others see, so that a time from before a restart is never believed.
    clock_start_ms: u64,
    state: Mutex<DhtState>,
}

pub(crate) struct DhtState {
    pub table: RoutingTable,
    pub store: AnnouncementStore,
    pub served_keys: ServedKeys,
    pub watchlist: Watchlist,
    pub waiters: KeyWaiters,
    pub awake: AwakeProof,
    pub unanswered: Unanswered,
    /// Writers that others still list, though they have long answered nothing.
    pub gone: BTreeSet<PeerId>,
    pub own_records: OwnRecords,
    pub bootstrap: BootstrapList,
    /// Peers that answered at a bootstrap address or were met outside the DHT, and have yet to be pinged.
    pub met: Vec<PeerId>,
    /// Members that have lately said that they watch keys, the latest first.
    pub watchers: Vec<PeerId>,
    /// Whatever was learned before this instant may be of any age. It is `None` while that holds for everything.
    pub online_since: Option<Instant>,
    pub server_since: Option<Instant>,
}

impl DhtState {
    pub fn heard(&mut self, peer: PeerId, role: DhtRole, now: Instant) {
        self.table.heard(peer, role, now);
        self.awake.heard(peer, now);
    }

    pub fn heard_watcher(&mut self, peer: PeerId) {
        self.watchers.retain(|other| *other != peer);
        self.watchers.insert(0, peer);
        self.watchers.truncate(WATCHERS_MAX);
    }

    /// Returns whether the announcement is here. Renewing one that had expired counts as an update.
    pub fn renew(&mut self, id: AnnouncementId, expires: Instant, now: Instant) -> bool {
        if let Some(revived) = self.store.expired(id, now) {
            self.waiters.notify(revived.keys());
            self.store.revision += 1;
        }
        self.store.renew(id, expires)
    }

    pub fn trusts(&self, learned: Instant) -> bool {
        self.online_since.is_some_and(|since| since <= learned)
    }
}

/// What one query of a lookup returned.
pub(crate) struct QueryResult {
    pub referrals: Vec<PeerId>,
    /// It ends the lookup early.
    pub conclusive: bool,
}

impl DhtInner {
    pub fn new(net: Net, config: DhtConfig) -> Self {
        let world = net.world().clone();
        let state = DhtState {
            table: RoutingTable::new(net.id()),
            store: AnnouncementStore::new(net.id()),
            served_keys: ServedKeys::default(),
            watchlist: Watchlist::default(),
            waiters: KeyWaiters::default(),
            awake: AwakeProof::new(world.now()),
            unanswered: Unanswered::default(),
            gone: BTreeSet::new(),
            own_records: OwnRecords::default(),
            bootstrap: BootstrapList::default(),
            met: Vec::new(),
            watchers: Vec::new(),
            online_since: None,
            server_since: None,
        };
        let (started, clock_start_ms) = (world.now(), world.rng().random_range(0..1 << 41));
        let (state, [publisher_wake, peer_met, woke]) = (Mutex::new(state), Default::default());
        let spare_confirmations = Arc::new(Semaphore::new(SPARE_CONFIRMATIONS_MAX));
        Self {
            net,
            world,
            publisher_wake,
            peer_met,
            woke,
            spare_confirmations,
            read_places: Semaphore::new(RATIONED_READS_MAX),
            config,
            started,
            clock_start_ms,
            state,
        }
    }

    /// All access goes through here, so that no record is ever seen that was leased before a sleep.
    pub fn state(&self) -> MutexGuard<'_, DhtState> {
        let (may_have_slept, online_since) = (self.net.may_have_slept(), self.net.online_since());
        let mut state = self.state.lock();
        state.awake.is_suspended = may_have_slept;
        if state.online_since != online_since {
            state.online_since = online_since;
            state.server_since = None;
            state.store.expire_all(self.world.now());
            state.watchlist.forget_reads();
            self.woke.notify_waiters();
        }
        state
    }

    pub fn role(&self) -> DhtRole {
        match self.net.reachability() {
            _ if !self.config.keeps_records => DhtRole::Guest,
            Reachability::Open => DhtRole::Server,
            // A founder has nobody to test its router with, and nobody else to store records.
            _ if !self.state().table.knows_a_server() => DhtRole::Server,
            Reachability::Unknown | Reachability::BehindNat { .. } => DhtRole::Member,
        }
    }

    /// A pure client is a guest whatever it says, or one member could fill the routing table.
    pub fn role_of(&self, peer: PeerId, claimed: DhtRole) -> DhtRole {
        if self.net.member_behind(peer) == peer { claimed } else { DhtRole::Guest }
    }

    pub fn clock_ms(&self) -> u64 {
        self.clock_start_ms + self.world.since(self.started).as_millis() as u64
    }

    /// The instant at which [`DhtInner::clock_ms`] read `clock_ms`, if that was since this node started.
    pub fn instant_at(&self, clock_ms: u64) -> Option<Instant> {
        self.started.checked_add(Duration::from_millis(clock_ms.checked_sub(self.clock_start_ms)?))
    }

    pub fn is_warm(&self, peer: PeerId) -> bool {
        self.net.is_connected(peer) && !self.net.is_silent(peer)
    }

    /// How long a live peer takes to answer, by its own round trip.
    pub fn query_timeout(&self, peer: PeerId) -> Duration {
        let trips = if self.net.is_connected(peer) { 1.25 } else { 2.0 };
        self.net.round_trip(peer).unwrap_or(ROUND_TRIP_UNKNOWN).mul_f64(trips) + TIMEOUT_SLACK
    }

    /// Calls `peer`, and notes in the table if it is silent.
    pub async fn call<R: Rpc>(&self, peer: PeerId, request: &R) -> Option<R::Reply> {
        let asked = self.world.now();
        match self.net.call(peer, request, asked + CALL_TIMEOUT).await {
            Ok(reply) => return Some(reply),
            Err(CallError::Busy) => {}
            Err(_) => self.state().table.unanswered(peer, asked),
        }
        None
    }

    /// Records what a reply says of its sender and of others. Returns those of them worth asking.
    pub fn record_reply(&self, peer: PeerId, role: DhtRole, referrals: Vec<Contact>) -> Vec<PeerId> {
        let referrals =
            referrals.into_iter().take(2 * SHORTLIST).filter(|contact| contact.id() != self.net.id());
        let mut named: Vec<_> = referrals
            .filter_map(|contact| Some(contact.id()).filter(|_| self.net.learn(contact)))
            .filter(|&peer| !self.net.is_banned(peer) && self.net.member_behind(peer) == peer)
            .collect();
        let now = self.world.now();
        let mut state = self.state();
        state.heard(peer, role, now);
        named.iter().for_each(|peer| state.table.referred(*peer, now));
        named.retain(|peer| !state.table.is_silent(*peer));
        named
    }

    /// The reply, and the peers that it named.
    pub async fn find(&self, peer: PeerId, key: Key, want: Want) -> Option<(FindReply, Vec<PeerId>)> {
        let role = self.role();
        let known_peers = self.state().table.known_peers(key);
        let watches = self.state().watchlist.is_watching();
        let mut found = self.call(peer, &Find { role, watches, known_peers, want }).await?;
        let named = self.record_reply(peer, found.role, std::mem::take(&mut found.referrals));
        Some((found, named))
    }

    /// Drives `jobs` until `end`, whether or not they finish sooner.
    pub async fn work_until(&self, end: Instant, jobs: &mut FuturesUnordered<impl Future>) {
        self.world.before(end, async { while jobs.next().await.is_some() {} }).await;
        self.world.sleep_until(end).await;
    }

    /// A lookup that starts from the table.
    pub fn lookup(&self, key: Key, width: usize) -> IterativeLookup {
        IterativeLookup::new(key, width, self.state().table.seeds(key))
    }

    /// Drives `lookup` to its end. Returns whether anybody answered.
    pub async fn run_lookup<F>(&self, mut lookup: IterativeLookup, query: impl Fn(PeerId) -> F) -> bool
    where
        F: Future<Output = Option<QueryResult>>,
    {
        let mut queries = FuturesUnordered::new();
        let answered = loop {
            let overdue_at = match lookup.step(self.world.now(), |peer| self.query_timeout(peer)) {
                LookupStep::Ask(peer) => {
                    let query = query(peer);
                    queries.push(async move { (peer, query.await) });
                    continue;
                }
                LookupStep::Wait(overdue_at) => overdue_at.unwrap_or(self.world.now() + CALL_TIMEOUT),
                LookupStep::Done => break lookup.found().next().is_some(),
            };
            match self.world.before(overdue_at, queries.next()).await.flatten() {
                Some((peer, Some(QueryResult { conclusive: true, .. }))) => {
                    lookup.answered(peer, []);
                    break true;
                }
                Some((peer, Some(QueryResult { referrals, .. }))) => {
                    // A reply leaves out those that the table held when the query was sent.
                    let known = self.state().table.closest_servers(lookup.target(), SHORTLIST);
                    lookup.answered(peer, referrals.into_iter().chain(known));
                }
                Some((peer, None)) => lookup.failed(peer),
                None => {}
            }
        };
        // The next lookup skips those that this one gave up on. If they were only slow, they are soon back.
        let now = self.world.now();
        let table = &mut self.state().table;
        for peer in lookup.overdue(now) {
            table.unanswered(peer, now);
            table.referred(peer, now);
        }
        answered
    }

    /// Learns of the `width` servers nearest to `key`, and makes this node known to them.
    pub async fn find_node(&self, key: Key, width: usize) -> bool {
        let query = |peer| async move {
            let (_, referrals) = self.find(peer, key, Want::Peers).await?;
            Some(QueryResult { referrals, conclusive: false })
        };
        self.run_lookup(self.lookup(key, width), query).await
    }
}
