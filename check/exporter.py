"""Takes the model out of a swarm, by `export` or by `expert_weights`, and writes down how that went."""

import hashlib
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import hivemesh
import numpy as np

from record import Record, writer_arguments
from recorder import Recorder, describe_weights

#: Over ten times what the 55 MB of the large form need at 10 Mbps. After that it counts as hung.
PATIENCE_S = 600
#: A first call to a large shard may spend its 3 s on the lookup and the handshake.
PULL_TRIES = 3
NOT_THE_TRUNK = ("experts.", "routing.")


def with_own_names(folder, tensors):
    """Gives a `nemotron_h`'s experts and their biases the names that they have in the other architecture."""
    config = json.loads((folder / "config.json").read_text())
    if "hivemesh" not in config:
        return tensors
    places = np.ndindex(*config["hivemesh"]["grid"])
    for block in (block for block, kind in enumerate(config["hybrid_override_pattern"]) if kind == "E"):
        mixer = f"model.layers.{block}.mixer"
        tensors[f"routing.bias.{block}"] = tensors.pop(f"{mixer}.gate.e_score_correction_bias")
        for pair in zip(*(tensors.pop(f"{mixer}.experts.{way}_proj") for way in ("up", "down")), strict=True):
            part = ".".join(map(str, next(places)))
            tensors[f"experts.{part}.input"], tensors[f"experts.{part}.output"] = pair
    return tensors


def matrices(folder):
    """An export's tensors by name, read as `docs/reference/model.md` says."""
    data = (folder / "model.safetensors").read_bytes()
    start = 8 + int.from_bytes(data[:8], "little")
    header = json.loads(data[8:start])
    header.pop("__metadata__", None)
    numbers = memoryview(data)[start:]
    tensors = {
        name: np.frombuffer(numbers[slice(*tensor["data_offsets"])], "<f4").reshape(tensor["shape"])
        for name, tensor in header.items()
    }
    return with_own_names(folder, tensors)


def exported_experts(folder):
    """What an owner would answer with each expert that has been saved."""
    tensors = matrices(folder)
    return {
        part: describe_weights(version, tensors[f"experts.{part}.input"], tensors[f"experts.{part}.output"])
        for part, version in json.loads((folder / "versions.json").read_text()).items()
        if not part.startswith("trunk.")
    }


def run_export(folder, options):
    source = ["--from-folders", *options.from_folders] if options.from_folders else ["--invite", options.invite]
    source += ["--snapshot", options.snapshot] * bool(options.snapshot)
    try:
        command = [options.hivemesh, "export", folder, "--dtype", "f32", *source]
        return subprocess.run(command, timeout=PATIENCE_S).returncode
    except subprocess.TimeoutExpired:
        return "hung"


def export(record, options):
    folder, t0 = Path(options.out, options.folder), time.time()
    code = run_export(folder, options)
    record.write("exported", t0=t0, folder=folder.name, code=code)
    if code == 0:
        for part, weights in exported_experts(folder).items():
            record.write("exported_expert", part=part, **weights)


def export_midway(record, options):
    """Only a description is kept, since the judge takes every export that it finds for the final model."""
    with tempfile.TemporaryDirectory() as scratch:
        folder, t0 = Path(scratch, "model"), time.time()
        fields = {"t0": t0, "snapshot": options.snapshot, "code": run_export(folder, options)}
        if fields["code"] == 0:
            trunk = (m for name, m in sorted(matrices(folder).items()) if not name.startswith(NOT_THE_TRUNK))
            fields |= {
                "versions": json.loads((folder / "versions.json").read_text()),
                "files": {path.name: hashlib.sha256(path.read_bytes()).hexdigest() for path in folder.iterdir()},
                "trunk": hashlib.sha256(b"".join(matrix.tobytes() for matrix in trunk)).hexdigest(),
                "experts": exported_experts(folder),
            }
    record.write("midway_export", **fields)


def download(record, options):
    signal.alarm(PATIENCE_S)
    recorder = Recorder(hivemesh.connect(options.invite, bits=32), record, options)
    for part in random.sample(recorder.experts, options.experts):
        recorder.download(part)


if __name__ == "__main__":
    parser = writer_arguments(__doc__, seconds=0)
    parser.add_argument("invite")
    parser.add_argument("--hivemesh", default="hivemesh", help="the program")
    parser.add_argument("--folder", default="model", help="the export's, inside the record's")
    parser.add_argument("--experts", type=int, help="downloads this many in turn, and makes no export")
    parser.add_argument("--midway", action="store_true", help="the export is not the run's last")
    parser.add_argument("--snapshot", help="passed to `export`")
    parser.add_argument("--from-folders", nargs="+", help="passed to `export`")
    options = parser.parse_args()
    take = download if options.experts else export_midway if options.midway else export
    take(Record(options.out, "exporter", options.host), options)
    os._exit(0)
