//! The control: the same model and optimizers in one process, with no staleness and nothing lost.

use std::sync::Arc;
use std::time::Duration;

use hivemesh_ids::PartId;

use crate::{Batch, CheckpointError, Model, ModelSpec, Pass, Routes, StepTiming, TrainablePart, Trunk};

/// A synchronous trainer that owns every part. The caller keeps the clock and draws the batches.
pub struct Solo {
    spec: Arc<ModelSpec>,
    trainables: Vec<TrainablePart>,
    trunk: Trunk,
    routes: Routes,
    /// Rows that each expert has computed since the last step.
    rows: Vec<usize>,
}

impl Solo {
    pub fn new(spec: &ModelSpec) -> Self {
        let spec = Arc::new(spec.clone());
        Self {
            trainables: (0..spec.parts()).map(|part| TrainablePart::initial(&spec, PartId(part))).collect(),
            trunk: Trunk::initial(&spec),
            routes: Routes::full(&spec),
            rows: vec![0; spec.experts() as usize],
            spec,
        }
    }

    /// Goes on from a checkpoint of each part, in their order.
    pub fn restore(spec: &ModelSpec, checkpoints: &[Vec<u8>]) -> Result<Self, CheckpointError> {
        let mut solo = Self::new(spec);
        for (part, checkpoint) in (0..spec.parts()).map(PartId).zip(checkpoints) {
            let trainable = TrainablePart::restore(&solo.spec, part, checkpoint)?;
            match spec.is_expert(part) {
                true => solo.routes.set(part, Some(trainable.bias())),
                false => solo.trunk.load_shard(part, Arc::new(trainable.quantized().clone()))?,
            }
            solo.trainables[part.0 as usize] = trainable;
        }
        Ok(solo)
    }

    /// Adds a batch's gradients to the next step, and returns its loss in nats a token.
    pub fn learn(&mut self, batch: Batch) -> f32 {
        let tokens = batch.tokens() as u32;
        let mut pass = Pass::begin(&self.trunk, batch);
        let mut rounds = Vec::new();
        for _ in 0..self.spec.rounds {
            let visits = pass.dispatch(&self.routes);
            pass.combine(
                visits
                    .iter()
                    .map(|visit| Some(self.trainables[visit.part.0 as usize].forward(&visit.rows)))
                    .collect(),
            );
            rounds.push(visits);
        }
        let nats = pass.loss();
        for visits in rounds.iter().rev() {
            let returned = visits.iter().zip(pass.output_gradients()).map(|(visit, dy)| {
                self.rows[visit.part.0 as usize] += visit.rows.len() / self.spec.expert_width;
                Some(self.trainables[visit.part.0 as usize].backward(&visit.rows, &dy?))
            });
            pass.backward(returned.collect());
        }
        for (part, gradient) in pass.take_gradients() {
            self.trainables[part.0 as usize].add_gradient(&gradient, tokens);
        }
        nats
    }

    /// Steps every part, `elapsed` after the last step of a run that is to last `planned`.
    pub fn step(&mut self, elapsed: Duration, planned: Option<Duration>) {
        for layer in 0..self.spec.expert_layers() {
            let experts = self.spec.experts_in(layer);
            let mean = experts.clone().map(|expert| self.rows[expert as usize]).sum::<usize>() as f32
                / experts.len() as f32;
            for expert in experts {
                let trainable = &mut self.trainables[expert as usize];
                trainable.balance(std::mem::take(&mut self.rows[expert as usize]) as f32 / mean, elapsed);
                self.routes.set(PartId(expert), Some(trainable.bias()));
            }
        }
        for trainable in &mut self.trainables {
            trainable.step(StepTiming { elapsed, planned, rate_scale: 1.0, staleness: 0.0 });
        }
        for part in self.spec.shard_parts() {
            let served = Arc::new(self.trainables[part.0 as usize].quantized().clone());
            self.trunk.load_shard(part, served).expect("a learner serves weights that fit");
        }
    }

    pub fn rows_learned(&self, part: PartId) -> f64 {
        self.trainables[part.0 as usize].rows_learned()
    }

    pub fn checkpoint(&self, part: PartId) -> Vec<u8> {
        self.trainables[part.0 as usize].checkpoint()
    }

    /// The model as it would be saved now.
    pub fn model(&self) -> Model {
        let mut model = Model::initial(&self.spec);
        for (part, trainable) in (0..).map(PartId).zip(&self.trainables) {
            model.load(part, &trainable.checkpoint()).expect("a learner's own checkpoint fits");
        }
        model
    }
}
