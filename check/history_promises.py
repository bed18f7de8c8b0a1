"""Promises 1, 2 and 4, read from a lab history for a second time, in case the lab's checker shares a node's mistake."""

from collections import Counter
from operator import itemgetter
from typing import Any

from strict.events import Event, group
from verdict import COPIES, STALENESS_MAX, Verdict

Events = dict[str, list[Event]]
State = tuple[str, tuple[int, ...]]

#: A call that ended so tells its caller that the gradient was never taken, and may be made again.
NOT_TAKEN = ("moved", "stale", "busy", "expired", "invalid")
#: A gradient that was taken is in a step within this time, if its owner lasts.
APPLIED_WITHIN_S = 60


def state(event: Event) -> State:
    return event["part"], tuple(event["version"])


def _descends(later: State, earlier: State, beginnings: dict[Any, Any]) -> bool:
    """Within an epoch each step follows the one before, which `history_lines` checks."""
    part, version = later
    while version[:2] > earlier[1][:2]:
        version = tuple(beginnings.get((part, version[:2])) or (-1, -1, -1))
    return version[:2] == earlier[1][:2] and version >= earlier[1]


def saves(events: Events, verdict: Verdict) -> None:
    stored: dict[tuple[State, str], dict[str, float]] = {}
    for e in sorted(events["stored"], key=lambda e: -e["t"]):
        stored.setdefault((state(e), e["weights"]), {})[e["node"]] = e["t"]
    for e in events["saved"]:
        holders = {node for node, t in stored.get((state(e), e["weights"]), {}).items() if t <= e["t"]}
        verdict.require(len(holders) >= COPIES and holders >= set(e["holders"]), "a save lacks its copies", e, holders)
    beginnings = {(e["part"], tuple(e["version"][:2])): e["parent"] for e in events["own"]}
    saved, lost = (group(events[kind], itemgetter("part")) for kind in ("saved", "lost"))
    for own in events["own"]:
        # Saves up to a declared loss are the lab's checker's to excuse.
        floor: list[int] = max((e["lost"] for e in lost[own["part"]] if e["t"] <= own["t"] + 1), default=[])
        earlier = {state(e) for e in saved[own["part"]] if floor < e["version"] < own["version"][:2]}
        missed = [save for save in earlier if not _descends(state(own), save, beginnings)]
        verdict.require(not missed, "an heir doesn't descend from a save", own, missed[:3])
        verdict.seen["heirs of a save"] += bool(earlier)
    verdict.seen["declared losses"] += len({(e["part"], *e["lost"]) for e in events["lost"]})


def versions(events: Events, verdict: Verdict) -> None:
    hashes: dict[State, str] = {}
    for kind in ("own", "step", "stored", "saved", "call", "read"):
        for e in (e for e in events[kind] if e.get("weights") and e.get("version")):
            verdict.require(hashes.setdefault(state(e), e["weights"]) == e["weights"], "a version has two hashes", e)
    for e in (e for e in events["own"] if e["parent"]):
        restored = hashes.get((e["part"], tuple(e["parent"])))
        verdict.require(restored == e["weights"], "an heir began with other weights than its parent's", e)
    for epoch, count in Counter((e["part"], *e["version"][:2]) for e in events["own"]).items():
        verdict.require(count == 1, "an epoch has two owners", epoch)
    seen: dict[tuple[str, str], list[int]] = {}
    for e in (e for e in events["call"] if e["op"] == "forward" and e["outcome"] == "ok"):
        before, seen[e["client"], e["part"]] = seen.get((e["client"], e["part"]), []), e["version"]
        verdict.require(before <= e["version"], "a client's version fell", before, e)


def gradients(events: Events, verdict: Verdict) -> None:
    applied = Counter(name for e in events["step"] for name, _ in e["gradients"])
    for name, count in applied.items():
        verdict.require(count == 1, "a gradient was applied twice", name)
    oldest = {e["id"]: e["oldest"] for e in events["residual"]}
    for e in events["step"]:
        for name, forward in e["gradients"]:
            version = min(forward, oldest.get(name, forward))
            is_fresh = version[:2] == e["parent"][:2] and 0 <= e["parent"][2] - version[2] <= STALENESS_MAX
            verdict.require(is_fresh, "a stale gradient was applied", name, version, state(e))
    asked = Counter(e["id"] for e in events["ask"] if e["op"] == "backward")
    for name, sends in group((e for e in events["call"] if e["op"] == "backward"), itemgetter("id")).items():
        outcomes = Counter(e["outcome"] for e in sends)
        verdict.require(outcomes["ok"] <= 1, "a gradient was accepted twice", *sends)
        if sum(outcomes[outcome] for outcome in NOT_TAKEN) == asked[name]:
            verdict.require(not applied[name], "a gradient was applied, and its caller told that it was not", *sends)
        verdict.seen["gradients sent again"] += len(sends) > 1
        verdict.seen["gradients to an expert that had moved"] += bool(outcomes["moved"])


def handovers(events: Events, verdict: Verdict) -> None:
    """An owner that lasts, or passes on every step, has applied all that it accepted. Dropped steps are counted."""
    last = {(e["part"], *e["version"][:2]): e for e in sorted(events["own"] + events["step"], key=state)}
    deposed = {(e["part"], *e["version"][:2]) for e in events["deposed"]}
    faults, whole = group(events["fault"], itemgetter("node")), set()
    for own in (e for e in events["own"] if e["parent"]):
        before = last[epoch := (own["part"], *own["parent"][:2])]
        stops = [f for f in faults[before["node"]] if f["kind"] in ("down", "paused", "partition")]
        if before["version"] == own["parent"] and not any(before["t"] <= f["t"] <= own["t"] for f in stops):
            whole.add(epoch)
        elif before["version"] != own["parent"]:
            is_struck = any(before["t"] - APPLIED_WITHIN_S <= f["t"] <= own["t"] for f in stops)
            why = "after a fault" if is_struck else "of a deposed owner that ran" if epoch in deposed else "otherwise"
            verdict.seen[f"heirs without the last steps, {why}"] += 1
    verdict.seen["handovers with every step"] += len(whole - deposed)
    applied = {name for e in events["step"] for name, _ in e["gradients"]}
    forwards = {e["id"]: e for e in events["call"] if e["op"] == "forward" and e["outcome"] == "ok"}
    for e in (e for e in events["call"] if e["op"] == "backward" and e["outcome"] == "ok" and e["id"] in forwards):
        epoch = (e["part"], *forwards[e["id"]]["version"][:2])
        if (epoch in whole and epoch not in deposed) or last[epoch]["t"] > e["t1"] + APPLIED_WITHIN_S:
            verdict.require(e["id"] in applied, "an accepted gradient is in no step, though its owner lasted", e)


def judge(events: Events) -> Verdict:
    verdict = Verdict()
    for check in (saves, versions, gradients, handovers):
        check(events, verdict)
    return verdict
