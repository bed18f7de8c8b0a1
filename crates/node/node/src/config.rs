//! What a node is told when it starts.

use std::sync::Arc;

use hivemesh_corpus::{Batches, Mirror, Streamer, Token};
use hivemesh_model::device::Accelerator;
use hivemesh_net::{BackOff, Identity};
use hivemesh_run::{Invite, MemberKey, Organiser, RunFile};
use hivemesh_train::TrainConfig;
use hivemesh_world::Disk;

/// For a node that is told nothing of its machine, as where the lab runs many on one. A volunteer's is always told.
const CPU_CORES: f32 = 2.0;
/// Hosting comes first, but leaves this much to the network and to training, or half of a smaller limit.
const CORES_BESIDE_HOSTING: f32 = 0.25;
/// The corpus's share of a disk limit. Saves get the rest, because only they can't be fetched again.
const CORPUS_DISK_PERCENT: u64 = 25;
/// The corpus's cache when there is no limit.
const CORPUS_DISK_BYTES: u64 = 1 << 30;

pub type MirrorMaker = fn(&[String]) -> Arc<dyn Mirror>;

#[derive(Clone)]
pub struct NodeConfig {
    pub identity: Identity,
    pub invite: Invite,
    /// Founds the run, unless the disk shows that this node has been in it. For the founder's first life.
    pub founding: Option<Founding>,
    /// False for a node that only hosts.
    pub train: bool,
    /// Hosts at once, but trains only after [`crate::Node::set_training`].
    pub start_paused: bool,
    pub steps: TrainConfig,
    /// A graphics card is outside the node's world, so it is handed in.
    pub accelerator: Option<Arc<dyn Accelerator>>,
    /// Text of the node's own. Without it the node shares the run's corpus with its peers.
    pub batches: Option<Arc<dyn Batches>>,
    /// What such a node scores, if the run has `[validation]`.
    pub held_out: Option<Arc<[Token]>>,
    /// The organiser's folder of corpus files, on the machine that has it.
    pub corpus_originals: Option<Arc<dyn Disk>>,
    /// The same for all nodes on one computer, whose copies of the text count as one.
    pub machine: Option<u64>,
    /// The organiser's folder of the weights that the run starts from. Only founding reads it.
    pub import: Option<Arc<dyn Disk>>,
    /// Makes a mirror of the run file's URLs. The web is outside the node's world, so it is handed in.
    pub mirror: Option<MirrorMaker>,
    /// Reads a dataset that stays on the web, if the run has one.
    pub streamer: Option<Arc<dyn Streamer>>,
    pub allowance: Allowance,
}

impl NodeConfig {
    /// A volunteer who trains at once, without limits. A personal invite's key takes the place of `identity`.
    pub fn new(identity: Identity, invite: Invite) -> Self {
        Self {
            identity: invite.personal().map_or(identity, MemberKey::identity),
            invite,
            founding: None,
            train: true,
            start_paused: false,
            steps: TrainConfig::default(),
            accelerator: None,
            batches: None,
            held_out: None,
            corpus_originals: None,
            machine: None,
            import: None,
            mirror: None,
            streamer: None,
            allowance: Allowance::default(),
        }
    }
}

#[derive(Clone)]
pub struct Founding {
    pub organiser: Organiser,
    pub run: RunFile,
}

/// How much of its machine a node may use.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Allowance {
    pub upload_bytes_per_s: Option<u64>,
    pub cpu_cores: Option<f32>,
    pub disk_bytes: Option<u64>,
    /// For the whole process.
    pub memory_bytes: Option<u64>,
    pub back_off: BackOff,
    /// Entries in the router's table.
    pub flows: Option<usize>,
    /// The cap on a month's traffic. Whoever runs the node keeps to it, and the node only spares what it can.
    pub monthly_bytes: Option<u64>,
}

impl Allowance {
    /// The cores for hosting's arithmetic, and for the whole node.
    pub(crate) fn cores(&self, trains: bool) -> (f32, f32) {
        let cores = self.cpu_cores.unwrap_or(CPU_CORES);
        let hosting = if trains { cores - CORES_BESIDE_HOSTING.min(cores / 2.0) } else { cores };
        (hosting, cores)
    }

    /// A fiftieth below the limit. The pacer may run 0.15 s ahead, and the limit must hold over any 15 s.
    pub(crate) fn paced_bytes_per_s(&self) -> Option<u64> {
        self.upload_bytes_per_s.map(|limit| limit - limit / 50)
    }

    pub(crate) fn corpus_disk_bytes(&self) -> u64 {
        self.disk_bytes.map_or(CORPUS_DISK_BYTES, |bytes| bytes / 100 * CORPUS_DISK_PERCENT)
    }

    pub(crate) fn saves_disk_bytes(&self, caches_corpus: bool) -> Option<u64> {
        self.disk_bytes.map(|bytes| if caches_corpus { bytes - self.corpus_disk_bytes() } else { bytes })
    }
}
