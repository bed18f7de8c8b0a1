"""The strict judge's rules for what is on the disks, for the times of a failover, and for ways back."""

from statistics import median

from strict.telling_rules import MEMORY_RISE_MAX_MB
from verdict import COPIES

#: "About 4 s", and one round trip of the slowest link, and the age of a status.
NEW_LEADER_S = 5.5
#: 7.5 s of silence, a round trip each to commit the change and to tell the heir, and the age of a status.
NEW_OWNER_S = 10
#: A node that has had this long since its last fault must be back among its peers.
FINDS_ITS_WAY_S = 45


def disks(judge):
    """Every version that any client had been told was saved is on three disks, or a later one is."""
    for e in judge.ev["on_disks"]:
        for part, known in judge.confirmed.items():
            if (save := known(e["t"])) and save["version"]:
                count = sum((versions.get(part) or []) >= save["version"] for versions in e["versions"])
                judge.need("P4", count >= COPIES, "a save is synced on under 3 disks", e["t"], count, save)
    for e in judge.ev["snapshot_synced"]:
        holds = len(e["copies"]) >= e["parts"] > 0 and min(e["copies"]) >= COPIES
        judge.need("P38", holds, "`order snapshot` returned with a part synced on under 3 disks", e)


def failover_times(judge):
    """These are usual times and no bounds, so the middle one of each kind is judged."""
    leaders, owners = [], []
    for e in judge.ev["timed_crash"]:
        later = [s for s in judge.ev["status"] if s["t0"] > e["t"] and s["host"] != e["host"]]
        if e["led"]:
            leaders.append(min((s["t"] - e["t"] for s in later if s["leads"]), default=999))
            continue
        last = [s for s in judge.ev["status"] if s["t"] < e["t"] and s["host"] == e["host"]][-1]
        epochs = {part: version[:2] for part, version, _ in last["parts"]}
        heirs = (s for s in later if any(p in epochs and v[:2] > epochs[p] for p, v, _ in s["parts"]))
        owners.append(min((s["t"] - e["t"] for s in heirs), default=999))
    for times, limit_s, what in ((leaders, NEW_LEADER_S, "a new leader"), (owners, NEW_OWNER_S, "a new owner")):
        if times:
            judge.notes[f"P31: {what} after {[round(t, 1) for t in times]} s"] += 1
            judge.need("P31", median(times) <= limit_s, f"{what} usually takes over {limit_s} s", times)


def way_back_to_peers(judge):
    capped = {e["host"] for e in judge.ev["limit"] if e["what"] == "month"}
    for e in judge.ev["finish"]:
        last = {s["host"]: s for s in judge.ev["status"] if e["t"] - 5 < s["t"] <= e["t"]}
        for host, status in last.items():
            # One that rests at the cap that its story gave it is meant to use no network.
            is_excused = host in capped and status["state"] == "resting"
            if not is_excused and not judge.faults_on(host, e["t"] - FINDS_ITS_WAY_S, e["t"]):
                judge.need("P27", status["peers"], "a node is still alone, long after its fault", host)


def false_messages(judge):
    for e in judge.ev["garbled"]:
        judge.need("P68", len(e["sent"]) >= 20, "too few kinds of false message were sent to tell", e)
    for e in judge.ev["panic"]:
        judge.need("P68", False, "a node panicked", e)
    for e in judge.ev["memory_rose"]:
        judge.need("P68", e["mb"] < MEMORY_RISE_MAX_MB, "false messages took a node's memory", e)


def rollbacks_land(judge):
    """Once the command has returned, each part has a save of a new epoch, at or above its snapshot's step.

    From then until the next order, no save has fewer steps than one before it: no part goes back twice.
    """
    orders = judge.ev["way_back"]
    snapshots = {e["snapshot"]: e for e in judge.exports if e.get("snapshot")}
    reads = [e for e in judge.saveds + judge.downloads if e["version"]]
    for order in (o for o in orders if o["code"] == 0 and o.get("snapshot") in snapshots):
        end = min((o["t0"] for o in orders if o is not order and o["t"] > order["t0"]), default=float("inf"))
        for part, target in snapshots[order["snapshot"]]["versions"].items():
            before = judge.confirmed.get(part, lambda _: None)(order["t0"])
            after = sorted(
                (e for e in reads if e["part"] == part and order["t"] < e["t0"] and e["t"] < end), key=_version
            )
            if not (before and after):
                continue
            first = after[0]["version"]
            holds = first[:2] > before["version"][:2] and first[2] >= target[2]
            judge.need("P39", holds, "a part isn't at its snapshot after a rollback", target, before, after[0])
            fell = [b for a, b in zip(after, after[1:], strict=False) if b["version"][2] < a["version"][2]]
            judge.need("P39", not fell, "a part went back again after a rollback had ended", after[0], *fell[:1])
            answers = [e for e in judge.forwards + judge.downloads if e["part"] == part and e["t"] < end]
            original = snapshots[order["snapshot"]].get("experts", {}).get(part)
            for e in (e for e in answers if original and e["version"] == [*first[:2], target[2]]):
                judge.need("P39", judge.same(original, e), "a rollback gave other weights than its snapshot's", e)


def _version(e):
    return e["version"]


ALL = (disks, failover_times, way_back_to_peers, false_messages, rollbacks_land)
