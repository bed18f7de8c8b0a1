"""PyTorch trainers against 64 hosts of one expert each, on emulated home links. Needs root.

    python home_links.py HOMELINKS HIVEMESH [--bits 8] [--seed 1]

HOMELINKS is a link emulator that gives each host a network namespace, and HIVEMESH a release build. It
measures the first 100 s, the next minute, and the 30 s after 6 hosts vanish, and prints JSON.
"""

import argparse
import contextlib
import json
import os
import random
import subprocess
import sys
import tempfile
import threading
import time

LINK_SEED = 102
HOSTS, TRAINERS, VANISHING = range(1, 65), range(65, 69), 6
# 2 x 128 x 512 = 131,072 parameters an expert.
MODEL = ["layers=1", "grid=[8,8]", "expert_width=128", "expert_hidden=512", "top_k=2", "dense_params=1024"]
OUTCOMES = ["ok", "busy", "congested", "timeout", "expired", "stale", "moved", "unavailable"]
# A swarm saves young experts every few seconds, which costs bytes that a long run doesn't pay.
YOUNG_S, CALM_S, DEAD_S = 100, 60, 30


def train(invite, bits, lanes, tokens):
    """Fits a fixed random function, routed by token, and reports its visits whenever it reads a line."""
    import torch

    import hivemesh
    from hivemesh.torch import RemoteMoE

    def lane(moe):
        optimizer = torch.optim.Adam(moe.parameters(), 1e-3)
        while True:
            x = torch.randn(tokens, moe.width)
            moe.swarm.wait_for_link()
            with contextlib.suppress(hivemesh.CallError):
                (moe(x) - (x @ teacher).tanh()).square().mean().backward()
                optimizer.step()
            optimizer.zero_grad()

    torch.set_num_threads(1)
    swarm = hivemesh.connect(invite, bits=bits)
    swarm.wait_for_experts(timeout_s=120)
    teacher = torch.randn(128, 128, generator=torch.Generator().manual_seed(0)) / 128**0.5
    layers = [RemoteMoE(swarm, partial_gradients=True) for _ in range(lanes)]
    for moe in layers:
        threading.Thread(target=lane, args=[moe], daemon=True).start()
        time.sleep(2 / lanes)
    for _ in sys.stdin:
        counts = {name: sum(getattr(moe.visits, name) for moe in layers) for name in ("asked", "learned")}
        owners = {swarm.lookup(expert)[0] for expert in swarm.live_experts()}
        counts |= {name: swarm.outcomes().get(name, 0) for name in OUTCOMES}
        print(json.dumps({**counts, "t": time.monotonic(), "owners": len(owners)}), flush=True)
    os._exit(0)


class Bench:
    """The emulator, and the processes in its namespaces."""

    def __init__(self, arguments, stack):
        self.arguments, self.stack, self.prefix = arguments, stack, arguments.prefix
        self.folder = stack.enter_context(tempfile.TemporaryDirectory())
        up = ["up", "-n", TRAINERS[-1] + 1, "--seed", LINK_SEED, "--prefix", self.prefix, "--realtime"]
        emulator = stack.enter_context(
            subprocess.Popen(map(str, [arguments.homelinks, *up]), stdout=subprocess.PIPE)
        )
        stack.callback(emulator.terminate)
        assert json.loads(emulator.stdout.readline())["ready"]
        self.links = self.control("links")["hosts"]

    def control(self, *words):
        command = [self.arguments.homelinks, "ctl", "--prefix", self.prefix, *words]
        return json.loads(subprocess.check_output(command))

    def start(self, host, *command, **pipes):
        command = ["ip", "netns", "exec", f"{self.prefix}{host}", *map(str, command)]
        process = self.stack.enter_context(subprocess.Popen(command, cwd=self.folder, text=True, **pipes))
        self.stack.callback(process.kill)
        return process

    def start_hosts(self):
        binary, address = self.arguments.hivemesh, self.links[HOSTS[0]]["ip"]
        settings = [f"--set={each}" for each in MODEL]
        init = [binary, "init", "run", "--json", "--open", "--address", address, *settings]
        self.invite = json.loads(subprocess.check_output(init, cwd=self.folder))["invite"]
        self.hosts = {}
        for host in HOSTS:
            way_in = ["--key", "run", "--found"] if host == HOSTS[0] else [self.invite]
            join = [binary, "join", *way_in, "--dir", host, "--no-port-mapping"]
            self.hosts[host] = self.start(host, *join, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def start_trainers(self):
        settings = [self.invite, self.arguments.bits, self.arguments.lanes, self.arguments.tokens]
        command = [sys.executable, os.path.abspath(__file__), "train", *settings]
        self.trainers = [
            self.start(host, *command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) for host in TRAINERS
        ]

    def sample(self):
        for trainer in self.trainers:
            print(file=trainer.stdin, flush=True)
        return [json.loads(trainer.stdout.readline()) for trainer in self.trainers], self.control("stats")[
            "hosts"
        ]

    def measure(self, span_s):
        before, sent_before = self.sample()
        time.sleep(span_s)
        after, sent_after = self.sample()
        gains = [{key: new[key] - old[key] for key in new} for old, new in zip(before, after, strict=True)]
        rates = [gain["learned"] / 2 / gain["t"] for gain in gains]
        learned, asked = (sum(gain[key] for gain in gains) for key in ("learned", "asked"))
        sent = [new["tx_bytes"] - old["tx_bytes"] for old, new in zip(sent_before, sent_after, strict=True)]
        return {
            "tokens_per_s": round(sum(rates) / len(rates)),
            "by_trainer": [round(rate) for rate in rates],
            "wire_bytes_per_visit": round(sum(sent) / learned),
            "of_which_from_trainers": round(sum(sent[host] for host in TRAINERS) / learned),
            "learned_share": round(learned / asked, 3),
            "calls": {name: count for name in OUTCOMES if (count := sum(gain[name] for gain in gains))},
            "hosts_with_experts": before[0]["owners"],
        }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("homelinks", type=os.path.abspath)
    parser.add_argument("hivemesh", type=os.path.abspath)
    parser.add_argument("--bits", type=int, default=8)
    parser.add_argument("--lanes", type=int, default=8, help="batches in flight on each trainer")
    parser.add_argument("--tokens", type=int, default=2048, help="in each batch")
    parser.add_argument("--seed", type=int, default=1, help="picks the hosts that vanish")
    parser.add_argument("--prefix", default="pybench", help="of the namespaces' names")
    arguments = parser.parse_args()

    with contextlib.ExitStack() as stack:
        bench = Bench(arguments, stack)
        bench.start_hosts()
        bench.start_trainers()
        young = bench.measure(YOUNG_S)
        calm = bench.measure(CALM_S)

        vanishing = sorted(random.Random(arguments.seed).sample(HOSTS, VANISHING))
        bench.control("blackhole", ",".join(map(str, vanishing)))
        for host in vanishing:
            bench.hosts[host].kill()
        dead = bench.measure(DEAD_S)
        report = {
            "young": young,
            "calm": calm,
            "dead": dead,
            "kept_share": round(dead["tokens_per_s"] / calm["tokens_per_s"], 3),
            "trainers_up_mbps": [round(bench.links[host]["up_mbps"], 1) for host in TRAINERS],
            "emulator_lag": bench.control("lag"),
        }
        print(json.dumps(report))


if __name__ == "__main__":
    if sys.argv[1:2] == ["train"]:
        train(sys.argv[2], *map(int, sys.argv[3:]))
    else:
        main()
