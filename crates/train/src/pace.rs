//! How much a trainer takes on: the size of a step, and how often one starts.

use std::time::Duration;

use hivemesh_model::{ModelSpec, Packed};

use crate::limits::*;
use crate::link_budget::LinkBudget;

/// Of each direction of the link, headers, parity and acknowledgements add this much to a row.
const WIRE_OVERHEAD: f64 = 1.13;

/// What one finished step showed.
pub struct Lesson {
    pub tokens: usize,
    /// Processor time, which leaves out any wait for a processor.
    pub computing: Duration,
    pub failed_share: f32,
}

/// What a trainer has to work with.
#[derive(Clone, Copy)]
pub struct Means {
    pub link_bytes_per_s: f64,
    /// How much of a processor the node may use.
    pub cores: f32,
    pub hosts: usize,
}

#[derive(Debug, PartialEq)]
pub struct Plan {
    pub sequences: usize,
    /// The least time from this step's start to the next one's.
    pub spacing: Duration,
    /// The processor time that its own arithmetic will take.
    pub computing: Duration,
}

pub struct Pace {
    context: usize,
    rounds: usize,
    experts: usize,
    /// What one token sends in a round, as a mean of forward and backward. No more comes back.
    token_bytes: f64,
    tokens_max: usize,
    token_computing: Duration,
    pub link: LinkBudget,
    /// A factor on the rate of messages, which rises while the node's thread keeps up.
    headroom: f64,
    round: Option<Duration>,
}

impl Pace {
    pub fn new(spec: &ModelSpec, tokens_max: Option<usize>) -> Self {
        let precision = spec.precision();
        let bytes = |bits| Packed::bytes_for(spec.layers * spec.top_k, spec.expert_width, bits) as f64;
        Self {
            context: spec.context,
            rounds: spec.rounds,
            experts: spec.experts() as usize,
            token_bytes: (bytes(precision.input) + bytes(precision.output_gradient)) / 2.0,
            tokens_max: tokens_max.unwrap_or(STEP_TOKENS_MAX),
            token_computing: Duration::ZERO,
            link: LinkBudget::default(),
            headroom: 1.0,
            round: None,
        }
    }

    pub fn plan(&self, Means { link_bytes_per_s, cores, hosts }: Means) -> Plan {
        let for_link = link_bytes_per_s * ROUND_SENDING.as_secs_f64() * self.rounds as f64 / self.token_bytes;
        let for_processor = STEP_COMPUTING.mul_f32(cores.min(1.0)).div_duration_f64(self.token_computing);
        let forward_messages = self.experts.min(hosts * self.rounds);
        let for_messages = forward_messages * MESSAGE_BYTES_WANTED / self.token_bytes as usize;
        let least = STEP_TOKENS_MIN.max(for_messages);
        let wanted = (for_link.min(for_processor) as usize).max(least).min(self.tokens_max);
        let sequences = (wanted / self.context).max(1);

        let tokens = sequences * self.context;
        let bytes = 2.0 * tokens as f64 * self.token_bytes * WIRE_OVERHEAD;
        let sending = Duration::from_secs_f64(bytes / (link_bytes_per_s * self.link.share()));
        let computing = self.token_computing * tokens as u32;
        let fullness = tokens as f64 / for_messages.max(1) as f64;
        let messages_per_s = (MESSAGES_PER_S * fullness).clamp(MESSAGES_PER_S, FULL_MESSAGES_PER_S);
        // Under a cap the budget counts what messages really cost.
        let headroom = if cores < 1.0 { HEADROOM_MAX } else { self.headroom };
        let messaging = Duration::from_secs_f64(2.0 * forward_messages as f64 / (messages_per_s * headroom));
        // Where a step could be larger, that is cheaper than many small ones in flight.
        let waits = self.round.unwrap_or(STAGGER_MIN / 2) * 2 * self.rounds as u32;
        let overlapping = if tokens > wanted { Duration::ZERO } else { waits / SMALL_STEPS_IN_FLIGHT };
        Plan {
            sequences,
            spacing: sending.max(computing.div_f32(cores)).max(messaging).max(overlapping),
            computing,
        }
    }

    pub fn learn(&mut self, lesson: &Lesson) {
        let each = lesson.computing / lesson.tokens as u32;
        self.token_computing = match self.token_computing.is_zero() {
            true => each,
            false => blend(self.token_computing, each),
        };
        self.link.note_step(lesson.failed_share);
    }

