//! An exported model: a folder that other tools can read. `docs/model.md` lists its tensors.
//!
//! | file | holds |
//! | --- | --- |
//! | `config.json` | the [`ModelSpec`], and the [`FORMAT`] |
//! | `versions.json` | each saved part's name and `[generation, epoch, step]` |
//! | `model.safetensors` | every matrix, as 32-bit floats |

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use hivemesh_ids::{PartId, Version};
use safetensors::{Dtype, SafeTensors, View};

use crate::layout::Block;
use crate::limits::BIAS_MAX;
use crate::processor::download;
use crate::{Bits, FORMAT, Model, ModelSpec, Packed};

const CONFIG: &str = "config.json";
const VERSIONS: &str = "versions.json";
const WEIGHTS: &str = "model.safetensors";

/// The version at which each part was exported.
pub type Versions = BTreeMap<PartId, Version>;

type NamedVersions = BTreeMap<String, (u32, u32, u64)>;

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("can't write {}: {why}; choose a folder with room that you may write to", path.display())]
    Write { path: PathBuf, why: String },
    #[error("can't read {}: {source}; give a folder that `hivemesh export` wrote", path.display())]
    Read { path: PathBuf, source: io::Error },
    #[error("{} can't be used ({why}); export the model again", path.display())]
    Damaged { path: PathBuf, why: String },
}

/// Writes the folder, creating it if need be. Each file is replaced whole or not at all.
pub fn save(dir: &Path, model: &Model, versions: &Versions) -> Result<(), FileError> {
    let spec = model.spec();
    let versions: BTreeMap<String, [u64; 3]> = versions
        .iter()
        .map(|(&part, version)| {
            (spec.part_name(part), [version.generation.into(), version.epoch.into(), version.step])
        })
        .collect();
    write(dir, WEIGHTS, |path| Ok(safetensors::serialize_to_file(tensors(model), None, path)?))?;
    write(dir, VERSIONS, |path| Ok(fs::write(path, serde_json::to_vec(&versions)?)?))?;
    write(dir, CONFIG, |path| {
        let mut config = serde_json::to_value(spec)?;
        config["format"] = FORMAT.into();
        Ok(fs::write(path, serde_json::to_vec_pretty(&config)?)?)
    })
}

/// Whether [`save`] would replace nothing but its own work: the folder is new or empty, or holds an
/// earlier export. Other tools' models have files of the same names.
pub fn is_free_for_export(dir: &Path) -> bool {
    let is_draft = |entry: fs::DirEntry| entry.file_name() == *format!("{WEIGHTS}.part");
    read(dir, VERSIONS, |bytes| Ok(serde_json::from_slice::<NamedVersions>(bytes)?)).is_ok()
        || fs::read_dir(dir).into_iter().flatten().flatten().all(is_draft)
}

pub fn load(dir: &Path) -> Result<(Model, Versions), FileError> {
    let spec = read(dir, CONFIG, |bytes| {
        let mut config: serde_json::Map<_, _> = serde_json::from_slice(bytes)?;
        if config.remove("format") != Some(FORMAT.into()) {
            return Err(format!("its format is not {FORMAT}, so another version of hivemesh wrote it").into());
        }
        let spec: ModelSpec = serde_json::from_value(config.into())?;
        spec.validate()?;
        Ok(spec)
    })?;
    let versions = read(dir, VERSIONS, |bytes| {
        let named: NamedVersions = serde_json::from_slice(bytes)?;
        let entry = |(name, (generation, epoch, step)): (String, _)| {
            Ok((
                spec.parse_part(&name).ok_or(format!("there is no part {name}"))?,
                Version { generation, epoch, step },
            ))
        };
        named.into_iter().map(entry).collect()
    })?;
    Ok((read(dir, WEIGHTS, |bytes| assemble(&spec, bytes))?, versions))
}

/// A failure whose only use is to be shown, inside a [`FileError`].
type Why = Box<dyn std::error::Error>;

fn write(dir: &Path, name: &str, fill: impl FnOnce(&Path) -> Result<(), Why>) -> Result<(), FileError> {
    let (path, draft) = (dir.join(name), dir.join(format!("{name}.part")));
    let replace = || -> Result<(), Why> {
        fs::create_dir_all(dir)?;
        fill(&draft)?;
        Ok(fs::rename(&draft, &path)?)
    };
    replace().map_err(|why| {
        let _ = fs::remove_file(&draft);
        FileError::Write { path, why: why.to_string() }
    })
}

