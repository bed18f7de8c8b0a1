"""Nodes and clients as processes in homelinks' namespaces, and the faults that can be done to them."""

import hashlib
import os
import shutil
import signal
import struct
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

import watch
from strict.power import Disk, build_shim

PORT = 7423
BLOCK = 4096
ENVIRONMENT = os.environ | {
    "HIVEMESH_BACK_OFF": "never",
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "PYTHONPATH": os.pathsep.join(
        [str(Path(__file__).resolve().parent.parent), *filter(None, [os.environ.get("PYTHONPATH")])]
    ),
}


def memory_mb_of(process, kind="VmHWM"):
    """By default, the most that it has ever had."""
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) / 1024 for line in lines if line.startswith(kind))


class Place:
    """One namespace. Its link can be changed for another, which gives it a new address."""

    def __init__(self, rig, index):
        self.rig, self.index, self.link, self.host = rig, index, rig.table[index], f"host{index}"
        self.inside = ["nsenter", f"--net=/run/netns/{rig.options.prefix}{index}"]
        self.process, self.rules, self.faults = None, {}, set()

    @property
    def address(self):
        return self.link["ip"]

    def fault(self, kind, **fields):
        self.rig.log.write("fault", host=self.host, kind=kind, **fields)

    def spell(self, begins, ends, seconds, begin, end, **fields):
        self.faults.add(begins)
        self.fault(begins, **fields)
        try:
            begin()
            seconds() if callable(seconds) else time.sleep(seconds)
        finally:
            end()
            self.fault(ends)
            self.faults.discard(begins)

    def run(self, *words, **more):
        return subprocess.run([*self.inside, *map(str, words)], check=True, text=True, **more)

    def filter(self, name, rule=None):
        self.rules.pop(name, None) if rule is None else self.rules.update({name: rule})
        self.run(
            "nft",
            "-f",
            "-",
            input="\n".join(
                [
                    "add table ip f",
                    "add set ip f flows { type ipv4_addr . inet_service . inet_service;"
                    " flags dynamic,timeout; timeout 30s; size 65535; }",
                    "add chain ip f o { type filter hook output priority 0; }",
                    "add chain ip f i { type filter hook input priority 0; }",
                    "flush chain ip f i",
                    "flush chain ip f o",
                    "add rule ip f o update @flows { ip daddr . udp dport . udp sport }",
                    *(f"add rule ip f i iifname home0 {rule}" for rule in self.rules.values()),
                ]
            ),
        )

    def deaf(self, seconds, to=None):
        rule = "drop" if to is None else f"ip saddr {{ {', '.join(p.address for p in to)} }} drop"
        kinds = ("cut", "mended") if to is None else ("half_cut", "half_mended")
        self.spell(*kinds, seconds, lambda: self.filter("deaf", rule), lambda: self.filter("deaf"), how="deaf")

    def queue(self, *words):
        self.run(
            "tc", "qdisc", *(("replace", "dev", "home0", "root", *words) if words else ("del", "dev", "home0", "root"))
        )

    def mute(self, seconds):
        self.spell("cut", "mended", seconds, lambda: self.queue("pfifo", "limit", 0), self.queue, how="mute")

    def slow(self, seconds, kbit):
        shape = ("tbf", "rate", f"{kbit}kbit", "burst", 3000, "latency", "200ms")
        self.spell("slow", "fast", seconds, lambda: self.queue(*shape), self.queue, kbit=kbit)

    def move(self):
        new = next(link for link in self.rig.spare_links if link["nat"] == self.link["nat"])
        self.rig.spare_links.remove(new)
        self.fault("moved", to=new["ip"])
        self.run(
            "ip",
            "-batch",
            "-",
            input=f"addr flush dev home0\nlink set home0 down\nlink set home0 name old{self.link['host']}\n",
        )
        subprocess.run(
            ["ip", "-n", new["netns"], "link", "set", "home0", "netns", f"{self.rig.options.prefix}{self.index}"],
            check=True,
        )
        self.run(
            "ip",
            "-batch",
            "-",
            input=f"addr add {new['ip']}/16 dev home0 noprefixroute\nlink set home0 up\nroute add default dev home0\n",
        )
        self.link = new

    def pause(self, seconds):
        send = self.process.send_signal
        self.spell("paused", "resumed", seconds, lambda: send(signal.SIGSTOP), lambda: send(signal.SIGCONT))

    def starve(self, seconds, core, nice, **fields):
        """The process shares one core with whatever `Rig.hogs` runs there. It is never stopped."""

        def pin(cores, nice):
            for _ in range(3):
                for task in os.listdir(f"/proc/{self.process.pid}/task"):
                    with suppress(OSError):
                        os.sched_setaffinity(int(task), cores)
                        os.setpriority(os.PRIO_PROCESS, int(task), nice)

        self.spell(
            "starved",
            "fed",
            seconds,
            lambda: pin({core}, nice),
            lambda: pin(os.sched_getaffinity(0), 0),
            nice=nice,
            **fields,
        )


