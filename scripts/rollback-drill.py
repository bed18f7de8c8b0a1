#!/usr/bin/env python3
"""Takes a snapshot of a swarm of real processes under churn, ruins its model, and rolls it back.

It uses the public commands alone, on loopback, and takes about five minutes. It exits with 0 if within two minutes
the swarm trains on from the snapshot, no version has fallen, and the snapshot exports to the same bytes as before.
"""

import argparse
import json
import random
import subprocess
import sys
import threading
import time
from pathlib import Path

RECOVERY_S_MAX = 120
#: In bits per byte: how much worse than the snapshot counts as ruined.
RUIN_MIN = 0.3


class Swarm:
    def __init__(self, options):
        self.options, self.nodes, self.started, self.killed = options, {}, 0, 0
        self.began, self.ending = time.time(), threading.Event()
        self.highest, self.fallen = {}, []

    def say(self, words):
        print(f"{time.time() - self.began:5.0f} s  {words}", flush=True)

    def run(self, *words):
        command = [self.options.hivemesh, *map(str, words)]
        return subprocess.check_output(command, cwd=self.options.out, text=True)

    def ask(self, *words):
        """Through a node's folder, which leads to the swarm even if that node is killed meanwhile."""
        return self.run(*words, "--dir", list(self.nodes)[len(self.nodes) // 2])

    def order(self, *words):
        self.say(f"order {' '.join(map(str, words))}: " + self.ask("order", "--key", "run", *words).strip())

    def start(self, *words):
        name, self.started = f"node{self.started}", self.started + 1
        flags = f"--dir {name} --bind 127.0.0.1 --page-port 0 --no-port-mapping --cpu-cores {self.options.cores}"
        with open(self.options.out / f"{name}.log", "w") as log:
            command = [self.options.hivemesh, "join", *words, *flags.split()]
            self.nodes[name] = subprocess.Popen(command, cwd=self.options.out, stdout=log, stderr=log)

    def churn(self):
        """Kills a node for good, and starts a new one with an empty folder."""
        rng = random.Random(self.options.seed)
        while not self.ending.wait(self.options.churn_every_s):
            invite = self.ask("invite", "--json")
            self.nodes.pop(rng.choice(list(self.nodes))).kill()
            self.killed += 1
            self.start(json.loads(invite)["invite"], "--port", "0")

    def export(self, out, *flags):
        """The loss, the versions and the files of an export."""
        self.ask("export", out, *flags)
        loss = json.loads(self.run("eval", out, "--data", self.options.data, "--json"))["bits_per_byte"]
        files = {path.name: path.read_bytes() for path in (self.options.out / out).iterdir()}
        return float("inf") if loss is None else loss, json.loads(files["versions.json"]), files

    def watch(self, seconds, is_done=lambda loss, versions: False):
        """Scores the saved model again and again, and notes any version that falls."""
        end = time.time() + seconds
        while True:
            loss, versions, _ = self.export("saved")
            self.fallen += [(part, old) for part, old in self.highest.items() if versions.get(part, []) < old]
            self.highest |= versions
            self.say(f"the saved model scores {loss:.3f}, after {self.killed} kills")
            if is_done(loss, versions) or time.time() > end:
                return loss, versions
            time.sleep(5)


def drill(swarm, options):
    address = f"127.0.0.1:{random.randrange(10_000, 30_000)}"
    made = swarm.run("init", "run", "--json", "--data", options.data, "--address", address, "--set", "grid=[4,4,3]")
    swarm.start("--key", "run", "--found")
    for _ in range(options.nodes - 1):
        swarm.start(json.loads(made)["invite"], "--port", "0")
    time.sleep(45)
    churn = threading.Thread(target=swarm.churn, daemon=True)
    churn.start()
    swarm.watch(30)

    swarm.order("snapshot")
    snapshot = [listed["name"] for listed in json.loads(swarm.ask("snapshots", "--json")) if listed["ordered"]][-1]
    old_loss, old_versions, before = swarm.export("before", "--snapshot", snapshot)
    swarm.say(f"the snapshot scores {old_loss:.3f}")
    swarm.order("rate", 10)
    ruined_loss, ruined = swarm.watch(options.ruin_s)

    ordered = time.time()
    swarm.order("rollback", snapshot)
    restored_loss, restored = swarm.watch(0)

    def trains_on(loss, versions):
        shards = [part for part in versions if part.startswith("trunk")]
        return loss < old_loss and all(versions[part][2] > old_versions[part][2] for part in shards)

    recovered = trains_on(*swarm.watch(RECOVERY_S_MAX, trains_on))
    took_s = time.time() - ordered
    swarm.watch(30)
    print(swarm.ask("snapshots"))
    return {
        f"the rate ruined the model: {old_loss:.3f} to {ruined_loss:.3f}": ruined_loss > old_loss + RUIN_MIN,
        f"the rollback mended it: {restored_loss:.3f}": restored_loss < old_loss + RUIN_MIN,
        "every part is in a new epoch": all(restored[part][:2] > ruined[part][:2] for part in old_versions),
        f"it beat the snapshot {took_s:.0f} s after the order": recovered and took_s <= RECOVERY_S_MAX,
        f"no saved version fell {swarm.fallen or ''}": not swarm.fallen,
        "the snapshot's bytes are the same": swarm.export("after", "--snapshot", snapshot)[2] == before,
        f"churn went on throughout: {swarm.killed} kills": churn.is_alive(),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hivemesh", type=lambda path: Path(path).resolve(), help="the program")
    parser.add_argument("data", type=lambda path: Path(path).resolve(), help="text to train on")
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument("--nodes", type=int, default=14)
    parser.add_argument("--cores", type=float, default=0.25, help="for each node")
    parser.add_argument("--churn-every-s", type=float, default=15)
    parser.add_argument("--ruin-s", type=float, default=60)
    parser.add_argument("--seed", type=int, default=1, help="chooses who is killed")
    options = parser.parse_args()
    options.out.mkdir(parents=True)
    swarm = Swarm(options)
    try:
        findings = drill(swarm, options)
    finally:
        swarm.ending.set()
        for node in list(swarm.nodes.values()):
            node.kill()
    for finding, holds in findings.items():
        print("ok    " if holds else "FAILED", finding)
    return not all(findings.values())


if __name__ == "__main__":
    sys.exit(main())
