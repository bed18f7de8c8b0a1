"""The same kernels in C++, for one core. Each takes its Triton twin's arguments, and then its grid."""

import ctypes
import subprocess
import tempfile
from functools import cache
from pathlib import Path

from torch import Tensor

FLAGS = "-std=c++20 -O3 -march=native -funsafe-math-optimizations -ffinite-math-only -fno-math-errno".split()


@cache
def library() -> ctypes.CDLL:
    with tempfile.TemporaryDirectory() as folder:
        built, sources = Path(folder, "kernels.so"), Path(__file__).parent.glob("*.cpp")
        subprocess.run(["c++", *FLAGS, "-shared", "-fPIC", "-o", built, *sources], check=True)
        return ctypes.CDLL(str(built))


def as_c(argument: Tensor | float) -> object:
    if isinstance(argument, Tensor):
        return ctypes.c_void_p(argument.data_ptr())
    return ctypes.c_float(argument) if isinstance(argument, float) else ctypes.c_long(argument)


def launch(name: str, *arguments: Tensor | float) -> None:
    getattr(library(), name)(*map(as_c, arguments))
