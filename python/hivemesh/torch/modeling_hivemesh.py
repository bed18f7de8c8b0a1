"""An exported model as `transformers` knows it. Every export holds a copy of this file.

    model = AutoModelForCausalLM.from_pretrained(folder, trust_remote_code=True)

The computation is all in `exported.py`. A new setting of the model needs no change here.
"""

from __future__ import annotations

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import torch
from torch import Tensor, nn
from transformers import Cache, DynamicCache, GenerationMixin, PretrainedConfig, PreTrainedModel
from transformers.cache_utils import DynamicLayer
from transformers.masking_utils import find_packed_sequence_indices
from transformers.modeling_outputs import CausalLMOutputWithPast
from transformers.models.auto.modeling_auto import MODEL_FOR_CAUSAL_LM_MAPPING_NAMES
from transformers.utils import can_return_tuple

from .exported import REPLACED, ExportedModel, identity_of, key_of, no_cache, previous_places, rms_norm

# With label smoothing, `Trainer` shifts the labels only for models in this table, and others learn to copy.
MODEL_FOR_CAUSAL_LM_MAPPING_NAMES["hivemesh"] = "HivemeshForCausalLM"

# Arguments of `transformers`' own loss.
LOSS_OPTIONS = ("num_items_in_batch", "ignore_index", "shift_labels")
# These only repeat what the cache and `cu_seq_lens_q` say.
REDUNDANT_OPTIONS = ("cache_position", "cu_seq_lens_k", "max_length_q", "max_length_k")
# An export names each matrix as its module is named.
MATRICES = "embedding query key value output gate down up input head head_bias".split()
# Saving reverses these, and would write a `$` into the names.
KEY_MAPPING = {f"{name}(?!.)": f"{name}.weight" for name in MATRICES}


def folder_of(name, options) -> Path:
    return Path(name or "", options.get("subfolder") or "").resolve()


def config_text(folder: Path) -> bytes | None:
    """`None` for a model that is named by anything but its folder."""
    return (folder / "config.json").read_bytes() if (folder / "config.json").is_file() else None


class HivemeshConfig(PretrainedConfig):
    # Its folder and its file's text. In a slot, that is not saved with the settings.
    __slots__ = ("read_from",)
    model_type = "hivemesh"
    has_no_defaults_at_init = True
    keys_to_ignore_at_inference = ["cache", "past_key_values", "hidden_states"]
    attribute_map = {
        "vocab_size": "vocab",
        "hidden_size": "width",
        "num_hidden_layers": "layers",
        "num_attention_heads": "heads",
        "max_position_embeddings": "context",
    }

    def __init__(self, top_k: int | None = None, **settings) -> None:
        # To `transformers`, `top_k` is a setting of sampling.
        super().__init__(**{"experts_per_token": top_k, **settings})

    @classmethod
    def from_pretrained(cls, pretrained_model_name_or_path, *arguments, **options):
        folder = folder_of(pretrained_model_name_or_path, options)
        text = config_text(folder)
        loaded = super().from_pretrained(pretrained_model_name_or_path, *arguments, **options)
        (loaded[0] if isinstance(loaded, tuple) else loaded).read_from = folder, text
        return loaded


