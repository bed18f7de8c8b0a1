//! Refreshing the routing table: pinging neighbours, refreshing buckets, and retrying silent peers.

use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use hivemesh_ids::PeerId;
use hivemesh_net::Contact;
use rand::Rng as _;
use rand::seq::IndexedRandom;

use crate::Key;
use crate::inner::{DhtInner, DhtState};
use crate::limits::{CALL_TIMEOUT, LOOKUP_TIMEOUT, PING_EVERY, SHORTLIST, TICK};
use crate::wire::{DhtRole, Want};

/// One silent peer and one address are retried this often, so dead peers cost a fixed amount however many there are.
const RETRY_EVERY: Duration = Duration::from_secs(4);
/// By the whole swarm. A dial in vain sends about 10 KB, so this costs a member that rests some 15 MB a month.
const LEAVER_TRIED_EVERY_MAX: Duration = Duration::from_secs(1800);
/// The time between two bucket refreshes. They come faster just after joining.
const BUCKET_REFRESH_EVERY: Duration = Duration::from_secs(60);
const PINGS_IN_FLIGHT_MAX: usize = 16;

struct Refresher<'a> {
    inner: &'a DhtInner,
    jobs: FuturesUnordered<BoxFuture<'a, ()>>,
    /// What peers were last told of this node.
    status: Option<OwnStatus>,
    refresh_at: Instant,
    refresh_gap: Duration,
    retry_at: Instant,
    tidy_at: Instant,
    unknown_neighbours: Vec<PeerId>,
}

#[derive(PartialEq)]
struct OwnStatus {
    role: DhtRole,
    contact: Contact,
    cut_off: bool,
    online_since: Option<Instant>,
}

