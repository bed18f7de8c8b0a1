//! A packet that is too large for the narrowest path crosses one hop in two halves.
//!
//! Only relayed handshakes and parity are, and only with IPv6. IP's own fragments are dropped by many firewalls.

use std::collections::VecDeque;
use std::net::SocketAddr;

use hivemesh_world::PACKET_BYTES_MAX;

/// The halves of a packet are sent together, so few wait at a time.
const WAITING_MAX: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Half<'a> {
    /// The sender's count of the packets that it has split.
    pub number: u16,
    pub is_second: bool,
    pub bytes: &'a [u8],
}

#[derive(Default)]
pub struct Halves {
    split: u16,
    /// By sender, number and `is_second`, the oldest first.
    waiting: VecDeque<((SocketAddr, u16, bool), Vec<u8>)>,
}

impl Halves {
    pub fn split<'a>(&mut self, packet: &'a [u8]) -> [Half<'a>; 2] {
        self.split = self.split.wrapping_add(1);
        let (first, second) = packet.split_at(packet.len() / 2);
        [(false, first), (true, second)].map(|(is_second, bytes)| Half {
            number: self.split,
            is_second,
            bytes,
        })
    }

    /// Returns the whole packet if its other half has come.
    pub fn join(&mut self, from: SocketAddr, Half { number, is_second, bytes }: Half<'_>) -> Option<Vec<u8>> {
        if bytes.len() > PACKET_BYTES_MAX / 2 {
            return None;
        }
        let Some(index) = self.waiting.iter().rposition(|(key, _)| *key == (from, number, !is_second)) else {
            if self.waiting.len() == WAITING_MAX {
                self.waiting.pop_front();
            }
            self.waiting.push_back(((from, number, is_second), bytes.to_vec()));
            return None;
        };
        let (_, other) = self.waiting.remove(index)?;
        Some(if is_second { [&other, bytes] } else { [bytes, &other] }.concat())
    }
}

#[test]
fn halves_join_in_either_order_and_only_with_their_own() {
    let (mut sender, mut receiver) = (Halves::default(), Halves::default());
    let [from, stranger] = [1, 2].map(|last| SocketAddr::from(([192, 0, 2, last], 1)));
    let ([a1, a2], [b1, b2]) = (sender.split(b"heron"), sender.split(b"owls"));
    assert_eq!(
        [receiver.join(from, a1), receiver.join(from, b2), receiver.join(stranger, a2)],
        [None, None, None]
    );
    assert_eq!(receiver.join(from, b1).unwrap(), b"owls");
    assert_eq!(receiver.join(from, a2).unwrap(), b"heron");
}
