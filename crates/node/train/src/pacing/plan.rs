//! The size of a step, and the time until the next. No clock and no I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use hivemesh_ids::PeerId;
use hivemesh_ids::stand_in::scaled;
use hivemesh_model::ModelSpec;
use hivemesh_world::history::Op;

use super::STAGGER_MIN;
use super::controller::Controller;
use super::overload::{HostRows, Resource};
use super::restraint::Restraint;

/// A step grows until sending one round of it takes this long.
const ROUND_SEND_TIME: Duration = Duration::from_millis(200);
/// It grows up to this, if its messages would otherwise be too small to be worth their cost.
const ROUND_SEND_TIME_MAX: Duration = Duration::from_millis(900);
const _: () = assert!(2 * ROUND_SEND_TIME_MAX.as_millis() < hivemesh_protocol::CALL_DEADLINE.as_millis());
/// A fast link grows a step only until its arithmetic takes this much processor time.
const CPU_TIME_FOR_LINK_MAX: Duration = Duration::from_millis(150);
/// Nothing but the floors grows a step until its arithmetic takes longer than this at the node's cap.
const STEP_CPU_TIME_MAX: Duration = Duration::from_millis(750);
/// Half of this cost 0.13 bits in the first 20 s of `home` (journal/step-size.md).
const STEP_TOKENS_MIN: usize = 512;
/// A fast link alone makes a step no larger than this, since more tokens take more memory.
const STEP_TOKENS_FOR_LINK_MAX: usize = 3072;
const STEP_TOKENS_MAX: usize = 8192;
const _: () =
    assert!(STEP_TOKENS_MIN <= STEP_TOKENS_FOR_LINK_MAX && STEP_TOKENS_FOR_LINK_MAX <= STEP_TOKENS_MAX);
/// A model is young until its trunk has taken this many optimizer steps, which is about 200 turnarounds. A guess.
const YOUNG_STEPS: u64 = 800;
/// Slow start: under a cap on the processor, a step is at most this many times as large as the last.
const STEP_GROWTH: f64 = 1.5;
/// Among many hosts, the cost is in messages and not in rows. So a step is large enough for each message to have this
/// many bytes, which is 24 rows of `tiny`.
const MESSAGE_BYTES_MIN: usize = 816;
/// If time allows, each has this many, whose rows cost about as much as the message does
/// (journal/cost-of-a-message.md).
const MESSAGE_BYTES_WANTED: usize = 4096;
const _: () = assert!(MESSAGE_BYTES_MIN <= MESSAGE_BYTES_WANTED);
/// Steps are spaced so that about this many overlap, unless even one sequence is larger than a step need be. The hard
/// limit is in `slots.rs`.
const STEPS_IN_FLIGHT_AIM: u32 = 2;
/// They are also spaced so that on average this many for each core are computing, or waiting to (Little's law). More
/// would only queue for the processor (journal/a-shorter-step.md).
const STEPS_COMPUTING_PER_CORE: f32 = 0.3;
/// The guess at a round's time until one has been measured. `STAGGER_MIN` is a step of one round each way.
const ROUND_AT_FIRST: Duration = STAGGER_MIN.checked_div(2).unwrap();

/// Headers, parity and acknowledgements multiply a row's bytes by this.
const WIRE_OVERHEAD: f64 = 1.13;

/// What one finished step showed.
pub struct StepStats {
    pub tokens: usize,
    /// Processor time, which leaves out any wait for a processor.
    pub cpu_time: Duration,
    /// The same by the clock, with all waits.
    pub clock_time: Duration,
    /// The share of the arithmetic's time in which it had its turn, and yet no core.
    pub stalled_share: f64,
}

/// What a trainer has to work with.
#[derive(Clone, Copy)]
pub struct Resources {
    pub link_bytes_per_s: f64,
    /// How much of a processor the node may use.
    pub cores: f32,
    pub hosts: usize,
}

/// What sets the time from one step to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Limit {
    Full(Resource),
    Messages,
    Overlap,
}

impl Limit {
    pub fn name(self) -> &'static str {
        match self {
            Self::Full(Resource::OwnLink) => "own_link",
            Self::Full(Resource::OwnProcessor) => "own_processor",
            Self::Full(Resource::HostLinks) => "host_links",
            Self::Full(Resource::HostProcessors) => "host_processors",
            Self::Messages => "messages",
            Self::Overlap => "overlap",
        }
    }
}

