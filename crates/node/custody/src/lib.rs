//! Who owns each part, and where its learning is saved. `docs/internals/custody.md` has the protocol and why it is safe.
//!
//! **A council** is a Raft group (`consensus`) whose `state_machine` records each part's owner and last save. Its leader's
//! `scheduler` decides who should own what and who should vote. None of the three does I/O: a `replica` drives them.
//!
//! **A node** is a `member`, which has three roles. As an `owner` it runs parts and saves them. As a `holder` it keeps other
//! owners' checkpoints, in the store of the crate `copies`. And it has a `membership` of each council, with a replica if it votes there.
//!
//! **Snapshots** are older states of the whole model. `snapshots` says what one is, the state machine has their catalog, a leader
//! runs the `snapshot_planner`, and a holder the `snapshot_store`. `archive` reads saves and snapshots from outside the swarm.
//!
//! Each layer imports only from itself and from those below it:
//!
//! | layer | modules |
//! | --- | --- |
//! | the crate's face | `custody`, `archive`, `offline` |
//! | a node's roles | `member`, over `owner` and `holder`, over `membership`, over `replica`, over `context` |
//! | disks and peers | `snapshot_store`, `directory`, `other_councils`, `retrieve` |
//! | decisions, with no I/O | `scheduler` and `snapshot_planner`, over `state_machine` |
//! | messages | `wire` |
//! | what they carry, with no I/O | `witness`, `consensus`, `snapshots` |
//! | checkpoints, receipts and their files | the crate `copies` |
//!
//! To follow a save, read `owner/save.rs`, `holder/store.rs` and `replica/commit.rs`.

mod archive;
mod config;
mod consensus;
mod context;
mod custody;
mod directory;
mod errors;
mod gathering;
mod holder;
mod host;
#[cfg(test)]
#[allow(dead_code, reason = "it borrows the stories' swarm")]
#[path = "../tests/hostile/mod.rs"]
mod hostile;
mod import;
mod limits;
mod member;
mod membership;
mod offline;
mod other_councils;
mod outage;
mod owner;
mod replica;
mod retrieve;
mod scheduler;
mod slow_link;
mod snapshot_planner;
mod snapshot_store;
mod snapshots;
mod state_machine;
mod status;
mod wire;
mod witness;

#[cfg(test)]
extern crate self as hivemesh_custody;

pub use archive::{Archive, ArchiveError, SeenSaves, SnapshotInfo, SnapshotList, SnapshotReader};
pub use checkpoint::IMPORTED;
pub use checkpoint_store::{DISK_BYTES_DEFAULT, read_checkpoint};
pub use config::{CustodyConfig, council_of};
pub use custody::Custody;
pub use errors::{RecoverError, StartError};
pub use gathering::{Gathering, ROOM_SLACK};
use hivemesh_copies::{allowance, checkpoint, checkpoint_store, codec, lineage, receipt};
pub use host::{Import, InstallError, PartHost, PartState, Throughput, Training};
pub use limits::{COPIES, COUNCILS_MAX};
pub use member::LeftBehind;
pub use offline::{FoundOnDisk, OfflineArchive};
pub use outage::{Lack, Outage};
pub use snapshots::{
    Ancestry, Best, DATE_SLACK_S, Generations, Manifests, NameError, Origin, Retention, RetentionError,
    Rollback, SNAPSHOTS_MAX, SnapshotId, SnapshotName, SnapshotOrders, Stamps, Tier,
};
pub use status::{AbandonedCopy, CustodyStatus, PartSurvey, ReplicaStatus, Saved, WaitingPart};
