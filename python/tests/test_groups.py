"""A run whose tokens choose their experts within groups must mean the same in stock programs."""

import json
import shutil

import pytest
import torch
from commands import Workspace
from conftest import trained_and_exported
from test_gguf import errors_of_llama_cpp
from test_stock import TEXT, TOKENS, assert_same_logits, load

from hivemesh.torch import load_export


@pytest.fixture(scope="module")
def grouped(binary, tmp_path_factory):
    sizes = ["layers=3", "rounds=2", "grid=[4,2,8]", "top_k=5", "context=32"]
    groups = ["architecture.groups.size=4", "architecture.groups.per_token=2"]
    return trained_and_exported(binary, tmp_path_factory.mktemp("groups"), [*sizes, *groups])


def test_transformers_gives_our_logits_and_only_with_the_groups(grouped):
    model = load(grouped.folder / "model")
    assert (model.config.n_group, model.config.topk_group) == (8, 2)
    assert_same_logits(grouped, "model", model)
    unlimited = load(grouped.folder / "model", n_group=1, topk_group=1)
    assert (unlimited(TOKENS).logits - model(TOKENS).logits).abs().max() > 0.01


def test_llama_cpp_gives_our_probabilities(grouped):
    assert errors_of_llama_cpp(grouped, "wide_gguf").max() < 1e-4


def test_load_export_gives_the_logits_of_transformers(grouped):
    wanted = load(grouped.folder / "model")(TOKENS).logits
    torch.testing.assert_close(load_export(grouped.folder / "model")(TOKENS), wanted, atol=1e-4, rtol=0)


def test_other_groups_than_the_runs_are_refused_by_name(grouped, tmp_path):
    config = shutil.copytree(grouped.folder / "model", tmp_path / "model") / "config.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | dict(topk_group=3)))
    assert "topk_group" in grouped.refusal("generate", config.parent, "--prompt", TEXT)


def test_a_run_that_starts_from_the_export_keeps_its_groups(grouped, tmp_path):
    Workspace(grouped.binary, tmp_path).init("--from", grouped.folder / "model")
    assert "per_token = 2" in (tmp_path / "run/run.toml").read_text()
