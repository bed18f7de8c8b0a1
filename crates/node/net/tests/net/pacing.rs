use std::time::Duration;

use futures::future::{join, join_all};
use hivemesh_net::{CallError, Class};
use hivemesh_testbed::{Direction, Links, Testbed, run};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::support::*;

fn lossy(rtt_ms: f64) -> Links {
    Links { rtt_ms: rtt_ms..=rtt_ms, loss: 0.01, ..Links::HOME }
}

fn mbps(bytes_per_s: u64) -> f64 {
    bytes_per_s as f64 / 125_000.0
}

/// How much longer than the bare round trip small calls take, in order, over `seconds`.
async fn delays<const CLASS: u8>(bed: &Testbed, from: &Node, to: &Node, seconds: f64) -> Vec<Duration> {
    let (end, mut delays) = (bed.now() + s(seconds), Vec::new());
    while bed.now() < end {
        let took = from.echo::<CLASS>(to, 200, 200, DEADLINE).await.expect("a small call is answered");
        delays.push(took - bed.round_trip(&from.machine, &to.machine));
    }
    delays.sort();
    delays
}

#[test]
fn calls_meet_their_deadline_at_the_worst_round_trip_and_loss() {
    for bytes in [300, 32_000] {
        run(1, |bed| async move {
            bed.set_links(lossy(1000.0));
            let (a, b) = pair(&bed);
            let mut failed = 0;
            for _ in 0..400 {
                failed += usize::from(a.echo::<CALL>(&b, bytes, bytes, DEADLINE).await.is_err());
            }
            assert!(failed <= 2, "{failed} calls of {bytes} bytes failed");
        });
    }
}

#[test]
fn a_fan_out_that_would_flood_the_uplink_is_paced_into_its_deadline() {
    run(2, |bed| async move {
        let (trainer, hosts) = (Node::new(&bed), nodes(&bed, 150));
        trainer.machine.set_mbps(10.0, 10.0);
        trainer.meet(&hosts).await;
        let outcomes =
            join_all(hosts.iter().map(|host| trainer.echo::<CALL>(host, 8000, 8000, DEADLINE))).await;
        assert!(outcomes.iter().flatten().count() >= 148);
    });
}

#[test]
fn a_long_transfer_fills_the_slower_link_and_keeps_its_queue_short() {
    for (up, down) in [(20.0, 50.0), (50.0, 20.0), (4.0, 50.0), (50.0, 4.0)] {
        run(3, |bed| async move {
            bed.set_links(lossy(300.0));
            let (a, b) = pair(&bed);
            a.machine.set_mbps(up, 50.0);
            b.machine.set_mbps(50.0, down);
            let bytes = (f64::min(up, down) * 125_000.0 * 12.0) as usize;
            a.echo::<BULK>(&b, bytes, 0, s(30.0)).await.unwrap();

            let (took, delays) =
                join(a.echo::<BULK>(&b, bytes, 0, s(30.0)), delays::<CALL>(&bed, &a, &b, 12.0)).await;
            assert!(took.unwrap() < s(12.0 / 0.75), "{up} to {down} Mbps: {took:?}");
            assert!(delays[delays.len() / 2] < s(0.12), "{up} to {down} Mbps: {delays:?}");
        });
    }
}

#[test]
fn the_uplink_is_learned_and_followed_down_and_up() {
    run(4, |bed| async move {
        let (node, peers) = (Node::new(&bed), nodes(&bed, 8));
        node.meet(&peers).await;
        for rate in [40.0, 8.0, 25.0] {
            node.machine.set_mbps(rate, 50.0);
            bed.within(
                s(12.0),
                join_all(peers.iter().map(|peer| node.echo::<BULK>(peer, 20 << 20, 0, s(600.0)))),
            )
            .await;
            let believed = mbps(node.net.uplink_bytes_per_s());
            assert!((0.85..1.05).contains(&(believed / rate)), "believes {believed} of {rate} Mbps");
        }
    });
}

