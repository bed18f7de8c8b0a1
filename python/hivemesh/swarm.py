"""A connection to a swarm, and calls to single experts."""

from __future__ import annotations

import contextlib
import json
import math
import time
import weakref
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import _native
from ._arrays import Numbers, as_rows
from ._native import Ticket
from .errors import CallError, Unavailable

POLL_S = 0.1
# How long a connection that has begun to follow the experts may take to hear of them all.
FIRST_WAIT_S = 10.0
# After this long, an expert that is listed and doesn't answer is not merely slow.
QUIET_MAX_S = 30.0


class Version(NamedTuple):
    """Names one set of a part's weights for good. Versions compare as tuples, and never fall."""

    generation: int
    epoch: int
    step: int


class Answer(NamedTuple):
    output: Numbers
    version: Version
    ticket: Ticket


class Saved(NamedTuple):
    version: Version
    holders: list[str]
    """The ids of the peers that have it on disk."""


class ShardWeights(NamedTuple):
    """Whole rows of one of the trunk's matrices, flattened."""

    values: Numbers
    version: Version | None
    """`None` for the initial weights of a shard that has never been saved."""


class ExpertWeights(NamedTuple):
    """An expert computes `relu(x @ input.T) ** 2 @ output.T`."""

    input: Numbers
    output: Numbers
    version: Version | None
    """`None` for the initial weights of an expert that has never been saved."""


@dataclass(frozen=True)
class Run:
    """What the organiser chose."""

    name: str
    seed: int
    layers: int
    grid: tuple[int, ...]
    """The first axis is divided among the layers."""
    expert_width: int
    expert_hidden: int
    top_k: int
    dense_params: int | None
    """Room for the trainers' own parameters; `None` if the trunk is Hivemesh's transformer."""
    ranks_by_sigmoid: bool
    """Whether an expert's routing bias is added to the sigmoid of its score, and not to the score."""


def connect(invite: str, *, bits: Literal[4, 8, 32] = 8) -> Swarm:
    """Joins a swarm as a client, which hosts nothing and keeps nothing on disk.

    `bits` is the precision of each number sent to an expert and back. Use the result in a `with`
    block, or close it. Raises `ConnectError` if nobody at the invite's addresses answers.
    """
    return Swarm(_native.Connection(invite, bits))


def _expert(name: str) -> str:
    if name.startswith("trunk."):
        raise ValueError(f"{name} is a shard of the trunk, not an expert")
    return name


def _shard(name: str) -> str:
    if not name.startswith("trunk."):
        raise ValueError(f'{name} is not a shard of the trunk; those are "trunk.0", "trunk.1" and so on')
    return name


