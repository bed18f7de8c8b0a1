"""Trains runs of the plan, several at once, and appends a line to a file of results as each ends."""

import argparse
import json
import math
import multiprocessing
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import torch
from torch import Tensor

from .device import DEVICE
from .model import Model
from .settings import PLAN, Settings, read_plan
from .train import score, train

HELD_OUT_BATCHES = 16


def windows(corpus: Path, name: str, s: Settings) -> Tensor:
    tokens = np.fromfile(corpus / f"{name}-{s.vocab}.u16", "<u2").astype(np.int32)
    return torch.from_numpy(tokens).to(DEVICE).unfold(0, s.context + 1, s.context)


def measure(s: Settings, corpus: Path) -> dict[str, object]:
    """Losses are in nats a token. Runs with the same seed read the same text in the same order."""
    training, held_out = windows(corpus, "train", s), windows(corpus, "held-out", s)
    # Neighbouring windows are of one document, so these are spread over all of the text.
    count = min(HELD_OUT_BATCHES * s.batch, len(held_out)) // s.tick * s.tick
    held_out = held_out[torch.arange(count, device=DEVICE) * len(held_out) // count]
    if s.turnarounds * s.batch > len(training):
        raise ValueError(
            f"the run needs {s.turnarounds * s.batch} windows, and the corpus has {len(training)}"
        )
    torch.manual_seed(s.seed)
    order = torch.randperm(len(training))[: s.turnarounds * s.batch]
    model = Model(s)
    curve = train(model, training[order.to(DEVICE)])
    losses = score(model, held_out)
    found = {"loss": losses.mean(), "first_eighth": losses[:, : s.context // 8].mean()}
    if s.experts:
        found["load_spread"] = model.loads.std() / model.loads.mean()
    return {key: round(value.item(), 4) for key, value in found.items()} | {"curve": curve}


def run(name: str, s: Settings, corpus: Path, results: Path, last_start: float) -> bool:
    """Whether the run gave a result. A failure is printed at once, and the other runs go on."""
    if time.time() > last_start:
        print(f"{name}: not started in time", flush=True)
        return False
    began = time.time()
    try:
        line = json.dumps({"name": name, **measure(s, corpus), "seconds": round(time.time() - began)})
    except (OSError, RuntimeError, ValueError):
        print(f"{name}: failed\n{traceback.format_exc()}", flush=True)
        return False
    finally:
        torch.cuda.empty_cache()
    with results.open("a") as file:
        print(line, file=file)
    print(line, flush=True)
    return True


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m study.run", description=__doc__)
    parser.add_argument("corpus", type=Path, help="a folder that debian-corpus.py wrote")
    parser.add_argument("results", type=Path)
    parser.add_argument("names", nargs="+", help="the runs, in the order in which to start them")
    parser.add_argument("--plan", type=Path, default=PLAN)
    parser.add_argument("--at-once", type=int, default=1, help="one process can't keep a large card busy")
    parser.add_argument("--start-within", type=float, default=math.inf, metavar="SECONDS")
    given = parser.parse_args()
    plan, last_start = read_plan(given.plan), time.time() + given.start_within
    if unknown := [name for name in given.names if name not in plan]:
        parser.error(f"{given.plan} has no run called {', '.join(unknown)}")
    with ProcessPoolExecutor(given.at_once, multiprocessing.get_context("spawn")) as pool:
        runs = [
            pool.submit(run, name, plan[name], given.corpus, given.results, last_start)
            for name in given.names
        ]
    raise SystemExit(not all(each.result() for each in runs))


if __name__ == "__main__":
    main()
