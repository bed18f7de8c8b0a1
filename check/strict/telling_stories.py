"""Stories that are judged by what `status` tells, and by what the folders hold: damage, waiting, orders and counts."""

import json
import subprocess
import time
from pathlib import Path

from strict.places import memory_mb_of
from strict.rig import each
from strict.stories import recover_if_stuck, take_snapshot

#: A failover, and the time for every member to hear that it failed.
NOTICED_WITHIN_S = 45
SPREADS_WITHIN_S = 20


def _all_pass(rig, test):
    return all(node.status and test(node.status) for node in rig.nodes if node.process)


def _look(rig, ev, test, limit_s, **fields):
    """Gives every running member this long to pass the test. The judge reads their next statuses for itself."""
    rig.wait(lambda: _all_pass(rig, test), limit_s)
    t0 = time.time()
    time.sleep(3.5)
    rig.log.write(ev, t0=t0, **fields)
    rig.say(ev, **fields)


def _cheapest(rig):
    """The expert whose holders can all go at the least cost to the council."""
    experts = (part for part in rig.saves if "trunk" not in part)
    return min(experts, key=lambda p: (sum(bool(n.status["votes"]) for n in rig.holders(p)), p))


def damage(rig, wait="60"):
    """Bits flip in two holders' copies, in a blackout. Then they flip under running nodes, and in the text."""
    rig.found()
    rig.wait(lambda: rig.founder.status["safe_to_leave"], 90)
    snapshot = take_snapshot(rig)
    rig.take("--midway", "--snapshot", snapshot)
    victims, living = rig.random.sample(rig.holders("0.0.0"), 2), rig.running()
    each(lambda node: node.kill(), living)
    damaged = {node: node.damage("copies-*") | node.damage("snapshot-*") for node in victims}
    each(lambda node: node.start(), living)
    recover_if_stuck(rig, "damage in a blackout")
    rig.take("--midway", "--snapshot", snapshot)

    rotting = rig.random.sample([node for node in rig.running() if node not in victims and node is not rig.founder], 2)
    rig.say("bits flip under running nodes", victims=[node.host for node in rotting])
    each(lambda node: (node.damage("copies-*"), node.damage("council-*"), node.damage("text-*")), rotting)
    rig.owner().restart(12)
    recover_if_stuck(rig, "damage under running nodes")
    each(lambda node: node.restart(1), rotting)
    recover_if_stuck(rig, "restarts after damage")
    time.sleep(float(wait))
    for node, files in damaged.items():
        rig.log.write("damaged", host=node.host, files=files, now=node.files())
    pieces = {path.name for path in (rig.options.out / "run" / "corpus").iterdir()}
    for node in rotting:
        sound = sum(
            (node.folder / "store" / name).read_bytes() == (rig.options.out / "run" / "corpus" / name).read_bytes()
            for name in pieces & set(node.files())
        )
        rig.log.write("text_damaged", host=node.host, sound=sound, claimed=node.look()["text"][1])
    rig.count_text("text_repaired")
    rig.take("--midway", "--snapshot", snapshot)


def _all_away(rig, part, tries=3):
    """Kills every holder of the part's last save, and gives the members their time to say that it waits.

    The list of holders is up to 5 s old. Only if a later answer of `saved` names a holder that runs, and the part is
    served, has the fault missed. The judge still compares that save with the earlier ones.
    """
    number = rig.part_names().index(part)
    for _ in range(tries):
        each(lambda node: node.kill(), holders := rig.holders(part))
        killed_t = time.time()
        rig.wait(lambda: _all_pass(rig, lambda s: part in s["waiting"]), NOTICED_WITHIN_S)
        spared = [node.host for node in rig.holders(part) if node.process]
        is_served = rig.those(lambda s: any(p == number and serving for p, _, serving in s["parts"]))
        if not (spared and is_served and rig.saves[part]["t0"] > killed_t):
            _look(rig, "waits", lambda s: True, 0, part=part)
            return holders
        rig.say("the fault missed", part=part, killed=[node.host for node in holders], spared=spared)
        each(lambda node: node.start(), holders)
        recover_if_stuck(rig, "the return of some holders")
    raise RuntimeError(f"{part} had a holder that wasn't listed, {tries} times: no part was made to wait")


