//! The leader's failure detector, and all else that it knows of its members. None of it is replicated: the next
//! leader polls them again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use hivemesh_ids::{PartId, PeerId, Version};

use super::complaints::Complaints;
use super::shares::Standing;
use super::spares::Spares;
use crate::config::Layout;
use crate::limits::{
    MEMBER_AWAITED, MEMBER_CONGESTED, MEMBER_DEAD, MEMBER_DOUBTED, MEMBER_LATE, MEMBER_UNPOLLED, MEMBERS_MAX,
    POLL_EVERY,
};
use crate::state_machine::Owner;
use crate::wire::{Assignment, LinkTest, MemberReport};
use crate::{Gathering, ROOM_SLACK};

/// Replicas are told of so many silent members at most: 4 KB.
pub const SILENCES_MAX: usize = 128;

/// All times are counted from when this leader's term began.
#[derive(Default)]
pub struct MemberTable {
    pub now: Duration,
    pub all: BTreeMap<PeerId, MemberInfo>,
    /// Those who are listed beyond the usual limit only because they say that they have copies, oldest first.
    claimants: VecDeque<PeerId>,
    pub shares_reviewed: Duration,
    /// About how many members all councils had together, at that time.
    pub in_swarm: f32,
    pub has_groups: bool,
    /// Named suspects. They are treated as leaving, so they lose their replicas and stop counting as holders. Their
    /// parts are reassigned at once.
    pub distrusted: BTreeSet<PeerId>,
    /// How long earlier leaders have waited for these. Their first reports are awaited for that much less.
    pub missed: BTreeMap<PeerId, Duration>,
    pub spares: Spares,
    pub complaints: Complaints,
}

pub struct MemberInfo {
    /// When it was last heard from, or first waited for.
    heard: Duration,
    /// When it last came, or learned how many councils to serve.
    arrived: Duration,
    /// Its packets still arrive, whether or not its reports do.
    pub is_in_touch: bool,
    pub report: Option<MemberReport>,
    /// When its process began, which may be before this term did. It is set from a life's first report only, so it
    /// doesn't jitter.
    pub began_ms: i64,
    pub polled: Option<Duration>,
    pub assignment: Option<Assignment>,
    pub revision: u64,
    /// The copies that it keeps, by its last audit, of versions that their parts went on without.
    pub abandoned: Vec<(PartId, Version)>,
    /// `None` until it has reported.
    pub standing: Option<Standing>,
}

impl MemberTable {
    /// Begins to track a peer that has asked to join, or on which the council depends.
    pub fn expect(&mut self, peer: PeerId) {
        let now = self.now;
        self.all.entry(peer).or_insert_with(|| MemberInfo {
            heard: now,
            arrived: Duration::ZERO,
            is_in_touch: false,
            report: None,
            began_ms: 0,
            polled: None,
            assignment: None,
            revision: 0,
            abandoned: Vec::new(),
            standing: None,
        });
    }

    pub fn enrol(&mut self, peer: PeerId) {
        if self.all.len() < MEMBERS_MAX {
            self.expect(peer);
        }
        // Only a report shows that it can hear the leader too. Until then it is polled, but counts as away.
        if let Some(member) = self.all.get_mut(&peer) {
            member.polled = None;
        }
    }

    /// Places beyond the usual limit are kept for those that have copies. Anyone can say so, and so they take turns.
    /// Returns whether the peer is on the list.
    pub fn enrol_if_room(&mut self, peer: PeerId, has_copies: bool) -> bool {
        if has_copies && self.all.len() >= MEMBERS_MAX && !self.all.contains_key(&peer) {
            if self.all.len() >= 2 * MEMBERS_MAX {
                let Some(longest) = self.claimants.pop_front() else { return false };
                self.all.remove(&longest);
            }
            self.claimants.push_back(peer);
            self.expect(peer);
        }
        self.enrol(peer);
        self.all.contains_key(&peer)
    }

    /// Distrusts at most a quarter of the members, so that liars who accuse everybody can't leave the council without
    /// holders.
    pub fn distrust(&mut self, suspects: &[PeerId]) {
        const ONE_IN: usize = 4;
        let live = || self.all.keys().filter(|&&peer| self.live(peer).is_some());
        let most = if suspects.is_empty() { 0 } else { live().count() / ONE_IN };
        self.distrusted =
            suspects.iter().copied().filter(|&peer| self.live(peer).is_some()).take(most).collect();
        for peer in &self.distrusted {
            self.all
                .get_mut(peer)
                .into_iter()
                .flat_map(|member| &mut member.report)
                .for_each(|report| report.leaving = true);
        }
    }

