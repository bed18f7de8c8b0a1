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
use serde::{Deserialize, Serialize};

use super::{CouncilMembership, is_from_before_a_split};
use crate::directory::Histories;
use crate::state_machine::EPOCH_LEAP_MIN;

/// Each with its generation.
pub type Epochs = BTreeSet<(u32, u32)>;

#[derive(Default, Serialize, Deserialize)]
pub struct Disowned {
    epochs: Epochs,
    /// Those of the council that it went over to. The node may stop before it has written down that one's chain.
    joined: Histories,
}

const DISOWNED: Format<Disowned> = Format::new("disowned epochs", 1);

pub fn epoch_of(version: Version) -> (u32, u32) {
    (version.generation, version.epoch)
}

/// A second council begins with a leap, so a lower epoch is from before the two parted.
pub fn follows_a_leap(version: &Version) -> bool {
    version.epoch >= EPOCH_LEAP_MIN
}

fn file_name(council: u16) -> String {
    format!("mandate-{council}-disowned")
}

/// Writes nothing.
pub async fn peek_disowned(disk: &dyn Disk, council: u16) -> io::Result<Epochs> {
    let file = disk.read(&file_name(council)).await?;
    Ok(file.and_then(|file| DISOWNED.decode(&file).ok()).unwrap_or_default().epochs)
}

/// Who holds a disowned copy of each part and epoch. A member that slept through the merge still shows its own, and the other
/// holders of those saves know better. One member's word is not enough, or a liar could hide any save.
///
/// Until its next audit, a member that has given way may disown saves from before the two parted too. So its word doesn't
/// count against two members of the council that it has joined. A sleeper is not one of those, since it followed another chain.
pub struct Disowners<Member>(BTreeMap<(PartId, (u32, u32)), Words<Member>>);

/// Each with the [history](hivemesh_trust::Chain::history) that it joined, or followed, in that generation, if that is known.
struct Words<Member> {
    against: BTreeMap<Member, Option<u64>>,
    in_favour: BTreeMap<Member, Option<u64>>,
}

impl<Member> Default for Disowners<Member> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Member: Ord> Disowners<Member> {
    pub fn add(&mut self, member: Member, history: Option<u64>, part: PartId, version: Version) {
        self.words(part, version).against.insert(member, history);
    }

    /// The member holds or remembers this version, and doesn't disown it.
    pub fn add_in_favour(&mut self, member: Member, history: Option<u64>, part: PartId, version: Version) {
        self.words(part, version).in_favour.insert(member, history);
    }

    pub fn rule_out(&self, part: PartId, version: Version) -> bool {
        self.0.get(&(part, epoch_of(version))).is_some_and(|Words { against, in_favour }| {
            let counts = |history: &&Option<u64>| {
                history.is_none() || in_favour.values().filter(|other| other == history).nth(1).is_none()
            };
            against.values().filter(counts).nth(1).is_some()
        })
    }

    fn words(&mut self, part: PartId, version: Version) -> &mut Words<Member> {
        let none = || Words { against: BTreeMap::new(), in_favour: BTreeMap::new() };
        self.0.entry((part, epoch_of(version))).or_insert_with(none)
    }
}

impl CouncilMembership {
    pub fn is_disowned(&self, version: Version) -> bool {
        self.disowned.lock().as_ref().is_some_and(|one| one.epochs.contains(&epoch_of(version)))
    }

    pub fn joined(&self) -> Histories {
        self.disowned.lock().as_ref().map(|one| one.joined).unwrap_or_default()
    }

    /// They are written down with the fence. `shared` is the number of the last certificate that both councils had.
    pub fn disown(self: &Arc<Self>, versions: impl Iterator<Item = Version>, shared: u64) {
        self.note_former();
        let (joined, skips) = (self.histories(), self.skips());
        let versions = versions.filter(|&version| !is_from_before_a_split(&skips, shared, version));
        {
            let mut disowned = self.disowned.lock();
            let disowned = disowned.get_or_insert_default();
            disowned.epochs.extend(versions.filter(follows_a_leap).map(epoch_of));
            disowned.joined = joined;
        }
        self.write_fence();
    }

    /// Takes back the epochs of these saves of the first council, which are from before the two parted.
    pub fn reclaim(self: &Arc<Self>, saves: impl Iterator<Item = Version>) {
        let remove = |one: &mut Disowned| saves.filter(|&save| one.epochs.remove(&epoch_of(save))).count();
        if self.disowned.lock().as_mut().map(remove) > Some(0) {
            self.write_fence();
        }
    }

    pub(super) async fn load_disowned(&self) -> io::Result<()> {
        let disowned = self.world().disk().load(&file_name(self.council), &DISOWNED).await?;
        *self.disowned.lock() = disowned;
        Ok(())
    }

    pub(super) async fn write_disowned(&self) -> io::Result<()> {
        let Some(file) = self.disowned.lock().as_ref().map(|one| DISOWNED.encode(one)) else {
            return Ok(());
        };
        self.world().disk().replace(&file_name(self.council), file.into()).await
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&DISOWNED);
}
