//! How long to wait for a round's replies. Stragglers are dropped.

use std::time::{Duration, Instant};

use hivemesh_client::{CallError, Client, Replies};
use hivemesh_ids::PartId;
use hivemesh_world::World;

/// Once this share of its rows is back, a round waits until `ROUND_GRACE` times as long as that took. Losing a tenth
/// of the calls doesn't raise the loss, and waiting out a resend doubles the round.
pub const ROUND_QUORUM: f32 = 0.9;
const ROUND_GRACE: f32 = 1.15;
/// With half of its rows back, a round also stops at this many times the quorum's usual time: more than a
/// tenth of the hosts may have crashed together.
const ROUND_OVERRUN: f32 = 1.6;
/// The longest planned round trip. No answer is dropped before one from that far could have come, so a near host may take
/// as long over its queue. A path through a relay has two such legs.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);

/// The results that came in time, and the share of the rows that were refused, failed or still unanswered.
pub struct RoundResults<T> {
    pub results: Vec<Option<Result<T, CallError>>>,
    pub missed_share: f32,
    pub took: Duration,
    /// Until the quorum was back, if that was sooner. A few late hosts don't change it.
    pub most_took: Duration,
}

/// Waits for most of the calls, whose sizes are `rows` and which were made at `began`. The rest stay in `pending`.
/// Nothing is dropped before `least` has passed. After that it stops at once when this share of the rows, `enough`, has
/// been answered.
pub async fn gather<T>(
    world: &World,
    pending: &mut Replies<T>,
    rows: &[usize],
    began: Instant,
    usual: Option<Duration>,
    least: Duration,
    enough: f32,
) -> RoundResults<T> {
    let total = rows.iter().sum::<usize>().max(1) as f32;
    let mut results: Vec<_> = rows.iter().map(|_| None).collect();
    let (mut returned, mut answered) = (0, 0);
    let (mut limit, mut most_took) = (None::<Duration>, None);
    loop {
        let arrival = match limit {
            Some(limit) => world.before(began + limit.max(least), pending.next()).await.flatten(),
            None => pending.next().await,
        };
        let Some(arrival) = arrival else { break };
        for (position, result) in arrival {
            returned += rows[position];
            answered += if result.is_ok() { rows[position] } else { 0 };
            results[position] = Some(result);
        }
        most_took = most_took.or((returned as f32 >= ROUND_QUORUM * total).then(|| world.since(began)));
        let at_once = (answered as f32 >= enough * total).then_some(Duration::ZERO);
        limit = [limit, at_once, time_limit(returned as f32 / total, world.since(began), usual)]
            .into_iter()
            .flatten()
            .min();
    }
    let (took, missed_share) = (world.since(began), 1.0 - answered as f32 / total);
    RoundResults { results, missed_share, took, most_took: most_took.unwrap_or(took) }
}

/// The least wait for these experts' answers. A few hosts that are further or slower than the rest would otherwise miss
/// every round.
pub fn least_wait(client: &Client, experts: impl Iterator<Item = PartId>) -> Duration {
    let relayed =
        experts.filter(|&expert| client.owner(expert).is_some_and(|host| client.net().is_relayed(host)));
    let farthest = relayed.filter_map(|expert| client.round_trip(expert)).max().unwrap_or_default();
    farthest.clamp(ROUND_TRIP_MAX, 2 * ROUND_TRIP_MAX).mul_f32(ROUND_GRACE)
}

/// How long the whole round may take, given that `share` of its rows were back after `elapsed`.
fn time_limit(share: f32, elapsed: Duration, usual: Option<Duration>) -> Option<Duration> {
    let graced = elapsed.mul_f32(ROUND_GRACE);
    if share >= ROUND_QUORUM {
        Some(graced)
    } else {
        usual.filter(|_| share >= 0.5).map(|usual| usual.mul_f32(ROUND_OVERRUN).max(graced))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_waits_for_half_its_rows_and_not_long_for_the_last_tenth() {
        let seconds = Duration::from_secs_f32;
        let limit_ms =
            |share, elapsed| time_limit(share, seconds(elapsed), Some(seconds(1.0))).map(|d| d.as_millis());
        assert_eq!(limit_ms(0.4, 2.0), None);
        assert!(limit_ms(0.6, 0.5).is_some_and(|ms| (1500..1700).contains(&ms)));
        assert!(limit_ms(0.95, 0.9).is_some_and(|ms| (1000..1100).contains(&ms)));
    }
}
