//! From `transformers`' tensors back to Hivemesh's weights, also after fine-tuning.
//!
//! Fine-tuning moves weights that a run doesn't have, and each is expressed exactly in those that it does. A norm's gains
//! go into the matrices that follow it. A gate with a free row for each expert is that of a grid with one axis. A Mamba
//! block whose `D` has moved keeps the state with which it was padded.

use std::path::Path;

use hivemesh_ids::PartId;

use super::Dialect;
use crate::architecture::balance::BIAS_MAX;
use crate::architecture::layout::Weight;
use crate::files::derived::{Derived, dense_gate};
use crate::files::safetensors::OpenFiles;
use crate::files::tensors::{EXPERT_WEIGHTS, Saved};
use crate::files::{FileError, unsupported};
use crate::kernels::matrix::{add_scaled, root_mean_square};
use crate::{FOLDED_BIAS_GAIN, ModelSpec, SIGMOID_BIAS_SCALE, Sublayer};

type Numbers = Result<Vec<f32>, FileError>;

pub struct Unfolder<'a> {
    pub spec: &'a ModelSpec,
    pub files: &'a OpenFiles,
    /// What the derived tensors were made of, if the folder has that.
    pub factors: Option<&'a OpenFiles>,
}

impl Unfolder<'_> {
    /// The spec that can hold what the files compute.
    pub fn checked_spec(&self, dir: &Path) -> Result<ModelSpec, FileError> {
        let all_are = |values: &[f32], expected| values.iter().all(|&value| value == expected);
        let mut needs_state = false;
        for sublayer in self.spec.sublayers() {
            match sublayer {
                Sublayer::Attention(_) => {}
                Sublayer::Mamba(block) => {
                    needs_state |= self.skips(block)?.is_none_or(|skips| !all_are(&skips, 1.0));
                }
                Sublayer::Experts(layer) => {
                    let [input, output] =
                        EXPERT_WEIGHTS.map(|weight| self.stored(Derived::SharedExpert(layer, weight)));
                    if !all_are(&input?, 0.0) && !all_are(&output?, 0.0) {
                        return Err(unsupported(dir, "its shared experts are not zero"));
                    }
                }
            }
        }
        Ok(if needs_state { Dialect::Transformers.padded(self.spec) } else { self.spec.clone() })
    }

    /// Each head's `D`, if that is all that the block has of a state. Training can't wake a state that was padded with
    /// zeros, since the gradients of `B` and `C` are each a multiple of the other.
    pub fn skips(&self, block: usize) -> Result<Option<Vec<f32>>, FileError> {
        let of_x = crate::CONVOLUTION_TAPS * self.spec.mamba().inner_width();
        let is_unused = self.stored(Derived::Taps(block))?[of_x..].iter().all(|&tap| tap == 0.0);
        is_unused.then(|| self.stored(Derived::D(block))).transpose()
    }

    /// The spec of [`Self::dense_matrix`], and its experts' biases.
    pub fn dense_model(&self, dir: &Path) -> Result<(ModelSpec, Vec<f32>), FileError> {
        let experts =
            self.spec.experts().try_into().map_err(|_| unsupported(dir, "it has too many experts"))?;
        let biases = self.skewed_biases()?;
        if biases.iter().any(|bias| bias.abs() > BIAS_MAX) {
            let limit = BIAS_MAX * SIGMOID_BIAS_SCALE;
            return Err(unsupported(dir, format!("an e_score_correction_bias is beyond ±{limit}")));
        }
        Ok((ModelSpec { grid: vec![experts], skew: None, ..self.spec.clone() }, biases))
    }

    /// A matrix of the model whose grid has one axis, which computes exactly what the files say.
    pub fn dense_matrix(&self, weight: Weight) -> Numbers {
        let [rows, columns] = weight.shape(self.spec);
        let mut values = match weight {
            Weight::Gate(layer) => self.stored(Derived::DenseGate(layer))?,
            Weight::Head => self.stored(Derived::FoldedHead)?,
            Weight::HeadBias => vec![0.0; rows],
            Weight::MambaVectors(block) => {
                let vectors = [Derived::Taps, Derived::DtBias, Derived::ALog, Derived::D];
                let spans = vectors.map(|vector| self.files.locations.derived[&vector(block)]);
                self.files.numbers(&spans)?[..rows].to_vec()
            }
            _ => self
                .files
                .numbers(&[(self.files.locations.saved[&Saved::Trunk(weight)].0, rows * columns)])?,
        };
        self.gains_before(weight)?.inspect(|gains| scale_columns(&mut values, gains));
        Ok(values)
    }

    pub fn expert(&self, expert: PartId) -> Numbers {
        let mut values = self.files.numbers(&self.files.locations.spans(self.spec, expert))?;
        let input = &mut values[..self.spec.expert_params() / 2];
        self.gains_before_expert(expert)?.inspect(|gains| scale_columns(input, gains));
        Ok(values)
    }

    /// Without a projection down, experts read the norm's output themselves.
    pub fn gains_before_expert(&self, expert: PartId) -> Result<Option<Vec<f32>>, FileError> {
        match self.spec.has_latent_projections() {
            true => Ok(None),
            false => self.gains_before(Weight::Down(self.spec.layer_of(expert))),
        }
    }

    /// A matrix of a run with this spec. Only a gate may lose anything: see [`Self::gate_error`].
    pub fn matrix(&self, weight: Weight) -> Numbers {
        let (width, mean) = (self.spec.width, |row: &[f32]| row.iter().sum::<f32>() / row.len() as f32);
        let sum = match weight {
            Weight::Gate(layer) => Derived::DenseGate(layer),
            Weight::Head | Weight::HeadBias => Derived::FoldedHead,
            _ => return self.dense_matrix(weight),
        };
        if self.gains_before(weight)?.is_none()
            && let Some(saved) = self.factor(Saved::Trunk(weight), [sum])?
        {
            return Ok(saved);
        }
        if let Weight::Gate(layer) = weight {
            return Ok(nearest_gate(self.spec, layer, &self.dense_matrix(weight)?));
        }
        // A row's mean becomes its bias, so that the rest has all of a save's 8 bits.
        let head = self.dense_matrix(Weight::Head)?;
        let rows = head.chunks(width).map(|row| (row, mean(row)));
        Ok(match weight {
            Weight::HeadBias => rows.map(|(_, mean)| mean * width as f32 / FOLDED_BIAS_GAIN).collect(),
            _ => rows.flat_map(|(row, mean)| row.iter().map(move |value| value - mean)).collect(),
        })
    }

    /// The experts' own biases in a run with this spec.
    pub fn biases(&self) -> Numbers {
        if let Some(saved) =
            self.factor(Saved::Biases, (0..self.spec.expert_layers()).map(Derived::ChoiceBias))?
        {
            return Ok(saved);
        }
        let mut biases = self.skewed_biases()?;
        add_scaled(&mut biases, -1.0, &self.spec.skew_biases());
        Ok(biases)
    }

    /// How far the worst of a run's gates would be from the files', as a share of its size.
    pub fn gate_error(&self) -> Result<f32, FileError> {
        (0..self.spec.expert_layers()).try_fold(0.0, |worst: f32, layer| {
            let mut dense = self.dense_matrix(Weight::Gate(layer))?;
            let size = root_mean_square(&dense).max(f32::MIN_POSITIVE);
            add_scaled(&mut dense, -1.0, &dense_gate(self.spec, layer, &self.matrix(Weight::Gate(layer))?));
            Ok(worst.max(root_mean_square(&dense) / size))
        })
    }

    fn skewed_biases(&self) -> Numbers {
        let spans = (0..self.spec.expert_layers())
            .map(|layer| self.files.locations.derived[&Derived::ChoiceBias(layer)]);
        Ok(self.files.numbers(&Vec::from_iter(spans))?.iter().map(|bias| bias / SIGMOID_BIAS_SCALE).collect())
    }

    /// The numbers that the swarm saved, if the factors still add up to these `sums` in the files.
    fn factor(
        &self,
        saved: Saved,
        sums: impl IntoIterator<Item = Derived>,
    ) -> Result<Option<Vec<f32>>, FileError> {
        let Some(factors) = self.factors else { return Ok(None) };
        let read = |saved| factors.numbers(&[factors.locations.saved[&saved]]);
        for sum in sums {
            let ((location, len), mut rounded) = (self.files.locations.derived[&sum], Vec::new());
            let bytes = location.float_type.encode(&sum.values(self.spec, len, read)?);
            location.float_type.decode_into(&bytes, &mut rounded);
            if rounded != self.stored(sum)? {
                return Ok(None);
            }
        }
        read(saved).map(Some)
    }

    /// Those of the norm whose output this matrix reads, unless they are all ones.
    fn gains_before(&self, weight: Weight) -> Result<Option<Vec<f32>>, FileError> {
        let sublayers = self.spec.sublayers();
        let before =
            |sublayer| Derived::Gains(sublayers.iter().take_while(|&&other| other != sublayer).count());
        let gains = self.stored(match weight {
            Weight::Query(block) | Weight::Key(block) | Weight::Value(block) => {
                before(Sublayer::Attention(block))
            }
            Weight::MambaInput(block) => before(Sublayer::Mamba(block)),
            Weight::MambaOutput(block) => Derived::MambaGains(block),
            Weight::Gate(layer) | Weight::Down(layer) => before(Sublayer::Experts(layer)),
            Weight::Head | Weight::HeadBias => Derived::Gains(sublayers.len()),
            _ => return Ok(None),
        })?;
        Ok(gains.iter().any(|&gain| gain != 1.0).then_some(gains))
    }

    fn stored(&self, derived: Derived) -> Numbers {
        self.files.numbers(&[self.files.locations.derived[&derived]])
    }
}

pub fn scale_columns(matrix: &mut [f32], gains: &[f32]) {
    matrix.iter_mut().zip(gains.iter().cycle()).for_each(|(value, gain)| *value *= gain);
}

/// The coordinates' rows whose sums are nearest to the `dense` rows, by least squares. In a full grid that is the mean
/// of each coordinate's experts, less the part of the overall mean that the other axes bring.
fn nearest_gate(spec: &ModelSpec, layer: usize, dense: &[f32]) -> Vec<f32> {
    let (width, experts) = (spec.width, spec.experts_in(layer));
    let (mut gate, mut mean) = (vec![0.0; spec.gate_width(layer) * width], vec![0.0; width]);
    let share = 1.0 / experts.len() as f32;
    for (row, expert) in dense.chunks(width).zip(experts) {
        add_scaled(&mut mean, share, row);
        for (column, side) in spec.score_columns(PartId(expert)).into_iter().zip(spec.sides(layer)) {
            add_scaled(&mut gate[column * width..][..width], share * side as f32, row);
        }
    }
    gate.chunks_mut(width).for_each(|row| add_scaled(row, 1.0 / spec.grid.len() as f32 - 1.0, &mean));
    gate
}
