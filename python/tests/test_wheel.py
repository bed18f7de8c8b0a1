"""The wheel, installed far from the checkout. It reuses the program and the library that the tests have."""

import json
import os
import site
import subprocess
import sys
from pathlib import Path

from commands import CORPUS, Workspace
from conftest import ROOT


def pip(*words, **environment):
    command = [sys.executable, "-m", "pip", *words, "--no-deps", "--no-index"]
    return subprocess.run(command, env={**os.environ, **environment}, capture_output=True, text=True)


def test_the_wheel_brings_the_command_and_the_package(binary, tmp_path):
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", tmp_path / "venv"], check=True)
    python, command = tmp_path / "venv/bin/python", tmp_path / "venv/bin/hivemesh"
    target = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target"), "python")
    building = dict(HIVEMESH_BINARY=str(binary), CARGO_TARGET_DIR=str(target))
    built = pip("wheel", ROOT, "--no-build-isolation", "--wheel-dir", tmp_path, **building)
    assert built.returncode == 0, built.stderr
    installed = pip("--python", python, "install", *tmp_path.glob("*.whl"))
    assert installed.returncode == 0, installed.stderr

    space = Workspace(command, tmp_path)
    space.init("--data", CORPUS, settings=["layers=1", "grid=[2,2]"])
    # NumPy is lent, from behind the wheel's own package.
    program = f"""
import sys; sys.path += {site.getsitepackages()!r}
import hivemesh, json
with hivemesh.connect(open("run/invite.txt").read().strip()) as swarm:
    print(json.dumps([hivemesh.__file__, swarm.experts()]))
"""
    with space.swarm():
        found = subprocess.run(
            [python, "-I", "-c", program], cwd=tmp_path, stdout=subprocess.PIPE, check=True
        )
    package, experts = json.loads(found.stdout)
    assert Path(package).is_relative_to(tmp_path) and len(experts) == 4


def test_a_program_that_is_not_there_is_told_before_anything_is_built(tmp_path):
    built = pip("wheel", ROOT, "--no-build-isolation", "--wheel-dir", tmp_path, HIVEMESH_BINARY="nowhere")
    assert "HIVEMESH_BINARY is nowhere, which is no file" in built.stderr and not list(tmp_path.iterdir())
