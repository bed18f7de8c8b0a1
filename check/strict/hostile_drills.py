"""Drills with a member, a mirror or an organiser that means harm. Each gets a `Bench`."""

import http.server
import json
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from functools import partial

from strict import hostile_rules
from strict.bench import LocalNode, wait
from strict.node_drills import digests
from strict.places import ENVIRONMENT, memory_mb_of
from strict.telling_rules import MEMORY_RISE_MAX_MB

SCENARIO = """
name = "liars"
seed = {seed}
train_s = {train_s}
swarm = {{ nodes = 10, train_share = {train_share}, cores_per_node = 0.5 }}
model = {{ preset = "tiny", grid = [4, 3, 3] }}
traffic = {{ probes = {{ clients = 1, calls_per_s = 4, backward_share = 0.3 }} }}
record = {{ score_every_s = 10 }}
"""
FAULT = '[[faults]]\nat_s = {}\nkind = "hostile"\nattack = "{}"\nselect = {{ role = "{}", count = 1 }}\n'


def _lab(bench, name, faults, **shape):
    """Only the lab can make a node lie. Its nodes are processes too, and its own verdict is not used."""
    scenario, out = bench.out / f"{name}.toml", bench.out / name
    scenario.write_text(SCENARIO.format(seed=bench.options.seed, **shape) + "".join(FAULT.format(*f) for f in faults))
    told = bench.run("lab", "run", scenario, "--data", bench.options.data, "--out", out, kill_after_s=600)
    print("the lab ended with", told.returncode, told.stderr[-300:], flush=True)
    lines = (line for path in out.glob("history/*.jsonl") for line in path.read_text().split("\n")[:-1])
    return sorted(map(json.loads, lines), key=lambda e: e.get("t", 0)), json.loads((out / "report.json").read_text())


def liars(bench):
    """An owner saves noise, and in another run a voter seizes the lead and forges. Needs a build with the attacks."""
    for attack, role in (("wreck", "busiest_hosts"), ("coup", "voters")):
        history, report = _lab(bench, attack, [(40, attack, role)], train_s=130, train_share=0.4)
        hostile_rules.liar(partial(bench.need, "P65"), history, report)


def patient(bench):
    """An owner spoils its parts by no more at each save than training could. Needs a build with the attacks."""
    history, report = _lab(bench, "patient", [(40, "patient_wreck", "busiest_hosts")], train_s=150, train_share=0.4)
    hostile_rules.liar(partial(bench.need, "P65"), history, report)


def lone_accuser(bench):
    """A host answers with noise, and the only trainer is its only accuser. Needs a build with the attacks."""
    history, report = _lab(bench, "garbage", [(20, "garbage", "busiest_hosts")], train_s=170, train_share=0.1)
    hostile_rules.lone_accuser(partial(bench.need, "P67"), history, report)


def _greedy(invite, keys, seconds):
    """Each key keeps the largest calls, pulls and downloads in flight, and sends back no gradient."""
    import hivemesh
    import numpy as np

    outcomes, end = Counter(), time.time() + float(seconds)

    def ask(name, call):
        while time.time() < end:
            try:
                call()
                outcomes[name] += 1
            except hivemesh.Error as error:
                outcomes[type(error).__name__] += 1
                time.sleep(0.05)

    for _ in range(int(keys)):
        swarm = hivemesh.connect(invite, bits=32)
        for rows in (64, 256, 1000):
            batch = np.ones((rows, swarm.run.expert_width), np.float32)
            for part in random.sample(swarm.experts(), 4):
                threading.Thread(target=ask, args=("ok", partial(swarm.forward, part, batch))).start()
        for call in (partial(swarm.pull, "trunk.0"), partial(swarm.expert_weights, part)):
            threading.Thread(target=ask, args=("fetched", call)).start()
    time.sleep(max(0, end - time.time()))
    print(json.dumps(dict(outcomes)))


