//! A member that has the invite and a real connection, and does anything that QUIC allows with it.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use hivemesh_links::Nat;
use hivemesh_testbed::{Links, Testbed, run};
use hivemesh_world::{Rng, Socket, Task, World};
use parking_lot::Mutex;
use quinn_proto::{Dir, StreamId};
use rand::Rng as _;
use rand::seq::IndexedRandom;

use super::Engine;
use crate::calls::{EXTRA_STREAMS_MAX, OutgoingCall, STREAMS_MAX};
use crate::driver::{SharedEngine, drive};
use crate::online::Timestamp;
use crate::rpc::Method;
use crate::wire::message::{ControlMessage, MessageHeader, MessageKind, Rejection, encode};
use crate::{Class, Identity, NetConfig, Purpose, limits};

const METHOD: Method = Method {
    expansion: 1,
    id: 1,
    name: "Test",
    class: Class::Call,
    purpose: Purpose::Calls,
    bytes_max: 400_000,
    reply_bytes_max: 400_000,
};

/// An engine that echoes, whose private state the tests can read.
fn start(bed: &Testbed) -> (Arc<SharedEngine>, Task) {
    let (world, socket) = bed.machine().boot();
    start_on(world, socket)
}

fn start_on(world: World, socket: Arc<dyn Socket>) -> (Arc<SharedEngine>, Task) {
    let config = NetConfig::new(Identity::generate(&mut world.rng()), [0; 32]);
    let mut engine = Engine::new(world.clone(), socket.clone(), config).unwrap();
    engine.serve(METHOD, Arc::new(|_, body| Box::pin(async { Some(body) })));
    let shared = Arc::new(SharedEngine { world, engine: Mutex::new(engine) });
    (shared.clone(), shared.world.spawn_owned(drive(shared.clone(), socket)))
}

async fn echoes(bed: &Testbed, from: &SharedEngine, to: &SharedEngine, bytes: usize) -> bool {
    let (contact, body) = (to.engine().transport.peers.own().clone(), Bytes::from(vec![7; bytes]));
    let (caller, reply) = futures::channel::oneshot::channel();
    let limit = Duration::from_secs(3);
    let call = OutgoingCall::new(contact.id(), METHOD, body.clone(), bytes, from.world.now() + limit, caller);
    let Ok(number) = from.change(|engine| engine.learn(contact).then(|| engine.call(call)).unwrap()) else {
        return false;
    };
    let reply = bed.within(limit, reply).await;
    from.engine().cancel(number);
    reply == Some(Ok(Ok(body)))
}

fn false_message(rng: &mut Rng) -> Vec<u8> {
    let mut size = || *[0, 1, 30, 3000, 30_000, 300_000].choose(rng).unwrap();
    let (claimed, actual) = (size(), size());
    let request = MessageKind::Request {
        method: rng.random_range(0..3),
        time_left_ms: rng.random::<u32>() >> rng.random_range(0..32),
    };
    let kind = *[request, request, request, MessageKind::Reply, MessageKind::Rejected(Rejection::Busy)]
        .choose(rng)
        .unwrap();
    let timestamp: Timestamp = postcard::from_bytes(&[0, rng.random(), rng.random(), rng.random()]).unwrap();
    let mut bytes = encode(&MessageHeader {
        kind,
        timestamp,
        body_bytes: if rng.random_bool(0.1) { u32::MAX } else { claimed },
    });
    bytes.resize(bytes.len() + if rng.random() { claimed } else { actual } as usize, 0);
    if rng.random_bool(0.2) {
        bytes.truncate(rng.random_range(0..40));
        rng.fill(&mut bytes[..]);
    }
    bytes
}

fn false_control_message(rng: &mut Rng, engine: &Engine) -> Vec<u8> {
    let address = (rng.random::<[u8; 4]>(), rng.random()).into();
    let stranger =
        crate::Contact::new(&Identity::generate(rng), u64::MAX, Default::default(), Default::default());
    let messages = [
        ControlMessage::Hello(Box::new(engine.transport.peers.own().clone())),
        ControlMessage::ContactQuery { id: engine.transport.peers.own().id(), sequence: 0 },
        ControlMessage::NewerContact(Box::new(stranger)),
        ControlMessage::ObservedAddress(address),
        ControlMessage::Grant(rng.random::<u32>() >> rng.random_range(0..32) >> 1),
        ControlMessage::DialBack { nonce: rng.random(), port: Some(0) },
        ControlMessage::Allocate,
        ControlMessage::OfferQuery,
        ControlMessage::Offer(u32::MAX),
        ControlMessage::Allocated(Some(address)),
    ];
    if rng.random_bool(0.02) { false_message(rng) } else { encode(messages.choose(rng).unwrap()) }
}

