"""The study in `scripts/study` must measure the model that it says it does.

Each test of its kernels runs twice: on those for a card, which Triton interprets, and on their twins in C++.
"""

from copy import deepcopy
from dataclasses import replace
from importlib.util import find_spec
from pathlib import Path

import pytest
import torch
import transformers
from torch.nn import functional

if torch.cuda.is_available() or not find_spec("triton"):
    pytest.skip("these need Triton, and 32 bits: hide the card to run them", allow_module_level=True)

from study.device import zeros
from study.exchange import Exchange
from study.experts import Experts
from study.kernels.calls import send
from study.kernels.launching import Kernel
from study.model import Model
from study.owners import Owners
from study.recipes import RECIPES
from study.report import Baseline
from study.schedule import schedule
from study.settings import Settings, names_in, settings_of
from study.training import Training
from study.trunk import matrices

STUDY = Path(__file__).parents[2] / "scripts" / "study"
SMALL = Settings(vocab=1024, context=32, sites=1, experts=256, hidden=128, trainers=8, turnarounds=3)


@pytest.fixture(params=["triton", "c++"])
def both(request, monkeypatch):
    monkeypatch.setattr(Kernel, "uses_triton", request.param == "triton")


def as_stock(s, named, taps, head_bias, halves):
    """The study's weights, or their gradients, in the shapes of `NemotronHForCausalLM`."""
    blocks = []
    for site in range(s.sites):
        query, key, value = named[f"qkv{site}"].chunk(3)
        down, last, middle, first = named[f"ask{site}"].split([s.latent, 16, 16, 32])
        experts = [half.view(s.sites, s.experts, s.hidden, s.latent)[site] for half in halves]
        gate = first[: s.experts // 256, None, None] + middle[:, None] + last
        blocks += [
            # The rows of zeros are for the state's `B` and `C`, and in the input for the time step too.
            {
                "in_proj.weight": functional.pad(named[f"in{site}"], (0, 0, 0, 3)),
                "conv1d.weight": functional.pad(taps[site].T[:, None], (0, 0, 0, 0, 0, 2)),
                "out_proj.weight": named[f"out{site}"],
            },
            {
                "q_proj.weight": query,
                "k_proj.weight": key,
                "v_proj.weight": value,
                "o_proj.weight": named[f"o{site}"],
            },
            {
                "gate.weight": gate.flatten(0, 2),
                "fc1_latent_proj.weight": down,
                "fc2_latent_proj.weight": named[f"up{site}"],
                "experts.up_proj": experts[0],
                "experts.down_proj": experts[1].mT,
                "shared_experts.down_proj.weight": torch.zeros(s.width, 1),
            },
        ]
    stock = {
        f"model.layers.{n}.mixer.{name}": w for n, block in enumerate(blocks) for name, w in block.items()
    }
    head = named["head"] + head_bias[:, None] * 2 / s.width
    return stock | {"model.embeddings.weight": named["embedding"], "lm_head.weight": head}


def stock_model(s):
    config = transformers.NemotronHConfig(
        layers_block_type=["linear_attention", "full_attention", "moe"] * s.sites,
        vocab_size=s.vocab,
        hidden_size=s.width,
        layer_norm_epsilon=1e-6,
        num_attention_heads=s.width // 64,
        num_key_value_heads=s.width // 64,
        head_dim=64,
        n_routed_experts=s.experts,
        num_experts_per_tok=s.top_k,
        n_group=s.experts // s.group if s.group > 1 else 1,
        topk_group=s.visits if s.group > 1 else 1,
        routed_scaling_factor=s.routed_scale,
        moe_latent_size=s.latent,
        moe_intermediate_size=s.hidden,
        moe_shared_expert_intermediate_size=1,
        mamba_num_heads=1,
        mamba_head_dim=2 * s.width,
        n_groups=1,
        ssm_state_size=1,
        chunk_size=s.context,
        use_conv_bias=False,
    )
    return transformers.NemotronHForCausalLM(config).eval()


@pytest.mark.parametrize(
    "changes", [dict(hidden=256), dict(group=4, sites=2), dict(group=16, experts=512)], ids=str
)
def test_the_model_has_the_losses_and_every_gradient_of_the_exported_architecture(both, changes):
    s = replace(SMALL, **changes)
    torch.manual_seed(0)
    model, windows = Model(s, schedule(s)[0]), torch.randint(s.vocab, (2, s.context + 1))
    trunk, experts = model.trunk, model.experts
    # Every weight is large enough to matter.
    for weights in (*trunk.weights.values(), experts.halves[1].served):
        weights.normal_(0, 0.1)
    trunk.vectors.normal_()
    # The kernels rank scores in steps of 4e-6. Biases as large as these make so close a tie rare.
    experts.biases.normal_(0, 0.1)
    losses = model.losses(windows.short())

    def leaf(weights):
        return weights.clone().requires_grad_()

    named = {name: leaf(weights) for name, weights in trunk.weights.items()}
    taps, head_bias, halves = (
        leaf(trunk.taps),
        leaf(trunk.head_bias),
        [leaf(half.served) for half in experts.halves],
    )
    state = as_stock(s, named, taps, head_bias, halves)
    for site, biases in enumerate(experts.biases):
        state[f"model.layers.{3 * site + 2}.mixer.gate.e_score_correction_bias"] = biases
    logits = torch.func.functional_call(stock_model(s), state, windows[:, :-1], dict(use_cache=False)).logits
    wanted = functional.cross_entropy(logits.mT, windows[:, 1:], reduction="none").flatten()
    wanted.sum().backward()

    torch.testing.assert_close(losses, wanted.detach(), atol=1e-3, rtol=0)
    pairs = {name: (gradients.sum(0), named[name]) for name, gradients in trunk.gradients.items()}
    pairs |= {
        "taps": (trunk.taps_gradient, taps),
        "bias": (trunk.head_bias_gradient * 2 / s.width, head_bias),
    }
    pairs |= {f"half {number}": (experts.rings[number, 0], half) for number, half in enumerate(halves)}
    for name, (ours, theirs) in pairs.items():
        assert (ours - theirs.grad).norm() < 1e-3 * theirs.grad.norm(), name


def test_the_dense_baseline_has_the_gradients_of_its_own_loss(both):
    s = replace(SMALL, experts=0)
    torch.manual_seed(0)
    model, windows = Model(s, schedule(s)[0]), torch.randint(s.vocab, (2, s.context + 1)).short()
    model.losses(windows)
    for name in ("embedding", "first0.0.0", "second0.1.0"):
        gradient, weights = model.trunk.gradients[name].sum(0), model.w[name]
        step = 0.01 * gradient / gradient.norm()
        ends = []
        for sign in (1, -2):
            weights += sign * step
            ends.append(model.losses(windows, scoring=True).double().sum())
        weights += step
        assert (ends[0] - ends[1]).item() / 0.02 == pytest.approx(gradient.norm().item(), rel=0.01), name


@pytest.mark.parametrize(
    ("changes", "first_move"), [("untaxed", 4), ("late=True", 5), ("late=True,publish_every=4", 8)]
)
def test_a_late_gradient_moves_the_weights_a_turnaround_after_it_was_computed(changes, first_move):
    s = settings_of(f"toy,batch=1,trainers=4,turnarounds=2,{changes}")
    training = Training(s, torch.randint(s.vocab, (8, 257)).short())
    trunk = training.model.trunk
    before = trunk.weights["embedding"].clone()
    for tick in range(first_move):
        assert torch.equal(trunk.weights["embedding"], before)
        training.tick(tick % 4)
    assert not torch.equal(trunk.weights["embedding"], before)


@pytest.mark.parametrize(("bits", "error"), [(1, 0.363), (2, 0.118), (3, 0.035), (4, 0.0095)])
def test_rows_have_the_squared_error_of_lloyd_max_levels(both, bits, error):
    torch.manual_seed(0)
    rows, sent, rotation = (
        torch.randn(256, 256),
        torch.empty(256, 256),
        torch.linalg.qr(torch.randn(256, 256)).Q,
    )
    send[(4,)](rows, sent, rotation.contiguous(), zeros(1), 0, float(bits), A=256, E=256, V=1)
    assert (sent - rows).square().mean().item() == pytest.approx(error, rel=0.05)


def exchange_of(name):
    """For two shards of 32 by 128, and the schedule."""
    s = settings_of(f"product,turnarounds=8,{name}")
    torch.manual_seed(0)
    return Exchange(s, Owners(zeros(64, 128), torch.ones(2), 32, 128, rank=16), torch.ones(2)), schedule(s)


def ranks(shards):
    return torch.linalg.matrix_rank(shards.view(2, 32, 128), rtol=1e-4).tolist()


@pytest.mark.parametrize(("every", "wanted"), [(1, [2, 2]), (2, [0, 4])])
def test_a_push_has_its_rank_and_the_residual_keeps_the_rest(both, every, wanted):
    exchange, rows = exchange_of(f"trainers=4,push_every={every}")
    exchange.gradients.normal_()
    exchange.push(0, 0, rows[0])
    assert ranks(exchange.ring[0]) == wanted
    torch.testing.assert_close(exchange.ring[0] + exchange.trainers.residuals[0, 0], exchange.gradients[0])


def test_a_residual_lasts_its_turnarounds_and_no_longer(both):
    exchange, rows = exchange_of("trainers=4,residual=3")
    exchange.gradients.normal_()
    pushed = []
    for now in rows[::4][:5]:
        exchange.push(0, 0, now)
        pushed.append(bool(exchange.ring.any()))
        exchange.ring.zero_(), exchange.gradients.zero_()
    assert pushed == [True, True, True, False, False]


def test_a_relay_sends_one_push_for_many_a_tick_later_and_loses_nothing(both):
    exchange, rows = exchange_of("trainers=16,fan_in=4,relay_pushes=2")
    total = exchange.gradients.normal_().sum(0)
    exchange.push(0, 0, rows[0])
    exchange.gradients.zero_()
    for tick in (1, 2):
        exchange.push(tick, tick, rows[tick])
    assert [ranks(sums) for sums in exchange.ring[:3]] == [[0, 0], [4, 4], [0, 0]]
    kept = exchange.trainers.residuals.sum((0, 1)) + exchange.relays.residuals.sum((0, 1))
    torch.testing.assert_close(exchange.ring[1] + kept, total)


def test_a_low_rank_delta_takes_most_of_a_gap_of_rank_one(both):
    exchange, rows = exchange_of("deltas=1")
    exchange.products.fill_(1)
    exchange.aim.copy_((torch.randn(2, 32, 1) @ torch.randn(2, 1, 128)).flatten(0, 1))
    exchange.publish(rows[0])
    left = (exchange.aim - exchange.owners.served).square().sum() / exchange.aim.square().sum()
    assert left.item() == pytest.approx(1 - 0.88, abs=0.03)


def test_a_lead_by_lag_grows_only_where_the_deltas_fall_behind():
    exchange, rows = exchange_of("publish_every=4,lead=4,lead_by_lag=True")
    exchange.products.copy_(torch.tensor([1, 200]))
    drift = torch.randn(64, 128)
    for now in rows[::4]:
        exchange.aim += drift
        exchange.publish(now)
    scarce, ample = exchange.owners.lead.tolist()
    assert 3 < scarce <= 4 and 0 < ample < 0.2


def by_each_kind_of_kernel(compute, monkeypatch):
    for uses_triton in (True, False):
        monkeypatch.setattr(Kernel, "uses_triton", uses_triton)
        torch.manual_seed(0)
        yield compute()


def test_both_kinds_of_kernel_lose_and_round_the_same_calls(monkeypatch):
    s = replace(SMALL, group=8, bits=(3, 4, 2, 1), lost=0.2, awaited=0.6)

    def through_a_call():
        mixed, backward = Experts(s).call(torch.randn(32, 96), 0, schedule(s)[0], exact=False)
        return torch.cat([mixed / mixed.norm(), backward(torch.randn(32, 32))], 1)

    one, other = by_each_kind_of_kernel(through_a_call, monkeypatch)
    torch.testing.assert_close(one, other, atol=1e-4, rtol=1e-3)


@pytest.mark.parametrize("form", [dict(lead=4), dict(adam=True), dict(flipped=True)], ids=str)
def test_both_kinds_of_kernel_take_the_same_steps(form, monkeypatch):
    s = settings_of("kept,trainers=4,turnarounds=8,push_bits=2")

    def weights_after_steps():
        owners = Owners(zeros(32, 128), torch.ones(1), 32, 128, rank=16, **form)
        exchange = Exchange(s, owners, torch.ones(1))
        for now in schedule(s)[4:7]:
            exchange.gradients.normal_().mul_(torch.linspace(3, 0.1, 128))
            exchange.push(0, 0, now)
            exchange.ring[0] += exchange.gradients[0]
            exchange.step(0, now)
        # Only experts are flipped, and they have no deltas.
        if "flipped" not in form:
            exchange.publish(now)
        return torch.stack([exchange.aim, owners.served])

    one, other = by_each_kind_of_kernel(weights_after_steps, monkeypatch)
    assert (one - other).norm() < 1e-3 * one.norm()


@pytest.mark.parametrize("adam", [False, True])
def test_both_kinds_of_kernel_follow_the_steady_recipe(adam, monkeypatch):
    s = settings_of("today,trainers=4,turnarounds=8")

    def after_steps(recipe="steady"):
        owners = Owners(zeros(32, 128), torch.ones(1), 32, 128, rank=16, recipe=RECIPES[recipe], adam=adam)
        exchange = Exchange(s, owners, torch.ones(1))
        for now in schedule(s)[4:7]:
            exchange.ring[0].normal_().mul_(torch.linspace(3, 0.1, 128))
            exchange.step(0, now)
        return exchange

    one, other = by_each_kind_of_kernel(after_steps, monkeypatch)
    assert (one.aim - other.aim).norm() < 1e-3 * one.aim.norm()
    torch.manual_seed(0)
    assert (one.aim - after_steps("bold").aim).norm() > 0.05 * one.aim.norm()

    # One rounding that falls the other way changes all later products, so both begin from the same state.
    def published():
        exchange = deepcopy(one)
        exchange.publish(schedule(s)[7])
        return exchange.owners.served

    served, also = by_each_kind_of_kernel(published, monkeypatch)
    assert (served - also).norm() < 1e-3 * served.norm()


def active_weights(s):
    used = s.sites * s.top_k * 2 * s.latent * s.hidden if s.experts else 0
    return used + sum(matrix.weights.numel() for matrix in matrices(s))


@pytest.mark.parametrize("plan", ["card.txt", "toy.txt"])
def test_no_run_has_a_thinner_model_than_the_first_of_its_width(plan):
    baselines = {}
    for name in names_in(STUDY / "plans" / plan):
        s = settings_of(name)
        assert 1 <= active_weights(s) / baselines.setdefault(s.width, active_weights(s)) < 1.03, name
    assert baselines


def test_worth_is_the_length_that_the_baseline_needs_over_the_runs_own():
    losses = {f"dense,turnarounds={length}": 2 + 10 / length**0.5 for length in (100, 400, 1600)}
    baseline = Baseline("dense", losses | {"product,turnarounds=800": 9.0})
    assert baseline.worth(2 + 10 / 200**0.5, turnarounds=800) == "0.25"
    assert baseline.worth(2 + 10 / 50**0.5, turnarounds=100) == "0.50*"
