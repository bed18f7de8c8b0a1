//! Volunteers' samples, added up by window of time and by class of link, and what each such sum says.

use std::collections::BTreeMap;

use hivemesh_world::Readings;

use super::table::Column;
use crate::report::messages;
use crate::{RecordedMember, RecordedRole, Setup};

const WINDOWS_MAX: f64 = 7.0;
const ROUND_TIMES_S: [f64; 8] = [10.0, 20.0, 30.0, 60.0, 120.0, 300.0, 600.0, 1800.0];
/// Where classes of link begin, by the narrower direction.
pub const CLASSES_MBPS: [f64; 7] = [0.0, 2.0, 5.0, 15.0, 20.0, 30.0, 100.0];

/// The counters whose labels are shown as shares of their total, whatever those labels are.
const SHARED_OUT: [(&str, &str); 4] = [
    ("steps_limited_by", "steps limited by, %"),
    ("forward_rows", "forward rows, %"),
    ("backward_rows", "backward rows, %"),
    ("refusals", "refusals, %"),
];

pub fn window_s(train_s: f64) -> f64 {
    let least = train_s / WINDOWS_MAX;
    ROUND_TIMES_S.into_iter().find(|&round| round >= least).unwrap_or((least / 3600.0).ceil() * 3600.0)
}

pub fn class_of(member: &RecordedMember) -> usize {
    CLASSES_MBPS.iter().rposition(|&least| least <= member.narrower_mbps()).unwrap_or(0)
}

#[derive(Clone, Default)]
pub struct Sums {
    meter: Readings,
    /// Each gauge's readings, weighted by their seconds, and those seconds.
    gauges: BTreeMap<String, [f64; 2]>,
    pub member_s: f64,
    trainer_s: f64,
    cpu_s: f64,
    /// What the uplinks and the downlinks could have carried.
    link_bytes: [f64; 2],
}

impl Sums {
    pub fn of_sample(member: &RecordedMember, over_s: f64, meter: Readings, cpu_s: f64) -> Self {
        let gauges = meter.gauges.iter().map(|(name, value)| (name.to_string(), [value * over_s, over_s]));
        Self {
            gauges: gauges.collect(),
            meter,
            member_s: over_s,
            trainer_s: if member.role == RecordedRole::Trainer { over_s } else { 0.0 },
            cpu_s,
            link_bytes: [member.up_mbps, member.down_mbps.unwrap_or(0.0)].map(|mbps| mbps * 125e3 * over_s),
        }
    }

    pub fn add(&mut self, other: &Self) {
        let add = |sums: &mut [f64; 2], more: &[f64; 2]| *sums = [sums[0] + more[0], sums[1] + more[1]];
        self.meter.merge(&other.meter);
        other.gauges.iter().for_each(|(name, more)| add(self.gauges.entry(name.clone()).or_default(), more));
        add(&mut self.link_bytes, &other.link_bytes);
        self.member_s += other.member_s;
        self.trainer_s += other.trainer_s;
        self.cpu_s += other.cpu_s;
    }

    /// `scale` is how many times a member's rate of tokens the member that it stands for has.
    pub fn describe(&self, setup: &Setup, scale: f64, column: &mut Column) {
        self.describe_steps(setup, scale, column);
        self.describe_machines(setup, column);
        let (sent, applied) = (self.total("bytes_sent"), self.meter.counter("visits", "applied") as f64);
        column.put("bytes: sent by a member, KB/s", sent / 1e3, self.member_s);
        column.put("bytes: rows that were applied, %", 100.0 * applied * setup.visit_bytes(), sent);
        column.put_each("bytes by purpose, %", messages::bytes_by_kind(&self.meter), sent / 100.0);
        column.put_each("bytes dropped, % of sent", self.labels("bytes_dropped"), sent / 100.0);
        for (counter, heading) in SHARED_OUT {
            column.put_each(heading, self.labels(counter), self.total(counter) / 100.0);
        }
        for (name, [sum, seconds]) in &self.gauges {
            if let Some(link) = name.strip_suffix("link_bytes_per_s") {
                column.put(&format!("links: {link}link as its node rates it, Mbps"), sum / 125e3, *seconds);
            }
        }
        column.put("links: uplink, Mbps", self.link_bytes[0] / 125e3, self.member_s);
        column.put("links: downlink, Mbps", self.link_bytes[1] / 125e3, self.member_s);
    }

    fn describe_steps(&self, setup: &Setup, scale: f64, column: &mut Column) {
        for (label, visits) in self.labels("visits") {
            let tokens = scale * visits as f64 / setup.visits_per_token();
            column.put(&format!("tokens/s a member: {label}"), tokens, self.member_s);
        }
        if let Some(steps) = self.meter.histograms.get("step_s") {
            column.put("a step, s: mean", steps.sum, steps.count as f64);
            column.put("a step, s: median", steps.quantile(0.5), 1.0);
            column.put("a step, s: p99", steps.quantile(0.99), 1.0);
            column.put_each("a step's phases, s", self.labels("step_ms"), 1e3 * steps.count as f64);
        }
        column.put("means: steps in flight at a trainer", self.total("step_ms") / 1e3, self.trainer_s);
        column.put("means: requests/s from a member", self.total("requests"), self.member_s);
        for name in ["round_s", "call_s", "rows_per_call", "staleness", "expert_unsaved_age_s"] {
            if let Some(seen) = self.meter.histograms.get(name) {
                column.put(&format!("means: {name}"), seen.sum, seen.count as f64);
            }
        }
    }

    fn describe_machines(&self, setup: &Setup, column: &mut Column) {
        let uses = [
            ("computing", self.cpu_s, self.member_s * setup.cores_per_node.unwrap_or(0.0)),
            ("sending", self.total("bytes_sent"), self.link_bytes[0]),
            ("receiving", self.total("bytes_received"), self.link_bytes[1]),
            ("on disk", self.total("disk_us") / 1e6, self.member_s),
        ];
        let mut busiest = 0.0;
        for (name, used, capacity) in uses.into_iter().filter(|&(_, used, capacity)| used * capacity > 0.0) {
            column.put(&format!("busy, %: {name}"), 100.0 * used, capacity);
            busiest = f64::max(busiest, used / capacity);
        }
        column.put("busy, %: waiting, even the busiest of these", 100.0 * (1.0 - busiest).max(0.0), 1.0);
        column.put_each("cores", self.labels("job_cpu_us"), 1e6 * self.member_s);
        if self.cpu_s > 0.0 {
            column.put("cores: the rest", self.cpu_s - self.total("job_cpu_us") / 1e6, self.member_s);
            column.put("cores: all", self.cpu_s, self.member_s);
        }
    }

    fn total(&self, counter: &str) -> f64 {
        self.meter.total(counter) as f64
    }

    fn labels(&self, counter: &str) -> BTreeMap<String, u64> {
        let labels = self.meter.counters.get(counter).into_iter().flatten();
        labels.map(|(label, &count)| (label.to_string(), count)).collect()
    }
}
