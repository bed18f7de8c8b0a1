//! Whether a council can restart, by what its witnesses say.
//!
//! A candidate first canvasses them, which binds nobody, as in Raft's PreVote. Only if enough are willing does it make an
//! [`Offer`], and ask for their promises.

use std::collections::BTreeMap;
use std::time::Duration;

use hivemesh_ids::PeerId;
use hivemesh_trust::{Endorsement, Scope, Statement};
use serde::{Deserialize, Serialize};

use super::descent::Descent;
use super::list::{Electorate, UNRELIABLE_MAX, majority};
use super::mark::{Ballot, Mark, OfferedState, Place, SignedMark};
use super::record::Line;
use crate::codec::encode;
use crate::consensus::StateDigest;

/// A guess at how much longer than the others a computer may take to start.
pub const LATECOMERS_AWAITED: Duration = Duration::from_secs(61);
/// Three times as many as we assume.
const FORGETFUL_FEARED: usize = 3 * UNRELIABLE_MAX;

/// All that decides a new era's first state. A witness promises one offer an era, so an era begins only once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub ballot: Ballot,
    pub from: Place,
    pub digest: StateDigest,
    /// `None` if the state is the end of a log that has no witnesses yet.
    pub mark: Option<Mark>,
    /// The witnesses take it on trust, and the voters check its signatures.
    pub descent: Option<Descent>,
    /// The first voters, the candidate first. Each is named with its life, so none can begin the era again after a restart.
    pub voters: Vec<(PeerId, u64)>,
    /// A random number, for the leap of the epochs.
    pub draw: u64,
    /// See [`Canvass::is_certain`].
    pub is_certain: bool,
}

/// What a member tells a candidate that canvasses it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stance {
    pub promised: Ballot,
    pub mark: Option<SignedMark>,
    pub line: Line,
    /// The latest that a leader has told it was confirmed.
    pub heard: Option<SignedMark>,
    /// It has signed its own mark since it started, so its disk can't have gone back.
    pub remembers: bool,
    /// The end of its log, if that has no witnesses yet. It stands in for a mark.
    pub log_end: Option<Place>,
    /// It knows of no working leader, and has not just promised another candidate.
    pub is_willing: bool,
    /// It has told its leader that it wants to go.
    pub is_leaving: bool,
    /// It is a candidate too.
    pub is_standing: bool,
    /// `None` if it can neither promise nor vote. A candidate may also take a life away.
    pub life: Option<u64>,
    /// It can't write to its disk. If it has a life all the same, it can promise, but can't vote or sign a mark.
    pub has_disk_trouble: bool,
    /// It refuses to follow this later generation.
    pub refuses: Option<u32>,
    /// How long its process has run.
    pub uptime: Duration,
    /// By its own calendar, in Unix seconds.
    pub date_s: u64,
}

/// The stances of all who have answered.
#[derive(Default)]
pub struct Canvass(pub BTreeMap<PeerId, Stance>);

impl Offer {
    pub fn hash(&self) -> [u8; 32] {
        blake3::hash(&encode(self)).into()
    }

    /// Runs `act` on what a witness signs.
    pub fn as_promise<T>(&self, act: impl FnOnce(Statement<'_>) -> T) -> T {
        act(Statement::Promises(&self.hash()))
    }

    pub fn is_of(&self, state: &OfferedState) -> bool {
        (self.from, self.digest, self.mark)
            == (state.place, state.digest(), state.mark.as_ref().map(|signed| signed.mark))
            && self.ballot > self.from.ballot()
            && state
                .mark
                .iter()
                .all(|signed| (signed.mark.place, signed.mark.digest) == (self.from, self.digest))
    }

    /// Whether enough of `electorate` have promised.
    pub fn is_carried(&self, scope: Scope, electorate: &Electorate, promises: &[Endorsement]) -> bool {
        promises.len() <= electorate.members().len()
            && electorate.lack_to_restart(|peer| promises.iter().any(|one| one.signer == peer)) == 0
            && self.as_promise(|statement| promises.iter().all(|one| scope.verify(statement, one)))
    }
}

impl Stance {
    /// Whether it could promise, but shows neither a mark nor a log.
    pub fn is_blank(&self) -> bool {
        self.life.is_some() && self.mark.is_none() && self.log_end.is_none()
    }

    /// Whether it knows of nothing that a restart from there would pass over.
    fn accepts(&self, state: &OfferedState, descent: Option<&Descent>) -> bool {
        match &state.mark {
            Some(from) => self.mark.iter().all(|own| self.line.allows(&own.mark, &from.mark, descent)),
            None => self.accepts_unmarked(state.place),
        }
    }

    /// Anyone could make up a state that has no mark, so such a one is refused by all who have seen a mark.
    pub fn accepts_unmarked(&self, from: Place) -> bool {
        self.mark.iter().all(|own| own.mark.place.generation < from.generation) && self.log_end <= Some(from)
    }
}

impl Canvass {
    /// The marks that were shown, the latest first.
    pub fn marks(&self) -> Vec<&SignedMark> {
        let marks = self.0.values().flat_map(|stance| stance.mark.iter().chain(&stance.heard));
        marks
            .map(|signed| (signed.mark.place, signed))
            .collect::<BTreeMap<_, _>>()
            .into_values()
            .rev()
            .collect()
    }

