//! What was done to each node, and when: the `fault` lines as stretches of time.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use crate::FaultEvent;
use crate::contract::STALE_DISK_AGE_S;

/// How far the streamed record of a machine may have been behind when the machine was lost, and how long
/// the machine may have outlived it. New files are found twice a second; the rest is a guess for a busy machine.
const RECORD_LAG_S: f64 = 10.0;

#[derive(Clone, Debug)]
pub struct FaultInterval {
    pub kind: String,
    pub from: f64,
    /// Equal to `from` for a fault that takes no time, and infinite for one that never ended.
    pub until: f64,
}

impl FaultInterval {
    pub fn is(&self, fault: FaultEvent) -> bool {
        self.kind == fault.name()
    }

    pub fn stops_the_node(&self) -> bool {
        self.is(FaultEvent::Down) || self.is(FaultEvent::Paused)
    }
}

/// A `fault` line's node, time, kind and `until`.
pub type FaultLine = (String, f64, String, Option<f64>);

#[derive(Default)]
pub struct FaultIntervals(BTreeMap<String, Vec<FaultInterval>>);

impl FaultIntervals {
    pub fn new(mut lines: Vec<FaultLine>) -> Self {
        lines.sort_by(|a, b| a.1.total_cmp(&b.1));
        let mut by_node = BTreeMap::<_, Vec<FaultInterval>>::new();
        for (node, t, kind, until) in lines {
            let faults = by_node.entry(node).or_default();
            let fault = FaultInterval { kind, from: t, until: until.unwrap_or(t) };
            if fault.is(FaultEvent::Up) || fault.is(FaultEvent::Resumed) || fault.is(FaultEvent::Down) {
                let closed = if fault.is(FaultEvent::Up) { FaultEvent::Down } else { FaultEvent::Paused };
                faults
                    .iter_mut()
                    .filter(|open| open.is(closed))
                    .for_each(|open| open.until = open.until.min(t));
            }
            let repeats = faults.iter().any(|open| open.kind == fault.kind && open.until == f64::INFINITY);
            if fault.stops_the_node() {
                faults.extend((!repeats).then_some(FaultInterval { until: f64::INFINITY, ..fault }));
            } else if !fault.is(FaultEvent::Up) && !fault.is(FaultEvent::Resumed) {
                faults.push(fault);
            }
        }
        Self(by_node)
    }

    pub fn all(&self) -> impl Iterator<Item = (&str, &FaultInterval)> {
        self.0.iter().flat_map(|(node, faults)| faults.iter().map(move |fault| (node.as_str(), fault)))
    }

    pub fn of(&self, node: &str) -> &[FaultInterval] {
        self.0.get(node).map_or(&[], Vec::as_slice)
    }

    /// Those that act on `node` at any time from `from` to `until`.
    pub fn during(
        &self,
        node: &str,
        from: f64,
        until: f64,
    ) -> impl Iterator<Item = &FaultInterval> + use<'_> {
        self.of(node).iter().filter(move |fault| fault.from <= until && fault.until >= from)
    }

    pub fn is_down(&self, node: &str, t: f64) -> bool {
        self.during(node, t, t).any(|fault| fault.is(FaultEvent::Down) && fault.until > t)
    }

    /// Whether the node had turned hostile by `t`. It is never trusted again.
    pub fn is_hostile(&self, node: &str, t: f64) -> bool {
        self.of(node).iter().any(|fault| fault.is(FaultEvent::Hostile) && fault.from <= t)
    }

    /// If the node's machine was lost: the stretch of time for which its lines may be missing.
    pub fn unrecorded(&self, node: &str) -> Option<RangeInclusive<f64>> {
        let lost = self.of(node).iter().find(|fault| fault.is(FaultEvent::RecordLost))?;
        Some(lost.from - RECORD_LAG_S..=lost.from + RECORD_LAG_S)
    }

    /// Whether a file that `node` synced at `stored_t` had been taken from it by `t`.
    pub fn lost_file(&self, node: &str, stored_t: f64, t: f64) -> bool {
        let crashed_before = |t| {
            let crashes = self.of(node).iter().filter(|fault| fault.is(FaultEvent::Down) && fault.from <= t);
            crashes.map(|crash| crash.from).next_back().unwrap_or(t)
        };
        let machine_lost = |fault: &FaultInterval| fault.is(FaultEvent::RecordLost) && fault.from <= t;
        let keeps_nothing = |fault: &FaultInterval| fault.is(FaultEvent::NoStore) && fault.from <= t;
        self.of(node).iter().any(|fault| machine_lost(fault) || keeps_nothing(fault))
            || self.during(node, stored_t, t).any(|fault| {
                fault.is(FaultEvent::DiskLost)
                    || fault.is(FaultEvent::DiskCorrupt)
                    || fault.is(FaultEvent::DiskStale)
                        && stored_t >= crashed_before(fault.from) - STALE_DISK_AGE_S
            })
    }
}
