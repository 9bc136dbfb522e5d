"""Splits collapsed stacks by the package of their innermost frame of ours.

usage: stages.py FOLDER [REGEX [ROWS]]. The folder has cpu.txt, alloc.txt and, if they are not of 8,000 purchases, `purchases`.
With a regex it lists the methods that match it: their own cost (with the libraries that they call), and with all that they call.
"""

import collections
import pathlib
import re
import sys

folder = pathlib.Path(sys.argv[1])
count = folder / "purchases"
purchases = float(count.read_text()) if count.exists() else 8000
own, below = (collections.defaultdict(lambda: [0, 0]) for _ in range(2))
for column, name in enumerate(["cpu.txt", "alloc.txt"]):
    for line in (folder / name).read_text().splitlines():
        stack, total = line.rsplit(" ", 1)
        share = int(total) / 1000 / purchases
        frames = stack.split(";")
        ours = [f[12:] for f in frames if f.startswith("dev/fermata/") and not re.search(r"/schema/|\$\$Lambda", f)]
        thread = "thread " + re.sub(r"[-#\d ]*(tid=.*)?$", "", frames[0].strip("[]")) + "/"
        owner = ours[-1] if ours else thread + frames[-1].replace("/", ".")
        key = owner if len(sys.argv) > 2 else owner.rsplit("/", 1)[0]
        own[key][column] += share
        for frame in set(ours):
            below[frame][column] += share
pattern = sys.argv[2] if len(sys.argv) > 2 else ""
rows = [(key, cost) for key, cost in own.items() if re.search(pattern, key)]
print(f"{sum(c[0] for _, c in rows):7.1f} us {sum(c[1] for _, c in rows):6.1f} KB  in all")
for key, cost in sorted(rows, key=lambda row: -row[1][0] - row[1][1])[: int((sys.argv[3:] or [45])[0])]:
    whole = "  (with callees {:.1f} us, {:.1f} KB)".format(*below[key]) if key in below else ""
    print(f"{cost[0]:7.1f} us {cost[1]:6.1f} KB  {key}{whole}")
