//! Giving up copies of snapshots that other members have. The leader only suggests them (`snapshot_planner/thinning.rs`).

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use hivemesh_ids::PeerId;

use super::CopyHolder;
use crate::limits::{CALL_TIME, COPIES_MIN};
use crate::snapshots::{COPIES_BESIDE_SAVES_MIN, Item, SNAPSHOT_COPIES};
use crate::wire::AskToVouch;

impl CopyHolder {
    /// Drops the copies that enough staying members have just read, and keep with a manifest if this one does.
    pub(super) async fn drop_surplus(&self, council: u16, surplus: Vec<(Item, Vec<PeerId>)>) {
        let (directory, me) = (&self.context.directory, self.context.id());
        let needed = self.other_copies_needed(council);
        let mut questions = BTreeMap::<PeerId, BTreeSet<Item>>::new();
        for (item, others) in surplus.iter().filter(|(_, others)| others.len() >= needed) {
            for &other in others.iter().take(SNAPSHOT_COPIES).filter(|&&other| other != me) {
                questions.entry(other).or_default().insert(*item);
            }
        }
        // It vouches for none of them from before it asks, so two holders never each rely on the other.
        let _withheld = self.snapshots.withhold(questions.values().flatten().copied().collect());
        let unlisted = self.snapshots.unlisted();
        let ask = async |(other, items): (PeerId, BTreeSet<Item>)| {
            let question = AskToVouch { parts: items.iter().map(|item| item.part).collect() };
            let held = directory.call(other, &question, CALL_TIME).await.ok()?;
            let held = held.filter(|_| directory.net.member_behind(other) == other)?;
            let is_kept = |item: &Item| {
                held.items.contains(item) && (unlisted.contains(item) || !held.unlisted.contains(item))
            };
            Some(BTreeSet::from_iter(items.into_iter().filter(is_kept)))
        };
        let answers = join_all(questions.into_iter().map(ask)).await;
        let needed = needed.max(self.other_copies_needed(council));
        let is_spare =
            |item: &Item| answers.iter().flatten().filter(|held| held.contains(item)).count() >= needed;
        self.snapshots.remove_readable(is_spare).await;
    }

    /// It depends on this node's own disk, so no leader can thin a snapshot where there is room for it.
    fn other_copies_needed(&self, council: u16) -> usize {
        if self.context.store.do_snapshots_block_saves() {
            COPIES_BESIDE_SAVES_MIN
        } else if self.has_room_for_snapshot(council) {
            SNAPSHOT_COPIES
        } else {
            COPIES_MIN
        }
    }
}
