"""A swarm's experts, added to a frozen `transformers` model.

In the shapes, `N` is tokens, `W` the experts' width, `H` their hidden width, `E` a layer's experts and `K`
those that a token visits.
"""

from __future__ import annotations

import contextlib
import json
import os
import tempfile
import time
import weakref
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from os import PathLike
from pathlib import Path
from typing import Any, TypeVar

import torch
from safetensors import SafetensorError, safe_open
from safetensors.torch import save_file
from torch import Tensor, nn

from .._arrays import Numbers
from ..errors import CallError, Unavailable
from ..swarm import Swarm
from .exported import BEAM_PER_CHOICE, rms_norm
from .moe import RemoteMoE
from .shared import SharedParameters

FILE = "experts.safetensors"
FORMAT = 1
# Divided by the experts' width, it scales what is added to the stream, and so sets how fast that changes at
# the swarm's one learning rate. journal/building-on-an-open-model.md has the runs that chose it.
GAIN = 64.0
SAVE_POLL_S = 0.5
EXPERTS_AT_ONCE = 8

_Found = TypeVar("_Found")
_extended: weakref.WeakSet[nn.Module] = weakref.WeakSet()


def add_experts(model: nn.Module, swarm: Swarm) -> AddedExperts:
    """Freezes `model`, and adds each of the swarm's layers of experts after one of its blocks.

    They are spread evenly. In a new run they add zero, and a trainer that comes later starts where the others
    are. Use `model` as before, from the device that it is on now, and call the result's `step` after each
    `backward`. On an error the model is left as it was.
    """
    blocks, width = _blocks_of(model)
    layers = swarm.run.layers
    if swarm.run.ranks_by_sigmoid:
        raise ValueError(
            "this run's gates are a nemotron_h's; prepare one with `--preset tiny` and your own sizes"
        )
    if layers > len(blocks):
        raise ValueError(f"the run has {layers} layers of experts, and the model only {len(blocks)} blocks")
    places = [(2 * layer + 1) * len(blocks) // (2 * layers) for layer in range(layers)]
    # Every trainer must start alike, and then draw batches of its own.
    with torch.random.fork_rng(devices=[]), torch.device("cpu"):
        torch.default_generator.manual_seed(swarm.run.seed)
        sites = [_Site(width, RemoteMoE(swarm, layer), swarm.run.expert_width) for layer in range(layers)]
    settings = dict(format=FORMAT, width=width, blocks=len(blocks), places=places, top_k=swarm.run.top_k)
    _move(sites, blocks, places)
    added = AddedExperts(swarm, nn.ModuleList(sites), settings)
    model.requires_grad_(False)
    _attach(model, sites, blocks, places)
    return added


def load_experts(model: nn.Module, folder: str | PathLike[str]) -> nn.Module:
    """Adds the experts that `AddedExperts.save` wrote to the model that they were trained on, and returns it.

    It needs no swarm. The experts are held in memory, on the devices of the blocks that they follow.
    """
    blocks, width = _blocks_of(model)
    try:
        with safe_open(Path(folder, FILE), "pt") as file:
            settings = json.loads((file.metadata() or {})["hivemesh"])
            tensors = {name: file.get_tensor(name) for name in file.keys()}
        if settings["format"] != FORMAT:
            raise ValueError(f"its format is not {FORMAT}, so another version of hivemesh wrote it")
        if (settings["blocks"], settings["width"]) != (len(blocks), width):
            raise ValueError(
                f"it is for a model of {settings['blocks']} blocks of width {settings['width']}, and this "
                f"one has {len(blocks)} of {width}"
            )
        sites = []
        for layer in range(len(settings["places"])):
            own = {name: tensors[f"{layer}.experts.{name}"] for name in ("gate.weight", *_KeptMoE.TENSORS)}
            sites.append(_Site(width, _KeptMoE(own, settings["top_k"]), own["input"].shape[-1]))
        nn.ModuleList(sites).requires_grad_(False).load_state_dict(tensors)
    except (KeyError, OSError, RuntimeError, SafetensorError, ValueError) as why:
        raise ValueError(f"can't load the experts in {folder}: {why}") from why
    _move(sites, blocks, settings["places"])
    _attach(model, sites, blocks, settings["places"])
    return model


class AddedExperts:
    """Made by `add_experts`. It takes the optimizer's place, and saves what has been learned."""

    def __init__(self, swarm: Swarm, sites: nn.ModuleList, settings: dict[str, Any]) -> None:
        self._swarm, self._sites, self._settings = swarm, sites, settings
        self._shared = SharedParameters(swarm, sites.parameters())

    def step(self, tokens: int | Tensor) -> None:
        """As `SharedParameters.step`, for the gates and the projections around the experts."""
        self._shared.step(tokens)

    def zero_grad(self) -> None:
        """Drops the gradients of a batch that failed halfway."""
        self._sites.zero_grad()

    def save(self, folder: str | PathLike[str], *, timeout_s: float = 300.0) -> None:
        """Writes `folder/experts.safetensors`, for `load_experts`. The frozen model is not in it.

        It waits until the swarm has saved all that each expert has learned so far. If that takes over
        `timeout_s` for some part it raises `Unavailable`, and an earlier file stays as it was.
        """
        swarm, path = self._swarm, Path(folder, FILE)
        path.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=path.parent, prefix=".saving-") as drafts:
            _patiently(self._pull, timeout_s, "some of the shared parameters have no running owner")
            tensors = {name: tensor.cpu() for name, tensor in self._sites.state_dict().items()}
            saves, width = _saves(swarm, timeout_s), swarm.run.expert_width
            for layer in range(len(self._sites)):
                weights, biases = zip(*map(saves.pop, swarm.experts(layer)), strict=True)
                first, second = torch.stack([torch.from_numpy(one).view(2, -1) for one in weights]).unbind(1)
                own = dict(
                    input=first.unflatten(1, (-1, width)).contiguous(),
                    output=second.unflatten(1, (width, -1)).contiguous(),
                    biases=torch.tensor(biases),
                    columns=torch.tensor([columns for _, columns in swarm._connection.experts_in(layer)]),
                )
                tensors.update({f"{layer}.experts.{name}": tensor for name, tensor in own.items()})
            draft = Path(drafts, FILE)
            save_file(tensors, draft, {"hivemesh": json.dumps(self._settings)})
            with open(draft, "rb+") as file:
                os.fsync(file.fileno())
            draft.replace(path)

    def _pull(self) -> bool:
        self._shared.pull()
        return True


