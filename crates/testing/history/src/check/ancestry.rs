//! The ancestry of a part's versions, from the `parent` of each `step` and `own` line. Version numbers aren't trusted for it.

use std::collections::BTreeMap;

use hivemesh_ids::Version;

use super::facts::{Facts, PartFacts};

/// Each version's parent, and the optimizer steps between them: none for a new owner.
pub struct Ancestry(BTreeMap<Version, (Version, usize)>);

impl Ancestry {
    pub fn of(facts: &Facts, part: &PartFacts) -> Self {
        let creations = part.steps.iter().map(|step| (step, 1)).chain(part.owns.iter().map(|own| (own, 0)));
        // A parent that is no lower than its child breaks promise 2, and here could make a loop.
        let links = creations.filter_map(|(creation, steps)| {
            Some((creation.version, (creation.parent.filter(|&parent| parent < creation.version)?, steps)))
        });
        let mut ancestry = Self(links.collect());
        ancestry.bridge_lost_records(facts, part);
        ancestry
    }

    /// When an owner's machine is lost, its last `step` and `own` lines may be lost too, although holders stored
    /// those versions. Each such version is assumed to follow the last one known in its epoch, or else the last save
    /// before that epoch. So is a version that a hostile owner has made up, since only it could say what came before.
    fn bridge_lost_records(&mut self, facts: &Facts, part: &PartFacts) {
        let faults = &facts.faults;
        let created =
            |version| self.0.contains_key(&version) || part.owns.iter().any(|own| own.version == version);
        let mut bridges = Vec::new();
        for (&(version, _), stores) in part.stored.iter().filter(|((version, _), _)| !created(*version)) {
            let first_stored_t = stores.iter().map(|(_, t)| *t).fold(f64::INFINITY, f64::min);
            let hid_it =
                |node: &str| faults.unrecorded(node).is_some_and(|gap| gap.contains(&first_stored_t));
            let hidden = match part.owns.iter().find(|own| own.version.same_epoch(version)) {
                Some(own) => {
                    hid_it(facts.text(own.node)) || faults.is_hostile(facts.text(own.node), first_stored_t)
                }
                None => faults.all().any(|(node, _)| hid_it(node)),
            };
            let stored = part.stored.keys().map(|(earlier, _)| *earlier);
            let known = stored.chain(part.steps.iter().chain(&part.owns).map(|creation| creation.version));
            let in_epoch = known.filter(|&earlier| earlier < version && earlier.same_epoch(version)).max();
            let last_save = || part.saves.iter().map(|save| save.version).rfind(|&saved| saved < version);
            if let Some(parent) = in_epoch.or_else(last_save).filter(|_| hidden) {
                bridges.push((version, (parent, version.step.saturating_sub(parent.step) as usize)));
            }
        }
        self.0.extend(bridges);
    }

    /// `version` and its ancestors, nearest first, each with how many steps back it lies.
    pub fn from(&self, version: Version) -> impl Iterator<Item = (Version, usize)> {
        std::iter::successors(Some((version, 0usize)), |(child, back)| {
            self.0.get(child).map(|(parent, steps)| (*parent, back.saturating_add(*steps)))
        })
    }
}
