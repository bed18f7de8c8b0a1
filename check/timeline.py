"""What was being done to each machine, and when, and what its node said of itself."""

from collections import defaultdict
from math import inf
from typing import NamedTuple

SPELLS = {
    "down": ("up",),
    "leaving": ("down",),
    "paused": ("resumed", "down"),
    "cut": ("mended",),
}
#: What can excuse a late join. A node that is leaving serves until its heirs can be found.
FAULTS = ("down", "paused", "cut")
#: A status this long before or after a moment still counts as that moment's.
STATUS_GAP_S = 5


def grouped(events, *keys):
    groups = defaultdict(list)
    for event in events:
        groups[event[keys[0]] if len(keys) == 1 else tuple(event[key] for key in keys)].append(event)
    return groups


def answered(events):
    return [event for event in events if event["outcome"] == "ok"]


def with_version(events):
    return [event for event in answered(events) if event.get("version")]


class OrderedLoss(NamedTuple):
    order: dict
    epoch: list
    #: What was seen at the lowest step of that epoch.
    start: list


def ordered_losses(orders, saves, sightings):
    """For each order, the first epoch to appear after it that begins below a save of the part. So each excuses one."""
    epochs = grouped([e | {"epoch": tuple(e["version"][:-1])} for e in sightings], "epoch")
    losses, since = [], []
    for order, following in zip(orders, [*orders[1:], {"t0": inf}], strict=False):
        for epoch in sorted(map(list, epochs)):
            seen = epochs[tuple(epoch)]
            step = min(e["version"][-1] for e in seen)
            is_lower = any(since <= e["version"][:-1] < epoch and step < e["version"][-1] for e in saves)
            if is_lower and order["t0"] <= min(e["t"] for e in seen) < following["t0"]:
                losses.append(OrderedLoss(order, epoch, [e for e in seen if e["version"][-1] == step]))
                since = epoch
                break
    return losses


class Timeline:
    """`slack_s` is how far apart two machines' clocks may be, plus how late a fault may have been written down."""

    def __init__(self, events, slack_s):
        self.slack_s, self.faults, self.stalls = slack_s, events["fault"], grouped(events["stall"], "by")
        self.spells = defaultdict(list)
        for host, faults in grouped(self.faults, "host").items():
            for index, fault in enumerate(faults):
                if ends := SPELLS.get(fault["kind"]):
                    spells = self.spells[host, fault["kind"]]
                    times = [later["t"] for later in faults[index:] if later["kind"] in ends]
                    # Two cuts can overlap, and each has a line of its own that ends it.
                    still_open = sum(end > fault["t"] for _, end in spells) if fault["kind"] == "cut" else 0
                    spells.append((fault["t"], times[still_open] if still_open < len(times) else inf))
        self.statuses = grouped(events["status"], "host")
        self.host_of = {status["id"]: status["host"] for status in events["status"]}
        self.saves = grouped(with_version(events["saved"]), "part")
        self.trained = any(status["trains"] for status in events["status"])
        self.experts = events["experts"][0]["names"] if events["experts"] else []
        #: What owners said of each part.
        self.claims = defaultdict(list)
        for status in events["status"]:
            for index, version, _ in status["parts"]:
                part = self.part_name(index)
                self.claims[part].append({"part": part, "host": status["host"], "t": status["t"], "version": version})
        self.given_up = {order["part"] for order in events["way_back"] if "part" in order}
        self.ordered_losses = defaultdict(list)
        saves = grouped(with_version(events["saved"] + events["download"]), "part")
        shown = grouped(with_version(events["forward"]), "part")
        for part in saves:
            orders = [e for e in events["way_back"] if e.get("part", part) == part]
            if orders:
                self.ordered_losses[part] = ordered_losses(
                    orders, saves[part], saves[part] + shown[part] + self.claims[part]
                )

    def part_name(self, index):
        """`status` numbers the experts in grid order, and the shards after them."""
        return self.experts[index] if index < len(self.experts) else f"trunk.{index - len(self.experts)}"

    def struck(self, host, t0, t1, kinds=tuple(SPELLS)):
        spells = (spell for kind in kinds for spell in self.spells[host, kind])
        return any(a - self.slack_s <= t1 and t0 <= b + self.slack_s for a, b in spells)

    def down_throughout(self, host, t0, t1):
        return any(a + self.slack_s <= t0 and t1 <= b - self.slack_s for a, b in self.spells[host, "down"])

    def stalled_s(self, writer, t0, t1):
        return sum(max(0, min(t1, stall["t"]) - max(t0, stall["t0"])) for stall in self.stalls[writer])

    def steady_owner(self, part, t0, t1):
        """The machine that owned the part from `t0` to `t1` with no fault on it, if there was one."""
        claims = [claim for claim in self.claims[part] if claim["t"] <= t1 + STATUS_GAP_S]
        epoch = max((claim["version"][:-1] for claim in claims), default=None)
        claims = [claim for claim in claims if claim["version"][:-1] == epoch]
        if claims and claims[0]["t"] <= t0 and t1 <= claims[-1]["t"]:
            return None if self.struck(claims[0]["host"], t0, t1, FAULTS) else claims[0]["host"]
        return None

    def has_silent_owner(self, part, t0, t1):
        """An owner that is too busy to give its status is still running, and still the owner."""
        claims = [claim for claim in self.claims[part] if claim["t"] <= t1]
        last = max(claims, key=lambda claim: (claim["version"][:-1], claim["t"]), default=None)
        if last is None or not any(c["t"] <= t0 and c["version"][:-1] == last["version"][:-1] for c in claims):
            return False
        has_let_go = any(last["t"] < status["t"] <= t1 for status in self.statuses[last["host"]])
        return not has_let_go and not self.struck(last["host"], min(last["t"], t0), t1, FAULTS)

    def owners_were_healthy(self, part, t0, t1):
        """Whether the part was owned throughout, handovers included, by machines with no fault on them."""
        if self.steady_owner(part, t0, t1) or self.has_silent_owner(part, t0, t1):
            return True
        near = [claim for claim in self.claims[part] if t0 - STATUS_GAP_S <= claim["t"] <= t1 + STATUS_GAP_S]
        times = [claim["t"] for claim in near]
        covered = bool(near) and times[0] <= t0 and t1 <= times[-1]
        unbroken = all(b - a <= STATUS_GAP_S for a, b in zip(times, times[1:], strict=False))
        # A new owner of a crashed node's part has its first claim after t0, and isn't covered.
        return covered and unbroken and not any(self.struck(claim["host"], t0, t1, FAULTS) for claim in near)
