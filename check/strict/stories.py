"""Stories of crashes, old disks and bad links. Each gets a `Rig`, and its settings as strings."""

import itertools
import os
import shutil
import signal
import threading
import time
from functools import partial

from strict.rig import each, together


def _gentlest(rig, choices):
    """The victims whose death leaves every save the most copies, so that no data is lost to the disks alone."""

    def copies_left(victims):
        alive = {node.id for node in rig.nodes if node.exists and node not in victims}
        return min(len(alive.intersection(save["holders"])) for save in rig.saves.values())

    best = max(choices, key=copies_left)
    return best, copies_left(best)


def recover_if_stuck(rig, after, limit_s=100):
    if not rig.wait_for_saving(after, limit_s) and (members := rig.those(lambda s: s["peers"])):
        # A founder that has restarted alone needs only its confirmation. `give-up --all` tries a recovery first.
        if not any("hivemesh order recover`" in trouble for trouble in (rig.founder.look() or {}).get("troubles", [])):
            rig.order("give-up", "--all", ev="recover", on=members[0])
        else:
            rig.order("recover", ev="recover", on=rig.founder)
        rig.wait_for_saving("the organiser's order")


def four_of_nine(
    rig, rounds="leader,followers,leader+restart@1,followers+leader@0.5,leader+restart@8", newcomers="after"
):
    """Four voters are destroyed at once, with or without the leader. A survivor may restart @ some seconds later."""
    rig.found()
    for name in rounds.split(","):
        leader, *others = rig.voters()
        groups = (
            [(leader, *c) for c in itertools.combinations(others, 3)]
            if name.startswith("leader")
            else list(itertools.combinations(others, 4))
        )
        victims, left = _gentlest(rig, groups)
        rig.say("destroy", round=name, victims=[n.host for n in victims], voters=len(others) + 1, copies_left=left)
        trainers = sum("--host-only" not in node.flags for node in victims)
        each(lambda node: node.destroy(), victims)
        if "@" in name:
            time.sleep(float(name.split("@")[1]))
            survivor = leader if "+leader" in name else next(node for node in others if node not in victims)
            rig.say("restart", node=survivor.host)
            survivor.restart(0.5)
        if newcomers == "first":
            rig.add(4, trainers)
        recover_if_stuck(rig, name)
        if newcomers == "after":
            rig.add(4, trainers)
        rig.wait_for_council(limit_s=60)
    rig.wait_for_saving("the end")


def founder_early(
    rig,
    dies="6",
    disk="never",
    kept="2",
    away="3",
    alone="0",
    offline="0",
    cut="0",
    newcomers="0",
    after="15",
    then="",
    key="own",
):
    """The founder dies `dies` s after the others start. It may return, with its disk as it was `kept` s after founding.

    It then has no network for `offline` s, and for `cut` s more none to the old swarm. When its network is back, a new
    client and some `newcomers` use the first invite. With `key=stale` the organiser's folder goes back as well.
    """
    rig.init()
    founder = rig.founder
    founder.start()
    rig.wait(lambda: "Founded" in founder.log.read_text(), 30)

    def others():
        time.sleep(float(alone))
        rig.start_clients()
        rig.add(rig.options.nodes - 1, rig.options.trainers - 1, rig.invite, gap_s=0)
        time.sleep(float(dies))

    def back():
        time.sleep(0.3)
        founder.start(disk=disk)
        time.sleep(float(offline))
        rig.client("recorder", rig.invite, "pinned")
        for node in rig.add(int(newcomers), 0, rig.invite):
            node.hidden = True

    def apart():
        old = rig.nodes[1:] + rig.clients
        rest = [index for index in range(90) if index not in {place.index for place in old}]
        if float(cut):
            founder.hidden = True
            rig.control("partition", *(",".join(map(str, side)) for side in (rest, [place.index for place in old])))
            founder.fault("half_cut")
        if float(offline):
            founder.deaf(float(offline))
        if float(cut):
            time.sleep(float(cut))
            rig.control("heal")
            founder.fault("half_mended")

    run, old_run = rig.options.out / "run", rig.options.out / "run.old"
    together(others, lambda: (time.sleep(float(kept)), founder.keep_disk(), shutil.copytree(run, old_run)))
    rig.say("founder dies", council=(founder.look() or {}).get("council"), saves=len(rig.saves))
    if disk == "never":
        founder.destroy()
    else:
        founder.kill()
        if key == "stale":
            shutil.rmtree(run)
            old_run.rename(run)
        time.sleep(float(away))
        together(back, apart)
    recover_if_stuck(rig, f"founder {disk}", 80)
    time.sleep(float(after))
    if then == "restart":
        rig.say("the old swarm restarts, one node at a time")
        for node in rig.nodes[1 : rig.options.nodes]:
            node.restart(1)
            time.sleep(12)
        recover_if_stuck(rig, "restarts", 60)
        time.sleep(40)


