//! The head and the loss of a large vocabulary, with a backward pass through a sample of each token's probabilities.
//!
//! The logits' gradient is the probabilities, less one at the target. Most of those are tiny, and multiplying them all is a
//! fifth of a step. So each under `1 / SAMPLES` is rounded to that or to zero, at random and without bias. The target is itself
//! only one draw from such probabilities, so this adds at most `1 / SAMPLES` to the gradient's variance
//! (journal/a-cheaper-token.md). The loss is exact.

use faer::{Accum, MatMut};

use super::gradient::Gradient;
use super::{Cpu, Rows};
use crate::codecs::quantized::{GROUP_SIZE, dequantize_group};
use crate::kernels::device::{Head, HeadLoss, NOT_LEARNED};
use crate::kernels::matrix::{add_scaled, dot};
use crate::kernels::product::{Group, Operand, Packed, Side};
use crate::kernels::simd::{softmax, sum, with_simd};
use crate::kernels::threads;

const SAMPLES: usize = 256;
/// A sampled entry costs about as much as sixteen that are multiplied in bulk.
const VOCAB_MIN: usize = 16 * SAMPLES;
/// A thread takes so many tokens at once, and only their logits are ever in memory.
const TOKENS: usize = 128;

/// An entry of the logits' gradient that isn't zero.
#[derive(Clone, Copy, Default)]
struct Entry {
    position: u32,
    word: u32,
    value: f32,
}

impl Cpu {
    /// `None` unless this pass multiplies in integers, and the vocabulary is large.
    pub(super) fn sampled_loss(&self, head: Head, x: &Rows, targets: &[u32]) -> Option<HeadLoss<Self>> {
        let ([vocab, width], precision) = (head.weights.shape, self.precision_for(head.weights.shape));
        let shards = head.weights.shards.iter().map(AsRef::as_ref);
        let words = &Vec::from_iter(precision.stored_rows(shards, width).filter(|_| vocab >= VOCAB_MIN)?);
        let weights =
            Packed::new(Operand::Codes { rows: words, is_transposed: true }, Side::Right, precision)?;
        let (bias, gate) = (head.bias.values(), head.bias_gate.map(|gate| gate.values()));
        let gated = |row: &[f32]| gate.as_ref().map_or(1.0, |gate| dot(gate, row));
        let bias_scales = Vec::from_iter(x.values.chunks(width).map(gated));

        let mut d_x = vec![0.0; x.values.len()];
        let shares =
            threads::map((0..).step_by(TOKENS).zip(d_x.chunks_mut(TOKENS * width)), |(first, d_x)| {
                let (count, mut nats, mut entries) = (d_x.len() / width, 0.0, Vec::new());
                let mut logits = vec![0.0; count * vocab];
                let place = MatMut::from_row_major_slice_mut(&mut logits, count, vocab);
                let own = Packed::new(x.view().subrows(first, count).into(), Side::Left, precision)?;
                own.multiply(place, Accum::Replace, &weights, [0, 0]);
                with_simd(
                    #[inline(always)]
                    || {
                        for ((position, row), d_x) in
                            (first..).zip(logits.chunks_mut(vocab)).zip(d_x.chunks_mut(width))
                        {
                            let (target, start) = (targets[position], entries.len());
                            if target == NOT_LEARNED {
                                continue;
                            }
                            add_scaled(row, bias_scales[position], &bias);
                            let (logit, log_sum_exp) = (row[target as usize], softmax(row));
                            nats += f64::from(log_sum_exp - logit);
                            let mut keep =
                                |word, value| entries.push(Entry { position: position as u32, word, value });
                            keep(target, if log_sum_exp.is_finite() { -1.0 } else { f32::NAN });
                            sample(row, log_sum_exp.to_bits() ^ position as u32, keep);
                            if let Some(gate) = &gate {
                                let own = entries[start..]
                                    .iter()
                                    .map(|entry| entry.value * bias[entry.word as usize]);
                                add_scaled(d_x, own.sum(), gate);
                            }
                        }
                        // The weights are then read in order, and each word's only once.
                        entries.sort_by_key(|entry| entry.word);
                        for &Entry { position, word, value } in &entries {
                            add_scaled_codes(
                                &mut d_x[(position as usize - first) * width..],
                                value,
                                words[word as usize],
                            );
                        }
                    },
                );
                Some((nats, entries))
            });
        let (nats, entries): (Vec<f64>, Vec<Vec<Entry>>) = shares.into_iter().collect::<Option<_>>()?;
        let (entries, mut d_bias) = (entries.concat(), vec![0.0; vocab]);
        for entry in &entries {
            d_bias[entry.word as usize] += entry.value * bias_scales[entry.position as usize];
        }
        Some(HeadLoss {
            nats: nats.iter().sum::<f64>() as f32,
            d_x: Rows::new(d_x, width),
            d_weights: weight_gradient(entries, x.clone()),
            d_bias: Gradient::of_vector(d_bias),
        })
    }
}

/// Systematic sampling: large probabilities are kept as they are, and the small add up until they make a whole step. So the
/// kept ones' sum is within a step of 1.
#[inline(always)]
fn sample(probabilities: &[f32], seed: u32, mut keep: impl FnMut(u32, f32)) {
    const STEP: f32 = 1.0 / SAMPLES as f32;
    /// Most runs of so many hold no step, and are passed over at once.
    const RUN: usize = 16;
    /// 2³² over the golden ratio, which spreads near seeds far apart.
    const GOLDEN: u32 = 0x9e37_79b9;
    let mut carried = STEP * seed.wrapping_mul(GOLDEN) as f32 / u32::MAX as f32;
    for (first, run) in (0..).step_by(RUN).zip(probabilities.chunks(RUN)) {
        let after = carried + sum(run);
        if after < STEP {
            carried = after;
            continue;
        }
        for (word, &probability) in (first..).zip(run) {
            if probability >= STEP {
                keep(word, probability);
                continue;
            }
            carried += probability;
            if carried >= STEP {
                keep(word, STEP);
                carried -= STEP;
            }
        }
    }
}

