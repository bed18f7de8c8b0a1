#!/usr/bin/env python3
"""Runs a plan of experiments on a PyTorch twin of the swarm, and prints a line for each.

    scripts/study/run.py PLAN --data FOLDER

Each line of the plan is one run's settings (see settings.py). `NAME: words` defines `$NAME` for later lines,
and `{a,b}` makes a run of each. A corpus `data=NAME` is FOLDER/NAME.dz (gzipped text, read as bytes) or
FOLDER/NAME.xz (16-bit tokens). Its last 2% are held out. Losses are in bits a token, at equal intervals.
It uses a CUDA card if there is one. The plans behind the journal's tables are in plans/.
"""

import argparse
import functools
import gzip
import lzma
import multiprocessing
import re
import time
from pathlib import Path

import torch

from settings import Settings
from swarm import Swarm

DEVICE = "cuda" if torch.cuda.device_count() else "cpu"


@functools.cache
def corpus(folder: Path, name: str) -> tuple[torch.Tensor, torch.Tensor]:
    if (folder / f"{name}.dz").exists():
        data, kind = gzip.decompress((folder / f"{name}.dz").read_bytes()), torch.uint8
    else:
        data, kind = lzma.decompress((folder / f"{name}.xz").read_bytes()), torch.int16
    tokens = torch.frombuffer(bytearray(data), dtype=kind).to(DEVICE)
    return tokens[: len(tokens) * 98 // 100], tokens[len(tokens) * 98 // 100 :]


def experiment(words: str, folder: Path, deadline: float) -> str:
    settings, began = Settings(words), time.time()
    train, held_out = corpus(folder, settings.data)
    starts = torch.linspace(
        0, len(held_out) - settings.context - 2, settings.held_out // settings.context
    ).long()
    windows = held_out[(starts[:, None] + torch.arange(settings.context + 1)).to(DEVICE)].long()
    swarm, live, saved = Swarm(settings, train), [], []
    for score in range(1, settings.scores + 1):
        while (swarm.ticks + 0.5) * settings.tick_s < settings.stop_s * score / settings.scores:
            if time.time() > deadline:
                return f"live {' '.join(live)} | saved {' '.join(saved)} | out of time"
            swarm.tick()
        live.append(f"{swarm.score('served', windows):.3f}")
        saved.append(f"{swarm.score('saved', windows):.3f}")
    answered = float(swarm.answered) / swarm.ticks
    return f"live {' '.join(live)} | saved {' '.join(saved)} | {answered:.0%} {time.time() - began:.0f}s"


def attempt(run: tuple[str, str], folder: Path, deadline: float, threads: int) -> str:
    if time.time() > deadline:
        return ""
    torch.set_num_threads(threads)
    torch.backends.cuda.matmul.allow_tf32 = True
    try:
        return f"{experiment(run[1], folder, deadline)} | {run[0]}\n"
    except RuntimeError as error:  # A run that diverges makes a solver fail, and the others should go on.
        return f"failed: {str(error)[:150]!r} | {run[0]}\n"


def choices(line: str) -> list[str]:
    braces = re.search(r"{(.*?)}", line)
    if not braces:
        return [line]
    return [run for each in braces[1].split(",") for run in choices(line.replace(braces[0], each, 1))]


def read_plan(path: Path) -> list[tuple[str, str]]:
    """Each run as it was written, and with its names replaced."""
    names, runs = {}, []

    def replaced(line):
        return re.sub(r"\$(\w+)", lambda name: names[name[1]], line)

    for line in filter(None, (line.split("#")[0].strip() for line in path.read_text().splitlines())):
        if definition := re.match(r"(\w+):(.*)", line):
            names[definition[1]] = replaced(definition[2])
        else:
            runs += [(run, replaced(run)) for run in choices(line)]
    for _, words in runs:
        Settings(words)
    return runs


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("plan", type=Path)
    parser.add_argument("--data", type=Path, required=True)
    parser.add_argument("--workers", type=int, default=1, help="runs side by side")
    parser.add_argument("--threads", type=int, default=1, help="for each run")
    parser.add_argument("--limit-s", type=float, default=1e9, help="stop after this long")
    args = parser.parse_args()
    work = functools.partial(
        attempt, folder=args.data, deadline=time.time() + args.limit_s, threads=args.threads
    )
    with multiprocessing.get_context("fork").Pool(args.workers) as pool:
        for line in pool.imap_unordered(work, read_plan(args.plan)):
            print(line, end="", flush=True)


if __name__ == "__main__":
    main()
