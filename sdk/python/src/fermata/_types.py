"""The documents of the HTTP API. They are plain dictionaries, so a field that is not listed here is still there."""

from collections.abc import Sequence
from typing import Any, Literal, NotRequired, TypedDict

Object = dict[str, Any]


class Paused(TypedDict):
    id: str
    reason: str
    detail: str


class AfterCommit(TypedDict):
    pending: int
    failed: int


class Status(TypedDict):
    """How a workflow or a transaction stands. The states `committed` and `aborted` never change."""

    id: str
    state: Literal["running", "committed", "aborted"]
    position: str | None
    result: Any
    reason: str | None
    paused: NotRequired[Paused]
    progress: NotRequired[Object]
    labels: NotRequired[dict[str, list[str]]]
    afterCommit: NotRequired[AfterCommit]


class Is(TypedDict, total=False):
    """Tests of one field. The bounds are all numbers, or all strings or times."""

    equal: Any
    atLeast: Any
    above: Any
    atMost: Any
    below: Any
    between: Sequence[Any]


class QueryTerms(TypedDict, total=False):
    key: str
    where: dict[str, Is]
    order: str
    namespace: str


class Query(QueryTerms):
    """Without a key it means every key of the channel, and without a match every tuple.

    `order` names a field, with a minus sign before it for the highest value first.
    """

    channel: str
    match: NotRequired[Object]


class Copies(TypedDict):
    key: str
    count: NotRequired[int]
    namespace: NotRequired[str]


class Take(Copies):
    channel: str
    match: Object


class Put(Copies):
    channel: str
    tuple: Object


class Row(TypedDict):
    key: str
    tuple: Object
    count: int


class Snapshot(TypedDict):
    """What the queries match at one position, with a list of rows for each query."""

    position: str
    results: list[list[Row]]


class RowPage(TypedDict):
    """One page of a query's rows. Its `next` is None after the last, and otherwise lasts at least 30 s."""

    position: str
    rows: list[Row]
    next: str | None


class Change(Row):
    """A take has a negative count."""

    position: str
    workflow: str


class ChangePage(TypedDict):
    """Store `next` with what you make of the page, and go on from it after a restart."""

    changes: list[Change]
    next: str
