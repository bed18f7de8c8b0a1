//! A catalog's bytes, as each release has written them. The first byte says which layout follows.

use std::collections::{BTreeMap, VecDeque};

use hivemesh_ids::PartId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Catalog, Entry, Stage};
use crate::checkpoint::Label;
use crate::snapshots::{Header, Manifest, SnapshotId};

/// Each with whether it was ordered, which its id says too.
type Lists = BTreeMap<SnapshotId, (Header, bool, BTreeMap<PartId, Label>)>;
/// The first date, until when each snapshot took saves, and the last to expire.
type Times = (Option<u64>, BTreeMap<SnapshotId, u64>, VecDeque<SnapshotId>);

#[derive(Deserialize)]
enum Stored {
    Unopened(Lists),
    Opened(u64, Lists),
    Seconded(Times, Lists),
    Fenced((Times, Fence), Lists),
    Current(#[serde(deserialize_with = "Catalog::deserialize")] Catalog),
}

const CURRENT: u32 = 4;

#[derive(Deserialize)]
enum Fence {
    NeverReviewed,
    Undated,
    At(#[expect(dead_code, reason = "it is only read past")] u64),
}

impl Serialize for Catalog {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Fields<'a>(#[serde(serialize_with = "Catalog::serialize")] &'a Catalog);
        serializer.serialize_newtype_variant("Stored", CURRENT, "Current", &Fields(self))
    }
}

impl<'de> Deserialize<'de> for Catalog {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (stage, since_s, ended, lists) = match Stored::deserialize(deserializer)? {
            Stored::Current(catalog) => return Ok(catalog),
            Stored::Unopened(lists) => (Stage::Unseconded, None, VecDeque::new(), lists),
            Stored::Opened(since_s, lists) => (Stage::Unseconded, Some(since_s), VecDeque::new(), lists),
            Stored::Seconded((since_s, _, ended), lists)
            | Stored::Fenced(((since_s, _, ended), _), lists) => (Stage::Undated, since_s, ended, lists),
        };
        let entry = |(id, (header, _, labels))| {
            (id, Entry { manifest: Manifest { header, labels }, hash: None, begun_s: 0 })
        };
        Ok(Self {
            stage,
            since_s,
            ended,
            snapshots: lists.into_iter().map(entry).collect(),
            ..Self::default()
        })
    }
}
