//! Answering other nodes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join;
use hivemesh_ids::PeerId;
use hivemesh_net::{Contact, Rpc};

use crate::Key;
use crate::announcement::{Announcement, AnnouncementId, SignedAnnouncement};
use crate::inner::DhtInner;
use crate::limits::{
    HOPS_MAX, KEYS_PER_RENEWAL_MAX, LEASE, PAGE_BYTES, SETTLED_AFTER, SHORTLIST, TICK, TIMEOUT_SLACK,
};
use crate::store::Source;
use crate::table::nearest;
use crate::wire::{
    DhtRole, FetchAnnouncements, Find, FindReply, KeyListing, KnownPeers, ReadPriority, Renew, RenewReply,
    RenewTarget, Revalidate, Ttl, Want, digest,
};

/// How long a node works on a recursive query, before it answers with what it has.
const RECURSION_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a stranger's query may be delayed, while this node makes sure that it has not just woken.
const AWAKE_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
const AWAKE_CHECK_POLL: Duration = Duration::from_millis(20);

impl DhtInner {
    pub fn serve(self: &Arc<Self>) {
        self.answer(|inner, from, find| async move { inner.on_find(from, find).await });
        self.answer(|inner, _, fetch| async move { inner.on_fetch(fetch) });
        self.answer(|inner, _, Revalidate| async move { inner.state().store.own() });
        self.answer(|inner, from, renew| async move { inner.on_renew(from, renew) });
    }

