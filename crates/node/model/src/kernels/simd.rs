//! Loops that the compiler can vectorise, run with the widest vectors that this processor has.

const LANES: usize = 16;

/// The binary must run on any processor, so wider instructions are chosen as it runs. Only code that is
/// inlined into `work` gets them, and its results are the same with any.
#[inline(always)]
pub(crate) fn with_simd<T>(work: impl FnOnce() -> T) -> T {
    pulp::Arch::new().dispatch(work)
}

/// Turns a row into probabilities, and returns its log-sum-exp.
#[inline(always)]
pub(crate) fn softmax(row: &mut [f32]) -> f32 {
    let top = reduce(
        row,
        f32::NEG_INFINITY,
        #[inline(always)]
        |a, b| if a > b { a } else { b },
    );
    for value in row.iter_mut() {
        *value = exp_of_negative(*value - top);
    }
    let total = sum(row);
    let factor = total.recip();
    for value in row.iter_mut() {
        *value *= factor;
    }
    top + total.ln()
}

#[inline(always)]
pub(crate) fn sum(values: &[f32]) -> f32 {
    reduce(
        values,
        0.0,
        #[inline(always)]
        |a, b| a + b,
    )
}

#[inline(always)]
fn reduce(values: &[f32], start: f32, join: impl Fn(f32, f32) -> f32) -> f32 {
    let ((chunks, rest), mut lanes) = (values.as_chunks::<LANES>(), [start; LANES]);
    for chunk in chunks {
        for (lane, &value) in lanes.iter_mut().zip(chunk) {
            *lane = join(*lane, value);
        }
    }
    for half in [8, 4, 2, 1] {
        for lane in 0..half {
            lanes[lane] = join(lanes[lane], lanes[lane + half]);
        }
    }
    rest.iter().fold(lanes[0], |sum, &value| join(sum, value))
}

#[inline(always)]
pub(crate) fn sigmoid(x: f32) -> f32 {
    let small = exp_of_negative(-x.abs());
    (if x < 0.0 { small } else { 1.0 }) / (1.0 + small)
}

/// `ln(1 + eˣ)`
#[inline(always)]
pub(crate) fn softplus(x: f32) -> f32 {
    x.max(0.0) + exp_of_negative(-x.abs()).ln_1p()
}

/// Right to about 3 parts in 10 million. Far below zero it gives zero, since products of smaller numbers
/// would be denormal, and forty times slower. NaN stays NaN.
#[inline(always)]
pub(crate) fn exp_of_negative(x: f32) -> f32 {
    const LEAST: f32 = -40.0;
    // Adding 1.5 * 2^23 leaves the nearest integer in a float's low bits.
    const ROUNDER: f32 = 12_582_912.0;
    let shifted = x * std::f32::consts::LOG2_E + ROUNDER;
    let twos = shifted - ROUNDER;
    // The logarithm of 2 is taken off in two parts, the first of which is exact.
    let r = x - twos * 0.693_359_4 + twos * 2.121_944_4e-4;
    let series = 1.0
        + r * (1.0 + r * (0.5 + r * (1.0 / 6.0 + r * (1.0 / 24.0 + r * (1.0 / 120.0 + r * (1.0 / 720.0))))));
    let power = f32::from_bits(shifted.to_bits().wrapping_add(127) << 23);
    if x < LEAST { 0.0 } else { series * power }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_exponential_is_near_the_standard_librarys() {
        for x in (0..40_000).map(|step| step as f32 * -0.001) {
            assert!((exp_of_negative(x) / x.exp() - 1.0).abs() < 1e-6, "at {x}");
        }
        assert_eq!([-41.0, f32::NEG_INFINITY].map(exp_of_negative), [0.0; 2]);
        assert!(exp_of_negative(f32::NAN).is_nan());
    }
}
