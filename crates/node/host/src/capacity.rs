//! What this host tells its councils of how much it can serve.

use hivemesh_custody::Throughput;
use hivemesh_ids::PartId;
use hivemesh_protocol::trunk::is_sent_whole;
use hivemesh_world::Lane;

use crate::Host;

/// A row's arithmetic for each of its expert's weights, there and back, with its share of reading them.
const FLOPS_PER_WEIGHT: f64 = 14.0;
/// A core is taken to be this fast until calls have measured it, so that a newcomer is given experts.
const FAST_CORE_FLOPS_PER_S: f64 = 1e11;
/// What a row and its gradient take of one direction of the link, for each of their numbers, with headers and parity.
const BYTES_PER_NUMBER: f64 = 1.0;
/// A member's own training takes as much of its link as its experts' calls do.
const HOSTING_LINK_SHARE: f64 = 0.5;
/// The weight of the average shard.
const WEIGHT_USUAL: f64 = 16.0;

impl Host {
    pub(crate) fn measure_throughput(&self) -> Throughput {
        let owned =
            self.parts.lock().range(..PartId(self.spec.experts())).next().map(|(_, one)| one.part.len);
        let weights = owned.unwrap_or(self.spec.expert_params()) as f64;
        let dropped_share = self.dropped_rows.lock().recent_share(self.world.now());
        let measured = dropped_share.map(|_| 1e9 / self.cpu.time_for(Lane::Calls, 1e9).as_secs_f64());
        let rows_per_s =
            self.cpu.cores() * measured.unwrap_or(FAST_CORE_FLOPS_PER_S) / (FLOPS_PER_WEIGHT * weights);
        let row_bytes = BYTES_PER_NUMBER * self.spec.expert_width as f64;
        Throughput {
            processor_bytes_per_s: (rows_per_s * row_bytes / HOSTING_LINK_SHARE) as u64,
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
