"""One message to a host, and its reply (crates/client)."""

from dataclasses import dataclass

from .figures import *


@dataclass
class Call:
    host: object
    op: str
    purpose: str
    request_bytes: float
    reply_bytes: float
    rows: float = 0.0
    work_s: float = 0.0
    # How many real messages it stands for.
    messages: float = 1.0
    ticket_ends: float = float("inf")
    # `None` until the caller knows.
    outcome: str | None = None

    def make(self, caller):
        swarm, clock, host = caller.swarm, caller.clock, self.host
        give_up, trip_s = clock.now + GIVE_UP_AFTER_S, swarm.trip_s(caller, host)
        request, reply = (
            size + MESSAGE_BYTES * self.messages for size in (self.request_bytes, self.reply_bytes)
        )
        if host is caller:
            return self.end(self.serve(swarm))
        if (held_s := caller.link.book(request, reply, GIVE_UP_AFTER_S - trip_s)) is None:
            return self.end("congested")
        yield from caller.link.send(host.link, trip_s, request, self.purpose, held_s, give_up)
        if clock.now > give_up:
            return self.end("timeout")
        outcome = self.serve(swarm)
        if outcome == "ok":
            yield host.processor.take(self.work_s)
            if clock.now + host.link.up.wait() + trip_s / 2 > give_up:
                outcome = "busy"
        if outcome == "ok":
            yield from host.link.send(caller.link, trip_s, reply, self.purpose, give_up=give_up)
        else:
            yield trip_s / 2
        self.end(outcome if clock.now <= give_up else "timeout")

    def serve(self, swarm):
        if not self.host.admit(self.op, self.work_s, self.reply_bytes, self.messages):
            return "busy"
        if swarm.clock.now > self.ticket_ends:
            return "expired"
        if self.op == "backward":
            swarm.tally["visits"] += self.rows
        return "ok"

    def end(self, outcome):
        self.outcome = outcome
        self.host.swarm.outcomes[outcome] += self.messages
