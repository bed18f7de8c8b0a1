//! Why a part's last attempt to save came to nothing, and what a person is told of work that stays unsaved.

use std::time::{Duration, Instant};

use hivemesh_ids::PartId;

use super::part::OwnedPart;
use super::{CouncilParts, PartOwner};
use crate::checkpoint::IMPORTED;
use crate::limits::{COPIES_MIN, SAVE_RETRY};

/// Each look at a checkpoint reads all of it, and the bound on its movement grows slowly.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(4);
/// A part whose checkpoints have all been damaged for this long will never be saved here, so it is handed over.
const DAMAGED_MAX: Duration = Duration::from_secs(90);
/// A part is named once its saves have been failing and its work has been unsaved for this long...
const FAILING_NAMED_AFTER: Duration = Duration::from_secs(60);
/// ...or, if it only waits for its turn or for its council, this long. That is twice what saves aim at.
const WAITING_NAMED_AFTER: Duration = Duration::from_secs(180);
/// For so long, `status` tells of a part that was handed over without its last steps.
const DROP_TOLD_FOR: Duration = Duration::from_secs(3600);
/// Longer than a council takes to restart. Until then the work is worth doing, since owners keep it and will soon save it.
const STANDSTILL_AFTER: Duration = Duration::from_secs(600);
const NAMED_MAX: usize = 5;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Hindrance {
    /// It has moved further than holders believe so far. Time cures that.
    HeldBack,
    /// Its checkpoint was damaged in memory, or can't have come from its last save at all.
    Damaged,
    /// It reached too few holders, and one of those asked said no.
    Refused,
    Unreached,
}

/// It belongs to one part, so that the owner's other parts needn't wait for that one.
#[derive(Clone, Copy)]
pub struct Setback {
    pub why: Hindrance,
    /// Since when every attempt has failed for that reason.
    since: Instant,
    pub retry_at: Instant,
    /// How many attempts running a holder has refused.
    pub refusals: u32,
    /// How many attempts running have reached too few holders, of whom none refused.
    pub misses: u32,
}

impl OwnedPart {
    pub fn note_setback(&mut self, why: Hindrance, now: Instant) {
        let (pause, refusals) = match why {
            Hindrance::HeldBack | Hindrance::Damaged => (LOOK_AGAIN_AFTER, 0),
            Hindrance::Refused => (SAVE_RETRY, self.refusals().saturating_add(1)),
            Hindrance::Unreached => (SAVE_RETRY, 0),
        };
        let misses = if why == Hindrance::Unreached { self.misses().saturating_add(1) } else { 0 };
        let since = self.setback.filter(|last| last.why == why).map_or(now, |last| last.since);
        self.setback = Some(Setback { why, since, retry_at: now + pause, refusals, misses });
    }

    pub fn stays_damaged(&self, now: Instant) -> bool {
        self.setback.is_some_and(|last| last.why == Hindrance::Damaged && now >= last.since + DAMAGED_MAX)
    }

    pub fn hindrance(&self) -> Option<Hindrance> {
        self.setback.map(|setback| setback.why)
    }

    pub fn refusals(&self) -> u32 {
        self.setback.map_or(0, |setback| setback.refusals)
    }

    pub fn misses(&self) -> u32 {
        self.setback.map_or(0, |setback| setback.misses)
    }
}

impl PartOwner {
    /// Whether every council that this node would hear from has long been unable to record a save, or a run that has
    /// saved has long had too few disks.
    pub fn is_at_standstill(&self) -> bool {
        let is_overdue = |owned: &OwnedPart| {
            owned.saved.as_ref().is_some_and(|saved| saved.checkpoint.label.version != IMPORTED)
                && owned.unsaved_since.is_some_and(|since| self.world().since(since) >= STANDSTILL_AFTER)
        };
        let lacks_disks = self.memberships.iter().all(|one| one.partners().len() < COPIES_MIN - 1)
            && self.councils.iter().any(|council| council.lock().parts.values().any(is_overdue));
        lacks_disks
            || self.memberships.iter().all(|one| one.idle_for() >= STANDSTILL_AFTER && !one.is_turned_away())
    }

