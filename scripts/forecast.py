#!/usr/bin/env python3
"""Forecasts a run of `loom` from parts measured in smaller ones. With no arguments: Open Loom.

It applies the trainer's own rules (crates/train/src/pace.rs) to a population of home links.
docs/performance.md says where each figure was measured, and how the method was tested.
"""

import argparse
from math import ceil
from statistics import mean, median

# The code's rules.
LINK_SHARE, RATE_USED, LANES, MESSAGES_PER_S = 0.3, 0.96, 3, 200
TRUNK_BYTES_PER_S, SHARD_PARAMS, SHARD_COPIES, EXPERT_COPIES = 250e3, 131_072, 6, 4
CONTEXT, WIDTH, TOP_K, ROW_BYTES = 1024, 1024, 2, 272
LAYER_PARAMS, EXPERT_PARAMS = 4 * 1024 * 768 + 2 * 1024 * 512, 2 * 512 * 2816
PULL_BYTES, PUSH_BYTES = 66 / 64, 34 / 64  # for each parameter

# Measured in full-size.
USEFUL_SHARE = 0.70  # useful tokens, of what the rules would allow if nothing were refused or late
APPLIED_SHARE = 0.84  # of the visits that were sent
ROUND_S = 2.06
COMPUTE_S_PER_PARAM = 2.25 / 9.0e6  # a step of one sequence, on one busy core
PACKET_OVERHEAD = 1.16
SAVE_EVERY_S, UNSAVED_MEAN_S = 55, 35
# Measured in thousand: bytes that one call and its reply add to their rows, and upkeep for each node.
EXCHANGE_BYTES, UPKEEP_BYTES_PER_S = 130, 3.8e3

CRASHES_PER_HOUR, REPAIR_S = 0.1, 60


def forecast(nodes, experts, layers, rounds, vocab, cores):
    trunk = layers * LAYER_PARAMS + 2 * vocab * WIDTH
    visits = layers * TOP_K
    messages = 2 * min(experts, nodes * rounds)
    compute_s = COMPUTE_S_PER_PARAM * trunk / cores
    step_s = 2 * rounds * ROUND_S + compute_s

    # Uplink and downlink are each uniform from 10 to 50 Mbps, and the slower one rules.
    rates = [(10.5 + mbps) * 125e3 for mbps in range(40)]
    links = [min(up, down) * RATE_USED for up in rates for down in rates]
    step_bytes = 2 * CONTEXT * visits * ROW_BYTES
    floor_s = max(compute_s, messages / MESSAGES_PER_S, step_s / LANES)
    spacings = [max(step_bytes / (link * LINK_SHARE), floor_s) for link in links]
    useful = USEFUL_SHARE * mean(CONTEXT / spacing for spacing in spacings)

    asked = useful / APPLIED_SHARE
    trunk_period_s = trunk / TRUNK_BYTES_PER_S
    saved_params = (experts * EXPERT_PARAMS * (EXPERT_COPIES - 1) + trunk * (SHARD_COPIES - 1)) / nodes
    upload = {
        "calls": asked * (4 * visits * ROW_BYTES * PACKET_OVERHEAD + messages * EXCHANGE_BYTES / CONTEXT),
        "trunk": trunk * (PULL_BYTES + PUSH_BYTES) / trunk_period_s * PACKET_OVERHEAD,
        "saves": saved_params * PULL_BYTES / SAVE_EVERY_S * PACKET_OVERHEAD,
        "upkeep": UPKEEP_BYTES_PER_S,
    }
    shards = ceil(trunk / SHARD_PARAMS)
    owner_bytes_per_s = nodes * TRUNK_BYTES_PER_S * PULL_BYTES / min(shards, nodes)

    print(f"useful tokens/s              {nodes * useful:12,.0f}   ({useful:.1f} a node)")
    print(f"a step, s                    {step_s:12.1f}   (one starts every {median(spacings):.0f} s)")
    print(f"the trunk goes round in, s   {trunk_period_s:12.0f}   ({trunk / 1e6:.0f}M, {shards} shards)")
    print(f"a shard's owner serves, Mbps {owner_bytes_per_s / 125e3:12.1f}")
    for purpose, rate in upload.items():
        print(f"upload for {purpose + ', KB/s':18}{rate / 1e3:12.0f}")
    print(f"upload a month, TB a node    {sum(upload.values()) * 30 * 86_400 / 1e12:12.2f}")
    print(f"work rolled back by crashes  {CRASHES_PER_HOUR * UNSAVED_MEAN_S / 3600:12.2%}")
    print(f"years between lost saves     {years_between_losses(experts):12,.0f}   (independent crashes)")
    print(f"experts that lose every copy when a tenth vanish for good: {experts * 0.1**EXPERT_COPIES:.2f}")


def years_between_losses(experts):
    """All of an expert's holders must crash, never to return, within one repair."""
    chance = CRASHES_PER_HOUR * REPAIR_S / 3600
    others = EXPERT_COPIES - 1
    per_hour = experts * EXPERT_COPIES * CRASHES_PER_HOUR * chance**others
    return 1 / per_hour / 24 / 365


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in dict(nodes=4000, experts=4096, layers=16, rounds=4, vocab=32_768, cores=1.0).items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    forecast(**vars(parser.parse_args()))
