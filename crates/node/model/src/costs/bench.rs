//! Times each [`Kernel`] on one core, through the calls that a node makes.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::sync::Arc;
use std::time::Duration;

use hivemesh_ids::{PartId, PeerId, Version};
use rand::Rng;
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

use crate::costs::kernel::{Costs, Kernel};
use crate::kernels::matrix::{add_scaled, dot};
use crate::{
    Batch, Bits, Cpu, ErrorFeedback, ModelSpec, Pass, Quantized, Recipe, Routes, RowGradients, SizeMark,
    StepTiming, TrainablePart, Trunk,
};

/// Calls go round this many experts, as a host's do, so that their weights come from memory and not from a cache.
const EXPERTS: u32 = 20;
const ROWS: [usize; 7] = [1, 4, 8, 16, 32, 64, 256];
/// Each size of call has at least this many rows at each expert, since gradients are added up so many at a time.
const ROWS_EACH: usize = crate::architecture::expert::packed::ROWS_BUFFERED;
/// So many experts step in turn, and their optimizers' state is more than a cache holds.
const STEPPING_EXPERTS: usize = 3;
/// The first steps touch the optimizer's pages, and update its preconditioner more often than later ones.
const STEPS_WARMING: usize = 36;
const STEPS_TIMED: usize = 6;
/// Those of the pass that is compared with one in floats.
const COMPARED_TOKENS: usize = 128;
/// A trainer's pull brings a few deltas.
const DELTAS: [usize; 3] = [0, 1, 4];
const SHARD_REPEATS: usize = 200;
/// The sizes of a shard's deltas and pushes, in a swarm of `loom`.
const DELTA_BYTES_PER_WEIGHT: f64 = 0.008;
const PUSHED_BYTES_PER_WEIGHT: f64 = 0.01;

/// The size of a call in [`Bench::cpu_ms_per_token`].
const USUAL_ROWS: f64 = 8.0;
/// In that figure every part steps once in this many tokens, which is a few seconds of 4,000 volunteers.
const TOKENS_PER_OPTIMIZER_STEP: f64 = (1 << 20) as f64;

/// A node's share of a six-core PC.
const USUAL_CORES: usize = 3;

const MEMBER: PeerId = PeerId([0; 32]);
const TIMING: StepTiming =
    StepTiming { elapsed: Duration::from_secs(1), planned: None, rate_scale: 1.0, staleness: 2.0 };

