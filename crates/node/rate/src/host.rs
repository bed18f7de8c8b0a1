//! What a host allows each trainer: a max-min fair share of the swarm's rate that the host could carry.
//!
//! Trainers state their rates in the calls that load the host. So the host sees what rate made what load, and works out
//! the rate that would fill it. It keeps no memory of its past answers, which therefore can't wind up or down.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;
use hivemesh_model::ModelSpec;
use hivemesh_protocol::calls::{Allowance, HostLimit, TrainerPace};

use crate::{LINK_AIMS, LOAD_TIME, SPACING_MAX, average_in};

/// A member that has sent no rows for this long has stopped training.
const SILENCE_MAX: Duration = SPACING_MAX.saturating_add(LOAD_TIME);
/// Of the cores that hosting may use. The rest is for optimizers and saves.
const PROCESSOR_AIM: f64 = 0.85;
/// Twice Open Loom's volunteers.
const TRAINERS_MAX: usize = 8192;
/// With fewer there is no majority, and experts bound nobody's influence.
const TRAINERS_FOR_MEDIAN_MIN: usize = 3;
/// A trainer keeps to this share of the bound on its influence, since gradients come in bursts.
const INFLUENCE_USED: f64 = 0.8;
/// Hosts leave training to the others only if those are this share of the trainers. A hostile fifth of the members is then
/// still under half of those who train, and doesn't set the median by which experts bound influence.
const OTHERS_SHARE_MIN: f64 = 0.45;

/// The shares that hosting asks for, without the node's own training. They are above 1 where it has to refuse work.
#[derive(Clone, Copy, Debug, Default)]
pub struct HostUse {
    /// Up, and down.
    pub link: [f64; 2],
    pub processor: f64,
}

#[derive(Default)]
pub struct HostRate {
    /// Each with the time of its last rows.
    trainers: BTreeMap<PeerId, (TrainerPace, Instant)>,
    /// Moving averages over the same time: the trainers' rates in all, and the use that came of them.
    swarm_tokens_per_s: f64,
    used: HostUse,
    allowance: Option<Allowance>,
}

impl HostRate {
    /// Only a message that `has_rows` makes its member a trainer, or those who never train could set the median.
    pub fn note_pace(&mut self, member: PeerId, pace: TrainerPace, has_rows: bool, now: Instant) {
        if ![pace.made, pace.wanted].iter().all(|&rate| rate.is_normal() && rate > 0.0) {
            return;
        }
        if let Some(known) = self.trainers.get_mut(&member) {
            *known = (pace, if has_rows { now } else { known.1 });
        } else if has_rows && self.trainers.len() < TRAINERS_MAX {
            self.trainers.insert(member, (pace, now));
        }
    }

    /// Call it about once a second, with the use over the `elapsed` time.
    pub fn review(&mut self, used: HostUse, elapsed: Duration, now: Instant) {
        self.trainers.retain(|_, (_, heard)| now < *heard + SILENCE_MAX);
        let sorted = |rate: fn(&TrainerPace) -> f32| {
            let mut rates = Vec::from_iter(self.trainers.values().map(|(pace, _)| f64::from(rate(pace))));
            rates.sort_by(f64::total_cmp);
            rates
        };
        let (made, wanted) = (sorted(|pace| pace.made), sorted(|pace| pace.wanted));
        if made.is_empty() {
            *self = Self::default();
            return;
        }
        let believed = influence_bound(&made);
        let in_all = made.iter().map(|rate| rate.min(believed)).sum();
        average_in(&mut self.swarm_tokens_per_s, in_all, elapsed, LOAD_TIME);
        average_in(&mut self.used.link[0], used.link[0], elapsed, LOAD_TIME);
        average_in(&mut self.used.link[1], used.link[1], elapsed, LOAD_TIME);
        average_in(&mut self.used.processor, used.processor, elapsed, LOAD_TIME);

        let link = f64::max(self.used.link[0] / LINK_AIMS[0], self.used.link[1] / LINK_AIMS[1]);
        let processor = self.used.processor / PROCESSOR_AIM;
        let limit = if link >= processor { HostLimit::Link } else { HostLimit::Processor };
        let room = self.swarm_tokens_per_s / link.max(processor);
        let share = fair_share(&wanted, room);
        let bound = INFLUENCE_USED * influence_bound(&wanted);
        let (rate, limit) = if share < bound { (share, limit) } else { (bound, HostLimit::Influence) };
        let usual = wanted.iter().rev().nth((wanted.len() / 4).max(TRAINERS_FOR_MEDIAN_MIN));
        let usual_tokens_per_s = usual.copied().unwrap_or(0.0) as f32;
        let filled_by_others = (self.wanted_by_others() / room) as f32;
        self.allowance =
            Some(Allowance { tokens_per_s: rate as f32, limit, usual_tokens_per_s, filled_by_others });
    }

