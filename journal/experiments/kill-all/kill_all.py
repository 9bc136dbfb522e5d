#!/usr/bin/env python3
"""Kills all nodes under load, starts them again on rebooted machines, and says when the refusals end.

The nodes share all cores but the last few, on each of which a process offers a part of the load and serves calls.
Each start is sent once, on time, to the next node. It passes if no start that was sent later than 30 s after the nodes' start
is refused, and every accepted one commits. With --find it only raises the load on warm nodes in steps, and says what they carry.
Run it from the root of a built checkout, which may be of another commit.
"""

import asyncio
import collections
import multiprocessing
import os
import re
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3] / "verification/reproductions"))

import rig
import surge_load as surge
from rig import expect, require, say

LIMIT = 30
EVENTS = {"relays": "since the direct link is silent", "new leaders": "is leader in term", "set aside": "is set aside"}


async def drive(cluster, number, orders):
    client, body = surge.Client(cluster), surge.order("buy", quotes=5)
    for service in surge.SERVICES:
        await surge.serve(lambda *_: (200, {"ref": "good"}, 0.05), service)
    load = surge.Load(client)
    load.began, load.sent = 0, []
    while True:
        what, *terms = await asyncio.to_thread(orders.recv)
        if what == "offer":
            load.sent = []
            for rate, seconds in terms:
                await load.run(rate, seconds, body, prefix=f"w{number}")
            await load.settle()
            orders.send([(sent.at, sent.status, sent.took) for sent in load.sent])
        else:
            accepted = [sent.workflow for sent in load.sent if sent.status == 202]
            orders.send(surge.tally(await surge.endings(client, accepted, 10)))


class Drivers:
    def __init__(self, cluster, cores):
        self.pipes = []
        for core in cores:
            ours, theirs = multiprocessing.Pipe()
            multiprocessing.get_context("fork").Process(target=self.run, args=(cluster, core, theirs), daemon=True).start()
            self.pipes.append(ours)

    @staticmethod
    def run(cluster, core, orders):
        rig.signal.signal(rig.signal.SIGTERM, rig.signal.SIG_DFL)
        os.sched_setaffinity(0, [core])
        asyncio.run(drive(cluster, core, orders))

    def offer(self, *steps):
        for pipe in self.pipes:
            pipe.send(("offer", *((rate / len(self.pipes), seconds) for rate, seconds in steps)))

    def sent(self):
        """When each start of the last offer was sent, its status, and how long that took."""
        return [start for pipe in self.pipes for start in pipe.recv()]

    def endings(self):
        for pipe in self.pipes:
            pipe.send(("endings",))
        return dict(sum((pipe.recv() for pipe in self.pipes), collections.Counter()))


def describe(starts, since=0, until=float("inf")):
    part = [start for start in starts if since <= start[0] < until]
    waits = sorted(took for _, _, took in part) or [0]
    return f"{dict(sorted(collections.Counter(status for _, status, _ in part).items()))}, median {waits[len(waits) // 2]:.2f} s"


def cpu_by_thread(cluster):
    """The seconds of CPU that the nodes' living threads have used, by kind."""
    used = collections.Counter()
    for node in cluster.nodes:
        for stat in Path(f"/proc/{node.process.pid}/task").glob("*/stat"):
            try:
                name, rest = stat.read_text().split("(", 1)[1].rsplit(")", 1)
            except OSError:
                continue
            used[re.split(r"[- ]", name)[0]] += sum(map(int, rest.split()[11:13])) / 100
    return used


def find_limit(drivers, rate):
    """The last of the rates, each a sixth above the one before, at which under 1% are refused or wait for over a second."""
    while True:
        drivers.offer((rate * 7 / 6, 8))
        starts = drivers.sent()
        say(f"{rate * 7 / 6:.0f} a second: {describe(starts)}")
        if sum(status != 202 or took > 1 for _, status, took in starts) > len(starts) / 100:
            return f"the limit is about {rate:.0f} a second"
        rate *= 7 / 6


