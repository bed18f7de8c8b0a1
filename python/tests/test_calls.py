"""The low-level calls, on a swarm of real nodes."""

import multiprocessing
import os
import subprocess
import sys
import time

import numpy as np
import pytest
import torch
from conftest import WIDTH, eventually

import hivemesh
from hivemesh.torch import RemoteMoE

ROWS = np.random.default_rng(1).standard_normal((5, WIDTH))


def test_an_expert_computes_what_its_weights_say(local, layer):
    with hivemesh.connect(local.invite, bits=32) as swarm:
        expert = swarm.experts(layer)[1]
        weights = swarm.expert_weights(expert)
        output, _, ticket = swarm.forward(expert, ROWS)
        active = np.maximum(ROWS @ weights.input.T, 0)
        np.testing.assert_allclose(output, active**2 @ weights.output.T, atol=1e-5)

        expected = (ROWS @ weights.output * 2 * active) @ weights.input
        np.testing.assert_allclose(swarm.backward(ticket, ROWS), expected, atol=1e-5)


def test_a_gradient_is_taken_once_and_is_saved_on_three_peers(local, swarm, layer):
    expert = swarm.experts(layer)[0]
    before = swarm.expert_weights(expert)
    _, version, ticket = swarm.forward(expert, ROWS)
    swarm.backward(ticket, ROWS)
    with pytest.raises(hivemesh.Duplicate):
        swarm.backward(ticket, ROWS)
    assert swarm.outcomes() == {"ok": 2, "duplicate": 1}

    eventually(lambda: not np.array_equal(swarm.expert_weights(expert).input, before.input))
    saved = swarm.saved(expert)
    assert saved.version > version
    assert len(set(saved.holders)) >= 3 and set(saved.holders) <= set(local.nodes)
    assert swarm.lookup(expert)[0] in local.nodes


def test_a_gradient_more_than_32_versions_old_is_stale(swarm):
    _, old, old_ticket = swarm.forward("0.0", ROWS)

    def moved_on():
        _, version, ticket = swarm.forward("0.0", ROWS)
        swarm.backward(ticket, ROWS)
        return version.step > old.step + 32

    eventually(moved_on)
    with pytest.raises(hivemesh.Stale):
        swarm.backward(old_ticket, ROWS)


@pytest.mark.parametrize(
    ("expert", "rows", "error", "words"),
    [
        ("0.0", np.zeros((2, WIDTH + 1)), ValueError, rf"shape \[\.\.\., {WIDTH}\], not \[2, 33\]"),
        ("0.0", np.float32(1), ValueError, "shape"),
        ("0.0", np.zeros((0, WIDTH)), ValueError, "one or more"),
        ("0.0", np.zeros((2, WIDTH), dtype=int), TypeError, "floating-point"),
        ("0.0", "text", TypeError, "floating-point"),
        ("0.0", np.full((2, WIDTH), np.nan), ValueError, "NaN"),
        ("0.0", np.full((2, WIDTH), -np.inf), ValueError, "infinity"),
        ("0.0", np.full((2, WIDTH), 1e300), ValueError, "refuse"),
        ("0.9", ROWS, ValueError, 'no part "0.9"'),
        ("trunk.0", ROWS, ValueError, "no expert"),
        (7, ROWS, TypeError, "str"),
    ],
)
def test_bad_input_is_named(swarm, expert, rows, error, words):
    with pytest.raises(error, match=words):
        swarm.forward(expert, rows)


def test_a_misshapen_gradient_does_not_spend_the_ticket(swarm):
    ticket = swarm.forward("0.1", ROWS).ticket
    with pytest.raises(ValueError, match="as the output had"):
        swarm.backward(ticket, ROWS[:2])
    assert swarm.backward(ticket, ROWS).shape == ROWS.shape


def test_a_closed_connection_says_so(swarm):
    swarm.close()
    with pytest.raises(hivemesh.Closed):
        swarm.forward("0.0", ROWS)


