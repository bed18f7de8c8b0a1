//! Finds parts that are no longer saved while the others are, or never can be. Their owner reports like any other.
//!
//! Only an owner knows whether it has work to save. But while anybody trains, every part gets new versions, so time is
//! counted only while most parts of the same kind are being saved. Callers may only be unable to reach the owner, so
//! nobody is accused.
//!
//! An honest owner whose work can't be saved yet looks just like one that withholds it. So a part is taken by force only
//! after a lie. An owner that says it has nothing to save is asked to hand over, and one that says it has is left alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hivemesh_ids::{PartId, PeerId, Version};

use super::members::MemberTable;
use crate::config::Layout;
use crate::limits::STEP_BELIEVED_MAX;
use crate::state_machine::CouncilState;

/// A round, in which most parts of a kind are saved, counts for no more than this. So a pause counts for little.
const ROUND_COUNTED_MAX: Duration = Duration::from_secs(30);
/// An owner of a few experts may well have no callers for a while, so this is long.
const UNSAVED_MAX: Duration = Duration::from_secs(3600);
/// For this long, an owner that has stopped saving gets only parts that nobody else has room for.
const AVOIDED_FOR: Duration = Duration::from_secs(6 * 3600);
/// At most one in this many members is avoided, so that the rest are not overloaded.
const AVOIDED_ONE_IN: usize = 4;

#[derive(Default)]
pub struct Stagnation {
    /// For experts, and for shards.
    clocks: [Clock; 2],
    running: BTreeMap<PartId, LastSave>,
    /// Since when.
    avoided: BTreeMap<PeerId, Duration>,
    stagnant: BTreeSet<PartId>,
}

#[derive(Default)]
struct Clock {
    counted: Duration,
    round_began: Duration,
}

struct LastSave {
    owner: PeerId,
    version: Option<Version>,
    /// When this leader saw it made, if it did.
    made: Option<Duration>,
    /// What its kind's clock had counted then, or when the owner was first seen to run it.
    counted: Duration,
}

impl Stagnation {
    /// Whether the part is to be taken from its owner without its help.
    pub fn has(&self, part: PartId) -> bool {
        self.stagnant.contains(&part)
    }

    pub fn avoids(&self, peer: PeerId) -> bool {
        self.avoided.contains_key(&peer)
    }

    pub fn observe(
        &mut self,
        layout: Layout,
        council_state: &CouncilState,
        members: &MemberTable,
        is_running: impl Fn(PartId) -> bool,
    ) {
        let (now, kind) = (members.now, |part| usize::from(layout.is_shard(part)));
        for (&part, record) in &council_state.records {
            let Some(owner) = record.owner.map(|owner| owner.peer).filter(|_| is_running(part)) else {
                self.running.remove(&part);
                continue;
            };
            let (version, counted) = (record.saved_version(), self.clocks[kind(part)].counted);
            let last = self.running.get(&part).filter(|last| last.owner == owner);
            if last.is_none_or(|last| last.version != version) {
                self.running.insert(part, LastSave { owner, version, made: last.map(|_| now), counted });
            }
        }
        for (number, clock) in self.clocks.iter_mut().enumerate() {
            let parts = self.running.iter().filter(|&(&part, _)| kind(part) == number);
            clock.advance(&Vec::from_iter(parts.map(|(_, last)| last)), now);
        }

        self.avoided.retain(|_, since| now < *since + AVOIDED_FOR);
        self.stagnant.clear();
        for (&part, &LastSave { owner, version, counted, .. }) in &self.running {
            // No save can follow the last step. An heir of such a save is in a later epoch, and counts afresh.
            let epoch = (council_state.generation(), council_state.records[&part].epoch);
            let is_false = version.is_some_and(|saved| {
                (saved.generation, saved.epoch) == epoch && saved.step > 2 * STEP_BELIEVED_MAX
            });
            let is_idle = self.clocks[kind(part)].counted - counted >= UNSAVED_MAX
                && members.live(owner).is_some_and(|report| !report.has_unsaved);
            if !is_false && !is_idle {
                continue;
            }
            self.stagnant.extend(is_false.then_some(part));
            let saves_others = self.running.values().any(|other| {
                other.owner == owner && other.made.is_some_and(|made| now < made + UNSAVED_MAX / 2)
            });
            let may_avoid = self.avoided.len() < members.available().count().div_ceil(AVOIDED_ONE_IN);
            if (is_false || !saves_others) && may_avoid {
                self.avoided.entry(owner).or_insert(now);
            }
        }
    }
}

impl Clock {
    /// A round takes two owners, so that no one member can make time pass for the others.
    fn advance(&mut self, parts: &[&LastSave], now: Duration) {
        let saved = Vec::from_iter(parts.iter().filter(|last| last.made > Some(self.round_began)));
        if 2 * saved.len() > parts.len() && saved.iter().any(|last| last.owner != saved[0].owner) {
            self.counted += (now - self.round_began).min(ROUND_COUNTED_MAX);
            self.round_began = now;
        }
    }
}
