"""Chat tuning, against `transformers`' own templates and llama.cpp's."""

import csv
import json
import math
import random
import re

import datasets
import pyarrow
import pyarrow.feather
import pyarrow.parquet
import pytest
import torch
from commands import CORPUS, Workspace, nemotron_h
from conftest import eventually
from test_gguf import llama
from tokenizers import Tokenizer, decoders, models, pre_tokenizers, trainers
from transformers import AutoModelForCausalLM, AutoTokenizer, PreTrainedTokenizerFast

SMALL = ["layers=2", "grid=[2,2]"]
# `<<` and `>>` stand for the tags with which a template tells `transformers` what the assistant says.
TEMPLATES = dict(
    chatml="""{% for m in messages %}{{ '<|im_start|>' + m['role'] + '\n' }}{% if m.role == 'assistant' %}
<<{{ m.content + eos_token }}>>{% else %}{{ m.content + eos_token }}{% endif %}{{ '\n' }}{% endfor %}
{% if add_generation_prompt %}{{ '<|im_start|>assistant\n' }}{% endif %}""",
    instructions="""{{ bos_token }}{% for m in messages if m.role != 'system' %}
    {% if (m.role == 'user') != (loop.index0 % 2 == 0) %}{{ raise_exception('roles must alternate') }}
    {% elif m.role == 'user' %}{{ '[INST] ' }}
        {%- if loop.last and messages[0].role == 'system' %}{{ messages[0].content }}{% endif %}
        {{- m.content.strip() + ' [/INST]' }}
    {%- else %}<<{{ ' ' + m.content | trim + eos_token }}>>{% endif %}
{% endfor %}""",
    thinking="""{%- set last = namespace(user=0) %}
{%- for m in messages[::-1] %}{% if m.role == 'user' %}
    {%- set last.user = messages | length - loop.index %}{% break %}
{%- endif %}{% endfor %}
{%- if tools is not none or messages[0].missing is defined %}{{ raise_exception('no tools') }}{% endif %}
{{- strftime_now('%Y') | length }} {{ none }} {{ true }}
{% for m in messages %}
    {{- '<|im_start|>' ~ m.role.upper() ~ '\n' }}
    {%- if m.role == 'assistant' %}<<
        {%- if loop.index0 > last.user %}{{ '<think></think>' }}{% endif %}
        {{- m.content.split('</think>')[-1].lstrip('\n') }}
        {%- for call in m.tool_calls or [] %}{{ call | tojson }}{{ call | tojson(indent=2) }}{% endfor %}
        {{- '<|im_end|>' }}>>
    {%- else %}{{ m.content }}<|im_end|>{% endif %}
    {{- '\n' }}
{%- endfor %}
{%- if add_generation_prompt %}{{ '<|im_start|>ASSISTANT\n' }}{% endif %}""",
)
CALL = {"name": "naïve <b>", "arguments": {"z": [1, 2.5, None], "a": "it's"}}


def turns(*contents):
    return [dict(role=["user", "assistant"][at % 2], content=text) for at, text in enumerate(contents)]


ODD = [
    turns(" Ça va? 🙂 ", "Oui — 日本語\r\n\n", "And <s>you</s>?", "<think>Hm.</think>\nFine, thanks. "),
    [dict(role="system", content="Be brief."), *turns("Hi", "Hello", "Bye")],
    [*turns("Call it"), dict(role="assistant", content="", tool_calls=[CALL])],
]


def chats(count):
    """Users say digits, and the assistant words."""
    draw = random.Random(count)
    return [turns(str(draw.randrange(10**6)), "the owl says hoot") for _ in range(count)]


def write(path, rows):
    path.write_text("".join(json.dumps(dict(messages=row)) + "\n" for row in rows))


def tokenizer_in(folder, template):
    words, specials = Tokenizer(models.BPE()), ["<|endoftext|>", "<|im_start|>", "<|im_end|>", "<s>", "</s>"]
    words.pre_tokenizer, words.decoder = (
        pre_tokenizers.ByteLevel(add_prefix_space=False),
        decoders.ByteLevel(),
    )
    alphabet = pre_tokenizers.ByteLevel.alphabet()
    trainer = trainers.BpeTrainer(vocab_size=330, special_tokens=specials, initial_alphabet=alphabet)
    words.train_from_iterator(["the owl says hoot user assistant\n\n Fine, thanks. Hello"], trainer)
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=words, bos_token="<s>", eos_token="<|im_end|>")
    if template:
        tokenizer.chat_template = template.replace("<<", "{% generation %}").replace(
            ">>", "{% endgeneration %}"
        )
    tokenizer.save_pretrained(folder)
    return tokenizer


def stored(space):
    return {path.name: path.read_bytes() for path in (space.folder / "run/corpus").iterdir()}


