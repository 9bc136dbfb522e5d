import asyncio
import contextlib
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from ._errors import AttemptFailedError, RefusedError, UnknownOutcomeError
from ._nodes import LONG_POLL_SECONDS, TRY_SECONDS, Nodes, segment
from ._service import LOG, Call, Outcome, Service
from ._types import Object

_AFTER_TROUBLE_SECONDS = 1


class Worker:
    """Claims as many calls as it has room for, sends their heartbeats, and posts their answers.

    Get one from `Client.worker`. Either await `run`, or use it with `async with` to work in the background.
    """

    def __init__(self, nodes: Nodes, service: Service, concurrency: int, lease: float) -> None:
        if not 1 <= concurrency <= 1_000:
            raise ValueError("A worker runs from 1 to 1000 calls at once.")
        if not 1 <= lease <= 86_400:
            raise ValueError("A lease lasts from a second to a day.")
        self._nodes = nodes
        self._service = service
        self._concurrency = concurrency
        self._lease = lease
        self._threads = ThreadPoolExecutor(concurrency, thread_name_prefix=f"fermata-{service.name}")
        self._running: set[asyncio.Task[None]] = set()
        self._stopping = asyncio.Event()
        self._last_trouble = ""

    async def __aenter__(self) -> "Worker":
        self._claimer = asyncio.create_task(self._claim_until_stopped())
        return self

    async def __aexit__(self, *_: object) -> None:
        """Stops claiming, and returns once the calls that it has claimed are answered."""
        self._stopping.set()
        await self._claimer

    async def run(self) -> None:
        """Works until its task is cancelled, as by Ctrl-C, and then finishes the calls that it has claimed."""
        async with self:
            await asyncio.shield(self._claimer)

    def _goes_on(self) -> bool:
        return not self._stopping.is_set() and not self._nodes.is_closed

    async def _claim_until_stopped(self) -> None:
        while self._goes_on():
            self._running = {task for task in self._running if not task.done()}
            if room := self._concurrency - len(self._running):
                self._running.update(asyncio.create_task(self._run(call)) for call in await self._claim(room))
            else:
                await asyncio.wait(self._running, return_when=asyncio.FIRST_COMPLETED)
        await asyncio.gather(*self._running)
        self._threads.shutdown()

    async def _claim(self, limit: int) -> list[Object]:
        """Repeats one claim until its outcome is known."""
        path = f"/v1/services/{segment(self._service.name)}/claims/{uuid.uuid4()}"
        query: dict[str, str | int] = {"limit": limit, "lease": f"{round(self._lease * 1000)}ms"}
        while self._goes_on():
            poll = asyncio.create_task(self._nodes.ask("PUT", path, query=query, wait=LONG_POLL_SECONDS))
            if not await self._ends_before_the_stop(poll):
                break
            try:
                calls: list[Object] = poll.result()[1]["calls"]
                self._last_trouble = ""
                return calls
            except (RefusedError, UnknownOutcomeError, ValueError) as trouble:
                await self._pause_after(str(trouble))
                if isinstance(trouble, RefusedError):
                    return []
        # The poll that was cut short may just have got calls, which nobody else would run.
        try:
            calls = (await asyncio.wait_for(self._nodes.ask("PUT", path, query=query), TRY_SECONDS))[1]["calls"]
            return calls
        except (RefusedError, UnknownOutcomeError, TimeoutError):
            return []

    async def _ends_before_the_stop(self, task: asyncio.Task[Any]) -> bool:
        stop: asyncio.Task[Any] = asyncio.create_task(self._stopping.wait())
        _, pending = await asyncio.wait((task, stop), return_when=asyncio.FIRST_COMPLETED)
        for other in pending:
            other.cancel()
        return task not in pending

    async def _pause_after(self, trouble: str) -> None:
        if trouble != self._last_trouble:
            LOG.warning("Cannot claim calls of '%s', and asks on. %s", self._service.name, trouble)
        self._last_trouble = trouble
        await self._ends_before_the_stop(asyncio.create_task(asyncio.sleep(_AFTER_TROUBLE_SECONDS)))

    async def _run(self, claimed: Object) -> None:
        call = Call(
            id=claimed["call"],
            idempotency_key=claimed["key"],
            operation=claimed["operation"],
            workflow_id=claimed["workflow"],
            namespace=claimed["namespace"],
            traceparent=claimed.get("traceparent"),
            reply_token=claimed["token"],
        )
        beats = asyncio.create_task(self._beat(call, claimed["lease"]))
        try:
            await self._post(call, claimed["lease"], await self._service.attempt(claimed["body"], call, self._threads))
        finally:
            beats.cancel()

    async def _post(self, call: Call, lease: str, outcome: Outcome) -> None:
        """Gives up after the client's patience. The call's lease then runs out."""
        query: dict[str, str | int] = {"status": outcome.status, "lease": lease}
        query.update(retryAfter=outcome.retry_after, busy=outcome.busy)
        try:
            await self._nodes.ask("POST", f"/v1/replies/{call.reply_token}", outcome.body, query=query)
        except (RefusedError, UnknownOutcomeError) as error:
            status = error.status if isinstance(error, RefusedError) else 0
            if status != 410:
                LOG.error("The outcome of %s for %s was not taken: %s", call.operation, call.workflow_id, error)
            if outcome.status == 200 and status in (400, 413):
                await self._post(call, lease, Outcome.of(AttemptFailedError(500, "Its answer was refused.")))

    async def _beat(self, call: Call, lease: str) -> None:
        """A try is short, so that a frozen node leaves time to ask the next."""
        path = f"/v1/replies/{call.reply_token}/heartbeat"
        while not call.cancelled:
            await asyncio.sleep(self._lease / 3)
            try:
                with contextlib.suppress(UnknownOutcomeError):
                    try_seconds = min(self._lease / 6, TRY_SECONDS)
                    await self._nodes.ask("POST", path, query={"lease": lease}, try_seconds=try_seconds)
            except RefusedError as refusal:
                call.cancelled = refusal.status == 410
