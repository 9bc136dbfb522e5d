#!/usr/bin/env python3
"""Searches every history of one shard's split for a lost write, or for two owners of one key.

The parent has one key that is to move. Its leaders come and go; a deposed one goes on sending to the
new shard, but can log nothing. Messages are delayed, repeated and reordered at will. Raft is abstract:
a command is applied at once, if its proposer still leads.
"""
from collections import namedtuple

TERMS, WRITES = 3, 2
State = namedtuple("State", "term parent split child copy steps active leaders sent acks written")
Leader = namedtuple("Leader", "phase steps sent_value")  # For each term; its copy has that number.
MISTAKES = ["none", "old copies count", "steps in any order", "no stop", "activates before the split"]


def moves(s, mistake):
    if s.term < TERMS:
        yield s._replace(term=s.term + 1, leaders=s.leaders + (Leader("split" if s.split else "serving", 0, None),))
    if s.written < WRITES:
        stopped = s.leaders[-1].phase == "stopped"
        if not s.split and not stopped:
            yield s._replace(parent=s.parent + 1, written=s.written + 1)
        if s.active:
            yield s._replace(child=s.child + 1, written=s.written + 1)
    for term, leader in enumerate(s.leaders, 1):
        yield from lead(s, term, leader, mistake)
    for message in s.sent:
        yield receive(s, message, mistake)


def lead(s, term, leader, mistake):
    def become(**changes):
        return s._replace(leaders=s.leaders[: term - 1] + (leader._replace(**changes),) + s.leaders[term:])

    current = term == s.term
    idle = leader.steps == 0 or (term, leader.steps) in s.acks
    value = s.parent if current else leader.sent_value or 0  # A deposed leader's store is out of date.
    if leader.phase == "split":
        yield s._replace(sent=s.sent | {("activate",)})
    elif idle and leader.sent_value != value:
        yield become(steps=leader.steps + 1, sent_value=value)._replace(sent=s.sent | {(term, leader.steps, value)})
    elif leader.phase == "serving" and idle:
        yield become(phase="stopped")
    elif leader.phase == "stopped" and idle:
        yield become(phase="serving")
        if mistake == "activates before the split":
            yield s._replace(sent=s.sent | {("activate",)})
        if current:
            yield become(phase="split")._replace(split=True)
            if mistake == "no stop" and s.written < WRITES:
                yield become(phase="split")._replace(split=True, parent=s.parent + 1, written=s.written + 1)


def receive(s, message, mistake):
    if s.active:
        return s
    if message == ("activate",):
        return s._replace(active=True)
    copy, step, value = message
    if step == 0 and (copy > s.copy or (mistake == "old copies count" and copy != s.copy)):
        s = s._replace(copy=copy, steps=0)
    if copy == s.copy and (step == s.steps or mistake == "steps in any order"):
        s = s._replace(child=value, steps=step + 1, acks=s.acks | {(copy, step + 1)})
    return s


def search(mistake):
    first = State(1, 0, False, 0, 0, 0, False, (Leader("serving", 0, None),), frozenset(), frozenset(), 0)
    seen, stack = {first}, [first]
    while stack:
        s = stack.pop()
        if s.active and not s.split:
            return len(seen), "UNSAFE: two owners"
        if s.active and s.child != s.written:
            return len(seen), "UNSAFE: a lost write"
        fresh = set(moves(s, mistake)) - seen
        seen |= fresh
        stack += fresh
    return len(seen), "safe"


for planted in MISTAKES:
    print("%-28s %7d states  %s" % (planted, *search(planted)))
