"""A node as others meet it: admission and appetite (crates/host), and its saves (crates/custody)."""

from math import exp

from .clock import Queue
from .figures import *


class Host:
    def __init__(self, swarm, link):
        self.swarm, self.clock, self.link = swarm, swarm.clock, link
        self.processor = Queue(swarm.clock)
        self.expert_bytes = self.shard_bytes = 0.0
        self.pressure, self.answering, self.appetite = 0.0, 0.0, 1.0

    def admit(self, op, work_s, reply_bytes, messages):
        wait_s = max(self.processor.wait(), self.link.backlog())
        self.pressure += (1 - 0.95**messages) * (min(1.0, wait_s / WAIT_MAX_S["forward"]) - self.pressure)
        whole_s = wait_s + (work_s + reply_bytes / self.link.up_rate) / messages
        return wait_s <= WAIT_MAX_S[op] and whole_s <= FINISH_MAX_S

    def attraction(self):
        """How often its experts are chosen, beside those of a host with room."""
        return self.appetite * exp(-PRESSURE_PENALTY * self.pressure**2)

    def keep_up(self):
        kept = 0.5 ** (1 / USAGE_HALF_LIFE_S)
        while True:
            yield 1.0
            for_link = min(1.0, EXPERTS_LINK_SHARE * self.link.rate / max(1.0, self.answering * (1 - kept)))
            # The experts' biases follow it over most of a minute.
            self.appetite += 0.02 * (for_link * (1 - PRESSURE_RELIEF * self.pressure) - self.appetite)
            self.pressure, self.answering = self.pressure * kept, self.answering * kept

    def keep_saving(self):
        partners = self.swarm.rng.sample(
            [host for host in self.swarm.hosts if host is not self], SHARD_COPIES - 1
        )
        copies = [
            self.shard_bytes + self.expert_bytes * (copy < EXPERT_COPIES) for copy in range(1, SHARD_COPIES)
        ]
        upload_s = sum(copies) / self.link.up_rate
        while not self.swarm.tally["visits"]:
            yield 1.0
        born = began = self.clock.now
        took_s = 0.0
        while True:
            while self.clock.now < began + save_interval_s(upload_s, self.clock.now - born, took_s):
                yield 0.5
            began = self.clock.now
            for partner, size in zip(partners, copies, strict=True):
                if size:
                    yield from self.link.send_bulk(partner.link, self.swarm.trip_s(self, partner), size)
            took_s = self.clock.now - began


def save_interval_s(upload_s, age_s, took_s):
    floors_s = (SAVE_EVERY_S, *(age_s * share for share in SAVE_AGE_SHARES))
    stages_s = [
        max(upload_s / share, floor) for share, floor in zip(SAVE_UPLINK_SHARES, floors_s, strict=True)
    ]
    return max(2.0, min(*stages_s, UNSAVED_AGE_AIM_S - took_s))
