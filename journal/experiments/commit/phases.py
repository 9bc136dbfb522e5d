"""usage: phases.py RATE...  Reads /tmp/phases-*, and prints p50/p99 in ms of each phase at each rate."""
import collections, glob, sys
marks = collections.defaultdict(dict)
for name in glob.glob("/tmp/phases-*"):
    for line in open(name):
        words = line.split()
        if len(words) == 3 and line.endswith("\n"):
            at = marks[words[0]]
            at[words[1]] = max(at.get(words[1], 0), int(words[2]) / 1e6)
points = "post home attempt shard held vote decide ended ack".split()
whole = [it for it in marks.values() if all(point in it for point in points + ["position"])]
first = min(it["post"] for it in whole)
seconds = collections.defaultdict(list)
for it in whole:
    seconds[int((it["post"] - first) / 1000)].append(it)
for rate in map(int, sys.argv[1:]):
    some = [it for second, all_ in seconds.items() if second > 35 and abs(8 * len(all_) / rate - 1) < 0.09 for it in all_]
    row = [f"{rate} n={len(some)}"]
    for a, b in list(zip(points, points[1:])) + [("attempt", "position"), ("post", "ack")]:
        ms = sorted(it[b] - it[a] for it in some) or [0]
        row.append(f"{b} {ms[len(ms) // 2]:.2f}/{ms[len(ms) * 99 // 100]:.1f}")
    print(" ".join(row))
