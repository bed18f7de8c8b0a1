//! The places for unfinished handshakes that others have begun. Whose one is shows only when it ends, so they are shared
//! out by network.

use std::collections::BTreeMap;
use std::net::IpAddr;

use crate::handles::ConnectionNumber;
use crate::network_of;
use crate::wire::envelope::Route;

/// It allows 100 a second at round trips of 1 s, several times over.
const PLACES: usize = 512;
/// The further places for those that have repeated a token of ours, as no recorded packet can.
const FRESH_PLACES: usize = 128;
/// A guess at how many a household or a relay has at once. A network with as many is the first to wait.
const CROWD: usize = 16;

#[derive(Default)]
pub(super) struct HandshakePlaces(BTreeMap<ConnectionNumber, IpAddr>);

impl HandshakePlaces {
    pub fn taken(&self) -> usize {
        self.0.len()
    }

    pub fn has_room(&self, is_fresh: bool) -> bool {
        self.taken() < PLACES + if is_fresh { FRESH_PLACES } else { 0 }
    }

    pub fn take(&mut self, number: ConnectionNumber, route: Route) {
        self.0.insert(number, network_of(route.remote().ip()));
    }

    pub fn free(&mut self, number: ConnectionNumber) {
        self.0.remove(&number);
    }

    pub fn is_crowd(&self, route: Route) -> bool {
        let network = network_of(route.remote().ip());
        self.0.values().filter(|&&other| other == network).count() >= CROWD
    }

    pub fn has_crowd(&self) -> bool {
        self.networks().values().any(|&(count, _)| count >= CROWD)
    }

    /// How many each has, and its oldest.
    fn networks(&self) -> BTreeMap<IpAddr, (usize, ConnectionNumber)> {
        let mut networks = BTreeMap::new();
        for (&number, &network) in &self.0 {
            networks.entry(network).or_insert((0, number)).0 += 1;
        }
        networks
    }

    /// The oldest handshake of the network that has the most, if that would still have as many as `route`'s.
    pub fn yielding_to(&self, route: Route) -> Option<ConnectionNumber> {
        let networks = self.networks();
        let own = networks.get(&network_of(route.remote().ip())).map_or(0, |&(count, _)| count);
        networks.into_values().max().filter(|&(most, _)| most > own + 1).map(|(_, oldest)| oldest)
    }
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::net::SocketAddr;
    use std::sync::Arc;
    use std::task::{Context, Poll, ready};
    use std::time::Duration;

    use futures::future::{join, join_all};
    use hivemesh_ids::PeerId;
    use hivemesh_testbed::{Links, Testbed, run};
    use hivemesh_world::Socket;

    use super::*;
    use crate::{DialError, Identity, Net, NetConfig};

    /// It hears only short packets. So it repeats a token, and finishes no handshake.
    struct HalfDeaf(Arc<dyn Socket>);

    impl Socket for HalfDeaf {
        fn send(&self, to: SocketAddr, packet: &[u8]) {
            self.0.send(to, packet);
        }

        fn send_aside(&self, to: SocketAddr, packet: &[u8]) {
            self.0.send_aside(to, packet);
        }

        fn poll_recv(
            &self,
            cx: &mut Context<'_>,
            buffer: &mut [u8],
        ) -> Poll<io::Result<(usize, SocketAddr)>> {
            loop {
                let (length, from) = ready!(self.0.poll_recv(cx, buffer))?;
                if length < 200 {
                    return Poll::Ready(Ok((length, from)));
                }
            }
        }

        fn local_addr(&self) -> SocketAddr {
            self.0.local_addr()
        }
    }

    fn start(bed: &Testbed, is_deaf: bool, mbps: f64) -> (Net, SocketAddr) {
        let machine = bed.machine();
        machine.set_mbps(mbps, 1000.0);
        let (world, socket) = machine.boot();
        let socket = if is_deaf { Arc::new(HalfDeaf(socket)) } else { socket };
        let founding = Some(hivemesh_ids::FoundingId(1.try_into().unwrap()));
        let config = NetConfig { founding, ..NetConfig::new(Identity::generate(&mut bed.rng()), [0; 32]) };
        (Net::start(world, socket, config).unwrap(), machine.address())
    }

    async fn dial(net: Net, address: SocketAddr) -> Result<PeerId, DialError> {
        net.dial(address, net.world().now() + Duration::from_secs(3)).await
    }

    async fn flood(bed: &Testbed, address: SocketAddr, networks: usize, dials: usize, pause: Duration) {
        let liars = Vec::from_iter((0..networks).map(|_| start(bed, true, 1000.0).0));
        for liar in liars.iter().cycle().take(dials) {
            let dial = dial(liar.clone(), address);
            liar.world().spawn(async move { _ = dial.await });
            bed.sleep(pause).await;
        }
    }

    #[test]
    fn unfinished_handshakes_from_a_few_networks_keep_nobody_else_from_connecting() {
        connect_though_networks_take_places(8, PLACES);
    }

    /// None of them is a crowd.
    #[test]
    fn unfinished_handshakes_in_every_place_keep_nobody_else_from_connecting() {
        connect_though_networks_take_places(50, PLACES + FRESH_PLACES);
    }

    fn connect_though_networks_take_places(networks: usize, places: usize) {
        run(1, |bed| async move {
            bed.set_links(Links::steady(20.0));
            let (host, address) = start(&bed, false, 1000.0);
            let taken = || host.read(|transport| transport.connections.incoming_handshakes());
            flood(&bed, address, networks, 1000, Duration::from_millis(6)).await;
            assert_eq!(taken(), places);
            let outcome = dial(start(&bed, false, 1000.0).0, address).await;
            assert_eq!(outcome, Ok(host.id()), "the member is kept waiting");
        });
    }

    /// Ten members dial during a flood of 500 handshakes a second. To answer them all would take several times a home's uplink.
    fn connect_during_a_flood(networks: usize, up_mbps: f64) {
        run(1, |bed| async move {
            bed.set_links(Links::steady(20.0));
            let (host, address) = start(&bed, false, up_mbps);
            let dial_meanwhile = async |step: u32| {
                bed.sleep(Duration::from_millis(300) * step).await;
                let began = bed.now();
                (dial(start(&bed, false, 1000.0).0, address).await, bed.now() - began)
            };
            let flood = flood(&bed, address, networks, 2000, Duration::from_millis(2));
            let outcomes = join(flood, join_all((3..13).map(dial_meanwhile))).await.1;
            let is_prompt = |(outcome, took): &(_, Duration)| *outcome == Ok(host.id()) && took.as_secs() < 1;
            assert!(outcomes.iter().all(is_prompt), "members are kept waiting: {outcomes:?}");
        });
    }

    #[test]
    fn a_flood_of_handshakes_from_a_few_networks_keeps_nobody_else_from_connecting() {
        [5.0, 1000.0].into_iter().for_each(|up_mbps| connect_during_a_flood(8, up_mbps));
    }

    /// None of them is a crowd.
    #[test]
    #[should_panic(expected = "members are kept waiting")]
    fn known_bug_a_flood_of_handshakes_from_a_hundred_networks_keeps_nobody_else_from_connecting() {
        connect_during_a_flood(100, 5.0);
    }
}
