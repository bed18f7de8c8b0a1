//! What the run's progress and its orders mean for each other.

use std::time::Duration;

use hivemesh_custody::{Best, SnapshotId, SnapshotList, SnapshotOrders, Stamps};
use hivemesh_run::{OrderSet, RunFile};

use super::ScoreGossip;
use super::sides::ancestry_of_score;
use super::spikes::{better_snapshot, without_spikes};
use crate::{Guest, Node};

/// A count takes a few seconds. None comes while most experts are away, and the curve's then stands in.
const COUNT_AWAITED: Duration = Duration::from_secs(60);
/// After the last host has gone back, programs get this long to load the restored shards. It is a guess.
const PROGRAMS_STEP: Duration = Duration::from_secs(10);
/// As long as a node's trainer waits, since a host may be stuck or lie.
const ROLLBACK_AWAITED: Duration = Duration::from_secs(120);

impl Node {
    /// Takes in the orders, and adds the best model to them. Returns whether this node knows how far the run has come.
    pub(crate) fn steer(&self, curve: Option<&ScoreGossip>, orders: &mut SnapshotOrders) -> bool {
        self.follow_rollback(orders.rollback_number());
        let snapshots = self.custody().full_snapshots();
        curve.inspect(|curve| self.orders(|set| add_best(orders, curve, &snapshots, self.run(), set)));
        // A node's own trainer stops at a pause, and one in Python doesn't.
        let is_for_python = self.run().model.dense_params.is_some();
        self.host().refuse_gradients(is_for_python && self.orders(OrderSet::paused));
        // A caller in Python that follows no experts has no count to give its hosts.
        let is_counted = self.counted_tokens().is_some();
        if !is_counted && is_for_python && self.host().status().rows_learned > 0 {
            self.client().watch_all();
        }
        let has_length = self.orders(|set| set.schedule(self.run().schedule)).tokens.is_some();
        let has_waited = curve.is_some_and(|curve| self.net().world().since(curve.started) >= COUNT_AWAITED);
        let (_, is_rolled_back) = self.client().rollback();
        (is_counted || !has_length || (has_waited && is_rolled_back))
            && curve.is_none_or(ScoreGossip::has_caught_up)
    }

    /// From now on the node has no count of tokens from before this rollback.
    pub(super) fn follow_rollback(&self, number: u64) {
        if number != self.client().rollback().0 {
            self.host().set_going_back(true);
            self.net().world().spawn(self.clone().hold_programs_back(number));
        }
        self.client().set_rollback(number);
        self.host().set_rollback(number);
    }

    /// A node's own trainer waits while parts go back, and one in Python doesn't.
    async fn hold_programs_back(self, number: u64) {
        let (world, client) = (self.net().world(), self.client());
        // Without trainers among the nodes, none would hear of the other hosts.
        if self.run().model.dense_params.is_some() || self.run().data.is_none() {
            client.watch_all();
        }
        let (began, mut was_behind) = (world.now(), world.now());
        while world.since(was_behind) < PROGRAMS_STEP && world.since(began) < ROLLBACK_AWAITED {
            world.sleep(Duration::from_secs(1)).await;
            match client.rollback() {
                (later, _) if later != number => return,
                (_, false) => was_behind = world.now(),
                _ => {}
            }
        }
        self.host().set_going_back(false);
    }
}

impl Guest {
    /// The newest complete snapshot from which the best model came: by scores that two members agree on, and by any.
    pub async fn best_snapshots(&self, list: &SnapshotList) -> [Option<SnapshotId>; 2] {
        let (Some(curve), mut orders) = (&self.curve, SnapshotOrders::default()) else { return [None; 2] };
        self.fetch_scores(curve).await;
        let complete = list.snapshots.iter().filter(|one| one.is_complete());
        let snapshots = Vec::from_iter(complete.map(|one| (one.id, one.stamps)));
        self.orders(|set| add_best(&mut orders, curve, &snapshots, &self.run, set));
        orders.bests().map(|best| last_before(best?, &snapshots))
    }
}

type Snapshots = [(SnapshotId, Option<Stamps>)];

fn last_before(best: Best, snapshots: &Snapshots) -> Option<SnapshotId> {
    snapshots.iter().filter(|&&(id, stamps)| best.came_from(id, stamps)).map(|&(id, _)| id).max()
}

fn add_best(
    orders: &mut SnapshotOrders,
    curve: &ScoreGossip,
    snapshots: &Snapshots,
    run: &RunFile,
    set: &OrderSet,
) {
    let schedule = set.schedule(run.schedule);
    let (bests, readings) = (curve.bests(schedule), curve.readings_for_best());
    let [agreed, lone] = std::array::from_fn(|kind| {
        let readings = &readings[kind];
        let dated = |(until_s, rollback)| Best {
            until_s,
            ancestry: without_spikes(ancestry_of_score(rollback, until_s, set), readings),
        };
        let best = dated(bests[kind]?);
        let has_ended = readings.last().is_some_and(|last| schedule.has_ended(last.point.tokens));
        let later = snapshots.iter().filter(|(id, _)| id.0 > best.until_s);
        let later = later.map(|&(id, stamps)| (id.0, stamps.map(|stamps| stamps.rollback)));
        let before_s = last_before(best, snapshots).map(|id| id.0);
        Some(better_snapshot(readings, has_ended, before_s, later).map_or(best, dated))
    });
    orders.best_until_s = agreed.map(|best| best.until_s);
    (orders.best_ancestry, orders.lone_best) = (agreed.map(|best| best.ancestry).unwrap_or_default(), lone);
}
