//! Asking a snapshot's holders whether they have it. Where the copies lie is not in a council's log, so no replica can
//! confirm what a leader says of that.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use hivemesh_ids::PeerId;
use rand::seq::SliceRandom;

use super::snapshots::{SnapshotInfo, SnapshotList};
use super::{Archive, ArchiveError};
use crate::council_of;
use crate::limits::CALL_TIME;
use crate::snapshots::{Item, SNAPSHOT_COPIES};
use crate::wire::AskHeld;

/// In a swarm with more members, the parts that these hold are a sample.
const HOLDERS_ASKED_MAX: usize = 256;
const ASKED_AT_ONCE: usize = 64;
const CHECKED_AT_ONCE: usize = 3;

impl Archive {
    /// The list, as the organiser should see it before relying on it. Each snapshot that is called complete is checked
    /// with its holders.
    pub async fn checked_snapshots(&self) -> Result<SnapshotList, ArchiveError> {
        let mut list = self.snapshots().await?;
        let check = async |listed: SnapshotInfo| match listed.is_complete() {
            true => self.check_copies(listed).await,
            false => Ok(listed),
        };
        let checks: Vec<_> = list.snapshots.iter().copied().map(check).collect();
        list.snapshots = stream::iter(checks).buffered(CHECKED_AT_ONCE).try_collect().await?;
        Ok(list)
    }

    /// The same snapshot, with no more copies than its holders confirm.
    pub async fn check_copies(&self, snapshot: SnapshotInfo) -> Result<SnapshotInfo, ArchiveError> {
        self.check_sample(snapshot, HOLDERS_ASKED_MAX).await
    }

    pub(crate) async fn check_sample(
        &self,
        snapshot: SnapshotInfo,
        holders_max: usize,
    ) -> Result<SnapshotInfo, ArchiveError> {
        let (id, directory) = (snapshot.id, &self.directory);
        let mut located = self.locate(id, snapshot.manifests).await?;
        let unlisted =
            (self.parts as usize).saturating_sub(BTreeSet::from_iter(located.iter().map(|one| one.0)).len());
        located.shuffle(&mut directory.world().rng());
        let (mut questions, mut holders) = (BTreeMap::<PeerId, BTreeSet<Item>>::new(), BTreeMap::new());
        for (part, copies) in located.into_iter().filter_map(|(part, copies)| Some((part, copies?))) {
            let (item, listed) =
                (Item { id, part, label: copies.label }, copies.holders.iter().take(SNAPSHOT_COPIES));
            if questions.len() < holders_max || listed.clone().all(|peer| questions.contains_key(peer)) {
                listed.for_each(|&peer| _ = questions.entry(peer).or_default().insert(item));
                holders.insert(item, BTreeSet::new());
            }
        }
        let ask = async |(peer, items): (PeerId, BTreeSet<Item>)| {
            let question = AskHeld { items, ..AskHeld::default() };
            // The first call may only have started the search for its address.
            let first = directory.call(peer, &question, CALL_TIME).await;
            let held = if first.is_ok() { first } else { directory.call(peer, &question, CALL_TIME).await };
            let held = held.ok().filter(|_| directory.net.member_behind(peer) == peer);
            (peer, held.map(|held| held.holdings.items).unwrap_or_default())
        };
        let calls: Vec<_> = questions.into_iter().map(ask).collect();
        for (peer, items) in stream::iter(calls).buffer_unordered(ASKED_AT_ONCE).collect::<Vec<_>>().await {
            items.iter().for_each(|item| _ = holders.get_mut(item).map(|peers| peers.insert(peer)));
        }
        // A leader's word for its own copy is no second one.
        let is_held = |(item, peers): &(&Item, &BTreeSet<PeerId>)| {
            let council = council_of(item.part, self.councils);
            peers
                .iter()
                .any(|&peer| Some(peer) != directory.leader(council) || directory.signs_alone(council, peer))
        };
        let held: Vec<_> = holders.iter().filter(is_held).map(|(_, peers)| peers.len() as u32).collect();
        Ok(SnapshotInfo {
            missing: snapshot.missing.max((unlisted + holders.len() - held.len()) as u32),
            copies: held.into_iter().fold(snapshot.copies, u32::min),
            ..snapshot
        })
    }
}
