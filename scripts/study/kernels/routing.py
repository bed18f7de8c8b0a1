"""Which experts a token uses.

A site has `X` experts, at most 1,024, in groups of `G`. A token has `K` slots, one for each of its experts,
and sends `V` messages, one for each visit. Its row of `ASK` has `A` numbers: the experts' input, and in the
last 64 the gate's scores for the grid's last axis (16), its middle one (16) and its first.
"""

import triton
import triton.language as tl
from triton.language import constexpr, tensor

from .launching import Kernel


@triton.jit
def affinity(GATE: tensor, expert: tensor) -> tensor:
    score = tl.load(GATE + expert % 16).to(tl.float32) + tl.load(GATE + 16 + expert // 16 % 16).to(tl.float32)
    return tl.sigmoid(score + tl.load(GATE + 32 + expert // 256).to(tl.float32))


@Kernel
def route(
    ASK: tensor,
    BIAS: tensor,
    CHOSEN: tensor,
    VISIT: tensor,
    WEIGHT: tensor,
    PLACE: tensor,
    ROWS: tensor,
    VISITS: tensor,
    A: constexpr,
    X: constexpr,
    G: constexpr,
    K: constexpr,
    V: constexpr,
) -> None:
    """Gives each slot its expert, visit, weight and place in the queue. Counts `ROWS` and `VISITS`."""
    n, k = tl.program_id(0), tl.arange(0, K)
    GATE = ASK + n * A + A - 64
    if G == 1:
        expert = tl.arange(0, X // 16)[:, None] * 16 + tl.arange(0, 16)[None, :]
    else:
        expert = tl.arange(0, X // G)[:, None] * G + tl.arange(0, G)[None, :]
    # With its number in the low bits, one maximum finds both a score and whose it is.
    key = (((affinity(GATE, expert) + tl.load(BIAS + expert) + 2) * 262144).to(tl.int32) << 10) | expert
    if G > 1:
        # As in `transformers` and llama.cpp, a group is ranked by the sum of its two best scores.
        group = tl.arange(0, X // G)
        first = tl.max(key, 1)
        second = tl.max(tl.where(key == first[:, None], 0, key), 1)
        rank = (((first >> 11) + (second >> 11)) << 10) | group
        number = tl.full((X // G,), -1, tl.int32)
        for v in range(V):
            hit = rank == tl.max(rank, 0)
            number, rank = tl.where(hit, v, number), tl.where(hit, 0, rank)
        key = tl.where(number[:, None] >= 0, key, 0)
        tl.atomic_add(VISITS + group, 1, mask=number >= 0, sem="relaxed")
    chosen = tl.zeros((K,), tl.int32)
    for i in range(K):
        top = tl.max(key)
        chosen, key = tl.where(k == i, top & 1023, chosen), tl.where(key == top, 0, key)
    # A run that has diverged must still stay within its arrays.
    chosen = chosen % X
    if G == 1:
        visit = k
    else:
        visit = tl.maximum(tl.sum(tl.where(chosen[:, None] // G == group[None, :], number[None, :], 0), 1), 0)
    tl.store(CHOSEN + n * K + k, chosen)
    tl.store(VISIT + n * K + k, visit)
    tl.store(WEIGHT + n * K + k, affinity(GATE, chosen) + 1e-9)
    tl.store(PLACE + n * K + k, tl.atomic_add(ROWS + chosen, 1, sem="relaxed"))


@Kernel
def sort_slots(
    CHOSEN: tensor,
    VISIT: tensor,
    PLACE: tensor,
    ROWS: tensor,
    ENDS: tensor,
    SLOT: tensor,
    MESSAGE: tensor,
    K: constexpr,
    V: constexpr,
) -> None:
    """Lists the slots by expert, each with the message that carries its input."""
    slot = tl.program_id(0) * 256 + tl.arange(0, 256)
    expert = tl.load(CHOSEN + slot)
    at = tl.load(ENDS + expert) - tl.load(ROWS + expert) + tl.load(PLACE + slot)
    tl.store(SLOT + at, slot)
    tl.store(MESSAGE + at, slot // K * V + tl.load(VISIT + slot))
