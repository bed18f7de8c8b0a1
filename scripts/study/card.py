"""Trains several runs at once on a card, each as a CUDA graph on its own stream."""

import gc
from collections import deque
from collections.abc import Iterator

import torch
from torch import Tensor

from .settings import settings_of
from .training import Training

# Turnarounds that wait on a stream, so that the card has work while another run is set up.
QUEUED = 12


class Job:
    """Its methods must be called on its own stream."""

    def __init__(self, name: str, windows: Tensor) -> None:
        self.name, self.training = name, Training(settings_of(name), windows)
        # The first turnaround compiles the kernels, which can't happen during a capture.
        self.training.turnaround()
        self.left = self.training.s.turnarounds - 1
        self.queued: deque[torch.Event] = deque()
        self.graph = torch.cuda.CUDAGraph()
        self.graph.capture_begin()
        self.training.turnaround()
        self.graph.capture_end()

    def advance(self) -> bool:
        """Whether the run is over."""
        while self.queued and self.queued[0].query():
            self.queued.popleft()
        if self.left and len(self.queued) < QUEUED:
            self.graph.replay()
            self.left -= 1
            self.queued.append(torch.cuda.current_stream().record_event())
        return not self.queued


def train_on_card(
    names: list[str], windows: Tensor, held_out: dict[str, Tensor], at_once: int
) -> Iterator[dict[str, object]]:
    torch.cuda.synchronize()
    waiting, streams = deque(names), [torch.cuda.Stream() for _ in range(at_once)]
    jobs: dict[int, Job] = {}
    while waiting or jobs:
        for number, stream in enumerate(streams):
            with torch.cuda.stream(stream):
                if number in jobs and jobs[number].advance():
                    yield {"name": jobs[number].name} | jobs.pop(number).training.result(held_out)
                    # Giving memory back stalls every stream, so it is done only when half is taken.
                    free, total = torch.cuda.mem_get_info()
                    if free < total / 2:
                        gc.collect()
                        torch.cuda.empty_cache()
                elif number not in jobs and waiting:
                    jobs[number] = Job(waiting.popleft(), windows)
