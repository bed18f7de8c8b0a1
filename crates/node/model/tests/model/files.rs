use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use hivemesh_ids::{PartId, Version};
use hivemesh_model::files::{self, Export, ExportWriter, FileError, PartVersions, Storage};
use hivemesh_model::solo::Solo;
use hivemesh_model::{
    Architecture, Batch, Mamba, Model, ModelSpec, NemotronH, Skew, SkewLayout, TrainablePart,
};
use proptest::prelude::*;
use proptest::sample::select;

use crate::decoders::Damage;
use crate::{TIMING, rng, small, tokens};

#[test]
fn an_exported_model_comes_back_the_same() {
    comes_back_the_same(ModelSpec::clone(&small()));
}

#[test]
fn a_nemotron_h_comes_back_the_same_from_the_tensors_of_transformers() {
    for (state, expert_width) in [(0, 16), (3, 6)] {
        let mamba = Mamba { heads: 2, head_width: 3, state };
        let architecture = Architecture::NemotronH(NemotronH {
            mixers: vec!["M*".into()],
            mamba,
            routed_scale: 2.3,
            groups: None,
        });
        comes_back_the_same(ModelSpec {
            architecture,
            expert_width,
            lagged_embedding: None,
            ..ModelSpec::clone(&small())
        });
    }
}

fn comes_back_the_same(spec: ModelSpec) {
    let skew = Some(Skew { expert_share: 0.3, call_share: 0.6, layout: SkewLayout::Scattered });
    let (spec, mut rng) = (ModelSpec { skew, ..spec }, rng(1));
    let mut solo = Solo::new(&spec);
    for _ in 0..10 {
        solo.learn(Batch::new(tokens(&mut rng, &spec, 52), 12));
        solo.step(10 * TIMING.elapsed, None);
    }
    let version = Version { generation: 1, epoch: 2, step: 3 };
    let (model, versions) =
        (solo.model(), PartVersions::from([(PartId(4), version), (PartId(spec.experts()), version.next())]));
    let folder = tempfile::tempdir().unwrap();
    files::save(&folder.path().join("new"), &model, &versions, Storage::EXACT).unwrap();

    let (loaded, loaded_versions) = files::load(&folder.path().join("new")).unwrap();
    let text = tokens(&mut rng, &spec, 500);
    assert_eq!((loaded.spec(), loaded_versions), (&spec, versions));
    assert_eq!(loaded.bits_per_token(&text), model.bits_per_token(&text));
    assert_ne!(loaded.bits_per_token(&text), Model::initial(&spec).bits_per_token(&text));
    let from_disk = Export::open(&folder.path().join("new")).unwrap().bits_per_token_on(&text, 2).unwrap();
    assert!((from_disk - model.bits_per_token(&text)).abs() < 1e-5);
    the_cache_changes_no_logit(&Export::open(&folder.path().join("new")).unwrap(), &text);
}

/// The context is 12 tokens, of which 6 are kept when it is full.
fn the_cache_changes_no_logit(export: &Export, text: &[u32]) {
    let (mut cached, mut bits) = (export.predictor(2).unwrap(), 0.0);
    for end in 1..=24_usize {
        let logits = cached(&text[end - 1..end]).unwrap();
        let afresh = export.predictor(1).unwrap()(&text[end.saturating_sub(7) / 6 * 6..end]).unwrap();
        assert!(
            logits.iter().zip(afresh).all(|(one, other)| (one - other).abs() < 1e-4),
            "after {end} tokens"
        );
        bits += logits
            .iter()
            .map(|logit| f64::from(logit - logits[text[end] as usize]).exp())
            .sum::<f64>()
            .log2();
        if end == 12 {
            assert!((bits / 12.0 - export.bits_per_token_on(&text[..13], 1).unwrap()).abs() < 1e-5);
        }
    }
}

/// Files of a few experts each.
const IN_PIECES: Storage = Storage { file_bytes_max: 1000, ..Storage::COMPACT };

