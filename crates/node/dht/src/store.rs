//! The announcements that a node holds, as a server or as a cache, and when each expires.
//!
//! A lease belongs to an announcement and not to a key, so a renewal under any one of a writer's keys
//! renews it under all. A lease is only ever lengthened, so a server that lacks a record can't remove it elsewhere.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use hivemesh_ids::PeerId;

use crate::Key;
use crate::announcement::{Announcement, AnnouncementId};
use crate::limits::{KEY_WRITERS_MAX, LEASE};

/// Everything that a node keeps and caches, indexes included. 4,000 usual writers take 6 MB.
pub(crate) const STORE_BYTES_MAX: usize = 32 << 20;
/// The withdrawals remembered at once. It allows for every host of the planned swarm dropping all its keys. Readers
/// learn of any more when the old records expire.
const DEPARTURES_MAX: usize = 32_768;

pub(crate) struct AnnouncementStore {
    me: PeerId,
    held: BTreeMap<AnnouncementId, StoredAnnouncement>,
    by_writer: BTreeMap<PeerId, AnnouncementId>,
    by_key: BTreeMap<Key, BTreeSet<AnnouncementId>>,
    /// Writers that have dropped a key, until no reader can still list them under it.
    departures: BTreeMap<(Key, PeerId), Instant>,
    bytes: usize,
    /// How many announcements each member has sent, and their size.
    by_source: BTreeMap<PeerId, (usize, usize)>,
    /// Rises when an announcement comes, changes, revives or is cut short, but not when it is only renewed.
    pub revision: u64,
}

struct StoredAnnouncement {
    announcement: Announcement,
    expires: Instant,
    source: PeerId,
    /// Until when its writer has renewed it here directly, as opposed to its having been cached.
    leased: Option<Instant>,
}

#[derive(Clone, Copy)]
pub(crate) enum Source {
    Writer(PeerId),
    Hearsay(PeerId),
}

#[derive(Clone, Copy, PartialEq)]
enum Shortage {
    Bytes,
    Writers,
}

impl Source {
    fn member(self) -> PeerId {
        let (Self::Writer(member) | Self::Hearsay(member)) = self;
        member
    }
}

impl StoredAnnouncement {
    /// Between incarnations, the writer's own word counts, or else the contact that it signed. A contact's
    /// sequence begins at the wall clock, and peers correct it where that is wrong. Anyone can make up a lease, so that
    /// only breaks a tie.
    fn gives_way_to(&self, new: &Announcement, source: Source, expires: Instant, now: Instant) -> bool {
        let old = &self.announcement;
        match source {
            _ if old.sequence.incarnation == new.sequence.incarnation => {
                new.sequence.number > old.sequence.number
            }
            Source::Writer(_) => Some(expires) > self.leased,
            Source::Hearsay(_) if self.expires <= now => expires > now,
            Source::Hearsay(_) => (new.contact_sequence, expires) > (old.contact_sequence, self.expires),
        }
    }
}

impl AnnouncementStore {
    pub fn new(me: PeerId) -> Self {
        let (held, by_writer, by_key, departures) = Default::default();
        Self { me, held, by_writer, by_key, departures, bytes: 0, by_source: BTreeMap::new(), revision: 0 }
    }

    /// This node's own announcement needs no lease.
    pub fn publish(&mut self, announcement: Announcement, now: Instant) {
        self.replace(StoredAnnouncement {
            announcement,
            expires: now + LEASE,
            source: self.me,
            leased: None,
        });
    }

    /// Takes another writer's announcement, unless a newer one is here or there is no room. `source` is the member who
    /// sent it, which may be its writer.
    pub fn offer(&mut self, announcement: Announcement, source: Source, mut expires: Instant, now: Instant) {
        if announcement.writer == self.me || self.renew(announcement.id, expires) {
            return;
        }
        if let Some(old) = self.held_of(announcement.writer) {
            if !old.gives_way_to(&announcement, source, expires, now) {
                return;
            }
            expires = expires.max(old.expires);
        }
        if let Some(shortage) = self.shortage(&announcement) {
            self.drop_greediest(shortage, source.member());
        }
        if self.shortage(&announcement).is_none() {
            self.replace(StoredAnnouncement { announcement, expires, source: source.member(), leased: None });
        }
    }

    fn held_of(&self, writer: PeerId) -> Option<&StoredAnnouncement> {
        self.held.get(self.by_writer.get(&writer)?)
    }

    fn shortage(&self, announcement: &Announcement) -> Option<Shortage> {
        let old = self.held_of(announcement.writer).map(|old| &old.announcement);
        let crowded =
            |key| self.writer_count(key) >= KEY_WRITERS_MAX && old.is_none_or(|old| old.value(key).is_none());
        let freed = old.map_or(0, Announcement::footprint_bytes);
        if self.bytes - freed + announcement.footprint_bytes() > STORE_BYTES_MAX {
            Some(Shortage::Bytes)
        } else {
            announcement.keys().any(crowded).then_some(Shortage::Writers)
        }
    }

    /// Writers' keys cost nothing, so room is shared among those who sent the announcements. Dropping all that one has
    /// sent spreads the cost of the search, and what is true among it comes back with the next read.
    fn drop_greediest(&mut self, shortage: Shortage, asker: PeerId) {
        let taken =
            |&(count, bytes): &(usize, usize)| if shortage == Shortage::Bytes { bytes } else { count };
        let others = self.by_source.iter().filter(|&(&source, _)| source != self.me);
        let Some((&greediest, most)) = others.max_by_key(|(_, share)| taken(share)) else { return };
        if taken(most) > self.by_source.get(&asker).map_or(0, taken) {
            let sent = self.held.values().filter(|held| held.source == greediest);
            let writers: Vec<_> = sent.map(|held| held.announcement.writer).collect();
            writers.into_iter().for_each(|writer| drop(self.remove(writer)));
            self.revision += 1;
        }
    }

