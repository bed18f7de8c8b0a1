//! The calls by which members find their leader, and are given parts.

use hivemesh_ids::{PartId, Version};
use hivemesh_net::{Contact, Signature};
use hivemesh_trust::{Bookmark, LeaderCertificate};
use serde::{Deserialize, Serialize};

use super::{Assignment, MemberReport};
use crate::checkpoint::Digest;
use crate::witness::SignedMark;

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
    /// `None` until they have confirmed a mark in this era.
    pub confirmed: Option<ConfirmedHistory>,
    /// With its revision. Left out once the member has it.
    pub assignment: Option<(u64, Assignment)>,
    /// For the peers that the assignment names.
    pub contacts: Vec<Contact>,
}

/// What every member must know so that no confirmed save is passed over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmedHistory {
    /// The last that the witnesses have confirmed.
    pub mark: SignedMark,
    /// Where the last restart began that passed over a confirmed mark, by some member's word. It only makes holders keep more.
    pub forgetful_restart: Option<Version>,
    /// The later generation that the leader refuses to follow.
    pub refuses: Option<u32>,
    /// Whether it has lately confirmed a save, which a later generation would pass over.
    pub has_saved: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum PollReply {
    MemberReport(MemberReport),
    /// The same, with news for [`ConfirmedHistory::forgetful_restart`].
    ForgetfulRestart(MemberReport, Version),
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
    /// The part's [`Lineage::since`](crate::lineage::Lineage).
    pub since: Version,
    /// For the ownership certificate.
    pub signature: Signature,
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
