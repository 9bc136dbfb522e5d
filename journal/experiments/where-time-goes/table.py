#!/usr/bin/env python3
"""usage: table.py HISTORIES NODES. Joins one market's histories with each node's NAME.probe and NAME.samples."""

import json
import sys
from collections import Counter, defaultdict
from pathlib import Path
from statistics import mean, median

histories, nodes = map(Path, sys.argv[1:])
seen, sent, receipt, windows, first_sent = {}, {}, {}, [], float("inf")
for file in histories.glob("*.history"):
    for line in file.open():
        if line.startswith(('{"Outcome', '{"Reply', '{"Window')):
            (kind, it), = json.loads(line).items()
            if kind == "Window":
                windows.append((it["beganAt"], it["endedAt"]))
            elif kind == "Outcome":
                seen[it["workflow"]] = it["seenAt"]
            else:
                first_sent = min(first_sent, it["sentAt"])
                sent[it["workflow"]] = max(it["sentAt"], sent.get(it["workflow"], 0))
                receipt[it["workflow"]] = max(it["endedAt"], receipt.get(it["workflow"], 0))
probes = {}
for file in nodes.glob("*.probe"):
    for line in file.open():
        workflow, *times = line.split()
        if workflow in seen and workflow in sent and len(times) == 6:
            probes[workflow] = (file.stem, *(int(it) / 1e3 for it in times))
samples = {file.stem: [json.loads(it) for it in file.open() if it.endswith("\n")] for file in nodes.glob("*.samples")}


def at(values, share):
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))]


def usage(node, began, ended):
    """Cores in use, and the node's own measurements, between two times in microseconds."""
    inside = [it for it in samples[node] if began - 1e6 <= it["at"] * 1e6 <= ended + 1e6 and it["metrics"]]
    if len(inside) < 2:
        return None
    a, b = inside[0], inside[-1]
    seconds = b["at"] - a["at"]

    def cores(ticks):
        return ticks / 100 / seconds

    def rise(name):
        return b["metrics"].get(name, 0) - a["metrics"].get(name, 0)

    user, nice, system, idle, disk, irq, soft, steal = (cores(y - x) for x, y in zip(a["machine"], b["machine"]))
    own_user, own_system = (cores(y - x) for x, y in zip(a["process"], b["process"]))
    threads = {name: cores(it - a["threads"].get(name, 0)) for name, it in b["threads"].items()}
    lanes = [it for name, it in threads.items() if name.startswith("lane")]
    row = {"user": own_user, "kernel": own_system, "network and others": user + nice + system + irq + soft - own_user - own_system,
           "disk wait": disk, "stolen": steal, "idle": idle, "lanes": sum(lanes), "busiest lane": max(lanes, default=0),
           "lanes wait for a core": threads.get("queued", 0),
           "compilers": sum(it for name, it in threads.items() if name.startswith(("C1", "C2"))),
           "collector": sum(it for name, it in threads.items() if name.startswith("Z")),
           "log syncing, share": rise("log_sync_seconds_total") / seconds,
           "sync ms": 1e3 * rise("log_sync_seconds_total") / max(1, rise("log_syncs_total")),
           "packets/s": rise("packets_sent_total") / seconds, "KB/s": rise("peer_sent_bytes_total") / seconds / 1e3,
           "elections": rise("leader_changes_total"), "refusals": rise("refusals_total")}
    for name in ("node_round_trip_seconds", "node_lag_seconds"):
        row[name[5:-8] + " ms"] = 1e3 * mean(it["metrics"].get(name, 0) for it in inside)
    row["leads"] = mean(it["metrics"].get("leads", 0) for it in inside)
    row["set aside"] = mean(it["metrics"].get("node_slow", 0) for it in inside)
    return row


def machines(began, ended, last):
    rows = {node: row for node in samples if (row := usage(node, began, ended))}
    leaders = [it for it in rows.values() if it["leads"] > 0.5]
    others = [it for it in rows.values() if it["leads"] <= 0.5]
    last = [node for node in last if node in rows]
    print(f"{'':22}{'leaders ' + str(len(leaders)):>12}{'others ' + str(len(others)):>12}" + "".join(f"{it:>10}" for it in last))
    for name in next(iter(rows.values()), ()):
        means = "".join(f"{mean(it[name] for it in group) if group else 0:12.2f}" for group in (leaders, others))
        print(f"{name:22}{means}" + "".join(f"{rows[it][name]:10.2f}" for it in last))
    print(f"all nodes' processes: {sum(it['user'] + it['kernel'] for it in rows.values()):.1f} cores;",
          f"{sum(it['packets/s'] for it in rows.values()):.0f} packets/s")