#[test]
fn an_overloaded_link_refuses_at_once_and_starves_no_class() {
    run(5, |bed| async move {
        bed.set_links(Links::steady(200.0));
        let (a, b) = pair(&bed);
        a.machine.set_mbps(10.0, 50.0);
        a.meet(std::slice::from_ref(&b)).await;
        let flood = join_all((0..2000).map(async |index| {
            bed.sleep(s(f64::from(index) / 100.0)).await;
            a.echo::<CALL>(&b, 30_000, 0, DEADLINE).await
        }));
        let others = async {
            bed.sleep(s(5.0)).await;
            assert!(a.net.backlog(Class::Call) > s(2.0) && a.net.backlog(Class::Control) < s(0.15));
            join(a.echo::<BULK>(&b, 1_000_000, 0, s(10.0)), delays::<CONTROL>(&bed, &a, &b, 10.0)).await
        };
        let (calls, (bulk, control)) = join(flood, others).await;
        let count = |error| calls.iter().filter(|outcome| outcome.err() == error).count();
        let (answered, refused, late) =
            (count(None), count(Some(CallError::Busy)), count(Some(CallError::Timeout)));
        assert!(answered > 650 && refused > 10 * late, "{answered} answered, {refused} refused, {late} late");
        assert!(bulk.is_ok() && control[control.len() - 1] < s(0.3), "{bulk:?} {control:?}");
    });
}

#[test]
fn short_replies_leave_promptly_while_a_storm_asks_for_more_than_the_uplink_has() {
    run(6, |bed| async move {
        let (host, clients) = (Node::new(&bed), nodes(&bed, 9));
        host.machine.set_mbps(10.0, 45.0);
        host.meet(&clients).await;
        let storm = join_all((0..18_000).map(async |index| {
            bed.sleep(s(index as f64 / 1800.0)).await;
            clients[1 + index % 8].echo::<CALL>(&host, 2100, 2100, DEADLINE).await
        }));
        let short = async {
            let mut slow = 0;
            for _ in 0..100 {
                let took =
                    join(clients[0].echo::<CALL>(&host, 2100, 20, DEADLINE), bed.sleep(s(0.1))).await.0;
                slow +=
                    usize::from(took.unwrap() > bed.round_trip(&host.machine, &clients[0].machine) + s(0.3));
            }
            slow
        };
        let (storm, slow) = join(storm, short).await;
        assert!(slow <= 5, "{slow} were slow");
        assert!(storm.iter().flatten().count() > 4000, "{} answered", storm.iter().flatten().count());
    });
}

#[test]
fn the_upload_limit_holds() {
    run(7, |bed| async move {
        let (a, b) = pair(&bed);
        a.net.set_upload_limit(Some(100_000));
        bed.within(s(30.0), a.echo::<BULK>(&b, 9_000_000, 0, s(600.0))).await;
        assert!((2_700_000..3_050_000).contains(&a.machine.sent_bytes()), "{}", a.machine.sent_bytes());
    });
}

/// Calls all `hosts` in batches, as fast as the backlog allows. Returns the share that was answered,
/// and the Mbps of the answers.
async fn keep_busy(bed: &Testbed, trainer: &Node, hosts: &[Node], bytes: usize, seconds: f64) -> (f64, f64) {
    let (began, turn) = (bed.now(), futures::lock::Mutex::new(()));
    let lane = async |_| {
        let mut outcomes = Vec::new();
        while bed.now() < began + s(seconds) {
            let held = turn.lock().await;
            bed.sleep(s(0.01)).await;
            while trainer.net.backlog(Class::Call) > s(0.15) {
                bed.sleep(s(0.01)).await;
            }
            drop(held);
            let calls = hosts.iter().map(|host| trainer.echo::<CALL>(host, bytes, bytes, s(2.6)));
            outcomes.extend(join_all(calls).await);
        }
        outcomes
    };
    let outcomes = join_all((0..24).map(lane)).await.concat();
    let answered = outcomes.iter().flatten().count();
    let carried = mbps((answered * bytes) as u64) / (bed.now() - began).as_secs_f64();
    (answered as f64 / outcomes.len() as f64, carried)
}

