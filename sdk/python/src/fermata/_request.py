"""A call's request, whether it was pushed or pulled."""

import re
import urllib.parse
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from ._errors import AttemptFailedError
from ._json import from_json

_PLACEHOLDER = re.compile(r"\{(\w+)}")
_JSON_TYPE = re.compile(r"[^;]*[/+]json\s*(;|$)", re.IGNORECASE)


@dataclass(frozen=True)
class Http:
    """The parts of a call's request that are not its body."""

    method: str = "POST"
    path: Mapping[str, str] = field(default_factory=dict)
    """The values of the names that the operation has in braces."""
    query: Mapping[str, Sequence[str]] = field(default_factory=dict)
    headers: Mapping[str, str] = field(default_factory=dict, repr=False)
    """By their names in lower case. Several values are joined by a comma and a space."""
    own_headers: Sequence[str] = ()
    """The headers in which the workflow has put values. A confirm or a release has none of its own."""


def http_of(operation: str, method: str, target: str, headers: Mapping[str, str], own_headers: Sequence[str]) -> Http:
    path, _, query = target.partition("?")
    parameters = urllib.parse.parse_qs(query, keep_blank_values=True)
    return Http(method, match_path(operation, path) or {}, parameters, headers, own_headers)


def match_path(operation: str, path: str) -> dict[str, str] | None:
    """The values of an operation's placeholders in a path, or None if that is not this operation's."""
    parts = _PLACEHOLDER.split(operation)
    found = re.fullmatch("([^/]+)".join(map(re.escape, parts[::2])), path)
    return dict(zip(parts[1::2], map(urllib.parse.unquote, found.groups()))) if found else None


def require_only_body(http: Http) -> None:
    """Fails an attempt whose handler would act on the body alone, although the request has more."""
    if names := ", ".join([*http.path, *http.query, *http.own_headers]):
        advice = "Register the handler with reads_http, and read call.http."
        raise AttemptFailedError(400, f"The request has {names} outside its body. {advice}")


def body_of(text: str, http: Http) -> Any:
    """The declared type says whether the body is JSON or text. A request without one is None."""
    if not _JSON_TYPE.match(http.headers.get("content-type", "application/json")):
        return text
    try:
        return from_json(text) if text else None
    except (ValueError, ArithmeticError, RecursionError) as error:
        raise AttemptFailedError(400, f"The request is not JSON: {error}") from error
