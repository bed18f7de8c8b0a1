"""A mixture of experts that other people's machines compute.

In the shapes, `N` is tokens, `K` the experts that each visits, `W` their width and `G` the gate's.
"""

from __future__ import annotations

import contextlib
import copy
import threading
import time
import weakref
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor, nn

from .. import _native
from .._arrays import Numbers, as_rows
from ..errors import CallError, Unavailable
from ..swarm import FIRST_WAIT_S, Swarm


@dataclass
class Visits:
    """Counts of one token going to one expert."""

    asked: int = 0
    answered: int = 0
    learned: int = 0
    """Those whose gradient the expert took."""


class RemoteMoE(nn.Module):
    """Sends each token to the best `top_k` live experts of one layer, and mixes their outputs.

    Its only parameters are the gate's. The experts learn on their hosts, from the gradients that
    `backward` sends them. An expert that fails is left out and the others' weights are renormalised;
    a `CallError` is raised only if all fail. If an expert answers but then gives no gradient, `backward`
    raises one, since the input's gradient would be wrong. Both passes release the GIL while they wait,
    and each batch ends within 3 seconds of being sent. Making the module waits up to 10 seconds to hear of
    the layer's experts.

    Args:
        swarm: from `hivemesh.connect`. The width, the grid and `top_k` come from its run.
        layer: which of the run's layers to use.
        partial_gradients: count such an expert's share of the input's gradient as zero, and go on.
    """

    def __init__(self, swarm: Swarm, layer: int = 0, *, partial_gradients: bool = False) -> None:
        super().__init__()
        if not 0 <= layer < swarm.run.layers:
            raise ValueError(f"this run has layers 0 to {swarm.run.layers - 1}, not {layer}")
        self.swarm, self.layer, self.width = swarm, layer, swarm.run.expert_width
        self.visits, self.partial_gradients = Visits(), partial_gradients
        self.gate = nn.Linear(self.width, swarm._connection.gate_width(layer), bias=False)
        # [experts, axes]: the gate's scores that add up to each expert's.
        columns = [columns for _, columns in swarm._connection.experts_in(layer)]
        # As a buffer it would be lost on the meta device, and by `to_empty`.
        self.columns = torch.tensor(columns, device="cpu")
        # A gate that starts before it has heard of the experts would learn to avoid the late ones.
        with contextlib.suppress(Unavailable):
            swarm.wait_for_experts(swarm.experts(layer), timeout_s=FIRST_WAIT_S)

    def forward(self, x: Tensor) -> Tensor:
        """`[..., W]` to `[..., W]`, on the same device and of the same type."""
        return self.submit(x).result()

    def submit(self, x: Tensor) -> Pending:
        """Sends `x` and returns at once, so that one thread can have several batches in flight.

        Batches whose forward passes overlap also overlap in one `backward` through their summed losses.
        What the link can't carry in time is refused; `swarm.wait_for_link()` waits until it has room.
        """
        asked = time.monotonic()
        if not isinstance(x, Tensor) or not x.is_floating_point():
            found = x.dtype if isinstance(x, Tensor) else type(x).__name__
            raise TypeError(f"the input must be a floating-point tensor, not {found}")
        # Routing a huge batch would outlast the deadline, and some expert gets at least an even share.
        share = min(self.swarm.run.top_k / len(self.columns), 1)
        self.swarm._connection.check_call_size(int(share * x.numel()))
        rows = as_rows(to_numpy(x), self.width, "the input")
        gate_type = next((one.dtype for one in self.gate.parameters() if one.is_floating_point()), x.dtype)
        scores = self.gate(x.reshape(-1, self.width).to(gate_type))  # [N, G]
        batch = id(self), hash(rows.tobytes())
        # Only `torch.utils.checkpoint` runs a forward pass during a backward one.
        if torch._C._current_graph_task_id() != -1:
            return Pending(self, _first_calls(batch), x, scores)
        checked = as_rows(to_numpy(scores), scores.shape[1], "the gate's output")
        connection = self.swarm._connection
        forward = _native.ForwardCalls(
            connection, self.layer, rows, checked, time.monotonic() - asked, torch.is_grad_enabled()
        )
        calls = _Calls(batch, connection, forward, self.visits, self.swarm.run.top_k, self.partial_gradients)
        if torch.is_grad_enabled():
            with _lock:
                _in_graphs.add(calls)
        return Pending(self, calls, x, scores)

    def extra_repr(self) -> str:
        return f"layer={self.layer}, experts={len(self.columns)}, top_k={self.swarm.run.top_k}"


class Pending:
    """A batch that is on its way to the experts."""

    def __init__(self, moe: RemoteMoE, calls: _Calls, x: Tensor, scores: Tensor) -> None:
        self._columns, self._calls, self._scores = moe.columns.to(x.device), calls, scores
        self._received: tuple[Tensor, Tensor] | None = None
        # The experts get gradients even if `x` needs none: the anchor keeps the call in the graph, and the
        # scores keep it in a `backward(inputs=...)` that names the gate.
        anchor = torch.empty(0, requires_grad=True)
        self._sent: Tensor = _Send.apply(x, anchor, scores, calls)

    def result(self) -> Tensor:
        """Waits for the experts, and returns what `RemoteMoE.forward` would have."""
        experts, outputs = self._receive()  # [N, K], [N, K, W]
        scores = self._scores.gather(1, self._columns[experts].flatten(1))  # [N, K·axes]
        scores = scores.unflatten(1, (self._calls.top_k, -1)).sum(2)  # [N, K]
        # A token with no answer at all gets even weights, on outputs that are zero.
        weights = scores.masked_fill(experts < 0, torch.finfo(scores.dtype).min).softmax(1)
        mixed: Tensor = (weights.unsqueeze(2) * outputs).sum(1)  # [N, W]
        return mixed.reshape(self._sent.shape).to(self._sent.dtype)

    def experts(self) -> Tensor:
        """Waits, and returns `[..., K]`: places in `swarm.experts(layer)`, or -1 where a call failed."""
        return self._receive()[0].reshape(*self._sent.shape[:-1], self._calls.top_k)

    def _receive(self) -> tuple[Tensor, Tensor]:
        if self._received is None:
            # It is kept, so it must be in the graph even if the first look at it is under `no_grad`.
            sent = self._sent
            with torch.inference_mode(sent.is_inference()), torch.set_grad_enabled(sent.requires_grad):
                self._received = _Receive.apply(sent, self._calls)
        return self._received


