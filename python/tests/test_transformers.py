"""Each argument of the exported model's `forward` has its usual meaning in `transformers`, or raises."""

import pytest
import torch
from transformers import DataCollatorWithFlattening, Trainer, TrainingArguments

from hivemesh.torch.modeling_hivemesh import HivemeshConfig, HivemeshForCausalLM

SIZES = dict(vocab=50, width=32, layers=3, rounds=2, heads=4, head_width=8, context=16, grid=[6, 3], top_k=2)
EXAMPLES = [[5, 9, 2, 7, 7, 30, 1], [4], [11, 3, 8, 40, 2], [6, 6]]
FIRST = torch.tensor(EXAMPLES[:1])


def random_model(**settings):
    torch.manual_seed(0)
    model = HivemeshForCausalLM(HivemeshConfig(expert_width=16, expert_hidden=24, **SIZES, **settings))
    for weights in model.parameters():
        torch.nn.init.normal_(weights, std=0.2)
    return model.eval()


@pytest.fixture(params=[True, False], ids=["lagged", "plain"])
def model(request):
    return random_model(lagged_embedding=request.param)


def alone(model, *examples):
    return torch.cat([model(torch.tensor([example])).logits[0] for example in examples])


def assert_close(found, expected):
    torch.testing.assert_close(found, expected, atol=1e-4, rtol=0)


