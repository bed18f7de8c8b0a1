//! Pulls that mend what following has missed. No step waits for them.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use hivemesh_protocol::trunk::{delta_bytes_per_s, is_sent_whole};

use super::{TrunkExchange, VERSION_TIME_MAX, follow};

const REPAIR_EVERY: Duration = Duration::from_secs(1);
/// A multiple of the deltas' own rate. It must gain on them, and keep within half of the narrowest downlink.
const REPAIR_RATE: f64 = 1.3;
/// Longer than a pull takes.
const PULLED_AGAIN_AFTER: Duration = Duration::from_secs(3);

impl TrunkExchange {
    /// Follows the trunk while the trainer trains. A trunk of only small shards has no deltas: each version replaces the
    /// last, and several come in a step. So each step pulls those just in time.
    pub async fn keep_fresh(self: Arc<Self>, is_training: impl Fn() -> bool) {
        if self.shards.values().all(|shard| is_sent_whole(shard.len)) {
            return;
        }
        self.serve_followers();
        let (world, mut following) = (self.client.world(), None);
        loop {
            following = is_training()
                .then(|| following.unwrap_or_else(|| world.spawn_owned(follow::run(self.clone()))));
            self.is_following.store(following.is_some(), Ordering::Relaxed);
            if following.is_some() && !self.is_congested() {
                self.repair();
            }
            world.sleep(REPAIR_EVERY).await;
        }
    }

    /// Those that were pulled longest ago go first.
    fn repair(self: &Arc<Self>) {
        let (world, mut due) = (self.client.world(), Vec::new());
        let now = world.now();
        for (&part, shard) in &self.shards {
            let mut copy = shard.copy.lock();
            copy.check_lateness(now);
            // An owner that can't serve its relays is pulled by all their followers, so they back off.
            let in_vain_for = copy.asked.saturating_duration_since(copy.heard);
            if let Some(reason) = copy.reason_to_pull(now)
                && now >= copy.asked + (in_vain_for / 2).clamp(PULLED_AGAIN_AFTER, VERSION_TIME_MAX)
                && !copy.is_behind(self.client.epoch(part))
            {
                due.extend(self.client.round_trip(part).map(|_| (copy.asked, part, reason)));
            }
        }
        due.sort();
        let (mut room, mut pulls) =
            (REPAIR_RATE * delta_bytes_per_s() * REPAIR_EVERY.as_secs_f64(), Vec::new());
        for (_, part, reason) in due {
            if room > 0.0 {
                let pull = self.pull_of(part, now);
                room -= pull.expected_bytes as f64;
                pulls.push(pull);
                world.meter().count("trunk_repairs", reason, 1);
            }
        }
        let parts = pulls.iter().map(|pull| pull.part).collect();
        let (exchange, replies) = (self.clone(), self.client.pull_streamed(pulls));
        world.spawn(async move {
            exchange.keep_late_answers(parts, replies, now, |error| exchange.note_pull(error)).await;
        });
    }
}