/// What `hivemesh bench --json` prints.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bench {
    /// The sum of `ms_per_token`.
    pub cpu_ms_per_token: f64,
    pub ms_per_token: TokenCost,
    pub devices: Vec<DeviceSpeed>,
    pub costs: Costs,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TokenCost {
    pub trunk: f64,
    pub experts: f64,
    pub optimizers: f64,
    /// Compressing one push of every shard for each sequence.
    #[serde(default)]
    pub pushes: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeviceSpeed {
    pub kind: String,
    pub trunk_tokens_per_s: f64,
    /// How far its gradient is from that in 32-bit floats, as a share of that.
    pub gradient_error: f64,
}

impl Bench {
    /// What `hivemesh bench --json` prints on one core of an AMD EPYC, as `docs/internals/hollow.md` says. Record it again
    /// when the arithmetic changes.
    pub fn recorded() -> Self {
        serde_json::from_str(include_str!("recorded.json")).expect("a test reads it")
    }

    /// The processor time of a token of another model, taking it to be in proportion to the weights that it meets.
    pub fn cpu_ms_per_token_of(&self, spec: &ModelSpec) -> f64 {
        let ratio = |size: fn(&ModelSpec) -> usize| size(spec) as f64 / size(&self.costs.model) as f64;
        let TokenCost { trunk, experts, optimizers, pushes } = self.ms_per_token;
        (trunk + pushes) * ratio(ModelSpec::trunk_params)
            + experts * ratio(|spec| spec.visits_per_token() * spec.expert_params())
            + optimizers * ratio(ModelSpec::params)
    }

    /// `cpu_time` reads the processor time that has been used so far.
    pub fn run(spec: &ModelSpec, cpu_time: impl Fn() -> Duration) -> Self {
        let model = Arc::new(ModelSpec { recipe: Recipe::Steady, ..spec.clone() });
        let mut watch = Stopwatch { cpu_time, laps: BTreeMap::new() };
        time_experts(&model, &mut watch);
        let shard_len = time_shard(&model, &mut watch);
        let gradients_s = time_trunk(spec, &mut watch).as_secs_f64();

        let mut kernels = BTreeMap::<_, Vec<_>>::new();
        for ((kernel, count), (total, laps)) in watch.laps {
            kernels.entry(kernel).or_default().push((count, total.as_secs_f64() / f64::from(laps)));
        }
        for (_, seconds) in kernels.entry(Kernel::ShardCompress).or_default() {
            *seconds += gradients_s * shard_len as f64 / spec.trunk_params() as f64;
        }
        Self::of(
            Costs { model: spec.clone(), shard_len, kernels, serial_share: None, card_speedup: None },
            gradients_s,
            gradient_error(spec),
        )
    }

    /// Times the trunk again on a few cores, if the machine has several, and solves Amdahl's law for its serial
    /// share. `elapsed` reads a clock.
    pub fn with_serial_share(mut self, elapsed: impl Fn() -> Duration + Send) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from).min(USUAL_CORES);
        let pool = rayon::ThreadPoolBuilder::new().num_threads(cores).build();
        self.costs.serial_share = pool.ok().filter(|_| cores > 1).map(|pool| {
            let (spec, mut watch) =
                (&self.costs.model, Stopwatch { cpu_time: elapsed, laps: BTreeMap::new() });
            pool.install(|| time_trunk(spec, &mut watch));
            let spread_s: f64 = watch.laps.values().map(|(total, _)| total.as_secs_f64()).sum();
            let (alone_s, cores) = (stages_s(&self.costs), cores as f64);
            ((cores * spread_s / alone_s - 1.0) / (cores - 1.0)).clamp(0.0, 1.0)
        });
        self
    }

    pub fn add_card(&mut self, card: DeviceSpeed) {
        self.costs.card_speedup = Some(card.trunk_tokens_per_s * self.ms_per_token.trunk / 1e3);
        self.devices.push(card);
    }

    fn of(costs: Costs, gradients_s: f64, gradient_error: f64) -> Self {
        let (spec, ms) =
            (&costs.model, |kernel, count| 1e3 * costs.seconds(kernel, count).unwrap_or(f64::NAN));
        let call = ms(Kernel::ExpertForward, USUAL_ROWS) + ms(Kernel::ExpertBackward, USUAL_ROWS);
        let shards = spec.trunk_params() as f64 / costs.shard_len as f64;
        let steps =
            f64::from(spec.experts()) * ms(Kernel::ExpertStep, 1.0) + shards * ms(Kernel::ShardStep, 1.0);
        let each = TokenCost {
            trunk: 1e3 * (stages_s(&costs) + gradients_s) / spec.context as f64,
            experts: spec.visits_per_token() as f64 * call / USUAL_ROWS,
            optimizers: steps / TOKENS_PER_OPTIMIZER_STEP,
            // That kernel includes forming the gradient.
            pushes: (shards * ms(Kernel::ShardCompress, 1.0) - 1e3 * gradients_s) / spec.context as f64,
        };
        let cpu = DeviceSpeed { kind: "cpu".into(), trunk_tokens_per_s: 1e3 / each.trunk, gradient_error };
        let cpu_ms_per_token = each.trunk + each.experts + each.optimizers + each.pushes;
        Self { cpu_ms_per_token, ms_per_token: each, devices: vec![cpu], costs }
    }
}

/// All that a step of one sequence waits for.
fn stages_s(costs: &Costs) -> f64 {
    let seconds = |kernel| costs.seconds(kernel, 1.0).unwrap_or(f64::NAN);
    let round = seconds(Kernel::TrunkForward) + seconds(Kernel::TrunkBackward);
    costs.model.rounds as f64 * round + seconds(Kernel::TrunkLoss)
}

struct Stopwatch<Clock> {
    cpu_time: Clock,
    /// By kernel and count: the total time, and how many runs that was.
    laps: BTreeMap<(Kernel, usize), (Duration, u32)>,
}

impl<Clock: Fn() -> Duration> Stopwatch<Clock> {
    fn time<T>(&mut self, kernel: Kernel, count: usize, job: impl FnOnce() -> T) -> T {
        let (began, result) = ((self.cpu_time)(), black_box(job()));
        let (total, laps) = self.laps.entry((kernel, count)).or_default();
        (*total, *laps) = (*total + (self.cpu_time)().saturating_sub(began), *laps + 1);
        result
    }
}

fn noise(rng: &mut impl Rng, len: usize) -> Vec<f32> {
    (0..len).map(|_| rng.sample(StandardNormal)).collect()
}

