//! Promise 2: no client sees a part's version fall, and no version names two sets of weights.

use std::collections::BTreeMap;

use super::facts::{Facts, PartFacts};
use super::verdict::Tally;

pub fn check(facts: &Facts, name: &str, part: &PartFacts, tally: &mut Tally) {
    check_reads(facts, name, part, tally);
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
