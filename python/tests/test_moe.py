"""`RemoteMoE` against the same experts computed here."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from conftest import DEVICE, WIDTH, eventually, train_and_save
from torch.utils.checkpoint import checkpoint

import hivemesh
from hivemesh.torch import RemoteMoE, Visits


@pytest.fixture(autouse=True)
def seed():
    torch.manual_seed(1)


def download(swarm, layer):
    saved = [swarm.expert_weights(name)[:2] for name in swarm.experts(layer)]
    return [[torch.from_numpy(matrix).to(DEVICE) for matrix in expert] for expert in saved]


def local_mixture(moe, experts, x, chosen):
    """Written without the package's help, for a slab of 2 x 3. `chosen` is `[..., 2]`."""
    gate = moe.gate(x)
    scores = (gate[..., :2, None] + gate[..., None, 2:]).flatten(-2).take_along_dim(chosen, -1)
    outputs = torch.stack([(x @ first.T).relu().square() @ second.T for first, second in experts], -2)
    return (scores.softmax(-1)[..., None] * outputs.take_along_dim(chosen[..., None], -2)).sum(-2)


def error(found, expected):
    return ((found - expected).norm() / expected.norm()).item()


@pytest.mark.parametrize(("bits", "tolerance"), [(32, 1e-4), (8, 0.03), (4, 0.25)])
def test_outputs_and_gradients_match_local_experts(local, layer, bits, tolerance):
    with hivemesh.connect(local.invite, bits=bits) as swarm:
        # Experts may start alike, which would hide a mix-up.
        train_and_save(swarm, swarm.experts(layer))
        experts, moe = download(swarm, layer), RemoteMoE(swarm, layer).to(DEVICE)
        x = torch.randn(3, 4, 5, WIDTH, device=DEVICE, requires_grad=True)
        pending = moe.submit(x)
        # As small as the gradient of a mean over a large batch.
        upstream = 1e-7 * torch.randn_like(x)
        results = []
        for output in (pending.result(), local_mixture(moe, experts, x, pending.experts())):
            results.append((output, *torch.autograd.grad(output, (x, moe.gate.weight), upstream)))
        assert moe.visits == Visits(asked=120, answered=120, learned=120)
        for found, expected in zip(*results, strict=True):
            assert found.shape == expected.shape and error(found, expected) < tolerance


def test_each_token_goes_to_the_experts_that_its_gate_prefers(swarm):
    moe = RemoteMoE(swarm).requires_grad_(False)
    # Scores so far apart that no host's bias can outweigh them.
    moe.gate.weight.copy_(1000 * torch.eye(5, WIDTH))
    x = torch.zeros(2, WIDTH)
    x[0, :5], x[1, :5] = torch.tensor([9, 0, 1, 3, 2]), torch.tensor([0, 1, 9, 0, 3])
    assert moe.submit(x).experts().tolist() == [[1, 2], [3, 0]]


@pytest.mark.parametrize("shape", [(WIDTH,), (1, WIDTH), (2, 1, 3, WIDTH), (0, WIDTH), (2, 0, WIDTH)])
@pytest.mark.parametrize("dtype", [torch.float32, torch.float64, torch.bfloat16])
def test_any_leading_dimensions_and_float_type(swarm, shape, dtype):
    moe = RemoteMoE(swarm).to(DEVICE, dtype)
    x = torch.randn(shape, dtype=dtype, device=DEVICE, requires_grad=True)
    output = moe(x)
    output.sum().backward()
    assert (output.shape, output.dtype, output.device) == (x.shape, dtype, x.device)
    assert x.grad.shape == x.shape and x.grad.isfinite().all()
    assert moe.visits.learned == 2 * x.numel() // WIDTH


def test_experts_learn_even_if_nothing_local_does(swarm, layer):
    moe = RemoteMoE(swarm, layer).requires_grad_(False)
    x = torch.randn(WIDTH, 64).t()

    def step():
        loss = (moe(x) - 1).square().mean()
        loss.backward()
        return loss.item()

    first = step()
    eventually(lambda: step() < first / 2)


def test_batches_in_flight_on_one_thread_get_their_own_answers(local, layer):
    with hivemesh.connect(local.invite, bits=32) as swarm:
        experts, moe = download(swarm, layer), RemoteMoE(swarm, layer).to(DEVICE)
        batches = [torch.randn(8 + index, WIDTH, device=DEVICE, requires_grad=True) for index in range(4)]
        in_flight = [moe.submit(x) for x in batches]
        for x, pending in zip(batches, in_flight, strict=True):
            assert error(pending.result(), local_mixture(moe, experts, x, pending.experts())) < 1e-4
        sum(pending.result().sum() for pending in in_flight).backward()
        assert moe.visits.learned == 2 * (8 + 9 + 10 + 11) and all(x.grad.any() for x in batches)


def test_many_threads_share_one_module(swarm):
    moe = RemoteMoE(swarm)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda _: moe(torch.randn(16, WIDTH)).sum().backward(), range(20)))
    assert moe.visits == Visits(asked=640, answered=640, learned=640)


