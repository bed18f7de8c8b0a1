"""Running the `hivemesh` program, to get exports as users do."""

import contextlib
import json
import socket
import subprocess

import torch
from conftest import TEXTS, eventually

CORPUS = TEXTS / "source.txt.gz"


def free_port(kind=socket.SOCK_DGRAM):
    with socket.socket(type=kind) as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def nemotron_h(state=0, mixers=("M", "*")):
    mamba = f"{{heads=4,head_width=16,state={state}}}"
    return f'architecture={{kind="nemotron_h",mixers={json.dumps(mixers)},mamba={mamba},routed_scale=2.3}}'


class Workspace:
    def __init__(self, binary, folder):
        self.binary, self.folder = binary, folder

    def attempt(self, *words):
        command = [self.binary, *map(str, words)]
        return subprocess.run(command, cwd=self.folder, capture_output=True, text=True)

    def run(self, *words):
        done = self.attempt(*words)
        assert done.returncode == 0, done.stderr
        return done

    def refusal(self, *words):
        done = self.attempt(*words)
        assert done.returncode != 0, done.stdout
        return done.stderr

    def logits(self, model, prompt):
        return torch.tensor(json.loads(self.run("generate", model, "--prompt", prompt, "--logits").stdout))

    def init(self, *flags, settings=()):
        settings = [f"--set={setting}" for setting in settings]
        return self.run("init", "run", f"--address=127.0.0.1:{free_port()}", *flags, *settings)

    @contextlib.contextmanager
    def node(self, *arguments):
        command = [self.binary, "join", *arguments, "--bind=127.0.0.1", "--page-port=0", "--no-port-mapping"]
        with subprocess.Popen(command, cwd=self.folder, stdout=subprocess.DEVNULL) as process:
            try:
                yield process
            finally:
                process.kill()

    @contextlib.contextmanager
    def swarm(self, *flags, hosts=0):
        """Founds the run, and waits until it can be exported to `model`."""
        with contextlib.ExitStack() as running:
            running.enter_context(self.node("--key=run", "--found", "--dir=founder", *flags))
            invite = (self.folder / "run/invite.txt").read_text().strip()
            for host in range(hosts):
                running.enter_context(self.node(invite, f"--dir=host{host}", "--port=0", "--host-only"))
            eventually(lambda: self.export() is not None, pause_s=0.5)
            yield

    def export(self):
        """The versions of the parts, or `None` if it failed."""
        if self.attempt("export", "model", "--dir=founder", "--dtype=f32").returncode == 0:
            return json.loads((self.folder / "model/versions.json").read_text())
