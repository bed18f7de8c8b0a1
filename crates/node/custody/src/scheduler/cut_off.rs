//! Silent owners that keep their parts, because they may only be cut off.
//!
//! To depose an owner that still runs throws away its unsaved steps. That is worth it only if an heir can take over, which
//! needs a majority of the witnesses and a holder of the last save. While either is missing the owner is awaited. It is also
//! awaited for a while afterwards, since the members behind a partition come back one by one.
//!
//! They may go one by one too. So only those count that have answered a roll call, in the last second of the owner's time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hivemesh_ids::{PartId, PeerId};

use super::members::MemberTable;
use crate::limits::{MEMBER_AWAITED, MEMBER_DEAD, MEMBER_DOUBTED, MEMBER_LATE, TICK};
use crate::state_machine::CouncilState;

/// How often those are polled whose answers decide whether an owner is deposed.
const ASKED_EVERY: Duration = Duration::from_secs(1);
/// A report answers the roll call if it comes when the owner has been silent for this long. Each member then sends one before
/// the owner's time is up, whatever its round trip.
const ROLL_CALL_FROM: Duration = MEMBER_DEAD.saturating_sub(ASKED_EVERY);

#[derive(Default)]
pub struct CutOff {
    witnesses: Grace,
    /// Of the parts whose owners are late.
    holders: BTreeMap<PartId, Grace>,
    awaited: BTreeSet<PartId>,
}

/// It grows while something is missing, and runs down at the same rate afterwards. So a brief lack delays a failover briefly.
#[derive(Clone, Copy, Default)]
struct Grace {
    is_missing: bool,
    left: Duration,
}

impl Grace {
    fn after_tick(self, is_missing: bool) -> Self {
        let left = if is_missing { self.left + TICK } else { self.left.saturating_sub(TICK) };
        Self { is_missing, left: left.min(MEMBER_AWAITED) }
    }
}

impl CutOff {
    pub fn lacks_witnesses(&self) -> bool {
        self.witnesses.is_missing
    }

    /// Whether the witnesses are missing, or have only just come back.
    pub fn is_healing(&self) -> bool {
        !self.witnesses.left.is_zero()
    }

    /// The parts that are not to be given to heirs yet.
    pub fn awaited(&self) -> &BTreeSet<PartId> {
        &self.awaited
    }

    /// Call it once a tick. The `deposed` owners may come back with the witnesses.
    pub fn observe(
        &mut self,
        council_state: &CouncilState,
        members: &mut MemberTable,
        deposed: impl Iterator<Item = PeerId>,
    ) {
        let is_prompt = |peer| members.silence(peer) < MEMBER_LATE;
        let electorate = council_state.witnesses.electorate();
        self.witnesses = self.witnesses.after_tick(electorate.lack_to_confirm(is_prompt) > 0);

        let (before, mut asked) = (std::mem::take(&mut self.holders), BTreeSet::<PeerId>::new());
        self.awaited.clear();
        for (&part, record) in &council_state.records {
            let Some(owner) = record.owner.map(|owner| owner.peer).filter(|&peer| !is_prompt(peer)) else {
                continue;
            };
            let holders = record.saved.as_ref().map_or_else(Grace::default, |saved| {
                let mut heard = members.with_spares(part, saved).holders;
                heard.retain(|&holder| is_prompt(holder));
                // Holders that have restarted were switched off, and their return says nothing of the owner's.
                let has_restarted = |&holder: &PeerId| members.running_for(holder) < members.silence(owner);
                let before =
                    before.get(&part).filter(|_| heard.is_empty() || !heard.iter().all(has_restarted));
                before.copied().unwrap_or_default().after_tick(heard.is_empty())
            });
            self.holders.insert(part, holders);
            if !(holders.left + self.witnesses.left).is_zero() {
                self.awaited.insert(part);
                asked.extend((!holders.is_missing && !self.witnesses.is_missing).then_some(owner));
            } else if members.silence(owner) >= MEMBER_DOUBTED
                && members.all.get(&owner).is_some_and(|member| member.report.is_some())
            {
                let has_answered = |peer| members.silence(peer) + ROLL_CALL_FROM <= members.silence(owner);
                let holders = record.saved.as_ref().map(|saved| members.with_spares(part, saved).holders);
                if electorate.lack_to_confirm(has_answered) > 0
                    || holders.as_ref().is_some_and(|all| !all.iter().copied().any(has_answered))
                {
                    self.awaited.insert(part);
                    asked.extend(electorate.members().into_iter().chain(holders.into_iter().flatten()));
                }
            }
        }
        asked.extend(deposed.filter(|_| self.is_healing() && !self.lacks_witnesses()));
        // An owner that has long been silent is no longer polled, and might not enrol again within its grace.
        let now = members.now;
        for (_, member) in members.all.iter_mut().filter(|(peer, _)| asked.contains(peer)) {
            member.polled.take_if(|polled| now - *polled >= ASKED_EVERY);
        }
    }
}