def organiser_early(rig, dies="20", disk="never", away="50", leaves=""):
    """The organiser dies `dies` s after the others start, or as soon as it is told that it is safe to leave.

    It may return, and with `leaves=yes` it is then told to leave at once.
    """
    rig.init()
    founder = rig.founder
    founder.start()
    rig.add(rig.options.nodes - 1, rig.options.trainers - 1, rig.invite)
    rig.start_clients()
    if dies == "safe":
        rig.wait(lambda: (founder.look() or {}).get("safe_to_leave"), 240)
    else:
        time.sleep(float(dies))
    told_t = time.time()
    founder.destroy()
    rig.count_text("safe_to_leave" if dies == "safe" else "text_at_death", written_by_t=told_t)
    time.sleep(float(away))
    rig.count_text("text_while_away")
    recover_if_stuck(rig, "organiser")
    if disk != "never":
        founder.start(disk=disk)
        if leaves:
            rig.wait(lambda: (founder.status or {}).get("peers"), 30)
            handed_over, t = leave(rig, founder, 300), time.time()
            rig.count_text("organiser_left", but=[founder], written_by_t=t, handed_over=bool(handed_over))
            founder.start()
        rig.say("safe again", ok=bool(rig.wait(lambda: (founder.status or {}).get("safe_to_leave"), 150)))
        rig.count_text("text_when_back", but=[founder])
        founder.destroy()
        time.sleep(20)


def _stray(rig, node):
    """The node's router lets strangers through until the node has first tested that, and is a plain NAT after."""
    node.hidden = True
    node.kill()
    node.filter("nat")
    node.start()
    rig.wait(lambda: (node.look() or {}).get("reachability") == "Open", 20)
    node.filter("nat", "ip saddr . udp sport . udp dport != @flows drop")
    node.fault("stray")


def stray(rig, count="2", seconds="150"):
    rig.found()
    victims = [
        n for n in rig.those(lambda s: s["parts"] and not s["leads"]) if not n.link["nat"] and n is not rig.founder
    ][: int(count)]
    rig.say("stray", victims=[n.host for n in victims])
    each(lambda node: _stray(rig, node), victims)
    time.sleep(float(seconds))


def overlaps(rig, rounds="5"):
    """Newcomers join while the leader's uplink is slow, addresses change and links work one way."""
    rig.found()

    def later(action):
        return lambda: (time.sleep(rig.random.uniform(0, 15)), action())

    for turn in range(int(rounds)):
        leader = rig.leader()
        rest = [node for node in rig.those(lambda s: True) if node is not leader]
        movers, deaf, mute, half = rest[:4], rest[4:6], rest[6:7], rest[7:9]
        slow = [partial(leader.slow, 35, rig.random.choice((240, 240, 500)))]
        moves = [later(node.move) for node in movers]
        cuts = [later(lambda n=n: n.deaf(20)) for n in deaf] + [later(lambda n=n: n.mute(20)) for n in mute]
        halves = [later(partial(n.deaf, 22, [leader])) for n in half]
        kind, actions = (
            ("slow leader", slow),
            ("moves", moves),
            ("one way", cuts + halves),
            ("all", slow + moves + cuts),
            ("all", slow + moves + cuts + halves),
        )[turn % 5]
        rig.say("overlap", kind=kind)
        together(*actions)
        recover_if_stuck(rig, kind)
    time.sleep(20)


def starved(rig, hogs="4,16,48", nice="0", seconds="30"):
    """A caller, and then an owner and the leader, share one core with this many busy programs."""
    rig.found()
    core = max(os.sched_getaffinity(0))
    for count in map(int, hogs.split(",")):
        for who in ("caller", "owners"):
            victims = rig.recorders[:1] if who == "caller" else list({rig.owner(), rig.leader()})
            rig.say("starve", who=who, hogs=count)
            stop = rig.hogs(core, count)
            together(*(partial(v.starve, float(seconds), core, int(nice), hogs=count) for v in victims))
            stop()
            rig.wait_for_saving(f"starved {who}")


def take_snapshot(rig, **more):
    result = rig.order("snapshot", **more)
    if result["code"] == 0:
        name = result["said"].split("Snapshot ")[-1].split()[0]
        rig.log.write("snapshot_confirmed", snapshot=name)
        return name