@dataclass(eq=False)
class _Calls:
    batch: tuple[int, int]
    """Identifies the module and its input."""
    connection: _native.Connection
    forward: _native.ForwardCalls
    visits: Visits
    top_k: int
    partial_gradients: bool
    tickets: _native.BatchTickets | None = None
    backward: _native.BackwardCalls | None = None
    outcome: tuple[Tensor, Tensor] | CallError | None = None

    def wait(self) -> tuple[Tensor, Tensor]:
        """Each slot's expert and output, which are the same however often they are asked for."""
        if self.outcome is None:
            try:
                experts, outputs, self.tickets = self.forward.wait()
            except CallError as error:
                # A copy has no traceback, which would keep the failed pass's graph alive.
                self.outcome = copy.copy(error)
                raise
            self.outcome = torch.from_numpy(experts), torch.from_numpy(outputs)
            with _lock:
                self.visits.asked += len(experts)
                self.visits.answered += int((experts >= 0).sum())
        if isinstance(self.outcome, CallError):
            raise copy.copy(self.outcome)
        return self.outcome


_lock = threading.Lock()
_in_graphs: weakref.WeakSet[_Calls] = weakref.WeakSet()


def _first_calls(batch: tuple[int, int]) -> _Calls:
    """Those of the pass that is being recomputed. New calls could reach other experts, or other weights."""
    with _lock:
        found = [calls for calls in _in_graphs if calls.batch == batch and calls.backward is None]
    found = [calls for calls in found if not isinstance(calls.outcome, CallError)] or found
    if len(found) != 1:
        raise RuntimeError(
            "RemoteMoE can't tell which forward pass is being recomputed. Give `checkpoint` "
            "use_reentrant=False and a deterministic function, and keep no other graph of the same batch"
        )
    return found[0]


class _BackwardPass(threading.local):
    unawaited: weakref.ref[_Calls] | None = None
    """The last batch whose gradients this thread has sent, until it waits for any."""


_pass = _BackwardPass()


# Sending and receiving are two nodes of the graph, and going backward they swap jobs. Autograd runs later
# nodes first, so it sends the gradients of all batches in flight before it waits for any.


class _Send(torch.autograd.Function):
    @staticmethod
    def forward(ctx: Any, x: Tensor, _anchor: Tensor, _scores: Tensor, calls: _Calls) -> Tensor:
        ctx.calls = calls
        return x.new_zeros(()).expand(x.shape)

    @staticmethod
    def backward(ctx: Any, like: Tensor) -> tuple[Tensor, None, None, None]:
        _pass.unawaited = None
        must_be_whole = ctx.needs_input_grad[0] and not ctx.calls.partial_gradients
        gradients, taken = ctx.calls.backward.wait(must_be_whole)
        with _lock:
            ctx.calls.visits.learned += taken
        by_slot = torch.from_numpy(gradients).view(*like.shape[:-1], ctx.calls.top_k, like.shape[-1])
        return _FirstDerivative.apply(by_slot.sum(-2).to(like), like), None, None, None


class _Receive(torch.autograd.Function):
    @staticmethod
    def forward(ctx: Any, sent: Tensor, calls: _Calls) -> tuple[Tensor, Tensor]:
        ctx.calls, ctx.shape = calls, sent.shape
        experts, outputs = calls.wait()
        by_token = experts.reshape(-1, calls.top_k).to(sent.device, copy=True)  # [N, K]
        ctx.mark_non_differentiable(by_token)
        return by_token, outputs.reshape(*by_token.shape, sent.shape[-1]).to(sent).detach()

    @staticmethod
    def backward(ctx: Any, _experts: Tensor, gradient: Tensor) -> tuple[Tensor, None]:
        # A pass through several batches is the trainer here, and holds each back until there is room for it.
        if _pass.unawaited is not None and _pass.unawaited() is not None:
            ctx.calls.connection.wait_for_link()
        asked = time.monotonic()
        rows = as_rows(to_numpy(gradient), ctx.shape[-1], "the gradient")
        ctx.calls.backward = _native.BackwardCalls(ctx.calls.tickets, rows, time.monotonic() - asked)
        _pass.unawaited = weakref.ref(ctx.calls)
        return _FirstDerivative.apply(gradient.new_zeros(()), gradient).expand(ctx.shape), None


class _FirstDerivative(torch.autograd.Function):
    """Ties a gradient to the one that it came from, so that no second derivative can pass the experts by."""

    @staticmethod
    def forward(ctx: Any, gradient: Tensor, _source: Tensor) -> Tensor:
        return gradient.detach()

    @staticmethod
    def backward(ctx: Any, _gradient: Tensor) -> None:
        raise RuntimeError("RemoteMoE has no second derivative, since the experts give only first ones")


def to_numpy(tensor: Tensor) -> Numbers:
    return tensor.detach().to("cpu", torch.float32).numpy()
