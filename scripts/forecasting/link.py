"""A home link: a paced uplink, and a downlink whose router drops what it can't hold (crates/net)."""

from collections import Counter

from .clock import Queue
from .figures import *

# A group of packets is resent if it loses two, since its parity mends one.
GROUP_LOSS = (PARITY_GROUP + 1) * PARITY_GROUP / 2 * LOSS**2


class Usage:
    """The share of the time that calls and transfers have lately taken, in one direction."""

    def __init__(self):
        self.calls = self.transfers = 0.0
        self.busy_s = Counter()

    def tick(self):
        transfers_s = self.busy_s.pop("saves", 0.0)
        self.transfers += USAGE_NEWEST_SHARE * (transfers_s - self.transfers)
        self.calls += USAGE_NEWEST_SHARE * (self.busy_s.total() - self.calls)
        self.busy_s.clear()

    def share(self):
        return min(1.0, self.calls + min(self.transfers, TRANSFER_SHARE))


class Link:
    def __init__(self, clock, rng, up_mbps, down_mbps):
        self.clock, self.rng, self.sent = clock, rng, Counter()
        self.up_rate, self.down_rate = (
            mbps * 125e3 * RATE_USED * LINK_FOUND for mbps in (up_mbps, down_mbps)
        )
        self.rate = min(self.up_rate, self.down_rate)
        self.up, self.down, self.booked = Queue(clock), Queue(clock), Queue(clock)
        self.held_until, self.bulk_senders, self.bulk_sends = 0.0, 0, 0
        self.up_used, self.down_used, self.readings = Usage(), Usage(), []

    def tick(self):
        self.up_used.tick()
        self.down_used.tick()
        self.readings.append(self.used())

    def used(self):
        return max(self.up_used.share(), self.down_used.share())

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
            self.up_used.busy_s[purpose] += sending_s
            to.down_used.busy_s[purpose] += left / to.down_rate - overflow_s
            yield max(sending_s, taken_s - overflow_s)
            unlucky = self.rng.random() < GROUP_LOSS * left / PACKET_BYTES / PARITY_GROUP
            left, held_s = max(overflow_s * to.down_rate, 2 * PACKET_BYTES * unlucky), 0.0
            if left < PACKET_BYTES or self.clock.now > give_up:
                return left / PACKET_OVERHEAD
            yield trip_s / 2

    def granted_rate(self):
        """What each transfer to this link may send."""
        left = max(1 - CALLS_HEADROOM * self.down_used.calls, TRANSFER_SHARE)
        return self.down_rate * left / self.bulk_senders

    def send_bulk(self, to, trip_s, payload_bytes):
        """Takes what calls leave of both links, or its sure share if they leave nothing."""
        piece, left = min(payload_bytes, 64 << 10), payload_bytes
        piece_s = piece * PACKET_OVERHEAD / min(self.up_rate, to.down_rate)

        def send_piece():
            nonlocal left
            lost = yield from self.send(to, trip_s, piece, "saves", give_up=0.0)
            left += lost

        to.bulk_senders += 1
        self.bulk_sends += 1
        while left > 1:
            next_grant = self.clock.now + piece * PACKET_OVERHEAD / to.granted_rate()
            patience = self.clock.now + piece_s * max(to.bulk_senders, self.bulk_sends) / TRANSFER_SHARE
            while (wait := max(self.up.wait(), to.down.wait())) > piece_s and self.clock.now < patience:
                yield min(wait, patience - self.clock.now) + 1e-3
            left -= piece
            self.clock.start(send_piece())
            yield max(piece_s * to.bulk_senders, next_grant - self.clock.now)
        to.bulk_senders -= 1
        self.bulk_sends -= 1
