//! Hands a burst's packets to the socket together, since a call to the system costs more than a packet does.

use std::net::SocketAddr;

use hivemesh_world::Socket;

/// A batch must fit one UDP datagram of 64 KB.
const PACKETS_MAX: usize = 32;

/// Packets to one address, all of one size but for the last.
#[derive(Default)]
pub struct Batch {
    /// Packets are kept back only while this is set.
    pub is_open: bool,
    /// The address and the size.
    shape: Option<(SocketAddr, usize)>,
    bytes: Vec<u8>,
}

impl Batch {
    pub fn push(&mut self, socket: &dyn Socket, to: SocketAddr, packet: &[u8]) {
        if !self.is_open {
            return socket.send(to, packet);
        }
        let fits = |(address, size)| {
            let has_room = self.bytes.len().is_multiple_of(size) && self.bytes.len() < PACKETS_MAX * size;
            address == to && packet.len() <= size && has_room
        };
        if !self.shape.is_some_and(fits) {
            self.send(socket);
            self.shape = Some((to, packet.len()));
        }
        self.bytes.extend_from_slice(packet);
    }

    pub fn close(&mut self, socket: &dyn Socket) {
        self.is_open = false;
        self.send(socket);
    }

    fn send(&mut self, socket: &dyn Socket) {
        if let Some((to, size)) = self.shape.take() {
            socket.send_batch(to, &self.bytes, size);
            self.bytes.clear();
        }
    }
}
