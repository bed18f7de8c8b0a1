//! All the parts in one process, for scoring, sampling and export.

use std::convert::Infallible;
use std::sync::Arc;

use hivemesh_ids::PartId;
use rand::Rng;

use crate::architecture::expert::Expert;
use crate::codecs::checkpoint::Checkpoint;
use crate::inference::{CachedText, Inference};
use crate::{CheckpointError, DequantizeError, ModelSpec, Quantized, Sampling};

/// A whole model. Its experts stay quantized as they were saved, so it takes about a byte a weight.
/// A clone shares its weights.
#[derive(Clone)]
pub struct Model {
    inference: Inference,
    /// `None` for initial weights, which are made from the seed when they are needed.
    experts: Vec<Option<Arc<Quantized>>>,
    biases: Vec<f32>,
}

impl Model {
    pub fn initial(spec: &ModelSpec) -> Self {
        let experts = spec.experts() as usize;
        Self { inference: Inference::initial(spec), experts: vec![None; experts], biases: vec![0.0; experts] }
    }

    pub fn spec(&self) -> &ModelSpec {
        &self.inference.trunk.spec
    }

    /// Replaces one part with a checkpoint of it. After an error the model is as it was.
    pub fn load(&mut self, part: PartId, checkpoint: &[u8]) -> Result<(), CheckpointError> {
        let saved = Checkpoint::decode(self.spec(), part, checkpoint)?;
        Ok(self.set(part, saved.weights, saved.bias)?)
    }

    /// Puts every expert back at its initial weights. Routing stays as it is.
    pub fn reset_experts(&mut self) {
        self.experts.fill(None);
    }

    pub(crate) fn set(&mut self, part: PartId, weights: Quantized, bias: f32) -> Result<(), DequantizeError> {
        if !self.spec().is_expert(part) {
            return self.inference.trunk.load_shard(part, Arc::new(weights));
        }
        self.experts[part.0 as usize] = Some(Arc::new(weights));
        self.biases[part.0 as usize] = bias;
        self.inference.routes.set(part, Some(bias));
        Ok(())
    }

    pub(crate) fn weights(&self, part: PartId) -> Vec<f32> {
        match self.experts.get(part.0 as usize) {
            Some(Some(saved)) => saved.values(),
            Some(None) => self.spec().initial_weights(part).values(),
            None => self.inference.trunk.shard(part).values(),
        }
    }

    pub(crate) fn bias(&self, part: PartId) -> f32 {
        self.biases.get(part.0 as usize).copied().unwrap_or_default()
    }

    /// The mean loss on every token but the first; NaN if there are fewer than two. The text is cut
    /// into windows of `context` inputs, and each window is scored knowing nothing of the one before.
    pub fn bits_per_token(&self, tokens: &[u32]) -> f64 {
        self.bits_per_token_on(tokens, 1)
    }

    /// The same number, computed on several threads.
    pub fn bits_per_token_on(&self, tokens: &[u32], threads: usize) -> f64 {
        self.bits_per_token_over(&[tokens], threads)
    }

    /// The same, over all the tokens of several texts.
    pub fn bits_per_token_over(&self, texts: &[&[u32]], threads: usize) -> f64 {
        let Ok(bits) =
            self.inference.bits_per_token(texts, threads, |expert, rows| self.answer(expert, rows));
        bits
    }

    /// Samples `count` tokens to follow `prompt`. A temperature of 0 always takes the likeliest.
    pub fn generate(&self, prompt: &[u32], count: usize, temperature: f32, rng: &mut impl Rng) -> Vec<u32> {
        let (sampling, mut text) = (Sampling { temperature, top_p: 1.0 }, CachedText::default());
        let mut unread = if prompt.is_empty() { vec![u32::from(b'\n')] } else { prompt.to_vec() };
        let draw = |_| {
            let Ok(logits) =
                self.inference.next_logits(&mut text, &unread, 1, |expert, rows| self.answer(expert, rows));
            unread = vec![sampling.draw(&logits, rng)];
            unread[0]
        };
        (0..count).map(draw).collect()
    }

    fn answer(&self, expert: PartId, rows: &[f32]) -> Result<Vec<f32>, Infallible> {
        Ok(Expert::new(self.spec(), &self.weights(expert)).forward(rows))
    }
}
