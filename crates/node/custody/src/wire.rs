//! Custody's calls, with their numbers and limits. The messages depend on nothing that keeps state.

mod assignment;
mod capacity;
mod copies;
mod councils;
mod members;
mod orders;
mod saves;
mod snapshots;

use bytes::Bytes;
use hivemesh_ids::PartId;
use hivemesh_net::{Class, Contact, Purpose, Rpc, Signature};
use hivemesh_trust::{Chain, LeaderCertificate};

pub use assignment::*;
pub use capacity::*;
pub use copies::*;
pub use councils::*;
pub use members::*;
pub use orders::*;
pub use saves::*;
pub use snapshots::*;

use crate::WaitingPart;
use crate::checkpoint::Digest;
use crate::limits::{CHECKPOINT_BYTES_MAX, FILLER_BYTES};
use crate::receipt::Voucher;
use crate::witness::{OfferedState, Stance};

const SMALL: usize = 2 << 10;
/// Room for a line or so for each of a council's parts, if it has eight times the usual number.
const LIST: usize = 1 << 20;
const LARGE: usize = CHECKPOINT_BYTES_MAX + SMALL;
/// A line of four bytes on the wire can take 64 in memory.
const LIST_EXPANSION: usize = 16;

macro_rules! calls {
    ($($method:literal: $request:ty [$bytes:expr] => $reply:ty [$reply_bytes:expr], $class:ident, $purpose:ident;)*) => {
        #[test]
        fn golden() {
            $(hivemesh_testbed::golden::call::<$request>();)*
        }
    $(
        impl Rpc for $request {
            type Reply = $reply;
            const METHOD: u8 = $method;
            const CLASS: Class = Class::$class;
            const PURPOSE: Purpose = Purpose::$purpose;
            const BYTES_MAX: usize = $bytes;
            const REPLY_BYTES_MAX: usize = $reply_bytes;
            const EXPANSION: usize = if matches!(Class::$class, Class::Bulk) { 1 } else { LIST_EXPANSION };
        }
    )*};
}

calls! {
    32: RaftCall [2 * LIST] => RaftCallReply [SMALL], Control, Custody;
    33: FindLeader [SMALL] => Option<(LeaderCertificate, Contact)> [LIST], Control, Custody;
    34: Poll [LIST] => Option<PollReply> [LIST], Control, Custody;
    35: Commit [LIST] => Option<CommitReply> [LIST], Control, Custody;
    36: Audit [LIST] => Option<Vec<SaveStatus>> [LIST], Control, Custody;
    37: Search [LIST] => Option<DiskInventory> [4 * LIST], Call, Custody;
    38: Survey [SMALL] => Option<Surveyed> [2 * LIST], Call, Custody;
    39: StoreCopies [2 * LARGE] => StoreReply [SMALL], Bulk, Saves;
    40: FetchCheckpoint [SMALL] => Option<Bytes> [LARGE], Bulk, Saves;
    41: CreateReplica [LIST] => () [SMALL], Control, Custody;
    42: Ping [SMALL] => () [SMALL], Control, Custody;
    43: ConfirmOwner [SMALL] => Option<Confirmed> [SMALL], Control, Custody;
    44: AskDate [SMALL] => Option<u64> [SMALL], Control, Custody;
    45: Keep [LIST] => Option<Kept> [2 * LIST], Call, Custody;
    46: List [SMALL] => Option<Listed> [2 * LIST], Call, Custody;
    47: Discard [LIST] => Option<()> [SMALL], Call, Custody;
    48: ListWaiting [SMALL] => Option<(u32, Vec<WaitingPart>)> [LIST], Call, Custody;
    49: GiveUp [LIST] => Option<Vec<PartId>> [LIST], Call, Custody;
    58: Challenge [SMALL] => Option<Digest> [SMALL], Call, Custody;
    53: Countersign [SMALL] => Option<Confirmed> [SMALL], Control, Custody;
    54: Certify [2 * SMALL] => Option<Signature> [SMALL], Control, Custody;
    56: AskSaveStatus [LIST] => Option<Vec<SaveStatus>> [LIST], Control, Custody;
    57: CheckReplica [SMALL] => Opinion [SMALL], Control, Custody;
    60: CheckSaves [LIST] => Opinion [SMALL], Control, Custody;
    130: AskRecorded [LIST] => Option<Recorded> [8 * LIST], Call, Custody;
    131: AskToVouch [LIST] => Option<HeldCopies> [2 * LIST], Call, Custody;
    133: Enrol [SMALL] => Option<Enrolment> [SMALL], Control, Custody;
    140: Cosign [LIST] => Option<(Signature, Option<Signature>)> [SMALL], Control, Custody;
    141: Witness [LIST] => Option<Signature> [SMALL], Control, Custody;
    142: Confirm [8 * SMALL] => bool [SMALL], Control, Custody;
    143: AskStance [SMALL] => Option<(Stance, Option<Chain>)> [LIST], Control, Custody;
    144: FetchState [SMALL] => Option<OfferedState> [2 * LIST], Control, Custody;
    145: Promise [LIST] => Option<Signature> [SMALL], Control, Custody;
    146: BeginEra [2 * LIST] => Option<()> [SMALL], Control, Custody;
    147: ReclaimUpTo [LIST] => Option<Vec<PartId>> [LIST], Call, Custody;
    150: AskHeld [LIST] => Held [LIST], Call, Custody;
    151: Second [LIST] => Option<Seconded> [2 * SMALL], Call, Custody;
    152: AskContents [SMALL] => Option<Contents> [LIST], Call, Custody;
    153: CheckItems [LIST] => Option<Vec<Standing>> [SMALL], Call, Custody;
    154: CheckListing [LIST] => Opinion [SMALL], Call, Custody;
    155: SignManifest [SMALL] => Option<Voucher> [SMALL], Call, Custody;
    215: KeepSpare [8 * SMALL] => bool [SMALL], Call, Custody;
    156: AskVoucher [SMALL] => Option<Voucher> [SMALL], Call, Custody;
    216: Complain [SMALL] => bool [SMALL], Call, Custody;
    217: Filler [FILLER_BYTES + SMALL] => Bytes [FILLER_BYTES + SMALL], Bulk, Custody;
    224: AskGiven [SMALL] => bool [SMALL], Control, Custody;
    157: AskUnsaved [LIST] => Vec<Unsaved> [LIST], Control, Custody;
    158: ShowReceipts [LIST] => () [SMALL], Control, Custody;
    159: AskReceipts [LIST] => Vec<Voucher> [LIST], Control, Custody;
    225: Unseat [SMALL] => bool [SMALL], Control, Custody;
    226: MayTestLink [SMALL] => bool [SMALL], Control, Custody;
}
