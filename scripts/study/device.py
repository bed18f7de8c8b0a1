"""The study runs on an NVIDIA card in bfloat16, or else on the processor in 32 bits."""

import torch
from torch import Tensor

CUDA = torch.cuda.is_available()
DEVICE = torch.device("cuda" if CUDA else "cpu")
HALF = torch.bfloat16 if CUDA else torch.float32


def zeros(*shape: int, dtype: torch.dtype = torch.float32) -> Tensor:
    return torch.zeros(shape, dtype=dtype, device=DEVICE)


def empty(*shape: int, dtype: torch.dtype = HALF) -> Tensor:
    return torch.empty(shape, dtype=dtype, device=DEVICE)


def uniform_weights(rows: int, columns: int, spread: float) -> Tensor:
    weights: Tensor = (torch.rand(rows, columns, device=DEVICE) - 0.5) * (12**0.5 * spread)
    return weights
