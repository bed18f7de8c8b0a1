"""A node: its processor, admission and appetite (crates/node/host), and its place in custody."""

from collections import Counter
from math import exp, log
from statistics import median_high

from .clock import Queue
from .figures import BIAS_GAIN_PER_S, EXPERT_STEP_S
from .model import EXPERT_PARAMS, expert_call_s
from .rust import CUSTODY, HOST, MODEL, PROTOCOL, TRAIN, TURNAROUND

# Going back repeats the first half of going forward, and then does twice its work.
WORK_SHARE = {"forward": 2 / 7, "backward": 5 / 7}
WAIT_MAX_S = {
    "greedy": HOST.WAIT_MAX_GREEDY,
    "forward": HOST.WAIT_MAX_FORWARD,
    "modest": HOST.WAIT_MAX_BACKWARD,
    "backward": HOST.WAIT_MAX_BACKWARD,
}


class Host:
    def __init__(self, swarm, link):
        self.swarm, self.clock, self.link = swarm, swarm.clock, link
        self.processor = Queue(swarm.clock)
        self.waiting = self.bias = self.paid_at = self.spent_s = 0.0
        self.turnaround_s, self.next_step_at = TURNAROUND.GUESS, 0.0
        # The bytes of replies lately granted to each caller.
        self.usage, self.median_usage = {}, 0.0
        # How long it is since a message found the queue nearly empty.
        self.queued_for_s = 0.0
        # Calls to its experts that it has admitted, by direction: in this second, and an EMA for each expert.
        self.experts, self.calls, self.calls_per_s = 0, Counter(), Counter()

    def spend(self, seconds):
        """Counts processor time against the node's cap (train: cpu_budget.rs), and returns it."""
        now, owed_s = self.clock.now, seconds / (self.swarm.cores * TRAIN.CAP_SHARE_USED)
        self.paid_at = min(max(self.paid_at, now - TRAIN.BURST_MAX) + owed_s, now + TRAIN.DEBT_MAX)
        self.spent_s += seconds
        return seconds

    def has_time_in_hand(self):
        return self.paid_at <= self.clock.now - TRAIN.BURST_MAX / 2

    def work(self, seconds):
        """How long until a job for an expert is done. Shards' jobs are too short to count."""
        return seconds and self.processor.take(self.spend(seconds) / min(1.0, self.swarm.cores / 2))

    def call_s(self, op, rows):
        """A call's share of a batch of mean size, if calls arrive at random (host: batcher.rs)."""
        scale = WORK_SHARE[op] * self.swarm.slowness
        reading_s = expert_call_s(rows) * scale * HOST.READING_ROWS / (HOST.READING_ROWS + rows)
        arrivals = self.calls_per_s[op] * min(reading_s / HOST.READING_SHARE_MAX, HOST.BATCH_GAP_MAX)
        most = max(1.0, HOST.BATCH_ROWS_MAX / rows) if self.swarm.batches_calls else 1.0
        calls = min(arrivals + exp(-arrivals), most)
        return expert_call_s(rows * calls) * scale / calls

    def admit(self, caller, call):
        wait_s = max(self.processor.wait() if call.work_s else 0.0, self.link.backlog())
        self.waiting += (1 - (1 - HOST.PRESSURE_EMA_RATE) ** call.messages) * (
            min(1.0, wait_s / WAIT_MAX_S["forward"]) - self.waiting
        )
        whole_s = wait_s + call.work_s / call.messages + call.reply_bytes / self.link.up_rate
        if wait_s <= HOST.CODEL_TARGET:
            self.queued_for_s = 0.0
        used, kind = self.usage.get(caller, 0.0), call.op
        if kind == "forward" and self.median_usage:
            if self.queued_for_s >= HOST.CODEL_INTERVAL and used > self.median_usage * HOST.GREED_FACTOR:
                kind = "greedy"
            elif used * HOST.GREED_FACTOR < self.median_usage:
                kind = "modest"
        is_admitted = wait_s <= WAIT_MAX_S[kind] and whole_s <= HOST.FINISH_MAX
        self.usage[caller] = used + call.reply_bytes * is_admitted
        self.calls[call.op] += call.messages * call.experts * is_admitted
        return is_admitted

    def note_turnaround(self, took_s):
        self.turnaround_s += TURNAROUND.EMA_RATE * (took_s - self.turnaround_s)

    def keep_stepping(self, experts):
        """One expert's optimizer. The more experts a host has, the longer each rests after a step."""
        step_s = EXPERT_STEP_S * self.swarm.slowness
        rest_s = min(step_s * experts / HOST.STEPS_SHARE, HOST.REST_MAX)
        while True:
            paced_s = max(
                self.turnaround_s / MODEL.EXPERT_STEPS_PER_TURNAROUND,
                EXPERT_PARAMS * MODEL.STEP_INTERVAL_PER_WEIGHT,
            )
            yield max(paced_s, rest_s)
            while self.clock.now < self.next_step_at:
                yield self.next_step_at - self.clock.now + 0.01
            self.next_step_at = self.clock.now + self.work(step_s)

    def pressure(self):
        for_link = (self.link.used() - HOST.LINK_USED_EASY) / (HOST.LINK_USED_FULL - HOST.LINK_USED_EASY)
        return max(self.waiting, min(for_link, 1.0))

    def attraction(self):
        """How often its experts are chosen, beside those of a host with room."""
        return exp(self.bias)

    def keep_up(self):
        while True:
            yield 1.0
            self.link.tick(self.swarm.steady_bytes_per_s)
            self.queued_for_s += 1.0
            for op in WORK_SHARE:
                self.calls_per_s[op] += 0.1 * (
                    self.calls.pop(op, 0) / max(self.experts, 1) - self.calls_per_s[op]
                )
            self.waiting *= (kept := 0.5 ** (1 / HOST.USAGE_HALF_LIFE))
            self.usage = {caller: used * kept for caller, used in self.usage.items() if used * kept >= 16}
            self.median_usage = median_high(self.usage.values() or [0.0])
            # Over a minute or so, the bias makes the load follow the appetite.
            self.bias += BIAS_GAIN_PER_S * log(
                (1 - PROTOCOL.PRESSURE_RELIEF * self.pressure()) / self.attraction()
            )

    def capacity(self):
        rate = self.link.rate
        spare = max(rate - CUSTODY.LINK_RESERVED_BYTES_PER_S, rate / 3)
        return min(spare / MODEL.SHARD_PARAMS_MAX, CUSTODY.RATING_MAX)

    def partners(self):
        """Those that follow it on the ring, where a link twice as fast counts as half as far."""
        hosts, place = self.swarm.hosts, self.swarm.hosts.index(self)
        following = (hosts[place + 1 :] + hosts[:place])[: CUSTODY.SITES_SOUGHT_WITHIN]
        return sorted(following, key=lambda host: (1 + following.index(host)) / host.capacity())
