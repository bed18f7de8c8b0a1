"""Plants each kind of violation in a clean lab history, and sees the judge name it."""

import unittest
from collections import defaultdict

import history_format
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
        self.call("backward", "g", 2)
        self.steps[33]["gradients"] = [["g", [0, 1, 1]]]
        self.stored = [self.add("stored", node=node, t=41, version=[0, 1, 40], weights="w40") for node in "ABC"]
        self.add("saved", t=42, version=[0, 1, 40], weights="w40", holders=list("ABC"))
        self.add("fault", node="A", t=50, kind="down")
        self.heir = self.add("own", node="B", t=60, parent=[0, 1, 40], version=[0, 2, 40], weights="w40")
        self.last = self.call("forward", "h", 100, version=[0, 2, 40], weights="w40")

    def finds(self, *expected):
        verdicts = history_promises.judge(self.events)
        self.assertEqual({complaint for v in verdicts.values() for complaint in v.complaints()}, set(expected))
        return verdicts

    def test_clean(self):
        self.finds()

    def test_format(self):
        verdict = Verdict()
        self.assertTrue(all(history_format.check_event(e, verdict) for kind in self.events.values() for e in kind))
        del self.last["weights"]
        self.assertFalse(history_format.check_event(self.last, verdict))
        self.assertFalse(history_format.check_report({"saved_bpb": []}, verdict))

    def test_saved_before_the_third_sync(self):
        self.stored[2]["t"] = 43
        self.finds("reported saved before 3 peers had synced it", "names a holder that hadn't synced it")

    def test_a_loss_is_excused_only_when_every_copy_is_gone(self):
        self.heir |= {"parent": [0, 1, 39], "weights": "w39"}
        self.last["weights"] = "w39"
        for node in "ABC":
            self.finds("a saved version was lost")
            self.add("fault", node=node, t=55, kind="disk_lost")
        self.finds()

    def test_no_absence_excuses_a_loss(self):
        for node in "BC":
            self.add("fault", node=node, t=50, kind="down")
        self.add("own", node="D", t=9000, parent=None, version=[0, 3, 0], weights="w0")
        self.finds("a saved version was lost")

    def test_an_order_excuses_one_loss_of_the_part_that_it_names(self):
        self.add("own", node="D", t=200, parent=None, version=[0, 3, 0], weights="w0")
        order = self.add("order", t=150, kind="give_up")
        self.finds()
        for change in ({"part": "0.1"}, {"kind": "pause"}, {"t": 201}, {"t": 41}):
            self.events["order"] = [order | change]
            self.finds("a saved version was lost")
        self.events["order"] = [{"ev": "order", "t": 41, "kind": "rollback"}]
        self.finds()
        for node in "DEF":
            self.add("stored", node=node, t=201, version=[0, 3, 0], weights="w0")
        self.add("saved", t=202, version=[0, 3, 0], weights="w0", holders=list("DEF"))
        self.finds()
        self.add("own", node="E", t=300, parent=None, version=[0, 4, 0], weights="w0")
        self.finds("a saved version was lost")

    def test_other_weights_are_restored(self):
        self.heir["weights"] = self.last["weights"] = "other"
        self.finds("restored weights differ from the version named")

    def test_a_version_falls(self):
        self.call("forward", "i", 101, version=[0, 1, 40], weights="w40")
        self.finds("a client saw a version fall")

    def test_two_hashes(self):
        self.last["weights"] = "other"
        self.finds("one version has two hashes")

    def test_a_slow_call_is_excused_only_by_a_pause(self):
        self.call("backward", "h", 101, took_s=3.01)
        self.finds("a call took over 3 s")
        self.add("fault", node="X", t=102, kind="paused")
        self.finds()

    def test_a_call_hangs(self):
        self.add("ask", client="x", node="X", op="forward", id="i", t=70)
        self.finds("a call never returned")

    def test_applied_twice(self):
        self.steps[5]["gradients"] = self.steps[33]["gradients"]
        self.finds("a gradient is in two steps")

    def test_33_versions_stale(self):
        self.steps[34]["gradients"], self.steps[33]["gradients"] = self.steps[33]["gradients"], []
        self.finds("a gradient over 32 stale was applied")

    def test_a_false_excuse(self):
        self.add("join", t0=52, t1=62, bootstrap="C", outcome="excused", why="no owner")
        self.finds()
        self.add("join", t0=70, t1=80, bootstrap="C", outcome="excused", why="no owner")
        self.finds("a join failed with no excuse")

    def test_a_dead_host_is_returned(self):
        self.add("lookup", client="x", t0=80.1, t1=81, hosts=["A"])
        self.finds("a lookup returned a host dead for 30 s")

    def test_a_flattering_report(self):
        report = {
            **{key: {"n": 9, "max": 99} for key in history_format.SPREADS.split()},
            "saved_bpb": [[0, 8], [20, 8], [40, 8], [60, 2], [80, 2], [100, 2]],
            "target_bpb": 2.75,
            "time_to_target_s": 60,
            "useful_tokens": [[10, 1], [20, 3]],
            "useful_tokens_per_s": 2,
            "calls": {"ok": 3},
            "promises": {"saved": {"violations": 0}},
        }
        for flattery, complaints in [
            ({}, 0),
            ({"time_to_target_s": 40}, 1),
            ({"useful_tokens_per_s": 3}, 1),
            ({"failover_s": {"n": 1, "max": 10}}, 1),
            ({"staleness": {"n": 1, "max": 8}}, 1),
        ]:
            verdict = history_report.judge(report | flattery, self.events, self.finds())
            self.assertEqual(len(verdict.violations), complaints, flattery)
