"""A model trained by real `hivemesh` processes, exported, and loaded into PyTorch."""

import contextlib
import json
import shutil
import subprocess

import pytest
import torch
from commands import free_port
from conftest import DEVICE, ROOT, TEXTS, eventually
from peft import LoraConfig, get_peft_model
from safetensors import safe_open
from safetensors.torch import load_file, save_file
from tokenizers import Tokenizer, models, pre_tokenizers, processors
from transformers import AutoConfig, AutoModelForCausalLM, AutoTokenizer

import hivemesh
from hivemesh.torch import load_export

# Uneven on purpose: the first axis doesn't divide among the layers, nor the layers among the rounds.
SKEW = 'skew={expert_share=0.1,call_share=0.3,layout="scattered"}'
MODEL = ["layers=3", "rounds=2", "grid=[7,5,2]", "expert_width=32", "context=32", SKEW]
CORPUS, HELD_OUT = TEXTS / "source.txt.gz", ROOT / "LICENSE"


@pytest.fixture(scope="module")
def exported(binary, tmp_path_factory):
    """The folder, and what `hivemesh eval` says of it."""
    folder = tmp_path_factory.mktemp("export")

    def run(*arguments):
        done = subprocess.run([binary, *arguments, "--json"], cwd=folder, check=True, stdout=subprocess.PIPE)
        return json.loads(done.stdout)

    @contextlib.contextmanager
    def node(*arguments):
        command = [binary, "join", *arguments, "--bind", "127.0.0.1", "--page-port", "0", "--no-port-mapping"]
        with subprocess.Popen(command, cwd=folder, stdout=subprocess.DEVNULL) as process:
            try:
                yield
            finally:
                process.kill()

    settings = [f"--set={setting}" for setting in MODEL]
    address = f"127.0.0.1:{free_port()}"
    invite = run("init", "run", "--data", CORPUS, "--address", address, *settings)["invite"]
    with contextlib.ExitStack() as running:
        running.enter_context(node("--key", "run", "--found", "--dir", "founder"))
        for name in ("second", "third"):
            running.enter_context(node(invite, "--dir", name, "--port", "0", "--host-only"))
        with hivemesh.connect(invite) as swarm:
            eventually(lambda: (saved := swarm.saved("trunk.0")) and saved.version.step >= 40, timeout_s=300)
        run("export", "model", "--invite", invite, "--dtype", "f32")
    run("export", "compact", "--from-folders", "founder", "second", "third", "--file-mb", "0.2")
    return folder / "model", run("eval", "model", "--held-out", HELD_OUT)["bits_per_token"]


def test_the_loss_in_pytorch_matches_eval(exported):
    folder, expected = exported
    model, text = load_export(folder).to(DEVICE), torch.tensor(list(HELD_OUT.read_bytes()), device=DEVICE)
    assert expected < 7, "an untrained model would agree with anything"
    assert model.bits_per_token(text) == pytest.approx(expected, abs=0.001)

    # The agreement is worth something only if the experts count.
    for weights in model.experts.parameters():
        weights.data.zero_()
    assert model.bits_per_token(text) != pytest.approx(expected, abs=0.01)


def test_the_loaded_model_can_be_trained_further(exported):
    model = load_export(exported[0]).to(DEVICE)
    logits = model(torch.randint(256, (2, 9), device=DEVICE))
    logits.logsumexp(2).sum().backward()
    assert logits.shape == (2, 9, 256)
    assert model.embedding.weight.grad.any() and model.layers[0].gate.weight.grad.any()


def ours(binary, folder, prompt, *flags):
    command = [binary, "generate", folder, "--prompt", prompt, *flags]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout


def pretrained(folder, **options):
    model, report = AutoModelForCausalLM.from_pretrained(
        folder, trust_remote_code=True, output_loading_info=True, **options
    )
    assert not any(report.values()), report
    return model.to(DEVICE)


def ids(*texts):
    return torch.tensor([list(text.encode()) for text in texts], device=DEVICE)


@pytest.mark.parametrize("name", ["model", "compact"])
def test_transformers_gives_our_logits(binary, exported, name):
    folder, text = exported[0].with_name(name), "pub fn load(dir: &Path) -> Resul"
    logits = pretrained(folder, dtype=torch.float32)(ids(text)).logits[0].cpu()
    for length in (1, 2, 3, 4, 5, 17, len(text)):
        expected = torch.tensor(json.loads(ours(binary, folder, text[:length], "--logits")))
        assert expected.std() > 0.5
        torch.testing.assert_close(logits[length - 1], expected, atol=1e-4, rtol=0)


