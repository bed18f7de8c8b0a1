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

    /// The oldest handshake of the network that has the most, if that would still have as many as `route`'s.
    pub fn yielding_to(&self, route: Route) -> Option<ConnectionNumber> {
        let mut networks = BTreeMap::new();
        for (&number, &network) in &self.0 {
            networks.entry(network).or_insert((0, number)).0 += 1;
        }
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

    use hivemesh_testbed::{Links, run};
    use hivemesh_world::Socket;

    use super::*;
    use crate::{Identity, Net, NetConfig};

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

    #[test]
    fn unfinished_handshakes_from_a_few_networks_keep_nobody_else_from_connecting() {
        run(1, |bed| async move {
            bed.set_links(Links::steady(20.0));
            let start = |is_deaf| {
                let machine = bed.machine();
                machine.set_mbps(1000.0, 1000.0);
                let (world, socket) = machine.boot();
                let socket = if is_deaf { Arc::new(HalfDeaf(socket)) } else { socket };
                let founding = Some(hivemesh_ids::FoundingId(1.try_into().unwrap()));
                let config =
                    NetConfig { founding, ..NetConfig::new(Identity::generate(&mut bed.rng()), [0; 32]) };
                (Net::start(world, socket, config).unwrap(), machine.address())
            };
            let ((host, address), liars) = (start(false), [true; 8].map(start));
            let dial = move |net: Net| async move {
                net.dial(address, net.world().now() + Duration::from_secs(3)).await
            };
            let taken = || host.read(|transport| transport.connections.incoming_handshakes());
            for (liar, _) in liars.iter().cycle().take(1000) {
                let dial = dial(liar.clone());
                liar.world().spawn(async move { _ = dial.await });
                bed.sleep(Duration::from_millis(6)).await;
            }
            assert_eq!(taken(), PLACES + FRESH_PLACES);
            assert_eq!(dial(start(false).0).await, Ok(host.id()), "the member is kept waiting");
        });
    }
}
