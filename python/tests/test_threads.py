"""The promises about time and versions, with many batches and threads on one connection."""

import contextlib
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from conftest import WIDTH, eventually

import hivemesh
from hivemesh.torch import RemoteMoE

DEADLINE_S = 3
ROWS = np.ones((2, WIDTH), np.float32)


def time_of(call):
    start = time.monotonic()
    with contextlib.suppress(hivemesh.CallError):
        call()
    return time.monotonic() - start


def test_more_batches_than_the_link_carries_each_end_in_time():
    """A new connection takes its link for 10 Mbps, and these are a minute of that."""
    with (
        hivemesh.local_swarm(3, layers=1, grid=[2, 3], expert_width=WIDTH) as local,
        hivemesh.connect(local.invite, bits=32) as swarm,
        ThreadPoolExecutor(64) as pool,
    ):
        moe, x = RemoteMoE(swarm).requires_grad_(False), torch.randn(4096, WIDTH)
        assert max(pool.map(time_of, [lambda: moe(x)] * 64)) < DEADLINE_S


def test_a_layer_whose_experts_are_not_all_there_does_not_wait_for_them_in_a_call():
    with hivemesh.local_swarm(3, layers=1, grid=[4], expert_width=WIDTH) as local:
        swarm = hivemesh.connect(local.invite)
    with swarm:
        moe = RemoteMoE(swarm)
        assert time_of(lambda: moe(torch.ones(2, WIDTH))) < DEADLINE_S


def test_a_huge_call_is_refused_without_being_looked_over(swarm):
    huge = np.broadcast_to(np.float32(1), (1 << 36, WIDTH))
    with pytest.raises(ValueError, match="split the batch"):
        swarm.forward("0.0", huge)


@pytest.mark.skipif(sys.platform == "win32", reason="it needs an interval timer")
def test_a_thread_that_gets_the_interpreter_late_is_not_shown_a_version_that_another_has_passed(local):
    """A signal's handler runs while a call waits, and holds it until another thread has seen more."""

    def attempt():
        overtaken = []

        def learn():
            _, version, ticket = swarm.forward("0.2", ROWS)
            swarm.backward(ticket, ROWS)
            return version

        def overtake():
            first = learn()
            overtaken.append(eventually(lambda: learn() > first))

        def hold(*_):
            if not swarm.outcomes():
                give_up = time.monotonic() + DEADLINE_S
                while not swarm.outcomes() and time.monotonic() < give_up:
                    time.sleep(0.01)
                if swarm.outcomes() == {"ok": 1}:
                    pool.submit(overtake).result()

        with hivemesh.connect(local.invite) as swarm, ThreadPoolExecutor(1) as pool:
            rows = np.ones((16_000, WIDTH), np.float32)
            signal.signal(signal.SIGALRM, hold)
            signal.setitimer(signal.ITIMER_REAL, 0.04)
            try:
                swarm.forward("0.2", rows)
            except hivemesh.Busy as error:
                if "older version" not in str(error):
                    raise
                return overtaken
            finally:
                signal.setitimer(signal.ITIMER_REAL, 0)
                signal.signal(signal.SIGALRM, signal.SIG_DFL)
            assert not overtaken, "a version fell"

    eventually(attempt)
