//! A fault chooses its victims, is injected into each, and later heals.

use std::collections::BTreeSet;
use std::time::Duration;

use hivemesh_history::FaultEvent;
use hivemesh_links::{Cut, Distances, Host, Path, PathOverride};
use hivemesh_world::{Attack, Rng};
use rand::Rng as _;

use super::{Departure, Nemesis, Pending, Roles};
use crate::file::{Blocked, DiskFate, Fault, FaultKind, LinkFault, Span};
use crate::limits::{JOIN_LIMIT, STALE_AGE};
use crate::{Action, Condition, DiskLeft, Ending, PlannedMember, Storm};

/// What a lasting fault does to one machine's [`Condition`], with its ranges drawn.
pub(super) enum Impairment {
    Line { up_mbps: Option<f64>, down_mbps: Option<f64>, queue_ms: Option<f64> },
    Clock { offset_s: f64, drift_ppm: f64 },
    Cpu { factor: f64 },
    Disk { fsync: Duration, full: bool },
    Attack(Attack),
}

impl Impairment {
    fn draw(kind: &FaultKind, rng: &mut Rng) -> Option<Self> {
        Some(match *kind {
            FaultKind::Link(LinkFault { up_mbps, down_mbps, queue_ms, .. }) => {
                let [up_mbps, down_mbps, queue_ms] =
                    [up_mbps, down_mbps, queue_ms].map(|figure| figure.map(|span| span.draw(rng)));
                Self::Line { up_mbps, down_mbps, queue_ms }
            }
            FaultKind::Clock { offset_s, drift_ppm } => {
                Self::Clock { offset_s: offset_s.draw(rng), drift_ppm: drift_ppm.draw(rng) }
            }
            FaultKind::Cpu { factor } => Self::Cpu { factor: factor.draw(rng) },
            FaultKind::Disk { fsync_ms, full, .. } => {
                Self::Disk { fsync: fsync_ms.draw_seconds(rng) / 1000, full }
            }
            FaultKind::BadGradients {} => Self::Attack(Attack::BadGradients),
            FaultKind::Hostile { attack } => Self::Attack(attack),
            _ => return None,
        })
    }

    pub fn apply_to(&self, condition: &mut Condition) {
        match *self {
            Self::Line { up_mbps, down_mbps, queue_ms } => {
                let access = &mut condition.access;
                access.up_mbps = up_mbps.unwrap_or(access.up_mbps);
                access.down_mbps = down_mbps.unwrap_or(access.down_mbps);
                access.queue_ms = queue_ms.unwrap_or(access.queue_ms);
            }
            Self::Clock { offset_s, drift_ppm } => {
                (condition.clock_offset_s, condition.clock_drift_ppm) = (offset_s, drift_ppm);
            }
            Self::Cpu { factor } => condition.cpu_factor *= factor,
            Self::Disk { fsync, full } => {
                condition.fsync += fsync;
                condition.disk_full |= full;
            }
            Self::Attack(attack) => condition.attacks = condition.attacks.with(attack),
        }
    }
}

impl Nemesis {
    pub(super) fn schedule_faults(&mut self) {
        let scenario = self.plan.scenario.clone();
        for (index, fault) in scenario.faults.iter().enumerate() {
            let at = fault.at_s.draw_seconds(&mut scenario.rng("fault time", index));
            let mut choose_at = at;
            if let FaultKind::Storm { .. } = fault.kind {
                for host in self.brought_by(index) {
                    self.schedule(at.saturating_sub(JOIN_LIMIT), Pending::Start { host, new_address: false });
                }
            } else if leaves_stale_disks(fault) && fault.depends_on_state() {
                // Nobody knows yet whose disk will be wanted.
                let nodes: Vec<_> =
                    self.plan.members.iter().filter(|m| m.is_node()).map(|m| m.host).collect();
                for host in nodes {
                    self.schedule(
                        at.saturating_sub(STALE_AGE),
                        Pending::Act(Action::CopyDisk(host, index as u32)),
                    );
                }
            } else if leaves_stale_disks(fault) {
                choose_at = at.saturating_sub(STALE_AGE);
            }
            self.schedule(choose_at, Pending::Choose { fault: index, at });
        }
    }

