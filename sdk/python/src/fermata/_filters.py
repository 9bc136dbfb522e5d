"""Refuses a missing value in a filter, which would otherwise match everything."""

from collections.abc import Iterable, Mapping
from typing import Any

_NOT_NARROWING = ("order", "limit")


def check_patterns(patterns: Iterable[Mapping[str, Any]]) -> None:
    """Checks queries or takes. A field of a match that is None asks for null, and so does `equal`."""
    for pattern in patterns:
        for part in ("key", "match", "where"):
            _require(pattern.get(part, ""), part)
        for name, tests in pattern.get("where", {}).items():
            _require(tests, f"where.{name}")
            for test, bounds in tests.items() if isinstance(tests, Mapping) else ():
                for bound in bounds if test == "between" and bounds else () if test == "equal" else [bounds]:
                    _require(bound, f"where.{name}.{test}")


def list_parameters(
    labels: Mapping[str, str] | None, filters: Mapping[str, str | int | bool]
) -> dict[str, str | int | bool]:
    parameters = {**filters, **{f"label.{name}": value for name, value in (labels or {}).items()}}
    for name, value in parameters.items():
        if name not in _NOT_NARROWING:
            _require(value, name)
    return parameters


def _require(value: object, path: str) -> None:
    if value is None:
        raise TypeError(f"{path} is None, which would match everything. Leave it out if you mean that.")
