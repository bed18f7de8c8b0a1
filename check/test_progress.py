"""Plants violations of the finer rules for clients and of those for progress, and sees the judge name each."""

from unittest.mock import patch

from strict.judge import doubts, judged
from test_strict import OTHER, OUTPUT, PART, Record


class Clients(Record):
    def test_a_holder_or_a_host_is_a_stranger(self):
        self.save["holders"] = ["B", "C", "Z"]
        self.call("lookup", 40, None, hosts=["Z"])
        self.breaks("P4", "P24")

    def test_only_a_holder_that_was_struck_may_go_missing(self):
        self.call("saved", 40, [0, 1, 5], holders=["B", "C"])
        self.breaks("P4")
        self.add("fault", 39, "d", kind="paused")
        self.breaks()

    def test_a_slow_call_returns_an_older_version_unless_its_thread_was_stalled(self):
        self.call("forward", 40, [0, 2, 6])
        self.call("forward", 39, [0, 2, 5], took_s=2)
        self.breaks("P13")
        self.add("stall", 41, t0=40.4)
        self.breaks()

    def test_a_deposed_owner_takes_a_gradient_after_its_heirs_save_was_seen(self):
        self.call("saved", 31, [0, 2, 5])
        self.call("backward", 32, [0, 1, 5], ticket="one")
        self.breaks("P22")

    def test_a_duplicate_is_refused_but_applied(self):
        self.call("backward", 36, [0, 2, 5], ticket="one")
        self.call("forward", 38, [0, 2, 6], output=OTHER)
        self.call("backward", 39, [0, 2, 5], "Duplicate", ticket="one")
        self.breaks()
        self.call("forward", 41, [0, 2, 7], output=[1.0, 2.2])
        self.breaks("P20")

    def test_a_thin_record_or_lagging_links_are_no_pass(self):
        self.assertIn("P20 was never put at risk", doubts(judged(self.events)))
        self.assertNotIn("homelinks fell behind", doubts(judged(self.events)))
        self.add("lag", 119, late_packets=2, overrun_packets=0, delivered_packets=100)
        self.assertIn("homelinks fell behind", doubts(judged(self.events)))

    def test_a_cut_that_is_never_mended_is_no_pass(self):
        before = set(doubts(judged(self.events)))
        self.add("fault", 50, "c", kind="cut")
        self.assertEqual(len(set(doubts(judged(self.events))) - before), 1)
        self.add("fault", 60, "c", kind="mended")
        self.assertEqual(set(doubts(judged(self.events))), before)

    def test_a_story_that_ends_with_a_blackout_must_have_put_everything_at_risk(self):
        def missing():
            return {doubt.removeprefix("never happened: ") for doubt in doubts(judged(self.events))}

        self.add("blackout", 100)
        self.call("lookup", 5, None, hosts=["A"])
        self.call("forward", 70, [0, 2, 38])
        for what, plant in {
            "P24 was put at risk": lambda: self.call("lookup", 60, None, hosts=["B"]),
            "a holder came back with a stale disk": lambda: self.add("fault", 50, "c", kind="up", disk="stale"),
            "a holder came back with an empty disk": lambda: self.add("fault", 50, "d", kind="up", disk="empty"),
            "a gradient was refused as stale": lambda: self.call("backward", 72, [0, 2, 5], "Stale", ticket="one"),
            "a saved expert was compared with an answer": lambda: self.call("download", 11, [0, 1, 5]),
        }.items():
            self.assertIn(what, missing())
            plant()
            self.assertNotIn(what, missing())
        self.assertNotIn("restored weights were compared with the saved", missing())
        self.restored["version"] = [0, 2, 6]
        self.assertIn("restored weights were compared with the saved", missing())

    def test_a_leave_fails(self):
        self.add("farewell", 20, "a", t0=19, code=1)
        self.breaks("P12")

    def test_a_download_fails_on_the_slowest_link(self):
        self.call("download", 110, None, "Unavailable", by="exporter-slow")
        self.breaks("P15")

    def test_a_client_hangs_though_its_machine_stays_up(self):
        self.add("begin", 1)
        self.breaks("P19")
        self.add("fault", 50, kind="down")
        self.breaks()

    def test_a_rollback_misses_a_part_goes_too_far_is_late_or_gives_other_weights(self):
        self.export(12, {PART: [0, 1, 5]}, snapshot="1", experts={PART: {"version": [0, 1, 5], "output": OUTPUT}})
        self.call("saved", 40, [0, 2, 50])
        self.add("way_back", 50, t0=45, code=0, snapshot="1")
        self.breaks("P39")
        restored = self.call("forward", 55, [0, 3, 5])
        self.breaks()
        for wrong in ({"version": [0, 3, 4]}, {"t0": 170, "t": 171}, {"output": OTHER}):
            with self.subTest(wrong), patch.dict(restored, wrong):
                self.breaks("P39")

    def test_the_folders_give_less_than_the_swarm_or_are_changed(self):
        self.add("exported", 110, t0=105, code=0, folder="model", versions={PART: [0, 2, 6]})
        offline = self.add("exported", 118, t0=115, code=0, folder="offline-model", versions={PART: [0, 2, 6]})
        read = self.add("folders_read", 119, changed=[])
        self.breaks()
        for event, wrong in ((offline, {"versions": {PART: [0, 2, 5]}}), (read, {"changed": ["b"]})):
            with patch.dict(event, wrong):
                self.breaks("P44")


