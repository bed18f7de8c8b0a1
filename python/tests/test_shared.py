"""Several trainers, one model."""

import re
import subprocess
import sys
import time
from typing import Any

import pytest
import torch
from conftest import DEVICE, ROOT, TEXTS, eventually
from torch import nn

import hivemesh
from hivemesh.torch import SharedParameters

SHARDS_OF_TWO_TRAINERS = 5


def trainer(swarm):
    torch.manual_seed(swarm.run.seed)
    model = nn.Linear(50, 50).to(DEVICE)
    return model, SharedParameters(swarm, model.parameters())


def test_two_trainers_each_train_half_and_a_latecomer_knows_both(local):
    def losses(model):
        """Of the first half of the outputs, which should be 1, and of the second, which should be -1."""
        first, second = model(torch.eye(50, device=DEVICE)).chunk(2, dim=1)
        return (first - 1).square().mean(), (second + 1).square().mean()

    with hivemesh.connect(local.invite) as one, hivemesh.connect(local.invite) as other:
        trainers = [trainer(one), trainer(other)]
        assert min(losses(trainers[0][0])) > 0.8

        def step():
            for half, (model, shared) in enumerate(trainers):
                losses(model)[half].backward()
                shared.step(tokens=50 * 25)
            return max(losses(trainers[0][0])) < 0.1

        eventually(step)
    with hivemesh.connect(local.invite) as late:
        assert max(losses(trainer(late)[0])) < 0.2


def test_a_model_too_large_for_the_run_and_a_bad_gradient_are_named(swarm):
    with pytest.raises(ValueError, match="10100 parameters to share, and the run has room for 3000"):
        SharedParameters(swarm, nn.Linear(100, 100).parameters())
    model, shared = trainer(swarm)
    model.bias.grad = torch.full((50,), torch.nan, device=DEVICE)
    with pytest.raises(ValueError, match="NaN"):
        shared.step(tokens=1)
    model.bias.grad = torch.full((50,), 500.0, device=DEVICE)
    with pytest.raises(ValueError, match="taken as a mean"):
        shared.step(tokens=4096)


@pytest.mark.parametrize(("text", "most"), [("prose.txt", 4), ("short.txt", 1)])
def test_the_example_learns_and_is_short(text, most):
    """The short text is learned by heart in 100 steps, and the loss must then stay down."""
    example = ROOT / "python/examples/language_model.py"
    command = [sys.executable, example, TEXTS / text, "--steps", "300"]
    output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    losses = [float(loss) for loss in re.findall(r"step \d+: ([\d.]+) bits", output)]
    assert losses[0] > 7.5 and max(losses[-3:]) < most
    assert len(example.read_text().splitlines()) < 100


def test_no_gradient_is_applied_over_32_versions_late():
    """After one real gradient a trainer has only zeros to send, and another moves the shard 40 versions."""
    with (
        hivemesh.local_swarm(3, layers=1, grid=[2, 2], dense_params=1024) as local,
        hivemesh.connect(local.invite) as first,
        hivemesh.connect(local.invite) as second,
    ):
        ours, theirs = (nn.Parameter(torch.zeros(1024)) for _ in range(2))
        shared, other = SharedParameters(first, [ours]), SharedParameters(second, [theirs])

        def pull():
            return eventually(lambda: first.pull("trunk.0"))

        def step(shared):
            version = pull().version
            shared.pull()
            shared.step(tokens=4096)
            eventually(lambda: pull().version != version)
            return pull()

        ours.grad = torch.randn(1024) / 4096
        taken = step(shared)
        while (before := step(other)).version.step < taken.version.step + 40:
            pass
        assert taken.values.any() and (before.values == taken.values).all()
        assert (step(shared).values == taken.values).all()


def test_a_frozen_parameter_shifts_no_other(swarm):
    model = nn.Linear(50, 50)
    model.weight.requires_grad_(False)
    with pytest.raises(ValueError, match="1 of the parameters are frozen"):
        SharedParameters(swarm, model.parameters())


def test_every_shard_learns_from_a_step_that_is_too_large_for_one_deadline():
    size = 12_000_000
    with (
        hivemesh.local_swarm(3, layers=1, grid=[2, 2], dense_params=size) as local,
        hivemesh.connect(local.invite) as swarm,
    ):
        weights = nn.Parameter(torch.zeros(size))
        shared = SharedParameters(swarm, [weights], timeout_s=100)
        weights.grad = torch.randn(size)
        shared.step(tokens=4096)
        eventually(lambda: shared.pull() or weights.view(1000, -1).any(1).all(), timeout_s=60)


def test_a_tied_parameter_that_is_listed_twice_learns():
    with (
        hivemesh.local_swarm(3, layers=1, grid=[2, 2], dense_params=256) as local,
        hivemesh.connect(local.invite) as swarm,
    ):
        weights = nn.Parameter(torch.zeros(128))
        shared = SharedParameters(swarm, [weights, weights])
        weights.sum().backward()
        shared.step(tokens=4096)
        eventually(lambda: shared.pull() or (weights < 0).all(), timeout_s=30)


@pytest.fixture
def two_trainers():
    """Each with its own copy of 4,800 parameters, in a swarm of their own."""
    with (
        hivemesh.local_swarm(3, layers=1, grid=[2, 2], dense_params=4800) as local,
        hivemesh.connect(local.invite) as one,
        hivemesh.connect(local.invite) as other,
    ):
        copies = [(swarm, nn.Parameter(torch.zeros(100, 48))) for swarm in (one, other)]
        yield [(swarm, weights, SharedParameters(swarm, [weights])) for swarm, weights in copies]


def train_even_rows(swarm, weights, shared, steps):
    def step():
        (weights[::2] * torch.randn(50, 48)).sum().backward()
        shared.step(tokens=4096)
        return swarm.pull("trunk.0").version.step >= steps

    eventually(step)


def test_a_pull_does_not_make_a_stale_gradient_fresh(two_trainers):
    (swarm, weights, shared), other = two_trainers
    weights.sum().backward()
    train_even_rows(*other, steps=40)
    shared.pull()
    shared.step(tokens=4096)
    eventually(lambda: swarm.outcomes().get("stale") == SHARDS_OF_TWO_TRAINERS, timeout_s=20)


def test_shared_parameters_without_a_gradient_stay(two_trainers):
    train_even_rows(*two_trainers[0], steps=40)
    _, weights, _ = two_trainers[0]
    if weights[1::2].norm() > 0.03 * weights[::2].norm():
        pytest.fail("unused rows moved")


def test_a_step_of_over_five_minutes_learns(two_trainers):
    _, weights, shared = two_trainers[0]
    weights.sum().backward()
    time.sleep(310)
    shared.step(tokens=4096)
    time.sleep(5)
    eventually(lambda: shared.pull() or True)
    if not weights.any():
        pytest.fail("no weight moved")


def test_step_raises_once_its_gradients_go_on_being_refused(two_trainers: list[Any]) -> None:
    (_, weights, shared), other = two_trainers

    def step() -> None:
        weights.sum().backward()
        shared.step(tokens=4096)

    for steps in (50, 100):
        train_even_rows(*other, steps=steps)
        step()
    with pytest.raises(hivemesh.Stale, match="5 of 5 shards"):
        step()
    eventually(lambda: step() or (weights[1::2] < 0).all())
