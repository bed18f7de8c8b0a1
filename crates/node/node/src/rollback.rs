//! The organiser's two orders about snapshots, from checking that they can be obeyed to seeing that they were.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use hivemesh_custody::{
    ArchiveError, Custody, DATE_SLACK_S, SNAPSHOTS_MAX, SnapshotId, SnapshotInfo, SnapshotList, SnapshotName,
};
use hivemesh_ids::PartId;
use hivemesh_run::{Order, OrderSet, Organiser, SignedOrder};
use hivemesh_world::history::Event;
use hivemesh_world::{Disk, World};

use crate::node::LAST_SAVES_S;
use crate::order_gossip::{OrderGossip, stored_orders};
use crate::{Guest, OrderError};

/// At full size, a part takes up to half a minute to fetch and as long again to save.
const PATIENCE: Duration = Duration::from_secs(180);
const CHECKED_EVERY: Duration = Duration::from_secs(1);
const RECALLED_EVERY: Duration = Duration::from_secs(5);
/// As many as a save has before it is called one.
const COPIES_AWAITED: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum SnapshotError {
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    Order(#[from] OrderError),
    #[error(
        "the swarm already keeps {SNAPSHOTS_MAX} ordered snapshots, or four more under a new key, and none can be dropped before its time"
    )]
    TooMany,
    #[error(
        "snapshot {0} is not yet whole on three peers; the swarm goes on with it, so look at `hivemesh snapshots` later"
    )]
    Unfinished(SnapshotId),
    #[error(
        "a council was founded anew before snapshot {0} was complete, and adds nothing more to it; order another"
    )]
    Interrupted(SnapshotId),
    #[error(
        "{missing} parts of snapshot {id} are out of reach; wait for their holders, or add --partial to leave those parts as they are"
    )]
    Incomplete { id: SnapshotId, missing: u32 },
    #[error("{0} parts have not gone back yet; the order stands and they will, so don't give it again")]
    StillRollingBack(u32),
    #[error("a later rollback has overtaken this one, and the swarm goes on from that one's snapshot")]
    Overtaken,
    #[error(
        "a council began a new generation during the rollback, and may have passed the order over; give it again"
    )]
    OtherGeneration,
    #[error("a rollback came before snapshot {0} was complete, and no more parts are added to it")]
    CutShort(SnapshotId),
}

/// How far the last rollback has come. Saves belong together if no part was behind before they were fetched, and the
/// `last` is the same afterwards.
#[derive(Clone, Debug, PartialEq)]
pub struct RollbackState {
    /// Its number, by the orders or by any council. Zero if there has been none.
    pub last: u64,
    /// The parts that still have the weights which it throws away.
    pub behind: Vec<PartId>,
    /// Set if a council didn't say.
    pub unheard: Option<ArchiveError>,
}

impl RollbackState {
    /// The number of the last rollback among a stopped node's orders, or zero.
    pub async fn last_on(disk: &dyn Disk) -> u64 {
        let orders = stored_orders(disk).await;
        orders.iter().filter(|signed| signed.order().is_rollback()).map(SignedOrder::stamp).max().unwrap_or(0)
    }
}

/// A council keeps the order of its last rollback, since owners can't go on without it. If this node's replica has one that
/// the node lacks, gossip takes it from there.
pub(crate) async fn recall_orders(world: World, custody: Custody, orders: Arc<OrderGossip>) {
    loop {
        world.sleep(RECALLED_EVERY).await;
        for kept in custody.unheard_rollbacks() {
            orders.merge(postcard::from_bytes::<Option<SignedOrder>>(&kept).into_iter().flatten().collect());
        }
    }
}

/// How many of the run's `parts` have yet to be saved since this rollback.
pub(crate) fn parts_behind(list: &SnapshotList, rollback: u64, parts: u32) -> u32 {
    list.rolled_back.range(rollback..).fold(parts, |left, (_, &back)| left.saturating_sub(back))
}

