//! Who serves what, as far as the DHT's records say.

use std::collections::BTreeMap;
use std::time::Instant;

use hivemesh_dht::{DhtRecord, Key};
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_model::ModelSpec;
use hivemesh_protocol::listing::{self, Listing};

/// A host's record in the DHT that says it owns a part. Any member can write one, so it proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OwnershipClaim {
    pub host: PeerId,
    /// The epoch claimed; its step is zero.
    pub epoch: Version,
    pub expires: Instant,
}

/// The claims in one listing's records, by index, newest epoch first.
pub fn claims(records: &[DhtRecord]) -> BTreeMap<u16, Vec<OwnershipClaim>> {
    let mut claims = BTreeMap::<u16, Vec<OwnershipClaim>>::new();
    for record in records {
        for entry in listing::entries(&record.value) {
            let epoch = Version { generation: entry.generation, epoch: entry.epoch, step: 0 };
            claims.entry(entry.index).or_default().push(OwnershipClaim {
                host: record.writer,
                epoch,
                expires: record.expires,
            });
        }
    }
    for rivals in claims.values_mut() {
        rivals.sort_by_key(|claim| std::cmp::Reverse(claim.epoch));
    }
    claims
}

/// The tree of prefixes, laid out once so that it can be walked often.
pub struct PrefixTree {
    /// Each listing's key, parents before their children.
    keys: Vec<Key>,
    /// For each part, the listings above it (as positions in `keys`) and its index in each.
    paths: Vec<Vec<(usize, u16)>>,
}

impl PrefixTree {
    pub fn new(spec: &ModelSpec) -> Self {
        let mut keys = Vec::new();
        let mut positions = BTreeMap::new();
        let mut place = |(listing, index): (Listing, u16)| {
            let position = positions.entry(listing).or_insert_with_key(|listing| {
                keys.push(listing.key());
                keys.len() - 1
            });
            (*position, index)
        };
        let path = |part| Listing::above(spec, PartId(part)).into_iter().map(&mut place).collect();
        let paths = (0..spec.parts()).map(path).collect();
        Self { keys, paths }
    }

    pub fn keys(&self) -> &[Key] {
        &self.keys
    }

    /// The key of each listing on a part's path, with that of the path's first. Most pairs come many times.
    pub fn keys_beneath_tops(&self) -> impl Iterator<Item = (Key, Key)> {
        self.paths.iter().flat_map(|path| path.iter().map(|&(key, _)| (self.keys[key], self.keys[path[0].0])))
    }

    /// Each part's claims, from the [`claims`] under each of [`Self::keys`]. A part counts only if every
    /// prefix above it is alive.
    pub fn walk(&self, mut listings: Vec<BTreeMap<u16, Vec<OwnershipClaim>>>) -> Vec<Vec<OwnershipClaim>> {
        let mut follow = |path: &Vec<(usize, u16)>| {
            let ((leaf, index), above) = path.split_last()?;
            let alive = above.iter().all(|(listing, index)| listings[*listing].contains_key(index));
            listings[*leaf].remove(index).filter(|_| alive)
        };
        self.paths.iter().map(|path| follow(path).unwrap_or_default()).collect()
    }
}

/// The key whose records name the part itself, and its index there.
pub fn leaf(spec: &ModelSpec, part: PartId) -> Option<(Key, u16)> {
    (part.0 < spec.parts())
        .then(|| Listing::above(spec, part).pop())?
        .map(|(listing, index)| (listing.key(), index))
}
