"""Every history of a commit that is acknowledged after one replicated write, with witnesses.

one_write.py shows that the home's next leader cannot know whether the first has acknowledged. Here the shard also sends
its vote to the home's two followers, which keep it in memory and tell their leader. The next leader asks both followers
what they have seen. The shard may die for good, the leader may be replaced and go on running, and a follower may restart.
"""

from collections import namedtuple

State = namedtuple(
    "State",
    "logged granted voted witnessed dead replaced acked gave_up decision seen restarted asked found doubted",
    defaults=[False] * 8 + [None] + [frozenset()] * 3 + [False] * 2,
)
Policy = namedtuple("Policy", "name awaits_witness fences trusts_restarts", defaults=[True, True, False])
POLICIES = [
    Policy("the ack needs no witness", awaits_witness=False),
    Policy("a follower witnesses after it was asked", fences=False),
    Policy("a restarted follower says that it saw nothing", trusts_restarts=True),
    Policy("witnesses"),
]
FOLLOWERS = frozenset("ab")


def steps(s, policy):
    may_commit = s.logged and s.voted and not s.gave_up and (s.witnessed or not policy.awaits_witness)
    yield "the home logs the attempt", not s.replaced, {"logged": True}
    yield "the shard grants", not s.dead, {"granted": True}
    yield "its vote reaches the leader", s.granted, {"voted": True}
    yield "the shard dies", True, {"dead": True}
    yield "the leader is replaced", True, {"replaced": True}
    yield "the first leader acks", may_commit, {"acked": True}
    yield "the first leader gives up", s.dead and not s.acked, {"gave_up": True}
    for f in sorted(FOLLOWERS):
        is_fenced = policy.fences and f in s.asked
        yield f"its vote reaches {f}", s.granted and not is_fenced, {"seen": s.seen | {f}}
        yield f"{f} tells the first leader", f in s.seen and not is_fenced, {"witnessed": True}
        yield f"{f} restarts", f not in s.restarted, {"seen": s.seen - {f}, "restarted": s.restarted | {f}}
        doubts = f in s.restarted and not policy.trusts_restarts
        answer = {"asked": s.asked | {f}, "found": s.found or f in s.seen, "doubted": s.doubted or doubts}
        yield f"the successor asks {f}", s.replaced and f not in s.asked, answer
    if s.decision is None and not s.replaced:
        yield "it logs a commit", may_commit, {"decision": "commit"}
        yield "it logs an abort", s.gave_up, {"decision": "abort"}
    elif s.decision is None:
        yield "the successor commits", s.logged and (s.found or s.granted and not s.dead), {"decision": "commit"}
        nobody_saw = s.asked == FOLLOWERS and not s.found and not s.doubted
        yield "the successor aborts", not s.logged or s.dead and nobody_saw, {"decision": "abort"}


def explore(policy):
    histories, queue, findings = {State(): []}, [State()], {}
    for s in queue:
        following = {s._replace(**change): name for name, possible, change in steps(s, policy) if possible}
        if s.acked and s.decision == "abort":
            findings.setdefault("an acknowledged commit is lost", histories[s])
        is_stuck = s.dead and s.decision is None and s.asked == FOLLOWERS and not any(t.decision for t in following)
        if is_stuck:
            why = "after a restart" if s.restarted else "with no restart"
            findings.setdefault(f"a sound shard's hold waits for the dead one, {why}", histories[s])
        for t, name in following.items():
            if t not in histories:
                histories[t] = histories[s] + [name]
                queue.append(t)
    return len(histories), findings


if __name__ == "__main__":
    for policy in POLICIES:
        states, findings = explore(policy)
        print(f"{policy.name}: {states} states")
        for finding, history in findings.items():
            print(f"  {finding}: {'; '.join(history)}")
