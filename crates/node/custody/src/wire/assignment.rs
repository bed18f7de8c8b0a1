//! What a leader and a member tell each other in a poll.

use std::time::Duration;

use hivemesh_ids::{PartId, PeerId};
use hivemesh_net::Connectivity;
use serde::{Deserialize, Serialize};

use super::{Capacity, Shares};
use crate::checkpoint::{Copies, Digest};
use crate::consensus::ReplicaId;
use crate::{AbandonedCopy, Gathering, WaitingPart};

/// The desired state of one member: all that the council wants of it. Each assignment replaces the last, so a lost
/// one does no harm.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The life of the member to which the tasks belong.
    pub life: u64,
    pub tasks: Vec<PartTask>,
    /// The members that should hold its copies, best first.
    pub partners: Vec<PeerId>,
    /// Whom to ask when the leader goes quiet.
    pub voters: Vec<PeerId>,
    /// The leader misses most of them, and is about to step down.
    pub lacks_voters: bool,
    pub replica: Option<ReplicaId>,
    /// The highest replica id that the council has used. The member has lost any replica up to this one, other than
    /// `replica`.
    pub last_replica_id: ReplicaId,
    pub is_witness: bool,
    /// How many councils each node should serve, at the swarm's present size.
    pub councils_each: Option<u16>,
    /// The member wants to go, and the council has taken over all that its other members can. Whether that is all, the
    /// member finds out for itself.
    pub released: bool,
    pub notices: Notices,
    pub shares: Option<Shares>,
    /// Only to a replica: the members that have been silent, and for how long at least. If it comes to lead, it goes on
    /// counting from there.
    pub silences: Vec<(PeerId, Duration)>,
}

/// What every member's `status` shows of its council's parts. The lists may be cut short.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notices {
    pub waiting_count: u32,
    pub waiting: Vec<WaitingPart>,
    pub lost_count: u32,
    pub lost: Vec<PartId>,
    pub abandoned: Vec<AbandonedCopy>,
    pub gathering: Option<Gathering>,
    /// How many parts no member has room for.
    pub unplaced: u32,
    /// How many saves have long had under three copies, of parts that nobody runs.
    pub short: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartTask {
    pub part: PartId,
    pub epoch: u32,
    /// The last rollback that the part has been through, which its checkpoints must say.
    pub rollback: u64,
    pub kind: TaskKind,
    /// How long the leader had seen the part go unsaved when it took office. It believes that much more training.
    pub unsaved_s: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskKind {
    /// Load the part from these copies, whose likeliest holder comes first, or from the initial weights.
    Start(Option<Copies>),
    Run,
    /// Save the part again, because the save with this serial is short of copies. It is `urgent` if it has fewer than
    /// three.
    Repair {
        serial: u32,
        urgent: bool,
    },
    HandTo(PeerId),
    /// Save the part and give it back, although there is no heir.
    Release,
}

impl TaskKind {
    /// The save to start from.
    pub fn origin(&self) -> Option<Digest> {
        let Self::Start(Some(copies)) = self else { return None };
        Some(copies.label.digest)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MemberReport {
    pub life: u64,
    /// Since the life began.
    pub clock_ms: u64,
    /// The revision of the assignment that the member has from this leader, or 0 if it has none.
    pub revision: u64,
    /// The parts that it runs, with their epochs.
    pub running: Vec<(PartId, u32)>,
    /// Some part of its own has steps that are not saved.
    pub has_unsaved: bool,
    pub leaving: bool,
    /// Whether its disk takes writes. `has_room` says whether it has space for copies too.
    pub writable: bool,
    pub has_room: bool,
    /// Whether its disk has a save of one of this council's parts, or a snapshot's copy of one.
    pub has_copies: bool,
    /// Whether strangers can reach it without a relay.
    pub open: bool,
    pub connectivity: Connectivity,
    /// The same for nodes at one IP address, which are likely to fail together.
    pub site: u16,
    /// The same for one block of addresses, which is usually one provider's.
    pub block: u16,
    /// How many councils it serves. Zero until one of them has said how many it should.
    pub councils_served: u16,
    /// How many councils it leads, counting only those up to this one in its row. So it keeps the one that it is surest to go on
    /// serving, and gives away the others. Otherwise two leaderships could move together for ever.
    pub councils_led: u16,
    /// In a run with groups, the experts that it has from the councils before this one in its row, and from those after.
    pub experts_elsewhere: [u16; 2],
    /// The most parts that it will run for this council.
    pub parts_max: Option<u32>,
    /// `None` if it has no limit.
    pub room: Option<Room>,
    /// To its median peer.
    pub round_trip_ms: u16,
    /// Its link has collapsed, so that the trunk's exchange alone fills it.
    pub is_slow: bool,
    /// It has lately been too short of processor to answer calls in time.
    pub is_starved: bool,
    /// Its arithmetic gets next to no processor, so it can neither serve its parts nor save them.
    pub is_arithmetic_stopped: bool,
    /// Those of [`Assignment::silences`] whose packets still reach it.
    pub still_heard: Vec<PeerId>,
    pub capacity: Capacity,
    /// Those of its last assignment, from any leader.
    pub shares: Option<Shares>,
}

/// The memory that a member's parts may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// Its room in all its councils together, if each had as much as this one can count on.
    pub expected_bytes: u64,
    /// Its room in this council, including what its present parts take.
    pub offered_bytes: u64,
    /// It has more parts than it has room for, and this is the council that should take some away.
    pub must_shed: bool,
    /// It is within its room, and has an expert, in any council, that could make way for another part.
    pub can_displace: bool,
}
