//! What a restart does to a council's state.
//!
//! It passes over nothing that was confirmed, so owners that still run keep their parts. But every disk may have gone back
//! together, and nothing can show that. So each part's next epoch leaps past any that a forgotten history may have used, and
//! its lineage branches there: no version is made twice, and no holder drops a save that the council has forgotten.

use hivemesh_ids::{PeerId, Version};
use hivemesh_trust::Chain;
use serde::{Deserialize, Serialize};

use super::{Authority, CouncilState, PartRecord};
use crate::codec::{decode, encode};
use crate::consensus::{AppliedState, Base, Configuration, LogId, PersistentState, era_start};
use crate::lineage::Lineage;
use crate::witness::{Basis, Canvass, Electorate, EraPlace, Offer, OfferedState, Place, SignedMark};

/// More epochs than a part can have used in a forgotten while: one a minute for six weeks.
pub(super) const EPOCH_LEAP_MIN: u32 = 1 << 16;
/// Up to this many are added at random, so that two eras that start from the same old disks differ too. A generation has room
/// for about 3,500 leaps.
const EPOCH_LEAP_SPREAD: u32 = 1 << 20;
/// From here on an epoch rises by one at a time.
pub(super) const LEAPS_END: u32 = 1 << 31;

/// What the last restart has left to be done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Era {
    /// No part begins an epoch below this.
    pub epoch_floor: u32,
    /// The signers' certificates are renewed up to this number. The era before may have made one that was never confirmed,
    /// and members follow the highest.
    pub signers_floor: u64,
}

/// An [`OfferedState`] that has been read.
pub struct RestartPoint {
    pub offered: OfferedState,
    /// Whose promises a restart from here needs.
    pub electorate: Electorate,
    state: AppliedState<CouncilState>,
}

impl CouncilState {
    /// If a restart passed over this mark, the version from which the era after it numbers new epochs. `era` is the present one.
    pub fn restart_that_passed_over(&self, mark: EraPlace, era: u32) -> Option<Version> {
        let place = Place { generation: self.generation(), term: era_start(era), index: 0 };
        let present = EraPlace { place, epoch_floor: self.era.epoch_floor };
        let reaches_it = |end: &&EraPlace| end.place >= mark.place;
        if mark.is_in_era_of(present)
            || self.era_ends.iter().filter(reaches_it).any(|&end| mark.is_in_era_of(end))
        {
            return None;
        }
        let next = self.era_ends.iter().find(reaches_it).unwrap_or(&present);
        Some(Version { generation: next.place.generation, epoch: next.epoch_floor, step: 0 })
    }

    /// `draw` is a random number.
    pub(super) fn leap(&mut self, draw: u64) {
        let leap = EPOCH_LEAP_MIN + (draw % u64::from(EPOCH_LEAP_SPREAD)) as u32;
        let epoch_floor = self.highest_epoch().saturating_add(leap).min(LEAPS_END);
        self.era =
            Era { epoch_floor, signers_floor: self.authority.chain.signers().number.saturating_add(2) };
    }
}

impl PartRecord {
    pub(super) fn enter_next_epoch(&mut self, generation: u32, era: Era) {
        self.epoch = self.epoch.saturating_add(1);
        if self.epoch < era.epoch_floor {
            self.epoch = era.epoch_floor;
            self.branch_at(Version { generation, epoch: self.epoch, step: 0 });
        }
    }

    fn branch_at(&mut self, since: Version) {
        // After a rollback, the later saves are the ones that the organiser has thrown away.
        if !self.rewound {
            self.lineage = self.lineage.branch(self.saved_version(), since);
        }
    }
}

