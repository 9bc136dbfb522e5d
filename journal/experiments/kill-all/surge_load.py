"""A quick HTTP client, a quick service and a steady load, for kill_all.py. The workflows are in SurgeShop.java."""

import asyncio
import collections
import itertools
import json
import os
import re
import resource
import subprocess
import time
from pathlib import Path

import rig
from rig import require

_, _most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (_most_files, _most_files))
os.environ.setdefault("FERMATA_JIT_WARMUP", "false")
SERVICES = ("shop", "bank")


def deploy(made, *flags):
    tools = Path(f"/proc/{made.nodes[0].process.pid}/exe").resolve().parent
    classes, jar = rig.temporary_folder(), rig.temporary_folder() / "shop.jar"
    source, api = Path(__file__).with_name("SurgeShop.java"), rig.PROJECT / "api/target/classes"
    for step in (
        [tools / "javac", "-nowarn", "-cp", api, "-d", classes, source],
        [tools / "jar", "cf", jar, "-C", classes, "."],
    ):
        run = subprocess.run(step, capture_output=True, text=True)
        require(run.returncode == 0, f"SurgeShop.java does not build: {run.stderr}")
    services = []
    for number, name in enumerate(SERVICES):
        services += ["--service", f"{name}=http://127.0.0.1:{rig.FIRST_PORT + number}"]
    done = rig.fermata("deploy", jar, "--cluster", made.nodes[0].url, *services, *flags)
    require(done.ok, f"the deploy failed: {done.last_line}")
    return made


def order(kind, seconds=0, quotes=0, bank_first=False, text=""):
    return {"type": kind, "input": {"seconds": seconds, "quotes": quotes, "bankFirst": bank_first, "text": text}}


class _Parser(asyncio.Protocol):
    """Splits a stream into HTTP/1.1 messages that have a Content-Length."""

    def connection_made(self, transport):
        self.transport, self.buffer, self.head, self.length = transport, bytearray(), None, 0

    def data_received(self, data):
        self.buffer += data
        while True:
            if self.head is None:
                end = self.buffer.find(b"\r\n\r\n")
                if end < 0:
                    return
                self.head = bytes(self.buffer[: end + 2])
                del self.buffer[: end + 4]
                self.length = int(header(self.head, b"content-length") or 0)
            if len(self.buffer) < self.length:
                return
            head, body, self.head = self.head, bytes(self.buffer[: self.length]), None
            del self.buffer[: self.length]
            self.message(head, body)


def header(head, name):
    at = head.lower().find(b"\n" + name + b":")
    return None if at < 0 else head[at + len(name) + 2 : head.index(b"\r", at)].strip().decode()


class _Connection(_Parser):
    waiter, closed = None, False

    def message(self, head, body):
        self.settle((int(head[9:12]), body, head))

    def connection_lost(self, _):
        self.closed = True
        self.settle((0, b"", b""))

    def settle(self, outcome):
        if self.waiter and not self.waiter.done():
            self.waiter.set_result(outcome)


class Client:
    """Asks the nodes in turn, over connections that it keeps. The status 0 means no response."""

    def __init__(self, cluster):
        self.nodes, self.turn = cluster.nodes, 0
        self.idle = collections.defaultdict(list)
        self.statuses, self.problems = collections.Counter(), collections.Counter()

    async def ask(self, method, path, body=None, seconds=30, node=None, headers=""):
        loop = asyncio.get_running_loop()
        if node is None:
            for _ in self.nodes:
                self.turn += 1
                node = self.nodes[self.turn % len(self.nodes)]
                if node.process.returncode is None:
                    break
        idle = self.idle[node.port]
        while idle and idle[-1].closed:
            idle.pop()
        try:
            link = idle.pop() if idle else (await loop.create_connection(_Connection, "127.0.0.1", node.port))[1]
        except OSError:
            self.statuses[0] += 1
            return 0, b"", b""
        payload = b"" if body is None else body if isinstance(body, bytes) else json.dumps(body).encode()
        link.waiter = loop.create_future()
        link.transport.write(
            f"{method} {path} HTTP/1.1\r\nHost: 127.0.0.1:{node.port}\r\nContent-Type: application/json\r\n"
            f"{headers}Content-Length: {len(payload)}\r\n\r\n".encode() + payload
        )
        timer = loop.call_later(seconds, link.transport.abort)
        try:
            outcome = await link.waiter
        finally:
            timer.cancel()
        if not link.closed and header(outcome[2], b"connection") != "close":
            idle.append(link)
        self.statuses[outcome[0]] += 1
        if outcome[0] >= 400:
            self.problems[outcome[0], re.sub(r"\d+", "#", outcome[1].decode()[:260])] += 1
        return outcome

    async def insist(self, method, path, body=None, seconds=30, headers="", node=None):
        """Repeats a request as the manual says, until it gets a status that is final."""
        while True:
            status, text, head = await self.ask(method, path, body, seconds, node, headers)
            if status and status != 429 and status < 500:
                return status, json.loads(text) if text else {}
            await asyncio.sleep(float(header(head, b"retry-after") or 0.3))

    async def states(self, workflows, clients=64):
        found = {}

        async def one(workflow):
            status, body = await self.insist("GET", f"/v1/workflows/{workflow}")
            found[workflow] = body if status == 200 else {"state": f"http-{status}"}

        await each(workflows, one, clients)
        return found


