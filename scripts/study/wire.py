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
RANK_MAX = 32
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


def needs(shards: Tensor) -> Tensor:
    """The size of each shard's gradient over the mean, as `[shards, 1, 1]`."""
    sizes: Tensor = torch.linalg.vector_norm(shards, dim=(1, 2), keepdim=True).float()
    return sizes / (sizes.mean() + 1e-30)


class Pusher:
    """PowerSGD with error feedback, for each trainer and each shard of one kind of matrix."""

    def __init__(self, rank: int, shard_rows: int, by_need: bool = False) -> None:
        self.rank, self.shard_rows, self.by_need = min(rank, shard_rows), shard_rows, by_need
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
        most = RANK_MAX if self.by_need else -(-self.rank // 8) * 8
        start = torch.randn(len(shards), columns, most, device=DEVICE, dtype=HALF)
        ranks = (self.rank * needs(shards)).round().clamp(min=1) if self.by_need else self.rank
        start *= torch.arange(most, device=DEVICE) < ranks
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


def follow(served: Tensor, master: Tensor, share: float | Tensor, stride: float = 0.0) -> Tensor:
    """Moves the share of each part's served weights that lag most, going by a sample of them."""
    gaps = (master - served).abs()
    sample = gaps.flatten(1)[:, torch.randint(gaps[0].numel(), (4096,), device=DEVICE)]
    counts = (4096 * torch.as_tensor(share, device=DEVICE)).round().clamp(1, 4096).long().reshape(-1, 1)
    least = sample.topk(int(counts.max())).values.gather(1, (counts - 1).expand(len(sample), 1))[:, None]
    moved = served + (master - served).sign() * stride * least if stride else master
    return torch.where(gaps >= least, to_int8(moved.flatten()).view_as(master), served)


def follow_low_rank(served: Tensor, master: Tensor, rank: int) -> Tensor:
    """Adds the product of two vectors of four levels, `rank` times, each fitted to what is left."""

    def levels(vector: Tensor) -> Tensor:
        return vector.sign() * torch.where(vector.square() > vector.square().mean(1, keepdim=True), 3, 1)

    gap = master - served
    for _ in range(rank):
        right = torch.randn(len(gap), gap.shape[2], 1, device=DEVICE)
        for _ in range(3):
            left = levels(gap @ right)
            right = levels(gap.mT @ left)
        lengths = left.square().sum(1, keepdim=True) * right.square().sum(1, keepdim=True)
        gap.baddbmm_(left * (left.mT @ gap @ right) / (lengths + 1e-30), right.mT, alpha=-1)
    return to_int8((master - gap).flatten()).view_as(master)
