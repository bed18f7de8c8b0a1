"""Plants violations of the rules for sums and handovers, and sees the strict judge name them."""

from typing import Any
from unittest.mock import patch

import test_strict
from test_strict import OTHER, OUTPUT, PART

EXPERTS = [[PART, [0, 2, 5]], ["0.1", [0, 1, 7]]]


class Planted(test_strict.Record):
    def told(self, ev: str, t: float, ticket: int, experts: list[Any], output: list[float], **fields: Any) -> Any:
        fields = {"outcome": "ok", "weights": [255], "skipped": 0} | fields
        return self.add(ev, t + 0.5, t0=t, ticket=ticket, experts=experts, output=output, **fields)

    def setUp(self) -> None:
        """The shares are 0.6 and 0.8."""
        super().setUp()
        self.told("visit", 40, 1, EXPERTS[:1], OUTPUT)
        self.told("visit", 40, 2, EXPERTS[1:], [10, 0])
        self.sum = self.told("visit", 40, 3, EXPERTS, [8.6, 1.2], weights=[150, 200])
        self.told("spend", 45, 1, EXPERTS[:1], [5, 0])
        self.alone = self.told("spend", 45, 2, EXPERTS[1:], [0, 5])
        self.spent = self.told("spend", 45, 3, EXPERTS, [3, 4])

    def test_a_sum_or_its_input_gradient_lacks_an_expert(self) -> None:
        self.breaks()
        with patch.dict(self.sum, output=[0.6, 1.2]):
            self.breaks("P14")
        self.spent["output"] = [3, 0]
        self.breaks("P14")
        self.spent["skipped"] = 0b10
        self.breaks()

    def test_a_client_agrees_only_with_itself(self) -> None:
        self.call("download", 50, [0, 1, 7], part="0.1", output=OTHER)
        self.breaks("P14")

    def test_a_version_falls_within_a_sum(self) -> None:
        self.told("visit", 50, 4, [EXPERTS[0], ["0.1", [0, 1, 6]]], OTHER, weights=[255, 255])
        self.breaks("P13")

    def test_a_ticket_is_taken_twice_or_late(self) -> None:
        with patch.dict(self.spent, t=49):
            self.breaks("P17")
        self.told("spend", 50, 3, EXPERTS, [3, 4])
        self.breaks("P20")

    def test_an_expert_that_is_stale_or_deposed_must_be_skipped(self) -> None:
        self.alone["outcome"] = "Moved"
        later = self.told("visit", 42, 4, [["0.1", [0, 1, 40]]], OTHER)
        self.breaks("P21")
        later["experts"] = [["0.1", [0, 2, 7]]]
        self.breaks("P22")
        self.spent |= {"skipped": 0b10, "output": [3, 0]}
        self.breaks()

    def test_a_handover_loses_a_step(self) -> None:
        self.add("handed_over", 31, "a", t0=1, parts=[PART])
        self.breaks()
        self.call("forward", 15, [0, 1, 6])
        self.breaks("P12")

    def test_credit_falls(self) -> None:
        self.add("credit", 50, round=1, members={"A": 100})
        later = self.add("credit", 60, round=2, members={"A": 90})
        self.breaks()
        later["members"] = {}
        self.breaks("P92")
