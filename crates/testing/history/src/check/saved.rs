//! Promise 1: three peers have synced a version before it is called saved, and no later owner loses it.

use std::collections::BTreeSet;

use hivemesh_ids::Version;

use super::ancestry::Ancestry;
use super::facts::{Facts, Name, NewVersion, OrderLine, PartFacts, SavedLine};
use super::verdict::{Loss, Verdict};
use crate::contract::COPIES_MIN;

pub fn check(facts: &Facts, name: &str, part: &PartFacts, ancestry: &Ancestry, verdict: &mut Verdict) {
    for reports in part.saves.chunk_by(|a, b| a.version == b.version) {
        for (index, save) in reports.iter().enumerate() {
            verdict.promises.saved.judge(save.t, name, unsynced(facts, part, save, index == 0));
        }
    }
    let mut written_off = BTreeSet::new();
    let mut orders: Vec<&OrderLine> =
        facts.orders.iter().filter(|order| order.part.as_deref().is_none_or(|named| named == name)).collect();
    for own in part.owns.iter().filter(|own| !facts.faults.is_hostile(facts.text(own.node), own.t)) {
        let inherited: BTreeSet<_> = own
            .parent
            .into_iter()
            .flat_map(|parent| ancestry.from(parent))
            .map(|(version, _)| version)
            .collect();
        let dropped = |save: &&SavedLine| {
            is_later(part, own, save)
                && !inherited.contains(&save.version)
                && !written_off.contains(&save.version)
                && !is_inherited_under_its_true_version(facts, part, save, &inherited)
        };
        let dropped: Vec<_> = part.saves.iter().filter(dropped).collect();
        written_off.extend(dropped.iter().map(|save| save.version));
        // Older saves were superseded and deleted, so only the newest is checked, with its holders as last reported.
        let newest = dropped.last().map(|&newest| {
            let before_the_owner = |save: &&&SavedLine| save.version == newest.version && save.t <= own.t;
            dropped.iter().rfind(before_the_owner).map_or(newest, |&save| save)
        });
        let not_ordered = newest.filter(|save| !consume_order(&mut orders, facts, part, own, save));
        let broken = not_ordered.and_then(|save| unexcused(facts, part, own, save));
        if let Some(save) = newest.filter(|_| broken.is_none()) {
            let resumed = own.parent.map(|parent| parent.to_string());
            verdict.losses.push(Loss {
                part: name.into(),
                t: own.t,
                lost: save.version.to_string(),
                resumed,
            });
        }
        verdict.promises.saved.judge(own.t, name, broken.or_else(|| misrestored(facts, part, own)));
    }
}

/// A hostile owner can save its weights under a version that it never made, and train on from the true one.
fn is_inherited_under_its_true_version(
    facts: &Facts,
    part: &PartFacts,
    save: &SavedLine,
    inherited: &BTreeSet<Version>,
) -> bool {
    let made = || part.owns.iter().chain(&part.steps).filter(|made| made.version.same_epoch(save.version));
    made().next().is_some_and(|first| facts.faults.is_hostile(facts.text(first.node), save.t))
        && made().all(|made| made.version != save.version)
        && made().any(|made| made.weights == save.weights && inherited.contains(&made.version))
}

fn unsynced(facts: &Facts, part: &PartFacts, save: &SavedLine, first_report: bool) -> Option<String> {
    let stored = part.stored.get(&(save.version, save.weights)).into_iter().flatten();
    let mut synced: BTreeSet<Name> =
        stored.clone().filter(|(_, t)| *t <= save.t).map(|(node, _)| *node).collect();
    // A holder whose machine was lost gets the benefit of the doubt, if it could have synced the version
    // just then: the version existed by the end of that gap, and this report came after its start.
    let creations =
        || part.steps.iter().chain(&part.owns).filter(|creation| creation.version == save.version);
    let in_doubt = |&&holder: &&Name| {
        facts.faults.unrecorded(facts.text(holder)).is_some_and(|gap| {
            save.t >= *gap.start()
                && creations().all(|creation| creation.t <= *gap.end())
                && stored.clone().all(|(node, _)| *node != holder)
        })
    };
    synced.extend(save.holders.iter().filter(in_doubt));
    // Nobody can know what a hostile holder has synced.
    synced.extend(save.holders.iter().filter(|&&holder| facts.faults.is_hostile(facts.text(holder), save.t)));
    let named = save.holders.iter().collect::<BTreeSet<_>>().len();
    let version = save.version;
    if synced.len() < COPIES_MIN {
        Some(format!("{version} was reported saved when {} peers had synced it", synced.len()))
    } else if first_report && named < COPIES_MIN {
        Some(format!("{version} was reported saved on {named} distinct holders"))
    } else {
        let absent = save.holders.iter().find(|holder| !synced.contains(holder))?;
        Some(format!("{version} names a holder, {:.8}, that had not synced it", facts.text(*absent)))
    }
}

