//! Custody's calls.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_net::{Certificate, Class, Contact, Identity, Purpose, Rpc, Signature, at_most, verify};
use hivemesh_trust::{Bookmark, Chain, Endorsement, LeaderCertificate, Signers};
use serde::{Deserialize, Serialize};

use crate::checkpoint::{Checkpoint, Digest, Label};
use crate::codec::encode;
use crate::consensus::{RaftMessage, ReplicaId};
use crate::limits::{BUNDLE_PARTS_MAX, CHECKPOINT_BYTES_MAX};
use crate::opinions::Opinion;
use crate::receipt::{ReceiptEntry, StorageReceipt, Voucher};
use crate::scheduler::{Assignment, MemberReport};
use crate::snapshots::Item;
use crate::snapshots::wire::{
    AskContents, AskDate, CheckItems, CheckListing, Contents, Holdings, Keep, Kept, List, Listed, Second,
    Seconded, SignManifest, Standing,
};
use crate::state_machine::{Copies, Lineage, SaveBatch};
use crate::witness::{Confirmation, EraPlace, Mark, Offer, OfferedState, SignedMark, Stance};
use crate::{Training, WaitingPart};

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
    140: Cosign [SMALL] => Option<Signature> [SMALL], Control, Custody;
    141: Witness [LIST] => Option<Signature> [SMALL], Control, Custody;
    142: Confirm [8 * SMALL] => bool [SMALL], Control, Custody;
    143: AskStance [SMALL] => Option<(Stance, Option<Chain>)> [LIST], Control, Custody;
    144: FetchState [SMALL] => Option<OfferedState> [2 * LIST], Control, Custody;
    145: Promise [LIST] => Option<Signature> [SMALL], Control, Custody;
    146: BeginEra [2 * LIST] => Option<()> [SMALL], Control, Custody;
    150: AskHeld [LIST] => Held [LIST], Call, Custody;
    151: Second [LIST] => Option<Seconded> [2 * SMALL], Call, Custody;
    152: AskContents [SMALL] => Option<Contents> [LIST], Call, Custody;
    153: CheckItems [LIST] => Option<Vec<Standing>> [SMALL], Call, Custody;
    154: CheckListing [LIST] => Opinion [SMALL], Call, Custody;
    155: SignManifest [SMALL] => Option<Voucher> [SMALL], Call, Custody;
    215: KeepSpare [8 * SMALL] => bool [SMALL], Call, Custody;
    216: Complain [SMALL] => bool [SMALL], Call, Custody;
    224: AskGiven [SMALL] => bool [SMALL], Control, Custody;
    225: Unseat [SMALL] => bool [SMALL], Control, Custody;
}

/// Replica to replica: one of Raft's messages.
#[derive(Debug, Serialize, Deserialize)]
pub struct RaftCall {
    pub council: u16,
    pub generation: u32,
    pub credential: Option<Credential>,
    pub message: RaftMessage,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Credential {
    /// With a request for votes.
    Chain(Chain),
    Vote(Endorsement),
    /// With a leader's messages, until the receiver follows it.
    LeaderCertificate(LeaderCertificate),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RaftCallReply {
    /// The receiver has no trace of the replica's log, and must be told to create it.
    pub blank: bool,
    /// It takes the sender for its leader.
    pub follows: bool,
    /// In answer to a leader certificate, so that the leader can renew that when its first signers have gone.
    pub vote: Option<Endorsement>,
}

/// Leader to signer: sign the next certificate.
#[derive(Debug, Serialize, Deserialize)]
pub struct Certify {
    pub council: u16,
    pub generation: u32,
    pub signers: Signers,
}

/// Leader to replica: does your log lead to this state too?
#[derive(Debug, Serialize, Deserialize)]
pub struct Cosign {
    pub council: u16,
    pub mark: Mark,
}

/// Leader to witness: sync this mark, and sign it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Witness {
    pub council: u16,
    pub signed: SignedMark,
    /// Left out unless the witness has refused once.
    pub chain: Option<Chain>,
}

/// Leader to replica: the witnesses have signed.
#[derive(Debug, Serialize, Deserialize)]
pub struct Confirm {
    pub council: u16,
    pub confirmation: Confirmation,
}

/// Candidate to member: what have you signed, and would you restart the council? The reply has a newer chain, if there is one.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskStance {
    pub council: u16,
    /// Of the caller's chain, as is the number of its last certificate.
    pub generation: u32,
    pub signers: u64,
}