class Progress(Record):
    def setUp(self):
        super().setUp()
        self.tell(trains=True)
        self.statuses = [e for e in self.events if e["ev"] == "status"]
        for status in self.statuses:
            status |= {"tokens": status["t"], "count": status["t"]}

    def stand_still(self, host, key):
        for status in (s for s in self.statuses if s["host"] == host):
            status[key] = 1

    def test_after_a_quiet_time_all_must_be_well(self):
        quiet = self.add("quiet", 119, t0=21, hosts=["b", "c", "d"])
        download = self.call("download", 100, [0, 2, 5])
        self.breaks()
        for promise, event, wrong in (
            ("P54", quiet, {"hosts": ["a"]}),
            ("P1", self.status, {"troubles": ["2 files can't be read"]}),
            ("P1", self.status, {"troubles": [f"{PART} went on from an older save"]}),
            ("P1", self.status, {"tokens": 60}),
            ("P51", self.status, {"count": 80}),
            ("P15", download, {"outcome": "TimedOut"}),
            ("P52", self.status, {"gathering": {"members": 1}}),
        ):
            with self.subTest(wrong), patch.dict(event, wrong):
                self.breaks(promise)

    def test_damage_and_an_order_explain_their_own_warnings(self):
        self.add("quiet", 119, t0=21, hosts=[])
        self.add("damage", 15, "d")
        self.add("way_back", 16, t0=15, code=0, part=PART)
        self.status["troubles"] = ["2 files can't be read", f"{PART} went on from an older save"]
        self.breaks()

    def make_an_unsaved_step(self):
        for status in (s for s in self.statuses if s["host"] == "b" and s["parts"]):
            status["parts"] = [[0, [0, 2, 6], True]]

    def test_work_stays_unsaved_in_a_quiet_time(self):
        self.make_an_unsaved_step()
        self.call("saved", 117, [0, 1, 5])
        self.breaks()
        self.add("quiet", 119, t0=21, hosts=[])
        self.breaks("P9")

    def test_the_last_export_lacks_old_work(self):
        self.make_an_unsaved_step()
        self.add("quiet", 119, t0=21, hosts=[])
        self.add("exported", 130, t0=125, code=0, folder="model", versions={PART: [0, 2, 5]})
        self.breaks("P9")

    def test_only_large_parts_have_over_a_minute_to_reach_the_last_export(self):
        self.make_an_unsaved_step()
        self.add("quiet", 119, t0=55, hosts=[])
        export = self.add("exported", 130, t0=125, code=0, folder="model", versions={PART: [0, 2, 5]})
        self.breaks("P9")
        export["expert_bytes"] = 2_900_000
        self.breaks()

    def test_work_stays_unsaved_amid_faults_that_spare_a_majority(self):
        self.make_an_unsaved_step()
        self.tell(votes=[0])
        self.events += [s | {"host": host, "id": host} for s in self.statuses if s["host"] == "d" for host in "ef"]
        self.call("saved", 117, [0, 1, 5])
        self.breaks("P9")
        self.add("fault", 70, "f", kind="paused")
        self.breaks()

    def test_a_blackout_forgets_the_count(self):
        self.add("blackout", 150)
        back = self.status | {"t0": 160, "t": 160, "count": 3, "leads": [0]}
        self.events.append(back)
        self.breaks("P51")
        back["last_point"] = [3, 3]
        self.breaks()

    def test_a_trainer_ignores_a_pause_or_the_order_fails(self):
        self.add("run_paused", 80, t0=50)
        self.breaks("P35")
        for host in "bcd":
            self.stand_still(host, "tokens")
        self.breaks()
        self.add("must_succeed", 50, promise="P35", code=1)
        self.breaks("P35")

    def test_training_stops_while_a_part_waits(self):
        self.add("absence", 80, t0=60, part=PART, newcomer="d")
        self.breaks()
        self.stand_still("d", "tokens")
        self.breaks("P8")

    def test_a_recovery_gives_every_part_that_has_a_copy_an_owner_within_45_s(self):
        self.add("recover", 50, t0=45, code=0)
        for since_t, broken in ((96, ["P73"]), (94, [])):
            for status in (s for s in self.statuses if s["host"] == "b" and s["t"] >= since_t):
                status["parts"] = [[0, [1, 1, 5], True]]
            self.breaks(*broken)

    def test_after_a_recovery_a_part_may_wait_only_for_absent_holders(self):
        self.add("recover", 50, t0=45, code=0)
        self.tell(waiting=[PART])
        self.breaks("P73")
        for host in "bcd":
            self.add("fault", 40, host, kind="cut")
        self.breaks()

    def test_a_council_is_gone_and_nobody_says_so_or_the_order_fails(self):
        self.add("recover", 70, t0=45, code=1)
        self.breaks()
        for status in (s for s in self.statuses if 20 < s["t"] < 70):
            status["leads"] = []
        self.breaks("P32", "P73")
        for status in (s for s in self.statuses if s["t"] >= 64):
            status["troubles"] = ["3 members must return"]
        self.breaks("P73")

    def test_an_order_that_ends_early_excuses_no_member_that_said_nothing(self):
        self.add("recover", 55, t0=45, code=1)
        for status in (s for s in self.statuses if 20 < s["t"] < 70):
            status["leads"] = []
        self.breaks("P32", "P73")

    def test_an_owner_that_has_just_woken_is_not_excused(self):
        self.add("fault", 50, "b", kind="paused")
        self.add("fault", 60, "b", kind="resumed")
        self.add("join", 73, t0=61, part=PART, bootstrap="c", answered=72)
        self.breaks()
        self.add("woke", 60, "b")
        self.breaks("P26")
