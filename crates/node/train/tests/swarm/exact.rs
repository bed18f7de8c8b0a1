//! Calls in 32 bits, to an expert that is large enough to compute others in 16.

use futures::future::join_all;
use hivemesh_model::{Bits, ModelSpec};

use crate::harness::*;

const SIDE: usize = 256;

/// The output and the input's gradient, row by row in 64-bit floats.
fn by_hand(weights: &[f32], x: &[f32], dy: &[f32]) -> [Vec<f64>; 2] {
    let input = |row: usize, column: usize| f64::from(weights[row * SIDE + column]);
    let output = |row, column| input(SIDE + row, column);
    let product = |term: &dyn Fn(usize, usize) -> f64| {
        Vec::from_iter((0..SIDE).map(|to| (0..SIDE).map(|from| term(to, from)).sum::<f64>()))
    };
    let (mut y, mut dx) = (Vec::new(), Vec::new());
    for (x, dy) in x.chunks(SIDE).zip(dy.chunks(SIDE)) {
        let hidden = product(&|to, from| input(to, from) * f64::from(x[from]));
        let d_active = product(&|to, from| output(from, to) * f64::from(dy[from]));
        y.extend(product(&|to, from| output(to, from) * hidden[from].max(0.0).powi(2)));
        dx.extend(product(&|to, from| input(from, to) * 2.0 * hidden[from].max(0.0) * d_active[from]));
    }
    [y, dx]
}

fn relative_error(found: &[f32], expected: &[f64]) -> f64 {
    assert_eq!(found.len(), expected.len());
    let squares = found.iter().zip(expected).map(|(&found, expected)| (f64::from(found) - expected).powi(2));
    (squares.sum::<f64>() / expected.iter().map(|value| value * value).sum::<f64>()).sqrt()
}

#[test]
fn calls_in_32_bits_are_exact_among_calls_in_8() {
    hivemesh_testbed::run(1, |bed| async move {
        let spec = ModelSpec { width: SIDE, expert_width: SIDE, expert_hidden: SIDE, ..small_spec() };
        let weights = spec.weights_in(EXPERT, None).unwrap().dequantize(2 * SIDE * SIDE).unwrap();
        let swarm = Swarm::start(&bed, spec, 3, 1).await;
        swarm.members[0].host.set_rate_scale(0.0);
        let call = async |(bits, rows, error_max): (Bits, usize, f64)| {
            let draw = |phase| Vec::from_iter((0..rows * SIDE).map(|at| ((at + phase) as f32).powi(2).sin()));
            let (client, x, dy) = (swarm.members[3].client.with_bits(bits), draw(rows), draw(100 + rows));
            let answer = client.forward(EXPERT, &x).await.unwrap();
            let dx = client.backward(&answer.ticket, &dy).await.unwrap().input_gradient;
            let expected = by_hand(&weights, &x, &dy);
            let errors = [relative_error(&answer.output, &expected[0]), relative_error(&dx, &expected[1])];
            assert!(errors.iter().all(|&error| error < error_max), "in {bits:?} bits, off by {errors:?}");
        };
        let calls = (1..9)
            .map(|rows| if rows % 2 == 0 { (Bits::Full, rows, 2e-6) } else { (Bits::Eight, rows, 0.03) });
        swarm.members[3].run(join_all(calls.map(call))).await;
    });
}
