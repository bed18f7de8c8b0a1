"""Faults that are drawn from the seed, several at once, so that no fix can hold for one script alone."""

import shutil
import time
from collections import Counter
from functools import partial
from pathlib import Path

from strict.rig import each, together
from strict.stories import leave, recover_if_stuck, take_snapshot

#: These take copies away. Each round leaves every known save at least `spare` of them.
ERASING = ("stale", "empty", "destroy", "damage", "ban")
#: These strike no member in particular.
GENERAL = {
    "blackout",
    "partition",
    "rollback",
    "snapshot",
    "text",
    "rate",
    "halt",
    "newcomers",
    "key",
    "recover",
    "give_up",
}
WRONG_CLOCKS_S = (-400 * 86400, -86400, -3600, -40, 40, 3600, 15 * 86400, 400 * 86400)
KINDS = "stale,stale,empty,destroy,damage,restart,blackout,sleep,partition,leave,rest,rollback"


def _leaves_copies(rig, victims, spare):
    """Of each last save, by its list of holders, and of each snapshot's part, by the names of the files."""

    def kept(nodes):
        return Counter(path.name for node in nodes for path in node.folder.glob("store/snapshot-*-[0-9]*-*"))

    sound = [node for node in rig.nodes if node.exists and node not in victims]
    ids, left = {node.id for node in sound}, kept(sound)
    saves_stay = all(len(ids.intersection(save["holders"])) >= spare for save in rig.saves.values())
    return saves_stay and all(left[name] >= spare for name in kept(victims))


def _strike(rig, kind, node):
    away_s = rig.random.choice((0.5, 3, 9, 20, 35))
    if kind in ("stale", "empty", "restart"):
        node.restart(away_s, "own" if kind == "restart" or (kind == "stale" and not node.old) else kind)
    elif kind == "damage":
        node.kill()
        node.damage(rig.random.choice(("copies-*", "council-*", "mandate-*", "orders", "*")))
        node.start(*rig.way_in(node))
    elif kind == "sleep":
        node.pause(away_s)
    elif kind == "full":
        node.full(away_s)
    elif kind == "rest":
        node.spell("paused", "resumed", away_s, partial(_rest, rig, node), partial(rig.command, "resume", on=node))
    elif kind == "move":
        node.move()
    elif kind == "clock":
        node.set_clock(rig.random.choice(WRONG_CLOCKS_S))
        time.sleep(away_s)
        if rig.random.random() < 0.6:
            node.set_clock(0)
    elif kind == "ban":
        node.spell("cut", "mended", away_s, partial(rig.order, "ban", node.id), partial(_unban, rig, node), how="ban")
    elif kind == "shrink":
        rig.command("limits", "--disk-mb", rig.random.choice((10, 12, 20)), on=node)
        time.sleep(away_s)
        rig.command("limits", "--disk-mb", "none", on=node)
    elif kind == "leave" and not leave(rig, node, 150):
        node.start()
    else:
        node.destroy()
        shutil.rmtree(node.folder)
        rig.add(1, "--host-only" not in node.flags)


def _unban(rig, node):
    """An order that fails may or may not stand, so it is given again."""
    for _ in range(5):
        if rig.order("unban", node.id)["code"] == 0:
            break
    time.sleep(10)


def _add_text(rig):
    """The words of the run's own text in a new order."""
    words, file = Path(rig.options.data).read_bytes()[:1_500_000].split(), rig.options.out / f"{time.time_ns()}.txt"
    file.write_bytes(b" ".join(rig.random.sample(words, len(words))))
    rig.order("add-data", file)


def _replace_key(rig):
    run = rig.options.out / "run"
    rig.wait(lambda: rig.order("replace-key", "--recovery", run / "recovery.key")["code"] == 0, 100)