    pub fn on_report(&mut self, peer: PeerId, mut report: MemberReport) {
        report.leaving |= self.distrusted.contains(&peer);
        let arrives = self.live(peer).is_none();
        let Some(member) = self.all.get_mut(&peer) else { return };
        let last = member.report.as_ref();
        if last.is_some_and(|last| last.life == report.life && last.clock_ms > report.clock_ms) {
            return;
        }
        if last.is_none_or(|last| last.life != report.life) {
            member.began_ms = (self.now.as_millis() as i64).saturating_sub_unsigned(report.clock_ms);
        }
        // One that has learned how many councils to serve is about to arrive at the others, as their members are here.
        if arrives || last.is_some_and(|last| last.councils_served.max(1) != report.councils_served.max(1)) {
            member.arrived = self.now;
        }
        (member.heard, member.report) = (self.now, Some(report));
    }

    /// How many members are `counted`, by the test of their link and the time since they arrived.
    pub fn count_arrivals(&self, counted: impl Fn(LinkTest, Duration) -> bool) -> usize {
        let test = |member: &MemberInfo| member.report.as_ref().map(|report| report.capacity.link_test);
        self.all
            .values()
            .filter(|member| counted(test(member).unwrap_or_default(), self.now - member.arrived))
            .count()
    }

    /// Notes whose packets still arrive. Once a member has been taken for dead, only a report brings it back.
    pub fn note_contact(&mut self, is_in_touch: impl Fn(PeerId) -> bool) {
        for (&peer, member) in &mut self.all {
            let is_overdue = self.now - member.heard >= MEMBER_DEAD;
            member.is_in_touch = (member.is_in_touch || !is_overdue) && is_in_touch(peer);
        }
    }

    /// Forgets the members that are gone and not `needed`. One that has been released is still polled while it has
    /// copies, so that it is asked if they come to be the last.
    pub fn keep(&mut self, needed: &BTreeSet<PeerId>) {
        needed.iter().for_each(|&peer| self.expect(peer));
        let now = self.now;
        self.all.retain(|peer, member| {
            let told = member.report.as_ref().is_some_and(|report| report.revision == member.revision);
            let is_empty = member.report.as_ref().is_some_and(|report| !report.has_copies);
            let released =
                told && is_empty && member.assignment.as_ref().is_some_and(|assignment| assignment.released);
            needed.contains(peer)
                || member.polled.is_none()
                || (now - member.heard < MEMBER_UNPOLLED && !released)
        });
        self.claimants.retain(|peer| self.all.contains_key(peer) && !needed.contains(peer));
    }

    pub fn silence(&self, peer: PeerId) -> Duration {
        self.all.get(&peer).map_or(Duration::ZERO, |member| self.now - member.heard)
    }

    /// How long its process has run. The last report's clock would not do: reports differ in age, so the gap between
    /// two members would jitter.
    pub fn running_for(&self, peer: PeerId) -> Duration {
        let began_ms = self.live(peer).and(self.all.get(&peer)).map(|member| member.began_ms);
        let ms = began_ms.map_or(0, |began_ms| (self.now.as_millis() as i64).saturating_sub(began_ms));
        Duration::from_millis(ms.try_into().unwrap_or(0))
    }

    fn missed_for(&self, peer: PeerId) -> Duration {
        let is_unheard = |member: &MemberInfo| member.report.is_none() && !member.is_in_touch;
        let missed = self.missed.get(&peer).filter(|_| self.all.get(&peer).is_some_and(is_unheard));
        missed.copied().unwrap_or_default()
    }

    /// For [`Assignment::silences`]. They are rounded down to two lengths, so that assignments seldom change.
    pub fn silences(&self) -> Vec<(PeerId, Duration)> {
        let rounded = |(&peer, member): (&PeerId, &MemberInfo)| {
            let silence = self.silence(peer) + self.missed_for(peer);
            let length = [2 * MEMBER_LATE, MEMBER_LATE].into_iter().find(|&length| silence >= length)?;
            (!member.is_in_touch).then_some((peer, length))
        };
        self.all.iter().filter_map(rounded).take(SILENCES_MAX).collect()
    }

