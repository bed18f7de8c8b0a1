//! The certificates by which anyone can tell a council's decisions from one member's claims. Nothing here does I/O.
//!
//! Voters share no secret. Each signs with its own key, and a council's statement takes two signatures, so that one
//! is honest. A [`Chain`] of certificates leads from the organiser's [`FoundingKey`] to the replicas that may sign
//! now. They sign a [`LeaderCertificate`] for each leader, and an [`OwnershipCertificate`] for each epoch of a part.

mod anchor;
#[cfg(any(test, feature = "hostile"))]
mod attack;
mod chain;
mod founding_key;
mod leader_certificate;
mod ownership_certificate;
mod signers;
#[cfg(test)]
mod tests;

pub use chain::{Bookmark, Chain, SignersCertificate, TrustStore};
pub use founding_key::FoundingKey;
pub use leader_certificate::{LeaderCertificate, Precedence};
pub use ownership_certificate::OwnershipCertificate;
pub use signers::{Endorsement, REPLICAS_MAX, SIGNERS, Scope, Signers, Statement};

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}
