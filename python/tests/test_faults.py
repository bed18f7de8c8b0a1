"""Nodes die under a Python client."""

import signal
import subprocess
import sys
import threading
import time

import numpy as np
import pytest
import torch
from conftest import eventually, train_and_save

import hivemesh
from hivemesh.torch import RemoteMoE

ROWS = np.ones((2, 64))
DEADLINE_S = 3


@pytest.fixture(scope="module")
def dead():
    """The invite of a swarm that is gone, and a client and a layer that were using it."""
    with hivemesh.local_swarm(3, layers=1, grid=[4]) as local:
        invite, swarm = local.invite, hivemesh.connect(local.invite)
        moe = RemoteMoE(swarm)
        moe(torch.ones(2, 64))
    with swarm:
        yield invite, swarm, moe


def test_a_dead_swarm_raises_in_time(dead):
    _, swarm, moe = dead
    for call in (lambda: moe(torch.ones(2, 64)), lambda: swarm.forward("0", ROWS)):
        start = time.monotonic()
        with pytest.raises((hivemesh.TimedOut, hivemesh.Unavailable)):
            call()
        assert time.monotonic() - start < DEADLINE_S


def test_connecting_to_a_dead_swarm_fails_and_other_threads_run_meanwhile(dead):
    ticks, done = [], threading.Event()

    def tick():
        while not done.wait(0.001):
            ticks.append(None)

    threading.Thread(target=tick).start()
    start = time.monotonic()
    try:
        with pytest.raises(hivemesh.ConnectError, match="invite"):
            hivemesh.connect(dead[0])
    finally:
        done.set()
    # Holding the GIL between two looks for Ctrl-C would allow 20 a second at most.
    assert len(ticks) > 50 * (time.monotonic() - start)


def test_ctrl_c_interrupts_a_wait(dead):
    program = f"""
import signal, hivemesh
signal.signal(signal.SIGINT, signal.default_int_handler)
print(flush=True)
hivemesh.connect({dead[0]!r})
"""
    pipes = dict(stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    with subprocess.Popen([sys.executable, "-c", program], **pipes) as child:
        child.stdout.readline()
        time.sleep(0.5)
        child.send_signal(signal.SIGINT)
        errors = child.communicate(timeout=DEADLINE_S)[1]
    assert "KeyboardInterrupt" in errors and "ConnectError" not in errors


def test_a_layer_goes_on_without_a_dead_host_whose_expert_comes_back_as_saved():
    with hivemesh.local_swarm(6, layers=1, grid=[12]) as local, hivemesh.connect(local.invite) as swarm:
        moe = RemoteMoE(swarm)
        train_and_save(swarm, ["0"])
        learned = swarm.forward("0", ROWS)

        with torch.no_grad():
            moe(torch.randn(256, 64))
            local.kill(swarm.lookup("0")[0])
            assert moe(torch.randn(256, 64)).isfinite().all()
        assert moe.visits.asked / 2 < moe.visits.answered < moe.visits.asked

        restored = eventually(lambda: swarm.forward("0", ROWS))
        assert restored.version.epoch > learned.version.epoch
        np.testing.assert_array_equal(restored.output, learned.output)
        # This client has been answered by the heir, so it sends nothing more to the owner before.
        with pytest.raises(hivemesh.Moved):
            swarm.backward(learned.ticket, ROWS)


def test_a_gradient_that_lacks_a_dead_hosts_share_is_raised_unless_that_is_allowed():
    with hivemesh.local_swarm(6, layers=1, grid=[12]) as local, hivemesh.connect(local.invite) as swarm:
        strict, lenient = RemoteMoE(swarm), RemoteMoE(swarm, partial_gradients=True)
        eventually(lambda: len({swarm.lookup(name)[0] for name in swarm.experts(0)}) > 2)
        x = torch.randn(256, 64, requires_grad=True)
        sent = [moe.submit(x) for moe in (strict, lenient)]
        common = set.intersection(*(set(pending.experts().flatten().tolist()) for pending in sent)) - {-1}
        local.kill(swarm.lookup(str(min(common)))[0])
        with pytest.raises(hivemesh.CallError, match="partial_gradients=True"):
            sent[0].result().sum().backward()
        sent[1].result().sum().backward()
        assert 0 < lenient.visits.learned < lenient.visits.answered


def test_a_second_look_at_a_failed_batch_gives_the_same_error():
    with hivemesh.local_swarm(3, layers=1, grid=[4]) as local, hivemesh.connect(local.invite) as swarm:
        moe = RemoteMoE(swarm)
        moe(torch.ones(2, 64))
        local.close()
        pending = moe.submit(torch.ones(2, 64))
        with pytest.raises(hivemesh.CallError) as first:
            pending.experts()
        with pytest.raises(first.type):
            pending.result()
