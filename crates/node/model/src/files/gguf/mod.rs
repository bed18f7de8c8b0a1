//! GGUF, the one file that llama.cpp loads: settings, the tokenizer and a table of tensors, and then their numbers.

pub(super) mod seal;
mod value;
mod vocabulary;

use value::Value;
pub use vocabulary::byte_tokenizer_json;

use super::floats::Q8_BLOCK;
use super::nemotron_h::{self, Dialect, SHARED_HIDDEN};
use super::tensors::{Content, FileLayout, Tensor};
use super::{FileError, FloatType};
use crate::device::NORM_EPSILON;
use crate::{CONVOLUTION_TAPS, ModelSpec};

pub const GGUF_FILE: &str = "model.gguf";

const VERSION: u32 = 3;
const ALIGNMENT: usize = 32;
const ARCHITECTURE: &str = "nemotron_h_moe";
/// llama.cpp's limits.
const EXPERTS_MAX: usize = 1024;
const BLOCKS_MAX: usize = 512;

type Metadata = Vec<(&'static str, Value)>;

/// What a GGUF file holds beside the model.
pub struct Gguf<'a> {
    pub name: &'a str,
    pub licence: Option<&'a str>,
    /// A Hugging Face `tokenizer.json`.
    pub tokenizer: &'a [u8],
    /// It shows which scripts the run's text is in.
    pub held_out: &'a [u8],
    pub end_of_text: Option<u32>,
    pub chat_template: Option<&'a str>,
    pub end_of_turn: Option<u32>,
    pub float_type: FloatType,
}

impl Gguf<'_> {
    pub(super) fn layout(&self, spec: &ModelSpec) -> Result<FileLayout, FileError> {
        let sections = [
            ("general", self.general()),
            (ARCHITECTURE, hyperparameters(spec).map_err(FileError::Gguf)?),
            (
                "tokenizer.ggml",
                vocabulary::metadata(self.tokenizer, self.held_out, spec.vocab, self.end_of_text)
                    .map_err(|why| FileError::Gguf(format!("it can't follow this run's tokenizer, {why}")))?,
            ),
            ("tokenizer", self.chat()),
        ];
        let tensors = nemotron_h::tensors(spec, Dialect::Gguf);
        let mut header = [*b"GGUF", VERSION.to_le_bytes()].concat();
        value::put_len(&mut header, tensors.len());
        let (first, others) = (seal::first_entries(), sections.iter().map(|(_, metadata)| metadata.len()));
        value::put_len(&mut header, first.len() + others.sum::<usize>());
        first.iter().for_each(|(key, value)| value.put(&mut header, key));
        for (section, metadata) in sections {
            metadata.iter().for_each(|(key, value)| value.put(&mut header, &format!("{section}.{key}")));
        }
        let (mut placed, mut end) = (Vec::new(), 0);
        for tensor in tensors {
            let (float_type, start) = (self.float_type_of(&tensor), end);
            value::put_text(&mut header, &tensor.name);
            header.extend((tensor.shape.len() as u32).to_le_bytes());
            tensor.shape.iter().rev().for_each(|&side| value::put_len(&mut header, side));
            header.extend(type_numbers(float_type).0.to_le_bytes());
            value::put_len(&mut header, start);
            end += float_type.bytes(tensor.len()).next_multiple_of(ALIGNMENT);
            placed.push((tensor, float_type, start as u64));
        }
        header.resize(header.len().next_multiple_of(ALIGNMENT), 0);
        let mut layout = FileLayout::default();
        layout.add_file(GGUF_FILE.into(), header, &placed, end as u64);
        Ok(layout)
    }

    fn general(&self) -> Metadata {
        let mut metadata = vec![
            // llama.cpp takes a `name` with "phi3" or the like in it for that model's.
            ("basename", self.name.into()),
            ("file_type", type_numbers(self.float_type).1.into()),
            ("quantization_version", 2_usize.into()),
        ];
        metadata.extend(self.licence.map(|licence| ("license", licence.into())));
        metadata
    }

    fn chat(&self) -> Metadata {
        let template = self.chat_template.map(|template| ("chat_template", template.into()));
        let end = self.end_of_turn.map(|id| ("ggml.eot_token_id", (id as usize).into()));
        template.into_iter().chain(end).collect()
    }

    fn float_type_of(&self, tensor: &Tensor) -> FloatType {
        let has_whole_blocks = tensor.shape.last().is_some_and(|columns| columns.is_multiple_of(Q8_BLOCK));
        match (self.float_type, &tensor.content) {
            _ if tensor.is_exact => FloatType::F32,
            // A sum of saves is no longer at 8 bits.
            (FloatType::Q8, Content::Derived(_)) => FloatType::F16,
            (FloatType::Q8, _) if !has_whole_blocks => FloatType::F32,
            (float_type, _) => float_type,
        }
    }
}

