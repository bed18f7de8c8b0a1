"""Sends each launch to the card, or to the kernel's twin for a processor."""

import inspect
from collections.abc import Callable
from typing import Any

import triton

from ..device import CUDA
from . import processor


class Kernel:
    """A decorator, in place of `triton.jit`."""

    # Tests set this on a processor too, where Triton interprets.
    uses_triton = CUDA

    def __init__(self, function: Callable[..., None]) -> None:
        self.name, self.parameters = function.__name__, list(inspect.signature(function).parameters)
        # Triton would compile anew whenever one of these is 1, or a multiple of 16.
        counts = [name for name in self.parameters if name in ("salt", "fan_in", "every", "lifetime")]
        self.jitted = triton.jit(function, do_not_specialize=counts)

    def __getitem__(self, grid: tuple[int, ...]) -> Callable[..., None]:
        def launch(*given: Any, **named: Any) -> None:
            if self.uses_triton:
                self.jitted[grid](*given, **named)
            else:
                processor.launch(
                    self.name, *given, *(named[name] for name in self.parameters[len(given) :]), *grid
                )

        return launch
