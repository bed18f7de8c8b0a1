//! Proofs of a route: what they cost honest peers, and what a liar can do with them.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};

use futures::future::{join, join_all};
use hivemesh_ids::PeerId;
use hivemesh_links::Nat;
use hivemesh_net::{Net, NetConfig};
use hivemesh_testbed::{Links, run};
use hivemesh_world::Socket;
use parking_lot::Mutex;

use crate::support::*;

/// Both have just drawn long replies, so each is held back while it waits for the other's proof.
#[test]
fn long_replies_flow_both_ways_soon_after_each_move_on_lossy_paths() {
    let kinds = [Nat::Open, Nat::PortRestricted, Nat::Symmetric];
    let mut slow = Vec::new();
    for (seed, (one, other)) in (1..).zip(kinds.into_iter().flat_map(|one| kinds.map(|other| (one, other)))) {
        run(seed, |bed| {
            let slow = &mut slow;
            async move {
                bed.set_links(Links { rtt_ms: 100.0..=400.0, loss: 0.03, ..Links::HOME });
                let members = nodes(&bed, 4);
                members[0].meet(&members[1..]).await;
                let (a, b) =
                    (join_through(&bed, one, &members).await, join_through(&bed, other, &members).await);
                bed.sleep(s(15.0)).await;
                a.learn(&b);
                b.learn(&a);
                let fetch = async |from: &Node, to: &Node| from.echo::<BULK>(to, 0, 1 << 20, s(60.0)).await;
                for mover in [&a, &b, &a] {
                    let moves = async {
                        bed.sleep(s(0.3)).await;
                        mover.machine.change_address();
                    };
                    let (outcomes, ()) = join(join(fetch(&a, &b), fetch(&b, &a)), moves).await;
                    if ![outcomes.0, outcomes.1]
                        .iter()
                        .all(|took| took.as_ref().is_ok_and(|&took| took < s(20.0)))
                    {
                        slow.push((one, other));
                    }
                    bed.sleep(s(20.0)).await;
                }
            }
        });
    }
    assert!(slow.is_empty(), "{slow:?}");
}

/// Each move uses up more of the allowance than has been earned back.
#[test]
fn a_caller_that_keeps_moving_on_a_slow_lossy_path_is_answered_between_its_moves() {
    for (seed, round_trip_ms) in (1..).zip([100.0, 400.0, 700.0]) {
        run(seed, |bed| async move {
            bed.set_links(Links { loss: 0.01, ..Links::steady(round_trip_ms) });
            let (caller, host) = pair(&bed);
            caller.meet(std::slice::from_ref(&host)).await;
            let mut late = 0;
            for _ in 0..30 {
                caller.machine.change_address();
                let call = caller.echo::<CALL>(&host, 100, 12_000, s(3.0));
                late += usize::from(join(call, bed.sleep(s(3.0))).await.0.is_err());
            }
            assert!(late <= 3, "{late} of 30 calls were late at {round_trip_ms} ms");
        });
    }
}

/// While it has another machine's socket, its packets leave from there, as forged ones seem to.
struct Forger {
    own: Arc<dyn Socket>,
    victims: Mutex<Option<Arc<dyn Socket>>>,
    forged_bytes: AtomicUsize,
}

impl Socket for Forger {
    fn send(&self, to: SocketAddr, packet: &[u8]) {
        let victims = self.victims.lock();
        self.forged_bytes.fetch_add(victims.as_ref().map_or(0, |_| packet.len()), Relaxed);
        victims.as_ref().unwrap_or(&self.own).send(to, packet);
    }

    fn send_aside(&self, to: SocketAddr, packet: &[u8]) {
        self.own.send_aside(to, packet);
    }

