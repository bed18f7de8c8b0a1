//! Reading a key: from its servers, or through peers that are nearer to them.

pub mod rationing;

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::channel::oneshot;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use hivemesh_ids::PeerId;
use rand::seq::IndexedRandom;

use crate::Key;
use crate::announcement::{AnnouncementId, SignedAnnouncement};
use crate::inner::{DhtInner, QueryResult};
use crate::limits::{HOPS_MAX, KEY_WRITERS_MAX, LOOKUP_TIMEOUT, REPLICAS, TICK};
use crate::store::Source;
use crate::table::nearest;
use crate::wire::{FetchAnnouncements, KeyListing, ReadPriority, Want, digest};

/// It allows a round of the leading keys, and as many again held up by dead servers.
const READS_IN_FLIGHT_MAX: usize = 32;
/// How long a recursive query has before the asker also starts an iterative lookup.
const RECURSION_HEAD_START: Duration = Duration::from_millis(1500);
/// Enough to fetch a first-axis key of 1,000 hosts in one round trip.
const PAGES_IN_FLIGHT: usize = 6;
/// More signatures than this, at about 50 µs each, are checked away from the thread that answers the network.
const VERIFY_INLINE_MAX: usize = 24;

/// Announcements that a listing named, and when each expires.
type Leases = [(AnnouncementId, Instant)];

impl DhtInner {
    /// Keeps the watched keys fresh, for as long as the node runs.
    pub async fn watch_forever(&self) {
        let mut reads = FuturesUnordered::new();
        loop {
            let now = self.world.now();
            let due = {
                let state = &mut *self.state();
                let room = if state.online_since.is_some() { READS_IN_FLIGHT_MAX - reads.len() } else { 0 };
                state.watchlist.take_due(&state.store, room, now)
            };
            for key in due {
                reads.push(self.world.within(LOOKUP_TIMEOUT, self.read_once(key, self.read_watched(key))));
            }
            self.work_until(now + TICK, &mut reads).await;
        }
    }

    /// A newcomer knows no key's servers, and finding each takes several handshakes in a row.
    async fn read_watched(&self, key: Key) -> bool {
        let is_first = self.state().watchlist.last_read(key).is_none();
        match is_first {
            true => self.read_cold(key, RECURSION_HEAD_START).await,
            false => self.read_from_servers(key, ReadPriority::Background).await,
        }
    }

    /// The read goes on if the caller gives up. A caller with a short deadline that asks again then joins it,
    /// instead of starting from nothing every time.
    pub async fn read_detached(self: &Arc<Self>, key: Key) -> bool {
        let (inner, (done, answered)) = (self.clone(), oneshot::channel());
        self.world.spawn(async move {
            let _unwanted = done.send(inner.world.within(LOOKUP_TIMEOUT, inner.read_now(key)).await);
        });
        answered.await == Ok(Some(true))
    }

    /// Reads `key` by the fastest way. Returns whether anybody answered.
    async fn read_now(&self, key: Key) -> bool {
        self.read_once(key, async {
            let (again, servers) = {
                let state = self.state();
                (state.watchlist.last_read(key).is_some(), state.table.closest_servers(key, REPLICAS))
            };
            match again {
                true if servers.iter().any(|server| self.is_warm(*server)) => {
                    self.read_from_servers(key, ReadPriority::Awaited).await
                }
                true => self.read_cold(key, Duration::ZERO).await,
                false => self.read_cold(key, RECURSION_HEAD_START).await,
            }
        })
        .await
    }

    /// Callers who want the same key at the same time share one read.
    async fn read_once(&self, key: Key, read: impl Future<Output = bool>) -> bool {
        let (lock, before) = {
            let watchlist = &mut self.state().watchlist;
            (watchlist.read_lock(key), watchlist.last_read(key))
        };
        let _guard = lock.lock().await;
        if self.state().watchlist.last_read(key) > before {
            return true;
        }
        // After a sleep its answers would be thrown away, and it would go on waiting for any server that has died.
        let answered = tokio::select! {
            biased;
            () = self.woke.notified() => false,
            answered = read => answered,
        };
        if answered {
            self.state().watchlist.mark_read(key, self.world.now());
        }
        answered
    }

    /// One server is usually enough. It is drawn at random, so that they share the readers; but a read that
    /// is awaited doesn't wait for one to be dialled.
    pub async fn read_from_servers(&self, key: Key, priority: ReadPriority) -> bool {
        let mut servers = {
            let state = self.state();
            state
                .watchlist
                .last_read(key)
                .map(|_| state.table.closest_servers(key, REPLICAS))
                .unwrap_or_default()
        };
        servers.retain(|server| priority == ReadPriority::Background || self.is_warm(*server));
        let lookup =
            self.lookup(key, REPLICAS).beginning_with(servers.choose(&mut self.world.rng()).copied());
        self.run_lookup(lookup, |peer| self.read_from(peer, key, 0, priority)).await
    }

