//! The parts that wait for a holder or went on without one, and the copies that turned up too late, by the names
//! that people use.

use std::collections::BTreeMap;

use hivemesh_custody::{AbandonedCopy, CustodyStatus, WaitingPart};
use hivemesh_model::ModelSpec;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Waiting {
    pub part: String,
    /// Any one of them will do. Empty if nobody knows who has a copy.
    pub holders: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Abandoned {
    pub part: String,
    pub version: String,
    pub holder: String,
    #[serde(default)]
    pub may_be_ancestor: bool,
}

/// The parts that went on without a save. A council names only the first few.
#[derive(Default, Serialize, Deserialize)]
pub struct Lost {
    pub parts: Vec<String>,
    pub count: usize,
}

impl Lost {
    pub fn list(spec: &ModelSpec, custody: &CustodyStatus) -> Self {
        let parts = custody.lost.iter().filter(|part| part.0 < spec.parts());
        Self { parts: parts.map(|&part| spec.part_name(part)).collect(), count: custody.lost_count as usize }
    }

    pub fn in_words(&self) -> Option<String> {
        let parts = match self.count.saturating_sub(self.parts.len()) {
            _ if self.parts.is_empty() => return None,
            0 => self.parts.join(", "),
            more => format!("{} and {more} more", self.parts.join(", ")),
        };
        Some(format!(
            "{parts} went on from an older save, because the last was lost or given up; the organiser's \
             `hivemesh order discard` ends this warning"
        ))
    }
}

impl Waiting {
    /// Leaves out a part that the run doesn't have, which only a lying council would name.
    pub fn list(spec: &ModelSpec, waiting: &[WaitingPart]) -> Vec<Self> {
        let name = |waiting: &WaitingPart| Self {
            part: spec.part_name(waiting.part),
            holders: waiting.holders.iter().map(ToString::to_string).collect(),
        };
        waiting.iter().filter(|waiting| waiting.part.0 < spec.parts()).map(name).collect()
    }

    /// One sentence for each set of holders.
    pub fn in_words(waiting: &[Self]) -> Vec<String> {
        let by_holders = grouped(waiting.iter().map(|waiting| (&waiting.holders, waiting.part.clone())));
        let sentence = |(holders, parts): (&Vec<String>, Vec<String>)| {
            let (verb, parts) = (if parts.len() == 1 { "waits" } else { "wait" }, parts.join(", "));
            match holders.iter().map(|holder| format!("{holder:.8}")).collect::<Vec<_>>().join(", ") {
                nobody if nobody.is_empty() => format!("{parts} {verb} for any member that has a copy"),
                holders => format!("{parts} {verb} for one of these members to return: {holders}"),
            }
        };
        by_holders.into_iter().map(sentence).collect()
    }
}

impl Abandoned {
    pub fn list(spec: &ModelSpec, copies: &[AbandonedCopy]) -> Vec<Self> {
        let name = |copy: &AbandonedCopy| Self {
            part: spec.part_name(copy.part),
            version: copy.version.to_string(),
            holder: copy.holder.to_string(),
            may_be_ancestor: copy.may_be_ancestor,
        };
        copies.iter().filter(|copy| copy.part.0 < spec.parts()).map(name).collect()
    }

    /// One sentence for each part.
    pub fn in_words(copies: &[Self]) -> Vec<String> {
        let by_save =
            grouped(copies.iter().map(|copy| {
                ((&copy.part, &copy.version, copy.may_be_ancestor), format!("{:.8}", copy.holder))
            }));
        let sentence = |((part, version, may_be_ancestor), holders): (_, Vec<String>)| {
            let holders = holders.join(", ");
            if may_be_ancestor {
                return format!(
                    "version {version} of {part} is from before its council was founded anew, and this node can't tell whether \
                     the part descends from it; it is kept by {holders} until the organiser discards it"
                );
            }
            format!(
                "{part} may have gone on without its version {version}, which has turned up and is kept by {holders}; the organiser's \
                 `hivemesh order reclaim {part}` goes back to it"
            )
        };
        by_save.into_iter().map(sentence).collect()
    }
}

fn grouped<K: Ord>(items: impl Iterator<Item = (K, String)>) -> BTreeMap<K, Vec<String>> {
    let mut groups = BTreeMap::<K, Vec<String>>::new();
    items.for_each(|(key, item)| groups.entry(key).or_default().push(item));
    groups
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nobody_is_advised_to_go_back_to_what_may_be_an_ancestor() {
        let [unknown, passed_over] = [true, false].map(|may_be_ancestor| {
            let [part, version, holder] = ["0.0.1", "0.1.2", "ab"].map(String::from);
            Abandoned::in_words(&[Abandoned { part, version, holder, may_be_ancestor }]).concat()
        });
        assert!(unknown.contains("can't tell whether") && !unknown.contains("reclaim"), "{unknown}");
        assert!(passed_over.contains("`hivemesh order reclaim 0.0.1`"), "{passed_over}");
    }
}
