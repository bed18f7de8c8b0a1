"""Whether a report's figures agree with each other and with the history.

Counters cover every expert and the history may cover only a share, so most figures can only be bounded from below.
"""

from bisect import bisect_right
from collections import Counter
from functools import partial
from itertools import accumulate, pairwise
from math import isclose

from history_promises import Faults, grouped, in_time_order
from verdict import Verdict

SAMPLE_GAP_S = 20
#: A killed process loses this much of its counters.
COUNTER_LAG_S = 5
#: Histograms round to a bucket.
ROUNDING = 0.05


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


def unsaved_ages_s(events):
    """For each save, the age of the oldest update that it is the first to hold."""
    steps, ages = grouped(events["step"], "part"), []
    for part, saves in grouped(in_time_order(events["saved"]), "part").items():
        made = sorted((e["version"], e["t"]) for e in steps[part] if e["gradients"])
        # A node that wakes from a pause may report a save again, long after newer ones.
        for old, new in zip(accumulate(saves, partial(max, key=lambda e: e["version"])), saves[1:], strict=False):
            index = bisect_right(made, max(old["version"], new["version"][:-1] + [0]), key=lambda step: step[0])
            if index < len(made) and made[index][0] <= new["version"]:
                ages.append(new["t"] - made[index][1])
    return ages


def judge(report, events, verdicts):
    verdict, samples = Verdict(), report["saved_bpb"]

    def at_least(key, reported, found):
        verdict.require((reported or 0) >= found * (1 - ROUNDING), f"{key} is below the history's", reported, found)

    if "target_bpb" in report:
        reached = next((a[0] for a, b in pairwise(samples) if max(a[1], b[1]) <= report["target_bpb"]), None)
        verdict.require(
            reached == report["time_to_target_s"], "time_to_target_s doesn't follow from saved_bpb", reached
        )
    for a, b in pairwise(samples):
        verdict.require(0 < b[0] - a[0] < 1.5 * SAMPLE_GAP_S, "saved_bpb misses a sample", a, b)
    first_save_t = min(e["t"] for e in events["saved"] if e["version"][-1] > 0)
    for t, bpb in samples:
        verdict.require(t >= first_save_t or bpb == samples[0][1], "the loss moved before anything was saved", t)

    rates = [[0, 0], *report["useful_tokens"]]
    mean = sum((b[0] - a[0]) * b[1] for a, b in pairwise(rates)) / (rates[-1][0] or 1)
    agrees = isclose(mean, report["useful_tokens_per_s"], rel_tol=ROUNDING)
    verdict.require(agrees, "useful_tokens_per_s isn't the mean of useful_tokens", mean)

    faults, end_t = Faults(events), samples[-1][0]

    def counted(node, t):
        return 0 <= t <= end_t - 1 and not faults.crashed(node, t, t + COUNTER_LAG_S)

    calls = [e for e in events["call"] if 0 <= e["t0"] and counted(e["node"], e["t1"])]
    steps = [e for e in events["step"] if counted(e["node"], e["t"])]
    for outcome, count in Counter(e["outcome"] for e in calls).items():
        at_least(f"calls.{outcome}", report["calls"].get(outcome), count)
    spans = {
        "call_s": [e["t1"] - e["t0"] for e in calls if not faults.stopped(e["node"], e["t0"], e["t1"])],
        "join_s": [e["t1"] - e["t0"] for e in events["join"] if e["outcome"] == "ok"],
        "staleness": [s["parent"][-1] - version[-1] for s in steps for _, version in s["gradients"]],
        "failover_s": failovers_s(events),
        "unsaved_age_s": unsaved_ages_s(events),
    }
    for key, found in spans.items():
        at_least(f"{key}.max", report[key]["max"], max(found, default=0))
        at_least(f"{key}.n", report[key]["n"], len(found))

    for name, theirs in report["promises"].items():
        ours = len(verdicts[name].violations)
        verdict.require(bool(ours) == bool(theirs["violations"]), f"the lab's verdict on {name} differs", theirs, ours)
    excused = verdicts["saved"].seen["excused losses"]
    verdict.require(not excused or report.get("losses"), "a loss is not reported")
    return verdict
