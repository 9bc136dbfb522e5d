import dataclasses
import datetime
import decimal
import uuid
from typing import Any

import simplejson

# A node accepts no longer number, so a larger one keeps its exponent.
_MAX_DIGITS = 400


class _Scaled(float):
    """A number such as 10.50. It computes like any float, and is written back with its scale."""

    exact: decimal.Decimal


def from_json(text: str | bytes) -> Any:
    """Reads a whole number beyond 2^53 as an `int`, also if it has an exponent.

    Any other number with a fraction or an exponent is a `float` if that has the same value, and otherwise a `Decimal`.
    """
    return simplejson.loads(text, parse_float=_number)


def to_json(value: object) -> str:
    """Writes a `Decimal` with all its digits, a dataclass as an object, and a date or a time as ISO 8601."""
    return simplejson.dumps(_with_scales(value), allow_nan=False, default=_plain, separators=(",", ":"))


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
    rounded = decimal.Decimal(repr(float(text)))
    if rounded != exact:
        return exact
    if rounded.as_tuple() == parts:
        return float(text)
    scaled = _Scaled(text)
    scaled.exact = exact
    return scaled


def _with_scales(value: object) -> object:
    """The encoder writes every kind of float alike, so it must get those with a scale as decimals."""
    if isinstance(value, _Scaled):
        return value.exact
    if isinstance(value, dict):
        return {key: _with_scales(item) for key, item in value.items()}
    if isinstance(value, tuple) and hasattr(value, "_asdict"):
        return _with_scales(value._asdict())
    if isinstance(value, (list, tuple)):
        return [_with_scales(item) for item in value]
    return value


def _plain(value: Any) -> object:
    if dataclasses.is_dataclass(value):
        return {field.name: _with_scales(getattr(value, field.name)) for field in dataclasses.fields(value)}
    if isinstance(value, (datetime.date, datetime.time)):
        return value.isoformat()
    if isinstance(value, uuid.UUID):
        return str(value)
    raise TypeError(f"A {type(value).__name__} has no JSON.")
