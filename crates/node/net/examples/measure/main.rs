//! Prints the figures in the journal's entries on the transport. All but `cpu` are on virtual time.
//!
//! `cargo run --release -p hivemesh-net --example measure -- [tails|bulk|rounds|mixed|loom|fibre|bytes|small|routers|household|cpu]`

mod cpu;
#[path = "../../tests/net/household.rs"]
mod household;
mod loom;
#[allow(dead_code, reason = "shared with the tests")]
#[path = "../../tests/net/support.rs"]
mod support;

use std::cell::RefCell;
use std::time::Duration;

use futures::future::{join, join_all};
use hivemesh_net::{BackOff, CallError};
use hivemesh_testbed::{Links, run};

use support::*;

fn main() {
    let wanted: Vec<_> = std::env::args().skip(1).collect();
    let measures: [(&str, fn()); 11] = [
        ("tails", tails),
        ("bulk", bulk),
        ("rounds", rounds),
        ("mixed", mixed),
        ("loom", loom::measure),
        ("fibre", fibre),
        ("bytes", bytes),
        ("small", small),
        ("routers", routers),
        ("household", household),
        ("cpu", cpu::measure),
    ];
    for (name, measure) in measures {
        if wanted.is_empty() || wanted.iter().any(|wanted| wanted == name) {
            println!("{name}");
            measure();
        }
    }
}

fn summary(outcomes: &[Result<Duration, CallError>]) -> String {
    let mut took: Vec<_> = outcomes.iter().flatten().map(Duration::as_secs_f64).collect();
    took.sort_by(f64::total_cmp);
    let at = |share: f64| took.get((took.len() as f64 * share) as usize).copied().unwrap_or(f64::NAN);
    let busy = outcomes.iter().filter(|outcome| **outcome == Err(CallError::Busy)).count();

    let (all, failed) = (outcomes.len(), outcomes.len() - took.len() - busy);
    let [p50, p95, p99] = [0.5, 0.95, 0.99].map(at);
    format!("p50 {p50:.2} p95 {p95:.2} p99 {p99:.2} s; of {all}, {busy} refused and {failed} failed")
}

/// Calls at the worst round trip and loss that we plan for.
fn tails() {
    let worst = || Links { rtt_ms: 1000.0..=1000.0, loss: 0.01, ..Links::HOME };
    for bytes in [300, 3000, 32_000, 130_000, 300_000] {
        let story = |seed, calls| {
            run(seed, |bed| async move {
                bed.set_links(worst());
                let (a, b) = pair(&bed);
                let mut outcomes = Vec::new();
                for _ in 0..calls {
                    outcomes.push(a.echo::<CALL>(&b, bytes, bytes, DEADLINE).await);
                    bed.sleep(s(0.3)).await;
                }
                outcomes
            })
        };
        let warm: Vec<_> = (0..10).flat_map(|seed| story(seed, 201).split_off(1)).collect();
        println!("  {bytes:>6} B warm: {}", summary(&warm));
        if bytes <= 3000 {
            println!(
                "  {bytes:>6} B cold: {}",
                summary(&(0..1000).flat_map(|seed| story(seed, 1)).collect::<Vec<_>>())
            );
        }
    }
}

/// Three transfers of 6 MB in a row, from a cold start.
fn bulk() {
    for (up, down, rtt_ms) in [
        (20., 20., 500.),
        (50., 10., 500.),
        (10., 50., 500.),
        (50., 50., 1000.),
        (2., 50., 100.),
        (50., 2., 100.),
    ] {
        run(1, |bed| async move {
            bed.set_links(Links { rtt_ms: rtt_ms..=rtt_ms, loss: 0.01, ..Links::HOME });
            let (a, b) = pair(&bed);
            a.machine.set_mbps(up, 50.0);
            b.machine.set_mbps(50.0, down);
            print!("  {up} to {down} Mbps, {rtt_ms} ms:");
            for _ in 0..3 {
                print!(" {:.1?}", a.echo::<BULK>(&b, 6_000_000, 0, s(120.0)).await);
            }
            let [up, down] =
                [a.net.uplink_bytes_per_s(), b.net.downlink_bytes_per_s()].map(|rate| rate as f64 / 125e3);
            println!(
                "; sent {:.2}x; believes {up:.1} up, {down:.1} down",
                a.machine.sent_bytes() as f64 / 18e6
            );
        });
    }
}

