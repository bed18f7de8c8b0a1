//! How the organiser's present key says which chain is a council's own.
//!
//! A founder can begin another chain at any time, and so can a replaced key. Both are genuine, and a newcomer can't tell
//! them from the true one.

use std::cmp::Ordering;

use super::{Chain, TrustStore};

impl Chain {
    /// Every later chain of this history matches it. Once the founder has handed the council over, no other does.
    pub fn anchor(&self) -> [u8; 16] {
        if !self.signers().sole.is_empty() {
            return self.founders_anchor();
        }
        digest(&("handover", Vec::from_iter(self.made_alone().map(|one| &one.signers))))
    }

    fn founders_anchor(&self) -> [u8; 16] {
        digest(&("founder", self.founder()))
    }
}

impl TrustStore {
    /// Whether the organiser has vouched for another chain. It then speaks for nobody, genuine or not.
    pub fn is_void(&self, chain: &Chain) -> bool {
        let (keys, scope) = (&self.organiser, chain.scope);
        keys.anchor_of(scope.council).is_some_and(|(generation, anchor)| {
            match scope.generation.cmp(&generation) {
                // It gives way to the later one anyway, and its saves may yet be wanted.
                Ordering::Less => false,
                Ordering::Equal => anchor != chain.anchor() && anchor != chain.founders_anchor(),
                Ordering::Greater => keys.for_generation(scope.generation) != keys.current(),
            }
        })
    }

    /// The organiser's word may come after the chain.
    pub(crate) fn forget_if_void(&mut self, council: u16) {
        if self.newest(council).is_some_and(|known| self.is_void(known)) {
            self.chains.remove(&council);
        }
    }
}

fn digest(value: &impl serde::Serialize) -> [u8; 16] {
    let hash = blake3::derive_key("hivemesh council anchor", &crate::encode(value));
    std::array::from_fn(|at| hash[at])
}
