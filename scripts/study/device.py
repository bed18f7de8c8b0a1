"""On a graphics card the study computes in bfloat16 and compiles its steps. On a processor, neither."""

from collections.abc import Callable
from typing import ParamSpec, TypeVar

import torch
import torch._dynamo.config
import torch._inductor.config

CUDA = torch.cuda.is_available()
DEVICE = torch.device("cuda" if CUDA else "cpu")
HALF = torch.bfloat16 if CUDA else torch.float32

P = ParamSpec("P")
R = TypeVar("R")

# Tiny numbers slow a processor down many times over.
torch.set_flush_denormal(True)
if CUDA:
    torch.set_float32_matmul_precision("high")
    # One process compiles for many runs' shapes. It shares the card, so timing kernels would tell it nothing.
    torch._dynamo.config.recompile_limit = 256
    torch._dynamo.config.accumulated_recompile_limit = 4096
    torch._inductor.config.shape_padding = False
    torch._inductor.config.triton.autotune_pointwise = False


def compiled(function: Callable[P, R]) -> Callable[P, R]:
    return torch.compile(function, dynamic=False) if CUDA else function
