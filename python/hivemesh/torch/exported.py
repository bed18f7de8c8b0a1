"""An exported model in plain PyTorch, with no swarm and no native code.

It computes what `crates/model/src/transformer.rs` does, and a test holds the two together. In the shapes,
`B` is sequences, `T` their length, `N = B·T`, `W` the width, `H` heads, `D` the head width, `E` the
experts' width and `K` the experts that a token visits.
"""

from __future__ import annotations

import json
import math
from os import PathLike
from pathlib import Path
from types import SimpleNamespace

import torch
from safetensors import SafetensorError, safe_open
from torch import Tensor, nn
from torch.nn import functional

FORMAT = 1
NORM_EPSILON = 1e-6
BEAM_PER_CHOICE = 4
# Where the channels of each of the last four tokens begin and end, in sixteenths of the width.
LAG_EDGES = (0, 6, 11, 14, 16)


def load_export(folder: str | PathLike[str]) -> ExportedModel:
    """Reads a folder that `hivemesh export` wrote. The model can be moved and fine-tuned as any other."""
    try:
        config = SimpleNamespace(**json.loads(Path(folder, "config.json").read_text()))
        if getattr(config, "format", None) != FORMAT:
            raise ValueError(f"its format is not {FORMAT}, so another version of hivemesh wrote it")
        if config.dense_params is not None:
            raise ValueError("its trainers brought a model of their own, which only their code can rebuild")
        with safe_open(Path(folder, "model.safetensors"), "pt") as file:
            return ExportedModel(config, {name: file.get_tensor(name) for name in file.keys()})
    except (AttributeError, KeyError, OSError, SafetensorError, ValueError) as why:
        raise ValueError(f"can't load {folder}: {why}; give a folder that `hivemesh export` wrote") from why


