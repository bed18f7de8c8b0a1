//! Going on when the council's state doesn't know where a part's learning is.
//!
//! One member may lie, so a checkpoint is believed only on the word of two: each either holds it, or has signed the voucher
//! that lies beside a copy. Every copy of a save has such a voucher, so one surviving holder is still enough.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use hivemesh_ids::{PartId, PeerId};

use crate::checkpoint::{Copies, Digest, IMPORTED, Label};
use crate::limits::COPIES_OF_SHARD;
use crate::receipt::Voucher;
use crate::snapshots::Rollback;
use crate::state_machine::{Command, CouncilState, PartRecord};
use crate::wire::{DiskInventory, FirstCouncil};

/// What the members say that they have.
#[derive(Default)]
pub struct SearchResults {
    parts: BTreeMap<PartId, BTreeMap<Label, CopyEvidence>>,
    vouchers: Vec<Voucher>,
    first_council: BTreeMap<PeerId, FirstCouncil>,
}

/// Who says what of one checkpoint.
#[derive(Default)]
struct CopyEvidence {
    holders: BTreeSet<PeerId>,
    /// Those who hold it as a part of a snapshot.
    snapshot_holders: BTreeSet<PeerId>,
    /// The place of a voucher that its first holder showed, and that another key has signed.
    voucher: Option<usize>,
}

impl SearchResults {
    /// Only for a member that has answered. A chain in its answer must have been verified.
    pub fn add(&mut self, member: PeerId, inventory: DiskInventory) {
        let DiskInventory { held, vouchers, in_snapshots, first_council } = inventory;
        self.first_council.insert(member, first_council);
        let mut vouched = BTreeMap::<Digest, usize>::new();
        for voucher in vouchers.into_iter().filter(|voucher| voucher.receipt.holder != member) {
            vouched.extend(voucher.receipt.entries.iter().map(|one| (one.digest, self.vouchers.len())));
            self.vouchers.push(voucher);
        }
        for (part, label) in held {
            let evidence = self.evidence(part, label);
            evidence.holders.insert(member);
            evidence.voucher = evidence.voucher.or(vouched.get(&label.hash(part)).copied());
        }
        for (part, label) in in_snapshots {
            self.evidence(part, label).snapshot_holders.insert(member);
        }
    }

    fn evidence(&mut self, part: PartId, label: Label) -> &mut CopyEvidence {
        self.parts.entry(part).or_default().entry(label).or_default()
    }

    /// The parts that a census has found never to have been saved, if any. It must be applied before any part resumes.
    pub fn findings(&self, council_state: &CouncilState, leader: PeerId) -> Option<Command> {
        let is_complete = council_state.generation() == 1 && self.has_heard_the_first_members(leader);
        let in_census = council_state.records.iter().filter(|(_, one)| one.in_census).map(|(&part, _)| part);
        let never_saved: Vec<_> =
            in_census.filter(|part| is_complete && !self.parts.contains_key(part)).collect();
        (!never_saved.is_empty()).then_some(Command::CensusFindings { had_lost: Vec::new(), never_saved })
    }

    /// Whether the founder was lost as the only voter, and every member that it had named has said what it holds. A save
    /// takes two of them, so a part of which they know nothing was never saved. A liar can only make this false.
    fn has_heard_the_first_members(&self, leader: PeerId) -> bool {
        let has_answered =
            |peer: &PeerId| self.first_council.get(peer).is_some_and(|told| *told != FirstCouncil::Unknown);
        let is_met = |told: &FirstCouncil| match told {
            FirstCouncil::Unknown => true,
            FirstCouncil::FounderAlone(others) => others.iter().all(has_answered),
            FirstCouncil::Other | FirstCouncil::ImportedBy(_) | FirstCouncil::ImportedByMe(_) => false,
        };
        has_answered(&leader) && self.first_council.values().all(is_met)
    }

