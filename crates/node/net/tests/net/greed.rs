//! Peers that would take a node's link or memory at little cost to themselves.

use futures::future::join_all;
use hivemesh_testbed::{Links, Testbed, run};

use crate::support::*;

/// Has so many peers each make the same call in so many loops, for ever.
async fn pester<const CLASS: u8>(
    bed: &Testbed,
    victim: &Node,
    (peers, loops): (usize, usize),
    (bytes, reply_bytes, limit_s): (usize, usize, f64),
    prepare: impl Fn(&Node),
) -> Vec<Node> {
    let peers = nodes(bed, peers);
    join_all(peers.iter().map(|peer| peer.meet(std::slice::from_ref(victim)))).await;
    for peer in &peers {
        prepare(peer);
        for _ in 0..loops {
            let (net, victim) = (peer.net.clone(), victim.net.id());
            peer.net.world().spawn(async move {
                let request = Echo::<CLASS> { body: pattern(bytes), reply_bytes };
                loop {
                    let _ = net.call(victim, &request, net.world().now() + s(limit_s)).await;
                    net.world().sleep(s(0.5)).await;
                }
            });
        }
    }
    peers
}

#[test]
fn callers_that_lose_most_of_their_replies_leave_the_uplink_to_others() {
    for (losers, down_mbps, rtt_ms) in [(1, 0.02, 20.0), (2, 0.1, 400.0), (8, 0.1, 20.0), (20, 0.02, 20.0)] {
        run(7, |bed| async move {
            bed.set_links(Links::steady(rtt_ms));
            let (reader, holder) = pair(&bed);
            holder.machine.set_mbps(20.0, 50.0);
            let narrow = |loser: &Node| loser.machine.set_mbps(10.0, down_mbps);
            let _losers = pester::<BULK>(&bed, &holder, (losers, 8), (0, 1 << 20, 600.0), narrow).await;
            for pause in [15.0, 30.0, 60.0] {
                bed.sleep(s(pause)).await;
                let call = reader.echo::<CALL>(&holder, 0, 68_000, DEADLINE).await;
                let download = reader.echo::<BULK>(&holder, 0, 3 << 20, s(10.0)).await;
                assert!(call.is_ok() && download.is_ok(), "beside {losers}: {call:?}, {download:?}");
            }
        });
    }
}

/// With no other traffic, nothing tells the caller's narrow link from the node's own.
#[test]
#[should_panic(expected = "takes its uplink for")]
fn known_bug_a_lone_caller_that_loses_a_little_does_not_lower_an_idle_nodes_uplink() {
    for down_mbps in [0.4, 0.5, 0.7, 1.0] {
        run(7, |bed| async move {
            bed.set_links(Links::steady(20.0));
            let holder = Node::new(&bed);
            let narrow = |loser: &Node| loser.machine.set_mbps(10.0, down_mbps);
            let _losers = pester::<BULK>(&bed, &holder, (1, 8), (0, 1 << 20, 600.0), narrow).await;
            bed.sleep(s(120.0)).await;
            let rate = holder.net.uplink_bytes_per_s();
            assert!(rate > 500_000, "it takes its uplink for {rate} bytes a second");
        });
    }
}

#[test]
fn requests_that_never_come_leave_the_downlink_to_replies() {
    run(8, |bed| async move {
        bed.set_links(Links::steady(100.0));
        let (trainer, host) = pair(&bed);
        trainer.machine.set_mbps(10.0, 10.0);
        let trickle = |liar: &Node| liar.net.set_upload_limit(Some(0));
        let _liars = pester::<CALL>(&bed, &trainer, (20, 1), (250_000, 0, 1.0), trickle).await;
        bed.sleep(s(15.0)).await;
        for _ in 0..20 {
            assert_eq!(trainer.echo::<CALL>(&host, 100, 200_000, DEADLINE).await.err(), None);
        }
    });
}

/// Without personal invites each key has a member's share, and a handler that has begun can't be dropped.
#[test]
#[should_panic(expected = "no memory is left for an honest call: Busy")]
fn known_bug_many_keys_calls_that_wait_in_their_handlers_leave_memory_for_others() {
    run(9, |bed| async move {
        bed.set_links(Links::steady(20.0));
        let (caller, host) = pair(&bed);
        // As one that asks a council does.
        let world = host.net.world().clone();
        host.net.serve(move |_, _: Echo<BULK>| {
            let world = world.clone();
            async move {
                world.sleep(s(20.0)).await;
                pattern(0)
            }
        });
        let _liars = pester::<BULK>(&bed, &host, (14, 1000), (0, 0, 60.0), |_| ()).await;
        bed.sleep(s(5.0)).await;
        caller.echo::<CALL>(&host, 68_000, 0, DEADLINE).await.expect("no memory is left for an honest call");
    });
}
