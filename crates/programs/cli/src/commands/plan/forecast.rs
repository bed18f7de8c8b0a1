//! How fast a swarm would train a model: the limits of its links and processors, times the share of each that real swarms
//! reach. `journal/planning-a-run.md` has where each constant comes from, and how far off the result has been.

use std::ops::RangeInclusive;

use hivemesh_model::{Bench, Kernel, ModelSpec};

/// The share of each limit that a swarm reaches where that limit is what binds.
#[derive(Clone, Copy)]
pub struct Efficiency {
    /// Of a link's narrower direction.
    pub links: f64,
    /// Of the cores of a member that trains, and hosts its share.
    pub processors: f64,
    /// Of a host's cores, where there are far more members than groups.
    pub hosts: f64,
    /// Of the downlink of an open host, which also relays.
    pub open_links: f64,
}

impl Efficiency {
    /// From the runs that `tests.rs` names. In the table by link of the run of 200, `processors` is the widest members' rate
    /// over their limit, and `links` then makes the mean rate come out. `open_links` is what hosts allow of a downlink,
    /// and the run of 1,000 agrees.
    /// `hosts` is a guess, since no run has filled theirs.
    pub const MEASURED: Self = Self { links: 0.8, processors: 0.37, hosts: 0.37, open_links: 0.7 };
    pub const PERFECT: Self = Self { links: 1.0, processors: 1.0, hosts: 1.0, open_links: 1.0 };
}

/// Headers and resends multiply a message's bytes by this.
const WIRE_OVERHEAD: f64 = 1.1;
/// What each expert's call takes beside its rows, forward and back.
const CALL_BYTES: f64 = 50.0;
/// The same for the messages in which one host gets all of its calls of a round, with their parity and acknowledgements.
const MESSAGE_BYTES: f64 = 800.0;
/// Pushes take this for each number that a token sends to an expert, before the projection down. They keep to this share of a link.
const PUSHED_BYTES_PER_NUMBER: f64 = 0.25;
const PUSHES_SHARE_MAX: f64 = 0.2;
/// Narrow links and full owners make pushes smaller. The runs of 200 and of 1,000 sent about this share.
const PUSHES_SENT_SHARE: f64 = 0.5;
/// The DHT and the councils.
const UPKEEP_BYTES_PER_S: f64 = 40_000.0;
/// The trunk's deltas take this for each weight, up to their allowance.
const DELTA_BYTES_PER_WEIGHT_S: f64 = 0.5;
/// The copies of an expert's saves take this for each weight.
const SAVE_BYTES_PER_WEIGHT_S: f64 = 0.0083;
/// Training gets this share of a link, whatever deltas and saves would take.
const TRAINING_SHARE_MIN: f64 = 0.1;
/// Hosts allow no trainer more than so many times the median one's rate.
const MEDIANS_MAX: f64 = 2.4;
/// A trainer of so short a context has two steps of 3,072 tokens in flight at most, which take 4.5 s between homes.
const SHORT_CONTEXT_MAX: usize = 512;
const SMALL_STEPS_TOKENS_PER_S: f64 = 2.0 * 3072.0 / 4.5;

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
    /// The share of them that have a graphics card, which does all of their arithmetic but the experts' backward calls.
    pub card_share: f64,
    /// The shares that strangers can reach, and that are behind symmetric NAT. The rest are behind ordinary routers.
    pub open_share: f64,
    pub symmetric_share: f64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Forecast {
    /// How many are online at a time. The others rest, to keep within their caps.
    pub online: u32,
    /// The most of them that can host experts, since a group has one host.
    pub hosts: u32,
    /// Of the whole swarm.
    pub useful_tokens_per_s: f64,
    pub upload_bytes_per_s: f64,
    /// Whether the hosts are full, so that more volunteers would add little.
    pub are_hosts_full: bool,
    /// The share of those hosts, or else of all members, that their processors hold back, and not their links.
    pub processor_bound_share: f64,
}

impl Forecast {
    /// Of as many at a time as their caps allow.
    pub fn of(spec: &ModelSpec, volunteers: &Volunteers, bench: &Bench, efficiency: Efficiency) -> Self {
        let links = narrower_bytes_per_s(volunteers);
        let (mut within_caps, mut too_many) = (Self::default(), volunteers.online + 1);
        while within_caps.online + 1 < too_many {
            let online = u32::midpoint(within_caps.online, too_many);
            let forecast = Swarm::of(spec, online, bench, efficiency).forecast(volunteers, &links);
            match 2.0 * forecast.upload_bytes_per_s <= volunteers.traffic_bytes_per_s {
                true => within_caps = forecast,
                false => too_many = online,
            }
        }
        within_caps
    }
}

