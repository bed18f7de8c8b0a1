"""Checks what the lab's checker doesn't: a run's formats, and that its lines and its report agree."""

import argparse
import json
import sys
import tomllib
from collections import defaultdict
from pathlib import Path

import history_format
import history_lines
import history_promises
import history_report
from verdict import Verdict, show


def read(folders, verdict):
    """The well-formed events of each kind, in the order in which each file has them."""
    events = defaultdict(list)
    for path in sorted(path for folder in folders for path in folder.glob("history/*.jsonl")):
        with path.open() as lines:
            for line in lines:
                try:
                    event = json.loads(line)
                except ValueError:
                    # A killed process may leave half of its last line.
                    verdict.require(not line.endswith("\n"), "a line is not JSON", path.name, line)
                    continue
                if history_format.check_event(event, verdict):
                    events[event["ev"]].append(event)
    return events


def judge(folders):
    shape = Verdict()
    events = read(folders, shape)
    shape.require(events["call"] and events["step"] and events["saved"], "the history is empty")
    report = json.loads((folders[0] / "report.json").read_text())
    whole = history_format.check_report(report, shape)
    verdicts = {"lines": history_lines.judge(events), "promises": history_promises.judge(events)}
    if whole:
        setup = json.loads((folders[0] / "setup.json").read_text())
        scenario = tomllib.loads((folders[0] / "scenario.toml").read_text())
        verdicts["report"] = history_report.judge(report, events, history_report.Run.of(setup, scenario))
    return {"format": shape, **verdicts}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", type=Path, help="a run, or its slices; the first has the report")
    sys.exit(0 if show(judge(parser.parse_args().folders)) else 1)
