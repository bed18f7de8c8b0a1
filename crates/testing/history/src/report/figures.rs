//! The numbers of `report.json`. `docs/reference/reports.md` defines each.

use std::collections::BTreeMap;

use hivemesh_world::Readings;
use serde::Serialize;

use super::BIN_S;
use super::data::{NodeData, RunData};
use super::incidents::{self, Crash, PowerCut, StormFigures};
use super::learning::{self, UsefulTokens};
use super::messages::{self, MessageFigures};
use super::recovery;
use super::spread::{Spread, ratio, rounded};
use super::stalls::{Stall, stalls};
use super::suspects::{SuspectFigures, suspects};
use super::time::{TimeTables, limit_tokens_per_s};
use crate::Exported;
use crate::{RecordedRole, Setup};

/// What counting bytes with one byte of context scores on the benchmark corpus.
const BIGRAM_BPB: f64 = 3.53;
const OUTCOMES: [&str; 5] = ["ok", "busy", "stale", "duplicate", "timeout"];
const PURPOSES: [&str; 6] = ["calls", "trunk", "saves", "dht", "custody", "relay"];

type Counts = BTreeMap<String, u64>;

#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    pub name: String,
    pub seed: u64,
    pub nodes: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stands_for_nodes: Option<usize>,
    /// Only with a hollow model: the real seconds in each of the report's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub slowdown: Option<f64>,
    pub train_s: f64,
    pub target_bpb: f64,
    pub time_to_target_s: Option<f64>,
    pub time_to_3_53_s: Option<f64>,
    pub saved_bpb: Vec<(f64, f64)>,
    pub live_bpb: Vec<(f64, u64, f64)>,
    pub experts_reset_bpb: Option<f64>,
    pub useful_tokens_per_s: f64,
    pub useful_tokens: Vec<(f64, f64)>,
    pub link_limit_tokens_per_s: f64,
    pub limit_tokens_per_s: f64,
    pub useful_byte_share: Option<f64>,
    pub time: TimeTables,
    pub wire_bytes_per_visit: Option<f64>,
    pub bytes: Counts,
    pub bytes_by_kind: Counts,
    pub messages: BTreeMap<String, MessageFigures>,
    pub most_bytes_over_median: Option<f64>,
    pub step_s: Spread,
    pub call_s: Spread,
    pub lookup_s: Spread,
    pub join_s: Spread,
    pub failover_s: Spread,
    pub unsaved_age_s: Spread,
    pub repair_s: Spread,
    pub staleness: Spread,
    pub trunk_gap_s: Spread,
    pub trunk_drift_percent: Spread,
    pub trunk_lag_percent: Spread,
    pub save_movement_percent: Spread,
    pub served_disagreement_percent: Spread,
    pub calls: Counts,
    pub refusals: Counts,
    pub forward_rows: Counts,
    pub backward_rows: Counts,
    pub calls_by_role: BTreeMap<RecordedRole, Counts>,
    pub top5_call_share: Option<f64>,
    pub experts_updated_share: Option<f64>,
    pub least_learned_share: Option<f64>,
    pub experts_callable_at_end_share: Option<f64>,
    pub nat_trainer_rate_share: Option<f64>,
    pub node_rss_mb: Spread,
    /// The system's own high-water mark, which also sees between samples.
    pub node_peak_rss_mb: Spread,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub export: Option<Exported>,
    pub node_cores: Spread,
    pub crashes: Vec<Crash>,
    pub power_cuts: Vec<PowerCut>,
    pub storms: Vec<StormFigures>,
    pub suspects: Vec<SuspectFigures>,
    pub stalls: Vec<Stall>,
    /// `None` if the run ended before they were asked.
    pub councils_stopped: Option<usize>,
    pub parts_without_holders: usize,
    /// Every histogram and counter that any node kept, for whoever is looking for a bottleneck.
    pub meter_histograms: BTreeMap<String, Spread>,
    pub meter_counters: BTreeMap<String, Counts>,
    pub unplanned_exits: usize,
    pub unplanned_exit_reasons: Vec<String>,
    pub void: Option<String>,
}

