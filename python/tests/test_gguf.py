"""`export --format gguf`, against llama.cpp itself. Its `llama-server` must be on the path."""

import contextlib
import gzip
import json
import socket
import subprocess
import urllib.request
from pathlib import Path

import gguf
import pytest
import torch
from commands import CORPUS, Workspace, free_port, nemotron_h
from conftest import ROOT, TEXTS, eventually
from tokenizers import AddedToken, Regex, Tokenizer, models, normalizers, pre_tokenizers, trainers

SPLITS = json.loads((ROOT / "crates/node/model/src/files/gguf/splits.json").read_text())
SMALL = ["layers=2", "grid=[2,2]"]
ODD = (
    "They'LL pay 1234567 € in 2024,  naïve\tÉcole CamelCase 日本語のテキスト привет 🙂\r\n\r\n   a/b\n/x = y;"
)
SOURCE, PROSE = gzip.decompress(CORPUS.read_bytes()).decode()[:20_000], (TEXTS / "prose.txt").read_text()
END = "<|endoftext|>"


@contextlib.contextmanager
def llama(model, *flags):
    port = free_port(socket.SOCK_STREAM)

    def ask(path, **body):
        request = urllib.request.Request(
            f"http://127.0.0.1:{port}/{path}", json.dumps(body).encode(), {"Content-Type": "application/json"}
        )
        with urllib.request.urlopen(request) as reply:
            return json.load(reply)

    def is_ready():
        assert server.poll() is None, "llama.cpp could not load the model"
        with contextlib.suppress(OSError):
            return ask("tokenize", content="a")

    command = ["llama-server", "-m", model, "--host", "127.0.0.1", "--port", str(port), "-t", "1", *flags]
    with subprocess.Popen(command) as server:
        try:
            eventually(is_ready)
            yield ask
        finally:
            server.kill()


@pytest.mark.parametrize("name, quantile, tolerance", [("wide_gguf", 1.0, 1e-4), ("gguf", 0.5, 0.05)])
def test_llama_cpp_gives_our_probabilities(stock, name, quantile, tolerance):
    """Beside 8-bit weights llama.cpp rounds activations too, which sends a few tokens to other experts."""
    assert errors_of_llama_cpp(stock, name).quantile(quantile) < tolerance


def errors_of_llama_cpp(stock, name):
    """The root mean square error of its log probabilities, after each prefix of a text."""
    text, errors = "pub fn load(dir: &Path) -> Res", []
    with llama(stock.folder / name / "model.gguf", "-ctk", "f32", "-ctv", "f32", "-fa", "off") as ask:
        for length in range(1, len(text)):
            reply = ask("completion", prompt=text[:length], n_predict=1, n_probs=256, temperature=0)
            listed = sorted(reply["completion_probabilities"][0]["top_logprobs"], key=lambda one: one["id"])
            ours = stock.logits("model", text[:length]).log_softmax(0)
            assert ours.std() > 0.5
            errors.append(torch.tensor([one["logprob"] for one in listed]) - ours)
    return torch.stack(errors).square().mean(1).sqrt()


def test_eight_bits_hold_the_saves_exactly(stock):
    narrow, wide = (
        gguf.GGUFReader(stock.folder / name / "model.gguf").tensors for name in ("gguf", "wide_gguf")
    )
    pairs = [pair for pair in zip(narrow, wide, strict=True) if pair[0].tensor_type.name == "Q8_0"]
    assert {"token_embd.weight", "blk.0.ssm_in.weight", "blk.1.ffn_up_exps.weight"} < {
        q.name for q, _ in pairs
    }
    for quantized, exact in pairs:
        found = gguf.dequantize(quantized.data, quantized.tensor_type).reshape(-1, 32)
        error, size = abs(found - exact.data.reshape(-1, 32)).max(1), abs(found).max(1)
        assert (error <= 2**-18 * (size < 0.001)).all(), quantized.name


def test_each_byte_is_its_own_token(stock):
    text = "".join(map(chr, range(0x200))) + ODD
    with llama(stock.folder / "gguf/model.gguf") as ask:
        assert ask("tokenize", content=text, add_special=True)["tokens"] == list(text.encode())


def byte_level(splits, ignore_merges, odd=ODD):
    tokenizer = Tokenizer(models.BPE(ignore_merges=ignore_merges))
    steps = [pre_tokenizers.Split(Regex(split), "isolated") for split in splits if split != "ByteLevel"]
    last = pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex="ByteLevel" in splits)
    # Merges across the edges of words show where llama.cpp would cut otherwise.
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False)
    trainer = trainers.BpeTrainer(
        vocab_size=2000, special_tokens=[END], initial_alphabet=last.alphabet(), max_token_length=8
    )
    tokenizer.train_from_iterator([SOURCE, PROSE] + [odd] * 20, trainer)
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence([*steps, last])
    return tokenizer


