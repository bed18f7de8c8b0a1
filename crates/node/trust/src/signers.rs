//! What a council's replicas sign, and how many must.

use hivemesh_ids::{Councils, PartId, PeerId};
use hivemesh_net::{Identity, Signature, verify};
use serde::{Deserialize, Serialize};

use crate::encode;

/// The signatures that a statement takes: one more than the liars that a council may have. Each costs every caller a
/// verification for every ownership certificate.
pub const SIGNERS: usize = 2;
/// The most voters and learners that a council may have.
pub const REPLICAS_MAX: usize = 48;
const DOMAIN: &str = "hivemesh council";

/// One generation of one council. It is part of all that is signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    pub council: u16,
    /// That decides which parts are this one's.
    pub councils: Councils,
    pub generation: u32,
}

#[derive(Clone, Copy, Serialize)]
pub enum Statement<'a> {
    /// These may sign for the council from now on.
    Signers(&'a Signers),
    /// I voted for this leader, or follow it.
    Leads { term: u64, leader: PeerId },
    /// The council's state gives the part to this member, who has asked me itself.
    Owns { part: PartId, owner: PeerId, epoch: u32 },
    /// I am the author of this command, as it is encoded.
    Command(&'a [u8]),
    /// My log leads to the state that this mark names.
    Marks(&'a [u8]),
    /// I have synced this mark, and will let the council restart from nothing earlier.
    Witnesses(&'a [u8]),
    /// I have signed no later mark than the offer with this hash begins from, and will sign none for an earlier era.
    Promises(&'a [u8]),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    pub signer: PeerId,
    pub signature: Signature,
}

/// Those who may sign for a council: its voters and learners.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signers {
    /// It goes up by one with each certificate.
    pub number: u64,
    /// Sorted.
    pub peers: Vec<PeerId>,
    /// Those whose signature is enough by itself: the founder, while it is the only voter. A stored certificate may name
    /// the one or two voters to which a council had shrunk.
    pub sole: Vec<PeerId>,
}

impl Scope {
    pub fn endorse(self, signer: &Identity, statement: Statement<'_>) -> Endorsement {
        Endorsement { signer: signer.id(), signature: signer.sign(DOMAIN, &encode(&(self, statement))) }
    }

    pub fn verify(self, statement: Statement<'_>, Endorsement { signer, signature }: &Endorsement) -> bool {
        verify(*signer, DOMAIN, &encode(&(self, statement)), signature)
    }

    pub fn verify_all(self, statement: Statement<'_>, endorsements: &[Endorsement]) -> bool {
        endorsements.len() <= SIGNERS && endorsements.iter().all(|one| self.verify(statement, one))
    }
}

impl Signers {
    pub fn has(&self, peer: PeerId) -> bool {
        self.peers.binary_search(&peer).is_ok()
    }

    pub fn is_sound(&self) -> bool {
        self.peers.len() <= REPLICAS_MAX
            && self.peers.is_sorted_by(|a, b| a < b)
            && self.sole.is_sorted_by(|a, b| a < b)
            && self.sole.iter().all(|&peer| self.has(peer))
    }

    /// Whether exactly these signatures would be enough, if they are genuine.
    pub fn are_met_by(&self, endorsements: &[Endorsement]) -> bool {
        self.choose(endorsements).is_some_and(|chosen| chosen == endorsements)
    }

    /// The first of `endorsements` that are enough. Two are preferred to a sole signer's, since they stay valid once
    /// the council has grown.
    pub fn choose(&self, endorsements: &[Endorsement]) -> Option<Vec<Endorsement>> {
        let mut chosen = Vec::<Endorsement>::new();
        for &one in endorsements.iter().filter(|one| self.has(one.signer)) {
            if chosen.len() < SIGNERS && chosen.iter().all(|other| other.signer != one.signer) {
                chosen.push(one);
            }
        }
        (chosen.len() == SIGNERS || chosen.iter().any(|one| self.sole.contains(&one.signer)))
            .then_some(chosen)
    }
}
