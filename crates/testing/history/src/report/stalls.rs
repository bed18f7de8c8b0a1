//! Saving must go on amid faults. Finds work that stayed unsaved although its owner and its council were well.
//!
//! None of the five promises sets a time for a save, so this is kept apart from them.

use std::fmt;

use hivemesh_ids::{Councils, PartId};
use serde::Serialize;

use super::data::{OwnData, PartData, RunData, VoterSets};
use super::spread::rounded;
use crate::contract::{COPIES_MIN, restart_quorum};
use crate::{FaultEvent, Setup};

/// The longest that an owner means to leave work unsaved (`docs/internals/custody.md`).
const UNSAVED_S_MAX: f64 = 85.0;
/// A voter that has restarted counts again if its council was still saving this long afterwards.
const CATCHING_UP_S: f64 = 30.0;
/// A long wait for a save is searched in steps of this.
const SEARCH_STEP_S: f64 = 5.0;

#[derive(Clone, Debug, Serialize)]
pub struct Stall {
    pub part: String,
    pub owner: String,
    /// The oldest step that was unsaved.
    pub version: String,
    /// When the 85 s began.
    pub t: f64,
}

/// The first stall of each part, in order of time.
pub fn stalls(setup: &Setup, data: &RunData) -> Vec<Stall> {
    let Some(count) = data.voters.keys().last().map(|&last| last + 1) else {
        return Vec::new();
    };
    let councils = Councils { count, group_size: setup.spec.groups().map_or(1, |groups| groups.size as u32) };
    let mut stalls = Vec::new();
    for (&number, voters) in &data.voters {
        let parts = || (0..).zip(&data.parts).filter(|&(id, _)| councils.of(PartId(id)) == number);
        let mut saves_t: Vec<_> = parts().flat_map(|(_, part)| &part.saves).map(|save| save.t).collect();
        saves_t.sort_by(f64::total_cmp);
        let witnesses = data.witnesses.get(&number).map_or(&[][..], Vec::as_slice);
        let council = Council { data, voters, witnesses, saves_t };
        let stall = |(id, part)| council.first_stall(&setup.spec.part_name(PartId(id)), part);
        stalls.extend(parts().filter_map(stall));
    }
    stalls.sort_by(|a, b| a.t.total_cmp(&b.t));
    stalls
}

struct Council<'a> {
    data: &'a RunData,
    voters: &'a [(f64, VoterSets)],
    witnesses: &'a [(f64, VoterSets)],
    saves_t: Vec<f64>,
}

impl Council<'_> {
    fn first_stall(&self, name: &str, part: &PartData) -> Option<Stall> {
        let mut last_save = None;
        part.steps.iter().find_map(|step| {
            let own = part.owns.iter().rfind(|own| own.version.same_epoch(step.version))?;
            let save = part.saves.partition_point(|save| save.version < step.version);
            // Of the steps that wait for one save, the oldest waits longest.
            if last_save.replace((own.version, save)) == Some((own.version, save)) {
                return None;
            }
            let until = part.saves.get(save).map_or(f64::INFINITY, |save| save.t).min(self.end_of(part, own));
            let starts = (0..).map(|turn| step.t + SEARCH_STEP_S * f64::from(turn));
            let mut starts = starts.take_while(|t| t + UNSAVED_S_MAX < until);
            let t = starts.find(|&t| self.is_well(&own.node, t) && self.could_save(t))?;
            let (owner, version) = (own.node.clone(), step.version.to_string());
            Some(Stall { part: name.into(), owner, version, t: rounded(t) })
        })
    }

    /// When the owner was replaced or went down, or else the end of the run.
    fn end_of(&self, part: &PartData, own: &OwnData) -> f64 {
        let heirs = part.owns.iter().filter(|heir| heir.version > own.version).map(|heir| heir.t);
        let deposed = part.deposed.iter().filter(|(last, _)| last.same_epoch(own.version)).map(|&(_, t)| t);
        let faults = self.data.faults.of(&own.node).iter();
        let crashes = faults.filter(|fault| fault.is(FaultEvent::Down) && fault.from >= own.t);
        let end = heirs.chain(deposed).chain(crashes.map(|crash| crash.from)).reduce(f64::min);
        end.unwrap_or(self.data.train_s)
    }

    /// Whether no fault acts on the node in the 85 s from `t`.
    fn is_well(&self, node: &str, t: f64) -> bool {
        let (faults, until) = (&self.data.faults, t + UNSAVED_S_MAX);
        faults.during(node, t, until).next().is_none() && !faults.is_hostile(node, until)
    }

    fn has_caught_up(&self, voter: &str, t: f64) -> bool {
        let last_save_t = self.saves_t[..self.saves_t.partition_point(|&save_t| save_t <= t)].last();
        self.data.faults.during(voter, f64::NEG_INFINITY, t).all(|fault| {
            let restarts = fault.is(FaultEvent::Down) || fault.is(FaultEvent::DiskCorrupt);
            !restarts || last_save_t.is_some_and(|&save_t| fault.until + CATCHING_UP_S < save_t)
        })
    }

    /// Whether each list of the 85 s from `t` had its quorum. If the record has none, the `voters` are the witnesses.
    fn has_witnesses(&self, voters: &[String], t: f64, quorum: fn(usize) -> usize) -> bool {
        let is_met =
            |list: &[String]| list.iter().filter(|one| self.is_well(one, t)).count() >= quorum(list.len());
        let Some(first) = self.witnesses.iter().rposition(|&(since, _)| since <= t) else {
            return is_met(voters);
        };
        let mut lists = self.witnesses[first..].iter().take_while(|&&(since, _)| since < t + UNSAVED_S_MAX);
        lists.all(|(_, [list, next])| is_met(list) && (next.is_empty() || is_met(next)))
    }

    /// Whether, in the 85 s from `t`, its voters and its witnesses had what promise 1 assumes.
    fn could_save(&self, t: f64) -> bool {
        let (faults, until) = (&self.data.faults, t + UNSAVED_S_MAX);
        let Some(first) = self.voters.iter().rposition(|&(since, _)| since <= t) else { return false };
        let sets = self.voters[first..].iter().take_while(|&&(since, _)| since < until);
        let sets = sets
            .flat_map(|(_, [voters, next])| [voters].into_iter().chain((!next.is_empty()).then_some(next)));
        sets.into_iter().all(|voters| {
            let well: Vec<_> = voters.iter().filter(|voter| self.is_well(voter, t)).collect();
            let majority = voters.len() / 2 + 1;
            let has_caught_up = well.iter().filter(|voter| self.has_caught_up(voter, t)).count() >= majority;
            // A majority of the voters has every committed entry, so one of them can offer the last confirmed state.
            let can_go_on = match has_caught_up {
                true => self.has_witnesses(voters, t, |listed| listed / 2 + 1),
                false => well.len() >= majority && self.has_witnesses(voters, t, restart_quorum),
            };
            // Any voter can take the lead, and a lying leader is given two minutes before it is accused.
            can_go_on
                && well.len() >= COPIES_MIN
                && !voters.iter().any(|voter| faults.is_hostile(voter, until))
        })
    }
}

impl fmt::Display for Stall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { part, owner, version, t } = self;
        write!(
            f,
            "{part}: {version} stayed unsaved for {UNSAVED_S_MAX} s from {t:.0} s, though its owner {owner:.8} and its council were well"
        )
    }
}
