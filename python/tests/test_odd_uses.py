"""Unusual but sound ways to load a layer and to call an expert."""

from typing import Any

import pytest
import torch
from conftest import WIDTH, eventually
from torch.utils.checkpoint import checkpoint

import hivemesh
from hivemesh.torch import RemoteMoE


def test_a_layer_that_is_built_on_the_meta_device_loads_whole(swarm: hivemesh.Swarm) -> None:
    saved = RemoteMoE(swarm)
    with torch.device("meta"):
        loaded = RemoteMoE(swarm)
    # `to_empty` leaves whatever was in the memory, which may by chance be right.
    for buffer in loaded.to_empty(device="cpu").buffers():
        buffer.fill_(7)
    loaded.load_state_dict(saved.state_dict())
    if not all(ours.equal(theirs) for ours, theirs in zip(loaded.buffers(), saved.buffers(), strict=True)):
        pytest.fail("a buffer is left as garbage")
    assert eventually(lambda: loaded(torch.randn(8, WIDTH)).any())
    assert loaded.columns.equal(saved.columns)


def test_large_inputs_are_not_blamed_on_an_honest_owner(swarm: hivemesh.Swarm) -> None:
    rows = 10_000 * torch.randn(8, WIDTH, generator=torch.Generator().manual_seed(0))

    def call() -> bool:
        try:
            swarm.forward("0.0", rows)
        except ValueError as error:
            if "owner" in str(error):
                pytest.fail(str(error))
        return True

    eventually(call)


class FailsOnce:
    """Native calls, whose first answer is lost to an `error` just as it returns."""

    def __init__(self, calls: Any, error: type[BaseException]) -> None:
        self.calls, self.errors = calls, [error]

    def wait(self) -> Any:
        answer = self.calls.wait()
        if self.errors:
            raise self.errors.pop()
        return answer


def submit_and_fail(moe: RemoteMoE, x: torch.Tensor, error: type[BaseException]) -> Any:
    pending: Any = moe.submit(x)
    pending._calls.forward = FailsOnce(pending._calls.forward, error)
    return pending


def test_a_batch_outlasts_ctrl_c_just_as_its_answer_comes(swarm: hivemesh.Swarm) -> None:
    pending = submit_and_fail(RemoteMoE(swarm), torch.randn(8, WIDTH), KeyboardInterrupt)
    with pytest.raises(KeyboardInterrupt):
        pending.result()
    assert pending.result().any(1).all()


def test_a_checkpointed_batch_can_be_run_again_after_it_has_failed(swarm: hivemesh.Swarm) -> None:
    moe, x = RemoteMoE(swarm), torch.randn(8, WIDTH, requires_grad=True)
    with pytest.raises(hivemesh.TimedOut) as _failure:
        submit_and_fail(moe, x, hivemesh.TimedOut).result()
    checkpoint(moe, x, use_reentrant=False).square().sum().backward()
    assert x.grad is not None and x.grad.any(1).all()
