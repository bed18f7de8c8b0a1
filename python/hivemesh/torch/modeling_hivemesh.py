"""An exported model as `transformers` knows it. Every export holds a copy of this file.

    model = AutoModelForCausalLM.from_pretrained(folder, trust_remote_code=True)

The computation is all in `exported.py`. A new setting of the model needs no change here.
"""

from __future__ import annotations

from pathlib import Path

from torch import Tensor, nn
from transformers import Cache, DynamicCache, GenerationMixin, PretrainedConfig, PreTrainedModel
from transformers.cache_utils import DynamicLayer
from transformers.modeling_outputs import CausalLMOutputWithPast

from .exported import REPLACED, ExportedModel, identity_of, no_cache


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

    def __init__(self, config: HivemeshConfig) -> None:
        super().__init__(config)
        self.model = ExportedModel(config)
        self.post_init()

    @classmethod
    def from_pretrained(cls, pretrained_model_name_or_path, *arguments, **options):
        """`transformers` opens one file at a time, and would take some of each of two exports."""
        folder = folder_of(pretrained_model_name_or_path, options)
        before = identity_of(folder)
        loaded = super().from_pretrained(pretrained_model_name_or_path, *arguments, **options)
        config_folder, text = getattr(options.get("config"), "read_from", (None, None))
        if (config_folder == folder and config_text(folder) != text) or identity_of(folder) != before:
            raise ValueError(f"can't load {folder}: {REPLACED}")
        return loaded

    def _init_weights(self, module: nn.Module) -> None:
        """Every weight comes from the export."""

    def forward(
        self,
        input_ids: Tensor,
        attention_mask: Tensor | None = None,
        cache: Cache | None = None,
        labels: Tensor | None = None,
        use_cache: bool | None = None,
        logits_to_keep: int = 0,
        past_key_values: Cache | None = None,
        **options,
    ) -> CausalLMOutputWithPast:
        # `past_key_values` is what older releases of `transformers` call the cache.
        cache = past_key_values if cache is None else cache
        if use_cache and cache is None:
            cache = DynamicCache()
        # The embedding has a slot of its own, after the layers'.
        while cache is not None and len(cache.layers) <= self.config.layers:
            cache.layers.append(DynamicLayer())
        h = self.model.transform(input_ids, attention_mask, no_cache if cache is None else cache.update)
        logits = self.model.lm_head(h[:, -logits_to_keep:])
        loss = None
        if labels is not None:
            loss = nn.functional.cross_entropy(logits[:, :-1].flatten(0, 1).float(), labels[:, 1:].flatten())
        return CausalLMOutputWithPast(loss, logits, cache)
