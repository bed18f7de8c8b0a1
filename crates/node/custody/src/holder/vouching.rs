//! What a holder tells a leaver that it has. A copy may have rotted since it was last read, so it names only
//! those that it has read or written since the leaver began to ask.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_ids::{PartId, PeerId};
use rand::seq::SliceRandom as _;

use super::CopyHolder;
use crate::checkpoint::Digest;
use crate::wire::HeldCopies;

/// The first answer waits this long for the disk. The rest is read between the leaver's questions.
const FIRST_READ_TIME: Duration = Duration::from_secs(1);
/// A leaver that hasn't asked for this long has gone. Its questions are 16 s apart at worst.
const QUESTION_AWAITED: Duration = Duration::from_secs(20);
/// Longer than a leaver asks. After it, all must be read again.
const READING_BELIEVED: Duration = Duration::from_secs(300);
/// Any further leaver is told only of what can be read while it waits.
const READINGS_MAX: usize = 64;

type Copies = BTreeSet<(PartId, Digest)>;

/// By the leaver. There is one only if its first question was about more than could be read at once.
pub type Readings = BTreeMap<PeerId, Reading>;

pub struct Reading {
    began: Instant,
    last_asked: Instant,
    /// From all its questions, since it asks about each council by itself.
    parts: BTreeSet<PartId>,
    /// Of all that was here when it began, since later questions may be about other parts.
    unread: Copies,
    is_under_way: bool,
}

impl Reading {
    fn is_wanted(&self, now: Instant) -> bool {
        now < self.last_asked + QUESTION_AWAITED && now < self.began + READING_BELIEVED
    }

    fn next(&self) -> Option<(PartId, Digest)> {
        self.unread.iter().find(|(part, _)| self.parts.contains(part)).copied()
    }
}

impl CopyHolder {
    pub async fn checked_copies(self: &Arc<Self>, from: PeerId, parts: BTreeSet<PartId>) -> HeldCopies {
        let (leaver, began) = (self.context.directory.net.member_behind(from), self.world().now());
        self.readings.lock().retain(|_, reading| reading.is_under_way || reading.is_wanted(began));
        if let Some(reading) = self.readings.lock().get_mut(&leaver) {
            reading.last_asked = began;
            reading
                .parts
                .extend(reading.unread.iter().map(|&(part, _)| part).filter(|part| parts.contains(part)));
            return self.answer_and_read_on(leaver, reading, &parts);
        }
        let unread = self.read_for_a_moment(leaver, &parts).await;
        let reading = Reading { began, last_asked: began, parts: parts.clone(), unread, is_under_way: false };
        let readings = &mut *self.readings.lock();
        let is_kept = readings.len() < READINGS_MAX && reading.next().is_some();
        match readings.entry(leaver) {
            Entry::Vacant(place) if is_kept => self.answer_and_read_on(leaver, place.insert(reading), &parts),
            _ => self.copies_read(&reading, &parts),
        }
    }

    /// Returns all the copies that are left unread. The order is random, so that no copy is always left.
    async fn read_for_a_moment(&self, leaver: PeerId, parts: &BTreeSet<PartId>) -> Copies {
        let HeldCopies { saves, items, .. } = self.copies(|_| true);
        let all = saves.into_iter().chain(items.into_iter().map(|item| (item.part, item.label)));
        let mut unread: Copies = all.map(|(part, label)| (part, label.digest)).collect();
        let mut wanted = Vec::from_iter(unread.iter().copied().filter(|(part, _)| parts.contains(part)));
        wanted.shuffle(&mut self.world().rng());
        let read = async {
            for copy in wanted {
                if self.check(leaver, copy).await {
                    unread.remove(&copy);
                }
            }
        };
        self.world().within(FIRST_READ_TIME, read).await;
        unread
    }

    fn answer_and_read_on(
        self: &Arc<Self>,
        leaver: PeerId,
        reading: &mut Reading,
        parts: &BTreeSet<PartId>,
    ) -> HeldCopies {
        if !std::mem::replace(&mut reading.is_under_way, true) {
            self.world().spawn(self.clone().read_on(leaver));
        }
        self.copies_read(reading, parts)
    }

    fn copies_read(&self, Reading { unread, .. }: &Reading, parts: &BTreeSet<PartId>) -> HeldCopies {
        let mut held = self.copies(|part| parts.contains(&part));
        held.saves.retain(|(part, label)| !unread.contains(&(*part, label.digest)));
        held.items.retain(|item| !unread.contains(&(item.part, item.label.digest)));
        held.items.retain(|item| !self.snapshots.is_withheld(item));
        held.unlisted.retain(|item| !unread.contains(&(item.part, item.label.digest)));
        held
    }

    async fn read_on(self: Arc<Self>, leaver: PeerId) {
        let next =
            || self.readings.lock().get(&leaver).filter(|one| one.is_wanted(self.world().now()))?.next();
        while let Some(copy) = next()
            && self.check(leaver, copy).await
        {
            self.readings.lock().entry(leaver).and_modify(|reading| _ = reading.unread.remove(&copy));
        }
        self.readings.lock().entry(leaver).and_modify(|reading| reading.is_under_way = false);
    }

    /// Reads a copy, so that it is no longer listed if it has rotted. Returns false if it got no turn.
    async fn check(&self, leaver: PeerId, (part, digest): (PartId, Digest)) -> bool {
        let read = async {
            self.context.store.check(part, digest).await;
            self.snapshots.check(part, digest).await;
        };
        self.reading.take(leaver, read).await.is_some()
    }
}
