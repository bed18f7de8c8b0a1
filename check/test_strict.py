"""Plants each kind of violation in a clean record, and sees the strict judge name it."""

import unittest
from unittest.mock import patch

from strict import hostile_rules
from strict.judge import judged

PART, SHARD, OUTPUT, OTHER = "0.0", "trunk.0", [1.0, 2.0], [1.0, 2.1]


class Record(unittest.TestCase):
    def add(self, ev, t, host="client", **fields):
        self.events.append(event := {"ev": ev, "t": t, "host": host, "by": host, **fields})
        return event

    def call(self, op, t, version, outcome="ok", took_s=0.5, part=PART, **fields):
        fields = {"output": OUTPUT, "holders": ["B", "C", "D"]} | fields
        fields |= {"op": op, "part": part, "id": len(self.events), "version": version, "outcome": outcome}
        return self.add(op, t + took_s, t0=t, **fields)

    def export(self, t, versions, **fields):
        return self.add("midway_export", t + 5, t0=t, **{"code": 0, "snapshot": None, "versions": versions} | fields)

    def setUp(self):
        """Owner `a` saves step 5 and dies at 20 s. From 30 s on, `b` owns the expert and leads."""
        self.events = []
        self.add("experts", 0, names=[PART])
        for t in range(0, 120, 2):
            owned = {"a": [[0, [0, 1, 5], True]], "b": [[0, [0, 2, 5], True]] * (t >= 30)}
            for host in "abcd"[t >= 20 :]:
                sound = {"named": [], "duplicate": None, "founding": "first", "leads": [0] * (host == "b")}
                self.status = self.add("status", t, host, t0=t, id=host.upper(), parts=owned.get(host, []), **sound)
        self.add("fault", 20, "a", kind="down")
        self.call("forward", 5, [0, 1, 5])
        self.save = self.call("saved", 10, [0, 1, 5])
        self.restored = self.call("forward", 35, [0, 2, 5])

    def breaks(self, *promises):
        self.assertEqual({promise for promise, _ in judged(self.events).broken}, set(promises))

    def tell(self, **fields):
        for status in (e for e in self.events if e["ev"] == "status"):
            status |= {"troubles": [], "waiting": [], "abandoned": [], "unreadable": [], "trains": False} | fields


