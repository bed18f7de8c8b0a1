//! The addresses and host names in an invite.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::{Result, ensure};
use hivemesh_run::{HostName, Invite};
use hivemesh_world::real::routed_ip;

use crate::limits::DEFAULT_PORT;

/// An invite to the same run that leads only to `places`, each of which is HOST or HOST:PORT.
/// A name stays a name, so that the invite follows it when its address changes.
pub fn leading_to(invite: &Invite, places: &[String]) -> Result<Invite> {
    let (mut addresses, mut names) = (Vec::new(), Vec::new());
    for place in places {
        let (host, port) = host_and_port(place);
        let name = HostName { name: host.to_ascii_lowercase(), port };
        let found = name.resolve();
        ensure!(
            !found.is_empty(),
            "{place:?} is not an address that volunteers can reach; give an IP address or a name that has one, \
             as HOST, HOST:PORT or [IPV6]:PORT"
        );
        if is_literal(place) { addresses.extend(found) } else { names.push(name) }
    }
    Ok(invite.with_addresses(addresses).with_host_names(names))
}

/// A port that is no number comes out as 0.
fn host_and_port(place: &str) -> (&str, u16) {
    fn bare(host: &str) -> &str {
        host.strip_prefix('[').and_then(|host| host.strip_suffix(']')).unwrap_or(host)
    }
    match place.rsplit_once(':') {
        Some((host, port)) if bare(place).parse::<IpAddr>().is_err() => {
            (bare(host), port.parse().unwrap_or(0))
        }
        _ => (bare(place), DEFAULT_PORT),
    }
}

/// Whether it is an IP address, and no name.
pub fn is_literal(place: &str) -> bool {
    host_and_port(place).0.parse::<IpAddr>().is_ok()
}

/// Looks up the invite's host names, on a thread that may wait for the answers.
pub async fn resolved(invite: &Invite) -> Result<Invite> {
    let invite = invite.clone();
    Ok(tokio::task::spawn_blocking(move || invite.resolved()).await?)
}

/// This machine's address in each family that has a route, or else its loopback address.
pub fn own() -> Vec<SocketAddr> {
    let families = [IpAddr::from(Ipv4Addr::UNSPECIFIED), Ipv6Addr::UNSPECIFIED.into()];
    let routed: Vec<_> =
        families.into_iter().filter_map(routed_ip).map(|ip| (ip, DEFAULT_PORT).into()).collect();
    if routed.is_empty() { vec![(Ipv4Addr::LOCALHOST, DEFAULT_PORT).into()] } else { routed }
}

#[test]
fn an_ipv6_address_may_be_written_with_or_without_brackets_and_a_port() {
    let places =
        ["2001:db8::1:9", "[2001:db8::1]", "[2001:db8::1]:9", "192.0.2.1:9", "example.org", "[::1]:x"];
    let expected = [
        ("2001:db8::1:9", DEFAULT_PORT),
        ("2001:db8::1", DEFAULT_PORT),
        ("2001:db8::1", 9),
        ("192.0.2.1", 9),
        ("example.org", DEFAULT_PORT),
        ("::1", 0),
    ];
    assert_eq!(places.map(host_and_port), expected);
}