/// Writes to, ends, resets or stops some stream: a new one, an old one, or one of the victim's.
fn misbehave(engine: &mut Engine, rng: &mut Rng, streams: &mut Vec<StreamId>) -> Option<()> {
    let (control, number) =
        (false_control_message(rng, engine), engine.transport.connections.iter().last()?.0);
    engine.transport.connections.mark_dirty(number);
    let quic = &mut engine.transport.connections.get_mut(number)?.quic;
    let theirs = StreamId::new(!quic.side(), Dir::Bi, rng.random_range(0..30));
    let (id, bytes) = match rng.random_range(0..5) {
        0 => (quic.streams().open(Dir::Uni)?, control),
        1 => (*streams.choose(rng)?, false_message(rng)),
        2 => (engine.calls.has_exchange((number, theirs)).then_some(theirs)?, false_message(rng)),
        _ => (quic.streams().open(Dir::Bi)?, false_message(rng)),
    };
    if id.initiator() != quic.side() && !engine.calls.has_exchange((number, id)) {
        return None;
    }
    let _ = quic.send_stream(id).write(&bytes);
    if id.dir() == Dir::Bi {
        streams.push(id);
    }
    match rng.random_range(0..6) {
        0 => quic.send_stream(id).reset(9u8.into()).ok(),
        1 if id.dir() == Dir::Bi => quic.recv_stream(id).stop(9u8.into()).ok(),
        2 => None,
        _ => quic.send_stream(id).finish().ok(),
    }
}

#[test]
fn whatever_a_member_sends_the_victim_serves_others_and_gets_all_its_memory_back() {
    for seed in 0..12 {
        run(seed, |bed| async move {
            bed.set_links(Links { rtt_ms: 50.0..=200.0, ..Links::HOME });
            let [(victim, _a), (rogue, _b), (honest, _c), (other, _d)] = [(); 4].map(|()| start(&bed));
            assert!(echoes(&bed, &honest, &victim, 1).await && echoes(&bed, &other, &victim, 1).await);
            let (mut rng, address) = (bed.rng(), victim.engine().transport.peers.own().address());
            for _ in 0..12 {
                let mischief = async {
                    let mut streams = Vec::new();
                    for _ in 0..40 {
                        rogue.change(|engine| misbehave(engine, &mut rng, &mut streams));
                        bed.sleep(Duration::from_millis(25)).await;
                    }
                };
                echoes(&bed, &rogue, &victim, 1).await;
                let calls = futures::future::join(
                    echoes(&bed, &victim, &rogue, 100_000),
                    echoes(&bed, &honest, &victim, 900),
                );
                assert!(futures::future::join(mischief, calls).await.1.1, "seed {seed}");
            }
            assert_eq!(
                victim.engine().transport.peers.own().address(),
                address,
                "one peer can't change the address"
            );
            assert!(
                victim.engine().transport.online_since(victim.world.wall()).is_some(),
                "false clocks are believed only so often"
            );

            bed.sleep(limits::CALL_TIME_MAX + Duration::from_secs(5)).await;
            let victim = victim.engine();
            victim.calls.assert_holds_nothing();
            assert_eq!(victim.transport.connections.incoming_handshakes(), 0);
        });
    }
}