/// What a token costs so many members, and what each sends whatever its tokens. A member takes in as much as it sends.
struct Swarm {
    online: u32,
    hosts: u32,
    /// The same with the smallest groups.
    hosts_max: u32,
    efficiency: Efficiency,
    /// Trainers send half of these, and hosts half.
    call_bytes: f64,
    push_bytes: f64,
    /// Deltas, saves and upkeep.
    steady_bytes_per_s: f64,
    /// The deltas alone.
    delta_bytes_per_s: f64,
    /// One core's time: all of it, the hosts' part, and the part of that which no card takes.
    token_s: f64,
    experts_s: f64,
    backward_s: f64,
    /// The most tokens a second of one trainer.
    by_round_trips: f64,
}

impl Swarm {
    fn of(spec: &ModelSpec, online: u32, bench: &Bench, efficiency: Efficiency) -> Self {
        let (experts, visits, members) =
            (f64::from(spec.experts()), spec.visits_per_token() as f64, f64::from(online));
        // A step has about a thousand tokens or more, and calls each expert once.
        let step_tokens = spec.context.max(1024) as f64;
        let calls = visits.min(experts / step_tokens);
        // A larger swarm is given smaller groups. Messages and open hosts' links are counted as for the
        // smallest, so that no forecast falls there.
        let smallest_group = spec
            .groups()
            .map_or(1, |groups| spec.groups_for(usize::MAX).unwrap_or(groups).size.min(groups.size));
        let messages =
            calls.min((experts / smallest_group as f64).min(members * spec.rounds as f64) / step_tokens);
        let bits = spec.precision();
        let rows = [bits.input, bits.output, bits.output_gradient, bits.input_gradient]
            .map(|bits| spec.row_bytes_per_token(bits) as f64);

        let deltas = spec.trunk_params() as f64 * DELTA_BYTES_PER_WEIGHT_S;
        let deltas = deltas.min(hivemesh_protocol::trunk::delta_bytes_per_s());
        let saves = experts * spec.expert_params() as f64 * SAVE_BYTES_PER_WEIGHT_S / members;
        let token_ms = bench.cpu_ms_per_token_of(spec);
        let trunk_ms =
            bench.ms_per_token.trunk * spec.trunk_params() as f64 / bench.costs.model.trunk_params() as f64;
        let experts_s = (token_ms - trunk_ms) / 1e3;
        let [forward, backward] = [Kernel::ExpertForward, Kernel::ExpertBackward]
            .map(|kernel| bench.costs.seconds(kernel, visits / calls).unwrap_or(1.0));
        Self {
            online,
            hosts: online.min(spec.experts() / spec.groups().map_or(1, |groups| groups.size as u32)),
            hosts_max: online.min(spec.experts() / smallest_group as u32),
            efficiency,
            call_bytes: WIRE_OVERHEAD * rows.iter().sum::<f64>()
                + calls * CALL_BYTES
                + messages * MESSAGE_BYTES,
            push_bytes: WIRE_OVERHEAD * visits * spec.width as f64 * PUSHED_BYTES_PER_NUMBER,
            steady_bytes_per_s: UPKEEP_BYTES_PER_S + WIRE_OVERHEAD * (deltas + saves),
            delta_bytes_per_s: WIRE_OVERHEAD * deltas,
            by_round_trips: if spec.context <= SHORT_CONTEXT_MAX {
                SMALL_STEPS_TOKENS_PER_S
            } else {
                f64::INFINITY
            },
            token_s: token_ms / 1e3,
            experts_s,
            backward_s: experts_s * backward / (forward + backward),
        }
    }

    /// What a link has left for calls and pushes.
    fn spare(&self, link: f64) -> f64 {
        (self.efficiency.links * link - self.steady_bytes_per_s).max(TRAINING_SHARE_MIN * link)
    }

