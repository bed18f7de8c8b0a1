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

/// In a swarm with more members, copies are counted for the parts that these hold. Of the others, one copy is enough.
const HOLDERS_ASKED_MAX: usize = 256;
const ASKED_AT_ONCE: usize = 64;
const CHECKED_AT_ONCE: usize = 3;

type Questions = BTreeMap<PeerId, BTreeSet<Item>>;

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
        // A leader's word for its own copy is no second one.
        let counts = |item: &Item, peer: PeerId| {
            let council = council_of(item.part, self.councils);
            Some(peer) != directory.leader(council) || directory.signs_alone(council, peer)
        };
        let (mut questions, mut unsampled) = (Questions::new(), BTreeMap::new());
        for (part, mut copies) in located.into_iter().filter_map(|(part, copies)| Some((part, copies?))) {
            let item = Item { id, part, label: copies.label };
            copies.holders.truncate(SNAPSHOT_COPIES);
            if questions.len() < holders_max || copies.holders.iter().all(|peer| questions.contains_key(peer))
            {
                copies.holders.iter().for_each(|&peer| _ = questions.entry(peer).or_default().insert(item));
            } else {
                copies.holders.retain(|&peer| counts(&item, peer));
                unsampled.insert(item, copies.holders);
            }
        }
        let sampled = BTreeSet::from_iter(questions.values().flatten().copied()).len();
        let mut held = self.confirmations(questions).await;
        held.retain(|item, peers| peers.iter().any(|&peer| counts(item, peer)));
        let lacking = sampled - held.len() + self.count_unconfirmed(unsampled).await;
        Ok(SnapshotInfo {
            missing: snapshot.missing.max((unlisted + lacking) as u32),
            copies: held.values().map(|peers| peers.len() as u32).fold(snapshot.copies, u32::min),
            ..snapshot
        })
    }

    /// Asks each item's holders one at a time, until one has it.
    async fn count_unconfirmed(&self, mut unasked: BTreeMap<Item, Vec<PeerId>>) -> usize {
        for _ in 0..SNAPSHOT_COPIES {
            let mut questions = Questions::new();
            for (&item, holders) in &mut unasked {
                holders.sort_by_key(|peer| questions.contains_key(peer));
                holders
                    .pop()
                    .into_iter()
                    .for_each(|peer| _ = questions.entry(peer).or_default().insert(item));
            }
            let held = self.confirmations(questions).await;
            unasked.retain(|item, _| !held.contains_key(item));
        }
        unasked.len()
    }

    /// Who has each item, of those who are asked about it.
    async fn confirmations(&self, questions: Questions) -> BTreeMap<Item, Vec<PeerId>> {
        let directory = &self.directory;
        let ask = async |(peer, items): (PeerId, BTreeSet<Item>)| {
            let question = AskHeld { items, ..AskHeld::default() };
            // The first call may only have started the search for its address.
            let first = directory.call(peer, &question, CALL_TIME).await;
            let held = if first.is_ok() { first } else { directory.call(peer, &question, CALL_TIME).await };
            let held = held.ok().filter(|_| directory.net.member_behind(peer) == peer);
            let held = BTreeSet::from_iter(held.into_iter().flat_map(|held| held.holdings.items));
            (peer, &question.items & &held)
        };
        let (calls, mut holders) =
            (Vec::from_iter(questions.into_iter().map(ask)), BTreeMap::<_, Vec<_>>::new());
        for (peer, items) in stream::iter(calls).buffer_unordered(ASKED_AT_ONCE).collect::<Vec<_>>().await {
            items.into_iter().for_each(|item| holders.entry(item).or_default().push(peer));
        }
        holders
    }
}
