//! Promise 4: each gradient is applied at most once, and never more than 32 steps after its forward call. That goes for
//! the residual in a push too.

use std::collections::{BTreeMap, BTreeSet};

use super::ancestry::Ancestry;
use super::facts::{Facts, PartFacts};
use super::verdict::{Exercised, Tally};
use crate::contract::STALENESS_MAX;
use crate::record::line::Op;

pub fn check_freshness(facts: &Facts, name: &str, part: &PartFacts, ancestry: &Ancestry, tally: &mut Tally) {
    let forward_calls =
        part.calls.iter().filter(|call| call.call.1 == Op::Forward && facts.text(call.outcome) == "ok");
    let shown: BTreeMap<_, _> = forward_calls.filter_map(|call| Some((call.call.0, call.version?))).collect();
    for step in part.steps.iter().filter(|step| !step.gradients.is_empty()) {
        let ancestors = step.parent.into_iter().flat_map(|parent| ancestry.from(parent));
        let fresh: Vec<_> =
            ancestors.take_while(|&(_, back)| back <= STALENESS_MAX).map(|(at, _)| at).collect();
        for &(id, claimed) in &step.gradients {
            // If the caller recorded a stale version, of its call or its residual, that overrides the owner's claim.
            let mut recorded = shown.get(&id).into_iter().chain(part.residuals.get(&id)).copied();
            let forward = recorded.find(|version| !fresh.contains(version)).unwrap_or(claimed);
            let stale = || {
                let (id, version) = (facts.text(id), step.version);
                format!(
                    "{version} applied {id} from {forward}, which is no ancestor within {STALENESS_MAX} steps"
                )
            };
            tally.judge(step.t, name, (!fresh.contains(&forward)).then(stale));
        }
    }
}

pub fn check_once(facts: &Facts, tally: &mut Tally) {
    let mut first_steps = BTreeMap::new();
    for &(id, part, version, t) in &facts.applied {
        if let Some(other) = first_steps.insert(id, version) {
            let twice = format!("{} was applied in both {other} and {version}", facts.text(id));
            tally.judge(t, facts.text(part), Some(twice));
        }
    }
}

/// A run without resent or stale gradients says little about this promise, so the report counts them.
pub fn count_exercised(facts: &Facts, part: &PartFacts, exercised: &mut Exercised) {
    let mut sent = BTreeSet::new();
    for call in part.calls.iter().filter(|call| call.call.1 == Op::Backward) {
        exercised.resent_gradients += u64::from(!sent.insert(call.call.0));
        exercised.refused_as_duplicate += u64::from(facts.text(call.outcome) == "duplicate");
        exercised.refused_as_stale += u64::from(facts.text(call.outcome) == "stale");
    }
}
