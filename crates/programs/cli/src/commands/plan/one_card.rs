//! How long one graphics card would need to train a dense model as good as the swarm's.
//!
//! This is the joint scaling law of Ludziejewski et al. 2025 (arXiv:2502.05172, table 3). It was fitted on other
//! models, so take its answer for a rough one.

/// The law was fitted up to this many experts for each that a token visits, so more are given no credit.
const SPARSITY_MAX: f64 = 32.0;
/// What one of the swarm's tokens teaches, after its delays and compression (docs/internals/study.md).
const TOKEN_WORTH: f64 = 0.4;

pub struct Card {
    pub name: &'static str,
    /// What it sustains while training in bf16.
    pub flops: f64,
}

/// The first is after LLMQ's measurements, and the second is assumed.
pub const CARDS: [Card; 2] =
    [Card { name: "RTX 4090", flops: 130e12 }, Card { name: "RTX 3060", flops: 19e12 }];

/// The least arithmetic with which a dense model of any size matches one with `active` weights after the swarm's `tokens`.
pub fn flops_to_match(active: f64, sparsity: f64, tokens: f64) -> f64 {
    let swarm = Law::at(sparsity.clamp(1.0, SPARSITY_MAX));
    let loss = swarm.weights.at(active) + swarm.tokens.at(tokens * TOKEN_WORTH);
    // The product of weights and tokens is least where the two terms are in inverse proportion to their exponents.
    let Law { weights, tokens } = Law::at(1.0);
    let for_weights = loss * tokens.exponent / (weights.exponent + tokens.exponent);
    6.0 * weights.count_for(for_weights) * tokens.count_for(loss - for_weights)
}

/// The loss above its floor is the sum of these two terms.
struct Law {
    weights: Power,
    tokens: Power,
}

impl Law {
    fn at(sparsity: f64) -> Self {
        let (least, most) = (2.0732_f64, 290.4521_f64);
        let offset = (least.recip() - most.recip()).recip();
        let experts = ((sparsity - 1.0 + offset).recip() + most.recip()).recip();
        Self {
            weights: Power {
                factor: 35.91 * experts.powf(-0.2285),
                exponent: -0.1889 + 0.0098 * experts.ln(),
            },
            tokens: Power { factor: 35.98 * experts.powf(0.5529), exponent: -0.1775 - 0.0259 * experts.ln() },
        }
    }
}

struct Power {
    factor: f64,
    exponent: f64,
}

impl Power {
    fn at(&self, count: f64) -> f64 {
        self.factor * count.powf(self.exponent)
    }

    fn count_for(&self, value: f64) -> f64 {
        (value / self.factor).powf(self.exponent.recip())
    }
}

/// A search over sizes finds that a month of the first card is best spent on 3.2B weights and 17.5B tokens.
#[test]
fn the_best_dense_model_of_a_month_takes_a_month_to_match() {
    let days = |sparsity| flops_to_match(3.2e9, sparsity, 17.5e9 / TOKEN_WORTH) / CARDS[0].flops / 86_400.0;
    assert_eq!(days(1.0).round(), 30.0);
    assert!(days(8.0) > 40.0 && days(32.0) == days(128.0));
}