def tally(states):
    return collections.Counter(
        " ".join(str(part) for part in (s["state"], s.get("reason"), (s.get("paused") or {}).get("reason")) if part)
        for s in states.values()
    )


async def each(items, task, clients):
    items = iter(items)

    async def run():
        for item in items:
            await task(item)

    await asyncio.gather(*(run() for _ in range(clients)))


NEVER = -1


async def serve(answer, name="shop"):
    """Starts the service "shop" or "bank".

    answer(head, request) returns a status, a body, and a delay in seconds or NEVER. It may be a coroutine.
    The result's `open` has the connections whose requests are unanswered, and whose callers have not hung up.
    """
    loop, unanswered = asyncio.get_running_loop(), set()

    class Service(_Parser):
        def message(self, head, body):
            unanswered.add(self)
            outcome = answer(head, json.loads(body) if body else {})
            if asyncio.iscoroutine(outcome):
                asyncio.ensure_future(outcome).add_done_callback(lambda done: done.cancelled() or self.begin(*done.result()))
            else:
                self.begin(*outcome)

        def begin(self, status, reply, delay):
            payload = reply if isinstance(reply, bytes) else json.dumps(reply).encode()
            text = b"HTTP/1.1 %d OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n" % (status, len(payload))
            if delay > 0:
                loop.call_later(delay, self.respond, text, payload)
            elif delay != NEVER:
                self.respond(text, payload)

        def respond(self, text, payload):
            unanswered.discard(self)
            if not self.transport.is_closing():
                self.transport.write(text + payload)

        def connection_lost(self, _):
            unanswered.discard(self)

    port = rig.FIRST_PORT + SERVICES.index(name)
    server = await loop.create_server(Service, "127.0.0.1", port, backlog=4096, reuse_port=True)
    server.open = unanswered
    return server


Sent = collections.namedtuple("Sent", "workflow at status took detail chain")


class Load:
    """Sends each start on time, whatever became of the last, and keeps what each got.

    A start is sent once. With `resolves`, one whose outcome is unknown is repeated until it is accepted, as the project's own
    load generator does. Its `chain` has the status of each try.
    """

    def __init__(self, client, resolves=False):
        self.resolves = resolves
        self.client, self.sent, self.began = client, [], time.monotonic()
        self._numbers, self._open = itertools.count(), set()

    def now(self):
        return time.monotonic() - self.began

    async def one(self, body, prefix="w", node=None):
        workflow, at = f"{prefix}-{next(self._numbers)}", self.now()
        path = f"/v1/workflows/{workflow}"
        status, text, _ = await self.client.ask("PUT", path, body, node=node)
        chain = [status]
        while self.resolves and (status == 0 or status >= 500 or (status == 429 and len(chain) > 1)):
            await asyncio.sleep(1 if status != 503 else 0.1)
            status, text, _ = await self.client.ask("PUT", path, body, headers="Fermata-Repeat: true\r\n")
            chain.append(status)
        detail = json.loads(text).get("detail", "") if status >= 400 else ""
        self.sent.append(Sent(workflow, at, status, self.now() - at, detail, chain))
        return self.sent[-1]

    async def run(self, rate, seconds, body, prefix="w"):
        began = self.now()
        for number in range(int(rate * seconds)):
            if (early := began + number / rate - self.now()) > 0.002:
                await asyncio.sleep(early)
            task = asyncio.ensure_future(self.one(body, prefix))
            self._open.add(task)
            task.add_done_callback(self._open.discard)

    async def settle(self):
        await asyncio.gather(*self._open)

    def between(self, since, until=float("inf")):
        return [sent for sent in self.sent if since <= sent.at < until]

    def describe(self, since, until=float("inf")):
        part = self.between(since, until)
        waits = sorted(sent.took for sent in part) or [0]
        statuses = dict(sorted(collections.Counter(sent.status for sent in part).items()))
        return f"{statuses}, median wait {waits[len(waits) // 2]:.2f} s, longest {waits[-1]:.2f} s"


async def endings(client, workflows, seconds=60):
    """The statuses of the workflows, once none of them is running, or when the time is over."""
    found, left, deadline = {}, list(workflows), time.monotonic() + seconds
    while left and time.monotonic() < deadline:
        found.update(await client.states(left, 16))
        left = [workflow for workflow in left if found[workflow]["state"] == "running"]
        await asyncio.sleep(1 if left else 0)
    return found


def add_node_flags(*flags):
    """Every node that starts from now on gets these options too."""
    popen = subprocess.Popen
    subprocess.Popen = lambda command, **more: popen([*command, *flags] if "--seeds" in command else command, **more)
