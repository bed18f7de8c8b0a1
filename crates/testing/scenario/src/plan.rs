//! Who takes part in a run, and on what links: everything that the seed decides before anything starts.

use std::time::Duration;

use hivemesh_history::{RecordedMember, RecordedRole};
use hivemesh_links::{Access, Distances, Families, Host, Internet, Nat, Path};
use hivemesh_world::Rng;
use rand::seq::SliceRandom;
use rand::{Rng as _, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::Scenario;
use crate::file::{FaultKind, LinksTable, Span};
use crate::limits::JOIN_LIMIT;

/// The same on every machine that is given the same scenario.
#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    pub scenario: Scenario,
    /// Indexed by host. The first founds the run.
    pub members: Vec<PlannedMember>,
    pub internet: Internet,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlannedMember {
    pub host: Host,
    pub role: Role,
    /// The fault that brings it in, if it is part of a crowd or a storm.
    pub brought_by: Option<usize>,
    pub access: Access,
    pub class: usize,
    pub region: usize,
    /// The seed of its key, which it keeps even when it loses its disk.
    pub key: [u8; 32],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Node {
        trains: bool,
    },
    Probe,
    StormClient,
    JoinProbe,
    /// Starts shortly before the end, and then finds out which experts can be called.
    Sweeper,
}

impl PlannedMember {
    pub fn is_node(&self) -> bool {
        matches!(self.role, Role::Node { .. })
    }

    pub fn trains(&self) -> bool {
        self.role == Role::Node { trains: true }
    }

    /// What the run's record says of it.
    pub fn info(&self) -> RecordedMember {
        let role = match self.role {
            Role::Node { trains: true } => RecordedRole::Trainer,
            Role::Node { trains: false } => RecordedRole::Host,
            Role::Probe | Role::Sweeper => RecordedRole::Probe,
            Role::StormClient => RecordedRole::Storm,
            Role::JoinProbe => RecordedRole::JoinProbe,
        };
        RecordedMember {
            role,
            behind_nat: self.access.nat != Nat::Open,
            up_mbps: self.access.up_mbps,
            down_mbps: Some(self.access.down_mbps),
        }
    }
}

impl Scenario {
    /// A separate random stream for each purpose, so that changing one part of a scenario leaves the
    /// draws of the others alone.
    pub fn rng(&self, purpose: &str, index: usize) -> Rng {
        Rng::from_seed(blake3::hash(format!("{} {purpose} {index}", self.seed).as_bytes()).into())
    }

    /// How many join probes start early enough to have their full time.
    pub(crate) fn join_probes(&self) -> usize {
        let window_s = self.length().saturating_sub(JOIN_LIMIT + Duration::from_secs(1)).as_secs_f64();
        self.traffic.join_probe_every_s.map_or(0, |every_s| (window_s / every_s) as usize)
    }
}

impl Plan {
    /// The scenario must have passed [`Scenario::check`].
    pub fn new(scenario: &Scenario) -> Self {
        let mut groups = vec![
            (Role::Node { trains: false }, scenario.swarm.nodes, None),
            (Role::Probe, scenario.traffic.probes.clients, None),
        ];
        groups.extend(scenario.faults.iter().enumerate().filter_map(|(index, fault)| match fault.kind {
            FaultKind::Crowd { nodes } => Some((Role::Node { trains: false }, nodes, Some(index))),
            FaultKind::Storm { clients, .. } => Some((Role::StormClient, clients, Some(index))),
            _ => None,
        }));
        groups.push((Role::JoinProbe, scenario.join_probes(), None));
        groups.push((Role::Sweeper, 1, None));

        let mut members = Vec::new();
        for (role, count, brought_by) in groups {
            add_members(scenario, &mut members, role, count, brought_by);
        }
        let internet = Internet::new(scenario.seed, path(scenario, &members));
        Self { scenario: scenario.clone(), members, internet }
    }

    pub fn member(&self, host: Host) -> &PlannedMember {
        &self.members[host.index()]
    }

    /// The seed of the organiser's key.
    pub fn organiser_rng(&self) -> Rng {
        self.scenario.rng("organiser", 0)
    }
}

fn add_members(
    scenario: &Scenario,
    members: &mut Vec<PlannedMember>,
    role: Role,
    count: usize,
    brought_by: Option<usize>,
) {
    let (links, first) = (&scenario.links, members.len());
    let deal = |purpose, shares: &[f64]| deal(shares, count, &mut scenario.rng(purpose, first));
    let classes = deal("classes", &links.classes.iter().map(|class| class.share).collect::<Vec<_>>());
    let regions = deal("regions", &links.regions.iter().map(|region| region.share).collect::<Vec<_>>());
    let idle = deal("trainers", &[scenario.swarm.train_share, 1.0 - scenario.swarm.train_share]);
    let mut nats = deal("routers", &[links.nat.open, links.nat.port_restricted, links.nat.symmetric]);
    if first == 0 {
        // Nobody could join a founder behind a router.
        let open = nats.iter().position(|&nat| nat == 0).unwrap_or(0);
        nats[open] = nats[0];
        nats[0] = 0;
    }
    let ipv6 = links.ipv6;
    let ipv4_alone = (1.0 - ipv6.beside_ipv4 - ipv6.alone).max(0.0);
    let mut families = deal("families", &[ipv4_alone, ipv6.beside_ipv4, ipv6.alone]);
    if first == 0 && ipv6.alone > 0.0 && ipv6.alone < 1.0 {
        // Everyone must be able to join through the founder.
        families[0] = 1;
    }
    let firewalls = deal("firewalls", &[ipv6.open, 1.0 - ipv6.open]);
    let small_share = links.small_routers.map_or(0.0, |routers| routers.share);
    let small = deal("small routers", &[small_share, 1.0 - small_share]);
    members.extend((0..count).map(|index| {
        let rng = &mut scenario.rng("member", first + index);
        let class = &links.classes[classes[index]];
        let is_small = small[index] == 0 && first + index > 0 && matches!(role, Role::Node { .. });
        let access = Access {
            up_mbps: class.up_mbps.draw(rng),
            down_mbps: class.down_mbps.draw(rng),
            queue_ms: links.queue_ms.draw(rng),
            mtu: links.mtu,
            nat: [Nat::Open, Nat::PortRestricted, Nat::Symmetric][nats[index].max(is_small.into())],
            table_size: links.small_routers.filter(|_| is_small).map(|routers| routers.flows),
            families: [Families::Ipv4, Families::Both, Families::Ipv6][families[index]],
            ipv6_pinhole: firewalls[index] == 0 && !is_small,
            moves: 0,
        };
        PlannedMember {
            host: Host((first + index) as u16),
            role: if let Role::Node { .. } = role { Role::Node { trains: idle[index] == 0 } } else { role },
            brought_by,
            access,
            class: classes[index],
            region: regions[index],
            key: rng.random(),
        }
    }));
}

/// Assigns each of `count` things a kind, in a random order, so that the kinds have as nearly as possible the given
/// shares.
fn deal(shares: &[f64], count: usize, rng: &mut Rng) -> Vec<usize> {
    let total: f64 = shares.iter().sum();
    let mut kinds: Vec<_> =
        (0..count).map(|i| kind_at(shares, total * (i as f64 + 0.5) / count as f64)).collect();
    kinds.shuffle(rng);
    kinds
}

/// Lays the shares end to end, and finds the one that covers `point`.
pub(crate) fn kind_at(shares: &[f64], mut point: f64) -> usize {
    let covers = |share: &f64| {
        point -= share;
        point < 0.0
    };
    shares.iter().position(covers).or_else(|| shares.iter().rposition(|&share| share > 0.0)).unwrap_or(0)
}

fn path(scenario: &Scenario, members: &[PlannedMember]) -> Path {
    let LinksTable { rtt_ms, regions, between_ms, jitter_ms, loss, loss_burst, duplicate, reorder, .. } =
        &scenario.links;
    let rtt_ms = match between_ms {
        None => Distances::Uniform(rtt_ms.unwrap_or(Span([100.0, 1000.0])).0),
        Some(between) => Distances::Regions {
            region_of: members.iter().map(|member| member.region as u8).collect(),
            within: regions.iter().map(|region| region.rtt_ms.0).collect(),
            between: between.0,
        },
    };
    let rng = &mut scenario.rng("path", 0);
    let [jitter_ms, loss, loss_burst, duplicate, reorder] =
        [jitter_ms, loss, loss_burst, duplicate, reorder].map(|figure| figure.draw(rng));
    Path { rtt_ms, jitter_ms, loss, loss_burst, duplicate, reorder }
}