/// Candidate to signer: send me the state that has this mark, or a later one.
#[derive(Debug, Serialize, Deserialize)]
pub struct FetchState {
    pub council: u16,
    pub signed: SignedMark,
}

/// Candidate to witness: promise to sign nothing more for earlier eras.
#[derive(Debug, Serialize, Deserialize)]
pub struct Promise {
    pub council: u16,
    pub offer: Offer,
    /// It shows that the caller is a signer, or that the organiser has chosen it for a new generation.
    pub chain: Chain,
}

/// Candidate to each of the new era's voters.
#[derive(Debug, Serialize, Deserialize)]
pub struct BeginEra {
    pub council: u16,
    pub offer: Offer,
    pub offered: OfferedState,
    pub promises: Vec<Endorsement>,
}

/// Voter to the other replicas, before it gives up its log on a leader's word: has replica `held` been removed, and
/// is `now` my new one?
#[derive(Debug, Serialize, Deserialize)]
pub struct CheckReplica {
    pub council: u16,
    pub generation: u32,
    pub held: ReplicaId,
    pub now: Option<ReplicaId>,
}

/// Owner or reader to another replica than the leader's: are these the saved ones, or the ones just before?
#[derive(Debug, Serialize, Deserialize)]
pub struct CheckSaves {
    pub council: u16,
    pub generation: u32,
    pub saves: Vec<SaveToCheck>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SaveToCheck {
    pub part: PartId,
    pub digest: Option<Digest>,
    /// The epoch and the serial that the record must have reached, since a repair has the digest of the save before it.
    pub reached: (u32, u32),
    /// What a reader was told that the save's version is. It will refuse all below that, so it must not be too high.
    pub version: Option<Version>,
}

/// Leader to a node that has no log for its replica. An assignment says the same. But the leader may
/// need that replica before it can commit anything, and it sends no assignments until then.
#[derive(Debug, Serialize, Deserialize)]
pub struct CreateReplica {
    pub leader_certificate: LeaderCertificate,
    pub replica: ReplicaId,
}

/// Anyone to member: are you there?
#[derive(Debug, Serialize, Deserialize)]
pub struct Ping;

/// Anyone to anyone: who leads this council? If the one who is asked does, it may `enrol` the caller.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindLeader {
    pub council: u16,
    pub enrol: bool,
    pub known: Option<Bookmark>,
}

/// Member to leader, when it has asked to be enrolled and no poll has come.
#[derive(Debug, Serialize, Deserialize)]
pub struct Enrol {
    pub council: u16,
    /// Such a member is taken even when the list is full, since it may have the last copy of something.
    pub has_copies: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Enrolment {
    Enrolled,
    ListIsFull,
}

/// Leader to member, every few seconds and whenever the member's assignment changes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Poll {
    pub council: u16,
    pub rank: (u32, u64),
    /// Left out once the member has shown that it has it.
    pub leader_certificate: Option<LeaderCertificate>,
    /// The life and the clock in the member's last report. Its lease runs from then.
    pub echo: Option<(u64, u64)>,
    /// The leader's witnesses have long confirmed nothing.
    pub is_stalled: bool,
    /// The last mark that they have confirmed.
    pub confirmed: Option<EraPlace>,
    /// With its revision. Left out once the member has it.
    pub assignment: Option<(u64, Assignment)>,
    /// For the peers that the assignment names.
    pub contacts: Vec<Contact>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum PollReply {
    MemberReport(MemberReport),
    /// The member has restarted.
    ShowLeaderCertificate,
    Superseded(LeaderCertificate),
}

/// Heir to leader, once it has loaded the part: is this epoch still mine?
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ConfirmOwner {
    pub life: u64,
    pub part: PartId,
    pub generation: u32,
    pub epoch: u32,
    /// The save that it begins from.
    pub from: Option<Digest>,
}

/// The same to any other replica, which answers without waiting for the log.
#[derive(Debug, Serialize, Deserialize)]
pub struct Countersign(pub ConfirmOwner);

#[derive(Debug, Serialize, Deserialize)]
pub struct Confirmed {
    /// The part's [`Lineage::since`].
    pub since: Version,
    /// For the ownership certificate.
    pub signature: Signature,
}

/// Anyone to leader. The reply has the council's generation too.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListWaiting {
    pub council: u16,
}

