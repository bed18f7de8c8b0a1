//! How fast a swarm would train a model, from what a token costs its links and its processors.
//! `journal/planning-a-run.md` has where each constant comes from, and how far off the result has been.

use std::ops::RangeInclusive;

use hivemesh_model::{Footprint, ModelSpec};

/// The share of a link's narrower direction that a node fills.
const LINK_SHARE: f64 = 0.85;
/// The share of its cores that arithmetic gets. The rest is for messages, or idle between bursts.
const PROCESSOR_SHARE: f64 = 0.65;
/// The share of tokens whose gradients the experts apply.
const USEFUL_SHARE: f64 = 0.9;
/// Headers, parity, acknowledgements and resends multiply a message's bytes by this.
const WIRE_OVERHEAD: f64 = 1.2;
/// What a call takes beside its rows, forward and back.
const CALL_BYTES: f64 = 100.0;
/// The same for the messages in which one host gets all of its calls of a round.
const MESSAGE_BYTES: f64 = 1500.0;
/// The DHT and the councils.
const UPKEEP_BYTES_PER_S: f64 = 40_000.0;
/// The trunk's deltas take this for each weight, up to their allowance.
const DELTA_BYTES_PER_WEIGHT_S: f64 = 0.5;
/// The copies of an expert's saves take this for each weight.
const SAVE_BYTES_PER_WEIGHT_S: f64 = 0.0053;
/// Deltas and saves become rarer before they leave calls less than this share.
const CALLS_SHARE_MIN: f64 = 0.15;
/// One core's seconds for each weight: of the trunk for a token, and of an expert for a call, a row and a step.
const TRUNK_S: f64 = 24e-12;
const CALL_S: f64 = 230e-12;
const ROW_S: f64 = 29e-12;
const STEP_S: f64 = 28e-9;
/// The time between an expert's steps.
const STEP_INTERVAL_S: f64 = 6.5;
/// Real swarms have reached their links' and processors' limit with up to this many hosts. Larger ones fell short of
/// it about as the square of their size, which is the number of their connections, down to this share.
const HOSTS_AT_FULL_RATE: f64 = 100.0;
const LARGE_SWARM_SHARE: f64 = 1.0 / 3.0;

#[derive(Clone, Debug)]
pub struct Volunteers {
    /// How many are online at a time.
    pub online: f64,
    pub up_mbps: RangeInclusive<f64>,
    pub down_mbps: RangeInclusive<f64>,
    /// What each lends.
    pub cores: f64,
}

#[derive(Clone, Copy, Debug)]
pub struct Forecast {
    /// Of the whole swarm.
    pub useful_tokens_per_s: f64,
    /// The mean for one node, while it is online.
    pub upload_bytes_per_s: f64,
    /// The share of nodes that their processors hold back, and not their links.
    pub processor_bound_share: f64,
    /// What one node's share of the parts and one training step need.
    pub memory_bytes: u64,
}

impl Forecast {
    pub fn of(spec: &ModelSpec, volunteers: &Volunteers) -> Self {
        let (experts, expert) = (f64::from(spec.experts()), spec.expert_params() as f64);
        let (visits, trunk) = (spec.visits_per_token() as f64, spec.trunk_params() as f64);
        let hosted_weights = experts * expert / volunteers.online;
        // A step has about a thousand tokens or more, and calls each expert once.
        let step_tokens = spec.context.max(1024) as f64;
        let calls = visits.min(experts / step_tokens);
        let messages = calls.min(volunteers.online * spec.rounds as f64 / step_tokens);
        // Half of a token's bytes and all of its experts' arithmetic fall on the nodes that have an expert.
        let crowding = (volunteers.online / experts).max(1.0);

        let bits = spec.precision();
        let rows = [bits.input, bits.output, bits.output_gradient, bits.input_gradient]
            .map(|bits| spec.row_bytes_per_token(bits) as f64);
        let call_bytes = rows.iter().sum::<f64>() + calls * CALL_BYTES + messages * MESSAGE_BYTES;
        let push_bytes = visits * spec.width as f64 / 8.0;
        let token_bytes = WIRE_OVERHEAD * (call_bytes + push_bytes);
        let deltas = (trunk * DELTA_BYTES_PER_WEIGHT_S).min(hivemesh_protocol::trunk::delta_bytes_per_s());
        let steady = UPKEEP_BYTES_PER_S + WIRE_OVERHEAD * (deltas + hosted_weights * SAVE_BYTES_PER_WEIGHT_S);

        let token_s = trunk * TRUNK_S + crowding * expert * (calls * CALL_S + visits * ROW_S);
        let left = |all: f64, taken: f64| (all - taken).max(all * CALLS_SHARE_MIN);
        let by_processor =
            left(volunteers.cores * PROCESSOR_SHARE, hosted_weights * STEP_S / STEP_INTERVAL_S) / token_s;

        let links = narrower_bytes_per_s(volunteers);
        let by_link =
            |link: f64| left(link * LINK_SHARE, steady) / token_bytes / f64::midpoint(1.0, crowding);
        let mean =
            |of: &dyn Fn(f64) -> f64| links.iter().map(|&link| of(link)).sum::<f64>() / links.len() as f64;
        let attained =
            (HOSTS_AT_FULL_RATE / volunteers.online.min(experts)).powi(2).clamp(LARGE_SWARM_SHARE, 1.0);
        let tokens_per_s = attained * mean(&|link| by_link(link).min(by_processor));
        let footprint = Footprint::of(spec);
        Self {
            useful_tokens_per_s: volunteers.online * tokens_per_s * USEFUL_SHARE,
            upload_bytes_per_s: tokens_per_s * token_bytes
                + mean(&|link| link * LINK_SHARE - left(link * LINK_SHARE, steady)),
            processor_bound_share: mean(&|link| f64::from(by_processor < by_link(link))),
            memory_bytes: footprint.trainer
                + footprint.sequence
                + ((footprint.model as f64 / volunteers.online) as u64).max(footprint.expert),
        }
    }
}

/// An even sample of the volunteers' links. A node takes in as much as it sends, so the narrower direction counts.
fn narrower_bytes_per_s(Volunteers { up_mbps, down_mbps, .. }: &Volunteers) -> Vec<f64> {
    let sample = |range: &RangeInclusive<f64>| -> [f64; 16] {
        std::array::from_fn(|at| range.start() + (range.end() - range.start()) * (at as f64 + 0.5) / 16.0)
    };
    sample(up_mbps)
        .into_iter()
        .flat_map(|up| sample(down_mbps).map(|down| up.min(down) * 1e6 / 8.0))
        .collect()
}
