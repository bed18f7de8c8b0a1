"""Prints a file of results as a table, with what each run would cost at the size of `loom`."""

import argparse
import dataclasses
import json
import math
from pathlib import Path

import numpy as np

from .layout import kinds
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


def with_tokens_needed(name: str, losses: dict[str, float], plan: dict[str, Settings]) -> str:
    """A run's loss, and its tokens over those that the baseline needs for that loss, if its runs span it."""
    loss, known = losses[name], sorted((losses[run], plan[run].tokens) for run in LENGTHS if run in losses)
    if not known or plan[name].width != plan["loom"].width or not known[0][0] <= loss <= known[-1][0]:
        return f"{loss:.3f} |"
    known_losses, lengths = zip(*known, strict=True)
    return f"{loss:.3f} | {plan[name].tokens / math.exp(np.interp(loss, known_losses, np.log(lengths))):.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m study.report", description=__doc__)
    parser.add_argument("results", type=Path)
    parser.add_argument("--plan", type=Path, default=PLAN)
    given = parser.parse_args()
    plan = read_plan(given.plan)
    lines = [json.loads(line) for line in given.results.read_text().splitlines()]
    held_out = {line["name"]: line["loss"] for line in lines}
    # No token is trained on twice, so this too is a loss on unseen text.
    last_eighth = {line["name"]: line["curve"][-1] for line in lines}
    print("| run | held out | tokens needed | last eighth | tokens needed | KB: calls; pushes; deltas |")
    print("| --- " * 6 + "|")
    for name, s in plan.items():
        if name in held_out:
            scores = " | ".join(with_tokens_needed(name, losses, plan) for losses in (held_out, last_eighth))
            costs = "; ".join(f"{part / 1000:.1f}" for part in bytes_per_token(s)) if s.experts else ""
            print(f"| `{name}` | {scores} | {costs} |")


if __name__ == "__main__":
    main()
