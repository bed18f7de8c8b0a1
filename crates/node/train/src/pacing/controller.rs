//! A trainer's congestion control: how many bytes and how many messages a second it may send. No clock and no I/O.
//!
//! Hosting, the trunk, saves and upkeep come first, since others depend on them. So training may have what they leave
//! of the link: a slow link mostly hosts, a fast one mostly trains, and both are about as full. Within that, both rates
//! rise and fall by factors (MIMD):
//!
//! | what is full | how it shows | what falls |
//! | --- | --- | --- |
//! | hosts' processors or links | hosts with good records refuse rows, or are late (`overload.rs`) | bytes |
//! | the trainer's link | it refuses its own rows | bytes |
//! | the trainer's processor | its work waits for a core | messages, which among many hosts cost more than rows |

use std::collections::BTreeMap;
use std::time::Duration;

use hivemesh_ids::PeerId;
use hivemesh_ids::stand_in::scaled;

use super::overload::{HostRecords, HostRows, MissedShares, Resource, cut_off_share};
use crate::round::ROUND_QUORUM;

/// Calls come in bursts, and on a fuller link they overflow the router's queue.
const LINK_USED_MAX: f64 = 0.8;
/// The slowest link still trains a little, and no trainer takes more than the mean host could answer.
const SHARE_RANGE: (f64, f64) = (0.08, 0.6);
/// The weight of each second's reading in `others`. What a node hosts follows what others send, so this EMA must move
/// more slowly than a step takes.
const OTHERS_EMA_RATE: f64 = 0.06;
/// The share of the rows that may be missed. Rounds cut off about 3% however idle the hosts are.
const MISSED_SHARE_AIM: f64 = 0.05;
/// A round may cut off a tenth of its rows however idle the hosts are, and no slowing down mends that. But it is also the
/// first sign of a full link, so it counts down to this load.
const LOAD_FOR_CUT_OFFS_MIN: f64 = 0.5;
/// Over a step, the load's logarithm moves by this many times the distance from that aim.
const GAIN: f64 = 4.0;
/// The load also grows with time, or a trainer that had made its steps rare would take as long to recover.
const RECOVERY_PER_S: f64 = 1.005;

/// A message costs its two ends about 0.7 ms, so this many a second about fill a core.
const MESSAGES_PER_CORE: f64 = 1500.0;
/// The rate starts this low, so that trainers who begin together don't swamp each other. It never falls below half of
/// where it started, and never rises above what two cores can take.
const MESSAGES_AT_FIRST: f64 = 120.0;
/// It is multiplied by the first of these each second, and by the second on congestion.
const INCREASE: f64 = 1.02;
const DECREASE: f64 = 0.8;
/// The network's thread is congested if its work waits this long.
const CONGESTED_LAG: Duration = Duration::from_millis(30);
/// The machine is congested if a step's arithmetic spends this share of its time waiting for a core, which it does
/// when about 90% busy. Lag shows only later, since schedulers favour threads that mostly sleep.
const STALLED_SHARE_MAX: f64 = 0.7;

pub struct Controller {
    /// An EMA of the share of the link that everything else takes.
    others: f64,
    /// How much of what they leave the trainer takes, up to 1.
    load: f64,
    hosts: HostRecords,
    /// What last made the load fall.
    fullest: Resource,
    /// `None` until the trainer has begun.
    messages_per_s: Option<f64>,
    was_stalled: bool,
    /// The rate of messages, since the last step ended.
    has_decreased: bool,
}

impl Default for Controller {
    fn default() -> Self {
        Self {
            // In a swarm of equals, a node hosts about as much as it sends.
            others: SHARE_RANGE.1 * LINK_USED_MAX,
            load: 1.0,
            hosts: HostRecords::default(),
            fullest: Resource::OwnLink,
            messages_per_s: None,
            was_stalled: false,
            has_decreased: false,
        }
    }
}

/// What it allows.
impl Controller {
    pub fn link_share(&self) -> f64 {
        ((LINK_USED_MAX - self.others) * self.load).clamp(SHARE_RANGE.0, SHARE_RANGE.1)
    }

    /// What keeps that share from being larger.
    pub fn bottleneck(&self) -> Resource {
        if self.load < DECREASE { self.fullest } else { Resource::OwnLink }
    }

    pub fn messages_per_s(&self, cores: f32) -> f64 {
        self.messages_per_s.unwrap_or(messages_at_first(cores))
    }

