"""A model trained by real `hivemesh` processes, exported, and loaded into PyTorch."""

import contextlib
import json
import socket
import subprocess

import pytest
import torch
from conftest import DEVICE, ROOT, eventually

import hivemesh
from hivemesh.torch import load_export

# Uneven on purpose: the first axis doesn't divide among the layers, nor the layers among the rounds.
SKEW = 'skew={expert_share=0.1,call_share=0.3,layout="scattered"}'
MODEL = ["layers=3", "rounds=2", "grid=[7,5,2]", "expert_width=32", "context=32", SKEW]
CORPUS, HELD_OUT = ROOT / "crates/model/src", ROOT / "LICENSE"


def free_port():
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


@pytest.fixture(scope="module")
def exported(binary, tmp_path_factory):
    """The folder, and what `hivemesh eval` says of it."""
    folder = tmp_path_factory.mktemp("export")

    def run(*arguments):
        done = subprocess.run([binary, *arguments, "--json"], cwd=folder, check=True, stdout=subprocess.PIPE)
        return json.loads(done.stdout)

    @contextlib.contextmanager
    def node(*arguments):
        command = [binary, "join", *arguments, "--bind", "127.0.0.1", "--page-port", "0", "--no-port-mapping"]
        with subprocess.Popen(command, cwd=folder, stdout=subprocess.DEVNULL) as process:
            try:
                yield
            finally:
                process.kill()

    settings = [f"--set={setting}" for setting in MODEL]
    address = f"127.0.0.1:{free_port()}"
    invite = run("init", "run", "--data", CORPUS, "--address", address, *settings)["invite"]
    with contextlib.ExitStack() as running:
        running.enter_context(node("--key", "run", "--found", "--dir", "founder"))
        for name in ("second", "third"):
            running.enter_context(node(invite, "--dir", name, "--port", "0", "--host-only"))
        with hivemesh.connect(invite) as swarm:
            eventually(lambda: (saved := swarm.saved("trunk.0")) and saved.version.step >= 40, timeout_s=300)
        run("export", "model", "--invite", invite, "--dtype", "f32")
    return folder / "model", run("eval", "model", "--held-out", HELD_OUT)["bits_per_token"]


def test_the_loss_in_pytorch_matches_eval(exported):
    folder, expected = exported
    model, text = load_export(folder).to(DEVICE), torch.tensor(list(HELD_OUT.read_bytes()), device=DEVICE)
    assert expected < 7, "an untrained model would agree with anything"
    assert model.bits_per_token(text) == pytest.approx(expected, abs=0.001)

    # The agreement is worth something only if the experts count.
    for layer in model.layers:
        layer.outputs = torch.nn.ParameterList(map(torch.zeros_like, layer.outputs))
    assert model.bits_per_token(text) != pytest.approx(expected, abs=0.01)


def test_the_loaded_model_can_be_trained_further(exported):
    model = load_export(exported[0]).to(DEVICE)
    logits = model(torch.randint(256, (2, 9), device=DEVICE))
    logits.logsumexp(2).sum().backward()
    assert logits.shape == (2, 9, 256)
    assert model.embedding.grad.any() and model.layers[0].trunk["gate"].grad.any()


def test_a_folder_that_is_not_an_export_is_named(tmp_path):
    with pytest.raises(ValueError, match="a folder that `hivemesh export` wrote"):
        load_export(tmp_path)
