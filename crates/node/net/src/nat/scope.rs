//! Which addresses are on the internet at large, and which belong together.

use std::net::IpAddr;

/// False for this machine, its LAN, its provider's inner network, and groups of machines. A stranger must not be able
/// to have anything sent there.
pub fn is_public(ip: IpAddr) -> bool {
    match ip.to_canonical() {
        IpAddr::V4(ip) => {
            // "This network", carrier-grade NAT, and multicast with all that is reserved above it.
            let is_special = matches!(ip.octets(), [0, ..] | [100, 64..128, ..] | [224..=255, ..]);
            !(is_special || ip.is_loopback() || ip.is_private() || ip.is_link_local())
        }
        // Global unicast is 2000::/3.
        IpAddr::V6(ip) => ip.segments()[0] >> 13 == 1,
    }
}

/// What counts as one sender: an IPv4 address, or the IPv6 /48 that one customer may be given.
pub fn network_of(ip: IpAddr) -> IpAddr {
    match ip.to_canonical() {
        IpAddr::V6(ip) => IpAddr::V6((ip.to_bits() >> 80 << 80).into()),
        ip => ip,
    }
}

#[test]
fn a_customers_addresses_are_one_network() {
    let network = |ip: &str| network_of(ip.parse().unwrap()).to_string();
    assert_eq!(["2001:db8:7:1::1", "2001:db8:7:ffff::2"].map(network), ["2001:db8:7::"; 2]);
    assert_eq!(["11.0.0.1", "::ffff:11.0.0.1"].map(network), ["11.0.0.1"; 2]);
}

#[test]
fn only_the_internet_at_large_is_public() {
    let inner = "127.0.0.9 0.0.0.0 10.1.1.1 172.16.0.1 192.168.1.1 169.254.169.254 100.64.0.1 224.0.0.251 \
                 255.255.255.255 :: ::1 fe80::1 fd00::1 ff02::1 ::ffff:127.0.0.1";
    assert!(inner.split(' ').all(|ip| !is_public(ip.parse().unwrap())));
    assert!(["11.0.0.1", "100.128.0.1", "2a00::1"].iter().all(|ip| is_public(ip.parse().unwrap())));
}