def give_up(rig):
    """An expert waits, and one holder brings it back. It waits again and is given up, and then its holders return."""
    rig.found()
    part, out = _cheapest(rig), rig.options.out
    subprocess.run([rig.options.hivemesh, "init", out / "other", "--address", "127.0.0.1"], capture_output=True)
    rig.order("give-up", part, ev="must_be_refused", promise="P36", kill_after_s=60)

    first, *rest = _all_away(rig, part)
    forged = rig.command("order", "--key", out / "other", "give-up", part, kill_after_s=60)
    rig.log.write("must_be_refused", promise="P36", **forged)
    rig.order("snapshot", kill_after_s=20)
    for snapshot in json.loads(rig.command("snapshots", "--json")["said"]):
        if snapshot["ordered"] and not snapshot["complete"]:
            rig.order("rollback", snapshot["id"], ev="must_be_refused", promise="P40", kill_after_s=60)
    first.start()
    _look(rig, "is_back", lambda s: part not in s["waiting"], NOTICED_WITHIN_S, part=part)
    each(lambda node: node.start(), rest)
    recover_if_stuck(rig, "a holder's return")

    holders, number = _all_away(rig, part), str(rig.part_names().index(part))

    def copies():
        return sum(any(number in name.split("-")[2:] for name in files[n].keys() & n.files().keys()) for n in holders)

    files = {node: node.files("copies-*") for node in holders}
    rig.order("give-up", part, ev="way_back", part=part)
    _look(rig, "given_up", lambda s: part in s["lost"], NOTICED_WITHIN_S, part=part)
    each(lambda node: node.start(), holders)
    recover_if_stuck(rig, "a give-up")
    time.sleep(40)
    _look(rig, "turned_up", lambda s: part in s["abandoned"], NOTICED_WITHIN_S, part=part, copies=copies())
    rig.order("discard", part)
    _look(rig, "discarded", lambda s: part not in s["abandoned"] + s["lost"], 2 * NOTICED_WITHIN_S, part=part)


def majority(rig, away="30"):
    """Five voters are off for a while. An order is given while they are, and `order recover` while all is well."""
    rig.found()
    rig.order("recover", "0", ev="must_be_refused", promise="P33", on=rig.those(lambda s: s["peers"])[0])
    each(lambda node: node.kill(), off := rig.voters()[:5])
    _look(rig, "outage", lambda s: any("must return" in t for t in s["troubles"]), 2 * NOTICED_WITHIN_S)
    rig.order("rate", "0.5")
    time.sleep(float(away))
    each(lambda node: node.start(), off)
    rig.add(1)
    _look(rig, "order_spread", lambda s: s["rate"] == 0.5, SPREADS_WITHIN_S, rate=0.5)
    recover_if_stuck(rig, "the voters' return")


def counting(rig):
    """The count of tokens through a failover, a blackout and a rollback. With --tokens 3000000 the rate moves."""
    rig.found()

    def at_rest(what):
        """Nothing is learned in a pause, so the count just after one is a mark that doesn't depend on the speed."""
        rig.order("pause")
        time.sleep(20)
        _look(rig, "count_mark", lambda s: True, 0, what=what)

    def goes_on(what, **fields):
        rig.order("resume")
        rig.wait_for_saving(what)
        _look(rig, "count_again", lambda s: True, 0, what=what, **fields)

    time.sleep(15)
    at_rest("the snapshot")
    snapshot = take_snapshot(rig)
    time.sleep(15)
    names = [name for node in rig.running() for name in node.files(f"snapshot-{snapshot}-[0-9]*")]
    copies = [sum(name.split("-")[2] == str(number) for name in names) for number in range(len(rig.saves))]
    rig.log.write("snapshot_copies", copies=copies)
    each(lambda node: node.restart(rig.random.uniform(1, 6)), rig.running())
    goes_on("the snapshot")
    rig.owner().destroy()
    rig.add(1, 1)
    time.sleep(45)
    at_rest("the rollback")
    rig.order("rollback", snapshot, ev="way_back", snapshot=snapshot, kill_after_s=150)
    goes_on("the snapshot", below="the rollback")
    time.sleep(10)


def capped(rig, mbps="1", disk_mb="12", memory_mb="120", monthly_gb="0.08"):
    """Three trainers are given limits, which are measured on their links, in their folders and in their processes."""
    rig.found()
    slow, small, metered = [node for node in rig.running() if "--host-only" not in node.flags][-3:]
    for node, *words in (
        (slow, "--upload-mbps", mbps),
        (small, "--disk-mb", disk_mb, "--memory-mb", memory_mb),
        (metered, "--monthly-gb", monthly_gb),
    ):
        if (told := rig.command("limits", *words, on=node))["code"]:
            raise RuntimeError(told)
    time.sleep(45)
    t0, before = time.time(), _traffic(slow)[1]
    time.sleep(45)
    files = (path for path in small.folder.rglob("*") if path.is_file())
    for node, what, used, limit in (
        (slow, "upload", (_traffic(slow)[1] - before) * 8e-6 / (time.time() - t0), mbps),
        (small, "disk", sum(path.stat().st_size for path in files) / 1e6, disk_mb),
        (small, "memory", memory_mb_of(small.process, "VmRSS"), memory_mb),
        (metered, "month", sum(_traffic(metered)) / 1e9, monthly_gb),
    ):
        rig.log.write("limit", host=node.host, what=what, used=used, limit=float(limit))
        rig.say("limit", what=what, used=round(used, 3), limit=limit)
    recover_if_stuck(rig, "limits")


def _traffic(node):
    """The bytes that its link has received and sent."""
    lines = Path(f"/proc/{node.process.pid}/net/dev").read_text().splitlines()
    fields = next(line.split(":")[1].split() for line in lines if "home0" in line)
    return int(fields[0]), int(fields[8])


ALL = (capped, damage, give_up, majority, counting)
