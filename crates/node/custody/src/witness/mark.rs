//! Marks, and the signatures that confirm them.

use bytes::Bytes;
use hivemesh_net::Signature;
use hivemesh_trust::{Endorsement, Scope, Statement};
use serde::{Deserialize, Serialize};

use super::list::Electorate;
use crate::codec::encode;
use crate::consensus::{LogId, StateDigest, era_of};

/// One era of one generation of a council. It is what Paxos calls a ballot: a witness that has promised one signs nothing for
/// a lower one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub generation: u32,
    pub era: u32,
}

/// An entry of a council's log. Places compare as Raft compares the ends of logs, and a term begins with its era.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub generation: u32,
    pub term: u64,
    pub index: u64,
}

/// Says that the log leads to this state at this committed entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub place: Place,
    pub digest: StateDigest,
    /// Where the last confirmed mark was. So a single witness can prove that a state is too old to restart from.
    pub confirmed: Place,
    /// See [`EraPlace::epoch_floor`].
    pub epoch_floor: u32,
}

/// How far one era came.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EraPlace {
    pub place: Place,
    /// The era's lowest new epoch. It is drawn at random, so it tells apart two eras that began from the same old disks.
    pub epoch_floor: u32,
}

/// A mark that two replicas have found true by their own logs, so that no one liar can make it up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedMark {
    pub mark: Mark,
    pub endorsements: Vec<Endorsement>,
}

/// A mark that a majority of its state's witnesses has signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    pub signed: SignedMark,
    /// Each with its signer's position in [`Electorate::members`].
    pub signatures: Vec<(u8, Signature)>,
}

/// A state from which a council could restart.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferedState {
    pub place: Place,
    /// The configuration and the state machine, encoded.
    pub state: Bytes,
    /// `None` for the end of a log that has no witnesses yet.
    pub mark: Option<SignedMark>,
}

/// Why a replica believes the state with which its log begins.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Basis {
    /// The council was founded with it, or the log is from a release that had no witnesses.
    #[default]
    Unmarked,
    Confirmed(Confirmation),
    /// It is the first of its era, and follows from this one. That is kept in case the era never confirms anything.
    Restarted(OfferedState),
}

impl Place {
    pub fn new(generation: u32, LogId { index, term }: LogId) -> Self {
        Self { generation, term, index }
    }

    pub fn log_id(self) -> LogId {
        LogId { index: self.index, term: self.term }
    }

    pub fn ballot(self) -> Ballot {
        Ballot { generation: self.generation, era: era_of(self.term) }
    }
}

impl EraPlace {
    pub fn is_in_era_of(self, other: Self) -> bool {
        (self.place.ballot(), self.epoch_floor) == (other.place.ballot(), other.epoch_floor)
    }
}

impl Mark {
    pub fn era_place(&self) -> EraPlace {
        EraPlace { place: self.place, epoch_floor: self.epoch_floor }
    }

    /// Runs `act` on what a replica signs.
    pub fn as_replica<T>(&self, act: impl FnOnce(Statement<'_>) -> T) -> T {
        act(Statement::Marks(&encode(self)))
    }

    /// Runs `act` on what a witness signs.
    pub fn as_witness<T>(&self, act: impl FnOnce(Statement<'_>) -> T) -> T {
        act(Statement::Witnesses(&encode(self)))
    }
}

impl Confirmation {
    /// The `signatures` of those who are not in the electorate are left out.
    pub fn new(signed: SignedMark, electorate: &Electorate, signatures: &[Endorsement]) -> Self {
        let members = electorate.members();
        let numbered =
            |one: &Endorsement| Some((members.binary_search(&one.signer).ok()? as u8, one.signature));
        Self { signed, signatures: signatures.iter().filter_map(numbered).collect() }
    }

    /// Whether a majority of `electorate` has signed. The replicas' signatures are not checked here.
    pub fn is_witnessed(&self, scope: Scope, electorate: &Electorate) -> bool {
        let members = electorate.members();
        let endorsement = |&(position, signature): &(u8, Signature)| {
            Some(Endorsement { signer: *members.get(usize::from(position))?, signature })
        };
        let given: Vec<_> = self.signatures.iter().take(members.len()).filter_map(endorsement).collect();
        electorate.lack_to_confirm(|peer| given.iter().any(|one| one.signer == peer)) == 0
            && self.signed.mark.as_witness(|statement| given.iter().all(|one| scope.verify(statement, one)))
    }
}

impl OfferedState {
    pub fn digest(&self) -> StateDigest {
        blake3::hash(&self.state).into()
    }
}
