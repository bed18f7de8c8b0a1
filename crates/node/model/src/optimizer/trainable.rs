//! One part, as its owner keeps it.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use hivemesh_ids::{Fingerprint, PartId, PeerId};

use crate::architecture::balance;
use crate::architecture::expert::{Expert, GradientFactors, PackedWeights};
use crate::architecture::layout::Weight;
use crate::codecs::checkpoint::{Checkpoint, CheckpointError};
use crate::codecs::delta;
use crate::codecs::resolution::Resolution;
use crate::codecs::shard_delta::Follower;
use crate::defences::influence::{Contribution, Influence};
use crate::defences::outliers::OutlierWeights;
use crate::kernels::matrix::{add_scaled, root_mean_square, scale};
use crate::optimizer::hyperparameters::Hyperparameters;
use crate::optimizer::{Age, Optimizer, StepTiming};
use crate::stand_in::{charge, charge_shard};
use crate::{Bits, Kernel, ModelSpec, Quantized, ShardDelta};

/// An optimizer step takes about 80 ns a weight, and the part answers nothing meanwhile. This keeps that to an eighth
/// of its time.
const STEP_INTERVAL_PER_WEIGHT: Duration = Duration::from_nanos(700);
/// An optimizer step costs about as much as serving this many rows, so a part waits for them if they come within a
/// turnaround.
const STEP_ROWS_WANTED: u32 = 256;

/// The sender of all gradients where there is no swarm.
const SOLE_TRAINER: PeerId = PeerId([0; 32]);

/// One backward call to an expert: whole rows of its input, and the gradient of their output.
pub struct RowGradients {
    pub member: PeerId,
    pub x: Vec<f32>,
    pub dy: Vec<f32>,
    /// Those in which the gradient of `x` will travel.
    pub answer_bits: Bits,
}

/// A part's weights, its accumulated gradient and its optimizer.
///
/// The weights that are served have 8 bits, so a checkpoint is small and yet restores them exactly. They track the
/// optimizer's 32-bit master weights, as `delta.rs` describes.
pub struct TrainablePart {
    spec: Arc<ModelSpec>,
    hyper: Hyperparameters,
    is_low_rank: bool,
    served: Checkpoint,
    /// The hash of `served.weights`.
    fingerprint: Fingerprint,
    packed: PackedWeights,
    optimizer: Optimizer,
    /// That of the master weights. The served ones catch up with it when they are published.
    age: Age,
    /// The time that the steps since then have covered, if there were any.
    unpublished: Option<Duration>,
    /// A sum over the rows or tokens since the last step. It is empty until something is added, and the step uses it up.
    gradient: Vec<f32>,
    /// An expert's latest rows, which that sum still lacks.
    factors: GradientFactors,
    gradient_rows: f32,
    /// How slowly the last step's rows came.
    time_per_row: Duration,
    outliers: OutlierWeights,
    influence: Influence,
    resolution: Option<Resolution>,
    /// Only a shard that is pulled as deltas has one.
    follower: Option<Follower>,
}

impl TrainablePart {
    pub fn initial(spec: &Arc<ModelSpec>, part: PartId) -> Self {
        Self::new(spec, Checkpoint::initial(spec, part))
    }

    pub fn restore(spec: &Arc<ModelSpec>, part: PartId, checkpoint: &[u8]) -> Result<Self, CheckpointError> {
        Ok(Self::new(spec, Checkpoint::decode(spec, part, checkpoint)?))
    }

    fn new(spec: &Arc<ModelSpec>, served: Checkpoint) -> Self {
        let hyper = Hyperparameters::of(spec, served.part);
        let draw = served.age.rows.to_bits() ^ u64::from(served.part.0);
        let weights = delta::dithered(&served.weights, &mut spec.rng("dither", draw));
        Self {
            spec: spec.clone(),
            hyper,
            is_low_rank: spec.is_low_rank(served.part),
            fingerprint: served.weights.fingerprint(),
            packed: PackedWeights::new(),
            optimizer: Optimizer::new(hyper, spec.blocks(served.part), &weights),
            age: served.age,
            unpublished: None,
            gradient: Vec::new(),
            factors: GradientFactors::default(),
            gradient_rows: 0.0,
            time_per_row: Duration::ZERO,
            outliers: OutlierWeights::default(),
            influence: Influence::of(spec),
            resolution: Resolution::of(spec, served.part, &weights),
            follower: None,
            served,
        }
    }

