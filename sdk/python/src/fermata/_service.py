import asyncio
import inspect
import logging
import math
from collections.abc import Callable
from concurrent.futures import Executor
from dataclasses import dataclass, field
from typing import Any, TypeVar

from ._errors import AttemptFailedError
from ._json import format_of, to_json
from ._request import Http, match_path, require_only_body

LOG = logging.getLogger("fermata")

# These two keep a failure within what a node accepts.
_MAX_DETAIL_CHARS = 50_000
_MAX_RETRY_AFTER_SECONDS = 999_999_999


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
    http: Http = field(default_factory=Http)
    """The method, the path's values, the query and the headers. See `reads_http` of `Service.operation`."""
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
        problem = {"status": error.status, "detail": str(error)[:_MAX_DETAIL_CHARS]}
        seconds = math.ceil(min(error.retry_after, _MAX_RETRY_AFTER_SECONDS)) if error.retry_after > 0 else 0
        return Outcome(int(error.status), problem, seconds, bool(error.busy))

    @staticmethod
    def of_bug(error: BaseException) -> "Outcome":
        """The message could hold data that does not belong in a workflow's journal."""
        return Outcome.of(AttemptFailedError(500, f"{type(error).__name__}. The service's log has more."))


Handler = TypeVar("Handler", bound=Callable[[Any, Call], Any])


class Service:
    """The operations of one service. `Client.worker` pulls its calls, and `asgi_app` serves pushed ones."""

    def __init__(self, name: str) -> None:
        self.name = name
        self._handlers: dict[str, Callable[[Any, Call], Any]] = {}
        self._reading_http: set[str] = set()

    def operation(self, name: str, *, reads_http: bool = False) -> Callable[[Handler], Handler]:
        """Registers a function that takes the request's body and a `Call`, and returns the answer or None.

        An answer that is a `str` is sent as text. `reads_http` says that the function reads `call.http`. Without it,
        a request with values in its path, query or headers fails with 400.

        One that is not `async` runs on a thread. Any exception but `AttemptFailedError` fails the attempt with 500.
        A participant has three operations: `NAME`, `NAME/confirm` and `NAME/release`.
        """

        def register(handler: Handler) -> Handler:
            if name in self._handlers:
                raise ValueError(f"The operation '{name}' has a handler.")
            self._handlers[name] = handler
            if reads_http:
                self._reading_http.add(name)
            return handler

        return register

    def operation_at(self, path: str) -> str:
        """The name of the operation whose calls are pushed to this path."""
        if path in self._handlers:
            return path
        return next((name for name in self._handlers if match_path(name, path) is not None), path)

    async def attempt(self, request: Any, call: Call, threads: Executor | None = None) -> Outcome:
        """Runs one call. It is public so that a test can call a service without a cluster."""
        try:
            answer = await self._run(request, call, threads)
            if call.deferred:
                return Outcome(202)
            to_json(answer)
            format_of(answer)
            return Outcome(200, {} if answer is None else answer)
        except AttemptFailedError as failed:
            return Outcome.of(failed)
        except BaseException as error:
            if _is_meant_for_the_caller(error):
                raise
            LOG.exception("%s/%s failed for the workflow %s", self.name, call.operation, call.workflow_id)
            return Outcome.of_bug(error)

    async def _run(self, request: Any, call: Call, threads: Executor | None) -> object:
        handler = self._handlers.get(call.operation)
        if handler is None:
            raise AttemptFailedError(501, f"This service has only {', '.join(self._handlers)}.")
        if call.operation not in self._reading_http:
            require_only_body(call.http)
        if inspect.iscoroutinefunction(handler):
            return await handler(request, call)
        answer = await asyncio.get_running_loop().run_in_executor(threads, _on_thread, handler, request, call)
        return await answer if inspect.isawaitable(answer) else answer


def _on_thread(handler: Callable[[Any, Call], Any], request: Any, call: Call) -> Any:
    """A future cannot hold the first of these, and the others would end the loop and not only this attempt."""
    try:
        return handler(request, call)
    except (StopIteration, GeneratorExit, KeyboardInterrupt, SystemExit) as error:
        raise RuntimeError(f"The handler raised {type(error).__name__}.") from error


def _is_meant_for_the_caller(error: BaseException) -> bool:
    if isinstance(error, asyncio.CancelledError):
        task = asyncio.current_task()
        return task is not None and task.cancelling() > 0
    return isinstance(error, (KeyboardInterrupt, GeneratorExit))
