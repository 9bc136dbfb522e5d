"""Every history of one commit that is acknowledged on its votes, with its decision logged later.

One shard has granted its hold and stays sound. The other may lose its majority for good. The home's leader may be
replaced once, and may go on running. Each policy says who may abort while the other shard is dead.
"""

from collections import namedtuple

State = namedtuple("State", "logged granted voted dead replaced acked gave_up decision", defaults=[False] * 7 + [None])
POLICIES = ["nobody", "first leader", "any leader", "any leader, and the ack waits for the decision (today)"]


def steps(s, policy):
    may_commit = s.logged and s.voted and not s.gave_up
    yield "the home logs the attempt", not s.replaced, {"logged": True}
    yield "the shard grants", not s.dead, {"granted": True}
    yield "its vote arrives", s.granted, {"voted": True}
    yield "the shard dies", True, {"dead": True}
    yield "the leader is replaced", True, {"replaced": True}
    yield "the first leader acks", s.decision == "commit" if "today" in policy else may_commit, {"acked": True}
    yield "the first leader gives up", s.dead and not s.acked and policy != "nobody", {"gave_up": True}
    if s.decision is None and not s.replaced:
        yield "it logs a commit", may_commit, {"decision": "commit"}
        yield "it logs an abort", s.gave_up, {"decision": "abort"}
    elif s.decision is None:
        yield "the successor asks again, and commits", s.logged and s.granted and not s.dead, {"decision": "commit"}
        yield "the successor aborts", not s.logged or s.dead and policy.startswith("any"), {"decision": "abort"}


def explore(policy):
    histories, queue, findings = {State(): []}, [State()], {}
    for s in queue:
        following = {s._replace(**change): name for name, possible, change in steps(s, policy) if possible}
        if s.acked and s.decision == "abort":
            findings.setdefault("an acknowledged commit is lost", histories[s])
        if s.dead and s.decision is None and all(t == s or t.replaced != s.replaced for t in following):
            findings.setdefault("the sound shard's hold waits for the dead one", histories[s])
        for t, name in following.items():
            if t not in histories:
                histories[t] = histories[s] + [name]
                queue.append(t)
    return len(histories), findings


if __name__ == "__main__":
    for policy in POLICIES:
        states, findings = explore(policy)
        print(f"{policy}: {states} states")
        for finding, history in findings.items():
            print(f"  {finding}: {'; '.join(history)}")
