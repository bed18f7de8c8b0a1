use std::collections::BTreeMap;

use hivemesh_ids::PartId;
use hivemesh_model::{Architecture, Groups, ModelSpec, Routes, Skew, SkewLayout, SpecError};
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
    if let Some(Groups { size, per_token }) = spec.groups() {
        let group_of = |expert: PartId| expert.0 as usize / size;
        let mut groups = BTreeMap::<usize, Vec<f32>>::new();
        ranked.iter().for_each(|&(score, expert)| groups.entry(group_of(expert)).or_default().push(score));
        let mut sums = Vec::from_iter(
            groups.iter().map(|(&group, scores)| (scores[0] + scores.get(1).unwrap_or(&-1.0), group)),
        );
        sums.sort_by(|a, b| b.0.total_cmp(&a.0));
        ranked
            .retain(|&(_, expert)| sums.iter().take(per_token).any(|&(_, group)| group == group_of(expert)));
    }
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
        chooses_as_an_exhaustive_search(ModelSpec { grid, ..ModelSpec::loom_nemotron_h() }, seed);
    }
}

fn with_groups(grid: &[u16], size: usize, per_token: usize) -> ModelSpec {
    let mut spec = ModelSpec { grid: grid.into(), ..ModelSpec::loom_nemotron_h() };
    let Architecture::NemotronH(description) = &mut spec.architecture else { unreachable!() };
    description.groups = Some(Groups { size, per_token });
    spec
}

#[test]
fn with_groups_it_chooses_exactly_the_best_experts_of_the_best_groups() {
    let on_loom =
        [(16, 2), (8, 2), (4, 2), (2, 4), (16, 1)].map(|(size, count)| with_groups(&[16; 3], size, count));
    let others = [with_groups(&[4, 5, 6], 3, 3), with_groups(&[96], 6, 2), with_groups(&[8, 1, 2, 10], 5, 7)];
    for (seed, spec) in (0..).zip(on_loom.into_iter().chain(others)) {
        spec.validate().unwrap();
        chooses_as_an_exhaustive_search(spec, seed);
    }
}

#[test]
fn groups_that_stock_programs_cannot_route_are_refused() {
    for size in [0, 1, 3, 32] {
        assert_eq!(with_groups(&[16; 3], size, 8).validate(), Err(SpecError::GroupSize { side: 16 }));
    }
    assert_eq!(with_groups(&[96], 16, 1).validate(), Err(SpecError::GroupSize { side: 24 }));
    for per_token in [0, 1, 256, usize::MAX] {
        let refusal = SpecError::GroupsPerToken { least: 2, count: 256 };
        assert_eq!(with_groups(&[16; 3], 4, per_token).validate(), Err(refusal));
    }
}

#[test]
fn a_spec_without_groups_is_stored_as_it_was_before_there_were_any() {
    let stored = serde_json::to_value(ModelSpec::loom_nemotron_h()).unwrap();
    assert!(stored["architecture"].get("groups").is_none());
    assert_eq!(serde_json::from_value::<ModelSpec>(stored).unwrap().groups(), None);
}

fn chooses_as_an_exhaustive_search(spec: ModelSpec, seed: u64) {
    let mut rng = rng(seed);
    for (present_share, spread) in [(1.0, 1.0), (0.7, 0.1), (0.5, 3.0), (0.02, 1.0)] {
        let (routes, biases) = ragged(&spec, seed, present_share);
        for layer in (0..spec.expert_layers()).cycle().take(40) {
            let scores = Vec::from_iter(noise(&mut rng, spec.gate_width(layer)).iter().map(|x| spread * x));
            assert_eq!(routes.top_k(layer, &scores), exhaustive(&spec, &biases, layer, &scores, spec.top_k));
        }
        for wild in [f32::NAN, f32::INFINITY, f32::NEG_INFINITY] {
            let chosen = routes.top_k(0, &vec![wild; spec.gate_width(0)]);
            assert!(chosen.iter().all(|part| biases[part.0 as usize].is_some()));
        }
    }
}
