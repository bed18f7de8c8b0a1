"""A connection that hears slowly, and passes and threads that see only a part of a step."""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
import torch
from conftest import WIDTH, eventually
from torch import nn

import hivemesh
from hivemesh.torch import RemoteMoE, SharedParameters


class SlowToHear:
    """A connection that hears of each expert only so many seconds after it was made."""

    def __init__(self, swarm: hivemesh.Swarm, delays_s: list[float]) -> None:
        self.connection, self.made = swarm._connection, time.monotonic()
        self.delays_s = dict(zip(swarm.experts(), delays_s, strict=False))

    def live_experts(self) -> list[str]:
        age_s = time.monotonic() - self.made
        return [name for name in self.connection.live_experts() if self.delays_s.get(name, 0) <= age_s]

    def lookup(self, part: str) -> list[str]:
        return [] if self.delays_s.get(part) == float("inf") else self.connection.lookup(part)

    def __getattr__(self, name: str) -> Any:
        return getattr(self.connection, name)


@pytest.mark.parametrize(
    ("delays_s", "down"), [([float("inf"), 6, 12], 1), ([13] * 100, 0)], ids=["one by one", "after a silence"]
)
def test_the_first_list_of_live_experts_is_whole_on_a_slow_link(
    swarm: hivemesh.Swarm, monkeypatch: pytest.MonkeyPatch, delays_s: list[float], down: int
) -> None:
    monkeypatch.setattr(swarm, "_connection", SlowToHear(swarm, delays_s))
    assert swarm.live_experts() == swarm.experts()[down:]
    asked = time.monotonic()
    assert swarm.live_experts() == swarm.experts()[down:] and time.monotonic() - asked < 5


def test_a_pass_that_names_only_later_layers_leaves_the_experts_to_the_next(swarm: hivemesh.Swarm) -> None:
    """As it does a local layer. See journal/bugs/backward-with-chosen-inputs.md."""
    local, moe, head = nn.Linear(WIDTH, WIDTH), RemoteMoE(swarm), nn.Linear(WIDTH, 1)
    x = torch.randn(8, WIDTH)
    loss = head(local(x) + moe(x)).square().sum()
    loss.backward(inputs=list(head.parameters()), retain_graph=True)
    assert head.weight.grad is not None and local.weight.grad is None and moe.visits.learned == 0
    loss.backward()
    assert local.weight.grad is not None and moe.visits.learned == moe.visits.answered > 0


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a step loads the parameters in place")
def test_known_bug_a_thread_ends_its_pass_though_another_has_stepped() -> None:
    """See journal/bugs/threads-with-whole-steps.md."""
    with (
        hivemesh.local_swarm(3, layers=1, grid=[2, 2], dense_params=1024) as local,
        hivemesh.connect(local.invite) as swarm,
        ThreadPoolExecutor(1) as other,
    ):
        weights = nn.Parameter(torch.ones(1024))
        shared = SharedParameters(swarm, [weights], timeout_s=120)

        def step() -> bool:
            weights.square().sum().backward()
            shared.step(tokens=4096)
            return bool((weights < 1).all())

        loss = weights.square().sum()
        eventually(lambda: other.submit(step).result(), timeout_s=30)
        try:
            loss.backward()
        except RuntimeError as error:
            assert "inplace operation" in str(error)
            pytest.fail("the pass is refused")
        assert weights.grad is not None and (weights.grad == 2).all(), "the gradient is of other weights"
