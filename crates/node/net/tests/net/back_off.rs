use std::cell::RefCell;
use std::pin::pin;

use futures::future::{join, join_all, select};
use hivemesh_net::BackOff;
use hivemesh_testbed::{Testbed, run};

use crate::household::{GAME, VIDEO_CALL, download, work};
use crate::support::*;

/// Tells `story` of a node on a link of 20 Mbps up and 12 down, which has been at work for 10 s.
fn at_work(seed: u64, story: impl AsyncFnOnce(&Testbed, &Node, &[Node]) + 'static) {
    run(seed, |bed| async move {
        let (node, peers, calls) = (Node::new(&bed), nodes(&bed, 12), RefCell::default());
        node.machine.set_mbps(20.0, 12.0);
        node.net.set_back_off(BackOff::OnDelay);
        node.meet(&peers).await;
        let story = async {
            bed.sleep(s(10.0)).await;
            assert_eq!(
                node.net.world().meter().readings().total("backed_off_s"),
                0,
                "its own load doesn't count"
            );
            story(&bed, &node, &peers).await;
        };
        select(pin!(story), pin!(work(&bed, &node, &peers, 12.0, 1.0, &calls))).await;
    });
}

#[test]
fn a_game_and_a_call_wait_under_50_ms_behind_a_node_that_backs_off() {
    at_work(11, async |bed, node, _| {
        assert!(GAME.delay_ms(bed, &node.machine, 4.0).await > 50.0);
        node.net.set_back_off(BackOff::Always);
        bed.sleep(s(2.0)).await;
        for stream in [GAME, VIDEO_CALL] {
            let delay_ms = stream.delay_ms(bed, &node.machine, 5.0).await;
            assert!(delay_ms < 50.0, "{delay_ms} ms");
        }
    });
}

#[test]
fn a_download_is_noticed_within_5_s_and_gets_most_of_the_link_until_it_ends() {
    at_work(12, async |bed, node, _| {
        let watching = async {
            for wait_s in [5.0, 10.0, 14.0] {
                bed.sleep(s(wait_s)).await;
                assert!(node.net.is_backing_off(), "at {:?}", bed.now());
            }
        };
        let (share, ()) = join(download(bed, &node.machine, 30.0), watching).await;
        assert!(share > 0.6, "{share}");
        bed.sleep(s(8.0)).await;
        assert!(!node.net.is_backing_off());
    });
}

#[test]
fn a_node_that_has_noticed_a_download_backs_off_until_it_ends() {
    for seed in 12..24 {
        at_work(seed, async move |bed, node, _| {
            let watching = async {
                let mut has_noticed = false;
                for second in 1..30 {
                    bed.sleep(s(1.0)).await;
                    assert!(
                        !has_noticed || node.net.is_backing_off(),
                        "seed {seed}: it stopped after {second} s"
                    );
                    has_noticed = node.net.is_backing_off();
                }
            };
            join(download(bed, &node.machine, 30.0), watching).await;
        });
    }
}

/// See `journal/bugs/backing-off-lapsed.md`.
#[test]
#[should_panic(expected = "is not noticed")]
fn known_bug_every_download_is_noticed_within_5_s() {
    for seed in 12..24 {
        at_work(seed, async move |bed, node, _| {
            download(bed, &node.machine, 5.0).await;
            assert!(node.net.is_backing_off(), "seed {seed}: the download is not noticed");
        });
    }
}

#[test]
fn a_node_takes_its_link_back_though_most_of_its_peers_have_queues() {
    for seed in 13..16 {
        at_work(seed, async |bed, node, peers| {
            let busy = join_all(peers[..9].iter().map(|peer| download(bed, &peer.machine, 35.0)));
            let story = async {
                download(bed, &node.machine, 15.0).await;
                assert!(node.net.is_backing_off());
                bed.sleep(s(8.0)).await;
                for _ in 0..10 {
                    assert!(!node.net.is_backing_off(), "at {:?}", bed.now());
                    bed.sleep(s(1.0)).await;
                }
            };
            join(busy, story).await;
        });
    }
}
