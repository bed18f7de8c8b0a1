//! Parts that go to one host together.

use std::collections::BTreeMap;

use hivemesh_ids::{PartId, PeerId};

use crate::config::Layout;
use crate::state_machine::PartRecord;

pub type Part<'a> = (PartId, &'a PartRecord);

/// A shard, an expert, or some or all of a group of experts.
pub struct Lot {
    pub first: PartId,
    pub count: u32,
    pub is_shard: bool,
    /// Those that hold most of its saves. There are none before its first save.
    pub holders: Vec<PeerId>,
    pub holders_of_all: Vec<PeerId>,
}

impl Lot {
    /// There must be at least one part.
    pub fn of(layout: Layout, parts: &[Part<'_>]) -> Self {
        let mut held = BTreeMap::<PeerId, usize>::new();
        for &holder in parts.iter().flat_map(|(_, record)| record.holders()) {
            *held.entry(holder).or_default() += 1;
        }
        let saved = parts.iter().filter(|(_, record)| record.saved.is_some()).count();
        held.retain(|_, held| 2 * *held > saved);
        let (first, count) = (parts[0].0, parts.len() as u32);
        let holders_of_all = held.iter().filter(|&(_, &held)| held == saved).map(|(&peer, _)| peer).collect();
        Self {
            first,
            count,
            holders_of_all,
            is_shard: layout.is_shard(first),
            holders: held.into_keys().collect(),
        }
    }
}
