//! A scenario file, key for key. `docs/reference/lab.md` says what each means.

mod check;
mod fault;
mod load;
mod model;
mod span;
mod stand_in;

use std::time::Duration;

use hivemesh_history::StandsFor;
use hivemesh_model::Skew;
use serde::{Deserialize, Serialize};

pub use fault::{Blocked, DiskFate, Fault, FaultKind, LinkFault, Restart, Select, SelectRole};
pub use load::{Overrides, ScenarioError};
pub use span::Span;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    #[serde(default)]
    pub seed: u64,
    pub train_s: f64,
    #[serde(default = "usual_target")]
    pub target_bpb: f64,
    pub swarm: SwarmTable,
    /// `preset`, `expert_params`, `ballast`, `hollow`, and any field of the model's specification.
    #[serde(default)]
    pub model: toml::Table,
    #[serde(default)]
    pub links: LinksTable,
    pub churn: Option<Churn>,
    #[serde(default)]
    pub traffic: TrafficTable,
    #[serde(default)]
    pub record: RecordTable,
    #[serde(default)]
    pub faults: Vec<Fault>,
    /// Only in what [`Scenario::stand_in`] returns.
    #[serde(skip)]
    pub stands_for: Option<StandsFor>,
}

impl Scenario {
    pub fn length(&self) -> Duration {
        Duration::from_secs_f64(self.train_s)
    }

    /// Whether any fault picks its victims by what the swarm is doing, which no other machine can foresee.
    pub fn depends_on_state(&self) -> bool {
        self.faults.iter().any(Fault::depends_on_state)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SwarmTable {
    pub nodes: usize,
    #[serde(default = "one")]
    pub train_share: f64,
    pub cores_per_node: Option<f64>,
    /// In a stand-in, gives every node a graphics card with this share of the measured one's speed.
    pub card_speed: Option<f64>,
    /// With a hollow model, the real seconds in each of the swarm's. The lab chooses if it is left out.
    pub slowdown: Option<f64>,
    /// The longest that the lab waits for the swarm to form, unless `--form-s` says otherwise.
    pub form_s: Option<f64>,
    pub disk_mb: Option<f64>,
    pub memory_mb: Option<f64>,
    /// As in a run file.
    pub councils: Option<u16>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinksTable {
    pub rtt_ms: Option<Span>,
    pub regions: Vec<Region>,
    pub between_ms: Option<Span>,
    pub jitter_ms: Span,
    pub loss: Span,
    pub loss_burst: Span,
    pub duplicate: Span,
    pub reorder: Span,
    pub queue_ms: Span,
    pub mtu: usize,
    pub classes: Vec<LinkClass>,
    pub nat: NatShares,
    pub ipv6: Ipv6Shares,
    pub small_routers: Option<SmallRouters>,
}

/// Who has IPv6. The rest have IPv4 alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Ipv6Shares {
    pub beside_ipv4: f64,
    pub alone: f64,
    /// Of those behind routers, the share whose router lets strangers' IPv6 packets in.
    pub open: f64,
}

/// Routers whose table of flows is small.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SmallRouters {
    /// Of the nodes.
    pub share: f64,
    pub flows: u32,
}

impl Default for LinksTable {
    fn default() -> Self {
        let mbps = Span([10.0, 50.0]);
        Self {
            rtt_ms: None,
            regions: Vec::new(),
            between_ms: None,
            jitter_ms: 0.0.into(),
            loss: 0.0.into(),
            loss_burst: 1.0.into(),
            duplicate: 0.0.into(),
            reorder: 0.0.into(),
            queue_ms: 200.0.into(),
            mtu: hivemesh_links::PACKET_BYTES_MAX,
            classes: vec![LinkClass { name: "home".into(), share: 1.0, up_mbps: mbps, down_mbps: mbps }],
            nat: NatShares { open: 1.0, ..NatShares::default() },
            ipv6: Ipv6Shares::default(),
            small_routers: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Region {
    pub name: Option<String>,
    pub share: f64,
    pub rtt_ms: Span,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkClass {
    pub name: String,
    pub share: f64,
    pub up_mbps: Span,
    pub down_mbps: Span,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NatShares {
    pub open: f64,
    pub port_restricted: f64,
    pub symmetric: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Churn {
    pub leave_per_hour: f64,
    pub silent_share: f64,
    pub return_after_s: Span,
    pub disk: DiskShares,
    pub new_address_share: f64,
}

impl Default for Churn {
    fn default() -> Self {
        Self {
            leave_per_hour: 0.0,
            silent_share: 1.0,
            return_after_s: 60.0.into(),
            disk: DiskShares { own: 1.0, ..DiskShares::default() },
            new_address_share: 0.0,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DiskShares {
    pub own: f64,
    pub stale: f64,
    pub empty: f64,
    pub never: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TrafficTable {
    pub skew: Option<Skew>,
    pub probes: Probes,
    pub join_probe_every_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Probes {
    pub clients: usize,
    /// Forward calls from each client.
    pub calls_per_s: f64,
    pub backward_share: f64,
    pub resend_share: f64,
    pub late_share: f64,
}

impl Default for Probes {
    fn default() -> Self {
        Self { clients: 0, calls_per_s: 1.0, backward_share: 0.0, resend_share: 0.0, late_share: 0.0 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RecordTable {
    pub expert_share: f64,
    /// Has the nodes score the held-out text through the swarm, as those of a real run do.
    pub validate_every_s: Option<u64>,
    /// Between scores of the saved model.
    pub score_every_s: f64,
}

impl Default for RecordTable {
    fn default() -> Self {
        Self { expert_share: 1.0, validate_every_s: None, score_every_s: 20.0 }
    }
}

/// What counting bytes with two bytes of context scores on the benchmark corpus.
fn usual_target() -> f64 {
    2.75
}

fn one() -> f64 {
    1.0
}
