"""Stories of too much work: starved hosts, a storm of calls, and newcomers while every part changes hands."""

import os
import subprocess
import time
from functools import partial

from strict.places import memory_mb_of
from strict.rig import together
from strict.run_drills import bits_in
from strict.stories import recover_if_stuck, take_snapshot


def busiest(rig, count="3", hogs="1,4", nice="19", seconds="30"):
    """The hosts that serve most parts suddenly share one core with this many busy programs."""
    rig.found()
    core = max(os.sched_getaffinity(0))
    for number in map(int, hogs.split(",")):
        victims = sorted(rig.those(lambda s: s["parts"]), key=lambda node: -len(node.status["parts"]))[: int(count)]
        rig.say("starve", hogs=number, parts={node.host: len(node.status["parts"]) for node in victims})
        stop = rig.hogs(core, number)
        together(*(partial(node.starve, float(seconds), core, int(nice), hogs=number) for node in victims))
        stop()
        recover_if_stuck(rig, "starved hosts")


def rollback_joins(rig, rounds="4"):
    """Nothing fails, but newcomers join all through some rollbacks."""
    rig.found()
    snapshot = take_snapshot(rig)
    for _ in range(int(rounds)):
        time.sleep(rig.random.uniform(8, 14))
        rig.order("rollback", snapshot, ev="way_back", snapshot=snapshot, kill_after_s=150)
        recover_if_stuck(rig, "a rollback")


def storm(rig, clients="8", seconds="30"):
    """More calls go to one expert than any downlink carries."""
    rig.found()
    owner, t0 = rig.owner(), time.time()
    before = memory_mb_of(owner.process)
    for place in [rig.client("stormer", rig.fresh_invite(), seconds) for _ in range(int(clients))]:
        place.process.wait()
    rig.log.write("stormed", t0=t0, host=owner.host, rise_mb=memory_mb_of(owner.process) - before)
    recover_if_stuck(rig, "a storm")


def churn(rig, gap="25", deaths="8"):
    """A member vanishes every `gap` s and a newcomer comes. The model is exported and scored at every other death."""
    rig.found()
    for death in range(int(deaths) + 1):
        end = time.time() + float(gap)
        if death:
            victim = rig.those(lambda s: True)[0]
            victim.destroy()
            rig.add(1, "--host-only" not in victim.flags)
        if death % 2 == 0 and rig.command("export", folder := rig.options.out / "scored-model")["code"] == 0:
            said = subprocess.check_output([rig.options.hivemesh, "eval", folder], text=True)
            rig.log.write("score", bits=bits_in(said))
            rig.say("score", bits=bits_in(said))
        time.sleep(max(0, end - time.time()))
    rig.log.write("churned", deaths=int(deaths))
    recover_if_stuck(rig, "churn")


ALL = (busiest, rollback_joins, storm, churn)
