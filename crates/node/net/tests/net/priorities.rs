//! What gives way to calls, and what they pay for.

use futures::future::{join, join_all};
use hivemesh_net::Class;
use hivemesh_testbed::{Links, Testbed, run};

use crate::support::*;

/// A node with 10 Mbps each way, and faster peers that are 400 ms from it.
async fn star(bed: &Testbed, peers: usize, loss: f64) -> (Node, Vec<Node>) {
    bed.set_links(Links { loss, ..Links::steady(400.0) });
    let (node, peers) = (Node::new(bed), nodes(bed, peers));
    node.machine.set_mbps(10.0, 10.0);
    peers.iter().for_each(|peer| peer.machine.set_mbps(50.0, 50.0));
    node.meet(&peers).await;
    (node, peers)
}

/// It takes 0.6 s of the node's uplink. Returns how long its slowest call took.
async fn round(node: &Node, hosts: &[Node]) -> f64 {
    let calls = hosts.iter().cycle().take(50).map(|host| node.echo::<CALL>(host, 12_500, 0, DEADLINE));
    join_all(calls).await.iter().map(|took| took.expect("it is in time").as_secs_f64()).fold(0.0, f64::max)
}

#[test]
fn a_round_has_the_whole_uplink_though_a_transfer_is_under_way() {
    run(1, |bed| async move {
        let (node, peers) = star(&bed, 11, 0.0).await;
        let later = async {
            bed.sleep(s(3.0)).await;
            round(&node, &peers[1..]).await
        };
        let (transfer, round_s) = join(node.echo::<BULK>(&peers[0], 8_000_000, 0, s(10.0)), later).await;
        assert!(transfer.is_ok() && round_s < 1.12, "{round_s} s");
    });
}

#[test]
fn a_reply_does_not_wait_for_its_hosts_own_round() {
    run(1, |bed| async move {
        let (node, peers) = star(&bed, 11, 0.0).await;
        let meanwhile = async {
            bed.sleep(s(0.15)).await;
            join(round(&node, &peers[1..]), async { node.net.uplink_backlog(Class::Call) }).await.1
        };
        let (took, backlog) = join(peers[0].echo::<CALL>(&node, 0, 5000, DEADLINE), meanwhile).await;
        assert!(took.unwrap() < s(0.55) && backlog < s(0.15), "{took:?}, behind {backlog:?}");
    });
}

/// Calls the hosts in turn with 5 KB each way, of which 150 a second take 60% of the node's link.
/// Returns how many calls failed.
async fn keep_calling(bed: &Testbed, node: &Node, hosts: &[Node], per_s: u32, seconds: usize) -> usize {
    let calls = hosts.iter().cycle().take(per_s as usize * seconds).zip(0..).map(async |(host, turn)| {
        bed.sleep(s(1.0) * turn / per_s).await;
        node.echo::<CALL>(host, 5000, 5000, DEADLINE).await
    });
    join_all(calls).await.iter().filter(|outcome| outcome.is_err()).count()
}

fn begin_transfers_among_calls(per_s: u32) {
    run(1, |bed| async move {
        let (node, peers) = star(&bed, 3, 0.0).await;
        let saves = async {
            bed.sleep(s(15.0)).await;
            join_all(peers.iter().map(|peer| peer.echo::<BULK>(&node, 600_000, 0, s(10.0)))).await
        };
        let (failed, saves) = join(keep_calling(&bed, &node, &peers, per_s, 22), saves).await;
        assert!(saves.iter().all(Result::is_ok));
        assert_eq!(
            (failed, node.machine.take_dropped_bytes()[1]),
            (0, ("downlink", 0)),
            "the downlink overflows"
        );
    });
}

#[test]
fn transfers_that_begin_together_do_not_overflow_a_downlink_that_is_busy_with_calls() {
    begin_transfers_among_calls(110);
}

#[test]
fn transfers_do_not_overflow_a_downlink_of_which_calls_take_three_fifths() {
    begin_transfers_among_calls(150);
}

#[test]
fn on_a_busy_link_short_calls_get_parity_only_if_the_path_loses_many_packets() {
    let [clean, lossy] = [0.0, 0.04].map(|loss| {
        run(1, |bed| async move {
            let (node, peers) = star(&bed, 3, loss).await;
            let parity = || node.net.world().meter().readings().counter("overhead_bytes", "parity");
            keep_calling(&bed, &node, &peers, 150, 10).await;
            let before = parity();
            keep_calling(&bed, &node, &peers, 150, 10).await;
            (parity() - before) / 1240
        })
    });
    assert!(clean < 150 && lossy > 1200, "{clean} and {lossy} of 1,500 calls had parity");
}

#[test]
fn replies_soon_find_out_a_downlink_that_is_far_faster_than_the_first_guess() {
    run(1, |bed| async move {
        let (node, hosts) = (Node::new(&bed), nodes(&bed, 40));
        node.machine.set_mbps(100.0, 100.0);
        node.meet(&hosts).await;
        let turns = (0..1200).map(async |turn| {
            bed.sleep(s(0.01) * turn).await;
            if node.net.backlog(Class::Call) < s(0.3) {
                join_all(hosts.iter().map(|host| node.echo::<CALL>(host, 16_000, 16_000, DEADLINE))).await;
            }
        });
        join_all(turns).await;
        let mbps = node.net.downlink_bytes_per_s() / 125_000;
        assert!((85..=100).contains(&mbps), "it believes {mbps} Mbps after 12 s");
    });
}

#[test]
fn transfers_have_no_parity_and_repeat_no_tails_behind_a_peer_that_is_slow_to_acknowledge() {
    run(1, |bed| async move {
        let (node, peers) = star(&bed, 1, 0.0).await;
        bed.sleep(s(5.0)).await;
        let before = node.net.world().meter().readings();
        for _ in 0..20 {
            let stall = async {
                peers[0].machine.pause(false);
                bed.sleep(s(0.3)).await;
                peers[0].machine.resume();
            };
            join(node.echo::<BULK>(&peers[0], 20_000, 0, s(30.0)), stall).await.0.unwrap();
        }
        bed.sleep(s(1.0)).await;
        let spent = node.net.world().meter().readings().since(&before);
        assert_eq!(["parity", "repeated_tails"].map(|kind| spent.counter("overhead_bytes", kind)), [0, 0]);
    });
}
