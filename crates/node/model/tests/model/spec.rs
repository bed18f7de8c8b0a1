use hivemesh_ids::PartId;
use hivemesh_model::SHARD_PARAMS_MAX;
use hivemesh_model::{Architecture, ModelSpec, SpecError};

#[test]
fn presets_have_their_fixed_sizes() {
    let (tiny, loom) = (ModelSpec::tiny(), ModelSpec::loom());
    assert_eq!(
        (tiny.width, tiny.layers, tiny.context, tiny.top_k, tiny.expert_params()),
        (64, 4, 64, 2, 8192)
    );
    assert_eq!(
        (loom.width, loom.layers, loom.context, loom.vocab, loom.experts()),
        (1024, 16, 1024, 32_768, 4096)
    );
    assert_eq!(loom.expert_params(), 2 * 512 * 2816);
    assert!(ModelSpec { grid: vec![16, 16, 16], ..tiny }.trunk_params() <= 130_000);
    assert!(loom.trunk_params() <= 150_000_000);
    assert!(loom.shard_parts().all(|shard| loom.shard_len(shard) <= SHARD_PARAMS_MAX));
}

#[test]
fn no_form_of_a_preset_is_a_thinner_model() {
    for loom in ModelSpec::forms_of_preset("loom").unwrap() {
        assert_eq!((loom.validate(), &loom.grid[..], loom.context), (Ok(()), &[16; 3][..], 1024));
        assert_eq!(loom.expert_params(), 2 * 512 * 2816);
        assert!(loom.params() > 11_900_000_000 && loom.active_params() >= 227_000_000);
        assert!(loom.trunk_params() <= 150_000_000);
    }
    for name in ["tiny", "loom"] {
        let [old, new] = ModelSpec::forms_of_preset(name).unwrap();
        for layers in [2, old.layers] {
            let [old, new] = [&old, &new].map(|form| form.clone().with_layers(layers));
            assert_eq!((new.experts(), new.expert_params()), (old.experts(), old.expert_params()));
            assert_eq!((new.visits_per_token(), new.context), (old.visits_per_token(), old.context));
            let ratio = new.trunk_params() as f64 / old.trunk_params() as f64;
            assert!((1.0..1.05).contains(&ratio), "{name} with {layers} layers: {ratio}");
        }
    }
}

#[test]
fn mixers_repeat_over_the_layers_and_experts_end_each_round() {
    let mut spec = ModelSpec { layers: 5, rounds: 2, ..ModelSpec::tiny_nemotron_h() };
    let Architecture::NemotronH(description) = &mut spec.architecture else { unreachable!() };
    description.mixers = vec!["M".into(), "M*".into(), "*".into()];
    assert_eq!((spec.validate(), spec.pattern().as_str()), (Ok(()), "MM*E*MM*E"));
    assert_eq!((spec.expert_layers(), spec.visits_per_token(), spec.experts_in(1)), (2, 16, 256..512));
    assert_eq!(spec.stages().concat().len(), spec.shards() as usize);
    assert_eq!(ModelSpec::tiny().pattern(), "*E*E*E*E");
}

#[test]
fn every_grid_names_its_parts_and_divides_them_among_the_layers() {
    for grid in [vec![4, 5, 6], vec![7, 3], vec![9], vec![5, 1, 2, 3]] {
        let spec = ModelSpec { grid, ..ModelSpec::tiny() };
        spec.validate().unwrap();
        for part in (0..spec.parts()).map(PartId) {
            assert_eq!(spec.parse_part(&spec.part_name(part)), Some(part));
        }
        let by_layer =
            (0..spec.layers).flat_map(|layer| spec.experts_in(layer).map(move |expert| (expert, layer)));
        assert!(by_layer.eq((0..spec.experts()).map(|expert| (expert, spec.layer_of(PartId(expert))))));
        assert!((0..spec.layers).all(|layer| !spec.experts_in(layer).is_empty()));
        assert_eq!(spec.shard_parts().map(|shard| spec.shard_len(shard)).sum::<usize>(), spec.trunk_params());
    }
}

#[test]
fn names_outside_the_model_are_no_parts() {
    let spec = ModelSpec::tiny();
    for name in ["", "8.0.0", "0.0", "0.0.0.0", "-1.0.0", "trunk.", "trunk.9999"] {
        assert_eq!(spec.parse_part(name), None, "{name}");
    }
}

#[test]
fn a_grid_too_short_for_the_layers_is_refused() {
    let spec = ModelSpec { grid: vec![2, 2, 4], ..ModelSpec::loom() };
    assert_eq!(spec.validate(), Err(SpecError::FirstAxisTooShort { axis: 2, layers: 16 }));
    assert_eq!(spec.with_layers(2).validate(), Ok(()));
}

#[test]
fn dense_parameters_replace_the_trunk() {
    let spec = ModelSpec { dense_params: Some(100_001), ..ModelSpec::tiny() };
    assert_eq!(spec.shard_parts().map(|shard| spec.shard_len(shard)).sum::<usize>(), 100_001);
    assert_eq!(ModelSpec { dense_params: Some(0), ..spec }.shards(), 0);
}

#[test]
fn a_small_vocabulary_in_a_wide_model_is_cut_finer_than_the_rest() {
    let ends = |spec: ModelSpec| {
        let lens: Vec<usize> = spec.shard_parts().map(|shard| spec.shard_len(shard)).collect();
        // The head's bias comes last, and may take several shards.
        let bias = lens[lens.len() - 1];
        (lens[0], lens[lens.len() - 1 - spec.vocab / bias], bias)
    };
    assert_eq!(ends(ModelSpec { vocab: 256, ..ModelSpec::loom() }), (32 * 1024, 32 * 1024, 256));
    assert_eq!(ends(ModelSpec::loom()), (SHARD_PARAMS_MAX, SHARD_PARAMS_MAX, 2048));
    assert_eq!(ends(ModelSpec::tiny()), (4096, 4096, 256));
}