class ExportedModel(nn.Module):
    """Hivemesh's causal transformer, with all its experts. Made by `load_export`."""

    def __init__(self, config: SimpleNamespace, tensors: dict[str, Tensor]) -> None:
        super().__init__()
        self.config = config
        self.embedding = nn.Parameter(tensors["embedding"])
        self.layers = nn.ModuleList(Layer(config, layer, tensors) for layer in range(config.layers))
        self.head = nn.Parameter(tensors["head"])
        self.head_bias = nn.Parameter(tensors["head_bias"].flatten())

    def forward(self, tokens: Tensor) -> Tensor:
        """Token ids `[B, T]` to logits `[B, T, vocab]`."""
        layers, rounds = self.config.layers, self.config.rounds
        round_ends = {(index + 1) * layers // rounds for index in range(rounds)}
        h = self.embed(tokens)
        replies = torch.zeros_like(h)
        for done, layer in enumerate(self.layers, start=1):
            h, reply = layer(h)
            replies = replies + reply
            if done in round_ends:
                h, replies = h + replies, torch.zeros_like(h)
        return functional.linear(normalize(h), self.head, self.head_bias)

    def embed(self, tokens: Tensor) -> Tensor:
        """Each position takes its channels from the embeddings of the last four tokens."""
        length, width = tokens.shape[1], self.config.width
        edges = [edge * width // 16 for edge in LAG_EDGES]
        padded = functional.pad(functional.embedding(tokens, self.embedding), (0, 0, 4, 0))  # [B, 4 + T, W]
        return torch.cat(
            [padded[:, 4 - lag : 4 - lag + length, edges[lag] : edges[lag + 1]] for lag in range(4)], 2
        )

    @torch.no_grad()
    def bits_per_token(self, tokens: Tensor) -> float:
        """The loss on a text `[tokens]`, cut into windows as `hivemesh eval` cuts it."""
        context = self.config.context
        nats = 0.0
        for inputs, targets in zip(tokens[:-1].split(context), tokens[1:].split(context), strict=True):
            nats += functional.cross_entropy(self(inputs[None])[0], targets, reduction="sum").item()
        return nats / (len(tokens) - 1) / math.log(2)


class Layer(nn.Module):
    bias: Tensor

    def __init__(self, config: SimpleNamespace, layer: int, tensors: dict[str, Tensor]) -> None:
        super().__init__()
        self.heads, self.top_k = config.heads, config.top_k
        names = ["query", "key", "value", "output", "gate"]
        names += ["down", "up"] if config.expert_width != config.width else []
        self.trunk = nn.ParameterDict(
            {name: nn.Parameter(tensors[f"layers.{layer}.{name}"]) for name in names}
        )

        # The layer's slab of the grid.
        first, end = (-(-index * config.grid[0] // config.layers) for index in (layer, layer + 1))
        self.sides = [end - first, *config.grid[1:]]
        places = torch.cartesian_prod(torch.arange(first, end), *map(torch.arange, config.grid[1:]))
        experts = [".".join(map(str, place)) for place in places.reshape(len(places), -1).tolist()]
        self.inputs = nn.ParameterList(tensors[f"experts.{name}.input"] for name in experts)
        self.outputs = nn.ParameterList(tensors[f"experts.{name}.output"] for name in experts)
        bias = tensors["routing.bias"] + tensors["routing.skew"]
        self.register_buffer("bias", bias.reshape(config.grid)[first:end].flatten())

    def forward(self, h: Tensor) -> tuple[Tensor, Tensor]:
        """The stream after attention, and the experts' reply to it; both `[B, T, W]`."""
        h = h + self.attend(normalize(h))
        x = normalize(h).flatten(0, 1)
        experts, scores = self.choose(self.project("gate", x))
        x, weights = self.project("down", x), scores.softmax(1)
        mixed = torch.zeros_like(x)  # [N, E]
        for expert in experts.unique().tolist():
            rows, ranks = (experts == expert).nonzero(as_tuple=True)
            hidden = functional.linear(x[rows], self.inputs[expert]).relu().square()
            mixed.index_add_(
                0, rows, weights[rows, ranks, None] * functional.linear(hidden, self.outputs[expert])
            )
        return h, self.project("up", mixed).view_as(h)

    def attend(self, x: Tensor) -> Tensor:
        query, key, value = (
            self.project(name, x).unflatten(2, (self.heads, -1)).transpose(1, 2)  # [B, H, T, D]
            for name in ("query", "key", "value")
        )
        # ALiBi: each head pays its own price for every token that it looks back.
        positions = torch.arange(x.shape[1], device=x.device)
        distance = positions[:, None] - positions
        slopes = torch.exp2(-6 * torch.arange(self.heads, device=x.device) / self.heads)
        penalty = -(slopes[:, None, None] * distance).clamp(max=30).masked_fill(distance < 0, math.inf)
        seen = functional.scaled_dot_product_attention(query, key, value, penalty.to(x.dtype))
        return self.project("output", seen.transpose(1, 2).flatten(2))

    def choose(self, gate: Tensor) -> tuple[Tensor, Tensor]:
        """Beam search, one axis at a time: each token's experts and their scores, both `[N, K]`."""
        prefixes, scores = gate.new_zeros(len(gate), 1, dtype=torch.long), gate.new_zeros(len(gate), 1)
        for axis, (side, axis_scores) in enumerate(
            zip(self.sides, gate.split(self.sides, 1), strict=True), 1
        ):
            prefixes = (prefixes[:, :, None] * side + torch.arange(side, device=gate.device)).flatten(1)
            scores = (scores[:, :, None] + axis_scores[:, None]).flatten(1)
            best_bias = self.bias.view(math.prod(self.sides[:axis]), -1).amax(1)
            beam = self.top_k * (1 if axis == len(self.sides) else BEAM_PER_CHOICE)
            kept = (scores + best_bias[prefixes]).topk(min(beam, scores.shape[1])).indices
            prefixes, scores = prefixes.gather(1, kept), scores.gather(1, kept)
        return prefixes, scores

    def project(self, name: str, x: Tensor) -> Tensor:
        return functional.linear(x, self.trunk[name]) if name in self.trunk else x


def normalize(h: Tensor) -> Tensor:
    return h * (h.square().mean(-1, keepdim=True) + NORM_EPSILON).rsqrt()