fn read<T>(dir: &Path, name: &str, parse: impl FnOnce(&[u8]) -> Result<T, Why>) -> Result<T, FileError> {
    let path = dir.join(name);
    match fs::read(&path) {
        Ok(bytes) => parse(&bytes).map_err(|why| FileError::Damaged { path, why: why.to_string() }),
        Err(source) => Err(FileError::Read { path, source }),
    }
}

fn tensor_name(spec: &ModelSpec, part: PartId, block: &Block) -> String {
    match spec.is_expert(part) {
        true => format!("experts.{}.{}", spec.part_name(part), block.weight.name()),
        false => block.weight.name(),
    }
}

/// A tensor that is unpacked only while it is written, since a large model's would not fit in memory together.
struct Lazy<'a> {
    shape: [usize; 2],
    values: Box<dyn Fn() -> Vec<f32> + 'a>,
}

impl View for Lazy<'_> {
    fn dtype(&self) -> Dtype {
        Dtype::F32
    }

    fn shape(&self) -> &[usize] {
        &self.shape
    }

    fn data(&self) -> Cow<'_, [u8]> {
        (self.values)().into_iter().flat_map(f32::to_le_bytes).collect()
    }

    fn data_len(&self) -> usize {
        4 * self.shape[0] * self.shape[1]
    }
}

fn tensors(model: &Model) -> Vec<(String, Lazy<'_>)> {
    let spec = model.spec();
    let for_each_expert = [model.experts.len(), 1];
    let mut tensors = vec![
        ("routing.bias".into(), Lazy { shape: for_each_expert, values: Box::new(|| model.biases.clone()) }),
        ("routing.skew".into(), Lazy { shape: for_each_expert, values: Box::new(|| spec.skew_biases()) }),
    ];
    for (weight, matrix) in &model.trunk.matrices {
        tensors.push((
            weight.name(),
            Lazy { shape: matrix.dims(), values: Box::new(|| download(matrix.clone())) },
        ));
    }
    for (part, weights) in (0..).map(PartId).zip(&model.experts) {
        for (index, block) in spec.blocks(part).iter().enumerate() {
            let len = block.len();
            let values = Box::new(move || weights.values()[index * len..][..len].to_vec());
            tensors.push((tensor_name(spec, part, block), Lazy { shape: block.weight.shape(spec), values }));
        }
    }
    tensors
}

fn assemble(spec: &ModelSpec, bytes: &[u8]) -> Result<Model, Why> {
    // Checked first, so that a damaged config can't make us build a model larger than the file.
    if bytes.len() / 4 < spec.trunk_params() + spec.experts() as usize * spec.expert_params() {
        return Err(format!("it is too short for the model in {CONFIG}").into());
    }
    let file = SafeTensors::deserialize(bytes)?;
    let numbers = |name: &str, shape: [usize; 2]| -> Result<&[[u8; 4]], Why> {
        let tensor = file.tensor(name)?;
        match tensor.dtype() == Dtype::F32 && tensor.shape() == shape {
            true => Ok(tensor.data().as_chunks().0),
            false => Err(format!("{name} is not {shape:?} 32-bit floats").into()),
        }
    };
    let biases = numbers("routing.bias", [spec.experts() as usize, 1])?;
    let mut model = Model::initial(spec);
    for part in (0..spec.parts()).map(PartId) {
        let mut values = Vec::new();
        for block in spec.blocks(part) {
            let matrix = numbers(&tensor_name(spec, part, &block), block.weight.shape(spec))?;
            values.extend(
                matrix[block.rows.start * block.columns..][..block.len()]
                    .iter()
                    .copied()
                    .map(f32::from_le_bytes),
            );
        }
        let weights = Packed::pack(&values, values.len(), Bits::Full);
        weights.unpack_row(values.len())?;
        let bias = biases.get(part.0 as usize).map_or(0.0, |&bytes| f32::from_le_bytes(bytes));
        model.set(part, weights, bias.clamp(-BIAS_MAX, BIAS_MAX))?;
    }
    Ok(model)
}
