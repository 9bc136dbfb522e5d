import dataclasses
import datetime
import decimal
from typing import Any

import simplejson


def from_json(text: str | bytes) -> Any:
    """A number with a fraction is a `float` if that prints as the same value, and otherwise a `Decimal`."""
    return simplejson.loads(text, parse_float=_fraction)


def to_json(value: object) -> str:
    """Writes a `Decimal` with all its digits, a dataclass as an object, and a date or a time as ISO 8601."""
    return simplejson.dumps(value, allow_nan=False, default=_plain, separators=(",", ":"))


def _fraction(digits: str) -> float | decimal.Decimal:
    exact = decimal.Decimal(digits)
    return float(digits) if decimal.Decimal(repr(float(digits))) == exact else exact


def _plain(value: Any) -> object:
    if dataclasses.is_dataclass(value):
        return {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
    if isinstance(value, (datetime.date, datetime.time)):
        return value.isoformat()
    raise TypeError(f"A {type(value).__name__} has no JSON.")