#[test]
fn short_replies_can_fill_a_downlink_that_is_slower_than_the_uplink_without_flooding_it() {
    for bytes in [4200, 8500, 24_000] {
        run(2, |bed| async move {
            let (trainer, hosts) = (Node::new(&bed), nodes(&bed, 64));
            trainer.machine.set_mbps(45.0, 16.0);
            trainer.meet(&hosts).await;
            let (answered, carried) = keep_busy(&bed, &trainer, &hosts, bytes, 30.0).await;
            assert!(answered >= 0.995 && carried > 8.0, "{answered} answered, {carried} Mbps");
        });
    }
}

#[test]
fn a_downlink_that_was_flooded_recovers_though_its_callers_never_rest() {
    run(2, |bed| async move {
        let (trainer, hosts) = (Node::new(&bed), nodes(&bed, 64));
        trainer.machine.set_mbps(45.0, 24.0);
        trainer.meet(&hosts).await;
        let narrow = async {
            bed.sleep(s(10.0)).await;
            trainer.machine.set_mbps(45.0, 16.0);
        };
        let ((answered, carried), ()) = join(keep_busy(&bed, &trainer, &hosts, 8500, 70.0), narrow).await;
        assert!(answered > 0.9 && carried > 8.0, "{answered} answered, {carried} Mbps");
    });
}

#[test]
fn a_caller_that_was_kept_from_its_socket_reads_its_answers_before_it_repeats_its_questions() {
    run(3, |bed| async move {
        bed.set_links(Links::steady(200.0));
        let (caller, hosts) = (Node::new(&bed), nodes(&bed, 300));
        caller.meet(&hosts).await;
        bed.sleep(s(2.0)).await;
        let calls = join_all(hosts.iter().map(|host| caller.echo::<CALL>(host, 300, 300, DEADLINE)));
        let held_up = async {
            let before = caller.machine.sent_bytes();
            bed.sleep(s(0.15)).await;
            caller.machine.pause(false);
            let paused = caller.machine.sent_bytes();
            bed.sleep(s(0.2)).await;
            caller.machine.resume();
            bed.sleep(s(1.0)).await;
            (paused - before, caller.machine.sent_bytes() - paused)
        };
        let (outcomes, (asking, afterwards)) = join(calls, held_up).await;
        assert!(outcomes.iter().all(Result::is_ok));
        assert!(afterwards < asking / 2, "{asking} bytes to ask, and {afterwards} afterwards");
    });
}

/// Among hundreds, a connection has only a few round trips to go by, and most of them meet a queue at the peer.
#[test]
fn the_uplinks_estimate_stays_near_the_link_through_a_long_run_among_many_busy_peers() {
    for (up, down) in [(12.0, 30.0), (30.0, 12.0)] {
        run(8, |bed| async move {
            bed.set_links(Links { jitter_ms: 60.0, ..Links::HOME });
            let (trainer, hosts) = (Node::new(&bed), nodes(&bed, 150));
            trainer.machine.set_mbps(up, down);
            trainer.meet(&hosts).await;
            while bed.now() < s(900.0) {
                let round = hosts.iter().map(|host| trainer.echo::<CALL>(host, 4500, 4500, DEADLINE));
                join(join_all(round), bed.sleep(s(4.0))).await;
            }
            let believed = mbps(trainer.net.uplink_bytes_per_s());
            assert!((0.85..1.2).contains(&(believed / up)), "believes {believed} of {up} Mbps");
        });
    }
}

/// Other trainers' rounds fill each host's queues now and then, so a young connection may never have met empty ones.
async fn crowd_links(bed: &Testbed, hosts: &[Node]) {
    let mut rng = bed.rng();
    loop {
        for host in hosts {
            for direction in [Direction::Up, Direction::Down] {
                if rng.random_bool(0.3) {
                    (0..6).for_each(|_| _ = host.machine.cross_traffic(direction, 60_000));
                }
            }
        }
        bed.sleep(s(0.1)).await;
    }
}