def phases(workflow):
    node, checked, begun, voted, position, decided, applied = probes[workflow]
    due = int(workflow.rsplit("-due", 1)[1])
    both = max(voted, position)
    return {"whole": (seen[workflow] - due) / 1e3, "sender late": (sent[workflow] - due) / 1e3,
            "to home and back": (seen[workflow] - sent[workflow]) / 1e3 - applied, "run": begun,
            "votes": voted - begun, "position beyond votes": both - voted, "second position": decided - both,
            "decision's write": applied - decided, "(first position alone)": position - begun}


def trade(began, ended):
    rows = {it: phases(it) for it in probes if began <= int(it.rsplit("-due", 1)[1]) < ended}
    ordered = sorted(rows, key=lambda it: rows[it]["whole"])
    count = len(ordered)
    typical, slowest = ordered[count * 45 // 100:count * 55 // 100], ordered[count * 99 // 100:]
    print(f"\n{count / (ended - began) * 1e6:.0f} commits/s for {(ended - began) / 1e6:.0f} s; in ms")
    print(f"{'':24}{'p50':>9}{'p90':>9}{'p99':>9}{'max':>9}{'mean of 45-55%':>16}{'of slowest 1%':>15}")
    for name in rows[ordered[0]]:
        values = [it[name] for it in rows.values()]
        print(f"{name:24}" + "".join(f"{at(values, it):9.1f}" for it in (.5, .9, .99, 1))
              + f"{mean(rows[it][name] for it in typical):16.1f}{mean(rows[it][name] for it in slowest):15.1f}")
    print(f"with a second position: {mean(it['second position'] > .2 for it in rows.values()):.1%}")
    by_home = defaultdict(list)
    for workflow, row in rows.items():
        by_home[probes[workflow][0]].append(row["whole"])
    for share in (.5, .99):
        of_homes = [at(it, share) for it in by_home.values()]
        print(f"p{share * 100:.0f} by home machine: half {median(of_homes):.0f}, 90% {at(of_homes, .9):.0f}, last {max(of_homes):.0f}")
    worst = Counter(probes[it][0] for it in slowest).most_common(4)
    print("homes of the slowest 1%:", ", ".join(f"{node} {n / len(slowest):.0%}" for node, n in worst))
    seconds = Counter(int(it.rsplit("-due", 1)[1]) // 1_000_000 for it in slowest).most_common(3)
    print("their three worst seconds:", ", ".join(f"{second} {n / len(slowest):.0%}" for second, n in seconds))
    machines(began, ended, [node for node, _ in worst])


def crowd():
    print(f"\n{len(probes)} commits of {len(seen)} outcomes; seconds from the first answer")
    for name, times in (("last answer sent", sent), ("last receipt", receipt), ("last ack", seen)):
        by_home = defaultdict(float)
        for workflow, (node, *_) in probes.items():
            by_home[node] = max(by_home[node], (times[workflow] - first_sent) / 1e6)
        print(f"{name:18} half {median(by_home.values()):.1f}, 90% {at(by_home.values(), .9):.1f}, last {max(by_home.values()):.1f}")
    waits = [(seen[it] - sent[it]) / 1e3 for it in probes]
    print(f"from a purchase's last answer to its ack: p50 {median(waits):.0f}, p99 {at(waits, .99):.0f} ms")
    last = sorted(by_home, key=by_home.get)[-3:]
    homed = Counter(it[0] for it in probes.values())
    print(f"purchases at the median home: {median(homed.values())}; at the last ones:", [homed[it] for it in last])
    machines(first_sent, first_sent + 1e6 * at(by_home.values(), .9), last)


common = []
for began, ended in sorted(windows):
    if common and began < common[-1][1] - (ended - began) / 2:
        common[-1] = (began, min(ended, common[-1][1]))
    else:
        common.append((began, ended))
for window in common:
    trade(*window)
if not common:
    crowd()