@pytest.mark.parametrize("name", TEMPLATES)
def test_the_stored_tokens_and_their_mask_are_those_of_transformers(binary, tmp_path, name):
    tokenizer, space, rows = (
        tokenizer_in(tmp_path / "words", TEMPLATES[name]),
        Workspace(binary, tmp_path),
        [],
    )
    for at, chat in enumerate(chats(400)):
        rows += [ODD[at]] if at < len(ODD) else [chat]
    write(tmp_path / "chats.jsonl", rows)
    write(tmp_path / "valid.jsonl", [turns("Why?", "Because.")])
    flags = "--data=chats.jsonl --column=messages --tokenizer=words --held-out=valid.jsonl".split()
    assert "only the assistant's turns are learned" in space.init(*flags, settings=SMALL).stdout

    expected = []
    for chat in rows:
        made = tokenizer.apply_chat_template(chat, return_dict=True, return_assistant_tokens_mask=True)
        pairs = zip([*made["input_ids"], 0], [*made["assistant_masks"], 0], strict=True)
        expected += [token | (0 if is_learned else 1 << 31) for token, is_learned in pairs]
    chunk = max(stored(space).values(), key=len)
    assert torch.frombuffer(bytearray(chunk), dtype=torch.uint32).tolist() == expected


def test_every_kind_of_table_gives_the_same_chats(binary, tmp_path):
    tokenizer_in(tmp_path / "words", TEMPLATES["chatml"])
    rows, corpora = [*ODD[:2], None, [], *chats(400)], []
    table = pyarrow.table(dict(id=range(len(rows)), messages=rows))
    write(tmp_path / "chats.jsonl", rows)
    (tmp_path / "chats.json").write_text(json.dumps(table.to_pylist(), indent=1), encoding="utf-16")
    pyarrow.parquet.write_table(table, tmp_path / "chats.parquet", row_group_size=150)
    pyarrow.feather.write_feather(table, tmp_path / "chats.feather", chunksize=150)
    with open(tmp_path / "chats.csv", "w", newline="") as file:
        csv.writer(file).writerows([["id", "messages"], *([1, json.dumps(row)] for row in rows if row)])
    for file in sorted(tmp_path.glob("chats.*")):
        space = Workspace(binary, tmp_path / file.suffix[1:])
        space.folder.mkdir()
        space.init("--data", f"{file}#messages", "--tokenizer=../words", settings=SMALL)
        corpora.append(max(stored(space).values(), key=len))
    assert len(corpora) == 5 and len(set(corpora)) == 1


def test_tools_and_sharegpts_names_give_the_tokens_of_transformers_from_each_kind_of_table(binary, tmp_path):
    listing = "{% for tool in tools or [] %}{{ tool | tojson }}{% endfor %}"
    tokenizer = tokenizer_in(tmp_path / "words", listing + TEMPLATES["chatml"])
    rows = chats(400)
    tool = dict(name="hoot", description='{"it\'s": "<b>"}', parameters=dict(times=dict(type="int")))
    tools = [[tool] if at % 2 else None for at in range(len(rows))]
    expected = []
    for chat, its_tools in zip(rows, tools, strict=True):
        made = tokenizer.apply_chat_template(chat, tools=its_tools, return_assistant_tokens_mask=True)
        pairs = zip([*made["input_ids"], 0], [*made["assistant_masks"], 0], strict=True)
        expected += [token | (0 if is_learned else 1 << 31) for token, is_learned in pairs]

    names = dict(user="human", assistant="gpt")
    shared = [[{"from": names[one["role"]], "value": one["content"]} for one in chat] for chat in rows]
    as_text = [[json.dumps(cell) for cell in column] for column in (shared, tools)]
    forms = dict(lists=(rows, tools), shared=(shared, tools), text=as_text)
    tables = {name: pyarrow.table(dict(tools=one[1], conversations=one[0])) for name, one in forms.items()}
    for name, table in tables.items():
        (tmp_path / f"chats-{name}.json").write_text(json.dumps(table.to_pylist(), indent=2))
    # `datasets` gives the type JSON to what has several shapes.
    text = datasets.Value("string")
    kinds = dict(name=text, description=text, parameters=datasets.Json())
    kinds = datasets.Features(tools=datasets.List(kinds), conversations=datasets.List(datasets.Json()))
    tables["typed"] = datasets.Dataset.from_dict(dict(tools=tools, conversations=rows), kinds).data.table
    for name, table in tables.items():
        pyarrow.parquet.write_table(table, tmp_path / f"chats-{name}.parquet", row_group_size=150)
        pyarrow.feather.write_feather(table, tmp_path / f"chats-{name}.feather", chunksize=150)
    (tmp_path / "valid.jsonl").write_text(json.dumps(dict(conversations=turns("Why?", "Because."))))
    for at, file in enumerate(sorted(tmp_path.glob("chats-*"))):
        space = Workspace(binary, tmp_path / str(at))
        space.folder.mkdir()
        flags = ["--column=conversations", "--tokenizer=../words", "--held-out=../valid.jsonl"]
        space.init("--data", file, *flags, settings=SMALL)
        chunk = max(stored(space).values(), key=len)
        assert torch.frombuffer(bytearray(chunk), dtype=torch.uint32).tolist() == expected, file.name
    assert at == 10


