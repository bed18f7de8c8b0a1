"""The trunk, but for its products. `W` is the width, `C` a convolution's channels and `T` the context."""

import triton
import triton.language as tl
from triton.language import constexpr, tensor

from .launching import Kernel


@Kernel
def norm_forward(H: tensor, X: tensor, INVERSE: tensor, W: constexpr) -> None:
    n = tl.program_id(0) * 16 + tl.arange(0, 16)
    at = n[:, None] * W + tl.arange(0, W)[None, :]
    h = tl.load(H + at).to(tl.float32)
    inverse = tl.rsqrt(tl.sum(h * h, 1) / W + 1e-6)
    tl.store(X + at, h * inverse[:, None])
    tl.store(INVERSE + n, inverse)


@Kernel
def norm_backward(DH: tensor, DX: tensor, X: tensor, INVERSE: tensor, W: constexpr) -> None:
    """Adds to `DH`."""
    n = tl.program_id(0) * 16 + tl.arange(0, 16)
    at = n[:, None] * W + tl.arange(0, W)[None, :]
    x, dx = tl.load(X + at).to(tl.float32), tl.load(DX + at).to(tl.float32)
    dh = (dx - x * (tl.sum(dx * x, 1) / W)[:, None]) * tl.load(INVERSE + n)[:, None]
    tl.store(DH + at, tl.load(DH + at).to(tl.float32) + dh)


@triton.jit
def convolved(WIDE: tensor, TAPS: tensor, n: tensor, c: tensor, C: constexpr, T: constexpr) -> tensor:
    """A row of `WIDE` has the gate's channels, and then those to convolve."""
    mixed = tl.load(WIDE + n * 2 * C + C + c).to(tl.float32) * tl.load(TAPS + 3 * C + c)
    for lag in tl.static_range(1, 4):
        u = tl.load(WIDE + (n - lag) * 2 * C + C + c, mask=n % T >= lag, other=0.0)
        mixed += u.to(tl.float32) * tl.load(TAPS + (3 - lag) * C + c)
    return mixed


@Kernel
def convolution_forward(WIDE: tensor, TAPS: tensor, Y: tensor, C: constexpr, T: constexpr) -> None:
    n, c = tl.program_id(0) * 8 + tl.arange(0, 8)[:, None], tl.arange(0, C)[None, :]
    m, z = convolved(WIDE, TAPS, n, c, C, T), tl.load(WIDE + n * 2 * C + c).to(tl.float32)
    p = m * tl.sigmoid(m) * z * tl.sigmoid(z)
    tl.store(Y + n * C + c, p * tl.rsqrt(tl.sum(p * p, 1) / C + 1e-6)[:, None])


@Kernel
def gating_backward(
    WIDE: tensor, TAPS: tensor, DY: tensor, DWIDE: tensor, C: constexpr, T: constexpr
) -> None:
    """Overwrites `DY` with the gradient of what `convolved` gave."""
    n, c = tl.program_id(0) * 8 + tl.arange(0, 8)[:, None], tl.arange(0, C)[None, :]
    m, z = convolved(WIDE, TAPS, n, c, C, T), tl.load(WIDE + n * 2 * C + c).to(tl.float32)
    sm, sz = tl.sigmoid(m), tl.sigmoid(z)
    p = m * sm * z * sz
    inverse = tl.rsqrt(tl.sum(p * p, 1) / C + 1e-6)[:, None]
    y, dy = p * inverse, tl.load(DY + n * C + c).to(tl.float32)
    dp = (dy - y * (tl.sum(dy * y, 1) / C)[:, None]) * inverse
    tl.store(DWIDE + n * 2 * C + c, dp * m * sm * sz * (1 + z * (1 - sz)))
    tl.store(DY + n * C + c, dp * z * sz * sm * (1 + m * (1 - sm)))


@Kernel
def taps_backward(
    WIDE: tensor, TAPS: tensor, DM: tensor, DWIDE: tensor, DTAPS: tensor, C: constexpr, T: constexpr
) -> None:
    n = tl.program_id(0) * 64 + tl.arange(0, 64)[:, None]
    channels = tl.program_id(1) * 64 + tl.arange(0, 64)
    c = channels[None, :]
    u, du = tl.load(WIDE + n * 2 * C + C + c).to(tl.float32), tl.zeros((64, 64), tl.float32)
    for lag in tl.static_range(4):
        dm = tl.load(DM + (n + lag) * C + c, mask=n % T + lag < T, other=0.0).to(tl.float32)
        du += dm * tl.load(TAPS + (3 - lag) * C + c)
        tl.atomic_add(DTAPS + (3 - lag) * C + channels, tl.sum(dm * u, 0), sem="relaxed")
    tl.store(DWIDE + n * 2 * C + C + c, du)


@Kernel
def squared_relu_forward(X: tensor) -> None:
    at = tl.program_id(0) * 2048 + tl.arange(0, 2048)
    x = tl.maximum(tl.load(X + at).to(tl.float32), 0.0)
    tl.store(X + at, x * x)


@Kernel
def squared_relu_backward(Y: tensor, DY: tensor) -> None:
    at = tl.program_id(0) * 2048 + tl.arange(0, 2048)
    tl.store(DY + at, tl.load(DY + at).to(tl.float32) * 2 * tl.sqrt(tl.load(Y + at).to(tl.float32)))


@Kernel
def cross_entropy(LOGITS: tensor, TARGETS: tensor, LOSS: tensor, VOCAB: constexpr) -> None:
    """Overwrites the logits with their gradient."""
    n, c = tl.program_id(0).to(tl.int64), tl.arange(0, VOCAB)
    x = tl.load(LOGITS + n * VOCAB + c).to(tl.float32)
    x -= tl.max(x, 0)
    p, hit = tl.exp(x), c == tl.load(TARGETS + n).to(tl.int32)
    total = tl.sum(p, 0)
    tl.store(LOSS + n, tl.log(total) - tl.sum(tl.where(hit, x, 0.0), 0))
    tl.store(LOGITS + n * VOCAB + c, p * (1 / total) - tl.where(hit, 1.0, 0.0))
