use futures::future::{join, join_all};
use hivemesh_net::CallError;
use hivemesh_testbed::{Links, run};

use crate::support::*;

#[test]
fn dials_that_cross_lose_no_call_and_then_fall_quiet() {
    run(1, |bed| async move {
        bed.set_links(Links::steady(300.0));
        let (a, b) = pair(&bed);
        b.learn(&a);
        for _ in 0..40 {
            let (there, back) = join(a.call(&b), b.call(&a)).await;
            assert!(there.unwrap() < s(0.65) && back.unwrap() < s(0.65));
        }
        assert_eq!((a.net.connections(), b.net.connections()), (1, 1));
        bed.sleep(s(2.0)).await;
        let sent = a.machine.sent_bytes() + b.machine.sent_bytes();
        bed.sleep(s(45.0)).await;
        assert_eq!(a.machine.sent_bytes() + b.machine.sent_bytes(), sent, "an idle connection is free");
    });
}

#[test]
fn a_restarted_peer_answers_the_very_next_call_whichever_side_had_dialled() {
    run(2, |bed| async move {
        bed.set_links(Links::steady(300.0));
        let (a, b) = pair(&bed);
        a.meet(std::slice::from_ref(&b)).await;
        let b = b.restart();
        assert!(a.call(&b).await.unwrap() < s(0.95), "a reset, a handshake and the call");
        bed.sleep(s(1.0)).await;
        let a = a.restart();
        assert!(b.call(&a).await.unwrap() < s(0.95));
    });
}

#[test]
fn a_peer_that_returns_with_a_new_address_and_an_earlier_wall_clock_outranks_its_old_contact() {
    run(3, |bed| async move {
        let (a, b) = pair(&bed);
        a.meet(std::slice::from_ref(&b)).await;
        let old = b.net.contact();
        b.machine.kill();
        b.machine.change_address();
        b.machine.set_clock(-900.0, 0.0);
        let b = b.restart();
        assert!(b.net.contact().sequence() < old.sequence());
        b.meet(std::slice::from_ref(&a)).await;
        assert!(a.net.learn(old));
        assert_eq!(a.net.contact_of(b.net.id()).unwrap().address(), Some(b.machine.address()));
        a.call(&b).await.unwrap();
    });
}

#[test]
fn a_dead_peer_is_silent_within_three_round_trips_until_it_speaks() {
    run(4, |bed| async move {
        bed.set_links(Links::steady(400.0));
        let (a, b) = pair(&bed);
        a.meet(std::slice::from_ref(&b)).await;
        b.machine.kill();
        bed.sleep(s(5.0)).await;
        let silent_after = async |wait| {
            bed.sleep(s(wait)).await;
            a.net.is_silent(b.net.id())
        };
        let (outcome, silent) = join(a.call(&b), silent_after(1.4)).await;
        assert_eq!((outcome, silent), (Err(CallError::Timeout), true));
        assert!(silent_after(30.0).await && !a.net.is_connected(b.net.id()));

        b.restart().meet(std::slice::from_ref(&a)).await;
        assert!(!a.net.is_silent(b.net.id()));
    });
}

#[test]
fn calls_work_as_soon_as_a_partition_heals() {
    for cut_s in [4.0, 15.0, 45.0] {
        run(5, |bed| async move {
            let (a, b) = pair(&bed);
            a.meet(std::slice::from_ref(&b)).await;
            bed.partition(&[&a.machine], &[&b.machine]);
            let healed = bed.now() + s(cut_s);
            while bed.now() < healed {
                assert!(join(a.call(&b), b.call(&a)).await.0.is_err());
            }
            bed.heal();
            let (there, back) =
                join(a.echo::<CALL>(&b, 50_000, 9, s(4.0)), b.echo::<CALL>(&a, 9, 9, s(4.0))).await;
            assert!(there.is_ok() && back.is_ok(), "after {cut_s} s: {there:?}, {back:?}");
        });
    }
}

#[test]
fn the_longest_idle_connection_makes_way_for_a_new_one() {
    run(6, |bed| async move {
        let hub = Node::boot(&bed, bed.machine(), |config| config.connections_max = 4);
        let others = nodes(&bed, 10);
        for other in &others {
            other.meet(std::slice::from_ref(&hub)).await;
            hub.call(&others[0]).await.unwrap();
            assert!(hub.net.connections() <= 4);
        }
        assert!(hub.net.is_connected(others[0].net.id()) && !hub.net.is_connected(others[1].net.id()));
        others[1].call(&hub).await.unwrap();
    });
}

#[test]
fn warmed_connections_come_quickly_and_outlast_those_made_for_one_call() {
    run(7, |bed| async move {
        let (trainer, called_once) = pair(&bed);
        let hosts = nodes(&bed, 300);
        trainer.call(&called_once).await.unwrap();
        for host in &hosts {
            trainer.learn(host);
            trainer.net.warm(host.net.id());
        }
        bed.sleep(s(8.0)).await;
        assert_eq!(trainer.net.peers().len(), 301);
        bed.sleep(s(120.0)).await;
        assert_eq!(trainer.net.peers().len(), 300);
        assert!(join_all(hosts.iter().map(|host| trainer.call(host))).await.iter().all(Result::is_ok));
        assert_eq!(trainer.machine.tasks(), 1);
    });
}

