//! The trunk of a hollow model. It gives the gate, the experts and the shards noise of the real shapes, and all that
//! follows from there is real: routing, the rows' formats and the sizes of pushes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, LazyLock, Mutex};

use hivemesh_ids::{PartId, Version};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

use super::charge_shard;
use crate::architecture::stages::{Question, Replies, Stages};
use crate::architecture::transformer::Work;
use crate::device::{EqualShards, ResidualAge, WeightGradient};
use crate::{Kernel, ShardGradient, Sublayer};

/// The share of a gate's variance that a sequence's tokens have in common. It gives a call as many rows as real text does
/// (`journal/the-hollow-loom.md`).
const TOPIC_SHARE: f32 = 0.17;
/// Drawing each number afresh would cost more than all else that a hollow step does.
const NOISE_LEN: usize = 1 << 18;

static NOISE: LazyLock<Vec<f32>> =
    LazyLock::new(|| ChaCha8Rng::seed_from_u64(0).sample_iter(StandardNormal).take(NOISE_LEN).collect());

/// A hollow process has one trainer at most.
static RESIDUAL_AGES: Mutex<BTreeMap<u32, ResidualAge>> = Mutex::new(BTreeMap::new());

/// Rows of numbers with a variance of 1.
pub(super) fn noise(rng: &mut impl Rng, rows: usize, width: usize) -> Vec<f32> {
    Vec::from_iter((0..rows).map(|_| &NOISE[rng.random_range(0..NOISE_LEN - width)..][..width])).concat()
}

#[derive(Default)]
pub(crate) struct HollowStages {
    rng: Option<ChaCha8Rng>,
    /// For each round that has yet to come back, its layers of experts.
    rounds: Vec<usize>,
}

impl HollowStages {
    fn rng(&mut self, work: &Work) -> &mut ChaCha8Rng {
        let text = || work.batch.inputs().fold(0u64, |hash, token| hash.wrapping_mul(31) ^ u64::from(token));
        self.rng.get_or_insert_with(|| work.trunk.spec.rng("hollow", text()))
    }

    /// Gives the present stage's matrices their gradients, and returns those of its replies.
    fn end_stage(&mut self, work: &mut Work) -> Vec<Vec<f32>> {
        let (spec, stage) = (work.trunk.spec.clone(), self.rounds.len());
        let layers = self.rounds.last().copied().unwrap_or(0);
        let rng = self.rng(work);
        for (weight, _) in spec.staged_weights().into_iter().filter(|&(_, own)| own == stage) {
            let gradient = HollowGradient { seed: rng.random(), columns: weight.shape(&spec)[1] };
            work.gradients.insert(weight, Arc::new(gradient));
        }
        (0..layers).map(|_| noise(rng, work.batch.tokens(), spec.expert_width)).collect()
    }
}

impl Stages for HollowStages {
    fn forward(&mut self, work: &mut Work, _: Replies, round: usize) -> Vec<Question> {
        let (spec, batch, rng) = (&work.trunk.spec, &work.batch, self.rng(work));
        let ask = |sublayer| {
            let Sublayer::Experts(layer) = sublayer else { return None };
            // An expert's score is a sum over the grid's axes, with a variance of 1.
            let [shared, own] =
                [TOPIC_SHARE, 1.0 - TOPIC_SHARE].map(|share| (share / spec.grid.len() as f32).sqrt());
            let width = spec.gate_width(layer);
            let mut scores = noise(rng, batch.tokens(), width);
            for sequence in scores.chunks_mut(batch.length() * width) {
                let topic = noise(rng, 1, width);
                let pairs = sequence.iter_mut().zip(topic.iter().cycle());
                pairs.for_each(|(score, topic)| *score = own * *score + shared * topic);
            }
            Some(Question { layer, input: noise(rng, batch.tokens(), spec.expert_width), scores })
        };
        let questions =
            Vec::from_iter(spec.sublayers_by_round().swap_remove(round).into_iter().filter_map(ask));
        self.rounds.push(questions.len());
        questions
    }

    fn loss(&mut self, work: &mut Work, _: Replies) -> (f32, Vec<Vec<f32>>) {
        (work.batch.tokens() as f32 * (work.trunk.spec.vocab as f32).ln(), self.end_stage(work))
    }

    fn backward(&mut self, work: &mut Work, _: Vec<Question>) -> Vec<Vec<f32>> {
        self.rounds.pop();
        self.end_stage(work)
    }

    fn next_logits(&mut self, work: &mut Work, _: Replies) -> Vec<f32> {
        vec![0.0; work.trunk.spec.vocab]
    }
}

struct HollowGradient {
    seed: u64,
    columns: usize,
}

impl WeightGradient for HollowGradient {
    fn rows(&self, rows: Range<usize>) -> Vec<f32> {
        noise(&mut ChaCha8Rng::seed_from_u64(self.seed ^ rows.start as u64), rows.len(), self.columns)
    }

    /// As a graphics card does, so that no residual need be kept. Shards that are pushed whole are small.
    fn compress(
        &self,
        shards: &EqualShards,
        tokens: u32,
        bytes: usize,
    ) -> Option<Vec<Option<ShardGradient>>> {
        let (rows, PartId(first)) = (shards.rows.len(), shards.first);
        let rank = ShardGradient::rank_for(bytes, rows, self.columns)?;
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed ^ u64::from(first));
        let push = |(part, wanted): (u32, &Option<(Version, u8)>)| {
            let (version, age_max) = (*wanted)?;
            let (_, age) = RESIDUAL_AGES.lock().ok()?.entry(part).or_default().admit(version, age_max);
            charge_shard(Kernel::ShardCompress, 1.0, rows * self.columns);
            let [left, right] = [rows, self.columns].map(|width| noise(&mut rng, rank, width));
            Some(ShardGradient::low_rank([&left, &right], rank, tokens).with_residual_age(age))
        };
        Some((first..).zip(&shards.wanted).map(push).collect())
    }
}
