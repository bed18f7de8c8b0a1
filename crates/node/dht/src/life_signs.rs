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
use crate::limits::{HEARD_LATELY, LEASE, TABLE_PEERS_MAX};
use crate::wire::Revalidate;

/// A writer that has answered no question for this long is gone. It is the time that `net` allows a dial.
const GONE_AFTER: Duration = Duration::from_secs(10);
const HANDSHAKE_POLL: Duration = Duration::from_millis(50);
/// The members whose timestamps must show that this node has not slept. One might lie.
const WITNESSES: usize = 2;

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
