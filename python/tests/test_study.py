"""The study in `scripts/study` must measure the models that it says it does."""

import dataclasses
from types import SimpleNamespace

import pytest
import torch
import transformers
from torch.nn import functional

from hivemesh.torch.exported import ExportedModel
from study.device import CUDA
from study.layout import active_weights
from study.model import Model
from study.report import bytes_per_token, with_tokens_needed
from study.settings import PLAN as PLAN_PATH
from study.settings import Settings, read_plan
from study.train import score, train
from study.wire import Pusher, follow, follow_low_rank, quantized

pytestmark = pytest.mark.skipif(
    CUDA, reason="on a card the study has only bfloat16; hide the card to run these"
)

SMALL = dict(
    vocab=64, context=40, width=32, layers=8, heads=2, head_width=8, expert_width=16, expert_hidden=24
)
SMALL |= dict(tick=2, batch=8, rounds=2, convolution_width=32)
PLAN = read_plan()


def random_model(settings):
    """Every weight is large enough to matter, and the routing is biased."""
    torch.manual_seed(0)
    model = Model(settings)
    for served in model.served.values():
        served.normal_(0, served.shape[2] ** -0.5)
    model.routing_bias.normal_(0, 0.1)
    return model, torch.randint(settings.vocab, (settings.tick, settings.context + 1))


def as_exported(tensors, s):
    """The export's gate also scores the grid's first axis, which is the same for all of a layer's experts."""
    named = {name: tensors[name][0] for name in ("embedding", "head", "head_bias")}
    for layer in range(s.layers):
        for name in ("query", "key", "value", "output", "down", "up"):
            named[f"layers.{layer}.{name}"] = tensors[name][layer]
        named[f"layers.{layer}.gate"] = functional.pad(tensors["gate"][layer], (0, 0, 1, 0))
    for number, place in enumerate(torch.cartesian_prod(*map(torch.arange, (s.layers, *s.grid))).tolist()):
        for name in ("input", "output"):
            named[f"experts.{'.'.join(map(str, place))}.{name}"] = tensors[f"expert_{name}"][number]
    return {f"{name}.weight": tensor for name, tensor in named.items()}


def test_the_baseline_has_the_loss_and_the_gradients_of_the_exported_model():
    s = Settings(**SMALL, sites=8)
    model, tokens = random_model(s)
    loss, gradients = model.gradients(tokens)

    config = vars(s) | dict(grid=[s.layers, *s.grid], experts_per_token=s.top_k, lagged_embedding=False)
    exported = ExportedModel(SimpleNamespace(**config))
    bias = model.routing_bias.view(-1, 1)
    exported.load_state_dict(as_exported(model.served, s) | {"routing.bias": bias, "routing.skew": 0 * bias})
    losses = functional.cross_entropy(exported(tokens[:, :-1]).mT, tokens[:, 1:], reduction="none")
    losses.sum().backward()

    assert loss.item() == pytest.approx(losses.mean().item(), rel=1e-5)
    summed = as_exported({name: g.sum(1) if g.dim() == 4 else g for name, g in gradients.items()}, s)
    for name, weight in exported.named_parameters():
        wanted = torch.zeros_like(weight) if weight.grad is None else weight.grad
        assert (summed[name] - wanted).norm() <= 1e-3 * wanted.norm(), name


