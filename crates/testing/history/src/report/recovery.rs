//! How long parts took to answer again, and to get their copies back. Whatever had not
//! recovered when the run ended counts with the time that it had waited by then.

use super::data::{PartData, RunData, SaveData};
use crate::FaultEvent;
use crate::contract::COPIES_MIN;

/// From each crash of an expert's owner to the expert's next answer.
pub fn failovers_s(data: &RunData) -> Vec<f64> {
    let mut failovers = Vec::new();
    for expert in data.experts() {
        for (index, own) in expert.owns.iter().enumerate() {
            let succeeded = expert.owns.get(index + 1).map_or(f64::INFINITY, |next| next.t);
            let mut faults = data.faults.during(&own.node, own.t, succeeded);
            let crash = faults.find(|fault| fault.is(FaultEvent::Down) && data.during_run(fault.from));
            if let Some(crash) = crash {
                let later = expert
                    .first_answers
                    .iter()
                    .filter(|(version, t)| *version > own.version && *t >= crash.from);
                failovers.push(later.map(|(_, t)| *t).reduce(f64::min).unwrap_or(data.train_s) - crash.from);
            }
        }
    }
    failovers
}

/// Each stretch of time in which a part's newest save had fewer than three copies on running nodes.
pub fn repairs_s(data: &RunData) -> Vec<f64> {
    data.parts.iter().flat_map(|part| shortages_s(data, part)).collect()
}

fn shortages_s(data: &RunData, part: &PartData) -> Vec<f64> {
    let (mut shortages, mut short_since) = (Vec::new(), None);
    for (index, save) in part.saves.iter().enumerate() {
        let superseded = part.saves.get(index + 1).map_or(f64::INFINITY, |next| next.t).min(data.train_s);
        let faults = save.holders.iter().flat_map(|holder| data.faults.of(holder));
        let mut changes: Vec<_> =
            faults.flat_map(|fault| [fault.from, fault.until]).chain([save.t]).collect();
        changes.retain(|t| (save.t..superseded).contains(t));
        changes.sort_by(f64::total_cmp);
        for t in changes {
            if live_copies(data, save, t) < COPIES_MIN {
                short_since.get_or_insert(t);
            } else {
                shortages.extend(short_since.take().map(|since| t - since));
            }
        }
    }
    shortages.extend(short_since.map(|since| data.train_s - since));
    shortages
}

fn live_copies(data: &RunData, save: &SaveData, t: f64) -> usize {
    let holds =
        |holder: &&String| !data.faults.is_down(holder, t) && !data.faults.lost_file(holder, save.t, t);
    save.holders.iter().filter(holds).count()
}

/// The parts whose last save is on no running node at the end, which is when the councils were counted.
pub fn parts_without_holders(data: &RunData) -> usize {
    // The lab stops every node just afterwards.
    let t = data.councils_stopped.map_or(data.train_s, |(t, _)| t).next_down();
    let last_saves = data.parts.iter().filter_map(|part| part.saves.iter().rfind(|save| save.t <= t));
    let is_held = |save: &&SaveData| {
        let has_it = |node: &String| !data.faults.is_down(node, t) && !data.faults.lost_file(node, save.t, t);
        save.holders.iter().any(has_it)
    };
    last_saves.filter(|save| !is_held(save)).count()
}
