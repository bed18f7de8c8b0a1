"""A node as others meet it: admission and appetite (crates/host), and its place in custody."""

from collections import Counter, defaultdict
from math import exp, log

from .clock import Queue
from .figures import *


class Host:
    def __init__(self, swarm, link):
        self.swarm, self.clock, self.link = swarm, swarm.clock, link
        self.processor = Queue(swarm.clock)
        # For each lane of saves, the bytes that go to its first partner, its second, and so on.
        self.copies = defaultdict(Counter)
        self.waiting = self.bias = 0.0

    def admit(self, op, work_s, reply_bytes, messages):
        wait_s = max(self.processor.wait(), self.link.backlog())
        self.waiting += (1 - 0.95**messages) * (min(1.0, wait_s / WAIT_MAX_S["forward"]) - self.waiting)
        whole_s = wait_s + (work_s + reply_bytes / self.link.up_rate) / messages
        return wait_s <= WAIT_MAX_S[op] and whole_s <= FINISH_MAX_S

    def pressure(self):
        for_link = (self.link.used() - LINK_USED_EASY) / (LINK_USED_FULL - LINK_USED_EASY)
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
        return min(spare / max(model.shards), RATING_MAX)

    def partners(self):
        """Those that follow it on the ring, where a link twice as fast counts as half as far."""
        hosts, place = self.swarm.hosts, self.swarm.hosts.index(self)
        following = (hosts[place + 1 :] + hosts[:place])[:PARTNERS_SOUGHT_WITHIN]
        return sorted(following, key=lambda host: (1 + following.index(host)) / host.capacity())
