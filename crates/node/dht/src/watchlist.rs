//! The keys that a node reads, and which of them to read next. No I/O.
//!
//! Reading one key renews its writers under all their keys and shows all that they newly offer. So a few
//! keys with many writers, the leading ones, are read often, and keep hundreds of others fresh. The others are read in
//! turn, slowly, to find writers that no leading key lists.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use crate::Key;
use crate::limits::{READ_EVERY, TICK};
use crate::store::AnnouncementStore;

/// How many of the fullest watched keys are always read that often: the first axis of a 16 x 16 x 16 grid.
const LEADING_KEYS: usize = 16;
/// How many of the other watched keys are read each second, in turn.
const OTHER_READS_PER_S: usize = 2;
const WATCHED_KEYS_MAX: usize = 16_384;
/// The most keys remembered that were read lately without being watched.
const RECENT_KEYS_MAX: usize = 1024;

/// StoredAnnouncement while a key is read, so that those who want it at the same time share one read.
pub(crate) type ReadLock = Arc<tokio::sync::Mutex<()>>;

#[derive(Default)]
pub(crate) struct Watchlist {
    keys: BTreeMap<Key, Interest>,
    /// Keys that are never read in turn, each with the watched key that lists all its writers too.
    beneath: BTreeMap<Key, Key>,
    watched: usize,
}

#[derive(Default)]
struct Interest {
    /// Its place in the order in which keys were watched.
    rank: Option<usize>,
    /// When the last successful read ended.
    read: Option<Instant>,
    /// When a background read last began.
    begun: Option<Instant>,
    lock: ReadLock,
    /// The same, for reads from two servers.
    confirmed: Option<Instant>,
    confirm_lock: ReadLock,
}

impl Watchlist {
    pub fn watch(&mut self, key: Key) {
        if self.watched == WATCHED_KEYS_MAX {
            return tracing::warn!("too many keys are watched; {key:?} will be read only when asked for");
        }
        let interest = self.keys.entry(key).or_default();
        if interest.rank.is_none() {
            interest.rank = Some(self.watched);
            self.watched += 1;
        }
    }

    pub fn watch_beneath(&mut self, key: Key, top: Key) {
        self.watch(top);
        if key != top && self.beneath.len() < WATCHED_KEYS_MAX {
            self.beneath.insert(key, top);
        }
    }

    pub fn is_watching(&self) -> bool {
        self.watched > 0
    }

    /// Whether any of the keys that were watched first, which have the most writers, is yet to be read.
    pub fn awaits_leading_keys(&self) -> bool {
        self.keys.values().any(|one| one.read.is_none() && one.rank.is_some_and(|rank| rank < LEADING_KEYS))
    }

    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.keys.keys().copied()
    }

    pub fn read_lock(&mut self, key: Key) -> ReadLock {
        self.interest(key).lock.clone()
    }

    pub fn confirm_lock(&mut self, key: Key) -> ReadLock {
        self.interest(key).confirm_lock.clone()
    }

    fn interest(&mut self, key: Key) -> &Interest {
        if self.keys.len() >= self.watched + RECENT_KEYS_MAX && !self.keys.contains_key(&key) {
            let unwatched = self.keys.iter().filter(|(_, interest)| interest.rank.is_none());
            if let Some((&oldest, _)) = unwatched.min_by_key(|(_, interest)| interest.read) {
                self.keys.remove(&oldest);
            }
        }
        self.keys.entry(key).or_default()
    }

    pub fn last_read(&self, key: Key) -> Option<Instant> {
        self.keys.get(&key)?.read
    }

    pub fn mark_read(&mut self, key: Key, now: Instant) {
        self.keys.entry(key).and_modify(|interest| interest.read = Some(now));
    }

    pub fn mark_confirmed(&mut self, key: Key, now: Instant) {
        self.keys.entry(key).and_modify(|interest| interest.confirmed = Some(now));
    }

    pub fn is_confirmed(&self, key: Key, now: Instant) -> bool {
        self.keys.get(&key).and_then(|interest| interest.confirmed).is_some_and(|at| now < at + READ_EVERY)
    }

    /// Whether the cache is as good as a read.
    pub fn is_fresh(&self, key: Key, now: Instant) -> bool {
        let mut interests =
            [key].into_iter().chain(self.beneath.get(&key).copied()).flat_map(|key| self.keys.get(&key));
        interests.any(|one| one.read.is_some_and(|read| one.rank.is_some() || now < read + READ_EVERY))
    }

    pub fn forget_reads(&mut self) {
        for interest in self.keys.values_mut() {
            (interest.read, interest.begun, interest.confirmed) = (None, None, None);
        }
    }

    /// The keys to read in this tick, at most `room`. They count as begun.
    pub fn take_due(&mut self, store: &AnnouncementStore, room: usize, now: Instant) -> Vec<Key> {
        let leading = self.leading(store, now);
        let idle = self.keys.iter().filter(|(_, interest)| {
            interest.rank.is_some()
                && interest.begun.is_none_or(|begun| now + TICK / 2 > begun + READ_EVERY)
                && interest.lock.try_lock().is_ok()
        });
        let mut waiting: Vec<_> = idle.map(|(key, interest)| (interest.begun, interest.rank, *key)).collect();
        waiting.sort_unstable();

        // Spread over the interval, so that a writer with several leading keys is heard of more often.
        let mut leading_share = leading.len().div_ceil((READ_EVERY.as_millis() / TICK.as_millis()) as usize);
        let (first, others): (Vec<_>, Vec<_>) =
            waiting.into_iter().partition(|(.., key)| leading.contains(key));
        leading_share = leading_share.max(first.iter().filter(|(begun, ..)| begun.is_none()).count());
        let due = first.into_iter().take(leading_share).chain(others.into_iter().take(OTHER_READS_PER_S));
        let due: Vec<_> = due.take(room).map(|(.., key)| key).collect();
        for key in &due {
            self.keys.entry(*key).and_modify(|interest| interest.begun = Some(now));
        }
        due
    }

    /// The watched keys with the most writers. For each writer that none of those lists, its largest watched key too.
    fn leading(&self, store: &AnnouncementStore, now: Instant) -> BTreeSet<Key> {
        let rank_of = |key: Key| Some((Reverse(store.writer_count(key)), self.keys.get(&key)?.rank?, key));
        let mut watched: Vec<_> = self.keys().filter_map(rank_of).collect();
        watched.sort_unstable();
        let mut leading: BTreeSet<_> = watched.iter().take(LEADING_KEYS).map(|(.., key)| *key).collect();
        if watched.len() > leading.len() {
            for announcement in store.live(now) {
                if !announcement.keys().any(|key| leading.contains(&key)) {
                    leading.extend(announcement.keys().filter_map(rank_of).min().map(|(.., key)| key));
                }
            }
        }
        leading
    }
}
