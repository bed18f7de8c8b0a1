//! A node's custody as a whole. It has three roles, each with state of its own: a [membership](crate::membership) of
//! each council, the [owner](crate::owner) of its parts and the [holder](crate::holder) of copies.
//!
//! Only two things drive them: the calls in [`serve`], of which a leader's [poll](polls) matters most, and
//! [`Member::tick`].

mod leave;
mod link_test;
mod other_copies;
mod polls;
mod report;
mod room;
mod save_checks;
mod serve;
mod starvation;
mod vouching;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use hivemesh_ids::PeerId;
use hivemesh_world::World;
use parking_lot::Mutex;

pub use leave::LeftBehind;

use self::starvation::Starvation;
use crate::Gathering;
use crate::context::Context;
use crate::holder::CopyHolder;
use crate::limits::MEMBER_TICK;
use crate::membership::{CouncilMembership, Memberships};
use crate::owner::PartOwner;
use crate::replica::{COPIES_COUNTED_EVERY, LEADER_WATCHED_EVERY, Replica};
use crate::snapshot_store::SnapshotStore;
use crate::wire::LinkTest;

/// Half of the shortest time between two saves, so that a snapshot asks for a save before its holders drop it.
const SNAPSHOTS_PLANNED_EVERY: Duration = Duration::from_secs(1);

pub struct Member {
    pub context: Arc<Context>,
    pub memberships: Memberships,
    pub owner: Arc<PartOwner>,
    pub holder: Arc<CopyHolder>,
    pub preferences: Mutex<Preferences>,
    /// The named suspects, surest first. A leader relies on them for nothing.
    pub suspects: Mutex<Vec<PeerId>>,
    starvation: Mutex<Starvation>,
    vouching: Mutex<vouching::Vouching>,
    link_test: Arc<Mutex<LinkTest>>,
    /// What the DHT last said of the councils that this node doesn't serve.
    gathering_elsewhere: Mutex<Option<Gathering>>,
}

/// What this node is willing to do, as it tells its leaders.
pub struct Preferences {
    pub is_leaving: bool,
    pub parts_max: Option<u32>,
    pub room_bytes: Option<u64>,
    pub monthly_bytes: Option<u64>,
    /// The organiser has ordered the run to start.
    pub is_start_ordered: bool,
    /// How many councils to serve, once one of them has said.
    councils: Option<u16>,
}

impl Member {
    pub fn new(context: Arc<Context>, snapshots: SnapshotStore) -> Arc<Self> {
        let memberships: Memberships = (0..context.layout.councils())
            .map(|council| CouncilMembership::new(context.clone(), council))
            .collect();
        Arc::new(Self {
            owner: PartOwner::new(context.clone(), memberships.clone()),
            holder: CopyHolder::new(context.clone(), memberships.clone(), snapshots),
            preferences: Mutex::new(Preferences {
                monthly_bytes: None,
                is_leaving: false,
                parts_max: context.config.parts_max,
                room_bytes: context.config.room_bytes,
                is_start_ordered: false,
                councils: None,
            }),
            suspects: Mutex::default(),
            starvation: Mutex::default(),
            vouching: Mutex::default(),
            link_test: Arc::default(),
            gathering_elsewhere: Mutex::default(),
            memberships,
            context,
        })
    }

    /// Starts answering calls, and starts the tasks that last as long as the node.
    pub fn run(self: &Arc<Self>) {
        self.serve();
        self.serve_save_checks();
        let world = self.world();
        world.spawn(self.context.store.clone().keep_scrubbing());
        world.spawn(self.context.store.clone().keep_compacting());
        world.spawn(self.clone().keep_ticking());
        world.spawn(self.clone().watch_gathering());
        world.spawn(self.clone().keep_watching_leaders());
        self.memberships.iter().for_each(|one| world.spawn(one.clone().keep_restarting()));
        self.memberships.iter().for_each(|one| world.spawn(one.clone().finish_order()));
        world.spawn(self.owner.clone().keep_challenging());
        world.spawn(self.clone().keep_planning_snapshots());
        self.memberships.iter().for_each(|one| world.spawn(self.clone().keep_counting_copies(one.clone())));
        world.spawn(self.holder.clone().keep_expiring_snapshots());
        world.spawn(self.holder.clone().keep_scrubbing_snapshots());
        world.spawn(self.holder.clone().keep_retrying_reads());
        #[cfg(any(test, feature = "hostile"))]
        world.spawn(crate::replica::attack::await_coup(self.clone()));
    }

    async fn keep_ticking(self: Arc<Self>) {
        loop {
            let lag = self.world().lag().max(self.context.directory.net.read_backlog());
            self.starvation.lock().note_lag(self.world().now(), lag, self.world().age_of_calls_job());
            self.memberships.iter().for_each(|membership| self.tick(membership));
            self.world().sleep(MEMBER_TICK).await;
        }
    }