fn time_experts(spec: &Arc<ModelSpec>, watch: &mut Stopwatch<impl Fn() -> Duration>) {
    let (width, bits, mut rng) = (spec.expert_width, spec.precision(), spec.rng("bench", 0));
    let parts = (0..EXPERTS.min(spec.experts())).map(PartId);
    let mut experts = Vec::from_iter(parts.clone().map(|part| TrainablePart::initial(spec, part)));
    let noisy_call = |rng: &mut _, rows: usize| {
        let [x, dy] = [(); 2].map(|()| noise(rng, rows * width));
        RowGradients { member: MEMBER, x, dy, answer_bits: bits.input_gradient }
    };
    for expert in &mut experts {
        // This touches the gradient's pages, which a node does only once.
        expert.backward_batch([&noisy_call(&mut rng, ROWS_EACH)].into_iter());
    }
    for rows in ROWS {
        let [x, dy] = [bits.input, bits.output_gradient]
            .map(|bits| Quantized::new(&noise(&mut rng, rows * width), width, bits));
        for _ in 0..ROWS_EACH.div_ceil(rows) {
            for expert in &experts {
                watch.time(Kernel::ExpertForward, rows, || {
                    let y = expert.forward_batch([(bits.output, &x.values()[..])].into_iter());
                    Quantized::new(&y[0], width, bits.output)
                });
            }
            for expert in &mut experts {
                watch.time(Kernel::ExpertBackward, rows, || {
                    let call = RowGradients {
                        member: MEMBER,
                        x: x.values(),
                        dy: dy.values(),
                        answer_bits: bits.input_gradient,
                    };
                    let dx = expert.backward_batch([&call].into_iter());
                    Quantized::new(&dx[0], width, bits.input_gradient)
                });
            }
        }
    }
    experts.truncate(STEPPING_EXPERTS);
    let (mut bases, row) = (Vec::new(), noise(&mut rng, width));
    for step in 0..STEPS_WARMING + STEPS_TIMED {
        if step == STEPS_WARMING {
            bases = Vec::from_iter(experts.iter().map(TrainablePart::checkpoint));
            watch.laps.remove(&(Kernel::ExpertStep, 1));
        }
        for expert in &mut experts {
            // So many rows are added to the gradient at once, which the calls' times already include.
            let rows = if step < STEPS_WARMING { USUAL_ROWS as usize } else { ROWS_EACH };
            expert.backward_batch([&noisy_call(&mut rng, rows)].into_iter());
            watch.time(Kernel::ExpertStep, 1, || {
                let mut apart = expert.split_off_optimizer();
                apart.step(TIMING);
                expert.rejoin(apart);
                // The next call packs the new weights.
                (SizeMark::of(expert), expert.forward_batch([(bits.output, &row[..])].into_iter()))
            });
        }
    }
    for ((part, expert), base) in parts.zip(experts).zip(bases) {
        let (base, new) = (Some(&base[..]), expert.checkpoint());
        let delta = watch.time(Kernel::SaveDiff, 1, || spec.diff(part, base, &new)).unwrap_or_default();
        _ = watch.time(Kernel::SavePatch, 1, || spec.patch(part, base, &delta));
        _ = watch.time(Kernel::SaveMovement, 1, || spec.movement(part, base, &new, 1.0, 1.0));
    }
}

/// Times the shard in the middle of the trunk, and returns its size.
fn time_shard(spec: &Arc<ModelSpec>, watch: &mut Stopwatch<impl Fn() -> Duration>) -> usize {
    let (middle, mut rng) = (spec.shards() / 2, spec.rng("bench", 1));
    let parts = (middle..spec.shards()).map(|shard| PartId(spec.experts() + shard));
    // A gate's shard is small, and so is no guide to the rest.
    let part = parts.take(4).max_by_key(|&part| spec.shard_len(part)).unwrap_or(PartId(spec.experts()));
    let (len, columns) = (spec.shard_len(part), spec.shard_columns()[(part.0 - spec.experts()) as usize]);
    let (mut shard, mut feedback) = (TrainablePart::initial(spec, part), ErrorFeedback::new(columns));
    shard.limit_deltas(DELTA_BYTES_PER_WEIGHT * len as f64);
    let (first, mut deltas) = (shard.quantized().clone(), Vec::new());
    for _ in 0..SHARD_REPEATS {
        let (gradient, bytes) = (noise(&mut rng, len), (PUSHED_BYTES_PER_WEIGHT * len as f64) as usize);
        let compress = || feedback.compress(gradient, Version::default(), spec.context as u32, bytes);
        if let Some(push) = watch.time(Kernel::ShardCompress, 1, compress) {
            let add = |values: Vec<f32>| shard.add_gradient_from(MEMBER, &values, push.tokens);
            _ = watch.time(Kernel::ShardAccumulate, 1, || push.decompress(len).map(add));
        }
        deltas.push(watch.time(Kernel::ShardStep, 1, || {
            shard.step(TIMING);
            shard.take_delta()
        }));
    }
    for count in DELTAS.repeat(SHARD_REPEATS) {
        _ = watch.time(Kernel::ShardPull, count, || {
            let mut weights = first.clone();
            let applied = deltas[..count].iter().try_for_each(|delta| delta.apply(&mut weights));
            (applied.and(weights.check_weights(len)), weights.fingerprint())
        });
    }
    len
}

