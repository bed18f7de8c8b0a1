//! All the parts in one process, for scoring, sampling and export.

use std::sync::Arc;

use hivemesh_ids::PartId;
use rand::Rng;
use rand::distr::weighted::WeightedIndex;

use crate::checkpoint::Checkpoint;
use crate::expert::Expert;
use crate::{Batch, CheckpointError, ModelSpec, Packed, Pass, Processor, Routes, Trunk, UnpackError, Visit};

/// Tokens scored in one pass: enough to give each expert several rows, and few enough to stay in cache.
const SCORING_TOKENS: usize = 1024;

/// A whole model. It routes as trainers do, with the skew and each expert's saved bias. It runs
/// on the CPU, so that a score doesn't depend on the machine's card. A clone shares its weights.
#[derive(Clone)]
pub struct Model {
    pub(crate) trunk: Trunk,
    pub(crate) experts: Vec<Arc<Packed>>,
    pub(crate) biases: Vec<f32>,
    routes: Routes,
}

impl Model {
    pub fn initial(spec: &ModelSpec) -> Self {
        let biases = vec![0.0; spec.experts() as usize];
        let mut model = Self {
            trunk: Trunk::initial_on(Processor::cpu(), spec),
            experts: Vec::new(),
            biases,
            routes: Routes::full(spec),
        };
        model.reset_experts();
        model
    }

    pub fn spec(&self) -> &ModelSpec {
        &self.trunk.spec
    }

    /// Replaces one part with a checkpoint of it. After an error the model is as it was.
    pub fn load(&mut self, part: PartId, checkpoint: &[u8]) -> Result<(), CheckpointError> {
        let saved = Checkpoint::decode(self.spec(), part, checkpoint)?;
        Ok(self.set(part, saved.weights, saved.bias)?)
    }

    /// Puts every expert back at its initial weights. Routing stays as it is.
    pub fn reset_experts(&mut self) {
        let spec = self.spec();
        self.experts =
            (0..spec.experts()).map(|expert| Arc::new(spec.initial_weights(PartId(expert)))).collect();
    }

    pub(crate) fn set(&mut self, part: PartId, weights: Packed, bias: f32) -> Result<(), UnpackError> {
        if !self.spec().is_expert(part) {
            return self.trunk.load_shard(part, &weights);
        }
        self.experts[part.0 as usize] = Arc::new(weights);
        self.biases[part.0 as usize] = bias;
        self.routes.set(part, Some(bias));
        Ok(())
    }

    /// The mean loss on every token but the first; NaN if there are fewer than two. The text is cut
    /// into windows of `context` inputs, and each window is scored knowing nothing of the one before.
    pub fn bits_per_token(&self, tokens: &[u32]) -> f64 {
        self.bits_per_token_on(tokens, 1)
    }

    /// The same number, computed on several threads.
    pub fn bits_per_token_on(&self, tokens: &[u32], threads: usize) -> f64 {
        let batches = self.windows(tokens);
        let score = |batches: &[Batch]| -> Vec<f64> {
            batches
                .iter()
                .map(|batch| f64::from(self.run(batch.clone()).loss()) * batch.tokens() as f64)
                .collect()
        };
        let nats: f64 = std::thread::scope(|scope| {
            let shares = batches.chunks(batches.len().div_ceil(threads.max(1)).max(1));
            let workers: Vec<_> = shares.map(|share| scope.spawn(|| score(share))).collect();
            workers.into_iter().flat_map(|worker| worker.join().expect("scoring doesn't panic")).sum()
        });
        nats / tokens.len().saturating_sub(1) as f64 / std::f64::consts::LN_2
    }

    /// Samples `count` tokens to follow `prompt`. A temperature of 0 always takes the likeliest.
    pub fn generate(&self, prompt: &[u32], count: usize, temperature: f32, rng: &mut impl Rng) -> Vec<u32> {
        let mut text = if prompt.is_empty() { vec![u32::from(b'\n')] } else { prompt.to_vec() };
        for _ in 0..count {
            let seen = &text[text.len().saturating_sub(self.spec().context)..];
            let logits = self.run(Batch::new([seen, &[0]].concat(), seen.len())).next_logits();
            let top = logits.iter().copied().fold(f32::MIN, f32::max);
            let odds = logits.iter().map(|logit| ((logit - top) / temperature.max(1e-6)).exp());
            text.push(WeightedIndex::new(odds).map_or(0, |odds| rng.sample(odds) as u32));
        }
        text.split_off(text.len() - count)
    }

    /// Takes a batch through every round.
    fn run(&self, batch: Batch) -> Pass {
        let answer = |visit: &Visit| {
            Some(Expert::new(self.spec(), &self.experts[visit.part.0 as usize].values()).forward(&visit.rows))
        };
        let mut pass = Pass::forward_only(&self.trunk, batch);
        for _ in 0..self.spec().rounds {
            let visits = pass.dispatch(&self.routes);
            pass.combine(visits.iter().map(answer).collect());
        }
        pass
    }

    fn windows(&self, tokens: &[u32]) -> Vec<Batch> {
        let context = self.spec().context;
        let whole: Vec<&[u32]> = tokens.windows(context + 1).step_by(context).collect();
        let mut batches: Vec<Batch> = whole
            .chunks(SCORING_TOKENS.div_ceil(context))
            .map(|windows| Batch::new(windows.concat(), context))
            .collect();
        let rest = &tokens[whole.len() * context..];
        if rest.len() > 1 {
            batches.push(Batch::new(rest.to_vec(), rest.len() - 1));
        }
        batches
    }
}
