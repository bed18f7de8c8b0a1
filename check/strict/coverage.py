"""A promise that was never put at risk proves nothing. These situations must arise in a story that aims at them all."""

from typing import Any

from strict.events import group
from strict.progress_rules import joins_at_waking

#: Old disks, unsaved work, stale gradients, old tickets, dead hosts' records and exports.
PROMISES = ("P2", "P9", "P21", "P22", "P24", "P42")


def _held_copies(judge: Any, disk: str) -> bool:
    """Whether a member that came back with such a disk had been a holder."""
    wipes = [fault for fault in judge.ev["fault"] if fault.get("disk") == disk]
    held = {(judge.host_of.get(name), e["t"]) for e in judge.saveds for name in e.get("holders", ())}
    return any(host == wipe["host"] and t < wipe["t"] for wipe in wipes for host, t in held)


def never_happened(judge: Any) -> list[str]:
    """What is missing from a record that ends with a blackout. Other stories each aim at a few promises."""
    if not judge.ev["blackout"]:
        return []
    shown = group(judge.forwards + judge.downloads, lambda e: (e["part"], *e["version"]))
    compared = [part for (part, *_), seen in shown.items() if len({e["op"] for e in seen}) > 1]
    saves = {(e["part"], *e["version"]) for e in judge.saveds + judge.downloads if e["version"]} & shown.keys()
    last_epoch = {(key[0], key[-1]): key[1:3] for key in sorted(shown)}
    first_sends = [sends[0] for sends in group(judge.ev["backward"], lambda e: e["ticket"]).values()]
    situations = {f"{promise} was put at risk": judge.checked[promise] for promise in PROMISES} | {
        "a holder came back with an empty disk": _held_copies(judge, "empty"),
        "a holder came back with a stale disk": _held_copies(judge, "stale"),
        "restored weights were compared with the saved": any(last_epoch[k[0], k[-1]] > k[1:3] for k in saves),
        "a saved expert was compared with an answer": any("trunk" not in part for part in compared),
        "a forward call timed out": any(e["outcome"] == "TimedOut" for e in judge.ev["forward"]),
        "a gradient was taken": any(e["outcome"] == "ok" for e in first_sends),
        "a gradient was refused as stale": any(e["outcome"] == "Stale" for e in first_sends),
        "two clients saw one version": any(len({e["by"] for e in seen}) > 1 for seen in shown.values()),
    }
    if any(status.get("trains") for status in judge.ev["status"]):
        situations["a saved shard was compared with a pull"] = any("trunk" in part for part in compared)
    if judge.ev["woke"]:
        situations["a newcomer called an owner that had just woken"] = joins_at_waking(judge)
    return [f"never happened: {what}" for what, happened in situations.items() if not happened]
