"""Drills for the bound on one trainer, for exports elsewhere, for other releases, and for room on the disks."""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

from strict.bench import LocalNode, wait
from strict.node_drills import digests
from strict.power import Disk

#: "In 32 bits its logits are within 0.0001 of `hivemesh generate --logits`."
LOGITS_ERROR_MAX = 1e-4
#: An import keeps a byte for each weight.
IMPORT_ERROR_MAX = 0.03


def _pushed(invite, part, pushers, seconds=25):
    """Each pusher is a key that sends gradients of one size from some threads. Gives the change in the output."""
    import hivemesh
    import numpy as np

    swarms, end = [hivemesh.connect(invite, bits=32) for _ in pushers], time.time() + seconds
    rows = np.random.default_rng(0).standard_normal((16, swarms[0].run.expert_width)).astype(np.float32)
    before = swarms[0].forward(part, rows).output.mean()

    def push(swarm, size):
        while time.time() < end:
            with suppress(hivemesh.Error):
                swarm.backward(swarm.forward(part, rows).ticket, np.full_like(rows, size * 1e-4))
            time.sleep(0.1)

    threads = [
        threading.Thread(target=push, args=(swarm, size))
        for swarm, (size, count) in zip(swarms, pushers, strict=True)
        for _ in range(count)
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    change = float(swarms[0].forward(part, rows).output.mean() - before)
    for swarm in swarms:
        swarm.close()
    return change


def outvoted(bench):
    """Five keys push an expert's output down. One pushes it up, harder or more often. Needs the Python client.

    If it counts for at most three of them, the output falls. Where it has five keys of its own against four, it must
    rise, or this drill can see nothing.
    """
    import hivemesh

    founder = bench.init()
    founder.start("--key", bench.key, "--found", "--host-only")
    wait(founder.hosts, 60)
    invite = (bench.key / "invite.txt").read_text().strip()
    with hivemesh.connect(invite) as swarm:
        wait(lambda: len(swarm.live_experts()) == len(swarm.experts()), 30)
        parts = iter(swarm.experts())
    change = _pushed(invite, next(parts), [(1, 1)] * 4 + [(-1, 1)] * 5)
    bench.need("P66", change > 0, "a majority that pushes the other way is seen", change)
    for size, threads in ((-4, 1), (-30, 1), (-1000, 1), (-1, 12), (-2.9, 12)):
        change = _pushed(invite, next(parts), [(1, 1)] * 5 + [(size, threads)])
        bench.need("P66", change < 0, f"five outweigh one with {size} times the size, {threads} times as often", change)


def loads(bench):
    """An export gives the same logits in `transformers`, and one with a changed weight doesn't. Needs transformers."""
    import torch
    from transformers import AutoModelForCausalLM

    nodes, model, prompt = bench.swarm(4), bench.out / "model", "The quick brown fox"
    time.sleep(40)
    bench.must("export", model, "--dtype", "f32", "--dir", nodes[1].folder)
    bench.close()
    told = json.loads(bench.must("generate", model, "--prompt", prompt, "--logits"))
    theirs = AutoModelForCausalLM.from_pretrained(model, trust_remote_code=True, dtype=torch.float32)

    def error():
        with torch.no_grad():
            logits = theirs(torch.tensor([list(prompt.encode())])).logits[0, -1]
        return float((logits - torch.tensor(told["logits"] if isinstance(told, dict) else told)).abs().max())

    bench.need("P45", error() < LOGITS_ERROR_MAX, "`transformers` gives the logits that `generate` does", error())
    next(theirs.parameters()).data *= 1.01
    bench.need("P45", error() > LOGITS_ERROR_MAX, "a change of a hundredth in one matrix is seen", error())
    first = Path(__file__).resolve().parents[2] / "golden" / "first-export"
    told = bench.run("generate", first, "--prompt", "The", "--tokens", 3)
    bench.need("P45", told.returncode == 0, "the first export ever made still loads", told.stderr)


def other_versions(bench):
    """A folder is given to the release before, and one of a later release to this one. Needs --older."""
    _, node, *_ = bench.swarm(3)
    node.kill()

    def is_refused(what, **more):
        before = digests(node.folder)
        told = node.ask("join", "--bind", "127.0.0.1", kill_after_s=15, **more)
        changed = {name for name, _ in before.items() ^ digests(node.folder).items()}
        bench.need("P59", told.returncode > 0 and not changed, f"{what} is left untouched", told.stderr, changed)

    is_refused("this release's folder, by the one before,", program=bench.options.older)
    mark = node.folder / "folder.json"
    mark.write_text(re.sub(r"folder \d+", "folder 99", mark.read_text()))
    is_refused("a later release's folder")


def beside(bench):
    """A member of this release joins a swarm of the one before. Needs --older."""
    bench.swarm(3, program=bench.options.older)
    node = LocalNode(bench, "newer").start(bench.invite, "--host-only")
    bench.need("P59", wait(node.hosts, 40), "it works beside the release before", node.log.read_text()[-300:])


def snapshot_share(bench, disk_mb=12):
    """Snapshots are ordered until none fits. They must leave half of the room for checkpoints, and saving goes on."""
    founder = bench.init("--set", "expert_hidden=256")
    bench.invite = bench.found(founder)
    nodes = [LocalNode(bench, f"node{i}").start(bench.invite, "--host-only", "--disk-mb", disk_mb) for i in range(4)]
    bench.must("limits", "--disk-mb", disk_mb, "--cpu-cores", 0.3, "--dir", founder.folder)
    wait(lambda: all(node.hosts() for node in nodes), 60)
    time.sleep(15)
    taken = 0
    while taken < 16 and bench.order(founder, "snapshot", kill_after_s=40).returncode == 0:
        taken += 1
    bench.need("P41", 0 < taken < 16, "some snapshots fitted, and then one didn't", taken)
    time.sleep(20)
    used = [sum(path.stat().st_size for path in node.folder.glob("store/snapshot-*")) / 1e6 for node in nodes]
    share_mb = disk_mb * 3 / 4 / 2
    bench.need("P41", share_mb / 2 < max(used) <= share_mb, f"they fill at most {share_mb} MB", used)

    def versions():
        bench.must("export", bench.out / "model", "--dir", founder.folder)
        return json.loads((bench.out / "model" / "versions.json").read_text())

    old = versions()
    holds = wait(lambda: all(new > old[part] for part, new in versions().items() if "trunk" in part), 90)
    bench.need("P41", holds, "saving goes on")


def _cut_power(bench, disk, *words, after_s=None, **more):
    """The power goes `after_s` into a command, or just as it ends. Says whether it had ended well."""
    disk.sync()
    process = bench.spawn(*words, **more)
    with suppress(subprocess.TimeoutExpired):
        process.wait(after_s or 200)
    process.send_signal(signal.SIGSTOP)
    disk.cut()
    process.kill()
    process.communicate()
    disk.restore()
    return process.returncode == 0


def pulled_plug(bench):
    """The power goes in `init`, `passphrase`, `replace-key` and `export`, and just after each. Needs root."""
    (mount := bench.out / "disk").mkdir()
    disk, draw = Disk(mount), random.Random(bench.options.seed)
    try:
        (mount / "unsynced").write_text("lost")
        disk.cut(), disk.restore()
        bench.need("P58", not digests(mount), "a power cut takes what wasn't synced")
        bench.key, founder = mount / "run", LocalNode(bench, "founder")
        init = ["--address", f"127.0.0.1:{founder.port}", "--data", bench.options.data, "--set", "grid=[4,2,2]"]
        bench.must("init", whole := bench.out / "whole", *init)
        _cut_power(bench, disk, "init", bench.key, *init)
        empty = [path.name for path in bench.key.rglob("*") if path.is_file() and not path.stat().st_size]
        same = digests(bench.key / "corpus") == digests(whole / "corpus")
        holds = same and not empty and set(os.listdir(bench.key)) == set(os.listdir(whole))
        if not bench.need("P58", holds, "a finished `init` outlasts a power cut", empty[:5], os.listdir(mount)):
            shutil.rmtree(bench.key, ignore_errors=True)
            bench.must("init", bench.key, *init)
        nodes = bench.swarm(4, founder=founder)
        order = ("order", "--key", bench.key, "--dir", founder.folder)
        shutil.copy(bench.key / "recovery.key", recovery := bench.out / "recovery.key")
        for after_s in (0.05, 0.2, 0.6, None):
            done = _cut_power(bench, disk, *order, "replace-key", "--recovery", recovery, after_s=after_s)
        told = bench.run(*order, "rate", 0.9)
        bench.need("P58", done and told.returncode == 0, "a replaced key outlasts a power cut", told.stderr)
        phrase = ""
        for turn, after_s in enumerate((None, draw.uniform(0.01, 1), draw.uniform(0.01, 1), None)):
            change = {"HIVEMESH_PASSPHRASE": phrase, "HIVEMESH_NEW_PASSPHRASE": (new := f"phrase number {turn}")}
            done = _cut_power(bench, disk, "passphrase", "--key", bench.key, env=change, after_s=after_s)
            tries = (new,) if done else (new, phrase)
            opens = [p for p in tries if not bench.run(*order, "rate", 1, env={"HIVEMESH_PASSPHRASE": p}).returncode]
            if not bench.need("P58", opens, "the key opens after a power cut in `passphrase`", done):
                break
            phrase = opens[0]
        export = ("export", mount / "model", "--dir", nodes[1].folder)
        t0 = time.time()
        bench.must(*export)
        took_s = time.time() - t0
        for after_s in (None, None, *(draw.uniform(0.6, 1.1) * took_s for _ in range(12))):
            done = _cut_power(bench, disk, *export, after_s=after_s)
            told = bench.run("generate", mount / "model", "--prompt", "The", "--tokens", 1)
            whole = told.returncode == 0 and all(path.stat().st_size for path in (mount / "model").glob("[!.]*"))
            bench.need("P43", whole, "a power cut leaves one whole export", done, told.stderr)
        # The moment that a random cut seldom finds: the drafts have just been made. The next export goes on from them.
        for _ in range(3):
            disk.sync()
            process, journal = bench.spawn(*export), mount / "model" / "unfinished-export" / "journal"
            while process.poll() is None and not (journal.exists() and journal.stat().st_size):
                time.sleep(0.001)
            time.sleep(0.02)
            process.send_signal(signal.SIGSTOP)
            disk.cut(), process.kill(), process.communicate(), disk.restore()
            bench.must(*export)
            told = bench.run("generate", mount / "model", "--prompt", "The", "--tokens", 1)
            bench.need("P43", told.returncode == 0, "an export that goes on after a power cut is whole", told.stderr)
    finally:
        bench.close()
        subprocess.run(["umount", "-l", mount], check=False)


def _most_changed(model, source):
    """The largest change of any matrix, as a share of its size."""
    from numpy.linalg import norm

    from exporter import matrices

    new = matrices(model)
    return max((float(norm(new[name] - old) / (norm(old) or 1)), name) for name, old in matrices(source).items())


def imported_plug(bench):
    """Plugs are pulled while a founder sends an imported model out, and it dies when told that all is out. Needs root.

    Nobody trains, so the export must be the one that was imported. Needs the Python client.
    """
    first, source, early = bench.swarm(4), bench.out / "source", bench.out / "early"
    bench.must("export", early, "--dtype", "f32", "--dir", first[1].folder)
    time.sleep(25)
    bench.must("export", source, "--dtype", "f32", "--dir", first[1].folder)
    bench.close()
    bench.need("P45", _most_changed(early, source)[0] > IMPORT_ERROR_MAX, "a less trained model is told from this one")
    key, draw = bench.out / "again", random.Random(bench.options.seed)
    nodes, disks = [bench.init("--from", source, key=key), *(LocalNode(bench, f"again{i}") for i in range(5))], {}
    founder = nodes[0]

    def pull(victims):
        for node in victims:
            node.process.send_signal(signal.SIGSTOP)
        for node in victims:
            disks[node].cut(), node.kill(), disks[node].restore()

    def start(node):
        words = ["--key", key, "--found", "--upload-mbps", 1] if node is founder else [invite]
        node.start(*words, "--host-only")

    try:
        for node in nodes:
            node.folder.mkdir()
            disks[node], node.folder = Disk(node.folder), node.folder / "node"
        start(founder)
        wait(lambda: "Founded" in founder.log.read_text(), 60)
        invite, victims = (key / "invite.txt").read_text().strip(), [founder]
        pull(victims)
        for node in nodes:
            start(node)
        for _ in range(4):
            end = time.time() + draw.uniform(2, 9)
            while time.time() < end:
                founder.hosts_once_confirmed()
                time.sleep(0.3)
            print("the founder says:", founder.status().get("troubles"))
            pull(victims := draw.choice((nodes, draw.sample(nodes, 3), [founder])))
            for node in victims:
                start(node)

        def is_out():
            # On so slow a link the founder may be given no part.
            is_hosted = founder.hosts_once_confirmed() or (founder.inner("peers") and any(n.hosts() for n in nodes))
            return is_hosted and "import" not in str(founder.status().get("troubles", "import"))

        bench.need("P45", wait(is_out, 200), "the import comes to an end", founder.status().get("troubles"))
        pull(nodes)
        folders = [node.folder for node in nodes[1:]]
        told = bench.run("export", model := bench.out / "model", "--dtype", "f32", "--from-folders", *folders)
        if bench.need("P45", told.returncode == 0, "the others' folders then have every part", told.stderr):
            changed = _most_changed(model, source)
            bench.need("P45", changed[0] < IMPORT_ERROR_MAX, "they have the imported weights", changed)
    finally:
        bench.close()
        for disk in disks.values():
            subprocess.run(["umount", "-l", disk.path], check=False)


ALL = (imported_plug, outvoted, loads, other_versions, beside, snapshot_share, pulled_plug)
