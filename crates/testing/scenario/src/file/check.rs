//! Everything that a scenario can get wrong while still having the right shape.

use super::{Fault, FaultKind, LinkFault, Scenario, ScenarioError, Select, Span};

/// Nodes, probes and join probes together. Each has a port below 16,384 in a run on several machines.
const HOSTS_MAX: usize = 8_000;

type Checked = Result<(), String>;

const SHARE: [f64; 2] = [0.0, 1.0];
const SECONDS: [f64; 2] = [0.0, 1e6];
const MILLISECONDS: [f64; 2] = [0.0, 60_000.0];
const MBPS: [f64; 2] = [0.001, 100_000.0];

fn within(key: &str, value: impl Into<Span>, [floor, ceiling]: [f64; 2]) -> Checked {
    let span @ Span([least, most]) = value.into();
    require(floor <= least && least <= most && most <= ceiling, || {
        let order = if least > most { ", the smaller first" } else { "" };
        format!("{key} is {span}; it must be from {floor} to {ceiling}{order}")
    })
}

fn if_given(key: &str, value: Option<impl Into<Span>>, bounds: [f64; 2]) -> Checked {
    value.map_or(Ok(()), |value| within(key, value, bounds))
}

fn shares(key: &str, shares: impl IntoIterator<Item = f64>) -> Checked {
    let sum =
        shares.into_iter().try_fold(0.0, |sum, share| within(key, share, SHARE).map(|()| sum + share))?;
    require((sum - 1.0_f64).abs() < 0.011, || format!("the shares of {key} add up to {sum:.3}; make it 1"))
}

fn require(holds: bool, problem: impl FnOnce() -> String) -> Checked {
    if holds { Ok(()) } else { Err(problem()) }
}

impl Scenario {
    /// [`Scenario::parse`] calls it; so should whoever builds a scenario by hand.
    pub fn check(&self) -> Result<(), ScenarioError> {
        let faults = || {
            self.faults.iter().enumerate().try_for_each(|(index, fault)| {
                self.check_fault(fault).map_err(|problem| format!("faults[{index}]: {problem}"))
            })
        };
        self.check_swarm()
            .and_then(|()| self.check_links())
            .and_then(|()| self.check_churn())
            .and_then(|()| self.check_traffic())
            .and_then(|()| self.resolve_model().map(drop))
            .and_then(|()| faults())
            .and_then(|()| self.check_size())
            .map_err(ScenarioError)
    }

    fn check_swarm(&self) -> Checked {
        within("seed", self.seed as f64, [0.0, 1e18])?;
        within("train_s", self.train_s, [1.0, SECONDS[1]])?;
        within("target_bpb", self.target_bpb, [0.0, 64.0])?;
        require(self.swarm.nodes >= 3, || "swarm.nodes must be at least 3, as a save needs 3 peers".into())?;
        within("swarm.train_share", self.swarm.train_share, SHARE)?;
        if_given("swarm.cores_per_node", self.swarm.cores_per_node, [0.001, 1024.0])?;
        if_given("swarm.card_speed", self.swarm.card_speed, [0.001, 1000.0])?;
        let is_stand_in = self.model.contains_key("ballast") || self.stands_for.is_some();
        require(is_stand_in || self.swarm.card_speed.is_none(), || {
            "swarm.card_speed needs model.ballast".into()
        })?;
        if_given("swarm.slowdown", self.swarm.slowdown, [1.0, 1000.0])?;
        require(self.is_hollow() || self.swarm.slowdown.is_none(), || {
            "swarm.slowdown needs model.hollow".into()
        })?;
        if_given("swarm.form_s", self.swarm.form_s, SECONDS)?;
        if_given("swarm.disk_mb", self.swarm.disk_mb, [0.1, 1e9])?;
        if_given("swarm.memory_mb", self.swarm.memory_mb, [10.0, 1e9])?;
        if_given("swarm.councils", self.swarm.councils.map(f64::from), [1.0, 32.0])?;
        within(
            "record.validate_every_s",
            self.record.validate_every_s.unwrap_or(10) as f64,
            [10.0, 86_400.0],
        )?;
        within("record.score_every_s", self.record.score_every_s, [1.0, 1e6])?;
        within("record.expert_share", self.record.expert_share, SHARE)
    }

    fn check_links(&self) -> Checked {
        let links = &self.links;
        let figures = LinkFault {
            rtt_ms: links.rtt_ms,
            jitter_ms: Some(links.jitter_ms),
            loss: Some(links.loss),
            loss_burst: Some(links.loss_burst),
            duplicate: Some(links.duplicate),
            reorder: Some(links.reorder),
            queue_ms: Some(links.queue_ms),
            ..LinkFault::default()
        };
        check_figures(&figures).map_err(|problem| format!("links.{problem}"))?;
        within("links.mtu", links.mtu as f64, [576.0, hivemesh_links::PACKET_BYTES_MAX as f64])?;
        if links.regions.is_empty() {
            require(links.between_ms.is_none(), || "links.between_ms needs links.regions".into())?;
        } else {
            require(links.rtt_ms.is_none(), || "give links.rtt_ms or links.regions, not both".into())?;
            require(links.between_ms.is_some(), || "links.regions needs links.between_ms".into())?;
            require(links.regions.len() <= 256, || "links.regions may list 256 at most".into())?;
            if_given("links.between_ms", links.between_ms, MILLISECONDS)?;
            shares("links.regions", links.regions.iter().map(|region| region.share))?;
        }
        for region in &links.regions {
            within("a region's rtt_ms", region.rtt_ms, MILLISECONDS)?;
        }
        for class in &links.classes {
            within("a class's up_mbps", class.up_mbps, MBPS)?;
            within("a class's down_mbps", class.down_mbps, MBPS)?;
        }
        if_given("links.small_routers.share", links.small_routers.map(|routers| routers.share), [0.0, 1.0])?;
        within("links.ipv6.beside_ipv4", links.ipv6.beside_ipv4, SHARE)?;
        within("links.ipv6.alone", links.ipv6.alone, SHARE)?;
        within("links.ipv6.open", links.ipv6.open, SHARE)?;
        require(links.ipv6.beside_ipv4 + links.ipv6.alone <= 1.0, || {
            "links.ipv6.beside_ipv4 and links.ipv6.alone come to more than 1".into()
        })?;
        shares("links.classes", links.classes.iter().map(|class| class.share))?;
        shares("links.nat", [links.nat.open, links.nat.port_restricted, links.nat.symmetric])
    }

