//! The small files of an export, which say what its weights mean and where they came from.

use std::collections::BTreeMap;
use std::path::Path;

use hivemesh_ids::Version;
use serde_json::{Map, Value, json};

use super::{FileError, FloatType, PartVersions, read};
use crate::{FORMAT, ModelSpec};

pub const CONFIG: &str = "config.json";
pub const VERSIONS: &str = "versions.json";
pub const GENERATION_CONFIG: &str = "generation_config.json";

/// The files with which `transformers` runs an export.
pub const TRANSFORMERS_FILES: [(&str, &str); 2] = [
    ("exported.py", include_str!("../../../../../python/hivemesh/torch/exported.py")),
    ("modeling_hivemesh.py", include_str!("../../../../../python/hivemesh/torch/modeling_hivemesh.py")),
];

type NamedVersions = BTreeMap<String, (u32, u32, u64)>;

/// What `config.json` holds beside the spec. All but the format are for `transformers`.
fn extras(float_type: FloatType, end_of_text: Option<u32>) -> [(&'static str, Value); 6] {
    let classes = json!({
        "AutoConfig": "modeling_hivemesh.HivemeshConfig",
        "AutoModelForCausalLM": "modeling_hivemesh.HivemeshForCausalLM",
    });
    [
        ("format", json!(FORMAT)),
        ("model_type", json!("hivemesh")),
        ("architectures", json!(["HivemeshForCausalLM"])),
        ("auto_map", classes),
        ("dtype", json!(if float_type == FloatType::F32 { "float32" } else { "bfloat16" })),
        ("eos_token_id", json!(end_of_text)),
    ]
}

pub fn config_json(spec: &ModelSpec, float_type: FloatType, end_of_text: Option<u32>) -> Value {
    let mut config = json!(spec);
    config["lagged_embedding"] = json!(spec.has_lagged_embedding());
    extras(float_type, end_of_text).into_iter().for_each(|(key, value)| config[key] = value);
    config
}

/// Without this file `transformers` would sample by the gate's `top_k`.
pub fn generation_config_json(end_of_text: Option<u32>) -> Value {
    json!({ "use_cache": true, "eos_token_id": end_of_text, "pad_token_id": end_of_text })
}

pub fn read_spec(dir: &Path) -> Result<ModelSpec, FileError> {
    read(dir, CONFIG, |bytes| {
        let mut config: Map<_, _> = serde_json::from_slice(bytes)?;
        if config.get("format") != Some(&FORMAT.into()) {
            return Err(format!("its format is not {FORMAT}, so another version of hivemesh wrote it").into());
        }
        extras(FloatType::F32, None).into_iter().for_each(|(key, _)| _ = config.remove(key));
        // Every model had one before it was a setting.
        config.entry("lagged_embedding").or_insert(true.into());
        let spec: ModelSpec = serde_json::from_value(config.into())?;
        spec.validate()?;
        match spec.dense_params {
            Some(_) => Err("its trainers brought a model of their own".into()),
            None => Ok(spec),
        }
    })
}

pub fn read_end_of_text(dir: &Path) -> Result<Option<u32>, FileError> {
    read(dir, CONFIG, |bytes| {
        Ok(serde_json::from_slice::<Value>(bytes)?["eos_token_id"].as_u64().and_then(|id| id.try_into().ok()))
    })
}

pub fn versions_json(spec: &ModelSpec, versions: &PartVersions) -> Value {
    let named = |(&part, version): (_, &Version)| {
        (spec.part_name(part), (version.generation, version.epoch, version.step))
    };
    json!(versions.iter().map(named).collect::<NamedVersions>())
}

pub fn read_versions(dir: &Path, spec: &ModelSpec) -> Result<PartVersions, FileError> {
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