def in_flight_on_few_hosts(batches):
    """Each batch is 2 x 4,096 rows, and a caller's share of a host is 16,384."""
    with hivemesh.local_swarm(3, layers=1, grid=[2, 3], expert_width=WIDTH) as local:
        with hivemesh.connect(local.invite) as swarm:
            experts, moe = download(swarm, 0), RemoteMoE(swarm).to(DEVICE)
            xs = [torch.randn(4096, WIDTH, device=DEVICE, requires_grad=True) for _ in range(batches)]
            sent = [(pending := moe.submit(x), pending.result())[0] for x in xs]
            x, first = xs[0], sent[0]
            assert (first.experts() >= 0).all()
            outputs = (first.result(), local_mixture(moe, experts, x, first.experts()))
            return error(*(torch.autograd.grad(output.sum(), x)[0] for output in outputs))


def test_the_first_of_many_large_batches_gets_its_whole_gradient():
    assert in_flight_on_few_hosts(8) < 0.05


def test_more_rows_than_a_host_keeps_raise_with_advice():
    with pytest.raises(hivemesh.Expired, match="split the batch"):
        in_flight_on_few_hosts(60)


def test_looking_at_the_experts_without_gradients_does_not_cut_the_graph(swarm):
    for mode in (torch.no_grad, torch.inference_mode):
        moe = RemoteMoE(swarm)
        pending = moe.submit(torch.randn(8, WIDTH))
        with mode():
            pending.experts()
        pending.result().square().sum().backward()
        assert moe.visits == Visits(asked=16, answered=16, learned=16)


def test_a_second_backward_is_refused(swarm):
    loss = RemoteMoE(swarm)(torch.randn(4, WIDTH)).sum()
    loss.backward(retain_graph=True)
    with pytest.raises(hivemesh.Duplicate):
        loss.backward()


def test_bad_tensors_are_named(swarm):
    moe = RemoteMoE(swarm)
    with pytest.raises(ValueError, match=rf"shape \[\.\.\., {WIDTH}\], not \[{WIDTH}, 2\]"):
        moe(torch.zeros(WIDTH, 2))
    with pytest.raises(TypeError, match="torch.int64"):
        moe(torch.zeros(2, WIDTH, dtype=torch.long))
    with pytest.raises(TypeError, match="list"):
        moe([0.0] * WIDTH)
    with pytest.raises(ValueError, match="the input holds NaN"):
        moe(torch.full((2, WIDTH), torch.nan))
    with pytest.raises(ValueError, match="the gradient holds NaN"):
        (moe(torch.randn(2, WIDTH)) * torch.inf).sum().backward()
    with pytest.raises(ValueError, match="layers 0 to 9"):
        RemoteMoE(swarm, 10)


def test_a_checkpointed_layer_gives_the_gradient_of_the_output_that_it_returned(local, layer):
    with hivemesh.connect(local.invite, bits=32) as swarm:
        train_and_save(swarm, swarm.experts(layer))
        experts, moe = download(swarm, layer), RemoteMoE(swarm, layer).to(DEVICE)
        x, choices = torch.randn(64, WIDTH, device=DEVICE, requires_grad=True), []

        def block(x):
            pending = moe.submit(x)
            choices.append(pending.experts())
            return pending.result().square().sum()

        loss = checkpoint(block, x, use_reentrant=False)
        (expected,) = torch.autograd.grad(local_mixture(moe, experts, x, choices[0]).square().sum(), x)
        loss.backward()
        assert moe.visits == Visits(asked=128, answered=128, learned=128)
        assert torch.equal(*choices) and error(x.grad, expected) < 1e-3


def test_a_reentrant_checkpoint_is_refused(swarm):
    output = checkpoint(RemoteMoE(swarm), torch.randn(4, WIDTH, requires_grad=True), use_reentrant=True)
    with pytest.raises(RuntimeError, match="use_reentrant=False"):
        output.sum().backward()


def test_a_second_derivative_is_refused(swarm):
    moe, x = RemoteMoE(swarm), torch.randn(4, WIDTH, requires_grad=True)
    for by in (moe.gate.weight, x):
        (first,) = torch.autograd.grad(moe(x).sum(), x, create_graph=True)
        with pytest.raises(RuntimeError, match="no second derivative"):
            torch.autograd.grad(first.square().sum(), by)


@pytest.mark.parametrize("dtype", [torch.float64, torch.bfloat16, torch.float16])
def test_the_input_need_not_have_the_gates_type(swarm, dtype):
    moe, x = RemoteMoE(swarm), torch.randn(4, WIDTH, dtype=dtype, requires_grad=True)
    output = moe(x)
    output.sum().backward()
    assert (output.dtype, x.grad.dtype, moe.visits.learned) == (dtype, dtype, 8)


def test_a_batch_that_no_routing_could_fit_is_refused_before_it_is_routed(swarm):
    moe = RemoteMoE(swarm)
    moe.gate.register_forward_hook(lambda *_: pytest.fail("it was routed"))
    with pytest.raises(ValueError, match="split the batch"):
        moe(torch.zeros(1, WIDTH).expand(1_000_000, -1))


def test_the_gate_may_be_wrapped(swarm):
    moe = RemoteMoE(swarm)
    moe.gate = torch.nn.Sequential(moe.gate)
    assert moe(torch.ones(4, WIDTH)).shape == (4, WIDTH) and moe.visits.answered == 8
