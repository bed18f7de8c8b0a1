//! All that survives a part's owner: its weights at 8 bits, its age and its bias.

use hivemesh_ids::{Fingerprint, PartId};
use serde::{Deserialize, Serialize};

use crate::architecture::balance::BIAS_MAX;
use crate::optimizer::Age;
use crate::{Bits, Delta, DequantizeError, Kernel, ModelSpec, Quantized, ShardDelta};

/// Raise it with [`crate::FORMAT`], and whenever the trunk is cut into shards differently.
const FORMAT: u8 = 4;

/// The most that a checkpoint takes beside its weights.
const HEADER_BYTES_MAX: usize = 48;
/// Bounds the work that one save can ask of a holder.
const STEPS_MAX: usize = 128;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    format: u8,
    pub part: PartId,
    pub age: Age,
    pub bias: f32,
    pub weights: Quantized,
}

/// What turns one of a part's checkpoints into another.
#[derive(Serialize, Deserialize)]
struct CheckpointDelta {
    age: Age,
    bias: f32,
    weights: Change,
}

#[derive(Serialize, Deserialize)]
enum Change {
    Difference(Delta),
    /// The deltas that trainers pulled. A low-rank one changes every weight, so the difference is far larger
    /// (`journal/saving-shards-by-their-deltas.md`).
    Steps(Vec<ShardDelta>),
}

/// Why bytes are not a checkpoint of the part that was asked for. Fetch another copy.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum CheckpointError {
    #[error("the checkpoint is damaged")]
    Damaged,
    #[error(
        "the checkpoint has format {0} and this program reads {FORMAT}; use the version that the run began with"
    )]
    OtherFormat(u8),
    #[error("the checkpoint is of another part")]
    OtherPart,
    #[error("the checkpoint's weights don't fit this model: {0}")]
    Weights(#[from] DequantizeError),
}

impl Checkpoint {
    pub fn initial(spec: &ModelSpec, part: PartId) -> Self {
        Self { format: FORMAT, part, age: Age::default(), bias: 0.0, weights: spec.initial_weights(part) }
    }

    /// Of weights that come from another run, and have had no training in this one.
    pub fn of(part: PartId, weights: &[f32], bias: f32) -> Self {
        Self { format: FORMAT, part, age: Age::default(), bias, weights: Quantized::requantize(weights) }
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("plain data always serializes")
    }

    pub fn decode(spec: &ModelSpec, part: PartId, bytes: &[u8]) -> Result<Self, CheckpointError> {
        if let Some(&format) = bytes.first().filter(|&&format| format != FORMAT) {
            return Err(CheckpointError::OtherFormat(format));
        }
        let saved: Self = postcard::from_bytes(bytes).map_err(|_| CheckpointError::Damaged)?;
        if saved.part != part {
            return Err(CheckpointError::OtherPart);
        }
        if !(saved.age.is_sane() && saved.bias.abs() <= BIAS_MAX) {
            return Err(CheckpointError::Damaged);
        }
        saved.weights.check_weights(spec.shard_len(part))?;
        Ok(saved)
    }
}

impl ModelSpec {
    /// The weights that an owner of this checkpoint would serve. No checkpoint means the initial weights.
    pub fn weights_in(&self, part: PartId, checkpoint: Option<&[u8]>) -> Result<Quantized, CheckpointError> {
        Ok(self.base(part, checkpoint)?.weights)
    }

    /// The hash of a checkpoint's weights, if an owner could carry on from it.
    pub fn verify(&self, part: PartId, checkpoint: &[u8]) -> Result<Fingerprint, CheckpointError> {
        Ok(Checkpoint::decode(self, part, checkpoint)?.weights.fingerprint())
    }

    /// The delta to `checkpoint` from `base`, or from the part's initial weights.
    pub fn diff(
        &self,
        part: PartId,
        base: Option<&[u8]>,
        checkpoint: &[u8],
    ) -> Result<Vec<u8>, CheckpointError> {
        self.diff_with_steps(part, base, checkpoint, |_, _| None)
    }

    /// The same, for an owner that may know the `steps` that took a shard from one hash of its weights to another.
    pub fn diff_with_steps(
        &self,
        part: PartId,
        base: Option<&[u8]>,
        checkpoint: &[u8],
        steps: impl FnOnce(Fingerprint, Fingerprint) -> Option<Vec<ShardDelta>>,
    ) -> Result<Vec<u8>, CheckpointError> {
        let Checkpoint { age, bias, weights, .. } = Checkpoint::decode(self, part, checkpoint)?;
        let base = self.base(part, base)?.weights;
        let encode = |weights| {
            postcard::to_stdvec(&CheckpointDelta { age, bias, weights })
                .expect("plain data always serializes")
        };
        self.charge_save(Kernel::SaveDiff, part);
        let difference = || self.pad(part, encode(Change::Difference(Delta::between(&base, &weights))));
        let steps = (!self.is_expert(part)).then(|| steps(base.fingerprint(), weights.fingerprint()));
        let steps = steps.flatten().filter(|steps| steps.len() <= STEPS_MAX).map(Change::Steps).map(encode);
        Ok(steps.filter(|steps| steps.len() < checkpoint.len() / 2).unwrap_or_else(difference))
    }

