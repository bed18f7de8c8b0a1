"""The experts' own arithmetic. Both of an expert's matrices are `[F, E]`: hidden units by latent width."""

import triton.language as tl
from triton.language import constexpr, tensor

from .columns import ADDS_TO_SLOT, SLOT_TO_FILL
from .common import HALF
from .launching import Kernel

# Hidden units are taken this many at a time.
CHUNK = constexpr(128)


@Kernel
def experts_forward(
    SENT: tensor,
    FIRST: tensor,
    SECOND: tensor,
    SLOT: tensor,
    MESSAGE: tensor,
    ROWS: tensor,
    ENDS: tensor,
    OUT: tensor,
    E: constexpr,
    F: constexpr,
) -> None:
    expert, c = tl.program_id(0), tl.arange(0, E)[None, :]
    end = tl.load(ENDS + expert)
    for start in range(end - tl.load(ROWS + expert) + tl.program_id(1) * 64, end, 64 * tl.num_programs(1)):
        r = start + tl.arange(0, 64)
        x = tl.load(SENT + tl.load(MESSAGE + r, mask=r < end, other=0)[:, None] * E + c)
        out = tl.zeros((64, E), tl.float32)
        for f in range(0, F, CHUNK):
            at = (expert * F + f + tl.arange(0, CHUNK)[:, None]) * E + c
            h = tl.maximum(tl.dot(x, tl.trans(tl.load(FIRST + at))), 0.0)
            out = tl.dot((h * h).to(HALF), tl.load(SECOND + at), out)
        tl.store(
            OUT + tl.load(SLOT + r, mask=r < end, other=0)[:, None] * E + c, out, mask=(r < end)[:, None]
        )


@Kernel
def experts_backward(
    SENT: tensor,
    DOUT: tensor,
    FIRST: tensor,
    SECOND: tensor,
    SLOT: tensor,
    MESSAGE: tensor,
    ROWS: tensor,
    ENDS: tensor,
    DX: tensor,
    DFIRST: tensor,
    DSECOND: tensor,
    NOW: tensor,
    slots: tensor,
    ring_stride: tensor,
    E: constexpr,
    F: constexpr,
) -> None:
    """One program has one chunk of one expert. `DX` gets a part for each chunk."""
    expert, chunk, c = tl.program_id(1), tl.program_id(0), tl.arange(0, E)[None, :]
    at = (expert * F + chunk * CHUNK + tl.arange(0, CHUNK)[:, None]) * E + c
    first, second = tl.load(FIRST + at), tl.load(SECOND + at)
    dfirst, dsecond = tl.zeros((CHUNK, E), tl.float32), tl.zeros((CHUNK, E), tl.float32)
    end = tl.load(ENDS + expert)
    DX += chunk.to(tl.int64) * slots * E
    for start in range(end - tl.load(ROWS + expert), end, 32):
        r = start + tl.arange(0, 32)
        slot = tl.load(SLOT + r, mask=r < end, other=0)[:, None]
        x = tl.load(SENT + tl.load(MESSAGE + r, mask=r < end, other=0)[:, None] * E + c)
        g = tl.load(DOUT + slot * E + c, mask=(r < end)[:, None], other=0.0)
        h = tl.maximum(tl.dot(first, tl.trans(x)), 0.0)
        dh = (2 * h * tl.dot(second, tl.trans(g))).to(HALF)
        dfirst = tl.dot(dh, x, dfirst)
        dsecond = tl.dot((h * h).to(HALF), g, dsecond)
        tl.store(DX + slot * E + c, tl.dot(tl.trans(dh), first), mask=(r < end)[:, None])
    ring = tl.load(NOW + SLOT_TO_FILL).to(tl.int64) * ring_stride
    if tl.load(NOW + ADDS_TO_SLOT) > 0:
        dfirst += tl.load(DFIRST + ring + at).to(tl.float32)
        dsecond += tl.load(DSECOND + ring + at).to(tl.float32)
    tl.store(DFIRST + ring + at, dfirst)
    tl.store(DSECOND + ring + at, dsecond)
