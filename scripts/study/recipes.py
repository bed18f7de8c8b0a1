"""The optimizer's numbers, as in the nodes' `hyperparameters.rs`."""

from typing import NamedTuple

ADAM_DAMPING = 0.03


class Recipe(NamedTuple):
    # Of the second moments and the preconditioner, in turnarounds.
    horizon: float
    # Adam's, relative to the mean row.
    epsilon: float
    muon_damping: float
    whitens_after_adam: bool
    embedding_rate: float
    query_rate: float
    value_rate: float


RECIPES = dict(
    bold=Recipe(5, 0.003, 0.03, True, embedding_rate=0.24, query_rate=0.08, value_rate=0.04),
    steady=Recipe(30, 0.1, 0.3, False, embedding_rate=0.4, query_rate=0.06, value_rate=0.03),
)
