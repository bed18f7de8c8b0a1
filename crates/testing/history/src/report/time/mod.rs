//! Where a run's time went, and how fast its members could have been. `docs/reference/reports.md` explains the rows.

mod sums;
mod table;

use std::collections::BTreeMap;
use std::fmt;

use hivemesh_model::Bench;
use serde::Serialize;

pub use sums::{Sums, class_of, window_s};
pub use table::Table;

use super::data::{NodeData, PartData, RunData};
use super::learning::UsefulTokens;
use super::recovery;
use crate::{RecordedRole, Setup};
use sums::CLASSES_MBPS;
use table::Column;

#[derive(Clone, Debug, Serialize)]
pub struct TimeTables {
    by_window: Table,
    milestones: Table,
    by_link: Table,
}

impl TimeTables {
    pub(super) fn new(setup: &Setup, data: &RunData, tokens: &UsefulTokens) -> Self {
        let members = data.volunteers().count() as f64;
        let scale = setup.stands_for.map_or(1.0, |full| full.rate_factor * members / full.nodes as f64);
        Self {
            by_window: by_window(setup, data, tokens, scale),
            milestones: milestones(data),
            by_link: by_link(setup, data, scale),
        }
    }

    pub(super) fn each(&self) -> impl Iterator<Item = &Table> {
        [&self.by_window, &self.milestones, &self.by_link]
            .into_iter()
            .filter(|table| !table.columns.is_empty())
    }

    pub(super) fn csv(&self) -> String {
        self.each().fold("table,column,row,value\n".into(), |csv, table| csv + &table.csv())
    }
}

impl fmt::Display for TimeTables {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.each().try_for_each(|table| writeln!(f, "{table}"))
    }
}

/// The lower of what the live members' links and their processors allow, on average between two times.
pub fn limit_tokens_per_s(setup: &Setup, data: &RunData, from: f64, until: f64) -> f64 {
    let token_bytes = setup.visits_per_token() * setup.visit_bytes();
    // A stand-in's model is a toy, whose size says nothing of its arithmetic.
    let cores = setup.cores_per_node.filter(|_| setup.stands_for.is_none()).unwrap_or(f64::INFINITY);
    let by_processor = 1e3 * cores / Bench::recorded().cpu_ms_per_token_of(&setup.spec);
    let limit = |second: usize| {
        let t = second as f64 + 0.5;
        let live = data.volunteers().filter(|(name, node)| t >= node.since && !data.faults.is_down(name, t));
        let (links, processors) = live.fold((0.0, 0.0), |(links, processors), (_, node)| {
            (links + node.member.narrower_mbps() * 125e3 / token_bytes, processors + by_processor)
        });
        f64::min(links, processors)
    };
    let seconds = from as usize..until.ceil() as usize;
    setup.rate_factor() * seconds.clone().map(limit).sum::<f64>() / seconds.len().max(1) as f64
}

fn grouped(data: &RunData, key: impl Fn(usize, usize) -> Option<usize>) -> BTreeMap<usize, Sums> {
    let mut groups = BTreeMap::<usize, Sums>::new();
    for (&(window, class), sums) in &data.sums {
        key(window, class).into_iter().for_each(|key| groups.entry(key).or_default().add(sums));
    }
    groups
}

fn by_window(setup: &Setup, data: &RunData, tokens: &UsefulTokens, scale: f64) -> Table {
    let length = window_s(data.train_s);
    let column = |(window, sums): (usize, Sums)| {
        let (from, until) = (window as f64 * length, data.train_s.min((window + 1) as f64 * length));
        let (mut column, members) = (Column::default(), sums.member_s / (until - from));
        column.put("members", members, 1.0);
        let stood_for = members * setup.rate_factor() / scale;
        column.put("tokens/s a member: the limit", limit_tokens_per_s(setup, data, from, until), stood_for);
        column.put("tokens/s a member: useful", tokens.per_s(from, until), stood_for);
        sums.describe(setup, scale, &mut column);
        (format!("{from:.0}-{until:.0}"), column)
    };
    let columns = grouped(data, |window, _| Some(window)).into_iter().map(column).collect();
    Table { title: "Where the time went, by seconds of the run".into(), columns }
}

