//! What a person should know about other versions of Hivemesh, and other foundings, among the run's nodes.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use hivemesh_net::{Compatibility, Mismatch};

use crate::words::plural;

/// This many addresses are enough to begin looking for their owners.
const ADDRESSES_SHOWN_MAX: usize = 5;

/// What concerns this node's own volunteer.
pub fn troubles(compatibility: &Compatibility) -> impl Iterator<Item = String> {
    let refusing = compatibility.too_new().count();
    let age = (refusing > 0).then(|| {
        format!(
            "this version of Hivemesh is too old for {} of the run; install the newest",
            plural(refusing, "member")
        )
    });
    let twin = compatibility.mismatches.iter().find(|(_, why)| *why == Mismatch::Founding);
    age.into_iter().chain(twin.map(|(address, _)| {
        format!(
            "the run's key has founded two separate swarms, and the node at {address} is in the other; \
             nothing passes between them, and the organiser should say which to keep"
        )
    }))
}

/// For the organiser, who can ask their owners to upgrade.
pub fn too_old(addresses: &BTreeSet<SocketAddr>) -> Option<String> {
    let shown: Vec<_> = addresses.iter().take(ADDRESSES_SHOWN_MAX).map(SocketAddr::to_string).collect();
    (!shown.is_empty()).then(|| {
        format!(
            "too old a version of Hivemesh keeps {} out of the run, at {}; ask for an upgrade",
            plural(addresses.len(), "node"),
            shown.join(", ")
        )
    })
}
