"""The event loop on which all clients of a process talk to their nodes.

It has a thread of its own. So a client works from any loop, and no handler can keep a heartbeat waiting by blocking
its loop or by filling its thread pool. A process that forks gets another, and so shares no socket with its parent.
"""

import asyncio
import functools
import os
import socket
import threading
import weakref
from collections.abc import Coroutine
from typing import Any, TypeVar

Result = TypeVar("Result")

# A lookup that takes longer is not waited for if there is an earlier answer.
_PROMPT_SECONDS = 0.1


class _Loop(asyncio.SelectorEventLoop):
    """Remembers the nodes' addresses, also from a lookup that took too long for the connection that asked."""

    def __init__(self) -> None:
        super().__init__()
        self._addresses: dict[object, Any] = {}
        self._lookups: dict[object, tuple[asyncio.Future[Any], float]] = {}

    async def getaddrinfo(self, host: Any, port: Any, **terms: Any) -> Any:
        key = (host, port, *terms.items())
        if key not in self._lookups:
            begun = self.run_in_executor(None, functools.partial(socket.getaddrinfo, host, port, **terms))
            begun.add_done_callback(functools.partial(self._note_addresses, key))
            self._lookups[key] = begun, self.time() + _PROMPT_SECONDS
        lookup, late = self._lookups[key]
        await asyncio.wait([lookup], timeout=max(0, late - self.time()) if key in self._addresses else None)
        return self._addresses[key] if key in self._addresses else lookup.result()

    def _note_addresses(self, key: object, lookup: asyncio.Future[Any]) -> None:
        del self._lookups[key]
        if lookup.exception() is None:
            self._addresses[key] = lookup.result()


# By process id. A child keeps its parent's loop untouched, since closing it would disturb the parent.
_loops: dict[int, _Loop] = {}

# The process in which each of the application's loops was first seen. Processes that share one lose its wake-ups.
_owners: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, int] = weakref.WeakKeyDictionary()


def loop() -> asyncio.AbstractEventLoop:
    if os.getpid() not in _loops:
        made = _Loop()
        if _loops.setdefault(os.getpid(), made) is made:
            threading.Thread(target=made.run_forever, name="fermata-client", daemon=True).start()
        else:
            made.close()
    return _loops[os.getpid()]


def start(work: Coroutine[Any, Any, Result]) -> asyncio.Future[Result]:
    """Runs it in the background. Cancelling the future cancels the work."""
    running = asyncio.get_running_loop()
    if running is loop():
        return running.create_task(work)
    if _owners.setdefault(running, os.getpid()) != os.getpid():
        work.close()
        raise RuntimeError("This event loop belongs to the parent process. Make a new one after a fork.")
    return asyncio.wrap_future(asyncio.run_coroutine_threadsafe(work, loop()))
