//! The small files of an export, which say what its weights mean and where they came from.

use std::collections::BTreeMap;
use std::path::Path;

use hivemesh_ids::Version;
use serde_json::{Map, Value, json};

use super::{FileError, FloatType, PartVersions, Why, damaged, locate, nemotron_h, read, unsupported};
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

/// What `config.json` says of the model's tokens.
#[derive(Clone, Copy, Default)]
pub struct Vocabulary {
    /// The token that ended each document in training, at which generating stops.
    pub end_of_text: Option<u32>,
    /// The one that ends an assistant's turn, at which it stops too.
    pub end_of_turn: Option<u32>,
    /// Its tokens are known not to be bytes, so it is of no use without its tokenizer.
    pub needs_tokenizer: bool,
}

pub fn config_json(spec: &ModelSpec, float_type: FloatType, vocabulary: Vocabulary) -> Value {
    let mut config =
        if spec.architecture.is_hivemesh() { own_json(spec) } else { nemotron_h::config::to_json(spec) };
    config["format"] = json!(FORMAT);
    config["dtype"] = json!(if float_type == FloatType::F32 { "float32" } else { "bfloat16" });
    config["eos_token_id"] = json!(vocabulary.end_of_text);
    if let Some(id) = vocabulary.end_of_turn {
        config["end_of_turn_id"] = json!(id);
    }
    if !has_cache(spec) {
        config["use_cache"] = json!(false);
    }
    if vocabulary.needs_tokenizer {
        config["needs_tokenizer"] = json!(true);
    }
    config
}

/// The stock class's cache needs an attention block.
fn has_cache(spec: &ModelSpec) -> bool {
    spec.architecture.is_hivemesh() || spec.pattern().contains('*')
}

fn own_json(spec: &ModelSpec) -> Value {
    let mut config = json!(spec);
    config["lagged_embedding"] = json!(spec.has_lagged_embedding());
    config["model_type"] = json!("hivemesh");
    config["architectures"] = json!(["HivemeshForCausalLM"]);
    config["auto_map"] = json!({
        "AutoConfig": "modeling_hivemesh.HivemeshConfig",
        "AutoModelForCausalLM": "modeling_hivemesh.HivemeshForCausalLM",
    });
    config
}

/// Without this file `transformers` would sample by the gate's `top_k`.
pub fn generation_config_json(
    spec: &ModelSpec,
    Vocabulary { end_of_text, end_of_turn, .. }: Vocabulary,
) -> Value {
    let ends = end_of_turn.map_or(json!(end_of_text), |turn| json!([end_of_text.unwrap_or(turn), turn]));
    json!({ "use_cache": has_cache(spec), "eos_token_id": ends, "pad_token_id": end_of_text })
}

/// Whether this is a file of settings for sampling or for the tokenizer, that someone has made their own.
pub fn has_users_settings(dir: &Path, name: &str, ours: &[u8]) -> bool {
    let settings = |bytes: &[u8]| serde_json::from_slice::<Map<_, _>>(bytes);
    let was_edited = |old: &Map<String, Value>| {
        name == GENERATION_CONFIG
            && read_config(dir).is_ok_and(|(spec, vocabulary)| {
                let exported = generation_config_json(&spec, vocabulary);
                // Disk format 3 asks every model for a cache.
                old.iter().any(|(key, value)| *value != exported[key] && *value != true)
                    || exported.as_object().is_some_and(|exported| exported.len() > old.len())
            })
    };
    name.ends_with("_config.json")
        && settings(ours).is_ok_and(|ours| {
            read(dir, name, |bytes| Ok(settings(bytes)?))
                .is_ok_and(|old| old.keys().any(|key| !ours.contains_key(key)) || was_edited(&old))
        })
}

pub fn read_config(dir: &Path) -> Result<(ModelSpec, Vocabulary), FileError> {
    let config = Value::Object(read(dir, CONFIG, |bytes| Ok(serde_json::from_slice(bytes)?))?);
    let spec = match (&config["format"], &config["model_type"]) {
        (Value::Null, Value::String(kind)) if !has_versions(dir) => {
            Err(unsupported(dir, format!("it is a {kind} that no run trained")))
        }
        (format, _) if *format != FORMAT => Err(damaged(
            &locate(dir, CONFIG),
            format!("its format is not {FORMAT}, so another version of hivemesh wrote it"),
        )),
        (_, kind) if kind == "nemotron_h" => {
            nemotron_h::config::to_spec(&config).map_err(|why| unsupported(dir, why))
        }
        _ => own_spec(&config).map_err(|why| damaged(&locate(dir, CONFIG), why)),
    }?;
    // Fine-tuning may make a list of it.
    let end = &config["eos_token_id"];
    let end_of_text = end.as_u64().or(end[0].as_u64()).and_then(|id| id.try_into().ok());
    let end_of_turn = config["end_of_turn_id"].as_u64().and_then(|id| id.try_into().ok());
    Ok((spec, Vocabulary { end_of_text, end_of_turn, needs_tokenizer: config["needs_tokenizer"] == true }))
}

/// `save_pretrained` adds settings of its own, and has another name for `top_k`.
fn own_spec(config: &Value) -> Result<ModelSpec, Why> {
    let known = json!(ModelSpec::tiny_nemotron_h());
    let mut settings: Map<_, _> = config.as_object().cloned().unwrap_or_default();
    settings.retain(|key, _| known.get(key).is_some());
    settings.extend(config.get("experts_per_token").map(|top_k| ("top_k".into(), top_k.clone())));
    // Every model had one before it was a setting.
    settings.entry("lagged_embedding").or_insert(true.into());
    let spec: ModelSpec = serde_json::from_value(settings.into())?;
    spec.validate()?;
    match spec.dense_params {
        Some(_) => Err("its trainers brought a model of their own".into()),
        None => Ok(spec),
    }
}

pub fn versions_json(spec: &ModelSpec, versions: &PartVersions) -> Value {
    let named = |(&part, version): (_, &Version)| {
        (spec.part_name(part), (version.generation, version.epoch, version.step))
    };
    json!(versions.iter().map(named).collect::<NamedVersions>())
}

/// A folder that `save_pretrained` wrote has none.
pub fn read_versions(dir: &Path, spec: &ModelSpec) -> Result<PartVersions, FileError> {
    if !locate(dir, VERSIONS).exists() {
        return Ok(PartVersions::new());
    }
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
