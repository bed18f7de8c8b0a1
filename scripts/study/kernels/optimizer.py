"""The owners' optimizer. One program steps one shard of `R` by `C`. `STEP` is its part of the schedule."""

import triton
import triton.language as tl
from triton.language import constexpr, tensor

from .columns import (
    BIAS_RATE,
    HAS_GRADIENT,
    MOMENTUM_RATE,
    RATE,
    SECOND_RATE,
    SHARE,
    SLOT_TO_READ,
    VELOCITY_RATE,
)
from .common import HALF, orthonormal, product
from .launching import Kernel

# The fresh gradient's share of an update, beside the momentum's.
NESTEROV = constexpr(0.35)
WEIGHT_DECAY = constexpr(0.003)


@triton.jit
def remaining_variance(variances: tensor, C: constexpr, P: constexpr) -> tensor:
    """In each direction outside the preconditioner's basis of `P` rows."""
    return tl.maximum(C - tl.sum(variances, 0), 0.0) / (C - min(P, C // 2))


@triton.jit
def whiten(x: tensor, basis: tensor, gain: tensor, more: tensor) -> tensor:
    return x * gain + product(product(x, tl.trans(basis)) * more[None, :], basis)


@triton.jit
def newton_schulz(w: tensor, R: constexpr, C: constexpr) -> tensor:
    """Muon's orthogonalization, scaled to a mean square of 1."""
    r, c = tl.arange(0, R), tl.arange(0, C)
    x = (w / (tl.sqrt(tl.sum(w * w)) + 1e-15)).to(HALF)
    for _ in range(4):
        if R > C:
            gram = tl.dot(tl.trans(x), x)
            diagonal = tl.where(c[:, None] == c[None, :], 3.4445, 0.0)
            x = product(x, 2.0315 * product(gram, gram) - 4.775 * gram + diagonal).to(HALF)
        else:
            gram = tl.dot(x, tl.trans(x))
            diagonal = tl.where(r[:, None] == r[None, :], 3.4445, 0.0)
            x = product(2.0315 * product(gram, gram) - 4.775 * gram + diagonal, x).to(HALF)
    w = x.to(tl.float32)
    return w * tl.rsqrt(tl.sum(w * w) / (R * C) + 1e-30)


@Kernel
def step_matrices(
    GRADIENT: tensor,
    MASTER: tensor,
    MOMENTUM: tensor,
    BASIS: tensor,
    VARIANCES: tensor,
    SECOND: tensor,
    VELOCITY: tensor,
    AIM: tensor,
    RATES: tensor,
    LEAD: tensor,
    STEP: tensor,
    ring_stride: tensor,
    damping: tensor,
    epsilon: tensor,
    R: constexpr,
    C: constexpr,
    P: constexpr,
    FLIPPED: constexpr,
    ADAM: constexpr,
    WHITENS_AFTER: constexpr,
    LEADS: constexpr,
) -> None:
    """Muon, or row-wise Adam, after a whitening. `AIM` gets the weights that should be served."""
    if tl.load(STEP + HAS_GRADIENT) > 0:
        shard, r, c, p = tl.program_id(0), tl.arange(0, R), tl.arange(0, C), tl.arange(0, P)
        if FLIPPED:
            at = shard * R * C + r[:, None] + c[None, :] * R
        else:
            at = shard * R * C + r[:, None] * C + c[None, :]
        g = tl.load(GRADIENT + tl.load(STEP + SLOT_TO_READ).to(tl.int64) * ring_stride + at).to(tl.float32)
        momentum = tl.load(MOMENTUM + at).to(tl.float32)
        momentum += (g - momentum) * tl.load(STEP + MOMENTUM_RATE)
        tl.store(MOMENTUM + at, momentum)
        update = (momentum + (g - momentum) * NESTEROV).to(HALF)
        second_rate, power = tl.load(STEP + SECOND_RATE), tl.sum(g * g) / C
        g = g.to(HALF)

        # The basis follows the inputs' covariance, by one power iteration in each step.
        OWN_BASIS = BASIS + shard * P * C + p[:, None] * C + c[None, :]
        basis, variances = tl.load(OWN_BASIS), tl.load(VARIANCES + shard * P + p)
        if power > 1e-24:
            fresh = product(product(basis, tl.trans(g)), g) * (second_rate / power)
            old = basis * ((1 - second_rate) * variances + 1e-3)[:, None]
            basis, variances = orthonormal(fresh + old, min(P, C // 2), P)
            tl.store(OWN_BASIS, basis)
            tl.store(VARIANCES + shard * P + p, variances)
        rest = remaining_variance(variances, C, P)
        gain = tl.rsqrt(rest + damping)
        more, narrow = tl.rsqrt(tl.maximum(variances, rest) + damping) - gain, basis.to(HALF)

        w = whiten(update.to(tl.float32), narrow, gain, more)
        if ADAM:
            white, second = whiten(g.to(tl.float32), narrow, gain, more), tl.load(SECOND + shard * R + r)
            second += (tl.sum(white * white, 1) / C - second) * second_rate
            tl.store(SECOND + shard * R + r, second)
            floor = tl.sqrt(second) + epsilon * tl.sqrt(tl.sum(second, 0) / R) + 1e-15
            w = w / tl.maximum(floor, tl.sqrt(tl.sum(w * w, 1) / C))[:, None]
        else:
            w = newton_schulz(w, R, C)
        rate = tl.load(STEP + RATE)
        if WHITENS_AFTER:
            w = whiten(w, narrow, gain, more)
        change = w * (-rate * tl.load(RATES + shard))
        master = tl.load(MASTER + at) * (1 - rate * WEIGHT_DECAY) + change
        tl.store(MASTER + at, master)
        if LEADS:
            velocity = tl.load(VELOCITY + at).to(tl.float32)
            velocity += (change / tl.load(STEP + SHARE) - velocity) * tl.load(STEP + VELOCITY_RATE)
            tl.store(VELOCITY + at, velocity)
            master += tl.load(LEAD + shard) * velocity
        tl.store(AIM + at, master)


@Kernel
def step_vectors(
    GRADIENT: tensor,
    MASTER: tensor,
    MOMENTUM: tensor,
    SECOND: tensor,
    STEP: tensor,
    taps: tensor,
    epsilon: tensor,
) -> None:
    """Adam, for the convolutions' `taps` and after them the head's bias."""
    if tl.load(STEP + HAS_GRADIENT) > 0:
        at = tl.program_id(0) * 1024 + tl.arange(0, 1024)
        g, momentum, second = tl.load(GRADIENT + at), tl.load(MOMENTUM + at), tl.load(SECOND + at)
        momentum += (g - momentum) * tl.load(STEP + MOMENTUM_RATE)
        second += (g * g - second) * tl.load(STEP + SECOND_RATE)
        update = momentum + (g - momentum) * NESTEROV
        update /= tl.maximum(
            tl.sqrt(second) + epsilon * tl.sqrt(tl.sum(second, 0) / 1024) + 1e-15, tl.abs(update)
        )
        tl.store(MOMENTUM + at, momentum)
        tl.store(SECOND + at, second)
        rate = tl.load(STEP + RATE) * tl.where(at < taps, 0.02, tl.load(STEP + BIAS_RATE))
        tl.store(MASTER + at, tl.load(MASTER + at) - update * rate)