/// One sequence, with experts that send back what they get. The first pass touches memory, and is not counted.
/// Returns the time of forming the weights' gradients, which is no stage's.
fn time_trunk(spec: &ModelSpec, watch: &mut Stopwatch<impl Fn() -> Duration>) -> Duration {
    let (trunk, routes, mut rng) = (Trunk::initial(spec), Routes::full(spec), spec.rng("bench", 2));
    let bits = spec.precision();
    let mut warming = Stopwatch { cpu_time: &watch.cpu_time, laps: BTreeMap::new() };
    let (mut laps, mut gradients) = (BTreeMap::new(), Duration::ZERO);
    let form_gradients = |pass: &mut Pass| {
        let began = (watch.cpu_time)();
        pass.take_gradients().for_each(|gradient| drop(black_box(gradient)));
        (watch.cpu_time)().saturating_sub(began)
    };
    for _ in 0..2 {
        let text = (0..=spec.context).map(|_| rng.random_range(0..spec.vocab as u32));
        let mut pass = Pass::begin(&trunk, Batch::new(text.collect(), spec.context));
        for _ in 0..spec.rounds {
            warming.time(Kernel::TrunkForward, 1, || echo_forward(spec, &mut pass, &routes, bits.input));
        }
        warming.time(Kernel::TrunkLoss, 1, || pass.loss());
        gradients = form_gradients(&mut pass);
        for _ in 0..spec.rounds {
            warming.time(Kernel::TrunkBackward, 1, || echo_backward(spec, &mut pass, bits.output_gradient));
            gradients += form_gradients(&mut pass);
        }
        laps = std::mem::take(&mut warming.laps);
    }
    watch.laps.extend(laps);
    gradients
}

/// Of the whole trunk's gradient, as the processor trains it.
fn gradient_error(spec: &ModelSpec) -> f64 {
    let (trunk, routes, mut rng) = (Trunk::initial(spec), Routes::full(spec), spec.rng("bench", 3));
    let length = COMPARED_TOKENS.min(spec.context);
    let batch = Batch::new((0..=length).map(|_| rng.random_range(0..spec.vocab as u32)).collect(), length);
    let begin = || Pass::begin(&trunk, batch.clone());
    let [mut usual, mut exact] = [begin(), begin().on(Cpu::default())].map(|mut pass| {
        (0..spec.rounds).for_each(|_| echo_forward(spec, &mut pass, &routes, Bits::Full));
        pass.loss();
        (0..spec.rounds).for_each(|_| echo_backward(spec, &mut pass, Bits::Full));
        pass
    });
    let (mut error, mut size) = (0.0, 0.0);
    for ((_, mut usual), (_, exact)) in usual.take_gradients().zip(exact.take_gradients()) {
        add_scaled(&mut usual, -1.0, &exact);
        (error, size) = (error + f64::from(dot(&usual, &usual)), size + f64::from(dot(&exact, &exact)));
    }
    (error / size).sqrt()
}

/// A round with experts that send back what they get, across a wire of so many `bits`.
fn echo_forward(spec: &ModelSpec, pass: &mut Pass, routes: &Routes, bits: Bits) {
    let visits = pass.dispatch(routes);
    pass.combine(
        visits
            .iter()
            .map(|visit| Some(Quantized::new(&visit.rows, spec.expert_width, bits).values()))
            .collect(),
    );
}

fn echo_backward(spec: &ModelSpec, pass: &mut Pass, bits: Bits) {
    let sent = pass.output_gradients().into_iter();
    pass.backward(sent.map(|rows| Some(Quantized::new(&rows?, spec.expert_width, bits).values())).collect());
}

#[test]
fn the_recorded_bench_has_every_kernel_of_loom() {
    let (bench, loom) = (Bench::recorded(), ModelSpec::loom_nemotron_h());
    assert_eq!(bench.costs.check(), Ok(()));
    assert!(bench.costs.are_of(&loom) && !bench.costs.are_of(&ModelSpec::loom()));
    assert!((bench.cpu_ms_per_token_of(&loom) - bench.cpu_ms_per_token).abs() < 0.01);
}

#[test]
fn every_kernel_is_timed_and_a_token_costs_its_share_of_each() {
    // A clock that moves a millisecond each time it is read makes every kernel take that long.
    let now = std::cell::Cell::new(Duration::ZERO);
    let bench = Bench::run(&ModelSpec::tiny(), || now.replace(now.get() + Duration::from_millis(1)));
    assert_eq!(bench.costs.check(), Ok(()));
    let TokenCost { trunk, experts, .. } = bench.ms_per_token;
    // Three stages and two stages' gradients for 64 tokens, and 8 visits of two calls for 8 rows.
    assert!((trunk - 5.0 / 64.0).abs() < 1e-9 && (experts - 2.0).abs() < 1e-9, "{trunk} {experts}");
}
