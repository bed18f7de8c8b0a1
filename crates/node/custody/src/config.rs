//! What custody must know of a run.

use std::collections::BTreeMap;
use std::sync::Arc;

use hivemesh_ids::{Councils, stand_in::scaled};
use hivemesh_ids::{PartId, PeerId};
use hivemesh_trust::{FoundingKey, Scope};

use crate::limits::{BUNDLE_BYTES_MAX, COPIES, COPIES_OF_SHARD, COUNCILS_MAX};
use crate::{Import, Retention};

/// If a tenth of a swarm crashes at once, a council of 9 loses its majority once in 1,100 times.
const VOTERS: usize = 9;
/// A run with several councils takes that chance several times; for 13 it is once in 10,000.
pub const VOTERS_OF_SEVERAL: usize = 13;

const _: () = assert!(COUNCILS_MAX < 1 << Councils::COUNT_BITS);

#[derive(Clone, Debug)]
pub struct CustodyConfig {
    pub parts: u32,
    /// At least one, and no more than there are groups' worth of parts.
    pub councils: u16,
    /// So many experts in a row have one council and one host. It is 1 in a run without groups.
    pub group_size: u32,
    /// Parts from this one on are trunk shards. Training can't do without them, so they get more copies.
    pub shards_from: u32,
    /// The largest checkpoint of an expert, and of a shard.
    pub checkpoint_bytes: (usize, usize),
    /// The shards whose checkpoints are smaller than that, with their sizes.
    pub smaller_shards: Arc<BTreeMap<PartId, usize>>,
    /// The memory that running an expert takes, and a shard.
    pub memory_bytes: (u64, u64),
    pub retention: Retention,
    /// The key that founds councils.
    pub organiser: PeerId,
    /// Given only in the founder's first life. It does nothing on a disk that has known a council.
    pub found: Option<FoundingKey>,
    /// What the founder starts the parts from, in place of their initial weights.
    pub import: Option<Arc<dyn Import>>,
    /// Whether the run began from an import. Every member knows that, and only the founder has it.
    pub is_imported: bool,
    pub disk_bytes_max: Option<u64>,
    /// The most parts that this node will run.
    pub parts_max: Option<u32>,
    /// The memory that they may take together.
    pub room_bytes: Option<u64>,
}

impl CustodyConfig {
    pub(crate) fn layout(&self) -> Layout {
        Layout {
            parts: self.parts,
            councils: Councils { count: self.councils, group_size: self.group_size },
            shards_from: self.shards_from,
            expert_bytes: self.checkpoint_bytes.0,
            memory_bytes: self.memory_bytes,
            is_imported: self.is_imported,
        }
    }

    pub(crate) fn checkpoint_bytes_of(&self, part: PartId) -> usize {
        let (expert, shard) = self.checkpoint_bytes;
        let usual = if self.layout().is_shard(part) { shard } else { expert };
        self.smaller_shards.get(&part).copied().unwrap_or(usual)
    }
}

/// The council that decides for `part`.
pub fn council_of(part: PartId, councils: impl Into<Councils>) -> u16 {
    councils.into().of(part)
}

/// How a run's parts are divided among its councils.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Layout {
    pub parts: u32,
    pub councils: Councils,
    pub shards_from: u32,
    /// The size of an expert's checkpoint.
    pub expert_bytes: usize,
    pub memory_bytes: (u64, u64),
    pub is_imported: bool,
}

impl Layout {
    pub fn councils(self) -> u16 {
        self.councils.count
    }

    pub fn council_of(self, part: PartId) -> u16 {
        self.councils.of(part)
    }

    pub fn scope(self, council: u16, generation: u32) -> Scope {
        Scope { council, councils: self.councils, generation }
    }

    pub fn parts_of(self, council: u16) -> impl Iterator<Item = PartId> {
        (0..self.parts).map(PartId).filter(move |&part| self.council_of(part) == council)
    }

    /// How many parts share a host with this one, itself included.
    pub fn group_size(self, part: PartId) -> u32 {
        if self.is_shard(part) { 1 } else { self.councils.group_size }
    }

    /// The first of them, which names the group.
    pub fn group_of(self, part: PartId) -> PartId {
        PartId(part.0 - part.0 % self.group_size(part))
    }

    pub fn has_groups(self) -> bool {
        self.councils.group_size > 1
    }

    pub fn is_shard(self, part: PartId) -> bool {
        part.0 >= self.shards_from
    }

    /// Whether an expert takes seconds of a home link to send. Smaller ones move for the price of a few round trips.
    pub fn has_large_experts(self) -> bool {
        self.expert_bytes > scaled(BUNDLE_BYTES_MAX)
    }

    pub fn memory_bytes_of(self, part: PartId) -> u64 {
        if self.is_shard(part) { self.memory_bytes.1 } else { self.memory_bytes.0 }
    }

    pub fn copies_wanted(self, part: PartId) -> usize {
        if self.is_shard(part) { COPIES_OF_SHARD } else { COPIES }
    }

    pub fn voters_wanted(self) -> usize {
        if self.councils() == 1 { VOTERS } else { VOTERS_OF_SEVERAL }
    }

    /// A node serves some councils in a row, from one that its id picks. This is `council`'s place in the row.
    pub fn preference(self, peer: PeerId, council: u16) -> u16 {
        let first = u16::from_le_bytes([peer.0[0], peer.0[1]]) % self.councils();
        (council + self.councils() - first) % self.councils()
    }
}
