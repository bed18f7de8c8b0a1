"""Drills for a run that stops itself, or is told to finish. Each gets a `Bench`."""

import json
import time

from strict.bench import Bench, LocalNode, wait
from strict.run_drills import _bits, _export, _snapshots

SCORE_EVERY_S = 10


def _three_trainers(bench: Bench, rate: float = 1.0) -> list[LocalNode]:
    """And two hosts, in a run with no planned end that scores itself often. An order cancels the run file's `rate`."""
    founder: LocalNode = bench.init()
    file = bench.key / "run.toml"
    file.write_text(file.read_text().replace("every_s = 120\n", f"every_s = {SCORE_EVERY_S}\n"))
    file.write_text(file.read_text().replace("\nrate = 1.0\n", f"\nrate = {rate}\n"))
    nodes: list[LocalNode] = bench.swarm(3, founder=founder)
    bench.must("order", "--key", bench.key, "--dir", founder.folder, "rate", 1 / rate)
    bench.must("limits", "--cpu-cores", 0.3, "--dir", founder.folder)
    return nodes + [LocalNode(bench, f"trainer{index}").start(bench.invite, "--cpu-cores", 0.3) for index in (1, 2)]


def _trains(nodes: list[LocalNode], seconds: float) -> bool:
    before = [node.inner("train", "tokens") or 0 for node in nodes]
    time.sleep(seconds)
    return [node.inner("train", "tokens") or 0 for node in nodes] != before


def _blackout(bench: Bench, nodes: list[LocalNode]) -> None:
    bench.close()
    for node in nodes:
        node.start()
    wait(lambda: all(node.hosts() for node in nodes), 120)


def diverges(bench: Bench) -> None:
    """The rate is raised a hundredfold. The run must stop, outlast a blackout so, and go back."""
    nodes = _three_trainers(bench, rate=10.0)

    def order(*words: object) -> None:
        bench.must("order", "--key", bench.key, "--dir", nodes[0].folder, *words)

    def all_say_so() -> bool:
        return all(any("diverged" in trouble for trouble in node.status().get("troubles", ())) for node in nodes)

    time.sleep(50)
    order("snapshot")
    good = _snapshots(nodes[0])[-1]
    good_bits = _bits(bench, _export(bench, nodes[1], "good", "--snapshot", good))
    bench.need("P82", _trains(nodes, 3 * SCORE_EVERY_S), "a sound run trains")
    order("rate", 10)
    stopped = wait(all_say_so, 20 * SCORE_EVERY_S)
    bits = _bits(bench, _export(bench, nodes[1], "ruined"))
    bench.need("P82", stopped, "every member says that the run has diverged", good_bits, bits)
    time.sleep(10)
    bench.need("P82", not _trains(nodes, 20), "nobody trains")
    order("snapshot")
    _blackout(bench, nodes)
    bench.need("P82", wait(all_say_so, 30) and not _trains(nodes, 20), "it is still stopped after a blackout")
    listed = json.loads(bench.must("snapshots", "--json", "--dir", nodes[1].folder))
    best = [str(entry["id"]) for entry in listed if entry["best"]]
    bench.need("P83", best == [good], "the snapshot from before is the best", best, good)
    order("pause")
    order("rollback", good)
    order("resume")
    goes_on = wait(lambda: _trains(nodes, 5), 60)
    time.sleep(7 * SCORE_EVERY_S)
    bits = _bits(bench, _export(bench, nodes[1], "model"))
    bench.need("P82", goes_on and _trains(nodes, 10) and bits < good_bits, "it learns again after a rollback", bits)


def finishes(bench: Bench) -> None:
    """A run with no planned end is told to finish, and every member crashes as that order returns."""
    nodes = _three_trainers(bench)
    time.sleep(60)
    before = nodes[0].inner("progress", "tokens")
    bench.must("order", "--key", bench.key, "--dir", nodes[0].folder, "finish", "--tokens", before)
    _blackout(bench, nodes)
    rates = []

    def finished() -> bool:
        rates.append(nodes[0].inner("progress", "rate"))
        return all(node.status().get("state") == "finished" for node in nodes)

    bench.need("P84", wait(finished, 300), "every member says that the run has ended")
    planned = {node.inner("progress", "planned_tokens") for node in nodes}
    holds = len(planned) == 1 and abs((min(planned) or 0) - 2 * before) < before / 4
    bench.need("P84", holds, "it ends that many tokens after the order", before, planned)
    falls = any(0.2 < rate < 0.8 for rate in rates if rate) and abs(nodes[0].inner("progress", "rate") - 0.05) < 1e-3
    bench.need("P84", falls, "the rate falls by degrees to a twentieth", rates[:: len(rates) // 10 + 1])
    time.sleep(10)
    bench.need("P84", not _trains(nodes, 20), "nobody trains")


ALL = (diverges, finishes)
