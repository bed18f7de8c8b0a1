//! A trainer's rate: the least of what its link and its processor have spare, and of what hosts allow.
//!
//! Hosting, the trunk, saves and upkeep come first, since others depend on them. Training takes what they leave.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;
use hivemesh_model::ModelSpec;
use hivemesh_protocol::calls::{Allowance, HostLimit, TrainerPace};
use hivemesh_protocol::trunk::trunk_bytes_per_s;

use crate::Worth;
use crate::size::StepSizes;
use crate::{LINK_AIMS, LOAD_TIME, SPACING_MAX, average_in};

/// One host in this many is passed over: those that allow least. It is more than the fifth that may be hostile. They shed
/// their rows by their experts' biases, or lose their experts.
const PASSED_OVER_ONE_IN: usize = 4;
/// A host's word counts until it has had no rows in so many steps.
const HOST_REMEMBERED_STEPS: u64 = 8;
/// On a link so narrow that even the rarest steps would take more than this share, they are rarer still.
const LINK_SHARE_ASSURED: f64 = 0.1;
/// Headers, parity and acknowledgements multiply a row's bytes by this.
const WIRE_OVERHEAD: f64 = 1.13;
/// On average this many steps for each core are computing, or waiting to (Little's law). More would only queue for the
/// processor (journal/a-shorter-step.md).
const STEPS_COMPUTING_PER_CORE: f64 = 0.3;
/// The same on a graphics card, which nothing else of the node's waits for. It keeps one nine tenths busy
/// (journal/a-fast-members-card.md).
const STEPS_COMPUTING_ON_A_CARD: f64 = 3.0;
/// Steps are spaced further apart while the node is too short of processor to finish more than this share of its own calls.
/// Nothing else shows that other programs have taken its cores (journal/a-starved-trainer.md).
const STARVED_SHARE_BORNE: f64 = 0.1;
/// That ends once no round has been starved for this long, so a trainer has its pace back soon after a game has ended.
const STARVATION_REMEMBERED: Duration = Duration::from_secs(20);
/// One larger step is cheaper than many small ones in flight, so this many small ones overlap.
const SMALL_STEPS_IN_FLIGHT: f64 = 2.0;
/// A little over the worst planned round trip. It is also the guess at a round's time until one has been measured.
const ROUND_TIME: Duration = Duration::from_millis(1100);
/// Trainers that begin together spread their first steps over this long at most. It is `loom`'s forward pass, so their rounds
/// go to all of its sites alike.
const FIRST_STEPS_SPREAD: Duration = Duration::from_secs(4);

/// One direction of the node's link, as it has lately been used.
#[derive(Clone, Copy, Debug)]
pub struct Direction {
    pub bytes_per_s: f64,
    /// The share that all but this node's own training takes.
    pub others: f64,
    pub own_bytes_per_s: f64,
}

/// What a trainer has to work with.
#[derive(Clone, Copy, Debug)]
pub struct Resources {
    /// Up, and down.
    pub link: [Direction; 2],
    /// How much of a processor the node may use.
    pub cores: f32,
    pub hosts: usize,
}

/// What a finished step's arithmetic took.
pub struct StepCost {
    pub tokens: usize,
    /// Processor time, which leaves out any wait for a processor.
    pub cpu_time: Duration,
    /// The same by the clock, with all waits.
    pub clock_time: Duration,
}

/// What keeps a trainer from going faster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limit {
    OwnLink,
    OwnProcessor,
    /// As many steps are in flight as it has room for.
    Memory,
    /// It has as many steps in flight as it may, and each waits for its rounds.
    Overlap,
    Hosts(HostLimit),
}

