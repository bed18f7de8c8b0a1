"""Prints a file of results as a table, with what each run would cost at the size of `loom`."""

import argparse
import dataclasses
import json
import math
from pathlib import Path

import numpy as np

from .layout import active_weights, kinds
from .settings import PLAN, Settings, read_plan

# The runs that differ from the baseline only in length, from the longest.
LENGTHS = ("double", "loom", "half", "quarter")
LOOM_WIDTH, LOOM_VOCAB, LOOM_CONTEXT = 1024, 32_768, 1024
# What a delta spends on a changed weight, beside its place. With this, today's come to about what nodes send.
BITS_PER_CHANGE = 6


def bytes_per_token(s: Settings) -> tuple[float, float, float]:
    """Of calls, pushes and deltas, with the sizes scaled up to `loom`'s, and no headers, scales or saves.

    What a run left exact is counted as nodes compress it today, so that architectures can be compared.
    """
    scale = LOOM_WIDTH / s.width
    calls = s.sites * s.visits * s.expert_width * scale * (sum(s.row_bits) or 9) / 8
    trunk = sum(
        kind.size * scale * (1 if kind.uses_adam else scale)
        for kind in kinds(dataclasses.replace(s, vocab=LOOM_VOCAB))
        if not kind.is_expert and kind.columns > 1
    )
    # Each rank of a shard of 128 rows has 8 bits a row and 3 a column.
    pushes = trunk / (128 * LOOM_WIDTH) * (s.push_rank or 2) * (128 + LOOM_WIDTH * 3 / 8)
    share = s.delta_share if s.int8 else 0.028
    places = -sum(part * math.log2(part) for part in (share, 1 - share) if part)
    deltas = trunk * (places + share * BITS_PER_CHANGE) / 8
    return calls, pushes / LOOM_CONTEXT, deltas / LOOM_CONTEXT


def tokens_needed(loss: float, tokens: int, curve: list[tuple[float, int]]) -> float | None:
    """A run's tokens over those that the baseline needs for the same loss, if its own runs span that loss."""
    losses, lengths = zip(*curve, strict=True)
    if not losses[0] <= loss <= losses[-1]:
        return None
    return tokens / math.exp(np.interp(loss, losses, np.log(lengths)))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m study.report", description=__doc__)
    parser.add_argument("results", type=Path)
    parser.add_argument("--plan", type=Path, default=PLAN)
    given = parser.parse_args()
    plan = read_plan(given.plan)
    losses = {line["name"]: line["loss"] for line in map(json.loads, given.results.read_text().splitlines())}
    curve = sorted((losses[name], plan[name].tokens) for name in LENGTHS if name in losses)
    print("| run | active weights | loss | tokens needed | KB a token: calls; pushes; deltas |")
    print("| --- | --- | --- | --- | --- |")
    for name, s in plan.items():
        if name in losses:
            ratio = (
                tokens_needed(losses[name], s.tokens, curve)
                if curve and s.width == plan["loom"].width
                else None
            )
            needed = f"{ratio:.2f}" if ratio else ""
            costs = "; ".join(f"{part / 1000:.1f}" for part in bytes_per_token(s)) if s.experts else ""
            print(f"| `{name}` | {active_weights(s) / 1e6:.1f}M | {losses[name]:.3f} | {needed} | {costs} |")


if __name__ == "__main__":
    main()
