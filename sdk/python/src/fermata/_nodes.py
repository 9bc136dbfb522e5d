import asyncio
import os
import random
import re
import ssl
import time
import urllib.parse
from collections.abc import Mapping, Sequence
from typing import Any

import httpx

from . import _background
from ._errors import RefusedError, UnknownOutcomeError
from ._json import from_json, to_json
from ._watchdog import Watchdog

TRY_SECONDS = 15.0
LONG_POLL_SECONDS = 20.0
_MAX_WAIT_SECONDS = 60.0
_CONNECT_SECONDS = 2.0

# A poll that fails sooner was refused, and not held.
_SHORTEST_HOLD_SECONDS = 0.5


def segment(text: str) -> str:
    """Encodes one segment of a path. Dots are encoded too, or an id such as ".." would be a step up."""
    return urllib.parse.quote(text, safe="").replace(".", "%2E")


class _Connections:
    """Those of one process. They are used only on its background loop."""

    def __init__(self, urls: Sequence[str], headers: Mapping[str, str], tls: ssl.SSLContext) -> None:
        limits = httpx.Limits(max_connections=None, max_keepalive_connections=100)
        self.http = httpx.AsyncClient(headers=headers, verify=tls, limits=limits, trust_env=False)
        self.watchdogs = [Watchdog(self.http, url) for url in urls]

    async def close(self) -> None:
        for watchdog in self.watchdogs:
            await watchdog.close()
        await self.http.aclose()


class Nodes:
    """Sends a request until some node answers it. Every request of the API is safe to repeat with the same bytes."""

    def __init__(
        self, urls: Sequence[str], token: str | None, authority: str | None, namespace: str | None, patience: float
    ) -> None:
        if not urls or not all(re.fullmatch(r"https?://[^/\s?#]+(/[^\s?#]*)?", url) for url in urls):
            raise ValueError('Give a list with the URL of at least one node, such as ["http://127.0.0.1:7100"].')
        if token and not (re.fullmatch(r"[!-~]+", token) and all(url.startswith("https:") for url in urls)):
            raise ValueError("A token is one word, and is sent only to https URLs.")
        headers = {"content-type": "application/json"}
        if token:
            headers["authorization"] = f"Bearer {token}"
        if namespace:
            headers["fermata-namespace"] = namespace
        self._urls = [url.rstrip("/") for url in urls]
        self._patience = patience
        self._current = 0
        self._headers = headers
        self._tls = ssl.create_default_context(cafile=authority or None)
        self._by_process: dict[int, _Connections] = {}
        self.is_closed = False

    async def close(self) -> None:
        self.is_closed = True
        await _background.start(self._close())

    async def _close(self) -> None:
        if os.getpid() in self._by_process:
            await self._by_process[os.getpid()].close()

    def _connections(self) -> _Connections:
        if os.getpid() not in self._by_process:
            self._by_process[os.getpid()] = _Connections(self._urls, self._headers, self._tls)
        return self._by_process[os.getpid()]

    async def ask(
        self,
        method: str,
        path: str,
        body: object = None,
        *,
        query: Mapping[str, str | int | bool | None] | None = None,
        wait: float | None = None,
        try_seconds: float = TRY_SECONDS,
        continues: bool = False,
    ) -> tuple[int, Any]:
        """Returns the status and the body of the first 2xx.

        A node may hold the request for `wait`, and take `try_seconds` beyond that. One that `continues` asks how an
        earlier write has turned out, so its refusal cannot say that nothing has happened.
        """
        content = b"" if body is None else to_json(body).encode()
        params = {name: value for name, value in (query or {}).items() if value is not None}
        return await _background.start(self._ask(method, path, content, params, wait, try_seconds, continues))

    async def _ask(
        self,
        method: str,
        path: str,
        content: bytes,
        params: dict[str, str | int | bool],
        wait: float | None,
        try_seconds: float,
        continues: bool,
    ) -> tuple[int, Any]:
        may_have_written = continues or (method != "GET" and path != "/v1/reads")
        in_doubt = continues
        left = min(wait or 0, _MAX_WAIT_SECONDS)
        deadline = time.monotonic() + self._patience
        tries = 0
        while not self.is_closed:
            tries += 1
            place, began, pause = self._current, time.monotonic(), self._backoff(tries)
            if wait is not None:
                params["wait"] = f"{round(left * 1000)}ms"
            timeout = httpx.Timeout(try_seconds + left, connect=min(try_seconds, _CONNECT_SECONDS))
            try:
                url = self._urls[place] + path
                marks = {"fermata-repeat": "true"} if in_doubt else None
                connections = self._connections()
                request = connections.http.request(
                    method, url, params=params, content=content, headers=marks, timeout=timeout
                )
                watchdog = connections.watchdogs[place]
                # The last node of each round gets its full time, so a link that is too slow for probes still serves.
                response = await (watchdog.watch(request) if tries % len(self._urls) else request)
            except RuntimeError:
                if not self.is_closed:
                    raise
                break
            except (httpx.TransportError, OSError) as error:
                in_doubt |= not isinstance(error, (httpx.ConnectError, httpx.ConnectTimeout))
                trouble = str(error) or type(error).__name__
            else:
                if response.is_success:
                    return response.status_code, from_json(response.content)
                problem = _problem_in(response)
                if response.is_client_error and response.status_code not in (408, 429):
                    raise _refusal(response.status_code, problem, in_doubt and may_have_written)
                in_doubt |= response.status_code != 429
                trouble = problem.get("detail", f"HTTP {response.status_code}")
                pause += _retry_after(response)
            if self._current == place:
                self._current = (place + 1) % len(self._urls)
            took = time.monotonic() - began
            if took >= _SHORTEST_HOLD_SECONDS:
                # What a failed poll has waited comes off its wait, and not off the patience.
                deadline += min(took, left)
                left = max(0, left - took)
            pause *= random.uniform(1, 1.5)
            if tries >= len(self._urls) and time.monotonic() + pause > deadline:
                raise UnknownOutcomeError(f"{self._urls[place]}: {trouble}")
            await asyncio.sleep(pause)
        raise UnknownOutcomeError("The client was closed.")

    def _backoff(self, tries: int) -> float:
        """Each node is tried at once. Only when all have failed does it pause, longer each time."""
        rounds, rest = divmod(tries, len(self._urls))
        return 0 if rest else min(0.8, 0.01 * (1 << min(rounds, 10)))


def _refusal(status: int, problem: dict[str, Any], earlier_try_may_count: bool) -> Exception:
    """A token or a grant may have lapsed since an earlier try, and so may the record of it.

    A proxy's refusal, which has no detail, says nothing of it either.
    """
    detail = problem.get("detail", f"HTTP {status}")
    is_unjudged = status in (401, 403) or problem.get("forgotten") or "detail" not in problem
    if status == 412 or (earlier_try_may_count and is_unjudged):
        return UnknownOutcomeError(f"{detail} But an earlier try may take effect.")
    return RefusedError(status, detail, problem.get("recorded", False))


def _problem_in(response: httpx.Response) -> dict[str, Any]:
    try:
        problem = response.json()
    except ValueError:
        return {}
    return problem if isinstance(problem, dict) else {}


def _retry_after(response: httpx.Response) -> int:
    if response.status_code != 429:
        return 0
    seconds = response.headers.get("retry-after", "")
    return int(seconds) if re.fullmatch(r"[0-9]{1,4}", seconds) else 1
