"""The strict judge's rules for what members tell and keep, for overload, and for learning. Each takes a `Judge`."""

from statistics import median

#: All other members together are allowed this much of a node's memory.
MEMORY_RISE_MAX_MB = 192
#: The share of a storm's failed calls that must be refusals. It is what the lab asks of `hot`.
REFUSED_SHARE_MIN = 0.8
#: What counting the bytes of English text scores.
BYTE_COUNTS_BITS = 4.64
TEXT_COPIES, SNAPSHOT_COPIES = 4, 5
#: A status may read the count and the rate a moment apart.
RATE_ERROR_MAX = 0.01
#: "Members' counts differ by a few seconds of training."
COUNTS_AGREE_WITHIN_S = 15


def _statuses(judge, e, promise):
    """Each running member's last status while the story was looking. There must be some."""
    found = {s["host"]: s for s in judge.ev["status"] if e.get("t0", e["t"] - 4) < s["t"] <= e["t"]}
    judge.need(promise, found, "no member gave its status", e)
    return found.values()


def _all_say(judge, ev, promise, what, test):
    for e in judge.ev[ev]:
        for status in _statuses(judge, e, promise):
            judge.need(promise, test(e, status), what, e, status["host"], status["troubles"])


def overload(judge):
    for e in judge.ev["stormed"]:
        outcomes = [c["outcome"] for c in judge.ev["forward"] if c.get("storm") and e["t0"] < c["t"] < e["t"]]
        answered, busy = outcomes.count("ok"), outcomes.count("Busy")
        judge.notes[f"P18: a storm had {answered} answers, {busy} refusals, and {e['rise_mb']:.0f} MB"] += 1
        judge.need("P18", answered, "a stormed expert answered nothing", len(outcomes))
        is_refused = busy and busy >= REFUSED_SHARE_MIN * (len(outcomes) - answered)
        judge.need("P18", is_refused, "too few of a storm's failures were `Busy`", busy)
        judge.need("P18", e["rise_mb"] < MEMORY_RISE_MAX_MB, "a stormed host's memory grew", e)


def damage(judge):
    for e in judge.ev["damaged"]:
        lists = [s["unreadable"] for s in judge.ev["status"] if s["host"] == e["host"] and s["t"] < e["t"]]
        found = {name for name in e["files"] if any(name in str(listed) for listed in lists)}
        judge.need("P10", found, "a node never said that its files were damaged", e["host"])
        gone = [name for name in found if e["files"][name] not in e["now"].values()]
        judge.need("P10", not gone, "a node deleted a file that it couldn't read", e["host"], len(gone), gone[:3])
        unlisted = [name for name in found if name not in gone and name not in str(lists[-1])]
        judge.need("P10", not unlisted, "a node no longer lists a damaged file", e["host"], len(unlisted), unlisted[:3])


def text(judge):
    for e in judge.ev["text_damaged"]:
        judge.need("P49", e["claimed"] <= e["sound"], "a node counts damaged pieces as held", e)
    for ev, promise in (("text_repaired", "P49"), ("text_when_back", "P48")):
        for e in judge.ev[ev]:
            rarest = min(e["copies"].values())
            judge.need(promise, rarest >= TEXT_COPIES, "a piece didn't come to four sound copies", rarest)
    for e in judge.ev["organiser_left"]:
        rarest = min(e["copies"].values())
        judge.need("P48", rarest >= TEXT_COPIES or not e["handed_over"], "the organiser's `leave` didn't wait", rarest)
    for e in (e for e in judge.ev["text_while_away"] if not all(e["copies"].values())):
        for s in _statuses(judge, e, "P48"):
            warns = any("text" in trouble or "corpus" in trouble for trouble in s["troubles"])
            judge.need("P48", warns, "a member doesn't warn of missing text", s["host"], s["text"], s["troubles"])
            earlier = [x for x in judge.ev["status"] if x["host"] == s["host"] and x["t"] < s["t"] - 20]
            if s["trains"] and earlier and any(e["copies"].values()):
                moved = s["tokens"] > (earlier[-1]["tokens"] or 0)
                judge.need("P48", moved, "training stopped for missing text", s["host"], s["text"])


def orders(judge):
    for e in judge.ev["must_be_refused"]:
        judge.need(e["promise"], e["code"] > 0, "an order that must be refused was not", e)
    _all_say(judge, "order_spread", "P35", "a member missed an order", lambda e, s: s["rate"] == e["rate"])
    _all_say(
        judge, "outage", "P32", "a member doesn't say who must return", lambda _, s: "must return" in str(s["troubles"])
    )
    for e in judge.ev["snapshot_copies"]:
        judge.need("P38", min(e["copies"]) >= SNAPSHOT_COPIES, "a snapshot isn't on five disks", e)