    pub fn is_dead(&self, peer: PeerId) -> bool {
        let patience = match self.all.get(&peer).filter(|member| member.report.is_some()) {
            None => MEMBER_AWAITED.saturating_sub(self.missed_for(peer)).max(MEMBER_LATE),
            Some(member) if member.is_in_touch => MEMBER_CONGESTED,
            Some(_) => MEMBER_DEAD,
        };
        self.silence(peer) >= patience
    }

    /// The report of a member that has made one and is not dead.
    pub fn live(&self, peer: PeerId) -> Option<&MemberReport> {
        self.all.get(&peer)?.report.as_ref().filter(|_| !self.is_dead(peer))
    }

    /// Whether a peer is neither dead nor leaving. One that has yet to report for the first time counts as staying.
    pub fn stays(&self, peer: PeerId) -> bool {
        !self.is_dead(peer) && self.live(peer).is_none_or(|report| !report.leaving)
    }

    /// Whether strangers can reach it without a relay. That is assumed until it has reported.
    pub fn is_open(&self, peer: PeerId) -> bool {
        self.live(peer).is_none_or(|report| report.open)
    }

    pub fn has_ended(&self, owner: Owner) -> bool {
        self.is_dead(owner.peer)
            || self.distrusted.contains(&owner.peer)
            || self.live(owner.peer).is_some_and(|report| report.life != owner.life)
    }

    /// The members that may be given something new: those that answer promptly and are not leaving.
    pub fn available(&self) -> impl Iterator<Item = (PeerId, &MemberReport)> {
        let prompt = self.all.iter().filter(|(_, member)| self.now - member.heard < MEMBER_DOUBTED);
        prompt.filter_map(|(&peer, member)| {
            Some((peer, member.report.as_ref().filter(|report| !report.leaving)?))
        })
    }

    /// How near the members are to having room for the council's parts, or `None` once they have. Each counts by the
    /// share of it that this council has.
    pub fn gathering(&self, layout: Layout, council: u16, councils_each: Option<u16>) -> Option<Gathering> {
        let (mut members, mut room_bytes, councils) = (0.0, 0.0, f64::from(layout.councils()));
        for (_, report) in self.available() {
            let served = Some(report.councils_served).filter(|&served| served > 0).or(councils_each);
            let weight = served.map_or(1.0, |served| councils / f64::from(served));
            members += weight;
            room_bytes += weight * report.room?.expected_bytes as f64;
        }
        let parts_bytes: u64 = layout.parts_of(council).map(|part| layout.memory_bytes_of(part)).sum();
        let wanted_bytes = parts_bytes as f64 * councils * ROOM_SLACK;
        (room_bytes < wanted_bytes).then_some(Gathering {
            members: members.round() as u32,
            room_bytes: room_bytes as u64,
            wanted_bytes: wanted_bytes as u64,
        })
    }

    /// Returns the members whose poll is due, and notes them as polled.
    pub fn take_due(&mut self) -> Vec<PeerId> {
        let now = self.now;
        let due = self.all.iter_mut().filter(|(_, member)| {
            let silence = now - member.heard;
            let every = if silence < MEMBER_LATE { POLL_EVERY } else { POLL_EVERY / 2 };
            let is_awaited = silence < if member.is_in_touch { MEMBER_CONGESTED } else { MEMBER_UNPOLLED };
            member.polled.is_none_or(|polled| now - polled >= every && is_awaited)
        });
        due.map(|(&peer, member)| {
            member.polled = Some(now);
            peer
        })
        .collect()
    }
}

/// In an open run. Nothing tells a false key's claim to a copy that the record doesn't name from a true one.
#[test]
fn a_holder_is_enrolled_however_many_false_keys_claim_copies() {
    let (mut members, key) =
        (MemberTable::default(), |n: usize| PeerId(blake3::hash(&n.to_le_bytes()).into()));
    (0..2 * MEMBERS_MAX).for_each(|n| assert!(members.enrol_if_room(key(n), true)));
    let (named, unnamed) = (key(usize::MAX), key(usize::MAX - 1));
    members.keep(&[named].into());
    assert!(members.enrol_if_room(named, true));
    assert!(members.enrol_if_room(unnamed, true), "false keys keep a holder off the list");
    (1..=3 * MEMBERS_MAX).for_each(|n| assert!(members.enrol_if_room(key(n << 20), true)));
    assert_eq!(members.all.len(), 2 * MEMBERS_MAX + 1);
    assert!(members.all.contains_key(&named) && members.all.contains_key(&key(0)));
}
