"""What a user keeps of a model, or has changed in it, is what is computed."""

import json
import time
from pathlib import Path
from typing import Any

import gguf
import pytest
import torch
from commands import Workspace
from conftest import eventually
from transformers import AutoModelForCausalLM

import hivemesh
from hivemesh.torch import RemoteMoE, load_export


def test_only_training_moves_the_routing_biases_and_they_can_be_kept() -> None:
    with hivemesh.local_swarm(3, layers=1, grid=[2, 4]) as local, hivemesh.connect(local.invite) as swarm:
        moe, names = RemoteMoE(swarm), swarm.experts(0)
        x = torch.randn(500, swarm.run.expert_width)

        def steps() -> list[int]:
            return [swarm.forward(name, x[:1]).version.step for name in names]

        def send_one_token_for(seconds: float) -> None:
            until = time.monotonic() + seconds
            eventually(lambda: moe(x[:1].expand(64, -1)).any() and time.monotonic() > until)

        def is_saved() -> bool:
            versions = [swarm.expert_weights(name).version for name in names]
            return [version and version.step for version in versions] == steps()

        with torch.no_grad():
            send_one_token_for(8)
        assert eventually(steps) == [0] * len(names)

        send_one_token_for(8)
        scores = moe.gate(x)[:, moe.columns].sum(-1)
        scores = scores.sigmoid() if swarm.run.ranks_by_sigmoid else scores

        def chooses_alike() -> bool:
            biases = torch.tensor([swarm.routing_bias(name) for name in names])
            kept, unbiased = (one.topk(swarm.run.top_k).indices for one in (scores + biases, scores))
            with torch.no_grad():
                return moe.submit(x).experts().equal(kept) and not kept.equal(unbiased)

        eventually(lambda: is_saved() and chooses_alike(), pause_s=1)


@pytest.mark.parametrize(
    "change", [dict(norm_topk_prob=False), dict(mlp_hidden_act="gelu"), dict(layer_norm_epsilon=0.01)]
)
def test_load_export_refuses_a_setting_that_it_would_ignore(
    stock: Workspace, tmp_path: Path, change: dict[str, Any]
) -> None:
    AutoModelForCausalLM.from_pretrained(stock.folder / "model", **change).save_pretrained(tmp_path)
    with pytest.raises(ValueError, match=next(iter(change))):
        load_export(tmp_path)


def test_export_keeps_a_users_settings(stock: Workspace, tmp_path: Path) -> None:
    export = ["export", tmp_path, "--from-folders", "founder", "host0", "host1"]
    stock.run(*export)
    added = {"generation_config.json": {"temperature": 0.5}, "tokenizer_config.json": {"chat_template": "a"}}
    edited = {name: json.loads((tmp_path / name).read_text()) | keys for name, keys in added.items()}
    for name, settings in edited.items():
        (tmp_path / name).write_text(json.dumps(settings))
    stock.run(*export)
    assert {name: json.loads((tmp_path / name).read_text()) for name in edited} == edited


@pytest.mark.parametrize(
    "change", [dict(eos_token_id=[0, 7]), dict(eos_token_id=None), dict(use_cache=False)]
)
def test_export_keeps_its_own_settings_once_a_user_has_changed_them(
    stock: Workspace, tmp_path: Path, change: dict[str, Any]
) -> None:
    export = ["export", tmp_path, "--from-folders", "founder", "host0", "host1"]
    stock.run(*export)
    path = tmp_path / "generation_config.json"
    edited = {
        key: value for key, value in (json.loads(path.read_text()) | change).items() if value is not None
    }
    path.write_text(json.dumps(edited))
    stock.run(*export)
    assert json.loads(path.read_text()) == edited


def test_export_replaces_only_a_gguf_that_an_export_wrote(stock: Workspace, tmp_path: Path) -> None:
    export = ["export", tmp_path, "--format=gguf", "--from-folders", "founder", "host0", "host1"]
    path = tmp_path / "model.gguf"

    def write_with_llama_cpp(second_key: str) -> bytes:
        writer = gguf.GGUFWriter(path, "nemotron_h_moe")
        writer.add_string(second_key, "model")
        writer.write_header_to_file()
        writer.write_kv_data_to_file()
        writer.close()
        return path.read_bytes()

    stock.run(*export)
    # As 1.0.0-rc.3 began its files.
    write_with_llama_cpp("general.name")
    stock.run(*export)
    stock.run(*export, "--dtype=f32")
    exported = path.read_bytes()
    assert exported == (stock.folder / "wide_gguf/model.gguf").read_bytes()

    for users in [write_with_llama_cpp("general.type"), exported[:-40] + b"a user's own" + exported[-28:]]:
        path.write_bytes(users)
        assert "name another folder" in stock.refusal(*export)
        assert path.read_bytes() == users