def waiting(judge):
    def warns(e, status):
        return any(e["part"] in trouble and "given up" in trouble for trouble in status["troubles"])

    _all_say(judge, "waits", "P8", "a member doesn't say that a part waits", lambda e, s: e["part"] in s["waiting"])
    _all_say(judge, "is_back", "P8", "a part waits though a holder is back", lambda e, s: e["part"] not in s["waiting"])
    _all_say(judge, "given_up", "P36", "a member doesn't warn of a part that was given up", warns)
    _all_say(
        judge, "turned_up", "P36", "a copy that turned up isn't reported", lambda e, s: e["part"] in s["abandoned"]
    )
    _all_say(judge, "discarded", "P36", "the warning outlasts `order discard`", lambda e, s: not warns(e, s))
    for e in judge.ev["turned_up"]:
        judge.need("P36", e["copies"], "a copy that turned up wasn't kept", e)


def counting(judge):
    counts = [s for s in judge.ev["status"] if s.get("count") is not None]
    for schedule in judge.ev["schedule"]:
        for s in counts:
            warm = max(0.01, min(1, s["count"] / schedule["warm_up_tokens"])) if schedule["warm_up_tokens"] else 1
            left = (schedule["tokens"] - s["count"]) / (schedule["decay_share"] * schedule["tokens"])
            due = schedule["rate"] * warm * max(0.05, min(1, left))
            holds = abs(s["schedule_rate"] - due) <= RATE_ERROR_MAX
            judge.need("P51", holds, "the rate doesn't follow from the count", due, s["schedule_rate"], s["host"])

    def middle(t0, t1):
        return median([s["count"] for s in counts if t0 < s["t"] <= t1] or [0])

    marks = {e["what"]: middle(e["t0"], e["t"]) for e in judge.ev["count_mark"]}
    for e in judge.ev["count_again"]:
        low, high = (middle(e["t0"] + d, e["t"] + d) for d in (-COUNTS_AGREE_WITHIN_S, COUNTS_AGREE_WITHIN_S))
        for s in _statuses(judge, e, "P51"):
            count = s["count"] or 0
            judge.need(
                "P51", count >= marks[e["what"]] > 0, "the count fell below a saved one", s["host"], count, marks
            )
            if "below" in e:
                judge.need("P40", count < marks[e["below"]], "a rollback didn't restore the count", count, marks)
            else:
                judge.need("P51", low <= count <= high, "members' counts differ", s["host"], low, count, high)


def limits(judge):
    for e in judge.ev["limit"]:
        judge.need("P56", e["used"] <= e["limit"], f"a node passed its limit: {e['what']}", e)


def learning(judge):
    for _ in judge.ev["churned"]:
        bits = [e["bits"] for e in judge.ev["score"]]
        holds = len(bits) >= 3 and bits[-1] < min(BYTE_COUNTS_BITS, bits[0], bits[len(bits) // 2])
        judge.need("P53", holds, "the model didn't go on learning under churn", bits)


def erased_by_the_story(judge):
    """No excuse, but evidence: the saves whose every holder was then given a disk that can't have had them."""
    wipes = [(e["host"], e["t"], 0) for e in judge.ev["destroyed"]]
    wipes += [
        (e["host"], e["t"], e.get("kept_t") or 0) for e in judge.ev["fault"] if e.get("disk") in ("stale", "empty")
    ]
    last, absent_t, epochs = {}, {}, {}
    for e in (e for e in judge.saveds if e["version"] and e.get("holders")):
        if e["part"] in last and last[e["part"]]["version"] < e["version"]:
            absent_t[e["part"]] = last[e["part"]]["t0"]
        last[e["part"]] = e
        epochs[(e["part"], *e["version"][:2])] = e, absent_t.get(e["part"], 0)
    below = judge.broken.get(("P5", "an owner began below a saved version"), ())
    lost = {(save["part"], *save["version"]) for save, _ in below}
    for (part, *_), (e, since_t) in epochs.items():
        wiped = {host for host, t, kept_t in wipes if t > since_t > kept_t}
        was_last = e is last[part] or (part, *e["version"]) in lost
        if was_last and {judge.host_of.get(holder) for holder in e["holders"]} <= wiped:
            judge.notes[f"the story itself erased every listed copy of the last save of {part}"] += 1


ALL = (overload, damage, text, orders, waiting, counting, limits, learning, erased_by_the_story)