    /// Each hop of an iterative lookup costs a handshake as well as a call. A recursive one uses connections that peers
    /// already have, so it is given a head start.
    async fn read_cold(&self, key: Key, head_start: Duration) -> bool {
        let members: Vec<_> = self.state().table.members().collect();
        let helpers = nearest(key, 2, members.into_iter().filter(|peer| self.is_warm(*peer)));
        let ask_helpers = |hops| self.read_through(key, helpers.iter().map(move |helper| (*helper, hops)));
        let mut recursive = std::pin::pin!(ask_helpers(HOPS_MAX));
        match self.world.within(head_start, &mut recursive).await {
            Some(true) => true,
            Some(false) => self.read_from_servers(key, ReadPriority::Awaited).await,
            None => {
                let mut iterative = std::pin::pin!(self.read_from_servers(key, ReadPriority::Awaited));
                // A helper that is held up by dead servers may have had the wanted record all along.
                let cached_only = ask_helpers(0).then(|_| std::future::pending());
                let race = async {
                    tokio::select! {
                        biased;
                        complete = &mut recursive => complete || iterative.await,
                        answered = &mut iterative => answered || recursive.await,
                    }
                };
                tokio::select! {
                    biased;
                    answered = race => answered,
                    never = cached_only => never,
                }
            }
        }
    }

    /// Asks all `helpers` at once to look the key up recursively, each within its hops. Returns whether any gave a
    /// complete answer.
    pub async fn read_through(&self, key: Key, helpers: impl IntoIterator<Item = (PeerId, u8)>) -> bool {
        let mut asks: FuturesUnordered<_> = helpers
            .into_iter()
            .map(|(helper, hops)| self.read_from(helper, key, hops, ReadPriority::Awaited))
            .collect();
        while let Some(query) = asks.next().await {
            if query.is_some_and(|query| query.conclusive) {
                return true;
            }
        }
        false
    }

    pub async fn read_from(
        &self,
        peer: PeerId,
        key: Key,
        hops: u8,
        priority: ReadPriority,
    ) -> Option<QueryResult> {
        let read = self.read_wanting(peer, key, |have| Want::Records { have, hops, priority });
        self.rationed(peer, read).await
    }

    /// `want` is given the digest of what is listed here.
    pub async fn read_wanting(
        &self,
        peer: PeerId,
        key: Key,
        want: impl FnOnce(Option<AnnouncementId>) -> Want,
    ) -> Option<QueryResult> {
        let asked = self.world.now();
        let mine: Vec<_> = self.state().store.listed(key, asked).map(|(listed, _)| listed.id).collect();
        let (found, referrals) = self.find(peer, key, want(digest(&mine))).await?;
        let KeyListing { complete, ids, ttls, departed, page } = found.listing?;
        // A server that was across a partition, say, can't know that it lacks many writers.
        let plausible = 5 * (ttls.len() + departed.len()) >= 4 * mine.len();

        let leases = ids.unwrap_or(mine).into_iter().zip(ttls).chain(departed).take(2 * KEY_WRITERS_MAX);
        let mut leases: Vec<_> = leases.map(|(id, ttl)| (id, asked + ttl.left())).collect();
        leases.sort_unstable();
        self.take_page(peer, page, &leases, asked).await;
        self.renew_or_fetch(peer, &leases, asked).await?;
        self.state().waiters.notify([key]);
        Some(QueryResult { referrals, conclusive: complete && plausible })
    }

    /// `None` if the listing is from before a sleep, or if `peer` fell silent.
    async fn renew_or_fetch(&self, peer: PeerId, leases: &Leases, asked: Instant) -> Option<()> {
        let mut wanted: Vec<_> = leases.iter().filter(|(_, expires)| *expires > asked).copied().collect();
        loop {
            {
                let (mut state, now) = (self.state(), self.world.now());
                state.trusts(asked).then_some(())?;
                wanted.retain(|(id, expires)| !state.renew(*id, *expires, now));
            }
            if wanted.is_empty() {
                return Some(());
            }
            let batch =
                wanted.split_off(wanted.len().saturating_sub(PAGES_IN_FLIGHT * FetchAnnouncements::IDS_MAX));
            let pages =
                batch.chunks(FetchAnnouncements::IDS_MAX).map(|chunk| self.fetch_page(peer, chunk, asked));
            for left_over in join_all(pages).await {
                wanted.extend(left_over?);
            }
            wanted.sort_unstable();
        }
    }

    /// Returns the leases whose announcements came after the end of the page.
    async fn fetch_page<'a>(&self, peer: PeerId, leases: &'a Leases, asked: Instant) -> Option<&'a Leases> {
        let page =
            self.call(peer, &FetchAnnouncements { ids: leases.iter().map(|(id, _)| *id).collect() }).await?;
        let last = page.last().map(SignedAnnouncement::id);
        let served = leases.iter().position(|(id, _)| Some(*id) == last).map_or(leases.len(), |at| at + 1);
        self.take_page(peer, page, leases, asked).await;
        Some(&leases[served..])
    }

    async fn take_page(&self, peer: PeerId, page: Vec<SignedAnnouncement>, leases: &Leases, asked: Instant) {
        let unknown = |signed: SignedAnnouncement| {
            let id = signed.id();
            let index = leases.binary_search_by_key(&id, |(id, _)| *id).ok()?;
            self.state().store.get(id).is_none().then_some((signed, leases[index].1))
        };
        let page: Vec<_> = page.into_iter().take(leases.len()).filter_map(unknown).collect();
        let inline = page.len() <= VERIFY_INLINE_MAX;
        let open = move || -> Vec<_> {
            page.into_iter().filter_map(|(signed, expires)| Some((signed.verify()?, expires))).collect()
        };
        for ((announcement, contact), expires) in if inline { open() } else { self.world.compute(open).await }
        {
            if !self.net.is_banned(announcement.writer) && self.net.learn(contact) {
                let mut state = self.state();
                if state.trusts(asked) {
                    state.waiters.notify(announcement.keys());
                    state.store.offer(announcement, Source::Hearsay(peer), expires, self.world.now());
                }
            }
        }
    }
}
