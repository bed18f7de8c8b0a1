"""The black-box record: a folder of files with one JSON event a line, timed by the Unix clock."""

import argparse
import json
import os
import threading
import time
from pathlib import Path

#: A sleep that overruns by this much means that the machine, not the swarm, kept us waiting.
STALL_S = 0.05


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