impl Figures {
    /// What can't be saved or served at the end. That breaks no promise, but no verdict may leave it out.
    pub fn standstill(&self) -> Option<String> {
        let parts = self.parts_without_holders;
        let councils = self.councils_stopped.map_or("unknown".into(), |count| count.to_string());
        (self.councils_stopped > Some(0) || parts > 0)
            .then(|| format!("stopped councils: {councils}; parts without a running holder: {parts}"))
    }

    pub(super) fn new(setup: &Setup, data: &RunData) -> Self {
        let mut meter = Readings::default();
        data.meters.values().for_each(|readings| meter.merge(readings));
        let spread = |name| Spread::from(meter.histograms.get(name));
        let tokens = UsefulTokens::count(data, setup);
        let bins = (0..data.binned.len()).map(|bin| ((bin * BIN_S) as f64, ((bin + 1) * BIN_S) as f64));
        let steps = || data.experts().iter().flat_map(|expert| &expert.steps);
        let applied_visits: u64 =
            steps().filter(|step| data.during_run(step.t)).map(|step| step.visits).sum();
        let updated =
            |expert: &&_| learning::surviving_steps(data, expert).iter().any(|step| step.visits > 0);
        let volunteers = || data.volunteers().map(|(_, node)| node);
        let trainers = || volunteers().filter(|node| node.member.role == RecordedRole::Trainer);
        let rss_mb =
            |node: &NodeData| node.samples.iter().filter_map(|sample| sample.rss_mb).reduce(f64::max);
        let peak_rss_mb =
            |node: &NodeData| node.samples.iter().filter_map(|sample| sample.peak_rss_mb).reduce(f64::max);
        let sent: Spread = volunteers().map(|node| node.sent_bytes as f64).collect();
        let unfinished = (data.slices_ended == 0).then(|| "the lab stopped before the end of the run".into());
        Self {
            name: setup.name.clone(),
            seed: setup.seed,
            nodes: volunteers().count(),
            stands_for_nodes: setup.stands_for.map(|full| full.nodes),
            slowdown: setup.slowdown,
            train_s: setup.train_s,
            target_bpb: setup.target_bpb,
            time_to_target_s: learning::time_to(setup.target_bpb, &data.saved_bpb).map(rounded),
            time_to_3_53_s: learning::time_to(BIGRAM_BPB, &data.saved_bpb).map(rounded),
            saved_bpb: data.saved_bpb.iter().map(|&(t, bpb)| (rounded(t), rounded(bpb))).collect(),
            live_bpb: (data.live_points.values())
                .map(|&(t, point)| (rounded(t), point.tokens, rounded(point.bits_per_byte)))
                .collect(),
            experts_reset_bpb: data.experts_reset_bpb.map(rounded),
            useful_tokens_per_s: rounded(tokens.per_s(0.0, setup.train_s)),
            useful_tokens: bins
                .map(|(from, until)| (until.min(setup.train_s), rounded(tokens.per_s(from, until))))
                .collect(),
            link_limit_tokens_per_s: rounded(setup.rate_factor() * link_limit_tokens_per_s(setup, data)),
            limit_tokens_per_s: rounded(limit_tokens_per_s(setup, data, 0.0, setup.train_s)),
            useful_byte_share: ratio(
                applied_visits as f64 * setup.visit_bytes(),
                meter.total("bytes_sent") as f64,
            ),
            time: TimeTables::new(setup, data, &tokens),
            wire_bytes_per_visit: ratio(meter.total("bytes_sent") as f64, applied_visits as f64),
            bytes: counts(&meter, "bytes_sent", &PURPOSES),
            bytes_by_kind: messages::bytes_by_kind(&meter),
            messages: messages::by_kind(&meter),
            most_bytes_over_median: sent.max.zip(sent.p50).and_then(|(most, median)| ratio(most, median)),
            step_s: spread("step_s"),
            call_s: spread("call_s"),
            lookup_s: spread("lookup_s"),
            join_s: data.joins_s.iter().copied().collect(),
            failover_s: recovery::failovers_s(data).into_iter().collect(),
            unsaved_age_s: learning::unsaved_ages_s(data).into_iter().collect(),
            repair_s: recovery::repairs_s(data).into_iter().collect(),
            staleness: spread("staleness"),
            trunk_gap_s: trainers().map(|node| node.trunk_gap_s).collect(),
            trunk_drift_percent: spread("trunk_drift_percent"),
            trunk_lag_percent: spread("trunk_lag_percent"),
            save_movement_percent: spread("save_movement_percent"),
            served_disagreement_percent: spread("served_disagreement_percent"),
            calls: counts(&meter, "calls", &OUTCOMES),
            refusals: counts(&meter, "refusals", &[]),
            forward_rows: counts(&meter, "forward_rows", &[]),
            backward_rows: counts(&meter, "backward_rows", &[]),
            calls_by_role: data.meters.iter().map(|(&role, own)| (role, counts(own, "calls", &[]))).collect(),
            top5_call_share: top5_share(&data.visits),
            experts_updated_share: ratio(
                data.experts().iter().filter(updated).count() as f64,
                data.experts as f64,
            ),
            least_learned_share: volunteers()
                .filter_map(|node| ratio(node.rows_learned as f64, node.rows_sent as f64))
                .min_by(f64::total_cmp),
            experts_callable_at_end_share: data.callable_share.map(rounded),
            nat_trainer_rate_share: nat_trainer_rate_share(&trainers().collect::<Vec<_>>()),
            node_rss_mb: volunteers().filter_map(rss_mb).collect(),
            node_peak_rss_mb: volunteers().filter_map(peak_rss_mb).collect(),
            export: data.export,
            node_cores: (volunteers().filter(|node| node.cpu_s > 0.0))
                .filter_map(|node| ratio(node.cpu_s, node.sampled_s()))
                .collect(),
            stalls: stalls(setup, data),
            councils_stopped: data.councils_stopped.map(|(_, count)| count),
            parts_without_holders: recovery::parts_without_holders(data),
            crashes: incidents::crashes(data, &tokens),
            power_cuts: incidents::power_cuts(data),
            storms: incidents::storms(data),
            suspects: suspects(data),
            meter_histograms: meter.histograms.keys().map(|name| (name.to_string(), spread(name))).collect(),
            meter_counters: meter
                .counters
                .keys()
                .map(|name| (name.to_string(), counts(&meter, name, &[])))
                .collect(),
            unplanned_exits: data.unplanned_exits.len(),
            unplanned_exit_reasons: data.unplanned_exits.clone(),
            void: data.void.clone().or(unfinished),
        }
    }
}

