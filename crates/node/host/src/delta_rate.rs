//! How many bytes a second a large shard's deltas may take.

use hivemesh_ids::PartId;
use hivemesh_protocol::trunk::{delta_bytes_per_s, is_sent_whole};

use crate::Host;

/// Where no trainer has room to relay, thousands follow the owner itself, and would fill a slow uplink. Deltas keep to
/// this share of it, and the served weights then lag further.
const UPLINK_SHARE: f64 = 0.3;
/// However many claim to train, a shard keeps this much of its usual rate.
const KEPT_MIN: f64 = 1.0 / 16.0;

impl Host {
    /// `None` for a part that isn't pulled as deltas.
    pub(crate) fn delta_rate(&self, id: PartId, recipients: usize) -> Option<f64> {
        let usual = |id: PartId| {
            let share = self.shard_shares.get(id.0.checked_sub(self.spec.experts())? as usize)?;
            Some(share * delta_bytes_per_s())
        };
        let own = usual(id).filter(|_| !is_sent_whole(self.spec.shard_len(id)))?;
        let all: f64 = self.parts.lock().keys().filter_map(|&id| usual(id)).sum();
        Some(own * share_kept(all * recipients as f64, self.net.uplink_bytes_per_s() as f64))
    }
}

fn share_kept(wanted_bytes_per_s: f64, uplink_bytes_per_s: f64) -> f64 {
    (UPLINK_SHARE * uplink_bytes_per_s / wanted_bytes_per_s.max(1.0)).clamp(KEPT_MIN, 1.0)
}

#[test]
fn a_shard_on_ten_megabits_keeps_its_rate_for_200_trainers_and_a_quarter_of_it_for_5000() {
    let kept = [0.0, 200.0, 5000.0, 1e6].map(|trainers| share_kept(300.0 * trainers, 1.25e6));
    assert_eq!(kept, [1.0, 1.0, 0.25, 0.0625]);
}
