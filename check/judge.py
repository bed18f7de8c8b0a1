"""Judges a black-box record. Exits with 0 if every promise held, 1 if one broke, and 3 if the record can't tell."""

import argparse
import sys
from pathlib import Path

import guides
import keeping
import promises
import record
import reporting
from timeline import Timeline, grouped
from verdict import show

#: Without each of these, a clean verdict would say nothing about its promise.
MUST_BE_SEEN = {
    "saved": [
        "saves followed by a new owner",
        "restored weights compared with the saved ones",
        "copies on disks that came back empty",
        "copies on disks that came back stale",
        "exports",
    ],
    "versions": [
        "changes of owner seen by a client",
        "versions seen again by another client",
        "downloads compared with an owner's answer",
    ],
    "deadline": [
        "forward calls that ended ok",
        "forward calls that ended TimedOut",
        "backward calls that ended ok",
    ],
    "gradients": [
        "gradients sent again",
        "gradients sent again after a change of owner",
        "gradients first sent over 32 versions stale",
        "of those, refused as Stale",
    ],
    "join": ["experts reached in time"],
    "dead_records": ["lookups of a part whose former host was long dead"],
    "progress": ["parts whose work after the last fault had time to be saved"],
}
#: The share of packets that homelinks may deliver late. It is homelinks' own limit.
LATE_SHARE_MAX = 0.01
#: The share of saves whose third copy may be taken on trust. Amid faults, some node has nearly always just crashed,
#: so a swarm that saved with two copies would mostly be excused. Ten sound runs came to 0.15% at most.
SHORT_SHARE_MAX = 0.01


def judge(events, slack_s=0.05):
    timeline = Timeline(events, slack_s)
    rules = [getattr(promises, name) for name in MUST_BE_SEEN]
    rules += [guides.recovery, guides.farewells, guides.overload, guides.orders, guides.waking, guides.unsaved]
    rules += [guides.taking, guides.text]
    rules += [keeping.snapshots, keeping.rollbacks, keeping.absences, keeping.twins, keeping.offline, keeping.safe_text]
    rules += [reporting.gathering, reporting.trust, reporting.schedule]
    return {rule.__name__: rule(events, timeline) for rule in rules}


def doubts(events, verdicts):
    """Why a record with no violation would still not be a pass."""
    for name, verdict in verdicts.items():
        yield from (f"never happened: {what}" for what in MUST_BE_SEEN.get(name, ()) if not verdict.seen[what])
    if verdicts["overload"].seen[guides.STORM_TOO_WEAK]:
        yield guides.STORM_TOO_WEAK
    if events["woke"] and not verdicts["waking"].seen[guides.JOINS_AT_WAKING]:
        yield f"never happened: {guides.JOINS_AT_WAKING}"
    if any(e["trains"] for e in events["status"]) and not verdicts["versions"].seen[promises.SHARDS_COMPARED]:
        yield f"never happened: {promises.SHARDS_COMPARED}"
    if events["never_safe"]:
        yield "never happened: the organiser was told that it was safe to leave"
    for act in events["act"]:
        for name, what in keeping.MUST_BE_SEEN_IN.get(act["name"], ()):
            if not verdicts[name].seen[what]:
                yield f"never happened: {what}"
    saves = verdicts["saved"].seen
    if saves[promises.FIRST_SEEN_SHORT] > SHORT_SHARE_MAX * saves[promises.SAVES_SEEN]:
        yield f"too many {promises.FIRST_SEEN_SHORT}"
    for host, faults in grouped(events["fault"], "host").items():
        kinds = [fault["kind"] for fault in faults]
        if kinds.count("cut") > kinds.count("mended"):
            yield f"{host} has a cut that was never mended, which excuses it from then on"
    for e in events["lag"]:
        if e["late_packets"] + e["overrun_packets"] > LATE_SHARE_MAX * e["delivered_packets"]:
            yield f"homelinks fell behind: {e}"


def main(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", type=Path, help="searched for *.jsonl, and for an export made at the end")
    parser.add_argument("--slack-s", type=float, default=0.05, help="the error in clocks and in the faults' times")
    parser.add_argument("--examples", type=int, default=3)
    options = parser.parse_args(arguments)
    events = record.read(options.folders)
    exports = (path for folder in options.folders for path in folder.rglob("versions.json"))
    events["export"] = [record.read_export(path.parent, events) for path in exports]
    verdicts = judge(events, options.slack_s)
    clean = show(verdicts, options.examples)
    load = max((status["load"] for status in events["status"]), default=0)
    stall_s = max((stall["t"] - stall["t0"] for stall in events["stall"]), default=0)
    print(f"machine: load at most {load:.0f}; a recorder stalled for at most {stall_s:.2f} s")
    unsure = list(doubts(events, verdicts))
    for doubt in unsure:
        print("UNSURE:", doubt)
    return 1 if not clean else 3 if unsure else 0


if __name__ == "__main__":
    sys.exit(main())
