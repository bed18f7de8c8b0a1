//! Which versions of the wire a build speaks. `docs/upgrades.md` says when to change them.

use serde::{Deserialize, Serialize};

/// A release that changes any message raises `newest`, and keeps `oldest` where the release before it can follow.
pub const WIRE_VERSIONS: Versions = Versions { oldest: 5, newest: 5 };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    pub oldest: u8,
    pub newest: u8,
}

impl Versions {
    /// The newest version that both speak, which all calls on their connection then use.
    pub fn agree(self, theirs: Self) -> Option<u8> {
        Some(self.newest.min(theirs.newest)).filter(|&agreed| agreed >= self.oldest.max(theirs.oldest))
    }
}