class _Site(nn.Module):
    """Adds to a residual stream in proportion to its size, which differs a hundredfold among models."""

    def __init__(self, width: int, experts: nn.Module, expert_width: int) -> None:
        super().__init__()
        self.down, self.experts = nn.Linear(width, expert_width, bias=False), experts
        self.up = nn.Linear(expert_width, width, bias=False)
        nn.init.zeros_(self.up.weight)
        self.register_buffer("gain", torch.tensor(GAIN / expert_width))
        self.float()

    def forward(self, h: Tensor) -> Tensor:
        wide = h.float()
        # The experts' outputs grow as they learn, so they too are normalised.
        reply: Tensor = self.up(rms_norm(self.experts(rms_norm(self.down(rms_norm(wide))))))
        size = wide.detach().square().mean(-1, keepdim=True).sqrt()
        return h + (self.get_buffer("gain") * size * reply).to(h.dtype)

    def follow(self, _block: nn.Module, _inputs: object, output: Any) -> Any:
        return self(output) if isinstance(output, Tensor) else (self(output[0]), *output[1:])


class _KeptMoE(nn.Module):
    """What a `RemoteMoE` computes while all its experts are alive."""

    TENSORS = ("input", "output", "biases", "columns")
    input: Tensor  # [E, H, W]
    output: Tensor  # [E, W, H]
    biases: Tensor  # [E]
    columns: Tensor  # [E, axes]

    def __init__(self, tensors: dict[str, Tensor], top_k: int) -> None:
        super().__init__()
        self.top_k = min(top_k, len(tensors["biases"]))
        scores, width = tensors["gate.weight"].shape
        self.gate = nn.Linear(width, scores, bias=False)
        for name in self.TENSORS:
            self.register_buffer(name, tensors[name])

    def forward(self, x: Tensor) -> Tensor:
        rows = x.reshape(-1, x.shape[-1])  # [N, W]
        sums = self.gate(rows)[:, self.columns].cumsum(-1)  # [N, E, axes]
        chosen = self.ranks(sums).topk(self.top_k).indices  # [N, K]
        weights, mixed = sums[..., -1].gather(1, chosen).softmax(1), torch.zeros_like(rows)
        for expert in chosen.unique().tolist():
            visitors, slots = (chosen == expert).nonzero(as_tuple=True)
            reply = (rows[visitors] @ self.input[expert].T).relu().square() @ self.output[expert].T
            mixed.index_add_(0, visitors, (weights[visitors, slots, None] * reply).to(mixed.dtype))
        return mixed.view_as(x)

    def ranks(self, sums: Tensor) -> Tensor:
        """`[N, E]`. The beam search, with minus infinity for the experts that it passes over."""
        in_beam = self.biases.expand_as(sums[..., -1])
        for axis in range(sums.shape[-1] - 1):
            prefixes = self.columns[:, : axis + 1].unique(dim=0, return_inverse=True)[1]
            best = (sums[..., axis] + in_beam).unflatten(-1, (int(prefixes.max()) + 1, -1)).amax(-1)
            least = best.topk(min(BEAM_PER_CHOICE * self.top_k, best.shape[-1])).values[..., -1:]
            in_beam = in_beam.masked_fill((best < least)[..., prefixes], -torch.inf)
        return sums[..., -1] + in_beam


