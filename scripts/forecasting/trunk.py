"""A trainer's exchange of the trunk (crates/train/src/exchange.rs and outbox.rs)."""

import heapq

from .call import Call
from .figures import *


class Exchange:
    def __init__(self, node):
        self.node, self.clock, self.swarm = node, node.clock, node.swarm
        model = self.swarm.model
        self.shard_params = model.trunk_params / model.shards
        self.period_s = model.trunk_params / TRUNK_BYTES_PER_S
        # Most pulls of a large shard bring only its change, at half the size, and so come more often.
        is_large = self.period_s > EVERY_STEP_PERIOD_S
        self.change_share = CHANGES_IN_A_ROW / (CHANGES_IN_A_ROW + 1) if is_large else 0.0
        self.period_s *= 1 - self.change_share / 2
        self.due = [(0.0, self.swarm.rng.random(), shard) for shard in range(model.shards)]
        heapq.heapify(self.due)
        # Shards that wait for a step to use them, that have ever come, and whose gradient is complete.
        self.arrived, self.fetched, self.owed = [], set(), []
        self.pulling_bytes = self.pushing = self.steps_open = 0
        self.clock.start(self.keep_pulling())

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
            self.clock.start(self.deliver(self.swarm.owners[self.owed.pop()]))

    def keep_pulling(self):
        while True:
            while self.due and self.due[0][0] <= self.clock.now and self.pulling_bytes < PULL_BYTES_MAX:
                shard = heapq.heappop(self.due)[2]
                is_change = shard in self.fetched and self.swarm.rng.random() < self.change_share
                size = self.shard_params * (FOUR_BITS if is_change else EIGHT_BITS)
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
        self.arrived.append((began + self.period_s * (rng.uniform(0.1, 1) if first else 1), 0, shard))
        self.fetched.add(shard)
        self.owed += [] if first else [shard]
        if not self.steps_open:
            self.push()

    def deliver(self, owner):
        for attempt in range(PUSH_ATTEMPTS):
            while self.pushing == PUSHES_MAX:
                yield 0.3
            call = Call(owner, "backward", "trunk", self.shard_params * FOUR_BITS, 0)
            self.pushing += 1
            yield from call.make(self.node)
            self.pushing -= 1
            if call.outcome == "ok":
                self.swarm.tally["pushes"] += 1
                return
            yield 2.0**attempt
