"""What the modules that `fermata types` writes are made of."""

from collections.abc import Awaitable, Callable
from typing import Generic, TypedDict, TypeVar

from ._service import Call
from ._types import Copies as Copies, QueryTerms as QueryTerms  # noqa: F401

Value = TypeVar("Value")
Answer = TypeVar("Answer")

Handler = Callable[[Value, Call], Answer | None | Awaitable[Answer | None]]
"""It may return None once it has called `answer_later`."""

Register = Callable[[Handler[Value, Answer]], Handler[Value, Answer]]


class Row(TypedDict, Generic[Value]):
    key: str
    tuple: Value
    count: int


class Snapshot(TypedDict, Generic[Value]):
    position: str
    results: list[list[Row[Value]]]


class Change(Row[Value]):
    position: str
    workflow: str


class ChangePage(TypedDict, Generic[Value]):
    changes: list[Change[Value]]
    next: str
