//! Spare copies: those that members fetch from a save's holders when its owner doesn't repair it. An heir may take
//! minutes to load a part, and a part that waits for room has no owner at all.
//!
//! Only an owner changes the holders in a part's record, so spares are not in the log. Their members report them in each
//! audit. A spare is a further place to fetch from, and never a reason to drop a copy.
//!
//! A copy that its holder fails to read is the reverse. It stays in the record, since it may yet be read, but is not counted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hivemesh_ids::{PartId, PeerId};

use super::Scheduler;
use super::members::MemberTable;
use super::placement::lottery_number;
use crate::checkpoint::{Copies, Digest};
use crate::limits::{COPIES_MIN, HOLDERS_MAX, MEMBER_AWAITED, MEMBER_LATE};
use crate::state_machine::CouncilState;

/// An owner that runs has this long to get back to three copies. A part that doesn't run gets its fourth after as long,
/// since most heirs have begun by then.
const OWNER_AWAITED: Duration = Duration::from_secs(30);
/// A member that has failed to keep one is passed over for this long.
const KEEPER_BACKOFF: Duration = Duration::from_secs(60);
/// A holder sends this many at a time, so that the scarcest parts' copies don't share its uplink with all the others.
const SENT_AT_ONCE: usize = 3;
/// Members are told of a save that has had under three copies for this long.
const TOLD_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Spares {
    /// Who says that it has a spare of each part's last save.
    held: BTreeMap<PartId, (Digest, Vec<PeerId>)>,
    /// By their holder.
    unreadable: BTreeMap<PeerId, BTreeSet<Digest>>,
    /// Each member that is fetching one, with the part and the holder that it asks first.
    fetching: BTreeMap<PeerId, (PartId, PeerId)>,
    failed: BTreeMap<PeerId, Duration>,
    /// Since when each save has had fewer copies than are wanted, and since when fewer than three.
    short: BTreeMap<PartId, (Duration, Option<Duration>)>,
}

/// A member that is to be asked to keep a spare. [`Scheduler::note_spare`] must follow.
#[derive(Clone)]
pub struct DueSpare {
    pub keeper: PeerId,
    pub part: PartId,
    pub copies: Copies,
}

impl MemberTable {
    /// Those who have not said that they fail to read their copies.
    pub fn able_holders(&self, saved: &Copies) -> impl Iterator<Item = PeerId> {
        let is_unable =
            |holder| self.spares.unreadable.get(holder).is_some_and(|all| all.contains(&saved.label.digest));
        saved.holders.iter().filter(move |&holder| !is_unable(holder)).copied()
    }

    /// The save with its running members that have spares among the holders.
    pub fn with_spares(&self, part: PartId, saved: &Copies) -> Copies {
        let held = self.spares.held.get(&part).filter(|(digest, _)| *digest == saved.label.digest);
        let spares = held.into_iter().flat_map(|(_, peers)| peers);
        let spares = spares.filter(|&&peer| {
            self.live(peer).is_some() && !self.distrusted.contains(&peer) && !saved.holders.contains(&peer)
        });
        let mut holders: Vec<_> = self.able_holders(saved).chain(spares.copied()).collect();
        // A reader takes no longer a list than a record can have.
        if holders.len() > HOLDERS_MAX {
            holders.sort_by_key(|&holder| self.is_dead(holder));
            holders.truncate(HOLDERS_MAX);
        }
        Copies { label: saved.label, holders }
    }

    fn add_spare(&mut self, peer: PeerId, part: PartId, digest: Digest) {
        let known = self.spares.held.remove(&part).filter(|&(known, _)| known == digest);
        let mut peers = known.map(|(_, peers)| peers).unwrap_or_default();
        peers.retain(|&other| other != peer && self.live(other).is_some());
        peers.extend((peers.len() < HOLDERS_MAX).then_some(peer));
        self.spares.held.insert(part, (digest, peers));
    }
}

impl Scheduler {
    pub fn with_spares(&self, part: PartId, saved: &Copies) -> Copies {
        self.members.with_spares(part, saved)
    }

    /// `spares` are all that the member has.
    pub fn hear_spares(&mut self, council_state: &CouncilState, peer: PeerId, spares: &[(PartId, Digest)]) {
        self.members.spares.held.values_mut().for_each(|(_, peers)| peers.retain(|&other| other != peer));
        let spares: BTreeSet<_> = spares.iter().collect();
        for &(part, digest) in spares {
            let is_saved =
                council_state.records.get(&part).and_then(|one| one.saved_digest()) == Some(digest);
            if is_saved && self.members.all.contains_key(&peer) {
                self.members.add_spare(peer, part, digest);
            }
        }
    }