#[inline(always)]
fn add_scaled_codes(sum: &mut [f32], scale: f32, row: &[Group]) {
    for (sum, group) in sum.as_chunks_mut::<GROUP_SIZE>().0.iter_mut().zip(row) {
        let mut values = [0.0; GROUP_SIZE];
        dequantize_group(&{ *group }, &mut values);
        add_scaled(sum, scale, &values);
    }
}

fn weight_gradient(entries: Vec<Entry>, x: Rows) -> Gradient {
    // The push merges the threads' entries, so that the step doesn't wait for it.
    let by_word = std::sync::LazyLock::new(move || {
        let mut entries = entries;
        entries.sort_by_key(|entry| entry.word);
        entries
    });
    Gradient::new(move |words| {
        let [start, end] = [words.start, words.end]
            .map(|word| by_word.partition_point(|entry| (entry.word as usize) < word));
        let mut d_weights = vec![0.0; words.len() * x.columns];
        with_simd(
            #[inline(always)]
            || {
                for &Entry { position, word, value } in &by_word[start..end] {
                    let d_row = &mut d_weights[(word as usize - words.start) * x.columns..];
                    add_scaled(d_row, value, x.row(position as usize));
                }
            },
        );
        d_weights
    })
}

#[test]
fn a_sample_has_each_probability_on_average_and_their_sum_every_time() {
    const DRAWS: u32 = 4000;
    let mut probabilities = Vec::from_iter((1..=5000).map(|rank| -(rank as f32).ln()));
    softmax(&mut probabilities);
    let mut means = vec![0.0; probabilities.len()];
    for seed in 0..DRAWS {
        let mut kept = Vec::new();
        sample(&probabilities, seed, |word, value| kept.push((word, value)));
        assert!(kept.len() <= SAMPLES && kept[0] == (0, probabilities[0]));
        assert!((kept.iter().map(|(_, value)| value).sum::<f32>() - 1.0).abs() < 1.01 / SAMPLES as f32);
        kept.iter().for_each(|&(word, value)| means[word as usize] += value / DRAWS as f32);
    }
    assert!(means.iter().zip(&probabilities).all(|(mean, exact)| (mean / exact - 1.0).abs() < 0.15));
}

/// Other processors have no integer products, and so don't sample.
#[cfg(target_arch = "x86_64")]
#[test]
fn the_loss_and_its_gradients_are_near_the_exact_ones_with_and_without_a_gate() {
    use std::sync::Arc;

    use crate::kernels::device::{Device, StoredMatrix, WeightGradient};
    use crate::{Bits, Quantized};

    let (tokens, width, vocab) = (TOKENS + 22, 128, VOCAB_MIN + 5);
    let noise = |len, size: f32| Vec::from_iter((0..len).map(|at| size * (at as f64).powi(2).sin() as f32));
    let stored = [(vocab * width, 0.3), (vocab, 2.0), (width, 0.1)]
        .map(|(len, size)| [Arc::new(Quantized::new(&noise(len, size), len, Bits::Eight))]);
    let [weights, bias, gate] = [(0, [vocab, width]), (1, [vocab, 1]), (2, [1, width])]
        .map(|(index, shape)| StoredMatrix { shape, shards: &stored[index] });
    let x = Rows::new(noise((tokens + 1) * width + 7, 1.0)[width + 7..].to_vec(), width);
    let targets = Vec::from_iter(
        (0..tokens).map(|at| if at % 9 == 0 { NOT_LEARNED } else { (at * 53 % vocab) as u32 }),
    );
    let exact = Cpu::default();
    for bias_gate in [None, Some(gate)] {
        let head = Head { weights, bias, bias_gate };
        assert!(exact.learn_head(head, &x, &targets).is_none());
        let found = Cpu::for_pass(true).learn_head(head, &x, &targets).unwrap();
        let scales = bias_gate.map_or(Rows::new(vec![1.0; tokens], 1), |gate| exact.linear(gate, &x));
        let mut logits = exact.linear(weights, &x);
        exact.add_linear(&mut logits, bias, &scales);
        let (nats, d_logits) = exact.cross_entropy(logits, &targets);
        let mut d_x = exact.input_gradient(weights, &d_logits);
        if let Some(gate) = bias_gate {
            exact.add(&mut d_x, &exact.input_gradient(gate, &exact.input_gradient(bias, &d_logits)));
        }
        assert!((found.nats / nats - 1.0).abs() < 1e-3, "{} against {nats}", found.nats);
        for (mut found, expected) in [
            (found.d_x.values().to_vec(), d_x.values().to_vec()),
            (
                [0..77, 77..vocab].map(|rows| found.d_weights.rows(rows)).concat(),
                exact.weight_gradient(&x, &d_logits).rows(0..vocab),
            ),
            (found.d_bias.rows(0..vocab), exact.weight_gradient(&scales, &d_logits).rows(0..vocab)),
        ] {
            assert_eq!(found.len(), expected.len());
            add_scaled(&mut found, -1.0, &expected);
            let added_variance = dot(&found, &found) / dot(&expected, &expected);
            assert!(added_variance < 1.0 / SAMPLES as f32, "{added_variance}");
        }
    }
}
