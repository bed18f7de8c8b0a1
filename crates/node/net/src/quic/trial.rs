//! What an exchange of rows costs in quinn alone, by streams and by datagrams, among many connections.
//!
//! `cargo test -p hivemesh-net --lib trial -- --nocapture`
#![allow(clippy::disallowed_methods, clippy::unwrap_used, reason = "a measurement")]

use std::time::Instant;

use bytes::BytesMut;
use quinn_proto::{Connection, DatagramEvent, Dir};

use super::*;
use crate::Identity;

const HOSTS: usize = 1000;
const ROUNDS: usize = 20;
const ROWS_A_PACKET: usize = 11;
/// A row's bytes in each of the four messages of a visit to a group, and those of a packet's own fields.
const LEGS: [(usize, usize); 4] = [(104, 12), (98, 30), (66, 8), (42, 6)];

#[derive(Default)]
struct Wire {
    bytes: usize,
    packets: usize,
    buffer: Vec<u8>,
}

impl Wire {
    fn carry(&mut self, now: Instant, from: &mut Connection, endpoint: &mut Endpoint, to: &mut Connection) {
        while {
            self.buffer.clear();
            from.poll_transmit(now, 1, &mut self.buffer).is_some()
        } {
            (self.bytes, self.packets) = (self.bytes + self.buffer.len() + 28, self.packets + 1);
            let packet = BytesMut::from(&self.buffer[..]);
            if let Some(DatagramEvent::ConnectionEvent(_, event)) =
                endpoint.handle(now, PLACEHOLDER_ADDRESS, None, None, packet, &mut Vec::new())
            {
                to.handle_event(event);
            }
        }
        while to.poll().is_some() {}
    }
}

fn cpu_us() -> f64 {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    text.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e3
}

#[test]
fn trial() {
    hivemesh_testbed::run(1, |bed| async move {
        let (world, acks) = (bed.machine().boot().0, &mut AckFeed::default());
        let mut rng = world.rng();
        let mut start = || {
            let config = NetConfig::new(Identity::generate(&mut rng), [0; 32]);
            endpoint(&config, acks, &world, &mut rng).unwrap()
        };
        let ((mut trainer, config), (mut host, _)) = (start(), start());
        let (mut now, mut wire) = (Instant::now(), Wire::default());
        let connect = |_| {
            let (_, mut near) = trainer.connect(now, config.clone(), PLACEHOLDER_ADDRESS, "peer").unwrap();
            let mut first = Vec::new();
            near.poll_transmit(now, 1, &mut first);
            let event = host.handle(now, PLACEHOLDER_ADDRESS, None, None, first[..].into(), &mut Vec::new());
            let Some(DatagramEvent::NewConnection(incoming)) = event else { panic!() };
            let (_, mut far) = host.accept(incoming, now, &mut Vec::new(), None).unwrap();
            for _ in 0..4 {
                wire.carry(now, &mut far, &mut trainer, &mut near);
                wire.carry(now, &mut near, &mut host, &mut far);
            }
            (near, far)
        };
        let mut pairs = Vec::from_iter((0..HOSTS).map(connect));

        for rows in [8, 32, 96] {
            for (name, by_stream, bare_acks) in
                [("streams", true, true), ("datagrams", false, true), ("acks ride", false, false)].repeat(3)
            {
                let (began, mut wire) = (cpu_us(), Wire::default());
                let mut streams = vec![None; HOSTS];
                for (leg, (row_bytes, own_bytes)) in LEGS.into_iter().enumerate().cycle().take(4 * ROUNDS) {
                    now += Duration::from_millis(30);
                    for ((near, far), stream) in pairs.iter_mut().zip(&mut streams) {
                        let (from, to, to_end, from_end) = match leg % 2 {
                            0 => (near, far, &mut host, &mut trainer),
                            _ => (far, near, &mut trainer, &mut host),
                        };
                        let mut read = 0;
                        if by_stream {
                            let id = *stream.get_or_insert_with(|| from.streams().open(Dir::Bi).unwrap());
                            from.send_stream(id).write(&vec![0; rows * row_bytes + own_bytes]).unwrap();
                            from.send_stream(id).finish().unwrap();
                            wire.carry(now, from, to_end, to);
                            to.streams().accept(Dir::Bi);
                            let mut incoming = to.recv_stream(id);
                            let mut chunks = incoming.read(true).unwrap();
                            while let Some(chunk) = chunks.next(usize::MAX).unwrap() {
                                read += chunk.bytes.len();
                            }
                            let _ = chunks.finalize();
                            stream.take_if(|_| leg % 2 == 1);
                        } else {
                            for first in (0..rows).step_by(ROWS_A_PACKET) {
                                let bytes = (rows - first).min(ROWS_A_PACKET) * row_bytes + own_bytes;
                                from.datagrams().send(vec![0; bytes].into(), false).unwrap();
                            }
                            wire.carry(now, from, to_end, to);
                            while let Some(datagram) = to.datagrams().recv() {
                                read += datagram.len();
                            }
                        }
                        assert!(read > rows * row_bytes);
                        if bare_acks {
                            let later = now + Duration::from_millis(26);
                            to.handle_timeout(later);
                            wire.carry(later, to, from_end, from);
                        }
                        acks.take();
                    }
                }
                let visits = (HOSTS * ROUNDS) as f64;
                let payload = (rows * LEGS.iter().map(|leg| leg.0).sum::<usize>()) as f64;
                println!(
                    "> {rows} rows, {name}: {:.1} µs, {:.1} packets, overhead {:.1}%",
                    (cpu_us() - began) / visits,
                    wire.packets as f64 / visits,
                    100.0 * (1.0 - payload * visits / wire.bytes as f64)
                );
            }
        }
    });
}