@pytest.mark.parametrize("share", [0.2, 0.6])
def test_a_model_that_exceeds_the_memory_is_offloaded(exported, tmp_path, share):
    room = int((exported[0] / "model.safetensors").stat().st_size * share)
    split = AutoModelForCausalLM.from_pretrained(
        exported[0],
        trust_remote_code=True,
        device_map="auto",
        max_memory={"cpu": room},
        offload_folder=tmp_path,
    )
    assert {"cpu", "disk"} == set(split.hf_device_map.values())
    whole, tokens = pretrained(exported[0]).cpu(), ids("pub fn load").cpu()
    torch.testing.assert_close(split(tokens).logits, whole(tokens).logits, atol=1e-4, rtol=0)
    assert torch.equal(*(model.generate(tokens, max_new_tokens=5) for model in (split, whole)))


def test_a_model_with_new_tokens_and_lora_on_all_linear_layers_comes_back(binary, exported, tmp_path):
    model, tokens = pretrained(exported[0]), ids("zqzqzqzqzqzq")
    before = model(tokens, labels=tokens)
    model.resize_token_embeddings(260)
    torch.testing.assert_close(model(tokens).logits[..., :256], before.logits)
    model = get_peft_model(model, LoraConfig(target_modules="all-linear", task_type="CAUSAL_LM"))
    optimizer = torch.optim.Adam(model.parameters(), lr=0.01)
    for _ in range(10):
        model(tokens, labels=tokens).loss.backward()
        optimizer.step()
        optimizer.zero_grad()
    model.merge_and_unload().save_pretrained(tmp_path)

    after = pretrained(tmp_path)(tokens, labels=tokens)
    assert after.loss < before.loss - 1
    expected = torch.tensor(json.loads(ours(binary, tmp_path, "zqzqzqzqzqzq", "--logits")))
    assert len(expected) == 260
    torch.testing.assert_close(after.logits[0, -1].cpu(), expected, atol=1e-4, rtol=0)
    torch.testing.assert_close(load_export(tmp_path)(tokens.cpu())[0, -1], expected, atol=1e-4, rtol=0)


def test_an_ordinary_embedding_gives_our_logits_too(binary, exported, tmp_path):
    folder, text = shutil.copytree(exported[0], tmp_path / "model"), "pub fn load"
    config = json.loads((folder / "config.json").read_text())
    (folder / "config.json").write_text(json.dumps(config | {"lagged_embedding": False}))
    lagged, expected = (json.loads(ours(binary, each, text, "--logits")) for each in (exported[0], folder))
    assert lagged != pytest.approx(expected, abs=0.01)
    logits = pretrained(folder, dtype=torch.float32)(ids(text)).logits[0, -1].cpu()
    torch.testing.assert_close(logits, torch.tensor(expected), atol=1e-4, rtol=0)


def test_an_export_whose_swap_was_cut_off_without_links_is_read_where_its_note_says(exported, tmp_path):
    shutil.copytree(exported[0], tmp_path / ".export-swap/new")
    with pytest.raises(ValueError, match="can't load"):
        load_export(tmp_path)
    (tmp_path / ".export-swap/turned").write_text("config.json")
    assert torch.equal(load_export(tmp_path).head.weight, load_export(exported[0]).head.weight)


def test_the_default_export_runs_in_bf16_at_nearly_the_same_loss(exported):
    folder, tokens = exported[0].with_name("compact"), ids(HELD_OUT.read_text()[:1024]).view(-1, 32)
    model = pretrained(folder, dtype="auto")
    assert model.dtype == torch.bfloat16 and len(list(folder.glob("*.safetensors"))) > 2
    assert model.model.routing.bias.dtype == torch.float32
    exact = load_export(folder).to(DEVICE)(tokens)[:, :-1]
    expected = torch.nn.functional.cross_entropy(exact.flatten(0, 1), tokens[:, 1:].flatten()).item()
    assert model(tokens, labels=tokens).loss.item() == pytest.approx(expected, abs=0.02)


def test_transformers_generates_our_text_with_its_cache_and_with_padding(binary, exported):
    model, prompts = pretrained(exported[0]), ["let mut wei", "fn"]
    padded = ids(*(prompt.rjust(len(prompts[0]), "\0") for prompt in prompts))
    options = dict(attention_mask=(padded != 0).long(), max_new_tokens=20)
    cached, uncached = (
        model.generate(padded, use_cache=cache, output_logits=True, return_dict_in_generate=True, **options)
        for cache in (True, False)
    )
    torch.testing.assert_close(cached.logits, uncached.logits, atol=1e-4, rtol=0)
    for prompt, tokens in zip(prompts, cached.sequences.tolist(), strict=True):
        expected = ours(binary, exported[0], prompt, "--tokens=20", "--temperature=0")
        assert bytes(tokens).lstrip(b"\0") + b"\n" == expected

    assert model.generation_config.top_k != 2
    for sampling in (dict(do_sample=True), dict(num_beams=2)):
        assert model.generate(ids("fn"), max_new_tokens=40, **sampling).shape == (1, 42)


