//! What a snapshot is called: its date, and a hash of every council's manifest. So a name never gives other weights.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::SnapshotId;
use crate::codec::encode;
use crate::limits::COUNCILS_MAX;

const HASH_DIGITS: usize = 16;

/// Such as `1798850412-3fa9c21b07d4e6aa`. Without the hash it is a bare id, which means the only snapshot of that date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SnapshotName {
    pub id: SnapshotId,
    pub hash: Option<u64>,
}

/// The hash of each council's manifest, or zero for a council that has none of the snapshot.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifests(pub [u64; COUNCILS_MAX as usize]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("that is not a snapshot's name or id; `hivemesh snapshots` lists them")]
pub struct NameError;

impl Manifests {
    pub fn of(&self, council: u16) -> u64 {
        self.0.get(usize::from(council)).copied().unwrap_or(0)
    }

    pub fn name(&self, id: SnapshotId) -> SnapshotName {
        let digest = blake3::derive_key("hivemesh snapshot name", &encode(&(id, self)));
        SnapshotName { id, hash: Some(u64::from_le_bytes(std::array::from_fn(|byte| digest[byte]))) }
    }
}

impl fmt::Debug for Manifests {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x?}", &self.0[..self.0.iter().rposition(|&hash| hash != 0).map_or(0, |last| last + 1)])
    }
}

impl From<SnapshotId> for SnapshotName {
    fn from(id: SnapshotId) -> Self {
        Self { id, hash: None }
    }
}

impl fmt::Display for SnapshotName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.hash {
            Some(hash) => f.pad(&format!("{}-{hash:0HASH_DIGITS$x}", self.id)),
            None => self.id.fmt(f),
        }
    }
}

impl FromStr for SnapshotName {
    type Err = NameError;

    fn from_str(text: &str) -> Result<Self, NameError> {
        let (id, hash) = text.split_once('-').map_or((text, None), |(id, hash)| (id, Some(hash)));
        let parse_hash = |hash: &str| {
            u64::from_str_radix(hash, 16).ok().filter(|_| hash.len() == HASH_DIGITS).ok_or(NameError)
        };
        Ok(Self { id: SnapshotId(id.parse().or(Err(NameError))?), hash: hash.map(parse_hash).transpose()? })
    }
}

#[test]
fn a_name_reads_back_and_one_that_is_cut_short_is_refused() {
    let name = SnapshotName { id: SnapshotId(1_798_850_412), hash: Some(0xab) };
    assert_eq!(name.to_string(), "1798850412-00000000000000ab");
    assert_eq!(name.to_string().parse(), Ok(name));
    assert_eq!("1798850412".parse(), Ok(SnapshotName::from(name.id)));
    for bad in ["", "1798850412-", "1798850412-00ab", "-00000000000000ab", "yesterday"] {
        assert_eq!(bad.parse::<SnapshotName>(), Err(NameError), "{bad}");
    }
}
