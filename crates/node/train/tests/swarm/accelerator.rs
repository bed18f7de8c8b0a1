//! A trainer whose graphics card fails. The card here is the processor, with a lease that says that it has failed.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use hivemesh_model::device::{Accelerator, Lease};
use hivemesh_model::{ModelSpec, Pass};
use hivemesh_train::{TrainConfig, Trainer};

use crate::harness::*;
use crate::training::{TEXT, start_trainer};

/// Each step fails in the job after this many.
#[derive(Debug)]
struct FailingCard {
    good_jobs: usize,
    jobs: AtomicUsize,
}

impl Accelerator for FailingCard {
    fn offer(&self, pass: Pass, _: &ModelSpec, _: usize) -> (Pass, Option<Arc<dyn Lease>>) {
        (pass, Some(Arc::new(Self { jobs: 0.into(), ..*self })))
    }
}

impl Lease for FailingCard {
    fn run(&self, job: Box<dyn FnOnce() + Send>) {
        self.jobs.fetch_add(1, Ordering::Relaxed);
        job();
    }

    fn has_failed(&self) -> bool {
        self.jobs.load(Ordering::Relaxed) > self.good_jobs
    }
}

#[test]
fn nothing_of_a_failed_job_is_sent_and_its_step_makes_way_for_the_next() {
    hivemesh_testbed::run(1, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), 3, 1).await;
        let trainer = start_trainer(&swarm.members[3]);
        let train_with = async |good_jobs| {
            trainer.set_accelerator(Some(Arc::new(FailingCard { good_jobs, jobs: 0.into() })));
            bed.sleep(seconds(30)).await;
            (swarm.applied.0.lock().len(), trainer.status().steps)
        };
        // A step's fourth job makes its first gradients.
        for good_jobs in 0..4 {
            assert_eq!(train_with(good_jobs).await, (0, 0));
        }
        assert!(matches!(train_with(4).await, (1.., 0)));
        assert!(matches!(train_with(usize::MAX).await, (_, 10..)));
    });
}

#[test]
fn a_card_may_have_more_steps_in_flight_than_the_processor() {
    hivemesh_testbed::run(1, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), 3, 1).await;
        let config = TrainConfig { step_tokens_max: Some(1) };
        let trainer = Trainer::start(swarm.members[3].client.clone(), Arc::new(Bytes::from(TEXT)), config);
        trainer.set_running(true);
        bed.sleep(seconds(20)).await;
        assert!((6..=8).contains(&trainer.status().steps_in_flight), "{:?}", trainer.status());
        trainer.set_accelerator(Some(Arc::new(FailingCard { good_jobs: usize::MAX, jobs: 0.into() })));
        bed.sleep(seconds(5)).await;
        assert!(trainer.status().steps_in_flight > 16, "{:?}", trainer.status());
    });
}
