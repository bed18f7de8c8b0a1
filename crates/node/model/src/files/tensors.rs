//! A model's tensors, and where in which safetensors file each lies.
//!
//! Every size follows from the spec. So all headers can be written first, and then each part in its place,
//! in whatever order the parts arrive.

use std::collections::BTreeMap;

use half::bf16;
use hivemesh_ids::PartId;
use safetensors::Dtype;
use safetensors::tensor::TensorInfo;
use serde_json::{Value, json};

use crate::ModelSpec;
use crate::architecture::layout::Block;

pub const BIAS: &str = "routing.bias";
pub const SKEW: &str = "routing.skew";

/// The names that Hugging Face's tools look for.
pub const INDEX: &str = "model.safetensors.index.json";
pub const ONLY_FILE: &str = "model.safetensors";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FloatType {
    /// Within a quarter of a quantization step of the 8-bit weights that a swarm saves.
    Bf16,
    /// Exactly those weights.
    F32,
}

/// How an export stores its weights.
#[derive(Clone, Copy, Debug)]
pub struct Storage {
    pub float_type: FloatType,
    /// A tensor that is larger than this gets a file to itself.
    pub file_bytes_max: u64,
}

pub struct Tensor {
    pub name: String,
    pub shape: [usize; 2],
}

/// Where a span of numbers begins.
#[derive(Clone, Copy)]
pub struct Location {
    pub file: usize,
    pub offset: u64,
    pub float_type: FloatType,
}

/// The files of an export that is to be written.
pub struct FileLayout {
    pub files: Vec<FileEntry>,
    pub locations: BTreeMap<String, Location>,
}

pub struct FileEntry {
    pub name: String,
    pub header: Vec<u8>,
    pub data_bytes: u64,
}

impl Storage {
    pub const EXACT: Self = Self { float_type: FloatType::F32, ..Self::COMPACT };
    /// Files of 2 GB fit every file system and upload limit that we know of.
    pub const COMPACT: Self = Self { float_type: FloatType::Bf16, file_bytes_max: 2_000_000_000 };
}

impl FloatType {
    pub(super) fn of(dtype: Dtype) -> Option<Self> {
        [Self::Bf16, Self::F32].into_iter().find(|float_type| float_type.dtype() == dtype)
    }

    fn dtype(self) -> Dtype {
        match self {
            Self::Bf16 => Dtype::BF16,
            Self::F32 => Dtype::F32,
        }
    }

    pub(super) fn bytes(self, numbers: usize) -> usize {
        numbers * self.dtype().bitsize() / 8
    }

    pub(super) fn encode(self, values: &[f32]) -> Vec<u8> {
        match self {
            Self::Bf16 => values.iter().flat_map(|&value| bf16::from_f32(value).to_le_bytes()).collect(),
            Self::F32 => values.iter().flat_map(|value| value.to_le_bytes()).collect(),
        }
    }

    pub(super) fn decode_into(self, bytes: &[u8], values: &mut Vec<f32>) {
        match self {
            Self::Bf16 => {
                let widen = |&[low, high]: &[u8; 2]| f32::from_le_bytes([0, 0, low, high]);
                values.extend(bytes.as_chunks().0.iter().map(widen));
            }
            Self::F32 => values.extend(bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes)),
        }
    }
}

impl Location {
    pub fn after(self, numbers: usize) -> Self {
        Self { offset: self.offset + self.float_type.bytes(numbers) as u64, ..self }
    }
}

fn name(spec: &ModelSpec, part: PartId, block: &Block) -> String {
    match spec.is_expert(part) {
        true => format!("experts.{}.{}", spec.part_name(part), block.weight.name()),
        false => block.weight.name(),
    }
}

/// The routing's, the trunk's, and then each expert's.
pub fn tensors(spec: &ModelSpec) -> impl Iterator<Item = Tensor> + '_ {
    let routing = [BIAS, SKEW].map(|name| Tensor { name: name.into(), shape: [spec.experts() as usize, 1] });
    let trunk = spec.trunk_weights().into_iter();
    let experts = (0..spec.experts()).map(PartId).flat_map(move |part| {
        let tensor = move |block| Tensor { name: name(spec, part, &block), shape: block.weight.shape(spec) };
        spec.blocks(part).into_iter().map(tensor)
    });
    (routing.into_iter())
        .chain(trunk.map(|weight| Tensor { name: weight.name(), shape: weight.shape(spec) }))
        .chain(experts)
}

