"""What owners keep for many parts of one shape."""

import torch
from torch import Tensor

from .device import DEVICE, HALF, zeros
from .kernels.optimizer import step_matrices
from .recipes import ADAM_DAMPING, RECIPES, Recipe


class Owners:
    """`master` is cut into parts of `rows` by `columns`, each with a rate. `flipped` ones are transposed."""

    def __init__(
        self,
        master: Tensor,
        rates: Tensor,
        rows: int,
        columns: int,
        *,
        rank: int,
        recipe: Recipe = RECIPES["bold"],
        lead: float = 0.0,
        adam: bool = False,
        flipped: bool = False,
    ) -> None:
        self.master, self.rates, self.count = master, rates, len(rates)
        self.lead = torch.full_like(rates, lead)
        self.damping, self.epsilon = ADAM_DAMPING if adam else recipe.muon_damping, recipe.epsilon
        self.served = master.to(HALF, copy=True)
        self.momentum = torch.zeros_like(master)
        self.velocity = torch.zeros_like(self.served) if lead else zeros(1, dtype=HALF)
        # The preconditioner: the inputs' strongest directions, and the variance along each.
        basis = torch.linalg.qr(torch.randn(columns, rank)).Q.T.contiguous().to(DEVICE)
        basis[columns // 2 :] = 0
        self.basis, self.variances = basis.repeat(self.count, 1, 1), zeros(self.count, rank)
        self.second = zeros(self.count, rows)
        self.shape = dict(R=rows, C=columns, num_warps=8 if rows * columns > 4096 else 4)
        whitens_after = recipe.whitens_after_adam or not adam
        self.rank = rank
        self.form = dict(FLIPPED=flipped, ADAM=adam, WHITENS_AFTER=whitens_after, LEADS=bool(lead))

    def step(self, gradient: Tensor, step: Tensor, aim: Tensor) -> None:
        """`step` has an owner's columns of the schedule, and `aim` gets the weights that should be served."""
        state = self.master, self.momentum, self.basis, self.variances, self.second, self.velocity
        numbers = self.rates, self.lead, step, self.master.numel(), self.damping, self.epsilon
        step_matrices[(self.count,)](gradient, *state, aim, *numbers, P=self.rank, **self.shape, **self.form)
