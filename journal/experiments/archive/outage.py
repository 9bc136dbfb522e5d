#!/usr/bin/env python3
"""A node's memory and disk while the archive's store is frozen.

usage: outage.py SECONDS, from the root of a build.

Three nodes have one shard. Purchases pile up, since their deeds wait. Large transactions that match nothing push the log past its bound.
"""
import re
import signal
import subprocess
import sys
import threading
import time
import urllib.error
import uuid

from peak import ARCHIVE, OLD, Site, ask, fermata, metric, urls

logged, frozen = 0, True


def fill_the_log():
    global logged
    take = {"take": [{"channel": "none", "key": "k", "match": {"text": uuid.uuid4().hex * 15_000}}]}
    while frozen:
        try:
            ask(f"{urls(OLD)[0]}/v1/transactions/{uuid.uuid4()}", "PUT", take)
            logged += 480_000
        except urllib.error.HTTPError:
            time.sleep(0.5)


def lag():
    """Only a leader reports it."""
    return max(metric(OLD, "fermata_shard_archive_lag_seconds"), default=float("inf"))


def tell(label, node):
    megabytes = lambda part: subprocess.run(["du", "-sm", f"{node['data']}/{part}"], capture_output=True, text=True).stdout.split()[0]
    memory = max(int(re.search(r"RssAnon:\s+(\d+)", open(f"/proc/{it['pid']}/status").read())[1]) >> 10 for it in site.nodes("old"))
    print(f"{label}: {logged >> 20} MiB sent, log {megabytes('log')}, state {megabytes('state')}, largest process {memory}; lag {lag():.0f} s;",
          site.said("load").splitlines()[-1], flush=True)


with Site() as site:
    store = site.store()
    site.up("--shards", 1, "--jvm-flag=-Xmx768m")
    site.archive()
    site.trade(100)
    time.sleep(15)
    node = site.nodes("old")[0]
    tell("before", node)
    store.send_signal(signal.SIGSTOP)
    for _ in range(2):
        threading.Thread(target=fill_the_log, daemon=True).start()
    for seconds in range(20, int(sys.argv[1]) + 1, 20):
        time.sleep(20)
        tell(f"{seconds} s", node)
    frozen, began = False, time.time()
    store.kill()  # SeaweedFS crashes if it is thawed after minutes.
    store.wait()
    site.store()
    while lag() > 5:
        time.sleep(5)
        tell(f"back for {time.time() - began:.0f} s", node)
    print(f"Cuts go on after {time.time() - began:.0f} s.", *(line for it in site.nodes("old") for line in open(it["log"]) if "new image" in line))
    time.sleep(20)
    tell("20 s later", node)
    site.kill("old")
    print(fermata("load", "archive", ARCHIVE, "--verify"))
