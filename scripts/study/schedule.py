"""What changes from tick to tick, as a table on the card, so that one CUDA graph serves every turnaround."""

import math

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from .device import DEVICE
from .kernels import columns
from .settings import TICKS, Settings

# A late expert steps twice in a turnaround, so its gradients wait in a ring of three slots.
EXPERT_TICKS, EXPERT_SLOTS = 2, 3
# The tokens at which the noise in a shard's gradient equals its signal.
TRUNK_NOISE_TOKENS = 4000


def optimizer_steps(s: Settings, late_every: int, noise: float) -> NDArray[np.float32]:
    """An owner's columns. Ages and horizons are in turnarounds."""
    ticks = np.arange(s.turnarounds * TICKS)
    every, delay = (late_every, TICKS) if s.late else (TICKS, 0)
    share = every / TICKS
    age = np.maximum(ticks + 1 - delay, every) / TICKS
    cap = (256 / s.width) ** 0.375 if s.steady else 1
    decay = np.clip(1 / np.sqrt(1 + age / 200), 0.05, cap) * np.maximum(0.05, 1 - ticks / len(ticks))
    steps = np.zeros((len(ticks), columns.STEP_COLUMNS), np.float32)
    steps[:, columns.HAS_GRADIENT] = ticks >= delay
    momentum = 1.5 * np.minimum(4, np.sqrt(1 + age / 10))
    for column, horizon in ((columns.MOMENTUM_RATE, momentum), (columns.SECOND_RATE, s.recipe.horizon)):
        steps[:, column] = np.expm1(-share / horizon) / np.expm1(-age / horizon)
    steps[:, columns.RATE] = s.rate * share * np.minimum(1, age) * decay / math.sqrt(1 + noise)
    steps[:, columns.SHARE] = share
    steps[:, columns.VELOCITY_RATE] = -math.expm1(-share)
    steps[:, columns.BIAS_RATE] = np.maximum(1.2 / (1 + age / 4), 0.05)
    return steps


def schedule(s: Settings) -> Tensor:
    """A row for each tick. `kernels/columns.py` says what is in it."""
    ticks, tokens = np.arange(s.turnarounds * TICKS), s.batch * 1024
    common = np.zeros((len(ticks), columns.TRUNK_STEP), np.float32)
    common[:, columns.SEED] = ticks + s.seed * 100_003
    common[:, columns.TURNAROUND] = ticks // TICKS
    common[:, columns.VERSION] = ticks // (s.publish_every if s.late else TICKS)
    common[:, columns.ADDS_TO_SLOT] = ticks % (EXPERT_TICKS if s.late else TICKS) > 0
    common[:, columns.IN_LAST_TENTH] = ticks >= 0.9 * len(ticks)
    trunk = optimizer_steps(s, 1, TRUNK_NOISE_TOKENS / tokens)
    experts = optimizer_steps(s, EXPERT_TICKS, s.hidden * s.experts / (tokens * s.top_k))
    if s.late:
        common[:, columns.SLOT_TO_FILL] = ticks // EXPERT_TICKS % EXPERT_SLOTS
        experts[:, columns.SLOT_TO_READ] = (ticks // EXPERT_TICKS + 1) % EXPERT_SLOTS
    return torch.from_numpy(np.hstack([common, trunk, experts])).to(DEVICE)
