"""The judge. It grants only what the promises' own words do, and shares no code with the lab's.

What it does grant: a call's 3 s don't run while its caller is stopped by a signal; an expert is not live, and a
bootstrap address is none, while its machine is down, stopped or wholly cut off; an organiser's order may lose work.
It exits with 0 if every promise held, 1 if one broke, and 3 if the record can't tell.
"""

import argparse
import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path

from strict import (
    client_rules,
    group_rules,
    keeping_rules,
    plug_rules,
    progress_rules,
    rollback_rules,
    telling_rules,
    witness_rules,
)
from strict.coverage import never_happened
from strict.events import group, highest

ENDS = {
    "down": ("up",),
    "paused": ("resumed", "down"),
    "cut": ("mended",),
    "half_cut": ("half_mended",),
    "slow": ("fast",),
    "starved": ("fed",),
    "full": ("freed",),
    "leaving": ("down",),
}
DEAD = ("down", "paused", "cut")
#: A record that never put one of these at risk says nothing of the five promises.
MUST_BE_CHECKED = ("P4", "P5", "P13", "P14", "P17", "P20", "P23")
#: The share of packets that homelinks may deliver late, and of saves whose third copy may be taken on trust.
LATE_SHARE_MAX = SHORT_SHARE_MAX = 0.01
NEVER_THREE = "P4 can't tell: never seen with 3 holders, just after a fault"


def same(a, b):
    if "hash" in a and "hash" in b:
        return a["hash"] == b["hash"]
    return math.dist(a["output"], b["output"]) <= 1e-4 * math.hypot(*a["output"])


