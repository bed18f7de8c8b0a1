"""The five promises, read from a lab history."""

from collections import Counter, defaultdict
from math import inf

from verdict import COPIES, DEAD_RECORD_S, DEADLINE_S, JOIN_S, STALENESS_MAX, Verdict

#: A process dies a moment before the lab writes that down.
KILL_LAG_S = 0.1
#: Faults that last but keep nobody from answering, and so excuse no missed join.
HARMLESS = ("clock", "bad_gradients")


def grouped(events, key):
    groups = defaultdict(list)
    for event in events:
        groups[event[key]].append(event)
    return groups


def in_time_order(events, key="t"):
    return sorted(events, key=lambda event: event[key])


def state(event):
    return event["part"], tuple(event["version"])


class Lineage:
    """Which version each came from."""

    def __init__(self, events):
        self.parent = {state(e): e["parent"] and tuple(e["parent"]) for e in events["step"] + events["own"]}

    def distance(self, part, ancestor, version):
        """Steps from `ancestor` to `version`, or None if the one doesn't come from the other."""
        ancestor, version, steps = tuple(ancestor), version and tuple(version), 0
        while version and version > ancestor:
            parent = self.parent.get((part, version))
            version, steps = parent if parent and parent < version else None, steps + 1
        return steps if version == ancestor else None


class Faults:
    def __init__(self, events):
        self.of = grouped(in_time_order(events["fault"]), "node")
        self.down = self.spells("down", ("up",))
        self.paused = self.spells("paused", ("resumed", "down"))

    def spells(self, begins, ends):
        spells = defaultdict(list)
        for node, faults in self.of.items():
            for index, fault in enumerate(faults):
                if fault["kind"] == begins:
                    end = next((later["t"] for later in faults[index:] if later["kind"] in ends), inf)
                    spells[node].append((fault["t"], end))
        return spells

    def stopped(self, node, t0, t1):
        return any(a - KILL_LAG_S <= t1 and t0 <= b for a, b in self.down[node] + self.paused[node])

    def crashed(self, node, t0, t1):
        return any(t0 <= down_t <= t1 for down_t, _ in self.down[node])

    def hindered(self, node, t0, t1):
        return any(
            f["t"] <= t1 and t0 <= f["until"] for f in self.of[node] if "until" in f and f["kind"] not in HARMLESS
        )

    def lost_copy(self, node, stored_t, t):
        return any(
            f["kind"] in ("disk_lost", "disk_stale", "disk_corrupt") and stored_t <= f["t"] <= t for f in self.of[node]
        )


class Orders:
    """The organiser's orders that let a part go on from something older. Each does so once for a part."""

    def __init__(self, events):
        self.given = in_time_order(e for e in events["order"] if e["kind"] in ("give_up", "rollback"))
        self.spent = set()

    def spend(self, part, saved_t, t):
        for index, order in enumerate(self.given):
            # Owners go on saving until a rollback reaches them, but only what is saved can be given up.
            in_time = order["t"] <= t and (order["kind"] == "rollback" or saved_t <= order["t"])
            if in_time and order.get("part") in (None, part) and (index, part) not in self.spent:
                self.spent.add((index, part))
                return True
        return False


def saved(events, lineage, faults):
    verdict, synced = Verdict(), defaultdict(dict)
    for e in in_time_order(events["stored"]):
        synced[state(e), e["weights"]].setdefault(e["node"], e["t"])
    hashes = {state(e): e["weights"] for e in events["step"] + events["own"]}
    newest, first_saved_t, orders = {}, {}, Orders(events)
    for e in in_time_order(events["saved"] + events["own"]):
        part, last = e["part"], newest.get(e["part"])
        if e["ev"] == "saved":
            first_saved_t.setdefault(state(e), e["t"])
            holders = {node for node, t in synced[state(e), e["weights"]].items() if t <= e["t"]}
            verdict.require(len(holders) >= COPIES, "reported saved before 3 peers had synced it", e)
            verdict.require(holders >= set(e["holders"]), "names a holder that hadn't synced it", e)
            if last and e["version"] < last["version"]:
                descends = lineage.distance(part, e["version"], last["version"]) is not None
                verdict.require(descends, "two saves are on different branches", last, e)
                continue
            newest[part], start = e, e["version"]
        else:
            start = e["parent"]
            if start:
                verdict.seen["owners that restored a version"] += 1
                same = hashes.get((part, tuple(start))) == e["weights"]
                verdict.require(same, "restored weights differ from the version named", e)
        if last is None:
            continue
        kept = lineage.distance(part, last["version"], start) is not None
        times = synced[state(last), last["weights"]]
        if not kept and e["ev"] == "own" and orders.spend(part, first_saved_t[state(last)], e["t"]):
            verdict.seen["losses that the organiser ordered"] += 1
            del newest[part]
        elif not kept and all(faults.lost_copy(node, times.get(node, -inf), e["t"]) for node in last["holders"]):
            verdict.seen["excused losses"] += 1
        else:
            verdict.require(kept, "a saved version was lost", last, e)
    return verdict


