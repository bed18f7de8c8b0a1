//! Spares an address that answers no handshake.
//!
//! Whoever is there pays for what arrives: a volunteer whose node rests, or a stranger. So after a while the address is
//! sent only probes of a few bytes, and the handshake follows when one is answered.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::Transport;
use crate::Purpose;
use crate::limits::CONNECTIONS_MAX;
use crate::wire::envelope::{Packet, Route};

/// What two dials send by one route, with all their repeats.
const UNANSWERED_PACKETS_MAX: u32 = 56;
/// Each probe lengthens the wait for the next by this much, up to the longest. That is 14 MB in a month.
const PROBE_GAP_STEP: Duration = Duration::from_millis(25);
const PROBE_GAP_MAX: Duration = Duration::from_secs(8);
/// A node of another run answers no probe, but refuses a handshake with its reason.
const HANDSHAKE_EVERY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct SilentAddresses(BTreeMap<SocketAddr, Silence>);

struct Silence {
    packets: u32,
    last_packet: Instant,
    probes: u32,
    last_probe: Instant,
    /// The routes that the last probe has taken. A dial takes all of its own at once.
    probed_by: Vec<Route>,
}

impl SilentAddresses {
    fn of(&mut self, address: SocketAddr, now: Instant) -> &mut Silence {
        if self.0.len() >= 2 * CONNECTIONS_MAX {
            let mut used = Vec::from_iter(self.0.values().map(Silence::last_used));
            let median = *used.select_nth_unstable(CONNECTIONS_MAX).1;
            self.0.retain(|_, silence| silence.last_used() > median);
        }
        self.0.entry(address).or_insert(Silence {
            packets: 0,
            last_packet: now,
            probes: 0,
            last_probe: now,
            probed_by: Vec::new(),
        })
    }
}

impl Silence {
    fn last_used(&self) -> Instant {
        self.last_packet.max(self.last_probe)
    }
}

impl Transport {
    /// Sends a packet of a dial that has had no answer, or a probe in its place, or nothing.
    pub(super) fn send_sparingly(&mut self, route: Route, packet: Packet<'_>, purpose: Purpose) {
        let (now, silence) = (self.now, self.silent_addresses.of(route.remote(), self.now));
        let gap = (PROBE_GAP_STEP * silence.probes).min(PROBE_GAP_MAX);
        if silence.packets < UNANSWERED_PACKETS_MAX || now - silence.last_packet >= HANDSHAKE_EVERY {
            (silence.packets, silence.last_packet) = (silence.packets + 1, now);
            return self.link.send(now, route, packet, purpose);
        }
        if now - silence.last_probe >= gap {
            (silence.probes, silence.last_probe, silence.probed_by) = (silence.probes + 1, now, Vec::new());
        }
        if silence.last_probe == now && !silence.probed_by.contains(&route) {
            silence.probed_by.push(route);
            self.link.send(now, route, Packet::Probe([0; 8]), purpose);
        }
    }

    /// A node has sent something from that address. The dials that were held back go ahead at once.
    pub fn end_silence(&mut self, address: SocketAddr) {
        if self.silent_addresses.0.remove(&address).is_some_and(|silence| silence.probes > 0) {
            let mut dials = self.connections.select(|connection| connection.is_unanswered_dial());
            dials.retain(|&dial| self.handshake_routes(dial).iter().any(|route| route.remote() == address));
            dials.into_iter().for_each(|dial| self.probe_all_routes(dial));
        }
    }
}
