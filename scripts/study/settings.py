"""What a run can vary, and the plan that names the runs."""

import math
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

PLAN = Path(__file__).with_name("plan.toml")


@dataclass(frozen=True)
class Settings:
    """The defaults are `loom` at 3/8 of its width and 1/8 of its experts, with no delay or compression."""

    seed: int = 1
    # Sequences in a turnaround, which is one step if nothing is late, and how many turnarounds the run has.
    batch: int = 64
    turnarounds: int = 400
    # Sequences in a tick, the unit of the study's time. Each is one trainer's step.
    tick: int = 16

    vocab: int = 16_384
    context: int = 1024
    width: int = 384
    layers: int = 16
    heads: int = 6
    head_width: int = 48
    positions: Literal["alibi", "rope", "none"] = "alibi"
    head_bias: bool = True
    # Whether that bias is multiplied by the channels' mean, so that an export can add it to the head's rows.
    folded_bias: bool = False
    # Whether some of a position's channels come from the three tokens before it, as in models of bytes.
    lagged_embedding: bool = False
    # So many layers, evenly spaced from the first, begin with a short gated convolution of this width.
    convolutions: int = 0
    convolution_width: int = 384
    # If set, each is a whole Mamba-2 block, whose channels have a state of this size, in so many heads.
    state: int = 0
    state_heads: int = 8
    # The initial size of their output matrices, and the learning rate of their taps.
    convolution_spread: float = 0.1
    taps_rate: float = 0.02
    # Whether each channel's taps start as a copy of one position, and not at random.
    copying_taps: bool = False
    # What all embeddings share at first, beside a spread of 1. Through it, a matrix can learn a bias.
    embedding_mean: float = 0.0
    # If set, the convolutions' gates start by reading only that shared part, and open this far.
    gate_opening: float = 0.0
    # Only the last of every so many layers has attention.
    attention_every: int = 1
    # So many layers, evenly spaced up to the last, are *sites*: they call experts, or have a local
    # feed-forward block of this hidden width, or both.
    sites: int = 16
    local_hidden: int = 0
    rounds: int = 4

    # One site's experts. An expert's score is the sum of its coordinates' scores.
    grid: tuple[int, ...] = (4, 8)
    top_k: int = 2
    expert_width: int = 192
    expert_hidden: int = 1056
    sigmoid: bool = False
    # What a token's experts' weights add up to.
    routed_scale: float = 1.0
    # If set, a host has so many consecutive experts, and a token's experts are on `hosts_visited` hosts.
    group: int = 0
    hosts_visited: int = 0

    # A factor on all the learning rates.
    rate: float = 1.0
    # A further factor on those of the embedding and the head.
    vocabulary_rate: float = 1.0
    preconditioner_rank: int = 64
    # Whether the optimizer sees the trunk's hidden matrices in shards, as their owners do, or whole.
    sharded: bool = True

    # Whether gradients arrive a turnaround after the weights that they were computed from.
    late_trunk: bool = False
    late_experts: bool = False
    # The bits of an expert's input, its output, the output's gradient and the input's. 0 is exact.
    row_bits: tuple[int, int, int, int] = (0, 0, 0, 0)
    # The share of calls that is lost, forward and again backward.
    lost: float = 0.0
    # The rank of a trainer's push to a shard. 0 is exact.
    push_rank: int = 0
    # Whether served weights have 8 bits, and then the share of the trunk's that may change in a turnaround.
    int8: bool = False
    delta_share: float = 1.0
    # If set, every move is this many times the least gap that is moved for.
    stride: float = 0.0
    # If set, a step instead adds a matrix of this rank to served weights, with factors of two bits.
    delta_rank: int = 0
    # The trunk's served weights aim this many turnarounds ahead of the master weights.
    lead: float = 0.0
    # Whether the shards of the embedding and the head share those ranks and moves by their gradients' sizes.
    pushes_by_need: bool = False
    deltas_by_need: bool = False
    # Kinds of matrix whose pushes are exact, and whose served weights all follow at once.
    exact_pushes: tuple[str, ...] = ()
    exact_deltas: tuple[str, ...] = ()

    @property
    def experts(self) -> int:
        """At one site."""
        return math.prod(self.grid) if self.top_k else 0

    @property
    def visits(self) -> int:
        """How many copies of a token one site sends."""
        return self.hosts_visited if self.group else self.top_k

    @property
    def tokens(self) -> int:
        return self.turnarounds * self.batch * self.context


def changes(name: str, plan: dict[str, Any]) -> dict[str, Any]:
    """How a run differs from the defaults: as the runs that it is `like` do, and then in its own ways."""
    own = {key: tuple(value) if isinstance(value, list) else value for key, value in plan[name].items()}
    inherited: dict[str, Any] = {}
    for parent in own.pop("like", ()):
        inherited |= changes(parent, plan)
    return inherited | own


def read_plan(path: Path = PLAN) -> dict[str, Settings]:
    """Every run is first of all like the one called `loom`."""
    plan = tomllib.loads(path.read_text())
    baseline = changes("loom", plan)
    return {name: Settings(**baseline | changes(name, plan)) for name in plan}
