//! How fast a swarm would train a model, from what a token costs its links and its processors.
//! `journal/planning-a-run.md` has where each constant comes from, and how far off the result has been.

use std::ops::RangeInclusive;

use hivemesh_model::ModelSpec;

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
/// Real swarms have reached their links' and processors' limit with up to about this many hosts, and larger ones this
/// share of it.
const HOSTS_AT_FULL_RATE: u32 = 96;
const LARGE_SWARM_SHARE: f64 = 1.0 / 3.0;
/// Every size of swarm up to this is worked out, and beyond it sizes that are one part in this many apart.
const SIZES_EXACT: u32 = 5000;

#[derive(Clone, Debug)]
pub struct Volunteers {
    /// How many could be online at a time.
    pub online: u32,
    /// What all their monthly caps allow, in both directions together, spread over the time in which the run trains.
    pub traffic_bytes_per_s: f64,
    pub up_mbps: RangeInclusive<f64>,
    pub down_mbps: RangeInclusive<f64>,
    /// What each lends.
    pub cores: f64,
    /// The share of them that have a graphics card, and so are held back only by their links.
    pub card_share: f64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Forecast {
    /// How many are online at a time. The others rest, to keep within their caps.
    pub online: u32,
    /// Of the whole swarm.
    pub useful_tokens_per_s: f64,
    pub upload_bytes_per_s: f64,
    /// The share of nodes that their processors hold back, and not their links.
    pub processor_bound_share: f64,
}

impl Forecast {
    /// A swarm is taken to be as fast as the fastest that some of its members could form, so more are never slower.
    pub fn of(spec: &ModelSpec, volunteers: &Volunteers) -> Self {
        let next_size = |size: u32| size + (size / SIZES_EXACT).max(1);
        let sizes = std::iter::successors(Some(1), |&size| Some(next_size(size)));
        let (links, mut fastest, mut forecast) = (narrower_bytes_per_s(volunteers), 0.0, Self::default());
        for online in sizes.take_while(|&size| size <= volunteers.online) {
            let swarm = Swarm::of(spec, volunteers, &links, online);
            fastest = swarm.tokens_per_s.max(fastest);
            let upload_bytes_per_s = fastest * swarm.token_bytes + swarm.steady_bytes_per_s;
            if 2.0 * upload_bytes_per_s <= volunteers.traffic_bytes_per_s {
                let (useful_tokens_per_s, processor_bound_share) =
                    (fastest * USEFUL_SHARE, swarm.processor_bound_share);
                forecast = Self { online, useful_tokens_per_s, upload_bytes_per_s, processor_bound_share };
            }
        }
        if next_size(forecast.online) > volunteers.online {
            forecast.online = volunteers.online;
        }
        forecast
    }
}

/// The figures of one size of swarm, for all its members together.
struct Swarm {
    tokens_per_s: f64,
    token_bytes: f64,
    /// What it sends beside calls.
    steady_bytes_per_s: f64,
    processor_bound_share: f64,
}

impl Swarm {
    fn of(spec: &ModelSpec, volunteers: &Volunteers, links: &[f64], online: u32) -> Self {
        let attained = if online.min(spec.experts()) <= HOSTS_AT_FULL_RATE { 1.0 } else { LARGE_SWARM_SHARE };
        let (experts, expert, online) =
            (f64::from(spec.experts()), spec.expert_params() as f64, f64::from(online));
        let (visits, trunk) = (spec.visits_per_token() as f64, spec.trunk_params() as f64);
        let hosted_weights = experts * expert / online;
        // A step has about a thousand tokens or more, and calls each expert once.
        let step_tokens = spec.context.max(1024) as f64;
        let calls = visits.min(experts / step_tokens);
        let messages = calls.min(online * spec.rounds as f64 / step_tokens);
        // Half of a token's bytes and all of its experts' arithmetic fall on the nodes that have an expert.
        let crowding = (online / experts).max(1.0);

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

        let by_link =
            |link: f64| left(link * LINK_SHARE, steady) / token_bytes / f64::midpoint(1.0, crowding);
        let mean =
            |of: &dyn Fn(f64) -> f64| links.iter().map(|&link| of(link)).sum::<f64>() / links.len() as f64;
        let (cards, no_cards) = (volunteers.card_share, 1.0 - volunteers.card_share);
        let each = mean(&|link| cards * by_link(link) + no_cards * by_link(link).min(by_processor));
        Self {
            tokens_per_s: online * attained * each,
            token_bytes,
            steady_bytes_per_s: online * mean(&|link| link * LINK_SHARE - left(link * LINK_SHARE, steady)),
            processor_bound_share: no_cards * mean(&|link| f64::from(by_processor < by_link(link))),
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

#[test]
fn more_volunteers_are_never_forecast_to_be_slower() {
    let presets = ModelSpec::PRESETS.map(|name| ModelSpec::forms_of_preset(name).unwrap()[1].clone());
    for (spec, (mbps, cores, cap)) in presets.iter().flat_map(|spec| {
        [(10.0, 3.0, f64::INFINITY), (1000.0, 0.5, f64::INFINITY), (50.0, 8.0, 400_000.0)]
            .map(|kind| (spec, kind))
    }) {
        let rates = [3, 50, 96, 97, 100, 120, 150, 173, 200, 300, 600, 1500].map(|online| {
            let (up_mbps, down_mbps, traffic_bytes_per_s) =
                (mbps..=mbps, mbps..=mbps, cap * f64::from(online));
            let volunteers =
                Volunteers { online, traffic_bytes_per_s, up_mbps, down_mbps, cores, card_share: 0.0 };
            Forecast::of(spec, &volunteers).useful_tokens_per_s
        });
        assert!(rates.is_sorted() && rates[1] < rates[11], "{rates:?}");
    }
}