def test_gradient_accumulation_gives_the_loss_and_the_gradient_of_one_batch(tmp_path):
    rows = torch.randint(50, (8, 12), generator=torch.Generator().manual_seed(1))
    # Unequal numbers of labels, so that a mean of means would differ too.
    data = [
        dict(input_ids=row, labels=row.masked_fill(torch.arange(12) < n, -100)) for n, row in enumerate(rows)
    ]
    model, labels = random_model(), torch.stack([row["labels"] for row in data])
    loss = torch.nn.functional.cross_entropy(model(rows).logits[:, :-1].mT, labels[:, 1:])
    loss.backward()
    norm = torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)

    for batch in (8, 1):
        sizes = dict(per_device_train_batch_size=batch, gradient_accumulation_steps=8 // batch)
        arguments = TrainingArguments(tmp_path, max_steps=1, logging_steps=1, use_cpu=True, **sizes)
        trainer = Trainer(random_model(), arguments, train_dataset=data)
        assert trainer.evaluate(data)["eval_loss"] == pytest.approx(loss.item(), rel=1e-4)
        trainer.train()
        logged = trainer.state.log_history[0]
        assert (logged["loss"], logged["grad_norm"]) == pytest.approx((loss.item(), norm.item()), rel=1e-3)


@pytest.mark.parametrize(
    "marks",
    [
        dict(),
        dict(position_ids_start=2),
        dict(return_position_ids=False, return_seq_idx=True),
        dict(return_position_ids=False, return_flash_attn_kwargs=True),
    ],
)
def test_packed_examples_get_the_logits_that_they_get_alone(model, marks):
    batch = DataCollatorWithFlattening(**marks)([dict(input_ids=example) for example in EXAMPLES])
    assert_close(model(**batch).logits[0], alone(model, *EXAMPLES))
    with pytest.raises(ValueError, match="packed examples"):
        model(**batch, use_cache=True)


def test_packed_rows_may_be_padded(model):
    tokens = torch.tensor([[0, 0, 5, 9, 2, 11, 3, 8], [5, 9, 0, 11, 3, 8, 0, 0]])
    positions = torch.tensor([[1, 1, 0, 1, 2, 0, 1, 2], [0, 1, 0, 0, 1, 2, 0, 0]])
    logits = model(tokens, (tokens != 0).long(), position_ids=positions).logits
    assert_close(logits[tokens != 0], alone(model, [5, 9, 2], [11, 3, 8], [5, 9], [11, 3, 8]))


def test_padding_in_the_middle_changes_nothing(model):
    tokens = torch.tensor([[0, 5, 9, 0, 0, 2, 7, 0, 7, 30, 1]])
    mask = (tokens != 0).long()
    for positions in (None, torch.arange(11)[None], (mask.cumsum(1) - 1) * mask):
        assert_close(
            model(tokens, mask, position_ids=positions).logits[tokens != 0], alone(model, *FIRST.tolist())
        )


def test_hidden_states_run_from_the_embedding_to_what_the_head_reads():
    model = random_model(lagged_embedding=False)
    output = model(FIRST, output_hidden_states=True)
    first, *_, last = output.hidden_states
    assert len(output.hidden_states) == SIZES["layers"] + 1
    assert_close(first, model.get_input_embeddings()(FIRST))
    assert_close(last @ model.model.head.weight.T + model.model.head_bias.weight.T, output.logits)
    assert len(random_model(output_hidden_states=True)(FIRST).hidden_states) == SIZES["layers"] + 1


def test_the_usual_arguments_work(model):
    expected = model(FIRST, labels=FIRST)
    assert_close(model(inputs_embeds=model.get_input_embeddings()(FIRST)).logits, expected.logits)
    assert_close(model(FIRST, logits_to_keep=torch.tensor([2])).logits, expected.logits[:, 2:3])
    assert_close(model(FIRST, shift_labels=torch.tensor([EXAMPLES[0][1:] + [-100]])).loss, expected.loss)
    assert type(model(FIRST, return_dict=False, output_attentions=False)) is tuple
    cache = model(FIRST[:, :4]).cache
    assert_close(model(FIRST[:, 4:], cache=cache).logits, expected.logits[:, 4:])


@pytest.mark.parametrize(
    "name, value",
    [
        ("output_attentions", True),
        ("output_router_logits", True),
        ("is_causal", False),
        ("token_type_ids", torch.ones_like(FIRST)),
        ("head_mask", torch.ones(4)),
        ("lables", FIRST),
        ("inputs_embeds", torch.zeros(1, 7, 32)),
        ("attention_mask", torch.ones(1, 1, 7, 7)),
        ("attention_mask", torch.tensor([[1, 1, 1, 2, 2, 2, 2]])),
    ],
)
def test_any_other_argument_is_refused_by_name(name, value):
    with pytest.raises((TypeError, ValueError), match=name):
        random_model()(FIRST, **{name: value})


def test_label_smoothing_scores_each_token_against_the_next(tmp_path):
    model, data = random_model(), [dict(input_ids=FIRST[0], labels=FIRST[0])]
    loss = torch.nn.functional.cross_entropy(model(FIRST).logits[0, :-1], FIRST[0, 1:], label_smoothing=0.1)
    trainer = Trainer(model, TrainingArguments(tmp_path, use_cpu=True, label_smoothing_factor=0.1))
    assert trainer.evaluate(data)["eval_loss"] == pytest.approx(loss.item(), rel=1e-4)


def test_mixed_precision_trains_and_routes_in_32_bits(model, monkeypatch):
    layer, expected = model.model.layers[0], model(FIRST, labels=FIRST).loss.item()
    route, gates = layer.route, []
    monkeypatch.setattr(layer, "route", lambda gate, bias: gates.append(gate.dtype) or route(gate, bias))
    with torch.autocast("cpu", torch.bfloat16):
        loss = model(FIRST, labels=FIRST).loss
    loss.backward()
    assert loss.item() == pytest.approx(expected, rel=0.05) and gates == [torch.float32]


def test_padding_may_part_examples_whose_positions_start_above_zero(model):
    tokens, positions = torch.tensor([[5, 9, 2, 0, 0, 11, 3]]), torch.tensor([[2, 3, 4, 1, 1, 2, 3]])
    logits = model(tokens, (tokens != 0).long(), position_ids=positions).logits
    assert_close(logits[tokens != 0], alone(model, [5, 9, 2], [11, 3]))


def test_a_packed_example_that_begins_with_padding_does_not_see_the_one_before(model):
    tokens, mask = torch.tensor([[5, 9, 2, 0, 0, 11, 3, 8]]), torch.tensor([[1, 1, 1, 0, 0, 1, 1, 1]])
    logits = model(tokens, mask, seq_idx=torch.tensor([[0] * 3 + [1] * 5])).logits
    assert_close(logits[0, 5:], alone(model, [11, 3, 8]))
