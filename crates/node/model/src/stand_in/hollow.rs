//! A hollow model has the real one's parts, messages and bytes, and takes as long, but computes next to nothing
//! (`docs/internals/hollow.md`).
//!
//! - A large part is stored as a *miniature* of its matrices, which the real codecs and optimizer work on. Ballast
//!   brings it to its full size whenever it is serialized.
//! - A pass makes up its activations and gradients (`hollow_stages.rs`).
//! - Each [`Kernel`] is charged what a recorded bench measured.
//!
//! The [`ModelSpec`] is the real one, so code outside this crate can't tell. A whole process is hollow or not, and
//! without the cargo feature `stand-in` none is.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use hivemesh_ids::PartId;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Ballast;
use super::hollow_stages::noise;
use crate::architecture::layout::{Block, Weight};
use crate::{Bench, Bits, Costs, Kernel, ModelSpec, Quantized};

pub const IS_BUILT: bool = cfg!(feature = "stand-in");

/// The side of a shard's miniature.
const SIDE: usize = 64;
/// The weights in any miniature.
const MINIATURE_LEN: usize = SIDE * SIDE;

/// About what a delta takes for its part's age and its Huffman table, which don't grow with the part.
const DELTA_HEADER_BYTES: usize = 100;

struct Hollow {
    costs: Costs,
    /// The weights in each part.
    lens: Vec<usize>,
    /// The mean of that, over the shards that are stored as miniatures.
    usual_shard_len: f64,
    work: Box<dyn Fn(Duration) + Send + Sync>,
}

static HOLLOW: OnceLock<Hollow> = OnceLock::new();

fn state() -> Option<&'static Hollow> {
    if IS_BUILT { HOLLOW.get() } else { None }
}

pub fn is_on() -> bool {
    state().is_some()
}

/// Whether the recorded costs hold for this model.
pub fn check(spec: &ModelSpec) -> Result<(), &'static str> {
    let is_timed = Bench::recorded().costs.are_of(spec);
    is_timed
        .then_some(())
        .ok_or("only `loom` has been timed; keep its sizes, except for grid, top_k, row_bits and groups")
}

/// Makes this process hollow for good. `work` is to hold up the calling thread as so much arithmetic would.
pub fn begin(spec: &ModelSpec, work: impl Fn(Duration) + Send + Sync + 'static) {
    let shards = Vec::from_iter(spec.shard_blocks().map(|block| block.len()));
    let large = || shards.iter().filter(|&&len| len > MINIATURE_LEN);
    HOLLOW.get_or_init(|| Hollow {
        costs: Bench::recorded().costs,
        usual_shard_len: large().sum::<usize>() as f64 / large().count() as f64,
        lens: [&vec![spec.expert_params(); spec.experts() as usize][..], &shards].concat(),
        work: Box::new(work),
    });
}

/// How many times as long as in the bench a kernel took in real nodes, whose caches are colder
/// (`journal/the-hollow-loom.md`).
fn in_a_node(kernel: Kernel) -> f64 {
    match kernel {
        Kernel::ExpertForward | Kernel::ExpertBackward => 1.7,
        Kernel::TrunkForward | Kernel::TrunkLoss | Kernel::TrunkBackward => 1.0,
        _ => 1.25,
    }
}

/// `shard_len` is zero for a kernel that isn't a shard's.
pub(super) fn spend(kernel: Kernel, count: f64, shard_len: usize) {
    let Some(Hollow { costs, usual_shard_len, work, .. }) = state() else { return };
    let runs = match shard_len {
        0 => 1.0,
        MINIATURE_LEN => usual_shard_len / costs.shard_len as f64,
        len => len as f64 / costs.shard_len as f64,
    };
    let seconds = costs.seconds(kernel, count).expect("the recorded bench has every kernel");
    work(Duration::from_secs_f64(runs * seconds * in_a_node(kernel)));
}

/// How many of a part's `len` weights are stored.
pub(crate) fn stored_len(len: usize) -> usize {
    if is_on() { len.min(MINIATURE_LEN) } else { len }
}

/// The weights in a part, if the process is hollow.
pub(super) fn full_len(part: PartId) -> Option<usize> {
    state()?.lens.get(part.0 as usize).copied()
}

/// What a delta of so many `bytes` between two miniatures would take at full size. Anything that is larger than such a
/// delta can be has its ballast already.
pub(super) fn padded_len(part: PartId, bytes: usize) -> usize {
    match full_len(part).filter(|&len| len > 2 * MINIATURE_LEN && bytes < 2 * MINIATURE_LEN) {
        Some(len) => (bytes.saturating_sub(DELTA_HEADER_BYTES) * len / MINIATURE_LEN).clamp(bytes, len),
        None => bytes,
    }
}

impl ModelSpec {
    /// `expert_hidden`, or that of an expert's miniature.
    pub(crate) fn stored_hidden(&self) -> usize {
        if is_on() { stored_len(self.expert_params()) / (2 * self.expert_width) } else { self.expert_hidden }
    }

    /// As much of the block as is stored.
    pub(crate) fn stored_block(&self, block: Block) -> Block {
        let [rows, columns] = match block.weight {
            Weight::ExpertInput => [self.stored_hidden(), block.columns],
            Weight::ExpertOutput => [block.rows.len(), self.stored_hidden()],
            _ if stored_len(block.len()) < block.len() => [SIDE; 2],
            _ => return block,
        };
        Block { rows: block.rows.start..block.rows.start + rows, columns, ..block }
    }
}

/// What a shard that stores `len` weights learns from in place of a push, if those are a miniature's.
pub fn made_up_gradient(len: usize) -> Option<Vec<f32>> {
    static PUSHES: AtomicU64 = AtomicU64::new(0);
    let rng = || ChaCha8Rng::seed_from_u64(PUSHES.fetch_add(1, Ordering::Relaxed));
    (is_on() && len == MINIATURE_LEN).then(|| noise(&mut rng(), SIDE, SIDE))
}

/// The bytes of a part's weights that its miniature lacks. Unless the process is hollow it is never serialized.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Missing(pub usize);

impl Missing {
    pub fn of(part: PartId) -> Self {
        let bytes = |len| Quantized::bytes_for(1, len, Bits::Eight);
        Self(full_len(part).map_or(0, |len| bytes(len) - bytes(stored_len(len))))
    }
}

impl Serialize for Missing {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if is_on() { Ballast(self.0).serialize(serializer) } else { serializer.serialize_unit() }
    }
}

impl<'de> Deserialize<'de> for Missing {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match is_on() {
            true => Ballast::deserialize(deserializer).map(|ballast| Self(ballast.0)),
            false => <()>::deserialize(deserializer).map(|()| Self(0)),
        }
    }
}
