use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::join_all;
use hivemesh_net::{CallError, Class, Contact, DialError, Purpose, Rpc, WIRE_VERSION};
use hivemesh_testbed::{Links, run};
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::support::*;

#[test]
fn a_dial_says_what_is_wrong() {
    run(1, |bed| async move {
        let member = Node::new(&bed);
        let stranger = Node::boot(&bed, bed.machine(), |config| config.secret = [8; 32]);
        let dial = async |from: &Node, to| from.net.dial(to, from.net.world().now() + s(25.0)).await;
        assert_eq!(dial(&stranger, member.machine.address()).await, Err(DialError::WrongRun));
        assert_eq!(member.net.connections(), 0);
        assert_eq!(dial(&member, bed.machine().address()).await, Err(DialError::NoAnswer));
        assert_eq!(dial(&member, member.machine.address()).await, Err(DialError::Myself));

        // All that later versions promise: to refuse with their number and the handshake's MAC.
        let future = bed.machine();
        let (world, socket) = future.boot();
        world.spawn(async move {
            let mut packet = [0; 1500];
            while let Ok((_, from)) = poll_fn(|context| socket.poll_recv(context, &mut packet)).await {
                socket.send(from, &[&[2, 200], &packet[2..18]].concat());
            }
        });
        let wrong_version = DialError::WrongVersion { ours: WIRE_VERSION, theirs: 200 };
        assert_eq!(dial(&member, future.address()).await, Err(wrong_version));
    });
}

#[test]
fn a_peer_with_no_invite_is_served_nothing() {
    run(2, |bed| async move {
        let member = Node::new(&bed);
        let stranger = Node::boot(&bed, bed.machine(), |config| config.secret = [8; 32]);
        stranger.learn(&member);
        assert_eq!(stranger.call(&member).await, Err(CallError::Timeout));
        assert_eq!(member.net.contact_of(stranger.net.id()), None);
        assert!(member.machine.sent_bytes() * 20 < stranger.machine.sent_bytes());
    });
}

#[test]
fn a_banned_peer_is_dropped_and_not_let_back() {
    run(3, |bed| async move {
        bed.set_links(Links::steady(100.0));
        let (rogue, member) = pair(&bed);
        rogue.call(&member).await.unwrap();
        member.net.set_access_policy(hivemesh_net::AccessPolicy {
            banned: [(rogue.net.id(), Default::default())].into(),
            ..Default::default()
        });
        assert_eq!(member.call(&rogue).await, Err(CallError::Banned));
        assert_eq!(rogue.call(&member).await, Err(CallError::Banned));
        let rogue = rogue.restart();
        rogue.learn(&member);
        assert_eq!(rogue.call(&member).await, Err(CallError::Banned));
        assert_eq!(member.net.peers(), []);
    });
}

#[test]
fn nobody_can_answer_for_another_or_alter_its_contact() {
    run(4, |bed| async move {
        let (a, b) = pair(&bed);
        let honest = postcard::to_stdvec(&b.net.contact()).unwrap();
        for index in 0..honest.len() {
            let mut altered = honest.clone();
            altered[index] ^= 1;
            assert!(!postcard::from_bytes(&altered).is_ok_and(|contact: Contact| contact.is_authentic()));
        }
        let other_key = hivemesh_net::Identity::from_seed([9; 32]);
        let _impostor = Node::boot(&bed, b.machine.clone(), |config| config.identity = other_key);
        assert_eq!(a.call(&b).await, Err(CallError::Unreachable));
    });
}

#[test]
fn a_flood_of_noise_is_not_amplified_and_disturbs_no_call() {
    run(5, |bed| async move {
        let (a, b) = pair(&bed);
        let (vandal, target) = (bed.machine(), b.machine.address());
        let (world, socket) = vandal.boot();
        world.clone().spawn(async move {
            let mut rng = world.rng();
            loop {
                let mut packet: Vec<u8> = (0..rng.random_range(1..1400)).map(|_| rng.random()).collect();
                packet[0] = [0, 1, 2, 3, 4, 5, 6, 7, 0x41, 0xc0][rng.random_range(0..10)];
                socket.send(target, &packet);
                world.sleep(s(0.002)).await;
            }
        });
        for _ in 0..10 {
            a.call(&b).await.unwrap();
        }
        assert!(b.machine.sent_bytes() * 10 < vandal.sent_bytes());
        assert_eq!(b.net.connections(), 1);
    });
}

/// What a member who has changed the code might send: the same method, with looser limits.
#[derive(Serialize, Deserialize)]
struct Limited<const BYTES_MAX: usize>(bytes::Bytes);

impl<const BYTES_MAX: usize> Rpc for Limited<BYTES_MAX> {
    type Reply = bytes::Bytes;
    const METHOD: u8 = 9;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Calls;
    const BYTES_MAX: usize = BYTES_MAX;
    const REPLY_BYTES_MAX: usize = BYTES_MAX;
}

#[derive(Serialize, Deserialize)]
struct Malformed(u8);

impl Rpc for Malformed {
    type Reply = ();
    const METHOD: u8 = 9;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Calls;
    const BYTES_MAX: usize = 1;
    const REPLY_BYTES_MAX: usize = 0;
}

#[test]
fn oversized_and_malformed_messages_are_refused() {
    run(6, |bed| async move {
        bed.set_links(Links::steady(50.0));
        let (a, b) = pair(&bed);
        b.net.serve(|_, _: Limited<1000>| async { pattern(500) });
        let (to, deadline) = (b.net.id(), a.net.world().now() + s(60.0));
        let huge = Limited::<{ 1 << 30 }>(pattern(20 << 20));
        assert_eq!(a.net.call(to, &huge, deadline).await, Err(CallError::TooLarge));
        assert!(a.machine.sent_bytes() < 1 << 20, "and the rest of it is never sent");
        assert_eq!(a.net.call(to, &Malformed(100), deadline).await, Err(CallError::Malformed));
        assert_eq!(a.net.call(to, &Limited::<100>(pattern(1)), deadline).await, Err(CallError::Malformed));
        a.call(&b).await.unwrap();
    });
}

#[test]
fn a_member_that_abandons_its_calls_can_pin_only_so_many_handlers() {
    run(7, |bed| async move {
        bed.set_links(Links::steady(20.0));
        let (rogue, host) = pair(&bed);
        let started = Arc::new(AtomicUsize::new(0));
        let count = started.clone();
        host.net.serve(move |_, _: Limited<10>| {
            count.fetch_add(1, Ordering::Relaxed);
            std::future::pending()
        });
        let (request, mut last) = (Limited::<10>(pattern(1)), Vec::new());
        for _ in 0..20 {
            let deadline = rogue.net.world().now() + s(1.0);
            last = join_all((0..500).map(|_| rogue.net.call(host.net.id(), &request, deadline))).await;
        }
        assert!(last.iter().all(|outcome| *outcome == Err(CallError::Busy)));
        assert!((1000..=3072).contains(&started.load(Ordering::Relaxed)));
        Node::new(&bed).meet(&[host]).await;
    });
}
