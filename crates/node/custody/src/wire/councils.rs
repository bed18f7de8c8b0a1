//! The calls among a council's replicas and witnesses.

use hivemesh_ids::PeerId;
use hivemesh_trust::{Chain, Endorsement, LeaderCertificate, Signers};
use serde::{Deserialize, Serialize};

use crate::consensus::{RaftMessage, ReplicaId};
use crate::witness::{Confirmation, Descent, Mark, Offer, OfferedState, SignedMark, Step};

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

/// Leader to a node that has no log for its replica. An assignment says the same. But the leader may
/// need that replica before it can commit anything, and it sends no assignments until then.
#[derive(Debug, Serialize, Deserialize)]
pub struct CreateReplica {
    pub leader_certificate: LeaderCertificate,
    pub replica: ReplicaId,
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

/// Leader to signer: sign the next certificate.
#[derive(Debug, Serialize, Deserialize)]
pub struct Certify {
    pub council: u16,
    pub generation: u32,
    pub signers: Signers,
}

/// Leader to replica: does your log lead to this state too, by these steps? The reply has a signature for each, if there are steps.
#[derive(Debug, Serialize, Deserialize)]
pub struct Cosign {
    pub council: u16,
    pub mark: Mark,
    pub steps: Vec<Step>,
}

/// Leader to witness: sync this mark, and sign it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Witness {
    pub council: u16,
    pub signed: SignedMark,
    pub descent: Option<Descent>,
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

/// Voter to voter: this leader neglects a part, and I am about to stand against it. The reply says whether that is heeded.
#[derive(Debug, Serialize, Deserialize)]
pub struct Unseat {
    pub council: u16,
    pub generation: u32,
    pub leader: PeerId,
}

/// One replica's opinion of something that a leader has said.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Opinion {
    Agrees,
    /// The replica's state doesn't show it. Only a voter that has caught up since it started doubts. If its own log
    /// rules the thing out, it denies.
    Doubts,
    Denies,
    #[default]
    Abstains,
}
