//! How a node divides its memory and its disk between hosting and training.

use hivemesh_custody::{COPIES, DISK_BYTES_DEFAULT, ROOM_SLACK};
use hivemesh_ids::PartId;
use hivemesh_model::{Footprint, ModelSpec};
use hivemesh_run::RunFile;

use crate::Allowance;

/// The share of a memory limit that is planned for. The rest is for what the allocator has yet to give back.
const PLANNED_SHARE: f64 = 0.9;
/// The program, its connections and their buffers.
const BASE_BYTES: u64 = 80_000_000;
/// What hosting needs beside its parts, in experts: for optimizer steps, saves on their way and callers' inputs.
const WORKING_EXPERTS: u64 = 5;
/// A node trains only if that leaves this share for hosting, since a swarm of trainers alone could never start.
const HOSTING_SHARE_MIN: f64 = 0.25;
/// Members are assigned to councils by chance, and the smallest council has about this share of the mean
/// (journal/gathering.md).
const POOREST_COUNCIL_SHARE: f64 = 0.87;

/// What a node can take on within its limits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Capacity {
    /// For all that parts and steps reserve, if memory is limited.
    pub budget_bytes: Option<u64>,
    /// The memory that its parts may take.
    pub parts_bytes: u64,
    pub can_train: bool,
}

impl Capacity {
    pub fn of(run: &RunFile, allowance: &Allowance, wants_to_train: bool) -> Self {
        let footprint = Footprint::of(&run.model);
        let budget = |limit| ((limit as f64 * PLANNED_SHARE) as u64).saturating_sub(overhead(&footprint));
        let (budget_bytes, training) =
            (allowance.memory_bytes.map(budget), footprint.trainer + footprint.sequence);
        let leaves_enough = |budget| training as f64 <= budget as f64 * (1.0 - HOSTING_SHARE_MIN);
        let can_train = wants_to_train && budget_bytes.is_none_or(leaves_enough);
        let by_memory = budget_bytes.map_or(u64::MAX, |budget| budget - if can_train { training } else { 0 });

        let disk_bytes = allowance.saves_disk_bytes(run.corpus().is_some()).unwrap_or(DISK_BYTES_DEFAULT);
        let by_disk = footprint.model as f64 * disk_bytes as f64 / swarm_disk_bytes(&run.model) as f64;
        Self { budget_bytes, parts_bytes: by_memory.min(by_disk as u64), can_train }
    }

    /// About how many such nodes the run gathers before it starts. `None` if they have no room for an expert.
    pub fn members_needed(&self, run: &RunFile) -> Option<u32> {
        let footprint = Footprint::of(&run.model);
        let members = footprint.model as f64 * ROOM_SLACK / self.parts_bytes as f64;
        let evenness = if run.councils() > 1 && members > 64.0 { POOREST_COUNCIL_SHARE } else { 1.0 };
        (self.parts_bytes >= footprint.expert).then(|| (members / evenness).ceil() as u32)
    }
}

fn overhead(footprint: &Footprint) -> u64 {
    BASE_BYTES + WORKING_EXPERTS * footprint.expert.max(footprint.shard)
}

/// Each holder keeps a part's last save and the next, and snapshots may take as much again.
fn swarm_disk_bytes(spec: &ModelSpec) -> u64 {
    let experts = u64::from(spec.experts()) * spec.checkpoint_bytes(PartId(0)) as u64;
    (experts + spec.trunk_params() as u64) * COPIES as u64 * 2 * 2
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_trains_if_it_can_and_hosts_what_the_tighter_of_its_limits_allows() {
        let run = RunFile::new("loom", ModelSpec::loom());
        let room = |memory_mb: u64, disk_mb: u64| {
            let (memory_bytes, disk_bytes) = (Some(memory_mb * 1_000_000), Some(disk_mb * 1_000_000));
            Capacity::of(&run, &Allowance { memory_bytes, disk_bytes, ..Allowance::default() }, true)
        };
        let experts = |room: Capacity| room.parts_bytes / Footprint::of(&run.model).expert;
        assert!(!room(2000, 8000).can_train && (25..32).contains(&experts(room(2000, 8000))));
        assert!(room(4000, 8000).can_train && (25..32).contains(&experts(room(4000, 8000))));
        assert_eq!(experts(room(4000, 100)), 2);
        assert_eq!(room(300, 8000).members_needed(&run), None);
    }
}
