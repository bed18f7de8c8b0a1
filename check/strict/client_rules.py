"""Finer rules for what clients are told: holders, the order of returns, and applied gradients. Each takes a `Judge`."""

from collections import defaultdict
from itertools import pairwise
from typing import Any

from strict.events import Event, group, highest
from verdict import COPIES

#: Two threads' calls can return in one order and be timed in the other, by up to this much besides stalls.
THREAD_LAG_S = 0.1
#: A gradient that was taken is in the weights within this time.
APPLIED_WITHIN_S = 10
#: Only these answers say that this very call had no effect. After any other, its gradient may have been taken.
REFUSALS = ("Busy", "Stale", "Expired", "Invalid", "Duplicate")


def holders(judge: Any) -> None:
    """A save lists those that have a copy now, so the list may shrink only by members that a fault has struck."""
    for part_reads in group((e for e in judge.saveds if e["version"]), lambda e: e["part"]).values():
        since_t = 0.0
        for _, reads in sorted(group(part_reads, lambda e: tuple(e["version"])).items()):
            named: set[str] = set()
            for e in reads:
                hosts = {judge.host_of.get(name) for name in e["holders"]}
                judge.need("P4", None not in hosts, "a holder is no node of this swarm", e)
                named |= hosts
                if len(named) >= COPIES:
                    struck = {host for host in named if judge.faults_on(host, since_t, e["t"])}
                    rot = (hit for hit in judge.ev["damage"] if hit.get("pattern", "").startswith("copies"))
                    struck |= named & {hit["host"] for hit in rot if since_t <= hit["t"] <= e["t"]}
                    judge.need("P4", len(hosts | struck) >= COPIES, "a save lost a holder that nothing struck", e)
            since_t = max(e["t0"] for e in reads)
    for e in (e for e in judge.ev["lookup"] if e["outcome"] == "ok"):
        if not judge.host_of.keys() >= set(e["hosts"]):
            judge.need("P24", False, "a lookup returned no node of this swarm", e)


def order_of_returns(judge: Any) -> None:
    """Even a slow call, which began before its client saw a version, doesn't return a lower one afterwards."""
    stalls = group(judge.ev["stall"], lambda e: e["by"])
    for calls in group(judge.forwards + judge.downloads + judge.saveds, lambda e: (e["by"], e["part"])).values():
        seen_by = highest(calls)
        for e in (e for e in calls if e["op"] == "forward"):
            if (before := seen_by(e["t"] - THREAD_LAG_S)) and e["version"] < before["version"]:
                stalled_s = sum(max(0, min(e["t"], s["t"]) - max(e["t0"], s["t0"])) for s in stalls[e["by"]])
                before = seen_by(e["t"] - THREAD_LAG_S - stalled_s) or e
                judge.need("P13", e["version"] >= before["version"], "a slow call gave an older version", before, e)


def deposed_tickets(judge: Any) -> None:
    """A client that has been told of an heir's save has seen that heir."""
    reads = group(judge.downloads + judge.saveds, lambda e: (e["by"], e["part"]))
    seen_by = {key: highest(seen) for key, seen in reads.items()}
    for e in (e for e in judge.ev["backward"] if (e["by"], e["part"]) in seen_by):
        if (seen := seen_by[e["by"], e["part"]](e["t0"])) and seen["version"][:2] > e["version"][:2]:
            judge.need("P22", e["outcome"] != "ok", "a ticket was taken after its client saw an heir's save", seen, e)


def applied_gradients(judge: Any) -> None:
    """With no trainers, the weights show what was applied, whatever the owner said. Each change needs a ticket."""
    if any(status.get("trains") for status in judge.ev["status"]):
        return
    # For each epoch of a part: by when, and from when, each ticket may have moved its weights.
    unspent: defaultdict[tuple[object, ...], list[tuple[float, float]]] = defaultdict(list)
    for sends in group(judge.ev["backward"], lambda e: e["ticket"]).values():
        if takers := [e for e in sends if e["outcome"] == "ok"] or [e for e in sends if e["outcome"] not in REFUSALS]:
            window = max(e["t"] for e in takers) + APPLIED_WITHIN_S, min(e["t0"] for e in sends) - judge.slack_s
            unspent[_epoch(sends[0])].append(window)
    for epoch, calls in group(judge.forwards, _epoch).items():
        for a, b in pairwise(sorted(calls, key=lambda e: (e["version"], e["t"]))):
            if a["version"] != b["version"] and not judge.same(a, b):
                fitting = [(until, since) for until, since in unspent[epoch] if since <= b["t"] and a["t0"] <= until]
                judge.need("P20", fitting, "the weights moved with no new gradient", a, b)
                if fitting:
                    unspent[epoch].remove(min(fitting))


def _epoch(e: Event) -> tuple[object, ...]:
    return e["part"], *e["version"][:2]


ALL = (holders, order_of_returns, deposed_tickets, applied_gradients)
