"""Whether a report's figures agree with each other and with the history.

Counters cover every expert and the history may cover only a share, so most figures can only be bounded from below.
"""

from bisect import bisect_right
from collections import Counter, defaultdict
from functools import partial
from itertools import accumulate, pairwise, product
from math import inf, isclose, prod
from typing import Any, NamedTuple

from history_lines import grouped
from verdict import Verdict

#: Scoring can take longer than the time between samples. The longest on record is 195 s, for 12 billion weights.
SCORING_S_PER_WEIGHT = 20e-9
#: A killed process loses this much of its counters.
COUNTER_LAG_S = 5
#: Histograms round to a bucket.
ROUNDING = 0.05
#: A process dies a moment before the lab writes that down.
KILL_LAG_S = 0.1


class Run(NamedTuple):
    """What a run was asked to be."""

    train_s: float
    score_every_s: float = 20
    group_size: int = 1
    weights: float = 0

    @classmethod
    def of(cls, setup: dict[str, Any], scenario: dict[str, Any]) -> "Run":
        spec = setup["spec"]
        groups = (spec.get("architecture") or {}).get("groups") or {"size": 1}
        weights = prod(spec["grid"]) * 2 * spec["expert_width"] * spec["expert_hidden"]
        return cls(setup["train_s"], scenario["record"]["score_every_s"], groups["size"], weights)


def in_time_order(events):
    return sorted(events, key=lambda event: event["t"])


class Faults:
    """The intervals in which each node was down or paused."""

    def __init__(self, events):
        self.by_node = grouped(in_time_order(events["fault"]), "node")
        self.down = self.intervals("down", ("up",))
        self.paused = self.intervals("paused", ("resumed", "down"))

    def intervals(self, begins, ends):
        intervals = defaultdict(list)
        for node, faults in self.by_node.items():
            for index, fault in enumerate(faults):
                if fault["kind"] == begins:
                    end = next((later["t"] for later in faults[index:] if later["kind"] in ends), inf)
                    intervals[node].append((fault["t"], end))
        return intervals

    def stopped(self, node, t0, t1):
        return any(a - KILL_LAG_S <= t1 and t0 <= b for a, b in self.down[node] + self.paused[node])

    def crashed(self, node, t0, t1):
        return any(t0 <= down_t <= t1 for down_t, _ in self.down[node])


def failovers_s(events):
    """From each crash of an expert's owner to the expert's next answer."""
    down, waits = Faults(events).down, []
    answers = grouped((e for e in events["call"] if e["outcome"] == "ok" and "version" in e), "part")
    for part, owns in grouped(in_time_order(events["own"]), "part").items():
        for old, new in pairwise(owns):
            crash = next((t for t, _ in down[old["node"]] if old["t"] < t < new["t"]), None)
            later = [e["t1"] for e in answers[part] if e["version"] >= new["version"]]
            if crash is not None and later and not part.startswith("trunk"):
                waits.append(min(later) - crash)
    return waits


def unsaved_ages_s(events, end_t):
    """For each save, the age of the oldest update that it is the first to hold. No wait counts beyond the run's end."""
    steps, ages = grouped(events["step"], "part"), []
    for part, saves in grouped(in_time_order(events["saved"]), "part").items():
        made = sorted((e["version"], e["t"]) for e in steps[part] if e["gradients"])
        # A node that wakes from a pause may report a save again, long after newer ones.
        for old, new in zip(accumulate(saves, partial(max, key=lambda e: e["version"])), saves[1:], strict=False):
            index = bisect_right(made, max(old["version"], new["version"][:-1] + [0]), key=lambda step: step[0])
            if index < len(made) and made[index][0] <= new["version"] and max(old["t"], made[index][1]) < end_t:
                ages.append(min(new["t"], end_t) - made[index][1])
    return ages


def unreadable_spans(report, events, faults):
    """When no model can be scored: a part's last save has no running holder, or the power is still cut."""
    spans = []
    for saves in grouped(in_time_order(events["saved"]), "part").values():
        for save, until in zip(saves, [later["t"] for later in saves[1:]] + [inf], strict=True):
            for downs in product(*(faults.down[node] + faults.paused[node] for node in save["holders"])):
                spans.append((max(save["t"], *(a for a, _ in downs)), min(until, *(b for _, b in downs))))
    # A part whose history is not recorded may have had all its copies on those nodes.
    for cut in report.get("power_cuts", []):
        ends = [b for downs in faults.down.values() for a, b in downs if abs(a - cut["t"]) < 1]
        spans.append((cut["t"], max(ends, default=cut["t"])))
    return sorted({(a, b) for a, b in spans if a < b})