    fn check_churn(&self) -> Checked {
        let Some(churn) = self.churn else { return Ok(()) };
        within("churn.leave_per_hour", churn.leave_per_hour, [0.0, 3600.0])?;
        within("churn.silent_share", churn.silent_share, SHARE)?;
        within("churn.return_after_s", churn.return_after_s, SECONDS)?;
        within("churn.new_address_share", churn.new_address_share, SHARE)?;
        shares("churn.disk", [churn.disk.own, churn.disk.stale, churn.disk.empty, churn.disk.never])
    }

    fn check_traffic(&self) -> Checked {
        if let Some(skew) = self.traffic.skew {
            within("traffic.skew.expert_share", skew.expert_share, SHARE)?;
            within("traffic.skew.call_share", skew.call_share, SHARE)?;
        }
        let probes = self.traffic.probes;
        within("traffic.probes.calls_per_s", probes.calls_per_s, [0.001, 1000.0])?;
        within("traffic.probes.backward_share", probes.backward_share, SHARE)?;
        within("traffic.probes.resend_share", probes.resend_share, SHARE)?;
        within("traffic.probes.late_share", probes.late_share, SHARE)?;
        if_given("traffic.join_probe_every_s", self.traffic.join_probe_every_s, [0.1, SECONDS[1]])
    }

    fn check_fault(&self, fault: &Fault) -> Checked {
        within("at_s", fault.at_s, SECONDS)?;
        if_given("for_s", fault.for_s, SECONDS)?;
        if_given("spread_s", fault.spread_s, SECONDS)?;
        self.check_select(&fault.select)?;
        let name = fault.kind.name();
        if matches!(fault.kind, FaultKind::Crowd { .. } | FaultKind::Storm { .. }) {
            require(fault.select == Select::default(), || format!("a {name} selects nobody; remove select"))?;
        }
        match &fault.kind {
            FaultKind::Kill(restart) | FaultKind::PowerLoss(restart) => {
                require(fault.for_s.is_none(), || format!("a {name} takes restart_after_s, not for_s"))?;
                if_given("restart_after_s", restart.restart_after_s, SECONDS)
            }
            FaultKind::Partition { from: Some(from), .. } => self.check_select(from),
            FaultKind::Link(figures) => check_figures(figures),
            FaultKind::Clock { offset_s, drift_ppm } => {
                within("offset_s", *offset_s, [-1e9, 1e9])?;
                within("drift_ppm", *drift_ppm, [-5e5, 1e6])
            }
            FaultKind::Cpu { factor } => within("factor", *factor, [0.001, 1.0]),
            FaultKind::Disk { fsync_ms, .. } => within("fsync_ms", *fsync_ms, MILLISECONDS),
            &FaultKind::Storm { clients, experts, rows, downlink_share } => {
                within("clients", clients as f64, [1.0, 1000.0])?;
                within("experts", experts as f64, [1.0, 4096.0])?;
                within("rows", rows as f64, [1.0, 4096.0])?;
                within("downlink_share", downlink_share, [0.001, 100.0])
            }
            _ => Ok(()),
        }
    }

    fn check_select(&self, select: &Select) -> Checked {
        require(select.count.is_none() || select.share.is_none(), || {
            "select by count or by share, not both".into()
        })?;
        if_given("select.share", select.share, SHARE)?;
        if let Some(region) = &select.region {
            let exists = select.region_in(&self.links.regions).is_some();
            require(exists, || format!("select.region {region} is not in links.regions"))?;
        }
        let Some(name) = &select.class else { return Ok(()) };
        let exists = self.links.classes.iter().any(|class| class.name == *name);
        require(exists, || format!("select.class \"{name}\" is not in links.classes"))
    }

    fn check_size(&self) -> Checked {
        let guests = self.faults.iter().map(|fault| match fault.kind {
            FaultKind::Crowd { nodes: count } | FaultKind::Storm { clients: count, .. } => count,
            _ => 0,
        });
        let regulars = [self.swarm.nodes, self.traffic.probes.clients, self.join_probes()];
        let hosts = guests.chain(regulars).fold(0, usize::saturating_add);
        require(hosts <= HOSTS_MAX, || {
            format!("{hosts} nodes and probes are too many; the most is {HOSTS_MAX}")
        })
    }
}

fn check_figures(figures: &LinkFault) -> Checked {
    if_given("rtt_ms", figures.rtt_ms, MILLISECONDS)?;
    if_given("jitter_ms", figures.jitter_ms, MILLISECONDS)?;
    if_given("loss", figures.loss, SHARE)?;
    if_given("loss_burst", figures.loss_burst, [1.0, 10_000.0])?;
    if_given("duplicate", figures.duplicate, SHARE)?;
    if_given("reorder", figures.reorder, SHARE)?;
    if_given("queue_ms", figures.queue_ms, MILLISECONDS)?;
    if_given("up_mbps", figures.up_mbps, MBPS)?;
    if_given("down_mbps", figures.down_mbps, MBPS)
}
