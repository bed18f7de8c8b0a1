//! What this host tells its councils of how much it can serve.

use std::time::Duration;

use hivemesh_custody::Throughput;
use hivemesh_ids::PartId;
use hivemesh_ids::stand_in::scaled;
use hivemesh_protocol::trunk::{is_sent_whole, trunk_bytes_per_s};

use crate::Host;

/// A row's arithmetic for each of its expert's weights, there and back, with its share of reading them.
const FLOPS_PER_WEIGHT: f64 = 14.0;
/// A core is taken to be this fast until calls have measured it. It is what servers' cores reached with `loom`'s experts.
const FAST_CORE_FLOPS_PER_S: f64 = 1.7e11;
/// The share of a host's cores that is left for calls by its optimizers, its saves and its messages, as among 200.
const CALLS_PROCESSOR_SHARE: f64 = 0.65;
/// What a row and its gradient take of the fuller direction of a link, for each of their numbers, with headers and parity.
const BYTES_PER_NUMBER: f64 = 0.8;
/// A group's saves take about as much of a link as its rows, which are a quarter of single experts'.
const WITH_A_GROUPS_SAVES: f64 = 2.0;
/// How closely a small model's steps follow each other.
const SMALL_STEPS_SPACING: Duration = Duration::from_millis(400);
/// A step's rounds over the longest planned round trips, with its arithmetic.
const STEP_S: f64 = 10.0;
/// With groups a step has a quarter of the bytes, and a trainer keeps this many going: about 250 tokens/s of `loom`.
const STEPS_WITH_GROUPS: f64 = 2.5;
/// The weight of the average shard.
const WEIGHT_USUAL: f64 = 16.0;

/// One core's speed over the last minute's calls. Without calls it lasts some minutes, and then gives way to the guess.
#[derive(Default)]
pub struct CoreSpeed {
    flops: f64,
    seconds: f64,
}

impl CoreSpeed {
    /// The guess counts as much as calls that took this long.
    const GUESS_S: f64 = 1e-3;

    pub fn note(&mut self, flops: f64, took: Duration) {
        (self.flops, self.seconds) = (self.flops + flops, self.seconds + took.as_secs_f64());
    }

    /// Call it once a second.
    pub fn decay(&mut self) {
        (self.flops, self.seconds) = (0.98 * self.flops, 0.98 * self.seconds);
    }

    pub fn flops_per_s(&self) -> f64 {
        (self.flops + Self::GUESS_S * scaled(FAST_CORE_FLOPS_PER_S)) / (self.seconds + Self::GUESS_S)
    }
}

impl Host {
    pub(crate) fn measure_throughput(&self) -> Throughput {
        let owned =
            self.parts.lock().range(..PartId(self.spec.experts())).next().map(|(_, one)| one.part.len);
        let weights = owned.unwrap_or(self.spec.full_len(PartId(0), self.spec.expert_params())) as f64;
        let dropped_share = self.dropped_rows.lock().recent_share(self.world.now());
        let rows_per_s = self.cpu.flops_per_s() / (FLOPS_PER_WEIGHT * weights);
        // A row that is sent to a group serves several of its experts.
        let sent = self.spec.groups().map_or(self.spec.top_k, |groups| groups.per_token);
        let row_bytes = BYTES_PER_NUMBER * (self.spec.expert_width * sent) as f64 / self.spec.top_k as f64;
        let step_bytes = (self.spec.context * self.spec.expert_layers() * self.spec.top_k) as f64 * row_bytes;
        let (with_saves, steps) =
            self.spec.groups().map_or((1.0, 1.0), |_| (WITH_A_GROUPS_SAVES, STEPS_WITH_GROUPS));
        Throughput {
            training_bytes_per_s: (trunk_bytes_per_s(&self.spec, SMALL_STEPS_SPACING)
                + steps * step_bytes / STEP_S) as u64,
            processor_bytes_per_s: (rows_per_s * row_bytes * with_saves * CALLS_PROCESSOR_SHARE) as u64,
            pressure: self.pressure(),
            dropped_share,
        }
    }

    pub(crate) fn shard_weight(&self, shard: PartId) -> u32 {
        let share =
            shard.0.checked_sub(self.spec.experts()).and_then(|at| self.shard_shares.get(at as usize));
        let share = share.filter(|_| !is_sent_whole(self.spec.shard_len(shard)));
        (share.map_or(1.0, |share| share * self.shard_shares.len() as f64) * WEIGHT_USUAL).ceil() as u32
    }
}

#[test]
fn a_core_is_taken_for_fast_until_it_is_measured_and_the_measure_outlasts_a_pause() {
    let mut speed = CoreSpeed::default();
    let mut gflops_after = |seconds, busy_ms| {
        for _ in 0..seconds {
            speed.note(5e6 * f64::from(busy_ms), Duration::from_millis(1) * busy_ms);
            speed.decay();
        }
        (speed.flops_per_s() / 1e9).round()
    };
    let story = [(10, 0), (60, 500), (120, 0), (1200, 0)];
    assert_eq!(story.map(|(seconds, busy_ms)| gflops_after(seconds, busy_ms)), [170.0, 5.0, 5.0, 170.0]);
}
