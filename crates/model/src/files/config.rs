//! The small files of an export, which say what its weights mean and where they came from.

use std::collections::BTreeMap;
use std::path::Path;

use hivemesh_ids::Version;
use serde_json::{Map, Value, json};

use super::{FileError, Versions, read};
use crate::{FORMAT, ModelSpec};

pub const CONFIG: &str = "config.json";
pub const VERSIONS: &str = "versions.json";

type NamedVersions = BTreeMap<String, (u32, u32, u64)>;

/// What `config.json` holds beside the spec.
fn extras() -> Map<String, Value> {
    Map::from_iter([("format".into(), json!(FORMAT))])
}

pub fn config_json(spec: &ModelSpec) -> Value {
    let mut config = json!(spec);
    extras().into_iter().for_each(|(key, value)| config[key] = value);
    config
}

pub fn read_spec(dir: &Path) -> Result<ModelSpec, FileError> {
    read(dir, CONFIG, |bytes| {
        let mut config: Map<_, _> = serde_json::from_slice(bytes)?;
        if config.get("format") != Some(&FORMAT.into()) {
            return Err(format!("its format is not {FORMAT}, so another version of hivemesh wrote it").into());
        }
        extras().keys().for_each(|key| _ = config.remove(key));
        let spec: ModelSpec = serde_json::from_value(config.into())?;
        spec.validate()?;
        match spec.dense_params {
            Some(_) => Err("its trainers brought a model of their own".into()),
            None => Ok(spec),
        }
    })
}

pub fn versions_json(spec: &ModelSpec, versions: &Versions) -> Value {
    let named = |(&part, version): (_, &Version)| {
        (spec.part_name(part), (version.generation, version.epoch, version.step))
    };
    json!(versions.iter().map(named).collect::<NamedVersions>())
}

pub fn read_versions(dir: &Path, spec: &ModelSpec) -> Result<Versions, FileError> {
    read(dir, VERSIONS, |bytes| {
        let entry = |(name, (generation, epoch, step)): (String, _)| {
            let part = spec.parse_part(&name).ok_or(format!("there is no part {name}"))?;
            Ok((part, Version { generation, epoch, step }))
        };
        serde_json::from_slice::<NamedVersions>(bytes)?.into_iter().map(entry).collect()
    })
}

/// Other tools' models have a `config.json` and safetensors too, but not this.
pub fn has_versions(dir: &Path) -> bool {
    read(dir, VERSIONS, |bytes| Ok(serde_json::from_slice::<NamedVersions>(bytes)?)).is_ok()
}
