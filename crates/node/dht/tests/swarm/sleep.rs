//! A node that wakes holds leases that look young by its own clock, and must not serve them.

use std::time::Duration;

use futures::future::join_all;
use hivemesh_dht::Key;
use hivemesh_testbed::{Links, Testbed, run};

use crate::harness::{Node, Swarm, seconds, writers};

/// So small a swarm that every other node stores the key that the last one writes.
async fn small_swarm(bed: &Testbed) -> (Swarm, Key) {
    let mut swarm = Swarm::found(bed, 4, seconds(1)).await;
    let key = Key::of(b"doomed");
    swarm.nodes[3].announce([(key, "alive".into())].into());
    bed.sleep(seconds(30)).await;
    assert!(swarm.nodes.iter().all(|node| node.lists(key, &swarm.nodes[3])));
    (swarm, key)
}

async fn assert_never_told_of(dead: &Node, key: Key, reader: &Node, bed: &Testbed) {
    let mut answers = 0;
    let end = bed.now() + seconds(10);
    while bed.now() < end {
        if let Ok(records) = reader.get(key, seconds(4)).await {
            assert!(!writers(&records).contains(&dead.id()));
            answers += 1;
        }
        assert!(!reader.lists(key, dead));
        bed.sleep(Duration::from_millis(50)).await;
    }
    assert!(answers > 0);
}

/// The server is asked by somebody it has never met, at worst two seconds before it hears anyone else.
#[test]
fn a_server_that_wakes_from_sleep_serves_no_old_record_even_to_a_stranger() {
    for seed in 0..40 {
        run(seed, |bed| async move {
            let (swarm, key) = small_swarm(&bed).await;
            let (server, writer) = (&swarm.nodes[1], &swarm.nodes[3]);
            server.machine.pause(seed % 4 != 0);
            // Either renewals wait in the sleeper's socket, or nothing does, as on a suspended machine.
            if seed % 2 == 1 {
                bed.block(&[&swarm.nodes[0], &swarm.nodes[2], writer], &[server]);
            }
            bed.sleep(seconds(seed % 8)).await;
            writer.machine.kill();
            bed.sleep(seconds(30)).await;

            let stranger = swarm.stranger(false);
            server.machine.resume();
            let later = bed.clone();
            drop(bed.spawn(async move {
                later.sleep(seconds(2)).await;
                later.heal();
            }));
            stranger.join(&[server.machine.address()]).await;
            assert_never_told_of(writer, key, &stranger, &bed).await;
        });
    }
}

/// The record is still good when the server wakes, but for less long than it seems to be.
#[test]
fn a_short_sleep_does_not_lengthen_a_lease() {
    for seed in 0..20 {
        run(seed, |bed| async move {
            let (swarm, key) = small_swarm(&bed).await;
            let (server, writer) = (&swarm.nodes[1], &swarm.nodes[3]);
            swarm.nodes[0].dht.watch(key);
            writer.machine.kill();
            let promised = bed.now() + seconds(30);
            server.machine.pause(true);
            bed.sleep(seconds(1 + seed)).await;
            server.machine.resume();
            bed.sleep_until(promised).await;
            assert!(swarm.live().all(|node| !node.lists(key, writer)));
        });
    }
}

/// After four alarms `net` believes the next only after 3 s, and the server must vouch for no lease meanwhile.
#[test]
fn a_fifth_sleep_does_not_lengthen_a_lease() {
    run(20, |bed| async move {
        let (swarm, key) = small_swarm(&bed).await;
        let (server, writer) = (&swarm.nodes[1], &swarm.nodes[3]);
        let sleep = async |time| {
            server.machine.pause(true);
            bed.sleep(time).await;
            server.machine.resume();
        };
        for _ in 0..4 {
            sleep(seconds(5)).await;
            bed.sleep(seconds(40)).await;
        }
        assert!(server.lists(key, writer));
        writer.machine.kill();
        let promised = bed.now() + seconds(30);
        sleep(seconds(20)).await;

        let stranger = swarm.stranger(false);
        stranger.join(&[server.machine.address()]).await;
        stranger.get(key, seconds(4)).await.unwrap();
        bed.sleep_until(promised).await;
        assert!(!stranger.lists(key, writer), "the dead writer is still listed");
    });
}

#[test]
fn a_watcher_that_wakes_drops_the_dead_on_first_hearing_a_peer_and_soon_has_the_living_again() {
    run(21, |bed| async move {
        let swarm = Swarm::found(&bed, 30, seconds(5)).await;
        let (watcher, dead) = (&swarm.nodes[1], &swarm.nodes[29..]);
        swarm.watch_all(&swarm.nodes[1..2]);
        bed.sleep(seconds(30)).await;
        assert_ne!(watcher.cached_of(dead).0, 0);
        watcher.machine.pause(true);
        dead[0].machine.kill();
        bed.sleep(seconds(60)).await;

        watcher.machine.resume();
        assert!(swarm.time_until(seconds(3), || watcher.cached_of(dead).0 == 0).await.is_some());
        bed.sleep(seconds(12)).await;
        assert_eq!(swarm.flickers(seconds(30), &swarm.nodes[1..2], &swarm.nodes[..29]).await, 0);
    });
}

/// Every server expires every lease at once, and the writers' next renewals are up to 7 s away.
#[test]
fn when_every_wall_clock_jumps_a_newcomer_still_finds_every_writer_in_time_to_call_it() {
    run(22, |bed| async move {
        bed.set_links(Links::steady(400.0));
        let swarm = Swarm::found(&bed, 40, seconds(5)).await;
        bed.sleep(seconds(40)).await;
        swarm.nodes.iter().for_each(|node| node.machine.set_clock(900.0, 0.0));
        bed.sleep(seconds(3)).await;

        let lookups = swarm.nodes.iter().zip(swarm.keys()).map(async |(bootstrap, key)| {
            let newcomer = swarm.stranger(false);
            newcomer.join(&[bootstrap.machine.address()]).await;
            assert_eq!(writers(&newcomer.get(key, seconds(5)).await.unwrap()), swarm.live_writers(key));
        });
        join_all(lookups).await;
    });
}
