//! The traffic of the full-size model on links of their real speed, with no arithmetic.
//!
//! Every node trains, hosts and saves in proportion to its narrower direction. Callers don't slow down when calls fail.

use std::cell::RefCell;
use std::time::Duration;

use futures::future::{join, join_all};
use hivemesh_testbed::{Testbed, run};
use hivemesh_world::Readings;
use rand::Rng as _;
use rand::seq::IndexedRandom;

use crate::summary;
use crate::support::*;

const NODES: usize = 10;
const CALLS_A_ROUND: usize = 200;
const CALL_BYTES: usize = 6000;
const SAVE_BYTES: usize = 2_000_000;
const HOLDERS: usize = 3;
/// Of each node's narrower direction, before overhead.
const CALLS_SHARE: f64 = 0.5;
const SAVES_SHARE: f64 = 0.18;
const WARM_UP_S: f64 = 14.0;
const END_S: f64 = 36.0;

pub fn measure() {
    run(1, story);
}

fn bytes_per_s(node: &Node) -> f64 {
    node.machine.access().up_mbps.min(node.machine.access().down_mbps) * 125e3
}

/// Times from now until the end, about `gap_s` apart.
fn starts(bed: &Testbed, gap_s: f64) -> Vec<f64> {
    let mut rng = bed.rng();
    let first = rng.random_range(0.0..gap_s);
    let times = std::iter::successors(Some(first), |last| Some(last + gap_s * rng.random_range(0.5..1.5)));
    times.take_while(|&time| time < END_S).collect()
}

async fn story(bed: Testbed) {
    let swarm = nodes(&bed, NODES);
    for node in &swarm {
        let world = node.net.world().clone();
        node.net.serve(move |_, request: Echo<CALL>| {
            let world = world.clone();
            async move {
                let work = s(world.rng().random_range(0.02..0.2));
                world.sleep(work).await;
                request.body
            }
        });
    }
    let others = |index: usize| [&swarm[index + 1..], &swarm[..index]].concat();
    join_all((0..NODES).map(async |index| swarm[index].meet(&others(index)).await)).await;

    let [rounds, calls, saves] = [(); 3].map(|()| RefCell::new(Vec::new()));
    let lives = (0..NODES).map(async |index| {
        let (node, peers) = (&swarm[index], others(index));
        let draw = || peers.choose_weighted(&mut bed.rng(), bytes_per_s).expect("there are peers");
        let round = async |start| {
            bed.sleep(s(start)).await;
            let call = |_| {
                let bytes = bed.rng().random_range(CALL_BYTES / 3..CALL_BYTES * 5 / 3);
                node.echo::<CALL>(draw(), bytes, bytes, s(2.6))
            };
            let outcomes = join_all((0..CALLS_A_ROUND).map(call)).await;
            let mut took: Vec<Duration> = outcomes.iter().map(|took| took.unwrap_or(s(2.6))).collect();
            took.sort();
            if start > WARM_UP_S {
                rounds.borrow_mut().push(Ok(took[CALLS_A_ROUND * 9 / 10]));
                calls.borrow_mut().extend(outcomes);
            }
        };
        let save = async |start| {
            bed.sleep(s(start)).await;
            let copies =
                join_all((0..HOLDERS).map(|_| node.echo::<BULK>(draw(), SAVE_BYTES, 0, s(100.0)))).await;
            saves.borrow_mut().extend(copies.into_iter().filter(|_| start > WARM_UP_S));
        };
        let every = |bytes: usize, share: f64| starts(&bed, bytes as f64 / (share * bytes_per_s(node)));
        let training = every(2 * CALLS_A_ROUND * CALL_BYTES, CALLS_SHARE).into_iter().map(round);
        let saving = every(HOLDERS * SAVE_BYTES, SAVES_SHARE).into_iter().map(save);
        join(join_all(training), join_all(saving)).await;
    });
    let counting = async {
        bed.sleep(s(WARM_UP_S)).await;
        let before = readings(&swarm);
        bed.sleep(s(END_S - WARM_UP_S)).await;
        readings(&swarm).since(&before)
    };
    let (_, counted) = join(join_all(lives), counting).await;

    for (name, outcomes) in [("90% of a round", rounds), ("calls", calls), ("saves", saves)] {
        println!("    {name}: {}", summary(&outcomes.borrow()));
    }
    print!("    % of the bytes:");
    for (kind, &bytes) in
        ["overhead_bytes", "bytes_dropped"].iter().filter_map(|&name| counted.counters.get(name)).flatten()
    {
        print!(" {kind} {:.1}", 100.0 * bytes as f64 / counted.total("bytes_sent") as f64);
    }
    let payload = counted.total("request_bytes") + counted.total("reply_bytes");
    let mean = |share: fn(&Node) -> f64| swarm.iter().map(share).sum::<f64>() / 1250.0 / NODES as f64;
    println!(
        " payload {:.1}; believes {:.0}% up, {:.0}% down",
        100.0 * payload as f64 / counted.total("bytes_sent") as f64,
        mean(|node| node.net.uplink_bytes_per_s() as f64 / node.machine.access().up_mbps),
        mean(|node| node.net.downlink_bytes_per_s() as f64 / node.machine.access().down_mbps),
    );
}

/// The whole swarm's counters, with what its links have dropped.
fn readings(swarm: &[Node]) -> Readings {
    let mut all = Readings::default();
    for node in swarm {
        let meter = node.net.world().meter();
        node.machine
            .take_dropped_bytes()
            .into_iter()
            .for_each(|(link, bytes)| meter.count("bytes_dropped", link, bytes));
        all.merge(&meter.readings());
    }
    all
}