def as_nemotron_h(model):
    s, w, blocks = model.s, model.served, []
    for layer in range(s.layers):
        site, place = divmod(layer, s.layers // s.sites)
        if place == 0:
            # The rows of zeros are for the state's `B` and `C`, and in the input for the time step too.
            taps = w["convolution_taps"][site].view(4, -1).T[:, None]
            weights = {
                "in_proj.weight": functional.pad(w["convolution_input"][site], (0, 0, 0, 3)),
                "conv1d.weight": functional.pad(taps, (0, 0, 0, 0, 0, 2)),
                "out_proj.weight": w["convolution_output"][site],
            }
            blocks.append(("linear_attention", weights))
        names = ("query", "key", "value", "output")
        blocks.append(("full_attention", {f"{name[0]}_proj.weight": w[name][layer] for name in names}))
        if place == s.layers // s.sites - 1:
            weights = {
                "gate.weight": w["gate"][site],
                "gate.e_score_correction_bias": model.routing_bias[site],
                "fc1_latent_proj.weight": w["down"][site],
                "fc2_latent_proj.weight": w["up"][site],
                "experts.up_proj": w["expert_input"].chunk(s.sites)[site],
                "experts.down_proj": w["expert_output"].chunk(s.sites)[site],
                "shared_experts.up_proj.weight": w["local_input"][site],
                "shared_experts.down_proj.weight": w["local_output"][site],
            }
            blocks.append(("moe", weights))
    config = transformers.NemotronHConfig(
        layers_block_type=[kind for kind, _ in blocks],
        vocab_size=s.vocab,
        hidden_size=s.width,
        layer_norm_epsilon=1e-6,
        num_attention_heads=s.heads,
        num_key_value_heads=s.heads,
        head_dim=s.head_width,
        n_routed_experts=s.experts,
        num_experts_per_tok=s.top_k,
        n_group=s.experts // s.group if s.group else 1,
        topk_group=s.hosts_visited or 1,
        routed_scaling_factor=s.routed_scale,
        moe_latent_size=s.expert_width,
        moe_intermediate_size=s.expert_hidden,
        moe_shared_expert_intermediate_size=s.local_hidden,
        mamba_num_heads=1,
        mamba_head_dim=s.convolution_width,
        n_groups=1,
        ssm_state_size=1,
        use_conv_bias=False,
    )
    stock = transformers.NemotronHForCausalLM(config).eval()
    state = stock.state_dict()
    state["model.embeddings.weight"].copy_(w["embedding"][0])
    state["lm_head.weight"].copy_(w["head"][0])
    for number, (_, weights) in enumerate(blocks):
        for name, weight in weights.items():
            state[f"model.layers.{number}.mixer.{name}"].copy_(weight)
    return stock


@pytest.mark.parametrize("name", ["stock-conv4", "hosts2"])
def test_the_stock_form_has_the_losses_of_nemotron_h(name):
    s = dataclasses.replace(PLAN[name], **SMALL, sites=2, convolutions=2, local_hidden=16)
    model, tokens = random_model(s)
    logits = as_nemotron_h(model)(tokens[:, :-1], use_cache=False).logits
    wanted = functional.cross_entropy(logits.mT, tokens[:, 1:], reduction="none")
    torch.testing.assert_close(score(model, tokens), wanted, atol=1e-3, rtol=0)


@pytest.mark.parametrize(("late", "first_step"), [(False, 4), (True, 5)])
def test_a_late_gradient_moves_the_weights_a_turnaround_after_it_was_computed(late, first_step):
    s = Settings(**SMALL, sites=8, late_trunk=late)
    for ticks in (first_step - 1, first_step):
        model, tokens = random_model(s)
        before = model.served["head"].clone()
        train(model, tokens.repeat(ticks, 1))
        assert torch.equal(model.served["head"], before) == (ticks < first_step)


@pytest.mark.parametrize(("bits", "error"), [(1, 0.363), (2, 0.118), (3, 0.035)])
def test_rows_have_the_squared_error_of_lloyd_max_levels(bits, error):
    rows = torch.randn(256, 256, generator=torch.Generator().manual_seed(0))
    assert (quantized(rows, bits) - rows).square().mean().item() == pytest.approx(error, rel=0.05)


def test_a_push_has_its_rank_and_the_residual_keeps_the_rest():
    torch.manual_seed(0)
    gradients, pusher = torch.randn(1, 1, 32, 64), Pusher(rank=2, shard_rows=16)
    pushed = pusher.push(gradients.clone(), cohort=0, turnaround=0)
    assert torch.linalg.matrix_rank(pushed.view(2, 16, 64), rtol=1e-4).tolist() == [2, 2]
    torch.testing.assert_close(pushed + pusher.residuals[0][0], gradients[0])


def test_a_delta_moves_its_share_of_the_weights():
    torch.manual_seed(0)
    master = torch.randn(4, 128, 128)
    moved = follow(torch.zeros_like(master), master, 0.05) != 0
    assert moved.float().mean().item() == pytest.approx(0.05, rel=0.1)
    assert master[moved].abs().min() > 1.8


def test_a_low_rank_delta_takes_most_of_a_gap_of_rank_one():
    torch.manual_seed(0)
    master = torch.randn(4, 128, 1) @ torch.randn(4, 1, 128)
    left = (master - follow_low_rank(torch.zeros_like(master), master, 1)).square().sum()
    assert (left / master.square().sum()).item() == pytest.approx(1 - 0.88**2, abs=0.03)


@pytest.mark.parametrize("file", ["plan.toml", "plan-small.toml"])
def test_no_run_has_a_thinner_model_than_the_baseline_of_its_width(file):
    plan = read_plan(PLAN_PATH.with_name(file))
    baselines = {plan[name].width: active_weights(plan[name]) for name in ("loom", "wide") if name in plan}
    for name, s in plan.items():
        assert 1 <= active_weights(s) / baselines[s.width] < 1.02, name


def test_the_report_gives_tokens_for_the_same_loss_and_the_bytes_of_loom():
    losses = {"loom": 3.0, "half": 3.4, "taxed": 3.2, "dense": 3.5}
    assert with_tokens_needed("taxed", losses, PLAN) == "3.200 | 1.41"
    assert with_tokens_needed("dense", losses, PLAN) == "3.500 |"
    calls = [bytes_per_token(PLAN[name])[0] for name in ("loom", "hosts4", "narrow")]
    assert calls == pytest.approx([32 * 512 * 9 / 8, 16 * 512 * 9 / 8, 32 * 256 * 9 / 8])
