import os
from collections.abc import AsyncIterator, Mapping, Sequence
from typing import Any, Self, cast

from ._errors import RefusedError, WorkflowAbortedError
from ._filters import check_patterns, list_parameters
from ._json import format_of
from ._nodes import LONG_POLL_SECONDS, Nodes, segment
from ._service import Service
from ._types import ChangePage, Put, Query, RowPage, Snapshot, Status, Take
from ._worker import Worker


class Client:
    """A cluster, reached through any of its nodes. Use it with `async with`. Times are in seconds.

    A call whose outcome is unknown is repeated on another node for as long as `patience`, which is safe because the
    caller chooses the ids. It ends in an answer, a `RefusedError` or an `UnknownOutcomeError`. Cancelling its task
    stops the asking, but not what a node has already been asked to do. One client serves any number of event loops,
    also in the processes that this one forks.

    `token`, `authority` (the path of `authority.pem`) and `namespace` default to the variables `FERMATA_TOKEN`,
    `FERMATA_AUTHORITY` and `FERMATA_NAMESPACE`.
    """

    def __init__(
        self,
        urls: Sequence[str],
        *,
        token: str | None = None,
        authority: str | None = None,
        namespace: str | None = None,
        patience: float = 60,
    ) -> None:
        self._nodes = Nodes(
            urls,
            token or os.environ.get("FERMATA_TOKEN", "").strip(),
            authority or os.environ.get("FERMATA_AUTHORITY"),
            namespace or os.environ.get("FERMATA_NAMESPACE"),
            patience,
        )

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Ends all open calls, whose outcomes are then unknown. Stop the workers first."""
        await self._nodes.close()

    async def start(self, id: str, type: str, input: object) -> Status:
        """Returns once the workflow is durable. The same id and input again are the same workflow."""
        _, status = await self._nodes.ask("PUT", _workflow(id), {"type": type, "input": input})
        return cast(Status, status)

    async def run(self, id: str, type: str, input: object) -> Any:
        """Starts a workflow, and returns its result however long that takes, or raises `WorkflowAbortedError`."""
        await self.start(id, type, input)
        return await self._result(id, continues=True)

    async def result(self, id: str) -> Any:
        """Returns the result of a workflow that has been started, or raises `WorkflowAbortedError`."""
        return await self._result(id, continues=False)

    async def status(self, id: str, *, wait: float = 0) -> Status:
        """How a workflow stands when it has ended, or after the wait, which is at most a minute."""
        _, status = await self._nodes.ask("GET", _workflow(id), wait=wait)
        return cast(Status, status)

    async def cancel(self, id: str) -> Status:
        """Aborts the workflow unless it has ended, and returns how it did end."""
        _, status = await self._nodes.ask("DELETE", _workflow(id))
        return cast(Status, status)

    async def send(self, id: str, mailbox: str, message_id: str, body: object) -> None:
        """Sends a message, and returns once it is durable."""
        try:
            await self._nodes.ask("PUT", _message(id, mailbox, message_id), body)
        except RefusedError as refusal:
            if not refusal.recorded:
                raise

    async def ask(self, id: str, mailbox: str, message_id: str, body: object) -> Any:
        """Sends a message, and returns its reply however long that takes. A refusal by its workflow is a 422."""
        path = _message(id, mailbox, message_id)
        status, reply = await self._nodes.ask("PUT", path, body, wait=LONG_POLL_SECONDS)
        while status != 200:
            status, reply = await self._nodes.ask("PUT", path, body, wait=LONG_POLL_SECONDS, continues=True)
        return reply

    async def transact(
        self,
        id: str,
        *,
        take: Sequence[Take] = (),
        put: Sequence[Put] = (),
        read: Sequence[Take] = (),
        absent: Sequence[Take] = (),
    ) -> Status:
        """Makes one atomic change, and returns its final status. It aborts as `no-match` if a take cannot be met."""
        check_patterns([*take, *read, *absent])
        parts: dict[str, Sequence[object]] = {"take": take, "put": put, "read": read, "absent": absent}
        body = {name: list(part) for name, part in parts.items() if part}
        _, status = await self._nodes.ask("PUT", f"/v1/transactions/{segment(id)}", body)
        return cast(Status, status)

    async def read(self, *queries: Query) -> Snapshot:
        """Reads all that the queries match, from one snapshot."""
        whole = Snapshot(position="", results=[[] for _ in queries])
        async for page in self.pages(*queries):
            whole["position"] = page["position"]
            for rows, more in zip(whole["results"], page["results"]):
                rows.extend(more)
        return whole

    async def pages(self, *queries: Query, limit: int = 10_000) -> AsyncIterator[Snapshot]:
        """The same, a page at a time. The snapshot lasts at least 30 s."""
        check_patterns(queries)
        after = None
        while True:
            _, page = await self._nodes.ask("POST", "/v1/reads", {"queries": queries, "limit": limit, "after": after})
            yield Snapshot(position=page["position"], results=page["results"])
            if (after := page["next"]) is None:
                return

    async def page(self, query: Query, *, limit: int, after: str | None = None) -> RowPage:
        """Reads one page of a query's rows, in its order. Only the last is short. `after` is the `next` before it."""
        check_patterns([query])
        page = RowPage(position="", rows=[], next=after)
        while True:
            body = {"queries": [query], "limit": limit - len(page["rows"]), "after": page["next"]}
            _, part = await self._nodes.ask("POST", "/v1/reads", body)
            page = RowPage(position=part["position"], rows=page["rows"] + part["results"][0], next=part["next"])
            if page["next"] is None or len(page["rows"]) >= limit:
                return page

    async def count(self, *, labels: Mapping[str, str] | None = None, **filters: str | int | bool) -> int:
        """How many workflows a list has. It is refused if those are over 100,000."""
        query: dict[str, str | int | bool] = {**list_parameters(labels, filters), "count": True, "limit": 1}
        _, page = await self._nodes.ask("GET", "/v1/workflows", query=query)
        return cast(int, page["count"])

    async def list(
        self, *, labels: Mapping[str, str] | None = None, **filters: str | int | bool
    ) -> AsyncIterator[Status]:
        """Lists workflows, without their results. The filters are those of `GET /v1/workflows`, such as `state`."""
        query = list_parameters(labels, filters)
        while True:
            _, page = await self._nodes.ask("GET", "/v1/workflows", query=query)
            for status in page["workflows"]:
                yield status
            if page["next"] is None:
                return
            query["after"] = page["next"]

    async def changes(
        self, channel: str, *, after: str | None = None, namespace: str | None = None
    ) -> AsyncIterator[ChangePage]:
        """Follows a channel's committed changes for ever, in the serial order. A page may be empty."""
        while True:
            query = {"channel": channel, "after": after, "namespace": namespace}
            _, page = await self._nodes.ask("GET", "/v1/changes", query=query, wait=LONG_POLL_SECONDS)
            after = page["next"]
            yield page

    async def reply(self, token: str, answer: object, *, status: int = 200) -> None:
        """Answers a call that was accepted with `answer_later`. A `str` is text. Any status but 2xx is final."""
        query: dict[str, str | int | None] = {"status": status, "format": format_of(answer)}
        await self._nodes.ask("POST", f"/v1/replies/{segment(token)}", answer, query=query)

    def worker(self, service: Service, *, concurrency: int = 16, lease: float = 30) -> Worker:
        """A worker for a service that is deployed as `NAME=pull`. It runs so many calls at once.

        The lease is how long after this process has died its calls go to another. A job may take longer.
        """
        return Worker(self._nodes, service, concurrency, lease)

    async def _result(self, id: str, continues: bool) -> Any:
        while True:
            _, status = await self._nodes.ask("GET", _workflow(id), wait=LONG_POLL_SECONDS, continues=continues)
            if status["state"] == "committed":
                return status["result"]
            if status["state"] == "aborted":
                raise WorkflowAbortedError(status)


def _workflow(id: str) -> str:
    return f"/v1/workflows/{segment(id)}"


def _message(id: str, mailbox: str, message_id: str) -> str:
    return f"{_workflow(id)}/mailboxes/{segment(mailbox)}/{segment(message_id)}"
