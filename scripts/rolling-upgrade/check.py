"""Judges what `run` left in its folder. The lab has judged the promises; this shows that they were put to the test."""

import json
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path


def swarm(lab):
    """Yields each claim about the swarm, with whether it holds."""
    report = json.loads((lab / "report.json").read_text())
    lines = (line for path in (lab / "history").glob("*.jsonl") for line in path.open() if line.endswith("\n"))
    events = sorted(map(json.loads, lines), key=lambda event: event.get("t", event.get("t1", 0)))
    of_kind = lambda kind: (event for event in events if event["ev"] == kind)  # noqa: E731

    nodes = {event["node"] for event in of_kind("stored")}
    downs = [event for event in of_kind("fault") if event["kind"] == "down" and event["node"] in nodes]
    upgraded_at = {event["node"]: event["t"] for event in reversed(downs) if event["t"] < report["train_s"]}
    release = lambda node, t: "next" if t > upgraded_at.get(node, float("inf")) else "current"  # noqa: E731
    yield f"{len(upgraded_at)} of {report['nodes']} nodes were upgraded", len(upgraded_at) == report["nodes"]

    broken = sum(promise["violations"] for promise in report["promises"].values())
    yield f"{broken} broken promises, and {len(report['losses'])} excused losses", not broken and not report["losses"]

    last_saved, restarts, setbacks = {}, 0, 0
    for event in events:
        if event["ev"] == "saved":
            last_saved[event["part"]] = max(last_saved.get(event["part"], []), event["version"])
        elif event["ev"] == "own" and event["part"] in last_saved:
            restarts += 1
            setbacks += (event["parent"] or []) < last_saved[event["part"]]
    yield f"{setbacks} of {restarts} new owners began before their part's last save", restarts and not setbacks

    callers = {event["id"]: release(event["node"], event["t0"]) for event in of_kind("call") if event["node"] in nodes}
    gradients = Counter(
        (callers.get(call), release(step["node"], step["t"])) for step in of_kind("step") for call, _ in step["gradients"]
    )
    for pair in [("current", "next"), ("next", "current"), ("next", "next")]:
        yield f"{gradients[pair]} gradients went from a {pair[0]} trainer to a {pair[1]} owner", gradients[pair]
    mixed = sum(len({release(node, save["t"]) for node in save["holders"]}) == 2 for save in of_kind("saved"))
    yield f"{mixed} saves were held by both releases at once", mixed

    # A node removes a bundle only if it could read it, so a first version that is gone was understood.
    held = {event["node"] for event in of_kind("stored") if release(event["node"], event["t"]) == "current"}
    bundles = Counter(path.read_bytes()[:17].decode(errors="replace") for path in lab.glob("nodes/*/copies-*"))
    yield f"{len(held)} nodes held first-version bundles when they were upgraded", held == nodes
    torn = bundles.pop("", 0)
    yield f"the disks now hold {dict(bundles)}, and {torn} that a kill left empty", set(bundles) == {"hivemesh bundle 3"}
    set_aside = list(lab.glob("nodes/*/unreadable-*"))
    yield f"{len(set_aside)} files were set aside as unreadable", not set_aside

    before = [bits for t, bits in report["saved_bpb"] if t <= min(upgraded_at.values())][-1]
    after = report["saved_bpb"][-1][1]
    yield f"the saved model went from {before} to {after} bits a byte", after < before
    callable_share = report["experts_callable_at_end_share"]
    yield f"{callable_share:.0%} of the experts answer a client of the current release", callable_share == 1


def founding_of(program, folder, *words):
    """Runs a volunteer's node until it says which swarm it is in."""
    join = [program, "join", *words, "--bind", "127.0.0.1", "--port", "0", "--page-port", "0", "--no-port-mapping"]
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    with subprocess.Popen([*join, "--dir", "node"], cwd=folder, **quiet) as node:
        try:
            for _ in range(120):
                time.sleep(0.5)
                status = subprocess.run([program, "status", "--json", "--dir", "node"], cwd=folder, capture_output=True)
                if joined := json.loads(status.stdout or "{}").get("node"):
                    return joined["founding"]
        finally:
            node.kill()


def folder(current, next_release):
    """Yields each claim about a volunteer's folder, which the lab's nodes don't have."""
    with tempfile.TemporaryDirectory() as home:
        subprocess.run([current, "init", "run", "--address", "127.0.0.1:9"], cwd=home, check=True, capture_output=True)
        founding = founding_of(current, home, "--key", "run", "--found")
        yield "the next release carries on in a volunteer's folder", founding and founding_of(next_release, home) == founding
        files = lambda: {path: path.read_bytes() for path in Path(home).rglob("*") if path.is_file()}  # noqa: E731
        before = files()
        join = [current, "join", "--dir", "node", "--bind", "127.0.0.1", "--no-port-mapping"]
        refusal = subprocess.run(join, cwd=home, capture_output=True, text=True, timeout=60).stderr
        yield "the current one then refuses it, and leaves it untouched", "newer version" in refusal and files() == before


if __name__ == "__main__":
    out = Path(sys.argv[1])
    claims = [*swarm(out / "lab"), *folder(out / "current", out / "next")]
    for claim, holds in claims:
        print("ok  " if holds else "FAIL", claim)
    sys.exit(not all(holds for _, holds in claims))
