//! Reading a key from two of its servers.
//!
//! A usual read ends at the first listing that is called complete. Records are signed, so a server can forge none, but
//! it can leave any out, and honest nodes pass that listing on from their caches.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use futures::channel::oneshot;
use hivemesh_ids::PeerId;
use parking_lot::Mutex;

use crate::Key;
use crate::inner::{DhtInner, QueryResult};
use crate::limits::{LOOKUP_TIMEOUT, REPLICAS};
use crate::wire::{ReadPriority, Want};

/// One might lie.
const WITNESSES: usize = 2;
/// Of those that nobody waits for. A node whose calls fail because its link is full must not add much to it.
pub(crate) const SPARE_CONFIRMATIONS_MAX: usize = 4;

impl DhtInner {
    /// Like any read, it goes on if the caller gives up.
    pub async fn confirm_detached(self: &Arc<Self>, key: Key) -> bool {
        let (inner, (done, answered)) = (self.clone(), oneshot::channel());
        self.world.spawn(async move {
            let _unwanted = done
                .send(inner.world.within(LOOKUP_TIMEOUT, inner.confirm(key, inner.helper_for(key))).await);
        });
        answered.await == Ok(Some(true))
    }

    /// For a reader that has learned nothing new, and will probably read again.
    pub fn confirm_in_background(self: &Arc<Self>, key: Key) {
        let is_under_way = self.state().watchlist.confirm_lock(key).try_lock().is_err();
        if !is_under_way && let Ok(turn) = self.spare_confirmations.clone().try_acquire_owned() {
            let inner = self.clone();
            self.world.spawn(async move {
                inner.world.within(LOOKUP_TIMEOUT, inner.confirm(key, inner.helper_for(key))).await;
                drop(turn);
            });
        }
    }

    /// It ends with the second complete listing, or when the nearest servers that answer have all been heard.
    ///
    /// A `helper` that has done the same counts as one of the two: either it is honest, or the other is.
    pub async fn confirm(&self, key: Key, helper: Option<PeerId>) -> bool {
        let lock = self.state().watchlist.confirm_lock(key);
        let _guard = lock.lock().await;
        if self.stores_all_of(key) || self.state().watchlist.is_confirmed(key, self.world.now()) {
            return true;
        }
        let (witnesses, began) = (&Mutex::new(BTreeSet::new()), self.world.now());
        let query = |peer| async move {
            // With no hops, a node calls its listing complete only if the writers themselves come to it.
            let query = self.read_from(peer, key, 0, ReadPriority::Awaited).await?;
            // A liar could name members that store nothing, to push the true servers out of the nearest.
            let table = &self.state().table;
            (table.is_server(peer) || !table.knows_a_server()).then_some(())?;
            let mut witnesses = witnesses.lock();
            witnesses.extend(query.conclusive.then_some(peer));
            Some(QueryResult { conclusive: witnesses.len() >= WITNESSES, ..query })
        };
        // A newcomer's lookup begins with handshakes, while a peer that is connected can name the servers at once.
        let by_short_cut = async {
            let is_asked_anyway =
                |helper: &PeerId| self.state().table.closest_servers(key, REPLICAS).contains(helper);
            self.find(helper.filter(|helper| !is_asked_anyway(helper))?, key, Want::Peers).await?;
            self.run_lookup(self.lookup(key, REPLICAS), query).await.then_some(())
        };
        let by_helpers_word = async {
            let query = self.read_wanting(helper?, key, |have| Want::ConfirmedRecords { have }).await?;
            let mut witnesses = witnesses.lock();
            witnesses.extend(helper.filter(|_| query.conclusive));
            (witnesses.len() >= WITNESSES).then_some(())
        };
        let answered = tokio::select! {
            biased;
            () = self.woke.notified() => false,
            answered = self.run_lookup(self.lookup(key, REPLICAS), query) => answered,
            Some(()) = by_short_cut => true,
            Some(()) = by_helpers_word => true,
        };
        let answered = answered && self.has_heard_enough(key, began, &witnesses.lock());
        if answered {
            self.state().watchlist.mark_confirmed(key, self.world.now());
        }
        answered
    }

    /// Those that answer in place of silent servers may have none of their records yet. So they count only if they say
    /// that the writers have come to them.
    fn has_heard_enough(&self, key: Key, began: Instant, witnesses: &BTreeSet<PeerId>) -> bool {
        let (state, now) = (self.state(), self.world.now());
        let table = &state.table;
        let servers = table.recent_servers(key, state.online_since.unwrap_or(now), began, now);
        let silent = servers.iter().filter(|&&server| table.is_silent(server)).count();
        let successors = witnesses.iter().filter(|witness| !servers.contains(witness)).count();
        witnesses.len() >= WITNESSES || REPLICAS - silent + successors >= WITNESSES
    }

    /// The connected member that answers soonest, unless enough of the key's servers are connected.
    fn helper_for(&self, key: Key) -> Option<PeerId> {
        let (servers, members): (_, Vec<_>) = {
            let table = &self.state().table;
            (table.closest_servers(key, REPLICAS), table.members().collect())
        };
        let warm = members.into_iter().filter(|&peer| self.is_warm(peer));
        let helper = warm.min_by_key(|&peer| self.net.round_trip(peer));
        helper.filter(|_| servers.iter().filter(|&&server| self.is_warm(server)).count() < WITNESSES)
    }
}