/// It leaves out the first window, in which the swarm starts, if there is another.
fn by_link(setup: &Setup, data: &RunData, scale: f64) -> Table {
    let length = window_s(data.train_s);
    let first = usize::from(data.train_s > length);
    let from = first as f64 * length;
    let column = |(class, sums): (usize, Sums)| {
        let (mut column, members) = (Column::default(), sums.member_s / (data.train_s - from));
        column.put("members", members, 1.0);
        let is_theirs = |part: &&PartData| {
            let owner = part.owns.last().and_then(|own| data.nodes.get(&own.node));
            owner.is_some_and(|owner| class_of(&owner.member) == class)
        };
        for (kind, parts) in kinds_of_part(data) {
            let owned = parts.iter().filter(is_theirs).count() as f64;
            column.put(&format!("a member's parts at the end: {kind}"), owned, members);
        }
        sums.describe(setup, scale, &mut column);
        let until = CLASSES_MBPS.get(class + 1).map_or(String::new(), f64::to_string);
        (format!("{}-{until}", CLASSES_MBPS[class]), column)
    };
    let classes = grouped(data, |window, class| (window >= first).then_some(class));
    Table {
        title: format!("From {from} s, by a link's narrower direction in Mbps"),
        columns: classes.into_iter().map(column).collect(),
    }
}

fn kinds_of_part(data: &RunData) -> [(&'static str, &[PartData]); 2] {
    let (experts, shards) = data.parts.split_at(data.experts);
    [("experts", experts), ("shards", shards)]
}

/// When a part or a trainer got so far, which is infinite if it never did, and the node that it depended on.
type Arrival<'a> = (f64, Option<&'a NodeData>);

fn milestones(data: &RunData) -> Table {
    let mut columns = Vec::new();
    let mut add = |name: String, arrivals: Vec<Arrival>| {
        columns.extend((!arrivals.is_empty()).then(|| (name, tail(arrivals))));
    };
    let earliest = |times: &mut dyn Iterator<Item = f64>| times.fold(f64::INFINITY, f64::min);
    for (kind, parts) in kinds_of_part(data) {
        let owner_at = |part: &PartData, t| data.nodes.get(&part.owns.iter().rfind(|own| own.t <= t)?.node);
        let owned =
            parts.iter().map(|part| (part, earliest(&mut part.owns.iter().map(|own| own.serving_from))));
        add(format!("{kind} owned"), owned.map(|(part, t)| (t, owner_at(part, t))).collect());
        let saved = parts.iter().map(|part| (part, earliest(&mut part.saves.iter().map(|save| save.t))));
        add(format!("{kind} saved"), saved.map(|(part, t)| (t, owner_at(part, t))).collect());
    }
    let trainers =
        data.volunteers().map(|(_, node)| node).filter(|node| node.member.role == RecordedRole::Trainer);
    add(
        "first step".into(),
        trainers.map(|node| (node.first_step_s.unwrap_or(f64::INFINITY), Some(node))).collect(),
    );
    add("heir, after a crash".into(), recovery::failovers_s(data).into_iter().map(|s| (s, None)).collect());
    Table { title: "When they got there".into(), columns }
}

fn tail(mut arrivals: Vec<Arrival>) -> Column {
    arrivals.sort_by(|one, other| one.0.total_cmp(&other.0));
    let (mut column, count) = (Column::default(), arrivals.len());
    column.put("how many", count as f64, 1.0);
    column.put("how many never did", arrivals.iter().filter(|(t, _)| t.is_infinite()).count() as f64, 1.0);
    for (name, percent) in [("seconds: half", 50), ("seconds: 90%", 90), ("seconds: the last", 100)] {
        let (t, _) = arrivals[(percent * count).div_ceil(100) - 1];
        column.put(name, t, t.is_finite().into());
    }
    for (name, first) in [("all", 0), ("the last tenth", 9 * count / 10)] {
        let nodes = || arrivals[first..].iter().filter_map(|(_, node)| *node);
        let mbps = nodes().map(|node| node.member.narrower_mbps()).sum();
        column.put(&format!("narrower direction, Mbps: {name}"), mbps, nodes().count() as f64);
    }
    column
}
