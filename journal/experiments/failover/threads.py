#!/usr/bin/env python3
"""Prints, twice a second, each node's CPU and its waits for a core by kind of thread, in percent of a core."""
import glob, re, sys, time

KINDS = [("lane", "lane"), ("C2", "c2"), ("C1", "c1"), ("Z", "gc"), ("G1", "gc"), ("GC", "gc"), ("jit", "warm"), ("rocks", "rocks")]

def nodes():
    for process in glob.glob("/proc/[0-9]*"):
        try:
            words = open(process + "/cmdline").read().split("\0")
            if len(sys.argv) > 1 and sys.argv[1] not in " ".join(words):
                continue
            if "--id" in words:
                yield words[words.index("--id") + 1], process
            elif "bench" in words and "java" in words[0]:
                yield "driver", process
        except OSError:
            pass

before, then = {}, time.time()
while True:
    time.sleep(0.5)
    now, line = time.time(), []
    for node, process in sorted(nodes()):
        sums, pinned = {}, 0
        for task in glob.glob(process + "/task/*"):
            try:
                name = open(task + "/comm").read()
                ran, waited = map(int, open(task + "/schedstat").read().split()[:2])
                kind = next((kind for start, kind in KINDS if name.startswith(start)), "other")
                if kind == "lane":
                    kind = name.strip().replace("lane-", "l")
                    pinned += bool(re.search(r"Cpus_allowed_list:\s+\d+\n", open(task + "/status").read()))
            except OSError:
                continue
            old = before.get(task, (0, 0))
            before[task] = ran, waited
            total = sums.setdefault(kind, [0, 0])
            total[0] += (ran - old[0]) / 1e7 / (now - then)
            total[1] += (waited - old[1]) / 1e7 / (now - then)
        line.append(node + "*" * pinned + " " + " ".join("%s=%d/%d" % (kind, *total) for kind, total in sorted(sums.items()) if total[0] >= 5))
    then = now
    print(time.strftime("%T", time.gmtime(now)), " | ".join(line), flush=True)
