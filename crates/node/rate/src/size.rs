//! How many tokens a step has.
//!
//! It has as many as the link sends in 200 ms a round, up to 150 ms of arithmetic and 3,072 tokens. It has more if its
//! messages would be too small to be worth their cost. A slow processor shrinks it, and under a cap it starts small. The
//! result is kept between 512 and 8,192 tokens, and rounded down to whole sequences. It is always at least one sequence.

use std::time::Duration;

use hivemesh_ids::stand_in::scaled;
use hivemesh_model::ModelSpec;

use crate::Resources;

/// A step grows until sending one round of it takes this long.
const ROUND_SEND_TIME: Duration = Duration::from_millis(200);
/// It grows up to this, if its messages would otherwise be too small to be worth their cost.
const ROUND_SEND_TIME_MAX: Duration = Duration::from_millis(900);
const _: () = assert!(2 * ROUND_SEND_TIME_MAX.as_millis() < hivemesh_protocol::CALL_DEADLINE.as_millis());
/// A fast link grows a step only until its arithmetic takes this much processor time.
const CPU_TIME_FOR_LINK_MAX: Duration = Duration::from_millis(150);
/// Nothing but the floors grows a step until its arithmetic takes longer than this at the node's cap.
const STEP_CPU_TIME_MAX: Duration = Duration::from_millis(750);
/// A fast core's speed, by which a trainer sizes its first step.
const FLOPS_PER_S_GUESS: f64 = 2e11;
/// Half of this cost 0.13 bits in the first 20 s of `home` (journal/step-size.md).
const STEP_TOKENS_MIN: usize = 512;
/// A fast link alone makes a step no larger than this, since more tokens take more memory.
const STEP_TOKENS_FOR_LINK_MAX: usize = 3072;
const STEP_TOKENS_MAX: usize = 8192;
const _: () =
    assert!(STEP_TOKENS_MIN <= STEP_TOKENS_FOR_LINK_MAX && STEP_TOKENS_FOR_LINK_MAX <= STEP_TOKENS_MAX);
/// Slow start: under a cap on the processor, a step is at most this many times as large as the last.
const STEP_GROWTH: f64 = 1.5;
/// Among many hosts, the cost is in messages and not in rows. So a step is large enough for each message to have this
/// many bytes, which is 24 rows of `tiny`.
const MESSAGE_BYTES_MIN: usize = 816;
/// If time allows, each has this many, whose rows cost about as much as the message does
/// (journal/cost-of-a-message.md).
const MESSAGE_BYTES_WANTED: usize = 4096;
const _: () = assert!(MESSAGE_BYTES_MIN <= MESSAGE_BYTES_WANTED);

pub struct StepSizes {
    pub context: usize,
    pub rounds: usize,
    /// Of experts, each of which is one host's. Without groups, each expert is one.
    groups: usize,
    /// Until a step has been timed.
    cpu_time_guess: Duration,
    /// What one token sends to the experts of all layers, as a mean of forward and backward. No more comes back.
    token_bytes: f64,
    tokens_max: usize,
    /// The size of the last step to finish.
    pub last_tokens: usize,
}

pub struct StepSize {
    pub sequences: usize,
    pub tokens: usize,
    /// It would be larger without slow start.
    pub is_growing: bool,
    /// One sequence is no larger than a step need be.
    pub is_small: bool,
}

impl StepSizes {
    pub fn new(spec: &ModelSpec, tokens_max: Option<usize>) -> Self {
        let precision = spec.precision();
        let bytes = |bits| spec.row_bytes_per_token(bits) as f64;
        Self {
            context: spec.context,
            rounds: spec.rounds,
            groups: spec.experts() as usize / spec.groups().map_or(1, |groups| groups.size),
            cpu_time_guess: Duration::from_secs_f64(
                spec.full_size().trunk_flops_per_token() / scaled(FLOPS_PER_S_GUESS),
            ),
            token_bytes: (bytes(precision.input) + bytes(precision.output_gradient)) / 2.0,
            tokens_max: tokens_max.unwrap_or(STEP_TOKENS_MAX),
            last_tokens: 0,
        }
    }

    pub fn next(&self, resources: Resources, cpu_time_per_token: Duration) -> StepSize {
        let cpu_time_per_token =
            if cpu_time_per_token.is_zero() { self.cpu_time_guess } else { cpu_time_per_token };
        // Under a cap, a step's cost shows only once it is over.
        let most = if resources.cores < 1.0 { STEP_GROWTH * self.last_tokens as f64 } else { f64::INFINITY };
        let [wanted, grown] =
            [most, f64::INFINITY].map(|most| self.wanted(resources, cpu_time_per_token, most));
        let sequences = (wanted / self.context).max(1);
        StepSize {
            sequences,
            tokens: sequences * self.context,
            is_growing: wanted < grown,
            is_small: self.context <= wanted.min(scaled(STEP_TOKENS_MIN)),
        }
    }

    /// The floors, `MESSAGE_BYTES_MIN` and `STEP_TOKENS_MIN`, override every bound but `tokens_max`.
    fn wanted(&self, resources: Resources, cpu_time_per_token: Duration, slow_start_max: f64) -> usize {
        let Resources { link: [up, down], cores, hosts } = resources;
        let link_bytes_per_s = up.bytes_per_s.min(down.bytes_per_s);
        // A forward pass sends at most one to each host in each round.
        let messages = self.groups.min(hosts * self.rounds);
        let tokens_sent_in =
            |time: Duration| link_bytes_per_s * time.as_secs_f64() * self.rounds as f64 / self.token_bytes;
        let tokens_for_messages_of = |bytes: usize| (messages * bytes) as f64 / self.token_bytes;
        let tokens_computed_in = |time: Duration| time.div_duration_f64(cpu_time_per_token);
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
}
