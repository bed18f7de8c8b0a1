"""The five promises, read from what clients sent and got back."""

from bisect import bisect_right
from itertools import accumulate, pairwise
from math import dist, hypot, inf

from timeline import FAULTS, answered, grouped, with_version
from verdict import COPIES, DEAD_RECORD_S, DEADLINE_S, JOIN_S, STALENESS_MAX, Verdict

#: Sums of 32-bit numbers in another order differ by less than this share.
ROUNDING = 1e-4
#: Two threads' calls can return in one order and be timed in the other, by up to this much besides stalls.
THREAD_LAG_S = 0.1
#: A gradient that was taken is in the weights within this time.
APPLIED_WITHIN_S = 10
#: Once the faults are over, work is saved within this time.
SAVED_WITHIN_S = 60
#: What `custody.md` says of the largest parts.
UNSAVED_S_MAX = 85
#: At 8 bits a weight. Full-size experts have 2.9 MB; those of 1.2 MB have kept the rule for small ones.
LARGE_EXPERT_BYTES = 2_000_000
#: Once the faults are over, no trainer goes this long without a step.
TRAINS_WITHIN_S = 60
#: `saved` gives up after 40 s, and then has yet to return.
SAVED_WAIT_S = 41
#: Only these answers say that a gradient was not taken. After any other, it may have been.
REFUSALS = ("Busy", "Stale", "Expired", "Invalid")
UNREADABLE = "can't be read"
LOST_SAVE = " went on from an older save"
SHARDS_COMPARED = "saved shards compared with a pull"
SAVES_SEEN = "saved versions seen"
FIRST_SEEN_SHORT = "saved versions first seen with under 3 holders"


def same(a, b):
    return dist(a["output"], b["output"]) <= ROUNDING * hypot(*a["output"])


def epoch(event):
    return event["version"][:-1]


def highest_before(events):
    """A function from a time to the event with the highest version among those that had ended by then."""
    events = sorted(events, key=lambda event: event["t"])
    times = [event["t"] for event in events]
    highest = [None, *accumulate(events, lambda a, b: b if b["version"] > a["version"] else a)]
    return lambda t: highest[bisect_right(times, t)]


def three_holders(events, timeline, verdict):
    """The list names those that have a copy now, so it may be short only by as many as were struck since the save."""
    forwards = grouped(with_version(events["forward"]), "part")
    for (part, _), reads in grouped(
        [{**e, "key": tuple(e["version"])} for e in with_version(events["saved"])], "part", "key"
    ).items():
        older = [e["t0"] for e in timeline.saves[part] if e["version"] < reads[0]["version"]]
        since_t, named = max(older, default=0), set()
        version = reads[0]["version"]
        made_after_t = max(
            (e["t0"] for e in forwards[part] if epoch(e) == version[:-1] and e["version"] < version), default=0
        )
        verdict.seen[SAVES_SEEN] += 1
        for e in reads:
            hosts = {timeline.host_of.get(name) for name in e["holders"]}
            verdict.require(None not in hosts, "a holder is no node of this swarm", e)
            named |= hosts
            if len(named) >= COPIES:
                gone = {host for host in named if timeline.struck(host, since_t, e["t"])}
            else:
                # We never saw the full list, so anyone who crashed may have been on it. That excuse is weak.
                gone = {host for host in timeline.host_of.values() if timeline.struck(host, since_t, e["t"], ("down",))}
                # But one who was dead before the version was made can't have held it.
                gone = {host for host in gone if not timeline.down_throughout(host, made_after_t, e["t"])}
                verdict.seen[FIRST_SEEN_SHORT] += e is reads[0]
            verdict.seen["saves with under 3 holders left"] += len(hosts) < COPIES
            verdict.require(len(hosts | gone) >= COPIES, "a save has fewer than 3 holders", e)


