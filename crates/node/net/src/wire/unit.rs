//! What QUIC's datagrams carry: one *unit*, which is a whole request or a whole answer.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::message::Rejection;
use crate::limits::QUIC_PACKET_BYTES;
use crate::online::Timestamp;

/// The most that a request or an answer may encode to, and still go as a datagram.
pub const UNIT_BYTES_MAX: usize = 1148;
/// No header's encoding is longer, for as long as a node has made under eight million rounds.
pub const UNIT_HEADER_BYTES_MAX: usize = 14;
/// QUIC's header, tag and frame, and an acknowledgement that rides along.
const QUIC_BYTES: usize = 38;

const _: () = assert!(UNIT_BYTES_MAX + UNIT_HEADER_BYTES_MAX + QUIC_BYTES <= QUIC_PACKET_BYTES);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnitHeader {
    /// The caller's number for the call.
    pub number: u64,
    pub kind: UnitKind,
    pub timestamp: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UnitKind {
    Request {
        method: u8,
        time_left_ms: u16,
    },
    /// It may come again, and must then get the same answer.
    RepeatableRequest {
        method: u8,
        time_left_ms: u16,
    },
    /// Asks after a request whose answer is overdue. It has no body.
    Reminder,
    /// More answers to this round will follow.
    Answer,
    /// The server holds nothing more of this round, but for answers that leave together with this one.
    LastAnswer,
    Rejected(Rejection),
    /// The server has no such request.
    Missing,
}

impl UnitHeader {
    pub fn with_body(&self, body: &[u8]) -> Bytes {
        let datagram = Vec::with_capacity(UNIT_HEADER_BYTES_MAX + body.len());
        let mut datagram = postcard::to_extend(self, datagram).expect("a header always encodes");
        datagram.extend_from_slice(body);
        datagram.into()
    }

    pub fn split(datagram: &Bytes) -> Option<(Self, Bytes)> {
        let (header, body) = postcard::take_from_bytes(datagram).ok()?;
        Some((header, datagram.slice(datagram.len() - body.len()..)))
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::value::<UnitHeader>("unit");
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn headers_fit_their_bound_and_read_back(number in 0..1u64 << 35, method: u8, time_left_ms: u16) {
        let kind = UnitKind::RepeatableRequest { method, time_left_ms };
        let header = UnitHeader { number, kind, timestamp: Timestamp::default() };
        let datagram = header.with_body(&[7]);
        proptest::prop_assert!(datagram.len() <= UNIT_HEADER_BYTES_MAX + 1);
        proptest::prop_assert_eq!(UnitHeader::split(&datagram), Some((header, Bytes::from_static(&[7]))));
    }
}
