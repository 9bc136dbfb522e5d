"""Start Fermata workflows, read their tuples, and serve their calls. Begin with `Client`."""

from ._asgi import asgi_app
from ._client import Client
from ._errors import AttemptFailedError, RefusedError, UnknownOutcomeError, WorkflowAbortedError
from ._ids import timed_id
from ._json import from_json, to_json
from ._request import Http
from ._service import Call, Service
from ._types import Change, ChangePage, Is, Put, Query, Row, RowPage, Snapshot, Status, Take
from ._worker import Worker

__all__ = [
    "AttemptFailedError",
    "Call",
    "Change",
    "ChangePage",
    "Client",
    "Http",
    "Is",
    "Put",
    "Query",
    "RefusedError",
    "Row",
    "RowPage",
    "Service",
    "Snapshot",
    "Status",
    "Take",
    "UnknownOutcomeError",
    "Worker",
    "WorkflowAbortedError",
    "asgi_app",
    "from_json",
    "timed_id",
    "to_json",
]
