"""Unusual but sound ways to load a layer and to call an expert."""

import pytest
import torch
from conftest import WIDTH, eventually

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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the answer is over the client's bound")
def test_known_bug_large_inputs_are_not_blamed_on_an_honest_owner(swarm: hivemesh.Swarm) -> None:
    rows = 10_000 * torch.randn(8, WIDTH, generator=torch.Generator().manual_seed(0))

    def call() -> bool:
        try:
            swarm.forward("0.0", rows)
        except ValueError as error:
            if "owner" in str(error):
                pytest.fail(str(error))
        return True

    eventually(call)
