//! A council's replicated state machine: each part's owner and epoch, and its last save with the holders.
//!
//! Every command names the epoch that it was meant for, so one that is late or repeated does nothing. A leader may
//! lie, so these rules hold whatever it proposes. `signed.rs` says whose signature each command needs.

mod authority;
pub mod catalog;
mod command;
mod era;
mod reclaim;
mod record;
mod retired;
mod running_time;
mod signed;
#[cfg(test)]
#[path = "../../tests/unit/state_machine.rs"]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_trust::Chain;
use serde::{Deserialize, Serialize};

pub use authority::Authority;
pub use catalog::Catalog;
pub use command::{Command, Effect};
pub use era::{Era, RestartPoint, offered_from};
pub use record::{Owner, PartRecord};
#[cfg(test)]
pub use retired::StoredState;
pub use signed::SignedCommand;

use crate::checkpoint::{Copies, Label};
use crate::consensus::{PersistentState, StateMachine};
use crate::limits::{COPIES_MIN, HOLDERS_MAX};
use crate::lineage::Lineage;
use crate::snapshots::Change;
use crate::wire::{Origin, Save, SaveStatus};
use crate::witness::{Basis, EraPlace, WitnessList};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CouncilState {
    pub authority: Authority,
    /// Mixed into the lottery that chooses voters. Only past and present replicas know it, so nobody can pick a key
    /// that wins.
    pub salt: u32,
    pub records: BTreeMap<PartId, PartRecord>,
    pub catalog: Catalog,
    pub witnesses: WitnessList,
    pub era: Era,
    /// Where each restart went on from, the oldest first. One that is certain to have passed over nothing has its era's last
    /// possible term, and so covers every mark. A year of nightly ones takes 5 KB.
    pub era_ends: Vec<EraPlace>,
}

impl CouncilState {
    pub fn new(chain: Chain, salt: u32, parts: impl Iterator<Item = PartId>) -> Self {
        let generation = chain.scope.generation;
        let record = PartRecord {
            in_census: generation > 0,
            lineage: Lineage::of_generation(generation),
            ..PartRecord::default()
        };
        let records = parts.map(|part| (part, record.clone())).collect();
        Self {
            authority: Authority::new(chain),
            salt,
            records,
            catalog: Catalog::default(),
            witnesses: WitnessList::default(),
            era: Era::default(),
            era_ends: Vec::new(),
        }
    }

    pub fn generation(&self) -> u32 {
        self.authority.chain.scope.generation
    }

    /// What `holder` is told of each part. A save `is_safe` if copies of its ancestors may go.
    pub fn statuses(
        &self,
        holder: PeerId,
        is_safe: impl Fn(&Copies) -> bool,
    ) -> impl Iterator<Item = SaveStatus> {
        let known = self.records.iter().filter(|(_, record)| !record.in_census);
        let ended = self.era_ends.iter().map(|end| end.place.generation);
        let mut recovered = Vec::from_iter(ended.filter(|&generation| generation < self.generation()));
        recovered.dedup();
        known.map(move |(&part, record)| SaveStatus {
            part,
            current: (self.generation(), record.epoch),
            owner: record.owner.map(|owner| owner.peer),
            saved: record.saved.as_ref().map(|saved| saved.label),
            serial: record.serial,
            lineage: record.lineage.clone(),
            recovered: recovered.clone(),
            has_lost: record.has_lost,
            doubtful_restart: None,
            listed: record.saved.as_ref().is_some_and(|saved| saved.holders.contains(&holder)),
            safe: record.saved.as_ref().is_some_and(&is_safe),
            holders: (record.saved.iter().filter(|saved| !saved.holders.contains(&holder)))
                .flat_map(|saved| saved.holders.clone())
                .collect(),
            rollback: record.rollback,
        })
    }

    /// The part's record, if `owner` owns it in `epoch`.
    pub fn owned(&self, part: PartId, owner: Owner, epoch: u32) -> Option<&PartRecord> {
        self.records
            .get(&part)
            .filter(|record| record.owner == Some(owner) && record.epoch == epoch && !record.in_census)
    }