    /// `copies` are all that the member fails to read.
    pub fn hear_unreadable(
        &mut self,
        council_state: &CouncilState,
        peer: PeerId,
        copies: &[(PartId, Digest)],
    ) {
        let is_listed = |&&(part, digest): &&(PartId, Digest)| {
            let saved = council_state.records.get(&part).and_then(|record| record.saved.as_ref());
            saved.is_some_and(|saved| saved.label.digest == digest && saved.holders.contains(&peer))
        };
        let MemberTable { spares, all, .. } = &mut self.members;
        spares.unreadable.insert(peer, copies.iter().filter(is_listed).map(|&(_, digest)| digest).collect());
        spares.unreadable.retain(|peer, digests| !digests.is_empty() && all.contains_key(peer));
    }

    pub fn note_spare(&mut self, DueSpare { keeper, part, copies }: DueSpare, is_kept: bool) {
        self.members.spares.fetching.remove(&keeper);
        if is_kept {
            self.members.add_spare(keeper, part, copies.label.digest);
        } else {
            self.members.spares.failed.insert(keeper, self.members.now);
        }
    }

    /// The scarcest saves come first, and a member fetches one at a time.
    pub fn plan_spares(&mut self, council_state: &CouncilState) -> Vec<DueSpare> {
        let now = self.members.now;
        self.members.spares.failed.retain(|_, failed| now < *failed + KEEPER_BACKOFF);
        let mut due = Vec::new();
        let lacking = self.find_lacking(council_state);
        for (staying, wanted, part, mut copies) in lacking {
            let Spares { fetching, failed, .. } = &self.members.spares;
            let under_way = fetching.values().filter(|&&(other, _)| other == part).count();
            let sent_by = |holder: &PeerId| fetching.values().filter(|(_, from)| from == holder).count();
            copies.holders.retain(|&holder| self.members.live(holder).is_some());
            copies.holders.sort_by_key(sent_by);
            let Some(&from) = copies.holders.first() else { continue };
            if staying + under_way >= wanted || sent_by(&from) >= SENT_AT_ONCE {
                continue;
            }
            let sites: Vec<u16> =
                copies.holders.iter().filter_map(|&holder| Some(self.members.live(holder)?.site)).collect();
            let able = self.members.available().filter(|(peer, report)| {
                report.writable
                    && report.has_room
                    && !(copies.holders.contains(peer)
                        || fetching.contains_key(peer)
                        || failed.contains_key(peer))
            });
            let best = able.min_by_key(|&(peer, report)| {
                (report.is_slow, sites.contains(&report.site), lottery_number(peer, part.0))
            });
            if let Some((keeper, _)) = best {
                self.members.spares.fetching.insert(keeper, (part, from));
                due.push(DueSpare { keeper, part, copies });
            }
        }
        due
    }

    /// The saves that should get spares now, each with how many copies it has and should have.
    fn find_lacking(&mut self, council_state: &CouncilState) -> Vec<(usize, usize, PartId, Copies)> {
        let (now, mut lacking) = (self.members.now, Vec::new());
        let before = std::mem::take(&mut self.members.spares.short);
        // A new leader has yet to learn who runs what. It goes ahead sooner if it has taken over the wait for a member.
        let awaited = if self.members.missed.is_empty() { MEMBER_AWAITED } else { MEMBER_LATE };
        // Snapshots have a repair of their own, and the uplink of an import's only holder is needed for the owners' fetches.
        let records = council_state.records.iter().filter(|(_, record)| {
            now >= awaited && !(record.in_census || record.is_imported() || record.is_just_rolled_back())
        });
        for (&part, record) in records {
            let Some(copies) = record.saved.as_ref().map(|saved| self.with_spares(part, saved)) else {
                continue;
            };
            let count =
                |counts: &dyn Fn(PeerId) -> bool| copies.holders.iter().filter(|&&one| counts(one)).count();
            let (staying, all) =
                (count(&|holder| self.members.stays(holder)), self.layout.copies_wanted(part));
            if staying >= all || count(&|holder| !self.members.is_dead(holder)) == 0 {
                continue;
            }
            let (since, critical) = before.get(&part).copied().unwrap_or((now, None));
            let critical = (staying < COPIES_MIN).then(|| critical.unwrap_or(now));
            self.members.spares.short.insert(part, (since, critical));
            let wanted = match self.owners.is_running(part) {
                true if critical.is_some_and(|since| now >= since + OWNER_AWAITED) => COPIES_MIN,
                true => 0,
                false if now >= since + OWNER_AWAITED => all,
                false => COPIES_MIN,
            };
            lacking.extend((staying < wanted).then_some((staying, wanted, part, copies)));
        }
        lacking.sort_by_key(|&(staying, _, part, _)| (staying, !self.layout.is_shard(part)));
        lacking
    }

    /// How many saves have long had fewer than three copies, and no running owner to say so.
    pub(super) fn long_short(&self) -> u32 {
        let is_long = |&(&part, &(_, critical)): &(&PartId, &(Duration, Option<Duration>))| {
            critical.is_some_and(|since| self.members.now >= since + TOLD_AFTER)
                && !self.owners.is_running(part)
        };
        self.members.spares.short.iter().filter(is_long).count() as u32
    }
}