    pub fn checkpoint(&self) -> Vec<u8> {
        self.spec.pad(self.served.part, self.served.encode())
    }

    /// How many weights it has, or stands for in the simulator's stand-in.
    pub fn full_len(&self) -> usize {
        self.spec.full_len(self.served.part, self.served.weights.width())
    }

    pub fn is_expert(&self) -> bool {
        self.spec.is_expert(self.served.part)
    }

    /// As [`ModelSpec::is_low_rank`] says.
    pub fn is_low_rank(&self) -> bool {
        self.is_low_rank
    }

    pub(crate) fn is_head_bias(&self) -> bool {
        matches!(self.spec.blocks(self.served.part)[0].weight, Weight::HeadBias)
    }

    pub fn fingerprint(&self) -> Fingerprint {
        self.fingerprint
    }

    /// An expert's are its input matrix `[hidden, width]`, then its output matrix `[width, hidden]`.
    /// Each call dequantizes them all.
    pub fn weights(&self) -> Vec<f32> {
        self.served.weights.values()
    }

    /// An expert's output for whole rows of `expert_width`.
    pub fn forward(&self, x: &[f32]) -> Vec<f32> {
        self.forward_in(Bits::Eight, x)
    }

    fn forward_in(&self, bits: Bits, x: &[f32]) -> Vec<f32> {
        charge(Kernel::ExpertForward, (x.len() / self.spec.expert_width) as f64);
        let expert = Expert::stored(&self.spec, &self.served.weights).packed_for(bits, &self.packed);
        Vec::from_iter(x.chunks(self.rows_at_once() * self.spec.expert_width).map(|x| expert.forward(x)))
            .concat()
    }

    /// A larger call is computed in pieces, since no memory is reserved for it.
    fn rows_at_once(&self) -> usize {
        const ACTIVATIONS_MAX: usize = 1 << 20;
        (ACTIVATIONS_MAX / self.spec.expert_hidden).max(crate::architecture::expert::ROWS_BUFFERED)
    }

