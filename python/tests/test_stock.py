"""A `nemotron_h` export in Hugging Face's programs, and the way back from them."""

import json
import math
import shutil
from pathlib import Path

import lm_eval
import pytest
import torch
from commands import CORPUS, Workspace, nemotron_h
from conftest import ROOT, eventually
from huggingface_hub import ModelCard
from lm_eval.tasks import TaskManager
from peft import LoraConfig, get_peft_model
from transformers import (
    AutoModelForCausalLM,
    AutoTokenizer,
    DataCollatorWithFlattening,
    Trainer,
    TrainingArguments,
    pipeline,
)

from hivemesh.torch import load_export

TEXT = "pub fn load(dir: &Path) -> Resul"
TOKENS = torch.tensor([list(TEXT.encode())])


def load(folder, **options):
    options = dict(dtype=torch.float32, trust_remote_code=False, output_loading_info=True) | options
    model, report = AutoModelForCausalLM.from_pretrained(folder, **options)
    assert not any(report.values()), report
    return model


def assert_same_logits(space, folder, model):
    logits = model.eval()(TOKENS).logits[0]
    for length in (1, 2, 5, 17, len(TEXT)):
        ours = space.logits(folder, TEXT[:length])
        assert ours.std() > 0.5
        torch.testing.assert_close(logits[length - 1], ours, atol=1e-4, rtol=0)


def fine_tune(model, folder):
    rows = torch.tensor(list((ROOT / "LICENSE").read_bytes()[:256])).view(8, 32)
    data = [dict(input_ids=row, labels=row) for row in rows]
    arguments = TrainingArguments(folder, max_steps=8, learning_rate=0.005, use_cpu=True, save_strategy="no")
    trainer = Trainer(model, arguments, train_dataset=data)
    before = trainer.evaluate(data)["eval_loss"]
    trainer.train()
    assert trainer.evaluate(data)["eval_loss"] < before - 0.1
    return model


@pytest.mark.parametrize("name", ["model", "compact"])
def test_transformers_gives_our_logits_with_none_of_our_code(stock, name):
    assert not list((stock.folder / name).glob("*.py"))
    model = load(stock.folder / name)
    assert type(model).__name__ == "NemotronHForCausalLM"
    assert_same_logits(stock, name, model)

    # The agreement is worth something only if the experts count.
    model.model.layers[-1].mixer.experts.down_proj.data.zero_()
    assert (model(TOKENS).logits[0, -1] - stock.logits(name, TEXT)).abs().max() > 0.01


@pytest.mark.parametrize("name", ["model", "compact"])
def test_load_export_gives_our_logits_and_our_loss(stock, name):
    model, text = load_export(stock.folder / name), ROOT / "LICENSE"
    for length in (1, 2, 5, 17, len(TEXT)):
        ours = stock.logits(name, TEXT[:length])
        torch.testing.assert_close(model(TOKENS)[0, length - 1], ours, atol=1e-4, rtol=0)
    expected = json.loads(stock.run("eval", name, "--held-out", text, "--json").stdout)["bits_per_token"]
    assert model.bits_per_token(torch.tensor(list(text.read_bytes()))) == pytest.approx(expected, abs=0.001)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_what_load_export_gives_can_be_trained_further(stock, dtype):
    model, losses = load_export(stock.folder / "model", dtype), []
    optimizer = torch.optim.Adam(model.parameters(), lr=0.005)
    for _ in range(8):
        loss = torch.nn.functional.cross_entropy(model(TOKENS)[0, :-1], TOKENS[0, 1:])
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        losses.append(loss.item())
    assert losses[-1] < losses[0] - 0.5


def test_a_pipeline_writes_our_text_from_a_model_of_bytes(stock):
    text = "".join(map(chr, range(0x200))) + " 日本 🙂"
    assert AutoTokenizer.from_pretrained(stock.folder / "model")(text).input_ids == list(text.encode())
    written = pipeline("text-generation", str(stock.folder / "model"))(
        "let", max_new_tokens=20, do_sample=False
    )
    ours = stock.run("generate", "model", "--prompt=let", "--tokens=20", "--temperature=0").stdout
    assert written[0]["generated_text"] + "\n" == ours


def test_a_model_that_exceeds_the_memory_is_offloaded(stock, tmp_path):
    room = (stock.folder / "model/model.safetensors").stat().st_size * 3 // 4
    model = load(stock.folder / "model", device_map="auto", max_memory={"cpu": room}, offload_folder=tmp_path)
    assert "disk" in model.hf_device_map.values()
    assert_same_logits(stock, "model", model)