/// Organiser to leader. It names the saves, so that it can't be replayed against later ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GiveUp {
    pub council: u16,
    pub generation: u32,
    pub saves: Vec<(PartId, Option<Version>)>,
    signature: Signature,
}

impl GiveUp {
    const DOMAIN: &str = "hivemesh give up";

    pub fn sign(
        organiser: &Identity,
        council: u16,
        generation: u32,
        saves: Vec<(PartId, Option<Version>)>,
    ) -> Self {
        let signature = organiser.sign(Self::DOMAIN, &encode(&(generation, &saves)));
        Self { council, generation, saves, signature }
    }

    pub fn is_from(&self, organiser: PeerId) -> bool {
        verify(organiser, Self::DOMAIN, &encode(&(self.generation, &self.saves)), &self.signature)
    }
}

/// Organiser to leader. It names where each part's present branch begins, so that it can't be replayed against
/// saves that are abandoned later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Discard {
    pub council: u16,
    pub branches: Vec<(PartId, Version)>,
    signature: Signature,
}

impl Discard {
    const DOMAIN: &str = "hivemesh discard";

    pub fn sign(organiser: &Identity, council: u16, branches: Vec<(PartId, Version)>) -> Self {
        Self { council, signature: organiser.sign(Self::DOMAIN, &encode(&branches)), branches }
    }

    pub fn is_from(&self, organiser: PeerId) -> bool {
        verify(organiser, Self::DOMAIN, &encode(&self.branches), &self.signature)
    }
}

/// Owner to leader. The reply comes once the council has decided.
#[derive(Debug, Serialize, Deserialize)]
pub struct Commit {
    pub council: u16,
    pub life: u64,
    pub batch: SaveBatch,
    pub receipts: Vec<StorageReceipt>,
    /// Of the command that saves the batch.
    pub signature: Option<Signature>,
    /// Parts that the owner has stopped, with their epochs, for the council to give to others. One whose save in this
    /// batch is refused stays with its owner.
    pub released: Vec<(PartId, u32)>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct CommitReply {
    /// The parts whose saves are not on record.
    pub refused: Vec<PartId>,
    /// The batch's holders that this leader doesn't know to be members. It records no batch that lists one.
    pub strangers: Vec<PeerId>,
}

/// Holder to leader: what should I have, and what may I drop?
#[derive(Debug, Serialize, Deserialize)]
pub struct Audit {
    pub council: u16,
    pub held: Vec<PartId>,
    pub missing: Vec<(PartId, Digest)>,
    /// Of the command that reports those as lost.
    pub signature: Option<Signature>,
    /// What the caller keeps of versions that their parts went on without.
    pub abandoned: Vec<(PartId, Version)>,
    /// The last marks that it has signed as a witness, or has heard to be confirmed.
    pub marks: Vec<EraPlace>,
    /// The copies that it has from a [`KeepSpare`].
    pub spares: Vec<(PartId, Digest)>,
}

/// Leader to member: fetch this save from its holders, and keep it. The reply says whether it is synced.
#[derive(Debug, Serialize, Deserialize)]
pub struct KeepSpare {
    pub part: PartId,
    pub copies: Copies,
    pub voucher: Voucher,
    pub contacts: Vec<Contact>,
}

/// Trainer to the leader and some followers: the owners of these shards have long answered none of my pulls. The reply says whether it leads.
#[derive(Debug, Serialize, Deserialize)]
pub struct Complain {
    pub council: u16,
    pub shards: Vec<PartId>,
}

/// Follower to a part's recorded owner: does a leader poll you, and has it given you this part?
#[derive(Debug, Serialize, Deserialize)]
pub struct AskGiven {
    pub part: PartId,
}

/// Voter to voter: this leader neglects a part, and I am about to stand against it. The reply says whether that is heeded.
#[derive(Debug, Serialize, Deserialize)]
pub struct Unseat {
    pub council: u16,
    pub generation: u32,
    pub leader: PeerId,
}

/// Holder to a replica, before it takes a copy on an owner's word or drops one on a leader's.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskSaveStatus {
    pub council: u16,
    pub generation: u32,
    pub parts: BTreeSet<PartId>,
}