    /// Whether this member has shown that it founded the run on an import, or two say so.
    fn has_imported(&self, member: PeerId) -> bool {
        matches!(self.first_council.get(&member), Some(FirstCouncil::ImportedByMe(_)))
            || self.first_council.values().filter(|&told| *told == FirstCouncil::ImportedBy(member)).count()
                >= 2
    }

    /// Whether the part could be rolled back now. Until the council has the snapshot's manifest, any snapshot's copy may be the one.
    pub fn can_roll_back(&self, part: PartId, rollback: Rollback, council_state: &CouncilState) -> bool {
        let council = council_state.authority.chain.scope.council;
        let manifest = council_state.catalog.find(rollback.snapshot, rollback.hash_for(council));
        let is_its_copy = |(label, evidence): (&Label, &CopyEvidence)| {
            !evidence.snapshot_holders.is_empty()
                && manifest
                    .map_or(label.rollback < rollback.number, |one| one.labels.get(&part) == Some(label))
        };
        manifest.is_some_and(|manifest| manifest.is_unsaved(part))
            || self.parts.get(&part).into_iter().flatten().any(is_its_copy)
    }

    /// How a part should go on, or `None` if it is to wait. `record` is from before the search began, and
    /// `ordered` is the number of the organiser's last rollback.
    pub fn resume(
        &self,
        (part, record): &(PartId, PartRecord),
        council_state: &CouncilState,
        ordered: u64,
        is_from_a_member: impl Fn(&Voucher) -> bool,
    ) -> Option<Command> {
        let (part, generation) = (*part, council_state.generation());
        let is_believed = |label: &Label, evidence: &CopyEvidence| {
            let CopyEvidence { holders, snapshot_holders, voucher } = evidence;
            // An import has no voucher, but the organiser chose the nodes on which to found the run and to recover it.
            let founder = council_state.authority.chain.founder();
            let is_chosen = |&holder: &PeerId| Some(holder) == founder || self.has_imported(holder);
            holders.union(snapshot_holders).count() >= 2
                || (label.version == IMPORTED && holders.iter().any(is_chosen))
                || council_state.catalog.entries().any(|manifest| manifest.labels.get(&part) == Some(label))
                || voucher.is_some_and(|place| is_from_a_member(&self.vouchers[place]))
        };
        let mut newest_first: Vec<_> = self.parts.get(&part).into_iter().flatten().collect();
        newest_first.retain(|(label, _)| {
            (label.version.generation, label.version.epoch) <= (generation, record.epoch)
                && (label.rollback <= ordered || !record.given_up)
                && (record.given_up
                    || !record.is_just_rolled_back()
                    || record.saved_digest() == Some(label.digest))
        });
        newest_first.sort_by_key(|(label, evidence)| {
            Reverse((label.version, label.rollback, evidence.holders.len()))
        });

        // A snapshot is better than the initial weights, but a census must never take one for the last save, nor a
        // copy that one shows to be out of date.
        let is_census = record.in_census && !record.given_up;
        newest_first.retain(|(label, evidence)| is_believed(label, evidence));
        let newest = newest_first.first().map(|(label, _)| label.version);
        let from = newest_first.into_iter().find_map(|(&label, evidence)| {
            let mut holders: Vec<PeerId> = evidence.holders.iter().copied().collect();
            holders.extend(evidence.snapshot_holders.difference(&evidence.holders).filter(|_| !is_census));
            holders.truncate(COPIES_OF_SHARD);
            (!holders.is_empty() && Some(label.version) == newest).then_some(Copies { label, holders })
        });
        // Either the order is on its way to this leader, or the label is false and the part waits to be given up.
        if from.as_ref().is_some_and(|copies| copies.label.rollback > ordered) {
            return None;
        }
        let resumed = from.as_ref().map(|copies| copies.label.version);
        record.may_resume(resumed, generation).then_some(Command::Resume {
            part,
            epoch: record.epoch,
            serial: record.serial,
            from,
        })
    }
}