impl Guest {
    pub async fn rollback_state(&self) -> RollbackState {
        let councils = join_all((0..self.run.councils()).map(|council| self.archive.rollbacks(council)));
        let (councils, _) = join(councils, self.orders.exchange(1)).await;
        let parts = || councils.iter().flatten().flatten();
        let last = parts().map(|(_, &number)| number).fold(self.last_rollback(), u64::max);
        RollbackState {
            last,
            behind: parts().filter(|&(_, &number)| number < last).map(|(&part, _)| part).collect(),
            unheard: councils.iter().find_map(|council| council.as_ref().err().copied()),
        }
    }

    /// Orders a snapshot, and waits until it is whole and safe. If a council is founded anew meanwhile, another is ordered.
    pub async fn take_snapshot(&self, organiser: &Organiser) -> Result<SnapshotInfo, SnapshotError> {
        match self.order_snapshot(organiser).await {
            Err(SnapshotError::Interrupted(_)) => self.order_snapshot(organiser).await,
            result => result,
        }
    }

    async fn order_snapshot(&self, organiser: &Organiser) -> Result<SnapshotInfo, SnapshotError> {
        let (list, retention) = (self.archive.snapshots().await?, &self.run.snapshots);
        let progress = if list.snapshots.len() >= SNAPSHOTS_MAX { self.progress().await } else { None };
        let end = progress.and_then(|progress| progress.last_point());
        let last = end.map(|point| retention.ordered_id(point.unix_s + LAST_SAVES_S));
        // The run's last takes no place. Nor does one that is kept past its time, or was taken while most calendars were ahead.
        let counts = |id: SnapshotId| {
            retention.is_ordered(id)
                && list.now_s < retention.expiry_s(id)
                && id.0 <= list.now_s.saturating_add(DATE_SLACK_S)
        };
        let ordered: Vec<_> = list.snapshots.iter().filter(|one| counts(one.id)).collect();
        let places = hivemesh_custody::SnapshotOrders::places(self.orders(|set| set.key().0 > 0));
        if ordered.iter().filter(|one| Some(one.id) != last).count() >= places {
            return Err(SnapshotError::TooMany);
        }
        let after_s = ordered.last().map_or(0, |last| last.id.0.saturating_add(1));
        let id = retention.ordered_id(list.now_s.max(after_s));
        self.give_to_councils(organiser, Order::Snapshot(id)).await?;
        let is_safe = |snapshot: &SnapshotInfo| snapshot.is_complete() && snapshot.copies >= COPIES_AWAITED;
        let deadline = self.net.world().now() + PATIENCE;
        loop {
            let is_interrupted = |list: &SnapshotList| {
                id.0 < list.since_s && !list.get(id).is_some_and(|one| one.is_complete())
            };
            // One that has just closed looks incomplete too. And a rollback that no part has obeyed cuts nothing short.
            let is_cut_short = |list: &SnapshotList| {
                let closed = list.get(id).filter(|one| one.name.is_some() && !one.is_complete());
                let side = closed.and_then(|one| one.stamps).map(|stamps| stamps.rollback);
                side.is_some_and(|side| list.rolled_back.keys().any(|&later| later > side))
            };
            let is_over = |list: &SnapshotList| {
                list.get(id).is_some_and(|one| is_safe(&one)) || is_cut_short(list) || is_interrupted(list)
            };
            let list = self.watch(is_over).await?;
            if is_cut_short(&list) {
                return Err(SnapshotError::CutShort(id));
            }
            if is_interrupted(&list) {
                return Err(SnapshotError::Interrupted(id));
            }
            let listed = list.get(id).filter(is_safe).ok_or(SnapshotError::Unfinished(id))?;
            // So far that is the leaders' word.
            match self.archive.check_copies(listed).await {
                Ok(checked) if is_safe(&checked) => return Ok(checked),
                _ if self.net.world().now() >= deadline => return Err(SnapshotError::Unfinished(id)),
                _ => {}
            }
        }
    }