class Planted(Record):
    def test_a_clean_record(self):
        self.breaks()

    def test_a_save_has_two_holders(self):
        self.save["holders"] = ["B", "C", "C"]
        self.breaks("P4")

    def test_a_save_falls_for_another_client(self):
        self.call("saved", 40, [0, 1, 4], by="another")
        self.breaks("P5")

    def test_an_heir_begins_below_a_save_and_only_an_order_excuses_that(self):
        self.restored["version"] = [0, 2, 4]
        self.breaks("P5")
        self.add("way_back", 26, t0=25, code=0)
        self.breaks()

    def test_an_heir_begins_with_other_weights(self):
        self.restored["output"] = OTHER
        self.breaks("P5")

    def test_a_part_goes_on_from_less_than_its_holders_old_disks_had(self):
        self.add("floor", 100, part=PART, version=[0, 1, 6])
        self.breaks("P3")

    def test_a_node_with_an_old_disk_answers_below_a_save(self):
        self.call("saved", 40, [0, 2, 9], by="another")
        self.call("forward", 50, [0, 2, 5])
        self.breaks()
        self.add("fault", 45, "b", kind="up", disk="stale")
        self.breaks("P2")

    def test_a_call_falls_below_a_download(self):
        self.call("download", 31, [0, 2, 5])
        self.call("forward", 33, [0, 1, 5])
        self.breaks("P13")

    def test_one_version_has_two_sets_of_weights(self):
        self.call("forward", 40, [0, 2, 5], output=OTHER)
        self.breaks("P14")

    def test_only_a_stopped_caller_may_be_late(self):
        self.call("forward", 40, None, "TimedOut", took_s=3.1)
        fault = self.add("fault", 41, kind="starved")
        self.breaks("P17")
        fault["kind"] = "paused"
        self.breaks()

    def test_a_call_hangs_or_panics(self):
        self.add("ask", 40, op="forward", id=-1)
        self.add("end", 119)
        self.call("forward", 50, None, "untyped: PanicException()")
        self.breaks("P17", "P19")

    def test_a_gradient_is_taken_twice(self):
        for t in (6, 7):
            self.call("backward", t, [0, 1, 5], ticket="one")
        self.breaks("P20")

    def test_a_stale_gradient_is_taken(self):
        self.call("forward", 40, [0, 2, 38])
        self.call("backward", 41, [0, 2, 6], ticket="one")
        self.breaks()
        self.call("backward", 41, [0, 2, 5], ticket="two")
        self.breaks("P21")

    def test_a_ticket_outlives_its_owner(self):
        self.call("backward", 40, [0, 1, 5], ticket="one")
        self.breaks("P22")

    def test_a_join_is_excused_by_a_dead_owner_and_not_by_a_starved_one(self):
        self.add("join", 42, t0=22, part=PART, bootstrap="c", answered=None)
        self.breaks()
        self.add("fault", 55, "b", kind="starved")
        self.add("join", 80, t0=60, part=PART, bootstrap="c", answered=70.1)
        self.breaks("P23")

    def test_a_running_owner_drops_an_expert_that_nobody_takes(self):
        for status in (e for e in self.events if e["ev"] == "status" and e["t"] > 50):
            status["parts"] = []
        self.add("join", 80, t0=60, part=PART, bootstrap="c", answered=None)
        self.breaks("P26")

    def test_a_dead_host_is_returned(self):
        self.call("lookup", 49, None, hosts=["A"])
        self.breaks()
        self.call("lookup", 51, None, hosts=["A"])
        self.breaks("P24")

    def test_saving_stalls_until_an_order(self):
        self.add("saving", 100, after="a crash", ok=False)
        self.breaks("P29")

    def test_a_leave_loses_steps(self):
        self.add("farewell", 20, "a", t0=19)
        self.breaks()
        self.call("forward", 18, [0, 1, 6])
        self.breaks("P12")

    def test_one_of_the_last_three_folders_is_let_go(self):
        left = self.add("left", 100, "c", t0=90, allowed=True, other_folders=3)
        self.breaks()
        left["other_folders"] = 2
        self.breaks("P12")
        left["allowed"] = False
        self.breaks()
        left["t"] = 240
        self.breaks("P54")

    def test_work_stays_unsaved_and_a_save_is_not_repaired(self):
        calm, repaired = self.add("calm", 90, parts=1, unsaved={}), self.add("repaired", 100, copies={PART: 3})
        self.breaks()
        calm["unsaved"], repaired["copies"] = {PART: [6, 5]}, {PART: 2}
        self.breaks("P7", "P9")

    def test_a_failover_is_slow(self):
        self.add("lone_crash", 20, "a")
        self.breaks()
        for status in (e for e in self.events if e["ev"] == "status" and 20 < e["t"] < 51):
            status["parts"] = []
        self.breaks("P31")

    def test_an_export_lacks_a_save(self):
        export = self.export(40, {PART: [0, 1, 5]})
        self.breaks()
        export["versions"][PART] = [0, 1, 4]
        self.breaks("P42")

    def test_a_resumed_export_lacks_a_save_from_between_its_attempts(self):
        export = self.export(40, {PART: [0, 1, 5]}, first_t0=2)
        self.breaks()
        export["versions"][PART] = [0, 1, 4]
        self.breaks("P43")

    def test_an_export_mixes_both_sides_of_a_rollback(self):
        self.call("saved", 10, [0, 1, 7], part=SHARD)
        self.add("way_back", 28, t0=25, code=0)
        self.call("saved", 40, [0, 2, 5])
        self.call("saved", 40, [0, 2, 1], part=SHARD)
        export = self.export(24, {PART: [0, 1, 5], SHARD: [0, 1, 7]})
        self.breaks()
        export["versions"][SHARD] = [0, 2, 1]
        self.breaks("P42")
        export["versions"][PART] = [0, 2, 5]
        self.breaks()

    def test_a_killed_export_spoils_the_one_before(self):
        self.add("rolling_export", 40, code=0)
        self.add("rolling_export", 50, code=-9, unreadable="no such file")
        self.breaks("P43")

    def test_two_exports_into_one_folder_both_fail(self):
        self.add("overlapping_exports", 40, codes=[1, 1])
        self.breaks("P43")

    def test_the_folders_cannot_be_exported(self):
        self.add("exported", 130, t0=125, folder="offline-model", code=1)
        self.breaks("P44")

    def test_a_snapshot_changes_or_is_lost(self):
        self.export(40, {}, snapshot="1", files={"model": "one"})
        again = self.export(50, {}, snapshot="1", files={"model": "two"})
        self.breaks("P37")
        again["code"] = 1
        self.breaks("P38")

    def test_a_rollback_restores_other_weights_or_another_rate(self):
        self.export(40, {}, snapshot="1", trunk="one")
        back = self.add("went_back", 50, snapshot="1", paused=True, rate=1, rates=[1, 1])
        after = self.export(51, {PART: [0, 1, 5]}, trunk="one")
        self.breaks()
        back["rates"], after["trunk"] = [1, 3], "two"
        self.breaks("P39", "P40")

    def test_text_is_called_safe_too_soon_and_is_lost(self):
        self.add("safe_to_leave", 40, copies={"piece": 3})
        self.add("text", 100, copies={"piece": 0})
        self.breaks("P46", "P47")

    def test_a_node_exits_and_one_is_named(self):
        self.add("exit", 40, "c", code=101)
        self.status["named"] = ["B false saves"]
        self.breaks("P54", "P60")

    def test_two_councils_at_the_end_or_two_foundings(self):
        self.status |= {"leads": [0], "founding": "second"}
        self.breaks("P1", "P34")

    def test_a_storm_is_queued_or_unanswered_or_takes_memory(self):
        calls = [self.call("forward", 40, None, outcome, storm=True) for outcome in ("ok", *["Busy"] * 4, "TimedOut")]
        storm = self.add("stormed", 60, t0=30, rise_mb=191)
        self.breaks()
        for event, wrong in (
            (calls[0], {"outcome": "Busy"}),
            (calls[1], {"outcome": "TimedOut"}),
            (storm, {"rise_mb": 192}),
        ):
            with patch.dict(event, wrong):
                self.breaks("P18")

    def test_a_damaged_file_is_unnoticed_or_deleted_or_forgotten(self):
        self.tell()
        damaged = self.add("damaged", 119, "d", files={"copy": "hash"}, now={"copy": "hash"})
        self.breaks("P10")
        self.tell(unreadable=["copy"])
        self.breaks()
        with patch.dict(damaged, now={}):
            self.breaks("P10")
        self.status["unreadable"] = []
        self.breaks("P10")

    def test_damaged_text_is_counted_or_not_fetched_again(self):
        held, copies = self.add("text_damaged", 90, sound=5, claimed=5), self.add("text_repaired", 90, copies={"a": 4})
        self.breaks()
        for event, wrong in ((held, {"sound": 4}), (copies, {"copies": {"a": 3}})):
            with patch.dict(event, wrong):
                self.breaks("P49")

    def test_the_organiser_goes_early_and_nobody_warns_or_trains_or_copies(self):
        self.tell(troubles=["some text is missing"], text=[], tokens=1)
        self.add("text_while_away", 119, copies={"a": 0, "b": 4})
        back = self.add("text_when_back", 120, copies={"a": 4})
        left = self.add("organiser_left", 120, copies={"a": 3}, handed_over=False)
        self.breaks()
        wrongs = [(self.status, {"troubles": []}), (self.status, {"trains": True})]
        for event, wrong in (*wrongs, (back, {"copies": {"a": 3}}), (left, {"handed_over": True})):
            with patch.dict(event, wrong):
                self.breaks("P48")

    def test_one_member_does_not_say_what_all_must(self):
        warning = {"troubles": [f"{PART} was given up"]}
        for ev, promise, right, wrong in (
            ("waits", "P8", {"waiting": [PART]}, {"waiting": []}),
            ("is_back", "P8", {}, {"waiting": [PART]}),
            ("given_up", "P36", warning, {"troubles": []}),
            ("turned_up", "P36", {"abandoned": [PART]}, {"abandoned": []}),
            ("discarded", "P36", {}, warning),
            ("order_spread", "P35", {"rate": 0.5}, {"rate": 1}),
            ("outage", "P32", {"troubles": ["2 more must return"]}, {"troubles": []}),
        ):
            self.setUp()
            self.tell(**right)
            look = self.add(ev, 119, t0=115, part=PART, copies=1, rate=0.5)
            self.breaks()
            with patch.dict(look, t0=118.5):
                self.breaks(promise)
            self.status |= wrong
            self.breaks(promise)

    def test_a_copy_that_turned_up_is_gone_and_a_snapshot_is_short_and_an_order_is_not_refused(self):
        self.tell(abandoned=[PART])
        self.add("turned_up", 119, t0=115, part=PART, copies=0)
        self.add("snapshot_copies", 50, copies=[5, 4])
        self.add("must_be_refused", 50, promise="P33", code=0)
        self.breaks("P33", "P36", "P38")

    def test_the_count_falls_or_differs_or_is_not_rolled_back_or_gives_another_rate(self):
        self.add("schedule", 0, tokens=1000, rate=1, warm_up_tokens=0, decay_share=1)
        for status in (e for e in self.events if e["ev"] == "status"):
            status |= {"count": status["t"], "schedule_rate": 1 - status["t"] / 1000}
        mark = self.add("count_mark", 41, t0=37, what="first")
        again = self.add("count_again", 81, t0=77, what="first")
        self.add("count_mark", 101, t0=97, what="later")
        self.breaks()
        one = next(e for e in self.events if e["ev"] == "status" and e["t"] == 80)
        for event, wrong, promise in (
            (self.status, {"schedule_rate": 1}, "P51"),
            (one, {"count": 50, "schedule_rate": 0.95}, "P51"),
            (mark, {"t0": 87, "t": 91}, "P51"),
            (again, {"below": "first"}, "P40"),
        ):
            with patch.dict(event, wrong):
                self.breaks(promise)
        again["below"] = "later"
        self.breaks()

    def test_a_limit_is_passed(self):
        limit = self.add("limit", 100, what="upload", used=1, limit=1)
        self.breaks()
        limit["used"] = 1.1
        self.breaks("P56")

    def test_the_model_stops_learning_under_churn(self):
        scores = [self.add("score", 10 + index, bits=bits) for index, bits in enumerate((5, 3, 2.9))]
        self.add("churned", 100)
        self.breaks()
        scores[-1]["bits"] = 3.1
        self.breaks("P53")

    def test_a_save_that_the_story_erased_is_told_from_one_that_it_left(self):
        def notes():
            return [note for note in judged(self.events).notes if "erased" in note]

        self.call("saved", 5, [0, 1, 2])
        self.add("destroyed", 50, "b")
        self.add("fault", 50, "c", kind="up", disk="empty")
        stale = self.add("fault", 50, "d", kind="up", disk="stale", kept_t=4)
        self.assertTrue(notes())
        stale["kept_t"] = 11
        self.assertFalse(notes())


