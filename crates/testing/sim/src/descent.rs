//! Follows each part's last save back through its owners, by the `parent` of their `own` lines.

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
            let restored = |child: &Version| {
                let began = |own: &&Value| version(&own["version"]).is_some_and(|own| own.same_epoch(*child));
                let own = owns.iter().filter(|own| own["part"] == name.as_str()).find(began)?;
                version(&own["parent"]).filter(|parent| parent < child)
            };
            let mut line = std::iter::successors(last, restored);
            (!line.any(|ancestor| ancestor.same_epoch(before) && ancestor >= before))
                .then(|| format!("{name} is saved at {last:?}, which doesn't descend from {before}"))
        })
    }
}

fn version(written: &Value) -> Option<Version> {
    let (generation, epoch, step) = serde_json::from_value(written.clone()).ok()?;
    Some(Version { generation, epoch, step })
}