/// One trainer's rounds: a message to every host at once.
fn rounds() {
    for (hosts, bytes, mbps) in [
        (64, 1000, 20.),
        (64, 3000, 20.),
        (64, 10_000, 20.),
        (1000, 300, 20.),
        (16, 130_000, 12.),
        (16, 130_000, 45.),
    ] {
        run(1, |bed| async move {
            let (trainer, hosts) = (Node::new(&bed), nodes(&bed, hosts));
            trainer.machine.set_mbps(mbps, mbps);
            hosts.iter().for_each(|host| trainer.learn(host));
            println!(
                "  first calls {}",
                summary(
                    &join_all(hosts.iter().map(|host| trainer.echo::<CALL>(host, 300, 300, s(60.0)))).await
                )
            );
            let before = trainer.machine.sent_bytes();
            let (mut calls, mut rounds) = (Vec::new(), Vec::new());
            for _ in 0..50 {
                let began = bed.now();
                calls.extend(
                    join_all(hosts.iter().map(|host| trainer.echo::<CALL>(host, bytes, bytes, DEADLINE)))
                        .await,
                );
                rounds.push(Ok(bed.now() - began));
            }
            let sent = (trainer.machine.sent_bytes() - before) as f64 / (calls.len() * bytes) as f64;
            let up = trainer.net.uplink_bytes_per_s() as f64 / 125e3;
            println!("  {} x {bytes} B at {mbps} Mbps: sent {sent:.2}x; believes {up:.1} up", hosts.len());
            println!("    calls  {}\n    rounds {}", summary(&calls), summary(&rounds));
        });
    }
}

/// Like `full-size`: 16 nodes that all train and host, while each sends a save every 10 s.
fn mixed() {
    run(1, |bed| async move {
        let swarm = nodes(&bed, 16);
        let others = |index: usize| [&swarm[index + 1..], &swarm[..index]].concat();
        join_all((0..16).map(async |index| swarm[index].meet(&others(index)).await)).await;
        let end = bed.now() + s(90.0);
        let lives = (0..16).map(async |index| {
            let (node, peers) = (&swarm[index], others(index));
            let (mut calls, mut saves, mut pings) = (Vec::new(), Vec::new(), Vec::new());
            let train = async {
                while bed.now() < end {
                    let round =
                        join_all(peers.iter().map(|peer| node.echo::<CALL>(peer, 65_000, 65_000, DEADLINE)));
                    calls.extend(join(round, bed.sleep(s(2.0))).await.0);
                }
            };
            let save = async {
                while bed.now() < end {
                    let save = node.echo::<BULK>(&peers[saves.len() % 15], 3_000_000, 0, s(100.0));
                    saves.push(join(save, bed.sleep(s(10.0))).await.0);
                }
            };
            let ping = async {
                while bed.now() < end {
                    let peer = &peers[pings.len() % 15];
                    let took = node.echo::<CONTROL>(peer, 100, 100, DEADLINE).await;
                    pings.push(took.map(|took| took - bed.round_trip(&node.machine, &peer.machine)));
                }
            };
            join(join(train, save), ping).await;
            [calls, saves, pings]
        });
        let lives = join_all(lives).await;
        for (kind, name) in ["calls", "saves", "control, less its round trip"].into_iter().enumerate() {
            println!(
                "  {name}: {}",
                summary(&lives.iter().flat_map(|life| life[kind].clone()).collect::<Vec<_>>())
            );
        }
        for Node { machine, net, .. } in &swarm {
            let (access, up, down) = (machine.access(), net.uplink_bytes_per_s(), net.downlink_bytes_per_s());
            let sent = machine.sent_bytes() as f64 / 90.0 / 125e3;
            let [up, down] = [up, down].map(|rate| rate as f64 / 125e3);
            println!(
                "  up {:.1} (believes {up:.1}, sent {sent:.1}), down {:.1} ({down:.1})",
                access.up_mbps, access.down_mbps
            );
        }
    });
}

