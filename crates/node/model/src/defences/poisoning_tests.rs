//! What one trainer can teach a part while it stays within the bound on its influence.

use hivemesh_ids::PeerId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::influence::{Contribution, Influence};
use crate::kernels::matrix::dot;

/// The liar adds a push of its own to a true gradient, on a weight that no honest one touches. Nobody recomputes it.
#[test]
#[should_panic(expected = "the backdoor counts")]
fn known_bug_a_backdoor_in_one_trainers_gradients_counts_for_less_than_an_honest_gradient() {
    const LIAR: u8 = 16;
    let (mut influence, mut rng) = (Influence::default(), ChaCha8Rng::seed_from_u64(1));
    let (mut honest, mut backdoor) = (0.0, 0.0);
    for id in (0..200).flat_map(|_| 0..=LIAR) {
        let mut direction = Vec::from_iter((0..64).map(|_| 0.3 + rng.random_range(-1.0..1.0)));
        let poison = if id == LIAR { 2.5 * dot(&direction, &direction).sqrt() } else { 0.0 };
        direction.push(poison);
        let norm = dot(&direction, &direction).sqrt();
        let counted =
            influence.weigh(PeerId([id; 32]), Contribution { norm, tokens: 1.0, direction: &direction });
        honest += if id == 0 { counted.weight * norm } else { 0.0 };
        backdoor += counted.weight * poison;
    }
    assert!(honest > 0.0);
    assert!(backdoor < honest, "the backdoor counts for {} honest members", backdoor / honest);
}
