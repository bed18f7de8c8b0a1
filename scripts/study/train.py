"""One run. Time goes in ticks, in each of which one cohort of trainers computes its gradients."""

import collections
import dataclasses

import torch
from torch import Tensor

from .layout import Kind
from .model import Model
from .optimizer import Owner
from .settings import Settings
from .wire import Pusher

SHARD_STEPS_PER_TURNAROUND = 4
EXPERT_STEPS_PER_TURNAROUND = 2
# How far a routing bias moves in a turnaround when its expert's load is off by a factor of e.
BALANCE_GAIN = 0.2
# The sigmoid's slope at the scores that get chosen, roughly.
SIGMOID_SLOPE = 0.125
CURVE_POINTS = 8


class Inbox:
    """Carries one kind's gradients to their owner, late or not, and steps it when enough have come."""

    def __init__(self, s: Settings, kind: Kind, served: Tensor) -> None:
        turnaround = s.batch // s.tick
        is_late = s.late_experts if kind.is_expert else s.late_trunk
        steps = EXPERT_STEPS_PER_TURNAROUND if kind.is_expert else SHARD_STEPS_PER_TURNAROUND
        self.delay = turnaround if is_late else 0
        self.ticks_per_step = max(1, turnaround // steps) if is_late else turnaround
        self.owner = Owner(s, kind, served, self.ticks_per_step / turnaround)
        self.on_the_way: collections.deque[Tensor] = collections.deque()

    def send(self, gradient: Tensor, progress: float) -> None:
        self.on_the_way.append(gradient)
        if len(self.on_the_way) == self.delay + self.ticks_per_step:
            total = self.on_the_way.popleft()
            for _ in range(self.ticks_per_step - 1):
                total += self.on_the_way.popleft()
            self.owner.step(total, progress)


def train(model: Model, windows: Tensor) -> list[float]:
    """Trains on all the windows in order. Returns the training loss in each eighth of the run."""
    s, batches, losses = model.s, windows.split(model.s.tick), []
    cohorts = s.batch // s.tick
    inboxes = {kind: Inbox(s, kind, model.served[kind.name]) for kind in model.kinds}
    # A vector has no low rank, and is pushed whole.
    pushers = {
        kind: Pusher(s.push_rank, kind.part_rows(s), s.pushes_by_need and kind.uses_adam)
        for kind in model.kinds
        if s.push_rank and not kind.is_expert and kind.columns > 1 and kind.name not in s.exact_pushes
    }
    for tick, batch in enumerate(batches):
        loss, gradients = model.gradients(batch.long())
        losses.append(loss)
        for kind, inbox in inboxes.items():
            gradient = gradients.pop(kind.name)
            if kind in pushers:
                gradient = pushers[kind].push(gradient, tick % cohorts, tick // cohorts)
            elif not kind.is_expert:
                gradient = gradient.sum(1)
            inbox.send(gradient, tick / len(batches))
        if s.experts:
            excess = ((model.loads / model.loads.mean() + 0.25) / 1.25).log()
            model.routing_bias -= BALANCE_GAIN * (SIGMOID_SLOPE if s.sigmoid else 1) / cohorts * excess
    return [round(part.mean().item(), 4) for part in torch.stack(losses).chunk(CURVE_POINTS)]


def score(model: Model, windows: Tensor) -> Tensor:
    """Each token's loss with exact calls, as an export has them."""
    exact = dataclasses.replace(model.s, row_bits=(0, 0, 0, 0), lost=0.0)
    return torch.cat([model.losses(batch.long(), exact).detach() for batch in windows.split(exact.tick)])