    /// The rules for accepting a save. Returns what would be recorded, or `None` if the save would be refused.
    ///
    /// It must come from the present owner, in its present life, epoch and generation. An epoch's first save, before
    /// which the record's `serial` is zero, must show its [`Origin`] if the part was saved before. The serial must
    /// rise, and the version must not fall. The holders must be distinct: at least three, and at most the owner, its
    /// partners and an heir. The label may claim no rollback that the part has not been through, since a census
    /// would believe it.
    ///
    /// An honest leader asks this before it proposes a save (`replica/commit.rs`), so most refusals never reach the
    /// log.
    pub fn would_accept(&self, by: Owner, holders: &[PeerId], save: &Save) -> Option<Copies> {
        let version = save.label.version;
        let record = self.owned(save.part, by, version.epoch)?;
        let holders: BTreeSet<PeerId> = save
            .held_by
            .iter()
            .map(|&place| holders.get(usize::from(place)).copied())
            .collect::<Option<_>>()?;
        let is_rightful = |Origin { from, endorsements }: &Origin| {
            record.saved_digest() == Some(*from)
                && (record.named_by_sole || self.authority.has_enough_signers(endorsements))
        };
        let accepted = version.generation == self.generation()
            && (record.serial > 0 || record.saved.is_none() || save.origin.as_ref().is_some_and(is_rightful))
            && save.serial > record.serial
            && record.saved.as_ref().is_none_or(|saved| version >= saved.label.version)
            && save.label.rollback <= record.rollback
            && (COPIES_MIN..=HOLDERS_MAX).contains(&holders.len())
            && save.held_by.len() == holders.len();
        accepted.then(|| Copies { label: save.label, holders: holders.into_iter().collect() })
    }

    /// Whether this save can never be accepted again, because the part is already at it or beyond it.
    pub fn is_past(&self, save: &Save) -> bool {
        self.records
            .get(&save.part)
            .is_none_or(|record| (save.label.version.epoch, save.serial) <= (record.epoch, record.serial))
    }

    /// The label alone doesn't tell, because a repair has the label of the save before it.
    pub fn has_recorded(&self, save: &Save) -> bool {
        let saved = self.records.get(&save.part).and_then(|record| record.saved.as_ref());
        saved.is_some_and(|saved| saved.label == save.label) && self.is_past(save)
    }

    pub fn highest_epoch(&self) -> u32 {
        self.records.values().map(|record| record.epoch).max().unwrap_or(0)
    }

    /// Whether any part has ever had an owner.
    pub fn has_started(&self) -> bool {
        let has_run = |record: &PartRecord| {
            record.owner.is_some()
                || (record.saved.is_some() && !record.is_imported())
                || (record.epoch > record.lineage.since.epoch && !record.in_census)
        };
        self.generation() > 0 || self.records.values().any(has_run)
    }

    fn resume(
        record: &mut PartRecord,
        part: PartId,
        from: Option<Copies>,
        generation: u32,
    ) -> Option<Effect> {
        let resumed = from.as_ref().map(|copies| copies.label.version);
        // No heir could save after a version from an epoch that is yet to come.
        let is_possible = |Copies { label: Label { version, .. }, holders }: &Copies| {
            (version.generation, version.epoch) <= (generation, record.epoch) && holders.len() <= HOLDERS_MAX
        };
        if !(record.needs_search() && record.may_resume(resumed, generation) && from.iter().all(is_possible))
        {
            return None;
        }
        let (lost, epoch) = (record.saved_version(), record.epoch.saturating_add(1));
        let lineage = record.lineage.branch(resumed, Version { generation, epoch, step: 0 });
        let inherited = if record.in_census { [resumed; 2] } else { record.inherited };
        // If a census is given up, any save may have been missed.
        let goes_back = resumed < lost || (record.in_census && record.given_up);
        let (rewound, has_lost) = (record.rewound || goes_back, record.has_lost || goes_back);
        let salvaged = rewound || from.is_some();
        // Weights from before a rollback are still to be rolled back, unless they are the ones that it restored or left.
        let kept = if record.in_census && record.saved.is_none() {
            record.previous
        } else {
            record.saved_digest().filter(|_| record.rewound)
        };
        let is_other = |copies: &&Copies| kept != Some(copies.label.digest);
        let rollback = from.as_ref().filter(is_other).map_or(record.rollback, |copies| copies.label.rollback);
        *record = PartRecord {
            epoch,
            saved: from,
            salvaged,
            rewound,
            has_lost,
            inherited,
            lineage,
            rollback,
            ..PartRecord::default()
        };
        lost.filter(|&lost| Some(lost) != resumed).map(|lost| Effect::Lost { part, lost, resumed })
    }
}

