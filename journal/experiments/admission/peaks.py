"""Polls the nodes at these ports twice a second, and writes the highest charge of each use, in MiB."""

import re
import sys
import time
import urllib.request

output, *ports = sys.argv[1:]
peaks = {}
while True:
    for port in ports:
        try:
            text = urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=3).read().decode()
        except OSError:
            continue
        for kind, use, value in re.findall(r'fermata_memory_(\w+)_bytes\{use="(\w+)"\} (\S+)', text):
            peaks[use, kind] = max(peaks.get((use, kind), 0), round(float(value) / 2**20))
    with open(output, "w") as file:
        for (use, kind), peak in sorted(peaks.items()):
            if kind == "charged":
                print(f"{use}: {peak} of {peaks[use, 'share']}", file=file)
    time.sleep(0.5)
