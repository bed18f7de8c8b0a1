//! How anyone can tell a council's leader from a member who only says so.
//!
//! The organiser's key endorses a key for the council, once. That key is kept in the council's own
//! state, and each leader signs its mandate with it. So the chain is two links long however often
//! the voters change, and only someone who has sat on a council can speak for one.

use std::fmt;

use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_net::{Identity, Signature, verify};
use serde::{Deserialize, Serialize};

const SEAL_DOMAIN: &str = "hivemesh council seal";
const DEED_DOMAIN: &str = "hivemesh deed";
const MANDATE_DOMAIN: &str = "hivemesh council mandate";

/// The organiser's leave to found councils. It holds a secret: give it to one node, once.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warrant {
    seed: [u8; 32],
    seal: Seal,
}

/// The public half of a warrant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Seal {
    /// `None` for all of the run's councils.
    council: Option<u16>,
    generation: u32,
    key: PeerId,
    signature: Signature,
}

/// Says who led a council in one term. Anyone may pass it on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mandate {
    pub council: u16,
    pub term: u64,
    pub leader: PeerId,
    seal: Seal,
    signature: Signature,
}

/// A council's word that it gave one epoch of a part to one peer. Anyone may check it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deed {
    seal: Seal,
    signature: Signature,
}

impl Warrant {
    /// For the first councils of a run.
    pub fn founding(organiser: &Identity) -> Self {
        Self::issue(organiser, None, 0)
    }

    /// For a council that has lost its majority for good. `generation` must be higher than any
    /// that was used for this council before, or two sets of weights could share a version.
    pub fn recovery(organiser: &Identity, council: u16, generation: u32) -> Self {
        Self::issue(organiser, Some(council), generation)
    }

    fn issue(organiser: &Identity, council: Option<u16>, generation: u32) -> Self {
        let material = signed_bytes(&(organiser.seed(), council, generation));
        let seed = blake3::derive_key("hivemesh council key", &material);
        let key = Identity::from_seed(seed).id();
        let signature = organiser.sign(SEAL_DOMAIN, &signed_bytes(&(council, generation, key)));
        Self { seed, seal: Seal { council, generation, key, signature } }
    }

    pub(crate) fn council(&self) -> Option<u16> {
        self.seal.council
    }

    pub(crate) fn generation(&self) -> u32 {
        self.seal.generation
    }

    pub(crate) fn is_from(&self, organiser: PeerId) -> bool {
        self.seal.is_from(organiser)
    }

    /// Goes with each message between two seats. It proves to a voter whose roster is behind that the sender has sat here.
    pub(crate) fn pass(&self, council: u16, from: PeerId, to: PeerId) -> [u8; 16] {
        let hash = blake3::keyed_hash(&self.seed, &signed_bytes(&(council, from, to)));
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    /// A number that all of a council's leaders agree on, and that no other member can guess.
    pub(crate) fn salt(&self, council: u16) -> u32 {
        let hash = blake3::keyed_hash(&self.seed, &signed_bytes(&council));
        u32::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
    }

    /// Signs for each part that `owner` has it in that epoch. Councils do this; it is public for tests of other layers.
    pub fn deeds(&self, owner: PeerId, parts: &[(PartId, u32)]) -> Vec<Deed> {
        let key = Identity::from_seed(self.seed);
        let sign = |&(part, epoch)| key.sign(DEED_DOMAIN, &signed_bytes(&(part, owner, epoch)));
        parts
            .iter()
            .map(|part: &(PartId, u32)| Deed { seal: self.seal.clone(), signature: sign(part) })
            .collect()
    }

    pub(crate) fn mandate(&self, council: u16, term: u64, leader: PeerId) -> Mandate {
        let message = signed_bytes(&(council, term, leader));
        let signature = Identity::from_seed(self.seed).sign(MANDATE_DOMAIN, &message);
        Mandate { council, term, leader, seal: self.seal.clone(), signature }
    }
}

impl fmt::Debug for Warrant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Warrant").field("seal", &self.seal).finish_non_exhaustive()
    }
}

impl Seal {
    fn is_from(&self, organiser: PeerId) -> bool {
        let message = signed_bytes(&(self.council, self.generation, self.key));
        verify(organiser, SEAL_DOMAIN, &message, &self.signature)
    }
}

impl Deed {
    /// Whether `owner` was given `part` in the generation and epoch of `version`. Takes two signature checks.
    pub fn grants(&self, organiser: PeerId, part: PartId, owner: PeerId, version: Version) -> bool {
        self.seal.generation == version.generation
            && verify(
                self.seal.key,
                DEED_DOMAIN,
                &signed_bytes(&(part, owner, version.epoch)),
                &self.signature,
            )
            && self.seal.is_from(organiser)
    }
}

impl Mandate {
    pub fn generation(&self) -> u32 {
        self.seal.generation
    }

    /// Of two mandates for one council, the one with the higher rank came later.
    pub fn rank(&self) -> (u32, u64) {
        (self.generation(), self.term)
    }

    pub fn is_from(&self, organiser: PeerId) -> bool {
        let message = signed_bytes(&(self.council, self.term, self.leader));
        self.seal.council.is_none_or(|council| council == self.council)
            && verify(self.seal.key, MANDATE_DOMAIN, &message, &self.signature)
            && self.seal.is_from(organiser)
    }
}

fn signed_bytes(fields: &impl Serialize) -> Vec<u8> {
    crate::codec::encode(fields)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deed_holds_only_for_its_part_owner_and_epoch() {
        let (organiser, owner) = (Identity::from_seed([1; 32]), PeerId([2; 32]));
        let deed = Warrant::founding(&organiser).deeds(owner, &[(PartId(5), 3)]).remove(0);
        let version = Version { generation: 0, epoch: 3, step: 40 };
        assert!(deed.grants(organiser.id(), PartId(5), owner, version));

        assert!(!deed.grants(organiser.id(), PartId(6), owner, version));
        assert!(!deed.grants(organiser.id(), PartId(5), PeerId([3; 32]), version));
        assert!(!deed.grants(organiser.id(), PartId(5), owner, Version { epoch: 4, ..version }));
        assert!(!deed.grants(organiser.id(), PartId(5), owner, Version { generation: 1, ..version }));
        assert!(!deed.grants(owner, PartId(5), owner, version));
    }

    #[test]
    fn a_mandate_holds_only_as_its_council_signed_it() {
        let (organiser, stranger) = (Identity::from_seed([1; 32]), Identity::from_seed([2; 32]));
        let leader = PeerId([3; 32]);
        let mandate = Warrant::founding(&organiser).mandate(4, 7, leader);
        assert!(mandate.is_from(organiser.id()));

        assert!(!Mandate { leader: stranger.id(), ..mandate.clone() }.is_from(organiser.id()));
        assert!(!Mandate { term: 8, ..mandate }.is_from(organiser.id()));
        assert!(!Warrant::founding(&stranger).mandate(4, 7, leader).is_from(organiser.id()));
        assert!(!Warrant::recovery(&organiser, 3, 1).mandate(4, 7, leader).is_from(organiser.id()));
    }
}