impl Limit {
    pub fn name(self) -> &'static str {
        match self {
            Self::OwnLink => "own_link",
            Self::OwnProcessor => "own_processor",
            Self::Memory => "memory",
            Self::Overlap => "overlap",
            Self::Hosts(HostLimit::Link) => "host_links",
            Self::Hosts(HostLimit::Processor) => "host_processors",
            Self::Hosts(HostLimit::Influence) => "influence",
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub sequences: usize,
    /// The time from one step's start to the next.
    pub spacing: Duration,
    pub limit: Limit,
    /// The same time, if hosts set no limit.
    own_spacing: Duration,
    /// The processor time that a step's own arithmetic will take.
    pub cpu_time: Duration,
    /// Of the direction that training fills most.
    pub link_share: f64,
}

pub struct TrainerRate {
    sizes: StepSizes,
    /// Up, and down.
    link: [LinkAccount; 2],
    /// The tokens that [`LinkAccount::own_bytes`] were for.
    tokens_sent: f64,
    steps_begun: u64,
    /// Since it last began to train.
    steps_finished: u64,
    /// Those that rows have lately gone to, with the number of steps begun by then.
    hosts: BTreeMap<PeerId, u64>,
    allowance: Option<Allowance>,
    /// The median of what hosts say of the other trainers.
    usual_tokens_per_s: f32,
    /// How full the members that host nothing would make the hosts that set the rate.
    filled_by_others: f32,
    /// What following the trunk takes, however rare the steps are.
    delta_bytes_per_s: f64,
    cpu_time_per_token: Duration,
    clock_time_per_token: Duration,
    is_on_card: bool,
    /// The least spacing at which it has lately been able to finish its calls.
    starved_spacing: Duration,
    since_starved: Duration,
    /// Forward, and backward.
    usual_rounds: [Option<Duration>; 2],
    /// How much of the time to the next step has passed, as of `counted_at`. At 1 the step is due.
    progress: f64,
    counted_at: Instant,
    /// The first step is due by then, however long the spacing.
    first_due: Instant,
    last_step: Option<LastStep>,
    only_hosts: bool,
    is_host: bool,
    is_hard_to_reach: bool,
    /// How long steps have lately had to wait after they were due, for memory or the processor.
    usual_delay: Duration,
}

struct LinkAccount {
    /// What a token's rows take. Pushes come on top, and are measured.
    row_bytes_per_token: f64,
    /// A sum that fades with each step.
    own_bytes: f64,
    others: f64,
}

struct LastStep {
    began: Instant,
    /// Since the one before.
    spacing: Option<Duration>,
}

/// What it is told.
impl TrainerRate {
    /// `step_tokens_max` replaces the usual ceiling on a step's tokens.
    pub fn new(spec: &ModelSpec, step_tokens_max: Option<usize>, now: Instant) -> Self {
        let bits = spec.precision();
        let account = |forward, backward| LinkAccount {
            row_bytes_per_token: WIRE_OVERHEAD
                * (spec.row_bytes_per_token(forward) + spec.row_bytes_per_token(backward)) as f64,
            own_bytes: 0.0,
            others: 0.0,
        };
        Self {
            sizes: StepSizes::new(spec, step_tokens_max),
            link: [account(bits.input, bits.output_gradient), account(bits.output, bits.input_gradient)],
            tokens_sent: 0.0,
            steps_begun: 0,
            steps_finished: 0,
            hosts: BTreeMap::new(),
            allowance: None,
            usual_tokens_per_s: 0.0,
            filled_by_others: 0.0,
            delta_bytes_per_s: trunk_bytes_per_s(spec, SPACING_MAX),
            cpu_time_per_token: Duration::ZERO,
            clock_time_per_token: Duration::ZERO,
            is_on_card: false,
            starved_spacing: Duration::ZERO,
            since_starved: Duration::ZERO,
            usual_rounds: [None; 2],
            progress: 1.0,
            counted_at: now,
            first_due: now,
            last_step: None,
            only_hosts: false,
            is_host: false,
            is_hard_to_reach: false,
            usual_delay: Duration::ZERO,
        }
    }

    /// Training is to begin, or to go on after a pause, and so may all others'. The first step is due after this `share`
    /// of the spacing or of a few seconds, whichever is less, so that they don't all come at once.
    pub fn resume(&mut self, share: f64, now: Instant) {
        (self.only_hosts, self.steps_finished) = (false, 0);
        (self.progress, self.counted_at, self.last_step) = (1.0 - share, now, None);
        self.first_due = now + FIRST_STEPS_SPREAD.mul_f64(share);
    }