#[derive(Debug, PartialEq)]
pub struct StepPlan {
    pub sequences: usize,
    /// The time from this step's start to the next one's, before any jitter and any waits.
    pub spacing: Duration,
    pub limit: Limit,
    /// The processor time that its own arithmetic will take.
    pub cpu_time: Duration,
}

pub struct StepPlanner {
    context: usize,
    rounds: usize,
    experts: usize,
    visits_per_token: usize,
    /// What one token sends to the experts of all layers, as a mean of forward and backward. No more comes back.
    token_bytes: f64,
    tokens_max: usize,
    cpu_time_per_token: Duration,
    clock_time_per_token: Duration,
    pub controller: Controller,
    pub restraint: Restraint,
    /// The size of the last step to finish.
    last_tokens: usize,
    /// How many optimizer steps the trunk has taken, once that is known.
    pub trunk_steps: Option<u64>,
    /// Forward, and backward.
    usual_rounds: [Option<Duration>; 2],
}

impl StepPlanner {
    pub fn new(spec: &ModelSpec, tokens_max: Option<usize>) -> Self {
        let precision = spec.precision();
        let bytes = |bits| spec.row_bytes_per_token(bits) as f64;
        Self {
            context: spec.context,
            rounds: spec.rounds,
            experts: spec.experts() as usize,
            visits_per_token: spec.visits_per_token(),
            token_bytes: (bytes(precision.input) + bytes(precision.output_gradient)) / 2.0,
            tokens_max: tokens_max.unwrap_or(STEP_TOKENS_MAX),
            cpu_time_per_token: Duration::ZERO,
            clock_time_per_token: Duration::ZERO,
            controller: Controller::default(),
            restraint: Restraint::default(),
            last_tokens: 0,
            trunk_steps: None,
            usual_rounds: [None; 2],
        }
    }

    /// How many tokens a step should have. The floors, `MESSAGE_BYTES_MIN` and `STEP_TOKENS_MIN`, override every
    /// bound but `tokens_max`.
    fn size(&self, Resources { link_bytes_per_s, cores, hosts }: Resources, slow_start_max: f64) -> usize {
        let tokens_sent_in =
            |time: Duration| link_bytes_per_s * time.as_secs_f64() * self.rounds as f64 / self.token_bytes;
        let tokens_for_messages_of =
            |bytes: usize| (self.forward_messages(hosts) * bytes) as f64 / self.token_bytes;
        let tokens_computed_in = |time: Duration| time.div_duration_f64(self.cpu_time_per_token);
        // Sending a round costs next to no time, beside the round trip that it waits for anyway.
        let for_link = tokens_sent_in(ROUND_SEND_TIME)
            .min(tokens_computed_in(CPU_TIME_FOR_LINK_MAX))
            .min(scaled(STEP_TOKENS_FOR_LINK_MAX) as f64);
        // Among many hosts that would leave the messages too small, so a round may take longer to fill them.
        let for_messages =
            tokens_for_messages_of(MESSAGE_BYTES_WANTED).min(tokens_sent_in(ROUND_SEND_TIME_MAX));
        // A slow processor bounds both.
        let for_processor = tokens_computed_in(STEP_CPU_TIME_MAX.mul_f32(cores.min(1.0)));
        let wanted = for_link.max(for_messages).min(for_processor).min(slow_start_max);
        (wanted.max(tokens_for_messages_of(MESSAGE_BYTES_MIN)) as usize)
            .max(scaled(STEP_TOKENS_MIN))
            .min(scaled(self.tokens_max))
    }

    /// At most how many messages a forward pass sends: one to each host in each round.
    fn forward_messages(&self, hosts: usize) -> usize {
        self.experts.min(hosts * self.rounds)
    }

