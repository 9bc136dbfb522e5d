#!/usr/bin/env python3
"""Every kind of load that has filled a heap, all at once, on the Helm chart's heap, with a kill.

Workflows wait with large claims, inputs and arrays, fetch and send large documents, and then all
wake together to put large or many tuples, start large successors and return large results. Meanwhile
clients poll for those results, read statuses and follow the change feed. Most sizes are close to
the documented limits, and the sum is several times the heap. In the rush a leader is killed, and
comes back half a minute later.

No other node may exit, and every workflow must commit with the right result. Each books one sale,
so the receipts must name every workflow once, and as many coins must be gone.
It takes 5 to 15 minutes, and about 20 GB of disk. --scale 0.1 makes every load a tenth as large.
"""

import asyncio
import collections
import contextlib
import itertools
import json
import re
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import (
    Cluster,
    Defect,
    FIRST_PORT,
    PROJECT,
    expect,
    fermata,
    main,
    noise,
    options,
    require,
    say,
    temporary_folder,
    until,
)

LARGE = 1_000_000
KEYS = [f"shop{i}" for i in range(16)]
COINS_AT_A_KEY = 1_000_000
SUCCESSORS = 4
SERVICE_SECONDS = 10
DOWN_SECONDS = 30

# For each type of workflow: how many there are, and the size of what each holds.
LOADS = {
    "buy": (10_000, 1),
    "hoard": (3_000, 900_000),
    "review": (600, LARGE),
    "due": (600, LARGE),
    "fetch": (150, LARGE),
    "upload": (100, LARGE),
    "split": (150, LARGE),
    "bulk": (50, LARGE),
    "crumbs": (40, 50_000),
    "render": (200, LARGE),
}


def serve_documents():
    """A slow service. It answers a fetch with a large document, and anything else with a small one."""

    def response(size):
        body = json.dumps({"text": "x" * size}).encode()
        return b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(body) + body

    large, small = response(LARGE), response(0)

    async def connection(reader, writer):
        with contextlib.suppress(OSError, asyncio.IncompleteReadError), contextlib.closing(writer):
            while True:
                head = await reader.readuntil(b"\r\n\r\n")
                await reader.readexactly(int(re.search(rb"(?i)content-length: *(\d+)", head)[1]))
                await asyncio.sleep(SERVICE_SECONDS)
                writer.write(large if head.startswith(b"POST /fetch") else small)
                await writer.drain()

    async def listen():
        server = await asyncio.start_server(connection, "127.0.0.1", FIRST_PORT, backlog=4096)
        await server.serve_forever()

    threading.Thread(target=asyncio.run, args=(listen(),), daemon=True).start()


def deploy(cluster):
    """Compiles the workflows with the nodes' own JDK."""
    tools = Path(f"/proc/{cluster.nodes[0].process.pid}/exe").resolve().parent
    classes, jar = temporary_folder(), temporary_folder() / "mixed.jar"
    source, api = Path(__file__).with_name("MixedLoad.java"), PROJECT / "api/target/classes"
    for step in (
        [tools / "javac", "-nowarn", "-cp", api, "-d", classes, source],
        [tools / "jar", "cf", jar, "-C", classes, "."],
    ):
        run = subprocess.run(step, capture_output=True, text=True)
        require(run.returncode == 0, f"the workflows do not build: {run.stderr}")
    service = f"docs=http://127.0.0.1:{FIRST_PORT}"
    deployed = fermata("deploy", jar, "--cluster", cluster.nodes[0].url, "--service", service)
    require(deployed.ok, f"the deploy failed: {deployed.last_line}")


