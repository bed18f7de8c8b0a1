//! Proof of who owns a part.

use hivemesh_ids::{PartId, PeerId, Version};
use serde::{Deserialize, Serialize};

use super::{Bookmark, Chain, Endorsement, Statement, TrustStore};

/// Says that a council gave one epoch of a part to one peer. Anyone may check it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnershipCertificate {
    pub endorsements: Vec<Endorsement>,
    pub chain: Chain,
}

impl OwnershipCertificate {
    /// `None` unless enough of the `endorsements` are from the chain's signers.
    pub fn new(chain: &Chain, endorsements: &[Endorsement]) -> Option<Self> {
        Some(Self { endorsements: chain.signers().choose(endorsements)?, chain: chain.clone() })
    }

    /// Leaves out the certificates that a caller's `known` bookmarks cover, and adds a bookmark for the rest, so that
    /// they are sent only once.
    pub fn abridged(&self, known: &mut Vec<Bookmark>) -> Self {
        let abridged = Self { endorsements: self.endorsements.clone(), chain: self.chain.abridged(known) };
        known.extend(self.chain.bookmark());
        abridged
    }

    /// Whether `owner` was given `part` in the generation and epoch of `version`. Takes two signature checks,
    /// and two for each certificate that `trust` doesn't have.
    pub fn grants(&self, trust: &mut TrustStore, part: PartId, owner: PeerId, version: Version) -> bool {
        let (scope, statement) = (self.chain.scope, Statement::Owns { part, owner, epoch: version.epoch });
        scope.generation == version.generation
            && scope.councils.of(part) == scope.council
            && (trust.check(&self.chain, statement, &self.endorsements).is_some()
                || trust.is_signed_by_two(scope, statement, &self.endorsements))
    }
}
