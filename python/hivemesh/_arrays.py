"""Checks on numbers before they leave this machine."""

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import _native

Numbers = NDArray[np.float32]


def as_rows(values: ArrayLike, width: int, what: str) -> Numbers:
    """`values`, of shape `[..., width]`, as contiguous rows that an owner will accept."""
    array = np.asarray(values)
    if array.dtype.kind != "f":
        raise TypeError(f"{what} must hold floating-point numbers, not {array.dtype}")
    if array.ndim == 0 or array.shape[-1] != width:
        raise ValueError(f"{what} must have shape [..., {width}], not {list(array.shape)}")
    largest = np.abs(array).max(initial=0.0)
    if not np.isfinite(largest):
        raise ValueError(f"{what} holds NaN or infinity; only finite numbers can be sent")
    if float(largest) > _native.MAGNITUDE_MAX:
        raise ValueError(f"{what} holds {largest:.3g}; owners refuse numbers over {_native.MAGNITUDE_MAX:g}")
    return np.ascontiguousarray(array, dtype=np.float32).reshape(-1, width)