    /// Whether a mark proves that a later state was confirmed. That can happen beside a quorum only if more witnesses have
    /// forgotten than we assume.
    pub fn is_vetoed(&self, state: &OfferedState, is_genuine: impl Fn(&SignedMark) -> bool) -> bool {
        let knows_better = |SignedMark { mark, .. }: &SignedMark| match state.mark {
            Some(_) => mark.confirmed > state.place,
            None => mark.place.generation >= state.place.generation,
        };
        self.0.values().any(|Stance { mark, heard, .. }| {
            let heard = heard.iter().filter(|heard| knows_better(heard) || heard.mark.place > state.place);
            mark.iter().filter(|own| knows_better(own)).chain(heard).any(&is_genuine)
        })
    }

    /// Of these witnesses, a majority has signed something. Those that show no trace of it may have lost their disks, so no more of
    /// them count than we assume to be unreliable, and never a majority. The others are treated as unable. `first` is kept first.
    pub fn discount_the_blank(&mut self, witnesses: &[PeerId], first: PeerId) {
        let mut blank: Vec<_> = self
            .0
            .iter_mut()
            .filter(|(peer, stance)| witnesses.contains(peer) && stance.is_blank())
            .collect();
        blank.sort_by_key(|(peer, _)| **peer != first);
        let counted = UNRELIABLE_MAX.min(majority(witnesses.len()) - 1);
        blank.into_iter().skip(counted).for_each(|(_, stance)| stance.life = None);
    }

    /// Those who can only promise are treated as unable, unless the others need them to restart, and can go on without them.
    pub fn discount_the_unwritable(&mut self, electorate: &Electorate) {
        let can_write = |peer| self.can_write(peer);
        if electorate.lack_to_restart(can_write) == 0 || electorate.lack_to_confirm(can_write) > 0 {
            self.0
                .values_mut()
                .filter(|stance| stance.has_disk_trouble)
                .for_each(|stance| stance.life = None);
        }
    }

    /// For how much longer the absent witnesses should be awaited, who may only be slow to start.
    ///
    /// That matters only if a few old disks could hide a mark that the absent have signed, and more have just restarted than we
    /// assume to be unreliable.
    pub fn latecomers_awaited_for(&self, electorate: &Electorate) -> Duration {
        let members = electorate.members();
        let is_absent = |peer| !self.0.contains_key(&peer);
        let is_close = members.iter().any(|&peer| is_absent(peer))
            && electorate.lack_to_confirm(|peer| !self.is_able(peer)) <= FORGETFUL_FEARED;
        let mut uptimes: Vec<_> = members.iter().filter_map(|peer| Some(self.0.get(peer)?.uptime)).collect();
        uptimes.sort();
        uptimes
            .get(UNRELIABLE_MAX)
            .filter(|_| is_close)
            .map_or(Duration::ZERO, |&uptime| LATECOMERS_AWAITED.saturating_sub(uptime))
    }

    /// Whether no later mark was confirmed, however many disks have gone back: every majority has a witness that would remember it.
    pub fn is_certain(&self, electorate: &Electorate, state: &OfferedState) -> bool {
        electorate.lack_to_confirm(|peer| !(self.accepts(peer, state) && self.0[&peer].remembers)) > 0
    }

    /// The same, by those alone who have run for as long as latecomers are awaited. One that has just started on an old disk may
    /// since have signed a mark for a leader that is out of date.
    pub fn is_certain_without_the_restarted(&self, electorate: &Electorate, state: &OfferedState) -> bool {
        let settled = self.0.clone().into_iter().filter(|(_, stance)| stance.uptime >= LATECOMERS_AWAITED);
        Self(settled.collect()).is_certain(electorate, state)
    }

    pub fn has_disk_trouble(&self, peer: PeerId) -> bool {
        self.0.get(&peer).is_some_and(|stance| stance.has_disk_trouble)
    }

    pub fn is_able(&self, peer: PeerId) -> bool {
        self.0.get(&peer).is_some_and(|stance| stance.life.is_some())
    }

    pub fn can_write(&self, peer: PeerId) -> bool {
        self.is_able(peer) && !self.has_disk_trouble(peer)
    }

    pub fn accepts(&self, peer: PeerId, state: &OfferedState) -> bool {
        self.is_able(peer) && self.0[&peer].accepts(state, self.descent_of(state))
    }

    pub fn descent_of(&self, state: &OfferedState) -> Option<&Descent> {
        let mark = state.mark.as_ref()?.mark;
        self.0.values().filter_map(|stance| stance.line.descent.as_ref()).find(|descent| descent.mark == mark)
    }

    /// Drops the descents that were shown for this state, up to the first that is genuine.
    pub fn check_descents(&mut self, state: &OfferedState, is_genuine: impl Fn(&Descent) -> bool) {
        let mark = state.mark.as_ref().map(|signed| signed.mark);
        for shown in self.0.values_mut().map(|stance| &mut stance.line.descent) {
            *shown = shown.take().filter(|descent| Some(descent.mark) == mark && is_genuine(descent));
            if shown.is_some() {
                return;
            }
        }
    }

    /// How many of the `signers` stand, and come before `candidate`. The order changes with the era.
    pub fn candidates_before(&self, candidate: PeerId, signers: &[PeerId], from: Place) -> usize {
        let turn = |peer: PeerId| *blake3::hash(&encode(&(peer, from.ballot()))).as_bytes();
        let stands = |peer| self.can_write(peer) && self.0[&peer].is_standing;
        signers.iter().filter(|&&peer| stands(peer) && turn(peer) < turn(candidate)).count()
    }
}
