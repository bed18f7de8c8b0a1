"""What the guides promise of `order recover`, `pause` and `leave`, and of an owner that is overloaded."""

from collections import Counter

from promises import epoch
from timeline import STATUS_GAP_S, grouped, with_version
from verdict import Verdict

#: After `order recover`, every part has an owner within this time.
RECOVERED_WITHIN_S = 45
#: The share of a storm's failed calls that must be refusals. It is what the lab asks of `hot`.
REFUSED_SHARE_MIN = 0.8
STORM_TOO_WEAK = "storms of which no call was refused"


def recovery(events, timeline):
    """Members say that their council is gone, and one order takes every part into a higher generation."""
    verdict, statuses = Verdict(), grouped(events["status"], "host")
    for order in events["needless_recover"]:
        verdict.require(order["code"] != 0, "a council that still answered was founded anew", order)
    for order in events["recover"]:
        verdict.seen["councils founded anew"] += 1
        verdict.require(order["code"] == 0, "the order was refused", order)
        for seen in statuses.values():
            if last := [status for status in seen if order["t0"] - STATUS_GAP_S < status["t"] < order["t0"]][-1:]:
                verdict.require(last[0]["troubles"], "a member didn't say that its council was gone", last[0])
        before = (claim for claims in timeline.claims.values() for claim in claims if claim["t"] < order["t0"])
        generation = max((claim["version"][0] for claim in before), default=0)
        for part, claims in timeline.claims.items():
            after = [claim for claim in claims if order["t0"] < claim["t"] < order["t"] + RECOVERED_WITHIN_S]
            moved_on = any(claim["version"][0] > generation for claim in after)
            verdict.require(moved_on, "a part had no owner in the new generation", part, order)
    return verdict


def farewells(events, timeline):
    """A node that is told to go saves first, so not even a step that was unsaved is lost."""
    verdict, forwards = Verdict(), grouped(with_version(events["forward"]), "part")
    for farewell in events["farewell"]:
        verdict.require(farewell["code"] == 0, "the command failed", farewell)
        for index, version, _ in farewell["parts"]:
            part = timeline.part_name(index)
            shown = forwards[part] + timeline.claims[part]
            last = max([version, *(e["version"] for e in shown if epoch(e) == version[:-1])])
            if later := [e["version"][-1] for e in shown if epoch(e) > version[:-1]]:
                verdict.seen[f"parts handed over by {farewell['command']}"] += 1
                verdict.require(min(later) >= last[-1], "a handover lost steps", part, last, min(later), farewell)
    return verdict


def overload(events, timeline):
    verdict, outcomes = Verdict(), Counter(e["outcome"] for e in events["forward"] if e.get("storm"))
    verdict.seen.update({f"calls of a storm that ended {outcome}": count for outcome, count in outcomes.items()})
    if outcomes:
        verdict.seen[STORM_TOO_WEAK] += outcomes["Busy"] == 0
        failed = outcomes.total() - outcomes["ok"]
        verdict.require(outcomes["ok"], "a storm got no answer at all", outcomes)
        verdict.require(outcomes["Busy"] >= REFUSED_SHARE_MIN * failed, "an overloaded owner didn't refuse", outcomes)
    return verdict
