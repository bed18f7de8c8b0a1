"""The strict judge's rules for leaving, repair, failover and rollbacks. Each takes a `Judge`."""

from verdict import COPIES

FAILOVER_S = 30
#: `leave` "can take a minute or two".
LEAVES_WITHIN_S = 150
#: A status is read every 1.5 s, so an owner's last one is no older than this.
STATUS_AGE_S = 4


def leaving(judge):
    for e in judge.ev["left"]:
        holds = not e["allowed"] or e["other_folders"] >= COPIES
        judge.need("P12", holds, "a folder was let go with under 3 others left", e)
        judge.need("P54", e["t"] - e["t0"] < LEAVES_WITHIN_S, "`leave` didn't end", e)


def repair(judge):
    for e in judge.ev["calm"]:
        judge.need("P9", e["parts"] and not e["unsaved"], "work stayed unsaved in a paused run", e)
    for e in judge.ev["repaired"]:
        short = {part: count for part, count in e["copies"].items() if count < COPIES}
        judge.need("P7", not short, "a save didn't return to 3 living holders", e["t"], short)


def failover(judge):
    """When one machine crashes and nothing else happens, another serves each of its parts."""
    for e in judge.ev["lone_crash"]:
        for part, claims in judge.claims.items():
            before = [c for c in claims if c["t"] < e["t"]]
            last = max(before, key=lambda c: (c["version"][:2], c["t"]), default=None)
            if last and last["host"] == e["host"] and last["t"] > e["t"] - STATUS_AGE_S:
                heirs = [c["t"] - e["t"] for c in claims if c["version"][:2] > last["version"][:2] and c["serving"]]
                took = min(heirs, default=None)
                judge.need("P31", heirs and took <= FAILOVER_S, "a failover took over 30 s", e, part, took)


def exports_are_of_one_side(judge):
    """An export has the parts from before a rollback, or those from after it."""
    reads = [e for e in judge.saveds + judge.downloads if e["version"]]
    for order in (e for e in judge.ev["way_back"] if e["code"] == 0 and "part" not in e):
        before, after = {}, {}
        for e in reads:
            epoch = e["version"][:2]
            if e["t"] < order["t0"]:
                before[e["part"]] = max(before.get(e["part"], epoch), epoch)
            elif e["t0"] > order["t"]:
                after[e["part"]] = min(after.get(e["part"], epoch), epoch)
        for e in (e for e in judge.exports if not e.get("snapshot")):
            old = [part for part, version in e["versions"].items() if part in before and version[:2] <= before[part]]
            new = [part for part, version in e["versions"].items() if part in after and version[:2] >= after[part]]
            judge.need("P42", not (old and new), "an export mixes both sides of a rollback", e["t"], len(old), len(new))


def rollbacks(judge):
    exports = [e for e in judge.ev["midway_export"] if e["code"] == 0]
    for e in judge.ev["went_back"]:
        judge.need("P40", set(e["rates"]) == {e["rate"]}, "a rollback didn't restore the rate", e)
        snapshot = next((x for x in exports if x["snapshot"] == e["snapshot"]), None)
        after = next((x for x in exports if x["t0"] > e["t"] and not x["snapshot"]), None)
        if e["paused"]:
            holds = snapshot and after and snapshot["trunk"] == after["trunk"]
            judge.need("P39", holds, "a paused run's trunk isn't its snapshot's after a rollback", e)
    for e in judge.ev["overlapping_exports"]:
        judge.need("P43", 0 in e["codes"], "neither of two exports into one folder ended well", e)


ALL = (leaving, repair, failover, exports_are_of_one_side, rollbacks)
