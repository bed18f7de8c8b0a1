"""What the wire does to calls, pushes and served weights, after `eden.rs`, `power_sgd.rs` and `delta.rs`."""

import functools
import itertools
from typing import Any

import torch
from torch import Tensor

from .device import DEVICE, HALF, compiled

# The Lloyd-Max levels for a standard normal number's magnitude, by bits.
LEVELS = {1: (0.7979,), 2: (0.4528, 1.5104), 3: (0.2451, 0.7560, 1.3440, 2.1520)}
PUSH_BITS = 3
RESIDUAL_DECAY = 0.97
# A residual is cleared after 16 versions, and a shard takes 4 steps between one trainer's pushes.
RESIDUAL_PUSHES = 4
INT8_GROUP = 64


@functools.cache
def rotation(width: int) -> Tensor:
    random = torch.randn(width, width, generator=torch.Generator().manual_seed(0))
    turn: Tensor = torch.linalg.qr(random).Q
    return turn.to(DEVICE, HALF)


@compiled
def through_levels(rows: Tensor, turn: Tensor, bits: int, unbiased: bool) -> Tensor:
    signs = torch.where(torch.rand(rows.shape, device=rows.device) < 0.5, -1, 1).to(HALF)
    turned = ((rows.to(HALF) * signs) @ turn).float()
    square = turned.square().mean(-1, keepdim=True)
    size = turned.abs() * (square + 1e-36).rsqrt()
    coded = torch.full_like(size, LEVELS[bits][0])
    for low, high in itertools.pairwise(LEVELS[bits]):
        coded = coded + (size > (low + high) / 2) * (high - low)
    coded = torch.where(turned < 0, -coded, coded)
    overlap = (coded * turned).mean(-1, keepdim=True)
    scale = square / (overlap + 1e-36) if unbiased else overlap / coded.square().mean(-1, keepdim=True)
    return (((coded * scale).to(HALF) @ turn.T) * signs).to(rows.dtype)


def quantized(rows: Tensor, bits: int, unbiased: bool = False) -> Tensor:
    """Rows as they arrive. The scale gives the least error, or else no bias, which gradients need."""
    return through_levels(rows.contiguous(), rotation(rows.shape[-1]), bits, unbiased) if bits else rows


class Crossing(torch.autograd.Function):
    """Rows cross the wire one way, and their gradients the other, where a share of those is lost."""

    @staticmethod
    def forward(context: Any, rows: Tensor, bits: int, gradient_bits: int, lost: float) -> Tensor:
        context.way_back = gradient_bits, lost
        return quantized(rows, bits).view_as(rows)

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor, None, None, None]:
        bits, lost = context.way_back
        if lost:
            gradient = gradient * (torch.rand(len(gradient), 1, device=DEVICE) >= lost)
        return quantized(gradient, bits, unbiased=True), None, None, None


def orthonormal(columns: Tensor) -> tuple[Tensor, Tensor]:
    """Q, and R's diagonal, for a batch of matrices, by Cholesky QR, which a card does in a few kernels."""
    lengths = columns.norm(dim=1, keepdim=True) + 1e-30
    unit = (columns / lengths).double()
    identity = torch.eye(unit.shape[2], device=DEVICE, dtype=torch.double)
    lower = torch.linalg.cholesky_ex(unit.mT @ unit + 1e-9 * identity).L
    inverse = torch.linalg.solve_triangular(lower, identity.expand_as(lower), upper=False)
    return (unit @ inverse.mT).float(), lengths * lower.diagonal(dim1=1, dim2=2)[:, None].float()


class Pusher:
    """PowerSGD with error feedback, for each trainer and each shard of one kind of matrix."""

    def __init__(self, rank: int, shard_rows: int) -> None:
        self.rank, self.shard_rows = min(rank, shard_rows), shard_rows
        self.residuals: dict[int, Tensor] = {}

    def push(self, gradients: Tensor, cohort: int, turnaround: int) -> Tensor:
        """What owners get of a cohort's gradients, `[count, trainers, rows, columns]`, summed."""
        count, trainers, rows, columns = gradients.shape
        if cohort in self.residuals:
            is_kept = (torch.arange(trainers, device=DEVICE) + turnaround) % RESIDUAL_PUSHES != 0
            gradients.addcmul_(self.residuals[cohort], is_kept.to(HALF)[:, None, None], value=RESIDUAL_DECAY)
        self.residuals[cohort] = gradients
        shards = gradients.view(-1, self.shard_rows, columns)

        # The card's kernels want a multiple of 8 columns, so the rest are zeros.
        start = torch.randn(len(shards), columns, -(-self.rank // 8) * 8, device=DEVICE, dtype=HALF)
        start[:, :, self.rank :] = 0
        left = orthonormal((shards @ start).float())[0].to(HALF)
        left = orthonormal((shards @ (shards.mT @ left)).float())[0].to(HALF)
        right = quantized((left.mT @ shards).flatten(0, 1), PUSH_BITS).view(len(shards), -1, columns)
        shards.baddbmm_(left, right, alpha=-1)

        def by_shard(factor: Tensor) -> Tensor:
            return factor.view(count, trainers, -1, *factor.shape[1:]).transpose(1, 2).flatten(2, 3)

        return torch.matmul(by_shard(left.mT).mT, by_shard(right)).view(count, rows, columns)


@compiled
def to_int8(weights: Tensor) -> Tensor:
    groups = weights.reshape(-1, INT8_GROUP)
    step = groups.abs().amax(1, keepdim=True) / 127 + 1e-30
    return ((groups / step).round() * step).view_as(weights)


def follow(served: Tensor, master: Tensor, share: float) -> Tensor:
    """Moves the share of each part's served weights that lag most, going by a sample of them."""
    gaps = (master - served).abs()
    sample = gaps.flatten(1)[:, torch.randint(gaps[0].numel(), (4096,), device=DEVICE)]
    least = sample.topk(max(1, round(4096 * share)), sorted=False).values.amin(1)
    return torch.where(gaps >= least[:, None, None], to_int8(master.flatten()).view_as(master), served)
