"""What a program sees when the organiser rolls the model back."""

import contextlib
import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
import torch
from commands import Workspace
from conftest import eventually
from torch import nn

import hivemesh
from hivemesh.torch import SharedParameters

SIZE, EXPERTS = 65536, 4


class Run:
    """Six nodes, with a snapshot in which every shared parameter is positive."""

    def __init__(self, space: Workspace, running: contextlib.ExitStack) -> None:
        space.init(settings=[f"dense_params={SIZE}", "layers=1", "grid=[2,2]"])
        invite = (space.folder / "run/invite.txt").read_text().strip()
        self.space = space
        self.nodes = {f"n{at}": running.enter_context(contextlib.ExitStack()) for at in range(6)}
        for name, node in self.nodes.items():
            flags = ["--key=run", "--found"] if name == "n0" else [invite, "--port=0"]
            node.enter_context(space.node(*flags, f"--dir={name}"))
        eventually(lambda: len(self.owners()) > 2, pause_s=0.5)
        swarm = running.enter_context(hivemesh.connect(invite))
        self.weights = nn.Parameter(torch.zeros(SIZE))
        self.shared = SharedParameters(swarm, [self.weights], timeout_s=120)
        self.train(1)
        self.snapshot = self.order("snapshot").split()[-1]

    def order(self, *words: str) -> str:
        return str(self.space.run("order", "--key=run", "--dir=n0", *words).stdout)

    def owners(self) -> list[str]:
        def serves_a_shard(name: str) -> bool:
            status = json.loads(self.space.attempt("status", f"--dir={name}", "--json").stdout or "{}")
            parts = (status.get("node") or {}).get("host", {}).get("parts", [])
            return any(one["part"] >= EXPERTS and one["serving"] for one in parts)

        return [name for name in self.nodes if serves_a_shard(name)]

    def train(self, sign: int) -> None:
        def has_crossed() -> bool:
            self.weights.grad = torch.full((SIZE,), -float(sign))
            self.shared.step(tokens=4096)
            return bool((sign * self.weights > 0.02).all())

        eventually(has_crossed)


@pytest.fixture
def run(binary: Path, tmp_path: Path) -> Iterator[Run]:
    with contextlib.ExitStack() as running:
        yield Run(Workspace(binary, tmp_path), running)


def test_a_pull_is_never_from_both_sides_of_a_rollback(run: Run) -> None:
    run.train(-1)
    # One shard can't go back, so its old weights go on answering.
    files = [file for kind in ("snapshot", "copies") for file in run.space.folder.glob(f"n*/store/{kind}-*")]
    for file in files:
        if str(EXPERTS) in file.name.split("-")[2:]:
            file.unlink(missing_ok=True)
    order = [str(run.space.binary), "order", "--key=run", "--dir=n0", "rollback", run.snapshot]

    def is_refused() -> bool:
        try:
            run.shared.pull()
        except hivemesh.Moved as error:
            return "reached only some shards" in str(error)
        assert len(run.weights.sign().unique()) == 1, "it has loaded both sides"
        return False

    with subprocess.Popen(order, cwd=run.space.folder) as rollback:
        try:
            eventually(is_refused)
        finally:
            rollback.kill()


def test_a_step_raises_if_it_keeps_a_shard_from_before_a_rollback(run: Run) -> None:
    run.train(-1)
    run.order("rollback", run.snapshot)
    spared = run.owners()[0]
    for name in set(run.nodes) - {spared}:
        run.nodes[name].close()
    with pytest.raises(hivemesh.CallError, match="still have older values"):
        run.shared.step(tokens=4096)
