"""Writes down what `hivemesh status` says of a local node: its id, its parts and its councils.

The judge needs this to tell which machine an id belongs to, and whether an expert had an owner.
"""

import json
import os
import subprocess
import time

from record import Record, writer_arguments

EVERY_S = 2


def summary(told):
    """What the judge needs of `status --json`."""
    node = told["node"] or {"host": {"parts": []}, "custody": {"replicas": []}, "train": None}
    custody, progress, corpus = node["custody"], node.get("progress", {}), node.get("corpus") or {}
    charges = {f"{c['id']} {c['offence']}": c["named"] for c in node.get("suspects", ())}
    return (
        {key: told[key] for key in ("id", "troubles", "memory_bytes", "state")}
        | {
            "parts": [[p["part"], list(p["version"].values()), p["serving"]] for p in node["host"]["parts"]],
            "leads": [r["council"] for r in custody["replicas"] if r["leads"]],
            "votes": [r["council"] for r in custody["replicas"] if r["votes"]],
            "council": [
                [r["generation"], [bytes(v).hex()[:6] for v in r["voters"]], r["settled"]] for r in custody["replicas"]
            ],
            "trains": node["train"] is not None,
            "tokens": node["train"] and node["train"]["tokens"],
            "rate": node.get("rate_scale"),
            "waiting": [w["part"] for w in told["waiting"]],
            "abandoned": [c["part"] for c in told["abandoned"]],
            "safe_to_leave": (corpus.get("replication") or {}).get("safe_to_leave"),
            "text": [corpus.get(key) for key in ("pieces", "held", "lost", "manifest_lost")],
            "unreadable": custody.get("unreadable", []),
            "lost": told["lost"]["parts"],
            "gathering": custody.get("gathering"),
            "count": progress.get("tokens"),
            "last_point": [progress["curve"][-1][k] for k in ("unix_s", "tokens")] if progress.get("curve") else None,
            "schedule_rate": progress.get("rate"),
            "accused": list(charges),
            "named": [charge for charge, named in charges.items() if named],
            "load": os.getloadavg()[0],
        }
        | {key: node.get(key) for key in ("reachability", "founding", "peers", "duplicate", "run_paused")}
    )


def status(hivemesh, folder):
    """A summary, or None if the node doesn't answer. `hivemesh` is the command, as a list."""
    t0 = time.time()
    try:
        command = [*hivemesh, "status", "--json", "--dir", str(folder)]
        told = json.loads(subprocess.check_output(command, stderr=subprocess.DEVNULL, timeout=EVERY_S))
    except subprocess.SubprocessError:
        return None
    return {"t0": t0} | summary(told)


if __name__ == "__main__":
    parser = writer_arguments(__doc__, seconds=300)
    parser.add_argument("dir", help="the node's folder")
    parser.add_argument("--hivemesh", default="hivemesh", help="the program")
    options = parser.parse_args()
    record, end = Record(options.out, "watch", options.host), time.time() + options.seconds
    while time.time() < end:
        if summary := status([options.hivemesh], options.dir):
            record.write("status", **summary)
        time.sleep(EVERY_S)
