#!/usr/bin/env python3
"""usage: sample.py PID METRICS_URL. Prints, every two seconds, one JSON line of what a node's machine has done so far."""

import json
import os
import re
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

WANTED = re.compile(r"fermata_(node_(lag|sync|round_trip)_seconds|node_slow|log_syncs_total|log_sync_seconds_total"
                    r"|packets_sent_total|peer_sent_bytes_total|leader_changes_total|refusals_total|commands_total)\b")

# For a cluster with TLS, set FERMATA_TOKEN and SSL_CERT_FILE.
TOKEN = {"Authorization": "Bearer " + token} if (token := os.environ.get("FERMATA_TOKEN")) else {}


def ticks_by_thread(pid: str) -> Counter[str]:
    ticks: Counter[str] = Counter()
    for stat in Path(f"/proc/{pid}/task").glob("*/stat"):
        try:
            name, rest = stat.read_text().split("(", 1)[1].rsplit(")", 1)
            if name.startswith("lane"):
                ticks["queued"] += int(stat.with_name("schedstat").read_text().split()[1]) // 10**7
        except OSError:
            continue
        user, system = rest.split()[11:13]
        ticks[name if name.startswith("lane") else re.sub(r"[-#:\d ]+$", "", name)] += int(user) + int(system)
    return ticks


def metrics(url: str) -> Counter[str]:
    values: Counter[str] = Counter()
    try:
        for line in urllib.request.urlopen(urllib.request.Request(url, headers=TOKEN), timeout=1).read().decode().splitlines():
            if found := WANTED.match(line):
                values[found[1]] += float(line.rsplit(" ", 1)[1])
            elif line.startswith("fermata_shard_running"):
                values["leads"] += 1
    except OSError:
        pass
    return values


def segments() -> dict[str, int]:
    """The machine's counts of TCP segments, which include the bare acknowledgements that a node does not see."""
    names, counts = (it.split()[1:] for it in Path("/proc/net/snmp").read_text().splitlines() if it.startswith("Tcp:"))
    return {name: int(count) for name, count in zip(names, counts) if name in ("InSegs", "RetransSegs")}


pid, url = sys.argv[1:]
while True:
    process = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    machine = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
    print(json.dumps({"at": time.time(), "machine": machine, "process": [int(it) for it in process[11:13]],
                      "threads": ticks_by_thread(pid), "metrics": metrics(url), "tcp": segments()}), flush=True)
    time.sleep(2)
