"""Nodes on loopback, for the drills, which need neither root nor homelinks."""

import json
import os
import random
import socket
import subprocess
import time
from collections import Counter
from contextlib import suppress

ENVIRONMENT = os.environ | {"HIVEMESH_BACK_OFF": "never", "HIVEMESH_NO_PORT_MAPPING": "1"}


def wait(test, limit_s):
    end = time.time() + limit_s
    while not (result := test()) and time.time() < end:
        time.sleep(0.3)
    return result


def free_port():
    """Below those that the system hands out, so that nothing takes it while its node restarts."""
    while True:
        with socket.socket(type=socket.SOCK_DGRAM) as probe, suppress(OSError):
            probe.bind(("127.0.0.1", random.randrange(10_000, 30_000)))
            return probe.getsockname()[1]


class LocalNode:
    def __init__(self, bench, name):
        self.bench, self.folder, self.log = bench, bench.out / name, bench.out / f"{name}.log"
        self.port, self.process = free_port(), None

    def start(self, *words, program=None):
        command = ["join", *words, "--dir", self.folder, "--port", self.port, "--bind", "127.0.0.1"]
        with self.log.open("a") as log:
            self.process = self.bench.spawn(*command, program=program, stdout=log, stderr=log)
        return self

    def kill(self):
        self.process.kill()
        self.process.wait()

    def ask(self, *words, **more):
        return self.bench.run(*words, "--dir", self.folder, **more)

    def status(self):
        told = self.ask("status", "--json")
        return json.loads(told.stdout) if told.returncode == 0 else {}

    def inner(self, *keys):
        """A figure of the node in the swarm, or None while it isn't in it."""
        found = self.status().get("node")
        for key in keys:
            found = found and found.get(key)
        return found

    def hosts(self):
        return bool(self.inner("host", "parts"))

    def hosts_once_confirmed(self):
        """For a founder that has restarted alone, with its own folder."""
        if self.inner("custody", "awaits_confirmation"):
            self.ask("order", "recover")
        return self.hosts()


class Bench:
    def __init__(self, options):
        self.options, self.out, self.key = options, options.out, options.out / "run"
        self.processes, self.checked, self.broken = [], Counter(), []
        self.out.mkdir(parents=True)

    def need(self, promise, holds, what, *evidence):
        """`what` is what must be so."""
        self.checked[promise] += 1
        print("held  " if holds else "BROKEN", promise, what, *(str(item)[:600] for item in evidence), flush=True)
        if not holds:
            self.broken.append((promise, what))
        return holds

    def spawn(self, *words, program=None, env=None, **more):
        more = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | more
        command = [program or self.options.hivemesh, *map(str, words)]
        self.processes.append(process := subprocess.Popen(command, env=ENVIRONMENT | (env or {}), text=True, **more))
        return process

    def run(self, *words, kill_after_s=200, **more):
        process = self.spawn(*words, **more)
        try:
            said = process.communicate(timeout=kill_after_s)
        except subprocess.TimeoutExpired:
            process.kill()
            said = process.communicate()
        return subprocess.CompletedProcess(words, process.returncode, *said)

    def must(self, *words, **more):
        """For what a drill only prepares. A failure ends the drill, which is then no pass."""
        told = self.run(*words, **more)
        if told.returncode:
            raise RuntimeError(told)
        return told.stdout.strip()

    def init(self, *words, key=None, program=None):
        key = key or self.key
        founder = LocalNode(self, f"{key.name}-founder")
        sizes = [] if "--from" in words else ["--set", "grid=[4,2,2]"]
        address = ["--address", f"127.0.0.1:{founder.port}"]
        self.must("init", key, *address, "--data", self.options.data, *sizes, *words, program=program)
        return founder

    def found(self, founder, key=None, program=None):
        key = key or self.key
        founder.start("--key", key, "--found", program=program)
        if not wait(lambda: "Founded" in founder.log.read_text(), 60):
            raise RuntimeError(founder.log.read_text())
        return (key / "invite.txt").read_text().strip()

    def swarm(self, count, *words, founder=None, program=None):
        """The founder trains, and the others only host."""
        founder = founder or self.init(*words, program=program)
        self.invite = self.found(founder, program=program)
        nodes = [founder]
        for index in range(1, count):
            invite = (
                self.must("invite", "--key", self.key, "--dir", founder.folder)
                if "--invite-only" in words
                else self.invite
            )
            nodes.append(LocalNode(self, f"node{index}").start(invite, "--host-only", program=program))
        wait(lambda: all(node.hosts() for node in nodes), 60)
        return nodes

    def order(self, node, *words, key=None, **more):
        return node.ask("order", "--key", key or self.key, *words, **more)

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()