/// How soon a node fills a link of 500 Mbps, when it calls homes as fast as its backlog allows.
fn fibre() {
    run(1, |bed| async move {
        let (node, hosts) = (Node::new(&bed), nodes(&bed, 200));
        node.machine.set_mbps(500.0, 500.0);
        node.meet(&hosts).await;
        let (mut hosts, outcomes) =
            (hosts.iter().cycle(), std::sync::Arc::new(parking_lot::Mutex::new(Vec::new())));
        for seconds in (4..=32).step_by(4) {
            for _ in 0..400 {
                let has_room = node.net.backlog(hivemesh_net::Class::Call) < s(0.3);
                for host in hosts.by_ref().take(if has_room { 40 } else { 0 }) {
                    let (node, host, outcomes) = (node.clone(), host.clone(), outcomes.clone());
                    drop(bed.spawn(async move {
                        let outcome = node.echo::<CALL>(&host, 16_000, 16_000, DEADLINE).await;
                        outcomes.lock().push(outcome);
                    }));
                }
                bed.sleep(s(0.01)).await;
            }
            let outcomes = std::mem::take(&mut *outcomes.lock());
            let mbps = outcomes.iter().flatten().count() * 16_000 / 4 / 125_000;
            let [up, down] =
                [node.net.uplink_bytes_per_s(), node.net.downlink_bytes_per_s()].map(|rate| rate / 125_000);
            println!(
                "  by {seconds} s: {mbps} Mbps answered; believes {up} up, {down} down; {}",
                summary(&outcomes)
            );
        }
    });
}

/// Wire bytes, both ways together.
fn bytes() {
    run(1, |bed| async move {
        bed.set_links(Links::steady(500.0));
        let (a, b) = pair(&bed);
        let sent = || a.machine.sent_bytes() + b.machine.sent_bytes();
        bed.sleep(s(1.0)).await;
        a.net.warm(b.net.id());
        bed.sleep(s(10.0)).await;
        println!("  a first connection, with its reachability tests: {}", sent());
        for bytes in [100, 1000, 2500, 5000, 130_000] {
            let before = sent();
            for _ in 0..100 {
                a.echo::<CALL>(&b, bytes, bytes, DEADLINE).await.expect("nothing is lost");
                bed.sleep(s(0.7)).await;
            }
            println!("  a call of {bytes} each way: {} more", (sent() - before) / 100 - 2 * bytes as u64);
        }
        let before = sent();
        bed.sleep(s(200.0)).await;
        println!("  200 idle seconds: {}", sent() - before);
    });
}

/// What each end sends for a call, on home links, when a trainer calls each of many hosts once in a while.
fn small() {
    const ROUNDS: usize = 10;
    for bytes in [100, 600, 1200, 1600, 2400, 3200, 4800, 9600, 20_000, 50_000, 200_000] {
        run(1, |bed| async move {
            let (trainer, hosts) = (Node::new(&bed), nodes(&bed, 100));
            trainer.machine.set_mbps(30.0, 30.0);
            trainer.meet(&hosts).await;
            bed.sleep(s(10.0)).await;
            let sent =
                || [trainer.machine.sent_bytes(), hosts.iter().map(|host| host.machine.sent_bytes()).sum()];
            let (before, mut calls) = (sent(), Vec::new());
            for _ in 0..ROUNDS {
                let round = hosts.iter().zip(0..).map(async |(host, place)| {
                    bed.sleep(s(0.1) * place).await;
                    trainer.echo::<CALL>(host, bytes, bytes, s(2.6)).await
                });
                calls.extend(join_all(round).await);
            }
            let [caller, host] = [0, 1].map(|end| (sent()[end] - before[end]) / calls.len() as u64);
            println!(
                "  {bytes:>6} B each way: the caller sends {caller}, the host {host}; {}",
                summary(&calls)
            );
        });
    }
}