    /// Orders a rollback, and waits until every part has been saved under its new version.
    /// Returns the snapshot as it stood when the order was given.
    pub async fn roll_back(
        &self,
        organiser: &Organiser,
        name: impl Into<SnapshotName>,
        partial: bool,
    ) -> Result<SnapshotInfo, SnapshotError> {
        let name = name.into();
        let list = self.archive.snapshots().await?;
        let ((_, snapshot), generations) = (list.resolve(name)?, list.generations);
        let SnapshotInfo { id, manifests, rate_scale, .. } = snapshot;
        if !(snapshot.is_complete() || partial) {
            return Err(SnapshotError::Incomplete { id, missing: snapshot.missing });
        }
        // This order must outrank every earlier one, and the member who let this guest in may have missed some.
        self.repeat_orders().await;
        // The mix goes first, so that the restored weights never train on what ruined them.
        if let Some(order) =
            self.order_for_mix_under(organiser, id, snapshot.stamps.map(|stamps| stamps.mix)).await
        {
            self.give_to_councils(organiser, order).await?;
        }
        // The note goes out with the order, whose stamp is the higher.
        let after = self.orders.read(|set| set.next_stamp(self.unix_ms()));
        let side = snapshot.stamps.map(|stamps| stamps.rollback);
        self.orders.merge(vec![organiser.order(Order::NoteOrigin { after, snapshot: id, side }, after)]);
        self.net.world().record(Event::Order { kind: "rollback", part: None });
        let order = Order::RollbackFor { snapshot: id, manifests, rate_scale, partial, generations };
        self.give_to_councils(organiser, order).await?;
        let standing = self.orders.read(OrderSet::snapshot_orders).rollback;
        let own =
            standing.filter(|rollback| (rollback.snapshot, rollback.manifests) == (id, Some(manifests)));
        let number = own.ok_or(SnapshotError::Overtaken)?.number;
        let left = |list: &SnapshotList| parts_behind(list, number, self.run.model.parts());
        let is_overtaken = |list: &SnapshotList| {
            self.last_rollback() > number || list.rolled_back.keys().any(|&other| other > number)
        };
        let list = self
            .watch(|list| left(list) == 0 || is_overtaken(list) || list.generations != generations)
            .await?;
        match left(&list) {
            _ if is_overtaken(&list) => Err(SnapshotError::Overtaken),
            _ if list.generations != generations => Err(SnapshotError::OtherGeneration),
            0 => Ok(snapshot),
            parts => Err(SnapshotError::StillRollingBack(parts)),
        }
    }

    /// The number of the last rollback that this guest has heard of, or zero.
    pub fn last_rollback(&self) -> u64 {
        self.orders.read(OrderSet::snapshot_orders).rollback_number()
    }

    /// The councils' list will show whether the order was taken, so it needs no other confirmation.
    async fn give_to_councils(&self, organiser: &Organiser, order: Order) -> Result<(), OrderError> {
        match self.hand_out(organiser, order).await {
            Ok(_) | Err(OrderError::Unconfirmed | OrderError::Unwritten) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Repeats the orders until the councils' list is as wanted or patience runs out. Returns the last list.
    async fn watch(&self, is_done: impl Fn(&SnapshotList) -> bool) -> Result<SnapshotList, ArchiveError> {
        let world = self.net.world();
        let deadline = world.now() + PATIENCE;
        loop {
            world.sleep(CHECKED_EVERY).await;
            let list = self.archive.snapshots().await;
            if list.as_ref().is_ok_and(&is_done) || world.now() >= deadline {
                return list;
            }
            self.orders.exchange(1).await;
        }
    }
}

#[test]
fn a_rollback_has_parts_behind_until_the_last_has_gone_back() {
    let behind = |rolled_back: [(u64, u32); 2]| {
        let list = SnapshotList {
            now_s: 0,
            since_s: 0,
            snapshots: Vec::new(),
            rolled_back: rolled_back.into(),
            generations: [0; _],
        };
        parts_behind(&list, 7, 10)
    };
    // A part that has gone back and is yet to be saved is under no number.
    let lists = [[(0, 9), (7, 1)], [(6, 1), (7, 9)], [(0, 0), (7, 9)], [(0, 0), (7, 10)]];
    assert_eq!(lists.map(behind), [9, 1, 1, 0]);
}
