"""Stories within what the guides assume, after which all must be well. Each ends with a blackout and a quiet time."""

import time
from functools import partial
from itertools import combinations

from strict.mixed_stories import _leaves_copies
from strict.places import Node
from strict.rig import Rig, each, together
from strict.telling_stories import _all_away

#: Long enough for work from its beginning to be due in the saves.
QUIET_S = 100
REST_S = 12
#: A council that has lost most of its voters has restarted by then.
RESTARTED_WITHIN_S = 45


def _blackout_and_quiet(rig: Rig) -> None:
    """Everything is killed at once. One voter returns stale, and one empty."""
    stale, empty, *_ = (node for node in rig.voters() if node is not rig.founder)
    stale.keep_disk()
    time.sleep(30)
    rig.log.write("blackout")
    disks = {stale: "stale", empty: "empty"}
    each(lambda node: node.restart(rig.random.uniform(3, 15), disks.get(node, "own")), rig.running())
    rig.stay_quiet(QUIET_S)


def founders(rig: Rig, crowd: str = "15", gap: str = "5") -> None:
    """A crowd joins, and then the founders die for good: the leader whenever it is one, and then the voters."""
    rig.found()
    first = list(rig.nodes)
    rig.add(int(crowd), int(crowd) // 2, gap_s=0)
    time.sleep(24)
    while left := [node for node in first if node.exists]:
        max(left, key=lambda node: [bool((node.status or {}).get(role)) for role in ("leads", "votes")]).destroy()
        time.sleep(float(gap))
    time.sleep(REST_S)
    _blackout_and_quiet(rig)


def waking(rig: Rig, sleeps: str = "6,15,34") -> None:
    """Owners sleep, and wake while most of the council still does. Then commands go through a node that has stopped."""
    rig.found()

    def owner_sleeps(node: Node, seconds: float) -> None:
        time.sleep(0.5)
        node.pause(seconds)
        rig.log.write("woke", host=node.host)

    for seconds in map(float, sleeps.split(",")):
        voters = rig.voters()
        majority = voters[: len(voters) // 2 + 1]
        owners = [node for node in rig.those(lambda s: s["parts"]) if node not in majority][:3]
        # Every join that began as they woke has had its time before the council is back.
        council = (partial(node.pause, seconds + 18) for node in majority)
        together(*council, *(partial(owner_sleeps, node, seconds) for node in owners))
        time.sleep(REST_S)

    (stopped := rig.owner()).kill()
    rig.control("restore", stopped.link["host"])
    rig.order("pause", on=stopped, ev="must_succeed", promise="P35")
    t0 = time.time()
    time.sleep(24)
    rig.log.write("run_paused", t0=t0)
    rig.order("resume", on=stopped, ev="must_succeed", promise="P35")
    rig.log.write("must_succeed", promise="P42", **rig.command("export", rig.options.out / "early-model", on=stopped))
    # Until lookups must have forgotten it.
    time.sleep(20)
    stopped.start()
    _blackout_and_quiet(rig)


def absent_shard(rig: Rig, seconds: str = "60") -> None:
    """All of a shard's holders are off while a new trainer joins, which has to borrow that shard."""
    rig.found()
    trainers = {node for node in rig.nodes if "--host-only" not in node.flags}
    shards = [part for part in rig.saves if "trunk" in part and trainers - set(rig.holders(part))]
    if not shards:
        raise RuntimeError("no trainer would be left to lend a shard: give more --trainers")
    part = min(shards, key=lambda shard: (sum(bool(node.status["votes"]) for node in rig.holders(shard)), shard))
    holders = _all_away(rig, part)
    (newcomer,) = rig.add(1, 1)
    time.sleep(float(seconds))
    rig.log.write("absence", t0=time.time() - 22, part=part, newcomer=newcomer.host)
    each(lambda node: node.start(), holders)
    _blackout_and_quiet(rig)


def relays(rig: Rig, rounds: str = "8") -> None:
    """The two open members that are nearest to all, or the next two, are killed again and again.

    Then an owner and a holder are away until lookups must have forgotten them, and return with empty disks.
    """
    rig.found()
    nearest = sorted((node for node in rig.nodes if not node.link["nat"]), key=lambda node: node.link["access_ms"])
    for turn in range(int(rounds)):
        each(lambda node: node.restart(14), nearest[2:4] if turn % 2 else nearest[:2])
        time.sleep(6)
    owner = rig.owner()
    holder = next(node for node in rig.holders("0.0.0") if node is not owner)
    each(lambda node: node.restart(40, "empty"), (owner, holder))
    time.sleep(REST_S)
    _blackout_and_quiet(rig)


def handovers(rig: Rig) -> None:
    """In a calm swarm one owner pauses, and one leaves. No step may be lost, whatever the commands say."""
    rig.found()

    def tell(node: Node, command: str) -> None:
        rig.log.write("farewell", host=node.host, command=command, **rig.command(command, on=node))

    node = rig.owner()
    node.spell("paused", "resumed", 30, partial(tell, node, "pause"), partial(rig.command, "resume", on=node))
    time.sleep(REST_S)
    node = rig.owner()
    process, node.process = node.process, None
    node.fault("leaving")
    tell(node, "leave")
    node.process = process
    node.restart(35)
    time.sleep(REST_S)
    _blackout_and_quiet(rig)


def restarts(rig: Rig) -> None:
    """Twice the council loses most of its voters, and must need no order. The second time, the dead return later."""
    rig.found()
    for they_return in (False, True):
        leader, *others = rig.voters()
        groups = [(leader, *rest) for rest in combinations(others, (len(others) + 1) // 2)]
        victims = next(group for group in groups if _leaves_copies(rig, group, 1))
        each(lambda node: node.destroy(), victims)
        time.sleep(RESTARTED_WITHIN_S)
        rig.order("recover", "0", ev="must_be_refused", promise="P29", on=rig.those(lambda s: s["peers"])[0])
        together(partial(rig.wait_for_saving, "the loss of most voters"), partial(time.sleep, 35))
        if they_return:
            each(lambda node: node.start(), victims)
        time.sleep(REST_S)
    _blackout_and_quiet(rig)


ALL = (founders, waking, absent_shard, relays, handovers, restarts)