def saved(events, timeline):
    verdict = Verdict()
    saves = grouped(with_version(events["saved"] + events["download"]), "part")
    shown = grouped(with_version(events["forward"] + events["download"]), "part")
    three_holders(events, timeline, verdict)
    for e in answered(events["saved"] + events["download"]):
        saves[e["part"]] += [] if e.get("version") else [{**e, "version": []}]
    for part, reads in saves.items():
        known = highest_before(reads)
        for e in reads:
            if before := known(e["t0"] - timeline.slack_s):
                verdict.require(e["version"] >= before["version"], "the saved version fell", before, e)
        outputs = {tuple(e["version"]): e for e in shown[part]}
        # Step numbers go on from the version that was restored, so a lower one shows a loss.
        for save in {tuple(epoch(e)): e for e in sorted(reads, key=lambda e: e["version"]) if e["version"]}.values():
            # From an epoch that the organiser had begin at something older, the count starts again.
            until = min(
                (loss.epoch for loss in timeline.ordered_losses[part] if loss.epoch > epoch(save)), default=[inf]
            )
            later = [e for e in reads + shown[part] + timeline.claims[part] if epoch(save) < epoch(e) < until]
            if not later:
                continue
            first, step = min(later, key=lambda e: e["version"][-1]), save["version"][-1]
            verdict.seen["saves followed by a new owner"] += 1
            verdict.require(first["version"][-1] >= step, "an owner started below a saved version", save, first)
            restored = next((e for e in later if e["version"][-1] == step and "output" in e), None)
            if restored and (original := outputs.get(tuple(save["version"]))):
                verdict.seen["restored weights compared with the saved ones"] += 1
                verdict.seen["of those, shards"] += part.startswith("trunk.")
                verdict.require(same(original, restored), "restored weights aren't the saved ones", original, restored)
    wipes = [f for f in timeline.faults if f.get("disk") in ("empty", "stale", "corrupt")]
    for wipe in wipes:
        crash_t = max((a for a, _ in timeline.spells[wipe["host"], "down"] if a < wipe["t"]), default=0)
        held = {e["part"]: e["holders"] for e in with_version(events["saved"]) if e["t"] < crash_t}
        count = sum(wipe["host"] in map(timeline.host_of.get, holders) for holders in held.values())
        verdict.seen[f"copies on disks that came back {wipe['disk']}"] += count
    for export in events["export"]:
        for part, reads in saves.items():
            version, highest = export["versions"].get(part) or [], max(e["version"] for e in reads)
            verdict.require(version >= highest, "the export lacks a saved version", part, version, highest)
        verdict.seen["exports"] += 1
    return verdict


def versions(events, timeline):
    verdict, forwards = Verdict(), with_version(events["forward"])
    reads = grouped(with_version(events["download"] + events["saved"]), "by", "part")
    for (client, part), calls in grouped(forwards, "by", "part").items():
        # A save that the client was shown counts as seen. A later save may be below a served version, though,
        # so `saved` holds those only to earlier saves.
        known = highest_before(calls + reads[client, part])
        verdict.seen["changes of owner seen by a client"] += len({tuple(epoch(e)) for e in calls}) - 1
        for e in calls:
            lag_s = THREAD_LAG_S + timeline.stalled_s(client, e["t0"], e["t"])
            if before := known(max(e["t0"], e["t"] - lag_s)):
                verdict.require(e["version"] >= before["version"], "a client saw a version fall", before, e)
    first = {}
    for e in forwards + with_version(events["download"]):
        other = first.setdefault((e["part"], *e["version"]), e)
        if other is not e:
            verdict.seen["versions seen again by another client"] += other["by"] != e["by"]
            verdict.seen["downloads compared with an owner's answer"] += other["op"] != e["op"]
            verdict.require(same(other, e), "one version gave two outputs", other, e)
    hashed = {}
    for e in (e for e in forwards + with_version(events["download"]) if e["part"].startswith("trunk.")):
        other = hashed.setdefault((e["part"], *e["version"]), e)
        verdict.seen[SHARDS_COMPARED] += other["op"] != e["op"]
        verdict.require(other["hash"] == e["hash"], "one version of a shard has two hashes", other, e)
    for downloads in grouped(with_version(events["download"]), "part").values():
        for a, b in pairwise(sorted(downloads, key=lambda e: e["version"])):
            verdict.require(a["version"] != b["version"] or a["hash"] == b["hash"], "one version has two hashes", a, b)
    return verdict


