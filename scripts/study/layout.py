"""The matrices, their initial sizes and their learning rates, after `layout.rs` and `hyperparameters.rs`."""

import math
from dataclasses import dataclass

from .settings import Settings

CONVOLUTION_TAPS = 4
# A shard has about as many weights as this many rows of the residual stream's width.
SHARD_ROWS = 128
VECTOR_SHARD_ROWS = 2048


@dataclass(frozen=True)
class Kind:
    """`count` matrices of `[rows, columns]`, one for each layer or expert that has one."""

    name: str
    count: int
    rows: int
    columns: int
    # The standard deviation of the initial weights, and their learning rate, in units of `columns ** -0.5`.
    spread: float
    rate: float

    @property
    def size(self) -> int:
        return self.count * self.rows * self.columns

    @property
    def is_expert(self) -> bool:
        return self.name.startswith("expert")

    @property
    def uses_adam(self) -> bool:
        return self.name in ("embedding", "head") or self.columns == 1

    def part_rows(self, s: Settings) -> int:
        """The rows that one owner has. They divide the matrix evenly, so all parts can be stepped at once."""
        if self.is_expert or not (s.sharded or self.uses_adam):
            return self.rows
        wanted = VECTOR_SHARD_ROWS if self.columns == 1 else SHARD_ROWS * s.width / self.columns
        divisors = [rows for rows in range(1, self.rows + 1) if self.rows % rows == 0]
        return min(divisors, key=lambda rows: abs(math.log(rows / wanted)))


def kinds(s: Settings) -> list[Kind]:
    width, attention, gated = s.width, s.heads * s.head_width, s.convolution_width
    expert_sites = s.sites if s.experts else 0
    attentions, time_steps = s.layers // s.attention_every, s.state_heads if s.state else 0
    vocabulary_factor = min(max(s.vocab / 512, 1), 8) * s.vocabulary_rate
    every = [
        Kind("embedding", 1, s.vocab, width, width**0.5, 0.03 * vocabulary_factor * width**0.5),
        Kind("query", attentions, attention, width, 0.5, 0.08),
        Kind("key", attentions, attention, width, 0.5, 0.08),
        Kind("value", attentions, attention, width, 1, 0.04),
        Kind("output", attentions, width, attention, 0.1, 0.04),
        Kind("gate", expert_sites, sum(s.grid), width, len(s.grid) ** -0.5, 0.008),
        Kind("down", expert_sites, s.expert_width, width, 1, 0.012),
        Kind("up", expert_sites, width, s.expert_width, 1, 0.012),
        Kind("expert_input", s.sites * s.experts, s.expert_hidden, s.expert_width, 1, 0.07),
        Kind("expert_output", s.sites * s.experts, s.expert_width, s.expert_hidden, 0.05, 0.07),
        Kind("head", 1, s.vocab, width, 0.5, 0.04 * vocabulary_factor),
        Kind("head_bias", int(s.head_bias), s.vocab, 1, 0, 0.05),
        # Nodes have none of these. They take the numbers of the most similar matrix, or else a guess.
        Kind("local_input", s.sites, s.local_hidden, width, 1, 0.07),
        Kind("local_output", s.sites, width, s.local_hidden, 0.05, 0.07),
        Kind("convolution_input", s.convolutions, 2 * (gated + s.state) + time_steps, width, 1, 0.04),
        Kind(
            "convolution_taps", s.convolutions, CONVOLUTION_TAPS * (gated + 2 * s.state), 1, 0.5, s.taps_rate
        ),
        Kind("convolution_output", s.convolutions, width, gated, s.convolution_spread, 0.04),
    ]
    return [kind for kind in every if kind.size]


def active_weights(s: Settings) -> int:
    """The trunk, and the experts that one token uses."""
    return sum(kind.size * s.top_k // s.experts if kind.is_expert else kind.size for kind in kinds(s))
