//! Reading an export, or what `save_pretrained` made of one, a part at a time.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use hivemesh_ids::PartId;
use memmap2::Mmap;

use super::nemotron_h::unfold::{Unfolder, scale_columns};
use super::nemotron_h::{self, Dialect};
use super::safetensors::{FACTORS, INDEX, OpenFiles, file_names};
use super::tensors::{Location, Saved, own_tensors};
use super::{FileError, PartVersions, Vocabulary, config, damaged, derived, exact, locate, unsupported};
use crate::architecture::balance::BIAS_MAX;
use crate::architecture::expert::Expert;
use crate::architecture::layout::{Block, Weight};
use crate::codecs::quantized::max_abs;
use crate::inference::all_cores::product;
use crate::inference::{CachedText, Inference};
use crate::{ModelSpec, Routes, Trunk, bounded_bias};

const OPENINGS_MAX: usize = 8;
/// The share by which saving in bf16 may change a number.
const ROUNDING_MAX: f32 = 1.0 / 256.0;

/// A model on disk. Only its trunk is ever in memory whole, and only while it is scored or sampled.
pub struct Export {
    dir: PathBuf,
    spec: ModelSpec,
    versions: PartVersions,
    vocabulary: Vocabulary,
    files: OpenFiles,
    factors: Option<OpenFiles>,
    biases: Vec<f32>,
    last_matrix: Mutex<LastMatrix>,
}

/// A matrix's shards are read one after another, so it is kept until the next one's are.
#[derive(Default)]
pub(super) struct LastMatrix(Option<Weight>, Vec<f32>);