/// The state that has this mark, if the log leads to it. Otherwise the log's own latest, unless that is earlier.
///
/// A log that has no witnesses has confirmed whatever its voters committed, so it offers its end.
pub fn offered_from(
    log: &PersistentState<CouncilState>,
    wanted: Option<&SignedMark>,
) -> Option<OfferedState> {
    let offer = |at: LogId, mark: Option<&SignedMark>| {
        let place = Place::new(log.generation, at);
        let offered = OfferedState { place, state: encode(&log.replay(at)?).into(), mark: mark.cloned() };
        mark.is_none_or(|one| (one.mark.place, one.mark.digest) == (place, offered.digest()))
            .then_some(offered)
    };
    if let Some(offered) = wanted.and_then(|signed| offer(signed.mark.place.log_id(), Some(signed))) {
        return Some(offered);
    }
    let Base { state, basis } = log.base.as_ref()?;
    let own = match basis {
        Basis::Confirmed(one) if !state.machine.witnesses.is_empty() => {
            offer(log.base_at, Some(&one.signed))?
        }
        Basis::Restarted(origin) if !state.machine.witnesses.is_empty() => origin.clone(),
        _ => offer(log.end(), None)?,
    };
    wanted.is_none_or(|signed| own.mark.is_some() && own.place >= signed.mark.place).then_some(own)
}

impl RestartPoint {
    /// No signature is checked here. Where there is no mark, the voters are witnesses too.
    pub fn read(offered: OfferedState) -> Option<Self> {
        let state: AppliedState<CouncilState> = decode(&offered.state)?;
        let mut electorate = state.machine.witnesses.electorate();
        match &offered.mark {
            Some(signed) => {
                ((signed.mark.place, signed.mark.digest) == (offered.place, offered.digest())).then_some(())?
            }
            None => {
                for voters in state.configuration.voter_sets() {
                    electorate = electorate
                        .and(voters.into_iter().filter_map(|id| state.configuration.peer(id)).collect());
                }
            }
        }
        Some(Self { offered, electorate, state })
    }

    pub fn chain(&self) -> &Chain {
        &self.state.machine.authority.chain
    }

    /// Gives a council that is founded anew each part's descent as far as this state knows it. Its census cuts that back to the
    /// copy that it finds, or drops it if that copy is from beyond. A save that a rollback left unchanged is named as `previous`, since
    /// its label doesn't show that.
    pub fn pass_on_lineages(&self, new: &mut CouncilState) {
        let old = &self.state.machine;
        for (part, record) in &mut new.records {
            let Some(known) = old.records.get(part) else { continue };
            if known.saved.as_ref().is_some_and(|saved| saved.label.rollback < known.rollback)
                && !known.rewound
            {
                (record.previous, record.rollback) = (known.saved_digest(), known.rollback);
            }
            if !known.rewound && !known.in_census {
                let end = Version { generation: old.generation(), epoch: known.epoch, step: u64::MAX };
                record.lineage = known.lineage.branch(Some(end), record.lineage.since);
            }
        }
    }

    /// Whether a marked state at `place` is to be preferred.
    pub fn is_before(&self, place: Place) -> bool {
        let own = self.offered.place;
        own < place || (self.offered.mark.is_none() && own.generation == place.generation)
    }

    /// Whether this state's history went on without that entry.
    fn has_passed_over(&self, mark: EraPlace) -> bool {
        let own = self.offered.place.ballot();
        mark.place.generation == own.generation
            && mark.place.index > 0
            && mark.place.ballot() <= own
            && self.state.machine.restart_that_passed_over(mark, own.era).is_some()
    }

    /// The last confirmed entry that `peer` shows, if this state's history went on without it. Nobody has such a one unless more
    /// witnesses have forgotten than we assume. There are then two histories, and a higher era is no sign of the later.
    fn would_undo(&self, canvass: &Canvass, peer: PeerId) -> Option<Place> {
        let mark = canvass.0.get(&peer)?.mark.as_ref()?.mark;
        self.has_passed_over(EraPlace { place: mark.confirmed, ..mark.era_place() }).then_some(mark.confirmed)
    }

    /// Whether enough of its witnesses have answered, and it has no majority without those of another history.
    pub fn is_outvoted(&self, canvass: &Canvass) -> bool {
        let is_for_it = |peer| canvass.is_able(peer) && self.would_undo(canvass, peer).is_none();
        self.electorate.lack_to_restart(|peer| canvass.is_able(peer)) == 0
            && self.electorate.lack_to_confirm(is_for_it) > 0
    }

