//! Which steps survived, how many tokens they held, and how long they waited to be saved.

use hivemesh_ids::Version;

use super::data::{PartData, RunData, StepData};
use crate::{FaultEvent, Setup};

/// The steps from which the part's last version descends. All the others were rolled back.
pub fn surviving_steps<'a>(data: &RunData, part: &'a PartData) -> Vec<&'a StepData> {
    let Some(last) = part.owns.last() else { return Vec::new() };
    let mut faults = data.faults.during(&last.node, last.t, data.train_s);
    let tip = if faults.any(|fault| fault.is(FaultEvent::Down) && fault.from < data.train_s) {
        part.saves.last().map_or(last.version, |save| save.version.max(last.version))
    } else {
        Version { step: u64::MAX, ..last.version }
    };
    let restored = |tip: &Version| {
        let own = part.owns.iter().find(|own| own.version.same_epoch(*tip))?;
        own.parent.filter(|parent| *parent < own.version)
    };
    let tips: Vec<_> = std::iter::successors(Some(tip), restored).collect();
    let survives =
        |step: &&StepData| tips.iter().any(|tip| tip.same_epoch(step.version) && step.version <= *tip);
    part.steps.iter().filter(survives).collect()
}

/// Useful tokens in each second of the run.
pub struct UsefulTokens(Vec<f64>);

impl UsefulTokens {
    pub fn count(data: &RunData, setup: &Setup) -> Self {
        let mut by_second = vec![0.0; data.train_s.ceil() as usize];
        let steps = data.experts().iter().flat_map(|expert| surviving_steps(data, expert));
        for step in steps.filter(|step| data.during_run(step.t)) {
            by_second[step.t as usize] += setup.rate_factor() * step.visits as f64 / setup.visits_per_token();
        }
        for &(t, tokens) in data.solo_tokens.iter().filter(|(t, _)| data.during_run(*t)) {
            by_second[t as usize] += tokens as f64;
        }
        Self(by_second)
    }

    /// Over the part of that time that lies within the run.
    pub fn per_s(&self, from: f64, until: f64) -> f64 {
        let [from, until] = [from, until].map(|t| (t.round() as usize).min(self.0.len()));
        self.0[from..until].iter().sum::<f64>() / (until - from).max(1) as f64
    }
}

/// For each save, how long the oldest update in it had gone unsaved; and for updates that were still
/// unsaved at the end, how long the oldest had waited by then.
pub fn unsaved_ages_s(data: &RunData) -> Vec<f64> {
    let mut ages = Vec::new();
    for part in &data.parts {
        let surviving = surviving_steps(data, part);
        let mut unsaved = &surviving[..];
        for save in part.saves.iter().filter(|save| save.t < data.train_s) {
            let (saved, rest) =
                unsaved.split_at(unsaved.partition_point(|step| step.version <= save.version));
            ages.extend(saved.first().filter(|_| save.t >= 0.0).map(|oldest| save.t - oldest.t.max(0.0)));
            unsaved = rest;
        }
        let waiting = unsaved.first().filter(|oldest| oldest.t < data.train_s);
        ages.extend(waiting.map(|oldest| data.train_s - oldest.t.max(0.0)));
    }
    ages
}

/// The first sample that is at or under `target`, and whose successor is too.
pub fn time_to(target: f64, saved_bpb: &[(f64, f64)]) -> Option<f64> {
    saved_bpb.windows(2).find(|pair| pair.iter().all(|&(_, bpb)| bpb <= target)).map(|pair| pair[0].0)
}