    /// The least time between steps of so many messages. Those that cost less than the step's own arithmetic,
    /// `cpu_time`, are not what fills a processor, and don't count.
    pub fn message_spacing(&self, messages: f64, cpu_time: Duration, cores: f32) -> Duration {
        let beyond = (messages - cpu_time.as_secs_f64() * scaled(MESSAGES_PER_CORE)).max(0.0);
        Duration::from_secs_f64(beyond / scaled(self.messages_per_s(cores)))
    }
}

/// What it is told.
impl Controller {
    /// Call it once a second, with the share of the link that everything else takes.
    pub fn note_others(&mut self, used: f64) {
        self.others += OTHERS_EMA_RATE * (used - self.others);
        self.scale_load(RECOVERY_PER_S);
    }

    /// For a forward round, which is this fraction of a step's.
    pub fn note_round(&mut self, rows: &BTreeMap<PeerId, HostRows>, steps: f64) {
        let mut missed = self.hosts.note_round(rows);
        if self.load < LOAD_FOR_CUT_OFFS_MIN {
            let late = &mut missed[Resource::HostLinks as usize];
            *late -= late.min(cut_off_share(rows)).min(1.0 - ROUND_QUORUM);
        }
        self.note_missed(missed, steps);
    }

    fn note_missed(&mut self, missed: MissedShares, steps: f64) {
        let excess = f64::from(missed.iter().sum::<f32>()) - MISSED_SHARE_AIM;
        self.scale_load((-GAIN * steps * excess).exp());
        let fullest =
            Resource::ALL.into_iter().max_by(|&a, &b| missed[a as usize].total_cmp(&missed[b as usize]));
        self.fullest = fullest.filter(|_| excess > 0.0).unwrap_or(self.fullest);
    }

    /// Call it once a second while training.
    pub fn note_lag(&mut self, lag: Duration, cores: f32) {
        if lag > CONGESTED_LAG && !is_capped(cores) {
            self.decrease_messages(cores);
        } else if !self.was_stalled {
            self.scale_messages(INCREASE, cores);
        }
    }

    pub fn note_step(&mut self, stalled_share: f64, cores: f32) {
        self.was_stalled = stalled_share > STALLED_SHARE_MAX && !is_capped(cores);
        if self.was_stalled {
            self.decrease_messages(cores);
        }
        self.has_decreased = false;
    }

    fn scale_load(&mut self, by: f64) {
        self.load = (self.load * by).clamp(SHARE_RANGE.0 / LINK_USED_MAX, 1.0);
    }

    /// At most once a step, as TCP decreases once a round trip: no sooner can the last decrease have had an effect.
    fn decrease_messages(&mut self, cores: f32) {
        if !std::mem::replace(&mut self.has_decreased, true) {
            self.scale_messages(DECREASE, cores);
        }
    }

    fn scale_messages(&mut self, by: f64, cores: f32) {
        let (least, most) = (messages_at_first(cores) / 2.0, 2.0 * MESSAGES_PER_CORE);
        self.messages_per_s = Some((self.messages_per_s(cores) * by).clamp(least, most));
    }
}

fn messages_at_first(cores: f32) -> f64 {
    (MESSAGES_PER_CORE * f64::from(cores)).min(MESSAGES_AT_FIRST)
}