def sentencepiece(*prefix):
    tokenizer = Tokenizer(models.BPE(unk_token="<unk>", byte_fallback=True))
    tokenizer.pre_tokenizer = pre_tokenizers.Metaspace()
    special = ["<unk>", END, *(f"<0x{byte:02X}>" for byte in range(256))]
    tokenizer.train_from_iterator(
        [SOURCE, PROSE], trainers.BpeTrainer(vocab_size=1000, special_tokens=special)
    )
    tokenizer.normalizer = normalizers.Sequence([*prefix, normalizers.Replace(" ", "▁")])
    file = json.loads(tokenizer.to_str())
    return Tokenizer.from_str(
        json.dumps(file | dict(pre_tokenizer=None, added_tokens=file["added_tokens"][:2]))
    )


def unigram():
    tokenizer = Tokenizer(models.Unigram())
    tokenizer.pre_tokenizer = pre_tokenizers.Metaspace()
    trainer = trainers.UnigramTrainer(vocab_size=700, special_tokens=[END, "<unk>"], unk_token="<unk>")
    tokenizer.train_from_iterator([SOURCE, PROSE], trainer)
    return tokenizer


def joining_spaces() -> Tokenizer:
    """As flan-t5's does."""
    tokenizer = unigram()
    tokenizer.normalizer = normalizers.Replace(Regex(" {2,}"), " ")
    return tokenizer


def with_a_token_that_no_merge_makes():
    file = json.loads(byte_level(["ByteLevel"], True).to_str())
    file["model"]["merges"].pop()
    return Tokenizer.from_str(json.dumps(file))


def with_an_added_word():
    tokenizer = sentencepiece(normalizers.Prepend("▁"))
    tokenizer.add_tokens(["COVID"])
    return tokenizer


TOKENIZERS = {
    "whole words first": lambda: byte_level(["ByteLevel"], True),
    **{one["name"]: lambda one=one: byte_level(one["splits"], one["ignore_merges"]) for one in SPLITS},
    "sentencepiece": sentencepiece,
    "sentencepiece with a prefix": lambda: sentencepiece(normalizers.Prepend("▁")),
    "unigram": unigram,
    **{
        name: lambda name=name: Tokenizer.from_pretrained(name)
        for name in (
            "openai-community/gpt2",
            "HuggingFaceTB/SmolLM2-135M-Instruct",
            "FacebookAI/roberta-base",
            "google-t5/t5-small",
        )
    },
}


def prepared(binary, folder, tokenizer, *settings):
    tokenizer.save(str(folder / "words.json"))
    space = Workspace(binary, folder)
    space.init("--data", CORPUS, "--tokenizer=words.json", settings=[*SMALL, *settings])
    return space


@pytest.mark.parametrize("name", TOKENIZERS)
def test_llama_cpp_tokenizes_as_the_tokenizer_does(binary, tmp_path, name):
    tokenizer = TOKENIZERS[name]()
    # No row of this model is whole 8-bit blocks, and it has more rows than the tokenizer has tokens.
    sizes = ["width=24", "expert_width=10", f"vocab={tokenizer.get_vocab_size() + 3}"]
    space = prepared(binary, tmp_path, tokenizer, nemotron_h(), *sizes)
    with space.swarm("--host-only"):
        before = {path: path.read_bytes() for path in (tmp_path / "model").iterdir()}
        space.run("export", "model", "--dir=founder", "--format=gguf")
    assert all(path.read_bytes() == old for path, old in before.items())
    end = tokenizer.id_to_token(json.loads((tmp_path / "model/config.json").read_text())["eos_token_id"])
    with llama(tmp_path / "model/model.gguf") as ask:
        for text in (ODD, SOURCE, PROSE, "one" + end, "The "):
            expected = tokenizer.encode(text, add_special_tokens=False).ids
            assert ask("tokenize", content=text, add_special=True)["tokens"] == expected


@pytest.mark.parametrize(
    "tokenizer, settings, reason",
    [
        (unigram, ['architecture="hivemesh"'], "only the nemotron_h architecture"),
        (unigram, [nemotron_h(mixers=["*"])], "Mamba block"),
        (unigram, [nemotron_h(state=5)], "state to divide"),
        (unigram, [nemotron_h(), "grid=[41,25]", "expert_hidden=1"], "1024 experts"),
        (lambda: sentencepiece(normalizers.Lowercase()), [nemotron_h()], '"Lowercase"'),
        (lambda: Tokenizer.from_pretrained("google-bert/bert-base-uncased"), [nemotron_h()], "neither BPE"),
        (lambda: byte_level([r"\w+"], False), [nemotron_h()], "a way of its own"),
        (with_a_token_that_no_merge_makes, [nemotron_h()], "a way of its own"),
        (with_an_added_word, [nemotron_h()], "COVID"),
        (joining_spaces, [nemotron_h()], "keeps one that ends a text"),
    ],
)
def test_what_llama_cpp_would_get_wrong_is_refused(binary, tmp_path, tokenizer, settings, reason):
    space = prepared(binary, tmp_path, tokenizer(), *settings)
    with space.swarm("--host-only"):
        assert reason in space.refusal("export", "out", "--dir=founder", "--format=gguf")
    assert not (tmp_path / "out").exists()


