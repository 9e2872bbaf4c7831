"""Compares rows with the `expected` field of a bundle's query."""

import hashlib
import itertools
import json
import math
from collections.abc import Sequence
from decimal import Decimal, InvalidOperation
from typing import Any

Rows = Sequence[Sequence[Any]]
FLOAT_TOLERANCE = 1e-9
# A larger unordered result may be stored as its digest.
MAX_LISTED_ROW_COUNT = 10_000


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


def are_values_equal(
    left: tuple[int, Any], right: tuple[int, Any], tolerance: float
) -> bool:
    if left[0] == right[0] and float in (type(left[1]), type(right[1])):
        return math.isclose(left[1], right[1], rel_tol=tolerance)
    return left == right


def are_rows_equal(
    actual: Rows, expected: Rows, is_ordered: bool, tolerance: float = FLOAT_TOLERANCE
) -> bool:
    sides = [
        [list(map(normalize_value, row)) for row in encode_rows(rows)]
        for rows in (actual, expected)
    ]
    if not is_ordered:
        sides = [sorted(rows) for rows in sides]
    return len(actual) == len(expected) and all(
        len(left) == len(right)
        and all(map(are_values_equal, left, right, itertools.repeat(tolerance)))
        for left, right in zip(*sides, strict=True)
    )


def compute_digest(rows: Rows) -> str:
    """Ignores the order of the rows. Numbers must have equal digits, trailing zeros included."""
    lines = sorted("\t".join(map(str, row)) for row in rows)
    return (
        f"{len(lines)} rows, {hashlib.sha256(chr(10).join(lines).encode()).hexdigest()}"
    )


def is_expected_answer(query: dict[str, Any], rows: Rows) -> bool:
    if "expected_digest" in query:
        return bool(compute_digest(rows) == query["expected_digest"])
    tolerance = query.get("tolerance", FLOAT_TOLERANCE)
    return are_rows_equal(rows, query["expected"], query["ordered"], tolerance)