def test_a_folder_that_is_not_an_export_is_named(tmp_path):
    with pytest.raises(ValueError, match="a folder that `hivemesh export` wrote"):
        load_export(tmp_path)


def test_a_tokenizer_that_adds_tokens_is_exported_as_the_model_knows_it(binary, tmp_path):
    words = Tokenizer(models.WordLevel({"?": 0, "<s>": 1, "</s>": 2, "let": 3, "fn": 4}, unk_token="?"))
    words.pre_tokenizer = pre_tokenizers.Whitespace()
    words.post_processor = processors.TemplateProcessing(single="<s> $A", special_tokens=[("<s>", 1)])
    words.enable_truncation(2)
    words.save(str(tmp_path / "words.json"))

    def run(*words):
        return subprocess.run([binary, *map(str, words)], cwd=tmp_path, capture_output=True).returncode == 0

    settings = [f"--address=127.0.0.1:{free_port()}", *(f"--set={setting}" for setting in MODEL)]
    assert run("init", "run", "--data", CORPUS, "--tokenizer", "words.json", *settings)
    join = [binary, "join", "--key=run", "--found", "--host-only", "--dir=founder", "--bind=127.0.0.1"]
    with subprocess.Popen([*join, "--page-port=0"], cwd=tmp_path) as founder:
        try:
            eventually(lambda: run("export", "model", "--dir=founder"), pause_s=1)
        finally:
            founder.kill()

    folder, prompts = tmp_path / "model", ["let fn let", "fn"]
    batch = AutoTokenizer.from_pretrained(folder, trust_remote_code=True)(prompts, padding=True)
    assert batch["input_ids"] == [[3, 4, 3], [2, 2, 4]] and batch["attention_mask"] == [[1, 1, 1], [0, 0, 1]]


@pytest.mark.parametrize("reader", ["transformers", "load_export"])
def test_an_export_that_is_replaced_between_two_of_its_files_is_refused(
    exported, tmp_path, monkeypatch, reader
):
    folder = shutil.copytree(exported[0].with_name("compact"), tmp_path / "model")
    opened = []

    def replacing(real):
        def read(path, *arguments, **options):
            opened.append(path)
            found = real(path, *arguments, **options)
            # As an export of another run at the same versions would.
            for file in list(folder.glob("*.safetensors")) if len(opened) == 1 else []:
                zeros = {name: torch.zeros_like(tensor) for name, tensor in load_file(file).items()}
                save_file(zeros, tmp_path / "new", {"format": "pt"})
                (tmp_path / "new").replace(file)
            return found

        return read

    monkeypatch.setattr("hivemesh.torch.exported.load_file", replacing(load_file))
    monkeypatch.setattr("transformers.modeling_utils.safe_open", replacing(safe_open))
    load = pretrained if reader == "transformers" else load_export
    with pytest.raises(ValueError, match="a new export took its place"):
        load(folder)
    assert not any(weights.any() for weights in load(folder).parameters())


def test_our_loader_refuses_a_replaced_export_whose_own_code_would_not(exported, tmp_path, monkeypatch):
    older = shutil.copytree(exported[0].with_name("compact"), tmp_path / "older/compact")
    with open(older / "modeling_hivemesh.py", "a") as code:
        code.write("del HivemeshForCausalLM.from_pretrained\n")
    with open(older / "exported.py", "a") as code:
        code.write("identity_of = lambda folder: []\n")
    test_an_export_that_is_replaced_between_two_of_its_files_is_refused(
        [older], tmp_path, monkeypatch, "load_export"
    )


def test_transformers_refuses_one_exports_weights_with_anothers_config(exported, tmp_path):
    folder = shutil.copytree(exported[0], tmp_path / "model")
    config = AutoConfig.from_pretrained(folder, trust_remote_code=True)
    pretrained(folder, config=config).save_pretrained(tmp_path / "tuned")
    settings = json.loads((folder / "config.json").read_text())
    (folder / "config.json").write_text(json.dumps(settings | {"lagged_embedding": False}))
    with pytest.raises(ValueError, match="a new export took its place"):
        pretrained(folder, config=config)
    assert pretrained(tmp_path / "tuned", config=config).config.lagged_embedding
