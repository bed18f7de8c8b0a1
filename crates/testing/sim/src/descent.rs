//! Follows each part's last save back through its owners, by the `parent` of their `own` lines.

use std::collections::BTreeSet;

use hivemesh_ids::{PartId, Version};
use serde_json::Value;

use crate::Swarm;
use crate::history::events;

impl Swarm {
    /// A part whose last save doesn't descend from the one that it had in `before`. Unlike the checker, this takes no
    /// lost disk and no earlier order for an excuse.
    pub fn broken_descent(&self, before: &[Option<Version>]) -> Option<String> {
        let owns = events(self.record(), "own");
        let mut parts = (0..).map(PartId).zip(before).zip(self.saved_versions());
        parts.find_map(|((part, &before), last)| {
            let (name, before) = (self.record().setup().spec.part_name(part), before?);
            (!descends(&owns, &name, last, before))
                .then(|| format!("{name} is saved at {last:?}, which doesn't descend from {before}"))
        })
    }

    /// How many saves have been reported lost that were not among the `earlier` reports. A member reports what a new
    /// generation passed over only at its next audit, so a save that the part had left behind `before` is not counted.
    pub(crate) fn losses_since(&self, earlier: &[Value], before: &[Option<Version>]) -> usize {
        let (owns, spec) = (events(self.record(), "own"), &self.record().setup().spec);
        let save = |report: &Value| (report["part"].as_str().map(String::from), version(&report["lost"]));
        let mut saves = BTreeSet::from_iter(events(self.record(), "lost").iter().map(save));
        saves.retain(|one| earlier.iter().all(|report| save(report) != *one));
        for (part, &before) in (0..).map(PartId).zip(before) {
            let name = spec.part_name(part);
            let was_left_behind = |lost: Version| {
                before.is_some_and(|before| lost.generation < before.generation)
                    && !descends(&owns, &name, before, lost)
            };
            saves.retain(|(of, lost)| of.as_ref() != Some(&name) || !lost.is_some_and(was_left_behind));
        }
        saves.len()
    }
}

fn descends(owns: &[Value], name: &str, last: Option<Version>, from: Version) -> bool {
    let restored = |child: &Version| {
        let began = |own: &&Value| version(&own["version"]).is_some_and(|own| own.same_epoch(*child));
        let own = owns.iter().filter(|own| own["part"] == name).find(began)?;
        version(&own["parent"]).filter(|parent| parent < child)
    };
    std::iter::successors(last, restored).any(|ancestor| ancestor.same_epoch(from) && ancestor >= from)
}

fn version(written: &Value) -> Option<Version> {
    let (generation, epoch, step) = serde_json::from_value(written.clone()).ok()?;
    Some(Version { generation, epoch, step })
}
