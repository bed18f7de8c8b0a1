//! Reading an export, one part at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use hivemesh_ids::{Fingerprint, PartId};
use rand::Rng;
use safetensors::tensor::Metadata;
use serde::Deserialize;

use super::tensors::{self, BIAS, FloatType, INDEX, Location, ONLY_FILE, Tensor};
use super::{FileError, PartVersions, config, damaged, locate, read, unreadable};
use crate::architecture::balance::BIAS_MAX;
use crate::codecs::checkpoint::Checkpoint;
use crate::codecs::quantized::{MAGNITUDE_MAX, max_abs};
use crate::inference::Inference;
use crate::{Bits, ModelSpec, Quantized};

/// The limit that the safetensors format itself sets.
const HEADER_BYTES_MAX: u64 = 100_000_000;
const OPENINGS_MAX: usize = 8;

/// A model on disk. Only its trunk is ever in memory whole, and only while it is scored or sampled.
pub struct Export {
    dir: PathBuf,
    spec: ModelSpec,
    versions: PartVersions,
    end_of_text: Option<u32>,
    /// Kept open, so that a new export into the same folder can't change the model halfway through.
    files: Vec<(PathBuf, Mutex<File>)>,
    locations: BTreeMap<String, Location>,
    biases: Vec<f32>,
}

impl Export {
    /// Checks that every tensor is there in its shape. The numbers are checked as they are read.
    pub fn open(dir: &Path) -> Result<Self, FileError> {
        let described = || {
            [config::CONFIG, config::VERSIONS, INDEX]
                .map(|name| locate(dir, name))
                .map(|path| (fs::read(&path).ok(), path))
        };
        // A new export may take this one's place between two of its files.
        for _ in 0..OPENINGS_MAX {
            let (before, opened) = (described(), Self::open_files(dir));
            if described() == before {
                return opened;
            }
        }
        Err(FileError::InUse { path: dir.into() })
    }

    fn open_files(dir: &Path) -> Result<Self, FileError> {
        let spec = config::read_spec(dir)?;
        let versions = config::read_versions(dir, &spec)?;
        let (mut files, mut found) = (Vec::new(), BTreeMap::new());
        for path in file_names(dir)?.into_iter().map(|name| locate(dir, &name)) {
            let mut file = File::open(&path).map_err(unreadable(&path))?;
            let (header, start) = read_header(&mut file).map_err(|why| damaged(&path, why))?;
            for (name, info) in header.tensors() {
                let offset = start + info.data_offsets.0 as u64;
                let place =
                    |float_type| (Location { file: files.len(), offset, float_type }, info.shape.clone());
                found.extend(FloatType::of(info.dtype).map(|float_type| (name, place(float_type))));
            }
            files.push((path, Mutex::new(file)));
        }
        let place = |Tensor { name, shape }| match found.get(&name) {
            Some((place, found)) if *found == shape => Ok((name, *place)),
            _ => Err(damaged(dir, format!("it has no {name} of {shape:?} floats"))),
        };
        let locations = tensors::tensors(&spec).map(place).collect::<Result<_, _>>()?;
        let end_of_text = config::read_end_of_text(dir)?;
        let mut export =
            Self { dir: dir.into(), spec, versions, end_of_text, files, locations, biases: Vec::new() };
        export.biases = export.numbers(&[(export.locations[BIAS], export.spec.experts() as usize)])?;
        Ok(export)
    }

    pub fn spec(&self) -> &ModelSpec {
        &self.spec
    }

    /// The token that ended each document in training, if the export says.
    pub fn end_of_text(&self) -> Option<u32> {
        self.end_of_text
    }

    pub fn versions(&self) -> &PartVersions {
        &self.versions
    }

    /// The part as a new run's first save: these weights and this bias, with no training behind them.
    pub fn checkpoint(&self, part: PartId) -> Result<(Fingerprint, Vec<u8>), FileError> {
        let checkpoint = Checkpoint::of(part, &self.weights(part)?, self.bias(part));
        Ok((checkpoint.weights.fingerprint(), checkpoint.encode()))
    }

    /// As [`crate::Model::bits_per_token_on`].
    pub fn bits_per_token_on(&self, tokens: &[u32], threads: usize) -> Result<f64, FileError> {
        self.inference()?.bits_per_token(&[tokens], threads, |expert| self.weights(expert))
    }

    /// As [`crate::Model::generate`].
    pub fn generate_on(
        &self,
        prompt: &[u32],
        count: usize,
        temperature: f32,
        rng: &mut impl Rng,
        threads: usize,
    ) -> Result<Vec<u32>, FileError> {
        self.inference()?.generate(prompt, count, temperature, rng, threads, |expert| self.weights(expert))
    }

    /// The logits of the token after `text`, of which the last `context` tokens are seen.
    pub fn next_logits(&self, text: &[u32], threads: usize) -> Result<Vec<f32>, FileError> {
        self.inference()?.next_logits(text, threads, |expert| self.weights(expert))
    }

    fn inference(&self) -> Result<Inference, FileError> {
        let mut inference = Inference::initial(&self.spec);
        for shard in self.spec.shard_parts() {
            let weights = self.weights(shard)?;
            let quantized = Quantized::new(&weights, weights.len(), Bits::Full);
            inference.trunk.load_shard(shard, quantized.into()).map_err(|why| damaged(&self.dir, why))?;
        }
        for expert in (0..self.spec.experts()).map(PartId) {
            inference.routes.set(expert, Some(self.bias(expert)));
        }
        Ok(inference)
    }

    pub(super) fn weights(&self, part: PartId) -> Result<Vec<f32>, FileError> {
        self.numbers(&tensors::spans(&self.spec, &self.locations, part))
    }

    pub(super) fn bias(&self, part: PartId) -> f32 {
        self.biases.get(part.0 as usize).map_or(0.0, |bias| bias.clamp(-BIAS_MAX, BIAS_MAX))
    }

    fn numbers(&self, spans: &[(Location, usize)]) -> Result<Vec<f32>, FileError> {
        let mut values = Vec::with_capacity(spans.iter().map(|&(_, numbers)| numbers).sum());
        for &(Location { file, offset, float_type }, numbers) in spans {
            let ((path, file), mut bytes) = (&self.files[file], vec![0; float_type.bytes(numbers)]);
            {
                let mut file = file.lock().unwrap_or_else(PoisonError::into_inner);
                let read = file.seek(SeekFrom::Start(offset)).and_then(|_| file.read_exact(&mut bytes));
                read.map_err(unreadable(path))?;
            }
            float_type.decode_into(&bytes, &mut values);
            if !(0.0..=MAGNITUDE_MAX).contains(&max_abs(&values[values.len() - numbers..])) {
                return Err(damaged(path, "a weight is enormous or not a number"));
            }
        }
        Ok(values)
    }
}

/// The first exports had one file and no index.
fn file_names(dir: &Path) -> Result<BTreeSet<String>, FileError> {
    #[derive(Deserialize)]
    struct Index {
        weight_map: BTreeMap<String, String>,
    }
    if !locate(dir, INDEX).exists() {
        return Ok([ONLY_FILE.into()].into());
    }
    read(dir, INDEX, |bytes| {
        let names: BTreeSet<_> = serde_json::from_slice::<Index>(bytes)?.weight_map.into_values().collect();
        match names.iter().find(|name| !tensors::is_weights_file(name)) {
            Some(name) => Err(format!("{name:?} is not the name of a file of weights").into()),
            None => Ok(names),
        }
    })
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