def deadline(events, timeline):
    verdict, calls = Verdict(), events["forward"] + events["backward"]
    for e in calls:
        verdict.seen[f"{e['op']} calls that ended {e['outcome']}"] += 1
        late_s = e["t"] - e["t0"] - DEADLINE_S
        if late_s > 0 and timeline.struck(e["host"], e["t0"], e["t"], ("paused",)):
            verdict.seen["late calls excused: the caller was paused"] += 1
        elif not verdict.require(late_s <= 0, "a call took over 3 s", e):
            stalled = late_s <= timeline.stalled_s(e["by"], e["t0"], e["t"])
            verdict.seen["late calls whose caller was short of processor, which is no excuse"] += stalled
    for e in events["saved"]:
        holds = e["t"] - e["t0"] <= SAVED_WAIT_S or timeline.struck(e["host"], e["t0"], e["t"], ("paused",))
        verdict.require(holds, "`saved` waited for over 40 s", e)
    for e in calls + events["lookup"] + events["saved"] + events["download"]:
        verdict.require(not e["outcome"].startswith("untyped"), "a call failed with no error of the client's", e)
    returned = {(e["by"], e["id"]) for e in calls}
    for ask in events["ask"]:
        if ask["op"] in ("forward", "backward") and (ask["by"], ask["id"]) not in returned:
            killed = timeline.struck(ask["host"], ask["t"], ask["t"] + DEADLINE_S, ("down",))
            verdict.require(killed or lost_its_tail(ask, events, timeline), "a call never returned", ask)
    return verdict


def lost_its_tail(ask, events, timeline):
    """Whether the writer's file stops here because its machine lost power, and its unsynced lines with it."""
    last_t = max(e["t"] for e in events["ask"] if e["by"] == ask["by"])
    ended = any(e["by"] == ask["by"] for e in events["end"])
    return not ended and last_t < ask["t"] + DEADLINE_S and timeline.struck(ask["host"], last_t, last_t + 60, ("down",))


def gradients(events, timeline):
    verdict = Verdict()
    forwards, tickets = (
        grouped(with_version(events["forward"]), "part"),
        grouped(events["backward"], "ticket"),
    )
    known = {part: highest_before(calls) for part, calls in forwards.items()}
    known_in = {}
    for part, calls in forwards.items():
        for name in {tuple(epoch(e)) for e in calls}:
            known_in[part, name] = highest_before(e for e in calls if tuple(epoch(e)) == name)
    shown = grouped(with_version(events["forward"] + events["download"] + events["saved"]), "by", "part")
    seen_by = {key: highest_before(sightings) for key, sightings in shown.items()}
    for e in (e for e in events["backward"] if (e["by"], e["part"]) in seen_by):
        if (seen := seen_by[e["by"], e["part"]](e["t0"])) and epoch(seen) > epoch(e):
            verdict.seen["gradients sent after their client had seen the heir"] += 1
            verdict.require(e["outcome"] != "ok", "a deposed owner took a gradient after its heir was seen", seen, e)
    for sends in tickets.values():
        verdict.require(len(answered(sends)) <= 1, "one ticket's gradient was taken twice", *sends)
        for index, e in enumerate(sends):
            sent_t, taken = e["t0"] - timeline.slack_s, e["outcome"] == "ok"
            verdict.seen["gradients sent again"] += index > 0
            newest = known[e["part"]](sent_t) or e
            verdict.seen["gradients sent again after a change of owner"] += index > 0 and epoch(newest) > epoch(e)
            newest = known_in[e["part"], tuple(epoch(e))](sent_t) or e
            stale = newest["version"][-1] - e["version"][-1] > STALENESS_MAX
            verdict.seen["gradients first sent over 32 versions stale"] += stale and index == 0
            # A ticket that had expired, or whose owner had gone, was refused before its staleness was looked at.
            verdict.seen["of those, refused as Stale"] += stale and index == 0 and e["outcome"] == "Stale"
            verdict.require(not (stale and taken), "a gradient over 32 versions stale was taken", newest, e)
    if not timeline.trained:
        every_change_has_a_gradient(forwards, tickets, timeline.slack_s, verdict)
    return verdict


