"""The trunk's pushes and deltas. One program has one shard of `R` rows and `C` columns."""

import triton
import triton.language as tl
from triton.language import constexpr, tensor

from .columns import TURNAROUND, VERSION
from .common import HALF, orthonormal, product, seed_of, uniform
from .launching import Kernel
from .optimizer import remaining_variance

RANK_MAX = constexpr(16)


@Kernel
def push(
    GRADIENTS: tensor,
    RESIDUALS: tensor,
    SUMS: tensor,
    RANKS: tensor,
    NOW: tensor,
    salt: tensor,
    stride: tensor,
    fan_in: tensor,
    every: tensor,
    lifetime: tensor,
    decay: tensor,
    error: tensor,
    R: constexpr,
    C: constexpr,
) -> None:
    """Adds one sender's push, as in PowerSGD, to the one of `SUMS` that it shares with `fan_in` others.

    A rank between whole numbers is drawn. Rounding the long factor is modelled as noise, with the squared
    `error` of Lloyd-Max levels.
    """
    shard, sender, p = tl.program_id(0), tl.program_id(1), tl.arange(0, RANK_MAX)[:, None]
    at = shard * R * C + tl.arange(0, R)[:, None] * C + tl.arange(0, C)[None, :]
    own, age = sender.to(tl.int64) * stride, sender + tl.load(NOW + TURNAROUND).to(tl.int32)
    g = tl.load(GRADIENTS + own + at).to(tl.float32)
    # A residual is cleared only just after a push, so that no gradient goes without one.
    if (age + shard % every) % (lifetime // every * every) != 0:
        g += decay * tl.load(RESIDUALS + own + at).to(tl.float32)
    if (age + shard + 1) % every == 0:
        seed = seed_of(NOW, salt + sender * 4096 + shard)
        rank = tl.minimum((tl.load(RANKS + shard) * every + uniform(seed + 1, shard)).to(tl.int32), RANK_MAX)
        unit = (g * tl.rsqrt(tl.sum(g * g) + 1e-30)).to(HALF)
        long = p * C + tl.arange(0, C)[None, :]
        start = tl.where(p < rank, uniform(seed, long) - 0.5, 0.0)
        left, _ = orthonormal(product(start, tl.trans(unit)), rank, RANK_MAX)
        left = product(product(left, unit), tl.trans(unit))
        # A gradient of lower rank than the push, as an embedding's can be, would leave only rounding errors.
        nudge = tl.where(p < rank, uniform(seed + 3, p * R + tl.arange(0, R)[None, :]) - 0.5, 0.0) * 1e-5
        left += nudge * (tl.sum(tl.abs(unit.to(tl.float32)), 1) > 0).to(tl.float32)[None, :]
        left, lengths = orthonormal(left, rank, RANK_MAX)
        left = tl.where(lengths[:, None] > 1e-6, left, 0.0)
        right = product(left, g)
        noise = tl.sqrt(12 * error * (1 - error) * tl.sum(right * right, 1) / C)[:, None]
        sent = product(tl.trans(left), (1 - error) * right + noise * (uniform(seed + 2, long) - 0.5))
        tl.atomic_add(SUMS + (sender // fan_in).to(tl.int64) * stride + at, sent, sem="relaxed")
        g -= sent
    tl.store(RESIDUALS + own + at, g)


@triton.jit
def times_covariance(v: tensor, basis: tensor, rest: tensor, more: tensor) -> tensor:
    return v * rest + tl.sum(basis * (tl.sum(basis * v[None, :], 1) * more)[:, None], 0)


@Kernel
def follow(
    AIM: tensor,
    PUBLISHED: tensor,
    SERVED: tensor,
    BASIS: tensor,
    VARIANCES: tensor,
    SECOND: tensor,
    PRODUCTS: tensor,
    NOW: tensor,
    damping: tensor,
    R: constexpr,
    C: constexpr,
    P: constexpr,
) -> None:
    """Moves `PUBLISHED` toward `AIM` by outer products of 4 and 2 bits, first where the loss is sensitive.

    `PRODUCTS` is each shard's allowance for a version. `SERVED` gets the result in half precision.
    """
    shard, r, c, p = tl.program_id(0), tl.arange(0, R), tl.arange(0, C), tl.arange(0, P)
    at = shard * R * C + r[:, None] * C + c[None, :]
    aim = tl.load(AIM + at)
    gap = aim - tl.load(PUBLISHED + at)
    basis = tl.load(BASIS + shard * P * C + p[:, None] * C + c[None, :])
    variances, second = tl.load(VARIANCES + shard * P + p), tl.load(SECOND + shard * R + r)
    rest = remaining_variance(variances, C, P)
    more = tl.maximum(variances, rest) - rest
    weights = tl.sqrt(second / (tl.sum(second, 0) / R + 1e-30) + 0.01)
    each, version = tl.load(PRODUCTS + shard), tl.load(NOW + VERSION) + shard
    for i in range((each * (version + 1)).to(tl.int32) - (each * version).to(tl.int32)):
        right = uniform(seed_of(NOW, 50 + i), shard * C + c) - 0.5
        left, sums = tl.zeros((R,), tl.float32), tl.zeros((C,), tl.float32)
        for _ in range(3):
            left = tl.sum(gap * times_covariance(right, basis, rest + damping, more)[None, :], 1)
            left = tl.floor(left * (7 / (tl.max(tl.abs(left), 0) + 1e-30)) + 0.5)
            sums = tl.sum(gap * (left * weights)[:, None], 0)
            right = tl.where(sums * sums > tl.sum(sums * sums, 0) / C, 3.0, 1.0) * tl.where(
                sums < 0, -1.0, 1.0
            )
        weighted = times_covariance(right, basis, rest + damping, more)
        power = tl.sum(left * left * weights, 0) * tl.sum(right * weighted, 0)
        gap -= (tl.sum(sums * weighted, 0) / (power + 1e-30) * left)[:, None] * right[None, :]
    tl.store(PUBLISHED + at, aim - gap)
    tl.store(SERVED + at, aim - gap)
