"""The exported model's computation, batched for training, and the variants on it.

`python/tests/test_study.py` holds the default to `hivemesh.torch.exported`, and the stock form to
`transformers`. In the shapes, `B` is sequences, `T` their length, `H` heads and `D` their width. A trunk
matrix comes as `[B, outputs, inputs]`, a view of one matrix, so that each sequence's gradient is kept apart,
as a trainer's is.
"""

import torch
from torch import Tensor
from torch.nn import functional

from .device import DEVICE, HALF, compiled
from .experts import call_experts
from .layout import CONVOLUTION_TAPS, Kind, kinds
from .settings import Settings

NORM_EPSILON = 1e-6
# The fused attention kernels take no bias, so ALiBi rides in extra channels of the queries and keys.
ALIBI_CHANNELS = 8
FOLDED_BIAS_GAIN = 2


def norm(h: Tensor) -> Tensor:
    wide = h.float()
    return (wide * (wide.square().mean(-1, keepdim=True) + NORM_EPSILON).rsqrt()).to(HALF)


def position_tables(s: Settings) -> tuple[Tensor, Tensor]:
    """RoPE's cosines and sines, or channels whose product is ALiBi's bias plus a constant for each query."""
    at = torch.arange(s.context, device=DEVICE)[:, None, None]
    if s.positions == "rope":
        angles = at * 10_000 ** (-torch.arange(0, s.head_width, 2, device=DEVICE) / s.head_width)
        return angles.cos(), angles.sin()
    slopes = torch.exp2(-6 * torch.arange(s.heads, device=DEVICE) / s.heads)[:, None] * s.head_width**0.5
    slopes *= s.positions == "alibi"
    # A position is split in two, since bfloat16 is exact only up to 256.
    pair = torch.cat([32 * slopes, slopes], 1), torch.cat([at // 32, at % 32], 2)
    for_queries, for_keys = (functional.pad(table, (0, ALIBI_CHANNELS - 2)).to(HALF) for table in pair)
    return for_queries, for_keys


def rotated(x: Tensor, cos: Tensor, sin: Tensor) -> Tensor:
    a, b = norm(x).chunk(2, -1)
    return torch.cat([a * cos - b * sin, b * cos + a * sin], -1).to(HALF)


@compiled
def attend(
    h: Tensor, matrices: list[Tensor], tables: tuple[Tensor, Tensor], heads: int, rope: bool
) -> Tensor:
    x = norm(h)
    query, key, value = ((x @ matrix.mT).unflatten(2, (heads, -1)) for matrix in matrices[:3])  # [B, T, H, D]
    head_width = query.shape[3]
    if rope:
        query, key = rotated(query, *tables), rotated(key, *tables)
    else:
        query = torch.cat([query, tables[0].expand(*query.shape[:3], -1)], 3)
        key = torch.cat([key, tables[1].expand(*key.shape[:3], -1)], 3)
        value = functional.pad(value, (0, ALIBI_CHANNELS))
    attended = functional.scaled_dot_product_attention(
        query.transpose(1, 2),
        key.transpose(1, 2),
        value.transpose(1, 2),
        is_causal=True,
        scale=head_width**-0.5,
    )
    return h + attended.transpose(1, 2)[..., :head_width].flatten(2) @ matrices[3].mT


def with_state(mixed: Tensor, steps: Tensor, state: int) -> Tensor:
    """Mamba-2's scan, as masked attention. `A` is -1, `D` is 1, and heads' steps run from 1 to 1/64."""
    x, written, read = mixed.split([mixed.shape[2] - 2 * state, state, state], 2)
    heads = steps.shape[2]
    steps = functional.softplus(steps + torch.linspace(0.5, -4.2, heads, device=DEVICE)).mT  # [B, H, T]
    ages = steps.cumsum(2)
    decays = (ages[:, :, None] - ages[..., None]).clamp(-60, 0).exp()
    weights = ((read @ written.mT).tril()[:, None] * decays).to(HALF)
    by_head = (x.unflatten(2, (heads, -1)).transpose(1, 2) * steps[..., None]).to(HALF)
    return torch.add(x, (weights @ by_head).transpose(1, 2).flatten(2))


@compiled
def convolve(h: Tensor, first: Tensor, taps: Tensor, second: Tensor, state: int) -> Tensor:
    """A Mamba-2 block. With no state, its `B` and `C` are 0."""
    wide, width = (norm(h) @ first.mT).float(), second.shape[2]
    gate, x, steps = wide.tensor_split([width, 2 * (width + state)], 2)
    padded = functional.pad(x, (0, 0, CONVOLUTION_TAPS - 1, 0))
    taps = taps.view(len(h), CONVOLUTION_TAPS, 1, -1)
    mixed = padded[:, : h.shape[1]] * taps[:, 0]
    for tap in range(1, CONVOLUTION_TAPS):
        mixed = mixed + padded[:, tap : tap + h.shape[1]] * taps[:, tap]
    mixed = with_state(functional.silu(mixed), steps, state) if state else functional.silu(mixed)
    return h + norm(mixed * functional.silu(gate)) @ second.mT


def lagged(h: Tensor) -> Tensor:
    runs = h.tensor_split([h.shape[2] * cut // 16 for cut in (6, 11, 14)], 2)
    return torch.cat([functional.pad(run, (0, 0, lag, -lag)) for lag, run in enumerate(runs)], 2)


@compiled
def feed_forward(h: Tensor, first: Tensor, second: Tensor) -> Tensor:
    return h + (norm(h) @ first.mT).float().relu().square().to(HALF) @ second.mT


@compiled
def ask(h: Tensor, down: Tensor, gate: Tensor) -> tuple[Tensor, Tensor]:
    x = norm(h)
    return (x @ down.mT).flatten(0, 1), (x @ gate.mT).flatten(0, 1)


@compiled
def join(h: Tensor, replies: Tensor, ups: list[Tensor]) -> Tensor:
    for reply, up in zip(replies.unbind(), ups, strict=True):
        h = h + reply.view(*h.shape[:2], -1) @ up.mT
    return h


@compiled
def predict(h: Tensor, head: Tensor, bias: Tensor | None, folded: bool, targets: Tensor) -> Tensor:
    x = norm(h)
    logits = (x @ head.mT).float()
    if bias is not None:
        logits = logits + bias.mT * (FOLDED_BIAS_GAIN * x.float().mean(2, keepdim=True) if folded else 1)
    return functional.cross_entropy(logits.flatten(0, 1), targets.flatten(), reduction="none").view_as(
        targets
    )


def initial(s: Settings, kind: Kind) -> Tensor:
    uniform = (torch.rand(kind.count, kind.rows, kind.columns, device=DEVICE) - 0.5) * 12**0.5
    weights: Tensor = uniform * kind.spread * kind.columns**-0.5
    if kind.name == "embedding":
        weights += s.embedding_mean
    if kind.name == "convolution_input" and s.gate_opening:
        weights[:, : s.convolution_width] = s.gate_opening / s.width
    if kind.name == "convolution_taps" and s.copying_taps:
        taps = weights.zero_().view(kind.count, CONVOLUTION_TAPS, -1)
        for first, lag in enumerate((1, 2, 1, 3, 1, 2, 1, 0)):
            taps[:, -1 - lag, first::8] = 2
    return weights


class Model:
    """The served weights, and the passes through them."""

    def __init__(self, s: Settings) -> None:
        self.s, self.kinds, self.tables = s, kinds(s), position_tables(s)
        self.served: dict[str, Tensor] = {}
        self.leaves: dict[str, list[Tensor]] = {}
        for kind in self.kinds:
            served = self.served[kind.name] = initial(s, kind).to(HALF)
            views = (
                served.chunk(s.rounds) if kind.is_expert else [one.expand(s.tick, -1, -1) for one in served]
            )
            self.leaves[kind.name] = [view.detach().requires_grad_() for view in views]
        # These two are `[sites, experts]`. The loads are the rows that each expert got in the last pass.
        self.routing_bias = torch.zeros(s.sites, s.experts, device=DEVICE)
        self.loads = torch.zeros_like(self.routing_bias)

    def losses(self, tokens: Tensor, s: Settings) -> Tensor:
        """Each token's loss, `[B, T]`, for `[B, T + 1]` tokens, with calls as lossy as `s` says."""
        w = self.leaves
        h = w["embedding"][0][torch.arange(s.tick, device=DEVICE)[:, None], tokens[:, :-1]].float()
        h = lagged(h) if s.lagged_embedding else h
        asked: list[tuple[Tensor, Tensor]] = []
        for layer in range(s.layers):
            if s.convolutions and layer % (s.layers // s.convolutions) == 0:
                number = layer // (s.layers // s.convolutions)
                first, taps, second = (
                    w[f"convolution_{name}"][number] for name in ("input", "taps", "output")
                )
                h = convolve(h, first, taps, second, s.state)
            if (layer + 1) % s.attention_every == 0:
                matrices = [
                    w[name][layer // s.attention_every] for name in ("query", "key", "value", "output")
                ]
                h = attend(h, matrices, self.tables, s.heads, s.positions == "rope")
            if (layer + 1) % (s.layers // s.sites):
                continue
            site = layer // (s.layers // s.sites)
            if s.experts:
                asked.append(ask(h, w["down"][site], w["gate"][site]))
            if s.local_hidden:
                h = feed_forward(h, w["local_input"][site], w["local_output"][site])
            if len(asked) == s.sites // s.rounds:
                h, asked = self.finish_round(h, asked, site // len(asked), s), []
        bias = w["head_bias"][0] if s.head_bias else None
        return predict(h, w["head"][0], bias, s.folded_bias, tokens[:, 1:].contiguous())

    def finish_round(self, h: Tensor, asked: list[tuple[Tensor, Tensor]], number: int, s: Settings) -> Tensor:
        sites = slice(number * len(asked), (number + 1) * len(asked))
        rows, gate = (torch.stack(each) for each in zip(*asked, strict=True))
        first, second = self.leaves["expert_input"][number], self.leaves["expert_output"][number]
        replies, loads = call_experts(s, rows, gate, self.routing_bias[sites].clone(), first, second)
        self.loads[sites] = loads.view(len(asked), -1)
        return join(h, replies, self.leaves["up"][sites])

    def gradients(self, tokens: Tensor) -> tuple[Tensor, dict[str, Tensor]]:
        """The mean loss, and the summed loss's gradients. The trunk's are `[count, B, rows, columns]`."""
        losses = self.losses(tokens, self.s)
        leaves = [leaf for kind in self.kinds for leaf in self.leaves[kind.name]]
        found = iter(torch.autograd.grad(losses.sum(), leaves))
        return losses.detach().mean(), {
            kind.name: (torch.cat if kind.is_expert else torch.stack)(
                [next(found) for _ in self.leaves[kind.name]]
            )
            for kind in self.kinds
        }
