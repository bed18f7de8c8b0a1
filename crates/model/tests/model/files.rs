use std::fs;

use hivemesh_ids::{PartId, Version};
use hivemesh_model::files::{self, FileError, Versions};
use hivemesh_model::solo::Solo;
use hivemesh_model::{Batch, Model, ModelSpec, Skew, SkewLayout};
use proptest::prelude::*;
use proptest::sample::select;

use crate::decoders::Damage;
use crate::{PACE, rng, small, tokens};

#[test]
fn an_exported_model_comes_back_the_same() {
    let skew = Some(Skew { expert_share: 0.3, call_share: 0.6, layout: SkewLayout::Scattered });
    let (spec, mut rng) = (ModelSpec { skew, ..ModelSpec::clone(&small()) }, rng(1));
    let mut solo = Solo::new(&spec);
    for _ in 0..10 {
        solo.learn(Batch::new(tokens(&mut rng, &spec, 52), 12));
        solo.step(10 * PACE.elapsed, None);
    }
    let version = Version { generation: 1, epoch: 2, step: 3 };
    let (model, versions) =
        (solo.model(), Versions::from([(PartId(4), version), (PartId(spec.experts()), version.next())]));
    let folder = tempfile::tempdir().unwrap();
    files::save(&folder.path().join("new"), &model, &versions).unwrap();

    let (loaded, loaded_versions) = files::load(&folder.path().join("new")).unwrap();
    let text = tokens(&mut rng, &spec, 500);
    assert_eq!((loaded.spec(), loaded_versions), (&spec, versions));
    assert_eq!(loaded.bits_per_token(&text), model.bits_per_token(&text));
    assert_ne!(loaded.bits_per_token(&text), Model::initial(&spec).bits_per_token(&text));
}

#[test]
fn a_wrong_folder_says_so() {
    let folder = tempfile::tempdir().unwrap();
    assert!(matches!(files::load(folder.path()), Err(FileError::Read { .. })));
    fs::write(folder.path().join("file"), "").unwrap();
    let saved = files::save(&folder.path().join("file"), &Model::initial(&small()), &Versions::new());
    assert!(matches!(saved, Err(FileError::Write { .. })));
}

#[test]
fn a_folder_of_another_format_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    files::save(folder.path(), &Model::initial(&small()), &Versions::new()).unwrap();
    fs::write(folder.path().join("config.json"), serde_json::to_vec(&small()).unwrap()).unwrap();
    assert!(files::load(folder.path()).is_err_and(|error| error.to_string().contains("another version")));
}

proptest! {
    #[test]
    fn a_damaged_folder(name in select(&["config.json", "versions.json", "model.safetensors"]), damage in Damage::any()) {
        let folder = tempfile::tempdir()?;
        files::save(folder.path(), &Model::initial(&small()), &Versions::from([(PartId(0), Version::default())]))?;
        let path = folder.path().join(name);
        fs::write(&path, damage.done_to(fs::read(&path)?))?;
        match files::load(folder.path()) {
            Ok((model, _)) => prop_assert!(model.bits_per_token(&[1, 2, 3]) >= 0.0),
            Err(error) => prop_assert!(matches!(error, FileError::Damaged { .. }), "{error}"),
        }
    }
}
