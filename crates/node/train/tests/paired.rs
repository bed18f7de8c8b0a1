//! Swarms on virtual time, where a card takes no time, with two of four trainers on it and with none.
#![allow(dead_code, clippy::unwrap_used)]

#[path = "swarm/harness.rs"]
mod harness;

use std::sync::Arc;

use harness::*;
use hivemesh_card::Gpu;
use hivemesh_ids::PartId;
use hivemesh_model::device::{Accelerator, Lease};
use hivemesh_model::{Model, ModelSpec, Pass};
use hivemesh_train::{TrainConfig, Trainer};

struct Inline(Option<Gpu>);

impl std::fmt::Debug for Inline {
    fn fmt(&self, _: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        Ok(())
    }
}

impl Accelerator for Inline {
    fn offer(&self, pass: Pass, _: &ModelSpec, _: usize) -> (Pass, Option<Arc<dyn Lease>>) {
        (if let Some(gpu) = &self.0 { pass.on(gpu.clone()) } else { pass }, Some(Arc::new(Inline(None))))
    }
}

impl Lease for Inline {
    fn run(&self, job: Box<dyn FnOnce() + Send>) {
        job();
    }

    fn has_failed(&self) -> bool {
        false
    }
}

#[test]
fn loss() {
    let variable = |name| std::env::var(name).unwrap();
    hivemesh_testbed::run(variable("RUN").parse().unwrap(), |bed| async move {
        let spec = ModelSpec { width: 128, expert_width: 64, grid: vec![4, 4, 4], ..ModelSpec::tiny() };
        let swarm = Swarm::start(&bed, spec.clone(), 4, 4).await;
        let text = Arc::new(bytes::Bytes::from(std::fs::read(variable("TEXT")).unwrap()));
        let trainers = Vec::from_iter(swarm.members[4..].iter().enumerate().map(|(index, member)| {
            let config = TrainConfig { step_tokens_max: Some(256) };
            let trainer = Trainer::start(member.client.clone(), text.clone(), config);
            let mut command = std::process::Command::new(variable("DRIVER"));
            command.args(["--driver", "--software"]);
            let gpu = (index < variable("CARDS").parse().unwrap())
                .then(|| Gpu::open(command, seconds(600), u64::MAX).unwrap());
            trainer.set_accelerator(Some(Arc::new(Inline(gpu))));
            trainer.set_running(true);
            trainer
        }));
        let tokens = || Vec::from_iter(trainers.iter().map(|trainer| trainer.status().tokens));
        while tokens().iter().sum::<u64>() < 80_000 {
            bed.sleep(seconds(1) / 10).await;
        }
        trainers.iter().for_each(|trainer| trainer.set_running(false));
        bed.sleep(seconds(20)).await;
        let mut model = Model::initial(&spec);
        for part in (0..spec.parts()).map(PartId) {
            model.load(part, &swarm.members[part.0 as usize % 4].state(part).await.bytes).unwrap();
        }
        let held_out =
            Vec::from_iter(std::fs::read(variable("HELD_OUT")).unwrap().into_iter().map(u32::from));
        println!("{:.4} bits after {:?}", model.bits_per_token(&held_out), tokens());
    });
}