class Node(Place):
    def __init__(self, rig, index, trains):
        super().__init__(rig, index)
        out = rig.options.out
        self.disk, self.log = out / "nodes" / self.host, out / "logs" / f"{self.host}.log"
        self.disk.mkdir(parents=True)
        if rig.options.small_disks:
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "none", self.disk], check=True)
            rig.mounts.append(self.disk)
        self.power = Disk(self.disk) if rig.options.power_cuts else None
        if self.power:
            rig.mounts.append(self.disk)
        self.clock = out / "logs" / f"{self.host}.clock"
        self.clock.write_bytes(bytes(8))
        self.environment = ENVIRONMENT | {"LD_PRELOAD": str(build_shim(out)), "SHIM_CLOCK": str(self.clock)}
        self.program, self.look_every_s = rig.options.hivemesh, 1.5
        self.folder, self.hivemesh = self.disk / "node", [*self.inside, rig.options.hivemesh]
        self.flags = ["--no-port-mapping", *([] if trains else ["--host-only"]), *rig.options.flag]
        self.status, self.id, self.exists, self.old, self.hidden = None, None, False, None, False
        self.kept_t, self.invite = None, None
        self.busy = threading.Lock()
        threading.Thread(target=self.watch, daemon=True).start()

    def start(self, *arguments, disk="own"):
        if disk == "stale":
            shutil.rmtree(self.folder)
            shutil.copytree(self.old, self.folder)
        elif disk == "empty":
            # A personal invite is its own key.
            keys = {path: path.read_bytes() for path in self.folder.glob("node.key")}
            shutil.rmtree(self.folder)
            self.folder.mkdir()
            for path, key in keys.items():
                path.write_bytes(key)
        if self.power:
            self.power.sync()
        self.rig.control("restore", self.link["host"])
        self.fault("up", disk=disk, kept_t=self.kept_t if disk == "stale" else None)
        with self.log.open("a") as log:
            print(f"--- {time.time():.1f}: starts with its {disk} disk", file=log, flush=True)
            command = [self.program, "join", *arguments, "--dir", self.folder, "--port", str(PORT), *self.flags]
            self.process = subprocess.Popen(
                [*self.inside, *command], stdout=log, stderr=log, env=self.environment | self.rig.environment
            )
        self.exists = True

    def kill(self):
        process, self.process, self.status = self.process, None, None
        if process:
            self.end(process, lambda: self.fault("down"))
            self.rig.control("blackhole", self.link["host"])

    def end(self, process, ended=lambda: None):
        """With --power-cuts, every kill also takes what the node hadn't synced."""
        if self.power:
            process.send_signal(signal.SIGSTOP)
            self.power.cut()
        process.kill()
        process.wait()
        ended()
        if self.power:
            self.power.restore()

    def set_clock(self, offset_s):
        self.fault("clock", offset_s=offset_s)
        with self.clock.open("r+b") as file:
            file.write(struct.pack("q", offset_s))

    def destroy(self):
        self.exists = False
        self.kill()
        self.rig.log.write("destroyed", host=self.host)

    def restart(self, away_s, disk="own"):
        self.kill()
        time.sleep(away_s)
        self.start(*(self.rig.way_in(self) if disk == "empty" else []), disk=disk)

    def keep_disk(self):
        """A copy of the folder as it is at one instant, to come back with later."""
        self.old = self.disk.with_name(f"{self.host}.old")
        shutil.rmtree(self.old, ignore_errors=True)
        self.kept_t = time.time()
        self.process.send_signal(signal.SIGSTOP)
        time.sleep(0.01)
        subprocess.run(["cp", "-a", self.folder, self.old], check=False)
        self.process.send_signal(signal.SIGCONT)

    def damage(self, pattern):
        """Flips a bit in every block of these files of its store. Gives each one's name, and its hash after that."""
        self.rig.log.write("damage", host=self.host, pattern=pattern)
        damaged = {}
        for path in (self.folder / "store").glob(pattern):
            with suppress(FileNotFoundError), path.open("r+b") as file:
                data = bytearray(file.read())
                for offset in range(min(len(data), BLOCK) // 2, len(data), BLOCK):
                    data[offset] ^= 1
                file.seek(0)
                file.write(data)
                damaged[path.name] = hashlib.sha256(data).hexdigest()
        return damaged

    def files(self, pattern="*"):
        found = {}
        for path in (self.folder / "store").glob(pattern):
            with suppress(FileNotFoundError):
                found[path.name] = hashlib.sha256(path.read_bytes()).hexdigest()
        return found

    def full(self, seconds):
        """Another program takes every byte that is free, or that comes free."""
        filler = self.disk / "filler"

        def fill():
            end = time.time() + seconds
            with filler.open("ab", buffering=0) as file:
                while time.time() < end:
                    try:
                        file.write(bytes(1 << 16))
                    except OSError:
                        time.sleep(0.02)

        self.spell("full", "freed", fill, lambda: None, filler.unlink)

    def look(self):
        return watch.status(self.hivemesh, self.folder)

    def watch(self):
        reported = None
        while not self.rig.ending.wait(self.look_every_s):
            if (process := self.process) is None:
                continue
            if process.poll() is not None:
                if process is self.process and process is not reported:
                    self.rig.log.write("exit", host=self.host, code=process.returncode)
                    self.fault("down")
                    self.status, reported = None, process
            elif (status := self.look()) and process is self.process:
                self.status, self.id = status, status["id"]
                self.rig.log.write("status", host=self.host, **status)