#[test]
fn the_uplinks_estimate_stays_near_the_link_though_hundreds_of_peers_are_first_met_under_load() {
    for (up, down) in [(12.0, 30.0), (25.0, 15.0), (45.0, 45.0)] {
        run(8, |bed| async move {
            let (trainer, hosts) = (Node::new(&bed), nodes(&bed, 600));
            trainer.machine.set_mbps(up, down);
            for host in &hosts {
                host.machine.set_mbps(15.0, 15.0);
                trainer.learn(host);
            }
            let mut believed = Vec::new();
            let rounds = async {
                let mut rng = bed.rng();
                loop {
                    let met = &hosts[..hosts.len().min(20 + 10 * bed.now().as_secs() as usize)];
                    let called = met.choose_multiple(&mut rng, 128);
                    let round =
                        called.map(|host| trainer.echo::<CALL>(host, (up * 400.0) as usize, 2000, DEADLINE));
                    join(join_all(round), bed.sleep(s(1.5))).await;
                    if bed.now() > s(60.0) {
                        believed.push(mbps(trainer.net.uplink_bytes_per_s()) / up);
                    }
                }
            };
            bed.within(s(180.0), join(rounds, crowd_links(&bed, &hosts))).await;
            let mean = believed.iter().sum::<f64>() / believed.len() as f64;
            let dropped =
                trainer.machine.take_dropped_bytes()[0].1 as f64 / trainer.machine.sent_bytes() as f64;
            assert!((0.85..1.35).contains(&mean), "believes {mean:.2} times its {up} Mbps");
            assert!(dropped < 0.05, "its router dropped {dropped:.3} of the bytes");
        });
    }
}

#[test]
fn the_uplinks_estimate_comes_back_to_the_link_after_every_route_has_grown_longer() {
    run(4, |bed| async move {
        let (node, peers) = (Node::new(&bed), nodes(&bed, 8));
        node.machine.set_mbps(20.0, 50.0);
        node.meet(&peers).await;
        let load = join_all(peers.iter().map(|peer| node.echo::<BULK>(peer, 30 << 20, 0, s(600.0))));
        let reroute = async {
            bed.sleep(s(30.0)).await;
            bed.set_links(Links { rtt_ms: 400.0..=1300.0, ..Links::HOME });
        };
        bed.within(s(75.0), join(load, reroute)).await;
        let believed = mbps(node.net.uplink_bytes_per_s());
        assert!((17.0..21.0).contains(&believed), "believes {believed} of 20 Mbps");
    });
}

#[test]
fn the_use_of_the_uplink_includes_headers_and_acknowledgements() {
    run(9, |bed| async move {
        let (host, callers) = (Node::new(&bed), nodes(&bed, 20));
        host.meet(&callers).await;
        let (began, before) = (bed.now(), host.machine.sent_bytes());
        for _ in 0..20 {
            join(join_all(callers.iter().map(|caller| caller.call(&host))), bed.sleep(s(1.5))).await;
        }
        let sent = (host.machine.sent_bytes() - before) as f64 / (bed.now() - began).as_secs_f64();
        let [up, _] = host.net.link_loads();
        assert!((0.85..1.15).contains(&(up.others * up.bytes_per_s / sent)), "{up:?}, and it sent {sent}");
    });
}

#[test]
fn packets_that_have_waited_for_a_slow_reader_do_not_make_the_downlink_seem_faster() {
    for cpu in [1.0, 0.1] {
        run(1, |bed| async move {
            bed.set_links(Links { rtt_ms: 100.0..=400.0, ..Links::HOME });
            let (reader, senders) = (Node::new(&bed), nodes(&bed, 6));
            reader.machine.set_mbps(50.0, 20.0);
            reader.meet(&senders).await;
            reader.machine.set_cpu(cpu);
            let transfers =
                join_all(senders.iter().map(|one| one.echo::<BULK>(&reader, 12_000_000, 0, s(60.0))));
            let stalls = async {
                for _ in 0..10 {
                    bed.sleep(s(2.0)).await;
                    reader.machine.pause(false);
                    bed.sleep(s(0.3)).await;
                    reader.machine.resume();
                }
            };
            tokio::select! { _ = transfers => {}, () = stalls => {} }
            let believed = mbps(reader.net.downlink_bytes_per_s());
            assert!((18.0..20.5).contains(&believed), "believes {believed} of 20 Mbps");
        });
    }
}