def test_lm_evaluation_harness_gives_the_score_of_eval(stock, tmp_path):
    (tmp_path / "texts.jsonl").write_text(json.dumps({"text": TEXT}))
    task = dict(
        task="local",
        dataset_path="json",
        dataset_kwargs=dict(data_files=dict(test=str(tmp_path / "texts.jsonl")), cache_dir=str(tmp_path)),
        test_split="test",
        output_type="loglikelihood_rolling",
        doc_to_text="",
        doc_to_target="{{text}}",
        metric_list=[dict(metric="bits_per_byte")],
    )
    options = dict(tasks=[task], device="cpu", task_manager=TaskManager(include_defaults=False))
    results = lm_eval.simple_evaluate("hf", f"pretrained={stock.folder / 'model'}", **options)["results"]
    # The harness puts the end of a document before each text.
    (tmp_path / "text").write_text("\3" + TEXT)
    ours = json.loads(stock.run("eval", "model", "--held-out", tmp_path / "text", "--json").stdout)
    assert results["local"]["bits_per_byte,none"] == pytest.approx(ours["bits_per_token"], abs=1e-4)


@pytest.mark.xfail(strict=True, raises=ValueError, reason="PEFT refuses `out_proj` in every `nemotron_h`")
def test_known_bug_lora_takes_all_linear_layers_with_no_exclusion(stock):
    get_peft_model(load(stock.folder / "model"), LoraConfig(target_modules="all-linear"))


def test_lora_on_all_linear_layers_trains_and_comes_back(stock, tmp_path):
    lora = LoraConfig(target_modules="all-linear", exclude_modules=["out_proj"], task_type="CAUSAL_LM")
    model = fine_tune(get_peft_model(load(stock.folder / "model"), lora), tmp_path).merge_and_unload()
    model.save_pretrained(tmp_path / "tuned")
    assert_same_logits(stock, tmp_path / "tuned", model)
    assert "gate" not in Workspace(stock.binary, tmp_path).init("--from=tuned").stderr


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float16])
def test_a_model_whose_every_weight_was_tuned_comes_back(stock, tmp_path, dtype):
    model = load(stock.folder / "model")
    model.resize_token_embeddings(260)
    fine_tune(model, tmp_path).to(dtype).save_pretrained(tmp_path / "tuned", max_shard_size="300KB")
    assert (model.model.norm_f.weight != 1).any() and (model.model.layers[0].mixer.D != 1).any()
    assert_same_logits(stock, tmp_path / "tuned", load(tmp_path / "tuned"))
    assert "Warning: fine-tuning changed" in Workspace(stock.binary, tmp_path).init("--from=tuned").stderr


def through_a_new_run(space, folder, *settings):
    """Its export is `model` in the workspace."""
    space.init("--from", folder, settings=settings)
    with space.swarm("--host-only", hosts=2):
        parts = json.loads(space.run("export", "model", "--dir=founder", "--json").stdout)["parts"]
        eventually(lambda: len(space.export() or {}) == parts, pause_s=1)
    return space.folder / "model"


def test_a_run_with_a_longer_context_starts_from_exactly_the_exported_weights(stock, tmp_path):
    again = through_a_new_run(Workspace(stock.binary, tmp_path), stock.folder / "model", "context=96")
    assert load(again).config.max_position_embeddings == 96
    for name in ("model.safetensors", "hivemesh.factors"):
        assert (again / name).read_bytes() == (stock.folder / "model" / name).read_bytes()


def test_a_run_starts_from_a_tuned_model_at_nearly_its_loss(stock, tmp_path):
    rows = torch.tensor(list((ROOT / "LICENSE").read_bytes()[:256])).view(8, 32)
    model = load(stock.folder / "model")
    for name, weights in model.named_parameters():
        weights.requires_grad = not name.endswith("gate.weight")
    fine_tune(model, tmp_path).eval().save_pretrained(tmp_path / "tuned")
    again = load(through_a_new_run(Workspace(stock.binary, tmp_path), "tuned"))
    assert again(rows, labels=rows).loss.item() == pytest.approx(
        model(rows, labels=rows).loss.item(), abs=0.03
    )


