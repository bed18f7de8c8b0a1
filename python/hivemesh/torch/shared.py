"""Training one's own parameters together with other trainers."""

from __future__ import annotations

import contextlib
import gc
import math
import threading
import time
import weakref
from collections.abc import Iterable, Iterator

import numpy as np
import torch
from torch import Tensor, nn

from .. import _native
from .._arrays import Numbers, as_rows
from ..errors import CallError, Unavailable
from ..swarm import POLL_S, Swarm
from .moe import to_numpy

# By the id of its connection.
_in_use: weakref.WeakValueDictionary[int, SharedParameters] = weakref.WeakValueDictionary()


class SharedParameters:
    """Takes an optimizer's place: the swarm keeps the parameters, steps them and saves them.

    The run must set `dense_params` to at least their number. The swarm holds what has been learned, as
    an offset from the initial values, so **every trainer must build the same model from the same seed**:
    call `torch.manual_seed(swarm.run.seed)` first. A trainer that starts late then picks up where the
    others are, and one with other initial values gets `ValueError`. Threads take turns at `step`
    and `pull`.

    Args:
        swarm: from `hivemesh.connect`.
        parameters: at their initial values, and the same ones in the same order on every trainer. Any
            may be frozen afterwards, and then follows what the others learn.
        timeout_s: how long to try for the first download, before raising `Unavailable`.
    """

    def __init__(self, swarm: Swarm, parameters: Iterable[nn.Parameter], *, timeout_s: float = 30.0) -> None:
        if id(swarm._connection) in _in_use:
            gc.collect()
        if id(swarm._connection) in _in_use:
            raise ValueError(
                "this connection has a SharedParameters already, and a run has only one set of them. Give "
                "one all the parameters, or `del` the old one, or connect again for a second trainer"
            )
        self._parameters = list(parameters)
        if odd := [parameter.dtype for parameter in self._parameters if not parameter.is_floating_point()]:
            raise TypeError(f"only real floating-point parameters can be shared, not {odd[0]}")
        # The swarm knows a number only by its place, and other trainers may not have frozen the same ones.
        if frozen := sum(not parameter.requires_grad for parameter in self._parameters):
            raise ValueError(
                f"{frozen} of the parameters are frozen. If no trainer trains them, leave them out on every "
                "trainer. If others do, freeze them after making SharedParameters"
            )
        self._sizes = [parameter.numel() for parameter in self._parameters]
        self._room = swarm.run.dense_params or 0
        if not 0 < sum(self._sizes) <= self._room:
            raise ValueError(
                f"there are {sum(self._sizes)} parameters to share, and the run has room for {self._room}; "
                "set dense_params under [model] in the run file"
            )
        self._initial = [
            parameter.detach().to("cpu", torch.float32, copy=True) for parameter in self._parameters
        ]
        self._connection, self._lock = swarm._connection, threading.RLock()
        start = [_start_point(self._initial, seed) for seed in range(3)]
        self._dense = _native.DenseParameters(swarm._connection, start)
        self._load(self._first_pull(timeout_s))
        _in_use[id(swarm._connection)] = self

    def step(self, tokens: int | Tensor) -> None:
        """Sends the gradients, clears them, and loads the swarm's newest parameters.

        `tokens` is how many the loss was the mean of; it weighs this batch against other trainers', and
        the swarm takes smaller steps while all bring fewer than a few thousand. Takes one round trip,
        or as long as the link needs for the parameters. Raises a `CallError` if no shard answers, if
        none took the two gradients before this one, or if some shard has taken none for 30 seconds. A shard
        that doesn't answer keeps its last values, and that raises only if a rollback may have undone them.
        The next step may be tried all the same.
        """
        count = int(tokens)
        if not 1 <= count < 2**32 or count != tokens:
            raise ValueError(f"tokens must be at least 1, whole and under 2**32, not {tokens}")
        with self._turn():
            gradient = np.zeros(self._room, dtype=np.float32)
            for parameter, place in zip(self._parameters, self._split(gradient), strict=True):
                if parameter.grad is not None:
                    place.numpy()[:] = to_numpy(parameter.grad.to_dense()).ravel() * count
                parameter.grad = None
            self._dense.push(
                as_rows(gradient, self._room, "the gradient, taken as a mean, times `tokens`")[0], count
            )
            self._pull()
            self._dense.check_learning()
            self._dense.check_pull(False)

    def pull(self) -> None:
        """Loads the swarm's newest parameters without sending anything.

        Raises a `CallError` unless every shard answers. The others then keep their last values, so pull
        again before you keep the model.
        """
        with self._turn():
            self._pull()
            self._dense.check_pull(True)

    @contextlib.contextmanager
    def _turn(self) -> Iterator[None]:
        # A child of `fork` may find the lock held for ever.
        self._connection.check_process()
        with self._lock:
            yield

    def _pull(self) -> None:
        has_gradient = any(one.grad is not None and one.grad.to_dense().any() for one in self._parameters)
        if (offsets := self._dense.pull(has_gradient)) is not None:
            self._load(offsets)

    def _first_pull(self, timeout_s: float) -> Numbers:
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            with contextlib.suppress(CallError):
                if (offsets := self._dense.pull(False)) is not None:
                    self._dense.check_pull(False)
                    self._dense.check_start()
                    return offsets
            time.sleep(POLL_S)
        raise Unavailable("some of the shared parameters have no running owner; try again in a minute")

    @torch.no_grad()
    def _load(self, offsets: Numbers) -> None:
        places = zip(self._parameters, self._initial, self._split(offsets), strict=True)
        # A parameter that is listed twice learns in its first place, so that is loaded last.
        for parameter, initial, offset in reversed(list(places)):
            parameter.copy_(initial + offset.view_as(initial))

    def _split(self, values: Numbers) -> list[Tensor]:
        return list(torch.split(torch.from_numpy(values)[: sum(self._sizes)], self._sizes))


def _start_point(initial: list[Tensor], seed: int) -> float:
    """From 1 to 2: a random projection of the values, which rounding hardly moves. Old runs saved seed 0."""
    # NumPy promises that this generator's numbers never change.
    random, total = np.random.RandomState(seed), 0.0
    for tensor in initial:
        values = tensor.bfloat16().double().numpy().ravel()
        direction = random.uniform(-1, 1, values.size)
        if norm := np.linalg.norm(values):
            # Each point turns with the size at a pace of its own, so no one factor brings all three round.
            total += float(
                values @ direction / norm + np.log1p(norm / values.size**0.5) * math.sqrt(1 + seed)
            )
    return 1 + total / math.sqrt(len(initial)) % 1