    /// Handlers hold the DHT weakly, because `net` owns them and the DHT owns `net`.
    fn answer<R, F>(self: &Arc<Self>, handler: impl Fn(Arc<Self>, PeerId, R) -> F + Send + Sync + 'static)
    where
        R: Rpc<Reply: Default>,
        F: Future<Output = R::Reply> + Send + 'static,
    {
        let inner = Arc::downgrade(self);
        self.net.serve(move |from, request| {
            let reply = inner.upgrade().map(|inner| handler(inner, from, request));
            async move { futures::future::OptionFuture::from(reply).await.unwrap_or_default() }
        });
    }

    async fn on_find(&self, from: PeerId, Find { role, watches, known_peers, want }: Find) -> FindReply {
        let (asked, role) = (self.world.now(), self.role_of(from, role));
        self.state().heard(from, role, asked);
        if watches && role != DhtRole::Guest {
            self.state().heard_watcher(from);
        }
        let (key, wants_records) = (known_peers.key, !matches!(want, Want::Peers));
        let listing = match want {
            Want::Peers => None,
            Want::Records { have, hops, priority } => {
                let complete = self.prepare_answer(from, known_peers.key, hops, asked).await;
                let listing =
                    complete.map(|complete| self.listing(known_peers.key, have, priority, complete));
                listing.or_else(|| self.own_listing(known_peers.key))
            }
            Want::ConfirmedRecords { have } => {
                let confirmed = self.world.within(RECURSION_TIMEOUT, self.confirm(key, None));
                let (confirmed, awake) = join(confirmed, self.prepare_answer(from, key, 0, asked)).await;
                let is_awake = awake.is_some() && self.state().awake.covers(asked);
                is_awake.then(|| self.listing(key, have, ReadPriority::Awaited, confirmed == Some(true)))
            }
        };
        // A reader that has never heard of the silent servers would take their empty successors for the key's own.
        let is_incomplete = wants_records && !listing.as_ref().is_some_and(|listing| listing.complete);
        let mut missed = Vec::new();
        if is_incomplete {
            missed = self.state().table.missed_servers(key, self.world.now());
            missed.retain(|&server| known_peers.lacks(server));
        }
        let mut referrals = self.referrals(from, &[known_peers]);
        referrals.extend(missed.into_iter().filter_map(|server| self.net.contact_of(server)));
        FindReply { role: self.role(), referrals, listing }
    }

    /// Returns whether the listing is now complete, or `None` if this node can't vouch for its leases.
    async fn prepare_answer(&self, asker: PeerId, key: Key, hops: u8, asked: Instant) -> Option<bool> {
        let mut complete = self.stores_all_of(key) || (hops > 0 && self.has_fresh(key));
        if !complete && hops > 0 {
            complete = self
                .world
                .within(RECURSION_TIMEOUT, self.look_up_for(asker, key, hops))
                .await
                .unwrap_or(false);
        }
        if self.state().store.listed(key, asked).next().is_some() {
            self.world.within(AWAKE_CHECK_TIMEOUT, self.make_sure_awake_at(asked)).await?;
        }
        Some(complete)
    }

    /// A server hears from some writer several times a second, which is usually sooner than a ping is answered.
    async fn make_sure_awake_at(&self, time: Instant) {
        let overheard = async {
            while !self.state().awake.covers(time) {
                self.world.sleep(AWAKE_CHECK_POLL).await;
            }
        };
        let mut overheard = std::pin::pin!(overheard);
        // A quiet one would wait in vain.
        let is_busy = time.checked_sub(TIMEOUT_SLACK).is_none_or(|before| self.state().awake.covers(before));
        let patience = if is_busy { TIMEOUT_SLACK } else { Duration::ZERO };
        if self.world.within(patience, &mut overheard).await.is_none() {
            tokio::select! {
                biased;
                () = overheard => {}
                () = self.ping_references(time) => {}
            }
        }
    }

    async fn ping_references(&self, time: Instant) {
        while !self.state().awake.covers(time) {
            let references: Vec<_> = {
                let state = self.state();
                state.awake.references(self.world.now()).filter(|peer| state.table.contains(*peer)).collect()
            };
            let Some(reference) = references
                .into_iter()
                .min_by_key(|peer| (self.net.is_silent(*peer), self.query_timeout(*peer)))
            else {
                if self.state().awake.is_suspended {
                    self.world.sleep(AWAKE_CHECK_POLL).await;
                    continue;
                }
                return self.state().awake.restart(self.world.now());
            };
            if self.world.within(self.query_timeout(reference), self.ping(reference)).await == Some(false) {
                self.world.sleep(TIMEOUT_SLACK).await;
            }
        }
    }

    /// Looks a key up recursively, through two helpers in case one is dead: the nearest with an open
    /// connection, and the nearest of the rest, whose handshake costs no more than the hop that it may save.
    /// A watcher is asked as well, since it has the answer however far away the key is.
    async fn look_up_for(&self, asker: PeerId, key: Key, hops: u8) -> bool {
        let is_server = self.role() == DhtRole::Server;
        let reach = if is_server { key.distance(self.net.id()) } else { u64::MAX };
        let mut nearer: Vec<_> = self.state().table.all_servers().collect();
        nearer.retain(|&peer| key.distance(peer) < reach && peer != asker && !self.net.is_silent(peer));
        let mut helpers = nearest(key, 1, nearer.iter().copied().filter(|peer| self.net.is_connected(*peer)));
        nearer.retain(|peer| !helpers.contains(peer));
        helpers.extend(nearest(key, 2 - helpers.len(), nearer.into_iter()));
        if helpers.is_empty() {
            return self.read_from_servers(key, ReadPriority::Awaited).await;
        }
        let mut asks: Vec<_> = helpers.iter().map(|&helper| (helper, hops.min(HOPS_MAX) - 1)).collect();
        let watcher = self.nearest_watcher(asker).filter(|watcher| hops > 1 && !helpers.contains(watcher));
        asks.extend(watcher.map(|watcher| (watcher, 1)));
        self.read_through(key, asks).await
    }

    fn nearest_watcher(&self, asker: PeerId) -> Option<PeerId> {
        let watchers = self.state().watchers.clone().into_iter();
        watchers
            .filter(|&peer| peer != asker && self.is_warm(peer))
            .min_by_key(|&peer| self.net.round_trip(peer))
    }

    /// Whether this node has been one of the closest servers for long enough to have heard from every writer of `key`.
    pub fn stores_all_of(&self, key: Key) -> bool {
        let (state, now) = (self.state(), self.world.now());
        state.server_since.is_some_and(|since| since + SETTLED_AFTER <= now)
            && state.store.listed(key, now).next().is_some()
            && state.table.is_near(key, now)
            && state.served_keys.is_settled(key, now)
    }

    pub fn has_fresh(&self, key: Key) -> bool {
        let (state, now) = (self.state(), self.world.now());
        state.watchlist.is_fresh(key, now) && state.store.listed(key, now).next().is_some()
    }

    fn listing(
        &self,
        key: Key,
        have: Option<AnnouncementId>,
        priority: ReadPriority,
        complete: bool,
    ) -> KeyListing {
        let (state, now) = (self.state(), self.world.now());
        let listed = || state.store.listed(key, now);
        let (ids, ttls): (Vec<_>, Vec<_>) =
            listed().map(|(announcement, expires)| (announcement.id, Ttl::of(expires - now))).unzip();
        let named = listed().chain(state.store.departed(key, now)).map(|(announcement, _)| announcement);
        let ids = (digest(&ids) != have).then_some(ids);
        let page = if have.is_none() || priority == ReadPriority::Awaited && ids.is_some() {
            page(named)
        } else {
            vec![]
        };
        let departed = state.store.departed(key, now).filter(|_| ids.is_some());
        let departed =
            departed.map(|(announcement, expires)| (announcement.id, Ttl::of(expires - now))).collect();
        KeyListing { complete, ids, ttls, departed, page }
    }

    /// A node that can't rule out having slept vouches for no lease, but it is still sure of its own record.
    fn own_listing(&self, key: Key) -> Option<KeyListing> {
        let store = &self.state().store;
        let own = store.get(store.own()?).filter(|own| own.value(key).is_some())?;
        let (ids, ttls, page) = (Some(vec![own.id]), vec![Ttl::of(LEASE)], vec![own.signed.clone()]);
        Some(KeyListing { complete: false, ids, ttls, departed: Vec::new(), page })
    }

    fn on_fetch(&self, FetchAnnouncements { ids }: FetchAnnouncements) -> Vec<SignedAnnouncement> {
        let state = self.state();
        page(ids.into_iter().filter_map(|id| state.store.get(id)))
    }

    fn on_renew(&self, from: PeerId, Renew { role, sent_ms, target, known_by_key }: Renew) -> RenewReply {
        let (now, role) = (self.world.now(), self.role_of(from, role));
        self.state().heard(from, role, now);
        // Drift may put the writer's estimate a little ahead. Anything later dates from before a restart or a sleep.
        let sent = sent_ms.and_then(|ms| self.instant_at(ms)).filter(|sent| *sent < now + TICK);
        let expires = sent.and_then(|sent| self.lease(from, target, sent.min(now)));
        for KnownPeers { key, .. } in
            known_by_key.iter().take(KEYS_PER_RENEWAL_MAX).filter(|_| expires.is_some())
        {
            self.state().served_keys.renewed(*key, now);
        }
        RenewReply {
            role: self.role(),
            clock_ms: self.clock_ms(),
            granted: expires.map(|expires| Ttl::of(expires.saturating_duration_since(now))),
            referrals: self.referrals(from, &known_by_key),
        }
    }

    fn lease(&self, from: PeerId, target: RenewTarget, sent: Instant) -> Option<Instant> {
        let expires = sent + LEASE;
        // A pure client has nothing to announce, and a member can make any number.
        if self.role() == DhtRole::Guest || self.net.member_behind(from) != from || !self.state().trusts(sent)
        {
            return None;
        }
        let id = match target {
            RenewTarget::Stored(id) => id,
            RenewTarget::New(signed) => {
                let id = signed.id();
                if self.state().store.get(id).is_none() {
                    let (announcement, contact) =
                        signed.verify().filter(|(verified, _)| verified.writer == from)?;
                    self.net.learn(contact).then_some(())?;
                    self.state().store.offer(announcement, Source::Writer(from), expires, self.world.now());
                }
                id
            }
        };
        self.state().store.lease(from, id, expires).then_some(expires)
    }

    fn referrals(&self, asker: PeerId, known_by_key: &[KnownPeers]) -> Vec<Contact> {
        let now = self.world.now();
        let mut peers = Vec::new();
        for known_peers in known_by_key.iter().take(KEYS_PER_RENEWAL_MAX) {
            let named = self.state().table.referrals(known_peers, asker, now);
            for peer in named {
                if !peers.contains(&peer) {
                    peers.push(peer);
                }
            }
        }
        peers.into_iter().filter_map(|peer| self.net.contact_of(peer)).take(2 * SHORTLIST).collect()
    }
}

/// As many as fill a page, and at least one.
fn page<'a>(announcements: impl Iterator<Item = &'a Announcement>) -> Vec<SignedAnnouncement> {
    let mut bytes = 0;
    let fitting = announcements.map(|announcement| &announcement.signed).take_while(|signed| {
        let room = bytes < PAGE_BYTES;
        bytes += signed.wire_bytes();
        room
    });
    fitting.cloned().collect()
}