def test_a_runs_name_does_not_pass_for_another_models(binary, tmp_path):
    space = Workspace(binary, tmp_path)
    space.init("--data", CORPUS, "--name=delphi3", settings=[*SMALL, nemotron_h()])
    with space.swarm("--host-only"):
        space.run("export", "model", "--dir=founder", "--format=gguf")
    with llama(tmp_path / "model/model.gguf") as ask:
        assert ask("tokenize", content="a")["tokens"] == [97]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="llama.cpp cuts these words at marks")
def test_known_bug_llama_cpp_cuts_hindi_as_gpt_4o_does(binary, tmp_path):
    text = "बच्चे आज स्कूल में किताब पढ़ रहे हैं।"
    tokenizer = byte_level(next(one["splits"] for one in SPLITS if one["name"] == "gpt-4o"), False, text)
    space = prepared(binary, tmp_path, tokenizer, nemotron_h())
    with space.swarm("--host-only"):
        space.run("export", "model", "--dir=founder", "--format=gguf")
    with llama(tmp_path / "model/model.gguf") as ask:
        if ask("tokenize", content=text)["tokens"] != tokenizer.encode(text).ids:
            pytest.fail("the tokens differ")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a GGUF file can't say these")
@pytest.mark.parametrize("text", [" The cat", "café", "a <gap> b"])
def test_known_bug_llama_cpp_follows_a_tokenizer_in_its_corners(
    binary: Path, tmp_path: Path, text: str
) -> None:
    end, small = "<|endoftext|>", dict(vocab_size=600, show_progress=False)
    if text.startswith(" "):
        tokenizer = Tokenizer(models.Unigram())
        tokenizer.pre_tokenizer = pre_tokenizers.Metaspace()
        trainer = trainers.UnigramTrainer(special_tokens=["<unk>", end], unk_token="<unk>", **small)
    else:
        tokenizer = Tokenizer(models.BPE(unk_token="[UNK]"))
        tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
        special = [end, "[UNK]", AddedToken("<gap>", lstrip=True, special=True)]
        trainer = trainers.BpeTrainer(special_tokens=special, **small)
    tokenizer.train_from_iterator([gzip.decompress(CORPUS.read_bytes()).decode("ascii", "ignore")], trainer)
    space = prepared(binary, tmp_path, tokenizer, nemotron_h())
    with space.swarm("--host-only"):
        space.run("export", "model", "--dir=founder", "--format=gguf")
    with llama(tmp_path / "model/model.gguf") as ask:
        if ask("tokenize", content=text)["tokens"] != tokenizer.encode(text).ids:
            pytest.fail("the tokens differ")


def test_llama_cpp_drops_the_spaces_before_robertas_mask(binary: Path, tmp_path: Path) -> None:
    tokenizer = Tokenizer(models.BPE())
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    trainer = trainers.BpeTrainer(
        special_tokens=[END, AddedToken("<mask>", lstrip=True, special=True)],
        initial_alphabet=pre_tokenizers.ByteLevel.alphabet(),
        vocab_size=600,
        show_progress=False,
    )
    tokenizer.train_from_iterator([SOURCE], trainer)
    space = prepared(binary, tmp_path, tokenizer, nemotron_h())
    with space.swarm("--host-only"):
        space.run("export", "model", "--dir=founder", "--format=gguf")
    with llama(tmp_path / "model/model.gguf") as ask:
        for text in ["a <mask> b", "a \n  <mask><mask>  b", ODD, SOURCE]:
            assert ask("tokenize", content=text)["tokens"] == tokenizer.encode(text).ids


@pytest.mark.parametrize("name", ["gpt-4o", "tekken"])
def test_llama_cpp_keeps_marks_in_the_words_of_a_run_on_hindi(
    binary: Path, tmp_path: Path, name: str
) -> None:
    text = "बच्चे आज स्कूल में किताब पढ़ रहे हैं।"
    tokenizer = byte_level(
        next(one["splits"] for one in SPLITS if one["name"] == name), name == "tekken", text
    )
    tokenizer.save(str(tmp_path / "words.json"))
    (tmp_path / "hindi.txt").write_bytes((text * 200).encode())
    space = Workspace(binary, tmp_path)
    flags = ["--tokenizer=words.json", "--held-out=hindi.txt"]
    space.init("--data", CORPUS, *flags, settings=[*SMALL, nemotron_h()])
    with space.swarm("--host-only"):
        space.run("export", "model", "--dir=founder", "--format=gguf")
    with llama(tmp_path / "model/model.gguf") as ask:
        for one in (text, PROSE):
            assert ask("tokenize", content=one)["tokens"] == tokenizer.encode(one).ids
