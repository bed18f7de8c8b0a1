"""Drills for what one volunteer's node promises. Each gets a `Bench`."""

import hashlib
import http.client
import itertools
import json
import os
import random
import shutil
import socket
import subprocess
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from strict.bench import LocalNode, wait


def _request(node, path, method="GET", body=None, **headers):
    control = json.loads((node.folder / "control.json").read_text())
    control = control if "port" in control else next(value for value in control.values() if isinstance(value, dict))
    headers = {"x-hivemesh-token": control["token"], "Content-Type": "application/json"} | headers
    connection = http.client.HTTPConnection("127.0.0.1", control["port"], timeout=150)
    connection.request(method, path, body, {name: value for name, value in headers.items() if value is not None})
    reply = connection.getresponse()
    return reply.status, reply.read().decode(errors="replace"), control["token"]


def digests(folder):
    files = (path for path in folder.rglob("*") if path.is_file())
    return {str(path.relative_to(folder)): hashlib.sha256(path.read_bytes()).hexdigest() for path in files}


def lone_founder(bench):
    """A founder that is still alone is killed at a spread of moments, given the same command again, and confirmed."""
    for index, delay_s in enumerate((0.02, 0.1, 0.3, 0.7, 1.5, 3, 10)):
        key = bench.out / f"run{index}"
        founder = bench.init(key=key).start("--key", key, "--found", "--host-only")
        time.sleep(delay_s)
        founder.kill()
        founder.start("--key", key, "--found")
        bench.need("P55", wait(founder.hosts_once_confirmed, 70), f"a lone founder hosts after a kill at {delay_s} s")
        founder.kill()


def full_disk(bench):
    """A node is restarted while its disk is full. Needs root."""
    founder = bench.init()
    founder.folder = bench.out / "disk" / "node"
    founder.folder.parent.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m", "none", founder.folder.parent], check=True)
    try:
        bench.found(founder)
        wait(founder.hosts, 30)
        founder.kill()
        subprocess.run(["dd", "if=/dev/zero", f"of={founder.folder.parent}/filler", "bs=4k"], capture_output=True)
        founder.start()
        time.sleep(15)
        if bench.need(
            "P11", founder.process.poll() is None, "a node starts on a full disk", founder.log.read_text()[-200:]
        ):
            told = founder.ask("status").stdout + founder.log.read_text()
            bench.need("P11", "full" in told, "it says that the disk is full", told[-300:])
            (founder.folder.parent / "filler").unlink()
            bench.need("P11", wait(founder.hosts_once_confirmed, 90), "it hosts once there is room")
    finally:
        bench.close()
        subprocess.run(["umount", "-l", founder.folder.parent], check=False)


def page(bench):
    """Requests as another website could send them, and packets from a stranger."""
    (node,) = bench.swarm(1)
    code, _, token = _request(node, "/api/status")
    bench.need("P69", code == 200, "the node's own request is answered", code)
    forgeries = [{"Host": "evil.example"}, {"Host": "localhost.evil.example"}, {"Host": "127.0.0.1.evil.example:7423"}]
    forgeries += [{"Origin": "http://evil.example"}, {"Origin": "null"}, {"Origin": "http://127.0.0.1:1"}]
    forgeries += [{"x-hivemesh-token": None}, {"x-hivemesh-token": ""}, {"x-hivemesh-token": "0" * len(token)}]
    for headers in forgeries:
        asked = [("/api/invite", "GET"), ("/api/pause", "POST"), ("//api/pause", "POST"), ("/%61pi/pause", "POST")]
        codes = [_request(node, path, method, **headers)[0] for path, method in asked]
        bench.need("P69", min(codes) >= 400, "a forged request is refused", headers, codes)
    bench.need("P69", token not in _request(node, "/", Host="evil.example")[1], "another site's name gets no token")
    bench.need("P69", not node.status()["paused"], "none of them paused the node")
    before, draw = node.status()["memory_bytes"], random.Random(bench.options.seed)
    for _ in range(200):
        with socket.socket(type=socket.SOCK_DGRAM) as stranger:
            for _ in range(250):
                # Half begin as a QUIC handshake does.
                head = draw.choice([b"", b"\xc0\0\0\0\1\x08"])
                stranger.sendto(
                    head + draw.randbytes(draw.choice([0, 1, 20, 1200, 1400, 9000])), ("127.0.0.1", node.port)
                )
        time.sleep(0.02)
    grew = node.status().get("memory_bytes", 0) - before
    bench.need("P68", node.hosts() and grew < 200e6, "50,000 random packets leave the node at work", grew)


