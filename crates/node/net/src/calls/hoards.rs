//! What QUIC keeps for peers: messages that they haven't acknowledged, and bytes that follow a gap.
//!
//! An honest peer lets go of both within a few round trips, so the link's rate bounds them. Only what is kept for
//! longer is counted. QUIC's windows bound that for each connection, but keys cost nothing.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use quinn_proto::StreamId;

use super::CallLayer;
use super::exchange::{CallSide, Reading};
use crate::handles::ConnectionNumber;
use crate::limits::{CALL_TIME_MAX, QUANTUM_BYTES, WINDOW_BYTES_MAX};
use crate::transport::{Connection, Transport};

/// Ten of the longest round trips.
const OVERDUE_AFTER: Duration = Duration::from_secs(10);
/// For all connections together.
const OVERDUE_BYTES_MAX: usize = 32 << 20;

/// A message that QUIC has been given the whole of.
pub struct Delivery {
    pub stream: StreamId,
    pub bytes: usize,
    pub is_reply: bool,
    pub since: Instant,
}

impl CallLayer {
    /// The connections that must be closed to get back within the limit. Those that have kept memory longest go first.
    pub fn hoarders(&self, transport: &mut Transport) -> Vec<ConnectionNumber> {
        let now = transport.now;
        transport.connections.values_mut().for_each(forget_delivered);
        let mut headless = BTreeMap::new();
        for (&(number, _), exchange) in &self.exchanges {
            if exchange.side == CallSide::Server && matches!(exchange.reading, Reading::Header(_)) {
                headless.entry(number).or_insert(exchange.expires - CALL_TIME_MAX);
            }
        }
        let hoard = |(number, connection): (_, &Connection)| {
            let is_overdue = |since: &Instant| now - *since > OVERDUE_AFTER;
            let unacked = || connection.calls.deliveries.iter().filter(|one| is_overdue(&one.since));
            let unread = headless.get(&number).copied().into_iter().chain(connection.unread_since());
            let unread = unread.filter(is_overdue).min();
            let since = unacked().map(|one| one.since).chain(unread).min()?;
            // QUIC doesn't say how much follows a gap, so it is taken to be as much as may.
            let received = connection.quic.stats().udp_rx.bytes.min(connection.calls.window_bytes.into());
            let sent = unacked().map(|one| one.bytes).sum::<usize>().min(WINDOW_BYTES_MAX as usize);
            Some((since, number, sent + unread.map_or(0, |_| received as usize)))
        };
        let mut hoards: Vec<_> = transport.connections.iter().filter_map(hoard).collect();
        hoards.sort_unstable();
        let mut total: usize = hoards.iter().map(|&(.., bytes)| bytes).sum();
        let too_many = hoards.into_iter().take_while(|&(.., bytes)| {
            let is_over = total > OVERDUE_BYTES_MAX;
            total -= bytes;
            is_over
        });
        too_many.map(|(_, number, _)| number).collect()
    }
}

fn forget_delivered(Connection { quic, calls, transfers, .. }: &mut Connection) {
    // QUIC forgets a stream once all of it has been acknowledged.
    calls.deliveries.retain(|one| quic.send_stream(one.stream).stopped().is_ok());
    calls.deliveries.shrink_to_fit();
    // Many short replies that are lost take the link as one long one does.
    let replies = calls.deliveries.iter().filter(|one| one.is_reply);
    transfers.choke.has_had_long_reply |= replies.map(|one| one.bytes).sum::<usize>() > QUANTUM_BYTES;
}
