"""Plants violations of the rules for disks, failover times and rollbacks, and sees the strict judge name them."""

from unittest.mock import patch

import test_strict
from test_strict import OTHER, OUTPUT, PART


class Planted(test_strict.Record):
    def test_a_save_or_a_snapshot_is_synced_on_two_disks(self):
        disks = [{PART: [0, 1, 5]}, {PART: [0, 1, 5]}, {PART: [0, 2, 6]}, {}]
        self.add("on_disks", 50, versions=disks)
        snapshot = self.add("snapshot_synced", 50, parts=2, copies=[3, 4])
        self.breaks()
        with patch.dict(disks[0], {PART: [0, 1, 4]}):
            self.breaks("P4")
        for copies in ([2, 4], [4]):
            snapshot["copies"] = copies
            self.breaks("P38")

    def test_a_new_owner_or_a_new_leader_is_slow(self):
        crash = self.add("timed_crash", 20, "a", led=False)
        self.breaks()
        with patch.dict(crash, t=19.5):
            self.breaks("P31")
        crash["led"] = True
        self.breaks()
        for status in (e for e in self.events if e["ev"] == "status" and e["t"] < 26):
            status["leads"] = []
        self.breaks("P31")

    def test_a_node_stays_alone(self):
        self.tell(peers=2, state="hosting")
        self.add("finish", 119)
        self.breaks()
        self.status["peers"] = 0
        fault = self.add("fault", 50, "d", kind="moved")
        self.breaks("P27")
        with patch.dict(self.status, state="resting"):
            self.breaks("P27")
            self.add("limit", 60, "c", what="month", used=0.1, limit=0.2)
            self.add("limit", 60, "d", what="disk", used=0.1, limit=0.2)
            self.breaks("P27")
            self.add("limit", 60, "d", what="month", used=0.1, limit=0.2)
            self.breaks()
        self.breaks("P27")
        fault["t"] = 100
        self.breaks()

    def test_false_messages_are_too_few_or_take_memory_or_have_another_member_named(self):
        self.add("liar", 40, "c", id="C")
        sent, rose = self.add("garbled", 100, sent=dict.fromkeys(range(20), 1)), self.add("memory_rose", 100, mb=191)
        self.status["named"] = ["C false saves"]
        self.breaks()
        for event, wrong, promise in (
            (sent, {"sent": {}}, "P68"),
            (rose, {"mb": 192}, "P68"),
            (self.status, {"named": ["B false saves"]}, "P60"),
        ):
            with patch.dict(event, wrong):
                self.breaks(promise)
        self.add("panic", 100, "b")
        self.breaks("P68")

    def test_a_rollback_misses_a_part_or_gives_other_weights_or_happens_twice(self):
        experts = {PART: {"version": [0, 1, 5], "output": OUTPUT}}
        snapshot = self.export(12, {PART: [0, 1, 5]}, snapshot="1", experts=experts)
        self.add("way_back", 28, t0=25, code=0, snapshot="1")
        after = self.call("saved", 40, [0, 2, 5], by="auditor")
        self.breaks()
        for event, wrong in (
            (after, {"version": [0, 1, 5]}),
            (snapshot["versions"], {PART: [0, 1, 6]}),
            (self.restored, {"output": OTHER}),
        ):
            with patch.dict(event, wrong):
                self.breaks("P39")
        self.call("saved", 50, [0, 2, 9], by="auditor")
        self.call("saved", 60, [0, 3, 5], by="auditor")
        self.breaks("P39")