    /// Returns whether the announcement is here.
    pub fn renew(&mut self, id: AnnouncementId, expires: Instant) -> bool {
        self.held.get_mut(&id).map(|held| held.expires = held.expires.max(expires)).is_some()
    }

    /// A renewal by the writer itself. Returns whether the announcement is here, and is `writer`'s.
    pub fn lease(&mut self, writer: PeerId, id: AnnouncementId, expires: Instant) -> bool {
        let held = self.held.get_mut(&id).filter(|held| held.announcement.writer == writer);
        held.map(|held| {
            (held.expires, held.leased) = (held.expires.max(expires), held.leased.max(Some(expires)))
        })
        .is_some()
    }

    /// The writers that have had a lease here, whether or not it has ended.
    pub fn direct_writers(&self) -> impl Iterator<Item = PeerId> {
        self.held.values().filter(|held| held.leased.is_some()).map(|held| held.announcement.writer)
    }

    /// This node's own announcement.
    pub fn own(&self) -> Option<AnnouncementId> {
        self.by_writer.get(&self.me).copied()
    }

    pub fn get(&self, id: AnnouncementId) -> Option<&Announcement> {
        self.held.get(&id).map(|held| &held.announcement)
    }

    pub fn expired(&self, id: AnnouncementId, now: Instant) -> Option<&Announcement> {
        self.held.get(&id).filter(|held| self.if_live(held, now).is_none()).map(|held| &held.announcement)
    }

    /// The unexpired announcements with a record under `key`, in order of id, and when each expires.
    pub fn listed(&self, key: Key, now: Instant) -> impl Iterator<Item = (&Announcement, Instant)> {
        let ids = self.by_key.get(&key).into_iter().flatten();
        ids.filter_map(move |id| self.if_live(self.held.get(id)?, now))
    }

    /// The unexpired announcements of those that have lately withdrawn from `key`.
    pub fn departed(&self, key: Key, now: Instant) -> impl Iterator<Item = (&Announcement, Instant)> {
        let departures = self.departures.range((key, PeerId([0; 32]))..=(key, PeerId([u8::MAX; 32])));
        departures
            .filter_map(move |((_, writer), _)| {
                self.if_live(self.held.get(self.by_writer.get(writer)?)?, now)
            })
            .filter(move |(announcement, _)| announcement.value(key).is_none())
            .take(KEY_WRITERS_MAX)
    }

    pub fn live(&self, now: Instant) -> impl Iterator<Item = &Announcement> {
        self.held.values().filter_map(move |held| Some(self.if_live(held, now)?.0))
    }

    /// Each writer that is listed, and until when.
    pub fn leases(&self, now: Instant) -> impl Iterator<Item = (PeerId, Instant)> {
        self.held
            .values()
            .filter_map(move |held| Some((held.announcement.writer, self.if_live(held, now)?.1)))
    }

    /// It includes expired announcements until they are swept.
    pub fn writer_count(&self, key: Key) -> usize {
        self.by_key.get(&key).map_or(0, BTreeSet::len)
    }

    /// Ends every lease. The announcements stay, so that renewing them costs no signature check.
    pub fn expire_all(&mut self, now: Instant) {
        self.revision += 1;
        for held in self.held.values_mut() {
            (held.expires, held.leased) = (held.expires.min(now), held.leased.min(Some(now)));
        }
    }

    /// Drops what expired so long ago that no other copy of it can still be alive.
    pub fn sweep(&mut self, now: Instant) {
        self.departures.retain(|_, until| *until > now);
        let dead = self.held.values().filter(|held| held.expires + LEASE < now);
        let writers: Vec<_> = dead.map(|held| held.announcement.writer).collect();
        let me = self.me;
        writers.into_iter().filter(|writer| *writer != me).for_each(|writer| drop(self.remove(writer)));
    }

    fn if_live<'a>(&self, held: &'a StoredAnnouncement, now: Instant) -> Option<(&'a Announcement, Instant)> {
        let expires = if held.announcement.writer == self.me { now + LEASE } else { held.expires };
        (expires > now).then_some((&held.announcement, expires))
    }

    fn replace(&mut self, held: StoredAnnouncement) {
        let Announcement { id, writer, .. } = held.announcement;
        for key in self.remove(writer).iter().flat_map(Announcement::keys) {
            if held.announcement.value(key).is_none() && self.departures.len() < DEPARTURES_MAX {
                self.departures.insert((key, writer), held.expires);
            }
        }
        for key in held.announcement.keys() {
            self.by_key.entry(key).or_default().insert(id);
        }
        self.revision += 1;
        self.bytes += held.announcement.footprint_bytes();
        let (count, bytes) = self.by_source.entry(held.source).or_default();
        (*count, *bytes) = (*count + 1, *bytes + held.announcement.footprint_bytes());
        self.by_writer.insert(writer, id);
        self.held.insert(id, held);
    }

    fn remove(&mut self, writer: PeerId) -> Option<Announcement> {
        let StoredAnnouncement { announcement, source, .. } =
            self.held.remove(&self.by_writer.remove(&writer)?)?;
        self.bytes -= announcement.footprint_bytes();
        let (count, bytes) = self.by_source.entry(source).or_default();
        (*count, *bytes) = (*count - 1, *bytes - announcement.footprint_bytes());
        if *count == 0 {
            self.by_source.remove(&source);
        }
        for key in announcement.keys() {
            let ids = self.by_key.entry(key).or_default();
            ids.remove(&announcement.id);
            if ids.is_empty() {
                self.by_key.remove(&key);
            }
        }
        Some(announcement)
    }
}
