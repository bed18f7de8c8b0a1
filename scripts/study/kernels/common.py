"""Seeded noise, products, Gram-Schmidt and rounding."""

import triton
import triton.language as tl
from triton.language import constexpr, tensor

from ..device import CUDA
from .columns import SEED

HALF = constexpr(tl.bfloat16 if CUDA else tl.float32)


@triton.jit
def scramble(x: tensor) -> tensor:
    x = x.to(tl.uint32)
    x = (x ^ (x >> 16)) * 0x7FEB352D
    x = (x ^ (x >> 15)) * 0x2C1B3C6D
    return x ^ (x >> 15)


@triton.jit
def seed_of(NOW: tensor, salt: tensor) -> tensor:
    return scramble(scramble(tl.load(NOW + SEED).to(tl.int32)) + tl.cast(salt, tl.int32).to(tl.uint32))


@triton.jit
def uniform(seed: tensor, index: tensor) -> tensor:
    return (scramble(scramble(index) + seed) >> 8).to(tl.int32).to(tl.float32) * (1.0 / 16777216)


@triton.jit
def product(a: tensor, b: tensor) -> tensor:
    return tl.dot(a.to(HALF), b.to(HALF))


@triton.jit
def orthonormal(rows: tensor, count: tensor, P: constexpr) -> tuple[tensor, tensor]:
    """Modified Gram-Schmidt on the first `count` of `P` rows. Returns them, and the lengths that they had."""
    p, lengths = tl.arange(0, P), tl.zeros((P,), tl.float32)
    for j in range(count):
        row = tl.sum(tl.where(p[:, None] == j, rows, 0.0), 0)
        dots = tl.sum(rows * row[None, :], 1)
        square = tl.sum(tl.where(p == j, dots, 0.0), 0) + 1e-24
        lengths = tl.where(p == j, tl.sqrt(square), lengths)
        rows -= tl.where(p > j, dots / square, 0.0)[:, None] * row[None, :]
    return rows * tl.where(p < count, 1 / (lengths + 1e-12), 0.0)[:, None], lengths


@triton.jit
def lloyd_max(size: tensor, bits: tensor) -> tensor:
    """The nearest level to the size of a standard normal number, with 1 to 4 bits."""
    if bits > 3.5:
        low = tl.where(
            size > 0.52245, tl.where(size > 0.7996, 0.9424, 0.6568), tl.where(size > 0.25825, 0.3881, 0.1284)
        )
        high = tl.where(
            size > 1.8435, tl.where(size > 2.401, 2.733, 2.069), tl.where(size > 1.437, 1.618, 1.256)
        )
        level = tl.where(size > 1.0992, high, low)
    else:
        three = tl.where(
            size > 1.05, tl.where(size > 1.748, 2.152, 1.344), tl.where(size > 0.50055, 0.756, 0.2451)
        )
        level = tl.where(
            bits > 2.5, three, tl.where(bits > 1.5, tl.where(size > 0.9816, 1.5104, 0.4528), 0.7979)
        )
    return level


@triton.jit
def quantized(
    x: tensor, message: tensor, seed: tensor, bits: tensor, TURN: tensor, UNBIASED: constexpr, E: constexpr
) -> tensor:
    """What arrives of each row, as in EDEN: random signs, the rotation `TURN`, and Lloyd-Max levels."""
    if bits > 0:
        c = tl.arange(0, E)
        turn = tl.load(TURN + c[:, None] * E + c[None, :])
        signs = tl.where(uniform(seed, message[:, None] * E + c[None, :]) < 0.5, -1.0, 1.0)
        turned = product(x * signs, turn)
        square = tl.sum(turned * turned, 1) / E
        coded = lloyd_max(tl.abs(turned) * tl.rsqrt(square + 1e-36)[:, None], bits)
        coded = tl.where(turned < 0, -coded, coded)
        overlap = tl.sum(coded * turned, 1) / E
        if UNBIASED:
            scale = square / (overlap + 1e-36)
        else:
            scale = overlap / (tl.sum(coded * coded, 1) / E)
        x = product(coded * scale[:, None], tl.trans(turn)) * signs
    return x
