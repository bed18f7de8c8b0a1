"""Stories that aim at a council's witnesses, at running owners' work, and at an upgrade."""

import json
import signal
import subprocess
import time
from functools import partial

from strict.keeping_rules import LEAVES_WITHIN_S
from strict.mixed_stories import _cut, _heal
from strict.places import Node
from strict.rig import Rig, each, together
from strict.stories import _kill_as_it_writes, recover_if_stuck, take_snapshot


def split(rig: Rig, count: str = "5", order: str = "recover", on: str = "voters", away: str = "30") -> None:
    """The leader and other voters, a minority of the members, are cut off with a client of their own.

    The organiser, who is with those `voters` or with the `rest`, orders `recover` or `give-up`.
    """
    rig.found()
    voters = rig.voters()[: int(count)]
    rest = [node for node in rig.running() if node not in voters]
    client = rig.client("recorder", rig.invite_from(voters[0]), "pinned")
    time.sleep(8)
    _cut(rig, [*voters, client])
    t0 = time.time()
    time.sleep(25)
    desk = rig.random.choice(voters if on == "voters" else rest)
    if order == "recover":
        rig.order("recover", "0", on=desk)
    else:
        rig.order("give-up", "--all", ev="recover", on=desk)
    time.sleep(float(away))
    if (order, on) != ("give-up", "voters"):
        rig.log.write("minority", host=client.host, t0=t0)
    _heal(rig, [*voters, client])
    recover_if_stuck(rig, f"a partition and `{order}`")
    time.sleep(20)


def club(rig: Rig, gap: str = "4", absent: str = "2", stale: str = "0") -> None:
    """All go to bed one by one, and return in another order. Saving must go on without the last to have gone.

    The first `stale` of those who return have their disks of the evening.
    """
    rig.found()
    each(lambda node: node.keep_disk(), rig.running())
    snapshot = take_snapshot(rig)
    going = rig.those(lambda status: True)
    for node in going:
        node.kill()
        time.sleep(float(gap))
    early, late = going[: -int(absent)], going[-int(absent) :]
    for index, node in enumerate(rig.random.sample(early, len(early))):
        node.start(disk="stale" if index < int(stale) else "own")
        time.sleep(float(gap) / 2)
    # Parts that only the absent hold wait for them.
    rig.wait_for_saving(f"a night, with {absent} still away", share=0.5)
    each(lambda node: node.start(), late)
    recover_if_stuck(rig, "a night")
    rig.take("--midway", "--snapshot", snapshot)


def leaders(rig: Rig, rounds: str = "5", away: str = "20") -> None:
    """Each leader in turn is killed just as it writes a copy of somebody's save."""
    rig.found()
    for _ in range(int(rounds)):
        _kill_as_it_writes(leader := rig.leader())
        rig.say("killed in a save", leader=leader.host)
        # An owner gives a part back after a minute of refusals, so a stall must be seen before that.
        together(partial(rig.wait_for_saving, "a leader's death", 55), partial(time.sleep, float(away)))
        leader.start()
        rig.wait_for_council(min(9, rig.options.nodes))


def hangups(rig: Rig, rounds: str = "3") -> None:
    """The terminal of the leader or of an owner is closed, which must hand over as `leave` does."""
    rig.found()
    for turn in range(int(rounds)):
        node = rig.owner() if turn % 2 else rig.leader()
        process, node.process, t0 = node.process, None, time.time()
        node.fault("leaving")
        process.send_signal(signal.SIGHUP)
        code = process.wait(LEAVES_WITHIN_S)
        rig.log.write("farewell", host=node.host, command="hangup", t0=t0, code=code)
        node.process = process
        node.kill()
        recover_if_stuck(rig, "a closed terminal")
        node.start()
        time.sleep(15)