/// Where each span of a part's weights lies, and how many numbers it has. `locations` has all of the spec's tensors.
pub fn spans(
    spec: &ModelSpec,
    locations: &BTreeMap<String, Location>,
    part: PartId,
) -> Vec<(Location, usize)> {
    let run =
        |block| (locations[&name(spec, part, &block)].after(block.rows.start * block.columns), block.len());
    spec.blocks(part).into_iter().map(run).collect()
}

impl FileLayout {
    pub fn new(spec: &ModelSpec, storage: Storage) -> Self {
        let mut files: Vec<Vec<(String, FloatType, TensorInfo)>> = vec![Vec::new()];
        let mut end = 0;
        for Tensor { name, shape } in tensors(spec) {
            // The routing's are small, and rounding them would change which experts are chosen.
            let float_type = if [BIAS, SKEW].contains(&&*name) { FloatType::F32 } else { storage.float_type };
            let bytes = float_type.bytes(shape[0] * shape[1]);
            if end > 0 && (end + bytes) as u64 > storage.file_bytes_max {
                files.push(Vec::new());
                end = 0;
            }
            let info = TensorInfo {
                dtype: float_type.dtype(),
                shape: shape.into(),
                data_offsets: (end, end + bytes),
            };
            end += bytes;
            files.last_mut().expect("it began with one").push((name, float_type, info));
        }

        let (mut layout, count) = (Self { files: Vec::new(), locations: BTreeMap::new() }, files.len());
        for (file, tensors) in files.into_iter().enumerate() {
            let header = header(tensors.iter().map(|(name, _, info)| (name.clone(), json!(info))).collect());
            let mut data_bytes = 0;
            for (name, float_type, TensorInfo { data_offsets: (start, end), .. }) in tensors {
                layout
                    .locations
                    .insert(name, Location { file, offset: (header.len() + start) as u64, float_type });
                data_bytes = end as u64;
            }
            let name = match count {
                1 => ONLY_FILE.into(),
                _ => format!("model-{:05}-of-{count:05}.safetensors", file + 1),
            };
            layout.files.push(FileEntry { name, header, data_bytes });
        }
        layout
    }

    pub fn index_json(&self) -> Value {
        let weight_map: BTreeMap<_, _> =
            self.locations.iter().map(|(name, place)| (name, &self.files[place.file].name)).collect();
        let total_size: u64 = self.files.iter().map(|file| file.data_bytes).sum();
        json!({ "metadata": { "total_size": total_size }, "weight_map": weight_map })
    }
}

/// The same index, for files that are in this `folder` below it.
pub fn index_within(index: &[u8], folder: &str) -> serde_json::Result<Vec<u8>> {
    let mut index: Value = serde_json::from_slice(index)?;
    for file in index
        .get_mut("weight_map")
        .and_then(Value::as_object_mut)
        .into_iter()
        .flat_map(|map| map.values_mut())
    {
        *file = format!("{folder}/{}", file.as_str().unwrap_or_default()).into();
    }
    serde_json::to_vec(&index)
}

/// The length of the JSON, and then the JSON, padded so that the data after it is aligned.
fn header(mut tensors: Value) -> Vec<u8> {
    tensors["__metadata__"] = json!({ "format": "pt" });
    let mut json = tensors.to_string().into_bytes();
    json.resize(json.len().next_multiple_of(8), b' ');
    [&(json.len() as u64).to_le_bytes()[..], &json].concat()
}

/// Whether a [`FileLayout`] could have named a file so.
pub fn is_weights_file(name: &str) -> bool {
    let numbered = name.strip_prefix("model-").and_then(|rest| rest.strip_suffix(".safetensors"));
    let is_number = |digits: &str| digits.bytes().all(|digit| digit.is_ascii_digit());
    name == ONLY_FILE || numbered.is_some_and(|numbers| numbers.split("-of-").all(is_number))
}
