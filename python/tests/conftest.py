import os
import time
from pathlib import Path

import pytest
import torch

import hivemesh

ROOT = Path(__file__).parents[2]
# Copies that never change, so that editing the project changes no test.
TEXTS = ROOT / "python/tests/texts"
WIDTH = 32
# Each test that needs experts that no gradient has touched takes a layer for itself.
LAYERS = 10
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"

torch.set_num_threads(1)
# The Hub's client overflows on a timeout of years, which some machines set.
os.environ["HF_HUB_ETAG_TIMEOUT"] = "300"
# The study's kernels need this before `transformers` imports Triton.
if DEVICE == "cpu":
    os.environ["TRITON_INTERPRET"] = "1"


@pytest.fixture(scope="session")
def local():
    model = dict(layers=LAYERS, grid=[2 * LAYERS, 3], expert_width=WIDTH, expert_hidden=48, dense_params=3000)
    with hivemesh.local_swarm(4, **model) as local:
        yield local


@pytest.fixture
def swarm(local):
    with hivemesh.connect(local.invite) as swarm:
        yield swarm


@pytest.fixture(scope="session")
def untouched_layers():
    return list(range(1, LAYERS))


@pytest.fixture
def layer(untouched_layers):
    """A layer whose experts still have their initial weights. Layer 0 is for everyone else."""
    return untouched_layers.pop()


@pytest.fixture(scope="session")
def binary():
    path = Path(os.environ.get("HIVEMESH_BINARY", ROOT / "target/debug/hivemesh"))
    assert path.exists(), "build the hivemesh binary first, or run scripts/test-python"
    return path.resolve()


def eventually(attempt, timeout_s=120, pause_s=0.05):
    """The first result that is neither false nor a failed call."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            if result := attempt():
                return result
        except hivemesh.CallError:
            if time.monotonic() > deadline:
                raise
        assert time.monotonic() <= deadline, "it never happened"
        time.sleep(pause_s)


def train_and_save(swarm, experts):
    """Gives each expert one random gradient, and waits until the step that it causes is saved."""
    before = {name: swarm.expert_weights(name).output for name in experts}
    for name in experts:
        rows, gradient = torch.randn(2, 64, swarm.run.expert_width)
        swarm.backward(swarm.forward(name, rows).ticket, gradient)
    eventually(lambda: all((swarm.expert_weights(name).output != before[name]).any() for name in experts))


@pytest.fixture(scope="session", params=[(0, 64), (8, 32)], ids=["convolution", "state and latent"])
def stock(request, binary, tmp_path_factory):
    """A workspace with one trained `nemotron_h`, exported in each format."""
    from commands import nemotron_h

    state, expert_width = request.param
    sizes = ["layers=3", "rounds=2", "grid=[4,5,2]", "top_k=3", "context=32", f"expert_width={expert_width}"]
    return trained_and_exported(binary, tmp_path_factory.mktemp("stock"), [nemotron_h(state), *sizes])


def trained_and_exported(binary, folder, settings):
    from commands import CORPUS, Workspace

    space = Workspace(binary, folder)
    space.init("--data", CORPUS, settings=settings)
    with space.swarm(hosts=2):
        eventually(lambda: (space.export() or {}).get("trunk.0", [0])[-1] >= 40, timeout_s=300, pause_s=2)
    for name, flags in dict(
        model=["--dtype=f32"],
        compact=["--file-mb=0.2"],
        gguf=["--format=gguf"],
        wide_gguf=["--format=gguf", "--dtype=f32"],
    ).items():
        space.run("export", name, *flags, "--from-folders", "founder", "host0", "host1")
    return space
