//! What peers may send us. QUIC's windows and stream limits grow with demand, within totals for the whole node.
//!
//! As in Homa, the first bytes of a message are unscheduled, and the rest keep to a rate that the receiver grants.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use quinn_proto::Dir;

use super::grant_use::GrantUse;
use super::hoards::Delivery;
use crate::Class;
use crate::handles::{CallNumber, StreamKey};
use crate::limits::{
    BACKED_OFF_UNSCHEDULED_BYTES, GRANT_PERIOD, INITIAL_STREAMS, INITIAL_WINDOW_BYTES, SILENCE_MAX,
    WINDOW_BYTES_MAX,
};
use crate::pace::unscheduled_bytes;
use crate::transport::{Connection, Transport};
use crate::wire::message::ControlMessage;

/// Calls in flight on one connection.
pub const STREAMS_MAX: u32 = 1024;
/// Streams beyond the initial ones, on all connections together. QUIC keeps 350 bytes for each until its connection
/// ends, so this is 23 MB (journal/overload.md).
pub const EXTRA_STREAMS_MAX: u64 = 64 << 10;
/// Window beyond the initial one, on all connections together. It is twice what a gigabit link has in flight.
const EXTRA_WINDOW_BYTES_MAX: usize = 256 << 20;
/// A grant is sent again only if it has changed by this share.
const GRANT_CHANGE_MIN: f64 = 0.04;

const _: () = assert!(INITIAL_STREAMS <= STREAMS_MAX);

/// What this layer keeps for each connection.
pub struct PerConnection {
    pub(super) exchanges: usize,
    /// Calls that are waiting for the peer to allow another stream.
    pub(super) waiting: Vec<CallNumber>,
    pub(super) is_peer_backing_off: bool,
    /// What we last told the peer in a [`ControlMessage::BackingOff`].
    told_backing_off: bool,
    pub(super) window_bytes: u32,
    /// The size of the bodies that have begun to arrive since the last tick.
    admitted_bytes: usize,
    /// The bytes a second that we last granted the peer.
    granted_rate: f64,
    /// It has begun a long message, and may not rely on an old grant for that.
    awaits_grant: bool,
    pub(super) grant_use: GrantUse,
    pub(super) deliveries: Vec<Delivery>,
    /// The replies that have overtaken others because the connection was new.
    pub(super) favoured_bytes: usize,
}

impl Default for PerConnection {
    fn default() -> Self {
        Self {
            exchanges: 0,
            favoured_bytes: 0,
            waiting: Vec::new(),
            is_peer_backing_off: false,
            told_backing_off: false,
            window_bytes: INITIAL_WINDOW_BYTES,
            admitted_bytes: 0,
            granted_rate: 0.0,
            awaits_grant: false,
            grant_use: GrantUse::default(),
            deliveries: Vec::new(),
        }
    }
}

impl PerConnection {
    pub fn is_idle(&self) -> bool {
        self.exchanges == 0 && self.waiting.is_empty()
    }

    pub fn take_waiting(&mut self) -> Vec<CallNumber> {
        std::mem::take(&mut self.waiting)
    }

    pub fn on_backing_off(&mut self, is_backing_off: bool) {
        self.is_peer_backing_off = is_backing_off;
    }
}

pub struct FlowControl {
    extra_window_bytes: usize,
    extra_streams: u64,
    /// The streams on which a long message is arriving at the rate that we grant.
    granted: BTreeSet<StreamKey>,
    grant_due: Instant,
}

impl FlowControl {
    pub fn new(now: Instant) -> Self {
        Self { extra_window_bytes: 0, extra_streams: 0, granted: BTreeSet::new(), grant_due: now }
    }

    /// Credit takes a round trip to reach the peer, so the limit is raised well before it is reached.
    pub fn on_stream_accepted(&mut self, quic: &mut quinn_proto::Connection) {
        let allowed = quic.max_concurrent_streams(Dir::Bi);
        if quic.streams().remote_open_streams(Dir::Bi) * 3 > allowed && self.extra_streams < EXTRA_STREAMS_MAX
        {
            let raised = (allowed as u32 * 4).min(STREAMS_MAX);
            self.extra_streams += u64::from(raised).saturating_sub(allowed);
            quic.set_max_concurrent_streams(Dir::Bi, raised.into());
        }
    }

