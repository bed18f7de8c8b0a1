//! What the recorder and the checker must know about a run before it starts.

use std::fs;
use std::path::Path;

use hivemesh_model::ModelSpec;
use hivemesh_world::Rng;
use rand::SeedableRng;
use rand::seq::index;
use serde::{Deserialize, Serialize};

use crate::RecordError;

/// Every trainer calls every trunk shard, which at 1,000 trainers would be gigabytes of history.
/// Beyond this many such pairs, only a seeded share of the shards has a full history. An estimate.
const TRUNK_PAIRS_RECORDED_MAX: usize = 8192;

const FILE: &str = "setup.json";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    pub name: String,
    pub seed: u64,
    pub train_s: f64,
    pub target_bpb: f64,
    pub spec: ModelSpec,
    /// The share of experts with a full history.
    pub expert_share: f64,
    pub trainers: usize,
    pub slices: usize,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stands_for: Option<StandsFor>,
    /// Whether the arithmetic is only charged, and then the real seconds in each of the swarm's.
    #[serde(default)]
    pub hollow: bool,
    pub slowdown: Option<f64>,
    /// A node's cap, or else its share of the lab's machines.
    pub cores_per_node: Option<f64>,
}

/// The full-size swarm, in the run of a stand-in.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StandsFor {
    pub nodes: usize,
    /// How many times the stand-in's tokens and bytes it has.
    pub rate_factor: f64,
}

impl Setup {
    pub fn write(&self, dir: &Path) -> Result<(), RecordError> {
        let path = dir.join(FILE);
        let write = || fs::write(&path, serde_json::to_vec_pretty(self)?);
        write().map_err(RecordError::at(&path))
    }

    /// `None` if the folder has none, as when it holds nothing but a history.
    pub fn read(dir: &Path) -> Result<Option<Self>, RecordError> {
        let path = dir.join(FILE);
        let read = || Ok(serde_json::from_slice(&fs::read(&path)?)?);
        path.exists().then(read).transpose().map_err(RecordError::at(&path))
    }

    /// For each part, whether it has a full history.
    pub(crate) fn recorded_parts(&self) -> Vec<bool> {
        let (experts, shards) = (self.spec.experts() as usize, self.spec.shards() as usize);
        let experts_recorded = (self.expert_share * experts as f64).ceil() as usize;
        let shards_recorded = (TRUNK_PAIRS_RECORDED_MAX / self.trainers.max(1)).max(1);
        let mut rng = Rng::seed_from_u64(self.seed);
        let mut recorded = vec![false; experts + shards];
        for (first, count, chosen) in [(0, experts, experts_recorded), (experts, shards, shards_recorded)] {
            index::sample(&mut rng, count, chosen.min(count))
                .iter()
                .for_each(|at| recorded[first + at] = true);
        }
        recorded
    }

    /// What the report multiplies rates of tokens by.
    pub(crate) fn rate_factor(&self) -> f64 {
        self.stands_for.map_or(1.0, |full| full.rate_factor)
    }

    /// The four rows of one expert's visit: its input, its output and their gradients. A group's experts share them.
    pub(crate) fn visit_bytes(&self) -> f64 {
        let bits = self.spec.precision();
        let rows = [bits.input, bits.output, bits.output_gradient, bits.input_gradient];
        rows.map(|bits| self.spec.row_bytes_per_token(bits) as f64).iter().sum::<f64>()
            / self.visits_per_token()
    }

    pub(crate) fn visits_per_token(&self) -> f64 {
        self.spec.visits_per_token() as f64
    }
}
