//! A part's family tree, from the `parent` of each `step` and `own` line. Version numbers aren't trusted for it.

use std::collections::BTreeMap;

use hivemesh_ids::Version;

use super::facts::Part;

/// Each version's parent, and the optimizer steps between them: none for a new owner.
pub struct Ancestry(BTreeMap<Version, (Version, usize)>);

impl Ancestry {
    pub fn of(part: &Part) -> Self {
        let births = part.steps.iter().map(|step| (step, 1)).chain(part.owns.iter().map(|own| (own, 0)));
        // A parent that is no lower than its child breaks promise 2, and here could make a loop.
        let links = births.filter_map(|(birth, steps)| {
            Some((birth.version, (birth.parent.filter(|&parent| parent < birth.version)?, steps)))
        });
        Self(links.collect())
    }

    /// `version` and its ancestors, nearest first, each with how many steps back it lies.
    pub fn from(&self, version: Version) -> impl Iterator<Item = (Version, usize)> {
        std::iter::successors(Some((version, 0)), |(child, back)| {
            self.0.get(child).map(|(parent, steps)| (*parent, back + steps))
        })
    }
}