    pub(super) fn choose(&mut self, index: usize, at: Duration, roles: &dyn Roles) {
        let fault = self.plan.scenario.faults[index].clone();
        let rng = &mut self.plan.scenario.rng("fault", index);
        let spread = fault.spread_s.map_or(Duration::ZERO, |span| span.draw_seconds(rng));
        let mut lasts = fault.for_s;
        let mut hosts = match fault.kind {
            FaultKind::Storm { .. } => return self.storm(index, &fault, roles, rng),
            FaultKind::Crowd { .. } => self.brought_by(index),
            FaultKind::BadGradients {} | FaultKind::Hostile { attack: Attack::Flip } => {
                self.select(&fault.select, PlannedMember::trains, roles, rng)
            }
            _ => self.select(&fault.select, PlannedMember::is_node, roles, rng),
        };
        if let FaultKind::Partition { blocked, from } = &fault.kind {
            let cut = Cut {
                inside: BTreeSet::new(),
                outside: from
                    .as_ref()
                    .map(|from| self.select(from, PlannedMember::is_node, roles, rng).into_iter().collect()),
                blocks_inbound: *blocked != Blocked::Outbound,
                blocks_outbound: *blocked != Blocked::Inbound,
            };
            self.internet.cuts.insert(index as u32, cut);
            hosts.extend(self.probes_inside(&fault.select, rng));
            // A partition heals all at once.
            lasts = lasts.map(|span| span.draw(rng).into());
        }
        if let FaultKind::Link(figures) = &fault.kind {
            let path = altered(&self.internet.path, figures, rng);
            if path != self.internet.path {
                self.internet.overrides.insert(index as u32, PathOverride { hosts: BTreeSet::new(), path });
            }
        }
        for (turn, &host) in (0..).zip(&hosts) {
            let begins = at + spread * turn / hosts.len() as u32;
            if leaves_stale_disks(&fault) && (!fault.depends_on_state() || begins >= self.now + STALE_AGE) {
                self.schedule(
                    begins.saturating_sub(STALE_AGE),
                    Pending::Act(Action::CopyDisk(host, index as u32)),
                );
            }
            let lasts = lasts.map_or(self.plan.scenario.length(), |span| span.draw_seconds(rng));
            self.schedule(begins, Pending::Inject { fault: index, host, lasts });
            self.schedule(begins + lasts, Pending::Heal { fault: index, host });
        }
    }

    pub(super) fn inject(&mut self, index: usize, host: Host, lasts: Duration) {
        let kind = self.plan.scenario.faults[index].kind.clone();
        let rng = &mut self.plan.scenario.rng(&format!("fault {index} strikes"), host.index());
        match kind {
            FaultKind::Kill(restart) | FaultKind::PowerLoss(restart) => {
                let returns = restart.restart_after_s.filter(|_| restart.disk != DiskFate::Never);
                let departure = Departure {
                    ending: if let FaultKind::Kill(_) = kind { Ending::Kill } else { Ending::PowerLoss },
                    disk: restart.disk.left(index as u32),
                    back_after: returns.map(|span| span.draw_seconds(rng)),
                    new_address: false,
                };
                self.depart(host, departure);
            }
            FaultKind::Crowd { .. } => self.start(host, false),
            FaultKind::Pause { freeze_clock } => {
                if self.is_up(host) && self.machine(host).paused_by.replace(index).is_none() {
                    self.actions.push(Action::Pause { host, freeze_clock });
                }
            }
            FaultKind::AddressChange {} => {
                self.machine(host).moves = self.machine(host).moves.wrapping_add(1);
                self.announce(host, index, Duration::ZERO);
                self.tell_condition(host);
            }
            _ => {
                // Corruption is over in an instant, and the history learns of it from its own action.
                if !matches!(kind, FaultKind::Disk { full: false, fsync_ms: Span([_, 0.0]), .. }) {
                    self.announce(host, index, lasts);
                }
                if let FaultKind::Hostile { attack: Attack::NoStore } = kind {
                    self.actions.push(Action::Announce { host, kind: FaultEvent::NoStore.name(), lasts });
                }
                self.affected_hosts(index).for_each(|hosts| _ = hosts.insert(host));
                if let Some(impairment) = Impairment::draw(&kind, rng) {
                    self.machine(host).impairments.insert(index, impairment);
                    self.tell_condition(host);
                }
                if let FaultKind::Disk { corrupt: true, .. } = kind {
                    self.actions.push(Action::CorruptDisk(host, rng.random()));
                }
            }
        }
    }