    fn poll_recv(&self, cx: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<(usize, SocketAddr)>> {
        self.own.poll_recv(cx, buffer)
    }

    fn local_addr(&self) -> SocketAddr {
        self.own.local_addr()
    }
}

#[test]
fn many_short_replies_cannot_be_turned_on_a_forged_address() {
    run(2, |bed| async move {
        bed.set_links(Links::steady(300.0));
        let (host, machine) = (Node::new(&bed), bed.machine());
        let (world, own) = machine.boot();
        let socket = Arc::new(Forger { own, victims: Mutex::new(None), forged_bytes: AtomicUsize::new(0) });
        let config = NetConfig::new(Node::identity_of(&machine), SECRET);
        let net = Net::start(world.clone(), socket.clone(), config).unwrap();
        net.dial(host.machine.address(), world.now() + s(10.0)).await.unwrap();
        let ask = async |reply_bytes| {
            let request = Echo::<CONTROL> { body: pattern(0), reply_bytes };
            net.call(host.net.id(), &request, world.now() + s(10.0)).await
        };
        // These raise the number of calls that it may make.
        join_all((0..1000).map(|_| ask(0))).await;
        bed.sleep(s(2.0)).await;

        *socket.victims.lock() = Some(bed.machine().boot().1);
        let before = host.machine.sent_bytes() as usize;
        join_all((0..500).map(|_| ask(1100))).await;
        let (forged, reflected) =
            (socket.forged_bytes.load(Relaxed), host.machine.sent_bytes() as usize - before);
        assert!(reflected > 16_000, "the forgery was not believed at all");
        assert!(reflected <= 3 * forged + 64_000, "{forged} forged bytes made it send {reflected}");
    });
}

#[test]
fn proofs_of_true_routes_earn_nothing_to_turn_on_a_forged_address() {
    run(2, |bed| async move {
        bed.set_links(Links::steady(100.0));
        let (host, machine, (victim, victims)) = (Node::new(&bed), bed.machine(), bed.machine().boot());
        let (world, own) = machine.boot();
        let socket = Arc::new(Forger { own, victims: Mutex::new(None), forged_bytes: AtomicUsize::new(0) });
        let config = NetConfig::new(Node::identity_of(&machine), SECRET);
        let net = Net::start(world.clone(), socket.clone(), config).unwrap();
        net.dial(host.machine.address(), world.now() + s(10.0)).await.unwrap();
        let ask = async |reply_bytes| {
            let request = Echo::<CONTROL> { body: pattern(0), reply_bytes };
            net.call(host.net.id(), &request, world.now() + s(10.0)).await.unwrap();
        };
        let reflected = Arc::new(AtomicUsize::new(0));
        let (count, listening) = (reflected.clone(), victims.clone());
        victim.spawn(async move {
            let mut buffer = [0; 2000];
            while let Ok((bytes, _)) = std::future::poll_fn(|cx| listening.poll_recv(cx, &mut buffer)).await {
                count.fetch_add(bytes, Relaxed);
            }
        });

        let began = bed.now();
        for _ in 0..20 {
            machine.change_address();
            ask(0).await;
            bed.sleep(s(0.3)).await;
            *socket.victims.lock() = Some(victims.clone());
            let is_honest_again = async {
                bed.sleep(s(0.2)).await;
                *socket.victims.lock() = None;
                ask(0).await;
            };
            join(ask(20_000), is_honest_again).await;
        }
        let (forged, reflected) = (socket.forged_bytes.load(Relaxed), reflected.load(Relaxed));
        let allowed = 3 * forged + 1000 * (bed.now() - began).as_secs() as usize + 48_000;
        assert!(reflected > 10_000, "the forgery was not believed at all");
        assert!(reflected <= allowed, "{forged} forged bytes drew {reflected}, and not {allowed}");
    });
}

/// See `journal/bugs/reflection.md`.
#[test]
#[should_panic(expected = "forged bytes drew")]
fn known_bug_new_connections_earn_nothing_to_turn_on_a_forged_address() {
    run(2, |bed| async move {
        bed.set_links(Links::steady(100.0));
        let (host, (victim, victims)) = (Node::new(&bed), bed.machine().boot());
        let reflected = Arc::new(AtomicUsize::new(0));
        let (count, listening) = (reflected.clone(), victims.clone());
        victim.spawn(async move {
            let mut buffer = [0; 2000];
            while let Ok((bytes, _)) = std::future::poll_fn(|cx| listening.poll_recv(cx, &mut buffer)).await {
                count.fetch_add(bytes, Relaxed);
            }
        });
        let (machine, began, mut forged) = (bed.machine(), bed.now(), 0);
        for _ in 0..40 {
            let (world, own) = machine.boot();
            let socket =
                Arc::new(Forger { own, victims: Mutex::new(None), forged_bytes: AtomicUsize::new(0) });
            let config = NetConfig::new(Node::identity_of(&machine), SECRET);
            let net = Net::start(world.clone(), socket.clone(), config).unwrap();
            net.dial(host.machine.address(), world.now() + s(10.0)).await.unwrap();
            bed.sleep(s(0.2)).await;
            *socket.victims.lock() = Some(victims.clone());
            let request = Echo::<CONTROL> { body: pattern(0), reply_bytes: 20_000 };
            let _unanswered = net.call(host.net.id(), &request, world.now() + s(0.04)).await;
            machine.kill();
            bed.sleep(s(0.5)).await;
            forged += socket.forged_bytes.load(Relaxed);
        }
        let (spent, reflected) = (forged + machine.sent_bytes() as usize, reflected.load(Relaxed));
        let allowed = 3 * forged + 1000 * (bed.now() - began).as_secs() as usize + 48_000;
        assert!(reflected <= allowed, "{forged} forged bytes drew {reflected}, for {spent} in all");
    });
}

/// As any member can write it.
fn challenge_in_the_name_of(from: PeerId) -> Vec<u8> {
    let body = postcard::to_stdvec(&(from, [0u8; 8])).expect("an id always encodes");
    let mac = blake3::keyed_hash(&blake3::derive_key("hivemesh envelope", &SECRET), &body);
    [&[11], &mac.as_bytes()[..4], &body].concat()
}

/// Each answer takes one of the few streams that a connection has for all its control messages.
#[test]
fn challenges_in_a_peers_name_keep_no_other_message_from_it() {
    let outcomes = [100.0, 400.0, 700.0, 1000.0].map(|round_trip_ms| {
        run(3, |bed| async move {
            bed.set_links(Links::steady(round_trip_ms));
            let (mover, peers) = (Node::new(&bed), nodes(&bed, 4));
            mover.meet(&peers).await;
            bed.sleep(s(10.0)).await;
            let ((world, socket), challenge) =
                (bed.machine().boot(), challenge_in_the_name_of(peers[0].net.id()));
            let machine = mover.machine.clone();
            world.clone().spawn(async move {
                loop {
                    socket.send(machine.address(), &challenge);
                    world.sleep(s(0.001)).await;
                }
            });
            bed.sleep(s(3.0)).await;
            mover.machine.change_address();
            let fetch = mover.echo::<BULK>(&peers[0], 0, 200_000, s(8.0));
            let fetched = join(fetch, join_all(peers.iter().map(|peer| mover.call(peer)))).await.0;
            bed.sleep(s(15.0)).await;
            let knows = |peer: &Node| peer.net.contact_of(mover.net.id()) == Some(mover.net.contact());
            assert!(knows(&peers[1]));
            (fetched.is_ok(), knows(&peers[0]))
        })
    });
    assert_eq!(outcomes, [(true, true); 4], "whether it was answered, and its new contact was taken");
}

#[test]
fn challenges_from_a_peers_forged_address_crowd_out_none_of_its_own() {
    for round_trip_ms in [100.0, 400.0, 700.0, 1000.0] {
        run(3, |bed| async move {
            bed.set_links(Links::steady(round_trip_ms));
            let (mover, machine) = (Node::new(&bed), bed.machine());
            let (world, socket) = machine.boot();
            let config = NetConfig::new(Node::identity_of(&machine), SECRET);
            let peer = Net::start(world.clone(), socket.clone(), config).unwrap();
            peer.serve(|_, echo: Echo<BULK>| std::future::ready(pattern(echo.reply_bytes)));
            assert!(mover.net.learn(peer.contact()));
            let fetch = async || {
                let request = Echo::<BULK> { body: pattern(0), reply_bytes: 200_000 };
                mover.net.call_expecting(peer.id(), &request, 200_000, mover.net.world().now() + s(8.0)).await
            };
            fetch().await.unwrap();
            let (challenge, target, clock) =
                (challenge_in_the_name_of(peer.id()), mover.machine.clone(), world.clone());
            world.spawn(async move {
                loop {
                    socket.send(target.address(), &challenge);
                    clock.sleep(s(0.001)).await;
                }
            });
            bed.sleep(s(3.0)).await;
            mover.machine.change_address();
            assert!(fetch().await.is_ok(), "its true challenges were crowded out");
        });
    }
}
