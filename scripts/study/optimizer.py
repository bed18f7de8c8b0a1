"""The owners' optimizer, after `optimizer.rs`, for all the parts of one kind of matrix at once."""

import math

import torch
from torch import Tensor

from .device import DEVICE, HALF
from .layout import Kind
from .settings import Settings
from .wire import follow, follow_low_rank, needs, orthonormal, to_int8

NESTEROV_WEIGHT = 0.35
SECOND_MOMENT_HORIZON = 5.0
WEIGHT_DECAY = 0.003
SHARD_CRITICAL_BATCH_TOKENS = 4000
DAMPING = 0.03


def sizes(parts: Tensor) -> Tensor:
    norms: Tensor = torch.linalg.vector_norm(parts, dim=(1, 2), keepdim=True)
    return norms + 1e-15


def orthogonalized(parts: Tensor) -> Tensor:
    """Muon's Newton-Schulz iterations. The result's entries have a root mean square of 1."""
    x, is_tall = (parts / sizes(parts)).to(HALF), parts.shape[1] > parts.shape[2]
    for _ in range(4):
        gram = x.mT @ x if is_tall else x @ x.mT
        factor = torch.baddbmm(gram, gram, gram, beta=-4.7750, alpha=2.0315)
        factor.diagonal(dim1=1, dim2=2).add_(3.4445)
        x = x @ factor if is_tall else factor @ x
    return x * (math.sqrt(x[0].numel()) / sizes(x).float())


class Preconditioner:
    """Whitens each part's inputs, going by a low-rank EMA of its gradients' covariance."""

    def __init__(self, parts: int, columns: int, rank: int) -> None:
        rank = min(rank, columns // 2)
        self.basis = orthonormal(torch.randn(parts, columns, rank, device=DEVICE))[0]
        self.variances = torch.zeros(parts, 1, rank, device=DEVICE)

    def update(self, gradient: Tensor, rate: float) -> None:
        new = gradient.mT @ (gradient @ self.basis) * (rate * gradient.shape[2] / sizes(gradient).square())
        self.basis, self.variances = orthonormal(new + self.basis * ((1 - rate) * self.variances + 1e-3))

    def apply(self, rows: Tensor) -> Tensor:
        """Overwrites `rows`."""
        _, columns, rank = self.basis.shape
        rest = (columns - self.variances.sum(2, keepdim=True)).clamp(min=0) / (columns - rank)
        gain = (rest + DAMPING).rsqrt()
        along = (rows @ self.basis) * ((self.variances.maximum(rest) + DAMPING).rsqrt() - gain)
        return rows.mul_(gain).baddbmm_(along, self.basis.mT)


class Owner:
    """Steps `served` in place. A step stands for `share` of a turnaround."""

    def __init__(self, s: Settings, kind: Kind, served: Tensor, share: float) -> None:
        self.s, self.kind, self.share, self.age = s, kind, share, 0.0
        self.served = served.view(-1, kind.part_rows(s), kind.columns)
        self.master = self.served.to(torch.float32, copy=True)
        # The served weights before they are rounded to bfloat16, which would hide small gaps.
        lags = s.delta_share < 1 and not kind.is_expert and kind.name not in s.exact_deltas
        # A shard of one column is so small that its whole allowance covers it.
        self.published = self.master.clone() if lags and kind.columns > 1 else None
        self.momentum = torch.zeros_like(self.master)
        self.velocity = torch.zeros_like(self.master) if s.lead and not kind.is_expert else None
        self.second_moments = torch.zeros_like(self.master[:, :, :1])
        self.preconditioner = None
        if kind.columns > 1:
            self.preconditioner = Preconditioner(len(self.master), kind.columns, s.preconditioner_rank)

    def step(self, gradient: Tensor, progress: float) -> None:
        self.age += self.share
        gradient = gradient.reshape(self.master.shape).float()
        self.momentum.lerp_(gradient, self.ema_rate(1.5 * min(4, math.sqrt(1 + self.age / 10))))
        if self.preconditioner:
            self.preconditioner.update(gradient, self.ema_rate(SECOND_MOMENT_HORIZON))
        update = self.whiten(self.momentum.lerp(gradient, NESTEROV_WEIGHT))
        update = self.adam(update, self.whiten(gradient)) if self.kind.uses_adam else orthogonalized(update)
        factor = self.rate_factor(progress)
        change = self.whiten(update).mul_(-factor * self.rate())
        self.master.mul_(1 - factor * WEIGHT_DECAY).add_(change)
        if self.velocity is not None:
            self.velocity.lerp_(change / self.share, -math.expm1(-self.share))
        self.publish()

    def whiten(self, rows: Tensor) -> Tensor:
        return self.preconditioner.apply(rows) if self.preconditioner else rows

    def adam(self, update: Tensor, gradient: Tensor) -> Tensor:
        self.second_moments.lerp_(
            gradient.square().mean(2, keepdim=True), self.ema_rate(SECOND_MOMENT_HORIZON)
        )
        epsilon = 0.003 * self.second_moments.mean(1, keepdim=True).sqrt() + 1e-15
        return update / (self.second_moments.sqrt() + epsilon).maximum(
            update.square().mean(2, keepdim=True).sqrt()
        )

    def ema_rate(self, horizon: float) -> float:
        return math.expm1(-self.share / horizon) / math.expm1(-self.age / horizon)

    def rate(self) -> float:
        young = 1 / (1 + self.age / 4)
        if self.kind.name == "head_bias":
            return max(1.2 * young, self.kind.rate)
        unit = 1 / math.sqrt(self.kind.columns)
        if self.kind.name == "head":
            return min(self.kind.rate + 0.12 * young, 0.16 * self.s.vocabulary_rate) * unit
        return self.kind.rate * unit

    def rate_factor(self, progress: float) -> float:
        s = self.s
        rows, critical = float(s.batch * s.context), SHARD_CRITICAL_BATCH_TOKENS
        if self.kind.is_expert:
            rows, critical = rows * s.top_k / s.experts, s.expert_hidden
        decay = max(0.05, 1 / math.sqrt(1 + self.age / 200)) * max(0.05, 1 - progress)
        return s.rate * self.share * min(1, self.age) * decay / math.sqrt(1 + critical / rows)

    def publish(self) -> None:
        s = self.s
        aim = self.master if self.velocity is None else self.master + s.lead * self.velocity
        if self.published is not None and s.delta_rank:
            self.published = follow_low_rank(self.published, aim, s.delta_rank)
            self.served.copy_(self.published)
        elif self.published is not None:
            need = needs(self.momentum) if s.deltas_by_need and self.kind.uses_adam else 1.0
            self.published = follow(self.published, aim, s.delta_share * self.share * need, s.stride)
            self.served.copy_(self.published)
        else:
            self.served.copy_(to_int8(aim.flatten()).view_as(aim) if s.int8 else aim)