    /// By the trainers that relieve hosts. Each counts as their median, which a few liars can't set.
    fn wanted_by_others(&self) -> f64 {
        let others = self.trainers.values().filter(|(pace, _)| pace.relieves_hosts);
        let mut wants = Vec::from_iter(others.map(|(pace, _)| f64::from(pace.wanted)));
        let count = wants.len();
        if count <= TRAINERS_FOR_MEDIAN_MIN || (count as f64) < OTHERS_SHARE_MIN * self.trainers.len() as f64
        {
            return 0.0;
        }
        count as f64 * *wants.select_nth_unstable_by((count - 1) / 2, f64::total_cmp).1
    }

    /// `None` while nobody trains.
    pub fn allowance(&self) -> Option<Allowance> {
        self.allowance
    }
}

/// Experts learn no more from a member than from a few median ones, so a faster trainer's rows would be discarded.
fn influence_bound(sorted: &[f64]) -> f64 {
    match sorted.len() >= TRAINERS_FOR_MEDIAN_MIN {
        true => f64::from(ModelSpec::INFLUENCE_MEDIANS_MAX) * sorted[sorted.len() / 2],
        false => f64::INFINITY,
    }
}

/// The level at which the wants, each cut off there, add up to `room`. If all fit, the largest may have what the rest leave.
fn fair_share(sorted_wants: &[f64], mut room: f64) -> f64 {
    for (left, want) in (2..=sorted_wants.len()).rev().zip(sorted_wants) {
        if want * left as f64 >= room {
            return room / left as f64;
        }
        room -= want;
    }
    room
}

#[test]
fn those_who_want_less_than_the_level_leave_the_rest_to_the_others() {
    assert_eq!([24.0, 90.0, 500.0].map(|room| fair_share(&[10.0, 50.0, 90.0], room)), [8.0, 40.0, 440.0]);
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
mod tests {
    use super::*;

    /// Four trainers make 100 tokens a second and want 1,000. So many other members send no rows, and say that they want nothing.
    fn allowance(used: HostUse, idlers: u8) -> (u32, HostLimit) {
        let (mut host, now) = (HostRate::default(), Instant::now());
        for member in 0..4 + idlers {
            let (made, wanted) = if member < 4 { (100.0, 1000.0) } else { (1e-9, 1e-9) };
            host.note_pace(
                PeerId([member; 32]),
                TrainerPace { made, wanted, relieves_hosts: true },
                member < 4,
                now,
            );
        }
        host.review(used, Duration::from_secs(1), now);
        host.allowance().map(|it| (it.tokens_per_s.round() as u32, it.limit)).unwrap()
    }

    #[test]
    fn a_host_that_is_twice_too_full_allows_half_and_says_what_is_full() {
        assert_eq!(allowance(HostUse { link: [0.5; 2], processor: 1.7 }, 0), (50, HostLimit::Processor));
        assert_eq!(allowance(HostUse { link: [0.5, 1.4], processor: 0.5 }, 0), (50, HostLimit::Link));
    }

    #[test]
    fn members_that_send_no_rows_have_no_say() {
        assert_eq!(
            [0, 20].map(|idlers| allowance(HostUse::default(), idlers)),
            [(2400, HostLimit::Influence); 2]
        );
    }
}
