"""Runs one drill on real processes on loopback. Exits with 1 if a promise broke, or if the drill couldn't go on."""

import argparse
import signal
import sys
from pathlib import Path

from strict import disk_drills, ending_drills, hostile_drills, keeping_drills, mix_drills, node_drills, run_drills
from strict.bench import Bench

MODULES = (node_drills, run_drills, hostile_drills, keeping_drills, mix_drills, disk_drills, ending_drills)
DRILLS = {drill.__name__: drill for module in MODULES for drill in module.ALL}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("drill", choices=DRILLS)
parser.add_argument("--hivemesh", required=True)
parser.add_argument("--older", help="the release before, for `upgrade`")
parser.add_argument("--data", required=True, help="6 MB of text is enough")
parser.add_argument("--out", required=True, type=lambda path: Path(path).resolve(), help="a new folder")
parser.add_argument("--seed", type=int, default=1)
options = parser.parse_args()
if options.drill in ("upgrade", "other_versions", "beside") and not options.older:
    parser.error(f"`{options.drill}` needs --older")
signal.signal(signal.SIGTERM, signal.default_int_handler)

bench = Bench(options)
try:
    DRILLS[options.drill](bench)
finally:
    bench.close()
print("checked:", dict(bench.checked), "broken:", bench.broken)
sys.exit(1 if bench.broken or not bench.checked else 0)