    /// Makes room for a body that we have agreed to read.
    pub fn on_body_admitted(
        &mut self,
        transport: &mut Transport,
        key: StreamKey,
        class: Class,
        body_bytes: usize,
    ) {
        let is_backing_off = transport.link.is_backing_off();
        let Some(connection) = transport.connections.get_mut(key.0) else { return };
        if body_bytes > unscheduled_bytes(class, is_backing_off) {
            self.granted.insert(key);
            connection.calls.awaits_grant = true;
        }
        self.widen_window(connection, body_bytes);
        // Only those who send long messages need to know, and among thousands of peers those are few.
        if body_bytes > BACKED_OFF_UNSCHEDULED_BYTES && connection.calls.told_backing_off != is_backing_off {
            connection.calls.told_backing_off = is_backing_off;
            // The peer's last grant may be for the whole link.
            self.grant_due = transport.now;
            transport.connections.send_control(key.0, &ControlMessage::BackingOff(is_backing_off));
        }
    }

    /// Credit takes a round trip to reach the peer, so the window has to hold a few seconds' worth.
    fn widen_window(&mut self, Connection { quic, calls, .. }: &mut Connection, body_bytes: usize) {
        calls.admitted_bytes = calls.admitted_bytes.saturating_add(body_bytes);
        if calls.admitted_bytes > calls.window_bytes as usize / 3
            && self.extra_window_bytes < EXTRA_WINDOW_BYTES_MAX
        {
            let wider = calls.admitted_bytes.saturating_mul(6).min(WINDOW_BYTES_MAX as usize) as u32;
            self.extra_window_bytes += (wider - calls.window_bytes) as usize;
            calls.window_bytes = wider;
            quic.set_receive_window(wider.into());
        }
    }

    /// Counts the totals afresh, and shrinks the windows of idle connections.
    pub fn tick(&mut self, transport: &mut Transport) {
        (self.extra_window_bytes, self.extra_streams) = (0, 0);
        for Connection { quic, calls, last_used, .. } in transport.connections.values_mut() {
            calls.admitted_bytes = 0;
            self.extra_window_bytes += (calls.window_bytes - INITIAL_WINDOW_BYTES) as usize;
            self.extra_streams += quic.max_concurrent_streams(Dir::Bi).saturating_sub(INITIAL_STREAMS.into());
            let is_long_idle = calls.is_idle() && transport.now - *last_used > SILENCE_MAX;
            if is_long_idle && calls.window_bytes > INITIAL_WINDOW_BYTES {
                calls.window_bytes = INITIAL_WINDOW_BYTES;
                quic.set_receive_window(INITIAL_WINDOW_BYTES.into());
            }
        }
    }

    pub fn is_granting(&self) -> bool {
        !self.granted.is_empty()
    }

    pub fn is_granted(&self, key: StreamKey) -> bool {
        self.granted.contains(&key)
    }

    pub fn stop_granting(&mut self, key: StreamKey) {
        self.granted.remove(&key);
    }

    pub fn send_grants(&mut self, transport: &mut Transport) -> Option<Instant> {
        if !self.is_granting() {
            return None;
        }
        if self.grant_due <= transport.now {
            self.grant_due = transport.now + GRANT_PERIOD;
            let senders: BTreeSet<_> = self.granted.iter().map(|key| key.0).collect();
            // Each member has one part, which its keys share.
            let mut keys_sending = BTreeMap::<_, usize>::new();
            for &number in &senders {
                if let Some(connection) = transport.connections.get_mut(number)
                    && connection.calls.grant_use.deserves_a_part(connection.calls.granted_rate)
                {
                    let member = connection.peer().map(|peer| transport.peers.member_behind(peer));
                    *keys_sending.entry(member).or_default() += 1;
                }
            }
            let part = transport.link.down.grant(transport.now, keys_sending.len());
            for number in senders {
                let Some(connection) = transport.connections.get_mut(number) else { continue };
                let member = connection.peer().map(|peer| transport.peers.member_behind(peer));
                let rate = part / keys_sending.get(&member).copied().unwrap_or(1) as f64;
                if std::mem::take(&mut connection.calls.awaits_grant)
                    || (rate / connection.calls.granted_rate - 1.0).abs() > GRANT_CHANGE_MIN
                {
                    connection.calls.granted_rate = rate;
                    transport.connections.send_control(number, &ControlMessage::Grant(rate as u32));
                }
            }
        }
        Some(self.grant_due)
    }
}