    /// Several calls' outputs, from one pass over the weights for each precision. A call names the bits of its answer.
    pub fn forward_batch<'a>(&self, calls: impl Iterator<Item = (Bits, &'a [f32])> + Clone) -> Vec<Vec<f32>> {
        by_precision(calls, |bits, calls| {
            let calls = calls.iter().copied();
            joined(calls.clone()).map_or(Vec::new(), |x| split(self.forward_in(bits, &x), calls))
        })
    }

    /// [`TrainablePart::backward_batch`] of one call, for an expert that has only one trainer.
    pub fn backward(&mut self, x: &[f32], dy: &[f32]) -> Vec<f32> {
        let (row_weights, _) = self.weigh_rows(SOLE_TRAINER, x, dy);
        self.backward_weighted(Bits::Eight, x, dy, &row_weights)
    }

    /// The gradient of each call's input, from one pass over the weights for each precision. Keeps as much of the gradient of the
    /// weights for the next step as each member may contribute. Rows that are zero or enormous add nothing.
    pub fn backward_batch<'a>(
        &mut self,
        calls: impl Iterator<Item = &'a RowGradients> + Clone,
    ) -> Vec<Vec<f32>> {
        self.backward_batch_with_shares(calls).into_iter().map(|(dx, _)| dx).collect()
    }

    /// The same, with the share of each call's rows that was within its member's allowance.
    pub fn backward_batch_with_shares<'a>(
        &mut self,
        calls: impl Iterator<Item = &'a RowGradients> + Clone,
    ) -> Vec<(Vec<f32>, f32)> {
        by_precision(calls.map(|call| (call.answer_bits, call)), |bits, calls| {
            let (row_weights, shares): (Vec<_>, Vec<_>) =
                calls.iter().map(|call| self.weigh_rows(call.member, &call.x, &call.dy)).unzip();
            let (x, dy) = (calls.iter().map(|call| &call.x[..]), calls.iter().map(|call| &call.dy[..]));
            joined(x.clone()).zip(joined(dy)).map_or(Vec::new(), |(all_x, all_dy)| {
                let dx = self.backward_weighted(bits, &all_x, &all_dy, &row_weights.concat());
                split(dx, x).into_iter().zip(shares).collect()
            })
        })
    }

    /// How much each of one call's rows counts toward the next step, and the share of them that the member is allowed.
    fn weigh_rows(&mut self, member: PeerId, x: &[f32], dy: &[f32]) -> (Vec<f32>, f32) {
        let width = self.spec.expert_width;
        let (mut row_weights, mut norm, mut dy_sum) = (Vec::new(), 0.0, vec![0.0; width]);
        for (x, dy) in x.chunks(width).zip(dy.chunks(width)) {
            let size = root_mean_square(x).powi(2) * root_mean_square(dy);
            let row_weight = self.outliers.weight(member, size);
            if row_weight > 0.0 {
                norm += row_weight * size;
                add_scaled(&mut dy_sum, row_weight, dy);
            }
            row_weights.push(row_weight);
        }
        // The weights' gradient is never formed for a single call. That of a bias on the output stands in for it.
        let tokens = row_weights.iter().sum();
        let contribution = Contribution { norm, tokens, direction: &dy_sum };
        let share = self.influence.weigh(member, contribution);
        scale(&mut row_weights, share.weight);
        self.gradient_rows += share.tokens;
        (row_weights, if share.tokens > 0.0 { share.tokens / tokens } else { 0.0 })
    }

    fn backward_weighted(&mut self, bits: Bits, x: &[f32], dy: &[f32], row_weights: &[f32]) -> Vec<f32> {
        charge(Kernel::ExpertBackward, row_weights.len() as f64);
        let expert = Expert::stored(&self.spec, &self.served.weights).packed_for(bits, &self.packed);
        let (rows, mut dx) = (self.rows_at_once(), Vec::with_capacity(x.len()));
        let len = rows * self.spec.expert_width;
        for ((x, dy), row_weights) in x.chunks(len).zip(dy.chunks(len)).zip(row_weights.chunks(rows)) {
            dx.extend(expert.backward(x, dy, row_weights, &mut self.factors));
            if self.factors.is_full(&self.spec) {
                self.factors.add_to(&mut self.gradient, &self.spec);
            }
        }
        dx
    }

    /// The gradient of a call's input under other `weights` of this expert, which learns nothing by it.
    pub fn input_gradient_at(
        &self,
        weights: &Quantized,
        RowGradients { x, dy, .. }: &RowGradients,
    ) -> Vec<f32> {
        // That keeps it from an accelerator, which has only the present weights.
        let expert = Expert::stored(&self.spec, weights).answering_in(Bits::Full);
        let len = self.rows_at_once() * self.spec.expert_width;
        let pieces = x.chunks(len).zip(dy.chunks(len));
        pieces.flat_map(|(x, dy)| expert.backward(x, dy, &[], &mut GradientFactors::default())).collect()
    }

    /// The same weights at 8 bits, as they are sent and saved.
    pub fn quantized(&self) -> &Quantized {
        &self.served.weights
    }

    /// [`TrainablePart::add_gradient_from`], where there is no swarm, so the tokens are believed at once.
    pub fn add_gradient(&mut self, gradient: &[f32], tokens: u32) {
        self.add_share_of_gradient(SOLE_TRAINER, gradient, tokens, 1.0);
    }

    /// Keeps as much of a shard's gradient for the next step as `member` may contribute. It must be as long
    /// as the shard, and is said to be a sum over `tokens`.
    pub fn add_gradient_from(&mut self, member: PeerId, gradient: &[f32], tokens: u32) {
        let believed = (self.influence.tokens_believed() / tokens as f32).min(1.0);
        self.add_share_of_gradient(member, gradient, tokens, believed);
    }

    /// The member's allowance pays for its whole claim, however little of it is `believed`.
    fn add_share_of_gradient(&mut self, member: PeerId, gradient: &[f32], tokens: u32, believed: f32) {
        charge_shard(Kernel::ShardAccumulate, 1.0, gradient.len());
        let (size, tokens) = (root_mean_square(gradient), tokens as f32);
        let weight = self.outliers.weight(member, size / tokens);
        let contribution = Contribution { norm: weight * size, tokens: weight * tokens, direction: gradient };
        let share = self.influence.weigh(member, contribution);
        if share.weight > 0.0 {
            self.gradient.resize(self.served.weights.width(), 0.0);
            add_scaled(&mut self.gradient, believed * weight * share.weight, gradient);
            self.gradient_rows += believed * share.tokens;
        }
    }

    /// Whether this member's gradients are, beyond doubt, the reverse of the others'.
    pub fn is_reversing(&self, member: PeerId) -> bool {
        self.influence.is_reversing(member)
    }

    /// From now on, a shard's served weights change only by deltas of about so many bytes a second.
    pub fn limit_deltas(&mut self, bytes_per_s: f64) {
        let new = || Follower::new(self.spec.blocks(self.served.part)[0].columns);
        self.follower.get_or_insert_with(new).bytes_per_s = bytes_per_s;
    }

    /// From now on, the deltas of a large matrix aim ahead of its master weights, by as much as they lag.
    pub fn aim_ahead(&mut self) {
        if self.is_low_rank {
            self.optimizer.track_velocity();
        }
    }

    /// How far the served weights are from the master weights, as a share of their size.
    pub fn lag(&self) -> f32 {
        let weights = self.weights();
        let residual: Vec<f32> =
            weights.iter().zip(self.optimizer.master()).map(|(served, own)| served - own).collect();
        root_mean_square(&residual) / root_mean_square(&weights).max(f32::MIN_POSITIVE)
    }

    /// [`Self::step_master`], and then [`Self::publish`].
    pub fn step(&mut self, timing: StepTiming) {
        self.step_master(timing);
        self.publish();
    }

    /// Applies the gradients kept since the last step to the master weights, unless all were zero. What is served and
    /// saved doesn't change.
    pub fn step_master(&mut self, timing: StepTiming) {
        self.factors.add_to(&mut self.gradient, &self.spec);
        self.influence.note_step();
        self.outliers.note_step();
        let (mut gradient, rows) =
            (std::mem::take(&mut self.gradient), std::mem::take(&mut self.gradient_rows));
        // A member may have had allowance for norm and none for tokens. Kept, that would count at some later step.
        if rows == 0.0 {
            return;
        }
        match self.is_expert() {
            true => charge(Kernel::ExpertStep, 1.0),
            false => charge_shard(Kernel::ShardStep, 1.0, self.served.weights.width()),
        }
        self.time_per_row = timing.elapsed / (rows as u32).max(1);
        gradient.resize(self.served.weights.width(), 0.0);
        self.optimizer.step(gradient, rows, timing, &mut self.age);
        *self.unpublished.get_or_insert_default() += timing.elapsed;
    }

    /// Moves the served weights toward the master weights, if those have moved. Nothing changes if the result could not
    /// be loaded again, as after a fault of memory: the optimizer then starts afresh.
    pub fn publish(&mut self) {
        let Some(elapsed) = self.unpublished.take() else { return };
        let turnarounds = (self.age.turnarounds - self.served.age.turnarounds) as f32;
        self.served.age = self.age;
        let mut stepped = self.served.weights.clone();
        let lead = self.follower.as_ref().map_or(0.0, |follower| follower.lead);
        let (served, aim) = (&self.served.weights, &*self.optimizer.ahead(lead));
        match (&mut self.resolution, &mut self.follower) {
            (Some(resolution), _) => resolution.follow(&mut stepped, aim, elapsed),
            (_, Some(follower)) => {
                follower.follow(&mut stepped, aim, &self.optimizer.sensitivity(), (elapsed, turnarounds))
            }
            _ => delta::apply_top_k(&mut stepped, &served.values(), aim, usize::MAX),
        }
        match stepped.check_row(self.served.weights.width()) {
            Ok(()) => {
                (self.fingerprint, self.served.weights) = (stepped.fingerprint(), stepped);
                self.packed.take();
            }
            Err(_) => {
                self.take_delta();
                self.optimizer =
                    Optimizer::new(self.hyper, self.spec.blocks(self.served.part), &self.weights())
            }
        }
    }

    /// Takes an expert's optimizer away for one step, with the gradients so far. Until [`Self::rejoin`], what stays goes on
    /// answering with the present weights and keeps gradients for the step after, but must not step.
    pub fn split_off_optimizer(&mut self) -> Self {
        self.influence.note_step();
        self.outliers.note_step();
        let staying = Self {
            spec: self.spec.clone(),
            served: self.served.clone(),
            packed: std::mem::take(&mut self.packed),
            optimizer: Optimizer::new(self.hyper, Vec::new(), &[]),
            gradient: Vec::new(),
            factors: GradientFactors::default(),
            gradient_rows: 0.0,
            outliers: std::mem::take(&mut self.outliers),
            influence: std::mem::take(&mut self.influence),
            resolution: None,
            follower: None,
            ..*self
        };
        std::mem::replace(self, staying)
    }

    /// From now on it serves the weights that the step has made.
    pub fn rejoin(&mut self, stepped: Self) {
        let stayed = std::mem::replace(self, stepped);
        (self.gradient, self.factors, self.gradient_rows) =
            (stayed.gradient, stayed.factors, stayed.gradient_rows);
        (self.outliers, self.influence) = (stayed.outliers, stayed.influence);
    }

    /// The last version's delta, under [`TrainablePart::limit_deltas`].
    pub fn take_delta(&mut self) -> ShardDelta {
        self.follower.as_mut().map(|follower| std::mem::take(&mut follower.last)).unwrap_or_default()
    }

    /// How long to gather gradients before each step, if they come back `turnaround` after the
    /// forward call or the pull that they belong to. A part that gets few rows steps once in that time.
    pub fn step_interval(&self, turnaround: Duration) -> Duration {
        let affordable = STEP_INTERVAL_PER_WEIGHT * self.full_len() as u32;
        let worthwhile = self.time_per_row.saturating_mul(STEP_ROWS_WANTED).min(turnaround);
        turnaround.div_f32(self.hyper.steps_per_turnaround).max(worthwhile).max(affordable)
    }

    /// How many rows the part has learned from, under all its owners.
    pub fn rows_learned(&self) -> f64 {
        self.served.age.rows
    }

    /// What the gate should add to this expert's score when it chooses.
    pub fn bias(&self) -> f32 {
        self.served.bias
    }

    /// Saves which initial values a shard of `dense_params` is an offset from, where an expert has its [`Self::bias`].
    pub fn set_start_mark(&mut self, mark: f32) {
        self.served.bias = mark;
    }

    /// Steers the bias, given the expert's rows a second over its layer's mean during `elapsed`.
    pub fn balance(&mut self, load: f32, elapsed: Duration) {
        self.served.bias =
            balance::rebalanced(self.served.bias, load, elapsed, self.served.age.seconds as f32);
    }
}

