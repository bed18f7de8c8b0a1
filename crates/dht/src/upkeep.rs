//! Keeping the table true: greeting neighbours, searching for missed peers, and retrying the silent.

use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use hivemesh_ids::PeerId;
use rand::Rng as _;

use crate::Key;
use crate::limits::{
    EXPLORE_EVERY, GREET_EVERY, GREETINGS_IN_FLIGHT_MAX, LOOKUP_LIMIT, RETRY_EVERY, SHORTLIST, TICK,
};
use crate::shared::Shared;
use crate::wire::{Role, Want};

/// Something to do now and then.
struct Chore {
    due: Instant,
}

impl Chore {
    fn take(&mut self, now: Instant, next_in: Duration) -> bool {
        let due = self.due <= now;
        if due {
            self.due = now + next_in;
        }
        due
    }
}

impl Shared {
    pub async fn keep_table(&self) {
        let start = self.world.now();
        let [mut explore, mut retry, mut tidy] = [start; 3].map(|due| Chore { due });
        let mut jobs = FuturesUnordered::<BoxFuture<'_, ()>>::new();
        let mut news = None;
        let mut explore_gap = RETRY_EVERY;
        loop {
            let (now, role, contact) = (self.world.now(), self.role(), self.net.contact());
            {
                let state = &mut *self.state();
                let cut_off = state.table.is_cut_off(now);
                let keeping = role == Role::Keeper && state.in_touch_since.is_some();
                state.keeper_since = keeping.then(|| state.keeper_since.unwrap_or(now));

                // Whoever has joined, woken, moved or become a keeper makes that known at once.
                let current = Some((role, contact, cut_off, state.in_touch_since));
                if std::mem::replace(&mut news, current) != news {
                    state.table.forget_greetings();
                    (explore.due, explore_gap) = (now, RETRY_EVERY);
                }
                let mut greetings = std::mem::take(&mut state.met);
                greetings.extend(state.table.due_greetings(now));
                if retry.take(now, if cut_off { TICK } else { RETRY_EVERY }) {
                    greetings.extend(state.table.next_retry());
                    if let Some(address) = state.doors.next(cut_off) {
                        jobs.push(self.knock(address).map(drop).boxed());
                    }
                }
                greetings.dedup();
                for peer in greetings.into_iter().take(GREETINGS_IN_FLIGHT_MAX.saturating_sub(jobs.len())) {
                    state.table.greeting(peer, now);
                    jobs.push(self.greet(peer).map(drop).boxed());
                }
                if role != Role::Guest
                    && !cut_off
                    && jobs.len() <= GREETINGS_IN_FLIGHT_MAX
                    && explore.take(now, explore_gap)
                {
                    explore_gap = (2 * explore_gap).min(EXPLORE_EVERY);
                    jobs.push(self.world.within(LOOKUP_LIMIT, self.search_for_peers()).map(drop).boxed());
                }
                if tidy.take(now, GREET_EVERY) {
                    state.store.sweep(now);
                    state.vigil.sweep(now);
                    state.table.prune(state.watchlist.keys().chain(state.offer.records().into_keys()), now);
                }
            }
            tokio::select! {
                biased;
                () = self.work_until(now + TICK, &mut jobs) => {}
                () = self.peer_met.notified() => {}
            }
        }
    }

    /// Asks who is near this node. Far peers are asked too, which joins two groups of neighbours that
    /// formed without hearing of each other.
    pub async fn greet(&self, peer: PeerId) -> bool {
        self.find(peer, Key::at(self.net.id()), Want::Peers).await.is_some()
    }

    async fn search_for_peers(&self) {
        let here = Key::at(self.net.id());
        self.explore(here, SHORTLIST).await;
        let empty = self.state().table.empty_buckets();
        let mut rng = self.world.rng();
        join_all(empty.into_iter().map(|bucket| self.explore(here.within(bucket, rng.random()), 1))).await;
    }
}
