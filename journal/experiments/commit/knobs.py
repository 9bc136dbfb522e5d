"""usage: knobs.py WARM_UP_SECONDS.  Reads $MARKS/phases-* and $MARKS/slots-*, and prints each variant's waits in ms."""
import collections, glob, os, sys
SLOT = 1500
marks = collections.defaultdict(dict)
for name in glob.glob(os.environ["MARKS"] + "/phases-*"):
    for line in open(name):
        words = line.split()
        if len(words) == 3 and line.endswith("\n"):
            at = marks[words[0]]
            at[words[1]] = max(at.get(words[1], 0), int(words[2]) / 1e6)
variant, cpu = {}, collections.Counter()
for name in glob.glob(os.environ["MARKS"] + "/slots-*"):
    rows = [line.split() for line in open(name)]
    for (slot, which, used), (_, _, later) in zip(rows, rows[1:]):
        variant[int(slot)] = which
        cpu[int(slot)] += (int(later) - int(used)) / 1e6
points = "post home attempt shard held vote decide ended ack".split()
whole = [it for it in marks.values() if all(point in it for point in points + ["position"])]
first = min(it["post"] for it in whole) + 1000 * int(sys.argv[1])
last = max(it["post"] for it in whole) - 2500
slots = collections.defaultdict(list)
for it in whole:
    slot = int(it["post"] // SLOT)
    if first < slot * SLOT and (slot + 1) * SLOT < last:
        slots[slot].append(it)
def at(values, share):
    return sorted(values)[int(len(values) * share)]
print("p50/p90/p99, median slot's p99, cpu, again% | means:", *points[1:], "position")
for which in sorted(set(variant.values())):
    own = [slot for slot in slots if variant.get(slot) == which]
    kept = [[it for it in slots[slot] if 150 < it["post"] % SLOT < SLOT - 40] for slot in own]
    some = sum(kept, [])
    total = [it["ack"] - it["post"] for it in some]
    typical = at([at([it["ack"] - it["post"] for it in each], .99) for each in kept if each], .5)
    cost = at([cpu[slot] / len(slots[slot]) / 4 for slot in own], .5)
    again = 100 * sum("again" in it for it in some) / len(some)
    bound = at(total, .99)
    usual = [it for it in some if it["ack"] - it["post"] <= bound]
    means = [sum(it[b] - it[a] for it in usual) / len(usual) for a, b in list(zip(points, points[1:])) + [("attempt", "position")]]
    print(which[:24], f"{at(total, .5):.1f}/{at(total, .9):.1f}/{bound:.0f} {typical:.0f} {cost:.2f} {again:.0f} |", *(f"{it:.1f}" for it in means))