class Clients:
    """Repeat each request until it is done. All give up if a node exits or the time is over."""

    def __init__(self, cluster, seconds):
        self.cluster = cluster
        self.killed = None
        self.over = threading.Event()
        self._deadline = time.monotonic() + seconds

    def check(self):
        for node in self.cluster.nodes:
            if node.has_exited() and node is not self.killed:
                errors = re.findall(r"java\.lang\.\w+Error.*", node._log.read_text(errors="replace"))
                raise Defect(f"{node.name} exited with {node.process.returncode}: {errors[:1]}")
        expect(time.monotonic() < self._deadline, "the work had not ended when the time was over")

    def send(self, method, path, body=None):
        while True:
            self.check()
            reply = self.cluster.any_node().ask(method, path, body, seconds=30)
            if 200 <= reply.status < 300:
                return reply.body
            expect(not 400 <= reply.status < 429, f"{method} {path} got {reply}")
            time.sleep(0.5)

    def put(self, transaction, *puts):
        status = self.send("PUT", f"/v1/transactions/{transaction}", {"put": puts})
        expect(status["state"] == "committed", f"{transaction} ended as {status}")

    def start(self, workflow, kind, key, due):
        size = LOADS[kind][1]
        if kind == "review":
            document = {"channel": "docs", "key": workflow, "tuple": {"text": noise(size)}}
            self.put(f"file-{workflow}", document)
        text = noise(size) if kind == "due" else ""
        job = {"key": key, "bytes": size, "dueMillis": int(1000 * due), "text": text}
        self.send("PUT", f"/v1/workflows/{workflow}", {"type": kind, "input": job})

    def await_ending(self, workflow, kind):
        status = {"state": "running"}
        while status["state"] == "running":
            status = self.send("GET", f"/v1/workflows/{workflow}?wait=10s")
        result = status.get("result")
        size = len(result or "") if kind == "render" else result
        expect(size == LOADS[kind][1], f"{workflow} ended as {str(status)[:400]}")

    def rows(self, channel, key):
        request = {"queries": [{"channel": channel, "key": key}], "limit": 10_000}
        page = self.send("POST", "/v1/reads", request)
        require(not page.get("next"), "the books have several pages; lower --scale")
        return page["results"][0]

    def follow_feed(self):
        after = ""
        while not self.over.wait(0.5):
            page = self.cluster.any_node().ask("GET", f"/v1/changes?channel=docs{after}", seconds=30)
            after = f"&after={page.body['next']}" if page.status == 200 else after

    def read_statuses(self, workflows):
        for workflow in itertools.cycle(workflows):
            if self.over.wait(0.05):
                return
            self.cluster.any_node().status(workflow)

    def poll_without_reading(self, workflows):
        """Opens connections that ask for large results, and never read them."""
        sockets = []
        for workflow, node in zip(workflows, itertools.cycle(self.cluster.nodes)):
            with contextlib.suppress(OSError):
                sockets.append(socket.create_connection(("127.0.0.1", node.port), 5))
                request = f"GET /v1/workflows/{workflow}?wait=60s HTTP/1.1\r\nHost: localhost\r\n\r\n"
                sockets[-1].sendall(request.encode())
        return sockets


def in_parallel(task, items):
    pool = ThreadPoolExecutor(12)
    try:
        for _ in pool.map(lambda item: task(*item), items):
            pass
    finally:
        pool.shutdown(cancel_futures=True)


def check_books(clients, jobs):
    owed = collections.Counter(key for _, _, key in jobs)
    owed.update(key for _, kind, key in jobs if kind == "split" for _ in range(SUCCESSORS))
    named = set()
    for key in KEYS:
        while len(receipts := clients.rows("receipts", key)) < owed[key]:
            time.sleep(1)  # Successors may still run.
        expect(len(receipts) == owed[key], f"{key} has {len(receipts)} receipts for {owed[key]}")
        expect(all(row["count"] == 1 for row in receipts), f"a sale at {key} was booked twice")
        gone = COINS_AT_A_KEY - sum(row["count"] for row in clients.rows("coins", key))
        expect(gone == owed[key], f"{gone} coins are gone from {key}, for {owed[key]} sales")
        named.update(row["tuple"]["workflow"] for row in receipts)
    expect(named >= {workflow for workflow, _, _ in jobs}, "a workflow has no receipt")
    return len(named)


def reproduce(scale, heap, shards, replicas, minutes, count):
    serve_documents()
    cluster = Cluster(cores=6, heap=heap).found(shards=shards, replicas=replicas)
    deploy(cluster)
    clients = Clients(cluster, 60 * minutes)
    coin = {"channel": "coins", "tuple": {"kind": "gold"}, "count": COINS_AT_A_KEY}
    clients.put("mint", *({**coin, "key": key} for key in KEYS))

    counts = {kind: max(1, int(usual * scale)) for kind, (usual, _) in LOADS.items()}
    counts.update((kind, int(number)) for kind, number in count)
    evenly = sorted((i / many, kind, i) for kind, many in counts.items() for i in range(many))
    jobs = [(f"{kind}-{i}", kind, KEYS[i % len(KEYS)]) for _, kind, i in evenly]
    of_kind = {kind: [it for it, its, _ in jobs if its == kind] for kind in LOADS}
    threading.Thread(target=clients.follow_feed, daemon=True).start()
    threading.Thread(target=clients.read_statuses, args=(of_kind["due"],), daemon=True).start()

    due = time.time() + 120 * scale
    in_parallel(clients.start, [(*job, due) for job in jobs])
    say(f"{len(jobs)} workflows were accepted")
    time.sleep(max(0, due - time.time()))
    unread = clients.poll_without_reading(3 * of_kind["render"])
    victim = cluster.leader(0)
    clients.put("open", {"channel": "gates", "key": "go", "tuple": {"text": "open"}})
    time.sleep(5)
    clients.killed = victim
    victim.kill()
    say(f"all have woken, and {victim.name} is killed")
    time.sleep(DOWN_SECONDS)
    victim.start()
    clients.killed = None

    in_parallel(clients.await_ending, [job[:2] for job in jobs])
    say("all have committed")
    sales = check_books(clients, jobs)
    clients.over.set()
    for connection in unread:
        connection.close()
    expect(until(victim.is_ready, 300), f"{victim.name} did not become ready again")
    clients.check()
    return f"no node exited, and {sales} sales were each booked once"


if __name__ == "__main__":
    parser = options(__doc__)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--heap", default="1600m")
    parser.add_argument("--shards", type=int, default=6)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--minutes", type=int, default=30, help="the time for all the work")
    parser.add_argument("--count", nargs=2, action="append", default=[], metavar=("TYPE", "NUMBER"))
    main(reproduce, parser)
