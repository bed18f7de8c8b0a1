//! The epochs of a second council that this node has left (`fork.rs` in the `trust` crate).
//!
//! Its copies are genuine, of the same generation and of higher versions, so to the first council they would look like saves
//! that it had forgotten. Only those who were there can tell. They keep such copies, but show them to no review or search.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use hivemesh_ids::Version;
use hivemesh_world::format::Format;

use super::CouncilMembership;

/// Each with its generation.
pub type Epochs = BTreeSet<(u32, u32)>;

const DISOWNED: Format<Epochs> = Format::new("disowned epochs", 1);

fn epoch_of(version: Version) -> (u32, u32) {
    (version.generation, version.epoch)
}

impl CouncilMembership {
    pub fn is_disowned(&self, version: Version) -> bool {
        self.disowned.lock().as_ref().is_some_and(|epochs| epochs.contains(&epoch_of(version)))
    }

    /// They are written down with the fence.
    pub fn disown(self: &Arc<Self>, versions: impl Iterator<Item = Version>) {
        self.disowned.lock().get_or_insert_default().extend(versions.map(epoch_of));
        self.write_fence();
    }

    /// Takes back the epochs of these saves of the first council, which are from before the two parted.
    pub fn reclaim(self: &Arc<Self>, saves: impl Iterator<Item = Version>) {
        let remove = |epochs: &mut Epochs| saves.filter(|&save| epochs.remove(&epoch_of(save))).count();
        if self.disowned.lock().as_mut().map(remove) > Some(0) {
            self.write_fence();
        }
    }

    pub(super) async fn load_disowned(&self) -> io::Result<()> {
        let epochs = self.world().disk().load(&self.disowned_name(), &DISOWNED).await?;
        *self.disowned.lock() = epochs;
        Ok(())
    }

    pub(super) async fn write_disowned(&self) -> io::Result<()> {
        let Some(file) = self.disowned.lock().as_ref().map(|epochs| DISOWNED.encode(epochs)) else {
            return Ok(());
        };
        self.world().disk().replace(&self.disowned_name(), file.into()).await
    }

    fn disowned_name(&self) -> String {
        format!("mandate-{}-disowned", self.council)
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&DISOWNED);
}
