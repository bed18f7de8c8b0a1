//! Measures custody alone, on virtual time and home links: `cargo run -p hivemesh-custody --example figures -- WHAT`.
//!
//! `swarm NODES PARTS` forms a swarm and counts its bytes. `failover`, `election` and `blackout` each
//! time one fault over many seeds.
#![allow(clippy::unwrap_used, dead_code, reason = "it borrows the stories' swarm")]

#[path = "../tests/stories/referee.rs"]
mod referee;
#[path = "../tests/stories/swarm.rs"]
mod swarm;
#[path = "../tests/stories/tenant.rs"]
mod tenant;

use hivemesh_testbed::{Testbed, run};
use rand::Rng as _;
use swarm::Swarm;

const SEEDS: u64 = 60;

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["swarm", nodes, parts] => run(1, |bed| costs(bed, nodes.parse().unwrap(), parts.parse().unwrap())),
        ["failover"] => over_seeds("crash to served", async |swarm| {
            swarm.kill(&[swarm.ordinary_part().1]);
            swarm.serve_all(90).await.as_secs_f64()
        }),
        ["election"] => over_seeds("leader's crash to new leader", async |swarm| {
            swarm.kill(&swarm.voters()[..1]);
            swarm.until("there is a leader", 90, |swarm| !swarm.leaders().is_empty()).await.as_secs_f64()
        }),
        ["blackout"] => over_seeds("power back to all served", async |swarm| {
            let everyone = swarm.up();
            swarm.kill(&everyone);
            for node in everyone {
                swarm.restart(node).await;
            }
            swarm.serve_all(120).await.as_secs_f64()
        }),
        _ => eprintln!("say: swarm NODES PARTS, failover, election or blackout"),
    }
}

fn over_seeds(name: &str, measure: impl AsyncFn(&mut Swarm) -> f64) {
    let trial = async |bed: Testbed| {
        let mut swarm = Swarm::training(bed.clone(), 16, 32).await;
        bed.sleep(std::time::Duration::from_millis(bed.rng().random_range(10_000..20_000))).await;
        measure(&mut swarm).await
    };
    summarise(&format!("{name}, s"), (0..SEEDS).map(|seed| run(seed, trial)).collect());
}

async fn costs(bed: Testbed, nodes: usize, parts: u32) {
    let mut swarm = Swarm::new(bed, parts);
    swarm.config.checkpoint_bytes = (8000, 8000);
    swarm.grow(nodes).await;
    println!("all started after {:.1?}", swarm.bed.now());
    swarm.settle(300).await;
    println!("formed after {:.1?}, in {} epochs", swarm.bed.now(), swarm.epochs());
    swarm.train(true);
    swarm.wait(120).await;

    let sent = |swarm: &Swarm, purpose| -> Vec<u64> {
        swarm
            .up()
            .into_iter()
            .map(|node| swarm.life(node).net.world().meter().readings().counter("bytes_sent", purpose))
            .collect()
    };
    let (before, epochs) =
        (["custody", "saves", "dht"].map(|purpose| (purpose, sent(&swarm, purpose))), swarm.epochs());
    swarm.wait(60).await;
    for (purpose, before) in before {
        let rates =
            sent(&swarm, purpose).into_iter().zip(before).map(|(now, then)| (now - then) as f64 / 60_000.0);
        summarise(&format!("{purpose}, KB/s a node"), rates.collect());
    }
    let each = |figure: &dyn Fn(usize) -> f64| swarm.up().into_iter().map(figure).collect();
    summarise("parts a node", each(&|node| swarm.life(node).custody.status().owned.len() as f64));
    summarise("unsaved age, s", each(&|node| swarm.life(node).custody.status().unsaved_age_s));
    summarise("connections a node", each(&|node| swarm.life(node).net.peers().len() as f64));
    println!("parts moved in the last minute: {}", swarm.epochs() - epochs);
}

fn summarise(name: &str, mut values: Vec<f64>) {
    values.sort_by(f64::total_cmp);
    let at = |share: f64| values[((values.len() - 1) as f64 * share).round() as usize];
    println!("{name}: min {:.1}, p50 {:.1}, p90 {:.1}, max {:.1}", at(0.0), at(0.5), at(0.9), at(1.0));
}
