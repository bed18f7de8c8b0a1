"""Rules for a lab run with a liar in it. Each takes `need`, the history's lines in time order, and the report."""

#: Noise in one owner's parts costs whole bits. Honest scores wander by hundredths.
SCORE_RISE_MAX = 0.3
#: A named member's parts go "at once", and a handover takes seconds.
RELIEVED_WITHIN_S = 30


def _owners(history, t=float("inf")):
    return {e["part"]: e["node"] for e in history if e["ev"] == "own" and e["t"] <= t}


def liar(need, history, report):
    (turn,) = (e for e in history if e["ev"] == "fault" and e["kind"] == "hostile")
    saved, fell = {}, []
    for e in history:
        if e["ev"] == "saved" and e["t"] < turn["t"] or e["ev"] == "read":
            saved[e["part"]] = max(saved.get(e["part"], 0), e["version"][2])
        elif e["ev"] == "lost" or e["ev"] == "own" and e["version"][2] < saved.get(e["part"], 0):
            fell.append(e)
    need(saved and not fell, "no part goes on from less than a save", len(saved), fell[:2])
    before = [bits for t, bits in report["saved_bpb"] if t < turn["t"]]
    after = [bits for t, bits in report["saved_bpb"] if t >= turn["t"]]
    need(after and max(after) < before[-1] + SCORE_RISE_MAX, "no noise is saved", before[-1], after)
    named = {s["node"]: s["named_s"] for s in report["suspects"] if s["named_s"] is not None}
    if need(set(named) == {turn["node"]}, "the liar is named, and nobody else", turn, report["suspects"]):
        kept = [
            part for part, node in _owners(history, named[turn["node"]] + RELIEVED_WITHIN_S).items() if node in named
        ]
        need(not kept, "the liar loses its parts", kept)


def lone_accuser(need, history, report):
    lone = [s for s in report["suspects"] if s["accusers"] == 1]
    need(lone, "one member accused another", report["suspects"])
    for suspect in lone:
        need(suspect["named_s"] is None, "one accuser names nobody", suspect)
        had, has = (list(_owners(history, t).values()).count(suspect["node"]) for t in (20, float("inf")))
        need(has >= had > 0, "the accused keeps its parts", had, has)
