"""A drill for the mix of a run's sources. It gets a `Bench`."""

import random
import time

from strict.bench import Bench, LocalNode, wait
from strict.run_drills import _export, _snapshots, bits_in

#: Four letters of two bytes cost 1 bit a byte. A model that has never seen them does worse than guessing.
LEARNED_BITS, UNSEEN_BITS = 4, 8


def mixes(bench: Bench) -> None:
    """A source of letters that no other has is left out, mixed in, and undone by a rollback after a blackout."""
    draw, odd, sample = random.Random(bench.options.seed), bench.out / "odd.txt", bench.out / "sample.txt"
    for file, count in ((odd, 500_000), (sample, 2_000)):
        file.write_text("".join(draw.choices("\u0416\u0417\u0418\u0419", k=count)), encoding="utf-8")
    nodes: list[LocalNode] = bench.swarm(5)

    def order(*words: object) -> None:
        bench.must("order", "--key", bench.key, "--dir", nodes[0].folder, *words)

    def bits() -> float:
        return float(bits_in(bench.must("eval", _export(bench, nodes[1], "model"), "--held-out", sample)))

    def stays_unseen(what: str) -> None:
        tokens = nodes[0].inner("train", "tokens") or 0
        time.sleep(40)
        trained, score = nodes[0].inner("train", "tokens") - tokens, bits()
        bench.need("P75", trained > 0 and score > UNSEEN_BITS, what, score, trained)

    time.sleep(30)
    order("snapshot")
    snapshot = _snapshots(nodes[0])[-1]
    order("pause")
    order("add-data", odd)
    order("mix", "odd.txt:0")
    order("resume")
    stays_unseen("a source with a weight of 0 is not trained on")
    order("mix", "odd.txt:1")
    bench.need("P75", wait(lambda: bits() < LEARNED_BITS, 120), "it is trained on once it has a weight")
    bench.close()
    for node in nodes:
        node.start()
    wait(lambda: all(node.hosts() for node in nodes), 120)
    order("rollback", snapshot)
    stays_unseen("a rollback leaves out what was added after its snapshot")


ALL = (mixes,)
