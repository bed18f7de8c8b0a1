"""An exported model in plain PyTorch, with no swarm and no native code. Every export has a copy of this file.

It computes what the model crate's `transformer.rs` does, and a test holds the two together. Modules
have the names of the export's tensors, and the config has every setting of the run's model. In the shapes,
`B` is sequences, `T` their length, `S` that with the positions already seen, `N = B·T`, `W` the width, `H`
heads, `D` the head width, `E` the experts' width and `K` the experts that a token visits.
"""

from __future__ import annotations

import contextlib
import itertools
import json
import math
from collections.abc import Callable, Iterator
from os import PathLike
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import torch
from safetensors import SafetensorError
from safetensors.torch import load_file
from torch import Tensor, nn
from torch.nn import functional

FORMAT = 1
NORM_EPSILON = 1e-6
BEAM_PER_CHOICE = 4
# Where the channels of each of the last four tokens begin and end, in sixteenths of the width.
LAG_EDGES = (0, 6, 11, 14, 16)
REPLACED = "a new export took its place meanwhile, so try again"

# Appends keys and values `[B, _, T, _]` to a numbered slot, and returns all that the slot then has.
Cache = Callable[[Tensor, Tensor, int], tuple[Tensor, Tensor]]
# Finds an expert by its name. Offloading would try to move a module that a layer was given as an argument.
Experts = Callable[[str], nn.Module]


def no_cache(keys: Tensor, values: Tensor, slot: int) -> tuple[Tensor, Tensor]:
    return keys, values


def files_of(folder: str | PathLike[str]) -> Path:
    """Without symbolic links, an export that is taking another's place is whole in a folder of its own."""
    swap = Path(folder, ".export-swap")
    return swap / "new" if Path(swap, "turned").exists() else Path(folder)


def identity_of(folder: Path) -> list[tuple[str, int, int, int]]:
    """Equal before and after a load only if no new export came between. None rewrites a file in place."""
    found = []
    for path in sorted([folder / "config.json", *folder.glob("model*.safetensors*")]):
        with contextlib.suppress(FileNotFoundError):
            file = path.stat()
            found.append((path.name, file.st_ino, file.st_mtime_ns, file.st_size))
    return found


def weights_in(folder: Path) -> set[Path]:
    """The only file, or else those that the index lists. `save_pretrained` may leave either behind."""
    only, index = folder / "model.safetensors", folder / "model.safetensors.index.json"
    names = json.loads(index.read_text()).get("weight_map").values() if index.exists() else [only.name]
    listed = {folder / name for name in names}
    if only.exists() and any(path.exists() for path in listed - {only}):
        raise ValueError("it holds two models, in model.safetensors and in numbered files")
    return {only} if only.exists() else listed


def key_of(name: str) -> str:
    """A tensor's name in an export, to its key in the model's `state_dict`."""
    name = name.removeprefix("model.").removesuffix(".weight")  # `save_pretrained` may add these.
    return name if name.startswith("routing.") else f"{name}.weight"


@contextlib.contextmanager
def reading(folder: str | PathLike[str]) -> Iterator[tuple[SimpleNamespace, dict[str, Tensor]]]:
    """The config and the tensors of one export. If they make no model, the error names the folder."""
    try:
        files = files_of(folder)
        before = identity_of(files), [path.read_bytes() for path in files.glob("versions.json")]
        config = SimpleNamespace(**json.loads(Path(files, "config.json").read_text()))
        if getattr(config, "format", None) != FORMAT:
            raise ValueError(f"its format is not {FORMAT}, so another version of hivemesh wrote it")
        tensors = {name: tensor for path in weights_in(files) for name, tensor in load_file(path).items()}
        after = identity_of(files), [path.read_bytes() for path in files.glob("versions.json")]
        if files_of(folder) != files or after != before:
            raise ValueError(REPLACED)
        yield config, tensors
    except (AttributeError, OSError, RuntimeError, SafetensorError, ValueError) as why:
        raise ValueError(f"can't load {folder}: {why}; give a folder that `hivemesh export` wrote") from why


class LanguageModel(nn.Module):
    """A module from token ids `[B, T]` to logits `[B, T, vocab]`."""

    config: Any

    @torch.no_grad()
    def bits_per_token(self, tokens: Tensor) -> float:
        """The loss on a text `[tokens]`, cut into windows as `hivemesh eval` cuts it."""
        context = self.config.context
        nats = 0.0
        for inputs, targets in zip(tokens[:-1].split(context), tokens[1:].split(context), strict=True):
            nats += functional.cross_entropy(self(inputs[None])[0], targets, reduction="sum").item()
        return nats / (len(tokens) - 1) / math.log(2)


