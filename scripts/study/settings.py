"""What a run can change. A run's name is its settings, as in `product,rate=2,bits=4:4:3:2`."""

import ast
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .recipes import RECIPES, Recipe

# In each tick a quarter of the trainers compute a gradient. A late gradient arrives a turnaround later.
TICKS = 4


@dataclass(frozen=True)
class Settings:
    """The defaults are `loom` at an eighth of its width and half of its depth, on one machine."""

    seed: int = 1
    turnarounds: int = 400
    # Tokens in a turnaround, in units of 1,024, and the trainers that share them.
    batch: int = 64
    trainers: int = 64

    vocab: int = 4096
    context: int = 256
    width: int = 128
    # Each is a convolution, attention and the experts.
    sites: int = 4
    # At each site. With none, both of its layers get a feed-forward block: the same active weights.
    experts: int = 1024
    latent: int = 32
    hidden: int = 512
    top_k: int = 8
    routed_scale: float = 2.0
    # Experts on one host. A token's are then within `visits` groups. With 1, each expert is a visit.
    group: int = 1
    visits: int = 2
    # Routing biases move against each expert's rows, and against its group's visits, at these rates.
    balance: float = 1.0
    group_balance: float = 0.0

    # Whether the recipe is `steady`, and not `bold`.
    steady: bool = False
    # Multiples of the product's learning rates.
    rate: float = 1.0
    expert_rate: float = 1.0
    vocabulary_rate: float = 1.0

    late: bool = False
    # Of a call's input and output, and of the output's and the input's gradient. 0 is exact.
    bits: tuple[int, int, int, int] = (0, 0, 0, 0)
    # The share of visits that is lost forward, and again backward.
    lost: float = 0.0
    # The share of backward replies that a trainer waits for. The other hosts learn, but the trunk doesn't.
    awaited: float = 1.0
    # Whether a host says, going backward, how much each of its experts mattered to the sum.
    expert_numbers: bool = True

    # A trainer's bytes of pushes, as a multiple of the product's. 0 is exact.
    pushes: float = 0.0
    # Of a push's long factor. With fewer, the same bytes buy a higher rank.
    push_bits: int = 3
    # A trainer pushes to each shard in only one turnaround of so many, with that much more rank.
    push_every: int = 1
    # A trainer clears its residual after so many turnarounds, and multiplies it by the decay in each.
    residual: int = 4
    residual_decay: float = 0.97
    # A relay sums the pushes of so many trainers, and pushes that a tick later. 0 is no relays.
    fan_in: int = 0
    # As `pushes` and `residual`, for a relay.
    relay_pushes: float = 1.0
    relay_residual: int = 4

    # The bytes of a turnaround's deltas, as a multiple of the product's. 0 is exact.
    deltas: float = 0.0
    # A late shard's optimizer steps in every tick, but it serves a new version only in one of so many.
    publish_every: int = 1
    # Deltas aim this many turnarounds ahead of the master weights, along their velocity.
    lead: float = 0.0
    # Whether each shard's lead is only as long as its deltas lag, with `lead` as the most.
    lead_by_lag: bool = False

    @property
    def recipe(self) -> Recipe:
        return RECIPES["steady" if self.steady else "bold"]

    @property
    def tokens_in_tick(self) -> int:
        return self.batch * 1024 // TICKS

    @property
    def trainers_in_tick(self) -> int:
        return self.trainers // TICKS

    @property
    def messages(self) -> int:
        """A token's at one site."""
        return self.visits if self.group > 1 else self.top_k


PRODUCT = dict(late=True, bits=(3, 3, 2, 1), lost=0.1, pushes=1.0, deltas=1.0)
KEPT = PRODUCT | dict(publish_every=4, residual=27, lead=4.0)
WORDS: dict[str, dict[str, Any]] = dict(
    untaxed={},
    dense=dict(experts=0),
    # All of the swarm's delays and compression, as 1.0.0-rc.4 has them.
    product=PRODUCT,
    # A residual that lasts, within the bound of 32 versions.
    kept=KEPT,
    # As 1.0.0-rc.5 trains a `loom` of words.
    today=KEPT | dict(group=16, steady=True, lead_by_lag=True, lost=0.035, awaited=0.4),
    # For a processor, with a tokenizer of 1,024.
    toy=dict(width=64, sites=2, experts=256, latent=16, hidden=128, vocab=1024, context=64)
    | dict(turnarounds=250, batch=16, trainers=32, vocabulary_rate=1.5),
    w256=dict(width=256, latent=64, hidden=1024),
    w512=dict(width=512, latent=128, hidden=2048),
)


def settings_of(name: str) -> Settings:
    """A name has words from `WORDS` and `key=value`s, joined by commas. Later ones win."""
    changes: dict[str, Any] = {}
    for word in name.split(","):
        key, _, value = word.partition("=")
        changes |= {key: ast.literal_eval(value.replace(":", ","))} if value else WORDS[word]
    return Settings(**changes)


def names_in(plan: Path) -> list[str]:
    return [name for line in plan.read_text().splitlines() for name in line.partition("#")[0].split()]
