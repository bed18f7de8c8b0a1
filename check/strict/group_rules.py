"""Rules for a group's sums and their tickets, for unordered handovers, and for credit. Each takes a `Judge`."""

import math
from statistics import median
from typing import Any

from strict.events import Event, group, highest
from verdict import DEADLINE_S, STALENESS_MAX

#: Of the size of the terms. Exact calls differ only by the order of their additions.
TOLERANCE = 1e-3
#: Now and then a step comes between two calls that were sent together, which is within `TOGETHER_S`.
STEP_TOLERANCE, TOGETHER_S = 0.3, 0.05
#: Credit is an estimate, "within about a fifth".
CREDIT_KEPT = 0.8


def _taken(judge: Any, kind: str) -> list[Event]:
    return [e for e in judge.ev[kind] if e["outcome"] == "ok"]


def _by_expert(events: list[Event]) -> list[Event]:
    return [e | {"part": part, "version": version} for e in events for part, version in e["experts"]]


def _error(e: Event, weights: list[int], alone: dict[Any, list[float]]) -> float | None:
    """Fingerprints are linear, so a sum's is the sum of its experts', by shares whose squares add up to 1."""
    shares = {
        (part, *version): weight / math.hypot(*weights)
        for place, ((part, version), weight) in enumerate(zip(e["experts"], weights, strict=True))
        if not e.get("skipped", 0) >> place & 1
    }
    if not alone.keys() >= shares.keys():
        return None
    terms = [[share * number for number in alone[key]] for key, share in shares.items()]
    size = math.hypot(*(number for term in terms for number in term))
    return math.dist([sum(column) for column in zip(*terms, strict=True)], e["output"]) / (size or 1)


def _outputs(events: list[Event]) -> dict[Any, list[float]]:
    return {(e["part"], *e["version"]): e["output"] for e in events}


def sums(judge: Any) -> None:
    """Answers are held to downloads and to other clients' answers where there are any, and else to the client's own."""
    visits = _taken(judge, "visit")
    alone = _by_expert([e for e in visits if len(e["experts"]) == 1])
    outputs = _outputs(alone + judge.forwards + judge.downloads)
    for e in visits:
        if (error := _error(e, e["weights"], outputs)) is not None:
            judge.need("P14", error <= TOLERANCE, "an answer isn't that of its experts' versions", error, e)
            judge.notes["sums that were compared with their experts"] += len(e["experts"]) > 1


def input_gradients(judge: Any) -> None:
    """A trainer's is of the weights as they are when it arrives, so it is held to those that were sent with it."""
    weights, spent = {(e["by"], e["ticket"]): e["weights"] for e in _taken(judge, "visit")}, _taken(judge, "spend")
    alone, errors = _by_expert([e for e in spent if len(e["experts"]) == 1]), []
    for e in (e for e in spent if len(e["experts"]) > 1):
        inputs = _outputs([one for one in alone if abs(one["t0"] - e["t0"]) < TOGETHER_S])
        if (error := _error(e, weights[e["by"], e["ticket"]], inputs)) is not None:
            errors.append(error)
            judge.need("P14", error <= STEP_TOLERANCE, "an input gradient isn't that of its experts", error, e)
            judge.notes["input gradients that were compared" + ", and skipped some experts" * bool(e["skipped"])] += 1
    if errors:
        judge.need("P14", median(errors) <= TOLERANCE, "most input gradients are a little off", median(errors))


def tickets(judge: Any) -> None:
    answers = _by_expert(_taken(judge, "visit"))
    seen_by = {key: highest(seen) for key, seen in group(answers, lambda e: (e["by"], e["part"])).items()}
    for e in answers:
        before = seen_by[e["by"], e["part"]](e["t0"]) or e
        judge.need("P13", e["version"] >= before["version"], "an expert's version fell within a sum", before, e)
    for e in judge.ev["visit"] + judge.ev["spend"]:
        judge.need("P17", e["t"] - e["t0"] <= DEADLINE_S, "a call to a group took over 3 s", e)
    for sends in group(judge.ev["spend"], lambda e: (e["by"], e["ticket"])).values():
        judge.need("P20", sum(e["outcome"] == "ok" for e in sends) <= 1, "a sum's ticket was taken twice", *sends)
    for e in _taken(judge, "spend"):
        for place, (part, version) in enumerate(e["experts"]):
            newest = (seen_by[e["by"], part](e["t0"]) or {"version": version})["version"]
            if not e["skipped"] >> place & 1:
                judge.need("P22", newest[:2] == version[:2], "a deposed expert took a sum's gradient", newest, e)
                judge.need("P21", newest[2] - version[2] <= STALENESS_MAX, "a stale sum was taken", newest, e)


def handovers(judge: Any) -> None:
    """With no fault, each expert's heir begins at or above every step that its old host had shown."""
    answers = group(judge.forwards + _by_expert(_taken(judge, "visit")), lambda e: e["part"])
    for e in judge.ev["handed_over"]:
        for part in e["parts"]:
            claims = [c["version"] for c in judge.claims[part] if c["host"] == e["host"] and e["t0"] < c["t"] < e["t"]]
            seen = [x["version"] for x in judge.claims[part] + answers[part]]
            for epoch in {tuple(version[:2]) for version in claims}:
                last = max(v for v in seen if tuple(v[:2]) == epoch)
                first = min((v for v in seen if tuple(v[:2]) > epoch), default=last)
                judge.need("P12", first[2] >= last[2], "a handover lost steps", part, last, first)
    for e in judge.ev["split"]:
        judge.notes[f"blows at a group that had {len(e['hosts'])} hosts"] += 1


def credit(judge: Any) -> None:
    """Members' counts differ for a while, so each one's credit is the median of what a round of them says."""
    best: dict[str, float] = {}
    for readings in group(judge.ev["credit"], lambda e: e["round"]).values():
        for member in sorted({member for e in readings for member in e["members"]} | best.keys()):
            now = median(e["members"].get(member, 0) for e in readings)
            best[member] = max(now, best.get(member, 0))
            judge.need("P92", now >= CREDIT_KEPT * best[member], "a member's credit fell", member, best[member], now)


ALL = (sums, input_gradients, tickets, handovers, credit)