def attrition(rig, gap="20", kills="6"):
    """A part's holders are destroyed one by one, in a training run and in a paused one. Newcomers replace them."""
    rig.found()
    snapshot = take_snapshot(rig)
    rig.take("--midway", "--snapshot", snapshot)
    rig.wait(lambda: (rig.founder.status or {}).get("safe_to_leave"), 60)
    for part, state in (("0.0.0", "resume"), ("trunk.3", "pause")):
        rig.order(state)
        time.sleep(10)
        for _ in range(int(kills)):
            holders = rig.holders(part)
            victim = min(holders, key=lambda node: node.index)
            rig.say("destroy", part=part, victim=victim.host, holders=len(holders), version=rig.saves[part]["version"])
            victim.destroy()
            rig.add(1, "--host-only" not in victim.flags)
            time.sleep(float(gap))
    rig.order("resume")
    recover_if_stuck(rig, "attrition")
    rig.take("--midway", "--snapshot", snapshot)


def _kill_as_it_writes(node):
    store = node.folder / "store"
    before, end = set(os.listdir(store)), time.time() + 6
    while time.time() < end and not any("copies" in name for name in set(os.listdir(store)) - before):
        time.sleep(0.0005)
    node.kill()


def leave(rig, node, kill_after_s):
    # One that has only just been started has no page yet, and the command would rightly find no node.
    if not rig.wait(node.look, 10):
        raise RuntimeError(f"{node.host} has no page, 10 s after its start")
    process, node.process, parts = node.process, None, (node.status or {}).get("parts", [])
    node.fault("leaving")
    result = rig.command("leave", "--json", on=node, kill_after_s=kill_after_s)
    node.process = process
    node.kill()
    if result["code"] != -signal.SIGKILL:
        rig.log.write("must_succeed", promise="P12", **result)
    if '"handed_over": true' in result["said"]:
        rig.log.write("farewell", host=node.host, command="leave", parts=parts, **result)
        return True


def _sniper(rig, calm):
    """One node at a time: killed as it writes a copy, or as it leaves, and often again as it starts."""
    while not calm.wait(rig.random.uniform(1, 5)):
        node = rig.those(lambda s: s["parts"])[0]
        if not node.busy.acquire(blocking=False):
            continue
        if rig.random.random() < 0.65:
            _kill_as_it_writes(node)
        else:
            leave(rig, node, rig.random.uniform(0.3, 7))
        time.sleep(rig.random.uniform(0, 3))
        node.start()
        if rig.random.random() < 0.4:
            time.sleep(rig.random.uniform(0, 2))
            node.restart(0.1)
        node.busy.release()


def sigkill(rig, rounds="3"):
    """SIGKILL in saves, leaves, snapshots, rollbacks and exports."""
    rig.found()
    calm, snapshots = threading.Event(), []
    sniper = threading.Thread(target=_sniper, args=(rig, calm))
    sniper.start()

    def leader_dies():
        time.sleep(rig.random.uniform(3, 7))
        with (leader := rig.leader()).busy:
            leader.restart(rig.random.uniform(0.5, 5))

    try:
        for turn in range(int(rounds)):
            rig.say("snapshot")
            if snapshot := together(lambda: take_snapshot(rig, kill_after_s=120), leader_dies)[0]:
                snapshots.append(snapshot)
                rig.take("--midway", "--snapshot", snapshot)
            time.sleep(15)
            if not snapshots:
                continue
            rig.say("rollback")
            # The organiser's own command is killed too, once.
            order = partial(
                rig.order,
                "rollback",
                snapshots[-1],
                ev="way_back",
                snapshot=snapshots[-1],
                kill_after_s=6 if turn == 1 else 150,
            )
            together(order, leader_dies)
            time.sleep(25)
    finally:
        calm.set()
        sniper.join()
    rig.say("three leave at once, and delete their folders")
    each(lambda node: node.destroy() if leave(rig, node, 100) else node.start(), rig.holders("0.0.0")[:3])
    recover_if_stuck(rig, "sigkill")
    for snapshot in snapshots:
        rig.take("--midway", "--snapshot", snapshot)