class Judge:
    same = staticmethod(same)

    def __init__(self, events, slack_s):
        self.slack_s = slack_s
        events = sorted(events, key=lambda e: e["t"])
        self.zero, self.ev = events[0]["t"], group(events, lambda e: e["ev"])
        self.checked, self.broken, self.notes = Counter(), defaultdict(list), Counter()
        self.host_of = {e["id"]: e["host"] for e in self.ev["status"]}
        self.spells = defaultdict(list)
        for host, faults in group(self.ev["fault"], lambda e: e["host"]).items():
            for i, f in enumerate(faults):
                if f["kind"] in ENDS:
                    end = next((g["t"] for g in faults[i:] if g["kind"] in ENDS[f["kind"]]), math.inf)
                else:
                    end = {"moved": f["t"] + 10, "stray": f["t"] + 200, "up": f["t"] + 10}.get(f["kind"])
                if end:
                    self.spells[host].append((f["kind"], f["t"], end))
        names = self.ev["experts"][0]["names"] if self.ev["experts"] else []
        self.claims = defaultdict(list)
        for s in self.ev["status"]:
            for index, version, serving in s["parts"]:
                part = names[index] if index < len(names) else f"trunk.{index - len(names)}"
                self.claims[part].append(
                    {
                        "part": part,
                        "host": s["host"],
                        "t0": s["t0"],
                        "t": s["t"],
                        "version": version,
                        "serving": serving,
                    }
                )

        def ok(op):
            # A storm's rows are not the fixed ones, so its answers can't be compared.
            answered = (e for e in self.ev[op] if e["outcome"] == "ok" and not e.get("storm"))
            return [e | {"version": e.get("version") or []} for e in answered]

        self.forwards, self.saveds, self.downloads = ok("forward"), ok("saved"), ok("download")
        self.exports = [
            e for e in self.ev["rolling_export"] + self.ev["midway_export"] if e["code"] == 0 and "versions" in e
        ]
        self.exports += [e for e in self.ev["exported"] if e["code"] == 0]
        self.confirmed = {
            part: highest(reads) for part, reads in group(self.saveds + self.downloads, lambda e: e["part"]).items()
        }

    def need(self, promise, holds, what, *evidence):
        self.checked[promise] += 1
        if not holds:
            self.broken[promise, what].append(evidence)

    def faults_on(self, host, t0, t1):
        return {kind for kind, a, b in self.spells[host] if a - self.slack_s <= t1 and t0 <= b}

    def saves(self):
        for reads in group([e for e in self.saveds if e["version"]], lambda e: (e["part"], *e["version"])).values():
            most = max(len(set(e["holders"])) for e in reads)
            if most < 3 and any(self.faults_on(h, reads[0]["t"] - 30, reads[0]["t"]) for h in list(self.spells)):
                self.notes[NEVER_THREE] += 1
            else:
                self.need("P4", most >= 3, "a save never had 3 holders", reads[0])
        for e in self.saveds + self.downloads:
            if before := self.confirmed[e["part"]](e["t0"]):
                self.need("P5", e["version"] >= before["version"], "the saved version fell", before, e)
        shown = group(self.forwards + self.downloads, lambda e: (e["part"], *e["version"]))
        forwards = group(self.forwards, lambda e: e["part"])
        for part, reads in group(
            [e for e in self.saveds + self.downloads if e["version"]], lambda e: e["part"]
        ).items():
            epochs = group(reads + forwards[part] + self.claims[part], lambda e: tuple(e["version"][:2]))
            orders, save = [o["t0"] for o in self.ev["way_back"] if o.get("part", part) == part], None
            for epoch in sorted(epochs):
                first, began = (
                    min(epochs[epoch], key=lambda e: (e["version"], "output" not in e)),
                    min(e["t"] for e in epochs[epoch]),
                )
                if save and first["version"][2] < save["version"][2] and orders and orders[0] < began:
                    self.notes["P5 granted: one loss for each order"] += 1
                    orders, save = orders[1:], None
                if save:
                    self.need(
                        "P5",
                        first["version"][2] >= save["version"][2],
                        "an owner began below a saved version",
                        save,
                        first,
                    )
                    original = shown[(part, *save["version"])]
                    if (
                        first["version"][2] == save["version"][2]
                        and "output" in first
                        and original
                        and not (orders and orders[0] < began)
                    ):
                        self.need(
                            "P5",
                            same(original[0], first),
                            "an owner began with other weights than the save",
                            original[0],
                            first,
                        )
                save = max(
                    [e for e in reads if tuple(e["version"][:2]) == epoch] or [save], key=lambda e: e and e["version"]
                )
        for e in self.ev["floor"]:
            later = [c["version"] for c in self.claims[e["part"]] if c["version"][:2] > e["version"][:2]]
            self.need(
                "P3",
                min(v[2] for v in later or [e["version"]]) >= e["version"][2],
                "a part went on from less than a save that its holders' disks had",
                e,
                min(later or [0]),
            )
        for e in self.ev["saving"]:
            self.need("P29", e["ok"], f"saving did not go on without an order, after: {e['after']}", e)
        for e in self.ev["farewell"]:
            self.need("P12", not e.get("code"), "a node that was told to go failed", e)
            for part, claims in self.claims.items():
                if any(c["host"] == e["host"] and e["t0"] - 2 < c["t"] < e["t0"] for c in claims):
                    own = max(c["version"] for c in claims if c["host"] == e["host"] and c["t"] < e["t"])
                    seen = [x["version"] for x in claims + forwards[part]]
                    last, later = max(v for v in seen if v[:2] == own[:2]), [v for v in seen if v[:2] > own[:2]]
                    if later and not any(o["t0"] < e["t"] + 20 and e["t0"] - 20 < o["t"] for o in self.ev["way_back"]):
                        self.need(
                            "P12",
                            min(later)[2] >= last[2],
                            "a leave lost steps",
                            e["host"],
                            e["t"],
                            part,
                            last,
                            min(later),
                        )

    def versions(self):
        for calls in group(self.forwards + self.downloads + self.saveds, lambda e: (e["by"], e["part"])).values():
            any_kind, kept = highest(calls), highest([e for e in calls if e["op"] != "forward"])
            for e in calls:
                before = any_kind(e["t0"])
                if e["op"] == "forward" and before:
                    self.need(
                        "P13",
                        e["version"] >= before["version"],
                        f"a forward call fell below an earlier {before['op']}",
                        before,
                        e,
                    )
                elif before:
                    self.notes[f"P13 to the letter: a {e['op']} below an earlier forward call of that client"] += (
                        e["version"] < before["version"]
                    )
                    if before := kept(e["t0"]):
                        self.need(
                            "P13",
                            e["version"] >= before["version"],
                            f"a {e['op']} fell below an earlier {before['op']}",
                            before,
                            e,
                        )
        for part, calls in group(self.forwards, lambda e: e["part"]).items():
            for e in calls:
                if before := self.confirmed.get(part, lambda _: None)(e["t0"]):
                    forgot = [f for f in self.ev["fault"] if f.get("disk") in ("stale", "empty") and f["t"] < e["t"]]
                    served_by = {
                        c["host"]
                        for c in self.claims[part]
                        if c["version"][:2] == e["version"][:2] and abs(c["t"] - e["t"]) < 3
                    }
                    if e["version"] < before["version"] and served_by & {
                        f["host"] for f in forgot if f["t"] > before["t"] - 600 and before["t"] < e["t"]
                    }:
                        self.need("P2", False, "a node with an old disk answered below a confirmed save", before, e)
                    else:
                        self.checked["P2"] += bool(forgot)
                        self.notes["an answer below a save that another client had seen"] += (
                            e["version"] < before["version"]
                        )
        weights = self.forwards + self.downloads + self.ev["exported_expert"]
        weights += [
            {"part": p, "t": e["t"], "ev": e["ev"], **w}
            for e in self.ev["rolling_export"] + self.ev["midway_export"]
            for p, w in e.get("experts", {}).items()
        ]
        for seen in group(weights, lambda e: (e["part"], *e["version"])).values():
            seen.sort(key=lambda e: "hash" not in e)
            for e in seen[1:]:
                self.need("P14", same(seen[0], e), "one version has two sets of weights", seen[0], e)

    def calls(self):
        calls, stalls = self.ev["forward"] + self.ev["backward"], group(self.ev["stall"], lambda e: e["by"])
        for e in calls:
            faults, took = self.faults_on(e["host"], e["t0"], e["t"]), e["t"] - e["t0"]
            if took > 3 and "paused" in faults:
                self.notes["P17 granted: the caller was stopped"] += 1
            else:
                stalled = (
                    sum(max(0, min(e["t"], s["t"]) - max(e["t0"], s["t0"])) for s in stalls[e["by"]]) if took > 3 else 0
                )
                self.need(
                    "P17",
                    took <= 3,
                    f"a call took over 3 s; caller: {sorted(faults)}",
                    round(took, 3),
                    f"stalled {stalled:.2f}",
                    e,
                )
        everything = calls + self.ev["lookup"] + self.ev["saved"] + self.ev["download"]
        returned, ends = {(e["by"], e["id"]) for e in everything}, {e["by"]: e["t"] for e in self.ev["end"]}
        for e in self.ev["ask"]:
            if (e["by"], e["id"]) not in returned and e["t"] < ends.get(e["by"], 0) - (
                3 if e["op"] in ("forward", "backward") else 60
            ):
                self.need("P17", False, f"a {e['op']} never returned", e)
        for e in everything:
            self.need("P19", not e["outcome"].startswith("untyped"), "an undocumented error", e)
            if e["op"] == "saved":
                self.need("P19", e["t"] - e["t0"] < 41, "`saved` waited over 40 s", e)

    def gradients(self):
        known = {
            key: highest(calls) for key, calls in group(self.forwards, lambda e: (e["part"], *e["version"][:2])).items()
        }
        own = {key: highest(calls) for key, calls in group(self.forwards, lambda e: (e["by"], e["part"])).items()}
        for sends in group(self.ev["backward"], lambda e: e["ticket"]).values():
            if len(sends) > 1:
                self.need("P20", sum(e["outcome"] == "ok" for e in sends) <= 1, "a gradient was taken twice", *sends)
            for e in sends:
                newest = known[(e["part"], *e["version"][:2])](e["t0"]) or e
                if newest["version"][2] - e["version"][2] > 32:
                    self.need("P21", e["outcome"] != "ok", "a stale gradient was taken", newest, e)
                newest = own[e["by"], e["part"]](e["t0"]) or e
                if newest["version"][:2] > e["version"][:2]:
                    self.need(
                        "P22",
                        e["outcome"] != "ok",
                        "a ticket was taken after its client had seen the next owner",
                        newest,
                        e,
                    )

    def joins(self):
        for e in self.ev["join"]:
            t0, t1 = e["t0"], e["t0"] + 10
            if e["answered"] and e["answered"] <= t1:
                self.checked["P23"] += 1
                continue
            if set(DEAD) & (self.faults_on(e["bootstrap"], t0, t1) | self.faults_on(e["host"], t0, t1)) or any(
                k == "moved" and t0 - 2 < a < t1 for k, a, _ in self.spells[e["bootstrap"]]
            ):
                self.notes["P23 granted: the bootstrap address was none"] += 1
                continue
            claims = self.claims[e["part"]]
            last = max((c for c in claims if c["t"] <= t0), key=lambda c: (c["version"][:2], c["t"]), default=None)
            owners = {
                c["host"]
                for c in claims
                if last and last["t"] <= c["t"] <= t1 and c["version"][:2] >= last["version"][:2]
            }
            faults = set().union(*(self.faults_on(host, last["t"], t1) for host in owners))
            took = e["answered"] and round(e["answered"] - t0, 1)
            if any(o["t0"] < t1 and t0 < o["t"] + 45 for o in self.ev["recover"]):
                self.notes["P23 not judged: `order recover` had stopped all owners"] += 1
            elif e["part"] and (not last or set(DEAD) & faults):
                self.notes["P23 granted: its owner was down, stopped or cut off"] += 1
            elif e["part"] and not any(t0 - 3 < c["t"] < t0 + 2 for c in claims) and "starved" not in faults:
                self.need(
                    "P26",
                    False,
                    f"an expert had no owner, though its last one was running; faults on that: {sorted(faults)}",
                    took,
                    last,
                    e,
                )
            else:
                faults |= {f"bootstrap {kind}" for kind in self.faults_on(e["bootstrap"], t0, t1)}
                self.need(
                    "P23",
                    False,
                    f"a live expert wasn't reached in 10 s; faults on its owners: {sorted(faults)}",
                    took,
                    sorted(owners),
                    e,
                )
        listed = defaultdict(set)
        for e in (e for e in self.ev["lookup"] if e["outcome"] == "ok"):
            hosts = {self.host_of.get(name) for name in e["hosts"]}
            listed[e["part"]] |= hosts
            if dead := {
                h
                for h in listed[e["part"]]
                for k, a, b in self.spells[h]
                if k == "down" and a + 30 <= e["t0"] and e["t"] <= b
            }:
                self.need("P24", not dead & hosts, "a lookup returned a host that crashed over 30 s ago", e)

    def taking(self):
        for e in self.exports:
            if not e.get("snapshot"):
                floor = {part: known(e["t0"]) for part, known in self.confirmed.items()}
                old = {
                    p: (e["versions"].get(p), s["version"])
                    for p, s in floor.items()
                    if s and (e["versions"].get(p) or []) < s["version"]
                }
                resumed = e.get("first_t0", e["t0"]) < e["t0"]
                self.need(
                    "P44" if e.get("folder", "").startswith("offline-model") else "P43" if resumed else "P42",
                    not old,
                    "an export lacks a save from before it began",
                    e["t"],
                    len(old),
                    list(old.items())[:3],
                )
        for offline in (e for e in self.exports if e.get("folder") == "offline-model"):
            for e in (e for e in self.exports if e.get("folder") in ("model", "slow-model")):
                old = [part for part, version in e["versions"].items() if offline["versions"].get(part, []) < version]
                self.need("P44", not old, "the folders gave older saves than the swarm", old[:3])
        for e in (e for e in self.ev["download"] if e["by"].startswith("exporter")):
            self.need("P15", e["outcome"] == "ok", "an expert's weights couldn't be had over the slowest link", e)
        for e in self.ev["folders_read"]:
            self.need("P44", not e["changed"], "an export changed the folders that it read", e)
        whole = False
        for e in self.ev["rolling_export"]:
            whole |= e["code"] == 0
            if whole and e["code"]:
                self.need(
                    "P43", "unreadable" not in e, "a failed export spoiled the one before", e["t"], e.get("unreadable")
                )
            self.notes[f"exports amid faults that ended with {e['code']}"] += 1
        for e in self.ev["exported"]:
            self.need(
                "P44" if e["folder"].startswith("offline-model") else "P42", e["code"] == 0, "the last export failed", e
            )
        for name, tries in group(
            [e for e in self.ev["midway_export"] if e["snapshot"]], lambda e: e["snapshot"]
        ).items():
            for e in tries:
                self.need("P38", e["code"] == 0, "a confirmed snapshot can't be exported", name, e["t"])
            good = [e for e in tries if e["code"] == 0]
            for e in good[1:]:
                self.need("P37", e["files"] == good[0]["files"], "a snapshot's bytes changed", name)
        for e in self.ev["safe_to_leave"]:
            self.need("P46", min(e["copies"].values()) >= 4, "safe to leave too soon", min(e["copies"].values()))
        for e in self.ev["text"]:
            self.need(
                "P47",
                all(e["copies"].values()),
                "text is on no living node",
                sum(not c for c in e["copies"].values()),
                len(e["copies"]),
            )

    def nodes(self):
        self.checked["P54"] += sum(f["kind"] == "up" for f in self.ev["fault"])
        for e in self.ev["exit"]:
            self.broken[
                "P54",
                f"a node exited by itself; faults on it: {sorted(self.faults_on(e['host'], e['t'] - 3, e['t'] - 0.1))}",
            ].append((e,))
        for e in self.ev["client_ended"]:
            self.need("P19", e["code"] == 0, "a client's process was ended", e)
        for e in self.ev["sweep"]:
            self.need("P1", not e["silent"], "experts don't answer at the end", e)
        liars = {e["id"] for e in self.ev["liar"]}
        for e in (e for e in self.ev["status"] if e["id"] not in liars):
            self.need(
                "P60",
                not [charge for charge in e["named"] if charge.split()[0] not in liars] and not e["duplicate"],
                "an honest member was named, or taken for a twin",
                e["t"],
                e["host"],
                e["named"],
                e["duplicate"],
            )
        last = {e["host"]: e for e in self.ev["status"] if e["t"] > self.ev["status"][-1]["t"] - 5}
        self.need(
            "P1",
            sum(0 in e["leads"] for e in last.values()) == 1,
            "at the end, council 0 hasn't one leader",
            [h for h, e in last.items() if e["leads"]],
        )
        self.need("P34", len({e["founding"] for e in self.ev["status"]} - {None}) <= 1, "two foundings")

    def brief(self, item):
        if isinstance(item, float) and item > 1e9:
            return round(item - self.zero, 2)
        return (
            {k: self.brief(v) for k, v in item.items() if k not in ("output", "by", "id", "op", "holders")}
            if isinstance(item, dict)
            else item
        )