class Swarm:
    """A client of a swarm, made by `connect`. Any number of threads may use it at once.

    Experts are named by their coordinates in the grid, as in `"3.0.15"`, and the trunk's shards as in
    `"trunk.7"`. Forward and backward calls return or raise a `CallError` within 3 seconds.
    """

    def __init__(self, connection: _native.Connection) -> None:
        self._shapes: weakref.WeakKeyDictionary[Ticket, tuple[int, ...]] = weakref.WeakKeyDictionary()
        self._connection = connection
        self._has_heard_of_experts = False
        name, config = connection.describe()
        model = json.loads(config)
        same = (
            "seed",
            "layers",
            "expert_width",
            "expert_hidden",
            "top_k",
            "dense_params",
            "ranks_by_sigmoid",
        )
        self.run = Run(name=name, grid=tuple(model["grid"]), **{key: model[key] for key in same})

    def __enter__(self) -> Swarm:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return (
            f"<Swarm {self.run.name!r}: {math.prod(self.run.grid)} experts of width {self.run.expert_width}>"
        )

    def close(self) -> None:
        """Calls that are waiting, and any made later, raise `Closed`."""
        self._connection.close()

    def experts(self, layer: int | None = None) -> list[str]:
        """The names of all the experts, or of one layer's, in grid order."""
        layers = range(self.run.layers) if layer is None else [layer]
        return [name for layer in layers for name, _ in self._connection.experts_in(layer)]

    def live_experts(self) -> list[str]:
        """The experts that a gate may choose now.

        It takes a round trip, to make sure that this machine has not just woken with an old list. At first it
        waits to hear of them all. If some are down, that takes until it has heard of no more for 10 seconds.
        """
        live = self._connection.live_experts()
        if not self._has_heard_of_experts:
            live, self._has_heard_of_experts = self._hear_of_experts(live), True
        return live

    def _hear_of_experts(self, live: list[str]) -> list[str]:
        unheard, news_at = set(self.experts()).difference(live), time.monotonic()
        while unheard:
            # Silence may only mean a slow link, so a lookup must bear it out.
            quiet_s = time.monotonic() - news_at
            if quiet_s >= QUIET_MAX_S or (quiet_s >= FIRST_WAIT_S and self._has_no_host(min(unheard))):
                break
            time.sleep(POLL_S)
            if news := unheard.intersection(live := self._connection.live_experts()):
                unheard, news_at = unheard - news, time.monotonic()
        return live

    def _has_no_host(self, expert: str) -> bool:
        with contextlib.suppress(CallError):
            return not self.lookup(expert)
        return False

    def wait_for_experts(self, experts: Iterable[str] | None = None, *, timeout_s: float = 30.0) -> None:
        """Returns once these experts, or all, are live. Raises `Unavailable` if time runs out."""
        wanted, deadline = set(self.experts() if experts is None else experts), time.monotonic() + timeout_s
        while missing := wanted.difference(self._connection.live_experts()):
            if time.monotonic() >= deadline:
                raise Unavailable(f"no running node serves {len(missing)} experts, such as {min(missing)}")
            time.sleep(POLL_S)

    def outcomes(self) -> dict[str, int]:
        """Counts this client's calls so far by how they ended: `"ok"`, `"busy"`, `"timeout"` and so on."""
        return self._connection.outcomes()

    def lookup(self, part: str) -> list[str]:
        """The ids of the live hosts that say they own the part, the newest claim first."""
        return self._connection.lookup(part)

    def forward(self, expert: str, rows: ArrayLike) -> Answer:
        """Sends `rows`, of shape `[..., expert_width]`, through one expert."""
        asked, array = time.monotonic(), np.asarray(rows)
        checked = self._as_call(array, "the input")
        output, version, ticket = self._connection.forward(expert, checked, time.monotonic() - asked)
        self._shapes[ticket] = array.shape
        return Answer(output.reshape(array.shape), Version(*version), ticket)

    def backward(self, ticket: Ticket, gradient: ArrayLike) -> Numbers:
        """Gives an expert the gradient of its output to learn from, and returns the gradient of its input.

        However often a ticket is used, at most one gradient is applied.
        """
        asked, array = time.monotonic(), np.asarray(gradient)
        checked = self._as_call(array, "the gradient")
        if (shape := self._shapes.get(ticket, array.shape)) != array.shape:
            raise ValueError(f"the gradient must have the shape {shape}, as the output had")
        return self._connection.backward(ticket, checked, time.monotonic() - asked).reshape(array.shape)

    def _as_call(self, array: NDArray[Any], what: str) -> Numbers:
        # Merely looking over a huge array would outlast the deadline.
        self._connection.check_call_size(array.size)
        return as_rows(array, self.run.expert_width, what)

    def wait_for_link(self) -> None:
        """Returns when this machine's link has room for another batch, or after 10 seconds.

        What the link can't carry in a call's 3 seconds is refused, so with many batches in flight, wait
        here before each.
        """
        self._connection.wait_for_link()

    def saved(self, part: str) -> Saved | None:
        """The last version that at least 3 peers have on disk, if there is one yet."""
        saved = self._connection.saved(part)
        return None if saved is None else Saved(Version(*saved[0]), saved[1])

    def pull(self, shard: str) -> ShardWeights:
        """A shard of the trunk, such as `"trunk.7"`, as its owner has it now."""
        values, version = self._connection.pull(_shard(shard))
        return ShardWeights(values, Version(*version))

    def shard_weights(self, shard: str) -> ShardWeights:
        """Downloads a shard of the trunk as it was last saved."""
        values, _, version = self._connection.weights(_shard(shard))
        return ShardWeights(values, version and Version(*version))

    def expert_weights(self, expert: str) -> ExpertWeights:
        """Downloads an expert as it was last saved."""
        values, _, version = self._connection.weights(_expert(expert))
        first, second = values.reshape(2, -1)
        width = self.run.expert_width
        return ExpertWeights(
            first.reshape(-1, width), second.reshape(width, -1), version and Version(*version)
        )

    def routing_bias(self, expert: str) -> float:
        """Downloads the last saved bias, which counts when experts are chosen, and not in their mix."""
        return self._connection.weights(_expert(expert))[1]