    /// The checkpoint that [`Self::diff`] was given, if the base is the same. Check its hash afterwards.
    pub fn patch(&self, part: PartId, base: Option<&[u8]>, delta: &[u8]) -> Result<Vec<u8>, CheckpointError> {
        let CheckpointDelta { age, bias, weights } =
            postcard::from_bytes(delta).map_err(|_| CheckpointError::Damaged)?;
        let mut checkpoint = Checkpoint { age, bias, ..self.base(part, base)? };
        match weights {
            Change::Difference(delta) => delta.apply(&mut checkpoint.weights)?,
            Change::Steps(steps) if steps.len() <= STEPS_MAX && !self.is_expert(part) => {
                steps.iter().try_for_each(|step| step.apply(&mut checkpoint.weights))?;
                crate::stand_in::charge_shard(Kernel::ShardPull, steps.len() as f64, self.shard_len(part));
            }
            Change::Steps(_) => return Err(CheckpointError::Damaged),
        }
        self.charge_save(Kernel::SavePatch, part);
        Ok(self.pad(part, checkpoint.encode()))
    }

    pub(crate) fn base(&self, part: PartId, base: Option<&[u8]>) -> Result<Checkpoint, CheckpointError> {
        base.map_or_else(|| Ok(Checkpoint::initial(self, part)), |base| Checkpoint::decode(self, part, base))
    }

    /// An upper bound on the size of a part's checkpoint.
    pub fn checkpoint_bytes(&self, part: PartId) -> usize {
        self.padded_len(part, Quantized::bytes_for(1, self.shard_len(part), Bits::Eight) + HEADER_BYTES_MAX)
    }
}

#[test]
fn a_delta_rebuilds_a_checkpoint_byte_for_byte_however_many_weights_moved() {
    let (spec, part) = (ModelSpec::tiny(), PartId(0));
    let initial = Checkpoint::initial(&spec, part);
    for (every, share_max) in [(1, 0.7), (50, 0.2)] {
        let mut weights = initial.weights.values();
        weights.iter_mut().step_by(every).for_each(|weight| *weight *= 0.9);
        let (base, new) = (initial.encode(), Checkpoint::of(part, &weights, 0.5).encode());
        for base in [None, Some(&base[..])] {
            let delta = spec.diff(part, base, &new).unwrap();
            assert!((delta.len() as f32) < share_max * new.len() as f32, "{} bytes", delta.len());
            assert_eq!(spec.patch(part, base, &delta).as_ref(), Ok(&new));
            assert!(spec.patch(part, base, &delta[..delta.len() - 1]).is_err());
        }
    }
}

#[test]
fn a_shard_that_moved_by_products_is_saved_as_those() {
    let spec = ModelSpec::loom();
    let part = PartId(spec.experts());
    let mut saved = Checkpoint::initial(&spec, part);
    let master = Vec::from_iter(saved.weights.values().iter().map(|weight| 2.0 * weight));
    let mut follower = crate::codecs::shard_delta::Follower::new(spec.width);
    follower.bytes_per_s = 1000.0;
    let steps = Vec::from_iter((0..4).map(|_| {
        let unused = crate::optimizer::preconditioner::Preconditioner::new(spec.width);
        let even = crate::optimizer::sensitivity::Sensitivity::new(&unused, master.len() / spec.width, None);
        follower.follow(&mut saved.weights, &master, &even, (std::time::Duration::from_secs(1), 1.0));
        follower.last.clone()
    }));
    let saved = saved.encode();
    let delta = spec.diff_with_steps(part, None, &saved, |_, _| Some(steps)).unwrap();
    assert!(delta.len() < 4100 && spec.diff(part, None, &saved).unwrap().len() > 40_000);
    assert_eq!(spec.patch(part, None, &delta), Ok(saved));

    let weights = Change::Steps(vec![ShardDelta::default(); STEPS_MAX + 1]);
    let endless = postcard::to_stdvec(&CheckpointDelta { age: Age::default(), bias: 0.0, weights }).unwrap();
    assert_eq!(spec.patch(part, None, &endless), Err(CheckpointError::Damaged));
}

#[test]
fn saved_weights_are_imported_exactly_whatever_their_scales() {
    // In training, a group's largest code is seldom 127, which is what quantizing afresh would make it.
    for most in 1..=127 {
        let scale = half::bf16::from_f32(0.3 / most as f32).to_f32();
        let weights: Vec<f32> =
            (0..100).map(|place| (most - place % 64 % (2 * most)) as f32 * scale).collect();
        assert_eq!(Checkpoint::of(PartId(0), &weights, 0.0).weights.values(), weights, "largest code {most}");
    }
}

#[test]
fn golden() {
    // With the initial weights of every part, so the cut of the trunk and the use of the seed are on record too.
    let small = ModelSpec {
        width: 8,
        heads: 1,
        head_width: 8,
        expert_width: 8,
        expert_hidden: 8,
        ..ModelSpec::tiny()
    };
    let (shard_params, vocabulary_shard_params) = (Some(2048), Some(1024));
    let spec = ModelSpec { grid: vec![2], shard_params, vocabulary_shard_params, ..small.with_layers(1) };
    let parts = || (0..spec.parts()).map(PartId);
    let checkpoints = parts().map(|part| Checkpoint::initial(&spec, part).encode());
    let loads = |bytes: &[u8], _| parts().any(|part| Checkpoint::decode(&spec, part, bytes).is_ok());
    hivemesh_testbed::golden::value::<CheckpointDelta>("checkpoint-delta");
    hivemesh_testbed::golden::check("disk/checkpoint", FORMAT.into(), checkpoints, loads);
}
