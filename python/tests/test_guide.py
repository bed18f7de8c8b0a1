"""The Python guide's code, run as it is written."""

import re
import time
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
import torch
from commands import Workspace
from conftest import ROOT, eventually

import hivemesh
from hivemesh.torch.exported import Layer


def code_after(words: str) -> str:
    guide = (ROOT / "docs/guides/python.md").read_text(encoding="utf-8")
    [code] = re.findall(words + r":\s*```python\n(.*?)```", guide, re.DOTALL)
    return str(code)


@pytest.mark.parametrize("can_save", [False, True])
def test_a_kept_expert_is_the_one_that_is_served_or_none(
    binary: Path, tmp_path: Path, can_save: bool
) -> None:
    space = Workspace(binary, tmp_path)
    space.init(settings=["layers=1", "grid=[2,2]", "expert_width=32"])
    invite = (tmp_path / "run/invite.txt").read_text().strip()
    with space.swarm(hosts=3 * can_save), hivemesh.connect(invite) as swarm:
        names: dict[str, Any] = dict(torch=torch, time=time, swarm=swarm)
        exec(code_after("last step"), names)
        name, (rows, gradient) = swarm.experts()[0], torch.randn(2, 64, swarm.run.expert_width)

        def has_learned() -> bool:
            answer = swarm.forward(name, rows)
            if answer.version.step == 0:
                swarm.backward(answer.ticket, gradient)
            return answer.version.step > 0

        eventually(has_learned, pause_s=1)
        if can_save:
            version = eventually(lambda: names["kept"](name))[0].version
            assert version.step == eventually(lambda: swarm.forward(name, rows)).version.step > 0
        else:
            with pytest.raises(TimeoutError, match="not saved"):
                names["kept"](name, patience_s=2)


@pytest.mark.parametrize("sides", [[40], [16, 16], [12, 10, 4]])
def test_the_formula_for_a_kept_model_is_the_beam_search(sides: list[int]) -> None:
    """An export's search is the swarm's, as `test_export.py` shows."""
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
    exec(code_after("chooses its experts like this"), names)
    chosen, scores = Layer.route(SimpleNamespace(sides=sides, top_k=2), gate, biases)
    assert names["chosen"].equal(chosen)
    torch.testing.assert_close(names["scores"].gather(1, chosen), scores)
