#!/usr/bin/env python3
"""usage: periods.py HISTORIES NODES LOADERS. Prints one market's figures before, across and after its faults."""

import json
import sys
from pathlib import Path
from statistics import mean

SECOND = 1_000_000
ACROSS = 10 * SECOND

histories, nodes, loaders = map(Path, sys.argv[1:])
events = {"Outcome": [], "Refusal": [], "Submission": [], "Window": [], "Fault": []}
wanted = tuple('{"' + it for it in events)
for file in (*histories.glob("load*.history"), histories / "faults.history"):
    for line in file.open():
        if line.startswith(wanted) and line.endswith("\n"):
            (kind, it), = json.loads(line).items()
            if kind in ("Window", "Fault"):
                events[kind].append((it["beganAt"], it["endedAt"]))
            elif "-due" in it["workflow"]:
                due = int(it["workflow"].rsplit("-due", 1)[1])
                events[kind].append((due, it.get("seenAt") or it["beganAt"], bool(it.get("reason")), it["workflow"]))


def cores(folder, began, ended):
    """For each machine that was up: its cores that were busy, idle and taken by the host, and its lanes' use."""
    for file in sorted(folder.glob("*.samples")):
        samples = [json.loads(it) for it in file.open() if it.startswith("{") and it.endswith("}\n")]
        inside = [it for it in samples if began <= it["at"] * SECOND <= ended]
        # A node that was started again counts its time from zero.
        if len(inside) > 1 and all(sum(a["process"]) <= sum(b["process"]) for a, b in zip(inside, inside[1:])):
            a, b = inside[0], inside[-1]
            ticks = 100 * (b["at"] - a["at"])
            user, nice, system, idle, disk, irq, soft, stolen = ((y - x) / ticks for x, y in zip(a["machine"], b["machine"]))
            lanes = [(it - a["threads"].get(name, 0)) / ticks for name, it in b["threads"].items() if name.startswith("lane")]
            own = (sum(b["process"]) - sum(a["process"])) / ticks
            yield {"process": own, "rest": user + nice + system + irq + soft - own, "idle": idle + disk, "stolen": stolen,
                   "lanes": sum(lanes), "busiest lane": max(lanes, default=0),
                   "packets/s": 100 * (b["metrics"].get("packets_sent_total", 0) - a["metrics"].get("packets_sent_total", 0)) / ticks
                   if a["metrics"] and b["metrics"] else 0,
                   **{name + "/s": 100 * (it - a["tcp"][name]) / ticks for name, it in b.get("tcp", {}).items()}}


def report(name, began, ended):
    seconds = (ended - began) / SECOND
    outcomes = [it for it in events["Outcome"] if began <= it[0] < ended]
    waits = sorted((seen - due) / 1e3 for due, seen, *_ in outcomes) or [0]
    starts = [it for it in events["Submission"] if began <= it[1] < ended]
    refused = sum(it[3] in refusals for it in starts)
    committed = sum(began <= seen < ended and not aborted for _, seen, aborted, _ in events["Outcome"])
    print(f"{name}, {seconds:.0f} s: offered {len(starts) / seconds:.0f}/s, committed {committed / seconds:.0f}/s,",
          f"refused {refused} ({refused / max(1, len(starts)):.1%}), aborted {sum(it[2] for it in outcomes)},",
          "p50 {:.0f}, p99 {:.0f}, max {:.0f} ms".format(*(waits[int(it * (len(waits) - 1))] for it in (.5, .99, 1))))
    for role, folder in (("nodes", nodes), ("loaders", loaders)):
        if rows := list(cores(folder, began, ended)):
            print(f"    {role}, mean (least, most):", ", ".join(
                f"{key} {mean(values):.2f} ({min(values):.2f}, {max(values):.2f})"
                for key in rows[0] if any(values := [it[key] for it in rows])))


refusals = {it[3] for it in events["Refusal"]}
approval = events["Submission"][0][0] - events["Submission"][0][1]
beginnings = [it[0] for it in events["Window"]]
# Starts and approvals both come at the full rate only between these two times.
first, last = max(beginnings), min(it[1] for it in events["Window"]) - approval
print(f"{len(beginnings)} shares began within {(first - min(beginnings)) / SECOND:.1f} s;",
      f"in all {len(events['Submission'])} starts, {len(events['Refusal'])} refusals, {len(events['Outcome'])} outcomes,",
      f"{sum(it[2] for it in events['Outcome'])} aborts")
report("whole", first, last)
if faults := [it for it in events["Fault"] if first < it[0] < last]:
    # A purchase that was due in the second before a fault may still be caught by it.
    hit, over = min(it[0] for it in faults) - SECOND, min(last, max(it[1] for it in faults) + ACROSS)
    report("before", first, hit)
    report("across", hit, over)
    if over < last:
        report("after", over, last)
