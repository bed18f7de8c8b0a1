"""Virtual time. An activity is a generator that yields how many seconds it waits."""

import heapq
import itertools


class Clock:
    def __init__(self):
        self.now, self._waiting, self._serial = 0.0, [], itertools.count()

    def start(self, activity, after=0.0):
        heapq.heappush(self._waiting, (self.now + max(after, 0.0), next(self._serial), activity))

    def run_until(self, end):
        while self._waiting and self._waiting[0][0] <= end:
            self.now, _, activity = heapq.heappop(self._waiting)
            if (wait := next(activity, None)) is not None:
                self.start(activity, wait)


class Queue:
    """Something that does one job at a time, in order: a link's direction, or a processor."""

    def __init__(self, clock):
        self.clock, self.free_at = clock, 0.0

    def wait(self):
        return max(0.0, self.free_at - self.clock.now)

    def take(self, seconds):
        """Queues a job, and returns how long from now it ends."""
        self.free_at = self.clock.now + self.wait() + seconds
        return self.wait()
