//! Two of five hosts, whose answers come too late for the trainers' rounds.

use std::sync::Arc;

use bytes::Bytes;
use hivemesh_custody::PartHost;
use hivemesh_ids::PartId;
use hivemesh_model::{Batch, ModelSpec, Pass, Routes, TrainablePart, Trunk};
use hivemesh_testbed::Links;
use hivemesh_train::{TrainConfig, Trainer};

use crate::harness::*;

const TEXT: &str = include_str!("prose.txt");
const HOSTS: usize = 5;
const SLOW_HOSTS: usize = 2;
/// 0.5 Mbps.
const SLOW_BYTES_PER_S: u64 = 62_500;

fn is_slow(part: PartId) -> bool {
    part.0 as usize % HOSTS < SLOW_HOSTS
}

async fn saved_parts(swarm: &Swarm, spec: &Arc<ModelSpec>) -> Vec<TrainablePart> {
    let mut parts = Vec::new();
    for part in (0..spec.parts()).map(PartId) {
        let owner = swarm.members.iter().find(|member| member.host.version(part).is_some()).unwrap();
        parts.push(TrainablePart::restore(spec, part, &owner.state(part).await.bytes).unwrap());
    }
    parts
}

/// The rows that gates have chosen experts for so far, and those that the experts have learned from.
async fn rows_chosen_and_learned(swarm: &Swarm, spec: &Arc<ModelSpec>) -> (f64, f64) {
    let chosen: u64 = swarm.members[HOSTS..].iter().flat_map(|member| member.client.visits_by_part()).sum();
    let parts = saved_parts(swarm, spec).await;
    (chosen as f64, parts[..spec.experts() as usize].iter().map(TrainablePart::rows_learned).sum())
}

/// The loss of an export of these parts, if only some of its experts answer.
fn bits(spec: &Arc<ModelSpec>, parts: &[TrainablePart], answers: fn(PartId) -> bool) -> f32 {
    let (mut trunk, mut routes) = (Trunk::initial(spec), Routes::empty(spec));
    for (id, part) in (0..).map(PartId).zip(parts) {
        match spec.is_expert(id) {
            true => routes.set(id, Some(part.bias())),
            false => trunk.load_shard(id, part.quantized().clone().into()).unwrap(),
        }
    }
    let batch = Batch::new(TEXT.bytes().take(8000).map(u32::from).collect(), spec.context);
    let mut pass = Pass::forward_only(&trunk, batch);
    let visits = pass.dispatch(&routes).into_iter();
    let outputs = visits.map(|it| answers(it.part).then(|| parts[it.part.0 as usize].forward(&it.rows)));
    pass.combine(outputs.collect());
    pass.loss() / std::f32::consts::LN_2
}

/// An export makes every visit that its gate chooses. Rounds are meant to spare a tenth of them, and the loss shows
/// only slowly that they drop more: it takes three times as long as this test to pass 0.03 bits.
#[test]
fn the_export_uses_slow_hosts_experts_no_more_than_training_did() {
    hivemesh_testbed::run(1, |bed| async move {
        bed.set_links(Links::steady(10.0));
        let spec = Arc::new(ModelSpec { grid: vec![2, 3, 4], ..small_spec() });
        let swarm = Swarm::start(&bed, (*spec).clone(), HOSTS, 2).await;
        for slow in &swarm.members[..SLOW_HOSTS] {
            slow.client.net().set_upload_limit(Some(SLOW_BYTES_PER_S));
        }
        // They have only experts, as they would once their shards had been moved to faster hosts.
        for part in spec.shard_parts().filter(|&part| is_slow(part)) {
            swarm.members[part.0 as usize % HOSTS].host.evict(part);
            swarm.members[SLOW_HOSTS + part.0 as usize % HOSTS].own(part, epoch(2, 0), None).await;
        }
        let start = |member: &Member| {
            let config = TrainConfig { step_tokens_max: Some(1024) };
            Trainer::start(member.client.clone(), Arc::new(Bytes::from(TEXT)), config)
        };
        let trainers = Vec::from_iter(swarm.members[HOSTS..].iter().map(start));
        trainers.iter().for_each(|trainer| trainer.set_running(true));

        bed.sleep(seconds(45)).await;
        let (chosen_before, learned_before) = rows_chosen_and_learned(&swarm, &spec).await;
        bed.sleep(seconds(20)).await;
        let (chosen, learned) = rows_chosen_and_learned(&swarm, &spec).await;
        assert!(chosen - chosen_before > 50_000.0, "hardly anything was trained");

        let parts = saved_parts(&swarm, &spec).await;
        let harm = bits(&spec, &parts, |_| true) - bits(&spec, &parts, |part| !is_slow(part));
        let dropped = 1.0 - (learned - learned_before) / (chosen - chosen_before);
        assert!(
            dropped < 0.1,
            "{dropped:.3} of the export's visits to experts were dropped in training, and the slow hosts' add {harm:+.3} bits"
        );
        assert!(harm < 0.03, "the export is {harm} bits better without the slow hosts' experts");
    })
}