    /// Call it about once a second while training. `allowed_by` gives what a host last said.
    pub fn review(
        &mut self,
        resources: Resources,
        elapsed: Duration,
        allowed_by: impl Fn(PeerId) -> Option<Allowance>,
    ) {
        self.since_starved += elapsed;
        if self.since_starved > STARVATION_REMEMBERED {
            self.starved_spacing = Duration::ZERO;
        }
        for ((account, direction), aim) in self.link.iter_mut().zip(resources.link).zip(LINK_AIMS) {
            average_in(&mut account.others, direction.others, elapsed, LOAD_TIME);
            if self.steps_finished == 0 {
                // At a run's start the trunk's deltas are yet to come, and so is hosting, which may take half.
                account.others =
                    account.others.max(aim / 2.0 + self.delta_bytes_per_s / direction.bytes_per_s);
            }
            if self.last_step.is_some() {
                account.own_bytes += direction.own_bytes_per_s * elapsed.as_secs_f64();
            }
        }
        let mut allowances = Vec::from_iter(self.hosts.keys().filter_map(|&host| allowed_by(host)));
        allowances.retain(|it| {
            [it.tokens_per_s, it.usual_tokens_per_s]
                .iter()
                .all(|rate| rate.is_sign_positive() && !rate.is_nan())
        });
        allowances.sort_by(|one, other| one.usual_tokens_per_s.total_cmp(&other.usual_tokens_per_s));
        let middle = allowances.get(allowances.len().saturating_sub(1) / 2);
        self.usual_tokens_per_s = middle.map_or(0.0, |it| it.usual_tokens_per_s);
        allowances.sort_by(|one, other| one.filled_by_others.total_cmp(&other.filled_by_others));
        // The same share of the hosts is passed over as for the rate. Those that are silent count as idle.
        let fullest = allowances.iter().rev().nth((self.hosts.len() + 1) / PASSED_OVER_ONE_IN);
        self.filled_by_others = fullest.map_or(0.0, |it| it.filled_by_others.max(0.0));
        allowances.sort_by(|one, other| one.tokens_per_s.total_cmp(&other.tokens_per_s));
        // Rounded so that among three, no one host sets the rate.
        self.allowance = allowances.get((self.hosts.len() + 1) / PASSED_OVER_ONE_IN).copied();
    }

    /// A step has begun, this long after it was due.
    pub fn note_begun(&mut self, delay: Duration, now: Instant) {
        let spacing = self.last_step.as_ref().map(|last| now - last.began);
        (self.progress, self.counted_at) = (0.0, now);
        self.last_step = Some(LastStep { began: now, spacing });
        self.usual_delay = self.usual_delay.mul_f32(0.75) + delay.min(SPACING_MAX) / 4;
        self.link.iter_mut().for_each(|account| account.own_bytes *= 0.9);
        self.tokens_sent *= 0.9;
        self.steps_begun += 1;
        self.hosts.retain(|_, called| self.steps_begun - *called <= HOST_REMEMBERED_STEPS);
    }

    /// Whether the member hosts a group of experts, and whether it needs relays to most homes. Such a member's tokens take
    /// three times as much of open hosts' links, so no host should stop training to make room for them.
    pub fn note_place(&mut self, is_host: bool, is_hard_to_reach: bool) {
        (self.is_host, self.is_hard_to_reach) = (is_host, is_hard_to_reach);
    }

    /// Its steps no longer wait for anything, and what the node now sends is not theirs.
    pub fn note_only_hosting(&mut self) {
        (self.only_hosts, self.last_step, self.usual_delay) = (true, None, Duration::ZERO);
    }

    /// A round has rows for these.
    pub fn note_hosts(&mut self, hosts: impl Iterator<Item = PeerId>) {
        self.hosts.extend(hosts.map(|host| (host, self.steps_begun)));
    }

    /// Most of a round's rows were back after this long. Its step has so many tokens.
    pub fn note_round(&mut self, is_forward: bool, took: Duration, tokens: usize) {
        self.tokens_sent += tokens as f64 / (2 * self.sizes.rounds) as f64;
        let usual = &mut self.usual_rounds[usize::from(!is_forward)];
        *usual = Some(usual.map_or(took, |usual| update_ema(usual, took)));
    }

    /// The node gave up this `share` of a forward round's rows itself, for lack of processor.
    pub fn note_starved(&mut self, share: f64) {
        if share > STARVED_SHARE_BORNE {
            let too_short = self.last_step.as_ref().and_then(|last| last.spacing).unwrap_or_default();
            (self.starved_spacing, self.since_starved) =
                (self.starved_spacing.max(too_short), Duration::ZERO);
        }
        let factor = (1.0 + share - STARVED_SHARE_BORNE).powf(1.0 / self.sizes.rounds as f64);
        self.starved_spacing = self.starved_spacing.mul_f64(factor).min(SPACING_MAX);
    }

