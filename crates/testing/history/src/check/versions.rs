//! Promise 2: no client sees a part's version fall, and no version names two sets of weights.

use std::collections::{BTreeMap, BTreeSet};

use hivemesh_ids::Version;

use super::facts::{Facts, PartFacts};
use super::verdict::{Tally, Verdict};
use crate::record::line::Op;

pub fn check(facts: &Facts, name: &str, part: &PartFacts, verdict: &mut Verdict) {
    let tally = &mut verdict.promises.versions;
    check_reads(facts, name, part, tally);
    check_backward_calls(facts, name, part, tally);
    let (mut highest, mut reads) = (BTreeMap::new(), part.reads.iter().peekable());
    for call in &part.calls {
        while let Some(read) = reads.next_if(|read| read.t < call.t1) {
            let seen = highest.entry(read.client).or_insert(read.version);
            *seen = read.version.max(*seen);
        }
        let Some(version) = call.version else { continue };
        let seen = highest.entry(call.client).or_insert(version);
        let fell = || format!("client {} was shown {version} after {seen}", facts.text(call.client));
        tally.judge(call.t1, name, (version < *seen).then(fell));
        *seen = version.max(*seen);
    }
    let mut created = BTreeMap::new();
    for creation in part.steps.iter().chain(&part.owns) {
        let twice = created.insert(creation.version, creation.t).is_some();
        let broken = match creation.parent {
            Some(parent) if parent >= creation.version => {
                Some(format!("{parent} was followed by {}", creation.version))
            }
            _ => twice.then(|| format!("{} was made twice", creation.version)),
        };
        tally.judge(creation.t, name, broken);
    }
    for (version, hashes) in part.hashes.iter().filter(|(_, hashes)| hashes.len() > 1) {
        let hashes: Vec<_> = hashes.iter().map(|&hash| facts.text(hash)).collect();
        let t = created.get(version).copied().unwrap_or_default();
        tally.judge(t, name, Some(format!("{version} names the weights {}", hashes.join(" and "))));
        let owner = part.owns.iter().find(|own| own.version.same_epoch(*version));
        let lies = owner.is_some_and(|own| facts.faults.is_hostile(facts.text(own.node), f64::INFINITY));
        verdict.forks_by_liars += u64::from(lies);
    }
}

/// A download is of the last save, so it may be below what a call was shown, but not below an earlier download.
fn check_reads(facts: &Facts, name: &str, part: &PartFacts, tally: &mut Tally) {
    let mut highest = BTreeMap::new();
    for read in &part.reads {
        let seen = highest.entry(read.client).or_insert(read.version);
        let fell =
            || format!("client {} read the save {} after {seen}", facts.text(read.client), read.version);
        tally.judge(read.t, name, (read.version < *seen).then(fell));
        *seen = read.version.max(*seen);
    }
}

/// A gradient that is first sent after its client has seen a later epoch must not be taken: its owner is deposed.
fn check_backward_calls(facts: &Facts, name: &str, part: &PartFacts, tally: &mut Tally) {
    let shown = part.calls.iter().filter_map(|call| Some((call.client, call.version?, call.t1)));
    let mut first_seen = BTreeMap::<_, f64>::new();
    for (client, version, t) in shown.chain(part.reads.iter().map(|read| (read.client, read.version, read.t)))
    {
        let first = first_seen.entry((client, Version { step: 0, ..version })).or_insert(t);
        *first = first.min(t);
    }
    let forward_calls = part.calls.iter().filter(|call| call.call.1 == Op::Forward);
    let tickets: BTreeMap<_, _> =
        forward_calls.filter_map(|call| Some((call.call.0, call.version?))).collect();
    let backward_calls = || part.calls.iter().filter(|call| call.call.1 == Op::Backward);
    let mut first_sent = BTreeMap::<_, f64>::new();
    for call in backward_calls() {
        let first = first_sent.entry(call.call.0).or_insert(call.t0);
        *first = first.min(call.t0);
    }
    let applied: BTreeSet<_> =
        part.steps.iter().flat_map(|step| &step.gradients).map(|&(id, _)| id).collect();
    for call in backward_calls() {
        let id = call.call.0;
        let Some(&ticket) = tickets.get(&id) else { continue };
        let mut later =
            first_seen.range((call.client, ticket)..).take_while(|((by, _), _)| *by == call.client);
        let Some(((_, heir), _)) = later.find(|&(&(_, epoch), &t)| epoch > ticket && t < call.t0) else {
            continue;
        };
        let is_taken =
            facts.text(call.outcome) == "ok" || (first_sent[&id] == call.t0 && applied.contains(&id));
        let taken = || format!("{} was taken at {ticket}, after its client had seen {heir}", facts.text(id));
        tally.judge(call.t1, name, is_taken.then(taken));
    }
}