def folders(bench):
    """One folder is one node of one run, one key is one member, and removing files takes only the node's own."""
    founder, first, second, *_ = bench.swarm(5)
    told = first.ask("join", "--bind", "127.0.0.1", kill_after_s=20)
    bench.need("P57", told.returncode > 0 and first.hosts(), "a second node on one folder is refused", told.stderr)
    twin = LocalNode(bench, "twin")
    first.kill()
    shutil.copytree(first.folder, twin.folder)
    first.start(), twin.start()

    def states():
        return [node.status().get("state") for node in (first, twin)]

    def one_works():
        return sorted(state in ("hosting", "training") for state in states()) == [False, True]

    time.sleep(20)
    bench.need("P62", wait(one_works, 100), "of two nodes with one key, one stops and one works", states())
    first.kill(), twin.kill()
    other = bench.init(key=bench.out / "other")
    invite, before = bench.found(other, bench.out / "other"), digests(twin.folder / "store")
    told = twin.ask("join", invite, "--bind", "127.0.0.1", kill_after_s=30)
    holds = told.returncode > 0 and digests(twin.folder / "store") == before
    bench.need("P57", holds, "a folder refuses another run, and keeps its saves", told.stderr)
    (other.folder / "letter.txt").write_text("mine")
    _request(other, "/api/remove", "POST", '{"even_if_needed": false}')
    time.sleep(5)
    bench.need("P57", (other.folder / "node.key").exists(), "a run's only node doesn't remove its files unasked")
    mine = [second.folder / "letter.txt", second.folder / "photos" / "one.jpg"]
    for path in mine:
        path.parent.mkdir(exist_ok=True)
        path.write_text("mine")
    second.ask("pause")
    told = _request(second, "/api/remove", "POST", '{"even_if_needed": true}')[:2]
    wait(lambda: second.process.poll() is not None, 60)
    left = set(digests(second.folder))
    bench.need("P57", left == {"letter.txt", "photos/one.jpg"}, "removing takes the node's files alone", told, left)


def _processor_s(node):
    fields = Path(f"/proc/{node.process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def _udp_sockets(node):
    inodes = {
        line.split()[9] for name in ("udp", "udp6") for line in Path("/proc/net", name).read_text().splitlines()[1:]
    }
    links = subprocess.run(["ls", "-l", f"/proc/{node.process.pid}/fd"], capture_output=True, text=True).stdout
    return [inode for inode in inodes if f"socket:[{inode}]" in links]


def limits(bench):
    """The limit on the processor, the hours, and a pause that outlasts a restart."""
    founder, node, night, *_ = bench.swarm(5)
    bench.must("limits", "--cpu-cores", 0.2, "--dir", founder.folder)
    time.sleep(15)
    t0, used_s = time.time(), _processor_s(founder)
    time.sleep(30)
    cores = (_processor_s(founder) - used_s) / (time.time() - t0)
    bench.need("P56", cores <= 0.22, "a trainer keeps to 0.2 cores, within a tenth", round(cores, 3))
    node.ask("pause")
    bench.need("P56", wait(lambda: not _udp_sockets(node), 10), "a paused node has no socket to its peers")
    node.kill()
    node.start()
    time.sleep(10)
    bench.need("P56", node.status().get("state") == "paused" and not _udp_sockets(node), "it is paused after a restart")
    hour = time.localtime().tm_hour
    bench.must("limits", "--hours", f"{(hour + 3) % 24}-{(hour + 5) % 24}", "--dir", night.folder)
    rests = wait(lambda: night.status().get("state") == "waiting" and not _udp_sockets(night), 130)
    bench.need("P56", rests, "a node rests outside its hours", night.status().get("summary"))


def gradients(bench):
    """A client sends the largest gradients that it can to one expert, while a node trains. Needs the Python client."""
    import hivemesh
    import numpy as np

    nodes, taken = bench.swarm(4), Counter()
    with hivemesh.connect(bench.invite, bits=32) as swarm:
        part, rows, end = swarm.experts()[0], np.ones((4, swarm.run.expert_width), np.float32), time.time() + 40
        for size in itertools.cycle((1e3, -1e4, 1e6, 1e30, np.inf, np.nan)):
            if time.time() > end:
                break
            with suppress(hivemesh.Error, ValueError):
                swarm.backward(swarm.forward(part, rows).ticket, rows * np.float32(size))
                taken[size] += 1
        weights = swarm.expert_weights(part)
    bench.need("P66", taken and all(np.isfinite(list(taken))), "only finite gradients are taken", dict(taken))
    finite = np.isfinite(weights.input).all() and np.isfinite(weights.output).all()
    bench.need("P66", finite and all(node.hosts() for node in nodes), "the save is finite", weights.version)


ALL = (lone_founder, full_disk, page, folders, limits, gradients)
