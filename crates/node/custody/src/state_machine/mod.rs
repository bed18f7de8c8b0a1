//! A council's replicated state machine: each part's owner and epoch, and its last save with the holders.
//!
//! Every command names the epoch that it was meant for, so one that is late or repeated does nothing. A leader may
//! lie, so these rules hold whatever it proposes. `signed.rs` says whose signature each command needs.

mod authority;
mod era;
mod lineage;
mod retired;
mod signed;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_trust::{Chain, Endorsement, SignersCertificate};
use serde::{Deserialize, Serialize};

pub use authority::Authority;
pub use era::{Era, RestartPoint, offered_from};
pub use lineage::Lineage;
#[cfg(test)]
pub use retired::StoredState;
pub use signed::SignedCommand;

use crate::checkpoint::{Digest, Label};
use crate::consensus::{PersistentState, StateMachine};
use crate::limits::{COPIES_MIN, HOLDERS_MAX};
use crate::snapshots::{Catalog, Change};
use crate::wire::{Discard, GiveUp, SaveStatus};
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

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartRecord {
    pub epoch: u32,
    pub owner: Option<Owner>,
    /// The owner was assigned while one voter could sign alone, so its ownership certificate may have only one
    /// signature.
    pub named_by_sole: bool,
    /// The number of the last save that was accepted in this epoch.
    pub serial: u32,
    pub saved: Option<Copies>,
    /// The save before `saved`. A reader may just have been told of it, and be asking another replica to confirm it.
    pub previous: Option<Digest>,
    /// `saved` is only what the part goes on from, and is to be saved again: the best that a search found, which
    /// may never have been committed, or what a rollback restores.
    pub salvaged: bool,
    /// The part has gone back past a save, and has not been saved since. Readers wait for that, or they
    /// would see its version fall. Such a part is `salvaged` too, even if it begins from its initial weights.
    pub rewound: bool,
    /// The part has gone on without a save. Every member warns of that until the organiser discards the save.
    pub has_lost: bool,
    /// The council has yet to learn what was saved: the organiser has given up its log, and it searches the members' disks.
    pub in_census: bool,
    /// Only [retired] commands use it.
    pub inherited: [Option<Version>; 2],
    pub lineage: Lineage,
    /// The organiser has ordered the part to go on without waiting for `saved`, or for the census to find anything.
    pub given_up: bool,
    /// The number of the last rollback that the part has been through, or zero.
    pub rollback: u64,
}