/// To a holder, from one who won't take a leader's word for what it holds: which of these do you have?
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct AskHeld {
    pub saves_of: BTreeSet<PartId>,
    pub items: BTreeSet<Item>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Held {
    pub saves: Vec<(PartId, Version)>,
    pub holdings: Holdings,
    /// It is leaving a council that has one of the items.
    pub is_leaving: bool,
}

/// What a council has on record for one part, as it tells a holder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaveStatus {
    pub part: PartId,
    /// The generation and epoch. A copy from a later one is of a history that the council has forgotten.
    pub current: (u32, u32),
    pub owner: Option<PeerId>,
    pub saved: Option<Label>,
    /// The number of the last save that was accepted in this epoch.
    pub serial: u32,
    pub lineage: Lineage,
    /// The part has gone on without a save, which is not yet discarded.
    pub has_lost: bool,
    /// The last restart that passed over one of [`Audit::marks`]. What was made from a save before this version may have been
    /// confirmed.
    pub doubtful_restart: Option<Version>,
    /// Whether the council lists the caller as a holder of the save.
    pub listed: bool,
    /// Whether enough peers have the save that copies of its ancestors may be dropped.
    pub safe: bool,
    /// Who has the save, if the caller is not listed.
    pub holders: Vec<PeerId>,
    /// The number of the last rollback that the part has been through.
    pub rollback: u64,
}

/// A member that is leaving, to a replica: what is on record of these parts, and who is thought to have it?
#[derive(Debug, Serialize, Deserialize)]
pub struct AskRecorded {
    pub council: u16,
    pub generation: u32,
    pub parts: BTreeSet<PartId>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Recorded {
    pub saves: BTreeMap<PartId, (Copies, Lineage)>,
    /// The snapshots' checkpoints. Only a leader can name their holders.
    pub items: BTreeMap<Item, Vec<PeerId>>,
    pub contents: Contents,
    pub contacts: Vec<Contact>,
}

/// A member that is leaving, to a holder: what have you of these parts? One that is leaving too doesn't say.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskToVouch {
    pub parts: BTreeSet<PartId>,
}

/// What a member has synced.
#[derive(Debug, Serialize, Deserialize)]
pub struct HeldCopies {
    pub saves: Vec<(PartId, Label)>,
    pub items: Vec<Item>,
    /// Those items for which it has no manifest.
    pub unlisted: BTreeSet<Item>,
}

/// Leader to member, in a census or a search for a lost part: what is on your disk?
#[derive(Debug, Serialize, Deserialize)]
pub struct Search {
    pub leader_certificate: LeaderCertificate,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DiskInventory {
    pub held: Vec<(PartId, Label)>,
    /// Those that came with the copies that are `held`.
    pub vouchers: Vec<Voucher>,
    pub in_snapshots: Vec<(PartId, Label)>,
    pub first_council: FirstCouncil,
}

/// What a member knows of its council's first generation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FirstCouncil {
    #[default]
    Unknown,
    /// It began from the initial weights, and never had another voter than its founder. These were its other signers.
    FounderAlone(Vec<PeerId>),
    Other,
    /// It began from an import, which this founder held.
    ImportedBy(PeerId),
    /// The same, from the founder itself, with a chain that shows it.
    ImportedByMe(Box<Chain>),
}