    /// Where the latest step's arithmetic runs.
    pub fn note_hardware(&mut self, is_card: bool) {
        self.is_on_card = is_card;
    }

    pub fn note_finished(&mut self, cost: &StepCost) {
        for (mean, time) in
            [(&mut self.cpu_time_per_token, cost.cpu_time), (&mut self.clock_time_per_token, cost.clock_time)]
        {
            let each = time / cost.tokens as u32;
            *mean = if mean.is_zero() { each } else { update_ema(*mean, each) };
        }
        self.sizes.last_tokens = cost.tokens;
        self.steps_finished += 1;
    }
}

/// What it decides.
impl TrainerRate {
    pub fn plan(&self, resources: Resources) -> Plan {
        // A step on a card is sized as for a fast core, since it needs the memory for one until the card has taken it.
        let size = self
            .sizes
            .next(resources, if self.is_on_card { Duration::ZERO } else { self.cpu_time_per_token });
        let (tokens, cores) = (size.tokens as f64, f64::from(resources.cores));
        let rarest = SPACING_MAX.as_secs_f64();

        // For each direction, the seconds that a step takes of it.
        let sending = [0, 1].map(|way| tokens * self.bytes_per_token(way) / resources.link[way].bytes_per_s);
        let [up, down] = [0, 1].map(|way| {
            let assured = LINK_SHARE_ASSURED.min(sending[way] / rarest);
            let others = self.others(way, resources.link[way]);
            sending[way] / (LINK_AIMS[way] - others).max(assured)
        });

        let cpu_time = self.cpu_time_per_token * size.tokens as u32;
        // Under a cap, stages also wait for the cap, which the token bucket allows for.
        let computing = if cores < 1.0 { 0.0 } else { self.clock_time_per_token.as_secs_f64() * tokens };
        let at_once = if self.is_on_card {
            STEPS_COMPUTING_ON_A_CARD
        } else {
            STEPS_COMPUTING_PER_CORE * cores.max(2.0)
        };
        let processor = (cpu_time.as_secs_f64() / cores).max(computing / at_once);
        let processor = processor.max(self.starved_spacing.as_secs_f64());

        let rounds: Duration = self.usual_rounds.iter().map(|usual| usual.unwrap_or(ROUND_TIME)).sum();
        // A window, as in TCP: enough steps in flight to fill the link if no round had to queue. Longer rounds then lower the rate.
        let unqueued = (2 * self.sizes.rounds) as f64 * ROUND_TIME.as_secs_f64() + sending[0].max(sending[1]);
        let window = if size.is_small { SMALL_STEPS_IN_FLIGHT } else { (unqueued / up.max(down)).max(1.0) };
        // Slow start: only steps that have ended show what one costs, and each lets one more overlap.
        let most = if size.is_growing { 1.0 } else { (self.steps_finished + 1) as f64 };
        let overlap = rounds.as_secs_f64() * self.sizes.rounds as f64 / window.min(most);

        let longer = |one: (f64, Limit), other: (f64, Limit)| if other.0 > one.0 { other } else { one };
        let own = [(processor, Limit::OwnProcessor), (overlap, Limit::Overlap)]
            .into_iter()
            .fold((up.max(down), Limit::OwnLink), longer);
        let for_hosts =
            |it: Allowance| ((tokens / f64::from(it.tokens_per_s)).min(rarest), Limit::Hosts(it.limit));
        let (spacing, limit) = self.allowance.map(for_hosts).into_iter().fold(own, longer);
        Plan {
            sequences: size.sequences,
            spacing: Duration::from_secs_f64(spacing),
            limit,
            own_spacing: Duration::from_secs_f64(own.0),
            cpu_time,
            link_share: sending[0].max(sending[1]) / spacing,
        }
    }

