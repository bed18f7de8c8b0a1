"""Rules for minorities, owners' work, slow hosts, narrow paths, large shards and upgrades. Each takes a `Judge`."""

from itertools import groupby, pairwise
from typing import Any

#: An owner that has lost touch serves on for its lease of 30 s, and a status may be some seconds old.
LEASE_S = 45
#: The time in which an order reaches every part, from the end of its command.
ORDER_ACTS_S = 60
#: A mark that was on its way as the links were cut may still be confirmed, and a status may be 3.5 s old.
IN_FLIGHT_S = 6
LEARNED_SHARE_MIN = 0.75


def running_owners(judge: Any) -> None:
    """An owner that no fault and no order has touched loses no step when its part moves or takes a new epoch."""
    orders = judge.ev["way_back"] + judge.ev["recover"]
    shown = judge.forwards + judge.saveds
    for part, claims in judge.claims.items():
        seen = claims + [e for e in shown if e["part"] == part]
        serving = sorted((c for c in claims if c["serving"]), key=lambda c: (c["version"], c["t"]))
        epochs = [list(epoch) for _, epoch in groupby(serving, lambda c: c["version"][:2])]
        for old, (first, *_) in pairwise(epochs):
            if not (before := [c for c in old if c["t"] < first["t"]]):
                continue
            last = before[-1]
            # An owner that was deposed in a fault serves on until it hears of that.
            ended_t = min(last["t"], *(e["t"] for e in seen if e["version"][:2] > last["version"][:2]))
            is_ordered = any(o["t0"] < first["t"] and ended_t < o["t"] + ORDER_ACTS_S for o in orders)
            if not is_ordered and not judge.faults_on(last["host"], ended_t - LEASE_S, first["t"]):
                holds = first["version"][2] >= last["version"][2]
                judge.need("P70", holds, "a running owner's steps were thrown away", last, first)


def minorities(judge: Any) -> None:
    """A client that is cut off with under half of the members is told of no save of later work."""
    for e in judge.ev["minority"]:
        for read in judge.saveds + judge.downloads:
            if read["host"] == e["host"] and e["t0"] < read["t"] < e["t"]:
                made = [c["version"] for c in judge.claims[read["part"]] if c["t"] < e["t0"] + IN_FLIGHT_S]
                judge.need("P71", read["version"] <= max(made, default=[]), "a minority confirmed a save", read)
        asks = (a for a in judge.ev["ask"] if a["host"] == e["host"] and a["op"] == "saved")
        asked = any(e["t0"] < a["t"] < e["t"] for a in asks)
        judge.need("P71", asked, "the client that was cut off asked for no save", e)


def rows(judge: Any) -> None:
    for e in judge.ev["rows"]:
        judge.need("P74", e["learned"] >= LEARNED_SHARE_MIN * e["sent"], "a host's experts missed their rows", e)


def packets(judge: Any) -> None:
    for e in judge.ev["packets"]:
        judge.need("P78", e["passed"] and not e["oversized"], "a packet was too large, or none was counted", e)


def trunks(judge: Any) -> None:
    for e in judge.ev["trunk_export"]:
        judge.need("P85", e["shards"] and not e["missing"], "an export lacks a saved shard, or none is large", e)


def upgrades(judge: Any) -> None:
    for e in judge.ev["upgraded"]:
        for part, save in e["saves"].items():
            steps = [c["version"][2] for c in judge.claims[part] if c["version"][:2] > save[:2] and c["t"] < e["t"]]
            judge.need("P59", steps and min(steps) >= save[2], "a part didn't go on from its older save", part, save)
        weights = {x["snapshot"]: (x["versions"], x["trunk"]) for x in judge.exports if x.get("snapshot")}
        before, after = weights.get(e["before"]), weights.get(e["after"])
        judge.need("P59", before and before == after, "an older snapshot gives other weights", e["after"])


ALL = (running_owners, minorities, rows, packets, trunks, upgrades)
