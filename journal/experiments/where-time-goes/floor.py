#!/usr/bin/env python3
"""usage: floor.py echo, or floor.py HOST FOLDER. Times bare UDP round trips to an echo, and syncs of 4 KB."""

import os
import socket
import sys
import time
from pathlib import Path

link = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
if sys.argv[1] == "echo":
    link.bind(("0.0.0.0", 7900))
    while True:
        link.sendto(*link.recvfrom(2000))
link.connect((sys.argv[1], 7900))
link.settimeout(2)
file = os.open(Path(sys.argv[2], "floor"), os.O_WRONLY | os.O_CREAT)
steps = {"round trip": lambda: (link.send(b"x" * 200), link.recv(2000)),
         "sync": lambda: (os.pwrite(file, b"x" * 4096, 0), os.fdatasync(file))}
for name, step in steps.items():
    times = []
    for _ in range(300):
        began = time.perf_counter()
        step()
        times.append((time.perf_counter() - began) * 1e3)
        time.sleep(.005)
    times.sort()
    print(f"{name}: p50 {times[150]:.2f}, p99 {times[297]:.2f} ms", end="; ")
