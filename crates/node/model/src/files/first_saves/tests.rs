use std::fs;
use std::path::Path;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use safetensors::SafeTensors;

use super::*;
use crate::files::{self, PartVersions, Storage};
use crate::kernels::matrix::add_scaled;
use crate::solo::Solo;
use crate::{Batch, Model};

fn text() -> Vec<u32> {
    include_str!("../../../../../../LICENSE").bytes().map(u32::from).collect()
}

fn train(solo: &mut Solo, steps: usize) {
    let (text, mut rng) = (text(), rand_chacha::ChaCha8Rng::seed_from_u64(1));
    for _ in 0..steps {
        let starts = (0..8).map(|_| rng.random_range(0..text.len() - 33));
        solo.learn(Batch::new(starts.flat_map(|start| &text[start..start + 33]).copied().collect(), 32));
        solo.step(Duration::from_secs(3), None);
    }
}

fn trained_export(preset: ModelSpec) -> tempfile::TempDir {
    let mut solo = Solo::new(&ModelSpec { grid: vec![4, 2, 2], context: 32, ..preset }.pinned());
    train(&mut solo, 60);
    exported(&solo.model())
}

fn exported(model: &Model) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    files::save(folder.path(), model, &PartVersions::new(), Storage::EXACT).unwrap();
    folder
}

fn first_saves(folder: &Path) -> FirstSaves {
    FirstSaves::of(Export::open(folder).unwrap()).unwrap()
}

fn begun(mut saves: FirstSaves) -> Solo {
    let spec = saves.spec().clone();
    spec.validate().unwrap();
    let checkpoints = Vec::from_iter((0..spec.parts()).map(|part| saves.checkpoint(PartId(part)).unwrap().1));
    Solo::restore(&spec, &checkpoints).unwrap()
}

fn grown(folder: &Path, grid: &[u16]) -> (ModelSpec, Solo) {
    let mut saves = first_saves(folder);
    saves.grow(grid.into()).unwrap();
    assert_eq!(saves.spec().grid, grid);
    (saves.spec().clone(), begun(saves))
}

fn loss(folder: &Path) -> f64 {
    Export::open(folder).unwrap().bits_per_token_on(&text(), 1).unwrap()
}

#[test]
fn a_model_begins_on_any_larger_grid_at_its_own_loss() {
    for preset in [ModelSpec::tiny(), ModelSpec::tiny_nemotron_h()] {
        let folder = trained_export(preset);
        let before = loss(folder.path());
        for grid in [&[8, 2, 2][..], &[4, 2, 3], &[7, 5, 2], &[16, 8, 8], &[4, 2, 2, 4]] {
            let after = grown(folder.path(), grid).1.model().bits_per_token(&text());
            assert!((after - before).abs() < 0.02, "{after} on {grid:?}, against {before}");
        }
    }
}

#[test]
fn copies_come_to_be_used_and_to_differ_from_their_originals() {
    for preset in [ModelSpec::tiny(), ModelSpec::tiny_nemotron_h()] {
        let folder = trained_export(preset);
        let (spec, mut solo) = grown(folder.path(), &[4, 2, 4]);
        train(&mut solo, 100);
        let rows = |expert| solo.rows_learned(PartId(expert));
        let mean = (0..spec.experts()).map(rows).sum::<f64>() / f64::from(spec.experts());
        for copy in (0..spec.experts()).filter(|expert| expert % 4 >= 2) {
            assert!(rows(copy) > 0.3 * mean, "expert {copy} had {} rows, and the mean is {mean}", rows(copy));
            let [mut own, original] = [copy, copy - 2].map(|part| {
                spec.weights_in(PartId(part), Some(&solo.checkpoint(PartId(part)))).unwrap().values()
            });
            add_scaled(&mut own, -1.0, &original);
            assert!(root_mean_square(&own) > 0.2 * root_mean_square(&original));
        }
        assert!(solo.model().bits_per_token(&text()) < loss(folder.path()));
    }
}

#[test]
fn a_grid_that_would_lose_experts_is_refused() {
    let folder =
        exported(&Model::initial(&ModelSpec { grid: vec![7, 2], ..ModelSpec::tiny().with_layers(5) }));
    let refusal = |grid: &[u16]| first_saves(folder.path()).grow(grid.into()).err();
    for grid in [&[6, 2][..], &[70, 1], &[14], &[]] {
        assert_eq!(refusal(grid), Some(GrowthError::Smaller(vec![7, 2])));
    }
    assert_eq!(refusal(&[8, 2]), Some(GrowthError::LayerShrinks(5)));
    for grid in [&[7, 2, 0][..], &[1000, 1000], &[7, 2, 1, 1, 2]] {
        assert!(matches!(refusal(grid), Some(GrowthError::Spec(_))));
    }
    assert_eq!([refusal(&[7, 2]), refusal(&[10, 2])], [None, None]);
}

/// Sets each head's `D` as fine-tuning might: `common` times 1 ± `by`.
fn move_skips(folder: &Path, common: f32, by: f32) {
    let path = folder.join("model.safetensors");
    let mut bytes = fs::read(&path).unwrap();
    let (header, metadata) = SafeTensors::read_metadata(&bytes).unwrap();
    for (_, tensor) in metadata.tensors().into_iter().filter(|(name, _)| name.ends_with("mixer.D")) {
        let (start, end) = tensor.data_offsets;
        for (value, sign) in bytes[8 + header..][start..end].chunks_mut(4).zip([1.0, -1.0].iter().cycle()) {
            value.copy_from_slice(&(common * (1.0 + sign * by)).to_le_bytes());
        }
    }
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_fine_tune_gives_a_model_no_state_unless_it_needs_one() {
    let folder = trained_export(ModelSpec::tiny_nemotron_h());
    for (common, by, state) in [(1.0, 0.001, 0), (1.3, 0.05, 0), (0.9, 0.19, 0), (1.0, 0.6, 16)] {
        move_skips(folder.path(), common, by);
        let saves = first_saves(folder.path());
        assert_eq!(saves.spec().mamba().state, state);
        let (before, after) = (loss(folder.path()), begun(saves).model().bits_per_token(&text()));
        assert!((after - before).abs() < 0.01, "{after} against {before}, for heads {by} apart");
    }
    let own_state = exported(&Model::initial(&with_state(&ModelSpec::tiny_nemotron_h(), 3)));
    assert_eq!(first_saves(own_state.path()).spec().mamba().state, 3);
}