    /// How long it is until the next step, if the plan stays as it is. Ask again whenever that may have changed.
    pub fn time_to_step(&mut self, plan: &Plan, now: Instant) -> Duration {
        let elapsed = now - std::mem::replace(&mut self.counted_at, now);
        self.progress += elapsed.div_duration_f64(plan.spacing);
        let left = plan.spacing.mul_f64((1.0 - self.progress).max(0.0));
        if self.last_step.is_some() { left } else { left.min(self.first_due.saturating_duration_since(now)) }
    }

    /// What hosts are told.
    pub fn pace(&self, plan: &Plan, now: Instant) -> TrainerPace {
        let tokens = (plan.sequences * self.sizes.context) as f32;
        let spacing = |last: &LastStep| last.spacing.unwrap_or(plan.spacing).max(now - last.began);
        TrainerPace {
            made: tokens / self.last_step.as_ref().map_or(plan.spacing, spacing).as_secs_f32(),
            wanted: self.wanted(plan) as f32,
            relieves_hosts: !self.is_host && !self.is_hard_to_reach,
        }
    }

    pub fn worth(&self, plan: &Plan) -> Worth {
        let wanted = self.wanted(plan);
        // Until a step has ended, that is a guess.
        let is_known = self.steps_finished > 0;
        Worth {
            of_deltas: if is_known {
                wanted * self.bytes_per_token(0) / self.delta_bytes_per_s
            } else {
                f64::INFINITY
            },
            of_usual: wanted / f64::from(self.usual_tokens_per_s),
            need: if self.is_host { 1.0 / f64::from(self.filled_by_others).abs() } else { f64::INFINITY },
        }
    }

    /// The share of a direction that training must leave.
    fn others(&self, way: usize, direction: Direction) -> f64 {
        let (mean, is_down) = (self.link[way].others, way == 1);
        match is_down {
            // It would have the deltas to take in again.
            true if self.only_hosts => mean + self.delta_bytes_per_s / direction.bytes_per_s,
            // What overflows a downlink is lost, so training gives way at once.
            true => mean.max(direction.others),
            false => mean,
        }
    }

    fn wanted(&self, plan: &Plan) -> f64 {
        (plan.sequences * self.sizes.context) as f64 / (plan.own_spacing + self.usual_delay).as_secs_f64()
    }

    fn bytes_per_token(&self, way: usize) -> f64 {
        let LinkAccount { row_bytes_per_token, own_bytes, .. } = self.link[way];
        row_bytes_per_token.max(if self.steps_finished > 0 { own_bytes / self.tokens_sent } else { 0.0 })
    }

    pub fn allowance(&self) -> Option<Allowance> {
        self.allowance
    }

    /// How long most of a round's rows usually take, once there has been a round.
    pub fn usual_round(&self, is_forward: bool) -> Option<Duration> {
        self.usual_rounds[usize::from(!is_forward)]
    }
}

/// An EMA whose samples are clipped, so that one stall can't dominate it.
fn update_ema(mean: Duration, sample: Duration) -> Duration {
    mean.mul_f32(0.75) + sample.min(mean * 4 + Duration::from_micros(1)).mul_f32(0.25)
}

#[test]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
fn a_trainer_that_cannot_finish_its_own_calls_slows_down_until_it_can_and_then_recovers() {
    let (spec, mut now) = (ModelSpec::tiny(), Instant::now());
    let link = [Direction { bytes_per_s: 4e6, others: 0.0, own_bytes_per_s: 0.0 }; 2];
    let mut rate = TrainerRate::new(&spec, None, now);
    // The machine has the processor for the calls of one step in `needed` seconds.
    let mut spacing_after_60_steps = |needed: f64| {
        let step = |_, _| {
            let plan = rate.plan(Resources { link, cores: 8.0, hosts: 100 });
            now += plan.spacing;
            rate.note_begun(Duration::ZERO, now);
            rate.note_starved((1.0 - plan.spacing.as_secs_f64() / needed).max(0.0));
            let (tokens, time) = (plan.sequences * spec.context, Duration::from_millis(100));
            rate.note_finished(&StepCost { tokens, cpu_time: time, clock_time: time });
            plan.spacing.as_secs_f64()
        };
        (0..60).fold(0.0, step)
    };
    let [calm, starved, later] = [0.1, 10.0, 0.1].map(&mut spacing_after_60_steps);
    assert!(calm < 3.0 && (8.5..10.0).contains(&starved) && later == calm, "{calm}, {starved}, {later}");
}
