//! Going on when the council's state doesn't know where a part's learning is.
//!
//! One member may lie, so a checkpoint is believed only on the word of two: each either holds it, remembers it as
//! saved, or has signed the voucher that lies beside a copy. Every copy of a save has such a voucher, so one surviving
//! holder is still enough.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use hivemesh_ids::{PartId, PeerId};

use crate::checkpoint::{Digest, Label};
use crate::import::IMPORTED;
use crate::limits::COPIES_OF_SHARD;
use crate::receipt::Voucher;
use crate::state_machine::{Command, Copies, CouncilState, PartRecord};
use crate::wire::DiskInventory;

/// What the members say that they have.
#[derive(Default)]
pub struct SearchResults {
    parts: BTreeMap<PartId, BTreeMap<Label, CopyEvidence>>,
    vouchers: Vec<Voucher>,
}

/// Who says what of one checkpoint.
#[derive(Default)]
struct CopyEvidence {
    holders: BTreeSet<PeerId>,
    /// Those who hold it as a part of a snapshot.
    snapshot_holders: BTreeSet<PeerId>,
    /// The voters of an earlier generation that remember it as saved, each with the holders that it remembers.
    remembered_by: BTreeMap<PeerId, Vec<PeerId>>,
    /// The place of a voucher that its first holder showed, and that another key has signed.
    voucher: Option<usize>,
}

impl SearchResults {
    pub fn add(
        &mut self,
        member: PeerId,
        DiskInventory { held, vouchers, in_snapshots, remembered }: DiskInventory,
    ) {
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
        for (part, Copies { label, mut holders }) in remembered {
            holders.truncate(COPIES_OF_SHARD);
            self.evidence(part, label).remembered_by.insert(member, holders);
        }
    }

    fn evidence(&mut self, part: PartId, label: Label) -> &mut CopyEvidence {
        self.parts.entry(part).or_default().entry(label).or_default()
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
            let CopyEvidence { holders, snapshot_holders, remembered_by, voucher } = evidence;
            let members: BTreeSet<_> =
                holders.iter().chain(snapshot_holders).chain(remembered_by.keys()).collect();
            // An import has no voucher, but the organiser chose the node on which to recover the council.
            let founder = council_state.authority.chain.founder();
            members.len() >= 2
                || (label.version == IMPORTED && founder.is_some_and(|founder| holders.contains(&founder)))
                || council_state
                    .catalog
                    .snapshots
                    .values()
                    .any(|manifest| manifest.labels.get(&part) == Some(label))
                || voucher.is_some_and(|place| is_from_a_member(&self.vouchers[place]))
        };
        let mut newest_first: Vec<_> = self.parts.get(&part).into_iter().flatten().collect();
        newest_first.retain(|(label, _)| {
            (label.version.generation, label.version.epoch) <= (generation, record.epoch)
                && (label.rollback <= ordered || !record.given_up)
                && (record.given_up || !record.rewound || record.saved_digest() == Some(label.digest))
        });
        newest_first.sort_by_key(|(label, evidence)| Reverse((label.version, evidence.holders.len())));

        // A snapshot is better than the initial weights, but a census must never take one for the last save.
        let is_census = record.in_census && !record.given_up;
        let from = newest_first.into_iter().find_map(|(&label, evidence)| {
            let mut holders: Vec<PeerId> = evidence.holders.iter().copied().collect();
            holders.extend(evidence.snapshot_holders.difference(&evidence.holders).filter(|_| !is_census));
            // A save that is remembered but not found is waited for, like any whose holders are away. So is a part of
            // which nothing is known, since a voter that remembers no save may only be out of date.
            let remembered = evidence.remembered_by.values().next().filter(|_| is_census);
            if holders.is_empty() && remembered.is_none() {
                return None;
            }
            if !is_believed(&label, evidence) {
                // With no holder listed, nobody fetches it, and the search goes on until a second member bears it out.
                return remembered.map(|_| Copies { label, holders: Vec::new() });
            }
            holders
                .extend(remembered.into_iter().flatten().filter(|holder| !evidence.holders.contains(holder)));
            holders.truncate(COPIES_OF_SHARD);
            Some(Copies { label, holders })
        });
        // Either the order is on its way to this leader, or the label is false and the part waits to be given up.
        if from.as_ref().is_some_and(|copies| copies.label.rollback > ordered) {
            return None;
        }
        record
            .may_resume(from.as_ref().map(|copies| copies.label.version), generation)
            .then_some(Command::Resume { part, epoch: record.epoch, serial: record.serial, from })
    }
}
