"""A home link: a paced uplink, and a downlink whose router drops what it can't hold (crates/net)."""

from collections import Counter

from .clock import Queue
from .figures import *

# A group of packets is resent if it loses two, since its parity mends one.
GROUP_LOSS = (PARITY_GROUP + 1) * PARITY_GROUP / 2 * LOSS**2


class Link:
    def __init__(self, clock, rng, up_mbps, down_mbps):
        self.clock, self.rng, self.sent = clock, rng, Counter()
        self.up_rate, self.down_rate = (
            mbps * 125e3 * RATE_USED * LINK_FOUND for mbps in (up_mbps, down_mbps)
        )
        self.rate = min(self.up_rate, self.down_rate)
        self.up, self.down, self.booked = Queue(clock), Queue(clock), Queue(clock)
        self.held_until, self.bulk_senders = 0.0, 0
        # Up and down: the seconds of calls' bytes since the last tick, and their recent share of the time.
        self.busy_s, self.used, self.readings = [0.0, 0.0], [0.0, 0.0], []

    def tick(self):
        pairs = zip(self.used, self.busy_s, strict=True)
        self.used = [used + USAGE_NEWEST_SHARE * (busy_s - used) for used, busy_s in pairs]
        self.busy_s = [0.0, 0.0]
        self.readings.append(min(1.0, max(self.used)))

    def take_mean_use(self):
        readings, self.readings = self.readings, []
        return sum(readings) / max(1, len(readings))

    def backlog(self):
        return max(self.up.wait(), self.held_until - self.clock.now)

    def book(self, request_bytes, reply_bytes, spare_s):
        """How long to hold a request so that its reply finds room. `None` if either would be too late."""
        turn_s, sending_s = self.up.wait(), request_bytes * PACKET_OVERHEAD / self.up_rate
        start_s = max(turn_s, self.booked.wait() - BOOKING_SLACK_S)
        if turn_s and turn_s + sending_s + DEADLINE_MARGIN_S > spare_s or start_s + sending_s > spare_s:
            return None
        self.booked.free_at = max(self.booked.free_at, self.clock.now + turn_s)
        self.booked.take(reply_bytes * PACKET_OVERHEAD / self.down_rate)
        if start_s > turn_s:
            self.held_until = self.clock.now + start_s
        return start_s - turn_s

    def send(self, to, trip_s, payload_bytes, purpose, held_s=0.0, give_up=float("inf")):
        """Ends when all has come, or at the first loss after `give_up`. Returns the bytes still missing."""
        left = payload_bytes * PACKET_OVERHEAD
        while True:
            self.sent[purpose] += left
            sending_s = left / self.up_rate
            yield self.up.take(sending_s) - sending_s + held_s + trip_s / 2
            # It comes at the sender's rate, and queues in the router if the downlink is slower or busy.
            taken_s = to.down.take(left / to.down_rate)
            overflow_s = min(max(0.0, taken_s - sending_s - ROUTER_QUEUE_S), left / to.down_rate)
            to.down.free_at -= overflow_s
            if purpose != "saves":
                self.busy_s[0] += sending_s
                to.busy_s[1] += left / to.down_rate - overflow_s
            yield max(sending_s, taken_s - overflow_s)
            unlucky = self.rng.random() < GROUP_LOSS * left / PACKET_BYTES / PARITY_GROUP
            left, held_s = max(overflow_s * to.down_rate, 2 * PACKET_BYTES * unlucky), 0.0
            if left < PACKET_BYTES or self.clock.now > give_up:
                return left / PACKET_OVERHEAD
            yield trip_s / 2

    def send_bulk(self, to, trip_s, payload_bytes):
        """Takes what calls leave of both links, or a small share if they leave nothing."""
        piece, left = min(payload_bytes, 64 << 10), payload_bytes
        piece_s = piece * PACKET_OVERHEAD / min(self.up_rate, to.down_rate)

        def send_piece():
            nonlocal left
            lost = yield from self.send(to, trip_s, piece, "saves", give_up=0.0)
            left += lost

        to.bulk_senders += 1
        while left > 1:
            patience = self.clock.now + piece_s * to.bulk_senders / BULK_SHARE
            while (wait := max(self.up.wait(), to.down.wait())) > piece_s and self.clock.now < patience:
                yield min(wait, patience - self.clock.now) + 1e-3
            left -= piece
            self.clock.start(send_piece())
            yield piece_s * to.bulk_senders
        to.bulk_senders -= 1