def test_a_layer_says_that_its_connection_is_closed_after_its_routes_have_lapsed(
    swarm: hivemesh.Swarm,
) -> None:
    moe = RemoteMoE(swarm)
    swarm.close()
    time.sleep(40)
    with pytest.raises(hivemesh.Closed):
        moe(torch.zeros(4, WIDTH))


def test_bad_invites_and_models_are_named(local):
    with pytest.raises(ValueError, match="invite"):
        hivemesh.connect(local.invite[:-3])
    with pytest.raises(ValueError, match="4, 8 or 32"):
        hivemesh.connect(local.invite, bits=16)
    with pytest.raises(ValueError, match="widht"):
        hivemesh.local_swarm(widht=3)


def test_the_low_level_calls_need_no_torch(local):
    program = f"""
import sys, hivemesh
with hivemesh.connect({local.invite!r}) as swarm:
    assert swarm.forward("0.2", [0.5] * {WIDTH}).output.shape == ({WIDTH},)
assert "torch" not in sys.modules
"""
    subprocess.run([sys.executable, "-c", program], check=True)


def test_a_call_too_large_for_a_message_is_refused_before_it_is_sent(swarm):
    with pytest.raises(ValueError, match="split the batch"):
        swarm.forward("0.0", np.ones((200_000, WIDTH), np.float32))
    assert swarm.outcomes() == {}


def use_inherited(swarm):
    for call in (lambda: swarm.forward("0.0", np.ones((2, WIDTH))), swarm.live_experts, swarm.outcomes):
        with pytest.raises(hivemesh.Closed, match="fork"):
            call()
    swarm.close()


@pytest.mark.skipif(sys.platform != "linux", reason="it needs fork")
@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_forked_child_is_told_to_connect_again_and_leaves_its_parent_connected(swarm):
    child = multiprocessing.get_context("fork").Process(target=use_inherited, args=(swarm,))
    child.start()
    child.join(60)
    child.kill()
    assert child.exitcode == 0
    eventually(lambda: swarm.forward("0.0", np.ones((2, WIDTH))))


FORKING = """
import os, pathlib, sys, hivemesh
with hivemesh.local_swarm(3, layers=1, grid=[2, 2]):
    mark = next(pathlib.Path(os.environ["TMPDIR"]).iterdir()) / "mark"
    mark.touch()
    if os.fork() == 0:
        sys.exit(0)
    os.wait()
    print(mark.exists())
"""


@pytest.mark.skipif(sys.platform != "linux", reason="it needs fork")
def test_a_forked_child_that_exits_leaves_its_parents_local_swarm_its_files(tmp_path):
    done = subprocess.run(
        [sys.executable, "-c", FORKING], env=os.environ | {"TMPDIR": str(tmp_path)}, capture_output=True
    )
    assert (done.stdout, list(tmp_path.iterdir())) == (b"True\n", []), done.stderr


def test_a_gradient_must_have_its_outputs_shape(swarm):
    answer = eventually(lambda: swarm.forward("0.0", np.ones((2, 3, WIDTH))))
    with pytest.raises(ValueError, match=r"shape \(2, 3, 32\)"):
        swarm.backward(answer.ticket, np.ones((3, 2, WIDTH)))


def test_an_input_gradient_is_of_the_weights_that_gave_the_output(local):
    with hivemesh.connect(local.invite, bits=32) as swarm:

        def twins():
            answers = [swarm.forward("0.1", ROWS) for _ in range(2)]
            return answers[0].version == answers[1].version and answers

        first, second = eventually(twins)
        expected = swarm.backward(first.ticket, ROWS)
        eventually(lambda: (swarm.forward("0.1", ROWS).output != first.output).any())
        if not np.array_equal(swarm.backward(second.ticket, ROWS), expected):
            pytest.fail("it is of later weights")
