#!/usr/bin/env python3
"""usage: modes.py apply PID | modes.py report HISTORIES. Schedules a node's threads in another way every six seconds."""

import ctypes
import json
import os
import struct
import sys
import time
from collections import defaultdict
from pathlib import Path

MODES = ["as it is", "background at nice 19", "that, and slices of 0.1 ms", "lanes pinned", "lanes at nice -5"]
SECONDS = 6
SCHED_SETATTR = 314
libc = ctypes.CDLL(None, use_errno=True)


def schedule(thread, nice, slice_nanos):
    libc.syscall(SCHED_SETATTR, thread, struct.pack("IIQiIQQQ", 48, 0, 0, nice, 0, slice_nanos, 0, 0), 0)


def apply(pid, mode):
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            name, thread = (task / "comm").read_text().strip(), int(task.name)
            lane = name.startswith("lane")
            urgent = lane or name == "log-sync"
            background = name.startswith(("ZWorker", "C1", "C2", "rocksdb", "state-", "huge"))
            nice = 19 if background and mode in (1, 2) else -5 if urgent and mode == 4 else 0
            schedule(thread, nice, 100_000 if urgent and mode == 2 else 0)
            os.sched_setaffinity(thread, range(4) if mode != 3 else {int(name[-1])} if lane else {0})
        except OSError:
            continue


if sys.argv[1] == "apply":
    while True:
        time.sleep(SECONDS - time.time() % SECONDS + .001)
        apply(sys.argv[2], int(time.time() // SECONDS) % len(MODES))
slots = defaultdict(list)
for file in Path(sys.argv[2]).glob("*.history"):
    for line in file.open():
        if line.startswith('{"Outcome') and "-due" in line:
            it = json.loads(line)["Outcome"]
            due = int(it["workflow"].rsplit("-due", 1)[1])
            if due / 1e6 % SECONDS > 1:
                slots[int(due / 1e6 // SECONDS)].append((it["seenAt"] - due) / 1e3)
for mode, name in enumerate(MODES):
    windows = [sorted(slots[it]) for it in sorted(slots)[10:-2] if it % len(MODES) == mode]
    print(f"{name:28}", "  ".join(f"{it[len(it) // 2]:.0f}/{it[len(it) * 99 // 100]:.0f}" for it in windows))
