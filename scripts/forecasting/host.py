"""A node as others meet it: admission and appetite (crates/host), and its saves (crates/custody)."""

from math import exp, log

from .clock import Queue
from .figures import *


class Host:
    def __init__(self, swarm, link):
        self.swarm, self.clock, self.link = swarm, swarm.clock, link
        self.processor = Queue(swarm.clock)
        self.expert_bytes = self.shard_bytes = 0.0
        self.waiting = self.bias = 0.0

    def admit(self, op, work_s, reply_bytes, messages):
        wait_s = max(self.processor.wait(), self.link.backlog())
        self.waiting += (1 - 0.95**messages) * (min(1.0, wait_s / WAIT_MAX_S["forward"]) - self.waiting)
        whole_s = wait_s + (work_s + reply_bytes / self.link.up_rate) / messages
        return wait_s <= WAIT_MAX_S[op] and whole_s <= FINISH_MAX_S

    def pressure(self):
        for_link = (max(self.link.used) - LINK_USED_EASY) / (LINK_USED_FULL - LINK_USED_EASY)
        return max(self.waiting, min(for_link, 1.0))

    def attraction(self):
        """How often its experts are chosen, beside those of a host with room."""
        return exp(self.bias - PRESSURE_PENALTY * self.pressure() ** 2)

    def keep_up(self):
        while True:
            yield 1.0
            self.link.tick()
            self.waiting *= 0.5 ** (1 / USAGE_HALF_LIFE_S)
            # Over a minute or so, the bias makes the load follow the appetite, whatever the penalty is.
            self.bias += BIAS_GAIN_PER_S * log((1 - PRESSURE_RELIEF * self.pressure()) / self.attraction())

    def capacity(self):
        model, rate = self.swarm.model, self.link.rate
        spare = max(rate - LINK_RESERVED_BYTES_PER_S, rate / 3)
        return min(spare * model.shards / model.trunk_params, RATING_MAX)

    def partners(self):
        """Those that follow it on the ring, where a link twice as fast counts as half as far."""
        hosts, place = self.swarm.hosts, self.swarm.hosts.index(self)
        following = (hosts[place + 1 :] + hosts[:place])[:PARTNERS_SOUGHT_WITHIN]
        return sorted(following, key=lambda host: (1 + following.index(host)) / host.capacity())

    def keep_saving(self):
        partners = self.partners()[: SHARD_COPIES - 1]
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