/// The calls' rows, one after another, if there are any calls. A lone call's are not copied.
fn joined<'a>(mut calls: impl Iterator<Item = &'a [f32]>) -> Option<Cow<'a, [f32]>> {
    let mut rows = Cow::Borrowed(calls.next()?);
    calls.for_each(|call| rows.to_mut().extend_from_slice(call));
    Some(rows)
}

/// Cuts `rows` into spans as long as the calls.
fn split<'a>(rows: Vec<f32>, calls: impl Iterator<Item = &'a [f32]> + Clone) -> Vec<Vec<f32>> {
    if calls.clone().count() == 1 {
        return vec![rows];
    }
    let mut rest = rows.into_iter();
    calls.map(|call| rest.by_ref().take(call.len()).collect()).collect()
}

/// Has `answer` take the calls of each precision apart, so that the finer don't slow the rest. The answers are in the
/// calls' order.
fn by_precision<T, Answer>(
    calls: impl Iterator<Item = (Bits, T)> + Clone,
    mut answer: impl FnMut(Bits, Vec<T>) -> Vec<Answer>,
) -> Vec<Answer> {
    const CLASSES: [Bits; 3] = [Bits::Four, Bits::Eight, Bits::Full];
    let class_of = |bits| CLASSES.partition_point(|&class| class < bits);
    let mut answers = [0, 1, 2].map(|class| {
        let alike = calls.clone().filter(|&(bits, _)| class_of(bits) == class);
        answer(CLASSES[class], alike.map(|(_, call)| call).collect()).into_iter()
    });
    calls.filter_map(|(bits, _)| answers[class_of(bits)].next()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_small_calls_give_the_same_step_as_one_large_call() {
        let spec = Arc::new(ModelSpec::tiny());
        let rows: Vec<f32> = (0..100 * spec.expert_width).map(|at| (at as f32).powi(2).sin()).collect();
        let [small, large] = [7, 100].map(|count| {
            let mut expert = TrainablePart::initial(&spec, PartId(0));
            rows.chunks(count * spec.expert_width).for_each(|rows| _ = expert.backward(rows, rows));
            expert.step(StepTiming {
                elapsed: Duration::from_secs(1),
                planned: None,
                rate_scale: 1.0,
                staleness: 0.0,
            });
            expert.optimizer.master().to_vec()
        });
        let distance = |from: &[f32]| large.iter().zip(from).map(|(a, b)| (a - b).abs()).sum::<f32>();
        assert!(distance(&small) < 0.01 * distance(&TrainablePart::initial(&spec, PartId(0)).weights()));
    }

    #[test]
    fn a_batch_gives_the_answers_and_the_gradient_of_its_calls_one_by_one() {
        let spec = Arc::new(ModelSpec::tiny());
        let rows = |count: usize, phase: f32| {
            Vec::from_iter((0..count * spec.expert_width).map(|at| (at as f32 + phase).powi(2).sin()))
        };
        let calls = [(1, 3), (2, 8), (3, 1)].map(|(member, count)| RowGradients {
            member: PeerId([member; 32]),
            x: rows(count, f32::from(member) / 7.0),
            dy: rows(count, f32::from(member) / 11.0),
            answer_bits: Bits::Eight,
        });
        let [together, apart] = [calls.len(), 1].map(|size| {
            let (mut expert, mut answers) = (TrainablePart::initial(&spec, PartId(0)), Vec::new());
            calls.chunks(size).for_each(|batch| {
                answers.extend(expert.forward_batch(batch.iter().map(|call| (call.answer_bits, &call.x[..]))))
            });
            calls.chunks(size).for_each(|batch| answers.extend(expert.backward_batch(batch.iter())));
            expert.factors.add_to(&mut expert.gradient, &spec);
            answers.push(expert.gradient);
            answers
        });
        assert_eq!((together.len(), apart.len()), (7, 7));
        for (together, apart) in together.iter().zip(&apart) {
            let residual = Vec::from_iter(together.iter().zip(apart).map(|(a, b)| a - b));
            assert_eq!(together.len(), apart.len());
            assert!(root_mean_square(&residual) < 1e-4 * root_mean_square(apart));
        }
    }

    #[test]
    fn a_large_experts_coarse_answers_follow_each_version_and_are_the_same_in_any_batch() {
        let spec = Arc::new(ModelSpec { expert_hidden: 320, ..ModelSpec::tiny() });
        let mut expert = TrainablePart::initial(&spec, PartId(0));
        let x = Vec::from_iter((0..40 * spec.expert_width).map(|at| (at as f32).powi(2).sin()));
        let last = &x[x.len() - spec.expert_width..];
        for _ in 0..3 {
            let calls = [(Bits::Three, &x[..]), (Bits::Full, &x), (Bits::Four, last), (Bits::Eight, &x)];
            let answers = expert.forward_batch(calls.into_iter());
            for (mut rounded, error_max) in [(answers[0].clone(), 0.04), (answers[3].clone(), 2e-3)] {
                add_scaled(&mut rounded, -1.0, &answers[1]);
                assert!(root_mean_square(&rounded) < error_max * root_mean_square(&answers[1]));
            }
            assert!(answers[0].ends_with(&answers[2]));
            let call =
                RowGradients { member: SOLE_TRAINER, x: x.clone(), dy: x.clone(), answer_bits: Bits::Two };
            expert.backward_batch([&call].into_iter());
            expert.step(StepTiming {
                elapsed: Duration::ZERO,
                planned: None,
                rate_scale: 10.0,
                staleness: 0.0,
            });
        }
    }

    #[test]
    fn an_expert_that_is_seldom_chosen_steps_half_as_often() {
        let (spec, turnaround) = (Arc::new(ModelSpec::tiny()), Duration::from_secs(2));
        let interval_after = |count: usize| {
            let (mut expert, rows) =
                (TrainablePart::initial(&spec, PartId(0)), vec![0.5; count * spec.expert_width]);
            expert.backward(&rows, &rows);
            expert.step(StepTiming {
                elapsed: turnaround / 2,
                planned: None,
                rate_scale: 1.0,
                staleness: 2.0,
            });
            expert.step_interval(turnaround)
        };
        assert_eq!([1000, 50, 1].map(interval_after), [turnaround / 2, turnaround, turnaround]);
    }

    #[test]
    fn a_step_that_would_spoil_the_weights_is_not_taken_and_the_next_one_is() {
        let spec = Arc::new(ModelSpec::tiny());
        let (part, timing) = (
            PartId(0),
            StepTiming { elapsed: Duration::ZERO, planned: None, rate_scale: 1.0, staleness: 0.0 },
        );
        let (mut expert, rows) = (TrainablePart::initial(&spec, part), vec![0.5; 64 * spec.expert_width]);
        let good = expert.fingerprint();
        expert.backward(&rows, &rows);
        expert.factors.add_to(&mut expert.gradient, &spec);
        expert.gradient[7] = f32::NAN;
        expert.step(timing);
        assert_eq!(spec.verify(part, &expert.checkpoint()), Ok(good));

        expert.backward(&rows, &rows);
        expert.step(timing);
        assert_ne!(spec.verify(part, &expert.checkpoint()).unwrap(), good);
    }
}
