//! Steps without a swarm, on made-up weights and text, to test and to time a card.

use std::time::{Duration, Instant};

use hivemesh_ids::PartId;
use hivemesh_model::device::Device;
use hivemesh_model::{Batch, Bits, ExpertRows, LazyGradient, ModelSpec, Pass, Quantized, Routes, Trunk};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Checked, Comparison, Failure, Gpu};

pub struct Trial {
    spec: ModelSpec,
    trunk: Trunk,
    routes: Routes,
    batch: Batch,
}

impl Trial {
    /// Every weight is noise. Some of a new run's are zero, which hides errors in whatever leads to them.
    pub fn new(spec: &ModelSpec, sequences: usize) -> Self {
        let (mut trunk, mut rng) = (Trunk::initial(spec), ChaCha8Rng::seed_from_u64(0));
        for (part, columns) in spec.shard_parts().zip(spec.shard_columns()) {
            let size = (columns as f32).sqrt().recip();
            let noise = Vec::from_iter((0..trunk.shard(part).width()).map(|_| rng.random_range(-size..size)));
            let weights = Quantized::new(&noise, noise.len(), Bits::Eight);
            trunk.load_shard(part, weights.into()).expect("it has the shard's size");
        }
        let text = (0..sequences * (spec.context + 1)).map(|_| rng.random_range(0..spec.vocab as u32));
        Self {
            spec: spec.clone(),
            trunk,
            routes: Routes::full(spec),
            batch: Batch::new(text.collect(), spec.context),
        }
    }

    pub fn begin(&self) -> Pass {
        Pass::begin(&self.trunk, self.batch.clone())
    }

    /// Takes a pass forward and back, gives each stage's gradients to `push`, and returns the loss. Experts only scale
    /// what they are sent. They differ, so that the gates get a gradient.
    pub fn step(&self, mut pass: Pass, mut push: impl FnMut(Vec<(PartId, LazyGradient)>)) -> f32 {
        let scaled = |part: PartId, mut rows: Vec<f32>| {
            rows.iter_mut().for_each(|value| *value *= 0.5 + 0.1 * (part.0 % 7) as f32);
            rows
        };
        let mut visited = Vec::new();
        for _ in 0..self.spec.rounds {
            let answer = |ExpertRows { part, rows }| (part, Some(scaled(part, rows)));
            let (parts, outputs): (Vec<_>, _) = pass.dispatch(&self.routes).into_iter().map(answer).unzip();
            visited.push(parts);
            pass.combine(outputs);
        }
        let loss = pass.loss();
        for parts in visited.into_iter().rev() {
            push(pass.take_lazy_gradients().collect());
            let sent = parts.into_iter().zip(pass.output_gradients());
            pass.backward(sent.map(|(part, rows)| Some(scaled(part, rows?))).collect());
        }
        push(pass.take_lazy_gradients().collect());
        loss
    }

    /// One step on the card and the processor.
    pub fn compare(&self, gpu: &Gpu) -> Result<Comparison, Failure> {
        let checked = Checked::new(gpu.clone());
        self.step(self.begin().on(checked.clone()), drop);
        gpu.failure().map_or(Ok(checked.comparison()), Err)
    }

    /// With so many steps in flight, each on a thread, for about this long. It includes routing on the processor.
    pub fn tokens_per_s(&self, gpu: &Gpu, in_flight: usize, duration: Duration) -> Result<f64, Failure> {
        let began = Instant::now();
        let keep_stepping = || {
            let steps = std::iter::repeat_with(|| self.step(self.begin().on(gpu.clone()), drop));
            1 + steps.take_while(|_| began.elapsed() < duration).count()
        };
        let steps: usize = std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..in_flight).map(|_| scope.spawn(keep_stepping)));
            threads.into_iter().flat_map(|thread| thread.join()).sum()
        });
        // The last stage has only been queued.
        gpu.download(gpu.upload(&[0.0], 1));
        gpu.failure().map_or(Ok((steps * self.batch.tokens()) as f64 / began.elapsed().as_secs_f64()), Err)
    }
}
