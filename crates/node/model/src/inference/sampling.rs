//! Drawing a token from a model's logits.

use rand::Rng;
use rand::distr::weighted::WeightedIndex;

#[derive(Clone, Copy, Debug)]
pub struct Sampling {
    /// 0 always takes the likeliest token.
    pub temperature: f32,
    /// Only the likeliest tokens are drawn from: as few as have this much probability together (Holtzman et al., 2020).
    pub top_p: f32,
}

impl Sampling {
    pub fn draw(self, logits: &[f32], rng: &mut impl Rng) -> u32 {
        let top = logits.iter().copied().fold(f32::MIN, f32::max);
        let mut weights =
            Vec::from_iter(logits.iter().map(|logit| ((logit - top) / self.temperature.max(1e-6)).exp()));
        if self.top_p < 1.0 {
            let (wanted, mut so_far) = (self.top_p * weights.iter().sum::<f32>(), 0.0);
            let mut ranked = Vec::from_iter(&mut weights);
            ranked.sort_by(|one, other| other.total_cmp(one));
            for weight in ranked {
                if so_far >= wanted { *weight = 0.0 } else { so_far += *weight }
            }
        }
        WeightedIndex::new(weights).map_or(0, |weights| rng.sample(weights) as u32)
    }
}

#[test]
fn top_p_draws_from_the_fewest_tokens_that_reach_it_in_their_proportions() {
    let logits = [0.1, 0.45, 0.15, 0.3].map(f32::ln);
    let mut rng = <rand_chacha::ChaCha8Rng as rand::SeedableRng>::seed_from_u64(0);
    for (top_p, expected) in [(0.01, [0, 100, 0, 0]), (0.7, [0, 60, 0, 40]), (1.0, [10, 45, 15, 30])] {
        let mut counts = [0_u32; 4];
        (0..100_000)
            .for_each(|_| counts[Sampling { temperature: 1.0, top_p }.draw(&logits, &mut rng) as usize] += 1);
        assert_eq!(counts.map(|count| (count + 500) / 1000), expected);
    }
}
