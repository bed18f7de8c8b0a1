"""The Python guide's code, run as it is written."""

import re
from types import SimpleNamespace
from typing import Any

import pytest
import torch
from conftest import ROOT

from hivemesh.torch.exported import Layer


@pytest.mark.parametrize("sides", [[40], [16, 16], [12, 10, 4]])
def test_the_formula_for_a_kept_model_is_the_beam_search(sides: list[int]) -> None:
    """An export's search is the swarm's, as `test_export.py` shows."""
    guide = (ROOT / "docs/guides/python.md").read_text(encoding="utf-8")
    [formula] = re.findall(r"chooses its experts like this:\s*```python\n(.*?)```", guide, re.DOTALL)
    columns = torch.cartesian_prod(*torch.arange(sum(sides)).split(sides)).view(-1, len(sides))
    torch.manual_seed(0)
    gate, biases = torch.randn(500, sum(sides)), 2 * torch.randn(len(columns))
    names: dict[str, Any] = dict(
        torch=torch,
        x=gate,
        biases=biases,
        moe=SimpleNamespace(gate=torch.nn.Identity(), columns=columns),
        swarm=SimpleNamespace(run=SimpleNamespace(top_k=2, ranks_by_sigmoid=False)),
    )
    exec(formula, names)
    chosen, scores = Layer.route(SimpleNamespace(sides=sides, top_k=2), gate, biases)
    assert names["chosen"].equal(chosen)
    torch.testing.assert_close(names["scores"].gather(1, chosen), scores)
