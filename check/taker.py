"""Takes the model out of a swarm, by `export` or by `expert_weights`, and writes down how that went."""

import json
import os
import random
import subprocess
import threading
import time
from pathlib import Path

import hivemesh
import numpy as np

from record import Record, writer_arguments
from recorder import Recorder, describe_weights

#: Over ten times what the 55 MB of the large form need at 10 Mbps. After that it counts as hung.
PATIENCE_S = 600


def exported_experts(folder):
    """The name, version and matrices of each expert that has been saved, read as `docs/model.md` says."""
    data = (folder / "model.safetensors").read_bytes()
    start = 8 + int.from_bytes(data[:8], "little")
    header = json.loads(data[8:start])

    def matrix(name):
        begin, end = header[name]["data_offsets"]
        return np.frombuffer(data[start + begin : start + end], "<f4").reshape(header[name]["shape"])

    for part, version in json.loads((folder / "versions.json").read_text()).items():
        if not part.startswith("trunk."):
            yield part, version, matrix(f"experts.{part}.input"), matrix(f"experts.{part}.output")


def export(record, options):
    folder, t0 = Path(options.out, options.folder), time.time()
    try:
        command = [options.hivemesh, "export", folder, "--invite", options.invite, "--dtype", "f32"]
        code = subprocess.run(command, timeout=PATIENCE_S).returncode
    except subprocess.TimeoutExpired:
        code = "hung"
    record.write("exported", t0=t0, folder=folder.name, code=code)
    if code == 0:
        for part, *weights in exported_experts(folder):
            record.write("exported_expert", part=part, **describe_weights(*weights))


def download(record, options):
    watchdog = threading.Timer(PATIENCE_S, os._exit, [1])
    watchdog.daemon = True
    watchdog.start()
    recorder = Recorder(hivemesh.connect(options.invite, bits=32), record, options)
    for part in random.sample(recorder.experts, min(options.experts, len(recorder.experts))):
        recorder.download(part)


if __name__ == "__main__":
    parser = writer_arguments(__doc__, seconds=0)
    parser.add_argument("invite")
    parser.add_argument("--hivemesh", default="hivemesh", help="the program")
    parser.add_argument("--folder", default="model", help="the export's, inside the record's")
    parser.add_argument("--experts", type=int, help="downloads this many in turn, and makes no export")
    options = parser.parse_args()
    (download if options.experts else export)(Record(options.out, "taker", options.host), options)
    os._exit(0)
