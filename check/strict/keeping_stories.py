"""Stories in which nothing crashes at once, and only the rules of leaving, repair and export keep the model."""

import json
import shutil
import subprocess
import time

from exporter import exported_experts
from strict.keeping_rules import LEAVES_WITHIN_S
from strict.places import ENVIRONMENT
from strict.rig import each, together
from strict.stories import leave, recover_if_stuck, take_snapshot
from verdict import COPIES

#: The aim for unsaved work, and the 5 s between the auditor's questions.
SAVED_WITHIN_S = 90
#: A silent holder is noticed after 7.5 s, and these parts take a second or two to send.
REPAIRED_WITHIN_S = 45


def _leave_and_delete(rig, node):
    """The folder goes whenever the node allows it."""
    t0 = time.time()
    allowed = leave(rig, node, LEAVES_WITHIN_S)
    others = sum(bool(other.exists and other is not node) for other in rig.nodes)
    rig.log.write("left", host=node.host, t0=t0, allowed=bool(allowed), other_folders=others)
    if allowed:
        node.destroy()
        shutil.rmtree(node.folder)


def leavers(rig, at_once="1", stay="0", away="10"):
    """Members leave in groups until `stay` run, the leader first. Those who had to keep their folders come back."""
    rig.found()
    snapshot = take_snapshot(rig)
    rig.take("--midway", "--snapshot", snapshot)
    count = len(rig.nodes)
    while going := [node for node in rig.nodes if node.process][int(stay) :]:
        going = sorted(rig.random.sample(going, len(going)), key=lambda n: not (n.status or {}).get("leads"))
        rig.say("leave", nodes=[node.host for node in going[: int(at_once)]])
        each(lambda node: _leave_and_delete(rig, node), going[: int(at_once)])
    kept = [node for node in rig.nodes if node.exists]
    rig.say("all have left", kept=[node.host for node in kept])
    rig.count_text()
    if not int(stay):
        rig.take("--folder", "offline-model-of-leavers", "--from-folders", *(node.folder for node in kept))
    time.sleep(float(away))
    for node in rig.random.sample(kept, len(kept)):
        if not node.process:
            node.start()
            time.sleep(2)
    rig.wait(lambda: rig.those(lambda status: status["peers"]), 30)
    rig.add(count - len(kept), rig.options.trainers)
    recover_if_stuck(rig, "the leavers' return")
    rig.take("--midway", "--snapshot", snapshot)


def _unsaved(rig, steps):
    saved = {part: save["version"][2] for part, save in rig.saves.items()}
    return {part: [step, saved.get(part)] for part, step in steps.items() if step > saved.get(part, 0)}


def _living_copies(rig):
    alive = {node.id for node in rig.nodes if node.exists}
    return {part: len(alive.intersection(save["holders"])) for part, save in rig.saves.items()}


def rates(rig, factor="10", seconds="20", gap="20"):
    """The rate goes up and down again, the run is paused, and then every first member dies, one at a time."""
    rig.found()
    rig.order("rate", factor)
    time.sleep(float(seconds))
    rig.order("rate", "1")
    rig.order("pause")
    time.sleep(5)
    names = rig.part_names()
    steps = {names[index]: version[2] for node in rig.running() for index, version, _ in node.status["parts"]}
    rig.wait(lambda: not _unsaved(rig, steps), SAVED_WITHIN_S)
    rig.log.write("calm", parts=len(steps), unsaved=_unsaved(rig, steps))
    for victim in rig.random.sample(rig.nodes, len(rig.nodes)):
        rig.say("destroy", victim=victim.host)
        rig.log.write("lone_crash", host=victim.host)
        victim.destroy()
        rig.add(1, "--host-only" not in victim.flags)
        time.sleep(float(gap))
        rig.wait(lambda: min(_living_copies(rig).values()) >= COPIES, REPAIRED_WITHIN_S - float(gap))
        rig.log.write("repaired", copies=_living_copies(rig))
    rig.order("resume")
    recover_if_stuck(rig, "the deaths")


def _export(rig, folder, kill_after_s=150):
    """An export into a folder that others use too. Only one that ends well is described, from a copy made at once."""
    place = next(rig.client_places)
    command = [*place.inside, rig.options.hivemesh, "export", folder, "--dtype", "f32", "--invite", rig.fresh_invite()]
    t0, process = (
        time.time(),
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, env=ENVIRONMENT, text=True),
    )
    try:
        said = process.communicate(timeout=kill_after_s)[0]
    except subprocess.TimeoutExpired:
        process.kill()
        said = process.communicate()[0]
    rig.say("export", folder=folder.name, code=process.returncode, seconds=round(time.time() - t0), said=said[-200:])
    return {"t0": t0, "t": time.time(), "code": process.returncode, "said": said[-400:]}


def _describe(rig, folder, result, first_t0):
    if result["code"] == 0:
        versions = json.loads((folder / "versions.json").read_text())
        rig.log.write(
            "midway_export",
            **result,
            first_t0=first_t0,
            snapshot=None,
            versions=versions,
            experts=exported_experts(folder),
        )


def exports(rig, rounds="2"):
    """Exports run all through a rollback, one is cut off before it and goes on after it, and two share a folder."""
    rig.found()
    snapshot, out = take_snapshot(rig), rig.options.out
    rig.take("--midway", "--snapshot", snapshot)

    def export_after(delay_s, folder, first_t0=None):
        time.sleep(delay_s)
        result = _export(rig, folder)
        _describe(rig, folder, result, first_t0 or result["t0"])
        return result

    for turn in range(int(rounds)):
        rig.order("rate", "3")
        shared = out / "shared-model"
        results = together(
            lambda folder=shared: _export(rig, folder), lambda folder=shared: (time.sleep(2), _export(rig, folder))[1]
        )
        good = min((result for result in results if result["code"] == 0), key=lambda r: r["t0"], default=None)
        rig.log.write("overlapping_exports", codes=[result["code"] for result in results])
        if good:
            _describe(rig, shared, good, good["t0"])
        took_s = good["t"] - good["t0"] if good else 10
        cut = _export(rig, out / f"cut-model-{turn}", 0.75 * took_s)
        if turn:
            rig.order("pause")
        together(
            *(lambda n=n, turn=turn: export_after(2.5 * n, out / f"model-{turn}-{n}") for n in range(5)),
            lambda: (
                time.sleep(3),
                rig.order("rollback", snapshot, ev="way_back", snapshot=snapshot, kill_after_s=150),
            ),
        )
        export_after(0, out / f"cut-model-{turn}", cut["t0"])
        rig.log.write(
            "went_back",
            snapshot=snapshot,
            paused=bool(turn),
            rates=[node.status["rate"] for node in rig.running()],
            rate=1,
        )
        if turn:
            rig.take("--midway")
            rig.order("resume")
        rig.wait_for_saving("a rollback")
    rig.take("--midway", "--snapshot", snapshot)


ALL = (leavers, rates, exports)
