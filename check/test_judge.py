"""Plants each kind of violation in a clean black-box record, and sees the judge name it."""

import unittest
from collections import defaultdict

import judge

PART, OUTPUT, OTHER = "0.0", [1.0, 2.0], [1.0, 2.1]


class Story(unittest.TestCase):
    def add(self, ev, t, host="client", **fields):
        event = {"ev": ev, "t": t, "host": host, "by": host, **fields}
        self.events[ev].append(event)
        return event

    def call(self, op, t, outcome="ok", took_s=0.5, **fields):
        fields |= {"op": op, "part": PART, "id": len(self.events["ask"])}
        self.add("ask", t, **fields)
        return self.add(op, t + took_s, t0=t, outcome=outcome, **fields)

    def forward(self, t, version, output=OUTPUT, **fields):
        return self.call("forward", t, version=version, output=output, **fields)

    def backward(self, t, ticket, version, outcome="ok"):
        return self.call("backward", t, outcome, ticket=ticket, version=version)

    def join(self, t0, answered, bootstrap="c"):
        self.add("join", t0 + 20, t0=t0, part=PART, bootstrap=bootstrap, answered=answered)

    def setUp(self):
        """Owner `a` saves step 5 and dies at 20 s. From 30 s on, `b` owns the expert."""
        self.events = defaultdict(list)
        self.add("experts", 0, names=[PART])
        for t in range(0, 120, 2):
            owned = {"a": [[0, [0, 1, 5], True]] * (t < 20), "b": [[0, [0, 2, 5], True]] * (t >= 30)}
            for host in "abcd"[t >= 20 :]:
                self.add("status", t, host, id=host.upper(), parts=owned.get(host, []), trains=False, troubles=[])
        self.add("fault", 20, "a", kind="down")
        self.add("begin", 0)
        self.sweep = self.add("sweep", 120, silent=[])
        self.forward(1, [0, 1, 4], OTHER)
        self.backward(2, "first", [0, 1, 4])
        self.forward(5, [0, 1, 5])
        self.call("lookup", 6, hosts=["A"])
        self.save = self.call("saved", 10, version=[0, 1, 5], holders=["A", "B", "C"])
        self.call("download", 11, version=[0, 1, 5], output=OUTPUT, hash="five")
        self.restored = self.forward(35, [0, 2, 5])
        self.backward(36, "first", [0, 1, 4], "Moved")
        self.join(50, 53)

    def finds(self, *expected):
        for kind in self.events.values():
            kind.sort(key=lambda event: event["t"])
        self.verdicts = judge.judge(self.events)
        found = {f"{name}: {complaint}" for name, v in self.verdicts.items() for complaint in v.complaints()}
        self.assertEqual(found, set(expected))

    def doubts(self):
        return "\n".join(judge.doubts(self.events, self.verdicts))


