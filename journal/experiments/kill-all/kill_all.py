#!/usr/bin/env python3
"""Kills all nodes under load, starts them again on rebooted machines, and says when the refusals end.

The nodes share all cores but the last, which the load and the services have. Each start is sent once, on time, to the next node.
With --find it raises the load on warm nodes in steps, and says what they carry. Otherwise it passes if no start that was sent
later than 30 s after the nodes' start is refused, and every accepted one commits. Run it from the root of a built checkout.
"""

import asyncio
import collections
import os
import re
from pathlib import Path

import rig
import surge_load as surge
from rig import expect, require, say

LIMIT = 30
EVENTS = {
    "relays": "since the direct link is silent",
    "elections": "is leader in term",
    "set aside": "set aside",
    "handovers": "hands? (its |the )?lead|handing",
}


def cpu_by_thread(cluster):
    """The seconds of CPU that all nodes have used, by kind of thread."""
    used = collections.Counter()
    for node in cluster.nodes:
        for stat in Path(f"/proc/{node.process.pid}/task").glob("*/stat"):
            try:
                name, rest = stat.read_text().split("(", 1)[1].rsplit(")", 1)
            except OSError:
                continue
            used[re.sub(r"[-#: ]*\d*$", "", name)] += sum(map(int, rest.split()[11:13])) / 100
    return used


async def watch_cpu(cluster, seconds):
    before = collections.Counter()
    for second in range(10, seconds + 1, 10):
        await asyncio.sleep(10)
        now = cpu_by_thread(cluster)
        say(f"CPU until {second} s: {[(name, round(used)) for name, used in (now - before).most_common(7)]}")
        before = now


async def run(cluster, rate, seconds, warm, find, warmup):
    client, body = surge.Client(cluster), surge.order("buy", quotes=5)
    for service in surge.SERVICES:
        await surge.serve(lambda *_: (200, {"ref": "good"}, 0.05), service)
    load = surge.Load(client)
    for step in range(1, warm // 5 + 1):
        await load.run(rate * min(1, 7.5 * step / warm), 5, body)
    await load.settle()
    say(f"before the kill: {load.describe(load.now() - 5)}")
    while find:
        rate *= 1.15
        began = load.now()
        await load.run(rate, 8, body)
        await load.settle()
        say(f"{rate:.0f} a second: {load.describe(began)}")
        if any(sent.status != 202 or sent.took > 2 for sent in load.between(began)):
            return f"the limit is about {rate / 1.15:.0f} a second"
    offering = asyncio.ensure_future(load.run(rate, seconds + 3, body))
    await asyncio.sleep(3)
    cluster.kill()
    read = {log: log.stat().st_size for log in cluster.logs.iterdir()}
    os.environ["FERMATA_JIT_WARMUP"] = warmup
    for node in cluster.nodes:
        node.machine.reboot()
        node.start()
    began = load.now()
    await asyncio.gather(offering, watch_cpu(cluster, seconds))
    await load.settle()
    for second in range(0, seconds, 5):
        say(f"from {second:3} s: {load.describe(began + second, began + second + 5)}")
    logs = "".join(log.read_bytes()[size:].decode() for log, size in read.items())
    say({name: len(re.findall(pattern, logs)) for name, pattern in EVENTS.items()})
    took = sorted(int(millis) // 1000 for millis in re.findall(r"The warm-up .*after (\d+) ms", logs))
    say(f"the warm-ups that have ended took {took} s")
    after = load.between(began)
    first = min((sent.at + sent.took for sent in after if sent.status == 202), default=load.now()) - began
    refused = [sent.at - began for sent in after if sent.status != 202]
    figures = f"the first start was accepted after {first:.0f} s, and {len(refused)} of {len(after)} were not, the last after {max(refused):.0f} s"
    expect(max(refused) < LIMIT, figures)
    accepted = [sent.workflow for sent in load.between(began - 3) if sent.status == 202]
    ended = surge.tally(await surge.endings(client, accepted))
    expect(set(ended) == {"committed"}, f"the accepted ones ended as {dict(ended)}")
    return f"{figures}; all {len(accepted)} accepted ones committed"


def start_nodes(count, shards, cores):
    cluster = rig.Cluster.__new__(rig.Cluster)
    cluster.cores, cluster.heap = ",".join(map(str, cores)), "1600m"
    cluster.logs = Path(os.environ.get("LOGS") or rig.temporary_folder())
    cluster.logs.mkdir(parents=True, exist_ok=True)
    cluster.nodes = [cluster.blank_node(f"n{number + 1}") for number in range(count)]
    for node in cluster.nodes:
        node.start()
    require(rig.until(lambda: all(map(rig.Node.is_live, cluster.nodes)), 120), "the nodes did not start")
    return surge.deploy(cluster.found(shards))


def reproduce(nodes, shards, lanes, **plan):
    *cores, own = sorted(os.sched_getaffinity(0))
    os.environ["FERMATA_JIT_WARMUP"] = "false"
    # Each JVM sizes its compilers and its collector for its share of the cores.
    os.environ["FERMATA_JVM_FLAGS"] = "-XX:CICompilerCount=2 -XX:ParallelGCThreads=2 " + os.environ.get("FERMATA_JVM_FLAGS", "")
    surge.add_node_flags("--lanes", str(lanes), "--token-store", f"file:{rig.temporary_folder()}")
    cluster = start_nodes(nodes, shards, cores)
    os.sched_setaffinity(0, [own])
    return asyncio.run(run(cluster, **plan))


parser = rig.options(__doc__)
parser.add_argument("--nodes", type=int, default=12)
parser.add_argument("--shards", type=int, default=12)
parser.add_argument("--lanes", type=int, default=2)
parser.add_argument("--rate", type=int, required=True)
parser.add_argument("--warm", type=int, default=60, help="seconds of load before the kill")
parser.add_argument("--seconds", type=int, default=60, help="seconds of load after the kill")
parser.add_argument("--warmup", default="true", help="whether the nodes start again with the JIT warm-up")
parser.add_argument("--find", action="store_true")
rig.main(reproduce, parser)