/// Calls between every two kinds of router, in the mix of `routers.toml`.
fn routers() {
    run(1, |bed| async move {
        let swarm = neighbourhood(&bed, 40).await;
        let mut by_kinds = std::collections::BTreeMap::<_, [Vec<_>; 2]>::new();
        let pairs =
            swarm.iter().enumerate().flat_map(|(index, a)| swarm[index + 1..].iter().map(move |b| (a, b)));
        let stories = pairs.map(async |(a, b)| {
            a.learn(b);
            let cold = a.call(b).await;
            bed.sleep(s(100.0)).await;
            a.net.warm(b.net.id());
            bed.sleep(s(100.0)).await;
            let mut kinds = [a, b].map(|node| format!("{:?}", node.machine.access().nat));
            kinds.sort();
            ((kinds, a.net.is_relayed(b.net.id())), [cold, a.call(b).await])
        });
        for (kinds, outcomes) in join_all(stories).await {
            by_kinds.entry(kinds).or_default().iter_mut().zip(outcomes).for_each(|(all, one)| all.push(one));
        }
        for ((kinds, relayed), [cold, warm]) in by_kinds {
            println!(
                "  {kinds:?}, relayed {relayed}\n    cold {}\n    warm {}",
                summary(&cold),
                summary(&warm)
            );
        }
    });
}

/// What a busy node does to its household's traffic, from 5 s after that has begun. Few peers mean long messages.
fn household() {
    use household::{GAME, VIDEO_CALL, download, work};
    for (seed, up, down, peers) in
        [(1, 10.0, 10.0, 15), (2, 20.0, 50.0, 15), (3, 50.0, 20.0, 15), (4, 10.0, 10.0, 60)]
    {
        for back_off in [BackOff::Never, BackOff::OnDelay, BackOff::Always] {
            run(seed, |bed| async move {
                let (node, peers, calls) = (Node::new(&bed), nodes(&bed, peers), RefCell::default());
                let (machine, net) = (&node.machine, &node.net);
                machine.set_mbps(up, down);
                node.meet(&peers).await;
                let idle =
                    [GAME.delay_ms(&bed, machine, 1.0).await, VIDEO_CALL.delay_ms(&bed, machine, 1.0).await];
                let answered = || {
                    let calls: Vec<bool> = calls.take();
                    100 * calls.iter().filter(|ok| **ok).count() / calls.len()
                };
                let story = async {
                    net.set_back_off(if back_off == BackOff::Never { back_off } else { BackOff::OnDelay });
                    bed.sleep(s(40.0)).await;
                    let alone_s = net.world().meter().readings().total("backed_off_s");
                    print!(
                        "  {up} up, {down} down, {} peers, {back_off:?}: alone {}% answered, {alone_s} s backed off",
                        peers.len(),
                        answered()
                    );
                    for (name, stream, idle) in [("game", GAME, idle[0]), ("call", VIDEO_CALL, idle[1])] {
                        net.set_back_off(back_off);
                        stream.delay_ms(&bed, machine, 5.0).await;
                        print!("; {name} +{:.0} ms", stream.delay_ms(&bed, machine, 20.0).await - idle);
                    }
                    print!(" ({}% answered)", answered());
                    let began = bed.now();
                    let noticing = async {
                        while !net.is_backing_off() {
                            bed.sleep(s(0.1)).await;
                        }
                        (bed.now() - began).as_secs_f64()
                    };
                    let (share, noticed) =
                        join(download(&bed, machine, 40.0), bed.within(s(40.0), noticing)).await;
                    println!("; download {:.0}%, noticed after {noticed:.1?} s", share * 100.0);
                };
                let working = work(&bed, &node, &peers, f64::min(up, down), 1.0, &calls);
                futures::future::select(std::pin::pin!(story), std::pin::pin!(working)).await;
            });
        }
    }
}