#[test]
fn many_members_that_open_all_the_streams_they_may_are_allowed_only_so_many_together() {
    run(1, |bed| async move {
        bed.set_links(Links { rtt_ms: 50.0..=60.0, ..Links::HOME });
        let (victim, _driver) = start(&bed);
        let most = EXTRA_STREAMS_MAX + u64::from(STREAMS_MAX);
        let rogues: Vec<_> = (0..most / 800).map(|_| start(&bed)).collect();
        for (rogue, _) in &rogues {
            assert!(echoes(&bed, rogue, &victim, 1).await);
        }
        for _ in 0..5 {
            for (rogue, _) in &rogues {
                rogue.change(|engine| {
                    let number = engine.transport.connections.iter().next().unwrap().0;
                    let quic = &mut engine.transport.connections.get_mut(number).unwrap().quic;
                    // Speaking on one stream opens all before it.
                    let last = std::iter::from_fn(|| quic.streams().open(Dir::Bi)).take(400).last();
                    last.into_iter().for_each(|last| drop(quic.send_stream(last).write(&[0])));
                    engine.transport.connections.mark_dirty(number);
                });
            }
            bed.sleep(Duration::from_millis(600)).await;
        }
        let first = u64::from(limits::INITIAL_STREAMS);
        let raised: u64 = (victim.engine().transport.connections.values())
            .map(|known| known.quic.max_concurrent_streams(Dir::Bi) - first)
            .sum();
        assert!((EXTRA_STREAMS_MAX..=most).contains(&raised), "{raised}");
        let (newcomer, _driver) = start(&bed);
        assert!(echoes(&bed, &newcomer, &victim, 1).await);
    });
}

/// It never sends a packet of about [`Gappy::GAP_BYTES`], nor the parity of one.
struct Gappy(Arc<dyn Socket>);

impl Gappy {
    const GAP_BYTES: usize = 600;
}

impl Socket for Gappy {
    fn send(&self, to: SocketAddr, packet: &[u8]) {
        let is_handshake = packet[0] == 1;
        if is_handshake || !(Self::GAP_BYTES..Self::GAP_BYTES + 100).contains(&packet.len()) {
            self.0.send(to, packet);
        }
    }

    fn send_aside(&self, to: SocketAddr, packet: &[u8]) {
        self.0.send_aside(to, packet);
    }

    fn poll_recv(&self, cx: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<(usize, SocketAddr)>> {
        self.0.poll_recv(cx, buffer)
    }

    fn local_addr(&self) -> SocketAddr {
        self.0.local_addr()
    }
}

#[test]
fn what_follows_a_gap_at_the_start_of_a_stream_is_not_kept_without_limit() {
    for direction in [Dir::Bi, Dir::Uni] {
        run(2, |bed| async move {
            bed.set_links(Links::steady(1000.0));
            let [(victim, _a), (honest, _b)] = [(); 2].map(|()| start(&bed));
            assert!(echoes(&bed, &honest, &victim, 1).await);
            let mut rogues = Vec::new();
            for _ in 0..48 {
                let (world, socket) = bed.machine().boot();
                let (rogue, driver) = start_on(world, Arc::new(Gappy(socket)));
                assert!(echoes(&bed, &rogue, &victim, 1).await);
                bed.sleep(Duration::from_secs(2)).await;
                rogue.change(|engine| {
                    let Engine { transport, .. } = engine;
                    let number = transport.connections.iter().next().unwrap().0;
                    let connection = transport.connections.get_mut(number).unwrap();
                    let (stream, peer) =
                        (connection.quic.streams().open(direction).unwrap(), connection.peer());
                    for bytes in [Gappy::GAP_BYTES, 950_000] {
                        let quic = &mut transport.connections.get_mut(number).unwrap().quic;
                        assert_eq!(quic.send_stream(stream).write(&vec![0; bytes]), Ok(bytes));
                        transport.flush(number);
                    }
                    transport.warm(peer.unwrap());
                });
                rogues.push((rogue, driver));
            }
            bed.sleep(Duration::from_secs(20)).await;
            let kept = victim.engine().transport.connections.count() - 1;
            assert!(kept <= 36, "it keeps 950 KB for each of {kept} keys");
            assert!(echoes(&bed, &honest, &victim, 1).await);
        });
    }
}

fn tell_all(from: &SharedEngine, message: &ControlMessage) {
    from.change(|engine| {
        for number in engine.transport.connections.select(|connection| connection.peer().is_some()) {
            engine.transport.connections.send_control(number, message);
        }
    });
}

/// Any two reports that agree are believed, whatever the other peers see. See `journal/bugs/unproven-claims.md`.
#[test]
#[should_panic(expected = "it advertises a false address")]
fn known_bug_two_peers_of_eight_cannot_give_a_node_a_false_address() {
    run(3, |bed| async move {
        bed.set_links(Links::steady(200.0));
        let ((victim, _driver), peers) = (start(&bed), [(); 8].map(|()| start(&bed)));
        for (peer, _) in &peers {
            assert!(echoes(&bed, &victim, peer, 1).await);
        }
        bed.sleep(Duration::from_secs(10)).await;
        let address = || victim.engine().transport.peers.own().address();
        let truth = address();
        let is_misled_by = async |liars: usize| {
            let (lie, mut is_misled) = (ControlMessage::ObservedAddress(([203, 0, 113, 7], 9).into()), false);
            peers[..liars].iter().for_each(|(liar, _)| tell_all(liar, &lie));
            for _ in 0..500 {
                bed.sleep(Duration::from_millis(10)).await;
                is_misled |= address() != truth;
            }
            is_misled
        };
        assert!(!is_misled_by(1).await, "one peer is enough");
        assert!(!is_misled_by(2).await, "it advertises a false address");
    });
}

/// It sends nothing that it should pass on as a relay.
struct Swallowing(Arc<dyn Socket>, Arc<Mutex<usize>>);

impl Socket for Swallowing {
    fn send(&self, to: SocketAddr, packet: &[u8]) {
        const FORWARDED: u8 = 5;
        match packet[0] {
            FORWARDED => *self.1.lock() += 1,
            _ => self.0.send(to, packet),
        }
    }

