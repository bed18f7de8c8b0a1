//! The organiser's current and past keys. The first one may have been replaced.

use hivemesh_ids::PeerId;

use crate::Net;

/// It follows the replacements that its node hears of.
#[derive(Clone)]
pub struct OrganiserKeys {
    first: PeerId,
    net: Option<Net>,
}

/// A key that is never replaced.
impl From<PeerId> for OrganiserKeys {
    fn from(first: PeerId) -> Self {
        Self { first, net: None }
    }
}

impl OrganiserKeys {
    pub fn new(first: PeerId, net: &Net) -> Self {
        Self { first, net: Some(net.clone()) }
    }

    pub fn current(&self) -> PeerId {
        self.replacements().last().map_or(self.first, |(_, key)| key)
    }

    /// The one key that may found councils of this generation. Councils that a replaced key had founded stay valid.
    pub fn for_generation(&self, generation: u32) -> PeerId {
        self.replacements()
            .filter(|&(before, _)| before < generation)
            .last()
            .map_or(self.first, |(_, key)| key)
    }

    /// The only node that may have founded councils of this generation, if that is known.
    pub fn founder_of(&self, generation: u32) -> Option<PeerId> {
        self.net.as_ref().filter(|_| generation == 0)?.read(|transport| transport.peers.policy().founder)
    }

    /// The generation and the anchor of the council's chain, if the present key has vouched for one.
    pub fn anchor_of(&self, council: u16) -> Option<(u32, [u8; 16])> {
        self.net.as_ref()?.read(|transport| transport.peers.policy().anchors.get(&council).copied())
    }

    /// Oldest first.
    pub fn all(&self) -> impl Iterator<Item = PeerId> + use<> {
        [self.first].into_iter().chain(self.replacements().map(|(_, key)| key))
    }

    fn replacements(&self) -> impl Iterator<Item = (u32, PeerId)> + use<> {
        self.net.as_ref().map(Net::replacements).unwrap_or_default().into_iter()
    }
}
