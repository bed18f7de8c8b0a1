//! What a manifest has beside its checkpoints, and the bytes of that.

use std::fmt;

use hivemesh_ids::PartId;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::SnapshotId;

/// In the rate's place, it says that the stamps and then the rate follow. As a rate it would not be a number.
const HAS_STAMPS: u32 = u32::MAX;

/// One without stamps has the bytes that earlier releases gave it, which its snapshot's name and seals rest on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Header {
    pub id: SnapshotId,
    /// The `f32` as bits, so that headers can be compared for equality.
    pub rate_scale_bits: u32,
    /// The council's parts that had neither a save nor an owner, and so were at their initial weights.
    pub unsaved: Vec<PartId>,
    /// `None` if an earlier release began it.
    pub stamps: Option<Stamps>,
}

/// The orders under which a snapshot is taken, each by its stamp, or zero if there has been none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamps {
    /// The snapshot's side: each of its parts has been through this rollback, and no later one.
    pub rollback: u64,
    pub mix: u64,
}

impl Serialize for Header {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { id, rate_scale_bits, unsaved, stamps } = self;
        match stamps {
            Some(stamps) => (id, HAS_STAMPS, stamps, rate_scale_bits, unsaved).serialize(serializer),
            None => (id, rate_scale_bits, unsaved).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Header {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_struct("Header", &["id", "rate_scale_bits", "unsaved"], Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Header;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a manifest's header")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Header, A::Error> {
        let short = || A::Error::custom("the header is cut short");
        let id = fields.next_element()?.ok_or_else(short)?;
        match fields.next_element()?.ok_or_else(short)? {
            HAS_STAMPS => {
                let (stamps, rate_scale_bits, unsaved) = fields.next_element()?.ok_or_else(short)?;
                Ok(Header { id, rate_scale_bits, unsaved, stamps: Some(stamps) })
            }
            rate_scale_bits => {
                let unsaved = fields.next_element()?.ok_or_else(short)?;
                Ok(Header { id, rate_scale_bits, unsaved, stamps: None })
            }
        }
    }
}

#[test]
fn an_earlier_releases_header_keeps_its_bytes_and_one_with_stamps_reads_back() {
    let old = Header { id: SnapshotId(5), rate_scale_bits: 6, unsaved: vec![PartId(7)], stamps: None };
    let new = Header { stamps: Some(Stamps { rollback: 8, mix: 9 }), ..old.clone() };
    for (header, bytes) in [(old, &[5, 6, 1, 7][..]), (new, &[5, 255, 255, 255, 255, 15, 8, 9, 6, 1, 7])] {
        assert_eq!(crate::codec::encode(&header), bytes);
        assert_eq!(postcard::from_bytes(bytes), Ok(header));
    }
}
