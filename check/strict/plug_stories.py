"""Stories of pulled plugs, timed failovers, small routers, and a member whose every message may be false."""

import json
import re
import shutil
import signal
import subprocess
import time
from collections import Counter

from strict.places import memory_mb_of
from strict.rig import each
from strict.stories import recover_if_stuck, take_snapshot


def _newest_on(rig, node):
    """The newest copy of each part in this one folder. Without the council's log, an export takes just those."""
    folder, model = (rig.options.out / f"{name}-of-{node.host}" for name in ("copy", "model"))
    shutil.copytree(node.folder, folder, ignore=shutil.ignore_patterns("council-*", "snapshot-*"))
    subprocess.run([rig.options.hivemesh, "export", model, "--partial", "--from-folders", folder], capture_output=True)
    versions = json.loads((model / "versions.json").read_text()) if (model / "versions.json").exists() else {}
    for path in (folder, model):
        shutil.rmtree(path, ignore_errors=True)
    return versions


def _pull_every_plug(rig):
    """All stop before any is killed, so that nobody has time to mend anything."""
    living = [node for node in rig.nodes if node.process]
    for node in living:
        node.fault("paused")
        node.process.send_signal(signal.SIGSTOP)
    each(lambda node: node.kill(), living)
    rig.log.write("on_disks", versions=each(lambda node: _newest_on(rig, node), living))
    return living


def plug(rig, rounds="3", planted=""):
    """Every plug is pulled at once: when the text is called safe, when a snapshot is, and then at any moment.

    Needs --power-cuts. With `planted=yes` no sync does anything, and the judge must say so.
    """
    rig.init()
    rig.environment = {"SHIM_NO_SYNC": "1"} if planted else {}
    rig.founder.start()
    rig.add(rig.options.nodes - 1, rig.options.trainers - 1, rig.invite)
    if planted:
        # Or nothing at all would be left to start again.
        rig.wait(lambda: len(rig.running()) == len(rig.nodes), 30)
        each(lambda node: node.power.sync(), rig.nodes)
    rig.start_clients()
    rig.wait(lambda: (rig.founder.look() or {}).get("safe_to_leave"), 240)
    snapshot = None
    for turn in range(int(rounds)):
        if turn == 1:
            snapshot = take_snapshot(rig)
        elif turn:
            time.sleep(rig.random.uniform(0, 10))
        living = _pull_every_plug(rig)
        if turn == 0:
            rig.count_text("safe_to_leave", but=[rig.founder])
        elif turn == 1:
            names = Counter(name for node in living for name in node.files(f"snapshot-{snapshot}-[0-9]*"))
            rig.log.write("snapshot_synced", parts=len(rig.saves), copies=list(names.values()))
        each(lambda node: node.start(), living)
        recover_if_stuck(rig, "a power cut")
        if snapshot:
            rig.take("--midway", "--snapshot", snapshot)


def failovers(rig, rounds="4"):
    """The leader crashes, and then an owner that doesn't lead, each in a calm swarm that is watched closely."""
    rig.found()
    for turn in range(2 * int(rounds)):
        rig.wait_for_council(min(9, rig.options.nodes))
        time.sleep(8)
        victim = rig.leader() if turn % 2 == 0 else rig.those(lambda s: s["parts"] and not s["leads"])[0]
        for node in rig.nodes:
            node.look_every_s = 0.3
        time.sleep(1.5)
        rig.log.write("timed_crash", host=victim.host, led=turn % 2 == 0)
        victim.kill()
        time.sleep(15)
        for node in rig.nodes:
            node.look_every_s = 1.5
        victim.start()
    recover_if_stuck(rig, "failovers")


