use futures::future::join_all;
use hivemesh_net::{CallError, Class, Purpose, Reachability, Rpc};
use hivemesh_testbed::{Links, run};
use serde::{Deserialize, Serialize};

use crate::support::*;

#[test]
fn a_cold_call_takes_two_round_trips_and_a_warm_one_takes_one() {
    run(1, |bed| async move {
        bed.set_links(Links::steady(400.0));
        let (a, b) = pair(&bed);
        assert!(a.call(&b).await.unwrap() < s(0.82));
        assert!(a.call(&b).await.unwrap() < s(0.41));
        assert!(b.call(&a).await.unwrap() < s(0.41), "the peer has our contact and uses the same connection");
        assert_eq!(b.net.contact_of(a.net.id()).unwrap().address(), Some(a.machine.address()));
        bed.sleep(s(2.0)).await;
        assert_eq!((a.net.reachability(), b.net.reachability()), (Reachability::Open, Reachability::Open));
    });
}

#[test]
fn messages_of_every_size_arrive_intact_through_loss_and_reordering() {
    run(2, |bed| async move {
        bed.set_links(Links { loss: 0.03, ..Links::HOME });
        let (a, b) = pair(&bed);
        let sizes = [0, 1, 1300, 1340, 1372, 5000, 20_100, 41_000, 300_000, 3_000_000];
        let calls =
            sizes.iter().zip(sizes.iter().rev()).map(|(&out, &back)| a.echo::<BULK>(&b, out, back, s(60.0)));
        assert!(join_all(calls).await.iter().all(Result::is_ok));
    });
}

#[test]
fn a_thousand_calls_at_once_on_one_connection_are_all_answered() {
    run(3, |bed| async move {
        bed.set_links(Links::steady(300.0));
        let (a, b) = pair(&bed);
        let outcomes = join_all((0..1000).map(|_| a.call(&b))).await;
        assert_eq!(outcomes.iter().find(|outcome| outcome.is_err()), None);
    });
}

#[derive(Serialize, Deserialize)]
struct Short(Vec<u8>);

impl Rpc for Short {
    type Reply = ();
    const METHOD: u8 = 9;
    const CLASS: Class = Class::Control;
    const PURPOSE: Purpose = Purpose::Dht;
    const BYTES_MAX: usize = 100;
    const REPLY_BYTES_MAX: usize = 0;
}

#[test]
fn each_failure_has_its_own_error() {
    run(4, |bed| async move {
        bed.set_links(Links::steady(100.0));
        let (a, b) = pair(&bed);
        let ask = async |to: &Node, bytes| {
            a.net.call(to.net.id(), &Short(vec![0; bytes]), a.net.world().now() + DEADLINE).await
        };
        assert_eq!(ask(&b, 1).await, Err(CallError::Unserved));
        assert_eq!(ask(&b, 101).await, Err(CallError::TooLarge));
        assert_eq!(ask(&Node::new(&bed), 1).await, Err(CallError::Unreachable));

        b.net.serve(|_, _: Short| std::future::pending());
        let began = bed.now();
        assert_eq!(ask(&b, 1).await, Err(CallError::Timeout));
        assert_eq!(bed.now() - began, DEADLINE);

        assert_eq!(a.call(&a).await, Ok(s(0.0)));
        a.net.close();
        assert_eq!(a.call(&b).await, Err(CallError::Closed));
    });
}

#[test]
fn the_meter_accounts_for_every_byte_and_a_seed_replays_exactly() {
    let story = |seed| {
        run(seed, |bed| async move {
            let swarm = nodes(&bed, 6);
            swarm[0].meet(&swarm[1..]).await;
            let took =
                join_all(swarm[1..].iter().map(|peer| swarm[0].echo::<BULK>(peer, 400_000, 9000, s(30.0))))
                    .await;
            bed.sleep(s(10.0)).await;
            let readings = swarm[0].net.world().meter().readings();
            assert_eq!(readings.total("bytes_sent"), swarm[0].machine.sent_bytes());
            assert!(readings.counter("bytes_sent", "saves") > 2_000_000);
            (took, swarm.iter().map(|node| node.machine.sent_bytes()).collect::<Vec<_>>())
        })
    };
    assert_eq!(story(5), story(5));
    assert_ne!(story(5), story(6));
}

#[test]
fn a_lost_last_packet_costs_little_more_than_one_round_trip() {
    for reply_is_lost in [false, true] {
        run(7, |bed| async move {
            bed.set_links(Links::steady(600.0));
            let (a, b) = pair(&bed);
            // Enough for QUIC's own probes to come sooner than our repetition.
            for _ in 0..10 {
                a.meet(std::slice::from_ref(&b)).await;
            }
            bed.sleep(s(3.0)).await;
            let (from, to) = if reply_is_lost { (&b, &a) } else { (&a, &b) };
            bed.block(&[&from.machine], &[&to.machine]);
            let heal = async {
                bed.sleep(s(0.5)).await;
                bed.heal();
                a.call(&b).await.expect("a later message must not put off the repetition");
            };
            let took = futures::future::join(a.call(&b), heal).await.0.unwrap();
            assert!((s(1.2)..s(1.35)).contains(&took), "{took:?}");
        });
    }
}

#[test]
fn a_peer_that_asks_for_many_long_replies_has_nobody_elses_refused() {
    hivemesh_testbed::run(5, |bed| async move {
        bed.set_links(hivemesh_testbed::Links::steady(50.0));
        let (server, callers) = (Node::new(&bed), nodes(&bed, 2));
        server.machine.set_mbps(10.0, 10.0);
        server.meet(&callers).await;
        let greedy = (0..40).map(|_| callers[0].echo::<BULK>(&server, 1, 1 << 20, s(600.0)));
        let modest = async {
            bed.sleep(s(3.0)).await;
            callers[1].echo::<BULK>(&server, 1, 1 << 20, s(10.0)).await
        };
        let (greedy, modest) = futures::future::join(futures::future::join_all(greedy), modest).await;
        assert!(modest.is_ok() && greedy.iter().all(Result::is_ok), "{modest:?}");
    });
}