    /// Call it once a second. Additive increase and multiplicative decrease, with lag as the sign of congestion.
    pub fn note_lag(&mut self, lag: Duration) {
        let headroom = if lag > LAG_SLIGHT { self.headroom * 0.8 } else { self.headroom + 0.03 };
        self.headroom = headroom.clamp(1.0, HEADROOM_MAX);
    }

    /// How long a round usually takes, once there has been one.
    pub fn round(&self) -> Option<Duration> {
        self.round
    }

    pub fn note_round(&mut self, took: Duration) {
        self.round = Some(self.round.map_or(took, |usual| blend(usual, took)));
    }
}

/// A moving mean that one stall can't run away with.
fn blend(mean: Duration, sample: Duration) -> Duration {
    mean.mul_f32(0.75) + sample.min(mean * 4 + Duration::from_micros(1)).mul_f32(0.25)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MBPS: f64 = 125_000.0;

    fn means(mbps: f64, cores: f32) -> Means {
        Means { link_bytes_per_s: mbps * MBPS, cores, hosts: 16 }
    }

    #[test]
    fn among_many_hosts_steps_are_larger_and_rarer() {
        let pace = Pace::new(&ModelSpec { grid: vec![16; 3], ..ModelSpec::tiny() }, None);
        let (few, many) = (pace.plan(means(10.0, 1.0)), pace.plan(Means { hosts: 1000, ..means(10.0, 1.0) }));
        assert!(many.sequences >= 2 * few.sequences);
        assert!(2000.0 / many.spacing.as_secs_f64() <= MESSAGES_PER_S);
    }

    #[test]
    fn a_trainer_sends_more_messages_for_as_long_as_its_thread_keeps_up() {
        let mut pace = Pace::new(&ModelSpec { grid: vec![16; 3], ..ModelSpec::tiny() }, None);
        let mut spacing_after = |seconds, lag| {
            (0..seconds).for_each(|_| pace.note_lag(lag));
            pace.plan(Means { hosts: 1000, ..means(50.0, 2.0) }).spacing
        };
        let at_first = spacing_after(0, Duration::ZERO);
        assert!(spacing_after(120, Duration::ZERO) < at_first / 3);
        assert_eq!(spacing_after(10, 4 * LAG_SLIGHT), at_first);
    }

    #[test]
    fn among_many_hosts_wide_rows_still_cross_the_slowest_link_within_a_calls_deadline() {
        let spec = ModelSpec::loom();
        let pace = Pace::new(&spec, None);
        let plan = |mbps| pace.plan(Means { hosts: 4000, ..means(mbps, 1.0) });
        let round_bytes = (plan(10.0).sequences * spec.context / spec.rounds) as f64 * pace.token_bytes;
        assert!(round_bytes / (10.0 * MBPS) < hivemesh_protocol::CALL_DEADLINE.as_secs_f64());

        let messages_per_s = 2.0 * f64::from(spec.experts()) / plan(1000.0).spacing.as_secs_f64();
        assert!(MESSAGES_PER_S < messages_per_s.round() && messages_per_s.round() <= FULL_MESSAGES_PER_S);
    }

    #[test]
    fn a_faster_link_gets_a_larger_step_unless_the_processor_is_slow() {
        let mut pace = Pace::new(&ModelSpec::tiny(), None);
        let (slow, fast) = (pace.plan(means(10.0, 1.0)), pace.plan(means(50.0, 1.0)));
        assert!(slow.sequences * 2 < fast.sequences);

        pace.learn(&Lesson { tokens: 512, computing: Duration::from_secs(1), failed_share: 0.0 });
        let plan = pace.plan(means(50.0, 0.5));
        assert_eq!(plan.sequences * ModelSpec::tiny().context, STEP_TOKENS_MIN);
        assert!(plan.spacing >= Duration::from_millis(1990));
    }

    #[test]
    fn full_size_steps_overlap_within_the_links_share_and_slow_down_when_refused() {
        let mut pace = Pace::new(&ModelSpec::loom().with_layers(2), None);
        let plan = pace.plan(means(20.0, 1.0));
        assert_eq!(plan.sequences, 1);
        let bytes_per_s = (1024 * 4 * (192 + 128)) as f64 / plan.spacing.as_secs_f64();
        assert!(bytes_per_s <= pace.link.share() * 20.0 * MBPS);

        pace.learn(&Lesson { tokens: 1024, computing: Duration::ZERO, failed_share: 0.5 });
        assert!(pace.plan(means(20.0, 1.0)).spacing > plan.spacing);
    }
}
