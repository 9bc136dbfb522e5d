#!/usr/bin/env python3
"""usage: seconds.py HISTORIES STEP. Prints commits, refusals and waits for each STEP seconds, by when the approval was due."""

import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

step = int(sys.argv[2]) * 1_000_000
waits, refused, aborted, faults = defaultdict(list), Counter(), Counter(), []
for file in Path(sys.argv[1]).glob("*.history"):
    for line in file.open():
        if line.startswith(('{"Outcome', '{"Refusal', '{"Fault')):
            (kind, it), = json.loads(line).items()
            if kind == "Fault":
                faults.append(it["beganAt"] // step)
            elif kind == "Refusal":
                refused[it["seenAt"] // step] += 1
            elif "-due" in it["workflow"]:
                due = int(it["workflow"].rsplit("-due", 1)[1])
                if it.get("reason"):
                    aborted[due // step] += 1
                else:
                    waits[due // step].append((it["seenAt"] - due) / 1e3)
first = min(waits)
print("second commits/s refused aborted p50 p99 max")
for slot in range(first, max(waits) + 1):
    ordered = sorted(waits[slot]) or [0]
    print((slot - first) * step // 10**6, len(ordered) * 10**6 // step, refused[slot], aborted[slot],
          *(round(ordered[int(it * (len(ordered) - 1))]) for it in (.5, .99, 1)), "fault" * (slot in faults))
