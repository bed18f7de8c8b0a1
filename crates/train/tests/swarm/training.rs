//! Trainers on a running swarm.

use std::sync::Arc;

use bytes::Bytes;
use hivemesh_ids::PartId;
use hivemesh_model::Model;
use hivemesh_train::{Activity, TrainConfig, Trainer};

use crate::harness::*;

const TEXT: &str = include_str!("../../../../LICENSE");
const HOSTS: usize = 6;

fn start_trainers(swarm: &Swarm) -> Vec<Trainer> {
    let start = |member: &Member| {
        let config = TrainConfig { step_tokens_max: Some(128) };
        let trainer = Trainer::start(member.client.clone(), Arc::new(Bytes::from(TEXT)), config);
        trainer.set_running(true);
        trainer
    };
    swarm.members[HOSTS..].iter().map(start).collect()
}

async fn owners_loss(swarm: &Swarm) -> f64 {
    let mut model = Model::initial(&small_spec());
    for part in (0..small_spec().parts()).map(PartId) {
        model.load(part, &swarm.members[part.0 as usize % HOSTS].snapshot(part).await.bytes).unwrap();
    }
    model.bits_per_token(&TEXT.bytes().map(u32::from).collect::<Vec<_>>())
}

#[test]
fn trainers_teach_one_shared_model_and_a_broken_one_does_it_no_harm() {
    hivemesh_testbed::run(1, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), HOSTS, 4).await;
        assert!(owners_loss(&swarm).await > 7.0);
        let trainers = start_trainers(&swarm);
        bed.sleep(seconds(150)).await;
        let learnt = owners_loss(&swarm).await;
        assert!(learnt < 4.0, "{learnt}");

        trainers[0].set_sabotage(true);
        bed.sleep(seconds(60)).await;
        let later = owners_loss(&swarm).await;
        assert!(later < learnt, "{learnt} became {later}");
    });
}

#[test]
fn training_goes_on_without_a_crashed_host() {
    hivemesh_testbed::run(2, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), HOSTS, 2).await;
        let trainer = start_trainers(&swarm).remove(0);
        bed.sleep(seconds(30)).await;
        let before = trainer.status().steps;

        swarm.members[2].machine.kill();
        bed.sleep(seconds(30)).await;
        let after = trainer.status().steps - before;
        assert!(before >= 8 && after * 10 >= before * 8, "{before} steps before, {after} after");
    });
}

#[test]
fn a_paused_trainer_stops_and_can_resume() {
    hivemesh_testbed::run(3, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), HOSTS, 1).await;
        let trainer = start_trainers(&swarm).remove(0);
        bed.sleep(seconds(20)).await;
        trainer.set_running(false);
        bed.sleep(seconds(6)).await;
        let paused = trainer.status();
        bed.sleep(seconds(60)).await;
        assert_eq!((trainer.status().activity, trainer.status().steps), (Activity::Paused, paused.steps));

        trainer.set_running(true);
        bed.sleep(seconds(20)).await;
        assert!(trainer.status().steps > paused.steps);
    });
}