def small_router(rig, flows="20", seconds="90"):
    """Two newcomers' routers count their flows. One has a limit, which the other must pass, or nothing was at risk."""
    rig.found()
    limited, free = rig.new_node(True), rig.new_node(True)
    limited.flags += ["--flows", flows]
    # Such a node never calls itself reachable, so no invite leads to it.
    limited.hidden = True
    counter = "add table ip c; add set ip c to { type ipv4_addr . inet_service; flags dynamic,timeout; timeout 170s; }"
    counter += "; add chain ip c o { type filter hook output priority 0; }"
    for node in (limited, free):
        node.run("nft", counter + "; add rule ip c o oifname home0 update @to { ip daddr . udp dport }")
        node.start(rig.fresh_invite())
    time.sleep(float(seconds))
    lists = (node.run("nft", "list set ip c to", capture_output=True).stdout for node in (limited, free))
    used, unlimited = (len(re.findall(r"\d+\.\d+\.\d+\.\d+ \. \d+", listed)) for listed in lists)
    rig.say("flows", used=used, unlimited=unlimited, parts=len(limited.status["parts"]))
    if unlimited <= int(flows):
        raise RuntimeError("this swarm is too small to fill the router")
    rig.log.write("limit", what="flows", used=used, limit=int(flows))
    recover_if_stuck(rig, "a small router")


def garbled(rig, who="voter", share="0.15", rounds="3", seconds="30"):
    """A member sends false twins of its requests, and false replies: spoiled, old, or meant for somebody else.

    Meanwhile there are snapshots, rollbacks and restarts, so that it has every kind to send. It is a `voter`, or the
    `founder`, which leads at first. With `all`, every member does it and spoils its experts' answers too. That is
    beyond every promise but P54 and P68, so only those mean anything. Needs --garbler.
    """
    switch = rig.options.out / "garble-share"
    rig.init()
    rig.environment = {"GARBLE_SHARE_FILE": str(switch)} | ({"GARBLE_ANSWERS": "1"} if who == "all" else {})
    liars = [rig.founder] * (who != "voter")
    for index in range(1, rig.options.nodes):
        node = rig.new_node(index < rig.options.trainers)
        liars += [node] * (who == "all" or (who == "voter" and index == 1))
    for node in rig.nodes:
        node.program = rig.options.garbler if node in liars else node.program
        node.hidden = node in liars and who != "all"
        node.start(*[rig.invite] * (node is not rig.founder))
    rig.wait_for_council(min(9, rig.options.nodes))
    rig.start_clients()
    rig.wait_for_saving("first")
    snapshot = take_snapshot(rig)
    rig.take("--midway", "--snapshot", snapshot)
    for node in liars:
        rig.log.write("liar", host=node.host, id=node.id, leads=node.status["leads"])
    switch.write_text(share)
    for turn in range(int(rounds)):
        before = {node: memory_mb_of(node.process) for node in rig.running()}
        time.sleep(float(seconds))
        if turn % 2:
            rig.order("rollback", snapshot, ev="way_back", snapshot=snapshot, kill_after_s=60)
        else:
            take_snapshot(rig, kill_after_s=40)
        alive = [node for node in before if node.process.poll() is None]
        rig.log.write("memory_rose", mb=max(memory_mb_of(node.process) - before[node] for node in alive))
        rig.random.choice([node for node in rig.nodes if node is not rig.founder]).restart(rig.random.choice((1, 12)))
    for node in (node for node in rig.nodes if "panicked" in node.log.read_text()):
        rig.log.write("panic", host=node.host, said=re.findall(r".*panicked.*\n.*", node.log.read_text())[:3])
    sent = Counter(kind for node in liars for kind in re.findall(r"garbled (\d+ \w+)", node.log.read_text()))
    rig.log.write("garbled", sent=sent)
    rig.say("garbled", kinds=len(sent), messages=sent.total())
    switch.unlink()
    if who != "all":
        liars[0].destroy()
    rig.wait_for_saving("false messages")
    rig.take("--midway", "--snapshot", snapshot)


ALL = (plug, failovers, small_router, garbled)
