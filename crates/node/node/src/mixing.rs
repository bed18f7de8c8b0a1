//! Ordering another mix of sources, so that a rollback can undo it.

use std::time::Duration;

use hivemesh_corpus::{Mix, MixChange};
use hivemesh_custody::SnapshotId;
use hivemesh_run::{KnownSnapshots, Order, OrderSet, Organiser};

use crate::Guest;

/// If the councils don't list their snapshots in this time, the change is noted by its date.
const LIST_TIMEOUT: Duration = Duration::from_secs(15);

impl Guest {
    pub fn mix(&self) -> Mix {
        self.orders.read(OrderSet::mix)
    }

    /// Signs what must go out with a change, and returns its order. `first_added` is the place of the first source that
    /// comes with it.
    pub async fn mix_order(
        &self,
        organiser: &Organiser,
        change: MixChange,
        first_added: Option<usize>,
    ) -> Order {
        self.note_present_mix(organiser, first_added).await;
        let oldest = self.orders.read(OrderSet::oldest_mix_changes_as_one);
        self.orders.merge(oldest.into_iter().map(|(order, stamp)| organiser.order(order, stamp)).collect());
        Order::ChangeMix(change)
    }

    /// The notes go out with the next order.
    async fn note_present_mix(&self, organiser: &Organiser, first_added: Option<usize>) {
        let known = match self.net.world().within(LIST_TIMEOUT, self.archive.snapshots()).await {
            Some(Ok(list)) => KnownSnapshots {
                listed: list.snapshots.iter().map(|snapshot| snapshot.id).collect(),
                whole_since_s: list.since_s,
                stamps: Some(
                    list.snapshots.iter().filter_map(|snapshot| Some(snapshot.stamps?.mix)).collect(),
                ),
            },
            _ => KnownSnapshots {
                listed: Vec::new(),
                whole_since_s: self.archive.date_s().await.unwrap_or_else(|| self.unix_ms() / 1000),
                stamps: Some(Vec::new()),
            },
        };
        self.note_mix(organiser, &known, first_added);
    }

    /// Earlier releases added text with no note. This makes one for the sources from `first_added` on.
    pub fn note_addition(&self, organiser: &Organiser, added_s: u64, first_added: usize) {
        let known = KnownSnapshots { listed: Vec::new(), whole_since_s: added_s, stamps: None };
        self.note_mix(organiser, &known, Some(first_added));
    }

    fn note_mix(&self, organiser: &Organiser, known: &KnownSnapshots, first_added: Option<usize>) {
        let (history, stamp) = self.orders.read(|set| (set.mixes(), set.next_stamp(self.unix_ms())));
        let notes = history.notes_for_change(known, first_added).into_iter();
        self.orders.merge(notes.map(|note| organiser.order(Order::NoteMix(note), stamp)).collect());
    }

    /// `stamp` is that of the snapshot's mix, if it has one. `None` if the mix is the snapshot's already.
    pub(crate) async fn order_for_mix_under(
        &self,
        organiser: &Organiser,
        snapshot: SnapshotId,
        stamp: Option<u64>,
    ) -> Option<Order> {
        let history = self.orders.read(OrderSet::mixes);
        let mix = stamp.and_then(|stamp| history.under(stamp)).unwrap_or_else(|| history.of(snapshot));
        (mix != self.mix()).then_some(())?;
        self.note_present_mix(organiser, None).await;
        Some(Order::Mix(mix))
    }
}
