"""A trainer's exchange of the trunk (crates/train/src/exchange.rs and outbox.rs)."""

import heapq

from .call import Call
from .figures import *


class Exchange:
    def __init__(self, node):
        self.node, self.clock, self.swarm = node, node.clock, node.swarm
        self.sizes = self.swarm.model.shards
        self.longest_period_s = self.period_s(self.sizes.index(max(self.sizes)))
        self.due = [(0.0, self.swarm.rng.random(), shard) for shard in range(len(self.sizes))]
        heapq.heapify(self.due)
        # Shards that wait for a step to use them, that have ever come, and whose gradient is complete.
        self.arrived, self.fetched, self.owed = [], set(), []
        self.pulling_bytes = self.pushing = self.steps_open = 0
        self.clock.start(self.keep_pulling())

    def period_if_whole_s(self, shard):
        """Each shard gets the same share of the bytes."""
        return self.sizes[shard] * len(self.sizes) / TRUNK_BYTES_PER_S

    def is_small(self, shard):
        return self.period_if_whole_s(shard) <= EVERY_STEP_PERIOD_S

    def period_s(self, shard):
        """Most pulls of a large shard bring only its change, at 2 bits, and so come more often."""
        return self.period_if_whole_s(shard) * (1 if self.is_small(shard) else PULLED_BYTES_PER_WEIGHT)

    def begin_step(self):
        self.steps_open += 1
        for entry in self.arrived:
            heapq.heappush(self.due, entry)
        self.arrived = []

    def end_step(self):
        self.steps_open -= 1
        self.push()

    def push(self):
        while self.owed:
            self.clock.start(self.deliver(self.owed.pop()))

    def keep_pulling(self):
        while True:
            while self.due and self.due[0][0] <= self.clock.now and self.pulling_bytes < PULL_BYTES_MAX:
                shard = heapq.heappop(self.due)[2]
                may_be_change = shard in self.fetched and not self.is_small(shard)
                is_change = may_be_change and self.swarm.rng.randrange(CHANGES_IN_A_ROW + 1) > 0
                size = self.sizes[shard] * (TWO_BITS if is_change else EIGHT_BITS)
                self.pulling_bytes += size
                self.clock.start(self.pull(shard, size))
            yield 0.1

    def pull(self, shard, size):
        began, rng = self.clock.now, self.swarm.rng
        call = Call(self.swarm.owners[shard], "forward", "trunk", 0, size)
        yield from call.make(self.node)
        self.pulling_bytes -= size
        if call.outcome != "ok":
            return heapq.heappush(self.due, (self.clock.now + 0.5, 0, shard))
        first = shard not in self.fetched
        self.arrived.append((began + self.period_s(shard) * (rng.uniform(0.1, 1) if first else 1), 0, shard))
        self.fetched.add(shard)
        self.owed += [] if first else [shard]
        if not self.steps_open:
            self.push()

    def deliver(self, shard):
        size = self.sizes[shard] * (FOUR_BITS if self.is_small(shard) else TWO_BITS)
        for attempt in range(PUSH_ATTEMPTS):
            while self.pushing == PUSHES_MAX:
                yield 0.3
            call = Call(self.swarm.owners[shard], "backward", "trunk", size, 0)
            self.pushing += 1
            yield from call.make(self.node)
            self.pushing -= 1
            if call.outcome == "ok":
                self.swarm.tally["pushes", self.sizes[shard]] += 1
                return
            yield 2.0**attempt
