"""Trainers that share parameters, but begin from different values."""

import contextlib
import itertools

import pytest
import torch
from conftest import eventually
from torch import nn

import hivemesh
from hivemesh.torch import SharedParameters
from hivemesh.torch.shared import _start_point


def test_a_trainer_that_starts_from_other_weights_is_refused_or_follows() -> None:
    with (
        hivemesh.local_swarm(3, layers=1, grid=[2, 2], dense_params=1024) as local,
        hivemesh.connect(local.invite) as first,
        hivemesh.connect(local.invite) as second,
    ):
        ours, theirs = nn.Parameter(torch.zeros(1024)), nn.Parameter(torch.ones(1024))
        SharedParameters(first, [ours], timeout_s=120)
        with contextlib.suppress(ValueError):
            SharedParameters(second, [theirs], timeout_s=120)
            if not torch.allclose(ours, theirs, atol=0.1):
                pytest.fail("the two train different models")


def test_the_start_is_saved_with_what_was_learned_and_bears_rounding() -> None:
    def weights(seed: int) -> torch.Tensor:
        return torch.randn(1024, generator=torch.Generator().manual_seed(seed))

    with (
        hivemesh.local_swarm(5, layers=1, grid=[2, 2], dense_params=1024) as local,
        hivemesh.connect(local.invite) as first,
        hivemesh.connect(local.invite) as swarm,
    ):
        ours = nn.Parameter(weights(0))
        shared = SharedParameters(first, [ours], timeout_s=120)

        def step() -> object:
            ours.grad = torch.randn(1024)
            shared.step(tokens=4096)
            return (saved := swarm.saved("trunk.0")) and saved.version.step > 0

        eventually(step, pause_s=1)
        epoch = eventually(lambda: swarm.pull("trunk.0")).version.epoch
        local.kill(eventually(lambda: swarm.lookup("trunk.0"))[0])
        eventually(lambda: swarm.pull("trunk.0").version.epoch > epoch)
        with pytest.raises(ValueError, match="began from other values"):
            SharedParameters(swarm, [nn.Parameter(weights(1))], timeout_s=120)
        for same in (weights(0) * (1 + 1e-7), weights(0).bfloat16()):
            SharedParameters(swarm, [nn.Parameter(same)], timeout_s=120)


def test_a_start_whose_first_point_is_the_same_by_chance_is_refused() -> None:
    def weights(seed: int) -> torch.Tensor:
        return torch.randn(1024, generator=torch.Generator().manual_seed(seed))

    point = _start_point([weights(0)], 0)
    twin = next(seed for seed in itertools.count(1) if abs(_start_point([weights(seed)], 0) - point) < 5e-4)
    with (
        hivemesh.local_swarm(3, layers=1, grid=[2, 2], dense_params=1024) as local,
        hivemesh.connect(local.invite) as first,
        hivemesh.connect(local.invite) as second,
    ):
        SharedParameters(first, [nn.Parameter(weights(0))], timeout_s=120)
        with pytest.raises(ValueError, match="began from other values"):
            SharedParameters(second, [nn.Parameter(weights(twin))], timeout_s=120)


def test_a_second_set_of_parameters_and_complex_ones_are_refused() -> None:
    with (
        hivemesh.local_swarm(3, layers=1, grid=[2, 2], dense_params=1024) as local,
        hivemesh.connect(local.invite) as swarm,
    ):
        with pytest.raises(TypeError, match="complex64"):
            SharedParameters(swarm, [nn.Parameter(torch.zeros(64, dtype=torch.complex64))], timeout_s=120)
        first = SharedParameters(swarm, [nn.Parameter(torch.zeros(64))], timeout_s=120)
        with pytest.raises(ValueError, match="has a SharedParameters already"):
            SharedParameters(swarm, [nn.Parameter(torch.zeros(64))])
        del first
        SharedParameters(swarm, [nn.Parameter(torch.zeros(64))])
