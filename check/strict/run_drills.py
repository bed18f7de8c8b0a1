"""Drills for what is promised to an organiser. Each gets a `Bench`."""

import json
import random
import re
import shutil
import subprocess
import time

from strict.bench import LocalNode, wait
from strict.node_drills import digests


def _snapshots(node):
    told = node.ask("snapshots", "--json")
    return [str(entry["id"]) for entry in json.loads(told.stdout) if entry["complete"]] if told.returncode == 0 else []


def _export(bench, node, name, *words):
    bench.must("export", bench.out / name, "--dtype", "f32", *words, "--dir", node.folder)
    return bench.out / name


def _versions(export):
    return json.loads((export / "versions.json").read_text())


def bits_in(said):
    return float(re.search(r"(\d+\.\d+) (bits )?(a|per) byte", said)[1])


def _bits(bench, export):
    return bits_in(bench.must("eval", export))


def short_run(bench):
    """A run takes snapshots by its rule, stops at its length, is extended, and is imported into another."""
    founder = bench.init("--tokens", 150_000)
    file = bench.key / "run.toml"
    file.write_text(re.sub(r"(?m)^tiers = .*", "tiers = [{ every_s = 60, keep_s = 600 }]", file.read_text()))
    nodes = bench.swarm(5, founder=founder)

    def finished():
        return all(node.status().get("state") == "finished" for node in nodes)

    bench.need("P52", wait(finished, 400), "every member says that the run has ended", founder.status().get("summary"))
    time.sleep(10)
    tokens = founder.inner("train", "tokens")
    time.sleep(140)
    # The curve has a point every two minutes, and the snapshot comes two minutes after the first past the end.
    last_id = wait(lambda: founder.inner("last_snapshot"), 180)
    bench.need("P52", finished() and founder.inner("train", "tokens") == tokens, "it trains no more")
    bench.need("P52", last_id and wait(lambda: str(last_id) in _snapshots(founder), 40), "it takes a last snapshot")
    ids = _snapshots(founder)
    due = [id for id in map(int, ids) if id % 60 == 0]
    holds = len(due) >= 2 and due == list(range(due[0], due[-1] + 1, 60)) and due[-1] > time.time() - 90
    bench.need("P41", holds, "a snapshot is complete for each minute", ids)
    last, model = _export(bench, founder, "last", "--snapshot", last_id), _export(bench, founder, "model")
    behind = {part: [_versions(last)[part], v] for part, v in _versions(model).items() if v != _versions(last)[part]}
    bench.need("P52", not behind, "the last snapshot has the last steps", last_id, behind)
    bits = _bits(bench, model)
    bench.need("P53", bits < 4.64, "the export beats counting bytes", bits)
    bench.order(founder, "extend", "--tokens", 10_000_000)
    bench.need("P52", wait(lambda: (founder.inner("train", "tokens") or 0) > tokens, 60), "it goes on after `extend`")
    bench.close()

    key = bench.out / "again"
    importer = bench.init("--from", model, key=key)
    importer.start("--key", key, "--found", "--host-only")
    wait(importer.hosts, 60)
    invite = (key / "invite.txt").read_text().strip()
    others = [LocalNode(bench, f"again{index}").start(invite, "--host-only") for index in range(4)]
    time.sleep(1.5)
    importer.kill()
    time.sleep(15)
    importer.start()
    wait(lambda: others[0].ask("export", bench.out / "imported", "--dtype", "f32").returncode == 0, 150)
    again = _bits(bench, bench.out / "imported")
    # An import keeps a byte for each weight.
    bench.need("P45", abs(again - bits) < 0.02, "an import whose founder crashed scores as its export", bits, again)


