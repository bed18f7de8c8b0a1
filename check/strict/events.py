"""Two ways to look through a record's events."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import Any

Event = dict[str, Any]


def group(events: Iterable[Event], key: Callable[[Event], Any]) -> defaultdict[Any, list[Event]]:
    groups = defaultdict(list)
    for e in events:
        groups[key(e)].append(e)
    return groups


def highest(events: Iterable[Event]) -> Callable[[float], Event | None]:
    """From a time to the event with the highest version among those that had returned before it."""
    ordered = sorted(events, key=lambda e: e["t"])
    times = [e["t"] for e in ordered]
    best: list[Event | None] = [None]
    for e in ordered:
        best.append(e if not best[-1] or e["version"] > best[-1]["version"] else best[-1])
    return lambda t: best[bisect_left(times, t)]