def every_change_has_a_gradient(forwards, tickets, slack_s, verdict):
    """With no trainers, the weights show what was applied, whatever the owner said. Each change needs a ticket."""
    unspent = {}
    for sends in tickets.values():
        # A Duplicate says that the gradient had been taken before, so it can't be why the weights move now.
        if takers := answered(sends) or [e for e in sends if e["outcome"] not in (*REFUSALS, "Duplicate")]:
            window = (
                max(e["t"] for e in takers) + APPLIED_WITHIN_S + slack_s,
                min(e["t0"] for e in sends) - slack_s,
            )
            unspent.setdefault((sends[0]["part"], *epoch(sends[0])), []).append(window)
    for part, calls in forwards.items():
        for a, b in pairwise(sorted(calls, key=lambda e: (e["version"], e["t"]))):
            if epoch(a) == epoch(b) and not same(a, b):
                windows = unspent.get((part, *epoch(a)), [])
                fitting = [(until, since) for until, since in windows if since <= b["t"] and a["t0"] <= until]
                verdict.seen["changes of weights traced to a gradient"] += bool(fitting)
                if verdict.require(fitting, "the weights moved with no new gradient", a, b):
                    windows.remove(min(fitting))


def join(events, timeline):
    verdict = Verdict()
    for e in events["join"]:
        t0, t1 = e["t0"], e["t0"] + JOIN_S
        if e["answered"] and e["answered"] <= t1:
            verdict.checked += 1
            verdict.seen["experts reached in time"] += 1
        elif timeline.struck(e["bootstrap"], t0, t1, FAULTS) or timeline.struck(e["host"], t0, t1, FAULTS):
            verdict.seen["misses excused: a fault on the bootstrap node or the joiner"] += 1
        elif e["part"] and not timeline.owners_were_healthy(e["part"], t0, t1):
            verdict.seen["misses excused: no owner, or a fault on it"] += 1
        else:
            stalled = bool(e["answered"]) and e["answered"] - t1 <= e.get("waited_s", 0)
            verdict.seen["late joins that were short of processor, which is no excuse"] += stalled
            verdict.require(False, "a live expert wasn't reached in 10 s", e)
    return verdict


def dead_records(events, timeline):
    verdict = Verdict()
    returned = {}
    for e in answered(events["lookup"]):
        hosts = {timeline.host_of.get(name) for name in e["hosts"]}
        returned.setdefault(e["part"], set()).update(hosts)
        dead = {host for host in returned[e["part"]] if timeline.down_throughout(host, e["t0"] - DEAD_RECORD_S, e["t"])}
        verdict.seen["lookups of a part whose former host was long dead"] += bool(dead)
        verdict.require(None not in hosts, "a lookup returned no node of this swarm", e)
        verdict.require(not dead & hosts, "a lookup returned a host dead for 30 s", e)
    return verdict


def export_is_due(export, events):
    """The moment whose saves an export must hold, and how old work may be then and still be missing from it.

    An export of large parts takes minutes, and may have read any part in its first second.
    """
    if export.get("expert_bytes", 0) >= LARGE_EXPERT_BYTES:
        return export.get("t0") or max(e["t"] for e in events["sweep"]), UNSAVED_S_MAX
    return export.get("t") or max((status["t"] for status in events["status"]), default=0), SAVED_WITHIN_S


