//! The organiser's calls about saves that are waited for, or were abandoned.

use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_net::{Identity, Signature, verify};
use serde::{Deserialize, Serialize};

use crate::codec::encode;

/// Anyone to leader. The reply has the council's generation too.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListWaiting {
    pub council: u16,
}

/// Organiser to leader. It names the saves, so that it can't be replayed against later ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GiveUp {
    pub council: u16,
    pub generation: u32,
    pub saves: Vec<(PartId, Option<Version>)>,
    signature: Signature,
}

impl GiveUp {
    const DOMAIN: &str = "hivemesh give up";

    pub fn sign(
        organiser: &Identity,
        council: u16,
        generation: u32,
        saves: Vec<(PartId, Option<Version>)>,
    ) -> Self {
        let signature = organiser.sign(Self::DOMAIN, &encode(&(generation, &saves)));
        Self { council, generation, saves, signature }
    }

    pub fn is_from(&self, organiser: PeerId) -> bool {
        verify(organiser, Self::DOMAIN, &encode(&(self.generation, &self.saves)), &self.signature)
    }
}

/// Organiser to leader. It names where each part's present branch begins, so that it can't be replayed against
/// saves that are abandoned later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Discard {
    pub council: u16,
    pub branches: Vec<(PartId, Version)>,
    signature: Signature,
}

impl Discard {
    const DOMAIN: &str = "hivemesh discard";

    pub fn sign(organiser: &Identity, council: u16, branches: Vec<(PartId, Version)>) -> Self {
        Self { council, signature: organiser.sign(Self::DOMAIN, &encode(&branches)), branches }
    }

    pub fn is_from(&self, organiser: PeerId) -> bool {
        verify(organiser, Self::DOMAIN, &encode(&self.branches), &self.signature)
    }
}

/// Organiser to leader: these parts are to go back to the saves that they went on without. Like [`Discard`], it names where each
/// present branch begins, so it takes effect once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reclaim {
    pub council: u16,
    pub branches: Vec<(PartId, Version)>,
    signature: Signature,
}

impl Reclaim {
    const DOMAIN: &str = "hivemesh reclaim";

    pub fn sign(organiser: &Identity, council: u16, branches: Vec<(PartId, Version)>) -> Self {
        Self { council, signature: organiser.sign(Self::DOMAIN, &encode(&branches)), branches }
    }

    pub fn is_from(&self, organiser: PeerId) -> bool {
        verify(organiser, Self::DOMAIN, &encode(&self.branches), &self.signature)
    }
}

/// The order, and the latest version that a part is to go back to.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReclaimUpTo {
    pub order: Reclaim,
    pub up_to: Option<Version>,
}
