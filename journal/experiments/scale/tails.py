"""Reads what `fermata judge --waits` wrote. Prints the waits by time, and the shards that the slowest have in common.

usage: tails.py CSV [SECONDS_A_ROW]
"""
import collections
import csv
import sys

with open(sys.argv[1]) as file:
    rows = list(csv.reader(file))[1:]
step = 1000 * int(sys.argv[2] if len(sys.argv) > 2 else 4)
ended = [[int(cell) for cell in row] for row in rows if row[1] and int(row[1]) >= 0]
print(len(rows), "accepted,", len(ended), "with a wait")
first = min(row[0] for row in ended)
slots = collections.defaultdict(list)
for row in ended:
    slots[(row[0] - first) // step].append(row)
for slot, some in sorted(slots.items()):
    some.sort(key=lambda row: row[1])
    slowest = some[len(some) * 99 // 100:]
    waits = [some[int(len(some) * share)][1] // 1000 for share in (0.5, 0.9, 0.99)] + [some[-1][1] // 1000]
    common = [
        name + " " + " ".join(f"{shard}:{100 * n // len(slowest)}%" for shard, n in collections.Counter(row[at] for row in slowest).most_common(3))
        for name, at in (("home", 2), ("item", 3), ("buyer", 4))
    ]
    print((first + slot * step) // 1000 % 1000, f"{len(some) * 1000 // step}/s", *waits, *common)