    /// If the witnesses of another history are enough to restart that by themselves, those of this one are treated as unable, and
    /// have no veto. Returns whether they are.
    pub fn gives_way_to(&self, other: &Self, canvass: &mut Canvass) -> bool {
        let undone = |peer| self.would_undo(canvass, peer).filter(|_| canvass.is_able(peer));
        let gives_way = other.electorate.lack_to_restart(|peer| undone(peer).is_some()) == 0;
        let Some(latest) =
            other.electorate.members().into_iter().filter_map(undone).max().filter(|_| gives_way)
        else {
            return false;
        };
        let is_own = |signed: &mut SignedMark| {
            let mark = signed.mark.era_place();
            mark.place.ballot() >= latest.ballot()
                && mark.place.ballot() <= self.offered.place.ballot()
                && !self.has_passed_over(mark)
        };
        for stance in canvass.0.values_mut() {
            stance.heard.take_if(is_own);
            if stance.mark.take_if(is_own).is_some() {
                stance.life = None;
            }
            stance.promised = stance.promised.max(self.offered.place.ballot());
        }
        true
    }

    pub fn has_no_voter_but(&self, peer: PeerId) -> bool {
        self.state.configuration.voters().all(|(_, voter)| voter == peer)
    }

    /// Those of whom a majority has signed, or has a log. Newcomers in a change that is under way may not have yet. Before the
    /// first save, only the voters are sure to.
    pub fn established_witnesses(&self) -> Vec<PeerId> {
        let CouncilState { witnesses, records, .. } = &self.state.machine;
        let has_saved = records.values().any(|record| record.saved.is_some() && !record.is_imported());
        if has_saved && !witnesses.is_empty() {
            witnesses.present().to_vec()
        } else {
            self.state.configuration.established_voters().map(|(_, peer)| peer).collect()
        }
    }

    pub fn has_most_voters(&self, is_there: impl Fn(PeerId) -> bool) -> bool {
        let voters = self.state.configuration.next_voters();
        2 * voters.iter().filter(|&&voter| is_there(voter)).count() > voters.len()
    }

    /// The signers, with the voters first.
    pub fn signers_by_seniority(&self) -> Vec<PeerId> {
        let (mut signers, voters) =
            (self.chain().signers().peers.clone(), self.state.configuration.next_voters());
        signers.sort_by_key(|peer| !voters.contains(peer));
        signers
    }

    /// The state with which the era of `offer` begins. Every one of its voters comes to the same.
    pub fn first_state(
        &self,
        offer: &Offer,
        configuration: Configuration,
        chain: Chain,
    ) -> Option<(LogId, Base<CouncilState>)> {
        let mut machine = self.state.machine.clone();
        let last_term = era_start(offer.from.ballot().era) | u64::from(u32::MAX);
        let place = if offer.is_certain { Place { term: last_term, ..offer.from } } else { offer.from };
        machine.era_ends.push(EraPlace { place, epoch_floor: machine.era.epoch_floor });
        if machine.witnesses.is_empty() {
            machine.witnesses.change(machine.witnesses.revision(), self.state.configuration.next_voters());
        }
        if chain.scope.generation > machine.generation() {
            // The generation is the leap, and it has ended every epoch.
            let end = Lineage::end_of(machine.generation());
            let since = Version { generation: chain.scope.generation, ..Version::default() };
            for record in machine.records.values_mut().filter(|record| !record.in_census) {
                record.branch_at(end);
                // A generation in between may have saved and served: its saves are no ancestors, and its readers need a later one.
                if since.generation > end.generation + 1 {
                    record.lineage = record.lineage.branch(Some(end), since);
                    record.salvaged |= record.saved.is_some();
                }
                // An owner that still runs takes its unsaved steps into its next epoch.
                record.epoch = record.epoch.saturating_add(record.owner.is_some().into());
                (record.serial, record.named_by_sole) = (0, true);
            }
            (machine.authority, machine.era) = (Authority::new(chain), Era::default());
        } else {
            machine.leap(offer.draw);
        }
        let at = LogId { index: offer.from.index.checked_add(1)?, term: era_start(offer.ballot.era) };
        let base = Base {
            state: AppliedState { configuration, machine },
            basis: Basis::Restarted(self.offered.clone()),
        };
        at.is_real().then_some((at, base))
    }
}