impl Refresher<'_> {
    fn tick(&mut self, now: Instant) {
        let inner = self.inner;
        let (role, contact) = (inner.role(), inner.net.contact());
        let state = &mut *inner.state();
        let (cut_off, online_since) = (state.table.is_cut_off(now), state.online_since);
        let is_serving = role == DhtRole::Server && online_since.is_some();
        state.server_since = is_serving.then(|| state.server_since.unwrap_or(now));

        let woke = self.status.as_ref().is_some_and(|was| was.online_since != online_since);
        if woke && online_since.is_some() {
            self.jobs.push(inner.world.within(CALL_TIMEOUT, inner.revalidate_writers()).map(drop).boxed());
        }

        // A node that has joined, woken, moved or become a server makes that known at once.
        let status = Some(OwnStatus { role, contact, cut_off, online_since });
        if self.status != status {
            state.table.forget_pings();
            (self.status, self.refresh_at, self.refresh_gap) = (status, now, RETRY_EVERY);
        }
        self.ping_due(state, cut_off, now);
        if role != DhtRole::Guest && !cut_off {
            self.refresh_if_due(now);
        }
        if is_due(&mut self.tidy_at, now, PING_EVERY) {
            state.store.sweep(now);
            state.served_keys.sweep(now);
            state.awake.sweep(now);
            state.waiters.sweep();
            self.meet_unknown_neighbour(state);
            state.table.prune(state.watchlist.keys().chain(state.own_records.records().into_keys()), now);
        }
    }

    fn ping_due(&mut self, state: &mut DhtState, cut_off: bool, now: Instant) {
        let inner = self.inner;
        let mut peers = std::mem::take(&mut state.met);
        peers.extend(state.table.due_pings(now));
        if is_due(&mut self.retry_at, now, if cut_off { TICK } else { RETRY_EVERY }) {
            match state.table.next_retry() {
                Some(peer) if self.spares(state, peer, now) => state.table.mark_pinged(peer, now),
                next => peers.extend(next),
            }
            let heard = state.table.heard_lately(now).count();
            self.jobs.extend(
                state
                    .bootstrap
                    .next(heard, now)
                    .map(|address| inner.dial_bootstrap(address).map(drop).boxed()),
            );
        }
        peers.dedup();
        for peer in peers.into_iter().take(PINGS_IN_FLIGHT_MAX.saturating_sub(self.jobs.len())) {
            state.table.mark_pinged(peer, now);
            self.jobs.push(inner.ping(peer).map(drop).boxed());
        }
    }

    /// A member that has said goodbye pays for every dial while it rests, and dials the open members itself when it is back.
    /// Only one that returns without its folder needs to be found. So lots are drawn, such that all its peers together try
    /// it once in an eighth of the time for which it has been away.
    fn spares(&self, state: &DhtState, peer: PeerId, now: Instant) -> bool {
        let (net, table) = (&self.inner.net, &state.table);
        let Some((since, turn)) = table.silence_of(peer).filter(|_| net.has_left(peer)) else { return false };
        let members = Vec::from_iter(table.heard_lately(now).chain([net.id()]));
        let has_way_back =
            members.iter().any(|&one| net.contact_of(one).is_some_and(|known| known.is_open()));
        let gap = ((now - since) / 8).clamp(2 * RETRY_EVERY, LEAVER_TRIED_EVERY_MAX) * members.len() as u32;
        let chance = turn.map_or(RETRY_EVERY, |turn| now - turn).div_duration_f64(gap);
        has_way_back && self.inner.world.rng().random::<f64>() >= chance
    }

    /// All through whom this node joined may be gone, while other layers, such as a council, have connected it to members.
    /// So an open member that has stayed connected since the last look, and belongs among the neighbours, is pinged.
    fn meet_unknown_neighbour(&mut self, state: &mut DhtState) {
        let (net, here) = (&self.inner.net, Key::at(self.inner.net.id()));
        let radius = state.table.neighbourhood();
        let is_unknown_neighbour = |&peer: &PeerId| {
            here.distance(peer) <= radius
                && !state.table.contains(peer)
                && net.member_behind(peer) == peer
                && net.contact_of(peer).is_some_and(|contact| contact.is_open())
        };
        let unknown = Vec::from_iter(net.peers().into_iter().filter(is_unknown_neighbour));
        let mut earlier = std::mem::replace(&mut self.unknown_neighbours, unknown);
        earlier.retain(|peer| self.unknown_neighbours.contains(peer));
        if !earlier.is_empty() {
            state.met.extend(earlier.choose(&mut self.inner.world.rng()));
        }
    }

    fn refresh_if_due(&mut self, now: Instant) {
        let inner = self.inner;
        if self.jobs.len() <= PINGS_IN_FLIGHT_MAX && is_due(&mut self.refresh_at, now, self.refresh_gap) {
            self.refresh_gap = (2 * self.refresh_gap).min(BUCKET_REFRESH_EVERY);
            self.jobs.push(inner.world.within(LOOKUP_TIMEOUT, inner.refresh_buckets()).map(drop).boxed());
        }
    }
}

/// Returns whether `due` has come, and if so moves it on by `gap`.
fn is_due(due: &mut Instant, now: Instant, gap: Duration) -> bool {
    let is_due = *due <= now;
    if is_due {
        *due = now + gap;
    }
    is_due
}

impl DhtInner {
    pub async fn refresh_forever(&self) {
        let start = self.world.now();
        let mut refresher = Refresher {
            inner: self,
            jobs: FuturesUnordered::new(),
            status: None,
            refresh_at: start,
            refresh_gap: RETRY_EVERY,
            retry_at: start,
            tidy_at: start,
            unknown_neighbours: Vec::new(),
        };
        loop {
            let now = self.world.now();
            refresher.tick(now);
            tokio::select! {
                biased;
                () = self.work_until(now + TICK, &mut refresher.jobs) => {}
                () = self.peer_met.notified() => {}
            }
        }
    }

    /// Asks who is near this node. Far peers are asked too, which joins two groups of neighbours that
    /// formed without hearing of each other.
    pub async fn ping(&self, peer: PeerId) -> bool {
        self.find(peer, Key::at(self.net.id()), Want::Peers).await.is_some()
    }

    async fn refresh_buckets(&self) {
        let here = Key::at(self.net.id());
        self.find_node(here, SHORTLIST).await;
        let empty = self.state().table.empty_buckets();
        let mut rng = self.world.rng();
        join_all(
            empty.into_iter().map(|bucket| self.find_node(here.random_in_bucket(bucket, rng.random()), 1)),
        )
        .await;
    }
}
