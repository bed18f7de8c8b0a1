//! The report in a few lines of plain text. The page shows the same rows.

use std::fmt;

use super::{Figures, Report, Spread};

/// To three digits or so; a dash for nothing.
pub fn number(value: impl Into<Option<f64>>) -> String {
    match value.into() {
        None => "–".into(),
        Some(value) if value >= 1e9 => format!("{value:.1e}"),
        Some(value) if value >= 100.0 || value == value.round() => format!("{value:.0}"),
        Some(value) if value >= 10.0 => format!("{value:.1}"),
        Some(value) => format!("{value:.2}"),
    }
}

pub fn percent(share: Option<f64>) -> String {
    // A share just under 1 must not be rounded up to 100%.
    let shown = |share: f64| if share < 1.0 { share.min(0.999) } else { share };
    share.map_or_else(|| number(None), |share| format!("{:.1}%", shown(share) * 100.0))
}

pub fn seconds(time: Option<f64>) -> String {
    time.map_or_else(|| "not reached".into(), |time| format!("{time:.0} s"))
}

impl Figures {
    pub fn final_bpb(&self) -> Option<f64> {
        self.saved_bpb.last().map(|&(_, bpb)| bpb)
    }

    pub fn calls_ok_share(&self) -> Option<f64> {
        let total: u64 = self.calls.values().sum();
        (total > 0).then(|| self.calls["ok"] as f64 / total as f64)
    }