    pub(super) fn heal(&mut self, index: usize, host: Host) {
        match self.plan.scenario.faults[index].kind {
            FaultKind::Kill(_) | FaultKind::PowerLoss(_) | FaultKind::AddressChange {} => {}
            FaultKind::Crowd { .. } => self.depart(host, Departure::for_good(Ending::Leave)),
            FaultKind::Pause { .. } => {
                if self.machine(host).paused_by.take_if(|by| *by == index).is_some() {
                    self.actions.push(Action::Resume(host));
                }
            }
            _ => {
                self.affected_hosts(index).for_each(|hosts| _ = hosts.remove(&host));
                if self.machine(host).impairments.remove(&index).is_some() {
                    self.tell_condition(host);
                }
            }
        }
    }

    fn storm(&mut self, index: usize, fault: &Fault, roles: &dyn Roles, rng: &mut Rng) {
        let FaultKind::Storm { clients, experts, rows, downlink_share } = fault.kind else { return };
        let length = fault.for_s.map_or(self.plan.scenario.length(), |span| span.draw_seconds(rng));
        let mut stormed = roles.busiest_experts();
        stormed.retain(|&(_, owner)| self.is_up(owner));
        stormed.truncate(experts);
        let targets = stormed.iter().map(|&(part, owner)| {
            let streams = clients * stormed.iter().filter(|&&(_, other)| other == owner).count();
            let downlink_bytes_per_s = self.condition(owner).access.down_mbps * 1e6 / 8.0;
            (part, downlink_share * downlink_bytes_per_s / streams as f64)
        });
        let storm = Storm { targets: targets.collect(), rows, length };
        for host in stormed.iter().map(|&(_, owner)| owner).collect::<BTreeSet<_>>() {
            self.announce(host, index, length);
        }
        self.actions
            .extend(self.brought_by(index).into_iter().map(|host| Action::Storm(host, storm.clone())));
    }

    /// The hosts of the fault's partition or path override, if it has one.
    fn affected_hosts(&mut self, fault: usize) -> impl Iterator<Item = &mut BTreeSet<Host>> {
        let cut = self.internet.cuts.get_mut(&(fault as u32)).map(|cut| &mut cut.inside);
        cut.into_iter().chain(self.internet.overrides.get_mut(&(fault as u32)).map(|spell| &mut spell.hosts))
    }

    fn brought_by(&self, fault: usize) -> Vec<Host> {
        self.plan.members.iter().filter(|m| m.brought_by == Some(fault)).map(|m| m.host).collect()
    }

    fn announce(&mut self, host: Host, fault: usize, lasts: Duration) {
        self.actions.push(Action::Announce {
            host,
            kind: self.plan.scenario.faults[fault].kind.name(),
            lasts,
        });
    }

    fn tell_condition(&mut self, host: Host) {
        if self.is_up(host) {
            self.actions.push(Action::Set(host, self.condition(host)));
        }
    }
}

impl Departure {
    fn for_good(ending: Ending) -> Self {
        Self { ending, disk: DiskLeft::Own, back_after: None, new_address: false }
    }
}

fn leaves_stale_disks(fault: &Fault) -> bool {
    fault.kind.restart().is_some_and(|restart| restart.disk == DiskFate::Stale)
}

fn altered(usual: &Path, figures: &LinkFault, rng: &mut Rng) -> Path {
    let mut figure = |span: Option<Span>, usual| span.map_or(usual, |span| span.draw(rng));
    Path {
        rtt_ms: figures.rtt_ms.map_or_else(|| usual.rtt_ms.clone(), |span| Distances::Uniform(span.0)),
        jitter_ms: figure(figures.jitter_ms, usual.jitter_ms),
        loss: figure(figures.loss, usual.loss),
        loss_burst: figure(figures.loss_burst, usual.loss_burst),
        duplicate: figure(figures.duplicate, usual.duplicate),
        reorder: figure(figures.reorder, usual.reorder),
    }
}
