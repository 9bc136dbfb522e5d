"""What the modules that `fermata types` writes are made of. `Name` is a channel's name, as a `Literal`."""

from collections.abc import Awaitable, Callable
from typing import Generic, NotRequired, TypedDict, TypeVar

from ._service import Call

Name = TypeVar("Name")
Value = TypeVar("Value")
Answer = TypeVar("Answer")

Handler = Callable[[Value, Call], Answer | None | Awaitable[Answer | None]]
"""It may return None once it has called `answer_later`."""

Register = Callable[[Handler[Value, Answer]], Handler[Value, Answer]]


class Copies(TypedDict):
    key: str
    count: NotRequired[int]
    namespace: NotRequired[str]


class Query(TypedDict, Generic[Name, Value]):
    channel: Name
    key: NotRequired[str]
    namespace: NotRequired[str]
    match: NotRequired[Value]


class Take(Copies, Generic[Name, Value]):
    channel: Name
    match: Value


class Put(Copies, Generic[Name, Value]):
    channel: Name
    tuple: Value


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