    /// None of these waits. Each starts a task if it has something to do.
    fn tick(&self, membership: &Arc<CouncilMembership>) {
        let council = membership.council;
        let Preferences { is_leaving, is_start_ordered, .. } = *self.preferences.lock();
        membership.update_replica();
        membership.replica().inspect(|replica| replica.distrust(&self.suspects.lock().clone()));
        self.owner.tick(council, is_leaving);
        self.holder.tick(council);
        membership.watch_leader(
            self.leaderless_for(membership),
            || self.owner.awaits_lease(council),
            || self.holder.holds_anything(council),
        );
        if is_start_ordered {
            membership.replica().inspect(|replica| replica.order_start());
        }
    }

    /// Only a replica that leads plans anything.
    async fn keep_planning_snapshots(self: Arc<Self>) {
        let (directory, mut looked_for) = (&self.context.directory, BTreeMap::new());
        loop {
            self.world().sleep(SNAPSHOTS_PLANNED_EVERY).await;
            let (orders, signed) = (*self.context.orders.lock(), self.context.signed_rollback.lock().clone());
            for replica in self.memberships.iter().filter_map(|membership| membership.replica()) {
                replica.watch_saves();
                // A new order may have come from a generation that has been founded in this one's place.
                let (council, number) = (replica.council, orders.rollback_number());
                if replica.kept_order().map_or(0, |kept| kept.number) < number
                    && let Some(members) = replica.live_members()
                    && looked_for.insert(council, number) != Some(number)
                {
                    directory.look_for_successor(council, &members).await;
                }
                replica.note_holding_out(directory.refused(council).is_some());
                replica.tend_snapshots(&self.context.config, orders, &signed);
            }
        }
    }

    /// Only a voter that follows looks at anything.
    async fn keep_watching_leaders(self: Arc<Self>) {
        loop {
            self.world().sleep(LEADER_WATCHED_EVERY).await;
            // A leader without its witnesses can neglect nothing.
            let working =
                self.memberships.iter().filter(|membership| membership.is_working() || !membership.is_led());
            let watch = async |replica: Arc<Replica>| {
                let free_bytes = self.free_bytes(replica.council);
                let (context, has_room) = (&self.context, self.has_room_for_snapshot(replica.council));
                let rules = (&context.config.retention, *context.orders.lock());
                let snapshots = async { if has_room { replica.watch_snapshots(rules).await } else { None } };
                join(replica.watch_leader(free_bytes), snapshots).await
            };
            join_all(working.filter_map(|membership| membership.replica()).map(watch)).await;
        }
    }

    /// Only a voter that follows, and has room, counts or copies anything.
    async fn keep_counting_copies(self: Arc<Self>, membership: Arc<CouncilMembership>) {
        let mut short = BTreeMap::new();
        loop {
            self.world().sleep(COPIES_COUNTED_EVERY).await;
            let Some(replica) =
                membership.replica().filter(|_| self.has_room_for_snapshot(membership.council))
            else {
                short.clear();
                continue;
            };
            let own = self.holder.snapshots.items().into_iter().collect();
            let unrepaired = replica.find_unrepaired(&mut short, &own, &self.context.config.retention).await;
            for (item, holders) in unrepaired.unwrap_or_default() {
                if self.has_room_for_snapshot(membership.council) {
                    self.holder.keep_entered(item, holders).await;
                }
            }
        }
    }

    fn has_room_for_snapshot(&self, council: u16) -> bool {
        !self.preferences.lock().is_leaving && self.holder.has_room_for_snapshot(council)
    }

    /// Whether the council would miss this node. Until a leader has polled it, only its disk can say.
    pub fn is_needed(&self, membership: &CouncilMembership) -> bool {
        match membership.last_poll() {
            Some(_) => membership.is_active(),
            None => membership.has_replica() || self.holder.holds_anything(membership.council),
        }
    }

    /// How long ago a leader last polled this node, if one should be doing so.
    ///
    /// A node stays in touch with every council of which it has a copy, even one that it served only while the swarm
    /// was small. That copy may come to be the last, and a leader can ask only the members that it knows.
    pub fn leaderless_for(&self, membership: &CouncilMembership) -> Option<Duration> {
        let expects_polls = self.wants_to_serve(membership.council) == Some(true)
            || membership.is_active()
            || self.awaits_word_as_witness(membership)
            || membership.has_replica()
            || self.holder.holds_anything(membership.council);
        expects_polls.then(|| membership.silence())
    }

    pub fn world(&self) -> &World {
        self.context.world()
    }

    /// `None` if a caller has named a council that the run doesn't have.
    pub fn membership(&self, council: u16) -> Option<&Arc<CouncilMembership>> {
        self.memberships.get(usize::from(council))
    }

    fn councils_led(&self) -> usize {
        self.memberships.iter().filter(|membership| membership.leads()).count()
    }

    /// `None` if that depends on the size of the swarm, which this node doesn't know yet.
    ///
    /// A leader stays in its council when the swarm grows. A new one would first have to find the crowd, and every trainer waits for that.
    fn wants_to_serve(&self, council: u16) -> Option<bool> {
        let is_its_leader =
            self.membership(council).is_some_and(|one| one.leads()) && self.councils_led() == 1;
        let (preferences, place) =
            (self.preferences.lock(), self.context.layout.preference(self.context.id(), council));
        match preferences.councils {
            _ if preferences.is_leaving => Some(false),
            Some(councils) => Some(place < councils || is_its_leader),
            None => (place == 0).then_some(true),
        }
    }
}