/// Under a cap a node waits even on an idle machine, so waiting is no signal. `cpu_budget.rs` limits it instead.
fn is_capped(cores: f32) -> bool {
    cores < 1.0
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::{Rng as _, SeedableRng as _};

    use super::*;

    #[test]
    fn unequal_links_that_host_each_others_rows_half_a_minute_later_settle_equally_full() {
        let (links, upkeep) = ([2.0, 3.0, 4.0], 0.3);
        let mut budgets = links.map(|_| Controller::default());
        let (mut in_flight, mut used) = (VecDeque::from([0.0; 30]), [0.0; 3]);
        for _ in 0..600 {
            let own = [0, 1, 2].map(|node| budgets[node].link_share() * links[node]);
            in_flight.push_back(own.iter().sum::<f64>() / 3.0);
            let others = upkeep + in_flight.pop_front().unwrap();
            for node in 0..3 {
                budgets[node].note_others(others / links[node]);
                used[node] = (own[node] + others) / links[node];
            }
        }
        assert!(used.iter().all(|used| (used - LINK_USED_MAX).abs() < 0.02), "{used:?}");
    }

    #[test]
    fn refusals_slow_a_trainer_down_and_it_recovers() {
        let mut budget = Controller::default();
        let before = budget.link_share();
        (0..50).for_each(|_| budget.note_missed([0.0, 0.0, 0.0, 0.5], 1.0));
        assert!(budget.link_share() < 0.3 * before && budget.link_share() > 0.0);
        (0..16).for_each(|_| budget.note_missed([0.0; 4], 1.0));
        assert_eq!(budget.link_share(), before);
    }

    /// A step has eight rounds and takes ten seconds. Each round cuts off other hosts, whatever the load.
    #[test]
    fn the_tenth_that_any_round_may_cut_off_halves_the_rate_and_only_more_winds_it_down() {
        let load_after_an_hour = |cut_off: u32| {
            let (mut controller, mut rng) = (Controller::default(), hivemesh_world::Rng::seed_from_u64(1));
            for _ in 0..360 {
                for _ in 0..8 {
                    let mut round = BTreeMap::<_, HostRows>::new();
                    for host in 0..200 {
                        let result = (rng.random_range(0..100) >= cut_off).then_some(Ok(()));
                        round.entry(PeerId([host; 32])).or_default().count(8, &result);
                    }
                    controller.note_round(&round, 1.0 / 8.0);
                }
                (0..10).for_each(|_| controller.note_others(0.3));
            }
            controller.load
        };
        let [tenth, fifth] = [10, 20].map(load_after_an_hour);
        assert!((0.45..0.6).contains(&tenth) && fifth < 0.2, "the load is {tenth} and {fifth}");
    }

    fn after(rate: &mut Controller, seconds: u32, lag: Duration, stalled_share: f64, cores: f32) -> f64 {
        for second in 0..seconds {
            if second % 5 == 0 {
                rate.note_step(stalled_share, cores);
            }
            rate.note_lag(lag, cores);
        }
        rate.messages_per_s(cores)
    }

    #[test]
    fn the_rate_grows_until_the_thread_lags_or_the_arithmetic_waits_for_a_core() {
        for (lag, stalled_share) in [(4 * CONGESTED_LAG, 0.0), (Duration::ZERO, 0.8)] {
            let mut rate = Controller::default();
            assert!(after(&mut rate, 60, Duration::ZERO, 0.1, 2.0) > 3.0 * MESSAGES_AT_FIRST);
            assert_eq!(after(&mut rate, 60, lag, stalled_share, 2.0), MESSAGES_AT_FIRST / 2.0);
            assert!(after(&mut rate, 60, Duration::ZERO, 0.1, 2.0) > MESSAGES_AT_FIRST);
        }
    }

    #[test]
    fn one_slow_moment_decreases_the_rate_once() {
        let mut rate = Controller::default();
        (0..5).for_each(|_| rate.note_lag(4 * CONGESTED_LAG, 2.0));
        rate.note_step(0.8, 2.0);
        assert_eq!(rate.messages_per_s(2.0), DECREASE * MESSAGES_AT_FIRST);
    }

    #[test]
    fn under_a_cap_it_starts_lower_and_being_throttled_does_not_hold_it_back() {
        let mut rate = Controller::default();
        let initial = rate.messages_per_s(0.03);
        assert!(initial < MESSAGES_AT_FIRST / 2.0);
        assert!(after(&mut rate, 60, 4 * CONGESTED_LAG, 0.9, 0.03) > 3.0 * initial);
    }

    #[test]
    fn it_slows_down_for_its_own_link_but_not_for_one_bad_host_and_says_what_is_full() {
        use hivemesh_client::CallError::{Busy, Congested, Timeout};
        let after = |error: hivemesh_client::CallError, failing: u8| {
            let (mut controller, mut round) = (Controller::default(), BTreeMap::<_, HostRows>::new());
            for host in 0..10 {
                let result = if host < failing { Err(error.clone()) } else { Ok(()) };
                round.entry(PeerId([host; 32])).or_default().count(8, &Some(result));
            }
            (0..10).for_each(|_| controller.note_round(&round, 1.0));
            (controller.link_share() < Controller::default().link_share()).then(|| controller.bottleneck())
        };
        assert_eq!([after(Busy, 1), after(Congested, 1)], [None, Some(Resource::OwnLink)]);
        assert_eq!(
            [after(Busy, 5), after(Timeout, 5)],
            [Some(Resource::HostProcessors), Some(Resource::HostLinks)]
        );
    }
}
