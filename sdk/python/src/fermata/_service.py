import asyncio
import inspect
import logging
import math
from collections.abc import Callable
from concurrent.futures import Executor
from dataclasses import dataclass, field
from typing import Any, TypeVar

from ._errors import AttemptFailedError
from ._json import to_json

LOG = logging.getLogger("fermata")


@dataclass
class Call:
    """What a handler may know of the call that it serves."""

    id: str
    """Names the call. Its notice, confirm or release has the same id, and a key of its own."""
    idempotency_key: str
    """The same for every attempt at this call. Store it with the work, since two attempts can run at once."""
    operation: str
    workflow_id: str
    namespace: str = "default"
    traceparent: str | None = None
    reply_token: str = field(default="", repr=False)
    cancelled: bool = False
    """Turns true once a heartbeat has shown that the call has ended, or that its lease has."""
    deferred: bool = field(default=False, init=False)

    def answer_later(self) -> str:
        """Accepts the call without answering it. Store the token, a secret, and give it to `Client.reply` later."""
        self.deferred = True
        return self.reply_token


@dataclass(frozen=True)
class Outcome:
    """How an attempt has ended, as an HTTP response would say it."""

    status: int
    body: object = None
    retry_after: int = 0
    busy: bool = False

    @staticmethod
    def of(error: AttemptFailedError) -> "Outcome":
        problem = {"status": error.status, "detail": str(error)}
        return Outcome(error.status, problem, max(0, math.ceil(error.retry_after)), error.busy)


Handler = TypeVar("Handler", bound=Callable[[Any, Call], Any])


class Service:
    """The operations of one service. `Client.worker` pulls its calls, and `asgi_app` serves pushed ones."""

    def __init__(self, name: str) -> None:
        self.name = name
        self._handlers: dict[str, Callable[[Any, Call], Any]] = {}

    def operation(self, name: str) -> Callable[[Handler], Handler]:
        """Registers a function that takes the request and a `Call`, and returns the answer or None.

        One that is not `async` runs on a thread. Any exception but `AttemptFailedError` fails the attempt with 500.
        A participant has three operations: `NAME`, `NAME/confirm` and `NAME/release`.
        """

        def register(handler: Handler) -> Handler:
            if name in self._handlers:
                raise ValueError(f"The operation '{name}' has a handler.")
            self._handlers[name] = handler
            return handler

        return register

    async def attempt(self, request: Any, call: Call, threads: Executor | None = None) -> Outcome:
        """Runs one call. It is public so that a test can call a service without a cluster."""
        try:
            answer = await self._run(request, call, threads)
            if call.deferred:
                return Outcome(202)
            to_json(answer)
            return Outcome(200, {} if answer is None else answer)
        except AttemptFailedError as failed:
            return Outcome.of(failed)
        except Exception as error:
            LOG.exception("%s/%s failed for the workflow %s", self.name, call.operation, call.workflow_id)
            # The message could hold data that does not belong in a workflow's journal.
            return Outcome.of(AttemptFailedError(500, f"{type(error).__name__}. The service's log has more."))

    async def _run(self, request: Any, call: Call, threads: Executor | None) -> object:
        handler = self._handlers.get(call.operation)
        if handler is None:
            raise AttemptFailedError(501, f"This service has only {', '.join(self._handlers)}.")
        if inspect.iscoroutinefunction(handler):
            return await handler(request, call)
        answer = await asyncio.get_running_loop().run_in_executor(threads, handler, request, call)
        return await answer if inspect.isawaitable(answer) else answer
