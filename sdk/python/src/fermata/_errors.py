from typing import Any

from ._types import Status


class _Error(Exception):
    """Survives pickling, as on its way out of a process pool, whatever arguments its constructor takes."""

    def __reduce__(self) -> tuple[Any, ...]:
        return _restore, (type(self), self.args), self.__dict__


def _restore(kind: type[_Error], arguments: tuple[Any, ...]) -> _Error:
    return kind.__new__(kind, *arguments)


class RefusedError(_Error):
    """A node said no, and this call has changed nothing.

    The exception is a message that its workflow has refused (422) or left unanswered (410 with `recorded`).
    """

    def __init__(self, status: int, detail: str, recorded: bool = False) -> None:
        super().__init__(detail)
        self.status = status
        self.recorded = recorded


class UnknownOutcomeError(_Error):
    """The call may have taken effect. Make it again with the same id; a fresh id could do it twice."""


class WorkflowAbortedError(_Error):
    """The workflow has ended, and has changed nothing."""

    def __init__(self, status: Status) -> None:
        super().__init__(f"{status['id']} has aborted: {status['reason']}")
        self.status = status
        self.reason = status["reason"]


class AttemptFailedError(_Error):
    """Raised by a handler to fail an attempt with an HTTP status. The message is kept in the workflow's journal.

    By default an idempotent call is then retried if the status is 408, 429 or 5xx, and no sooner than
    `retry_after` seconds. `busy` says that a participant only waits for others, which counts as no failure.
    """

    def __init__(self, status: int, message: str, *, retry_after: float = 0, busy: bool = False) -> None:
        if not 400 <= status <= 599:
            raise ValueError(f"A failure's status is from 400 to 599, not {status}.")
        super().__init__(message)
        self.status = status
        self.retry_after = retry_after
        self.busy = busy