def read(folder):
    """A power cut can leave half a line, or zeros, at the end of a file."""
    events = []
    for path in Path(folder).rglob("*.jsonl"):
        for e in (json.loads(line) for line in path.read_text().split("\n")[:-1] if line.strip("\0 ")):
            if e["ev"] == "exported" and e["code"] == 0:
                e["versions"] = json.loads(Path(path.parent, e["folder"], "versions.json").read_text())
                config = json.loads(Path(path.parent, e["folder"], "config.json").read_text())
                config = config.get("hivemesh", config)
                e["expert_bytes"] = 2 * config["expert_width"] * config["expert_hidden"]
            events.append(e)
    return events


def judged(events, slack_s=0.05):
    judge = Judge(events, slack_s)
    for rule in (judge.saves, judge.versions, judge.calls, judge.gradients, judge.joins, judge.taking, judge.nodes):
        rule()
    for module in (
        client_rules,
        keeping_rules,
        telling_rules,
        plug_rules,
        witness_rules,
        progress_rules,
        rollback_rules,
        group_rules,
    ):
        for rule in module.ALL:
            rule(judge)
    return judge


def doubts(judge):
    """Why a record in which nothing broke would still be no pass."""
    found = [f"{promise} was never put at risk" for promise in MUST_BE_CHECKED if not judge.checked[promise]]
    saves = {(e["part"], *e["version"]) for e in judge.saveds}
    if judge.notes[NEVER_THREE] > SHORT_SHARE_MAX * len(saves):
        found.append("too many saves were never seen with 3 holders")
    for host, spells in judge.spells.items():
        if any(kind == "cut" and end == math.inf for kind, _, end in spells):
            found.append(f"{host} has a cut that was never mended, which excuses it from then on")
    for e in judge.ev["lag"]:
        if e["late_packets"] + e["overrun_packets"] > LATE_SHARE_MAX * e["delivered_packets"]:
            found.append("homelinks fell behind")
    return found + never_happened(judge)


