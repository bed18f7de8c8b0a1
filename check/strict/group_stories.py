"""A story for large experts in groups. Its faults are aimed at the moments in which a group has two hosts."""

import json
import time
import tomllib
from functools import partial

from strict.mixed_stories import _cut, _heal, _leaves_copies
from strict.places import Node
from strict.plug_stories import _pull_every_plug
from strict.rig import Rig, each, together
from strict.stories import _kill_as_it_writes, recover_if_stuck

#: Too little for a group, so its host hands the experts over one at a time.
SQUEEZES = {"memory": ("--memory-mb", 100), "upload": ("--upload-mbps", 3)}
SPLIT_WITHIN_S = 120
#: Who is struck, and how. `old` has the rest of the group, and `holder` keeps copies for it.
BLOWS = "calm,old:restart,heir:empty,old:sleep,heir:cut,old:stale+holder:writing,old:cut,heir:stale+leader:restart"


def _hosts(rig: Rig, experts: range) -> list[Node]:
    return list(rig.those(lambda s: any(part in experts and serving for part, _, serving in s["parts"])))


def _strike(rig: Rig, how: str, node: Node) -> None:
    away_s = rig.random.choice((0.5, 4, 12, 25))
    if how == "sleep":
        node.pause(away_s + 10)
    elif how == "cut":
        # Clients still reach it, so it can go on answering after it has been deposed.
        node.deaf(away_s + 15, to=[other for other in rig.nodes if other is not node])
    elif how == "unheard":
        rig.leader().deaf(away_s + 15, to=[node])
    elif how == "apart":
        _cut(rig, places := [node, rig.recorders[0]])
        time.sleep(away_s + 10)
        _heal(rig, places)
    else:
        if how == "writing":
            _kill_as_it_writes(node)
        node.restart(away_s, how if how in ("stale", "empty") else "own")


def _blackout(rig: Rig) -> None:
    _pull_every_plug(rig)
    each(lambda node: node.start(), rig.nodes)


def _split_and_strike(rig: Rig, experts: range, blows: str, squeeze: str) -> None:
    t0, old, names = time.time(), rig.owner(experts[0]), rig.part_names()
    rig.command("limits", *SQUEEZES[squeeze], "--json", on=old)
    heirs = rig.wait(lambda: [node for node in _hosts(rig, experts) if node is not old], SPLIT_WITHIN_S)
    time.sleep(rig.random.uniform(0, 4))
    holders = [node for node in rig.holders(names[experts[-1]]) if node not in (old, *heirs)]
    roles = {"old": [old], "heir": heirs, "holder": holders, "leader": [rig.leader()]}
    struck: dict[Node, str] = {}
    for who, how in (blow.split(":") for blow in blows.split("+") if ":" in blow):
        for node in [node for node in roles[who] if node not in struck][:1]:
            erased = [node, *(other for other in struck if struck[other] in ("stale", "empty"))]
            struck[node] = how if how not in ("stale", "empty") or _leaves_copies(rig, erased, 1) else "restart"
    hosts = [node.host for node in _hosts(rig, experts)]
    rig.log.write("split", hosts=hosts, blows=blows)
    rig.say("strike", blows=blows, old=old.host, hosts=hosts, struck={node.host: how for node, how in struck.items()})
    together(*(partial(_strike, rig, how, node) for node, how in struck.items()))
    if blows == "blackout":
        _blackout(rig)
    if blows == "calm" and rig.wait(lambda: old not in _hosts(rig, experts), 2 * SPLIT_WITHIN_S):
        rig.log.write("handed_over", t0=t0, host=old.host, parts=[names[index] for index in experts])
    rig.wait(old.look, 20)
    rig.command("limits", SQUEEZES[squeeze][0], "none", "--json", on=old)


def _note_credit(rig: Rig) -> None:
    t0 = time.time()
    for node in rig.running():
        told = node.run(rig.options.hivemesh, "members", "--json", "--dir", node.folder, capture_output=True).stdout
        members = {member["id"]: member["answers"] + member["tokens"] for member in json.loads(told)}
        rig.log.write("credit", host=node.host, round=t0, members=members)


def split_groups(rig: Rig, sums: str, blows: str = BLOWS, squeeze: str = "memory") -> None:
    """`sums` is the program `examples/sums.rs`. Each of the `blows` lands in a handover of its own."""
    rig.found()
    rig.client("summer", rig.fresh_invite(), sums)
    model = tomllib.loads((rig.options.out / "run/run.toml").read_text())["model"]
    size, count = model["architecture"]["groups"]["size"], sum("trunk" not in name for name in rig.part_names())
    each(lambda node: node.keep_disk(), rig.running())
    for blow in blows.split(","):
        first = rig.random.randrange(0, count, size)
        _split_and_strike(rig, range(first, first + size), blow, squeeze)
        recover_if_stuck(rig, blow)
        _note_credit(rig)
        each(lambda node: node.keep_disk(), [node for node in rig.running() if rig.random.random() < 0.4])


ALL = (split_groups,)