    pub(super) fn spreads(&self) -> [(&'static str, Spread); 15] {
        [
            ("step, s", self.step_s),
            ("call, s", self.call_s),
            ("lookup, s", self.lookup_s),
            ("join, s", self.join_s),
            ("failover, s", self.failover_s),
            ("unsaved age, s", self.unsaved_age_s),
            ("repair, s", self.repair_s),
            ("trunk gap, s", self.trunk_gap_s),
            ("trunk drift, %", self.trunk_drift_percent),
            ("trunk lag, %", self.trunk_lag_percent),
            ("save movement, %", self.save_movement_percent),
            ("served against saved, %", self.served_disagreement_percent),
            ("staleness", self.staleness),
            ("node memory, MB", self.node_rss_mb),
            ("node cores", self.node_cores),
        ]
    }

    pub(super) fn shares(&self) -> [(&'static str, String); 8] {
        [
            ("experts updated", percent(self.experts_updated_share)),
            ("worst host's rows learned from", percent(self.least_learned_share)),
            ("experts callable at the end", percent(self.experts_callable_at_end_share)),
            ("visits to the top 5% of experts", percent(self.top5_call_share)),
            ("NAT trainers' rate, of open ones'", percent(self.nat_trainer_rate_share)),
            ("bytes that were applied rows", percent(self.useful_byte_share)),
            ("wire bytes a visit", number(self.wire_bytes_per_visit)),
            ("most bytes sent, over the median", number(self.most_bytes_over_median)),
        ]
    }

    pub(super) fn incidents(&self) -> Vec<String> {
        let crashes = self.crashes.iter().map(|crash| {
            let kept = percent(crash.share_kept);
            format!(
                "at {:.0} s, {} nodes went down; the next 30 s kept {kept} of the useful tokens",
                crash.t, crash.nodes
            )
        });
        let cuts = self.power_cuts.iter().map(|cut| {
            let (before, after) = (number(cut.saved_bpb_before), number(cut.saved_bpb_after));
            format!(
                "at {:.0} s, {} nodes lost power; the saved loss went from {before} to {after}",
                cut.t, cut.nodes
            )
        });
        let storms = self.storms.iter().map(|storm| {
            format!(
                "at {:.0} s, a storm took a host from {} to {} answers/s, from {} to {} rows/s and from {} to {} MB; {} of failures were refusals",
                storm.t,
                number(storm.answers_per_s_before),
                number(storm.answers_per_s_during),
                number(storm.rows_per_s_before),
                number(storm.rows_per_s_during),
                number(storm.rss_mb_before),
                number(storm.rss_mb_during_max),
                percent(storm.refused_share_of_failures),
            )
        });
        let exits = self.unplanned_exit_reasons.iter().map(|why| format!("UNPLANNED EXIT of {why}"));
        let stalled =
            self.stalls.first().map(|first| format!("{} STALLED parts, first {first}", self.stalls.len()));
        let void = self.void.iter().map(|why| format!("VOID: {why}"));
        crashes
            .chain(cuts)
            .chain(storms)
            .chain(self.suspects.iter().map(ToString::to_string))
            .chain(stalled)
            .chain(self.standstill().map(|counts| format!("AT THE END, {counts}")))
            .chain(exits)
            .chain(void)
            .collect()
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}, seed {}: {} nodes for {} s", self.name, self.seed, self.nodes, self.train_s)?;
        if let Some(nodes) = self.stands_for_nodes {
            let each = number(self.useful_tokens_per_s / nodes as f64);
            writeln!(f, "  a stand-in for {nodes} nodes, which would each make {each} useful tokens/s")?;
        }
        if let Some(slowdown) = self.slowdown {
            writeln!(f, "  a hollow model, which has no loss; each of these seconds took {slowdown} s")?;
        }
        let counts = |counts: &std::collections::BTreeMap<String, u64>| {
            let total = counts.values().sum::<u64>() as f64;
            let shares = counts.iter().filter(|(_, count)| **count > 0);
            let shares =
                shares.map(|(name, &count)| format!("{name} {}", percent(Some(count as f64 / total))));
            shares.collect::<Vec<_>>().join(", ")
        };
        let (target, bigram) = (seconds(self.time_to_target_s), seconds(self.time_to_3_53_s));
        let (saved, reset) = (number(self.final_bpb()), number(self.experts_reset_bpb));
        let (tokens, limit) = (number(self.useful_tokens_per_s), number(self.limit_tokens_per_s));
        let rows = [
            ("time to target", format!("{target} ({} bits per byte; 3.53: {bigram})", self.target_bpb)),
            ("saved bits per byte", format!("{saved} ({reset} with the experts reset)")),
            ("useful tokens/s", format!("{tokens} (links and processors allow {limit})")),
            ("calls", counts(&self.calls)),
            ("refusals", counts(&self.refusals)),
            ("bytes", counts(&self.bytes)),
        ];
        rows.iter().chain(&self.shares()).try_for_each(|(name, value)| writeln!(f, "  {name:<34}{value}"))?;
        writeln!(f, "  {:<22}{:>10}{:>9}{:>9}{:>9}", "", "n", "p50", "p99", "max")?;
        for (name, Spread { n, p50, p99, max }) in
            self.spreads().into_iter().filter(|(_, spread)| spread.n > 0)
        {
            writeln!(f, "  {name:<22}{n:>10}{:>9}{:>9}{:>9}", number(p50), number(p99), number(max))?;
        }
        write!(f, "\n{}", self.time)?;
        self.incidents().iter().try_for_each(|incident| writeln!(f, "  {incident}"))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.figures.iter().try_for_each(|figures| figures.fmt(f))?;
        for loss in &self.verdict.losses {
            writeln!(f, "  LOST at {:.0} s: every copy of {} at version {}", loss.t, loss.part, loss.lost)?;
        }
        for (name, tally) in self.verdict.promises.each() {
            writeln!(f, "  promise {name:<14}{:>10} checked, {} broken", tally.checked, tally.violations)?;
            tally
                .examples
                .iter()
                .try_for_each(|example| writeln!(f, "    at {:.3} s, {}", example.t, example.what))?;
        }
        match self.verdict.promises.violations() {
            0 => write!(f, "every promise held"),
            count => write!(f, "promises were broken {count} times"),
        }
    }
}