def main(folders, slack_s=0.05):
    code = 0
    for folder in folders:
        judge = judged(read(folder), slack_s)
        print(folder, "checked:", *(f"{p}={n}" for p, n in sorted(judge.checked.items(), key=lambda x: int(x[0][1:]))))
        for note, count in sorted((+judge.notes).items()):
            print(f"  {count:>6} {note}")
        for e in judge.ev["lag"]:
            stall_s = max((stall["t"] - stall["t0"] for stall in judge.ev["stall"]), default=0)
            print(f"  homelinks: {e['late_packets']} late of {e['delivered_packets']}; longest stall {stall_s:.2f} s")
        for (promise, what), cases in sorted(judge.broken.items()):
            code = 1
            print(f"  BROKEN {promise}, {len(cases)} times: {what}")
            for evidence in cases[:1] + cases[1:][-1:]:
                print("       ", *(str(judge.brief(item))[:600] for item in evidence))
        for doubt in doubts(judge):
            code = code or 3
            print("  UNSURE:", doubt)
        verdict = {
            "doubts": doubts(judge),
            "checked": judge.checked,
            "notes": +judge.notes,
            "broken": {f"{p}: {w}": len(c) for (p, w), c in judge.broken.items()},
        }
        (Path(folder).parent / "strict.json").write_text(json.dumps(verdict, indent=1))
    return code


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", help="each is one record, and is searched for *.jsonl")
    parser.add_argument("--slack-s", type=float, default=0.05, help="how late a fault may have been written down")
    sys.exit(main(**vars(parser.parse_args())))
