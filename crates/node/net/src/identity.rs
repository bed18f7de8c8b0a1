//! A node's key, and signatures that can't be moved from one use to another.

mod known;

use std::fmt;
use std::sync::Arc;

use hivemesh_ids::PeerId;
use hivemesh_world::Rng;
use rand::Rng as _;
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

/// An Ed25519 key pair. Cheap to clone.
#[derive(Clone)]
pub struct Identity(Arc<Keys>);

struct Keys {
    seed: [u8; 32],
    pair: Ed25519KeyPair,
    id: PeerId,
}

/// In two halves, because serde stops at arrays of 32.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Signature([[u8; 32]; 2]);

impl Identity {
    pub fn generate(rng: &mut Rng) -> Self {
        Self::from_seed(rng.random())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed");
        let id = PeerId(pair.public_key().as_ref().try_into().expect("a public key is 32 bytes"));
        Self(Arc::new(Keys { seed, pair, id }))
    }

    /// The secret from which [`Identity::from_seed`] makes this identity again.
    pub fn seed(&self) -> [u8; 32] {
        self.0.seed
    }

    pub fn id(&self) -> PeerId {
        self.0.id
    }

    /// `domain` names what is being signed, so that the signature is good for nothing else.
    pub fn sign(&self, domain: &str, message: &[u8]) -> Signature {
        let mut signature = Signature::default();
        signature.0.as_flattened_mut().copy_from_slice(&self.sign_bare(&digest(domain, message)));
        signature
    }

    /// For TLS, whose transcripts are longer than a digest and so are never mistaken for one.
    pub(crate) fn sign_bare(&self, message: &[u8]) -> Vec<u8> {
        let signature = self.0.pair.sign(message).as_ref().to_vec();
        known::or_verify(self.id(), message, &signature, || true);
        signature
    }

    /// For many nodes on one thread. While `run` runs, a signature that one of them has made or verified is not
    /// verified again.
    pub fn sharing_verifications<T>(run: impl FnOnce() -> T) -> T {
        known::during(run)
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Identity({:?})", self.id())
    }
}

/// Whether `signer` made `signature` with [`Identity::sign`], for this domain and message.
pub fn verify(signer: PeerId, domain: &str, message: &[u8], signature: &Signature) -> bool {
    verify_bare(signer, &digest(domain, message), signature.0.as_flattened())
}

pub(crate) fn verify_bare(signer: PeerId, message: &[u8], signature: &[u8]) -> bool {
    let verify = || UnparsedPublicKey::new(&ED25519, signer.0).verify(message, signature).is_ok();
    known::or_verify(signer, message, signature, verify)
}

fn digest(domain: &str, message: &[u8]) -> [u8; 32] {
    blake3::derive_key(domain, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_holds_only_for_its_signer_domain_and_message() {
        let (signer, other) = (Identity::from_seed([1; 32]), Identity::from_seed([2; 32]));
        let signature = signer.sign("record", b"text");
        assert!(verify(signer.id(), "record", b"text", &signature));
        assert!(!verify(other.id(), "record", b"text", &signature));
        assert!(!verify(signer.id(), "order", b"text", &signature));
        assert!(!verify(signer.id(), "record", b"test", &signature));
        for _twice in 0..2 {
            assert!(!verify(signer.id(), "record", b"text", &other.sign("record", b"text")));
        }
    }

    #[test]
    fn sharing_verifications_changes_no_verdict() {
        Identity::sharing_verifications(a_signature_holds_only_for_its_signer_domain_and_message);
    }
}
