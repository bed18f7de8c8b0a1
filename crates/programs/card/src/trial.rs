//! Steps without a swarm, on made-up weights and text, to test and to time a card.

use std::time::{Duration, Instant};

use hivemesh_ids::PartId;
use hivemesh_model::device::Device;
use hivemesh_model::{Batch, Bits, Gathering, LazyGradient, ModelSpec, Pass, Quantized, Routes, Trunk};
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

    /// Takes a pass forward and back, gives each stage's gradients to `push`, and returns the loss. Its rows are not
    /// rounded, so two devices' results can be compared.
    pub fn step(&self, pass: Pass, push: impl FnMut(Vec<(PartId, LazyGradient)>)) -> f32 {
        self.step_with_rows_in([Bits::Full; 2], pass, push)
    }

    /// Experts only scale what they are sent. They differ, so that the gates get a gradient.
    fn step_with_rows_in(
        &self,
        [forward, backward]: [Bits; 2],
        mut pass: Pass,
        mut push: impl FnMut(Vec<(PartId, LazyGradient)>),
    ) -> f32 {
        let width = self.spec.expert_width;
        let answer = |part: PartId, rows: &[f32], bits| {
            let mut rows = Quantized::new(rows, width, bits).dequantize(width).ok()?;
            rows.iter_mut().for_each(|value| *value *= 0.5 + 0.1 * (part.0 % 7) as f32);
            Some(rows)
        };
        let mut visited = Vec::new();
        for _ in 0..self.spec.rounds {
            let visits = pass.dispatch_visits(&self.routes, Gathering { host_of: &|_| Some(0) });
            pass.combine(visits.iter().map(|visit| answer(visit.part, &visit.rows, forward)).collect());
            visited.push(Vec::from_iter(visits.into_iter().map(|visit| visit.part)));
        }
        let loss = pass.loss();
        for parts in visited.into_iter().rev() {
            push(pass.take_lazy_gradients().collect());
            let sent = parts.into_iter().zip(pass.output_gradients());
            pass.backward(sent.map(|(part, rows)| answer(part, &rows?, backward)).collect());
        }
        push(pass.take_lazy_gradients().collect());
        loss
    }

    /// With rows quantized as they are for the network.
    pub fn step_as_a_node(&self, gpu: &Gpu) -> f32 {
        let bits = self.spec.precision();
        self.step_with_rows_in([bits.input, bits.output_gradient], self.begin().on(gpu.clone()), drop)
    }

    /// One step on the card and the processor.
    pub fn compare(&self, gpu: &Gpu) -> Result<Comparison, Failure> {
        let checked = Checked::new(gpu.clone());
        self.step(self.begin().on(checked.clone()), drop);
        gpu.failure().map_or(Ok(checked.comparison()), Err)
    }

    /// With so many steps in flight, each on a thread, for about this long. It includes routing, and quantizing the rows.
    pub fn tokens_per_s(&self, gpu: &Gpu, in_flight: usize, duration: Duration) -> Result<f64, Failure> {
        let began = Instant::now();
        let keep_stepping = || {
            let steps = std::iter::repeat_with(|| self.step_as_a_node(gpu));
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