def kill_and_start(cluster, drivers, rate, seconds):
    drivers.offer((rate, seconds + 6))
    time.sleep(6)
    killed = time.monotonic()
    cluster.kill()
    read = {log: log.stat().st_size for log in cluster.logs.iterdir()}
    os.environ["FERMATA_JIT_WARMUP"] = "true"
    for node in cluster.nodes:
        node.machine.reboot()
        node.start()
    began, before, uses = time.monotonic(), collections.Counter(), []
    for _ in range(seconds // 10):
        time.sleep(10)
        now = cpu_by_thread(cluster)
        uses.append(" ".join(f"{name} {used:.0f}" for name, used in (now - before).most_common(4)))
        before = now
    starts = drivers.sent()
    print(f"before: {describe(starts, killed - 5, killed - 1)}")
    for second in range(0, seconds, 5):
        print(f"{second} s: {describe(starts, began + second, began + second + 5)}")
    print(f"CPU in each 10 s: {'; '.join(uses)}")
    logs = "".join(log.read_bytes()[size:].decode() for log, size in read.items())
    took = sorted(int(millis) // 1000 for millis in re.findall(r"The warm-up is over, after (\d+) ms", logs))
    print({name: logs.count(text) for name, text in EVENTS.items()}, f"warm-ups {took}")
    after = [(at - began, status, took) for at, status, took in starts if at >= began]
    first = min((at + took for at, status, took in after if status == 202), default=seconds)
    refused = [at for at, status, _ in after if status != 202]
    ended = drivers.endings()
    figures = f"first accepted after {first:.0f} s; {len(refused)} of {len(after)} refused, the last after {max(refused):.1f} s; {ended}"
    expect(max(refused) < LIMIT and set(ended) == {"committed"}, figures)
    return figures


def start_nodes(count, shards, cores):
    cluster = rig.Cluster.__new__(rig.Cluster)
    cluster.cores, cluster.heap = ",".join(map(str, cores)), "3g"
    cluster.logs = Path(os.environ.get("LOGS") or rig.temporary_folder())
    cluster.logs.mkdir(parents=True, exist_ok=True)
    cluster.nodes = [cluster.blank_node(f"n{number + 1}") for number in range(count)]
    for node in cluster.nodes:
        node.start()
    require(rig.until(lambda: all(map(rig.Node.is_live, cluster.nodes)), 120), "the nodes did not start")
    return surge.deploy(cluster.found(shards))


def reproduce(nodes, lanes, drivers, rate, warm, seconds, find):
    cores = sorted(os.sched_getaffinity(0))
    os.environ["FERMATA_JIT_WARMUP"] = "false"
    # Each JVM would otherwise size its compilers and its collector for all the cores.
    os.environ["FERMATA_JVM_FLAGS"] = "-XX:CICompilerCount=2 -XX:ParallelGCThreads=2 " + os.environ.get("FERMATA_JVM_FLAGS", "")
    surge.add_node_flags("--lanes", str(lanes), "--token-store", f"file:{rig.temporary_folder()}")
    cluster = start_nodes(nodes, nodes, cores[:-drivers])
    load = Drivers(cluster, cores[-drivers:])
    load.offer(*((rate * part, warm / 5) for part in (0.2, 0.5, 0.8, 1, 1)))
    load.sent()
    return find_limit(load, rate) if find else kill_and_start(cluster, load, rate, seconds)


parser = rig.options(__doc__)
parser.add_argument("--nodes", type=int, default=12, help="and as many shards")
parser.add_argument("--lanes", type=int, default=2)
parser.add_argument("--drivers", type=int, default=1, help="the cores for the load and the services")
parser.add_argument("--rate", type=int, required=True)
parser.add_argument("--warm", type=int, default=30, help="seconds of rising load at first")
parser.add_argument("--seconds", type=int, default=50, help="seconds of load after the kill")
parser.add_argument("--find", action="store_true")
rig.main(reproduce, parser)
