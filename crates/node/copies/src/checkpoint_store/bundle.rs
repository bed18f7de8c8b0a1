//! A file of checkpoints that arrived together, and so cost one sync.
//!
//! Its name lists its parts, so that one can be found without reading the others' files.

use bytes::Bytes;
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_world::Disk;
use hivemesh_world::format::Format;
use serde::{Deserialize, Serialize};

use crate::checkpoint::PartState;
use crate::codec::encode;
use crate::copy::PartCopy;
use crate::receipt::Voucher;

pub const PREFIX: &str = "copies-";
/// Each checkpoint has its own digest, and the eight bytes are a checksum of the sender and the vouchers.
const FORMAT: Format<(Bundle, [u8; 8])> = Format::new("bundle", 1);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle {
    pub sender: PeerId,
    pub copies: Vec<PartCopy>,
    pub vouchers: Vec<Voucher>,
}

impl Bundle {
    pub fn name(&self, unique: u64) -> String {
        let parts = self.copies.iter().map(|copy| format!("-{}", copy.checkpoint.part.0));
        format!("{PREFIX}{unique:016x}{}", parts.collect::<String>())
    }

    pub fn to_file(&self) -> Bytes {
        FORMAT.encode(&(self.clone(), self.checksum())).into()
    }

    fn checksum(&self) -> [u8; 8] {
        let hash = blake3::hash(&encode(&(self.sender, &self.vouchers)));
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    /// Returns the copies in the file that are intact, and whether the whole file is.
    pub fn read(file: &[u8]) -> (Option<Self>, bool) {
        let Ok((mut bundle, checksum)) = FORMAT.decode(file) else { return (None, false) };
        let listed = bundle.copies.len();
        bundle.copies.retain(|copy| copy.checkpoint.is_intact());
        // No bundle is written empty, so an empty one has had its count damaged.
        let is_whole = listed > 0 && bundle.copies.len() == listed && bundle.checksum() == checksum;
        (Some(bundle), is_whole)
    }
}

/// Whether [`read_checkpoint`] may need the file of this name.
pub fn is_checkpoint_file(name: &str) -> bool {
    name.starts_with(PREFIX)
}

/// Whether a file of saves, or of a snapshot, has this part in it.
pub fn is_file_of(part: PartId, name: &str) -> bool {
    name.split('-').skip(2).any(|listed| listed.parse() == Ok(part.0))
}

/// A checkpoint from a node's folder, if it is there and intact. The node may be running.
pub async fn read_checkpoint(disk: &dyn Disk, part: PartId, version: Version) -> Option<PartState> {
    for name in disk.list(PREFIX).await.ok()?.iter().filter(|name| is_file_of(part, name)) {
        let Some((bundle, _)) =
            disk.read(name).await.ok().flatten().and_then(|file| FORMAT.decode(&file).ok())
        else {
            continue;
        };
        let mut checkpoints = bundle.copies.into_iter().map(|copy| copy.checkpoint);
        if let Some(found) =
            checkpoints.find(|one| (one.part, one.label.version) == (part, version) && one.is_intact())
        {
            return Some(found.into_state());
        }
    }
    None
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&FORMAT);
}