def versions(events):
    verdict, hashes, highest = Verdict(), {}, {}
    shown = [e for e in in_time_order(events["call"], "t1") if "version" in e]
    for e in shown:
        before = highest.setdefault((e["client"], e["part"]), e)
        verdict.seen["changes of epoch seen by a client"] += before["version"][:-1] < e["version"][:-1]
        if verdict.require(before["version"] <= e["version"], "a client saw a version fall", before, e):
            highest[e["client"], e["part"]] = e
    for e in events["own"] + events["step"] + events["stored"] + events["saved"] + shown:
        first = hashes.setdefault(state(e), e)
        verdict.require(first["weights"] == e["weights"], "one version has two hashes", first, e)
        if e["ev"] not in ("own", "step"):
            verdict.require(first["ev"] in ("own", "step"), "a version that no owner made", e)
    for e in events["step"] + events["own"]:
        verdict.require(not e["parent"] or e["parent"] < e["version"], "a version isn't above its parent", e)
    return verdict


def deadline(events, faults):
    verdict, open_asks = Verdict(), defaultdict(list)
    for e in in_time_order(events["ask"]):
        open_asks[e["client"], e["id"], e["op"]].append(e)
    for e in events["call"]:
        asks = open_asks[e["client"], e["id"], e["op"]]
        if verdict.require(asks, "a call has no ask", e):
            ask = min(asks, key=lambda ask: abs(ask["t"] - e["t0"]))
            asks.remove(ask)
            t0 = min(ask["t"], e["t0"])
            excused = e["t1"] - t0 > DEADLINE_S and faults.stopped(e["node"], t0, e["t1"])
            verdict.require(e["t1"] - t0 <= DEADLINE_S or excused, "a call took over 3 s", e)
            verdict.seen[f"calls that ended {e['outcome']}"] += 1
    end_t = max((e["t1"] for e in events["call"]), default=0)
    for e in (ask for asks in open_asks.values() for ask in asks):
        due = e["t"] + DEADLINE_S
        verdict.require(due > end_t or faults.stopped(e["node"], e["t"], due), "a call never returned", e)
    return verdict


def gradients(events, lineage):
    verdict, applied = Verdict(), {}
    forward = {e["id"]: e for e in events["call"] if e["op"] == "forward" and e["outcome"] == "ok"}
    sent = Counter(e["id"] for e in events["ask"] if e["op"] == "backward")
    replies = grouped((e for e in events["call"] if e["op"] == "backward"), "id")
    verdict.seen["gradients sent more than once"] = sum(count > 1 for count in sent.values())
    for step in events["step"]:
        where = step["part"], step["version"]
        for name, version in step["gradients"]:
            verdict.require(name not in applied, "a gradient is in two steps", name, applied.get(name), where)
            applied[name] = where
            back = lineage.distance(step["part"], version, step["parent"])
            verdict.require(back is not None, "a gradient's version is no ancestor", name, version, where)
            verdict.require((back or 0) <= STALENESS_MAX, "a gradient over 32 stale was applied", name, where)
            if name in forward:
                told = state(forward[name]) == (step["part"], tuple(version))
                verdict.require(told, "owner and caller disagree on a forward version", forward[name], where)
            refusals = sum(e["outcome"] in ("stale", "busy") for e in replies.get(name, ()))
            verdict.require(refusals < sent[name], "a gradient that was refused or never sent was applied", name)
    return verdict


def join(events, faults):
    verdict, owners = Verdict(), grouped(in_time_order(events["own"]), "part")
    for e in events["join"]:
        t0, t1, owns = e["t0"], e["t0"] + JOIN_S, owners.get(e["part"])
        verdict.seen[f"joins that ended {e['outcome']}"] += 1
        if e["outcome"] == "ok":
            verdict.require(e["t1"] <= t1, "a join took over 10 s", e)
        elif owns is None:
            verdict.seen["misses of experts with no history"] += 1
            verdict.require(e["outcome"] == "excused", "a join failed with no excuse", e)
        else:
            # The lab's own excuse is not taken on trust.
            before = [own for own in owns if own["t"] <= t0]
            # An owner that crashed and came back is no owner until it has taken the part up again.
            ownerless = not before or faults.crashed(before[-1]["node"], before[-1]["t"], t0)
            nodes = {own["node"] for own in before[-1:] + [own for own in owns if t0 < own["t"] <= t1]}
            struck = any(faults.stopped(node, t0, t1) for node in nodes | {e["bootstrap"]})
            hindered = any(faults.hindered(node, t0, t1) for node in nodes | {e["bootstrap"], e.get("node")})
            verdict.require(ownerless or struck or hindered, "a join failed with no excuse", e)
    return verdict


def dead_records(events, faults):
    verdict, hosts = Verdict(), {e["node"] for e in events["own"]}
    crashes = [(node, *spell) for node, spells in faults.down.items() for spell in spells]
    for e in events["lookup"]:
        dead = {node for node, down_t, up_t in crashes if down_t + DEAD_RECORD_S <= e["t0"] and e["t1"] < up_t}
        verdict.seen["lookups while a former owner was long dead"] += bool(dead & hosts)
        verdict.require(not dead & set(e["hosts"]), "a lookup returned a host dead for 30 s", e)
    return verdict


def judge(events):
    lineage, faults = Lineage(events), Faults(events)
    return {
        "saved": saved(events, lineage, faults),
        "versions": versions(events),
        "deadline": deadline(events, faults),
        "gradients": gradients(events, lineage),
        "join": join(events, faults),
        "dead_records": dead_records(events, faults),
    }
