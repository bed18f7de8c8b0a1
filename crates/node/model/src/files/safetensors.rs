//! Laying tensors out in safetensors files, and finding them there.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use memmap2::Mmap;
use safetensors::tensor::{Metadata, TensorInfo};
use serde::Deserialize;
use serde_json::{Value, json};

use super::hashes::{DIGITS_IN_NAME, HASHES, Hashes};
use super::tensors::{FileLayout, Location, Locations, Span, Tensor};
use super::{FileError, FloatType, damaged, locate, read, unreadable, unsupported};
use crate::codecs::quantized::{MAGNITUDE_MAX, max_abs};

/// The names that Hugging Face's tools look for.
pub const INDEX: &str = "model.safetensors.index.json";
pub const ONLY_FILE: &str = "model.safetensors";
/// The weights that a `nemotron_h` has only in sums, for `init --from`. Other programs would load it by its usual ending.
pub const FACTORS: &str = "hivemesh.factors";

/// The limit that the format itself sets.
const HEADER_BYTES_MAX: u64 = 100_000_000;

/// How an export stores its weights.
#[derive(Clone, Copy, Debug)]
pub struct Storage {
    pub float_type: FloatType,
    /// A tensor that is larger than this gets a file to itself.
    pub file_bytes_max: u64,
}

impl Storage {
    pub const EXACT: Self = Self { float_type: FloatType::F32, ..Self::COMPACT };
    /// Files of 2 GB fit every file system and upload limit that we know of.
    pub const COMPACT: Self = Self { float_type: FloatType::Bf16, file_bytes_max: 2_000_000_000 };
}

impl FileLayout {
    pub fn add_safetensors(&mut self, tensors: Vec<Tensor>, storage: Storage) {
        let (mut files, mut end) = (vec![Vec::new()], 0);
        for tensor in tensors {
            let float_type = if tensor.is_exact { FloatType::F32 } else { storage.float_type };
            let bytes = float_type.bytes(tensor.len()) as u64;
            if end > 0 && end + bytes > storage.file_bytes_max {
                files.push(Vec::new());
                end = 0;
            }
            end += bytes;
            files.last_mut().expect("it began with one").push((tensor, float_type));
        }
        let count = files.len();
        for (tensors, number) in files.into_iter().zip(1..) {
            let name = match count {
                1 => ONLY_FILE.into(),
                _ => format!("model-{number:05}-of-{count:05}.safetensors"),
            };
            self.add_safetensors_file(name, tensors);
        }
    }

    pub fn add_safetensors_file(
        &mut self,
        name: String,
        tensors: impl IntoIterator<Item = (Tensor, FloatType)>,
    ) {
        let (mut header, mut placed, mut end) =
            (json!({ "__metadata__": { "format": "pt" } }), Vec::new(), 0);
        for (tensor, float_type) in tensors {
            let data_offsets = (end, end + float_type.bytes(tensor.len()));
            header[&tensor.name] =
                json!(TensorInfo { dtype: float_type.dtype(), shape: tensor.shape.clone(), data_offsets });
            placed.push((tensor, float_type, end as u64));
            end = data_offsets.1;
        }
        // The padding aligns the data.
        let mut json = header.to_string().into_bytes();
        json.resize(json.len().next_multiple_of(8), b' ');
        self.add_file(name, [&(json.len() as u64).to_le_bytes()[..], &json].concat(), &placed, end as u64);
    }

    pub fn index_json(&self, hashes: &Hashes) -> Value {
        let files = || self.files.iter().filter(|file| is_weights_file(&file.name));
        let weight_map: BTreeMap<_, _> =
            files().flat_map(|file| file.tensors.iter().map(|name| (name, &file.name))).collect();
        let total_size: u64 = files().map(|file| file.data_bytes).sum();
        json!({ "metadata": { "total_size": total_size, HASHES: hashes }, "weight_map": weight_map })
    }
}

/// Files that are kept open, so that a new export into the same folder can't change a model halfway through.
pub struct OpenFiles {
    files: Vec<(PathBuf, Mutex<File>)>,
    pub locations: Locations,
}

impl OpenFiles {
    /// Checks that the files have these tensors in their shapes, and no others. The numbers are checked as they are read.
    pub fn open(dir: &Path, names: BTreeSet<String>, tensors: &[Tensor]) -> Result<Self, FileError> {
        let (mut files, mut found, mut locations) = (Vec::new(), BTreeMap::new(), Locations::default());
        for path in names.into_iter().map(|name| locate(dir, &name)) {
            let mut file = File::open(&path).map_err(unreadable(&path))?;
            let (header, start) = read_header(&mut file).map_err(|why| damaged(&path, why))?;
            for (name, info) in header.tensors() {
                let offset = start + info.data_offsets.0 as u64;
                let location = FloatType::of(info.dtype).map(|float_type| Location {
                    file: files.len(),
                    offset,
                    float_type,
                });
                found.insert(stem(&name).to_string(), (location, info.shape.clone()));
            }
            files.push((path, Mutex::new(file)));
        }
        for whole in tensors {
            let pieces = whole.unstacked().filter(|_| !found.contains_key(stem(&whole.name)));
            for tensor @ Tensor { name, shape, .. } in
                pieces.as_deref().unwrap_or(std::slice::from_ref(whole))
            {
                match found.remove(stem(name)) {
                    Some((Some(location), found)) if found == *shape => locations.add(tensor, location),
                    _ => return Err(damaged(dir, format!("it has no {name} of {shape:?} floats"))),
                }
            }
        }
        match found.pop_first() {
            Some((name, _)) => Err(unsupported(dir, format!("it has a tensor {name}"))),
            None => Ok(Self { files, locations }),
        }
    }

