"""A trainer's exchange of the trunk (crates/train/src/exchange.rs and outbox.rs)."""

import heapq

from .call import Call
from .figures import *


class Exchange:
    def __init__(self, node):
        self.node, self.clock, self.swarm = node, node.clock, node.swarm
        model = self.swarm.model
        self.shard_params = model.trunk_params / model.shards
        self.period_s = model.trunk_params / min(TRUNK_BYTES_PER_S, LINK_SHARE * node.link.down_rate)
        self.due = [(0.0, self.swarm.rng.random(), shard) for shard in range(model.shards)]
        heapq.heapify(self.due)
        # Shards that wait for a step to use them, that have ever come, and whose gradient is complete.
        self.arrived, self.fetched, self.owed, self.outbox = [], set(), [], []
        self.pulling = self.pushing = 0
        self.clock.start(self.keep_pulling())

    def begin_step(self):
        for entry in self.arrived:
            heapq.heappush(self.due, entry)
        self.arrived = []

    def end_step(self):
        self.outbox, self.owed = (self.outbox + self.owed)[: self.swarm.model.shards], []
        while self.pushing < min(len(self.outbox), PUSHES_MAX):
            self.pushing += 1
            self.clock.start(self.push_all())

    def keep_pulling(self):
        while True:
            while (
                self.due
                and self.due[0][0] <= self.clock.now
                and self.pulling * self.shard_params < PULL_BYTES_MAX
            ):
                self.pulling += 1
                self.clock.start(self.pull(heapq.heappop(self.due)[2]))
            yield 0.1

    def pull(self, shard):
        began, rng = self.clock.now, self.swarm.rng
        call = Call(self.swarm.owners[shard], "forward", "trunk", 0, self.shard_params * EIGHT_BITS)
        yield from call.make(self.node)
        self.pulling -= 1
        if call.outcome != "ok":
            return heapq.heappush(self.due, (self.clock.now + 0.5, 0, shard))
        first = shard not in self.fetched
        self.arrived.append((began + self.period_s * (rng.uniform(0.1, 1) if first else 1), 0, shard))
        self.fetched.add(shard)
        self.owed += [] if first else [shard]

    def push_all(self):
        while self.outbox:
            owner = self.swarm.owners[self.outbox.pop(0)]
            for _ in range(PUSH_ATTEMPTS):
                call = Call(owner, "backward", "trunk", self.shard_params * FOUR_BITS, 0)
                yield from call.make(self.node)
                if call.outcome == "ok":
                    self.swarm.tally["pushes"] += 1
                    break
                yield 1.0
        self.pushing -= 1