def _while_off(rig, nodes, *order, **fields):
    """The organiser takes these for gone, and gives an order. Then they return."""
    stays = next(node for node in rig.those(lambda s: s["peers"]) if node not in nodes)
    rig.say("off", nodes=[node.host for node in nodes])
    each(lambda node: node.kill(), nodes)
    time.sleep(30)
    rig.order(*order, on=stays, kill_after_s=220, **fields)
    time.sleep(rig.random.choice((2, 15, 45)))
    each(lambda node: node.start(), nodes)


def _recover(rig):
    voters = rig.voters()
    groups = [rig.random.sample(voters, len(voters) // 2 + 1) for _ in range(200)]
    if gone := next((group for group in groups if _leaves_copies(rig, group, 1)), None):
        _while_off(rig, gone, "give-up", "--all", ev="recover")


def _give_up(rig):
    part = min(rig.saves, key=lambda p: (sum(bool((n.status or {}).get("votes")) for n in rig.holders(p)), p))
    _while_off(rig, rig.holders(part), "give-up", part, ev="way_back", part=part)


def _halt(rig):
    rig.order("pause")
    time.sleep(rig.random.choice((3, 15, 30)))


def _rest(rig, node):
    result = rig.command("pause", "--json", on=node)
    rig.log.write("must_succeed", promise="P12", **result)
    if '"folder_needed": false' in result["said"]:
        rig.log.write("farewell", host=node.host, command="pause", **result)


def _cut(rig, places):
    apart = {place.index for place in places}
    rig.say("partition", apart=[place.host for place in places])
    rig.control("partition", *(",".join(map(str, side)) for side in (apart, set(range(90)) - apart)))
    each(lambda place: (place.faults.add("cut"), place.fault("cut")), places)


def _heal(rig, places):
    rig.control("heal")
    each(lambda place: (place.fault("mended"), place.faults.discard("cut")), places)


def _partition(rig):
    """Clients are on both sides, so a call or a join that crosses it may fail."""
    places = [place for place in rig.nodes + rig.clients if place.process]
    _cut(rig, small := rig.random.sample(places, rig.random.randint(2, len(places) // 2)))
    time.sleep(rig.random.choice((8, 20, 40)))
    _heal(rig, small)


def mix(rig, rounds="4", at_once="3", most="3", spare="1", kinds=KINDS):
    """Each round draws `at_once` kinds of fault, each with up to `most` victims. A stale disk is of any age."""
    rig.found()
    each(lambda node: node.keep_disk(), rig.running())
    snapshot = take_snapshot(rig)
    rig.take("--midway", "--snapshot", snapshot)
    rig.wait(lambda: rig.founder.status["safe_to_leave"], 60)
    snapshots = [snapshot]

    def rollback():
        chosen = rig.random.choice(snapshots)
        rig.order("rollback", chosen, ev="way_back", snapshot=chosen, kill_after_s=200)

    def another_snapshot():
        if taken := take_snapshot(rig, kill_after_s=150):
            snapshots.append(taken)

    general = {
        "partition": partial(_partition, rig),
        "rollback": rollback,
        "snapshot": another_snapshot,
        "text": partial(_add_text, rig),
        "rate": lambda: rig.order("rate", rig.random.choice((0.3, 1, 2))),
        "halt": partial(_halt, rig),
        "key": partial(_replace_key, rig),
        "recover": partial(_recover, rig),
        "give_up": partial(_give_up, rig),
        "newcomers": partial(rig.add, 2),
    }

    def later(action):
        time.sleep(rig.random.uniform(0, 8))
        action()

    for _ in range(int(rounds)):
        drawn = set(rig.random.sample(kinds.split(","), int(at_once)))
        free, struck = rig.those(lambda s: True), {}
        if drawn & {"recover", "give_up"}:
            # These choose their own victims.
            drawn = drawn & GENERAL - {"blackout", "partition"} - ({"give_up"} if "recover" in drawn else set())
        if rig.random.random() < 0.5:
            free.sort(key=lambda node: not (node.status or {}).get("leads"))
        for kind in sorted(drawn - GENERAL):
            for node in [node for node in free if node not in struck][: rig.random.randint(1, int(most))]:
                erased = [node, *(other for other in struck if struck[other] in ERASING)]
                if "text" in kinds and node is rig.founder and kind in ("destroy", "leave"):
                    continue
                if kind not in ERASING or _leaves_copies(rig, erased, int(spare)):
                    struck[node] = kind
        if "blackout" in drawn:
            struck = dict.fromkeys(free, "restart") | struck
        rig.say("mix", drawn=sorted(drawn), struck={node.host: kind for node, kind in struck.items()})
        actions = [partial(_strike, rig, kind, node) for node, kind in struck.items()]
        actions += [action for kind, action in general.items() if kind in drawn]
        together(*(partial(later, action) for action in actions))
        if "halt" in drawn:
            rig.wait(lambda: rig.order("resume")["code"] == 0, 60)
        recover_if_stuck(rig, " and ".join(sorted(drawn)))
        each(lambda node: node.keep_disk(), [n for n in rig.running() if not n.old or rig.random.random() < 0.4])
    time.sleep(10)
    for snapshot in snapshots:
        rig.take("--midway", "--snapshot", snapshot)


def recovery(rig, how="off", count="5", away="50"):
    """Most voters are `off`, `cut` off or `destroyed`, and the organiser ends any wait. Those that can then return."""
    rig.found()
    voters = rig.voters()
    groups = [rig.random.sample(voters, int(count)) for _ in range(200)]
    gone = next((group for group in groups if _leaves_copies(rig, group, 1)), groups[0])
    stays = next(node for node in rig.those(lambda s: s["peers"]) if node not in gone)
    rig.say("gone", how=how, voters=[node.host for node in gone], every_save_has_a_copy=_leaves_copies(rig, gone, 1))
    if how == "cut":
        witness = rig.client("recorder", rig.invite_from(gone[0]), "pinned")
        time.sleep(5)
        _cut(rig, [*gone, witness])
    else:
        each(lambda node: node.kill() if how == "off" else node.destroy(), gone)
    time.sleep(25)
    rig.order("give-up", "--all", ev="recover", on=stays)
    time.sleep(float(away))
    if how == "cut":
        _heal(rig, [*gone, witness])
    elif how == "off":
        each(lambda node: node.start(), gone)
    recover_if_stuck(rig, f"a recovery with voters {how}")
    time.sleep(20)


def nights(rig, count="2", gap="10", stay="0", how="kill,kill,leave,sleep"):
    """Members go off one by one until `stay` run, each with its own disk. Those who went first come back first."""
    rig.found()
    snapshots = [take_snapshot(rig)]
    rig.take("--midway", "--snapshot", snapshots[0])

    def off(node, way, goes_s, is_back_s):
        time.sleep(goes_s)
        if way == "sleep":
            node.pause(is_back_s - goes_s)
            return
        back_t = time.time() + is_back_s - goes_s
        leave(rig, node, is_back_s - goes_s) if way == "leave" else node.kill()
        time.sleep(max(0, back_t - time.time()))
        node.start()

    for _ in range(int(count)):
        going, gap_s = rig.those(lambda s: True)[int(stay) :], float(gap)
        ways = {node: rig.random.choice(how.split(",")) for node in going}
        rig.say("night", going={node.host: way for node, way in ways.items()})
        morning_s = gap_s * (len(going) + 1)
        together(*(partial(off, n, ways[n], gap_s * i, morning_s + gap_s * i / 2) for i, n in enumerate(going)))
        recover_if_stuck(rig, "a night")
        snapshots.append(take_snapshot(rig, kill_after_s=150))
    for snapshot in filter(None, snapshots):
        rig.take("--midway", "--snapshot", snapshot)


ALL = (mix, recovery, nights)
