"""Runs one drill on real processes on loopback. Exits with 1 if a promise broke, or if the drill couldn't go on."""

import argparse
import signal
import sys
from pathlib import Path

from strict import hostile_drills, node_drills, run_drills
from strict.bench import Bench

DRILLS = {drill.__name__: drill for drill in (*node_drills.ALL, *run_drills.ALL, *hostile_drills.ALL)}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("drill", choices=DRILLS)
parser.add_argument("--hivemesh", required=True)
parser.add_argument("--older", help="the release before, for `upgrade`")
parser.add_argument("--data", required=True, help="6 MB of text is enough")
parser.add_argument("--out", required=True, type=lambda path: Path(path).resolve(), help="a new folder")
parser.add_argument("--seed", type=int, default=1)
options = parser.parse_args()
if options.drill == "upgrade" and not options.older:
    parser.error("`upgrade` needs --older")
signal.signal(signal.SIGTERM, signal.default_int_handler)

bench = Bench(options)
try:
    DRILLS[options.drill](bench)
finally:
    bench.close()
print("checked:", dict(bench.checked), "broken:", bench.broken)
sys.exit(1 if bench.broken or not bench.checked else 0)