#[test]
fn a_model_in_many_files_of_bf16_scores_from_disk_as_it_did_in_memory() {
    let (model, folder) = (Model::initial(&small()), tempfile::tempdir().unwrap());
    files::save(folder.path(), &model, &PartVersions::new(), Storage::EXACT).unwrap();
    let text = tokens(&mut rng(1), &small(), 40_000);
    let exact = Export::open(folder.path()).unwrap().bits_per_token_on(&text, 3).unwrap();
    assert_eq!(exact, model.bits_per_token(&text));

    files::save(folder.path(), &model, &PartVersions::new(), IN_PIECES).unwrap();
    assert!(!folder.path().join("model.safetensors").exists() && contents(folder.path()).len() > 9);
    let rounded = Export::open(folder.path()).unwrap().bits_per_token_on(&text, 2).unwrap();
    assert!(rounded != exact && (rounded - exact).abs() < 1e-3, "{rounded} against {exact}");
}

fn contents(dir: &Path) -> BTreeMap<OsString, Vec<u8>> {
    let file = |entry: fs::DirEntry| Some((entry.file_name(), fs::read(entry.path()).ok()?));
    fs::read_dir(dir).unwrap().flatten().filter_map(file).collect()
}

#[test]
fn an_export_that_was_cut_off_goes_on_from_what_it_had_synced() {
    let (spec, folder) = (small(), tempfile::tempdir().unwrap());
    let other = Arc::new(ModelSpec { seed: 9, ..ModelSpec::clone(&spec) });
    let put = |writer: &mut ExportWriter, parts: Range<u32>| {
        for part in parts.rev().map(PartId) {
            writer.put(part, Version::default(), &TrainablePart::initial(&other, part).checkpoint()).unwrap();
        }
    };
    let open =
        |name, source| ExportWriter::open(&folder.path().join(name), &spec, IN_PIECES, Some(source)).unwrap();
    let mut whole = open("whole", "a");
    put(&mut whole, 0..spec.parts());
    whole.finish(&[]).unwrap();

    files::save(&folder.path().join("cut"), &Model::initial(&spec), &PartVersions::new(), IN_PIECES).unwrap();
    let earlier = contents(&folder.path().join("cut"));
    let cut_off = |source| {
        let mut writer = open("cut", source);
        assert!(writer.versions().is_empty(), "it took the parts of another source");
        put(&mut writer, 0..3);
        writer.sync().unwrap();
        put(&mut writer, 3..5);
    };
    cut_off("b");
    cut_off("a");
    assert_eq!(contents(&folder.path().join("cut")), earlier);

    let mut resumed = open("cut", "a");
    assert_eq!(resumed.versions().len(), 3);
    put(&mut resumed, 3..spec.parts());
    resumed.finish(&[]).unwrap();
    assert!(contents(&folder.path().join("cut")) == contents(&folder.path().join("whole")));
}

/// A power cut can keep a file's length, and the journal, and lose all that was not synced.
#[test]
fn an_export_is_whole_after_a_power_cut_before_its_first_sync() {
    let (spec, folder) = (small(), tempfile::tempdir().unwrap());
    let open = |name| ExportWriter::open(&folder.path().join(name), &spec, IN_PIECES, Some("a")).unwrap();
    open("whole").finish(&[]).unwrap();

    drop(open("cut"));
    let drafts = folder.path().join("cut/unfinished-export");
    let mut lost = contents(&drafts);
    assert!(lost.remove(&OsString::from("journal")).is_some() && !lost.is_empty());
    lost.iter().for_each(|(name, bytes)| fs::write(drafts.join(name), vec![0; bytes.len()]).unwrap());

    open("cut").finish(&[]).unwrap();
    assert!(contents(&folder.path().join("cut")) == contents(&folder.path().join("whole")), "it is damaged");
}

#[test]
fn an_export_does_not_go_on_from_a_save_that_it_gave_up_before_syncing_it() {
    let (spec, folder, part) = (small(), tempfile::tempdir().unwrap(), PartId(0));
    let open = || ExportWriter::open(folder.path(), &spec, IN_PIECES, Some("a")).unwrap();
    let mut writer = open();
    writer.put(part, Version::default(), &TrainablePart::initial(&spec, part).checkpoint()).unwrap();
    writer.forget(part).unwrap();
    writer.sync().unwrap();
    drop(writer);
    assert_eq!(open().versions(), &PartVersions::new());
}

