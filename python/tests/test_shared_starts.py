"""Trainers that share parameters, but begin from different values."""

import contextlib

import pytest
import torch
from torch import nn

import hivemesh
from hivemesh.torch import SharedParameters


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the swarm holds only the offsets")
def test_known_bug_a_trainer_that_starts_from_other_weights_is_refused_or_follows() -> None:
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