/// Anyone to leader: where is this part, or every part?
#[derive(Debug, Serialize, Deserialize)]
pub struct Survey {
    pub council: u16,
    pub part: Option<PartId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Surveyed {
    pub records: Vec<(PartId, PartLocation)>,
    pub contacts: Vec<Contact>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PartLocation {
    pub owner: Option<PeerId>,
    /// With the likeliest holders first.
    pub copies: Option<Copies>,
    /// The copies are what the part goes on from, but it must be saved again before it is called saved.
    pub salvaged: bool,
    /// They may be older than a save that readers have seen, or of an epoch that a later one has gone on without.
    pub rewound: bool,
    /// The part's epoch, if it goes on from such copies and has not been saved since.
    pub restored_in: Option<u32>,
    /// The part's [`Lineage::since`].
    pub since: Version,
    /// The number of the last rollback that the part has been through, or zero.
    pub rollback: u64,
}

/// Owner to holder: check these, sync them and sign for them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoreCopies {
    #[serde(deserialize_with = "at_most::<BUNDLE_PARTS_MAX, _, _>")]
    pub offers: Vec<CopyOffer>,
    /// The owner's own for the whole bundle, and another holder's for each offer that is spared the check.
    #[serde(deserialize_with = "at_most::<{ BUNDLE_PARTS_MAX + 1 }, _, _>")]
    pub vouchers: Vec<Voucher>,
}

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreReply {
    /// All of it is checked and synced. This is the signature of a [`StorageReceipt`], and the holder's certificate.
    Signed(Signature, Option<Box<Certificate>>),
    /// A checkpoint could not be rebuilt from the base that the holder has.
    NeedsBase,
    #[default]
    Refused,
}

/// A copy, with what its holder needs to check it against its base, the last save.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyOffer {
    pub copy: PartCopy,
    /// In place of its bytes, the checkpoint has the delta from the base. An empty one stands for the base itself.
    pub is_delta: bool,
    /// For a holder that lacks it.
    pub base: Option<Checkpoint>,
    /// `None` spares a whole checkpoint the check, which a voucher must show that another holder has made.
    pub training: Option<Training>,
}

impl StoreCopies {
    pub fn receipt_entries(&self) -> Vec<ReceiptEntry> {
        self.offers.iter().map(CopyOffer::receipt_entry).collect()
    }
}

impl CopyOffer {
    pub fn receipt_entry(&self) -> ReceiptEntry {
        let PartCopy { checkpoint, serial, .. } = &self.copy;
        ReceiptEntry {
            digest: checkpoint.label.hash(checkpoint.part),
            serial: *serial,
            base: self.copy.base(),
            elapsed_s: self.training.map(|training| training.elapsed_s),
        }
    }
}

/// Owner to holder: show that you still have this copy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Challenge {
    pub part: PartId,
    pub digest: Digest,
    pub nonce: [u8; 32],
}

impl Challenge {
    pub fn answer(&self, holder: PeerId, bytes: &[u8]) -> Digest {
        let mut answer = Digest::default();
        // The hash covers the holder's id, so that it can't pass the question on to another.
        blake3::Hasher::new_keyed(&self.nonce)
            .update(&holder.0)
            .update(bytes)
            .finalize_xof()
            .fill(&mut answer.0);
        answer
    }
}

/// A checkpoint as a holder is sent it and keeps it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartCopy {
    pub checkpoint: Checkpoint,
    /// The number of this attempt to save, in its epoch.
    pub serial: u32,
    /// What the council has as saved, by the owner's word. A holder has a replica confirm it.
    pub last_save: Option<LastSave>,
    /// The part's [`Lineage::since`].
    pub since: Version,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastSave {
    pub digest: Digest,
    pub version: Version,
    /// Zero if it was made in an earlier epoch.
    pub serial: u32,
}

impl LastSave {
    pub fn of(saved: Option<Label>, serial: u32) -> Option<Self> {
        saved.map(|Label { digest, version, .. }| Self { digest, version, serial })
    }
}

impl PartCopy {
    /// The checkpoint from which its delta is made. `None` stands for the initial weights.
    pub fn base(&self) -> Option<Digest> {
        self.last_save.map(|save| save.digest)
    }
}

impl SaveStatus {
    /// Whether `sender` owns the part in the copy's epoch, and has told the truth about its last save and
    /// claims no rollback that is yet to come.
    pub fn confirms(&self, sender: PeerId, copy: &PartCopy) -> bool {
        let Version { generation, epoch, .. } = copy.checkpoint.label.version;
        self.part == copy.checkpoint.part
            && (self.owner, self.current) == (Some(sender), (generation, epoch))
            && copy.last_save == LastSave::of(self.saved, self.serial)
            && copy.since >= self.lineage.since
            && copy.checkpoint.label.rollback <= self.rollback
    }
}

/// Anyone to holder: send me this copy.
#[derive(Debug, Serialize, Deserialize)]
pub struct FetchCheckpoint {
    pub part: PartId,
    pub digest: Digest,
}
