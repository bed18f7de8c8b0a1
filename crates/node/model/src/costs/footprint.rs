//! How much memory the model's parts and passes take, so that a node can tell beforehand what fits.

use hivemesh_ids::PartId;

use crate::architecture::expert::ROWS_BUFFERED;
use crate::architecture::layout::Block;
use crate::kernels::product::ROUNDED_LEN_MIN;
use crate::optimizer::preconditioner::Preconditioner;
use crate::{ModelSpec, Sublayer};

const FLOAT: usize = size_of::<f32>();

/// In bytes, counted from what the code allocates. `journal/gathering.md` compares them with measurements.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Footprint {
    /// What its owner keeps of an expert, and of the largest shard.
    pub expert: u64,
    pub shard: u64,
    /// The same for all the parts together.
    pub model: u64,
    /// What a trainer needs however many steps it has in flight, if only one at a time computes its loss.
    pub trainer: u64,
    /// What a step of one sequence keeps while it waits for experts.
    pub sequence: u64,
    /// Of that, the rows of its calls. They are all that a step on a graphics card keeps in the computer's memory.
    pub rows: u64,
    /// The activations and gradients of its largest stage before the loss.
    pub stage: u64,
}

impl ModelSpec {
    /// Whether its arithmetic goes through buffers of megabytes, as that of `medium` and `loom` does.
    pub fn has_large_buffers(&self) -> bool {
        self.expert_params() >= 1 << 20
    }
}

impl Footprint {
    pub fn of(spec: &ModelSpec) -> Self {
        // Three floats a weight: the master weights, the momentum and the gradient. And a byte each
        // for the quantized weights, the last save and a shard's deltas.
        let block = |block: &Block| block.len() * (3 * FLOAT + 3) + Preconditioner::bytes(block);
        let factors = ROWS_BUFFERED * 2 * (spec.expert_width + spec.expert_hidden) * FLOAT;
        let matrices = spec.full_blocks(PartId(0)).into_iter().map(|matrix| block(&matrix));
        // A large one's weights are also packed, both ways round.
        let packed = if spec.expert_params() >= ROUNDED_LEN_MIN { 2 * spec.expert_params() } else { 0 };
        let expert = factors + packed + matrices.sum::<usize>();
        // A shard that travels as deltas also keeps a velocity.
        let velocity = |len| if crate::is_sent_whole(len) { 0 } else { len * FLOAT };
        let shards = spec.shard_blocks().map(|shard| block(&shard) + velocity(shard.len()));
        let shard = shards.max().unwrap_or(0);

        // Two quantized copies of the trunk, and error feedback at two bytes a weight. Then the logits, and three
        // matrices of the vocabulary's size: the head, its gradient, and another step's embedding.
        let trunk = spec.trunk_params();
        let trainer = 4 * trunk + spec.vocab * (spec.context + 3 * spec.width) * FLOAT;
        // Each sublayer keeps its input, and these beside it.
        let kept = |sublayer| match sublayer {
            Sublayer::Mamba(_) => spec.mamba().projected_width() + spec.mamba().inner_width(),
            Sublayer::Attention(_) => 4 * spec.heads * spec.head_width,
            Sublayer::Experts(_) => (spec.top_k + 2) * spec.expert_width,
        };
        let of_sublayers = |sublayers: Vec<Sublayer>| {
            sublayers.into_iter().map(|sublayer| spec.width + kept(sublayer)).sum::<usize>()
                * spec.context
                * FLOAT
        };
        // A pass also keeps the weights that it used, and has one round's gradients at a time.
        let gradients = trunk.saturating_sub(2 * spec.vocab * spec.width) / spec.rounds * FLOAT;
        let sequence = of_sublayers(spec.sublayers()) + trunk + gradients;
        let rows = spec.expert_layers() * kept(Sublayer::Experts(0)) * spec.context * FLOAT;
        let stage = spec.sublayers_by_round().into_iter().map(of_sublayers).max().unwrap_or(0) + gradients;

        let [expert, shard, trainer, sequence, rows, stage] =
            [expert, shard, trainer, sequence, rows, stage].map(|bytes| bytes as u64);
        let model = u64::from(spec.experts()) * expert + u64::from(spec.shards()) * shard;
        Self { expert, shard, model, trainer, sequence, rows, stage }
    }

    pub fn part(&self, spec: &ModelSpec, part: PartId) -> u64 {
        if spec.is_expert(part) { self.expert } else { self.shard }
    }
}