impl LastMatrix {
    pub fn rows(
        &mut self,
        block: &Block,
        read: impl FnOnce(Weight) -> Result<Vec<f32>, FileError>,
    ) -> Result<&[f32], FileError> {
        if self.0 != Some(block.weight) {
            *self = Self(Some(block.weight), read(block.weight)?);
        }
        Ok(&self.1[block.rows.start * block.columns..][..block.len()])
    }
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
        super::check_has_no_adapter(dir)?;
        let (mut spec, vocabulary) = config::read_config(dir)?;
        let (versions, is_own) = (config::read_versions(dir, &spec)?, spec.architecture.is_hivemesh());
        let tensors =
            if is_own { own_tensors(&spec) } else { nemotron_h::tensors(&spec, Dialect::Transformers) };
        let (files, mut factors) = (OpenFiles::open(dir, file_names(dir)?, &tensors)?, None);
        let biases = if is_own {
            files.numbers(&[files.locations.saved[&Saved::Biases]])?
        } else {
            spec = Unfolder { spec: &spec, files: &files, factors: None }.checked_spec(dir)?;
            // The model is whole without them.
            factors = OpenFiles::open(dir, [FACTORS.into()].into(), &derived::factors(&spec)).ok();
            Unfolder { spec: &spec, files: &files, factors: factors.as_ref() }.biases()?
        };
        Ok(Self {
            dir: dir.into(),
            spec,
            versions,
            vocabulary,
            files,
            factors,
            biases,
            last_matrix: Mutex::default(),
        })
    }

    /// How far a gate in its checkpoints is from the folder's, at worst, as a share of its size. Fine-tuning gives each
    /// expert of a `nemotron_h` a row of its own, while a run has only sums of its coordinates' rows.
    pub fn gate_error(&self) -> Result<f32, FileError> {
        self.unfolder().map_or(Ok(0.0), |unfolder| unfolder.gate_error())
    }

    pub fn spec(&self) -> &ModelSpec {
        &self.spec
    }

    /// The token that ended each document in training, if the export says.
    pub fn end_of_text(&self) -> Option<u32> {
        self.vocabulary.end_of_text
    }

    pub fn needs_tokenizer(&self) -> bool {
        self.vocabulary.needs_tokenizer
    }

    pub fn versions(&self) -> &PartVersions {
        &self.versions
    }

    /// As [`crate::Model::bits_per_token_on`].
    pub fn bits_per_token_on(&self, tokens: &[u32], threads: usize) -> Result<f64, FileError> {
        let answer = |expert, rows: &[f32]| Ok(Expert::new(&self.spec, &self.weights(expert)?).forward(rows));
        self.inference()?.bits_per_token(&[tokens], threads, answer)
    }

    /// A function that is given a text piece by piece, and returns the logits of the token after each piece. It keeps
    /// the trunk in memory, and maps the experts, so that the system keeps as many of them as it has room for.
    pub fn predictor(
        &self,
        threads: usize,
    ) -> Result<impl FnMut(&[u32]) -> Result<Vec<f32>, FileError>, FileError> {
        let (inference, maps, mut text) = (self.inference()?, self.files.map()?, CachedText::default());
        Ok(move |tokens: &[u32]| {
            inference.next_logits(&mut text, tokens, threads, |expert, rows| {
                self.mapped_answer(&maps, expert, rows)
            })
        })
    }

    /// What [`Expert::forward`] gives, with no copy of the weights.
    fn mapped_answer(&self, maps: &[Mmap], expert: PartId, rows: &[f32]) -> Result<Vec<f32>, FileError> {
        let times = |x: &[f32], weight: Weight| {
            let (Location { file, offset, float_type }, len) =
                self.files.locations.saved[&Saved::Expert(expert, weight)];
            product(
                x,
                weight.shape(&self.spec)[1],
                &maps[file][offset as usize..][..float_type.bytes(len)],
                float_type,
            )
        };
        let mut rows = rows.to_vec();
        if let Some(unfolder) = self.unfolder() {
            unfolder.gains_before_expert(expert)?.inspect(|gains| scale_columns(&mut rows, gains));
        }
        let hidden = times(&rows, Weight::ExpertInput);
        let output =
            times(&Vec::from_iter(hidden.iter().map(|value| value.max(0.0).powi(2))), Weight::ExpertOutput);
        match max_abs(&hidden).is_finite() && max_abs(&output).is_finite() {
            true => Ok(output),
            false => Err(damaged(&self.dir, "a weight is enormous or not a number")),
        }
    }

    fn inference(&self) -> Result<Inference, FileError> {
        let unfolder = self.unfolder();
        let (spec, biases) = match &unfolder {
            Some(unfolder) => unfolder.dense_model(&self.dir)?,
            None => (
                self.spec.clone(),
                (0..self.spec.experts()).map(|expert| self.bias(PartId(expert))).collect::<Result<_, _>>()?,
            ),
        };
        let read = |weight| {
            unfolder.as_ref().map_or_else(|| self.matrix(weight), |stock| stock.dense_matrix(weight))
        };
        let mut last = LastMatrix::default();
        let shards = spec.shard_blocks().map(|block| Ok(exact(last.rows(&block, read)?).into()));
        let trunk = Trunk::of_shards(&spec, shards.collect::<Result<_, FileError>>()?);
        let mut inference = Inference { trunk, routes: Routes::empty(&spec) };
        (0..).zip(biases).for_each(|(expert, bias)| inference.routes.set(PartId(expert), Some(bias)));
        Ok(inference)
    }

    pub(super) fn weights(&self, part: PartId) -> Result<Vec<f32>, FileError> {
        if self.spec.is_expert(part) {
            return match self.unfolder() {
                Some(unfolder) => unfolder.expert(part),
                None => self.files.numbers(&self.files.locations.spans(&self.spec, part)),
            };
        }
        let mut last = self.last_matrix.lock().unwrap_or_else(PoisonError::into_inner);
        Ok(last.rows(&self.spec.blocks(part)[0], |weight| self.matrix(weight))?.to_vec())
    }

    pub(super) fn bias(&self, part: PartId) -> Result<f32, FileError> {
        let bias = self.biases.get(part.0 as usize).copied().unwrap_or_default();
        match bias.abs() > BIAS_MAX * (1.0 + ROUNDING_MAX) {
            true => Err(unsupported(
                &self.dir,
                format!("the routing bias of expert {} is beyond its bound", self.spec.part_name(part)),
            )),
            false => Ok(bounded_bias(bias)),
        }
    }

    pub(super) fn matrix(&self, weight: Weight) -> Result<Vec<f32>, FileError> {
        match self.unfolder() {
            Some(unfolder) => unfolder.matrix(weight),
            None => self.files.numbers(&[self.files.locations.saved[&Saved::Trunk(weight)]]),
        }
    }

    pub(super) fn unfolder(&self) -> Option<Unfolder<'_>> {
        let Self { spec, files, factors, .. } = self;
        spec.nemotron_h().map(|_| Unfolder { spec, files, factors: factors.as_ref() })
    }
}
