import dataclasses
import datetime
import decimal
import uuid
from typing import Any

import simplejson

# A node accepts no longer number, so a larger one keeps its exponent.
_MAX_DIGITS = 400


def from_json(text: str | bytes) -> Any:
    """Reads a whole number beyond 2^53 as an `int`, also if it has an exponent.

    Any other number with a fraction or an exponent is a `float` if that has the same digits and scale, and otherwise
    a `Decimal`.
    """
    return simplejson.loads(text, parse_float=_number)


def to_json(value: object) -> str:
    """Writes a `Decimal` with all its digits, a dataclass as an object, and a date or a time as ISO 8601."""
    return simplejson.dumps(value, allow_nan=False, default=_plain, separators=(",", ":"))


def format_of(answer: object) -> str | None:
    """The `format` under which a node reads an answer. A `str` is text, and raises a `ValueError` if it is none."""
    if not isinstance(answer, str):
        return None
    answer.encode()
    return "text"


def _number(text: str) -> int | float | decimal.Decimal:
    exact = decimal.Decimal(text)
    parts = exact.as_tuple()
    if int(parts.exponent) >= 0 and exact.copy_abs() >= 2**53:
        return int(exact) if exact.adjusted() < _MAX_DIGITS else exact
    return float(text) if decimal.Decimal(repr(float(text))).as_tuple() == parts else exact


def _plain(value: Any) -> object:
    if dataclasses.is_dataclass(value):
        return {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
    if isinstance(value, (datetime.date, datetime.time)):
        return value.isoformat()
    if isinstance(value, uuid.UUID):
        return str(value)
    raise TypeError(f"A {type(value).__name__} has no JSON.")