def test_what_we_would_compute_otherwise_is_refused_by_name(stock, tmp_path):
    folder = shutil.copytree(stock.folder / "model", tmp_path / "changed")
    config = json.loads((folder / "config.json").read_text())
    changes = dict(
        mlp_hidden_act="gelu", norm_topk_prob=False, layer_norm_epsilon=0.1, time_step_limit=[0, 1]
    )
    for key, value in changes.items():
        (folder / "config.json").write_text(json.dumps(config | {key: value}))
        assert key in stock.refusal("generate", folder)

    (folder / "config.json").write_text(
        json.dumps(config | dict(num_experts_per_tok=5, routed_scaling_factor=1))
    )
    assert_same_logits(stock, folder, load(folder))

    for changed, named in [("shared_experts", "shared experts"), ("e_score", "e_score_correction_bias")]:
        model = load(stock.folder / "model")
        for name, tensor in model.state_dict().items():
            tensor += math.pi * (changed in name)
        model.save_pretrained(tmp_path / changed)
        assert named in stock.refusal("generate", tmp_path / changed)


def test_a_new_run_has_a_licence_of_its_own_and_no_other_sizes(stock, tmp_path):
    space = Workspace(stock.binary, tmp_path)
    assert "only context" in space.refusal("init", "run", "--from", stock.folder / "model", "--set=width=128")
    space.init("--from", stock.folder / "model", "--licence=mit")
    with space.swarm("--host-only", hosts=2):
        assert ModelCard.load(tmp_path / "model/README.md").data.license == "mit"


def test_generate_has_top_p_and_stops_at_the_end_of_a_document(stock, tmp_path):
    def written(folder, *flags):
        return stock.run("generate", folder, "--prompt=let", "--tokens=20", *flags).stdout

    greedy = written("model", "--temperature=0")
    assert written("model", "--temperature=9", "--top-p=0.001") == greedy
    folder = shutil.copytree(stock.folder / "model", tmp_path / "model")
    config, end = json.loads((folder / "config.json").read_text()), greedy[10]
    (folder / "config.json").write_text(json.dumps(config | dict(eos_token_id=ord(end))))
    assert written(folder, "--temperature=0") == greedy[: greedy.index(end, 3)] + "\n"
    assert written(folder, "--temperature=0", "--ignore-eos") == greedy


@pytest.mark.parametrize(
    "settings", [[nemotron_h(), "expert_hidden=101"], [nemotron_h(8, ["M"])]], ids=["odd", "no attention"]
)
def test_transformers_runs_a_model_of_unusual_sizes(binary, tmp_path, settings):
    space = Workspace(binary, tmp_path)
    space.init("--data", CORPUS, settings=["layers=2", "grid=[2,2]", *settings])
    with space.swarm("--host-only"):
        model = load(tmp_path / "model")
    ours = space.logits("model", TEXT)
    torch.testing.assert_close(model(TOKENS).logits[0, -1], ours, atol=1e-4, rtol=0)
    assert model.generate(TOKENS, max_new_tokens=2)[0, len(TEXT)] == ours.argmax()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="DoRA divides by rows that are zero")
def test_known_bug_dora_leaves_the_loss_as_it_is(stock):
    model = load(stock.folder / "model")
    before = model(TOKENS).logits
    lora = LoraConfig(target_modules="all-linear", exclude_modules=["out_proj"], use_dora=True)
    if not torch.allclose(get_peft_model(model, lora)(TOKENS).logits, before, atol=1e-3):
        pytest.fail("an untrained adapter changed the logits")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the stock Mamba block ignores positions"
)
def test_known_bug_packed_examples_stay_apart_in_a_nemotron_h(stock):
    model = load(stock.folder / "model")
    batch = DataCollatorWithFlattening()([dict(input_ids=TOKENS[0].tolist())] * 2)
    first, second = model(**batch, use_cache=False).logits.chunk(2, 1)
    if not torch.allclose(first, second, atol=1e-3):
        pytest.fail("the second example saw the first")


def test_a_model_that_dora_has_tuned_comes_back(stock: Workspace, tmp_path: Path) -> None:
    lora = LoraConfig(
        target_modules="all-linear",
        exclude_modules=".*(out_proj|shared_experts).*",
        use_dora=True,
        task_type="CAUSAL_LM",
    )
    model = fine_tune(get_peft_model(load(stock.folder / "model"), lora), tmp_path).merge_and_unload()
    model.save_pretrained(tmp_path / "tuned")
    assert_same_logits(stock, tmp_path / "tuned", model)


def test_examples_in_one_batch_stay_apart_or_are_refused_if_their_edges_are_given(stock: Workspace) -> None:
    model, examples = load(stock.folder / "model"), [dict(input_ids=TOKENS[0].tolist())] * 2
    alone = model(TOKENS).logits
    torch.testing.assert_close(
        model(torch.cat([TOKENS.flip(1), TOKENS])).logits[1:], alone, atol=1e-3, rtol=0
    )
    with pytest.raises(ValueError, match="packed sequences"):
        model(**DataCollatorWithFlattening(return_seq_idx=True)(examples), use_cache=False)
