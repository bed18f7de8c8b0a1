//! The held-out loss of the model that is really on running nodes' disks.

use bytes::Bytes;
use futures::future::join_all;
use hivemesh_corpus::Token;
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_model::{Model, ModelSpec};

use crate::{RecordError, RunRecord, View};

/// Held-out bytes that the scorer reads. The sample is the same for every score of every run.
const SCORED_BYTES: usize = 64 << 10;
/// The sample is made of stretches of about this length, spread evenly over the held-out text.
const SCORED_STRETCH_TOKENS: usize = 256;

/// This many reads at once keep some tens of machines busy.
const READS_AT_ONCE: usize = 128;

/// For each part, the newest saved checkpoint that a running node had, if any did.
pub struct Gathered {
    /// The run's time by which all had been read.
    pub t: f64,
    pub checkpoints: Vec<Option<Bytes>>,
    /// Every part that has been saved was read. Otherwise a score would not be that of the saved model.
    pub is_whole: bool,
}

impl Gathered {
    /// `read` gives the verified checkpoint from a holder's disk, or `None` if the holder isn't running.
    pub async fn from_holders<F: Future<Output = Option<Bytes>>>(
        record: &RunRecord,
        view: &mut View,
        read: impl Fn(PeerId, PartId, Version) -> F,
    ) -> Result<Self, RecordError> {
        let mut checkpoints = vec![None; record.setup().spec.parts() as usize];
        let mut is_whole = true;
        view.catch_up(record)?;
        for (first, batch) in (0..).step_by(READS_AT_ONCE).zip(checkpoints.chunks_mut(READS_AT_ONCE)) {
            // A holder deletes a checkpoint once a newer one is saved, which may happen just as we come for it.
            // By then the newer save is in the record, so a second look finds it.
            for saves_tried in [1, usize::MAX] {
                let find = async |(part, found): (PartId, &mut Option<Bytes>)| {
                    for save in view.saves(part).take(saves_tried) {
                        for &holder in &save.holders {
                            if found.is_none() {
                                *found = read(holder, part, save.version).await;
                            }
                        }
                    }
                    found.is_some() || view.saved(part).is_none()
                };
                if join_all((first..).map(PartId).zip(&mut *batch).map(find)).await.iter().all(|&done| done) {
                    break;
                }
                is_whole &= saves_tried == 1;
                view.catch_up(record)?;
            }
        }
        Ok(Self { t: record.now_s().unwrap_or_default(), checkpoints, is_whole })
    }
}

pub struct Scorer {
    initial: Model,
    stretches: Vec<Vec<u32>>,
    /// The mean length of the tokens that the stretches predict.
    bytes_per_token: f64,
    pub threads: usize,
}

impl Scorer {
    pub fn new(spec: &ModelSpec, held_out: &[Token], threads: usize) -> Self {
        // Each stretch is whole windows of context, and one more token for the last to predict.
        let scored =
            SCORED_STRETCH_TOKENS.next_multiple_of(spec.context).min(held_out.len().saturating_sub(1));
        let wanted = (SCORED_BYTES as f64 / Token::mean_bytes(held_out)) as usize;
        let count = wanted.div_ceil(scored.max(1)).min(held_out.len().saturating_sub(1) / scored.max(1));
        let stretches = (0..count).map(|index| &held_out[index * (held_out.len() - 1) / count..][..=scored]);
        let predicted: Vec<_> = stretches.clone().flat_map(|stretch| &stretch[1..]).copied().collect();
        Self {
            initial: Model::initial(spec),
            stretches: stretches.map(|stretch| stretch.iter().map(|token| token.id).collect()).collect(),
            bytes_per_token: Token::mean_bytes(&predicted),
            threads,
        }
    }

    /// A part with no checkpoint, or with one that can't be read, counts at its initial weights.
    /// Each checkpoint is dropped as it is loaded, so that the model is never in memory twice.
    pub fn assemble(&self, checkpoints: Vec<Option<Bytes>>) -> Model {
        let mut model = self.initial.clone();
        for (part, checkpoint) in (0..).map(PartId).zip(checkpoints) {
            if let Some(checkpoint) = checkpoint {
                let _left_as_it_was = model.load(part, &checkpoint);
            }
        }
        model
    }

    /// This takes seconds of processor time.
    pub fn bits_per_byte(&self, model: &Model) -> f64 {
        let stretches: Vec<&[u32]> = self.stretches.iter().map(Vec::as_slice).collect();
        model.bits_per_token_over(&stretches, self.threads) / self.bytes_per_token
    }

    /// The same, with every expert back at its initial weights.
    pub fn experts_reset_bits_per_byte(&self, model: &Model) -> f64 {
        let mut reset = model.clone();
        reset.reset_experts();
        self.bits_per_byte(&reset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sample_is_large_enough_and_spans_the_text() {
        let text: Vec<u8> = (0..1_000_000).map(|at| (at / 4000) as u8).collect();
        let stretches = Scorer::new(&ModelSpec::tiny(), &Token::of_bytes(&text), 1).stretches;
        assert!(stretches.iter().map(|stretch| stretch.len() - 1).sum::<usize>() >= SCORED_BYTES);
        assert_eq!((stretches[0][0], stretches[stretches.len() - 1][0]), (0, 249));
        assert_eq!(Scorer::new(&ModelSpec::tiny(), &Token::of_bytes(b"abc"), 1).stretches, [[97, 98, 99]]);
    }

    #[test]
    fn bits_are_shared_among_the_bytes_of_the_tokens_that_were_predicted() {
        let (spec, words) =
            (ModelSpec::tiny(), [(7, 90), (8, 3), (9, 5)].map(|(id, bytes)| Token { id, bytes }));
        let model = Model::initial(&spec);
        assert_eq!(
            Scorer::new(&spec, &words, 1).bits_per_byte(&model),
            model.bits_per_token(&[7, 8, 9]) / 4.0
        );
    }
}
