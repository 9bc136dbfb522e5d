import asyncio
import time
from collections.abc import Coroutine
from typing import Any

import httpx

_BETWEEN_PROBES_SECONDS = 0.5
_PROBE_SECONDS = 1.0


class Watchdog:
    """Probes one node while requests wait for it. If it stops answering, as a frozen one does, they time out."""

    def __init__(self, http: httpx.AsyncClient, url: str) -> None:
        self._http = http
        self._url = url
        self._waiting: set[asyncio.Task[httpx.Response]] = set()
        self._prober: asyncio.Task[None] | None = None
        self._heard_at = 0.0

    async def watch(self, request: Coroutine[Any, Any, httpx.Response]) -> httpx.Response:
        task = asyncio.create_task(request)
        self._waiting.add(task)
        if self._prober is None or self._prober.done():
            self._prober = asyncio.create_task(self._keep_probing())
        try:
            await asyncio.wait([task])
        finally:
            self._waiting.discard(task)
            task.cancel()
        if task.cancelled():
            raise httpx.ReadTimeout("The node does not answer its probe.")
        response = task.result()
        self._heard_at = time.monotonic()
        return response

    async def close(self) -> None:
        if self._prober is not None:
            self._prober.cancel()
            await asyncio.wait([self._prober])

    async def _keep_probing(self) -> None:
        while self._waiting:
            since = time.monotonic()
            await asyncio.sleep(_BETWEEN_PROBES_SECONDS)
            if self._waiting and self._heard_at <= since and await self._is_silent() and self._heard_at <= since:
                for task in self._waiting:
                    task.cancel()

    async def _is_silent(self) -> bool:
        try:
            await self._http.get(self._url + "/health/live", timeout=_PROBE_SECONDS)
            return False
        except (httpx.TransportError, OSError) as error:
            return isinstance(error, httpx.TimeoutException)
