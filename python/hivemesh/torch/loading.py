"""Loads an export of either architecture, without `transformers`."""

from os import PathLike

import torch

from .exported import ExportedModel, LanguageModel, key_of, reading
from .nemotron_h import NemotronH, check_settings, pattern_of, state_of


def load_export(folder: str | PathLike[str], dtype: torch.dtype = torch.float32) -> LanguageModel:
    """Reads a folder that `hivemesh export` wrote. The model can be moved and fine-tuned as any other."""
    model: LanguageModel
    with reading(folder) as (config, tensors):
        with torch.device("meta"):
            if getattr(config, "model_type", None) == "nemotron_h":
                check_settings(config)
                config.context = config.max_position_embeddings
                tensors = state_of(tensors)
                config.hybrid_override_pattern = pattern_of(tensors)
                model = NemotronH(config)
            else:
                config.experts_per_token = getattr(config, "experts_per_token", None) or config.top_k
                model = ExportedModel(config)
                tensors = {key_of(name): tensor for name, tensor in tensors.items()}
        # The buffers are the routing biases. Rounded ones would choose other experts.
        exact = dict(model.named_buffers())
        tensors = {key: tensor if key in exact else tensor.to(dtype) for key, tensor in tensors.items()}
        model.load_state_dict(tensors, assign=True)
    return model
