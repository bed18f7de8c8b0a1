#!/usr/bin/env python3
"""Trains `tiny` on five honest nodes, and checks that the export is the model that was trained.

It uses the public commands alone, on loopback. 300 million tokens take about an hour on five cores. It exits with 0 if

- at each comparison the export's loss is within 0.03 bits of what trainers get with those weights on the same text,
- the export's mean loss over each quarter of the run is no higher than over the one before, and
- from each comparison to the next, each host's experts learn from three quarters of the rows sent to them.

For a comparison the learning rate is 0. The weights then stand still, while the trainers go on under their usual load.
"""

import argparse
import json
import math
import random
import struct
import subprocess
import sys
import time
from pathlib import Path
from statistics import mean

GAP_BITS_MAX = 0.03
LEARNED_SHARE_MIN = 0.75
NODES, SLOW_NODES = 5, 2
CONTEXT = 64
SCORE_EVERY_S = 20
PATIENCE_S = 600
ATTEMPTS = 5


class Swarm:
    def __init__(self, options):
        self.options, self.nodes, self.began = options, {}, time.time()
        #: What was counted while the rate was 0, or before this run.
        self.idle_tokens = 0
        #: For each host, the rows sent and learned from when `learned_shares` was last called.
        self.rows = [(0, 0)] * NODES

    def say(self, words):
        print(f"{time.time() - self.began:5.0f} s  {words}", flush=True)

    def run(self, *words):
        command = [self.options.hivemesh, *map(str, words), "--json"]
        return json.loads(subprocess.check_output(command, cwd=self.options.out, timeout=PATIENCE_S))

    def found(self):
        text, out = self.options.data.read_bytes(), self.options.out
        (out / "text.txt").write_bytes(text[: len(text) * 98 // 100])
        # Whole contexts, so that trainers and `eval` cut the held-out text into the same windows.
        scored = self.options.held_out_windows * CONTEXT
        held_out = text[len(text) * 98 // 100 :].decode("ascii", "ignore")[: scored + 1]
        if len(held_out) <= scored:
            sys.exit("the text is too short: give at least 2 MB")
        (out / "held-out.txt").write_text(held_out)
        model = ["--from", self.options.start] if self.options.start else ["--set", "grid=[4,4,4]"]
        address = f"127.0.0.1:{random.randrange(10_000, 30_000)}"
        made = self.run(
            "init", "run", "--data", "text.txt", "--held-out", "held-out.txt", "--address", address, *model
        )
        before, found, after = (out / "run/run.toml").read_text().partition("every_s = 120\ntokens = 4096")
        assert found, "the run file's [validation] has changed"
        (out / "run/run.toml").write_text(f"{before}every_s = {SCORE_EVERY_S}\ntokens = {scored}{after}")

        for index in range(NODES):
            if self.options.slow_mbps and index == NODES - SLOW_NODES:
                self.until("the others train", lambda node: node and node["progress"]["tokens"])
                time.sleep(self.options.slow_late_s)
            name, how = (
                f"node{index}",
                [made["invite"], "--port", "0"] if index else ["--key", "run", "--found"],
            )
            flags = f"--dir {name} --bind 127.0.0.1 --page-port 0 --no-port-mapping --cpu-cores 1"
            if self.options.slow_mbps:
                flags += f" --upload-mbps {self.options.slow_mbps if index >= NODES - SLOW_NODES else 50}"
            with open(out / f"{name}.log", "w") as log:
                command = [self.options.hivemesh, "join", *how, *flags.split()]
                self.nodes[name] = subprocess.Popen(command, cwd=out, stdout=log, stderr=log)
            time.sleep(2)
        self.until("every node counts tokens", lambda node: node and node["progress"]["tokens"])
        if self.options.start:
            self.idle_tokens = self.progress()["tokens"]

    def statuses(self):
        return [self.run("status", "--dir", name)["node"] for name in self.nodes]

    def progress(self):
        return self.run("status", "--dir", "node0")["node"]["progress"]

    def tokens(self):
        return self.progress()["tokens"] - self.idle_tokens

    def until(self, what, holds):
        end = time.time() + PATIENCE_S
        while not all(map(holds, self.statuses())):
            if time.time() > end:
                sys.exit(f"FAILED: waited in vain until {what}")
            time.sleep(1)

    def order(self, *words):
        command = [self.options.hivemesh, "order", "--key", "run", "--dir", "node0", *map(str, words)]
        subprocess.check_output(command, cwd=self.options.out, timeout=PATIENCE_S)

    def export(self):
        """The export's loss, its routing biases, and the bytes of all its other tensors."""
        self.run("export", "model", "--dir", "node0", "--dtype", "f32")
        folder, tensors = self.options.out / "model", {}
        for path in [folder / "model.safetensors", *folder.glob("hivemesh.factors")]:
            file = path.read_bytes()
            start = 8 + int.from_bytes(file[:8], "little")
            for name, one in json.loads(file[8:start]).items():
                if name[0] != "_" and not name.endswith("e_score_correction_bias"):
                    tensors[name] = file[start + one["data_offsets"][0] : start + one["data_offsets"][1]]
        biases = [bias for (bias,) in struct.iter_unpack("<f", tensors.pop("routing.bias"))]
        return self.run("eval", "model")["bits_per_token"], biases, tensors

    def score_both(self):
        """The export's loss and the trainers', unless the weights moved meanwhile."""
        (_, _, weights), since = self.export(), time.time() + SCORE_EVERY_S / 2

        def scores(progress):
            points = [
                point for point in progress["curve"] if point["unix_s"] > since and point["scorers"] >= 3
            ]
            return [point["bits_per_token"] for point in points]

        self.until("the trainers have scored it", lambda node: scores(node["progress"]))
        trained, (exported, _, weights_after) = scores(self.progress())[-1], self.export()
        if weights_after == weights:
            return exported, trained
        self.say("the weights still moved")

    def learned_shares(self) -> list[float]:
        """For each host that has been sent rows since the last call, the share that it learned from."""
        before = self.rows
        self.rows = [(node["host"]["rows_sent"], node["host"]["rows_learned"]) for node in self.statuses()]
        rows = [(now[0] - then[0], now[1] - then[1]) for now, then in zip(self.rows, before, strict=True)]
        self.say("rows learned from, by host: " + ", ".join(f"{learned} of {sent}" for sent, learned in rows))
        return [learned / sent for sent, learned in rows if sent]

    def compare(self):
        """The export's loss less the trainers', for the same weights."""
        self.order("pause")
        self.until(
            "all is saved",
            lambda node: (
                node["train"]["idle_s"] > 5 and node["run_paused"] and not node["custody"]["unsaved_age_s"]
            ),
        )
        self.order("rate", 0)
        self.until("the rate is 0", lambda node: node["rate_scale"] == 0)
        tokens = self.tokens()
        self.order("resume")
        # The served weights may take a few steps to catch up with the optimizer's.
        exported, trained = next(
            filter(None, (self.score_both() for _ in range(ATTEMPTS))), (math.nan, math.nan)
        )
        self.order("rate", 1)
        self.idle_tokens += self.tokens() - tokens
        self.say(
            f"with the same weights: trainers {trained:.4f}, export {exported:.4f}, gap {exported - trained:+.4f}"
        )
        return exported - trained


def long_run(swarm, options):
    swarm.found()
    quarters, gaps, shares = [[], [], [], []], [], []
    while len(gaps) < options.comparisons:
        time.sleep(options.sample_s)
        tokens, (exported, biases, _) = swarm.tokens(), swarm.export()
        quarters[min(3, max(0, int(4 * tokens / options.tokens)))].append(exported)
        nodes = swarm.statuses()
        scores = [
            point["bits_per_token"] for point in nodes[0]["progress"]["curve"] if point["bits_per_token"]
        ]
        swarm.say(
            f"{tokens / 1e6:5.1f}M tokens: export {exported:.3f}, curve {scores[-1] if scores else math.nan:.3f};"
            f" biases {min(biases):.2f} to {max(biases):.2f}, mean {mean(biases):.2f};"
            f" pressure to {max(node['host']['pressure'] for node in nodes):.2f}; {len(nodes[0]['suspects'])} accused"
        )
        if tokens >= options.tokens * (len(gaps) + 1) / options.comparisons:
            gaps.append(swarm.compare())
            shares.append(min(swarm.learned_shares()))

    means = [mean(quarter) if quarter else math.nan for quarter in quarters]
    return {
        f"the export less the trainers: {', '.join(f'{gap:+.4f}' for gap in gaps)}": all(
            abs(gap) <= GAP_BITS_MAX for gap in gaps
        ),
        f"the quarters' means: {', '.join(f'{one:.4f}' for one in means)}": all(
            map(float.__ge__, means, means[1:])
        ),
        f"the least share of a host's rows learned from: {', '.join(f'{one:.3f}' for one in shares)}": (
            min(shares) >= LEARNED_SHARE_MIN
        ),
    }


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("hivemesh", type=lambda path: Path(path).resolve(), help="the program")
    parser.add_argument("data", type=lambda path: Path(path).resolve(), help="plain text to train on")
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument("--tokens", type=float, default=300e6)
    parser.add_argument("--comparisons", type=int, default=8, help="spread evenly over the run")
    parser.add_argument("--sample-s", type=float, default=30, help="between exports")
    parser.add_argument("--held-out-windows", type=int, default=256, help="give fewer with slow nodes")
    parser.add_argument("--slow-mbps", type=float, help="two nodes have this uplink, and the others 50")
    parser.add_argument("--slow-late-s", type=float, default=20, help="they join this long into the training")
    parser.add_argument(
        "--from", dest="start", type=lambda path: Path(path).resolve(), help="an export to start from"
    )
    options = parser.parse_args()
    options.out.mkdir(parents=True)
    swarm = Swarm(options)
    try:
        findings = long_run(swarm, options)
    finally:
        for node in swarm.nodes.values():
            node.kill()
    for finding, holds in findings.items():
        print("ok    " if holds else "FAILED", finding)
    return not all(findings.values())


if __name__ == "__main__":
    sys.exit(main())