    /// In the order that a [`Location`] counts them.
    #[expect(
        unsafe_code,
        reason = "a mapped file must not change, and exports replace files and never rewrite them"
    )]
    pub fn map(&self) -> Result<Vec<Mmap>, FileError> {
        let map = |(path, file): &(PathBuf, Mutex<File>)| {
            unsafe { Mmap::map(&*file.lock().unwrap_or_else(PoisonError::into_inner)) }
                .map_err(unreadable(path))
        };
        self.files.iter().map(map).collect()
    }

    pub fn numbers(&self, spans: &[Span]) -> Result<Vec<f32>, FileError> {
        let mut values = Vec::with_capacity(spans.iter().map(|&(_, numbers)| numbers).sum());
        for &span @ (location, numbers) in spans {
            let (path, file) = &self.files[location.file];
            let bytes = read_span(&file.lock().unwrap_or_else(PoisonError::into_inner), span);
            location.float_type.decode_into(&bytes.map_err(unreadable(path))?, &mut values);
            if !(0.0..=MAGNITUDE_MAX).contains(&max_abs(&values[values.len() - numbers..])) {
                return Err(damaged(path, "a weight is enormous or not a number"));
            }
        }
        Ok(values)
    }
}

pub fn read_span(mut file: &File, (location, numbers): Span) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; location.float_type.bytes(numbers)];
    file.seek(SeekFrom::Start(location.offset))?;
    file.read_exact(&mut bytes).map(|()| bytes)
}

/// A tensor's name without what `save_pretrained` may put around it.
fn stem(name: &str) -> &str {
    name.trim_start_matches("model.").trim_start_matches("backbone.").trim_end_matches(".weight")
}

/// The first exports had one file and no index. `save_pretrained` into an export's folder leaves its index if it
/// writes one file, and its only file if it writes several. `transformers` then takes the only file.
pub fn file_names(dir: &Path) -> Result<BTreeSet<String>, FileError> {
    #[derive(Deserialize)]
    struct Index {
        weight_map: BTreeMap<String, String>,
    }
    if !locate(dir, INDEX).exists() {
        return Ok([ONLY_FILE.into()].into());
    }
    let names = read(dir, INDEX, |bytes| {
        let names: BTreeSet<_> = serde_json::from_slice::<Index>(bytes)?.weight_map.into_values().collect();
        match names.iter().find(|name| !is_weights_file(name)) {
            Some(name) => Err(format!("{name:?} is not the name of a file of weights").into()),
            None => Ok(names),
        }
    })?;
    let exists = |name: &str| locate(dir, name).exists();
    match exists(ONLY_FILE) {
        true if names.iter().any(|name| name != ONLY_FILE && exists(name)) => {
            Err(FileError::TwoModels { path: dir.into() })
        }
        true => Ok([ONLY_FILE.into()].into()),
        false => Ok(names),
    }
}

/// An error is the disk's, and says nothing of the file.
pub fn can_be_loaded(path: &Path) -> io::Result<bool> {
    match read_header(&mut File::open(path)?) {
        Err(error) if error.raw_os_error().is_some() => Err(error),
        header => Ok(header.is_ok()),
    }
}

/// With the offset at which the data begins.
fn read_header(file: &mut File) -> io::Result<(Metadata, u64)> {
    let mut length = [0; 8];
    file.read_exact(&mut length)?;
    let mut json = Vec::new();
    file.take(u64::from_le_bytes(length).min(HEADER_BYTES_MAX)).read_to_end(&mut json)?;
    let (header, start): (Metadata, _) = (serde_json::from_slice(&json)?, (length.len() + json.len()) as u64);
    match file.metadata()?.len().checked_sub(start) == Some(header.data_len() as u64) {
        true => Ok((header, start)),
        false => Err(io::Error::other("it is not as long as its header says")),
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

/// Whether a [`FileLayout`] could have named a file so.
pub fn is_weights_file(name: &str) -> bool {
    let numbered = name.strip_prefix("model-").and_then(|rest| rest.strip_suffix(".safetensors"));
    let is_number =
        |digits: &&str| !digits.is_empty() && digits.bytes().all(|digit| digit.is_ascii_hexdigit());
    match Vec::from_iter(numbered.unwrap_or_default().split('-'))[..] {
        [number, "of", count] => [number, count].iter().all(is_number),
        [hash, number, "of", count] => {
            hash.len() == DIGITS_IN_NAME && [hash, number, count].iter().all(is_number)
        }
        _ => name == ONLY_FILE,
    }
}
