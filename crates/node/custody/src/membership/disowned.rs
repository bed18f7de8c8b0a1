//! The epochs of a second council that this node has left (`fork.rs` in the `trust` crate).
//!
//! Its copies are genuine, of the same generation and of higher versions, so to the first council they would look like saves
//! that it had forgotten. Only those who were there can tell. They keep such copies, but show them to no review or search.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use hivemesh_ids::{PartId, Version};
use hivemesh_world::Disk;
use hivemesh_world::format::Format;

use super::CouncilMembership;
use crate::state_machine::EPOCH_LEAP_MIN;

/// Each with its generation.
pub type Epochs = BTreeSet<(u32, u32)>;

const DISOWNED: Format<Epochs> = Format::new("disowned epochs", 1);

pub fn epoch_of(version: Version) -> (u32, u32) {
    (version.generation, version.epoch)
}

/// A second council begins with a leap, so a lower epoch is from before the two parted.
fn follows_a_leap(version: &Version) -> bool {
    version.epoch >= EPOCH_LEAP_MIN
}

fn file_name(council: u16) -> String {
    format!("mandate-{council}-disowned")
}

/// Writes nothing.
pub async fn peek_disowned(disk: &dyn Disk, council: u16) -> io::Result<Epochs> {
    let file = disk.read(&file_name(council)).await?;
    Ok(file.and_then(|file| DISOWNED.decode(&file).ok()).unwrap_or_default())
}

/// Who holds a disowned copy of each part and epoch. A member that slept through the merge still shows its own, and the other
/// holders of those saves know better. One member's word is not enough, or a liar could hide any save.
pub struct Disowners<Member>(BTreeMap<(PartId, (u32, u32)), BTreeSet<Member>>);

impl<Member> Default for Disowners<Member> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Member: Ord> Disowners<Member> {
    pub fn add(&mut self, member: Member, part: PartId, version: Version) {
        self.0.entry((part, epoch_of(version))).or_default().insert(member);
    }

    pub fn rule_out(&self, part: PartId, version: Version) -> bool {
        self.0.get(&(part, epoch_of(version))).is_some_and(|members| members.len() >= 2)
    }
}

impl CouncilMembership {
    pub fn is_disowned(&self, version: Version) -> bool {
        self.disowned.lock().as_ref().is_some_and(|epochs| epochs.contains(&epoch_of(version)))
    }

    /// They are written down with the fence.
    pub fn disown(self: &Arc<Self>, versions: impl Iterator<Item = Version>) {
        self.disowned.lock().get_or_insert_default().extend(versions.filter(follows_a_leap).map(epoch_of));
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
        let epochs = self.world().disk().load(&file_name(self.council), &DISOWNED).await?;
        *self.disowned.lock() = epochs;
        Ok(())
    }

    pub(super) async fn write_disowned(&self) -> io::Result<()> {
        let Some(file) = self.disowned.lock().as_ref().map(|epochs| DISOWNED.encode(epochs)) else {
            return Ok(());
        };
        self.world().disk().replace(&file_name(self.council), file.into()).await
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&DISOWNED);
}