#[test]
fn an_export_publishes_no_drafts_but_its_own() {
    let (spec, folder) = (small(), tempfile::tempdir().unwrap());
    let dir = folder.path().join("model");
    let open = |source| ExportWriter::open(&dir, &spec, IN_PIECES, Some(source));
    let first = open("a").unwrap();
    assert!(
        matches!(open("a"), Err(FileError::InUse { .. }))
            && matches!(open("b"), Err(FileError::InUse { .. }))
    );
    first.finish(&[]).unwrap();
    let text = tokens(&mut rng(1), &spec, 100);
    let loss = Export::open(&dir).unwrap().bits_per_token_on(&text, 1).unwrap();
    assert!((loss - Model::initial(&spec).bits_per_token(&text)).abs() < 1e-3);

    let first = open("a").unwrap();
    fs::remove_dir_all(&dir).unwrap();
    let second = open("b").unwrap();
    assert!(first.finish(&[]).is_err() && !dir.join("config.json").exists());
    second.finish(&[]).unwrap();
}

#[test]
fn a_wrong_folder_says_so() {
    let folder = tempfile::tempdir().unwrap();
    assert!(matches!(files::load(folder.path()), Err(FileError::Read { .. })));
    fs::write(folder.path().join("file"), "").unwrap();
    let saved = files::save(
        &folder.path().join("file"),
        &Model::initial(&small()),
        &PartVersions::new(),
        Storage::EXACT,
    );
    assert!(matches!(saved, Err(FileError::Write { .. })));
}

#[test]
fn a_folder_of_another_format_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    files::save(folder.path(), &Model::initial(&small()), &PartVersions::new(), Storage::EXACT).unwrap();
    fs::write(folder.path().join("config.json"), serde_json::to_vec(&small()).unwrap()).unwrap();
    assert!(files::load(folder.path()).is_err_and(|error| error.to_string().contains("another version")));
}

#[test]
fn an_export_whose_config_has_lost_its_format_is_damaged_and_not_another_tools() {
    let (folder, versions) =
        (tempfile::tempdir().unwrap(), PartVersions::from([(PartId(0), Version::default())]));
    files::save(folder.path(), &Model::initial(&small()), &versions, Storage::EXACT).unwrap();
    let path = folder.path().join("config.json");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("format", "f rmat")).unwrap();
    assert!(matches!(files::load(folder.path()), Err(FileError::Damaged { .. })));
    fs::remove_file(folder.path().join("versions.json")).unwrap();
    assert!(matches!(files::load(folder.path()), Err(FileError::Unsupported { .. })));
}

proptest! {
    #[test]
    fn a_damaged_folder(name in select(&["config.json", "versions.json", "model.safetensors", "model.safetensors.index.json"]), damage in Damage::any()) {
        let folder = tempfile::tempdir()?;
        files::save(folder.path(), &Model::initial(&small()), &PartVersions::from([(PartId(0), Version::default())]), Storage::EXACT)?;
        let path = folder.path().join(name);
        fs::write(&path, damage.done_to(fs::read(&path)?))?;
        match files::load(folder.path()) {
            Ok((model, _)) => prop_assert!(model.bits_per_token(&[1, 2, 3]) >= 0.0),
            Err(error) => prop_assert!(matches!(error, FileError::Damaged { .. }), "{error}"),
        }
    }
}

#[test]
fn an_exports_index_leads_to_no_other_weights_once_it_is_replaced() {
    let folder = tempfile::tempdir().unwrap();
    let [old, new] = [1, 2].map(|seed| {
        let model = Model::initial(&ModelSpec { seed, ..ModelSpec::clone(&small()) });
        files::save(folder.path(), &model, &PartVersions::new(), IN_PIECES).unwrap();
        let mut files = contents(folder.path());
        files.retain(|name, _| name.to_string_lossy().ends_with(".safetensors"));
        files
    });
    assert!(old.len() > 3 && old != new);
    assert!(old.iter().all(|(name, bytes)| new.get(name).is_none_or(|now| now == bytes)));
}