    /// The part of the sample of links that so many of the members have.
    fn widest<'a>(&self, links: &'a [f64], members: u32) -> &'a [f64] {
        &links[..(links.len() * members as usize).div_ceil(self.online as usize)]
    }

    /// The swarm's rate that fills the downlink of an open host. Beside its own rows and pushes, it takes in its share of all
    /// that passes between members behind symmetric NAT and hosts behind other routers. Saves give way to that.
    fn by_open_hosts(&self, volunteers: &Volunteers, links: &[f64]) -> f64 {
        let widest = self.widest(links, self.hosts_max);
        let link = widest.iter().sum::<f64>() / widest.len() as f64;
        let push_bytes = PUSHES_SENT_SHARE * self.push_bytes;
        let &Volunteers { open_share, symmetric_share, .. } = volunteers;
        let relayed_for_each = symmetric_share * (1.0 - open_share / (1.0 - symmetric_share)) / open_share;
        let steady = UPKEEP_BYTES_PER_S + (1.0 + relayed_for_each) * self.delta_bytes_per_s;
        let hosted = (self.call_bytes / 2.0 + push_bytes) / f64::from(self.hosts);
        let relayed = relayed_for_each * (self.call_bytes + push_bytes) / f64::from(self.online);
        (self.efficiency.open_links * link - steady).max(TRAINING_SHARE_MIN * link) / (hosted + relayed)
    }

    /// The lowest of three limits: that of all members, who share all the work, that of the hosts, who alone do the experts',
    /// and that of the open hosts, who also relay.
    fn forecast(&self, volunteers: &Volunteers, links: &[f64]) -> Forecast {
        // Members with these links, without a card and with one, of whose cores a token takes so long.
        let kinds = |links: &[f64], by_link: &dyn Fn(f64) -> f64, efficiency: f64, token_s: f64| {
            let shares = [(1.0 - volunteers.card_share, token_s), (volunteers.card_share, self.backward_s)];
            let kind = |link: f64, (share, token_s): (f64, f64)| {
                let (by_link, by_processor) = (by_link(link), efficiency * volunteers.cores / token_s);
                let (share, rate) = (share / links.len() as f64, by_link.min(by_processor));
                Kind { share, link, rate, is_processor_bound: by_processor < by_link }
            };
            Vec::from_iter(links.iter().flat_map(|&link| shares.map(|share| kind(link, share))))
        };
        let by_link = |link| {
            let with_whole_pushes = self.spare(link) / (self.call_bytes + self.push_bytes);
            let with_smaller_pushes = (self.spare(link) - PUSHES_SHARE_MAX * link) / self.call_bytes;
            with_whole_pushes.max(with_smaller_pushes).min(self.by_round_trips)
        };
        let mut all = kinds(links, &by_link, self.efficiency.processors, self.token_s);
        let most = MEDIANS_MAX * median_rate(&mut all);
        all.iter_mut().for_each(|kind| kind.rate = kind.rate.min(most));
        let widest = self.widest(links, self.hosts);
        let hosts = kinds(
            widest,
            &|link| 2.0 * self.spare(link) / self.call_bytes,
            self.efficiency.hosts,
            self.experts_s,
        );

        let by_members = f64::from(self.online) * mean(&all, |kind| kind.rate);
        let by_hosts = f64::from(self.hosts) * mean(&hosts, |kind| kind.rate);
        let by_open_hosts = self.by_open_hosts(volunteers, links);
        let useful_tokens_per_s = by_members.min(by_hosts).min(by_open_hosts);
        let are_hosts_full = useful_tokens_per_s < by_members;
        let sent = |&Kind { link, rate, .. }: &Kind| {
            let rate = rate * useful_tokens_per_s / by_members;
            let steady = self.efficiency.links * link - self.spare(link);
            steady + rate * self.call_bytes + (rate * self.push_bytes).min(PUSHES_SHARE_MAX * link)
        };
        let binding: &[Kind] = match () {
            () if !are_hosts_full => &all,
            () if by_hosts < by_open_hosts => &hosts,
            () => &[],
        };
        Forecast {
            online: self.online,
            hosts: self.hosts,
            useful_tokens_per_s,
            upload_bytes_per_s: f64::from(self.online) * mean(&all, sent),
            are_hosts_full,
            processor_bound_share: mean(binding, |kind| f64::from(kind.is_processor_bound)),
        }
    }
}

/// A share of the members, who are alike.
struct Kind {
    share: f64,
    link: f64,
    /// Each one's tokens a second.
    rate: f64,
    is_processor_bound: bool,
}

fn mean(kinds: &[Kind], of: impl Fn(&Kind) -> f64) -> f64 {
    kinds.iter().map(|kind| kind.share * of(kind)).sum()
}

fn median_rate(kinds: &mut [Kind]) -> f64 {
    kinds.sort_by(|one, other| one.rate.total_cmp(&other.rate));
    let mut below = 0.0;
    let median = kinds.iter().find(|kind| {
        below += kind.share;
        below >= 0.5
    });
    median.map_or(0.0, |kind| kind.rate)
}

/// An even sample of the volunteers' links, widest first. A node takes in as much as it sends, so the narrower direction counts.
fn narrower_bytes_per_s(Volunteers { up_mbps, down_mbps, .. }: &Volunteers) -> Vec<f64> {
    let sample = |range: &RangeInclusive<f64>| -> [f64; 16] {
        std::array::from_fn(|at| range.start() + (range.end() - range.start()) * (at as f64 + 0.5) / 16.0)
    };
    let pairs =
        sample(up_mbps).into_iter().flat_map(|up| sample(down_mbps).map(|down| up.min(down) * 1e6 / 8.0));
    let mut links = Vec::from_iter(pairs);
    links.sort_by(|one, other| other.total_cmp(one));
    links
}
