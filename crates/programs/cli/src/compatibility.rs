//! What a person should know about other versions of Hivemesh, and other foundings, among the run's nodes.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use hivemesh_net::{Compatibility, Mismatch, WIRE_VERSION};

use crate::words::plural;

/// This many addresses are enough to begin looking for their owners.
const ADDRESSES_SHOWN_MAX: usize = 5;

/// The protocol of each earlier release. A handshake carries only that.
const RELEASES: [(u8, &str); 4] =
    [(4, "1.0.0-rc.1"), (5, "1.0.0-rc.2"), (6, "1.0.0-rc.3"), (7, "1.0.0-rc.4")];

fn release(protocol: u8) -> String {
    let unknown = if protocol > WIRE_VERSION { "a newer release" } else { "an older release" };
    let mut known = RELEASES.into_iter().chain([(WIRE_VERSION, env!("CARGO_PKG_VERSION"))]);
    format!(
        "{} (protocol {protocol})",
        known.find(|&(its, _)| its == protocol).map_or(unknown, |(_, name)| name)
    )
}

/// For a swarm that speaks `theirs`.
pub fn releases(theirs: u8) -> String {
    format!("the swarm runs {}, and this is {}", release(theirs), release(WIRE_VERSION))
}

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

#[test]
fn every_protocol_since_the_first_release_has_its_releases_name() {
    assert_eq!(release(7), "1.0.0-rc.4 (protocol 7)");
    assert!((4..=WIRE_VERSION).all(|protocol| release(protocol).starts_with(char::is_numeric)));
}
