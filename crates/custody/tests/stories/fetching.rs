//! Full-size checkpoints on their way down a slow link.

use futures::future::join_all;
use hivemesh_custody::ArchiveError;
use hivemesh_ids::PartId;
use hivemesh_testbed::{Testbed, run};

use crate::swarm::Swarm;

const EXPERT_BYTES: usize = 3_000_000;

/// Eight nodes with no room for more than `each` experts apiece, all saved and at rest.
async fn saved_experts(bed: Testbed, each: u32) -> Swarm {
    let mut swarm = Swarm::new(bed, 8 * each);
    (swarm.config.vital_from, swarm.config.checkpoint_bytes) = (8 * each, (EXPERT_BYTES, 0));
    swarm.config.parts_max = Some(each);
    swarm.grow(8).await;
    swarm.settle(120).await;
    swarm.train(true);
    swarm.wait(5).await;
    swarm.train(false);
    let is_saved = |swarm: &Swarm| swarm.parts().all(|part| swarm.live_copies(part) >= 3);
    swarm.until("every expert is saved", 400, is_saved).await;
    swarm.wait(120).await;
    swarm
}

/// A ninth node, which holds no copies.
async fn newcomer(swarm: &mut Swarm, parts_max: u32, down_mbps: f64) -> usize {
    (swarm.config.parts_max, swarm.config.disk_bytes_max) = (Some(parts_max), Some(0));
    swarm.grow(1).await;
    swarm.machine(8).set_mbps(10.0, down_mbps);
    swarm.wait(5).await;
    8
}

#[test]
fn survey() {
    for seed in 1..=3 {
        for (mbps, dead) in [(50.0, 0), (10.0, 0), (10.0, 2), (4.0, 0), (2.0, 0), (0.5, 0)] {
            run(seed, async |bed| {
                let mut swarm = saved_experts(bed, 1).await;
                let reader = newcomer(&mut swarm, 0, mbps).await;
                let victims = swarm.voters().into_iter().filter(|&v| v != 8).skip(1).take(dead).collect::<Vec<_>>();
                swarm.kill(&victims);
                let (archive, began) = (&swarm.life(reader).archive, swarm.bed.now());
                use futures::StreamExt;
                let at_once: usize = std::env::var("AT").unwrap().parse().unwrap();
                let all = futures::stream::iter(swarm.parts()).map(|part| archive.fetch(part, EXPERT_BYTES)).buffer_unordered(at_once).collect::<Vec<_>>();
                let got = swarm.machine(reader).run(all).await.unwrap();
                println!("read seed {seed} {mbps} Mbps dead {dead}: {} of 8 in {:.0?}", got.iter().filter(|g| g.is_ok()).count(), swarm.bed.now() - began);
            });
        }
    }
}

#[test]
fn survey_heir() {
    for seed in std::env::var("SEED").map(|seed| seed.parse().unwrap()) {
        for (mbps, each) in [(50.0, 6), (10.0, 6)] {
            run(seed, async |bed| {
                let mut swarm = saved_experts(bed, each).await;
                newcomer(&mut swarm, 99, mbps).await;
                let victims = swarm.voters().into_iter().filter(|&v| v != 8).skip(1).take(2).collect::<Vec<_>>();
                swarm.kill(&victims);
                let (began, epochs) = (swarm.bed.now(), swarm.epochs());
                let mut first = None;
                for _ in 0..600 {
                    swarm.wait(1).await;
                    if swarm.served().len() > 6 * each as usize { first.get_or_insert(swarm.bed.now() - began); }
                    if swarm.served().len() == 8 * each as usize { break }
                }
                println!("heir seed {seed} {mbps} Mbps of {}: {} missing after {:.0?}, first {first:.0?}, {} epochs", 2 * each, 8 * each as usize - swarm.served().len(), swarm.bed.now() - began, swarm.epochs() - epochs);
            });
        }
    }
}
