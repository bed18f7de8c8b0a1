"""A program that has slept hears from its hosts one by one."""

import contextlib
import json
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest
from commands import Workspace
from conftest import eventually

EVALUATOR = """
import sys, time, torch, hivemesh
from hivemesh.torch import RemoteMoE
swarm = hivemesh.connect(sys.argv[1], bits=32)
swarm.wait_for_experts()
torch.set_grad_enabled(False)
moe, x = RemoteMoE(swarm), torch.randn(256, 32)
first = moe.submit(x).experts()
print(flush=True)
input()
time.sleep(0.5)
while True:
    try:
        chosen = moe.submit(x).experts()
        print(int(((chosen != first) & (chosen >= 0)).sum()))
        break
    except hivemesh.CallError:
        time.sleep(0.05)
"""


@pytest.mark.skipif(sys.platform != "linux", reason="it needs SIGSTOP")
def test_a_layer_that_wakes_gives_no_token_to_another_expert(binary: Path, tmp_path: Path) -> None:
    space = Workspace(binary, tmp_path)
    space.init(settings=["layers=1", "grid=[4,4]", "expert_width=32", "dense_params=4096"])
    invite = (tmp_path / "run/invite.txt").read_text().strip()
    with contextlib.ExitStack() as running:
        running.enter_context(space.node("--key=run", "--found", "--dir=founder"))
        hosts = [running.enter_context(space.node(invite, f"--dir={host}", "--port=0")) for host in range(3)]

        def hosts_an_expert() -> bool:
            status = json.loads(space.attempt("status", "--json", "--dir=2").stdout or "{}")
            return bool(status.get("node")) and any(
                one["part"] < 16 for one in status["node"]["host"]["parts"]
            )

        eventually(hosts_an_expert, pause_s=0.5)
        command = [sys.executable, "-c", EVALUATOR, invite]
        program = running.enter_context(
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        )
        running.callback(program.kill)
        assert program.stdout and program.stdout.readline()
        program.send_signal(signal.SIGSTOP)
        time.sleep(40)
        # One host is as late to answer as it would be on a far link.
        hosts[2].send_signal(signal.SIGSTOP)
        program.send_signal(signal.SIGCONT)
        resume = threading.Timer(2, hosts[2].send_signal, [signal.SIGCONT])
        resume.start()
        assert program.communicate(b"\n", timeout=60)[0] == b"0\n"
        resume.join()
