//! The numbers that several of custody's modules share, and where each came from. Any other is beside its use.
//! "A round trip" is the worst planned one, 1 s.

use std::time::Duration;

pub use hivemesh_copies::limits::*;

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

// Copies.

/// With 4,096 parts and a minute to repair, 3 copies are all lost every 12 days, and 4 every 15 years.
pub const COPIES: usize = 4;
/// Losing a shard stops everyone. A guess: two more than an expert.
pub const COPIES_OF_SHARD: usize = 6;
/// The peers that a member is offered to keep its copies: enough for a shard, and two spares.
pub const PARTNERS: usize = COPIES_OF_SHARD + 1;
/// The most holders that a record lists: the owner, its partners and an heir.
pub const HOLDERS_MAX: usize = PARTNERS + 2;

// Councils.

/// An order of a snapshot has a place for each.
pub const COUNCILS_MAX: u32 = 32;
/// The fewest voters among whom one liar is outvoted.
pub const VOTERS_OUTVOTING: usize = 3;
/// A council never shrinks below this, or one disk could be its quorum. It takes as many to sign for it.
pub const VOTERS_MIN: usize = hivemesh_trust::SIGNERS;
pub use hivemesh_trust::REPLICAS_MAX;
/// A council's members. It is twice what 4,000 volunteers give each of 8 councils.
pub const MEMBERS_MAX: usize = 1024;

/// Raft and the scheduler count time in these.
pub const TICK: Duration = millis(250);

// The leader's failure detector. Each time is a member's silence since its last report.

pub const POLL_EVERY: Duration = seconds(2);
/// A member that is this late is polled twice as often.
pub const MEMBER_LATE: Duration = millis(3500);
/// One that is this late is given nothing new.
pub const MEMBER_DOUBTED: Duration = seconds(5);
/// One that is this late is taken for dead. Five polls in a row have then gone unanswered.
pub const MEMBER_DEAD: Duration = millis(7500);
/// The same, if its packets still arrive. Its link may have collapsed, and learning the new rate both ways takes
/// about 12 s, and has been seen to take 22.
pub const MEMBER_CONGESTED: Duration = seconds(27);
/// The same, before its first report. A new leader may first have to find it and connect to it.
pub const MEMBER_AWAITED: Duration = millis(9500);
/// A member that is silent for this long, and out of touch, is left to enrol again by itself.
pub const MEMBER_UNPOLLED: Duration = seconds(20);
/// A member that has not been polled for this long looks for a new leader.
pub const LEADER_MISSED: Duration = seconds(5);
/// Outlasts an election that takes three attempts. It needn't end before a failover: see `docs/internals/custody.md`.
pub const LEASE: Duration = seconds(30);
/// A small call, with time to connect and to lose a packet.
pub const CALL_TIME: Duration = seconds(5);
/// A call that waits for a commit, or carries a council's whole state.
pub const SLOW_CALL_TIME: Duration = seconds(12);
/// An heir's confirmation waits for a commit, and a leader steps down if that takes over 30 s. An heir that gave up sooner would
/// never be confirmed by a council with slow disks, since each question begins the wait again.
pub const CONFIRMATION_AWAITED: Duration = seconds(45);

// Placement.

/// One message of a link's test. It is long beside the round trip in which a transfer waits for its first grant.
pub const FILLER_BYTES: usize = 2_000_000;
/// How often a leader asks its members what they hold, while a part needs that.
pub const SEARCH_EVERY: Duration = seconds(10);

// Saves.

/// A transfer is given up if it gets less than this: a tenth of the slowest planned link.
pub const TRANSFER_BYTES_PER_S_MIN: f64 = 125_000.0;
/// What one batch of saves holds in memory, unless one checkpoint is larger.
pub const SAVE_BATCH_BYTES_MAX: usize = 16 << 20;
/// The most parts in one commit.
pub const SAVE_BATCH_PARTS_MAX: usize = 256;
/// Ten times a full-size expert's checkpoint.
pub const CHECKPOINT_BYTES_MAX: usize = 32 << 20;
/// A holder takes a checkpoint of up to twice the size that the run expects, and this much more.
pub const CHECKPOINT_SLACK_BYTES: usize = 4 << 10;
/// The pause after a failed save.
pub const SAVE_RETRY: Duration = seconds(1);
/// The pause before an heir tries again to fetch a part, or to have it confirmed.
pub const RESTORE_RETRY: Duration = seconds(2);
/// A second holder is asked if the first has not answered: time to connect and one round trip.
pub const HEDGE_AFTER: Duration = millis(2500);
/// The most parts that an heir fetches and loads at once.
pub const RESTORES_AT_ONCE: usize = 16;
/// Checkpoints on their way to a reader: three full-size experts, so that their round trips overlap.
/// The slowest planned link takes 8 s over them (journal/fetching-checkpoints.md).
pub const FETCH_BYTES_AT_ONCE: usize = 10_000_000;

/// A holder that restarts or finds a bad copy audits at once. The regular audits only drop obsolete copies.
pub const AUDIT_EVERY: Duration = seconds(30);
/// No training takes so many steps, and no epoch as many again.
pub const STEP_BELIEVED_MAX: u64 = 1 << 52;

/// How often a member looks whether anything is due: see `Member::tick`.
pub const MEMBER_TICK: Duration = millis(400);
/// A search for a leader is repeated less often the longer it has failed.
pub const SEEK_EVERY_MIN: Duration = millis(1500);

const _: () = {
    assert!(COPIES_MIN <= COPIES && COPIES <= COPIES_OF_SHARD);
    assert!(BUNDLE_PARTS_MAX <= SAVE_BATCH_PARTS_MAX && BUNDLE_BYTES_MAX <= SAVE_BATCH_BYTES_MAX);
    assert!(2 * POLL_EVERY.as_millis() < LEADER_MISSED.as_millis(), "one lost poll must not start a search");
    assert!(POLL_EVERY.as_millis() < MEMBER_LATE.as_millis());
    assert!(MEMBER_LATE.as_millis() < MEMBER_DOUBTED.as_millis());
    assert!(MEMBER_DOUBTED.as_millis() < MEMBER_DEAD.as_millis());
    assert!(MEMBER_AWAITED.as_millis() < MEMBER_UNPOLLED.as_millis());
};
