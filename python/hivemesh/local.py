"""A small swarm inside this process."""

from __future__ import annotations

import json
import os
import shutil
import tempfile
import weakref
from pathlib import Path

from ._native import LocalNode
from .swarm import connect

# A save needs 3 peers.
NODES_MIN = 3
FORMING_S = 120.0


def local_swarm(nodes: int = 4, *, preset: str = "tiny", **model: object) -> LocalSwarm:
    """Starts real nodes on loopback, each on a thread of its own, and waits until they serve every expert.

    `model` overrides the preset as a run file's `[model]` does, for example `layers=2, grid=[2, 4],
    expert_width=32, dense_params=10_000`. Use the result in a `with` block, or close it.
    """
    if nodes < NODES_MIN:
        raise ValueError(f"a swarm needs at least {NODES_MIN} nodes to save anything, not {nodes}")
    # TOML writes numbers, strings and lists of them as JSON does.
    settings = [f"{key} = {json.dumps(value)}" for key, value in {"preset": preset, **model}.items()]
    return LocalSwarm(nodes, "\n".join(['name = "local"', "[model]", *settings]))


class LocalSwarm:
    """Made by `local_swarm`. Its nodes host experts and shards, and leave the training to you."""

    def __init__(self, nodes: int, run_file: str) -> None:
        root = tempfile.mkdtemp(prefix="hivemesh-")
        self._nodes: dict[str, LocalNode] = {}
        self._process = os.getpid()
        self._remove = weakref.finalize(self, _remove_if_own, root, self._process)
        try:
            folders = [Path(root, str(index)) for index in range(nodes)]
            founder = LocalNode.found(folders[0], run_file)
            self._nodes[founder.id] = founder
            for folder in folders[1:]:
                node = founder.invite_another(folder)
                self._nodes[node.id] = node
            with connect(self.invite) as swarm:
                swarm.wait_for_experts(timeout_s=FORMING_S)
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> LocalSwarm:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @property
    def invite(self) -> str:
        """For `connect`, or for the `hivemesh` commands on this machine."""
        return LocalNode.invite(list(self._nodes.values()))

    @property
    def nodes(self) -> list[str]:
        """The ids of the running nodes."""
        return list(self._nodes)

    def kill(self, node: str) -> None:
        """Crashes a node, to see what becomes of its experts."""
        if node not in self._nodes:
            raise ValueError(f"{node!r} is not one of this swarm's running nodes")
        self._nodes.pop(node).kill()

    def close(self) -> None:
        """Stops every node and deletes what they saved."""
        if os.getpid() != self._process:  # In a child of `fork`, they are still the parent's.
            return
        for node in self.nodes:
            self.kill(node)
        self._remove()


def _remove_if_own(folder: str, process: int) -> None:
    """A child of `fork` runs its parent's finalizers when it exits."""
    if os.getpid() == process:
        shutil.rmtree(folder, ignore_errors=True)