/// Whether `own` had to inherit `save`. Within a generation, an owner with a higher epoch had to, whenever the lines
/// were written, which catches a save by a deposed owner. An owner that began after the save with a lower epoch was
/// deposed while it was starting, and had to only if it ever served.
fn is_later(part: &PartFacts, own: &NewVersion, save: &SavedLine) -> bool {
    let served = || {
        let shown = part.calls.iter().filter_map(|call| call.version);
        shown.chain(part.steps.iter().map(|step| step.version)).any(|version| version.same_epoch(own.version))
    };
    if own.version.same_epoch(save.version) {
        own.version > save.version
    } else if own.version > save.version {
        own.version.generation == save.version.generation || own.t > save.t
    } else {
        own.t > save.t && served()
    }
}

/// Removes the order that lets `own` go on without `save`, if there is one. An order excuses one loss of a part.
fn consume_order(
    orders: &mut Vec<&OrderLine>,
    facts: &Facts,
    part: &PartFacts,
    own: &NewVersion,
    save: &SavedLine,
) -> bool {
    let is_at_hand = |since: f64, &holder: &Name| {
        let (faults, name) = (&facts.faults, facts.text(holder));
        faults.during(name, since, own.t).next().is_none()
            && !faults.is_hostile(name, own.t)
            && still_holds(facts, part, save, holder, own.t)
    };
    let excuses = |order: &&OrderLine| match order.kind.as_str() {
        "give_up" => {
            part.saves.iter().any(|report| report.version == save.version && report.t <= order.t)
                && !save.holders.iter().any(|holder| is_at_hand(order.t, holder))
        }
        // Owners go on saving until the order reaches their council, which then begins its highest epoch.
        "rollback" => !part.owns.iter().any(|other| other.version > own.version && other.t < own.t),
        _ => false,
    };
    let found = orders.iter().position(|order| order.t <= own.t && excuses(order));
    found.map(|index| orders.remove(index)).is_some()
}

/// A holder may lose its copy between syncing it and the save's confirmation.
fn still_holds(facts: &Facts, part: &PartFacts, save: &SavedLine, holder: Name, at: f64) -> bool {
    let stored = part.stored.get(&(save.version, save.weights)).into_iter().flatten();
    let stored_t = stored.filter(|(node, t)| *node == holder && *t <= at).map(|(_, t)| *t).reduce(f64::max);
    !facts.faults.lost_file(facts.text(holder), stored_t.unwrap_or(save.t), at)
}

fn unexcused(facts: &Facts, part: &PartFacts, own: &NewVersion, save: &SavedLine) -> Option<String> {
    let why = match save.holders.iter().find(|&&holder| still_holds(facts, part, save, holder, own.t)) {
        Some(holder) => format!("{:.8} still held it", facts.text(*holder)),
        None if part.reported_lost.contains(&save.version) => return None,
        None => "nobody reported the loss".into(),
    };
    let start = own.parent.map_or("initial weights".into(), |parent| parent.to_string());
    let (owner, version) = (facts.text(own.node), own.version);
    Some(format!("{owner:.8} began {version} from {start}, without the saved {}, and {why}", save.version))
}

fn misrestored(facts: &Facts, part: &PartFacts, own: &NewVersion) -> Option<String> {
    let parent = own.parent?;
    let known = part.hashes.get(&parent).is_some_and(|hashes| hashes.contains(&own.weights));
    (!known).then(|| format!("{:.8} restored {parent} with weights that it never had", facts.text(own.node)))
}
