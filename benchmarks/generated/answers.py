"""Compares rows with the `expected` field of a bundle's query."""

import json
import math
from collections.abc import Sequence
from decimal import Decimal, InvalidOperation
from typing import Any

Rows = Sequence[Sequence[Any]]
FLOAT_TOLERANCE = 1e-9


def encode_rows(rows: Rows) -> list[list[Any]]:
    """Decimals, dates and timestamps become strings."""
    return list(json.loads(json.dumps(rows, default=str)))


def normalize_value(value: Any) -> tuple[int, Any]:
    """Returns a sort key, in which a decimal string is a number."""
    if value is None:
        return 0, 0
    try:
        return 1, Decimal(value) if isinstance(value, str) else value
    except InvalidOperation:
        return 2, value


def are_values_equal(left: tuple[int, Any], right: tuple[int, Any]) -> bool:
    if left[0] == right[0] and float in (type(left[1]), type(right[1])):
        return math.isclose(left[1], right[1], rel_tol=FLOAT_TOLERANCE)
    return left == right


def are_rows_equal(actual: Rows, expected: Rows, is_ordered: bool) -> bool:
    sides = [
        [list(map(normalize_value, row)) for row in encode_rows(rows)]
        for rows in (actual, expected)
    ]
    if not is_ordered:
        sides = [sorted(rows) for rows in sides]
    return len(actual) == len(expected) and all(
        len(left) == len(right) and all(map(are_values_equal, left, right))
        for left, right in zip(*sides, strict=True)
    )
