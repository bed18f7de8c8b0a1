//! One member of a swarm, wired together from its parts.
//!
//! [`Node`] hosts, keeps saves and trains. [`connect`] gives a pure client, which only asks.

mod address_book;
mod anchoring;
mod bootstrap;
mod capacity;
mod census;
mod config;
mod credit;
mod guest;
mod import;
mod issuers;
mod mixing;
mod node;
mod order_gossip;
mod ordering;
mod profile;
mod progress;
mod rollback;
mod run_source;
mod shards;
mod spot_check;
mod state_file;
mod suspects;

pub use address_book::{follow_names, load as remembered_members};
pub use bootstrap::JoinError;
pub use capacity::Capacity;
pub use census::{Census, SwarmProtocol};
pub use config::{Allowance, Founding, MirrorMaker, NodeConfig};
pub use credit::{Account, Credit, CreditCounter};
pub use guest::{Guest, connect};
pub use import::ImportList;
pub use node::{Node, NodeStatus};
pub use order_gossip::stored_manifests;
pub use ordering::OrderError;
pub use profile::{Bottleneck, CURVE_POINTS_MAX, Effort, LossPoint, Profile, Service, sanitize_name};
pub use progress::{Figures, HeldOutTokens, Point, Progress, Rise, ancestry, stored_curve, take_undone};
pub use rollback::{RollbackState, SnapshotError};
pub use run_source::{is_bookkeeping, stored_run_file};
pub use suspects::{Evidence, Suspect};

/// The timeout of small calls that no promised deadline depends on.
const ASK_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(6);

/// Whether this build can play the attacks of the lab and the simulator. The volunteers' build can't.
pub const HAS_ATTACKS: bool = cfg!(feature = "hostile");
