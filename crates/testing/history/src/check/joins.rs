//! Promise 5: a newcomer reaches any live expert within 10 s, and lookups forget a crashed host within 30 s.

use std::collections::BTreeSet;

use hivemesh_ids::Version;

use super::facts::{Facts, NewVersion, PartFacts};
use super::verdict::Verdict;
use crate::FaultEvent;
use crate::contract::{DEAD_RECORD_S, JOIN_DEADLINE_S};
use crate::faults::FaultInterval;
use crate::record::line::{Join, JoinOutcome};

/// A steadily wrong clock or a troubled disk is no reason for a node not to answer.
const NO_EXCUSE: [&str; 6] = ["clock", "disk", "disk_lost", "disk_stale", "disk_corrupt", "bad_gradients"];

/// An owner that is only slow is still live, and must answer or lose its part in time.
const SLOWING: [&str; 2] = ["link", "cpu"];

pub fn check_joins(facts: &Facts, name: &str, part: &PartFacts, verdict: &mut Verdict) {
    for join in &part.joins {
        let took_s = join.t1 - join.t0;
        if join.outcome == JoinOutcome::Ok && took_s <= JOIN_DEADLINE_S {
            verdict.promises.join.judge(join.t0, name, None);
            continue;
        }
        let why = join
            .why
            .clone()
            .filter(|_| join.outcome == JoinOutcome::Excused)
            .or_else(|| excuse(facts, part, join, &SLOWING));
        verdict.late_joins_to_slowed_owners +=
            u64::from(why.is_none() && excuse(facts, part, join, &[]).is_some());
        let missed = || {
            format!("a newcomer that began at {:.8} had no answer in time ({took_s:.1} s)", join.bootstrap)
        };
        verdict.promises.join.judge(join.t0, name, why.is_none().then(missed));
        verdict.exercised.joins_excused += u64::from(why.is_some());
        let outcome = if why.is_some() { JoinOutcome::Excused } else { JoinOutcome::Failed };
        verdict.missed_joins.push(Join { outcome, why, ..join.clone() });
    }
}

fn excuse(facts: &Facts, part: &PartFacts, join: &Join, borne_by_owner: &[&str]) -> Option<String> {
    let (from, until) = (join.t0, join.t0 + JOIN_DEADLINE_S);
    // A calendar that jumps looks like a sleep, after which a node must check its leases.
    let jumps = |fault: &FaultInterval| {
        fault.kind == "clock" && [fault.from, fault.until].iter().any(|t| (from..=until).contains(t))
    };
    let excuses = |fault: &&FaultInterval| jumps(fault) || !NO_EXCUSE.contains(&fault.kind.as_str());
    let acting = |who: &str, node: &str, borne: &[&str]| {
        let mut faults = facts.faults.during(node, from, until).filter(excuses);
        let fault = faults.find(|fault| !borne.contains(&fault.kind.as_str()))?;
        Some(format!("a fault ({}) was acting on {who}", fault.kind))
    };
    // An heir that waits for its council's answer is not yet running.
    let began = |own: &NewVersion| part.confirmed.get(&own.version).copied().unwrap_or(own.t);
    let first_owner = part.owns.iter().rfind(|own| began(own) <= from);
    // A restarted node owns nothing until it says so again.
    let ownerless = match first_owner {
        Some(own) => {
            facts.faults.during(facts.text(own.node), own.t, from).any(|fault| fault.is(FaultEvent::Down))
        }
        // Without any `own` line, the part is just not recorded.
        None => !part.owns.is_empty(),
    };
    let mut owners =
        first_owner.into_iter().chain(part.owns.iter().filter(|own| (from..=until).contains(&began(own))));
    // From a deposing until the successor starts, if that is within the 10 s.
    let vacant = |&(version, t): &(Version, f64)| {
        t <= until && !part.owns.iter().any(|own| own.version > version && began(own) <= t.max(from))
    };
    (ownerless || part.deposed.iter().any(vacant))
        .then(|| "the expert had no running owner".into())
        .or_else(|| acting("the bootstrap node", &join.bootstrap, &[]))
        .or_else(|| owners.find_map(|own| acting("the owner", facts.text(own.node), borne_by_owner)))
        .or_else(|| acting("the probe", join.node.as_ref()?, &[]))
}

pub fn check_dead_records(facts: &Facts, verdict: &mut Verdict) {
    let hosts: BTreeSet<_> =
        facts.lookups.iter().flat_map(|lookup| &lookup.hosts).map(|&host| facts.text(host)).collect();
    let crashes: Vec<_> = facts
        .faults
        .all()
        .filter(|(node, fault)| fault.is(FaultEvent::Down) && hosts.contains(node))
        .collect();
    for lookup in &facts.lookups {
        let mut long_dead = crashes
            .iter()
            .filter(|(_, crash)| crash.from + DEAD_RECORD_S <= lookup.t0 && crash.until > lookup.t1);
        verdict.exercised.lookups_with_a_host_long_dead += u64::from(long_dead.clone().next().is_some());
        let returned = long_dead.find(|(dead, _)| lookup.hosts.iter().any(|&host| facts.text(host) == *dead));
        let broken = returned.map(|(dead, crash)| {
            format!("{dead:.8} was found {:.1} s after it crashed", lookup.t0 - crash.from)
        });
        verdict.promises.dead_records.judge(lookup.t0, "lookup", broken);
    }
}
