"""Reads constants from the Rust source, so that the forecast plays the code's own numbers.

`TRAIN.ROUND_GRACE` is the `const ROUND_GRACE` of the crate `train`, in whichever file it is. Durations are in
seconds, and arrays and tuples are sequences. test_rust.py reads every one that the forecast names.
"""

import re
from pathlib import Path

CRATES = Path(__file__).parents[2] / "crates" / "node"
SECONDS_PER_UNIT = {"secs": 1, "seconds": 1, "millis": 1e-3, "ms": 1e-3, "micros": 1e-6, "nanos": 1e-9}


class Constants:
    def __init__(self, crate, files="*"):
        """Give `files` where a crate uses a name twice."""
        self._files = f"{crate}/src/**/{files}.rs"

    def __getattr__(self, name):
        if not name.isupper():
            raise AttributeError(name)
        pattern = re.compile(rf"\bconst {name}: [^=]+ =\s*([^;]+);")
        found = [value for path in CRATES.glob(self._files) for value in pattern.findall(path.read_text())]
        if len(found) != 1:
            raise LookupError(
                f"{len(found)} constants are called {name} in {self._files}; "
                "if it was renamed or moved, change scripts/forecasting to match"
            )
        setattr(self, name, value := self._evaluate(found[0]))
        return value

    def _evaluate(self, rust):
        """Rust's literals and arithmetic are Python's too, apart from durations and ranges."""
        python = re.sub(r"\b[A-Z][A-Z_]+\b", r"self.\g<0>", rust).replace("Duration::from_", "")
        units = {unit: lambda count, each=each: count * each for unit, each in SECONDS_PER_UNIT.items()}
        return eval(re.sub(r"\.\.=?", ",", python), {"self": self, **units})


def loom(field):
    """A number of the `loom` preset, which takes those that it leaves out from `tiny`."""
    spec = (CRATES / "model/src/spec.rs").read_text()
    loom, tiny = (spec.split(f"pub fn {name}()")[1].split("pub fn")[0] for name in ("loom", "tiny"))
    return int(re.findall(rf"\b{field}: ([\d_]+),", loom + tiny)[0])


CLIENT, CUSTODY, HOST, MODEL, NET, PROTOCOL, TRAIN = map(
    Constants, ["client", "custody", "host", "model", "net", "protocol", "train"]
)
SAVE_PACE, TURNAROUND = Constants("custody", "interval"), Constants("host", "turnaround")
RESERVATIONS, UTILISATION = Constants("net", "reservations"), Constants("net", "utilisation")