    /// Why the council's parts can't be saved, in words for a person.
    pub fn save_trouble(&self, council: u16) -> Option<String> {
        let missing = (COPIES_MIN - 1).saturating_sub(self.membership(council).partners().len());
        let is_sure = self.membership(council).is_working() && !self.membership(council).awaits_partners();
        let CouncilParts { parts, .. } = &*self.council(council);
        if parts.is_empty() {
            None
        } else if missing > 0 && is_sure {
            Some(format!(
                "nothing can be saved until three nodes with room on their disks have joined: {missing} more must come"
            ))
        } else {
            let has_failed = |owned: &OwnedPart| {
                matches!(owned.hindrance(), Some(Hindrance::Refused | Hindrance::Unreached))
            };
            let has_any_failed = parts.values().any(has_failed);
            has_any_failed.then(|| "the last save did not reach three nodes; it is being tried again".into())
        }
    }

    /// The parts that are long unsaved, short of copies, or gone without their last steps, in words for a person.
    pub fn part_troubles(&self) -> Vec<String> {
        let (world, mut unsaved, mut short, mut dropped) = (self.world(), Vec::new(), Vec::new(), Vec::new());
        let (obeyed, mut unordered) = (self.context.orders.lock().rollback_number(), Vec::new());
        for council in &self.councils {
            let CouncilParts { parts, given_back_unsaved, .. } = &*council.lock();
            for (&part, owned) in parts {
                unordered.extend((owned.rollback > obeyed && !owned.has_loaded()).then_some(part));
                let limit = if owned.setback.is_some() { FAILING_NAMED_AFTER } else { WAITING_NAMED_AFTER };
                let age = owned.unsaved_since.map(|since| world.since(since)).filter(|&age| age >= limit);
                unsaved.extend(age.map(|age| (part, age, owned.hindrance())));
                short.extend(
                    owned
                        .short_since
                        .filter(|&since| world.since(since) >= FAILING_NAMED_AFTER)
                        .map(|_| part),
                );
            }
            let recent = given_back_unsaved.iter().filter(|&(_, &when)| world.since(when) < DROP_TOLD_FOR);
            dropped.extend(recent.map(|(&part, _)| part));
        }
        unsaved.sort_by_key(|&(_, age, _)| std::cmp::Reverse(age));
        let reasons = [
            (
                Some(Hindrance::HeldBack),
                "it has moved further than other nodes will yet believe, and is saved once they do; keep this node running",
            ),
            (
                Some(Hindrance::Damaged),
                "it is damaged in this machine's memory; test the memory, and restart the node",
            ),
            (Some(Hindrance::Refused), "other nodes refuse it, as they do when their disks are full"),
            (
                Some(Hindrance::Unreached),
                "it does not reach three nodes; too few members are running, or this machine's connection is poor",
            ),
            (
                None,
                "too few nodes have room for copies, its council is slow to answer, or this node's upload can't save so many parts any sooner",
            ),
        ];
        let of_reason = |(why, reason): (Option<Hindrance>, &str)| {
            let theirs = Vec::from_iter(unsaved.iter().filter(|one| one.2 == why));
            let (age_s, names) =
                (theirs.first()?.1.as_secs(), self.names(theirs.iter().map(|one| one.0).collect())?);
            Some(format!("work on {names} has been unsaved for up to {age_s} s: {reason}"))
        };
        let short = self.names(short).map(|names| {
            format!("the last save of {names} has had fewer than three copies for over a minute; keep this node running while it makes more")
        });
        let dropped = self.names(dropped).map(|names| {
            format!("{names} could not be saved for a handover, so the steps since the last save were lost")
        });
        let unordered = self.names(unordered).map(|names| {
            format!(
                "{names} can't start until this node has the organiser's order to roll back; if that lasts for minutes, \
                 the order is lost, and the organiser must give `hivemesh order rollback` again"
            )
        });
        reasons.into_iter().filter_map(of_reason).chain(short).chain(dropped).chain(unordered).collect()
    }

    /// The part goes on from its last save, as it would after a crash.
    pub(super) fn note_given_back_unsaved(&self, part: PartId) {
        tracing::warn!(part = part.0, "a part could not be saved, and is given back without its last steps");
        let council = self.context.layout.council_of(part);
        self.council(council).given_back_unsaved.insert(part, self.world().now());
    }

    fn names(&self, parts: Vec<PartId>) -> Option<String> {
        let named =
            Vec::from_iter(parts.iter().take(NAMED_MAX).map(|&part| self.context.host.name(part))).join(", ");
        match parts.len() {
            0 => None,
            1 => Some(format!("part {named}")),
            count if count <= NAMED_MAX => Some(format!("parts {named}")),
            count => Some(format!("parts {named} and {} more", count - NAMED_MAX)),
        }
    }
}
