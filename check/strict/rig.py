"""A swarm and its clients, and what a story can do with them and wait for."""

import itertools
import json
import math
import os
import random
import signal
import subprocess
import sys
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from folders import copies_of_text, digests
from record import Record
from strict.places import ENVIRONMENT, PORT, Node, Place


def together(*actions):
    with ThreadPoolExecutor(len(actions) or 1) as pool:
        return [future.result() for future in [pool.submit(action) for action in actions]]


def each(action, items):
    return together(*(lambda item=item: action(item) for item in items))


class Rig:
    def __init__(self, options):
        self.options, self.random, self.ending = options, random.Random(options.seed), threading.Event()
        self.nodes, self.clients, self.mounts, self.others, self.saves = [], [], [], [], {}
        self.environment = {}
        (options.out / "logs").mkdir(parents=True)
        self.log = Record(options.out / "record", "faults", "outside")
        shape = [
            "-n",
            140,
            "--seed",
            options.seed,
            "--subnet",
            options.subnet,
            "--nat-pct",
            options.nat_pct,
            "--rtt-ms",
            options.rtt_ms,
        ]
        command = [
            options.homelinks,
            "up",
            "--prefix",
            options.prefix,
            *map(str, shape),
            "--threads",
            "1",
            "--realtime",
            "--max-seconds",
            "1500",
        ]
        self.links = subprocess.Popen(command, stdout=subprocess.PIPE)
        if not self.links.stdout.readline():
            raise SystemExit("homelinks did not start")
        self.table = self.control("links")["hosts"]
        self.spare_links, self.places = self.table[90:], itertools.count()
        self.log.write("links", hosts=self.table)
        self.client_places = (Place(self, index) for index in range(60, 90))

    def control(self, *words):
        command = [self.options.homelinks, "ctl", "--prefix", self.options.prefix, *map(str, words)]
        return json.loads(subprocess.check_output(command))

    def say(self, name, **fields):
        print(time.strftime("%T"), name, fields or "", flush=True)
        self.log.write("act", name=name, **fields)

    def new_node(self, trains):
        self.nodes.append(node := Node(self, next(self.places), trains and bool(self.options.data)))
        return node

    def init(self):
        run = self.options.out / "run"
        self.founder = self.new_node(True)
        command = [
            self.options.hivemesh,
            "init",
            run,
            "--json",
            "--address",
            self.founder.address,
            "--bytes",
            f"--tokens={self.options.tokens}",
        ]
        command += [*self.options.init, *["--data", self.options.data] * bool(self.options.data)]
        command += ["--invite-only"] * self.options.invite_only
        self.invite = json.loads(subprocess.check_output(command))["invite"]
        file = run / "run.toml"
        for old, new in (edit.split("=>") for edit in self.options.edit):
            file.write_text(file.read_text().replace(old, new, 1))
        self.log.write("schedule", **tomllib.loads(file.read_text())["schedule"])
        self.founder.flags += ["--key", run, "--found"]
        self.desk = next(self.client_places)

    def add(self, count, trainers=0, invite=None, gap_s=0.2):
        invite, added = invite or self.fresh_invite(), []
        for index in range(count):
            added.append(self.new_node(index < trainers))
            added[-1].invite = self.fresh_invite() if self.options.invite_only else invite
            added[-1].start(added[-1].invite)
            time.sleep(gap_s)
        return added

    def found(self):
        self.init()
        self.founder.start()
        if self.options.invite_only:
            self.wait(self.running, 30)
            self.invite = self.fresh_invite()
        self.add(self.options.nodes - 1, self.options.trainers - 1, self.invite)
        self.wait_for_council(min(9, self.options.nodes))
        self.start_clients()
        self.wait_for_saving("first")

    def client(self, role, *arguments, place=None):
        place = place or next(self.client_places)
        command = [
            *place.inside,
            sys.executable,
            "-m",
            "strict.clients",
            role,
            self.options.out,
            place.host,
            self.options.hivemesh,
            *arguments,
        ]
        place.process, place.role = subprocess.Popen(list(map(str, command)), env=ENVIRONMENT), role
        self.clients.append(place)
        return place

    def start_clients(self):
        threading.Thread(target=self.keep_house, daemon=True).start()
        self.recorders = [self.client("recorder", self.invite) for _ in range(self.options.clients)]
        self.auditor = self.client("auditor", self.invite)
        self.joiner = self.client("joiner", self.options.join_every_s)
        self.exporter = self.client("exporter")

    def keep_house(self):
        """Tells the clients which nodes are sound bootstrap addresses now, and reads the auditor's last saves."""
        invites, out = {}, self.options.out
        while not self.ending.wait(0.5):
            sound = [n for n in self.running() if not (n.link["nat"] or n.hidden or n.faults) and n.status["peers"]]
            for node in sound:
                with suppress(subprocess.SubprocessError):
                    if node.address not in invites:
                        invites[node.address] = self.invite_from(node, "--address", f"{node.address}:{PORT}")
            told = {n.host: invites[n.address] for n in sound if n.address in invites}
            (out / "bootstraps.new").write_text(json.dumps(told))
            (out / "bootstraps.new").rename(out / "bootstraps.json")
            with suppress(OSError):
                self.saves = json.loads((out / "saves.json").read_text())

    def invite_from(self, node, *more):
        command = [*node.hivemesh, "invite", "--json", "--dir", node.folder, *more]
        command += ["--key", self.options.out / "run"] * self.options.invite_only
        told = json.loads(subprocess.check_output(command, timeout=3, stderr=subprocess.DEVNULL))
        return told["invites"][0] if self.options.invite_only else told["invite"]

    def way_in(self, node):
        """What a member that has lost its folder gives to `join`. A personal invite is its key, so it has just one."""
        if node is self.founder:
            return []
        return [node.invite, "--via", self.fresh_invite()] if self.options.invite_only else [self.fresh_invite()]

    def fresh_invite(self):
        for node in self.those(lambda s: s["parts"]) + self.running():
            with suppress(subprocess.SubprocessError):
                if not node.faults:
                    return self.invite_from(node)
        return self.invite

    def running(self):
        return [node for node in self.nodes if node.process and node.status]

    def those(self, test):
        found = [node for node in self.nodes if node.process and (status := node.status) and test(status)]
        return self.random.sample(found, len(found))

    def wait(self, test, limit_s):
        end = time.time() + limit_s
        while not (result := test()) and time.time() < end:
            time.sleep(0.2)
        return result

    def leader(self):
        return (self.wait(lambda: self.those(lambda s: 0 in s["leads"]), 30) or self.those(lambda s: 0 in s["votes"]))[
            0
        ]

    def voters(self):
        leader = self.leader()
        return [leader, *(n for n in self.those(lambda s: 0 in s["votes"]) if n is not leader)]

    def owner(self, part=0):
        def owns(status):
            return any(p == part and serving for p, _, serving in status["parts"])

        return (self.wait(lambda: self.those(owns), 30) or self.running())[0]

    def part_names(self):
        """In the order in which `status` numbers them."""
        lines = next((self.options.out / "record").glob("auditor-*.jsonl")).open()
        experts = next(event["names"] for event in map(json.loads, lines) if event["ev"] == "experts")
        return experts + [f"trunk.{index}" for index in range(1000)]

    def holders(self, part):
        ids = self.saves[part]["holders"] if part in self.saves else []
        return [node for node in self.nodes if node.exists and node.id in ids]

    def wait_for_council(self, size=9, limit_s=90):
        def is_whole(status):
            alive = {node.id[:6] for node in self.running()}
            return (
                status["leads"]
                and len(alive & set(status["council"][0][1])) == len(status["council"][0][1]) == size
                and status["council"][0][2]
            )

        t0, ok = time.time(), bool(self.wait(lambda: self.those(is_whole), limit_s))
        self.say("council", ok=ok, seconds=round(time.time() - t0))
        return ok

    def wait_for_saving(self, after, limit_s=100, share=0.9):
        """Until this share of the parts has a later save than the first that the auditor saw from now on."""
        t0, first = time.time(), {}
        # With no text, only the experts that the recorders call move.
        share = share if self.options.data else 0.3
        limit_s *= 2 if os.environ.get("LARGE_PARTS") else 1

        def moved():
            for part, save in self.saves.items():
                if save["t0"] > t0:
                    first.setdefault(part, save["version"])
            count = sum(self.saves[part]["version"] > version for part, version in first.items())
            return self.saves and count >= share * len(self.saves)

        ok = bool(self.wait(moved, limit_s))
        self.log.write(
            "saving",
            t0=t0,
            after=after,
            ok=ok,
            troubles=sorted({t for n in self.those(lambda s: True) for t in (n.status or {}).get("troubles", ())})[:5],
        )
        self.say("saving", after=after, ok=ok, seconds=round(time.time() - t0))
        return ok

    def command(self, *words, on=None, kill_after_s=400):
        where = ["--dir", on.folder] if on else ["--invite", self.fresh_invite()]
        command = [*(on or self.desk).inside, self.options.hivemesh, *map(str, words), *where]
        t0, process = (
            time.time(),
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=ENVIRONMENT),
        )
        try:
            said = process.communicate(timeout=kill_after_s)[0]
        except subprocess.TimeoutExpired:
            process.kill()
            said = process.communicate()[0]
        print(time.strftime("%T"), *words[-2:], process.returncode, said.strip()[-400:], flush=True)
        return {"t0": t0, "code": process.returncode, "said": said}

    def order(self, *words, ev="organiser", on=None, kill_after_s=400, **fields):
        result = self.command("order", "--key", self.options.out / "run", *words, on=on, kill_after_s=kill_after_s)
        self.log.write(ev, words=list(map(str, words)), **result, **fields)
        return result

    def take(self, *arguments, place=None):
        """Runs the project's exporter, which writes to the record."""
        place = place or self.desk
        command = [
            *place.inside,
            sys.executable,
            self.options.check / "exporter.py",
            self.fresh_invite(),
            "--hivemesh",
            self.options.hivemesh,
        ]
        command += ["--out", self.options.out / "record", "--host", place.host, *arguments]
        return subprocess.run(list(map(str, command)), env=ENVIRONMENT, check=False).returncode

    def take_slowly(self):
        """Takes single experts, and then the model, over the spare link on which 3 MB take longest."""
        link = max(self.spare_links, key=lambda link: 24 / link["down_mbps"] + link["access_ms"] / 100)
        for arguments in (("--experts", 4), ("--folder", "slow-model")):
            self.log.write("must_succeed", promise="P42", code=self.take(*arguments, place=Place(self, link["host"])))

    def hogs(self, core, count):
        spin = ["taskset", "-c", str(core), "timeout", "300", "sh", "-c", "while :; do :; done"]
        self.others += (hogs := [subprocess.Popen(spin) for _ in range(count)])
        return lambda: [(hog.terminate(), hog.wait()) for hog in hogs]

    def count_text(self, ev="text", but=(), written_by_t=math.inf, **fields):
        nodes = [node for node in self.nodes if node.exists and node not in but]
        copies = copies_of_text(self.options, nodes, written_by_t)
        self.log.write(ev, copies=copies, **fields)
        self.say(
            ev, pieces=len(copies), rarest=min(copies.values(), default=0), none=sum(not c for c in copies.values())
        )
        return copies

    def stay_quiet(self, seconds):
        """No fault comes for this long, and then all must be well."""
        t0 = time.time()
        time.sleep(seconds)
        self.log.write("quiet", t0=t0, hosts=[node.host for node in self.nodes if node.process])

    def finish(self):
        if self.options.quiet_s:
            self.stay_quiet(self.options.quiet_s)
        self.say("finish")
        self.log.write("finish")
        (self.options.out / "stop").touch()
        for place in self.clients:
            with suppress(subprocess.TimeoutExpired):
                self.log.write("client_ended", host=place.host, role=place.role, code=place.process.wait(70))
        if self.options.data:
            self.count_text()
        together(lambda: self.take("--folder", "model"), self.take_slowly)
        self.log.write("lag", **self.control("lag"))
        self.ending.set()
        living = [node for node in self.nodes if node.exists]
        for node in living:
            process, node.process = node.process, None
            if process:
                node.end(process)
        before = {node: digests(node.folder) for node in living}
        self.take("--folder", "offline-model", "--from-folders", *(node.folder for node in living))
        self.log.write("folders_read", changed=[node.host for node in living if digests(node.folder) != before[node]])

    def close(self):
        self.ending.set()
        for place in self.nodes + self.clients:
            process, place.process = place.process, None
            if process and process.poll() is None:
                with suppress(OSError):
                    os.killpg(process.pid, signal.SIGKILL) if place in self.clients else None
                process.kill()
                process.wait()
        for process in self.others:
            process.terminate()
        for mount in self.mounts:
            subprocess.run(["umount", "-l", mount], check=False)
        self.links.terminate()
        self.links.wait()
