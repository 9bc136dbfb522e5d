"""Every interleaving of one deed, two rival cutters and a promotion, with up to four cuts opened.

It checks that the promoted cluster has the grant of a deed that leaves, before or after the fence.
"""
from collections import namedtuple

State = namedtuple("State", "granted ticket opened written sent chain promoted cutters")
Try = namedtuple("Try", "phase number ticket has")
IDLE, FENCE = Try("idle", 0, 0, False), "fence"


def cutter_steps(s, t, mistake):
    yield s, IDLE  # It dies, or gives up.
    if t.phase == "idle" and FENCE not in s.chain and s.promoted is None:
        yield s, t._replace(phase="read", number=len(s.chain))
    if t.phase == "read" and s.opened < 4:
        yield s._replace(opened=s.opened + 1), t._replace(phase="opened", ticket=s.opened + 1, has=s.granted)
    if t.phase == "opened":
        if len(s.chain) == t.number or (mistake == "takes the next free number" and FENCE not in s.chain):
            yield s._replace(chain=s.chain + (t.has,)), t._replace(phase="written")
        elif mistake == "takes a rival's cut for its own" and FENCE not in s.chain:
            yield s, t._replace(phase="written")
    if t.phase == "written":
        yield s._replace(written=max(s.written, t.ticket)), IDLE


def steps(s, mistake):
    yield s._replace(granted=True)
    if s.granted and not s.ticket:
        yield s._replace(ticket=max(1, s.opened + (mistake != "waits for the cut that is open")))
    if s.ticket and s.written >= s.ticket:
        yield s._replace(sent=True)
    if s.promoted is None:
        yield s._replace(promoted=s.chain[-1], chain=s.chain + (() if mistake == "the fence is a flag" else (FENCE,)))
    for i, t in enumerate(s.cutters):
        for after, changed in cutter_steps(s, t, mistake):
            yield after._replace(cutters=s.cutters[:i] + (changed,) + s.cutters[i + 1:])


for mistake in ("none", "the fence is a flag", "waits for the cut that is open", "takes the next free number",
                "takes a rival's cut for its own"):
    seen, todo = set(), [State(False, 0, 0, 0, False, (False,), None, (IDLE, IDLE))]
    while todo:
        state = todo.pop()
        if state not in seen:
            seen.add(state)
            todo.extend(steps(state, mistake))
    print(f"{mistake}: {len(seen)} states, {sum(s.sent and s.promoted is False for s in seen)} with an unseen deed")
