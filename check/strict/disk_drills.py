"""Drills for a disk that fails to sync, and for one owner of a whole large model. Each gets a `Bench`."""

import json
import time
from typing import Any

from strict.bench import Bench, LocalNode, wait
from strict.run_drills import _export


def failing_sync(bench: Bench) -> None:
    """Of three nodes, one can't sync its store's folder, and then none of its files. Nothing may be saved meanwhile."""
    founder, _, victim = bench.swarm(3)

    def saved() -> Any:
        return json.loads((_export(bench, founder, "model") / "versions.json").read_text())

    time.sleep(50)
    for what, only in (("folder", ["-P", victim.folder / "store"]), ("files", [])):
        fault = ["-f", "-qq", "-p", victim.process.pid, *only, "-e", "trace=fsync", "-e", "inject=fsync:error=EIO"]
        tracer = bench.spawn(*fault, "-o", trace := bench.out / f"{what}.strace", program="strace")
        time.sleep(15)
        first = saved()
        time.sleep(25)
        second = saved()
        tracer.terminate()
        tracer.wait()
        if "INJECTED" not in trace.read_text():
            raise RuntimeError("no sync was made to fail")
        bench.need("P4", first == second, f"nothing is saved while the third disk can't sync its {what}")
        bench.need("P9", wait(lambda last=second: saved() != last, 50), "saving goes on afterwards")


def large_owner(bench: Bench) -> None:
    """One member has the memory for a whole model of 200 MB, and two more have little but their disks."""
    founder = LocalNode(bench, "founder")
    sizes = ["--set", "expert_width=256", "--set", "expert_hidden=768"]
    bench.must("init", bench.key, "--address", f"127.0.0.1:{founder.port}", "--data", bench.options.data, *sizes)
    founder.start("--key", bench.key, "--found", "--host-only", "--memory-mb", 6000)
    wait(founder.hosts, 60)
    invite = (bench.key / "invite.txt").read_text().strip()
    for name in ("second", "third"):
        LocalNode(bench, name).start(invite, "--host-only", "--memory-mb", 250)
    time.sleep(90)
    told = bench.order(founder, "snapshot")
    bench.need("P38", told.returncode == 0, "all of a lone owner's parts are saved, and in a snapshot", told.stderr)


ALL = (failing_sync, large_owner)