def test_bad_chats_and_templates_are_told_and_leave_nothing(binary, tmp_path):
    space = Workspace(binary, tmp_path)
    tokenizer_in(tmp_path / "words", TEMPLATES["instructions"])
    tokenizer_in(tmp_path / "plain", None)
    (tmp_path / "broken.jinja").write_text("{% for m in messages %}")
    for rows, flags, why in [
        (chats(400), ["--tokenizer=plain"], "holds chats, which need a template"),
        (chats(400), ["--chat-template=plain"], "plain has no chat template"),
        (chats(400), ["--chat-template=nowhere.jinja"], "can't read nowhere.jinja"),
        (chats(400), ["--chat-template=broken.jinja"], "can't be used: syntax error"),
        ([[{"who": "gpt", "value": "Hi"}]] * 400, ["--tokenizer=words"], 'have a "role"'),
        ([turns("Hi")] * 400, ["--tokenizer=words"], "nothing to learn"),
        ([[*turns("Hi"), *turns("Hi", "Hello")]] * 400, ["--tokenizer=words"], "roles must alternate"),
    ]:
        write(tmp_path / "chats.jsonl", rows)
        assert why in space.refusal(
            "init", "run", "--address=127.0.0.1", "--data=chats.jsonl#messages", *flags
        )
        assert not (tmp_path / "run").exists()
    write(tmp_path / "chats.jsonl", [turns("Hi"), *chats(400)])
    assert "skipped 1 bad row" in space.init("--data=chats.jsonl#messages", "--tokenizer=words").stdout


def test_a_swarm_learns_added_chats_answers_alone_and_its_exports_chat(binary, tmp_path):
    space, question = Workspace(binary, tmp_path), turns("31337")
    given = tokenizer_in(tmp_path / "chatty", TEMPLATES["chatml"])
    tokenizer_in(tmp_path / "plain", None)
    write(tmp_path / "chats.jsonl", chats(3000))
    space.init("--data", CORPUS, "--tokenizer=plain", settings=[nemotron_h(), *SMALL, "context=32"])
    run = tmp_path / "run/run.toml"
    run.write_text(re.sub(r"(?m)^every_s = \d+", "every_s = 10", run.read_text()))

    def last_point():
        space.attempt("monitor", "log", "--dir=founder", "--once")
        files = list(tmp_path.glob("log/progress.csv"))
        points = list(csv.DictReader(files[0].read_text().splitlines())) if files else []
        return points[-1] if points and float(points[-1].get("source_2_bits_per_token") or 9) < 0.1 else None

    with space.swarm(hosts=2):
        adding = ["order", "--key=run", "--dir=founder", "add-data", "chats.jsonl#messages:3"]
        assert "need a template" in space.refusal(*adding)
        assert "bytes of text are held out" in space.run(*adding, "--chat-template=chatty").stdout
        assert "already trains on" in space.refusal(*adding)
        point = eventually(last_point, timeout_s=300, pause_s=3)
        assert point["held_out_bits_per_token"] == point["source_1_bits_per_token"]
        scoring = ["eval", "model", "--held-out=valid.jsonl#messages", "--json"]
        write(tmp_path / "valid.jsonl", [chat := turns("31337", "the owl says hoot")])
        eventually(lambda: space.export() and json.loads(space.run(*scoring).stdout)["bits_per_token"] < 0.1)
    for name, flags in dict(model=["--dtype=f32"], gguf=["--format=gguf"]).items():
        space.run("export", name, *flags, "--force", "--from-folders", "founder", "host0", "host1")

    model, tokenizer = (
        one.from_pretrained(tmp_path / "model") for one in (AutoModelForCausalLM, AutoTokenizer)
    )
    text = given.apply_chat_template(question, add_generation_prompt=True, tokenize=False)
    prompt = tokenizer.apply_chat_template(question, add_generation_prompt=True, return_tensors="pt")
    assert (
        tokenizer.decode(model.generate(**prompt, max_new_tokens=20)[0])
        == text + "the owl says hoot<|im_end|>"
    )

    made = tokenizer.apply_chat_template([chat], return_tensors="pt", return_assistant_tokens_mask=True)
    ids, learned = made["input_ids"][0], made["assistant_masks"][0, 1:].bool()
    bits = torch.nn.functional.cross_entropy(model(ids[None]).logits[0, :-1], ids[1:], reduction="none")
    bits = bits.detach() / math.log(2)
    score = json.loads(space.run(*scoring).stdout)
    assert score["bits_per_token"] == pytest.approx(bits[learned].mean().item(), abs=1e-3)
    assert score["tokens"] == learned.sum()
    # The words around a prompt are the same in every chat, and would be the first to be learned.
    assert bits[~learned][:2].mean() > 3

    with llama(tmp_path / "gguf/model.gguf", "--jinja") as ask:
        assert ask("apply-template", messages=question)["prompt"] == text
        [choice] = ask("v1/chat/completions", messages=question, temperature=0, max_tokens=20)["choices"]
    assert (choice["message"]["content"], choice["finish_reason"]) == ("the owl says hoot", "stop")

    space.run("init", "next", "--address=127.0.0.1", "--from=model", "--data=chats.jsonl#messages")