def _blocks_of(model: Any) -> tuple[nn.ModuleList, int]:
    """The transformer's blocks, and the width of the stream between them."""
    if not isinstance(model, nn.Module) or not hasattr(getattr(model, "config", None), "get_text_config"):
        raise TypeError(f"give a model that `transformers` made, not {type(model).__name__}")
    if model in _extended:
        raise ValueError("this model has experts added already; load it afresh")
    config = model.config.get_text_config()  # type: ignore[union-attr, operator]
    count = getattr(config, "num_hidden_layers", None)
    stacks = [one for one in model.modules() if isinstance(one, nn.ModuleList) and len(one) == count]
    # A block may have a list of its own that happens to be as long.
    inner = {id(module) for stack in stacks for block in stack for module in block.modules()}
    stacks = [stack for stack in stacks if id(stack) not in inner]
    if len(stacks) != 1 or getattr(config, "is_encoder_decoder", False):
        raise ValueError(f"experts need a model with one stack of blocks, which {type(model).__name__} isn't")
    return stacks[0], config.hidden_size


def _move(sites: list[_Site], blocks: nn.ModuleList, places: list[int]) -> None:
    for site, place in zip(sites, places, strict=True):
        device = next(blocks[place].parameters()).device
        if device.type == "meta":
            raise ValueError("experts can't follow a block that is offloaded; load the model whole")
        site.to(device)


def _attach(model: nn.Module, sites: list[_Site], blocks: nn.ModuleList, places: list[int]) -> None:
    """By hooks, so that the model's own tensors, and what `save_pretrained` writes, stay as they were."""
    for site, place in zip(sites, places, strict=True):
        blocks[place].register_forward_hook(site.follow, prepend=True)
    _extended.add(model)


def _saves(swarm: Swarm, timeout_s: float) -> dict[str, tuple[Numbers, float]]:
    """Each expert's weights and routing bias, from a save that is no older than what it serves now.

    All steps are noted first. While others train, each expert would else need a later save than the last.
    """
    nothing, experts = torch.zeros(1, swarm.run.expert_width), swarm.experts()

    def served_step(name: str) -> int:
        return _patiently(
            lambda: swarm.forward(name, nothing), timeout_s, f"nobody serves {name}"
        ).version.step

    def download(name: str, step: int) -> tuple[Numbers, float]:
        def if_saved() -> tuple[Numbers, float] | None:
            saved = swarm.saved(name)
            return (
                swarm._connection.weights(name)[:2] if (saved.version.step if saved else 0) >= step else None
            )

        return _patiently(if_saved, timeout_s, f"the last steps of {name} are not saved")

    threads = ThreadPoolExecutor(EXPERTS_AT_ONCE)
    try:
        steps = list(threads.map(served_step, experts))
        return dict(zip(experts, threads.map(download, experts, steps), strict=True))
    finally:
        threads.shutdown(wait=False, cancel_futures=True)


def _patiently(attempt: Callable[[], _Found | None], timeout_s: float, why: str) -> _Found:
    deadline = time.monotonic() + timeout_s
    while True:
        with contextlib.suppress(CallError):
            if (found := attempt()) is not None:
                return found
        if time.monotonic() >= deadline:
            raise Unavailable(f"{why}; `hivemesh status` says why")
        time.sleep(SAVE_POLL_S)
