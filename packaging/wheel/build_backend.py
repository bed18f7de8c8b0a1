"""Builds the wheel as maturin does, and puts the `hivemesh` command into it.

maturin packs either a library or programs. The command is the one that volunteers download, and no Python
runs it. HIVEMESH_BINARY names one that is already built.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import maturin
from maturin import (
    build_editable,
    build_sdist,
    get_requires_for_build_editable,
    get_requires_for_build_sdist,
    get_requires_for_build_wheel,
    prepare_metadata_for_build_editable,
    prepare_metadata_for_build_wheel,
)

__all__ = [
    "build_editable",
    "build_sdist",
    "build_wheel",
    "get_requires_for_build_editable",
    "get_requires_for_build_sdist",
    "get_requires_for_build_wheel",
    "prepare_metadata_for_build_editable",
    "prepare_metadata_for_build_wheel",
]


def build_wheel(
    wheel_directory: str,
    config_settings: Mapping[str, Any] | None = None,
    metadata_directory: str | None = None,
) -> str:
    program = _program()
    with tempfile.TemporaryDirectory() as work:
        name: str = maturin.build_wheel(work, config_settings, metadata_directory)
        _wheel("unpack", Path(work, name), "--dest", work)
        [metadata] = Path(work).glob("*/*.dist-info")
        scripts = metadata.with_suffix(".data") / "scripts"
        scripts.mkdir(parents=True)
        shutil.copy(program, scripts / ("hivemesh.exe" if os.name == "nt" else "hivemesh"))
        _wheel("pack", metadata.parent, "--dest-dir", wheel_directory)
    return name


def _program() -> Path:
    if given := os.environ.get("HIVEMESH_BINARY"):
        if not Path(given).is_file():
            sys.exit(f"HIVEMESH_BINARY is {given}, which is no file; name the hivemesh program, or unset it")
        return Path(given)
    if not shutil.which("cargo"):
        sys.exit("building Hivemesh needs Rust's `cargo` on the path; see https://rustup.rs")
    command = "cargo build --locked --release -p hivemesh-cli --no-default-features --features demo".split()
    command.append("--message-format=json-render-diagnostics")
    messages = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout.splitlines()
    [program] = [path for line in messages if (path := json.loads(line).get("executable"))]
    return Path(program)


def _wheel(*words: str | Path) -> None:
    subprocess.run([sys.executable, "-m", "wheel", *words], check=True)
