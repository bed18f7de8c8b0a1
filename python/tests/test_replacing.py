"""`transformers`, with none of our code, loads an export while `hivemesh export` replaces it."""

import contextlib
from pathlib import Path
from typing import Any

import pytest
import torch
from commands import CORPUS, Workspace, nemotron_h
from safetensors import safe_open
from transformers import AutoConfig, AutoModelForCausalLM


def weights(folder: Path) -> torch.Tensor:
    return torch.cat(
        [tensor.flatten() for tensor in AutoModelForCausalLM.from_pretrained(folder).parameters()]
    )


def test_transformers_never_loads_some_files_of_each_of_two_exports(
    binary: Path, tmp_path_factory: pytest.TempPathFactory, monkeypatch: pytest.MonkeyPatch
) -> None:
    folder = tmp_path_factory.mktemp("export")
    first, second = (Workspace(binary, tmp_path_factory.mktemp("run")) for _ in range(2))
    for seed, space in enumerate([first, second]):
        space.init("--data", CORPUS, settings=[nemotron_h(), "layers=2", "grid=[4,4]", f"seed={seed}"])
    export = ["export", folder, "--dir=founder", "--file-mb=0.2"]
    with first.swarm("--host-only"):
        first.run(*export)
    old, opened = weights(folder), []

    def open_and_replace(path: str, *arguments: Any, **options: Any) -> Any:
        opened.append(safe_open(path, *arguments, **options))
        if len(opened) == 1:
            second.run(*export)
        return opened[-1]

    monkeypatch.setattr("transformers.modeling_utils.safe_open", open_and_replace)
    meanwhile = None
    with second.swarm("--host-only"), contextlib.suppress(FileNotFoundError):
        meanwhile = weights(folder)
    new = weights(folder)
    assert not new.equal(old) and len(list(folder.glob("*.safetensors"))) > 1
    assert meanwhile is None or meanwhile.equal(old) or meanwhile.equal(new), "it has some weights of each"


@pytest.mark.parametrize("change", [["top_k=1"], ["layers=4", "grid=[8,4]"], ["expert_hidden=8"]])
def test_one_exports_config_is_not_used_with_anothers_weights(
    binary: Path, tmp_path_factory: pytest.TempPathFactory, change: list[str]
) -> None:
    folder = tmp_path_factory.mktemp("export")

    def export(*settings: str) -> Any:
        space = Workspace(binary, tmp_path_factory.mktemp("run"))
        space.init("--data", CORPUS, settings=[nemotron_h(), "layers=2", "grid=[4,4]", *settings])
        with space.swarm("--host-only"):
            return space.attempt("export", folder, "--dir=founder")

    assert export("seed=1").returncode == 0
    config, old = AutoConfig.from_pretrained(folder), weights(folder)
    if (second := export("seed=2", *change)).returncode:
        assert "other settings" in second.stderr and weights(folder).equal(old)
    else:
        with pytest.raises((OSError, ValueError, RuntimeError)):
            AutoModelForCausalLM.from_pretrained(folder, config=config)
