//! Deposed owners that come back before an heir has begun.
//!
//! A partition or a restart can fall between the naming of an heir and its start. The old owner learns on meanwhile, so it is
//! given the part again, and goes on from the weights in its memory (`owner/start.rs`).

use std::collections::BTreeMap;

use hivemesh_ids::{PartId, PeerId};

use super::members::MemberTable;
use super::owners::OwnerPlanner;
use crate::state_machine::{Command, CouncilState, Owner, PartRecord};

/// Each owner is listed with the epoch that it runs. A part is forgotten once any owner has begun.
#[derive(Default)]
pub struct Deposed {
    /// Each part's epoch when this leader took office. It can't know who ran the earlier ones, or why they ended.
    inherited: Option<BTreeMap<PartId, u32>>,
    /// Those that this leader has found dead.
    silent: BTreeMap<PartId, (Owner, u32)>,
    returned: BTreeMap<PartId, (Owner, u32)>,
    /// The owners in the confirmed state, by the part and its last rollback.
    confirmed: BTreeMap<(PartId, u64), (Owner, u32)>,
}

impl Deposed {
    pub fn observe(&mut self, council_state: &CouncilState, members: &MemberTable, owners: &OwnerPlanner) {
        let records = &council_state.records;
        self.inherited.get_or_insert_with(|| records.iter().map(|(&part, one)| (part, one.epoch)).collect());
        self.returned.clear();
        for (&part, record) in records {
            let may_return = !(owners.is_running(part) || record.salvaged || record.needs_search());
            let Some(heir) = record.owner.filter(|_| may_return) else {
                self.forget(part);
                continue;
            };
            if members.is_dead(heir.peer) {
                self.silent.entry(part).or_insert((heir, record.epoch));
            }
            let silent = self.silent.get(&part);
            let inherited = self.inherited.as_ref().and_then(|epochs| epochs.get(&part));
            let claim = |peer| {
                let may_own = !members.distrusted.contains(&peer)
                    && (peer != owners.me || owners.self_grant_quota(council_state) > 0);
                let report = members.live(peer).filter(|report| may_own && !report.is_arithmetic_stopped)?;
                let &(_, epoch) = report.running.iter().find(|(running, _)| *running == part)?;
                let owner = Owner { peer, life: report.life };
                let is_credible =
                    silent == Some(&(owner, epoch)) || (inherited > Some(&epoch) && !report.leaving);
                let is_latest = record.saved_version().is_none_or(|saved| saved.epoch <= epoch);
                (owner != heir && report.has_unsaved && is_credible && is_latest)
                    .then_some((part, (owner, epoch)))
            };
            let holders = record.saved.iter().flat_map(|saved| &saved.holders).copied();
            self.returned
                .extend(silent.map(|(owner, _)| owner.peer).into_iter().chain(holders).find_map(claim));
        }
    }

    pub fn note_confirmed(&mut self, confirmed: &CouncilState) {
        let owned =
            |(&part, one): (&PartId, &PartRecord)| Some(((part, one.rollback), (one.owner?, one.epoch)));
        self.confirmed = confirmed.records.iter().filter_map(owned).collect();
    }

    /// The owner that the `record` has replaced, if the witnesses have yet to confirm that.
    pub fn unconfirmed(&self, part: PartId, record: &PartRecord) -> Option<(Owner, u32)> {
        self.confirmed
            .get(&(part, record.rollback))
            .copied()
            .filter(|&(owner, _)| Some(owner) != record.owner)
    }

    pub fn silent(&self) -> impl Iterator<Item = PeerId> {
        self.silent.values().map(|(owner, _)| owner.peer)
    }

    pub fn returned(&self, part: PartId) -> Option<(Owner, u32)> {
        self.returned.get(&part).copied()
    }

    /// An heir that has yet to report to this leader may have begun.
    pub fn give_back(&self, council_state: &CouncilState, members: &MemberTable, by: PeerId) -> Vec<Command> {
        let assign = |(&part, &(to, _)): (&PartId, &(Owner, u32))| {
            let record = council_state.records.get(&part)?;
            let heir = record.owner?.peer;
            (members.live(heir).is_some() || members.is_dead(heir)).then(|| Command::Assign {
                by,
                to,
                parts: vec![(part, record.epoch)],
            })
        };
        self.returned.iter().filter_map(assign).collect()
    }

    /// An heir waits while a partition `is_healing`, since its predecessor may be behind that too.
    pub fn admit(&mut self, part: PartId, heir: PeerId, is_healing: bool) -> bool {
        let may_return = is_healing && self.silent.get(&part).is_some_and(|(owner, _)| owner.peer != heir);
        let is_admitted = !(may_return || self.returned.contains_key(&part));
        if is_admitted {
            self.forget(part);
        }
        is_admitted
    }

    fn forget(&mut self, part: PartId) {
        self.silent.remove(&part);
        self.inherited.iter_mut().for_each(|epochs| _ = epochs.remove(&part));
    }
}