def invites(bench):
    """Personal invites, bans, and a stolen key that is replaced."""
    founder, first, *others = nodes = bench.swarm(5, "--invite-only")

    def is_shut_out(node):
        time.sleep(15)
        return not node.hosts() and not node.inner("peers")

    def invite_by(key):
        return bench.must("invite", "--key", key, "--dir", founder.folder)

    def paused():
        return [bool(node.inner("run_paused")) for node in nodes]

    bench.need("P61", is_shut_out(LocalNode(bench, "stranger").start(bench.invite)), "the run's invite admits nobody")
    one = invite_by(bench.key)
    pair = [LocalNode(bench, f"shared{index}").start(one, "--host-only") for index in range(2)]
    wait(lambda: any(node.hosts() for node in pair), 60)
    holds = wait(lambda: sum(node.status().get("state") == "hosting" for node in pair) == 1, 100)
    bench.need("P61", holds, "one invite is one member", [node.status().get("summary") for node in pair])
    for node in pair:
        node.ask("leave")
    club = bench.out / "club"
    issuer = re.search(
        "[0-9a-f]{64}", bench.must("delegate", club, "--key", bench.key, "--quota", 3, "--dir", founder.folder)
    )[0]
    guest, unused = LocalNode(bench, "guest").start(invite_by(club), "--host-only"), invite_by(club)
    bench.need("P61", wait(guest.hosts, 60), "a delegate's invite admits")
    told = bench.order(founder, "ban", issuer)
    late = LocalNode(bench, "late").start(unused, "--host-only")
    holds = is_shut_out(late) and wait(lambda: guest.status().get("state") == "refused", 45)
    bench.need("P61", holds, "a ban shuts out a whole batch, used or not", told.stderr, guest.status().get("summary"))

    thief, recovery = bench.out / "thief", bench.out / "recovery.key"
    (bench.key / "recovery.key").rename(recovery)
    shutil.copytree(bench.key, thief)
    forged, draw = invite_by(thief), random.Random(bench.options.seed)
    replace = ("replace-key", "--recovery", recovery)
    for _ in range(4):
        bench.order(founder, *replace, kill_after_s=draw.uniform(0.01, 0.5))
    told = bench.order(founder, *replace)
    bench.need("P58", told.returncode == 0, "`replace-key` ends well after four kills", told.stderr)
    time.sleep(5)
    told = bench.order(first, "pause", key=thief, kill_after_s=60)
    time.sleep(5)
    bench.need("P64", told.returncode and not any(paused()), "the old key's order fails", told.stderr, paused())
    bench.need("P64", is_shut_out(LocalNode(bench, "forged").start(forged)), "the thief's invite is void")
    told = bench.order(first, "pause")
    bench.need("P64", wait(lambda: all(paused()), 20), "the new key's order reaches all", told.stderr, paused())
    bench.need("P61", late.status().get("state") != "hosting" and not late.hosts(), "the ban outlasts the key")

    phrase = ""
    for turn in range(8):
        new = f"phrase number {turn}"
        change = {"HIVEMESH_PASSPHRASE": phrase, "HIVEMESH_NEW_PASSPHRASE": new}
        bench.run("passphrase", "--key", bench.key, env=change, kill_after_s=draw.uniform(0.01, 2))
        use = ("invite", "--key", bench.key, "--dir", founder.folder)
        phrase = next(
            (p for p in (new, phrase) if not bench.run(*use, env={"HIVEMESH_PASSPHRASE": p}).returncode), None
        )
        if not bench.need("P58", phrase is not None, "the key opens after a kill in `passphrase`"):
            break


