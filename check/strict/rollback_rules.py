"""A rollback takes every part back to its snapshot, and no further. Each rule takes a `Judge`."""

from typing import Any

from strict.events import Event, group

#: A part that is only this many steps past its snapshot may have trained back over them before anyone looked.
UNSEEN_STEPS = 10
ROLLED_BACK_WITHIN_S = 120


def parts_go_back(judge: Any) -> None:
    snapshots = {e["snapshot"]: e for e in judge.exports if e.get("snapshot")}
    shown = group(judge.forwards + judge.downloads + judge.saveds, lambda e: e["part"])
    for order in (e for e in judge.ev["way_back"] if e["code"] == 0 and e.get("snapshot") in snapshots):
        snapshot = snapshots[order["snapshot"]]
        for part in snapshot["versions"].keys() & judge.confirmed.keys():
            _part_goes_back(judge, order, snapshot, part, shown[part] + judge.claims[part])


def _part_goes_back(judge: Any, order: Event, snapshot: Event, part: str, seen: list[Event]) -> None:
    step, save = snapshot["versions"][part][2], judge.confirmed[part](order["t0"])
    if not (save and save["version"] and save["version"][2] > step + UNSEEN_STEPS):
        return
    later = group((e for e in seen if e["version"][:2] > save["version"][:2]), lambda e: tuple(e["version"][:2]))
    lower = [epoch for epoch, of_epoch in later.items() if any(e["version"][2] < save["version"][2] for e in of_epoch)]
    judge.need("P39", lower, "a part wasn't rolled back", order, save)
    if not lower:
        return
    restored = later[min(lower)]
    first = min(restored, key=lambda e: e["t"])
    judge.need("P39", min(e["version"][2] for e in restored) >= step, "a part went back past its snapshot", step, first)
    judge.need("P39", first["t"] <= order["t0"] + ROLLED_BACK_WITHIN_S, "a part went back late", order, first)
    if original := snapshot.get("experts", {}).get(part):
        for e in (e for e in restored if "output" in e and e["version"][2] == step):
            judge.need("P39", judge.same(original, e), "a rollback gave other weights", original, e)


ALL = (parts_go_back,)
