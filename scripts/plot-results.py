#!/usr/bin/env python3
"""Draws docs/performance.md's plots from the reports in docs/results/. Needs matplotlib."""

import csv
import json
from pathlib import Path

import matplotlib.pyplot as plt

DOCS = Path(__file__).parent.parent / "docs"
CURVES = {
    "home-*": "home: 64 trainers",
    "one-round-a-layer-*": "home, one round a layer",
    "solo-home-*": "one core, no network",
    "thousand-*": "thousand: 100 trainers",
    "earlier/many-1000-4*": "thousand: 1,000 trainers (earlier code)",
    "full-size-*": "full-size: 16 trainers (its target is 4.0)",
}


def reports(pattern):
    return [json.loads(path.read_text()) for path in sorted((DOCS / "results").glob(f"{pattern}.json"))]


def finish(axes, name, legend_at="best"):
    axes.grid(alpha=0.25)
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False, fontsize=9, labelspacing=0.35, loc=legend_at)
    axes.figure.savefig(DOCS / "images" / name, dpi=100, bbox_inches="tight")


def loss_against_time():
    _, axes = plt.subplots(figsize=(8, 4.2))
    for index, (pattern, label) in enumerate(CURVES.items()):
        for run, report in enumerate(reports(pattern)):
            seconds, bits = zip(*report["saved_bpb"][1:])
            axes.plot(seconds, bits, ".-", color=f"C{index}", lw=1, ms=3, label=None if run else label)
    axes.axhline(2.75, color="grey", ls="--", lw=1, label="target")
    axes.set(xlabel="seconds", ylabel="saved model, held-out bits per byte", xlim=(0, None), ylim=(1.6, 3.6))
    finish(axes, "loss.png")


def throughput_against_nodes():
    _, axes = plt.subplots(figsize=(8, 4.2))
    runs = reports("earlier/many-*-4*")
    points = sorted((report["nodes"], report["useful_tokens_per_s"]) for report in runs)
    nodes, rates = zip(*points)
    axes.loglog(nodes, rates, "o", label="measured on earlier code, every node training")
    axes.loglog(nodes, [rates[0] / nodes[0] * count for count in nodes], "--", color="grey", label="linear")
    axes.set(xlabel="nodes", ylabel="useful tokens a second")
    axes.set_xticks(sorted(set(nodes)), [f"{count:,}" for count in sorted(set(nodes))])
    finish(axes, "throughput.png")


def rate_against_cap():
    _, axes = plt.subplots(figsize=(8, 4.2))
    runs = list(csv.DictReader((DOCS / "results" / "rate-against-cap.csv").read_text().splitlines()))
    caps = [float(run["cap_cores"]) for run in runs]
    rates = [float(run["useful_tokens_per_s_per_node"]) for run in runs]
    axes.plot(caps, rates, "o-", label="modest with 32 nodes and no faults, one run of 120 s each")
    axes.set(xlabel="each node's cap, cores", ylabel="useful tokens a second, each node")
    axes.set(xlim=(0, None), ylim=(0, None))
    finish(axes, "caps.png", "lower right")


if __name__ == "__main__":
    loss_against_time()
    throughput_against_nodes()
    rate_against_cap()
