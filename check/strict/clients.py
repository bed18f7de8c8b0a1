"""The clients: `python -m strict.clients ROLE OUT HOST HIVEMESH ...`.

Each runs until OUT/stop exists, and for 25 minutes at most.
"""

import hashlib
import json
import os
import random
import subprocess
import sys
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

from record import Record

role, out, host, program, *arguments = sys.argv[1:]
out, last_t = Path(out), time.time() + 1500
os.setpgid(0, 0)
record = Record(out / "record", "client" if role == "recorder" else role, host)
LARGE = bool(os.environ.get("LARGE_PARTS"))


def going():
    return time.time() < last_t and not (out / "stop").exists()


def bootstrap():
    with suppress(OSError, IndexError):
        return random.choice(list(json.loads((out / "bootstraps.json").read_text()).items()))


def connect(invite):
    import hivemesh

    from recorder import Recorder

    while going():
        try:
            swarm = hivemesh.connect(invite, bits=32)
            return Recorder(swarm, record, SimpleNamespace(backward_share=0.1, download_weight=1, hold_s=60))
        except hivemesh.Error:
            invite = invite if "pinned" in arguments else (bootstrap() or [0, invite])[1]
    os._exit(0)


def shards_of(client):
    """`tiny` has 28 as a `nemotron_h`, and otherwise 29."""
    usual = 28 if 'kind = "nemotron_h"' in (out / "run/run.toml").read_text() else 29
    return [f"trunk.{index}" for index in range(int(os.environ.get("SHARDS", usual)))]


def recorder():
    """The project's mix of calls, over all shards."""
    client = connect(arguments[0])
    record.write("begin")
    record.note_stalls()
    record.write("experts", names=client.experts)
    shards, actions = shards_of(client), (client.visit, client.lookup, client.saved, client.download, client.pull)
    while going():
        action = random.choices(actions, (12, 3, 1.5, 0.03 if LARGE else 1.5, 0.1 if LARGE else 1))[0]
        parts = {client.saved: client.experts + shards, client.pull: shards}.get(action, client.experts)
        part = random.choice(parts[:3] if random.random() < 0.25 else parts)
        threading.Thread(target=action, args=(part,), daemon=True).start()
        time.sleep(random.expovariate(25))
    client.ending.set()
    with ThreadPoolExecutor(32) as pool:
        answered = list(pool.map(client.answers_at_last, client.experts))
    record.write("sweep", silent=[part for part, ok in zip(client.experts, answered, strict=True) if not ok])
    time.sleep(4)
    record.write("end")


def auditor():
    """Asks for every part's last save every 5 s, and tells the rig."""
    client, saves = connect(arguments[0]), {}
    record.write("experts", names=client.experts)

    def follow(part):
        time.sleep(random.uniform(0, 4))
        while going():
            t0 = time.time()
            saved, _ = client.ask("saved", part, lambda: client.swarm.saved(part), lambda saved: saved._asdict())
            if saved:
                saves[part] = {"t0": t0, **saved._asdict()}
            time.sleep(max(0.5, t0 + 5 - time.time()))

    for part in client.experts + shards_of(client):
        threading.Thread(target=follow, args=(part,), daemon=True).start()
    while going():
        (out / f"saves.{host}").write_text(json.dumps(dict(saves)))
        (out / f"saves.{host}").rename(out / "saves.json")
        time.sleep(0.5)


def reader():
    """Downloads some experts again and again. It calls each now and then, and whenever a download is of a new owner."""
    client = connect(arguments[0])

    def follow(part):
        called, due = None, 0
        while going():
            weights = client.ask(
                "download",
                part,
                lambda: client.swarm.expert_weights(part),
                lambda w: describe_weights(w.version, w.input, w.output),
            )[0]
            is_news = called and weights and weights.version and weights.version[:2] > called.version[:2]
            if is_news or time.time() > due:
                called, due = client.forward(part)[0] or called, time.time() + float(arguments[1])
            time.sleep(0.3)

    from recorder import describe_weights

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(follow, (client.experts[int(index)] for index in arguments[2:])))


def trunk_reader():
    """Pulls every shard from its owner, and writes its last save to a file in OUT/shards."""
    client = connect(arguments[0])
    (out / "shards").mkdir()

    def keep(part):
        client.pull_whole(part)
        shard = client.ask("download", part, lambda: client.swarm.shard_weights(part), describe_shard)[0]
        (out / "shards" / part).write_bytes(shard.values.tobytes())

    from recorder import describe_shard

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(keep, shards_of(client)))


def stormer():
    """Calls the first expert with large batches at 8 Mbps, which any uplink carries, and never slows down."""
    import numpy as np

    client = connect(arguments[0])
    record.note_stalls()
    rows, end = np.ones((128, client.swarm.run.expert_width), np.float32), time.time() + float(arguments[1])
    call = ("forward", client.experts[0], lambda: client.swarm.forward(client.experts[0], rows), lambda _: {})
    while time.time() < end:
        threading.Thread(target=client.ask, args=call, kwargs={"storm": True}, daemon=True).start()
        time.sleep(rows.nbytes * 8 / 8e6)
    time.sleep(4)
    record.write("end")


def summer():
    """Writes down what the program `sums` is told by groups."""
    import numpy as np

    from recorder import fingerprint, fixed_rows

    rows = fixed_rows(tomllib.loads((out / "run/run.toml").read_text())["model"]["expert_width"]).ravel()
    numbers = (json.dumps(array.tolist()) for array in (rows, rows[::-1] * 1e-4))
    process = subprocess.Popen([arguments[1], arguments[0], *numbers], stdout=subprocess.PIPE)
    while going():
        call = json.loads(process.stdout.readline())
        if "numbers" in call:
            call["output"] = fingerprint(np.array(call.pop("numbers")))
        record.write(**call)
    process.kill()


def joiner():
    from joiner import probe

    threads = []
    while going():
        if chosen := bootstrap():
            threads.append(threading.Thread(target=probe, args=(record, *chosen)))
            threads[-1].start()
        time.sleep(float(arguments[0]))
    for thread in threads:
        thread.join()


def exporter():
    """Exports into one folder again and again, kills a third of the tries, and describes what is there after each."""
    from exporter import exported_experts

    folder, first_t0, took_s = out / "rolling-model", None, 10
    while going() and not LARGE:
        if not (chosen := bootstrap()):
            time.sleep(1)
            continue
        t0, limit_s = time.time(), random.uniform(0.3, 1.05) * took_s if random.random() < 0.35 else 120
        command = [program, "export", folder, "--dtype", "f32", "--json", "--invite", chosen[1]]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        while process.poll() is None and time.time() < t0 + limit_s and going():
            time.sleep(0.02)
        process.kill()
        said, complaint = process.communicate()
        first_t0 = first_t0 or t0
        fields = {
            "t0": t0,
            "t": time.time(),
            "first_t0": first_t0,
            "code": process.returncode,
            "said": said[-300:],
            "complaint": complaint[-400:],
            "limit_s": limit_s,
        }
        try:
            fields |= {
                "versions": json.loads((folder / "versions.json").read_text()),
                "experts": exported_experts(folder),
            }
            fields["file"] = hashlib.sha256((folder / "model.safetensors").read_bytes()).hexdigest()[:16]
        except (OSError, ValueError) as error:
            fields["unreadable"] = repr(error)
        record.write("rolling_export", **fields)
        if process.returncode == 0:
            first_t0, took_s = None, min(15, fields["t"] - t0)
        time.sleep(2)


globals()[role]()
os._exit(0)
