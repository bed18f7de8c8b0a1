"""A trainer's steps and their pace (crates/train/src/pace.rs, step.rs and round.rs)."""

from .call import Call
from .clock import Queue
from .figures import *
from .trunk import Exchange


class Trainer:
    def __init__(self, node):
        self.node, self.swarm, self.clock, self.model = node, node.swarm, node.clock, node.swarm.model
        self.exchange = Exchange(node)
        self.confidence, self.usual_round_s, self.in_flight = 1.0, None, 0
        self.valve = Queue(self.clock)

    def plan(self):
        """A step's tokens, the steps that may be in flight, and the least time between their starts."""
        model, link = self.model, self.node.link.rate * self.confidence
        token_bytes, messages = model.visits * model.row_bytes, self.swarm.forward_messages
        fitting = min(
            link * ROUND_SENDING_S * model.rounds / token_bytes, STEP_COMPUTING_S / self.swarm.token_s
        )
        for_messages = messages * MESSAGE_BYTES_WANTED / token_bytes
        wanted = min(max(fitting, STEP_TOKENS_MIN, for_messages), STEP_TOKENS_MAX)
        tokens = max(1, int(wanted // model.context)) * model.context
        at_best_s = 2 * tokens * token_bytes / (self.node.link.rate * LINK_SHARE)
        at_worst_s = max(self.exchange.longest_period_s / 3, BACKED_OFF_SPACING_S, at_best_s)
        sending_s = min(at_best_s / self.confidence, at_worst_s)
        computing_s = tokens * self.swarm.token_s / self.swarm.training_cores
        messages_per_s = min(MESSAGES_PER_S * max(1, tokens / for_messages), FULL_MESSAGES_PER_S)
        lanes = LANES_MAX if tokens > wanted else 1
        return tokens, lanes, max(sending_s, computing_s, 2 * messages / messages_per_s)

    def train(self):
        while len(self.exchange.fetched) < len(self.model.shards):
            yield 0.2
        while True:
            tokens, lanes, spacing_s = self.plan()
            while self.in_flight >= lanes:
                yield 0.02
            patience = self.clock.now + BACKLOG_PATIENCE_S
            while self.node.link.backlog() > BACKLOG_MAX_S and self.clock.now < patience:
                yield 0.2
            self.in_flight += 1
            self.clock.start(self.step(tokens))
            yield spacing_s

    def step(self, tokens):
        began, rounds, failed, answered = self.clock.now, self.model.rounds, [], []
        # Going back takes twice the arithmetic of going forward.
        stage_s = tokens * self.swarm.token_s / rounds / 3
        self.exchange.begin_step()
        for index in range(rounds):
            yield stage_s
            calls = [self.call(*share) for share in self.swarm.route(index, tokens)]
            answered.append((self.clock.now, (yield from self.round(calls, failed))))
        for asked, calls in reversed(answered):
            calls = [self.call(it.host, it.rows, it.messages, asked + EXPERT_TICKET_LIFE_S) for it in calls]
            yield from self.round(calls, failed)
            yield 2 * stage_s
        self.exchange.end_step()
        used = self.node.link.take_mean_use()
        too_much = sum(failed) / len(failed) > FAILED_SHARE_MAX or used > LINK_USED_MAX
        self.confidence = max(0.2, self.confidence * 0.8) if too_much else min(1.0, self.confidence + 0.05)
        self.in_flight -= 1
        self.swarm.tally["tokens"] += tokens
        self.swarm.samples["step_s"].append(self.clock.now - began)
        self.swarm.samples["failed"] += failed

    def call(self, host, rows, messages, ticket_ends=None):
        size, work_s = rows * self.model.row_bytes, messages * self.model.call_s + rows * self.model.row_s
        if ticket_ends is None:
            return Call(host, "forward", "calls", size, size, rows, work_s * 2 / 7, messages)
        return Call(host, "backward", "calls", size, size, rows, work_s * 5 / 7, messages, ticket_ends)

    def round(self, calls, failed):
        """Returns the calls that were answered in time, and adds the other rows' share to `failed`."""
        began, limit_s, total = self.clock.now, GIVE_UP_AFTER_S, sum(call.rows for call in calls) or 1.0
        returned = []

        def make(call):
            yield from call.make(self.node)
            returned.append(call.rows)

        for call in sorted(calls, key=lambda call: -self.swarm.trip_s(self.node, call.host)):
            # crates/client/src/valve.rs: a call that is held back has a deadline of its own.
            held_s = max(0.0, self.valve.wait() - VALVE_BURST_S)
            self.valve.take(call.request_bytes / (self.node.link.rate * VALVE_LINK_SHARE))
            self.clock.start(make(call), held_s)
            limit_s = held_s + GIVE_UP_AFTER_S
        while (took_s := self.clock.now - began) < limit_s and len(returned) < len(calls):
            back = sum(returned) / total
            if back >= ROUND_QUORUM:
                limit_s = min(limit_s, took_s * ROUND_GRACE)
            elif back >= 0.5 and self.usual_round_s:
                limit_s = min(limit_s, max(took_s * ROUND_GRACE, self.usual_round_s * ROUND_OVERRUN))
            yield 0.04
        self.usual_round_s = 0.75 * (self.usual_round_s or took_s) + 0.25 * took_s
        answered = [call for call in calls if call.outcome == "ok"]
        failed.append(1 - sum(call.rows for call in answered) / total)
        return answered
