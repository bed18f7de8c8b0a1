"""The black-box record: a folder of files with one JSON event a line, timed by the Unix clock."""

import argparse
import json
import os
import threading
import time
from collections import defaultdict
from pathlib import Path

#: A sleep that overruns by this much means that the machine, not the swarm, kept us waiting.
STALL_S = 0.05
#: The folder of the export that is made from the disks, after every node has been killed.
OFFLINE_EXPORT = "offline-model"


class Record:
    """One process's file. `host` names the machine or namespace, as the fault lines do."""

    def __init__(self, folder, role, host):
        Path(folder).mkdir(parents=True, exist_ok=True)
        self.host, self.writer = host, f"{role}-{host}-{os.getpid()}-{int(time.time())}"
        self.file = Path(folder, f"{self.writer}.jsonl").open("a", buffering=1)
        self.lock = threading.Lock()

    def write(self, ev, **fields):
        line = json.dumps({"ev": ev, "by": self.writer, "host": self.host, "t": time.time(), **fields})
        with self.lock:
            self.file.write(line + "\n")

    def note_stalls(self):
        def watch():
            while True:
                due = time.time() + 0.02
                time.sleep(0.02)
                if time.time() - due > STALL_S:
                    self.write("stall", t0=due)

        threading.Thread(target=watch, daemon=True).start()


def writer_arguments(description, seconds):
    """A parser with the options of every program that writes to a record."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--out", required=True, help="the record's folder")
    parser.add_argument("--host", required=True, help="this machine's name in the fault lines")
    parser.add_argument("--seconds", type=float, default=seconds)
    return parser


def read_export(folder, events):
    """An export's versions and sizes, with its times if `exporter.py` made it."""
    config = json.loads((folder / "config.json").read_text())
    config = config.get("hivemesh", config)
    timed = next((e for e in events["exported"] if e["folder"] == folder.name), {})
    return {key: timed[key] for key in ("t0", "t") if key in timed} | {
        "folder": folder.name,
        "versions": json.loads((folder / "versions.json").read_text()),
        "expert_bytes": 2 * config["expert_width"] * config["expert_hidden"],
    }


def read(folders):
    """The events of each kind, in time order."""
    events = defaultdict(list)
    for path in sorted(path for folder in folders for path in Path(folder).rglob("*.jsonl")):
        # A power cut can leave half a line, or zeros, at the end of a file. Anywhere else that is an error.
        for line in path.read_text().split("\n")[:-1]:
            if line.strip("\0 "):
                event = json.loads(line)
                events[event["ev"]].append(event)
    for kind in events.values():
        kind.sort(key=lambda event: event["t"])
    return events
