"""Plants each kind of violation in a history of a replicated table."""

import pytest
from history import SUCCESS, Operation
from replicated_safety import GRID_QUERY, LedgerWrite, build_answer, check_ledger

WRITES = [
    LedgerWrite(node="a", number=0, kind="increment", start=0, end=1),
    LedgerWrite(node="b", number=1, kind="marks", start=2, end=3),
    LedgerWrite(node="a", number=2, kind="both", start=4, end=5, status="40003"),
    LedgerWrite(node="a", number=3, kind="ledger", start=4, end=5, status="57P03"),
]


def create_query(numbers: list[int], start: float) -> Operation:
    rows = build_answer([WRITES[number] for number in numbers], True)
    return Operation(
        node="a", sql=GRID_QUERY, start=start, end=start + 6, status=SUCCESS, rows=rows
    )


def list_claims(queries: list[Operation]) -> set[str]:
    return {violation.claim for violation in check_ledger(WRITES, queries)}


@pytest.mark.parametrize(
    ("answers", "expected"),
    [
        ([([0], 0), ([0, 1], 6), ([0, 1, 2], 7)], set()),
        ([([0], 4)], {"freshness"}),
        ([([1], 0)], {"order"}),
        ([([0, 1, 2], 0), ([0, 1], 7)], {"monotonicity"}),
        ([([0, 1, 3], 6)], {"refusal"}),
    ],
)
def test_snapshots(answers: list[tuple[list[int], float]], expected: set[str]) -> None:
    assert list_claims([create_query(*answer) for answer in answers]) == expected


@pytest.mark.parametrize("row", [[0, -1, 1], [1, 2, 0], [2, 1, 3]])
def test_a_lost_update_half_a_transaction_and_a_stale_copy(row: list[int]) -> None:
    query = create_query([0, 1, 2], 6)
    query.rows[query.rows.index(row)][2] -= 1
    assert list_claims([query]) == {"exactness"}
