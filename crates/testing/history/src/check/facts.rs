//! The history of one group of parts, in a compact form that doesn't depend on the order of its lines.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use hivemesh_ids::Version;
use indexmap::IndexSet;
use memchr::memmem::Finder;

use crate::contract::COPIES_MIN;
use crate::faults::{FaultIntervals, FaultLine};
use crate::record::line::{Join, Line, Op, version};
use crate::record::store::RecordFile;
use crate::{FaultEvent, RecordError};

/// An interned string from the history; [`Facts::text`] gives it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name(u32);

pub struct AskLine {
    pub call: (Name, Op),
    pub node: Name,
    pub t: f64,
}

pub struct CallLine {
    pub call: (Name, Op),
    pub client: Name,
    pub node: Name,
    pub t0: f64,
    pub t1: f64,
    pub outcome: Name,
    pub version: Option<Version>,
}

pub struct ReadLine {
    pub client: Name,
    pub t: f64,
    pub version: Version,
}

/// A step, or a new owner: the two ways in which a version is created.
pub struct NewVersion {
    pub node: Name,
    pub t: f64,
    pub parent: Option<Version>,
    pub version: Version,
    pub weights: Name,
    pub gradients: Vec<(Name, Version)>,
}

pub struct SavedLine {
    pub t: f64,
    pub version: Version,
    pub weights: Name,
    pub holders: Vec<Name>,
    /// Only a hostile leader reported it.
    is_from_liar: bool,
}

#[derive(Default)]
pub struct PartFacts {
    pub asks: Vec<AskLine>,
    pub calls: Vec<CallLine>,
    pub reads: Vec<ReadLine>,
    pub steps: Vec<NewVersion>,
    /// By the id of a push, the oldest version that its sender says any of it was computed from.
    pub residuals: BTreeMap<Name, Version>,
    pub owns: Vec<NewVersion>,
    /// When each of those began to serve, where the record says.
    pub confirmed: BTreeMap<Version, f64>,
    /// When it lost its owner other than by a handover to an heir. An owner of a later version ends that.
    pub deposed: Vec<(Version, f64)>,
    /// By version and weights: who synced them, and when.
    pub stored: BTreeMap<(Version, Name), Vec<(Name, f64)>>,
    pub saves: Vec<SavedLine>,
    pub reported_lost: Vec<Version>,
    /// Every hash that any line gave to each version.
    pub hashes: BTreeMap<Version, Vec<Name>>,
    pub joins: Vec<Join>,
}

pub struct LookupLine {
    pub t0: f64,
    pub t1: f64,
    pub hosts: Vec<Name>,
}

pub struct OrderLine {
    pub t: f64,
    pub kind: String,
    /// `None` for all parts.
    pub part: Option<String>,
}

#[derive(Default)]
pub struct Facts {
    names: IndexSet<String>,
    pub parts: BTreeMap<String, PartFacts>,
    /// The applied gradients whose ids fall in this group, each with its step's part, version and time.
    pub applied: Vec<(Name, Name, Version, f64)>,
    pub lookups: Vec<LookupLine>,
    /// In order of time.
    pub orders: Vec<OrderLine>,
    pub faults: FaultIntervals,
}

/// One of `count` shares of the parts, and of the gradients' ids. The first also takes the lookups.
#[derive(Clone, Copy)]
pub struct Group {
    pub index: u64,
    pub count: u64,
}

impl Group {
    fn has(self, name: &[u8]) -> bool {
        self.count == 1
            || BuildHasherDefault::<DefaultHasher>::new().hash_one(name) % self.count == self.index
    }

    fn part(self, parts: &mut BTreeMap<String, PartFacts>, name: String) -> Option<&mut PartFacts> {
        self.has(name.as_bytes()).then(|| parts.entry(name).or_default())
    }
}

