import asyncio
import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from . import _background
from ._claims import AFTER_TROUBLE_SECONDS, Claims
from ._errors import AttemptFailedError, RefusedError, UnknownOutcomeError
from ._json import format_of
from ._nodes import TRY_SECONDS, Nodes
from ._request import body_of, http_of
from ._service import LOG, Call, Outcome, Service
from ._types import Object

# Confirms and releases have a few places more, since the calls in all others may be waiting for their locks.
_MAX_SPARE_PLACES = 4

# Each open request has a connection, and a thousand new ones would hold up the heartbeats. A post that takes longer
# than the second of these counts no more, so that a shard without a leader delays only its own answers.
_MAX_NEW_POSTS = 16
_NEW_POST_SECONDS = 1


@dataclass
class _Places:
    """Some places, and the claims that fill them."""

    claims: Claims
    size: int
    running: set[asyncio.Task[None]] = field(default_factory=set)
    changed: asyncio.Event = field(default_factory=asyncio.Event)


class Worker:
    """Claims as many calls as it has room for, sends their heartbeats, and posts their answers.

    Get one from `Client.worker`. Either await `run`, or use it with `async with` to work in the background.
    Only its handlers run on your event loop.
    """

    def __init__(self, nodes: Nodes, service: Service, concurrency: int, lease: float) -> None:
        if not 1 <= concurrency <= 1_000:
            raise ValueError("A worker runs from 1 to 1000 calls at once.")
        if not 1 <= lease <= 86_400:
            raise ValueError("A lease lasts from a second to a day.")
        self._nodes = nodes
        self._service = service
        self._lease = lease
        self._usual = _Places(Claims(nodes, service.name, lease, False), concurrency)
        self._spare = _Places(Claims(nodes, service.name, lease, True), min(concurrency, _MAX_SPARE_PLACES))
        self._threads = ThreadPoolExecutor(concurrency + self._spare.size, f"fermata-{service.name}")
        self._new_posts = asyncio.Semaphore(_MAX_NEW_POSTS)

    async def __aenter__(self) -> "Worker":
        self._handlers_loop = asyncio.get_running_loop()
        self._working = _background.start(self._work())
        return self

    async def __aexit__(self, *_: object) -> None:
        """Stops claiming, and returns once the calls that it has claimed are answered.

        If the cluster takes no answer for as long as the client's patience, this gives that answer up.
        """
        _background.loop().call_soon_threadsafe(self._stop_claiming, self._usual)
        await asyncio.shield(self._working)

    async def run(self) -> None:
        """Works until its task is cancelled, as by Ctrl-C, and then finishes the calls that it has claimed."""
        async with self:
            await asyncio.shield(self._working)

    async def _work(self) -> None:
        endings = asyncio.create_task(self._fill(self._spare, self._can_claim_no_more))
        try:
            await self._fill(self._usual, lambda: True)
        finally:
            self._stop_claiming(self._spare)
        await endings
        self._threads.shutdown(wait=False)

    def _can_claim_no_more(self) -> bool:
        return len(self._usual.running) >= (self._usual.size if self._usual.claims.goes_on else 1)

    def _stop_claiming(self, places: _Places) -> None:
        places.claims.stop()
        self._note_change()

    def _note_change(self) -> None:
        self._usual.changed.set()
        self._spare.changed.set()

    async def _fill(self, places: _Places, are_needed: Callable[[], bool]) -> None:
        """Returns once their claims have stopped and their calls have ended."""
        while places.claims.goes_on or places.running:
            places.changed.clear()
            if self._handlers_loop.is_closed():
                self._stop_claiming(places)
                return
            if places.claims.goes_on and len(places.running) < places.size and are_needed():
                for claimed in await places.claims.next(places.size - len(places.running)):
                    attempt = asyncio.create_task(self._run(claimed))
                    places.running.add(attempt)
                    attempt.add_done_callback(places.running.discard)
                    attempt.add_done_callback(lambda _: self._note_change())
                self._note_change()
            else:
                await places.changed.wait()

    async def _run(self, claimed: Object) -> None:
        call, lease = _call_of(claimed), claimed["lease"]
        beats = asyncio.create_task(self._beat(call, lease))
        try:
            if await self._is_refused(call, lease, await self._outcome_of(claimed, call)):
                await self._is_refused(call, lease, Outcome.of(AttemptFailedError(500, "Its answer was refused.")))
        finally:
            beats.cancel()

    async def _outcome_of(self, claimed: Object, call: Call) -> Outcome:
        try:
            request = body_of(claimed["text"], call.http) if "text" in claimed else claimed["body"]
            attempt = self._service.attempt(request, call, self._threads)
            return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(attempt, self._handlers_loop))
        except AttemptFailedError as failed:
            return Outcome.of(failed)
        except (Exception, asyncio.CancelledError, KeyboardInterrupt) as error:
            # Nothing cancels this task, so it was the handler's.
            LOG.exception("%s was cut short for the workflow %s", call.operation, call.workflow_id)
            return Outcome.of_bug(error)

    async def _is_refused(self, call: Call, lease: str, outcome: Outcome) -> bool:
        """Posts an outcome until the cluster decides about it, and says whether it was refused for its form.

        A round lasts for the client's patience. One that begins after the lease has ended, or after the worker was told
        to stop, is the last.
        """
        while True:
            is_last = call.cancelled or not self._usual.claims.goes_on
            try:
                await self._post(call, lease, outcome)
                return False
            except RefusedError as refusal:
                if refusal.status != 410:
                    LOG.error("The outcome of %s for %s is refused: %s", call.operation, call.workflow_id, refusal)
                return refusal.status in (400, 413)
            except (UnknownOutcomeError, ValueError) as error:
                fate = "may be lost" if is_last else "is posted again"
                LOG.error("The outcome of %s for %s %s: %s", call.operation, call.workflow_id, fate, error)
                if is_last:
                    return False
            await asyncio.sleep(AFTER_TROUBLE_SECONDS)

    async def _post(self, call: Call, lease: str, outcome: Outcome) -> None:
        query: dict[str, str | int | None] = {"status": outcome.status, "lease": lease}
        query.update(retryAfter=outcome.retry_after, busy=outcome.busy, format=format_of(outcome.body))
        path = f"/v1/replies/{call.reply_token}"
        async with self._new_posts:
            post = asyncio.create_task(self._nodes.ask("POST", path, outcome.body, query=query))
            await asyncio.wait([post], timeout=_NEW_POST_SECONDS)
        await post

    async def _beat(self, call: Call, lease: str) -> None:
        """A try is short, so that a frozen node leaves time to ask the next.

        Calls that came together do not beat together, since each heartbeat would then need a connection of its own.
        """
        path = f"/v1/replies/{call.reply_token}/heartbeat"
        share = random.uniform(0.25, 1)
        while not call.cancelled and not self._nodes.is_closed and not self._handlers_loop.is_closed():
            await asyncio.sleep(share * self._lease / 3)
            share = 1
            try:
                try_seconds = min(self._lease / 6, TRY_SECONDS)
                await self._nodes.ask("POST", path, query={"lease": lease}, try_seconds=try_seconds)
            except (RefusedError, UnknownOutcomeError, ValueError) as error:
                call.cancelled = isinstance(error, RefusedError) and error.status == 410
                if not call.cancelled:
                    LOG.warning("A heartbeat of %s for %s has failed. %s", call.operation, call.workflow_id, error)


def _call_of(claimed: Object) -> Call:
    operation, headers = claimed["operation"], claimed.get("headers", {})
    own_headers = [] if claimed.get("ending") else [name for name in headers if name != "content-type"]
    return Call(
        id=claimed["call"],
        idempotency_key=claimed["key"],
        operation=operation,
        workflow_id=claimed["workflow"],
        namespace=claimed["namespace"],
        traceparent=claimed.get("traceparent"),
        reply_token=claimed["token"],
        http=http_of(operation, claimed.get("method", "POST"), claimed.get("target", operation), headers, own_headers),
    )
