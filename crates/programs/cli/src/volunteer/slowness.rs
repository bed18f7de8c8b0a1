//! Who is too slow for the experts that it hosts. Any member looks so for a moment, as when it or a trainer starts, so each
//! is judged by its best in half a minute.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use hivemesh_node::Service;

/// Several half-lives of a host's count of dropped rows.
const WINDOW: Duration = Duration::from_secs(30);
const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// Of the usual expert's traffic. A guess at what balanced routing never gives.
const STARVED_SHARE: f32 = 0.25;
/// Experts must learn from three quarters of their rows.
const DROPPED_SHARE_MAX: f32 = 0.25;
/// A little under where a link's estimate starts. It rises only under demand, so an idle link shows only if it is slower.
const IDLE_UPLINK_BYTES_PER_S: f32 = 1_200_000.0;

/// Of this node's present life, oldest first.
#[derive(Default)]
pub struct RecentService(VecDeque<(Instant, Service)>);

impl RecentService {
    pub fn sample(&mut self, now: Instant, read: impl FnOnce() -> Service) {
        match self.0.back().map(|&(at, _)| now - at) {
            Some(gap) if gap < SAMPLE_EVERY => return,
            // The node has slept, and begins anew.
            Some(gap) if gap > WINDOW / 2 => self.0.clear(),
            _ => {}
        }
        self.0.push_back((now, read()));
        while self.0.get(1).is_some_and(|&(at, _)| now - at >= WINDOW) {
            self.0.pop_front();
        }
    }

    /// It has experts only if it has had some throughout.
    pub fn at_best(&self) -> Option<Service> {
        let better = |one: Service, other: Service| Service {
            dropped_share: one.dropped_share.min(other.dropped_share),
            uplink_bytes_per_s: one.uplink_bytes_per_s.max(other.uplink_bytes_per_s),
            expert_bytes_per_s: one.expert_bytes_per_s.zip(other.expert_bytes_per_s).map(|(a, b)| a.max(b)),
        };
        let is_full = self.0.back()?.0 - self.0.front()?.0 >= WINDOW;
        self.0.iter().map(|&(_, service)| service).reduce(better).filter(|_| is_full)
    }
}

/// The medians over the members that have experts.
pub struct UsualService {
    uplink_share: f32,
    expert_bytes_per_s: f32,
    uplink_bytes_per_s: f32,
}

impl UsualService {
    pub fn of(members: impl Iterator<Item = Service>) -> Self {
        let hosts =
            Vec::from_iter(members.filter_map(|one| Some((one.expert_bytes_per_s?, one.uplink_bytes_per_s))));
        let median = |figure: fn(&(f32, f32)) -> f32| {
            let mut figures = Vec::from_iter(hosts.iter().map(figure));
            figures.sort_by(f32::total_cmp);
            figures.get(figures.len() / 2).copied().unwrap_or_default()
        };
        Self {
            uplink_share: median(|(expert, uplink)| expert / uplink),
            expert_bytes_per_s: median(|&(expert, _)| expert),
            uplink_bytes_per_s: median(|&(_, uplink)| uplink),
        }
    }

    /// A host that can't keep up first answers late, then asks for fewer rows, and at last is given no experts. A newcomer has
    /// answered little too, but its link is neither busy nor thin.
    pub fn finds_too_slow(
        &self,
        Service { dropped_share, uplink_bytes_per_s, expert_bytes_per_s }: Service,
    ) -> bool {
        let is_starved = |bytes_per_s: f32| {
            bytes_per_s < STARVED_SHARE * self.expert_bytes_per_s
                && bytes_per_s / uplink_bytes_per_s > self.uplink_share
        };
        let has_thin_link =
            uplink_bytes_per_s < IDLE_UPLINK_BYTES_PER_S.min(STARVED_SHARE * self.uplink_bytes_per_s);
        dropped_share > DROPPED_SHARE_MAX || expert_bytes_per_s.map_or(has_thin_link, is_starved)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(uplink_bytes_per_s: f32, load: f32) -> Service {
        Service { expert_bytes_per_s: Some(load * uplink_bytes_per_s), ..without_experts(uplink_bytes_per_s) }
    }

    fn without_experts(uplink_bytes_per_s: f32) -> Service {
        Service { uplink_bytes_per_s, ..Service::default() }
    }

    #[test]
    fn a_member_whose_busy_link_carries_little_is_too_slow_and_a_newcomer_is_not() {
        let all = [
            host(1000.0, 0.1),
            host(1000.0, 0.1),
            host(200.0, 0.4),
            host(20.0, 0.2),
            host(1000.0, 0.004),
            Service { dropped_share: 0.5, ..host(1000.0, 0.1) },
            without_experts(20.0),
            without_experts(1000.0),
        ];
        let usual = UsualService::of(all.into_iter());
        assert_eq!(
            all.map(|one| usual.finds_too_slow(one)),
            [false, false, false, true, false, true, true, false]
        );
    }

    #[test]
    fn an_idle_link_that_nothing_has_tested_is_not_thin() {
        let usual = UsualService::of([host(5e7, 0.1)].into_iter());
        assert_eq!(
            [1_225_000.0, 250_000.0].map(|rate| usual.finds_too_slow(without_experts(rate))),
            [false, true]
        );
    }

    #[test]
    fn a_member_is_too_slow_only_once_it_has_been_so_for_half_a_minute() {
        let (sound, began) = (host(1000.0, 0.1), Instant::now());
        let usual = UsualService::of([sound].into_iter());
        for bad in [Service { dropped_share: 0.9, ..sound }, host(20.0, 0.2), without_experts(20.0)] {
            let mut recent = RecentService::default();
            let blamed = Vec::from_iter((0..200).filter(|&second| {
                let is_bad = matches!(second, 0..20 | 60..85 | 100..140);
                recent.sample(began + Duration::from_secs(second), || if is_bad { bad } else { sound });
                recent.at_best().is_some_and(|best| usual.finds_too_slow(best))
            }));
            assert_eq!(blamed, Vec::from_iter(130..140), "{bad:?}");
        }
    }
}
