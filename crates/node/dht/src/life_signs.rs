//! Whether the writer of a record is alive. Its lease is only the word of whoever passed it on.
//!
//! For a while, nothing tells a host that is slow or paused from a dead one for which a liar vouches. Then there is no
//! verdict, so that a list of hosts is never wrong in either way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use hivemesh_ids::PeerId;

use crate::inner::DhtInner;
use crate::limits::{HEARD_LATELY, LEASE, TABLE_PEERS_MAX, TICK};
use crate::wire::Revalidate;

/// A writer that has answered no question for this long is gone. It is the time that `net` allows a dial.
const GONE_AFTER: Duration = Duration::from_secs(10);
const HANDSHAKE_POLL: Duration = Duration::from_millis(50);
/// The members whose timestamps must show that this node has not slept. One might lie.
const WITNESSES: usize = 2;
/// The writers in doubt that are asked at a time. So few add little to the link after many hosts have crashed.
const DOUBTS_AT_ONCE: usize = 16;

/// When each writer was first and last asked in vain. `net` forgets a failure whenever a writer signs a new contact.
#[derive(Default)]
pub(crate) struct Unanswered(BTreeMap<PeerId, (Instant, Instant)>);

impl Unanswered {
    fn first(&self, writer: PeerId) -> Option<Instant> {
        Some(self.0.get(&writer)?.0)
    }

    /// Returns for how long it has not answered.
    fn note(&mut self, writer: PeerId, asked: Instant, now: Instant) -> Duration {
        self.0.retain(|_, (_, last)| now < *last + HEARD_LATELY);
        let first = self.first(writer).unwrap_or(asked);
        if self.0.len() < TABLE_PEERS_MAX {
            self.0.insert(writer, (first, now));
        }
        now - first
    }
}

impl DhtInner {
    pub async fn is_alive(&self, writer: PeerId, since: Instant, deadline: Instant) -> Option<bool> {
        let (net, world, asked) = (&self.net, &self.world, self.world.now());
        // It takes one round trip less than an answer, and a busy writer manages it too.
        let handshake = async {
            while !net.has_connected_since(writer, since) {
                world.sleep(HANDSHAKE_POLL).await;
            }
        };
        let sign = async {
            tokio::select! {
                biased;
                Ok(_) = net.call(writer, &Revalidate, deadline) => {}
                () = handshake => {}
                true = self.was_heard_within_a_lease(writer, deadline) => {}
            }
        };
        if world.before(deadline, sign).await.is_some() {
            self.state().unanswered.0.remove(&writer);
            return Some(true);
        }
        // Two short pauses are no long one, though nobody may have looked the writer up between them.
        let first = self.state().unanswered.first(writer);
        if first.is_some_and(|first| net.has_heard_since(writer, first)) {
            self.state().unanswered.0.remove(&writer);
        }
        let unanswered_for = self.state().unanswered.note(writer, asked, world.now());
        let is_gone = unanswered_for >= GONE_AFTER && !self.is_warm(writer) || net.has_given_up_on(writer);
        is_gone.then_some(false)
    }

    /// One member can list a dead writer for ever. So one that `net` has given up on, and whose lease others have renewed
    /// since, is asked for as long as it is listed.
    pub async fn doubt_forever(&self) {
        let (net, world) = (&self.net, &self.world);
        // When each was first doubted, and last asked.
        let mut doubted = BTreeMap::<PeerId, (Instant, Option<Instant>)>::new();
        let mut asks = FuturesUnordered::new();
        loop {
            let now = world.now();
            let leases = BTreeMap::from_iter(self.state().store.leases(now));
            doubted.retain(|&writer, (since, _)| {
                leases.contains_key(&writer) && !net.has_heard_since(writer, *since)
            });
            for &writer in leases.keys().filter(|&&writer| net.has_given_up_on(writer)) {
                doubted.entry(writer).or_insert((now, None));
            }
            {
                let state = &mut *self.state();
                let before = state.gone.len();
                state.gone.retain(|writer| doubted.contains_key(writer));
                state.store.revision += u64::from(state.gone.len() != before);
            }
            let mut due = Vec::from_iter(doubted.iter_mut().filter(|(writer, (since, asked))| {
                leases[writer] > *since + LEASE && asked.is_none_or(|asked| now >= asked + GONE_AFTER)
            }));
            due.sort_by_key(|(_, (_, asked))| *asked);
            for (&writer, (_, asked)) in due.into_iter().take(DOUBTS_AT_ONCE - asks.len()) {
                *asked = Some(now);
                asks.push(async move {
                    let answer = net.call(writer, &Revalidate, now + GONE_AFTER).await;
                    let is_gone = answer.is_err() && net.has_given_up_on(writer);
                    let state = &mut *self.state();
                    state.store.revision += u64::from(is_gone && state.gone.insert(writer));
                });
            }
            self.work_until(now + TICK, &mut asks).await;
        }
    }

    pub async fn alive_among(&self, writers: BTreeSet<PeerId>, deadline: Instant) -> BTreeSet<PeerId> {
        let (net, asked) = (&self.net, self.world.now());
        let half_time = asked + deadline.saturating_duration_since(asked) / 2;
        let witnesses = Vec::from_iter(writers.iter().copied());
        let is_awake = self.hear_witnesses(asked, witnesses, half_time).await;
        let check = |writer| async move {
            let was_heard = is_awake && net.heard_within(writer, LEASE).is_some();
            (was_heard || net.call(writer, &Revalidate, deadline).await.is_ok()).then_some(writer)
        };
        join_all(writers.into_iter().map(check)).await.into_iter().flatten().collect()
    }

    async fn was_heard_within_a_lease(&self, writer: PeerId, deadline: Instant) -> bool {
        let Some(heard) = self.net.heard_within(writer, LEASE) else { return false };
        let mut members: Vec<_> = self.state().table.heard_lately(self.world.now()).collect();
        members.retain(|&peer| peer != writer);
        self.hear_witnesses(heard, members, deadline).await && self.net.heard_within(writer, LEASE).is_some()
    }

    /// This node's clocks may have stood still, which the replies of members that it knew before would show. Returns
    /// whether enough have replied. If they did show it, `net` then counts nobody as lately heard.
    async fn hear_witnesses(&self, since: Instant, mut members: Vec<PeerId>, deadline: Instant) -> bool {
        let net = &self.net;
        let was_known = |peer| !net.has_connected_since(peer, since);
        members.retain(|&peer| self.is_warm(peer) && was_known(peer));
        members.sort_by_cached_key(|&peer| net.round_trip(peer));
        let ask =
            |peer| async move { net.call(peer, &Revalidate, deadline).await.is_ok() && was_known(peer) };
        let replies: FuturesUnordered<_> = members.into_iter().take(WITNESSES + 1).map(ask).collect();
        let witnesses = replies.filter(|&has_answered| std::future::ready(has_answered)).take(WITNESSES);
        witnesses.count().await == WITNESSES
    }
}
