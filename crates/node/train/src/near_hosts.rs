//! Whose replies a backward round waits for. No clock and no I/O.
//!
//! Every expert is sent its gradient, and learns from it. Its reply is the gradient of its input, which the trunk only
//! needs as a sum over thousands of rows. A step takes that sum from its nearer hosts, and
//! doesn't wait for the rest. Other trainers are near to those (journal/a-shorter-step.md).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hivemesh_ids::PeerId;

/// No answer is dropped sooner than this. Where rounds take tens of milliseconds, a sound host often overruns them.
pub const WAIT_MIN: Duration = Duration::from_millis(300);
/// The share of a round's rows that is waited for.
const AWAITED_SHARE: f32 = 0.4;
/// The share that is sent first. It is larger, since some near hosts will be busy.
const NEAR_SHARE: f32 = 0.6;
/// Fewer hosts would be a poor sample, which so small a swarm has too few other trainers to make up for.
const NEAR_HOSTS_MIN: usize = 6;

/// Takes each host's rows.
pub fn choose(
    rows: &BTreeMap<PeerId, usize>,
    round_trip: impl Fn(PeerId) -> Option<Duration>,
) -> BTreeSet<PeerId> {
    let mut hosts =
        Vec::from_iter(rows.keys().map(|&host| (round_trip(host).unwrap_or(Duration::MAX), host)));
    hosts.sort();
    let (mut near, mut wanted) = (BTreeSet::new(), NEAR_SHARE * rows.values().sum::<usize>() as f32);
    for (round_trip, host) in hosts {
        // A round waits long enough for the very near anyway.
        if wanted > 0.0 || near.len() < NEAR_HOSTS_MIN || round_trip < WAIT_MIN / 2 {
            near.insert(host);
            wanted -= rows[&host] as f32;
        }
    }
    near
}

/// The share of the `near` rows that is enough, when so many were `sent` in all.
pub fn enough(sent: usize, near: usize) -> f32 {
    if near == sent { 1.0 } else { AWAITED_SHARE * sent as f32 / near.max(1) as f32 }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Host `n` is `n` times `step_ms` away.
    fn near(hosts: u8, step_ms: u64) -> Vec<u8> {
        let rows = (1..=hosts).map(|host| (PeerId([host; 32]), 8)).collect();
        let round_trip = |host: PeerId| Some(Duration::from_millis(step_ms * u64::from(host.0[0])));
        choose(&rows, round_trip).iter().map(|host| host.0[0]).collect()
    }

    #[test]
    fn a_round_is_for_the_nearer_three_fifths_unless_its_hosts_are_few_or_all_near() {
        assert_eq!(near(20, 50), Vec::from_iter(1..=12));
        assert_eq!([near(5, 200).len(), near(20, 1).len()], [5, 20]);
        assert_eq!([enough(100, 80), enough(100, 100)], [0.5, 1.0]);
    }
}