#[test]
fn losing_every_copy_of_any_flight_of_a_handshake_costs_about_one_round_trip() {
    for flight in 0..3 {
        run(8, |bed| async move {
            bed.set_links(Links::steady(900.0));
            let (a, b) = pair(&bed);
            let (from, to) = if flight == 1 { (&b, &a) } else { (&a, &b) };
            let outage = async {
                bed.sleep(s((0.45 * f64::from(flight) - 0.1).max(0.0))).await;
                bed.block(&[&from.machine], &[&to.machine]);
                bed.sleep(s(0.55)).await;
                bed.heal();
            };
            let join_and_call = async {
                a.net.dial(b.machine.address(), a.net.world().now() + s(10.0)).await.unwrap();
                a.echo::<CALL>(&b, 10, 10, s(10.0)).await.unwrap();
                bed.now()
            };
            let took = join(outage, join_and_call).await.1;
            // With no loss it takes 1.8 s. A newcomer repeats the last flight without waiting for a round trip.
            let expected = if flight == 2 { s(2.3)..s(2.5) } else { s(2.7)..s(3.0) };
            assert!(expected.contains(&took), "flight {flight}: {took:?}");
        });
    }
}

#[test]
fn a_close_survives_the_loss_of_a_packet() {
    run(9, |bed| async move {
        bed.set_links(Links::steady(100.0));
        let (leaver, peers) = (Node::new(&bed), nodes(&bed, 200));
        leaver.meet(&peers).await;
        bed.set_links(Links { loss: 0.1, ..Links::steady(100.0) });
        leaver.net.close();
        bed.sleep(s(1.0)).await;
        let unaware = peers.iter().filter(|peer| peer.net.is_connected(leaver.net.id())).count();
        assert!(unaware < 8, "{unaware} missed it; a single copy would miss about 20");
    });
}

#[test]
fn a_peer_that_was_last_heard_at_a_new_address_is_dialled_there() {
    run(31, |bed| async move {
        let (caller, mover) = pair(&bed);
        caller.meet(std::slice::from_ref(&mover)).await;
        bed.sleep(s(5.0)).await;
        // It is heard from its new address, but never learns that address, and then forgets the connection.
        bed.block(&[&caller.machine], &[&mover.machine]);
        mover.machine.change_address();
        assert!(mover.call(&caller).await.is_err());
        let mover = mover.restart();
        bed.heal();
        assert!(caller.echo::<CALL>(&mover, 10, 10, s(10.0)).await.is_ok());
    });
}

/// As at a flooded downlink, which lets a packet in only now and then.
#[test]
fn a_newcomers_first_call_gets_through_the_first_short_gap_in_an_outage() {
    for outage_s in [0.4, 1.4, 2.6] {
        run(1, |bed| async move {
            bed.set_links(Links::steady(1000.0));
            let (newcomer, member) = (Node::new(&bed), Node::new(&bed));
            newcomer.net.dial(member.machine.address(), newcomer.net.world().now() + s(10.0)).await.unwrap();
            let cut = || bed.block(&[&newcomer.machine], &[&member.machine]);
            cut();
            let gap = async {
                bed.sleep(s(outage_s)).await;
                bed.heal();
                bed.sleep(s(0.35)).await;
                cut();
            };
            let call = newcomer.echo::<CONTROL>(&member, 10, 600, s(10.0));
            let took = futures::future::join(call, gap).await.0;
            assert!(took.is_ok_and(|took| took < s(outage_s + 1.5)), "{took:?} after {outage_s} s");
        });
    }
}

#[test]
fn a_peer_that_rests_is_told_from_one_that_leaves() {
    use hivemesh_net::Goodbye;

    run(1, |bed| async move {
        let (node, peers) = (Node::new(&bed), nodes(&bed, 2));
        node.meet(&peers).await;
        peers[0].net.close();
        peers[1].net.say_goodbye(Goodbye::Resting);
        bed.sleep(s(2.0)).await;
        let said = [0, 1].map(|index| node.net.goodbye_of(peers[index].net.id()));
        assert_eq!(said, [Goodbye::Leaving, Goodbye::Resting].map(Some));
        assert!(peers.iter().all(|peer| node.net.has_left(peer.net.id())));
    });
}

#[test]
fn a_peer_that_leaves_is_told_from_one_that_crashes_until_it_returns() {
    run(1, |bed| async move {
        let (node, peers) = (Node::new(&bed), nodes(&bed, 2));
        node.meet(&peers).await;
        peers[0].net.close();
        peers[1].machine.kill();
        assert!(node.call(&peers[1]).await.is_err());
        bed.sleep(s(30.0)).await;
        assert_eq!([0, 1].map(|index| node.net.has_left(peers[index].net.id())), [true, false]);
        node.meet(&[peers[0].restart()]).await;
        assert!(!node.net.has_left(peers[0].net.id()));
    });
}

#[test]
fn a_node_reaches_the_internet_once_it_has_a_peer_at_a_public_address() {
    run(1, |bed| async move {
        let (a, b) = pair(&bed);
        assert!(!a.net.reaches_the_internet());
        a.call(&b).await.unwrap();
        assert!(a.net.reaches_the_internet() && b.net.reaches_the_internet());
    });
}
