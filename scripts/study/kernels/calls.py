"""The four messages of a visit, each rounded and perhaps lost. Sizes have the letters of `routing.py`.

Forward, a host gets a token's row once, and returns the mean of its experts' outputs, weighted by their
shares. Backward, it gets that mean's gradient, and returns the row's, with one number for each expert.
"""

import triton.language as tl
from triton.language import constexpr, tensor

from .common import quantized, seed_of, uniform
from .launching import Kernel

# Added to a site's salt, for each use of noise.
INPUT, OUTPUT, LOST_FORWARD = constexpr(0), constexpr(1), constexpr(2)
LOST_BACKWARD, OUTPUT_GRADIENT, INPUT_GRADIENT = constexpr(3), constexpr(4), constexpr(5)
AWAITED = constexpr(6)


@Kernel
def send(
    ASK: tensor,
    SENT: tensor,
    TURN: tensor,
    NOW: tensor,
    salt: tensor,
    bits: tensor,
    A: constexpr,
    E: constexpr,
    V: constexpr,
) -> None:
    message, c = tl.program_id(0) * 64 + tl.arange(0, 64), tl.arange(0, E)[None, :]
    x = tl.load(ASK + (message // V)[:, None] * A + c).to(tl.float32)
    x = quantized(x, message, seed_of(NOW, salt + INPUT), bits, TURN, False, E)
    tl.store(SENT + message[:, None] * E + c, x)


@Kernel
def mix_forward(
    OUT: tensor,
    WEIGHT: tensor,
    VISIT: tensor,
    REPLY: tensor,
    Y: tensor,
    TURN: tensor,
    NOW: tensor,
    salt: tensor,
    bits: tensor,
    lost: tensor,
    scale: tensor,
    E: constexpr,
    K: constexpr,
    V: constexpr,
) -> None:
    """The weights of the replies that arrive are scaled to add up to `scale`."""
    n, c = tl.program_id(0) * 16 + tl.arange(0, 16), tl.arange(0, E)
    slot = n[:, None] * K + tl.arange(0, K)[None, :]
    weight, visit = tl.load(WEIGHT + slot), tl.load(VISIT + slot)
    y, arrived = tl.zeros((16, E), tl.float32), tl.zeros((16,), tl.float32)
    out = tl.load(OUT + slot[:, :, None] * E + c[None, None, :])
    for v in range(V):
        own = tl.where(visit == v, weight, 0.0)
        total = tl.sum(own, 1)
        reply = tl.sum(out.to(tl.float32) * own[:, :, None], 1) / (total + 1e-20)[:, None]
        reply = quantized(reply, n * V + v, seed_of(NOW, salt + OUTPUT), bits, TURN, False, E)
        tl.store(REPLY + (n * V + v)[:, None] * E + c[None, :], reply)
        total = tl.where(uniform(seed_of(NOW, salt + LOST_FORWARD), n * V + v) >= lost, total, 0.0)
        y += reply * total[:, None]
        arrived += total
    tl.store(Y + n[:, None] * E + c[None, :], y * (scale / (arrived + 1e-12))[:, None])


@Kernel
def mix_backward(
    OUT: tensor,
    WEIGHT: tensor,
    VISIT: tensor,
    CHOSEN: tensor,
    REPLY: tensor,
    DY: tensor,
    DOUT: tensor,
    DASK: tensor,
    TURN: tensor,
    NOW: tensor,
    salt: tensor,
    bits: tensor,
    lost: tensor,
    scale: tensor,
    awaited: tensor,
    A: constexpr,
    E: constexpr,
    K: constexpr,
    V: constexpr,
    NUMBERS: constexpr,
) -> None:
    """Writes the gradients of the experts' outputs, and of the gate's scores."""
    n, c = tl.program_id(0) * 16 + tl.arange(0, 16), tl.arange(0, E)
    slot = n[:, None] * K + tl.arange(0, K)[None, :]
    weight, visit = tl.load(WEIGHT + slot), tl.load(VISIT + slot)
    answered = uniform(seed_of(NOW, salt + LOST_FORWARD), n[:, None] * V + visit) >= lost
    arrived = tl.sum(tl.where(answered, weight, 0.0), 1) + 1e-12
    dy = tl.load(DY + n[:, None] * E + c[None, :]).to(tl.float32) * (scale / arrived)[:, None]
    # For each slot: its weight's gradient, its visit's weight, and the gradient that its host received.
    dweight, totals = tl.zeros((16, K), tl.float32), tl.zeros((16, K), tl.float32)
    received = tl.zeros((16, K, E), tl.float32)
    for v in range(V):
        own = visit == v
        total = tl.sum(tl.where(own & answered, weight, 0.0), 1)
        reply = tl.load(REPLY + (n * V + v)[:, None] * E + c[None, :]).to(tl.float32)
        dweight = tl.where(own & answered, tl.sum(reply * dy, 1)[:, None], dweight)
        totals = tl.where(own, total[:, None], totals)
        g = dy * tl.where(uniform(seed_of(NOW, salt + LOST_BACKWARD), n * V + v) >= lost, total, 0.0)[:, None]
        g = quantized(g, n * V + v, seed_of(NOW, salt + OUTPUT_GRADIENT), bits, TURN, True, E)
        received = tl.where(own[:, :, None], g[:, None, :], received)
    dweight = tl.where(answered, dweight - (tl.sum(dweight * weight, 1) / arrived)[:, None], 0.0)
    at = slot[:, :, None] * E + c[None, None, :]
    share = tl.where(answered, weight / (totals + 1e-20), 0.0)
    tl.store(DOUT + at, received * share[:, :, None])
    if NUMBERS:
        # An expert's number is its output times the gradient that its host received.
        number = tl.sum(received * tl.load(OUT + at).to(tl.float32), 2)
        number = tl.where(
            uniform(seed_of(NOW, salt + AWAITED), n[:, None] * V + visit) < awaited, number, 0.0
        )
        for v in range(V):
            mean = tl.sum(tl.where(visit == v, number * share, 0.0), 1)
            dweight += tl.where((visit == v) & answered, (number - mean[:, None]) / (totals + 1e-20), 0.0)
    dscore, expert = (dweight * weight * (1 - weight))[:, :, None], tl.load(CHOSEN + slot)[:, :, None]
    j = tl.arange(0, 16)
    GATE = DASK + n[:, None] * A + A - 64 + j[None, :]
    tl.store(GATE, tl.sum(tl.where(expert % 16 == j[None, None, :], dscore, 0.0), 1))
    tl.store(GATE + 16, tl.sum(tl.where(expert // 16 % 16 == j[None, None, :], dscore, 0.0), 1))
    tl.store(GATE + 32, tl.sum(tl.where(expert // 256 == j[None, None, :], dscore, 0.0), 1))


@Kernel
def send_back(
    DX: tensor,
    VISIT: tensor,
    DASK: tensor,
    TURN: tensor,
    NOW: tensor,
    salt: tensor,
    bits: tensor,
    awaited: tensor,
    slots: tensor,
    A: constexpr,
    E: constexpr,
    CHUNKS: constexpr,
    K: constexpr,
    V: constexpr,
) -> None:
    n, c = tl.program_id(0) * 16 + tl.arange(0, 16), tl.arange(0, E)
    slot = n[:, None] * K + tl.arange(0, K)[None, :]
    visit, dx, total = tl.load(VISIT + slot), tl.zeros((16, K, E), tl.float32), tl.zeros((16, E), tl.float32)
    for _ in range(CHUNKS):
        dx += tl.load(DX + slot[:, :, None] * E + c[None, None, :]).to(tl.float32)
        DX += slots * E
    for v in range(V):
        g = tl.sum(tl.where((visit == v)[:, :, None], dx, 0.0), 1)
        g = tl.where(uniform(seed_of(NOW, salt + AWAITED), n * V + v)[:, None] < awaited, g, 0.0)
        total += quantized(g, n * V + v, seed_of(NOW, salt + INPUT_GRADIENT), bits, TURN, True, E)
    tl.store(DASK + n[:, None] * A + c[None, :], total)
