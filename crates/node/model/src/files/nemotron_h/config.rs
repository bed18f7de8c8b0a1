//! The settings of `transformers`' `NemotronHConfig`.

use serde_json::{Value, from_value, json};

use super::{Dialect, SHARED_HIDDEN};
use crate::files::Why;
use crate::{Architecture, CONVOLUTION_TAPS, ModelSpec};

/// The run's own spec is under this key, which `save_pretrained` keeps.
const SPEC: &str = "hivemesh";
/// The memory of `transformers`' scan on a processor grows with this. Its result does not change.
const CHUNK_TOKENS: usize = 64;

pub fn to_json(spec: &ModelSpec) -> Value {
    let mut config = computation(spec);
    config[SPEC] = json!(spec);
    config["model_type"] = json!("nemotron_h");
    config["architectures"] = json!(["NemotronHForCausalLM"]);
    config["hybrid_override_pattern"] = json!(spec.pattern());
    config["chunk_size"] = json!(CHUNK_TOKENS);
    config["bos_token_id"] = Value::Null;
    config["pad_token_id"] = Value::Null;
    // PyTorch's grouped product needs rows of a multiple of 16 bytes.
    if [spec.expert_width, spec.expert_hidden].iter().any(|size| !size.is_multiple_of(8)) {
        config["experts_implementation"] = json!("eager");
    }
    config
}

/// Takes in the changes that Hivemesh can follow, such as a larger vocabulary, and refuses the others.
pub fn to_spec(config: &Value) -> Result<ModelSpec, Why> {
    let mut spec = ModelSpec {
        vocab: from_value(config["vocab_size"].clone())?,
        context: from_value(config["max_position_embeddings"].clone())?,
        ..from_value(config[SPEC].clone())?
    };
    if let Architecture::NemotronH(description) = &mut spec.architecture {
        description.routed_scale = from_value(config["routed_scaling_factor"].clone())?;
    }
    spec.validate()?;
    if config["num_experts_per_tok"] != computation(&spec)["num_experts_per_tok"] {
        spec.top_k = from_value(config["num_experts_per_tok"].clone())?;
        spec.validate()?;
    }
    for (key, ours) in computation(&spec).as_object().into_iter().flatten() {
        let number = |value: &Value| value.as_f64().map(|number| number as f32);
        if config[key] != *ours && (number(ours).is_none() || number(ours) != number(&config[key])) {
            return Err(format!("its {key} is {}, and not {ours}", config[key]).into());
        }
    }
    if config["is_causal"] == false {
        return Err("its is_causal is false".into());
    }
    // Infinity is not a number in JSON.
    let limits = &config["time_step_limit"];
    if limits[0].as_f64().is_some_and(|least| least > 0.0) || limits[1].is_number() {
        return Err("it has a time_step_limit".into());
    }
    Ok(spec)
}

/// The settings on which the logits depend. The order of the blocks shows in the tensors' names.
pub(super) fn computation(spec: &ModelSpec) -> Value {
    let (mamba, experts) = (Dialect::Transformers.padded(spec).mamba(), spec.experts_in(0).len());
    json!({
        "vocab_size": spec.vocab,
        "hidden_size": spec.width,
        "max_position_embeddings": spec.context,
        "tie_word_embeddings": false,
        "layer_norm_epsilon": crate::device::NORM_EPSILON,

        "num_attention_heads": spec.heads,
        "num_key_value_heads": spec.heads,
        "head_dim": spec.head_width,
        "sliding_window": null,

        "mamba_num_heads": mamba.heads,
        "mamba_head_dim": mamba.head_width,
        "mamba_hidden_act": "silu",
        "ssm_state_size": mamba.state,
        "n_groups": 1,
        "conv_kernel": CONVOLUTION_TAPS,
        "use_conv_bias": false,

        "n_routed_experts": experts,
        "num_experts_per_tok": spec.top_k.min(experts),
        "moe_intermediate_size": spec.expert_hidden,
        "moe_latent_size": spec.has_latent_projections().then_some(spec.expert_width),
        "moe_shared_expert_intermediate_size": SHARED_HIDDEN,
        "mlp_hidden_act": "relu2",
        "routed_scaling_factor": spec.nemotron_h().map(|description| description.routed_scale),
        "norm_topk_prob": true,
        "n_group": spec.groups().map_or(1, |groups| experts / groups.size),
        "topk_group": spec.groups().map_or(1, |groups| groups.per_token),
    })
}