def slow_hosts(rig: Rig, count: str = "2", kbit: str = "2000", seconds: str = "150") -> None:
    """Hosts' uplinks become slow. In the last third of that time, every host must learn from most of its rows."""
    rig.found()
    hosts = rig.those(lambda status: status["parts"] and not status["trains"])[: int(count)]

    def rows(node: Node) -> tuple[int, int]:
        host = json.loads(rig.command("status", "--json", on=node)["said"])["node"]["host"]
        return host["rows_sent"], host["rows_learned"]

    def measure() -> None:
        time.sleep(float(seconds) * 2 / 3)
        before = {node: rows(node) for node in rig.running()}
        time.sleep(float(seconds) / 3 - 5)
        for node, (sent, learned) in before.items():
            now = rows(node)
            rig.log.write("rows", host=node.host, sent=now[0] - sent, learned=now[1] - learned)

    together(measure, *(partial(node.slow, float(seconds), int(kbit)) for node in hosts))
    recover_if_stuck(rig, "slow uplinks")


def _run_program(rig: Rig, program: str) -> None:
    rig.options.hivemesh = program
    for node in rig.nodes:
        node.program, node.hivemesh = program, [*node.inside, program]


def _overstates_saves(program: str) -> bool:
    """Up to 1.0.0-rc.3, an export from folders takes unconfirmed entries for saves."""
    return subprocess.check_output([program, "--version"], text=True).strip().endswith(("rc.1", "rc.2", "rc.3"))


def upgrade(rig: Rig, older: str, stale: str = "1", empty: str = "1", late: str = "1") -> None:
    """A swarm of the `older` program is killed in training, and starts again with this one.

    Some voters have old or empty disks, and some come half a minute late. Then it is rolled back to its old snapshot.
    """
    newer = rig.options.hivemesh
    _run_program(rig, older)
    rig.init()
    rig.founder.start()
    rig.add(rig.options.nodes - 1, rig.options.trainers - 1, rig.invite)
    rig.wait_for_council(min(9, rig.options.nodes))
    rig.wait(lambda: rig.founder.status["safe_to_leave"], 60)
    time.sleep(20)
    snapshot = take_snapshot(rig)
    each(lambda node: node.keep_disk(), rig.running())
    rig.take("--midway", "--snapshot", snapshot)
    time.sleep(15)
    ways = ["stale"] * int(stale) + ["empty"] * int(empty) + ["late"] * int(late)
    way, invite = dict(zip(rig.voters(), ways, strict=False)), rig.fresh_invite()
    rig.take("--folder", "model-before")
    each(lambda node: node.kill(), rig.nodes)
    # Every confirmed save is in several logs, so also in a sound one.
    read = [node for node in rig.nodes if way.get(node) not in ("stale", "empty")]
    if _overstates_saves(older):
        # The newer program reads them instead. It counts a witness that it can't read as a signer, so it is given all.
        _run_program(rig, newer)
        read = rig.nodes
    rig.take("--folder", "offline-model-before", "--from-folders", *(node.folder for node in read))
    running, offline = (
        json.loads((rig.options.out / "record" / folder / "versions.json").read_text())
        for folder in ("model-before", "offline-model-before")
    )
    saves = {part: max(version, offline[part]) for part, version in running.items()}

    def start(node: Node) -> None:
        how = way.get(node, "own")
        time.sleep(30 if how == "late" else rig.random.uniform(0, 6))
        node.start(*[invite] * (how == "empty" and node is not rig.founder), disk="own" if how == "late" else how)

    _run_program(rig, newer)
    together(partial(each, start, rig.nodes), rig.start_clients)
    recover_if_stuck(rig, "an upgrade")
    # By its name, since an export of another release has other files beside the weights.
    name = next(e["name"] for e in json.loads(rig.command("snapshots", "--json")["said"]) if str(e["id"]) == snapshot)
    rig.take("--midway", "--snapshot", name)
    rig.log.write("upgraded", before=snapshot, after=name, saves=saves)
    rig.order("pause")
    rig.order("rollback", name, ev="way_back", snapshot=name, kill_after_s=150)
    rig.log.write("went_back", snapshot=name, paused=True, rates=[n.status["rate"] for n in rig.running()], rate=1)
    rig.take("--midway")
    rig.order("resume")
    recover_if_stuck(rig, "a rollback")


ALL = (split, club, leaders, hangups, slow_hosts, upgrade)
