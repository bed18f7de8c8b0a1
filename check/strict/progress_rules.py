"""Refusing everything would keep most promises, so these rules demand that work goes on. Each takes a `Judge`."""

from statistics import median
from typing import Any

from strict.events import Event, group
from verdict import JOIN_S

#: What `docs/internals/custody.md` says of the largest parts.
UNSAVED_S_MAX = 85
#: At 8 bits a weight. Full-size experts have 2.9 MB.
LARGE_EXPERT_BYTES = 2_000_000
#: Once the faults are over, training, saving and downloads all work within this time.
WORKS_WITHIN_S = 60
#: "An order spreads in seconds", and a step that had begun may end.
OBEYED_WITHIN_S = 15
#: "Members' counts differ by a few seconds of training."
COUNTS_AGREE_WITHIN_S = 30
#: An owner that has woken may refuse calls for this long, so joins that begin then have the least time to spare.
JUST_WOKEN_S = 3
#: The guides name no time in which members say that a council is gone. They take about 30 s.
TOLD_WITHIN_S = 45
#: From the end of the order. The guide says "about half a minute".
RECOVERED_WITHIN_S = 45
#: A status this long before a moment still counts as that moment's.
STATUS_GAP_S = 5
#: A lone council has at most nine voters.
MAJORITY_MAX = 5


def _statuses(judge: Any, t0: float, t1: float) -> dict[str, list[Event]]:
    return group((s for s in judge.ev["status"] if t0 < s["t0"] and s["t"] <= t1), lambda s: s["host"])


def _count_at(judge: Any, t: float) -> float:
    counts = (s.get("count") for seen in _statuses(judge, t - STATUS_GAP_S, t).values() for s in seen)
    return float(median([count for count in counts if count is not None] or [0]))


def all_is_well(judge: Any) -> None:
    """At the end of a quiet time every running node answers, has no trouble, counts, and trains if it should."""
    given_up = {order["part"] for order in judge.ev["way_back"] if "part" in order}
    damaged = {e["host"] for e in judge.ev["damage"]}
    for quiet in judge.ev["quiet"]:
        statuses = _statuses(judge, quiet["t"] - WORKS_WITHIN_S, quiet["t"])
        count = _count_at(judge, quiet["t"] - COUNTS_AGREE_WITHIN_S)
        for host in quiet["hosts"]:
            judge.need("P54", statuses.get(host), "a node says nothing after the last fault", host)
        for host, seen in statuses.items():
            first, last = seen[0], seen[-1]
            for trouble in last["troubles"]:
                parts, is_loss, _ = trouble.partition(" went on from an older save")
                is_due = (
                    given_up >= set(parts.split(", ")) if is_loss else host in damaged and "can't be read" in trouble
                )
                judge.need("P1", is_due, "a node is in trouble at the end", host, trouble)
            if last["trains"]:
                judge.need("P1", last["tokens"] > (first["tokens"] or 0), "training didn't resume", host)
            judge.need("P51", (last.get("count") or 0) >= count, "a member's count is far behind", host, count)
        for e in judge.ev["download"]:
            if quiet["t0"] + WORKS_WITHIN_S < e["t0"] < quiet["t"]:
                judge.need("P15", e["outcome"] == "ok", "a download failed long after the last fault", e)


def _could_save(judge: Any, owner: str, t0: float, t1: float) -> bool:
    """Whether no fault touched the owner, nor a majority of any council."""
    if any(quiet["t0"] <= t0 and t1 <= quiet["t"] for quiet in judge.ev["quiet"]):
        return True
    before, after = (_statuses(judge, t - STATUS_GAP_S, t) for t in (t0, t1))
    well = [host for host in before.keys() & after.keys() if not judge.faults_on(host, t0, t1)]
    votes = [c for host in well for c in before[host][-1].get("votes", ()) if c in after[host][-1]["votes"]]
    councils = {council for s in judge.ev["status"] for council in s.get("votes", ())}
    return owner in well and min(map(votes.count, councils), default=0) >= MAJORITY_MAX


def _due_t(export: Event) -> float:
    """Work from before this time must be in an export that follows a quiet time. One of large parts takes minutes."""
    is_large = export.get("expert_bytes", 0) >= LARGE_EXPERT_BYTES
    return float(export["t0"] - UNSAVED_S_MAX if is_large else export["t"] - WORKS_WITHIN_S)


def unsaved_work(judge: Any) -> None:
    """A step that an owner has shown is in the last save, and in an export, 85 s later."""
    exported = [
        {"part": part, "version": version, "t0": e["t0"], "due_t": _due_t(e)}
        for e in judge.ev["exported"]
        for part, version in e.get("versions", {}).items()
    ]
    for e in (e for e in judge.saveds + exported if e["version"]):
        since_t, claims = e["t0"] - UNSAVED_S_MAX, judge.claims[e["part"]]
        old = next((c for c in reversed(claims) if since_t - STATUS_GAP_S < c["t"] < since_t), None)
        if old and old["version"][:2] >= e["version"][:2] and old["version"][2] > e["version"][2]:
            is_excused = not _could_save(judge, old["host"], old["t"], e["t0"])
            judge.need("P9", is_excused, "work stayed unsaved for over 85 s", old, e)
        else:
            judge.checked["P9"] += bool(old)
    for quiet in judge.ev["quiet"]:
        for e in (e for e in exported if e["t0"] > quiet["t"]):
            if due := [c for c in judge.claims[e["part"]] if quiet["t0"] < c["t"] < min(quiet["t"], e["due_t"])]:
                judge.need("P9", e["version"][2] >= due[-1]["version"][2], "saving didn't resume", due[-1], e)


