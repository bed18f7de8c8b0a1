#!/usr/bin/env python3
"""Forecasts a run by playing the code's rules on drawn home links, with measured costs for all arithmetic.

With no arguments it forecasts Open Loom, which takes a few minutes. journal/the-forecast.md says
what is left out, and how the method has fared against real runs.
"""

import argparse
from functools import partial
from multiprocessing import Pool
from pathlib import Path
from statistics import mean

from forecasting.figures import EXPERT_COPIES, UNSAVED_MEAN_S, UPKEEP_BYTES_PER_S, loom, tiny
from forecasting.snapshots import snapshot_costs
from forecasting.swarm import Swarm

CRASHES_PER_HOUR, REPAIR_S = 0.1, 60


def model_of(options):
    return tiny(options.experts) if options.tiny else loom(options.experts, options.layers, options.vocab)


def play(options, seed):
    return Swarm(model_of(options), options, seed).measure(options.from_s, options.to_s)


def report(options, draws):
    found = {name: mean(draw[name] for draw in draws) for name in draws[0]}
    each = ", ".join(f"{draw['useful']:,.0f}" for draw in draws)
    upload = {purpose: found[purpose] for purpose in ("calls", "trunk", "saves")}
    upload["upkeep"] = UPKEEP_BYTES_PER_S
    upload["snapshots"], snapshot_bytes = snapshot_costs(model_of(options), options.nodes, CRASHES_PER_HOUR)

    print(f"useful tokens/s              {found['useful']:12,.0f}   (draws: {each})")
    print(f"tokens/s, useful or not      {found['tokens']:12,.0f}")
    print(f"a step, median s             {found['step_s']:12.1f}")
    print(f"rows that miss a round, p50  {found['missed']:12.1%}")
    print(f"calls that succeed           {found['ok']:12.1%}")
    print(f"the trunk goes round in, s   {found['trunk_s']:12.0f}")
    for purpose, rate in upload.items():
        print(f"upload for {purpose + ', KB/s':18}{rate / 1e3:12.0f}")
    print(f"snapshots' share of upload   {upload['snapshots'] / sum(upload.values()):12.1%}   (at worst)")
    print(f"snapshots on a disk, MB      {snapshot_bytes / 1e6:12.0f}   (at worst)")
    print(f"upload a month, TB a node    {sum(upload.values()) * 30 * 86_400 / 1e12:12.2f}")
    print(f"work rolled back by crashes  {CRASHES_PER_HOUR * UNSAVED_MEAN_S / 3600:12.2%}")
    print(
        f"years between lost saves     {years_between_losses(options.experts):12,.0f}   (independent crashes)"
    )
    lost = options.experts * 0.1**EXPERT_COPIES
    print(f"experts that lose every copy when a tenth vanish for good: {lost:.2f}")


def years_between_losses(experts):
    """All of an expert's holders must crash, never to return, within one repair."""
    chance = CRASHES_PER_HOUR * REPAIR_S / 3600
    others = EXPERT_COPIES - 1
    per_hour = experts * EXPERT_COPIES * CRASHES_PER_HOUR * chance**others
    return 1 / per_hour / 24 / 365


def read_links(file):
    return [tuple(map(float, line.split())) for line in Path(file).read_text().splitlines()]


def arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in dict(nodes=4000, experts=4096, layers=16, vocab=32_768, cores=2.0).items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--tiny", action="store_true", help="the small preset, and not loom")
    parser.add_argument(
        "--slowness", type=float, default=1.0, help="the trunk's time, beside an idle EPYC core's"
    )
    parser.add_argument(
        "--links", type=read_links, help="what the `links` example printed; otherwise they are drawn"
    )
    parser.add_argument("--from-s", type=float, default=400, help="when measuring begins")
    parser.add_argument("--to-s", type=float, default=1000)
    parser.add_argument("--draws", type=int, default=4, help="plays to average")
    return parser.parse_args()


if __name__ == "__main__":
    options = arguments()
    with Pool(options.draws) as pool:
        report(options, pool.map(partial(play, options), range(options.draws)))
