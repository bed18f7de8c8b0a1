//! What custody must know of a run.

use hivemesh_ids::{PartId, PeerId};

use crate::Warrant;

#[derive(Clone, Debug)]
pub struct CustodyConfig {
    pub parts: u32,
    /// Parts from this one on are trunk shards. Training can't do without them, so they get more copies.
    pub vital_from: u32,
    /// The largest checkpoint of an expert, and of a shard.
    pub checkpoint_bytes: (usize, usize),
    /// The key that founds councils.
    pub organiser: PeerId,
    /// Given only in the founder's first life. It does nothing on a disk that has known a council.
    pub found: Option<Warrant>,
    pub disk_bytes_max: Option<u64>,
}

impl CustodyConfig {
    pub(crate) fn checkpoint_bytes_of(&self, part: PartId) -> usize {
        if part.0 < self.vital_from { self.checkpoint_bytes.0 } else { self.checkpoint_bytes.1 }
    }
}