def cut_off_init(bench):
    """`init` is killed again and again, and given a damaged input."""

    def init(name, data=bench.options.data, **more):
        return bench.run("init", bench.out / name, "--address", "127.0.0.1", "--data", data, **more)

    t0, _ = time.time(), init("whole")
    took_s, draw = time.time() - t0, random.Random(bench.options.seed)
    for turn in range(12):
        if init(f"cut{turn}", kill_after_s=draw.uniform(0.05, 1.1) * took_s).returncode:
            told = init(f"cut{turn}")
            is_whole = told.returncode == 0 or (bench.out / f"cut{turn}" / "invite.txt").exists()
            same = digests(bench.out / f"cut{turn}" / "corpus") == digests(bench.out / "whole" / "corpus")
            bench.need("P50", is_whole and same, "`init` gives the same corpus after a kill", told.stderr[-200:])
    packed = subprocess.check_output(["gzip", "-1", "-c", bench.options.data])
    (bench.out / "damaged.txt.gz").write_bytes(packed[: len(packed) // 2])
    told = init("damaged", bench.out / "damaged.txt.gz")
    bench.need("P50", told.returncode and "damaged.txt.gz" in told.stderr, "a damaged input is named", told.stderr)


def cut_off_export(bench):
    """An export is killed at each of its renames, links and removals, as it replaces an earlier one. Needs strace."""
    nodes = bench.swarm(4)
    bench.order(nodes[0], "snapshot")
    old = _export(bench, nodes[0], "old")
    wait(lambda: _versions(_export(bench, nodes[0], "probe")) != _versions(old), 90)
    bench.close()
    source, model = ["--dtype", "f32", "--from-folders", *(node.folder for node in nodes)], bench.out / "model"
    bench.must("export", new := bench.out / "new", *source)

    def read(folder):
        files = (folder / "model.safetensors", folder / "versions.json")
        return [path.exists() and path.read_bytes() for path in files]

    for call in ("rename", "renameat", "renameat2", "unlink", "unlinkat", "symlink", "linkat"):
        for when in range(1, 40):
            shutil.rmtree(model, ignore_errors=True)
            shutil.copytree(old, model)
            trace = ["-f", "-o", "/dev/null", "-e", f"inject={call}:signal=KILL:when={when}", bench.options.hivemesh]
            if bench.run(*trace, "export", model, *source, program="strace").returncode == 0:
                break
            bench.need("P43", read(model) in (read(old), read(new)), f"a kill at {call} {when} leaves one whole export")


def upgrade(bench):
    """A swarm of the release before is stopped, and started again with this one. Needs --older."""
    nodes = bench.swarm(5, program=bench.options.older)
    ask = {"program": bench.options.older}
    bench.order(nodes[0], "snapshot", **ask)
    (snapshot,) = json.loads(nodes[0].ask("snapshots", "--json", **ask).stdout)[-1:]
    time.sleep(20)
    for name, words in (("old", []), ("old-snapshot", ["--snapshot", snapshot["id"]])):
        bench.must("export", bench.out / name, "--dtype", "f32", *words, "--dir", nodes[0].folder, **ask)
    bench.close()
    for node in nodes:
        node.start()
    old = _versions(bench.out / "old")

    def is_ahead():
        if nodes[1].ask("export", bench.out / "new").returncode == 0:
            new = _versions(bench.out / "new")
            return all(new[part][2] >= old[part][2] for part in old) and new["trunk.0"][:2] > old["trunk.0"][:2]

    bench.need("P59", wait(is_ahead, 180), "the run goes on from the older release's saves, and saves again")
    again = _versions(_export(bench, nodes[1], "snapshot", "--snapshot", snapshot["id"]))
    bench.need("P59", again == _versions(bench.out / "old-snapshot"), "its snapshot is still there")
    bench.need("P45", _bits(bench, bench.out / "old") < 8, "its export still loads")


def second_founding(bench):
    """The organiser founds again from a backup of its folder, at the address that the members know."""
    founder = bench.init()
    shutil.copytree(bench.key, backup := bench.out / "backup")
    _, *members = bench.swarm(5, founder=founder)
    first, twin = founder.inner("founding"), LocalNode(bench, "twin")
    founder.kill()
    twin.port = founder.port
    twin.start("--key", backup, "--found", "--host-only")

    def warns(node):
        return "found" in str(node.status().get("troubles"))

    holds = wait(lambda: warns(twin) and any(map(warns, members)), 60)
    bench.need("P34", holds, "both foundings warn", twin.status().get("troubles"))
    apart = twin.inner("founding") not in (None, first) and not twin.inner("peers")
    bench.need("P34", apart and {node.inner("founding") for node in members} == {first}, "the two don't mix")


def gathering(bench):
    """The model is too large for its founder, so the run waits for more members, and starts only once."""
    founder = bench.init("--set", "expert_hidden=8192")
    founder.start("--key", bench.key, "--found", "--host-only", "--memory-mb", 250)
    time.sleep(25)
    holds = founder.inner("custody", "gathering") and not founder.hosts()
    bench.need("P52", holds, "a run without room gathers", founder.status().get("summary"))
    invite = (bench.key / "invite.txt").read_text().strip()
    others = [LocalNode(bench, f"node{index}").start(invite, "--host-only") for index in range(4)]
    bench.need("P52", wait(lambda: all(node.hosts() for node in others), 120), "it starts when there is room")
    for node in others[1:]:
        node.kill()
    again = wait(lambda: any(node.inner("custody", "gathering") for node in (founder, others[0])), 30)
    bench.need("P52", not again, "it doesn't gather again when the room goes")


def thinning(bench):
    """Snapshots are taken each minute and kept for two, and those of every third minute for longer."""
    founder, file = bench.init(), bench.key / "run.toml"
    tiers = "tiers = [{ every_s = 60, keep_s = 120 }, { every_s = 180, keep_s = 900 }]"
    file.write_text(re.sub(r"(?m)^tiers = .*", tiers, file.read_text()))
    nodes, last_seen, end = bench.swarm(5, founder=founder), {}, time.time() + 400
    bench.must("limits", "--cpu-cores", 0.2, "--dir", founder.folder)
    while time.time() < end:
        last_seen |= dict.fromkeys(map(int, _snapshots(founder)), time.time())
        time.sleep(3)
    ages = {id: round(t - id) for id, t in last_seen.items()}
    early = [id for id, t in last_seen.items() if t < min(end, id + (120 if id % 180 else 900)) - 10]
    bench.need("P41", len(ages) >= 5 and not early, "none is dropped before its time", ages)
    files = {int(path.name.split("-")[1]) for node in nodes for path in node.folder.glob("store/snapshot-*")}
    due = {id for id in last_seen if id % 180 and id < end - 240}
    bench.need("P41", due and not due & files, "those that are past their time are off the disks", due, files)


ALL = (second_founding, gathering, thinning, short_run, invites, cut_off_init, cut_off_export, upgrade)
