"""The trunk's weights: how they begin, how they are cut into shards, and when those step."""

from collections import defaultdict
from typing import NamedTuple

import torch
from torch import Tensor

from .device import DEVICE, uniform_weights, zeros
from .exchange import Exchange
from .kernels.columns import TRUNK_STEP
from .kernels.optimizer import step_vectors
from .owners import Owners
from .settings import TICKS, Settings

VOCABULARY = ("embedding", "head")
# A shard must fit in one program's registers.
SHARD_WEIGHTS_MAX, COLUMNS_MAX = 16384, 1024


class Matrix(NamedTuple):
    name: str
    weights: Tensor
    row_rates: list[float]


def matrix(name: str, rows: int, columns: int, spread: float, rate: float) -> Matrix:
    unit = columns**-0.5
    return Matrix(name, uniform_weights(rows, columns, spread * unit), [rate * unit] * rows)


def stacked(name: str, *parts: Matrix) -> Matrix:
    return Matrix(
        name, torch.cat([part.weights for part in parts]), sum((part.row_rates for part in parts), [])
    )


def feed_forward_parts(s: Settings) -> int:
    """A dense block is four widths wide, in so many matrices side by side."""
    return max(1, 4 * s.width // COLUMNS_MAX)


def site_matrices(s: Settings, site: int) -> list[Matrix]:
    width, query_rate, value_rate = s.width, s.recipe.query_rate, s.recipe.value_rate
    wide = matrix(f"in{site}", 4 * width, width, 1, 0.02)
    # The convolution's gates begin open, since the embedding has a positive mean.
    wide.weights[: 2 * width] = 4 / width
    found = [
        wide,
        matrix(f"out{site}", width, 2 * width, 0.2, 0.02),
        stacked(
            f"qkv{site}",
            matrix("qk", 2 * width, width, 0.5, query_rate),
            matrix("v", width, width, 1, value_rate),
        ),
        matrix(f"o{site}", width, width, 0.1, value_rate),
    ]
    if s.experts:
        # Rows that only pad a shard to 32 get no gradient, so the others' rate is corrected for them.
        down = matrix("down", max(s.latent, 32), width, 1, 0.012 * min(1, s.latent / 32) ** 0.5)
        last_axes = matrix("last axes", 32, width, 3**-0.5, 0.008)
        first_axis = matrix("first axis", 32, width, 3**-0.5, 0.008 * (s.experts // 256 / 32) ** 0.5)
        return [
            *found,
            stacked(f"ask{site}", down, last_axes, first_axis),
            matrix(f"up{site}", width, s.latent, 1, 0.012),
        ]
    parts = feed_forward_parts(s)
    for name in (f"{site}.{layer}.{part}" for layer in range(2) for part in range(parts)):
        found.append(matrix(f"first{name}", 4 * width // parts, width, 1, 0.07))
        found.append(
            matrix(f"second{name}", width, 4 * width // parts, 0.05 * parts**-0.5, 0.07 * parts**-0.5)
        )
    return found


def matrices(s: Settings) -> list[Matrix]:
    embedding = uniform_weights(s.vocab, s.width, 1) + 0.7
    return [
        Matrix("embedding", embedding, [s.recipe.embedding_rate * s.vocabulary_rate] * s.vocab),
        matrix("head", s.vocab, s.width, 0.5, 0.16 * s.vocabulary_rate),
        *(each for site in range(s.sites) for each in site_matrices(s, site)),
    ]


def exchange_for(s: Settings, members: list[Matrix], is_vocabulary: bool, columns: int) -> Exchange:
    rows = (
        min(s.width, max(32, 4096 // columns)) if columns < s.width else min(32, SHARD_WEIGHTS_MAX // columns)
    )
    rates = torch.tensor([rate for each in members for rate in each.row_rates][::rows], device=DEVICE)
    master, rank = torch.cat([each.weights for each in members]), 32 if columns >= 64 and s.width > 64 else 16
    owners = Owners(master, rates, rows, columns, rank=rank, recipe=s.recipe, lead=s.lead, adam=is_vocabulary)
    need = torch.ones(owners.count)
    if is_vocabulary:
        # Early tokens are the common ones, and the head needs more than the embedding.
        need = 2.0 ** (-0.5 * torch.log2(1 + torch.arange(s.vocab // rows)).floor())
        need = torch.cat([0.5 * need, 1.5 * need]) / need.mean()
    return Exchange(s, owners, need)


class Trunk:
    """`weights` are those that trainers have. `gradients` have a first axis for the tick's trainers."""

    def __init__(self, s: Settings) -> None:
        self.s = s
        self.weights: dict[str, Tensor] = {}
        self.gradients: dict[str, Tensor] = {}
        self.exchanges: list[Exchange] = []
        kinds: dict[tuple[bool, int], list[Matrix]] = defaultdict(list)
        for each in matrices(s):
            kinds[each.name in VOCABULARY, each.weights.shape[1]].append(each)
        for kind, members in kinds.items():
            exchange = exchange_for(s, members, *kind)
            names, rows = [each.name for each in members], [len(each.weights) for each in members]
            self.weights.update(zip(names, exchange.owners.served.split(rows), strict=True))
            self.gradients.update(zip(names, exchange.gradients.split(rows, 1), strict=True))
            self.exchanges.append(exchange)

        # The convolutions' taps and the head's bias are few, and travel exactly.
        count = s.sites * 8 * s.width + s.vocab
        self.vectors, self.vector_gradient, self.vector_ring = zeros(count), zeros(count), zeros(TICKS, count)
        self.vector_moments = zeros(2, count)
        self.taps, self.head_bias = self.split(self.vectors)
        self.taps_gradient, self.head_bias_gradient = self.split(self.vector_gradient)
        # Each channel begins by copying one of the last four positions.
        for first, lag in enumerate((1, 2, 1, 3, 1, 2, 1, 0)):
            self.taps[:, 3 - lag, first::8] = 2

    def split(self, vectors: Tensor) -> tuple[Tensor, Tensor]:
        return vectors[: -self.s.vocab].view(-1, 4, 2 * self.s.width), vectors[-self.s.vocab :]

    def learn(self, tick: int, now: Tensor) -> None:
        """Sends the tick's gradients off, and steps on those that have arrived."""
        slot = tick if self.s.late else 0
        if self.s.late:
            self.step(slot, now, publishes=(tick + 1) % self.s.publish_every == 0)
        for exchange in self.exchanges:
            exchange.push(tick, slot, now)
        self.vector_ring[slot] += self.vector_gradient
        if not self.s.late and tick == TICKS - 1:
            self.step(slot, now, publishes=True)

    def step(self, slot: int, now: Tensor, publishes: bool) -> None:
        for exchange in self.exchanges:
            exchange.step(slot, now)
            if publishes:
                exchange.publish(now)
        arrays = self.vector_ring[slot], self.vectors, *self.vector_moments, now[TRUNK_STEP:]
        step_vectors[(len(self.vectors) // 1024,)](*arrays, self.taps.numel(), self.s.recipe.epsilon)
        self.vector_ring[slot].zero_()