def saved_counts(judge: Any) -> None:
    """The count of tokens is in the saves, so after a crash only an order takes it back further than unsaved work."""
    ordered_t = min((order["t0"] for order in judge.ev["way_back"]), default=float("inf"))
    for blackout in judge.ev["blackout"]:
        saved = _count_at(judge, blackout["t"] - UNSAVED_S_MAX - COUNTS_AGREE_WITHIN_S)
        for s in (s for s in judge.ev["status"] if blackout["t"] < s["t"] < ordered_t and s.get("count") is not None):
            # Until it has a count of its own, a node gives the last of the held-out curve.
            if s["count"] != (s.get("last_point") or (0, None))[1]:
                judge.need("P51", s["count"] >= saved, "the count fell below what was saved", s["host"], s["t"], saved)


def training(judge: Any) -> None:
    """Trainers stop while the run is paused, and go on while a part waits."""
    for e in judge.ev["run_paused"]:
        for host, seen in _statuses(judge, e["t0"] + OBEYED_WITHIN_S, e["t"]).items():
            judge.need("P35", seen[0].get("tokens") == seen[-1].get("tokens"), "a trainer didn't pause", host)
    for e in judge.ev["absence"]:
        for host, seen in _statuses(judge, e["t0"], e["t"]).items():
            if seen[-1]["trains"] or host == e["newcomer"]:
                moved = (seen[-1].get("tokens") or 0) > (seen[0].get("tokens") or 0)
                judge.need("P8", moved, "a member didn't train while a part waited", host, e["part"])
    for e in judge.ev["must_succeed"]:
        judge.need(e["promise"], e["code"] == 0, "a command failed", e)


def one_start(judge: Any) -> None:
    """The judge takes a run to have one council, or to start all of them at once."""
    started_t = min((s["t"] for s in judge.ev["status"] if s["parts"]), default=float("inf"))
    for s in (s for s in judge.ev["status"] if s["t"] > started_t + 2 * STATUS_GAP_S):
        judge.need("P52", not s.get("gathering"), "a run that had started was gathering again", s["host"], s["t"])


def joins_at_waking(judge: Any) -> list[Event]:
    """The joins, through sound members, to an expert whose last owner had just woken."""
    found = []
    for woke in judge.ev["woke"]:
        for e in (e for e in judge.ev["join"] if woke["t"] < e["t0"] < woke["t"] + JUST_WOKEN_S):
            t0, t1 = e["t0"], e["t0"] + JOIN_S
            last = max((c for c in judge.claims[e["part"]] if c["t"] < t0), key=lambda c: c["version"], default=None)
            if last and last["host"] == woke["host"] and not judge.faults_on(e["bootstrap"], t0, t1):
                found.append(e)
    return found


def waking(judge: Any) -> None:
    """The last owner is awake, and with no council nobody can have taken its place. So its sleep is no excuse."""
    for e in joins_at_waking(judge):
        is_in_time = e["answered"] and e["answered"] <= e["t0"] + JOIN_S
        judge.need("P26", is_in_time, "an owner that woke wasn't reached in 10 s", e)


def recoveries(judge: Any) -> None:
    """Members say that their council is gone, and one order takes every part that has a copy into a new generation."""
    for order in judge.ev["recover"]:
        before = _statuses(judge, order["t0"] - STATUS_GAP_S, order["t0"])
        if not any(s["leads"] for seen in before.values() for s in seen):
            judge.need("P73", order["code"] == 0, "the order to end a council's wait failed", order)
            gone_t = max((s["t"] for s in judge.ev["status"] if s["leads"] and s["t"] < order["t0"]), default=0)
            told_t = min(max(order["t0"], gone_t + TOLD_WITHIN_S), order["t"])
            for host, seen in _statuses(judge, told_t - STATUS_GAP_S, told_t).items():
                judge.need("P32", seen[-1]["troubles"], "a member didn't say that its council was gone", host, order)
        if order["code"] == 0:
            due_t = order["t"] + RECOVERED_WITHIN_S
            told = _statuses(judge, due_t - STATUS_GAP_S, due_t).values()
            waiting = {part for seen in told for part in seen[-1]["waiting"]}
            for part, claims in judge.claims.items():
                old = max((c["version"][0] for c in claims if c["t"] < order["t0"]), default=0)
                moved = any(c["version"][0] > old for c in claims if order["t0"] < c["t"] < due_t)
                is_excused = not moved and part in waiting and not _has_running_holder(judge, part, order["t0"], due_t)
                judge.need("P73", moved or is_excused, "a part had no owner 45 s after a recovery", part, order)


def _has_running_holder(judge: Any, part: str, t0: float, t1: float) -> bool:
    lists = [e.get("holders", ()) for e in judge.saveds if e["part"] == part and e["t"] < t0]
    return any(not judge.faults_on(judge.host_of.get(name), t0, t1) for holders in lists[-1:] for name in holders)


def clients_finish(judge: Any) -> None:
    """A client that hangs or dies writes nothing that another rule could object to."""
    finished = {e["by"] for e in judge.ev["sweep"]}
    for e in judge.ev["begin"]:
        holds = e["by"] in finished or "down" in judge.faults_on(e["host"], e["t"], float("inf"))
        judge.need("P19", holds, "a client never finished", e)


ALL = (clients_finish, all_is_well, unsaved_work, saved_counts, training, one_start, waking, recoveries)
