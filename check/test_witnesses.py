"""Plants violations of the promises about witnesses, running owners, slow hosts and upgrades."""

from test_strict import PART, Record


class Planted(Record):
    def statuses_of(self, host):
        return [e for e in self.events if e["ev"] == "status" and e["host"] == host]

    def test_only_a_fault_or_an_order_may_cost_an_owner_its_unsaved_steps(self):
        self.statuses_of("a")[-1]["parts"] = [[0, [0, 1, 9], True]]
        self.breaks()
        self.events = [e for e in self.events if e["ev"] != "fault"]
        self.breaks("P70")
        self.add("way_back", 26, t0=25, code=0)
        self.breaks()

    def test_a_minority_confirms_a_save(self):
        self.add("minority", 80, t0=40)
        self.breaks("P71")
        self.add("ask", 60, op="saved", id=len(self.events) + 1)
        read = self.call("saved", 60, [0, 2, 5])
        self.breaks()
        read["version"] = [0, 2, 6]
        self.breaks("P71")

    def test_a_hosts_experts_miss_their_rows(self):
        rows = self.add("rows", 60, sent=100, learned=75)
        self.breaks()
        rows["learned"] = 74
        self.breaks("P74")

    def test_a_packet_is_too_large(self):
        packets = self.add("packets", 60, passed=100, oversized=0)
        self.breaks()
        packets["oversized"] = 1
        self.breaks("P78")

    def test_an_export_lacks_a_saved_shard(self):
        export = self.add("trunk_export", 60, shards=9, missing=[])
        self.breaks()
        export["missing"] = ["trunk.3"]
        self.breaks("P85")

    def test_an_upgrade_loses_a_save_or_changes_a_snapshot(self):
        self.export(12, {PART: [0, 1, 5]}, snapshot="7", trunk="same")
        after = self.export(50, {PART: [0, 1, 5]}, snapshot="7-ab", trunk="same")
        upgraded = self.add("upgraded", 60, before="7", after="7-ab", saves={PART: [0, 1, 5]})
        self.breaks()
        after["trunk"] = "other"
        self.breaks("P59")
        after["trunk"], upgraded["saves"] = "same", {PART: [0, 1, 6]}
        self.breaks("P59")
