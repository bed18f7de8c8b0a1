//! This node's membership of one council: what the leader last told it, how it finds a leader, what it has signed as a
//! witness, and its Raft replica if it has one. The owner and the holder only read from here.

mod bare_promise;
mod find_leader;
mod kept_order;
mod lone_voter;
mod replica_slot;
mod restart;
mod witness;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use hivemesh_ids::{PeerId, Version};
use hivemesh_world::World;
use parking_lot::Mutex;

pub use replica_slot::{ReplicaNews, peek_fence, peek_refused};
pub use witness::peek_record;

use crate::context::Context;
use crate::directory::holdout::Refusal;
use crate::limits::{COPIES_MIN, LEADER_MISSED, MEMBER_AWAITED, VOTERS_MIN};
use crate::wire::{Assignment, ConfirmedHistory, Notices};
use crate::{Gathering, Outage};
use replica_slot::ReplicaSlot;

/// One for each council, by its number, whether or not this node serves it.
pub type Memberships = Arc<[Arc<CouncilMembership>]>;

/// A leader's generation and term.
pub type LeaderRank = (u32, u64);

pub struct CouncilMembership {
    pub council: u16,
    context: Arc<Context>,
    leader: Mutex<LeaderView>,
    slot: Mutex<ReplicaSlot>,
    witness: witness::WitnessState,
    is_confirmed_alone: AtomicBool,
    has_read_files: AtomicBool,
    /// This life has been given `order recover`, so one that an earlier life has left on the disk is void.
    is_ordered: AtomicBool,
    /// It is held by the replica that may write the council's log.
    file_lock: Arc<tokio::sync::Mutex<()>>,
    fence_lock: tokio::sync::Mutex<()>,
    written_refusal: tokio::sync::Mutex<Option<Refusal>>,
}

/// What this node has heard from the council's leader, or of its absence.
#[derive(Default)]
struct LeaderView {
    /// The last assignment, without its tasks, which the owner has.
    assignment: Assignment,
    /// The leader that sent it, and its revision.
    assigned_by: LeaderRank,
    revision: u64,
    /// When that leader sent its first.
    first_assigned: Option<Instant>,
    polled: Option<Instant>,
    /// The last poll from a leader that was not stalled.
    worked: Option<Instant>,
    /// When this node last offered to restart the council.
    offered: Option<Instant>,
    /// Those who vetoed that offer, though no canvass had asked them.
    objectors: Vec<PeerId>,
    /// See [`ConfirmedHistory::forgetful_restart`]: by this node's own audit, and by any member's.
    own_forgetful_restart: Option<Version>,
    forgetful_restart: Option<Version>,
    /// As its last report said.
    is_leaving: bool,
    is_searching: bool,
    /// A leader should poll this node, and none has worked for a while.
    is_out: bool,
    is_explaining: bool,
    /// When a leader last said that its list of members is full.
    turned_away: Option<Instant>,
    /// Why nothing is confirmed, as far as this node has heard, and by its own last canvass.
    outage: Option<Outage>,
    own_outage: Option<Outage>,
    announces_outage: bool,
}

impl CouncilMembership {
    pub fn new(context: Arc<Context>, council: u16) -> Arc<Self> {
        Arc::new(Self {
            council,
            context,
            leader: Mutex::default(),
            slot: Mutex::default(),
            witness: Default::default(),
            is_confirmed_alone: AtomicBool::default(),
            has_read_files: AtomicBool::default(),
            is_ordered: AtomicBool::default(),
            file_lock: Arc::default(),
            fence_lock: Default::default(),
            written_refusal: Default::default(),
        })
    }

    pub fn note_poll(&self, is_stalled: bool) {
        if !is_stalled {
            self.context.directory.note_working(self.council, self.promised().generation);
        }
        let leader = &mut *self.leader.lock();
        leader.polled = Some(self.world().now());
        leader.worked = if is_stalled { leader.worked } else { leader.polled };
    }

    /// Returns a forgetful restart of which the leader has yet to be told.
    pub fn hear_history(self: &Arc<Self>, history: ConfirmedHistory) -> Option<Version> {
        let ConfirmedHistory { mark, forgetful_restart, refuses, has_saved } = history;
        self.keep_confirmed(mark);
        let (directory, council) = (self.context.directory.clone(), self.council);
        if has_saved {
            directory.note_saved(council);
        }
        if refuses > directory.refused(council) {
            self.world().spawn(async move { directory.join_refusal(council).await });
        }
        let leader = &mut *self.leader.lock();
        leader.forgetful_restart = leader.forgetful_restart.max(forgetful_restart);
        leader.own_forgetful_restart.filter(|&own| Some(own) > forgetful_restart)
    }