/// GGUF's number for a tensor of this type, and for a file that is mostly of it.
fn type_numbers(float_type: FloatType) -> (u32, usize) {
    match float_type {
        FloatType::F32 => (0, 0),
        FloatType::F16 => (1, 1),
        FloatType::Q8 => (8, 7),
        FloatType::Bf16 => (30, 32),
    }
}

fn hyperparameters(spec: &ModelSpec) -> Result<Metadata, String> {
    let description =
        spec.nemotron_h().ok_or("it has only the nemotron_h architecture, and this run's is hivemesh")?;
    let (pattern, experts) = (spec.pattern(), spec.experts_in(0).len());
    if experts > EXPERTS_MAX || pattern.len() > BLOCKS_MAX {
        return Err(format!(
            "it allows {BLOCKS_MAX} blocks and {EXPERTS_MAX} experts in one, and this model has {} and {experts}",
            pattern.len()
        ));
    }
    if !pattern.contains('M') || !pattern.contains('*') {
        return Err("it needs both a Mamba block and an attention block".into());
    }
    // llama.cpp tells a block's kind by which of these sizes are zero.
    let only_in =
        |kind, size| Value::list(pattern.chars().map(|letter| if letter == kind { size } else { 0_usize }));
    let mamba = Dialect::Gguf.padded(spec).mamba();
    if !mamba.inner_width().is_multiple_of(mamba.state) {
        return Err("it needs a Mamba block's state to divide the width of all its heads".into());
    }
    let mut metadata = vec![
        ("block_count", pattern.len().into()),
        ("context_length", spec.context.into()),
        ("vocab_size", spec.vocab.into()),
        ("embedding_length", spec.width.into()),
        ("feed_forward_length", only_in('E', spec.expert_hidden)),
        ("attention.head_count", spec.heads.into()),
        ("attention.head_count_kv", only_in('*', spec.heads)),
        ("attention.key_length", spec.head_width.into()),
        ("attention.value_length", spec.head_width.into()),
        ("attention.layer_norm_rms_epsilon", NORM_EPSILON.into()),
        ("attention.layer_norm_epsilon", NORM_EPSILON.into()),
        ("ssm.conv_kernel", CONVOLUTION_TAPS.into()),
        ("ssm.inner_size", mamba.inner_width().into()),
        ("ssm.state_size", mamba.state.into()),
        ("ssm.time_step_rank", mamba.heads.into()),
        ("ssm.group_count", 1_usize.into()),
        ("expert_count", experts.into()),
        ("expert_used_count", spec.top_k.min(experts).into()),
        ("expert_feed_forward_length", spec.expert_hidden.into()),
        ("expert_shared_count", 1_usize.into()),
        ("expert_shared_feed_forward_length", SHARED_HIDDEN.into()),
        ("expert_weights_norm", true.into()),
        ("expert_weights_scale", description.routed_scale.into()),
        ("moe_latent_size", if spec.has_latent_projections() { spec.expert_width } else { 0 }.into()),
    ];
    if let Some(groups) = description.groups {
        metadata.push(("expert_group_count", (experts / groups.size).into()));
        metadata.push(("expert_group_used_count", groups.per_token.into()));
    }
    Ok(metadata)
}