class ExportedModel(LanguageModel):
    """Hivemesh's causal transformer, with all its experts. Its weights are unset until they are loaded."""

    def __init__(self, config: Any) -> None:
        super().__init__()
        self.config = config
        self.embedding = nn.Embedding(config.vocab, config.width)
        self.layers = nn.ModuleList(Layer(config, layer) for layer in range(config.layers))
        self.experts = grid_of_experts(config, config.grid)
        self.routing = Routing(config)
        self.head = matrix(config.vocab, config.width)
        self.head_bias = nn.Embedding(config.vocab, 1)

    def forward(self, tokens: Tensor, mask: Tensor | None = None, cache: Cache = no_cache) -> Tensor:
        """Token ids `[B, T]` to logits `[B, T, vocab]`. The `mask`, `[B, S]`, is zero for padding."""
        return self.lm_head(self.transform(tokens, mask, cache))

    def transform(
        self,
        tokens: Tensor,
        mask: Tensor | None,
        cache: Cache,
        examples: Tensor | None = None,
        streams: list[Tensor] | None = None,
    ) -> Tensor:
        """Token ids, or their embeddings `[B, T, W]`, to the last residual stream, `[B, T, W]`.

        `examples`, `[B, S]`, numbers the examples that are packed into each row, and none of them sees
        another. `streams` is given the stream that enters each layer.
        """
        layers, rounds = self.config.layers, self.config.rounds
        round_ends = {(index + 1) * layers // rounds for index in range(rounds)}
        h, seen = self.embed(tokens, mask, cache, examples)
        attention_bias = self.alibi(tokens, seen, mask, examples).to(h.dtype)
        routing_bias = self.routing().reshape(self.config.grid)
        replies = torch.zeros_like(h)
        for done, layer in enumerate(self.layers, start=1):
            if streams is not None:
                streams.append(h)
            h, reply = layer(h, attention_bias, cache, self.experts.get_submodule, routing_bias)
            replies = replies.to(reply.device) + reply
            if done in round_ends:
                h, replies = h + replies, torch.zeros_like(h)
        return h

    def lm_head(self, h: Tensor) -> Tensor:
        logits: Tensor = self.head(rms_norm(h))
        bias: Tensor = self.head_bias(torch.arange(logits.shape[-1], device=h.device))
        return logits + bias.flatten().to(logits)

    def embed(
        self, tokens: Tensor, mask: Tensor | None, cache: Cache, examples: Tensor | None = None
    ) -> tuple[Tensor, int]:
        """A lagged embedding takes its channels from the last four tokens'. Also returns `S`."""
        embedded = tokens if tokens.is_floating_point() else self.embedding(tokens).to(tokens.device)
        # The next tokens will need these, so the cache has one slot more than there are layers.
        embedded = cache(embedded[:, None], embedded[:, None, :, :1], self.config.layers)[0][:, 0]
        length, seen = tokens.shape[1], embedded.shape[1]
        if not getattr(self.config, "lagged_embedding", True):
            return embedded[:, -length:], seen
        # Places count from 1 here. Place 0 is what comes before an example, and its embedding is zero.
        embedded = functional.pad(embedded, (0, 0, 1, 0))  # [B, 1 + S, W]
        places = torch.arange(1, 1 + seen, device=tokens.device).expand(len(tokens), -1)
        previous = functional.pad(previous_places(places, mask, examples), (1, 0))
        rows, places = torch.arange(len(tokens), device=tokens.device)[:, None], places[:, -length:]
        lagged = []
        for start, end in itertools.pairwise(edge * self.config.width // 16 for edge in LAG_EDGES):
            lagged.append(embedded[rows, places, start:end])
            places = previous.gather(1, places)
        return torch.cat(lagged, 2), seen

    def alibi(self, tokens: Tensor, seen: int, mask: Tensor | None, examples: Tensor | None = None) -> Tensor:
        """`[B or 1, H, T, S]`. The ALiBi bias, with the causal, window, padding and packing masks."""
        heads, length, device = self.config.heads, tokens.shape[1], tokens.device
        places = torch.arange(seen, device=device)[None]
        # Padding adds nothing to a distance.
        positions = places if mask is None else (mask != 0).cumsum(1)
        distance = positions[:, -length:, None] - positions[:, None]  # [B or 1, T, S]
        offset = places[:, -length:, None] - places[:, None]
        hidden = (offset < 0) | (distance >= self.config.context)
        if mask is not None:
            # Padding still sees itself, since a softmax over nothing is not a number.
            hidden = hidden | ((mask == 0)[:, None] & (offset != 0))
        if examples is not None:
            hidden = hidden | (examples[:, -length:, None] != examples[:, None])
        slopes = torch.exp2(-6 * torch.arange(heads, device=device) / heads)
        penalty = (slopes[:, None, None] * distance[:, None]).clamp(max=30)
        return torch.where(hidden[:, None], -math.inf, -penalty)


class Routing(nn.Module):
    """What is added to each expert's score when experts are chosen."""

    bias: Tensor
    skew: Tensor

    def __init__(self, config: Any) -> None:
        super().__init__()
        for name in ("bias", "skew"):
            self.register_buffer(name, torch.zeros(math.prod(config.grid), 1, dtype=torch.float32))

    def forward(self) -> Tensor:
        return self.bias + self.skew


class Gate(nn.Module):
    """It computes in 32 bits, since rounded scores would choose other experts."""

    def __init__(self, scores: int, width: int) -> None:
        super().__init__()
        self.weight = nn.Parameter(torch.empty(scores, width))

    def forward(self, x: Tensor) -> Tensor:
        with torch.autocast(x.device.type, enabled=False):
            return functional.linear(x.float(), self.weight.float())


class Expert(nn.Module):
    def __init__(self, config: Any) -> None:
        super().__init__()
        self.input = matrix(config.expert_hidden, config.expert_width)
        self.output = matrix(config.expert_width, config.expert_hidden)

    def forward(self, x: Tensor) -> Tensor:
        return project(project(x, self.input).relu().square(), self.output)


def grid_of_experts(config: Any, sides: list[int]) -> nn.Module:
    """Nested lists, so that the expert at `3.0.15` has that name."""
    if not sides:
        return Expert(config)
    return nn.ModuleList(grid_of_experts(config, sides[1:]) for _ in range(sides[0]))


class Layer(nn.Module):
    def __init__(self, config: Any, index: int) -> None:
        super().__init__()
        self.index, self.heads, self.top_k = index, config.heads, config.experts_per_token
        # The layer's slab of the grid.
        first, end = (-(-layer * config.grid[0] // config.layers) for layer in (index, index + 1))
        self.slab, self.sides = slice(first, end), [end - first, *config.grid[1:]]
        places = itertools.product(range(first, end), *map(range, config.grid[1:]))
        self.expert_names = [".".join(map(str, place)) for place in places]

        width, attention_width = config.width, config.heads * config.head_width
        self.query, self.key, self.value = (matrix(attention_width, width) for _ in range(3))
        self.output = matrix(width, attention_width)
        self.gate = Gate(sum(self.sides), width)
        self.down = matrix(config.expert_width, width) if config.expert_width != width else None
        self.up = matrix(width, config.expert_width) if config.expert_width != width else None

    def forward(
        self, h: Tensor, attention_bias: Tensor, cache: Cache, experts: Experts, routing_bias: Tensor
    ) -> tuple[Tensor, Tensor]:
        """The stream after attention, and the experts' reply to it; both `[B, T, W]`."""
        h = h + self.attend(rms_norm(h), attention_bias, cache)
        x = rms_norm(h).flatten(0, 1)
        chosen, scores = self.route(self.gate(x), routing_bias[self.slab].flatten())
        x, weights = project(x, self.down), scores.softmax(1).to(x.dtype)
        mixed = torch.zeros_like(x, dtype=weights.dtype)  # [N, E]
        for expert in chosen.unique().tolist():
            rows, ranks = (chosen == expert).nonzero(as_tuple=True)
            reply = experts(self.expert_names[expert])(x[rows]).to(x.device)
            mixed.index_add_(0, rows, weights[rows, ranks, None] * reply)
        return h, project(mixed, self.up).view_as(h)

    def attend(self, x: Tensor, attention_bias: Tensor, cache: Cache) -> Tensor:
        query, key, value = (
            project(x, weight).unflatten(2, (self.heads, -1)).transpose(1, 2)  # [B, H, T, D]
            for weight in (self.query, self.key, self.value)
        )
        key, value = cache(key, value, self.index)  # [B, H, S, D]
        attended = functional.scaled_dot_product_attention(query, key, value, attention_bias)
        return project(attended.transpose(1, 2).flatten(2), self.output)

    def route(self, gate: Tensor, routing_bias: Tensor) -> tuple[Tensor, Tensor]:
        """Beam search, one axis at a time: each token's experts and their scores, both `[N, K]`."""
        prefixes, scores = gate.new_zeros(len(gate), 1, dtype=torch.long), gate.new_zeros(len(gate), 1)
        for axis, (side, axis_scores) in enumerate(
            zip(self.sides, gate.split(self.sides, 1), strict=True), 1
        ):
            prefixes = (prefixes[:, :, None] * side + torch.arange(side, device=gate.device)).flatten(1)
            scores = (scores[:, :, None] + axis_scores[:, None]).flatten(1)
            best_bias = routing_bias.view(math.prod(self.sides[:axis]), -1).amax(1)
            beam = self.top_k * (1 if axis == len(self.sides) else BEAM_PER_CHOICE)
            kept = (scores + best_bias[prefixes]).topk(min(beam, scores.shape[1])).indices
            prefixes, scores = prefixes.gather(1, kept), scores.gather(1, kept)
        return prefixes, scores


def previous_places(places: Tensor, mask: Tensor | None, examples: Tensor | None) -> Tensor:
    """`[B, S]`. The place of the token before each one in its example, skipping padding. Else 0."""
    latest = places if mask is None else (places * (mask != 0)).cummax(1).values
    previous = functional.pad(latest[:, :-1], (1, 0))
    if examples is None:
        return previous
    return previous * (functional.pad(examples, (1, 0)).gather(1, previous) == examples)


def matrix(outputs: int, inputs: int) -> nn.Module:
    return nn.Linear(inputs, outputs, bias=False)


def project(x: Tensor, linear: Callable[[Tensor], Tensor] | None) -> Tensor:
    return x if linear is None else linear(x)


def rms_norm(h: Tensor) -> Tensor:
    wide = h.float()
    return (wide * (wide.square().mean(-1, keepdim=True) + NORM_EPSILON).rsqrt()).to(h.dtype)