def longest_readable_s(t0, t1, spans):
    longest = 0
    for a, b in spans:
        longest, t0 = max(longest, min(a, t1) - t0), max(t0, b)
    return max(longest, t1 - t0)


def first_ids_of_sums(events, group_size):
    """A call for a sum has a line for each of its experts. Their ids count up, as their places in the group do."""
    firsts, lasts = {}, {}
    for e in events["ask"]:
        prefix, _, place = e["part"].rpartition(".")
        if group_size > 1 and e["op"] == "forward" and prefix != "trunk":
            group, number = (e["client"], prefix, int(place) // group_size), int(e["id"].rpartition("-")[2])
            last_number, last_place, first = lasts.get(group, (inf, 0, None))
            firsts[e["id"]] = first if 0 < number - last_number <= int(place) - last_place else e["id"]
            lasts[group] = number, int(place), firsts[e["id"]]
    return firsts


def stalenesses(steps, events, group_size):
    """One for each gradient that a host took. That of a sum is as stale as for the stalest of its experts."""
    firsts, found = first_ids_of_sums(events, group_size), defaultdict(int)
    for step in steps:
        for name, version in step["gradients"]:
            gradient = firsts.get(name) or (name, step["part"])
            found[gradient] = max(found[gradient], step["parent"][-1] - version[-1])
    return list(found.values())


def is_followed(call):
    """A shard's version that came down a tree has the line of a pull that took no time, but is no call."""
    return call["op"] == "forward" and call["part"].startswith("trunk.") and call["t1"] - call["t0"] < 0.0005


def judge(report, events, run):
    verdict, samples = Verdict(), report["saved_bpb"]

    def at_least(key, reported, found):
        verdict.require((reported or 0) >= found * (1 - ROUNDING), f"{key} is below the history's", reported, found)

    if "target_bpb" in report:
        reached = next((a[0] for a, b in pairwise(samples) if max(a[1], b[1]) <= report["target_bpb"]), None)
        verdict.require(
            reached == report["time_to_target_s"], "time_to_target_s doesn't follow from saved_bpb", reached
        )
    faults, gap_max_s = Faults(events), max(1.5 * run.score_every_s, SCORING_S_PER_WEIGHT * run.weights)
    spans = unreadable_spans(report, events, faults)
    for a, b in pairwise(samples):
        is_dense = a[0] < b[0] and longest_readable_s(a[0], b[0], spans) < gap_max_s
        verdict.require(is_dense, "saved_bpb misses a sample", a, b)
    verdict.require(samples[-1][0] >= run.train_s, "saved_bpb ends early", samples[-1])
    first_save_t = min(e["t"] for e in events["saved"] if e["version"][-1] > 0)
    for t, bpb in samples:
        verdict.require(t >= first_save_t or bpb == samples[0][1], "the loss moved before anything was saved", t)

    rates = [[0, 0], *report["useful_tokens"]]
    mean = sum((b[0] - a[0]) * b[1] for a, b in pairwise(rates)) / (rates[-1][0] or 1)
    agrees = isclose(mean, report["useful_tokens_per_s"], rel_tol=ROUNDING)
    verdict.require(agrees, "useful_tokens_per_s isn't the mean of useful_tokens", mean)

    def counted(node, t):
        return 0 <= t <= run.train_s - 1 and not faults.crashed(node, t, t + COUNTER_LAG_S)

    calls = [e for e in events["call"] if 0 <= e["t0"] and counted(e["node"], e["t1"]) and not is_followed(e)]
    steps = [e for e in events["step"] if counted(e["node"], e["t"])]
    for outcome, count in Counter(e["outcome"] for e in calls).items():
        at_least(f"calls.{outcome}", report["calls"].get(outcome), count)
    spans = {
        "call_s": [e["t1"] - e["t0"] for e in calls if not faults.stopped(e["node"], e["t0"], e["t1"])],
        "join_s": [e["t1"] - e["t0"] for e in events["join"] if e["outcome"] == "ok"],
        "staleness": stalenesses(steps, events, run.group_size),
        "failover_s": failovers_s(events),
        "unsaved_age_s": unsaved_ages_s(events, run.train_s),
    }
    for key, found in spans.items():
        at_least(f"{key}.max", report[key]["max"], max(found, default=0))
        at_least(f"{key}.n", report[key]["n"], len(found))
    return verdict