def greed(bench):
    """48 keys of an open run ask for all that they can, and half are then frozen mid-call. Needs the Python client."""
    nodes = bench.swarm(4)
    time.sleep(20)
    before = [memory_mb_of(node.process) for node in nodes[1:]]
    script = "import sys; from strict.hostile_drills import _greedy; _greedy(*sys.argv[1:])"
    command = [sys.executable, "-c", script, bench.invite, "12", "50"]
    clients = [subprocess.Popen(command, stdout=subprocess.PIPE, env=ENVIRONMENT) for _ in range(4)]
    bench.processes += clients
    time.sleep(25)
    for client in clients[2:]:
        client.send_signal(signal.SIGSTOP)
    outcomes = sum((Counter(json.loads(client.communicate(timeout=120)[0])) for client in clients[:2]), Counter())
    rises = [round(memory_mb_of(node.process) - peak) for node, peak in zip(nodes[1:], before, strict=True)]
    bench.need("P68", outcomes["ok"] and outcomes["Busy"], "the hosts answered some and refused some", dict(outcomes))
    bench.need("P68", max(rises) < MEMORY_RISE_MAX_MB, "no host's peak memory rose by 192 MB", before, rises)
    bench.need("P68", all(wait(node.hosts, 30) for node in nodes), "all still host")


def false_text(bench):
    """A mirror gives a false byte in half of the pieces, and so does the organiser's disk in another third."""
    served = bench.out / "mirror"
    asked = []

    class Mirror(http.server.SimpleHTTPRequestHandler):
        def log_message(self, *_):
            asked.append(self.path)

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), partial(Mirror, directory=served))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    founder = bench.init("--url", f"http://127.0.0.1:{server.server_port}")
    corpus = bench.key / "corpus"
    shutil.copytree(corpus, served)
    true = digests(corpus)
    pieces = sorted(name for name in true if (corpus / name).stat().st_size > 100_000)
    for folder, names in ((served, pieces[::2]), (corpus, pieces[1::6])):
        for name in names:
            data = bytearray((folder / name).read_bytes())
            data[len(data) // 2] ^= 1
            (folder / name).write_bytes(data)
    nodes = bench.swarm(5, founder=founder)[1:]

    def held(node):
        with suppress(FileNotFoundError):
            return {name: digest for name, digest in digests(node.folder / "store").items() if name in true}
        return {}

    whole = wait(lambda: all(set(pieces) <= set(held(node)) for node in nodes), 150)
    bench.need("P49", {path.strip("/") for path in asked} & set(pieces[::2]), "false pieces were fetched", len(asked))
    false = [name for node in nodes for name, digest in held(node).items() if digest != true[name]]
    bench.need("P49", not false, "no node keeps a false piece", false)
    bench.need("P49", whole, "every node gets every piece from where it is true", [len(held(n)) for n in nodes])


def forgeries(bench):
    """A member's folder is given old orders, another organiser's orders, and another organiser's run file."""
    founder, forger, *rest = bench.swarm(5)
    other = bench.init(key=bench.out / "other")
    bench.found(other, bench.out / "other")
    wait(other.hosts, 30)
    for words in (["rate", 7], ["rate", 8], ["rate", 9], ["pause"]):
        bench.order(other, *words, key=bench.out / "other", kill_after_s=10)
    bench.need("P63", other.inner("run_paused"), "the other organiser's orders hold in its own run")
    other.kill()

    def obeyed():
        return [(node.inner("run_paused"), node.inner("rate_scale")) for node in (founder, *rest)]

    bench.order(founder, "pause")
    wait(lambda: forger.inner("run_paused"), 20)
    time.sleep(2)
    shutil.copy(forger.folder / "store" / "orders", old := bench.out / "old-orders")
    bench.order(founder, "resume")
    told = bench.order(founder, "pause", key=bench.out / "other", kill_after_s=60)
    bench.need("P63", told.returncode > 0, "an order with another key is refused", told.stderr)
    for what, file in (("old orders", old), ("another's orders", other.folder / "store" / "orders")):
        forger.kill()
        shutil.copy(file, forger.folder / "store" / "orders")
        forger.start()
        time.sleep(20)
        bench.need("P63", set(obeyed()) == {(False, 1)}, f"{what} move nobody", obeyed(), forger.inner("run_paused"))
    invite = bench.must("invite", "--dir", founder.folder, "--address", f"127.0.0.1:{forger.port}")
    forger.kill()
    shutil.copy(other.folder / "store" / "charter", forger.folder / "store" / "charter")
    forger.start()
    newcomer = LocalNode(bench, "newcomer").start(invite, "--host-only")
    time.sleep(25)
    runs = [node.status().get("run") for node in (founder, forger, newcomer)]
    bench.need("P63", runs[0] == "run" and "other" not in runs, "another's run file is taken by nobody", runs)


ALL = (liars, patient, lone_accuser, greed, false_text, forgeries)
