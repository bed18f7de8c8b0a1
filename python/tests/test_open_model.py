"""A swarm's experts on a frozen `transformers` model, which is a tiny one with random weights."""

import pytest
import torch
from conftest import eventually
from transformers import AutoModelForCausalLM, GPT2Config, LlamaConfig, T5Config, T5ForConditionalGeneration

import hivemesh
from hivemesh.torch import add_experts, load_experts

SWARM = dict(layers=2, grid=[4, 3], expert_width=32, expert_hidden=32, dense_params=5000)
TEXT = torch.arange(16).mul(7).remainder(16).repeat(8, 2)


def llama(width=32, blocks=3):
    torch.manual_seed(1)
    sizes = dict(hidden_size=width, intermediate_size=32, num_hidden_layers=blocks, num_attention_heads=2)
    config = LlamaConfig(vocab_size=16, initializer_range=0.3, eos_token_id=None, **sizes)
    return AutoModelForCausalLM.from_config(config).eval()


def gpt2():
    torch.manual_seed(1)
    sizes = dict(vocab_size=16, n_embd=32, n_layer=2, n_head=2)
    config = GPT2Config(initializer_range=0.3, bos_token_id=None, eos_token_id=None, **sizes)
    return AutoModelForCausalLM.from_config(config).eval()


@torch.no_grad()
def logits(model):
    return model(TEXT[:1]).logits


@pytest.mark.parametrize("make", [llama, gpt2])
def test_it_starts_as_the_model_was_then_learns_and_is_kept_without_the_swarm(make, tmp_path):
    model, before = make(), logits(make())
    with hivemesh.local_swarm(3, **SWARM) as local, hivemesh.connect(local.invite, bits=32) as swarm:
        random = torch.get_rng_state()
        added = add_experts(model, swarm)
        assert torch.get_rng_state().equal(random), "trainers would all draw the same batches"
        assert eventually(lambda: [logits(model)])[0].equal(before)

        def has_learned():
            added.zero_grad()
            loss = model(TEXT, labels=TEXT).loss
            loss.backward()
            added.step(tokens=TEXT[:, 1:].numel())
            return loss < 0.3

        eventually(has_learned, timeout_s=240, pause_s=0)
        assert all(one.grad is None for one in model.parameters())
        assert all(map(torch.equal, model.state_dict().values(), make().state_dict().values()))

        def is_kept():
            """An expert may yet step with the last gradients."""
            added.save(tmp_path)
            return logits(load_experts(make(), tmp_path)).allclose(logits(model), atol=0.02)

        eventually(is_kept, timeout_s=60)
        assert sum(swarm.expert_weights(name).version is not None for name in swarm.experts()) >= 4

        def late_trainer_agrees():
            """So may a shard, so both must pull afresh."""
            with hivemesh.connect(local.invite, bits=32) as other:
                add_experts(late := make(), other)
                added.save(tmp_path)
                return logits(late).allclose(logits(model), atol=0.02)

        eventually(late_trainer_agrees, timeout_s=60)

        for node in local.nodes:
            local.kill(node)
        file = (tmp_path / "experts.safetensors").read_bytes()
        with pytest.raises(hivemesh.Unavailable):
            added.save(tmp_path, timeout_s=0)
        assert [path.read_bytes() for path in tmp_path.iterdir()] == [file]

    kept = load_experts(make(), tmp_path)
    assert kept.generate(TEXT[:1, :4], max_new_tokens=12).equal(TEXT[:1, :16])
    assert not make().generate(TEXT[:1, :4], max_new_tokens=12).equal(TEXT[:1, :16])
    with pytest.raises(ValueError, match="has experts added already"):
        load_experts(kept, tmp_path)
    with pytest.raises(ValueError, match="of width 32, and this one has 3 of 16"):
        load_experts(llama(width=16), tmp_path)
    (tmp_path / "experts.safetensors").write_bytes(file[:-100])
    with pytest.raises(ValueError, match="can't load the experts"):
        load_experts(make(), tmp_path)


def test_a_model_that_does_not_suit_the_run_is_refused_and_left_as_it_was(swarm, tmp_path):
    t5 = T5ForConditionalGeneration(T5Config(vocab_size=16, d_model=8, d_ff=8, num_layers=10))
    for model, why in [
        (llama(), "the run has 10 layers of experts, and the model only 3 blocks"),
        (llama(blocks=10), "set dense_params"),
        (t5, "one stack of blocks"),
    ]:
        with pytest.raises(ValueError, match=why):
            add_experts(model, swarm)
        assert all(one.requires_grad for one in model.parameters())
        assert not any(module._forward_hooks for module in model.modules())
    with pytest.raises(TypeError, match="that `transformers` made"):
        add_experts(torch.nn.Linear(2, 2), swarm)
    with pytest.raises(ValueError, match="can't load the experts"):
        load_experts(llama(), tmp_path / "nowhere")
