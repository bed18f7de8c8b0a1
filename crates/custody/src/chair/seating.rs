//! Keeping a council full of voters who are alive, reachable and willing.

use std::collections::BTreeMap;
use std::time::Duration;

use hivemesh_ids::PeerId;

use super::Report;
use super::members::Members;
use super::placement::lot;
use crate::consensus::{Reseat, Role, Roster, SeatId};
use crate::limits::*;

pub struct Seating {
    council: u16,
    voters_wanted: usize,
    me: PeerId,
    /// For each seat: when it last kept up with the log, or was first seen.
    kept_up: BTreeMap<SeatId, Duration>,
    /// Peers that were invited and never caught up, and when they were given up on.
    failed: BTreeMap<PeerId, Duration>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Move {
    Reseat(Reseat),
    HandLeadTo(SeatId),
}

impl Seating {
    pub fn new(council: u16, voters_wanted: usize, me: PeerId) -> Self {
        Self { council, voters_wanted, me, kept_up: BTreeMap::new(), failed: BTreeMap::new() }
    }

    pub fn plan(
        &mut self,
        roster: &Roster,
        members: &Members,
        keeps_up: impl Fn(SeatId) -> bool,
    ) -> Option<Move> {
        let now = members.now;
        let since = |seat| self.kept_up.get(&seat).copied().filter(|_| !keeps_up(seat)).unwrap_or(now);
        self.kept_up = roster.seats().map(|(seat, ..)| (seat, since(seat))).collect();
        self.failed.retain(|_, since| now - *since < LEARNER_RESTED);

        let reseat = self.reseat(roster, members, &keeps_up);
        if reseat != Reseat::default() {
            return Some(Move::Reseat(reseat));
        }
        self.successor(roster, members, &keeps_up).map(Move::HandLeadTo)
    }

    fn lag(&self, seat: SeatId, members: &Members) -> Duration {
        self.kept_up.get(&seat).map_or(Duration::ZERO, |&since| members.now - since)
    }

    fn reseat(&mut self, roster: &Roster, members: &Members, keeps_up: impl Fn(SeatId) -> bool) -> Reseat {
        let is_fit = |seat, peer| {
            members.stays(peer)
                && members.live(peer).is_none_or(|report| report.writable)
                && self.lag(seat, members) < LEARNER_PATIENCE
        };

        let mut reseat = Reseat::default();
        let (mut voters, mut unfit, mut learners, mut failed) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (seat, peer, role) in roster.seats() {
            match (role, is_fit(seat, peer)) {
                (Role::Learner, false) => {
                    reseat.remove.push(seat);
                    failed.push((peer, members.now));
                }
                (Role::Learner, true) if !keeps_up(seat) => learners.push(peer),
                (Role::Learner, true) => {
                    reseat.promote.push(seat);
                    voters.push((seat, peer));
                }
                (_, false) if peer != self.me => unfit.push((seat, peer)),
                _ => voters.push((seat, peer)),
            }
        }

        // Two voters are worse than one: the council would die with either.
        if voters.len() + unfit.len() == 2
            && members.stays(self.me)
            && let Some(seat) = reseat.promote.pop()
        {
            learners.extend(voters.extract_if(.., |&mut (voter, _)| voter == seat).map(|(_, peer)| peer));
        }

        // A council is safer without a dead voter, unless that leaves it too small to outvote two stale disks.
        // But while one can be replaced it stays, since it may return just when the others are struck.
        let replaceable = !learners.is_empty() || !self.invitations(roster, members, Vec::new()).is_empty();
        let mut size = voters.len() + unfit.len();
        for (seat, peer) in unfit {
            let floor = match members.live(peer) {
                Some(report) if report.leaving => 1,
                _ if members.silence(peer).max(self.lag(seat, members)) >= VOTER_GIVEN_UP => {
                    VOTERS_SAFE_MIN - 1
                }
                // It remembers and will most likely be back, which is worth more than a smaller quorum.
                Some(report) if !report.writable => self.voters_wanted,
                _ if replaceable => self.voters_wanted,
                _ => VOTERS_SAFE_MIN,
            };
            if size > floor {
                size -= 1;
                reseat.remove.push(seat);
            }
        }
        voters.sort_by_key(|&(seat, peer)| {
            (peer != self.me, !members.is_open(peer), reseat.promote.contains(&seat), seat)
        });
        for (seat, _) in voters.drain(voters.len().min(self.voters_wanted)..) {
            reseat.promote.retain(|&promoted| promoted != seat);
            reseat.remove.push(seat);
        }

        let staying = voters.iter().map(|&(_, peer)| peer).filter(|&peer| members.stays(peer));
        reseat.invite = self.invitations(roster, members, staying.chain(learners).collect());
        self.failed.extend(failed);
        reseat
    }

    /// Anyone may fill an empty seat; a member that strangers can reach may also replace one that they can't.
    fn invitations(&self, roster: &Roster, members: &Members, staying: Vec<PeerId>) -> Vec<PeerId> {
        let vacancies = self.voters_wanted.saturating_sub(staying.len());
        let open = staying.iter().filter(|&&peer| members.is_open(peer)).count();
        let open_vacancies = self.voters_wanted.saturating_sub(open);
        let is_new = |peer| roster.seat_of(peer).is_none() && !self.failed.contains_key(&peer);
        let mut candidates: Vec<(PeerId, &Report)> =
            members.willing().filter(|&(peer, report)| report.writable && is_new(peer)).collect();
        candidates
            .sort_by_key(|&(peer, report)| (!report.open, report.seats, lot(peer, self.council.into())));
        let room = |report: &Report| if report.open { open_vacancies } else { vacancies };
        let invited =
            candidates.into_iter().enumerate().take_while(|(place, (_, report))| *place < room(report));
        invited.map(|(_, (peer, _))| peer).collect()
    }

    /// A voter who should lead instead: if this one is going, is behind a router, or leads several councils.
    fn successor(
        &self,
        roster: &Roster,
        members: &Members,
        keeps_up: impl Fn(SeatId) -> bool,
    ) -> Option<SeatId> {
        let mine = members.live(self.me)?;
        let others = roster.voters().filter(|&(seat, peer)| peer != self.me && keeps_up(seat));
        let prompt = others.filter(|&(_, peer)| members.silence(peer) < MEMBER_LATE);
        let willing = prompt.filter_map(|(seat, peer)| Some((seat, peer, members.live(peer)?)));
        let (seat, _, theirs) = (willing.filter(|(.., report)| !report.leaving && report.writable))
            .min_by_key(|&(_, peer, report)| {
                (!report.open, report.councils_led, lot(peer, self.council.into()))
            })?;
        let better = (!theirs.open, theirs.councils_led.saturating_add(1)) < (!mine.open, mine.councils_led);
        (mine.leaving || (better && members.now >= LEADER_TENURE_MIN)).then_some(seat)
    }
}