class HivemeshForCausalLM(PreTrainedModel, GenerationMixin):
    config_class = HivemeshConfig
    base_model_prefix = "model"
    _no_split_modules = ["Layer", "Expert"]

    def __init__(self, config: HivemeshConfig) -> None:
        super().__init__(config)
        self.model = ExportedModel(config)
        self.post_init()

    @classmethod
    def from_pretrained(cls, pretrained_model_name_or_path, *arguments, **options):
        """`transformers` opens one file at a time, and would take some of each of two exports."""
        folder = folder_of(pretrained_model_name_or_path, options)
        before = identity_of(folder)
        options.setdefault("key_mapping", KEY_MAPPING)
        loaded = super().from_pretrained(pretrained_model_name_or_path, *arguments, **options)
        config_folder, text = getattr(options.get("config"), "read_from", (None, None))
        if (config_folder == folder and config_text(folder) != text) or identity_of(folder) != before:
            raise ValueError(f"can't load {folder}: {REPLACED}")
        return loaded

    def load_state_dict(
        self, state_dict: Mapping[str, Any], strict: bool = True, assign: bool = False
    ) -> Any:
        """Also takes a checkpoint's names, which `Trainer` doesn't translate when it resumes."""
        own, state = self.state_dict().keys(), {}
        for name, tensor in state_dict.items():
            key = f"model.{key_of(name)}"
            state[key if name not in own and key in own else name] = tensor
        return super().load_state_dict(state, strict, assign)

    def _init_weights(self, module: nn.Module) -> None:
        """Every weight comes from the export."""

    def get_input_embeddings(self) -> nn.Module:
        return self.model.embedding

    def set_input_embeddings(self, embedding: nn.Module) -> None:
        self.model.embedding = embedding

    def get_output_embeddings(self) -> nn.Module:
        return self.model.head

    def set_output_embeddings(self, head: nn.Module) -> None:
        """New tokens get the mean of the others' biases."""
        old, vocab = self.model.head_bias.weight, head.out_features
        bias = torch.cat([old, old.mean().expand(max(vocab - len(old), 0), 1)])[:vocab].detach()
        self.model.head = head
        self.model.head_bias = nn.Embedding.from_pretrained(bias, freeze=not old.requires_grad)

    @can_return_tuple
    def forward(
        self,
        input_ids: Tensor | None = None,
        attention_mask: Tensor | None = None,
        cache: Cache | None = None,
        labels: Tensor | None = None,
        use_cache: bool | None = None,
        logits_to_keep: int | Tensor = 0,
        past_key_values: Cache | None = None,
        position_ids: Tensor | None = None,
        inputs_embeds: Tensor | None = None,
        output_hidden_states: bool | None = None,
        seq_idx: Tensor | None = None,
        cu_seq_lens_q: Tensor | None = None,
        **options: Any,
    ) -> CausalLMOutputWithPast:
        loss_options = {name: options.pop(name) for name in LOSS_OPTIONS if name in options}
        refuse_unsupported(self.config, options)
        if (input_ids is None) == (inputs_embeds is None):
            raise ValueError("give either `input_ids` or `inputs_embeds`")
        tokens = inputs_embeds if input_ids is None else input_ids
        # `past_key_values` is what older releases of `transformers` call the cache.
        cache = past_key_values if cache is None else cache
        is_token = checked_mask(attention_mask, tokens, self.cached_length(cache))
        examples = packed_examples(is_token, tokens.shape[1], position_ids, seq_idx, cu_seq_lens_q)
        if examples is not None and (use_cache or cache is not None):
            raise ValueError("a cache can't keep packed examples apart; pass `use_cache=False`")
        if use_cache is None:
            use_cache = getattr(self.config, "use_cache", True) and not self.training and examples is None
        if use_cache and cache is None:
            cache = DynamicCache()
        # The embedding has a slot of its own, after the layers'.
        while cache is not None and len(cache.layers) <= self.config.layers:
            cache.layers.append(DynamicLayer())

        if output_hidden_states is None:
            output_hidden_states = self.config.output_hidden_states
        streams, update = [] if output_hidden_states else None, no_cache if cache is None else cache.update
        h = self.model.transform(tokens, attention_mask, update, examples, streams)
        logits = self.model.lm_head(kept_positions(h, logits_to_keep))
        loss = None
        if labels is not None or loss_options.get("shift_labels") is not None:
            loss = self.loss_function(logits, labels, vocab_size=self.config.vocab, **loss_options)
        # As in other models, the last hidden state is the one that the head reads.
        hidden_states = None if streams is None else (*streams, rms_norm(h))
        return CausalLMOutputWithPast(loss, logits, cache, hidden_states)

    def cached_length(self, cache: Cache | None) -> int:
        if cache is None:
            return 0
        length = cache.get_seq_length()
        if cache.is_compileable or length != cache.get_seq_length(self.config.layers):
            raise ValueError("this model needs a `DynamicCache` that is empty, or that it filled itself")
        return length


def refuse_unsupported(config: HivemeshConfig, options: dict[str, Any]) -> None:
    """An option that the model doesn't act on is an error, unless it asks for nothing."""
    given = {name: value for name, value in options.items() if value is not None}
    for name in ("output_attentions", "output_router_logits", "is_causal"):
        given.setdefault(name, getattr(config, name, name == "is_causal"))
    for name, value in given.items():
        if name == "token_type_ids":
            is_harmless = not value.any()
        else:
            is_harmless = name in REDUNDANT_OPTIONS or value is (name == "is_causal")
        if not is_harmless:
            raise TypeError(f"a Hivemesh model doesn't support `{name}`")


def checked_mask(mask: Tensor | None, tokens: Tensor, cached: int) -> Tensor:
    """`[B, S]`, and false for padding."""
    shape = (len(tokens), cached + tokens.shape[1])
    if mask is None:
        return tokens.new_ones(shape, dtype=torch.bool)
    if mask.shape != shape or ((mask != 0) & (mask != 1)).any():
        raise ValueError(
            f"`attention_mask` must be ones and zeros of shape {shape}; mark packing with `position_ids`"
        )
    return mask.bool()


def packed_examples(
    is_token: Tensor, length: int, position_ids: Tensor | None, seq_idx: Tensor | None, ends: Tensor | None
) -> Tensor | None:
    """`[B, S]`. Which example of its row each token is in, or `None` if no row has two."""
    starts = torch.zeros_like(is_token)
    new_starts, new_is_token = starts[:, -length:], is_token[:, -length:]
    places = torch.arange(1, 1 + length, device=is_token.device).expand_as(new_is_token)
    previous = previous_places(places, new_is_token, None)

    def of_previous_token(marks: Tensor) -> Tensor:
        return marks.expand_as(places).gather(1, (previous - 1).clamp(min=0))

    if position_ids is not None:
        new_starts |= position_ids == 0
        if (indices := find_packed_sequence_indices(position_ids)) is not None:
            # The positions of padding are arbitrary, so a jump from there means nothing.
            new_starts[:, 1:] |= (indices.diff() != 0) & new_is_token[:, :-1]
            # But across padding, only a new example's position fails to rise.
            new_starts |= (previous > 0) & (position_ids <= of_previous_token(position_ids))
    if seq_idx is not None:
        new_starts |= (previous > 0) & (seq_idx != of_previous_token(seq_idx))
    if ends is not None:
        # They count through all the rows, without the padding.
        new_starts |= torch.isin(new_is_token.flatten().cumsum(0) - 1, ends).view(-1, length)
    starts &= is_token & (is_token.cumsum(1) > 1)
    return starts.cumsum(1) if starts.any() else None


def kept_positions(h: Tensor, keep: int | Tensor) -> Tensor:
    """The last so many, where 0 is all, or those that are listed."""
    if not isinstance(keep, Tensor) or keep.ndim == 0:
        return h[:, -keep:]
    if keep.ndim > 1:
        raise ValueError("`logits_to_keep` must be a number, or one list of positions for all rows")
    return h[:, keep]
