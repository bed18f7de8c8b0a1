//! Steps without a swarm, on made-up weights and text, to test and to time a card.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_ids::PartId;
use hivemesh_model::device::Device;
use hivemesh_model::{Batch, Bits, Gathering, LazyGradient, ModelSpec, Pass, Quantized, Routes, Trunk};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::room::{Needs, Room};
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
        load_noise(spec, &mut trunk, &mut rng, |_| true);
        let text = (0..sequences * (spec.context + 1)).map(|_| rng.random_range(0..spec.vocab as u32));
        Self {
            spec: spec.clone(),
            trunk,
            routes: Routes::full(spec),
            batch: Batch::new(text.collect(), spec.context),
        }
    }

    /// Gives one shard in so many new weights, as their owners' deltas would.
    pub fn change_shards(&mut self, one_in: u32, seed: u32) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed.into());
        load_noise(&self.spec, &mut self.trunk, rng, |part| (part.0 + seed).is_multiple_of(one_in));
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
        let (room, needs) = (Arc::<Room>::default(), Needs::of(&self.spec, self.batch.tokens()));
        let seat = |_| room.seat(gpu.session.memory_limit_bytes.saturating_sub(needs.shared), needs);
        let seats: Vec<_> = (0..in_flight).map(seat).collect::<Option<_>>().ok_or(Failure::OverLimit)?;
        let began = Instant::now();
        let keep_stepping = |gpu: Gpu| {
            let steps = std::iter::repeat_with(|| self.step_as_a_node(&gpu));
            1 + steps.take_while(|_| began.elapsed() < duration).count()
        };
        let steps: usize = std::thread::scope(|scope| {
            let threads = Vec::from_iter(
                seats.into_iter().map(|seat| scope.spawn(|| keep_stepping(gpu.in_seat(seat)))),
            );
            threads.into_iter().flat_map(|thread| thread.join()).sum()
        });
        // The last stage has only been queued.
        gpu.download(gpu.upload(&[0.0], 1));
        gpu.failure().map_or(Ok((steps * self.batch.tokens()) as f64 / began.elapsed().as_secs_f64()), Err)
    }
}

fn load_noise(spec: &ModelSpec, trunk: &mut Trunk, rng: &mut ChaCha8Rng, is_chosen: impl Fn(PartId) -> bool) {
    for (part, columns) in spec.shard_parts().zip(spec.shard_columns()).filter(|(part, _)| is_chosen(*part)) {
        let size = (columns as f32).sqrt().recip();
        let noise = Vec::from_iter((0..trunk.shard(part).width()).map(|_| rng.random_range(-size..size)));
        let weights = Quantized::new(&noise, noise.len(), Bits::Eight);
        trunk.load_shard(part, weights.into()).expect("it has the shard's size");
    }
}
