//! Keeps a host from drawing a layer's tokens to its own experts by publishing a high routing bias.
//!
//! An honest expert has a positive bias only while it gets less than its share. So while a bias is positive, a
//! trainer counts the rows that it sends beyond a generous share in a leaky bucket, and lowers the bias by what
//! overflows. No export does that, so the bucket holds more than chance or one odd batch can put there.

/// The bucket drains at this many times an expert's even share of this trainer's rows.
const SHARES_MAX: f64 = 4.0;
/// This many rows over the brim lower the bias by 1. It is a step or two of what a liar would draw.
const ROWS_PER_BIAS: f64 = 500.0;
/// The bucket holds all of a step's rows for the layer, and at least this many. Where a step has less than a row for
/// each expert, every row is above its expert's share.
const CAPACITY_MIN: usize = 256;

/// A leaky bucket whose clock is the even share of all the rows sent so far.
#[derive(Clone, Copy, Default)]
pub struct BiasDiscount {
    /// The reading of that clock at which it is empty.
    empty_at: f64,
    capacity: usize,
}

impl BiasDiscount {
    /// Takes the `rows` that the expert got of a step's `layer_rows`.
    pub fn count(&mut self, rows: usize, layer_rows: usize, bias: f32, fair_rows: f64) {
        if bias > 0.0 {
            self.empty_at = self.empty_at.max(fair_rows) + rows as f64 / SHARES_MAX;
            self.capacity = self.capacity.max(layer_rows).max(CAPACITY_MIN);
        }
    }

    pub fn discounted(self, bias: f32, fair_rows: f64) -> f32 {
        let excess_rows = ((self.empty_at - fair_rows) * SHARES_MAX - self.capacity as f64).max(0.0);
        (bias - (excess_rows / ROWS_PER_BIAS) as f32).max(bias.min(0.0))
    }
}

#[test]
fn the_highest_bias_draws_only_a_few_shares_and_an_honest_one_is_believed() {
    // Each unit of bias draws e times the rows, of which a step has 10 for each expert.
    let shares_drawn = |bias: f32, popularity: f32| {
        let (mut discount, mut rows) = (BiasDiscount::default(), 0.0);
        for step in 1..=100 {
            let fair_rows = 10.0 * f64::from(step);
            rows = (10.0 * popularity * discount.discounted(bias, fair_rows).exp()).min(1000.0);
            discount.count(rows as usize, 2000, bias, fair_rows);
        }
        rows / 10.0
    };
    assert!(shares_drawn(8.0, 1.0) < 4.5);
    assert!(shares_drawn(3.0, (-3.0f32).exp()) > 0.99);
}

#[test]
fn neither_a_few_rows_among_many_experts_nor_one_odd_batch_changes_a_saved_bias() {
    // A step of 16 tokens among 1,024 experts, and one of 1,024 tokens that all choose the same of 256.
    for (rows, layer_rows, experts) in [(4, 32, 1024.0), (1024, 2048, 256.0)] {
        let mut discount = BiasDiscount::default();
        discount.count(rows, layer_rows, 0.2, 0.0);
        assert_eq!(discount.discounted(0.2, layer_rows as f64 / experts), 0.2);
    }
}