def disks(rig):
    """Disks fill, and come back stale or empty. Needs --small-disks."""
    rig.found()
    each(lambda node: node.keep_disk(), rig.running())
    victims = list({rig.owner(), rig.leader(), rig.holders("0.0.0")[-1]})
    rig.say("full", victims=[n.host for n in victims])
    together(
        lambda: each(lambda node: node.full(45), victims),
        lambda: (time.sleep(8), rig.wait_for_saving("three full disks", 37)),
    )
    recover_if_stuck(rig, "room again")
    victim = rig.owner()
    rig.say("restart with a full disk", victim=victim.host)
    together(lambda: victim.full(25), lambda: (time.sleep(8), victim.restart(1)))
    if victim.process.poll() is not None:
        victim.start()
    rig.say("every disk is full")
    each(lambda node: node.full(30), rig.running())
    recover_if_stuck(rig, "every disk was full")
    rig.say("the leader and a voter return stale")
    each(lambda node: node.restart(1, "stale"), rig.voters()[:2])
    recover_if_stuck(rig, "stale")
    rig.say("two holders return empty")
    each(lambda node: node.restart(1, "empty"), rig.holders("0.0.0")[:2])
    recover_if_stuck(rig, "empty")
    rig.wait_for_council()
    rig.say("blackout; a voter is stale and one empty")
    first, second = rig.voters()[:2]
    invite, living = rig.fresh_invite(), rig.running()
    each(lambda node: node.kill(), living)
    each(
        lambda n: (
            time.sleep(rig.random.uniform(2, 8)),
            n.start(
                *[invite] * (n is second and n is not rig.founder), disk={first: "stale", second: "empty"}.get(n, "own")
            ),
        ),
        living,
    )
    recover_if_stuck(rig, "blackout")
    time.sleep(15)


def forgetful(rig, stale="5", empty="0", away="40", restarts="3"):
    """More voters than the documents allow for come back with old or empty disks, while the other voters are off."""
    rig.found()
    each(lambda node: node.keep_disk(), rig.running())
    # New owners and new saves, which the old disks know nothing of.
    each(lambda node: node.restart(1), [n for n in rig.those(lambda s: s["parts"] and not s["votes"])][: int(restarts)])
    rig.wait_for_saving("restarts")
    time.sleep(20)
    voters = rig.voters()
    forget = dict(zip(voters, ["stale"] * int(stale) + ["empty"] * int(empty), strict=False))
    rig.say("forget", disks={node.host: disk for node, disk in forget.items()})
    each(lambda node: node.restart(2, forget[node]) if node in forget else node.restart(float(away)), voters)
    recover_if_stuck(rig, "forgetful voters")
    time.sleep(20)


def stale_holders(rig, away="50", voters="fewest"):
    """After a blackout all of one expert's holders have disks that are 30 s old, and the voters are `away` s late.

    Its last save is then gone for good. The older one that those disks have must not be.
    """
    rig.found()
    time.sleep(20)
    part = (min if voters == "fewest" else max)(
        (p for p in rig.saves if "trunk" not in p),
        key=lambda p: (sum(bool(n.status["votes"]) for n in rig.holders(p)), p),
    )
    holders, older = rig.holders(part), rig.saves[part]["version"]
    each(lambda node: node.keep_disk(), holders)
    time.sleep(30)
    voters = rig.voters()
    rig.say(
        "blackout",
        part=part,
        on_old_disks=older,
        last=rig.saves[part]["version"],
        stale_voters=sum(n in voters for n in holders),
        same_holders=holders == rig.holders(part),
    )
    each(
        lambda n: n.restart(float(away) if n in voters and n not in holders else 2, "stale" if n in holders else "own"),
        rig.running(),
    )
    recover_if_stuck(rig, "blackout", 60)
    time.sleep(35)
    rig.log.write("floor", part=part, version=older)
    rig.say("now", version=rig.saves[part]["version"], troubles=rig.leader().status["troubles"])


def deposed(rig, rounds="2", seconds="45"):
    """Two owners are cut off from the other nodes, but not from clients that both download and call their experts."""
    rig.found()
    for _ in range(int(rounds)):
        victims = rig.those(lambda s: s["parts"] and not s["leads"])[:2]
        experts = [part for node in victims for part, _, _ in node.status["parts"] if part < 48]
        for every_s in (1, 5, 20):
            rig.client("reader", rig.fresh_invite(), every_s, *experts)
        time.sleep(12)
        rig.say("cut from the nodes", victims=[n.host for n in victims])
        sides = [",".join(str(n.index) for n in rig.nodes if (n in victims) == side) for side in (True, False)]
        cut, heal = partial(rig.control, "partition", *sides), partial(rig.control, "heal")
        together(*(partial(n.spell, "half_cut", "half_mended", float(seconds), cut, heal) for n in victims))
        recover_if_stuck(rig, "cut")


ALL = (
    four_of_nine,
    founder_early,
    organiser_early,
    stray,
    overlaps,
    starved,
    attrition,
    sigkill,
    disks,
    forgetful,
    stale_holders,
    deposed,
)