    pub fn plan(&self, resources: Resources) -> StepPlan {
        let Resources { link_bytes_per_s, cores, hosts } = resources;
        // Slow start: under a cap, a step's cost shows only once it is over.
        let slow_start_max = if cores < 1.0 { STEP_GROWTH * self.last_tokens as f64 } else { f64::INFINITY };
        let wanted = self.size(resources, slow_start_max);
        // It is still growing if it would be larger without slow start.
        let is_growing = wanted < self.size(resources, f64::INFINITY);
        let sequences = (wanted / self.context).max(1);

        let tokens = sequences * self.context;
        let bytes = 2.0 * tokens as f64 * self.token_bytes * WIRE_OVERHEAD;
        let link_spacing = Duration::from_secs_f64(bytes / (link_bytes_per_s * self.controller.link_share()));
        let cpu_time = self.cpu_time_per_token * tokens as u32;
        // Under a cap, stages also wait for the cap, which the token bucket allows for.
        let computing = if cores < 1.0 { Duration::ZERO } else { self.clock_time_per_token * tokens as u32 };
        let cpu_spacing =
            cpu_time.div_f32(cores).max(computing.div_f32(STEPS_COMPUTING_PER_CORE * cores.max(2.0)));
        // Rows fall on hosts at random, so a small step misses some.
        let (most, rows) =
            (self.forward_messages(hosts).max(1) as f64, (tokens * self.visits_per_token) as f64);
        let messages = 2.0 * most * (1.0 - (-rows / most).exp());
        let message_spacing = self.controller.message_spacing(messages, cpu_time, cores);
        // One larger step is cheaper than many small ones in flight, so small ones overlap little.
        let [forward, backward] = self.usual_rounds.map(|usual| usual.unwrap_or(ROUND_AT_FIRST));
        let step_waits = (forward + backward) * self.rounds as u32;
        let in_flight = if is_growing { 1 } else { STEPS_IN_FLIGHT_AIM };
        let is_one_sequence_large = self.context > wanted.min(scaled(STEP_TOKENS_MIN));
        let overlap_spacing = if is_one_sequence_large { Duration::ZERO } else { step_waits / in_flight };
        let (spacing, limit) = (link_spacing, Limit::Full(self.controller.bottleneck()))
            .max((cpu_spacing, Limit::Full(Resource::OwnProcessor)))
            .max((message_spacing, Limit::Messages))
            .max((overlap_spacing, Limit::Overlap));
        StepPlan { sequences, spacing: spacing.mul_f64(self.restraint.factor().into()), limit, cpu_time }
    }

    /// A young model learns more from short turnarounds than from exact gradients (journal/a-shorter-step.md).
    pub fn is_model_young(&self) -> bool {
        self.trunk_steps.is_some_and(|steps| steps < YOUNG_STEPS)
    }

    pub fn note_step(&mut self, stats: &StepStats, cores: f32) {
        for (mean, time) in [
            (&mut self.cpu_time_per_token, stats.cpu_time),
            (&mut self.clock_time_per_token, stats.clock_time),
        ] {
            let each = time / stats.tokens as u32;
            *mean = if mean.is_zero() { each } else { update_ema(*mean, each) };
        }
        self.last_tokens = stats.tokens;
        self.controller.note_step(stats.stalled_share, cores);
    }

    /// An EMA of a round's time, once there has been one.
    pub fn usual_round(&self, op: Op) -> Option<Duration> {
        self.usual_rounds[op as usize]
    }

    pub fn note_rows(&mut self, rows: &BTreeMap<PeerId, HostRows>) {
        self.controller.note_round(rows, 1.0 / self.rounds as f64);
    }

    pub fn note_surplus(&mut self, gradients: impl Iterator<Item = (PeerId, usize, f32)>) {
        self.restraint.note_round(gradients, 1.0 / self.rounds as f32);
    }

    pub fn note_round(&mut self, op: Op, took: Duration) {
        self.usual_rounds[op as usize] =
            Some(self.usual_round(op).map_or(took, |usual| update_ema(usual, took)));
    }
}

