"""Lets the conformance cases drive the Python package. See adapters.py."""

import asyncio
import sys
import threading
import time

import uvicorn

import fermata

events = []
unlocked = threading.Semaphore(0)


def note(call, what):
    events.append({"workflow": call.workflow_id, "call": call.id, "key": call.idempotency_key, "what": what})


def handle(request, call):
    is_first = all(event["call"] != call.id for event in events)
    note(call, call.operation)
    match call.operation:
        case "flaky" if is_first:
            raise fermata.AttemptFailedError(503, "not yet", retry_after=1)
        case "refuse" | "vote" if call.operation == "refuse" or request["text"] == "no":
            raise fermata.AttemptFailedError(422, "no")
        case "crash":
            raise RuntimeError("password=hunter2")
        case "stall" if is_first:
            time.sleep(5)
        case "fatal":
            next(iter(()))
        case "bloat":
            raise fermata.AttemptFailedError(422, "x" * (2 << 20), retry_after=-5)
        case "locked":
            unlocked.acquire()
        case "vote/confirm" if request["request"]["text"] == "unlock":
            unlocked.release(4)
        case "garble":
            return {"whole": "none"}
        case "later":
            note(call, f"token {call.answer_later()}")
        case "slow":
            until = time.monotonic() + request["whole"]
            while time.monotonic() < until and not call.cancelled:
                time.sleep(0.1)
            note(call, "cancelled" if call.cancelled else "finished")
    return request


async def echo(request, call):
    return handle(request, call)


async def hog(request, call):
    """Fills the loop's thread pool, and then blocks the loop itself."""
    for _ in range(32):
        asyncio.get_running_loop().run_in_executor(None, time.sleep, request["whole"] / 32)
    time.sleep(request["whole"])
    return request


def refund(request, call):
    http = call.http
    return f"{http.path['order']} {http.query['cents'][0]} {http.headers['x-dry-run']} {request['reason']}"


def service_named(name):
    service = fermata.Service(name)
    service.operation("echo")(echo)
    service.operation("hog")(hog)
    service.operation("orders/{order}/refund", reads_http=True)(refund)
    plain = "flaky refuse crash garble later slow vote vote/confirm vote/release stall letter fatal bloat locked"
    for operation in plain.split():
        service.operation(operation)(handle)
    return service


class Adapter:
    client = None

    async def connect(self, urls, patience, authority=None, token=None):
        if self.client:
            await self.client.close()
        self.client = fermata.Client(urls, patience=patience, authority=authority, token=token)

    async def start(self, id, name, value):
        return (await self.client.start(id, name, value))["state"]

    async def run(self, id, name, value):
        return await self.client.run(id, name, value)

    async def result(self, id):
        return await self.client.result(id)

    async def status(self, id):
        return (await self.client.status(id))["state"]

    async def cancel(self, id):
        return (await self.client.cancel(id))["state"]

    async def send(self, id, name, value):
        await self.client.send(id, "inbox", name, value)

    async def ask(self, id, name, value):
        return await self.client.ask(id, "inbox", name, value)

    async def transact(self, id, value):
        return (await self.client.transact(id, **value))["state"]

    async def read(self, name):
        return (await self.client.read({"channel": name}))["results"][0]

    async def page(self, name, id=None):
        query = {"channel": name, "where": {"n": {"below": 3_000}}, "order": "-n"}
        return await self.client.page(query, limit=4, after=id)

    async def count(self, name):
        return await self.client.count(state="running", labels={"group": name})

    async def list(self, name):
        return [status["id"] async for status in self.client.list(state="running", labels={"group": name}, limit=2)]

    async def changes(self, id, name):
        return (await anext(self.client.changes(name, after=id)))["changes"]

    async def reply(self, name, value):
        await self.client.reply(name, value)

    async def new_id(self):
        return fermata.timed_id()

    async def events(self):
        return events

    async def work(self, name, lease):
        self.serving = asyncio.create_task(self.client.worker(service_named(name), concurrency=4, lease=lease).run())
        self.end_serving = self.serving.cancel

    async def listen(self, name, port, secret):
        app = fermata.asgi_app(service_named(name), secrets=[secret])
        server = uvicorn.Server(uvicorn.Config(app, port=port, log_level="error"))
        self.serving = asyncio.create_task(server.serve())
        self.end_serving = lambda: setattr(server, "should_exit", True)
        while not server.started:
            await asyncio.sleep(0.01)

    async def stop(self):
        self.end_serving()
        await asyncio.wait([self.serving])

    async def outcome_of(self, op, **arguments):
        try:
            value = await getattr(self, op)(**arguments)
            return {"ok": True if value is None else value}
        except fermata.RefusedError as error:
            return {"refused": error.status}
        except fermata.UnknownOutcomeError:
            return {"unknown": True}
        except fermata.WorkflowAbortedError as error:
            return {"aborted": error.reason}


async def main():
    adapter = Adapter()
    while line := await asyncio.to_thread(sys.stdin.readline):
        print(fermata.to_json(await adapter.outcome_of(**fermata.from_json(line))), flush=True)


asyncio.run(main())
