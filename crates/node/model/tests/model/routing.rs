use hivemesh_ids::PartId;
use hivemesh_model::{ModelSpec, Routes, Skew, SkewLayout};
use rand::Rng;
use rand_distr::StandardNormal;

use crate::{noise, rng};

/// Each expert's bias, or `None` where it is absent.
fn ragged(spec: &ModelSpec, seed: u64, present_share: f64) -> (Routes, Vec<Option<f32>>) {
    let mut rng = rng(seed);
    let mut routes = Routes::full(spec);
    let biases: Vec<_> = (0..spec.experts())
        .map(|_| rng.random_bool(present_share).then(|| rng.random_range(-1.0..1.0)))
        .collect();
    (0..).zip(&biases).for_each(|(expert, &bias)| routes.set(PartId(expert), bias));
    (routes, biases)
}

/// Scores every expert from its coordinates.
fn exhaustive(
    spec: &ModelSpec,
    biases: &[Option<f32>],
    layer: usize,
    scores: &[f32],
    count: usize,
) -> Vec<PartId> {
    let first = spec.coordinates(PartId(spec.experts_in(layer).start))[0];
    let score = |expert: PartId| {
        let (mut end, mut sum) = (scores.len(), 0.0f32);
        let at = spec.coordinates(expert);
        for axis in (1..at.len()).rev() {
            end -= usize::from(spec.grid[axis]);
            sum += scores[end + usize::from(at[axis])];
        }
        let (score, bias) = (sum + scores[usize::from(at[0] - first)], biases[expert.0 as usize]?);
        Some((
            if spec.nemotron_h().is_some() {
                1.0 / (1.0 + (-score).exp()) + bias / 8.0
            } else {
                score + bias
            },
            expert,
        ))
    };
    let mut ranked: Vec<(f32, PartId)> = spec.experts_in(layer).map(PartId).filter_map(score).collect();
    ranked.sort_by(|a, b| b.0.total_cmp(&a.0));
    ranked.into_iter().take(count).map(|(_, expert)| expert).collect()
}

#[test]
fn a_wide_beam_finds_the_exhaustive_best_and_no_beam_finds_an_absent_expert() {
    for grid in [vec![4, 5, 6], vec![8, 8, 8], vec![7, 9], vec![30], vec![5, 2, 3, 4]] {
        let spec = ModelSpec { grid, ..ModelSpec::tiny() };
        for (seed, present_share) in (0..).zip([1.0, 0.9, 0.5, 0.1, 0.02, 0.0]) {
            let ((routes, biases), mut rng) = (ragged(&spec, seed, present_share), rng(seed));
            for layer in (0..spec.layers).cycle().take(80) {
                let scores = noise(&mut rng, spec.gate_width(layer));
                let best = exhaustive(&spec, &biases, layer, &scores, 3);
                assert_eq!(routes.beam_search(layer, &scores, 3, 1000), best);

                let narrow = routes.beam_search(layer, &scores, 3, 1);
                assert_eq!(narrow.len(), best.len(), "a narrow beam still fills its places");
                assert!(
                    narrow
                        .iter()
                        .all(|&part| biases[part.0 as usize].is_some() && spec.layer_of(part) == layer)
                );
            }
        }
    }
}

#[test]
fn the_usual_beam_nearly_always_finds_the_best_on_the_largest_grid() {
    let spec = ModelSpec { grid: vec![16, 16, 16], ..ModelSpec::tiny() };
    let ((routes, biases), mut rng) = (ragged(&spec, 1, 0.9), rng(2));
    let agrees = |_: &u32| {
        let scores = noise(&mut rng, spec.gate_width(1));
        routes.top_k(1, &scores)[0] == exhaustive(&spec, &biases, 1, &scores, 1)[0]
    };
    assert!((0..300).filter(agrees).count() > 270);
}

#[test]
fn non_finite_biases_and_scores_choose_nothing_absent() {
    let spec = ModelSpec::tiny();
    let mut routes = Routes::empty(&spec);
    for (expert, bias) in [(3, f32::NAN), (9, f32::NEG_INFINITY), (u32::MAX, 0.0)] {
        routes.set(PartId(expert), Some(bias));
    }
    assert_eq!(routes.top_k(0, &vec![0.0; spec.gate_width(0)]), [PartId(3), PartId(9)]);
    for wild in [f32::NAN, f32::INFINITY, f32::NEG_INFINITY] {
        assert!(routes.top_k(0, &vec![wild; spec.gate_width(0)]).iter().all(|part| [3, 9].contains(&part.0)));
    }
}

#[test]
fn favoured_experts_draw_the_share_that_the_skew_asks_for() {
    for grid in [vec![8, 8, 8], vec![4, 5, 6], vec![16, 16, 16]] {
        for layout in [SkewLayout::Scattered, SkewLayout::SamePrefix] {
            let skew = Some(Skew { expert_share: 0.05, call_share: 0.4, layout });
            let spec = ModelSpec { grid: grid.clone(), skew, seed: 7, ..ModelSpec::tiny() };
            let (routes, biases, mut rng) = (Routes::full(&spec), spec.skew_biases(), rng(3));
            let favoured = |part: &PartId| biases[part.0 as usize] > 0.0;
            let count = (0..spec.experts()).map(PartId).filter(favoured).count();
            assert_eq!(count, (f64::from(spec.experts()) * 0.05).round() as usize);

            let calls = (0..4000).flat_map(|token| {
                let mut score = |_| rng.sample::<f32, _>(StandardNormal) / 3f32.sqrt();
                routes.top_k(token % 4, &(0..spec.gate_width(token % 4)).map(&mut score).collect::<Vec<_>>())
            });
            let share = calls.filter(favoured).count() as f64 / 8000.0;
            assert!((share - 0.4).abs() < 0.04, "{grid:?} {layout:?}: {share}");
        }
    }
}

#[test]
fn nemotron_h_chooses_exactly_the_best_of_all_experts() {
    for (seed, grid) in (0..).zip([vec![16, 16, 16], vec![4, 5, 6], vec![12], vec![8, 1, 2, 3]]) {
        let (spec, mut rng) = (ModelSpec { grid, ..ModelSpec::loom_nemotron_h() }, rng(seed));
        for (present_share, spread) in [(1.0, 1.0), (0.7, 0.1), (0.5, 3.0), (0.02, 1.0)] {
            let (routes, biases) = ragged(&spec, seed, present_share);
            for layer in (0..spec.expert_layers()).cycle().take(40) {
                let scores =
                    Vec::from_iter(noise(&mut rng, spec.gate_width(layer)).iter().map(|x| spread * x));
                assert_eq!(
                    routes.top_k(layer, &scores),
                    exhaustive(&spec, &biases, layer, &scores, spec.top_k)
                );
            }
            for wild in [f32::NAN, f32::INFINITY, f32::NEG_INFINITY] {
                let chosen = routes.top_k(0, &vec![wild; spec.gate_width(0)]);
                assert!(chosen.iter().all(|part| biases[part.0 as usize].is_some()));
            }
        }
    }
}
