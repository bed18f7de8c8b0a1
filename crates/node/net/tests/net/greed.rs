//! Peers that would take a node's link or memory at little cost to themselves.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};

use futures::future::join_all;
use hivemesh_net::{Net, NetConfig};
use hivemesh_testbed::{Links, Testbed, run};
use hivemesh_world::Socket;

use crate::support::*;

/// Has so many peers each make the same call in so many loops, for ever.
async fn pester<const CLASS: u8>(
    bed: &Testbed,
    victim: &Node,
    (peers, loops): (usize, usize),
    call: (usize, usize, f64),
    prepare: impl Fn(&Node),
) -> Vec<Node> {
    let peers = nodes(bed, peers);
    pester_with::<CLASS>(&peers, victim, loops, call, prepare).await;
    peers
}

async fn pester_with<const CLASS: u8>(
    peers: &[Node],
    victim: &Node,
    loops: usize,
    (bytes, reply_bytes, limit_s): (usize, usize, f64),
    prepare: impl Fn(&Node),
) {
    join_all(peers.iter().map(|peer| peer.meet(std::slice::from_ref(victim)))).await;
    for peer in peers {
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
fn a_lone_caller_that_loses_a_little_does_not_lower_an_idle_nodes_uplink() {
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

/// Has a peer call `node` every two seconds, as a leader does.
async fn poller(bed: &Testbed, node: &Node) -> Vec<Node> {
    let pollers = nodes(bed, 1);
    pollers[0].meet(std::slice::from_ref(node)).await;
    let (net, node) = (pollers[0].net.clone(), node.net.id());
    pollers[0].net.world().spawn(async move {
        loop {
            let poll = Echo::<CONTROL> { body: pattern(100), reply_bytes: 200 };
            let _ = net.call(node, &poll, net.world().now() + s(5.0)).await;
            net.world().sleep(s(2.0)).await;
        }
    });
    pollers
}

#[test]
fn two_callers_that_lose_a_little_do_not_lower_the_uplink_of_a_node_that_is_polled() {
    let rates = [0.3, 0.4, 0.5, 0.7, 1.0].map(|down_mbps| {
        run(7, |bed| async move {
            bed.set_links(Links::steady(20.0));
            let holder = Node::new(&bed);
            let _leader = poller(&bed, &holder).await;
            let narrow = |loser: &Node| loser.machine.set_mbps(10.0, down_mbps);
            let _losers = pester::<BULK>(&bed, &holder, (2, 8), (0, 1 << 20, 600.0), narrow).await;
            let mut lowest = u64::MAX;
            for _ in 0..120 {
                bed.sleep(s(1.0)).await;
                lowest = lowest.min(holder.net.uplink_bytes_per_s());
            }
            lowest
        })
    });
    assert!(rates.iter().all(|&rate| rate > 500_000), "it takes its uplink for {rates:?} bytes a second");
}

#[test]
fn holders_that_lose_most_of_their_saves_leave_the_uplink_to_others() {
    let cases = [(1, 0.02, 20.0), (1, 0.1, 400.0), (1, 0.5, 20.0), (2, 0.02, 100.0), (2, 0.1, 20.0)];
    let outcomes = cases.map(|(losers, down_mbps, rtt_ms)| {
        run(7, |bed| async move {
            bed.set_links(Links::steady(rtt_ms));
            let (reader, owner) = pair(&bed);
            owner.machine.set_mbps(20.0, 50.0);
            let (_leader, losers) = (poller(&bed, &owner).await, nodes(&bed, losers));
            owner.meet(&losers).await;
            for loser in losers.iter().flat_map(|loser| [loser; 4]) {
                loser.machine.set_mbps(10.0, down_mbps);
                let (net, loser) = (owner.net.clone(), loser.net.id());
                owner.net.world().spawn(async move {
                    let save = Echo::<BULK> { body: pattern(1 << 20), reply_bytes: 100 };
                    loop {
                        let _ = net.call(loser, &save, net.world().now() + s(60.0)).await;
                        net.world().sleep(s(1.0)).await;
                    }
                });
            }
            let mut failures = 0;
            for pause in [15.0, 30.0, 60.0] {
                bed.sleep(s(pause)).await;
                failures += usize::from(reader.echo::<CALL>(&owner, 0, 68_000, DEADLINE).await.is_err());
                failures += usize::from(reader.echo::<BULK>(&owner, 0, 3 << 20, s(10.0)).await.is_err());
            }
            (failures, owner.net.uplink_bytes_per_s())
        })
    });
    assert!(outcomes.iter().all(|&(failures, _)| failures == 0), "failures and estimates: {outcomes:?}");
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
fn many_keys_calls_that_wait_in_their_handlers_leave_memory_for_others() {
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

#[test]
fn calls_that_wait_in_one_handler_leave_room_for_a_save_and_for_a_modest_caller_of_that_handler() {
    run(10, |bed| async move {
        bed.set_links(Links::steady(20.0));
        let (caller, host) = pair(&bed);
        let world = host.net.world().clone();
        host.net.serve(move |_, request: Echo<CONTROL>| {
            let wait = world.sleep(s(if request.body.is_empty() { 20.0 } else { 0.0 }));
            async move {
                wait.await;
                pattern(10)
            }
        });
        let _liars = pester::<CONTROL>(&bed, &host, (16, 1000), (0, 0, 60.0), |_| ()).await;
        bed.sleep(s(10.0)).await;
        assert_eq!(caller.echo::<BULK>(&host, 8 << 20, 8 << 20, s(60.0)).await.err(), None);
        assert_eq!(caller.echo::<CONTROL>(&host, 0, 10, s(30.0)).await.err(), None);
    });
}

#[test]
fn a_hundred_keys_that_wait_in_one_handler_leave_room_for_another_caller_of_it() {
    keys_that_wait_leave_room(100, 56);
}

/// Nothing tells them from as many members.
#[test]
#[should_panic(expected = "the honest calls are refused")]
fn known_bug_one_person_with_many_addresses_leaves_room_in_a_handler() {
    keys_that_wait_leave_room(1200, 8);
}

fn keys_that_wait_leave_room(keys: usize, calls_each: usize) {
    run(14, |bed| async move {
        bed.set_links(Links::steady(20.0));
        let (caller, host) = pair(&bed);
        let world = host.net.world().clone();
        host.net.serve(move |_, request: Echo<CONTROL>| {
            let wait =
                world.sleep(s(if request.body.is_empty() && request.reply_bytes == 0 { 50.0 } else { 0.0 }));
            async move {
                wait.await;
                pattern(10)
            }
        });
        let _liars = pester::<CONTROL>(&bed, &host, (keys, calls_each), (0, 0, 60.0), |_| ()).await;
        bed.sleep(s(10.0)).await;
        assert_eq!(caller.call(&host).await.err(), None, "another kind of call fails");
        let outcome = caller.echo::<CONTROL>(&host, 0, 10, s(30.0)).await;
        assert_eq!(outcome.err(), None, "the honest calls are refused");
    });
}

#[test]
fn callers_that_lose_most_of_their_short_replies_leave_the_uplink_to_others() {
    run(11, |bed| async move {
        bed.set_links(Links::steady(20.0));
        let (reader, holder) = pair(&bed);
        holder.machine.set_mbps(20.0, 50.0);
        let narrow = |loser: &Node| loser.machine.set_mbps(10.0, 0.05);
        let _losers = pester::<CALL>(&bed, &holder, (4, 50), (0, 19_000, 600.0), narrow).await;
        for pause in [15.0, 30.0] {
            bed.sleep(s(pause)).await;
            let call = reader.echo::<CALL>(&holder, 0, 68_000, DEADLINE).await;
            let download = reader.echo::<BULK>(&holder, 0, 3 << 20, s(10.0)).await;
            assert!(call.is_ok() && download.is_ok(), "{call:?}, {download:?}");
        }
    });
}

/// That is all that a node sees of a caller who has turned its replies on somebody else.
#[test]
fn a_caller_that_goes_on_asking_and_acknowledges_nothing_is_soon_sent_no_more() {
    for reply_bytes in [19_000, 1 << 20] {
        run(12, |bed| async move {
            bed.set_links(Links::steady(100.0));
            let (caller, host) = pair(&bed);
            host.machine.set_mbps(10.0, 50.0);
            // These open the caller's window, and raise the number of calls that it may make.
            caller.echo::<BULK>(&host, 0, 3 << 20, s(10.0)).await.unwrap();
            join_all((0..400).map(|_| caller.echo::<CONTROL>(&host, 0, 0, s(10.0)))).await;
            bed.block(&[&host.machine], &[&caller.machine]);
            let before = host.machine.sent_bytes();
            let ask = async |turn: u32| {
                bed.sleep(s(0.04) * turn).await;
                let request = Echo::<BULK> { body: pattern(0), reply_bytes };
                let _ = caller.net.call(host.net.id(), &request, caller.net.world().now() + s(60.0)).await;
            };
            bed.within(s(15.0), join_all((0..200).map(ask))).await;
            let sent = host.machine.sent_bytes() - before;
            assert!(sent < 1_200_000, "it was sent {sent} bytes, in replies of {reply_bytes}");
        });
    }
}

#[test]
fn an_honest_caller_is_answered_again_soon_after_a_cut_in_either_direction() {
    let cases = [100.0, 600.0].into_iter().flat_map(|ms| [2.0, 6.0, 15.0].map(|cut_s| (ms, cut_s)));
    for ((round_trip_ms, cut_s), loses_replies) in cases.flat_map(|case| [(case, true), (case, false)]) {
        run(15, |bed| async move {
            bed.set_links(Links::steady(round_trip_ms));
            let (caller, host) = pair(&bed);
            caller.meet(std::slice::from_ref(&host)).await;
            let ask = async |turn: u32| {
                bed.sleep(s(0.25) * turn).await;
                caller.echo::<CALL>(&host, 300, 8000, DEADLINE).await.err().map(|_| f64::from(turn) / 4.0)
            };
            let cut = async {
                bed.sleep(s(2.0)).await;
                let (from, to) = if loses_replies { (&host, &caller) } else { (&caller, &host) };
                bed.block(&[&from.machine], &[&to.machine]);
                bed.sleep(s(cut_s)).await;
                bed.heal();
            };
            let (failures, ()) = futures::future::join(join_all((0..120).map(ask)), cut).await;
            let last_s = failures.into_iter().flatten().last().unwrap_or(0.0) - 2.0 - cut_s;
            assert!(last_s < 2.0, "a call failed that began {last_s} s after a cut of {cut_s} s");
        });
    }
}

/// Once it is told to, it takes no large packet. It still acknowledges the small ones, so it seems alive.
struct Picky(Arc<dyn Socket>, AtomicBool);

impl Socket for Picky {
    fn send(&self, to: SocketAddr, packet: &[u8]) {
        self.0.send(to, packet);
    }

    fn send_aside(&self, to: SocketAddr, packet: &[u8]) {
        self.0.send_aside(to, packet);
    }

    fn poll_recv(&self, cx: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<(usize, SocketAddr)>> {
        loop {
            let (length, from) = std::task::ready!(self.0.poll_recv(cx, buffer))?;
            if length < 1000 || !self.1.load(Relaxed) {
                return Poll::Ready(Ok((length, from)));
            }
        }
    }

    fn local_addr(&self) -> SocketAddr {
        self.0.local_addr()
    }
}

#[test]
fn replies_that_are_never_acknowledged_are_not_kept_without_limit() {
    run(13, |bed| async move {
        // So long a round trip that all the replies have left before any is missed.
        bed.set_links(Links::steady(1000.0));
        let (honest, host) = pair(&bed);
        host.machine.set_mbps(200.0, 200.0);
        honest.echo::<BULK>(&host, 0, 8 << 20, s(30.0)).await.unwrap();
        let hoard = async |turn: u32| {
            bed.sleep(s(1.0) * turn).await;
            let machine = bed.machine();
            let (world, socket) = machine.boot();
            let socket = Arc::new(Picky(socket, AtomicBool::new(false)));
            let config = NetConfig::new(Node::identity_of(&machine), SECRET);
            let net = Net::start(world.clone(), socket.clone(), config).unwrap();
            net.dial(host.machine.address(), world.now() + s(10.0)).await.unwrap();
            bed.sleep(s(2.0)).await;
            socket.1.store(true, Relaxed);
            // Its clock runs at a tenth, so it never gives up. The later calls are only to keep the connection open.
            machine.set_clock(0.0, -9e5);
            let later = (1..=12).map(|turn| (s(0.8) * turn, 0));
            for (wait, reply_bytes) in std::iter::repeat_n((s(0.0), 20_000), 40).chain(later) {
                let (net, host, deadline) = (net.clone(), host.net.id(), world.now() + s(600.0));
                world.spawn(async move {
                    net.world().sleep(wait).await;
                    let _ = net.call(host, &Echo::<CALL> { body: pattern(0), reply_bytes }, deadline).await;
                });
            }
            (machine, net)
        };
        let hoarders = join_all((0..56).map(hoard)).await;
        bed.sleep(s(25.0)).await;
        let kept = hoarders.iter().filter(|(_, net)| host.net.is_connected(net.id())).count();
        assert!((36..=44).contains(&kept), "it keeps 800 KB for each of {kept} keys, and has room for 41");
        assert_eq!(honest.echo::<CALL>(&host, 0, 68_000, s(5.0)).await.err(), None);
    });
}

/// Whoever hosts a part or serves the DHT is dialled by many.
#[test]
fn dialled_callers_that_lose_nearly_everything_do_not_pass_for_a_collapse_of_the_uplink() {
    for case in [(4, 50, 19_000), (20, 50, 19_000), (20, 8, 1 << 20)] {
        dialled_callers_lose_nearly_everything(Bystander::Polls, case);
    }
}

#[test]
fn dialled_callers_do_not_lower_the_uplink_of_a_node_whose_only_other_peer_is_idle() {
    for losers in [8, 12, 16, 20] {
        dialled_callers_lose_nearly_everything(Bystander::Idles, (losers, 8, 1 << 20));
    }
}

/// All that it then sees is what it would if its own uplink had collapsed.
#[test]
#[should_panic(expected = "it takes its uplink for")]
fn known_bug_dialled_callers_do_not_lower_the_uplink_of_a_node_that_hears_nobody_else() {
    for losers in [8, 12, 16, 20] {
        dialled_callers_lose_nearly_everything(Bystander::None, (losers, 8, 1 << 20));
    }
}

/// The other side of that case, which a fix must keep.
#[test]
fn a_node_that_hears_only_callers_learns_that_its_uplink_has_collapsed() {
    run(11, |bed| async move {
        bed.set_links(Links::steady(20.0));
        let (holder, callers) = (Node::new(&bed), nodes(&bed, 20));
        holder.machine.set_mbps(20.0, 50.0);
        holder.meet(&callers).await;
        pester_with::<CALL>(&callers, &holder, 8, (0, 1 << 20, 600.0), |_: &Node| ()).await;
        holder.machine.set_mbps(1.0, 50.0);
        bed.sleep(s(30.0)).await;
        let rate = holder.net.uplink_bytes_per_s();
        assert!(rate < 250_000, "it takes its uplink for {rate} bytes a second");
    });
}

enum Bystander {
    Polls,
    Idles,
    None,
}

fn dialled_callers_lose_nearly_everything(
    bystander: Bystander,
    (losers, loops, reply_bytes): (usize, usize, usize),
) {
    run(11, |bed| async move {
        bed.set_links(Links::steady(20.0));
        let (holder, losers) = (Node::new(&bed), nodes(&bed, losers));
        holder.machine.set_mbps(20.0, 50.0);
        let _bystanders = match bystander {
            Bystander::Polls => poller(&bed, &holder).await,
            Bystander::Idles => {
                let idle = nodes(&bed, 1);
                idle[0].meet(std::slice::from_ref(&holder)).await;
                idle
            }
            Bystander::None => Vec::new(),
        };
        holder.meet(&losers).await;
        let narrow = |loser: &Node| loser.machine.set_mbps(10.0, 0.02);
        pester_with::<CALL>(&losers, &holder, loops, (0, reply_bytes, 600.0), narrow).await;
        for _ in 0..60 {
            bed.sleep(s(1.0)).await;
            let rate = holder.net.uplink_bytes_per_s();
            assert!(rate > 500_000, "it takes its uplink for {rate} bytes a second");
        }
    });
}
