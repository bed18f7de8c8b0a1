"""Starts the recorders, the joiners and the storms, in the namespaces that follow the nodes'."""

import os
import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).parent


class Callers:
    def __init__(self, links, options):
        self.links, self.options, self.processes, self.end = links, options, [], None
        self.joiner = options.nodes + options.clients
        self.clients, self.stormers = range(options.nodes, self.joiner), range(self.joiner + 1, options.hosts)

    def start(self, index, script, *arguments):
        """All end together, however late they begin."""
        self.end = self.end or time.time() + self.options.length_s
        common = ["--out", self.options.out / "record", "--host", f"host{index}", "--seconds", self.end - time.time()]
        environment = {**os.environ, "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
        command = [*self.links.inside(index), sys.executable, HERE / script, *common, *arguments]
        self.processes.append(subprocess.Popen(list(map(str, command)), env=environment))

    def start_recorders(self):
        for index in self.clients:
            self.start(index, "recorder.py", self.options.invite, "--download-weight", self.options.download_weight)

    def storm(self, *arguments):
        for index in self.stormers:
            self.start(index, "storm.py", *arguments)
        for process in self.processes[-len(self.stormers) :]:
            process.wait()

    def start_joiner(self, nodes):
        # A node with a router in front of it is no way in, and one that moves leaves its old address dead.
        table = self.links.control("links")["hosts"]
        doors = [node for node in nodes if not node.roams and not table[node.index]["nat"]]
        invites = [f"{node.host}={node.invite('--address', f'{node.address}:{node.port}')}" for node in doors]
        self.start(self.joiner, "joiner.py", *invites, "--every-s", self.options.join_every_s)
