"""Nothing loses a user's fine-tuning, or mixes it with other weights."""

import json
import shutil

import pytest
import torch
from conftest import ROOT
from safetensors.torch import load_file, save_file
from transformers import AutoModelForCausalLM, Trainer, TrainingArguments

from hivemesh.torch import load_export
from hivemesh.torch.modeling_hivemesh import HivemeshForCausalLM

ROWS = torch.tensor(list((ROOT / "LICENSE").read_bytes()[:64])).view(8, 8)
FOLDERS = ("--from-folders", "founder", "host0", "host1")


def load(folder):
    return AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)


def tuned_in_place(stock, export, folder, **options):
    shutil.copytree(stock.folder / export, folder)
    model = load(stock.folder / export)
    model.lm_head.weight.data = -model.lm_head.weight.data
    model.save_pretrained(folder, **options)
    return model


def assert_generates_as(model, stock, folder):
    expected = model(torch.tensor([list(b"pub")])).logits[0, -1]
    torch.testing.assert_close(stock.logits(folder, "pub"), expected, atol=1e-4, rtol=0)


@pytest.mark.parametrize("architecture", ["hivemesh", "nemotron_h"])
def test_trainer_resumes_with_its_checkpoints_weights(stock, tmp_path, architecture):
    def weights_after(steps, folder, resume=None):
        if architecture == "hivemesh":
            model = HivemeshForCausalLM.from_pretrained(ROOT / "golden/first-export", dtype=torch.float32)
        else:
            model = load(stock.folder / "model")
        settings = dict(max_steps=steps, save_steps=4, learning_rate=0.005, lr_scheduler_type="constant")
        data = [dict(input_ids=row, labels=row) for row in ROWS % model.config.vocab_size]
        trainer = Trainer(model, TrainingArguments(folder, use_cpu=True, **settings), train_dataset=data)
        trainer.train(resume_from_checkpoint=resume)
        return model.state_dict()

    weights_after(4, tmp_path / "stopped")
    resumed = weights_after(5, tmp_path / "stopped", resume=True)
    torch.testing.assert_close(resumed, weights_after(5, tmp_path / "straight"), atol=1e-3, rtol=0)


def test_a_nemotron_h_with_a_tensor_for_each_expert_is_the_same_model(stock, tmp_path):
    folder = shutil.copytree(stock.folder / "model", tmp_path / "model")
    tensors = load_export(stock.folder / "model").state_dict()
    assert any(name.startswith("backbone.") and name.endswith("experts.0.up_proj.weight") for name in tensors)
    save_file(tensors, folder / "model.safetensors", dict(format="pt"))
    assert_generates_as(load(stock.folder / "model"), stock, folder)
    assert torch.equal(load_export(folder)(ROWS), load_export(stock.folder / "model")(ROWS))


@pytest.mark.parametrize("export", ["model", "compact"])
@pytest.mark.parametrize("max_shard_size", ["1GB", "200KB"])
def test_export_keeps_a_model_that_was_tuned_in_place(stock, tmp_path, export, max_shard_size):
    folder = tmp_path / "model"
    tuned_in_place(stock, export, folder, max_shard_size=max_shard_size)
    before = {path: path.read_bytes() for path in folder.iterdir()}
    assert "have been changed" in stock.refusal("export", folder, *FOLDERS)
    assert {path: path.read_bytes() for path in folder.iterdir()} == before


def test_export_keeps_weights_that_another_program_wrote_in_place(stock, tmp_path):
    folder = shutil.copytree(stock.folder / "model", tmp_path / "model")
    tensors = load_file(stock.folder / "model/model.safetensors")
    save_file(tensors | {"lm_head.weight": -tensors["lm_head.weight"]}, folder / "model.safetensors")
    assert "have been changed" in stock.refusal("export", folder, *FOLDERS)


def test_one_file_that_was_saved_over_several_comes_back(stock, tmp_path):
    assert_generates_as(tuned_in_place(stock, "compact", tmp_path / "model"), stock, tmp_path / "model")


def test_several_files_that_were_saved_beside_one_are_refused(stock, tmp_path):
    tuned_in_place(stock, "model", tmp_path / "model", max_shard_size="200KB")
    assert "holds two models" in stock.refusal("generate", tmp_path / "model", "--prompt=a")
    with pytest.raises(ValueError, match="holds two models"):
        load_export(tmp_path / "model")


def test_a_routing_bias_beyond_the_bound_starts_no_run(stock, tmp_path):
    model = load(stock.folder / "model")
    model.model.layers[-1].mixer.gate.e_score_correction_bias[0] = 2
    model.save_pretrained(tmp_path / "model")
    assert "bias" in stock.refusal(
        "init", tmp_path / "run", "--address=127.0.0.1", "--from", tmp_path / "model"
    )


def test_a_model_that_is_not_causal_is_refused(stock, tmp_path):
    config = shutil.copytree(stock.folder / "model", tmp_path / "model") / "config.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | dict(is_causal=False)))
    assert "is_causal" in stock.refusal("generate", config.parent, "--prompt=a")


def test_other_weights_in_an_exports_folder_are_neither_read_nor_deleted(stock, tmp_path):
    folder = shutil.copytree(stock.folder / "model", tmp_path / "model")
    others = [folder / name for name in ("model-1000.safetensors", "model-old.safetensors")]
    for path in others:
        save_file({name: -tensor for name, tensor in load_file(folder / "model.safetensors").items()}, path)
    stock.run("export", folder, "--dtype=f32", *FOLDERS)
    assert all(path.exists() for path in others)
    assert torch.equal(load_export(folder)(ROWS), load_export(stock.folder / "model")(ROWS))


def test_load_export_reads_what_save_pretrained_made_of_a_nemotron_h(stock, tmp_path):
    load(stock.folder / "model").save_pretrained(tmp_path)
    assert torch.equal(load_export(tmp_path)(ROWS), load_export(stock.folder / "model")(ROWS))
