"""The fields that scripts outside the project may count on, in a history and in a report."""

import re

PROMISES = ("saved", "versions", "deadline", "gradients", "join", "dead_records")


def number(value):
    return type(value) in (int, float)


def text(value):
    return isinstance(value, str) and value != ""


def part(value):
    return text(value) and re.fullmatch(r"\d+(\.\d+)*|trunk\.\d+", value)


def share(value):
    return number(value) and 0 <= value <= 1


def one_of(*choices):
    return lambda value: value in choices


def optional(test):
    return lambda value: value is None or test(value)


def list_of(test):
    return lambda value: isinstance(value, list) and all(map(test, value))


def pair(first, second):
    return lambda value: isinstance(value, list) and len(value) == 2 and first(value[0]) and second(value[1])


def table(keys, test):
    return lambda value: isinstance(value, dict) and all(key in value and test(value[key]) for key in keys)


def spread(value):
    if not table(("n", "p50", "p99", "max"), optional(number))(value):
        return False
    return value["n"] == 0 or value["p50"] <= value["p99"] <= value["max"]


version = list_of(lambda value: type(value) is int)
CALLER = {"client": text, "node": text, "part": part, "op": one_of("forward", "backward"), "id": text}
STATE = {"part": part, "t": number, "version": version, "weights": text}
SPAN = {"t0": number, "t1": number}
EVENTS = {
    "ask": {**CALLER, "t": number},
    "call": {**CALLER, **SPAN, "outcome": text},
    "step": {**STATE, "node": text, "parent": version, "gradients": list_of(pair(text, version))},
    "own": {**STATE, "node": text, "parent": optional(version)},
    "stored": {**STATE, "node": text},
    "saved": {**STATE, "holders": list_of(text)},
    "residual": {"part": part, "t": number, "id": text, "oldest": version},
    "deposed": {"part": part, "t": number, "version": version},
    "lost": {"part": part, "t": number, "lost": version},
    "read": {"client": text, "part": part, "t": number, "version": version},
    "lookup": {**SPAN, "client": text, "hosts": list_of(text)},
    "join": {**SPAN, "part": part, "bootstrap": text, "outcome": one_of("ok", "failed", "excused")},
    "order": {"t": number, "kind": text},
    "fault": {"node": text, "t": number, "kind": text},
}
SPREADS = "step_s call_s lookup_s join_s failover_s unsaved_age_s repair_s staleness node_rss_mb node_cores"
REPORT = {
    "time_to_target_s": optional(number),
    "saved_bpb": list_of(pair(number, number)),
    "experts_reset_bpb": number,
    "useful_tokens_per_s": number,
    "useful_tokens": list_of(pair(number, number)),
    "link_limit_tokens_per_s": number,
    "wire_bytes_per_visit": number,
    "bytes": table(("calls", "trunk", "saves", "dht", "custody", "relay"), number),
    "calls": table(("ok", "busy", "stale", "duplicate", "timeout"), number),
    "top5_call_share": share,
    "experts_updated_share": share,
    "experts_callable_at_end_share": share,
    "nat_trainer_rate_share": optional(number),
    "promises": table(PROMISES, table(("checked", "violations"), number)),
    "unplanned_exits": number,
    "void": optional(text),
    **dict.fromkeys(SPREADS.split(), spread),
}


def misfits(record, fields):
    return [key for key, test in fields.items() if key not in record or not test(record[key])]


def check_event(event, verdict):
    fields = EVENTS.get(event.get("ev"))
    if fields is None:
        verdict.seen[f"events of an added kind: {event.get('ev')}"] += 1
        return False
    if event["ev"] == "call" and event["op"] == "forward" and event.get("outcome") == "ok":
        fields = {**fields, "version": version, "weights": text}
    if event.get("outcome") == "excused":
        fields = {**fields, "why": text}
    wrong = misfits(event, fields)
    return verdict.require(not wrong, "an event lacks a field or has one of the wrong type", wrong, event)


def check_report(report, verdict):
    wrong = misfits(report, REPORT)
    return verdict.require(not wrong, "the report lacks a key or has one of the wrong shape", wrong)
