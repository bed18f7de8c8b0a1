"""What the guides promise of orders, `pause`, `leave`, saves, exports and text, and of an overloaded or woken owner."""

from collections import Counter

from promises import UNSAVED_S_MAX, epoch, same
from timeline import STATUS_GAP_S, grouped, with_version
from verdict import JOIN_S, Verdict

#: After `order recover`, every part has an owner within this time.
RECOVERED_WITHIN_S = 45
#: The share of a storm's failed calls that must be refusals. It is what the lab asks of `hot`.
REFUSED_SHARE_MIN = 0.8
STORM_TOO_WEAK = "storms of which no call was refused"
#: "An order spreads in seconds", and a step that had begun may end.
OBEYED_WITHIN_S = 15
#: An owner that has woken may refuse calls for this long, so joins that begin then have the least time to spare.
JUST_WOKEN_S = 3
JOINS_AT_WAKING = "joins to an owner that had just woken with no council"
#: `expert_weights` may wait 40 s for a council, so one that begins this long after the last fault has no excuse.
DOWNLOADS_WORK_AFTER_S = 60
#: A council has at most nine voters.
MAJORITY_MAX = 5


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


def orders(events, timeline):
    """Commands get in through a stopped node's folder, and no trainer steps from soon after a pause until its end."""
    verdict = Verdict()
    for order in events["order"]:
        verdict.require(order["code"] == 0, "the command failed", order)
    given = grouped(events["order"], "command")
    for pause, resume in zip(given["pause"], given["resume"], strict=True):
        during = [e for e in events["status"] if pause["t"] + OBEYED_WITHIN_S < e["t0"] and e["t"] < resume["t0"]]
        for host, statuses in grouped([e for e in during if e["trains"]], "host").items():
            verdict.seen["trainers seen during a pause"] += 1
            verdict.require(statuses[0]["tokens"] == statuses[-1]["tokens"], "a trainer didn't pause", host, pause)
    return verdict


def waking(events, timeline):
    """Promise 5, more strictly: the last owner is awake, and with no council nobody can have taken its place."""
    verdict = Verdict()
    for woke in events["woke"]:
        for e in events["join"]:
            t0, t1 = e["t0"], e["t0"] + JOIN_S
            claims = [claim for claim in timeline.claims[e["part"]] if claim["t"] < t0]
            owner = max(claims, key=lambda claim: claim["version"], default={}).get("host")
            if owner != woke["host"] or not woke["t"] < t0 < woke["t"] + JUST_WOKEN_S:
                continue
            if not timeline.struck(e["bootstrap"], t0, t1):
                verdict.seen[JOINS_AT_WAKING] += 1
                verdict.require(e["answered"] and e["answered"] <= t1, "an owner that woke wasn't reached in 10 s", e)
    return verdict


def unsaved(events, timeline):
    """How long a step that an owner had shown was still missing from the last save, with nothing to excuse that."""
    verdict, calm_t = Verdict(), max((fault["t"] for fault in timeline.faults), default=0)
    for e in with_version(events["saved"]):
        claims = (c for c in timeline.claims[e["part"]] if calm_t < c["t"] < e["t0"] and epoch(c) >= epoch(e))
        if oldest := next((claim for claim in claims if claim["version"][-1] > e["version"][-1]), None):
            age_s = e["t0"] - oldest["t"]
            verdict.seen["longest, in seconds"] = max(verdict.seen["longest, in seconds"], round(age_s))
            verdict.require(age_s <= UNSAVED_S_MAX, "work stayed unsaved for over 85 s", oldest, e)
        since_t = e["t0"] - UNSAVED_S_MAX
        old = [c for c in timeline.claims[e["part"]] if c["t"] < since_t <= calm_t and epoch(c) >= epoch(e)][-1:]
        if old and old[0]["version"][-1] > e["version"][-1] and could_save(old[0], since_t, e["t0"], timeline):
            verdict.require(False, "work stayed unsaved for over 85 s amid faults that spared its council", old[0], e)
    return verdict


def could_save(claim, t0, t1, timeline):
    """Whether, from `t0` to `t1`, no fault touched the claim's owner, nor a majority of any council."""

    def is_well(host):
        was_hit = any(fault["host"] == host and t0 <= fault["t"] <= t1 for fault in timeline.faults)
        return not was_hit and not timeline.struck(host, t0, t1)

    if timeline.steady_owner(claim["part"], claim["t"], t1) != claim["host"] or not is_well(claim["host"]):
        return False
    # Those who vote in each council, both just before that time and at its end.
    voting, councils = Counter(), set()
    for host, statuses in timeline.statuses.items():
        first, last = ([s.get("votes", []) for s in statuses if t - STATUS_GAP_S < s["t"] <= t] for t in (t0, t1))
        councils.update(council for status in statuses for council in status.get("votes", []))
        if first and last and is_well(host):
            voting.update(set(first[-1]) & set(last[-1]))
    return bool(councils) and all(voting[council] >= MAJORITY_MAX for council in councils)


def taking(events, timeline):
    """Once the faults are over the model can be taken out, whole or by the expert, and is what the owners served."""
    verdict, calm_t = Verdict(), max((fault["t"] for fault in timeline.faults), default=0)
    for e in events["exporter"]:
        verdict.require(e["code"] == 0, "taking the model hung or crashed", e)
    for e in events["exported"]:
        verdict.seen[f"seconds that the export to {e['folder']} took"] = round(e["t"] - e["t0"])
        verdict.require(e["code"] == 0, "an export failed", e)
    for e in events["download"]:
        if e["t0"] > calm_t + DOWNLOADS_WORK_AFTER_S:
            slowest = "seconds that the slowest download in the calm took"
            verdict.seen[slowest] = max(verdict.seen[slowest], round(e["t"] - e["t0"]))
            verdict.require(e["outcome"] == "ok", "an expert's weights couldn't be had", e)
    shown = {(e["part"], *e["version"]): e for e in with_version(events["download"] + events["forward"])}
    for e in events["exported_expert"]:
        if other := shown.get((e["part"], *e["version"])):
            verdict.seen["exported experts compared with what a client got"] += 1
            verdict.require(same(other, e), "an export has other weights than its version", other, e)
    return verdict


def text(events, timeline):
    """The run's text outlives its founders."""
    verdict = Verdict()
    for census in events["text"]:
        verdict.seen["copies of the rarest piece"] = min(census["copies"].values(), default=0)
        for piece, copies in census["copies"].items():
            verdict.require(copies > 0, "a piece of the text is on no living node", piece)
    return verdict