impl StateMachine for CouncilState {
    type Command = SignedCommand;
    type Effect = Effect;

    type Basis = Basis;

    fn is_confirmed(basis: &Basis) -> bool {
        matches!(basis, Basis::Confirmed(_))
    }

    fn apply(&mut self, signed: SignedCommand, effects: &mut Vec<Effect>) {
        self.execute(signed.command, effects);
    }

    fn admits(&self, voters: &[PeerId]) -> bool {
        self.authority.admits(voters)
    }

    fn read_unmarked(frame: &[u8]) -> Option<PersistentState<Self>> {
        retired::read_log(frame)
    }
}

impl CouncilState {
    /// Whether the parts that a new snapshot's header calls unsaved really are.
    fn is_true(&self, change: &Change) -> bool {
        let Change::Begin { header, .. } = change else { return true };
        // The first release began again what it inherited.
        let is_inherited = self.generation() > 0 && self.catalog.is_before_founding(header.id);
        let is_unsaved =
            |part| self.records.get(part).is_some_and(|record| is_inherited || record.saved.is_none());
        header.unsaved.is_sorted_by(|a, b| a < b) && header.unsaved.iter().all(is_unsaved)
    }

    /// `grant` names the leader and the new owner, if there is to be one.
    fn begin_epoch(&mut self, (part, ended): (PartId, u32), grant: Option<(PeerId, Owner)>) {
        let (parts, generation, authority) = (self.records.len(), self.generation(), &mut self.authority);
        let Some(record) = self
            .records
            .get_mut(&part)
            .filter(|record| record.epoch == ended && ended < u32::MAX && !record.in_census)
        else {
            return;
        };
        let is_allowed = |(by, to): (PeerId, Owner)| {
            authority.chain.signers().has(by)
                && (by != to.peer || record.saved.is_none() || authority.take(by, parts))
        };
        if grant.is_none_or(is_allowed) {
            record.enter_next_epoch(generation, self.era);
            (record.owner, record.serial) = (grant.map(|(_, to)| to), 0);
            record.named_by_sole = authority.has_sole_signer();
        }
    }