class Planted(Story):
    def test_a_clean_but_thin_record_is_no_pass(self):
        self.finds()
        self.assertIn("never happened: gradients first sent over 32 versions stale", self.doubts())

    def test_a_shard_is_served_with_other_weights_than_were_saved(self):
        for op, digest in (("forward", "served"), ("download", "saved")):
            self.call(op, 12, version=[0, 1, 7], output=OUTPUT, hash=digest)["part"] = "trunk.0"
        self.finds("versions: one version of a shard has two hashes")

    def test_two_holders(self):
        self.save["holders"] = ["A", "B", "B"]
        self.finds("saved: a save has fewer than 3 holders")

    def test_only_a_holder_that_was_struck_may_be_missing(self):
        self.call("saved", 25, version=[0, 1, 5], holders=["B", "C"])
        self.finds()
        self.call("saved", 26, version=[0, 1, 5], holders=["A", "B"])
        self.finds("saved: a save has fewer than 3 holders")

    def test_a_list_never_seen_full_is_excused_only_by_a_crash_and_is_no_pass(self):
        self.call("saved", 40, version=[0, 2, 5], holders=["B", "C"])
        self.finds()
        self.assertIn("too many saved versions first seen with under 3 holders", self.doubts())
        self.events["fault"].append({"t": 30, "host": "a", "kind": "up"})
        self.add("status", 50, "a", id="A", parts=[], trains=False, troubles=[])
        self.add("fault", 41, "d", kind="paused")
        self.call("saved", 45, version=[0, 2, 6], holders=["B", "C"])
        self.finds("saved: a save has fewer than 3 holders")

    def test_a_node_that_died_before_a_version_was_made_is_no_excuse(self):
        self.call("saved", 40, version=[0, 2, 6], holders=["B", "C"])
        self.finds("saved: a save has fewer than 3 holders")

    def test_a_save_is_forgotten(self):
        self.call("saved", 40, version=[0, 1, 3], holders=["B", "C", "D"])
        self.finds("saved: the saved version fell")

    def test_every_save_is_forgotten(self):
        self.call("saved", 40)
        self.finds("saved: the saved version fell")

    def test_an_owner_starts_from_an_older_save(self):
        self.restored["version"] = [0, 2, 4]
        self.finds("saved: an owner started below a saved version")

    def test_an_owner_starts_from_other_weights(self):
        self.restored["output"] = OTHER
        self.finds("saved: restored weights aren't the saved ones")

    def test_the_export_is_behind(self):
        self.add("export", 130, versions={PART: [0, 1, 4]})
        self.finds("saved: the export lacks a saved version", "progress: saving didn't resume")

    def test_a_version_falls(self):
        self.forward(40, [0, 1, 5])
        self.finds("versions: a client saw a version fall")

    def test_a_slow_call_returns_an_older_version(self):
        self.forward(34, [0, 1, 5], took_s=2.5)
        self.finds("versions: a client saw a version fall")

    def test_one_version_gives_two_outputs(self):
        self.call("download", 7, version=[0, 1, 4], output=OUTPUT, hash="four")
        self.finds("versions: one version gave two outputs")

    def test_one_version_has_two_hashes(self):
        self.call("download", 12, version=[0, 1, 5], output=OUTPUT, hash="other")
        self.finds("versions: one version has two hashes")

    def test_a_slow_call(self):
        self.call("forward", 40, "TimedOut", took_s=3.01)
        self.finds("deadline: a call took over 3 s")

    def test_a_slow_call_is_excused_by_a_pause_and_not_by_a_busy_machine(self):
        self.call("forward", 40, "TimedOut", took_s=3.5)
        self.add("stall", 43.5, t0=42.5)
        self.finds("deadline: a call took over 3 s")
        self.add("fault", 42.5, kind="paused")
        self.add("fault", 43.5, kind="resumed")
        self.finds()

    def test_saved_waits_too_long(self):
        self.call("saved", 20, "Unavailable", took_s=40.2)
        self.finds()
        self.call("saved", 20, "Unavailable", took_s=42)
        self.finds("deadline: `saved` waited for over 40 s")

    def test_a_call_falls_below_a_save_that_the_same_client_was_shown(self):
        self.forward(33, [0, 1, 5])
        self.finds()
        for op in ("download", "saved"):
            save = self.call(op, 31, version=[0, 2, 5], output=OUTPUT, hash="five", holders=["B", "C", "D"])
            self.finds("versions: a client saw a version fall")
            save["by"] = "another"
            self.finds()

    def test_a_save_may_be_below_a_version_that_was_served(self):
        self.call("download", 37, version=[0, 1, 5], output=OUTPUT, hash="five")
        self.finds()

    def test_a_busy_machine_excuses_no_join(self):
        self.add("join", 80, t0=60, part=PART, bootstrap="c", answered=71, waited_s=5)
        self.finds("join: a live expert wasn't reached in 10 s")

    def test_an_owner_that_is_too_busy_to_give_its_status_excuses_no_join(self):
        self.events["status"] = [e for e in self.events["status"] if not (e["host"] == "b" and 55 < e["t"] < 90)]
        self.join(60, None)
        self.finds("join: a live expert wasn't reached in 10 s")
        self.add("status", 58, "b", id="B", parts=[], trains=False, troubles=[])
        self.finds()

    def test_an_owner_that_is_leaving_excuses_no_join_until_it_is_down(self):
        self.add("fault", 55, "b", kind="leaving")
        self.join(60, None)
        self.finds("join: a live expert wasn't reached in 10 s")
        self.add("fault", 69, "b", kind="down")
        self.finds()

    def test_a_call_hangs(self):
        self.add("ask", 40, op="forward", id=-1)
        self.finds("deadline: a call never returned")

    def test_a_panic(self):
        self.call("forward", 40, "untyped: PanicException()")
        self.finds("deadline: a call failed with no error of the client's")

    def test_a_gradient_is_taken_twice(self):
        self.backward(3, "first", [0, 1, 4])
        self.finds("gradients: one ticket's gradient was taken twice")

    def test_a_duplicate_is_refused_but_applied(self):
        self.backward(6, "first", [0, 1, 4], "Duplicate")
        self.forward(8, [0, 1, 6], [7.0, 7.0])
        self.finds("gradients: the weights moved with no new gradient")

    def test_32_versions_stale_is_allowed_and_33_is_not(self):
        self.forward(40, [0, 2, 38])
        self.backward(41, "second", [0, 2, 6])
        self.finds()
        self.backward(41, "third", [0, 2, 5])
        self.finds("gradients: a gradient over 32 versions stale was taken")

    def test_a_slow_join(self):
        self.join(60, 70.1)
        self.finds("join: a live expert wasn't reached in 10 s")

    def test_a_join_is_excused_only_by_a_fault_on_its_way(self):
        self.join(22, None)
        self.join(60, None, bootstrap="a")
        self.finds()
        self.add("fault", 80, "d", kind="cut")
        self.join(80, None)
        self.finds("join: a live expert wasn't reached in 10 s")

    def test_overlapping_cuts_excuse_until_both_are_mended(self):
        for t, kind in [(60, "cut"), (61, "cut"), (62, "mended"), (80, "mended")]:
            self.add("fault", t, "b", kind=kind)
        self.join(65, None)
        self.finds()
        self.join(81, None)
        self.finds("join: a live expert wasn't reached in 10 s")

    def test_a_cut_that_is_never_mended_is_no_pass(self):
        for t, kind in [(60, "cut"), (61, "cut"), (80, "mended")]:
            self.add("fault", t, "b", kind=kind)
        self.finds()
        self.assertIn("never mended", self.doubts())

    def test_a_dead_host_is_returned(self):
        self.call("lookup", 49.9, hosts=["B", "A"])
        self.finds()
        self.call("lookup", 50.1, hosts=["B", "A"])
        self.finds("dead_records: a lookup returned a host dead for 30 s")

    def test_saving_never_resumes(self):
        for t in (121, 200):
            self.add("status", t, "b", id="B", parts=[[0, [0, 2, 9], True]], trains=False, troubles=[])
        self.add("export", 201, versions={PART: [0, 2, 5]})
        self.finds("progress: saving didn't resume")

    def exported_without_step_9(self, **export):
        """The owner shows step 9 from 121 s on, and is watched until 400 s."""
        for t in (121, 400):
            self.add("status", t, "b", id="B", parts=[[0, [0, 2, 9], True]], trains=False, troubles=[])
        return self.add("export", versions={PART: [0, 2, 5]}, **export)

    def test_a_small_export_has_all_that_was_60_s_old_at_its_end(self):
        export = self.exported_without_step_9(t0=125, t=180.9, expert_bytes=1_200_000)
        self.finds()
        export["t"] = 181.1
        self.finds("progress: saving didn't resume")

    def test_a_large_export_has_all_that_was_85_s_old_at_its_start(self):
        export = self.exported_without_step_9(t0=205.9, t=400, expert_bytes=2_883_584)
        self.finds()
        export["t0"] = 206.1
        self.finds("progress: saving didn't resume")

    def test_a_handover_during_a_large_export_excuses_nothing(self):
        self.exported_without_step_9(t0=210, t=402, expert_bytes=2_883_584)
        self.add("status", 401, "c", id="C", parts=[[0, [0, 3, 9], True]], trains=False, troubles=[])
        self.finds("progress: saving didn't resume")

    def test_a_handover_just_before_an_export_excuses_nothing(self):
        export = self.exported_without_step_9(t0=210, t=402, expert_bytes=2_883_584)
        self.add("status", 209, "c", id="C", parts=[[0, [0, 3, 9], True]], trains=False, troubles=[])
        self.finds("progress: saving didn't resume")
        export["versions"][PART] = [0, 2, 9]
        self.finds()

    def test_an_export_fails_or_hangs(self):
        export, exporter = self.add("exported", 190, t0=120, folder="model", code=0), self.add("exporter", 190, code=0)
        self.finds()
        self.assertEqual(self.verdicts["taking"].seen["seconds that the export to model took"], 70)
        for export["code"] in (1, "hung"):
            self.finds("taking: an export failed")
        export["code"], exporter["code"] = 0, 1
        self.finds("taking: taking the model hung or crashed")

    def test_a_download_fails_in_the_calm(self):
        self.call("download", 79.9, "Unavailable")
        self.finds()
        self.call("download", 80.1, "Unavailable")
        self.finds("taking: an expert's weights couldn't be had")

    def test_an_export_has_other_weights(self):
        expert = self.add("exported_expert", 130, part=PART, version=[0, 2, 5], output=OUTPUT)
        self.finds()
        expert["output"] = OTHER
        self.finds("taking: an export has other weights than its version")

    def test_text_is_lost_and_nobody_says_so(self):
        census = self.add("text", 121, copies={"first": 3, "second": 1})
        self.finds()
        census["copies"]["second"] = 0
        self.finds("text: a piece of the text is on no living node")

    def test_a_node_never_speaks_after_the_last_fault(self):
        self.events["status"] = [e for e in self.events["status"] if e["host"] != "d" or e["t"] < 24]
        self.finds()
        self.events["status"] = [e for e in self.events["status"] if e["host"] != "d" or e["t"] < 20]
        self.finds("progress: a node says nothing after the last fault")

    def test_a_ticket_that_had_expired_puts_staleness_at_no_risk(self):
        self.forward(40, [0, 2, 38])
        late = self.backward(41, "second", [0, 2, 5], "Expired")
        self.events["status"][0]["trains"] = True
        self.finds()
        self.assertIn("refused as Stale", self.doubts())
        late["outcome"] = "Stale"
        self.finds()
        self.assertNotIn("refused as Stale", self.doubts())

    def test_training_never_resumes(self):
        for t in (121, 200):
            last = self.add("status", t, "c", id="C", parts=[], trains=True, tokens=t, troubles=[])
        self.finds()
        last["tokens"] = 121
        self.finds("progress: training didn't resume")

    def test_a_trouble_that_passes_only_while_the_model_is_taken(self):
        before = self.add("status", 121, "c", id="C", parts=[], trains=False, troubles=[])
        self.add("slowest_link", 122)
        after = self.add("status", 200, "c", id="C", parts=[], trains=False, troubles=[])
        self.finds()
        for before["troubles"], after["troubles"] in ((["no council"], []), ([], ["no council"])):
            self.finds("progress: a node is in trouble at the end")

    def test_training_resumes_only_while_the_model_is_taken(self):
        self.add("status", 121, "c", id="C", parts=[], trains=True, tokens=1, troubles=[])
        before = self.add("status", 200, "c", id="C", parts=[], trains=True, tokens=2, troubles=[])
        self.add("exported", 280, t0=201, folder="model", code=0)
        self.add("status", 279, "c", id="C", parts=[], trains=True, tokens=3, troubles=[])
        self.finds()
        before["tokens"] = 1
        self.finds("progress: training didn't resume")

    def recovered(self, version):
        """The council is founded anew at 121 s, after `c` has said that it was gone."""
        self.events["status"] = [e for e in self.events["status"] if e["t"] < 110]
        self.add("recover", 122, t0=121, code=0)
        self.add("status", 130, "c", id="C", parts=[[0, version, True]], trains=False, troubles=[])
        return self.add("status", 120, "c", id="C", parts=[], trains=False, troubles=["no council"])

    def test_a_lost_council_goes_unmentioned(self):
        said = self.recovered([1, 1, 5])
        self.finds()
        said["troubles"] = []
        self.finds("recovery: a member didn't say that its council was gone")

    def test_a_sound_council_is_founded_anew(self):
        self.add("needless_recover", 15, code=0)
        self.finds("recovery: a council that still answered was founded anew")

    def test_a_storm_that_overloads_nobody_is_no_pass(self):
        self.call("forward", 60, storm=True)
        self.finds()
        self.assertIn("no call was refused", self.doubts())

    def test_a_recovery_keeps_the_old_generation(self):
        self.recovered([0, 3, 5])
        self.finds("recovery: a part had no owner in the new generation")

    def test_a_recovery_forgets_a_save(self):
        self.recovered([1, 1, 0])
        self.finds("saved: an owner started below a saved version")

    def test_a_node_leaves_without_saving(self):
        self.add("farewell", 20, "a", command="leave", code=0, parts=[[0, [0, 1, 5], True]])
        self.finds()
        self.forward(18, [0, 1, 6])
        self.finds("farewells: a handover lost steps")

    def test_a_storm_times_out_more_than_it_is_refused(self):
        for outcome in ["ok", "TimedOut"] + ["Busy"] * 4:
            self.call("forward", 60, outcome, storm=True)
        self.finds()
        self.call("forward", 60, "TimedOut", storm=True)
        self.finds("overload: an overloaded owner didn't refuse")

    def test_text_is_missing_at_the_end(self):
        troubles = ["no member in touch has 3 of the 30 pieces of the run's text, so training leaves them out"]
        self.add("status", 121, "c", id="C", parts=[], trains=False, troubles=troubles)
        self.finds("progress: a node is in trouble at the end")

    def test_a_trainer_ignores_a_pause_or_the_order_fails(self):
        order = self.add("order", 121, command="pause", t0=120, code=0)
        self.add("order", 151, command="resume", t0=150, code=0)
        for t in (140, 145):
            last = self.add("status", t, "c", t0=t, id="C", parts=[], trains=True, tokens=7, troubles=[])
        for status in self.events["status"]:
            status.setdefault("t0", status["t"])
        self.finds()
        last["tokens"], order["code"] = 8, 1
        self.finds("orders: a trainer didn't pause", "orders: the command failed")

    def test_an_owner_that_has_just_woken_is_not_excused(self):
        self.events["status"] = [e for e in self.events["status"] if not (e["host"] == "b" and 60 < e["t"] < 80)]
        self.add("fault", 61, "b", kind="paused")
        self.add("fault", 79, "b", kind="resumed")
        self.add("woke", 79, "b")
        self.finds()
        self.assertIn("just woken", self.doubts())
        self.join(79.01, 88)
        self.finds()
        self.join(79.01, 90)
        self.finds("waking: an owner that woke wasn't reached in 10 s")

    def test_work_stays_unsaved(self):
        self.add("status", 121, "b", id="B", parts=[[0, [0, 2, 6], True]], trains=False, troubles=[])
        self.call("saved", 205, version=[0, 1, 5], holders=["A", "B", "C"])
        self.finds()
        self.call("saved", 207, version=[0, 1, 5], holders=["A", "B", "C"])
        self.finds("unsaved: work stayed unsaved for over 85 s")

    def test_work_stays_unsaved_amid_faults(self):
        for t in range(120, 230, 2):
            for host in "bcdefg":
                parts = [[0, [0, 2, 6], True]] * (host == "b")
                self.add("status", t, host, id=host.upper(), parts=parts, trains=False, troubles=[], votes=[0])
        self.call("saved", 210, version=[0, 1, 5], holders=["A", "B", "C"])
        for host in "fg":
            self.add("fault", 150, host, kind="paused")
            self.add("fault", 220, host, kind="resumed")
        self.finds()
        self.events["fault"] = [fault for fault in self.events["fault"] if fault["host"] != "f"]
        self.finds("unsaved: work stayed unsaved for over 85 s amid faults that spared its council")

    def test_a_deposed_owner_takes_a_gradient(self):
        late = self.backward(34, "second", [0, 1, 5])
        self.finds()
        late.update(t0=37, t=37.5)
        self.finds("gradients: a deposed owner took a gradient after its heir was seen")

    def test_a_swarm_that_stays_silent(self):
        self.sweep["silent"] = [PART]
        self.add("exit", 60, "c", code=101)
        self.finds("progress: experts don't answer at the end", "progress: a node exited by itself")