fn counts(meter: &Readings, name: &str, always: &[&str]) -> Counts {
    let counted =
        meter.counters.get(name).into_iter().flatten().map(|(label, &count)| (label.to_string(), count));
    always.iter().map(|&label| (label.into(), 0)).chain(counted).collect()
}

/// The mean over the run, at one byte a number and four vectors a visit.
fn link_limit_tokens_per_s(setup: &Setup, data: &RunData) -> f64 {
    let seconds = || (0..setup.train_s.ceil() as usize).map(|second| second as f64 + 0.5);
    let uplink_bytes = data.volunteers().map(|(name, node)| {
        let live_s = seconds().filter(|&t| t >= node.since && !data.faults.is_down(name, t)).count();
        node.member.up_mbps * 1e6 / 8.0 * live_s as f64
    });
    let token_bytes = 4.0 * setup.visits_per_token() * setup.spec.expert_width as f64;
    uplink_bytes.fold(0.0, |sum, bytes| sum + bytes) / seconds().count() as f64 / token_bytes
}

/// The last of the busiest 5% counts in part, so that the figure doesn't jump with the grid's size.
fn top5_share(visits: &[u64]) -> Option<f64> {
    let mut visits = visits.to_vec();
    visits.sort_by(|a, b| b.cmp(a));
    let top = 0.05 * visits.len() as f64;
    let drawn =
        visits.iter().enumerate().map(|(rank, &count)| (top - rank as f64).clamp(0.0, 1.0) * count as f64);
    ratio(drawn.sum(), visits.iter().sum::<u64>() as f64)
}

/// Each trainer's rate is over the time for which it ran.
fn nat_trainer_rate_share(trainers: &[&NodeData]) -> Option<f64> {
    let mean_rate = |behind_nat| {
        let group = trainers.iter().filter(|node| node.member.behind_nat == behind_nat);
        let rates: Vec<_> =
            group.filter_map(|node| ratio(node.applied_visits as f64, node.sampled_s())).collect();
        ratio(rates.iter().sum(), rates.len() as f64)
    };
    ratio(mean_rate(true)?, mean_rate(false)?)
}
