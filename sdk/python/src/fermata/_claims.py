import asyncio
import uuid
from typing import Any

from ._errors import UnknownOutcomeError
from ._nodes import LONG_POLL_SECONDS, TRY_SECONDS, Nodes, segment
from ._service import LOG
from ._types import Object

AFTER_TROUBLE_SECONDS = 1

# A shorter try might never see a slow cluster's response.
_SHORTEST_TRY_SECONDS = 2


class Claims:
    """Claims calls for a worker, one claim at a time.

    A try waits for a quarter of the lease and may take as long again, so a response that is lost is asked for again
    while its leases last.
    """

    def __init__(self, nodes: Nodes, service: str, lease: float, only_endings: bool) -> None:
        self._nodes = nodes
        self._service = service
        self._terms: dict[str, str | int | None] = {"lease": f"{round(lease * 1000)}ms"}
        self._terms["endings"] = only_endings or None
        self._wait = min(lease / 4, LONG_POLL_SECONDS)
        self._try_seconds = max(min(lease / 4, TRY_SECONDS), _SHORTEST_TRY_SECONDS)
        self._stopping = asyncio.Event()
        self._last_trouble = ""

    @property
    def goes_on(self) -> bool:
        return not self._stopping.is_set() and not self._nodes.is_closed

    def stop(self) -> None:
        self._stopping.set()

    async def next(self, limit: int) -> list[Object]:
        """Repeats one claim until its outcome is known."""
        path = f"/v1/services/{segment(self._service)}/claims/{uuid.uuid4()}"
        while self.goes_on:
            poll = asyncio.create_task(self._ask(path, limit, self._wait))
            if not await self._ends_before_the_stop(poll):
                break
            try:
                calls = poll.result()
                self._last_trouble = ""
                return calls
            except Exception as trouble:
                await self._pause_after(str(trouble))
                # Repeats of a claim whose response cannot be read would keep its calls leased for ever.
                if not isinstance(trouble, UnknownOutcomeError):
                    return []
        # The poll that was cut short may just have got calls, which nobody else would run.
        try:
            return await asyncio.wait_for(self._ask(path, limit, None), TRY_SECONDS)
        except Exception as trouble:
            LOG.debug("The last claim of '%s' has failed. %s", self._service, trouble)
            return []

    async def _ask(self, path: str, limit: int, wait: float | None) -> list[Object]:
        query: dict[str, str | int | None] = {"limit": limit, **self._terms}
        _, claimed = await self._nodes.ask("PUT", path, query=query, wait=wait, try_seconds=self._try_seconds)
        return list(claimed["calls"])

    async def _ends_before_the_stop(self, task: asyncio.Task[Any]) -> bool:
        stop: asyncio.Task[Any] = asyncio.create_task(self._stopping.wait())
        _, pending = await asyncio.wait((task, stop), return_when=asyncio.FIRST_COMPLETED)
        for other in pending:
            other.cancel()
        return task not in pending

    async def _pause_after(self, trouble: str) -> None:
        if trouble != self._last_trouble:
            LOG.warning("Cannot claim calls of '%s', and asks on. %s", self._service, trouble)
        self._last_trouble = trouble
        await self._ends_before_the_stop(asyncio.create_task(asyncio.sleep(AFTER_TROUBLE_SECONDS)))