    fn send_aside(&self, to: SocketAddr, packet: &[u8]) {
        self.0.send_aside(to, packet);
    }

    fn poll_recv(&self, cx: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<(usize, SocketAddr)>> {
        self.0.poll_recv(cx, buffer)
    }

    fn local_addr(&self) -> SocketAddr {
        self.0.local_addr()
    }
}

/// Two hidden nodes call each other through slow relays for two minutes, beside one that makes this offer and passes
/// nothing on. Returns whether it is then a relay of theirs.
fn is_relay_after_offering(bytes_per_s: u32) -> bool {
    run(4, |bed| async move {
        bed.set_links(Links::steady(200.0));
        let boot = |nat| {
            let machine = bed.machine();
            machine.set_nat(nat);
            machine.set_mbps(5.0, 5.0);
            machine.boot()
        };
        let kinds = [Nat::Open, Nat::Open, Nat::Open, Nat::Symmetric, Nat::Symmetric];
        let nodes = kinds.map(boot).map(|(world, socket)| start_on(world, socket));
        let meet_the_open = async |node| {
            for (open, _) in nodes[..3].iter().filter(|(open, _)| !Arc::ptr_eq(open, node)) {
                assert!(echoes(&bed, node, open, 1).await);
            }
            bed.sleep(Duration::from_secs(10)).await;
        };
        for (node, _) in &nodes {
            meet_the_open(node).await;
        }
        let ((world, socket), swallowed) = (boot(Nat::Open), Arc::default());
        let (liar, _driver) = start_on(world, Arc::new(Swallowing(socket, Arc::clone(&swallowed))));
        meet_the_open(&liar).await;
        let [.., (a, _), (b, _)] = &nodes;
        assert!(echoes(&bed, a, &liar, 1).await && echoes(&bed, b, &liar, 1).await);
        assert!(echoes(&bed, a, b, 1).await);

        // These overwrite its engine's true answers.
        let offer = async {
            loop {
                tell_all(&liar, &ControlMessage::Offer(bytes_per_s));
                bed.sleep(Duration::from_millis(50)).await;
            }
        };
        let call = async {
            loop {
                futures::future::join(echoes(&bed, a, b, 20_000), bed.sleep(Duration::from_secs(1))).await;
            }
        };
        let _: Option<((), ())> =
            bed.within(Duration::from_secs(120), futures::future::join(offer, call)).await;
        let address = liar.engine().transport.peers.own().address();
        let is_relay = [a, b].into_iter().any(|node| {
            node.engine()
                .transport
                .peers
                .own()
                .candidates()
                .relays
                .iter()
                .flatten()
                .any(|path| Some(path.relay) == address)
        });
        assert!(!is_relay || *swallowed.lock() > 0, "it was given nothing to pass on");
        is_relay
    })
}

/// A relay is judged by its offer and its own answers, and not by what it passes on. See `journal/bugs/unproven-claims.md`.
#[test]
#[should_panic(expected = "its false offer keeps it a relay")]
fn known_bug_a_relay_that_passes_nothing_on_is_left_whatever_it_offers() {
    assert!(!is_relay_after_offering(0), "it is chosen with no offer");
    assert!(!is_relay_after_offering(u32::MAX), "its false offer keeps it a relay");
}