/// One life of a peer, from the start of its process to the end. A restarted peer is a new owner, so no epoch is ever
/// begun twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Owner {
    pub peer: PeerId,
    pub life: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copies {
    pub label: Label,
    /// The peers that synced it and have not reported it lost. They may be away.
    pub holders: Vec<PeerId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Ends the given epoch of each part, and begins the next with `to` as its owner.
    Assign {
        /// The leader.
        by: PeerId,
        to: Owner,
        parts: Vec<(PartId, u32)>,
    },
    Save {
        by: Owner,
        batch: SaveBatch,
    },
    /// A holder reports that it no longer has these copies.
    ReportLostCopies {
        holder: PeerId,
        copies: Vec<(PartId, Digest)>,
    },
    /// It is [retired].
    ReportMissedSaves {
        saves: Vec<(PartId, Version)>,
    },
    /// The organiser's order to stop waiting for these saves. It applies only to parts that are still at them.
    GiveUp {
        order: GiveUp,
        saves: Vec<(PartId, Option<Version>)>,
    },
    /// The organiser's order to drop all older copies. It applies only to parts that have not branched again since.
    Discard(Discard),
    /// Ends a census, or the search for a save that is lost or given up. The part goes on from `from`, or from its
    /// initial weights.
    Resume {
        part: PartId,
        epoch: u32,
        serial: u32,
        from: Option<Copies>,
    },
    Snapshots(Change),
    /// Ends the named epoch of each part, and leaves it without an owner.
    Unassign {
        parts: Vec<(PartId, u32)>,
    },
    Certify(SignersCertificate),
    /// The same, but it never replaces the chain's last certificate.
    CertifyAppended(SignersCertificate),
    /// Changes of the catalog that two replicas have found right at this date.
    Seconded {
        now_s: u64,
        changes: Vec<Change>,
        endorsements: Vec<Endorsement>,
    },
    /// It is [retired].
    Doubt {
        epoch: u32,
    },
    /// It is [retired].
    Reviewed {
        part: PartId,
        epoch: u32,
        later: Option<Box<retired::LaterSave>>,
    },
    /// For parts in a census: the last generation never saved these. Only earlier releases say which parts `had_lost` a save.
    CensusFindings {
        had_lost: Vec<PartId>,
        never_saved: Vec<PartId>,
    },
    /// The part has just gone on from a later checkpoint than this save, which was given up. Nobody confirmed that one, so
    /// the save is reported and its copies are kept, as after any give-up.
    KeepGivenUp {
        part: PartId,
        save: Version,
    },
    /// One step of a change of witnesses: see [`WitnessList::change`].
    ChangeWitnesses {
        revision: u64,
        to: Vec<PeerId>,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaveBatch {
    /// The parts of a batch mostly share their holders.
    pub holders: Vec<PeerId>,
    pub saves: Vec<Save>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Save {
    pub part: PartId,
    pub serial: u32,
    pub label: Label,
    /// Indexes into the batch's `holders`.
    pub held_by: Vec<u16>,
    /// Needed with an epoch's first save, if the part had been saved before.
    pub origin: Option<Origin>,
}

/// Shows that an heir began from the recorded save, and that two replicas confirmed its ownership.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub from: Digest,
    /// The signatures of its ownership certificate.
    pub endorsements: Vec<Endorsement>,
}

/// What applying a command has done. The state machine does no I/O, so its replica logs and records these, in
/// `Replica::report`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    Saved(PartId, Copies),
    Lost {
        part: PartId,
        lost: Version,
        resumed: Option<Version>,
    },
    /// The part has no owner in the epoch that begins with this version.
    Vacated(PartId, Version),
    /// An owner or a certificate was recorded. Followers are about to be asked for their signatures, so the leader
    /// tells them the commit index at once.
    SignaturesDue,
}

impl Command {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Assign { .. } => "grant",
            Self::Save { .. } => "save",
            Self::ReportLostCopies { .. } => "report of a lost copy",
            _ => "command",
        }
    }
}

impl PartRecord {
    pub fn saved_digest(&self) -> Option<Digest> {
        Some(self.saved.as_ref()?.label.digest)
    }

    /// Whether only a search of the members can say what the part goes on from.
    pub fn needs_search(&self) -> bool {
        let is_lost = self.saved.as_ref().is_some_and(|saved| saved.holders.is_empty());
        self.in_census || self.given_up || is_lost
    }

    pub fn saved_version(&self) -> Option<Version> {
        Some(self.saved.as_ref()?.label.version)
    }

    /// Whether `saved` is what a rollback restored. A part that is rewound for a loss may have to go further back.
    pub fn is_just_rolled_back(&self) -> bool {
        self.rewound && self.saved.as_ref().is_none_or(|saved| saved.label.rollback < self.rollback)
    }

    /// Whether the part may go on from the version `from`.
    ///
    /// Going back past the last save takes the organiser's order, or a report from every holder that its copy is
    /// lost. The holders' reports are not enough for a save that a census found, which may not have been the last.
    /// Nor are they for an import, before which there were only random weights.
    ///
    /// A part that has just been rolled back goes on from nothing else without the order. Its holders are only those whom a
    /// leader named, and the newer copies are the ones that were thrown away.
    pub fn may_resume(&self, from: Option<Version>, generation: u32) -> bool {
        if self.is_just_rolled_back() {
            return self.given_up || (from.is_some() && from == self.saved_version());
        }
        let is_lost =
            |saved: &Copies| saved.holders.is_empty() && saved.label.version.generation == generation;
        self.given_up
            || (self.saved.as_ref().is_some_and(is_lost) && !self.is_imported())
            || (from.is_some() && from >= self.saved_version())
    }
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
        known.map(move |(&part, record)| SaveStatus {
            part,
            current: (self.generation(), record.epoch),
            owner: record.owner.map(|owner| owner.peer),
            saved: record.saved.as_ref().map(|saved| saved.label),
            serial: record.serial,
            lineage: record.lineage.clone(),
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
        // Weights from before a rollback are still to be rolled back, unless they are the ones that it restored.
        let is_other =
            |copies: &&Copies| !record.rewound || record.saved_digest() != Some(copies.label.digest);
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
