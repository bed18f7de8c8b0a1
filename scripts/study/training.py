"""One run. Nothing in a turnaround waits for the card, so it can be captured as a CUDA graph."""

import torch
from torch import Tensor

from .device import DEVICE, zeros
from .model import Model
from .schedule import schedule
from .settings import TICKS, Settings

HELD_OUT_WINDOWS = 2048


def cut(windows: Tensor, s: Settings) -> Tensor:
    """To the run's context, if that is shorter than the corpus's."""
    return windows.unfold(1, s.context + 1, s.context).flatten(0, 1)


class Training:
    def __init__(self, s: Settings, windows: Tensor) -> None:
        torch.manual_seed(s.seed)
        windows = cut(windows, s)
        ticks, each = s.turnarounds * TICKS, s.tokens_in_tick // s.context
        if ticks * each > len(windows):
            raise ValueError(f"the run needs {ticks * each:,} windows, and the corpus has {len(windows):,}")
        self.s, self.windows = s, windows
        self.order = torch.randperm(len(windows))[: ticks * each].view(ticks, each).to(DEVICE)
        self.schedule, self.clock = schedule(s), zeros(1, dtype=torch.long)
        self.now, self.curve = torch.zeros_like(self.schedule[0]), zeros(ticks)
        self.model = Model(s, self.now)

    def tick(self, tick: int) -> None:
        torch.index_select(self.schedule, 0, self.clock, out=self.now[None])
        losses = self.model.losses(self.windows.index_select(0, self.order.index_select(0, self.clock)[0]))
        self.curve.index_copy_(0, self.clock, losses.mean()[None])
        self.model.trunk.learn(tick, self.now)
        if self.model.experts:
            self.model.experts.learn(tick, self.now)
        self.clock += 1

    def turnaround(self) -> None:
        for tick in range(TICKS):
            self.tick(tick)

    def score(self, windows: Tensor) -> float:
        """The loss of the served weights, which are those that a swarm saves."""
        windows = cut(windows, self.s)
        parts = windows[torch.arange(HELD_OUT_WINDOWS) * len(windows) // HELD_OUT_WINDOWS].split(64)
        return torch.cat([self.model.losses(part, scoring=True) for part in parts]).mean().item()

    def result(self, held_out: dict[str, Tensor]) -> dict[str, object]:
        losses = {part: self.score(windows) for part, windows in held_out.items()}
        figures = {"loss": sum(losses.values()) / len(losses)} | losses
        figures |= self.model.experts.balance() if self.model.experts else {}
        curve = [round(tenth.mean().item(), 3) for tenth in self.curve.cpu().chunk(10)]
        return {**{key: round(value, 4) for key, value in figures.items()}, "curve": curve}