/// An EMA whose samples are clipped, so that one stall can't dominate it.
fn update_ema(mean: Duration, sample: Duration) -> Duration {
    mean.mul_f32(0.75) + sample.min(mean * 4 + Duration::from_micros(1)).mul_f32(0.25)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MBPS: f64 = 125_000.0;

    fn resources(mbps: f64, cores: f32) -> Resources {
        Resources { link_bytes_per_s: mbps * MBPS, cores, hosts: 16 }
    }

    fn stats(tokens: usize, cpu_time: Duration) -> StepStats {
        StepStats { tokens, cpu_time, clock_time: cpu_time, stalled_share: 0.0 }
    }

    #[test]
    fn among_many_hosts_steps_are_larger_and_rarer_and_largest_on_a_fast_link() {
        let planner = StepPlanner::new(&ModelSpec { grid: vec![16; 3], ..ModelSpec::tiny() }, None);
        let among_many = |mbps| planner.plan(Resources { hosts: 1000, ..resources(mbps, 1.0) });
        let (few, many) = (planner.plan(resources(10.0, 1.0)), among_many(10.0));
        assert!(many.sequences >= 2 * few.sequences);
        assert!(2000.0 / many.spacing.as_secs_f64() <= planner.controller.messages_per_s(1.0));
        assert_eq!(among_many(30.0).sequences * planner.context, STEP_TOKENS_MAX);
    }

    #[test]
    fn under_a_cap_steps_start_small_and_grow_to_what_it_allows() {
        let (mut planner, resources) =
            (StepPlanner::new(&ModelSpec::tiny(), None), Resources { hosts: 200, ..resources(30.0, 0.1) });
        let sizes = [(); 6].map(|()| {
            let tokens = planner.plan(resources).sequences * planner.context;
            planner.note_step(&stats(tokens, Duration::from_micros(30) * tokens as u32), resources.cores);
            tokens
        });
        assert_eq!(sizes, [640, 960, 1408, 2112, 2496, 2496]);
    }

    #[test]
    fn under_a_cap_steps_overlap_only_once_they_have_stopped_growing() {
        let (mut planner, resources) = (StepPlanner::new(&ModelSpec::tiny(), None), resources(10.0, 0.1));
        assert_eq!(planner.plan(resources).spacing, STAGGER_MIN);
        planner.note_step(&stats(1024, Duration::from_millis(30)), resources.cores);
        assert!(planner.plan(resources).spacing < STAGGER_MIN.mul_f32(0.7));
    }

    #[test]
    fn among_many_hosts_wide_rows_still_cross_the_slowest_link_within_a_calls_deadline() {
        let spec = ModelSpec::loom();
        let planner = StepPlanner::new(&spec, None);
        let plan = planner.plan(Resources { hosts: 4000, ..resources(10.0, 1.0) });
        let round_bytes = (plan.sequences * spec.context / spec.rounds) as f64 * planner.token_bytes;
        assert!(round_bytes / (10.0 * MBPS) < hivemesh_protocol::CALL_DEADLINE.as_secs_f64());
    }

    #[test]
    fn a_card_on_500_mbps_overlaps_enough_steps_to_take_its_share_of_the_link() {
        let mut planner = StepPlanner::new(&ModelSpec::loom(), None);
        planner.note_step(&stats(1024, Duration::from_millis(40)), 2.0);
        (0..200).for_each(|_| planner.controller.note_lag(Duration::ZERO, 2.0));
        let plan = planner.plan(Resources { hosts: 200, ..resources(500.0, 2.0) });
        assert_eq!((plan.sequences, plan.limit), (3, Limit::Full(Resource::OwnLink)));
    }

    #[test]
    fn a_faster_link_gets_a_larger_step_unless_the_processor_is_slow() {
        let mut planner = StepPlanner::new(&ModelSpec::tiny(), None);
        let (slow, fast) = (planner.plan(resources(10.0, 1.0)), planner.plan(resources(50.0, 1.0)));
        assert!(slow.sequences * 2 < fast.sequences);

        planner.note_step(&stats(512, Duration::from_secs(1)), 0.5);
        let plan = planner.plan(resources(50.0, 0.5));
        assert_eq!(plan.sequences * ModelSpec::tiny().context, STEP_TOKENS_MIN);
        assert!(plan.spacing >= Duration::from_millis(1990));
    }

    #[test]
    fn full_size_steps_overlap_within_the_links_share_and_slow_down_when_refused() {
        let mut planner = StepPlanner::new(&ModelSpec::loom().with_layers(2), None);
        let plan = planner.plan(resources(20.0, 1.0));
        assert_eq!(plan.sequences, 1);
        let bytes_per_s = (1024 * 4 * (192 + 128)) as f64 / plan.spacing.as_secs_f64();
        assert!(bytes_per_s <= planner.controller.link_share() * 20.0 * MBPS);

        let mut rows = HostRows::default();
        rows.count(8, &Some(Ok(())));
        rows.count::<()>(8, &Some(Err(hivemesh_client::CallError::Busy)));
        planner.note_rows(&BTreeMap::from([(PeerId([1; 32]), rows)]));
        assert!(planner.plan(resources(20.0, 1.0)).spacing > plan.spacing);
    }
}
