"""Stories within what the guides assume, after which all must be well. Each ends with a blackout and a quiet time."""

import time
from functools import partial

from strict.places import Node
from strict.rig import Rig, each, together
from strict.telling_stories import _all_away

#: Long enough for work from its beginning to be due in the saves.
QUIET_S = 100
REST_S = 12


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
    """The two open members that are nearest to all, or the next two, are killed again and again."""
    rig.found()
    nearest = sorted((node for node in rig.nodes if not node.link["nat"]), key=lambda node: node.link["access_ms"])
    for turn in range(int(rounds)):
        each(lambda node: node.restart(14), nearest[2:4] if turn % 2 else nearest[:2])
        time.sleep(6)
    _blackout_and_quiet(rig)


ALL = (founders, waking, absent_shard, relays)
