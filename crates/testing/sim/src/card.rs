//! A stand-in's graphics card. It runs a trainer's jobs one at a time, and never fails. Experts stay on the processor.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_model::device::{Accelerator, Lease};
use hivemesh_model::{ModelSpec, Pass, stand_in};
use hivemesh_world::World;
use parking_lot::Mutex;

#[derive(Clone)]
pub struct SimCard {
    world: World,
    /// As a share of the speed that was measured.
    speed: f64,
    busy_until: Arc<Mutex<Instant>>,
    /// When the last job ends.
    job_ends: Arc<Mutex<Instant>>,
}

impl SimCard {
    pub fn new(world: &World, speed: f64) -> Self {
        let [busy_until, job_ends] = [(); 2].map(|()| Arc::new(world.now().into()));
        Self { world: world.clone(), speed, busy_until, job_ends }
    }
}

impl fmt::Debug for SimCard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a card at {} of the measured speed", self.speed)
    }
}

impl Accelerator for SimCard {
    fn offer(&self, pass: Pass, _: &ModelSpec, _: usize) -> (Pass, Option<Arc<dyn Lease>>) {
        (pass, Some(Arc::new(self.clone())))
    }
}

impl Lease for SimCard {
    fn run(&self, job: Box<dyn FnOnce() + Send>) {
        let (takes, mut busy_until) = (stand_in::on_card(job).div_f64(self.speed), self.busy_until.lock());
        *busy_until = self.world.now().max(*busy_until) + takes;
        // One that asks nothing of the card, such as reading a round's answers, doesn't wait for it.
        *self.job_ends.lock() = if takes.is_zero() { self.world.now() } else { *busy_until };
    }

    fn time_left(&self) -> Duration {
        self.job_ends.lock().saturating_duration_since(self.world.now())
    }

    fn has_failed(&self) -> bool {
        false
    }
}