impl Facts {
    pub fn read(record_files: &[RecordFile], group: Group) -> Result<Self, RecordError> {
        // Most lines are calls to other groups' parts, and finding that out is far cheaper than parsing them.
        let (part, gradients) = (Finder::new(r#""part":""#), Finder::new(r#""gradients""#));
        let wanted = |line: &[u8]| {
            let name =
                part.find(line).and_then(|at| line[at + part.needle().len()..].split(|&b| b == b'"').next());
            name.is_none_or(|name| group.has(name)) || gradients.find(line).is_some()
        };
        let (mut facts, mut faults) = (Self::default(), Vec::new());
        // The lab's logs come first, because they say whose lines can't be trusted.
        let (labs, nodes): (Vec<_>, Vec<_>) =
            record_files.iter().partition(|file| file.name.contains("lab-"));
        for file in labs.into_iter().chain(nodes) {
            let turns_writer = |(node, _, kind, _): &&FaultLine| {
                kind == FaultEvent::Hostile.name() && file.name.contains(&format!("/{node:.16}-"))
            };
            let lies_from =
                faults.iter().filter(turns_writer).map(|fault| fault.1).fold(f64::INFINITY, f64::min);
            file.read(0, wanted, |line| _ = facts.take(line, lies_from, group, &mut faults))?;
        }
        facts.faults = FaultIntervals::new(faults);
        facts.orders.sort_by(|a, b| a.t.total_cmp(&b.t));
        for part in facts.parts.values_mut() {
            let stored = &part.stored;
            let copies = |save: &SavedLine| stored.get(&(save.version, save.weights)).map_or(0, Vec::len);
            part.saves.retain(|save| !save.is_from_liar || copies(save) >= COPIES_MIN);
            part.calls.sort_by(|a, b| a.t1.total_cmp(&b.t1));
            part.reads.sort_by(|a, b| a.t.total_cmp(&b.t));
            part.owns.sort_by_key(|own| own.version);
            part.saves.sort_by(|a, b| a.version.cmp(&b.version).then(a.t.total_cmp(&b.t)));
        }
        Ok(facts)
    }

    pub fn text(&self, name: Name) -> &str {
        &self.names[name.0 as usize]
    }

    /// `None` if the line is about another group's part. From `lies_from` on its writer is hostile, and its lines
    /// only fill in the parts' ancestry.
    fn take(&mut self, line: Line, lies_from: f64, group: Group, faults: &mut Vec<FaultLine>) -> Option<()> {
        let Self { names, parts, applied, lookups, orders, .. } = self;
        let mut name = |text: String| Name(names.insert_full(text).0 as u32);
        match line {
            Line::Ask { t, .. }
            | Line::Call { t0: t, .. }
            | Line::Residual { t, .. }
            | Line::Stored { t, .. }
            | Line::Lost { t, .. }
                if t >= lies_from => {}
            Line::Step { node, part, t, parent, version: made, weights, .. } if t >= lies_from => {
                let (parent, version, weights) = (Some(version(parent)), version(made), name(weights));
                let step =
                    NewVersion { node: name(node), t, parent, version, weights, gradients: Vec::new() };
                group.part(parts, part)?.steps.push(step);
            }
            Line::Ask { node, part, op, id, t, .. } => {
                group.part(parts, part)?.asks.push(AskLine { call: (name(id), op), node: name(node), t });
            }
            Line::Call { client, node, part, op, id, t0, t1, outcome, version: shown, weights } => {
                let (part, version) = (group.part(parts, part)?, shown.map(version));
                if let Some((version, weights)) = version.zip(weights) {
                    part.hashed(version, name(weights));
                }
                let (client, node, outcome) = (name(client), name(node), name(outcome));
                part.calls.push(CallLine { call: (name(id), op), client, node, t0, t1, outcome, version });
            }
            Line::Read { client, part, t, version: read, weights } => {
                let (part, version) = (group.part(parts, part)?, version(read));
                if let Some(weights) = weights {
                    part.hashed(version, name(weights));
                }
                part.reads.push(ReadLine { client: name(client), t, version });
            }
            Line::Step { node, part, t, parent, version: made, weights, gradients, .. } => {
                let (made, gradients) = (version(made), gradients.unwrap_or_default());
                for (id, _) in gradients.iter().filter(|(id, _)| group.has(id.as_bytes())) {
                    applied.push((name(id.clone()), name(part.clone()), made, t));
                }
                let part = group.part(parts, part)?;
                let gradients = gradients.into_iter().map(|(id, at)| (name(id), version(at))).collect();
                let (parent, weights) = (Some(version(parent)), part.hashed(made, name(weights)));
                part.steps.push(NewVersion {
                    node: name(node),
                    t,
                    parent,
                    version: made,
                    weights,
                    gradients,
                });
            }
            Line::Residual { part, id, oldest, .. } => {
                group.part(parts, part)?.residuals.insert(name(id), version(oldest));
            }
            Line::Own { node, part, t, confirmed, parent, version: made, weights } => {
                let (part, parent, version) = (group.part(parts, part)?, parent.map(version), version(made));
                let weights = part.hashed(version, name(weights));
                part.confirmed.extend(confirmed.map(|t| (version, t)));
                part.owns.push(NewVersion {
                    node: name(node),
                    t,
                    parent,
                    version,
                    weights,
                    gradients: Vec::new(),
                });
            }
            Line::Stored { node, part, t, version: stamp, weights } => {
                let part = group.part(parts, part)?;
                let weights = part.hashed(version(stamp), name(weights));
                part.stored.entry((version(stamp), weights)).or_default().push((name(node), t));
            }
            Line::Saved { part, t, version: stamp, weights, holders } => {
                let (part, version) = (group.part(parts, part)?, version(stamp));
                let weights =
                    if t >= lies_from { name(weights) } else { part.hashed(version, name(weights)) };
                part.saves.push(SavedLine {
                    t,
                    version,
                    weights,
                    holders: holders.into_iter().map(name).collect(),
                    is_from_liar: t >= lies_from,
                });
            }
            Line::Deposed { part, t, version: last } | Line::Vacated { part, t, version: last } => {
                group.part(parts, part)?.deposed.push((version(last), t))
            }
            Line::Lost { part, lost, .. } => group.part(parts, part)?.reported_lost.push(version(lost)),
            Line::Order { t, kind, part } => orders.push(OrderLine { t, kind, part }),
            Line::Join(join) => group.part(parts, join.part.clone())?.joins.push(join),
            Line::Lookup { t0, t1, hosts, .. } if group.index == 0 => {
                lookups.push(LookupLine { t0, t1, hosts: hosts.into_iter().map(name).collect() });
            }
            Line::Fault { node, t, kind, until } => faults.push((node, t, kind, until)),
            Line::Lookup { .. } | Line::Suspect(_) | Line::Named { .. } | Line::Unknown => {}
        }
        Some(())
    }
}

impl PartFacts {
    fn hashed(&mut self, version: Version, weights: Name) -> Name {
        let hashes = self.hashes.entry(version).or_default();
        if !hashes.contains(&weights) {
            hashes.push(weights);
        }
        weights
    }
}
