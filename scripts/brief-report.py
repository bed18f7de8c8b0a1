#!/usr/bin/env python3
"""Prints a lab report's main figures on one line, for comparing runs.

usage: brief-report.py REPORT.json...
"""

import json
import sys
from pathlib import Path
from typing import Any


def brief(report: dict[str, Any]) -> str:
    figures = {
        "target_s": report["time_to_target_s"],
        "loss": ",".join(f"{at:.0f}:{loss and round(loss, 3)}" for at, loss in report["saved_bpb"][1:]),
        "tokens/s": round(report["useful_tokens_per_s"]),
        "step_p50": report["step_s"]["p50"],
        "failover_p99": report["failover_s"]["p99"],
        "unsaved_p99": report["unsaved_age_s"]["p99"],
        "cores_p50": report["node_cores"]["p50"],
        "calls_ok": f"{report['calls']['ok']}/{sum(report['calls'].values())}",
        "suspects": len(report["suspects"]),
        "stalls": len(report["stalls"]),
        "exits": report["unplanned_exits"],
        "broken": {name: p["violations"] for name, p in report["promises"].items() if p["violations"]},
        "void": report["void"],
    }
    return " ".join([report["name"], *(f"{name}={value}" for name, value in figures.items())])


if __name__ == "__main__":
    for path in sys.argv[1:]:
        print(brief(json.loads(Path(path).read_text())))