class PlantedInALabRun(unittest.TestCase):
    def setUp(self):
        """The liar turns at 40 s, is named at 50 s, and has lost its part at 55 s."""
        self.heir = {"ev": "own", "t": 55, "part": PART, "node": "heir", "version": [0, 2, 5]}
        self.history = [
            {"ev": "own", "t": 0, "part": PART, "node": "liar", "version": [0, 1, 0]},
            {"ev": "saved", "t": 30, "part": PART, "version": [0, 1, 5]},
            {"ev": "fault", "t": 40, "node": "liar", "kind": "hostile"},
            self.heir,
        ]
        self.suspect = {"node": "liar", "named_s": 50, "accusers": 1}
        self.report = {"saved_bpb": [[30, 3], [60, 2.9]], "suspects": [self.suspect]}

    def holds(self, rule):
        results = []
        rule(lambda holds, *_: results.append(bool(holds)) or holds, self.history, self.report)
        return all(results)

    def test_a_liar_rewinds_or_saves_noise_or_is_not_named_or_keeps_its_part(self):
        self.assertTrue(self.holds(hostile_rules.liar))
        for record, wrong in (
            (self.heir, {"version": [0, 2, 4]}),
            (self.report, {"saved_bpb": [[30, 3], [50, 5], [60, 2.9]]}),
            (self.suspect, {"named_s": None}),
            (self.suspect, {"node": "heir"}),
            (self.heir, {"t": 81}),
        ):
            with patch.dict(record, wrong):
                self.assertFalse(self.holds(hostile_rules.liar), wrong)

    def test_one_accuser_names_a_member_or_takes_its_part(self):
        self.suspect["named_s"], self.heir["node"] = None, "liar"
        self.assertTrue(self.holds(hostile_rules.lone_accuser))
        for record, wrong in (
            (self.suspect, {"named_s": 50}),
            (self.heir, {"node": "heir"}),
            (self.suspect, {"accusers": 2}),
        ):
            with patch.dict(record, wrong):
                self.assertFalse(self.holds(hostile_rules.lone_accuser), wrong)
