"""Plants each kind of violation in a clean lab history, and sees the judge name it."""

import unittest
from collections import defaultdict
from unittest.mock import patch

import history_format
import history_lines
import history_promises
import history_report
from verdict import Verdict


class Planted(unittest.TestCase):
    def add(self, ev, **fields):
        event = {"ev": ev, "part": "0.0", **fields}
        self.events[ev].append(event)
        return event

    def call(self, op, name, t, took_s=0.5, **fields):
        caller = {"client": "x", "node": "X", "op": op, "id": name}
        self.add("ask", t=t, **caller)
        return self.add("call", t0=t, t1=t + took_s, outcome="ok", **caller, **fields)

    def setUp(self):
        """Owner A makes 40 steps, saves the last and dies at 50 s. B takes over."""
        self.events = defaultdict(list)
        self.add("own", node="A", t=0, parent=None, version=[0, 1, 0], weights="w0")
        self.steps = [
            self.add("step", node="A", t=n, parent=[0, 1, n - 1], version=[0, 1, n], weights=f"w{n}", gradients=[])
            for n in range(1, 41)
        ]
        self.call("forward", "g", 1, version=[0, 1, 1], weights="w1")
        self.backward = self.call("backward", "g", 2)
        self.steps[33]["gradients"] = [["g", [0, 1, 1]]]
        for node in "ABC":
            self.add("stored", node=node, t=41, version=[0, 1, 40], weights="w40")
        self.add("saved", t=42, version=[0, 1, 40], weights="w40", holders=list("ABC"))
        self.add("fault", node="A", t=50, kind="down")
        self.add("own", node="B", t=60, parent=[0, 1, 40], version=[0, 2, 40], weights="w40")
        self.last = self.call("forward", "h", 100, version=[0, 2, 40], weights="w40")

    def finds(self, *expected):
        self.assertEqual(set(history_lines.judge(self.events).complaints()), set(expected))

    def test_clean(self):
        self.finds()

    def test_format(self):
        verdict = Verdict()
        self.assertTrue(all(history_format.check_event(e, verdict) for kind in self.events.values() for e in kind))
        del self.last["weights"]
        self.assertFalse(history_format.check_event(self.last, verdict))
        self.assertFalse(history_format.check_report({"saved_bpb": []}, verdict))

    def test_a_version_from_nowhere(self):
        self.last["version"] = [0, 2, 41]
        self.finds("a version that no owner made")

    def test_a_step_skips_its_parent(self):
        self.steps[9]["parent"] = [0, 1, 5]
        self.finds("a step doesn't follow the one before it")

    def test_a_call_was_never_begun(self):
        self.events["ask"].pop()
        self.finds("a call has no ask")

    def test_the_owner_claims_another_forward_version(self):
        self.steps[33]["gradients"] = [["g", [0, 1, 2]]]
        self.finds("owner and caller disagree on a forward version")

    def test_a_refused_gradient_is_applied(self):
        self.backward["outcome"] = "stale"
        self.finds("a gradient that was refused or never sent was applied")

    def test_the_second_reading_of_the_promises(self):
        def complaints():
            return set(history_promises.judge(self.events).complaints())

        self.assertEqual(complaints(), set())
        heir, gradient = self.events["own"][1], self.steps[33]["gradients"]
        for event, wrong, complaint in [
            (self.events["stored"][2], {"t": 43}, "a save lacks its copies"),
            (heir, {"parent": [0, 1, 39]}, "an heir doesn't descend from a save"),
            (heir, {"weights": "w39"}, "an heir began with other weights than its parent's"),
            (heir, {"version": [0, 1, 40]}, "an epoch has two owners"),
            (self.last, {"weights": "w39"}, "a version has two hashes"),
            (self.last, {"version": [0, 1, 0], "weights": "w0"}, "a client's version fell"),
            (self.steps[20], {"gradients": gradient}, "a gradient was applied twice"),
            (self.steps[34], {"gradients": [["f", [0, 1, 1]]]}, "a stale gradient was applied"),
            (self.backward, {"outcome": "moved"}, "a gradient was applied, and its caller told that it was not"),
        ]:
            with patch.dict(event, wrong):
                self.assertIn(complaint, complaints())
        self.add("residual", id="g", oldest=[0, 1, 0])
        self.assertEqual(complaints(), {"a stale gradient was applied"})
        gradient.clear()
        self.assertEqual(complaints(), set())
        self.events["fault"].clear()
        self.assertEqual(complaints(), {"an accepted gradient is in no step, though its owner lasted"})

    def test_a_gradient_for_a_sum_counts_once(self):
        self.events.clear()
        for number, part in enumerate(["0.0", "0.2", "0.4", "0.0", "trunk.0", "trunk.1"]):
            self.add("ask", client="x", op="forward", id=f"x-{number}", part=part)
            self.add("step", part=part, parent=[0, 1, number], gradients=[[f"x-{number}", [0, 1, 0]]])
        for group_size, expected in [(1, [0, 1, 2, 3, 4, 5]), (4, [1, 2, 3, 4, 5])]:
            self.assertEqual(history_report.stalenesses(self.events["step"], self.events, group_size), expected)

    def sound_report(self):
        return {
            **{key: {"n": 9, "max": 99} for key in history_format.SPREADS.split()},
            "saved_bpb": [[0, 8], [20, 8], [40, 8], [60, 2], [80, 2], [100, 2]],
            "target_bpb": 2.75,
            "time_to_target_s": 60,
            "useful_tokens": [[10, 1], [20, 3]],
            "useful_tokens_per_s": 2,
            "calls": {"ok": 3},
        }

    def test_a_flattering_report(self):
        report = self.sound_report()
        for flattery, complaints in [
            ({}, 0),
            ({"time_to_target_s": 40}, 1),
            ({"useful_tokens_per_s": 3}, 1),
            ({"failover_s": {"n": 1, "max": 10}}, 1),
            ({"staleness": {"n": 1, "max": 8}}, 1),
            ({"saved_bpb": [[0, 8], [40, 8], [60, 2], [80, 2], [100, 2]]}, 1),
            ({"saved_bpb": [[0, 8], [20, 8], [40, 8], [60, 2], [80, 2]]}, 1),
        ]:
            verdict = history_report.judge(report | flattery, self.events, history_report.Run(train_s=100))
            self.assertEqual(len(verdict.violations), complaints, flattery)

    def test_a_gap_between_scores_needs_a_cause_that_lasts_as_long(self):
        def misses(weights=0, **report):
            report = self.sound_report() | {"saved_bpb": [[0, 8], [20, 8], [40, 8], [300, 2]], **report}
            verdict = history_report.judge(report, self.events, history_report.Run(300, weights=weights))
            return "saved_bpb misses a sample" in verdict.complaints()

        self.assertEqual([misses(weights) for weights in (0, 12e9, 14e9)], [True, True, False])
        back = self.add("fault", node="A", t=100, kind="up")
        self.assertTrue(misses(power_cuts=[{"t": 50}]))
        back["t"] = 290
        self.assertFalse(misses(power_cuts=[{"t": 50}]))
        self.add("fault", node="B", t=61, kind="down")
        self.assertTrue(misses())
        self.add("fault", node="C", t=62, kind="down")
        self.assertFalse(misses())

    def test_a_save_after_the_end_counts_only_until_the_end(self):
        self.add("saved", t=0, version=[0, 1, 0], weights="w0", holders=list("ABC"))
        self.add("saved", t=41, version=[0, 1, 35], weights="w35", holders=list("ABC"))
        self.steps[37]["gradients"] = [["i", [0, 1, 30]]]
        self.assertEqual([history_report.unsaved_ages_s(self.events, end_t) for end_t in (100, 40)], [[7, 4], [6]])
