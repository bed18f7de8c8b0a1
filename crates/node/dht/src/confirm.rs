//! Reading a key from two of its servers.
//!
//! A usual read ends at the first listing that is called complete. Records are signed, so a server can forge none, but
//! it can leave any out, and honest nodes pass that listing on from their caches.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::join_all;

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
            let _unwanted = done.send(inner.world.within(LOOKUP_TIMEOUT, inner.confirm(key)).await);
        });
        answered.await == Ok(Some(true))
    }

    /// For a reader that has learned nothing new, and will probably read again.
    pub fn confirm_in_background(self: &Arc<Self>, key: Key) {
        let is_under_way = self.state().watchlist.confirm_lock(key).try_lock().is_err();
        if !is_under_way && let Ok(turn) = self.spare_confirmations.clone().try_acquire_owned() {
            let inner = self.clone();
            self.world.spawn(async move {
                inner.world.within(LOOKUP_TIMEOUT, inner.confirm(key)).await;
                drop(turn);
            });
        }
    }

    /// It ends with the second complete listing, or when the nearest servers that answer have all been heard.
    async fn confirm(&self, key: Key) -> bool {
        let lock = self.state().watchlist.confirm_lock(key);
        let _guard = lock.lock().await;
        if self.stores_all_of(key) || self.state().watchlist.is_confirmed(key, self.world.now()) {
            return true;
        }
        let witnesses = &AtomicUsize::new(0);
        let query = |peer| async move {
            // With no hops, a node calls its listing complete only if the writers themselves come to it.
            let query = self.read_from(peer, key, 0, ReadPriority::Awaited).await?;
            // A liar could name members that store nothing, to push the true servers out of the nearest.
            let table = &self.state().table;
            (table.is_server(peer) || !table.knows_a_server()).then_some(())?;
            let conclusive = query.conclusive && witnesses.fetch_add(1, Relaxed) + 1 >= WITNESSES;
            Some(QueryResult { conclusive, ..query })
        };
        let answered = tokio::select! {
            biased;
            () = self.woke.notified() => false,
            answered = self.run_lookup(self.lookup(key, REPLICAS), query) => answered,
            never = self.dial_servers_early(key).then(|()| std::future::pending()) => never,
        };
        if answered {
            self.state().watchlist.mark_confirmed(key, self.world.now());
        }
        answered
    }

    /// A newcomer's lookup begins with handshakes, while a peer that is connected can name the servers at once.
    async fn dial_servers_early(&self, key: Key) {
        let servers = || self.state().table.closest_servers(key, REPLICAS);
        let members: Vec<_> = self.state().table.members().collect();
        let helper = members
            .into_iter()
            .filter(|&peer| self.is_warm(peer))
            .min_by_key(|&peer| self.net.round_trip(peer));
        if let Some(helper) = helper
            .filter(|helper| !servers().contains(helper) && !servers().iter().all(|&peer| self.is_warm(peer)))
        {
            self.find(helper, key, Want::Peers).await;
            join_all(
                servers()
                    .into_iter()
                    .filter(|&peer| !self.net.is_connected(peer))
                    .map(|peer| self.find(peer, key, Want::Peers)),
            )
            .await;
        }
    }
}