    pub fn note_leaving(&self, is_leaving: bool) {
        self.leader.lock().is_leaving = is_leaving;
    }

    pub fn forgetful_restart(&self) -> Option<Version> {
        self.leader.lock().forgetful_restart
    }

    /// Notes what this node's audit has found.
    pub fn note_forgetful_restart(&self, own: Option<Version>) {
        let leader = &mut *self.leader.lock();
        leader.own_forgetful_restart = leader.own_forgetful_restart.max(own);
    }

    /// How long ago a leader that was not stalled last polled this node, or this node started.
    pub fn idle_for(&self) -> Duration {
        self.world().since(self.leader.lock().worked.unwrap_or(self.context.started))
    }

    /// Whether such a leader has polled this node just now.
    pub fn is_working(&self) -> bool {
        self.is_led() && self.idle_for() < LEADER_MISSED
    }

    pub fn leads(&self) -> bool {
        self.replica().is_some_and(|replica| replica.leads())
    }

    pub fn is_witness(&self) -> bool {
        self.leader.lock().assignment.is_witness
    }

    pub fn last_poll(&self) -> Option<Instant> {
        self.leader.lock().polled
    }

    /// How long ago a leader last polled this node, or this node started.
    pub fn silence(&self) -> Duration {
        self.world().since(self.last_poll().unwrap_or(self.context.started))
    }

    /// Whether a leader has polled this node just now.
    pub fn is_led(&self) -> bool {
        self.last_poll().is_some() && self.silence() < LEADER_MISSED
    }

    /// The revision of the last assignment, if it came from this leader. Only equality of ranks counts, since the leader
    /// that this node follows may have a lower term than a false one that it has outranked.
    pub fn revision_from(&self, rank: LeaderRank) -> Option<u64> {
        let leader = self.leader.lock();
        (leader.assigned_by == rank).then_some(leader.revision)
    }

    pub fn set_assignment(&self, rank: LeaderRank, revision: u64, assignment: Assignment) {
        let leader = &mut *self.leader.lock();
        if rank != leader.assigned_by {
            leader.first_assigned = Some(self.world().now());
        }
        (leader.assignment, leader.assigned_by, leader.revision) = (assignment, rank, revision);
    }

    /// Whether a leader has polled this node, and has not let it go.
    pub fn is_active(&self) -> bool {
        let leader = self.leader.lock();
        leader.polled.is_some() && !leader.assignment.released
    }

    /// Whether a leader has said that nothing depends on this node any more.
    pub fn is_released(&self) -> bool {
        self.last_poll().is_some() && !self.is_active()
    }

    pub fn is_sole_voter(&self) -> bool {
        self.leader.lock().assignment.voters == [self.context.id()]
    }

    /// Such a voter stays on the list when it leaves, and the council can't go on without its log.
    pub fn is_among_last_voters(&self) -> bool {
        let replica = self.replica().filter(|_| self.has_replica());
        let voters = replica.map(|replica| replica.status().voters).unwrap_or_default();
        voters.len() <= VOTERS_MIN && voters.contains(&self.context.id())
    }

    /// The members on which this node should keep copies of its parts, best first.
    pub fn partners(&self) -> Vec<PeerId> {
        self.leader.lock().assignment.partners.clone()
    }

    /// Whether too few [`Self::partners`] may only mean that a new leader has yet to hear from its members, or that the
    /// last one had lost its voters. Newcomers would help in neither case.
    pub fn awaits_partners(&self) -> bool {
        let leader = self.leader.lock();
        let is_new = leader.first_assigned.is_some_and(|when| self.world().since(when) < MEMBER_AWAITED);
        leader.assignment.lacks_voters || (is_new && leader.assignment.voters.len() >= COPIES_MIN)
    }

    pub fn shares(&self) -> Option<crate::wire::Shares> {
        self.leader.lock().assignment.shares
    }

    pub fn notices(&self) -> Notices {
        let assignment = &self.leader.lock().assignment;
        if assignment.released { Notices::default() } else { assignment.notices.clone() }
    }

    pub fn outage(&self) -> Option<Outage> {
        self.leader.lock().outage.clone()
    }

    /// `None` once the council has started, and if this node doesn't serve it.
    pub fn gathering(&self) -> Option<Gathering> {
        let assignment = &self.leader.lock().assignment;
        assignment.notices.gathering.filter(|_| !assignment.released)
    }

    fn world(&self) -> &World {
        self.context.world()
    }
}
