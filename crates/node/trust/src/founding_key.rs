//! The root of a council's chain. The organiser's key certifies a founding key, which names the council's founder.
//!
//! The founding key signs nothing else, and is never sent to a voter.

use std::fmt;

use hivemesh_ids::{Councils, PartId, PeerId};
use hivemesh_net::{Identity, Signature, verify};
use serde::{Deserialize, Serialize};

use super::{Chain, OwnershipCertificate, Scope, Signers, SignersCertificate, Statement};

const ROOT_DOMAIN: &str = "hivemesh council seal";

/// The key with which a node founds councils. It holds a secret, so give it to one node, once.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundingKey {
    seed: [u8; 32],
    root_certificate: RootCertificate,
}

/// The organiser's signature on the public half of a founding key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RootCertificate {
    /// `None` for all of the run's councils.
    council: Option<u16>,
    generation: u32,
    key: PeerId,
    signature: Signature,
}

impl FoundingKey {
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
        let signature = organiser.sign(ROOT_DOMAIN, &signed_bytes(&(council, generation, key)));
        Self { seed, root_certificate: RootCertificate { council, generation, key, signature } }
    }

    pub fn council(&self) -> Option<u16> {
        self.root_certificate.council
    }

    pub fn generation(&self) -> u32 {
        self.root_certificate.generation
    }

    pub fn is_from(&self, organiser: PeerId) -> bool {
        self.root_certificate.is_from(organiser)
    }

    /// The chain of a council whose only voter is `founder`.
    pub fn found(&self, council: u16, councils: impl Into<Councils>, founder: PeerId) -> Chain {
        let scope = Scope { council, councils: councils.into(), generation: self.generation() };
        let signers = Signers { number: 1, peers: vec![founder], sole: vec![founder] };
        let endorsements = vec![scope.endorse(&Identity::from_seed(self.seed), Statement::Signers(&signers))];
        let last = SignersCertificate { signers, endorsements };
        Chain { scope, root_certificate: Some(self.root_certificate.clone()), earlier: Vec::new(), last }
    }

    /// A number that all of a council's leaders agree on, and that no other member can guess.
    pub fn salt(&self, council: u16) -> u32 {
        let hash = blake3::keyed_hash(&self.seed, &signed_bytes(&council));
        u32::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
    }

    /// For tests of other layers: an ownership certificate from a run's only council, with this key as its founder.
    pub fn ownership_certificate(&self, owner: PeerId, part: PartId, epoch: u32) -> OwnershipCertificate {
        let key = Identity::from_seed(self.seed);
        let chain = self.found(0, 1, key.id());
        OwnershipCertificate {
            endorsements: vec![chain.scope.endorse(&key, Statement::Owns { part, owner, epoch })],
            chain,
        }
    }
}

impl fmt::Debug for FoundingKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Warrant").field("seal", &self.root_certificate).finish_non_exhaustive()
    }
}

impl RootCertificate {
    pub fn is_from(&self, organiser: PeerId) -> bool {
        let message = signed_bytes(&(self.council, self.generation, self.key));
        verify(organiser, ROOT_DOMAIN, &message, &self.signature)
    }

    pub fn covers(&self, scope: Scope) -> bool {
        self.generation == scope.generation
            && scope.council < scope.councils.count
            && self.council.is_none_or(|council| council == scope.council)
    }

    /// Who signs a chain's first certificate.
    pub fn signers(&self) -> Signers {
        Signers { number: 0, peers: vec![self.key], sole: vec![self.key] }
    }
}

fn signed_bytes(fields: &impl Serialize) -> Vec<u8> {
    crate::encode(fields)
}