    pub fn execute(&mut self, command: Command, effects: &mut Vec<Effect>) {
        match command {
            Command::Assign { by, to, parts } => {
                parts.into_iter().for_each(|part| self.begin_epoch(part, Some((by, to))));
                effects.push(Effect::SignaturesDue);
            }
            Command::Unassign { parts } => {
                for (part, ended) in parts {
                    let epoch = |state: &Self| state.records.get(&part).map(|record| record.epoch);
                    let before = epoch(self);
                    self.begin_epoch((part, ended), None);
                    if let Some(epoch) = epoch(self).filter(|&now| Some(now) != before) {
                        let since = Version { generation: self.generation(), epoch, step: 0 };
                        effects.push(Effect::Vacated(part, since));
                    }
                }
            }
            Command::CensusFindings { had_lost, never_saved } => {
                let generation = self.generation();
                for (part, record) in self.records.iter_mut().filter(|(_, one)| one.in_census) {
                    record.has_lost |= had_lost.contains(part);
                    if generation == 1 && never_saved.contains(part) {
                        record.epoch = record.epoch.saturating_add(1);
                        let since = Version { generation, epoch: record.epoch, step: 0 };
                        (record.lineage, record.in_census) = (record.lineage.branch(None, since), false);
                    }
                }
            }
            Command::ChangeWitnesses { revision, to } => self.witnesses.change(revision, to),
            Command::Doubt { epoch } => self.begin_review(epoch),
            Command::Reviewed { part, epoch, later } => {
                self.end_review(part, epoch, later.map(|later| *later))
            }
            Command::Certify(certificate) => {
                effects.extend(
                    self.authority.certify(certificate, Chain::extend).then_some(Effect::SignaturesDue),
                );
            }
            Command::CertifyAppended(certificate) => {
                effects.extend(
                    self.authority.certify(certificate, Chain::append).then_some(Effect::SignaturesDue),
                );
            }
            Command::Save { by, batch } => {
                for save in &batch.saves {
                    if let Some(copies) = self.would_accept(by, &batch.holders, save)
                        && let Some(record) = self.records.get_mut(&save.part)
                    {
                        record.previous = record.saved_digest();
                        (record.serial, record.saved, record.salvaged) =
                            (save.serial, Some(copies.clone()), false);
                        (record.given_up, record.rewound) = (false, false);
                        effects.push(Effect::Saved(save.part, copies));
                    }
                }
            }
            Command::ReportLostCopies { holder, copies } => {
                for (part, digest) in copies {
                    let saved = self.records.get_mut(&part).and_then(|record| record.saved.as_mut());
                    if let Some(saved) = saved.filter(|saved| saved.label.digest == digest) {
                        saved.holders.retain(|&listed| listed != holder);
                    }
                }
            }
            Command::ReportMissedSaves { saves } => saves.into_iter().for_each(|save| self.note_missed(save)),
            Command::GiveUp { order, saves } => {
                for (part, saved) in saves.into_iter().filter(|save| order.saves.contains(save)) {
                    if let Some(record) =
                        self.records.get_mut(&part).filter(|record| record.saved_version() == saved)
                    {
                        record.given_up = true;
                    }
                }
            }
            Command::KeepGivenUp { part, save } => {
                if let Some(record) = self.records.get_mut(&part).filter(|one| one.salvaged && !one.in_census)
                    && let Some(resumed) = record.saved_version()
                    && save < resumed
                    && resumed < record.lineage.since
                {
                    (record.lineage, record.has_lost) = (record.lineage.without(save, resumed), true);
                }
            }
            Command::PassRollback { part, number } => {
                let generation = self.generation();
                if let Some(record) =
                    self.records.get_mut(&part).filter(|one| one.has_just_resumed(generation))
                {
                    record.rollback = record.rollback.max(number);
                }
            }
            Command::KeepUndone { part } => {
                let generation = self.generation();
                if let Some(record) =
                    self.records.get_mut(&part).filter(|one| one.is_just_rolled_back() && one.serial == 0)
                {
                    let since = Version { generation, epoch: record.epoch, step: 0 };
                    (record.lineage, record.has_lost) =
                        (record.lineage.branch(record.saved_version(), since), true);
                }
            }
            Command::Reclaim { order, found } => {
                effects.extend(
                    found.into_iter().filter_map(|(part, copies)| self.reclaim(&order, part, copies)),
                );
            }
            Command::Discard(order) => {
                for (part, since) in order.branches {
                    let is_meant =
                        |record: &&mut PartRecord| record.lineage.since == since && !record.in_census;
                    if let Some(record) = self.records.get_mut(&part).filter(is_meant) {
                        record.lineage.adopt_all();
                        record.has_lost = false;
                    }
                }
            }
            Command::Seconded { now_s, changes, endorsements } => {
                let is_signed = self.authority.has_enough_signers(&endorsements)
                    || self.authority.chain.signers().are_met_by(&endorsements);
                for change in changes.into_iter().filter(|_| is_signed) {
                    if self.is_true(&change) {
                        self.catalog.apply_seconded(change, now_s, &mut self.records);
                    }
                }
            }
            Command::Snapshots(change) if !self.is_true(&change) => {}
            Command::Snapshots(change) => self.catalog.apply(change, &mut self.records, self.era.epoch_floor),
            Command::Resume { part, epoch, serial, from } => {
                let generation = self.generation();
                if let Some(record) = self
                    .records
                    .get_mut(&part)
                    .filter(|record| (record.epoch, record.serial) == (epoch, serial))
                {
                    effects.extend(Self::resume(record, part, from, generation));
                }
            }
        }
    }
}