def lost_by(trouble):
    """The parts that a warning names as having gone on from an older save."""
    names, found, _ = trouble.partition(LOST_SAVE)
    return set(names.split(", ")) if found else set()


def nodes_are_well(until_end, calm_t, timeline, verdict):
    """By the last of these statuses, every living node answers, has no trouble, and trains if it should."""
    last_seen = {host: statuses[-1] for host, statuses in grouped(until_end, "host").items()}
    corrupted = {fault["host"] for fault in timeline.faults if fault.get("disk") == "corrupt"}
    wiped = {fault["host"] for fault in timeline.faults if fault.get("disk") in ("empty", "stale")}
    for host, status in last_seen.items():
        told = [
            trouble for trouble in status["troubles"] if not lost_by(trouble) or lost_by(trouble) - timeline.given_up
        ]
        # A node never deletes what it can't read, so one whose files were damaged says so for good.
        troubles = [trouble for trouble in told if not (host in corrupted and UNREADABLE in trouble)]
        verdict.require(status["t"] < calm_t or not troubles, "a node is in trouble at the end", host, troubles)
        if host in corrupted - wiped:
            verdict.require(troubles != told, "damaged files are no longer reported", host)
    for host, status in last_seen.items():
        gone = timeline.struck(host, inf, inf, ("down",))
        verdict.require(gone or status["t"] > calm_t, "a node says nothing after the last fault", host)
    calm = [status for status in until_end if status["trains"] and status["t"] > calm_t]
    for host, statuses in grouped(calm, "host").items():
        last = statuses[-1]
        if earlier := [status for status in statuses if status["t"] < last["t"] - TRAINS_WITHIN_S]:
            verdict.require(last["tokens"] > earlier[-1]["tokens"], "training didn't resume", host, last["tokens"])


def progress(events, timeline):
    """Refusing everything would keep most promises. Once the faults are over, all must work again."""
    verdict, calm_t = Verdict(), max((fault["t"] for fault in timeline.faults), default=0)
    for e in events["exit"]:
        verdict.require(False, "a node exited by itself", e)
    finished = {e["by"]: e for e in events["sweep"]}
    for e in events["begin"]:
        verdict.require(
            e["by"] in finished or timeline.struck(e["host"], e["t"], calm_t, ("down",)), "a client died", e
        )
    for e in finished.values():
        verdict.require(not e["silent"], "experts don't answer at the end", e)
    # Taking the model can last minutes, which must not become more time to recover in.
    taking_t = min([e["t"] for e in events["slowest_link"]] + [e["t0"] for e in events["exported"]], default=inf)
    before_taking = [status for status in events["status"] if status["t"] < taking_t]
    if len(before_taking) < len(events["status"]):
        nodes_are_well(before_taking, calm_t, timeline, verdict)
    nodes_are_well(events["status"], calm_t, timeline, verdict)
    for export in events["export"]:
        read_t, within_s = export_is_due(export, events)
        for part, all_claims in timeline.claims.items():
            claims = [claim for claim in all_claims if claim["t"] <= read_t]
            version = export["versions"].get(part, [0, 0, 0])
            old = [c for c in claims if calm_t < c["t"] < read_t - within_s and epoch(c) == epoch(claims[-1])]
            if old:
                verdict.seen["parts whose work after the last fault had time to be saved"] += 1
                verdict.require(version[-1] >= old[-1]["version"][-1], "saving didn't resume", old[-1], version)
            elif old := [c for c in claims if calm_t < c["t"] < read_t - within_s]:
                # The present owner is too new to judge. The work of the one before is saved, or this one's is.
                verdict.seen["parts that changed hands shortly before an export"] += 1
                kept = version[-1] >= old[-1]["version"][-1] or version[:-1] > epoch(old[-1])
                verdict.require(kept, "saving didn't resume", old[-1], version)
    return verdict
