"""Has a release write the folders that later releases must open: make.py PROGRAM DISK_FORMAT

Each story goes to format-N-STORY.tar.zst beside this file. Besides the nodes' folders and the organiser's
`run`, it holds what that release itself exported: `saved`, and `snapshot-ID` for each snapshot. It needs
`tar` and `zstd`.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

MODEL = "grid=[2,2] layers=1 context=16 width=8 heads=1 head_width=8 expert_width=8 expert_hidden=16"
# Below the ports that the tests choose from, since the folders remember them.
FIRST_PORT = 9401
CENTURY_S = 100 * 365 * 86_400
PATIENCE_S = 600
ENVIRONMENT = {
    **os.environ,
    "HIVEMESH_NO_PORT_MAPPING": "1",
    "HIVEMESH_BACK_OFF": "never",
    "NO_PROXY": "127.0.0.1",
}


class Swarm:
    def __init__(self, program: Path, folder: Path, disk_format: int) -> None:
        self.program, self.folder, self.disk_format = program, folder, disk_format
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}

    def attempt(self, line: str) -> subprocess.CompletedProcess[str]:
        command = [str(self.program), *line.split()]
        return subprocess.run(command, cwd=self.folder, env=ENVIRONMENT, capture_output=True, text=True)

    def run(self, line: str) -> str:
        done = self.attempt(line)
        if done.returncode != 0:
            raise RuntimeError(f"{line}: {done.stderr}")
        return done.stdout

    def status(self, name: str) -> Any:
        return json.loads(self.attempt(f"status --json --dir {name}").stdout or "{}").get("node")

    def start(self, number: int, flags: str) -> None:
        name = f"node{number}"
        address = f"--bind 127.0.0.1 --port {FIRST_PORT + number} --page-port 0"
        line = f"join {flags} --dir {name} {address} --cpu-cores 0.2"
        self.nodes[name] = subprocess.Popen([self.program, *line.split()], cwd=self.folder, env=ENVIRONMENT)
        until(lambda: self.status(name))

    def kill(self) -> None:
        for node in self.nodes.values():
            node.kill()
        for node in self.nodes.values():
            node.wait()

    def saved_versions(self) -> Any:
        if self.attempt("export saved --dir node0").returncode != 0:
            return None
        return json.loads((self.folder / "saved/versions.json").read_text())

    def found(self) -> str:
        """In format 2 the founder restarts while it is alone, which makes its certificates skip numbers."""
        animals = ["cat", "dog", "hen", "fox", "owl"]
        lines = (f"the {animals[n % 5]} saw the {animals[n * n // 7 % 5]}\n" for n in range(40_000))
        (self.folder / "text").write_text("".join(lines))
        sizes = " ".join(f"--set {size}" for size in MODEL.split())
        made = json.loads(self.run(f"init run --address 127.0.0.1:{FIRST_PORT} --data text {sizes} --json"))
        # No snapshot is taken by the hour, and none expires.
        run_file = self.folder / "run/run.toml"
        kept = [line for line in run_file.read_text().splitlines() if not line.startswith("tiers =")]
        kept = [
            f"tiers = []\nkeep_ordered_s = {CENTURY_S}" if "keep_ordered_s =" in line else line
            for line in kept
        ]
        run_file.write_text("\n".join(kept) + "\n")
        for _ in range(2 if self.disk_format == 2 else 1):
            self.kill()
            self.start(0, "--key run --found")
            until(lambda: self.status("node0")["custody"]["owned"])
        return str(made["invite"])

    def train(self) -> None:
        """Five members take two snapshots, train on, and are paused with everything saved."""
        invite = self.found()
        for number in range(1, 5):
            self.start(number, invite)
        for _ in range(2):
            self.save_again()
            self.run("order --key run snapshot --dir node0")
        self.save_again()
        self.run("order --key run pause --dir node0")
        time.sleep(30)
        until(lambda: all(self.status(name)["custody"]["unsaved_age_s"] == 0 for name in self.nodes))
        for snapshot in json.loads(self.run("snapshots --json --dir node0")):
            self.run(f"export snapshot-{snapshot['id']} --snapshot {snapshot['id']} --dir node0")
        until(self.saved_versions)

    def save_again(self) -> None:
        time.sleep(20)
        until(self.saved_versions)
        before = self.saved_versions()
        until(
            lambda: all(now > before.get(part, []) for part, now in (self.saved_versions() or before).items())
        )

    def train_and_leave(self) -> None:
        """They leave one by one, the founder first, so the council shrinks to the last."""
        self.train()
        for name, node in self.nodes.items():
            self.attempt(f"leave --dir {name}")
            node.wait()


def until(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError
        time.sleep(1)


def main() -> None:
    program, disk_format = Path(sys.argv[1]).resolve(), int(sys.argv[2])
    stories = {"alone": Swarm.found, "blackout": Swarm.train, "left": Swarm.train_and_leave}
    for story, play in stories.items():
        with tempfile.TemporaryDirectory() as folder:
            swarm = Swarm(program, Path(folder), disk_format)
            try:
                play(swarm)
            finally:
                swarm.kill()
            archive = Path(__file__).resolve().with_name(f"format-{disk_format}-{story}.tar.zst")
            kept = sorted(set(os.listdir(folder)) - {"text"})
            subprocess.run(["tar", "-I", "zstd -19", "-cf", archive, *kept], cwd=folder, check=True)


if __name__ == "__main__":
    main()
