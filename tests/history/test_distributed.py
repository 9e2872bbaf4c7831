"""Plants violations in histories of writes to several homes."""

import pytest
from distributed_recorder import create_write
from distributed_safety import DistributedChecker
from history import CONNECTION_LOST, SUCCESS, History, Probe

NODES = ["a", "b"]


def create_timed_write(kind, write_id, start, status=SUCCESS):
    write = create_write(kind, "a", write_id, NODES)
    write.start, write.end, write.status = start, start + 1, status
    return write


def create_read(start, ledgers=("", ""), entries=(), generations=("0", "0")):
    rows = [
        [table, home, write_ids]
        for table, values in (
            ("ledgers", ledgers),
            ("entries", entries),
            ("generations", generations),
        )
        for home, write_ids in zip(NODES, values)
    ]
    return Probe(node="a", claim="atomicity", start=start, end=start + 1, rows=rows)


@pytest.mark.parametrize(
    ("writes", "reads", "expected_claims"),
    [
        ([("update", 1, 2)], [create_read(2), create_read(2, ("1", "1"))], set()),
        ([("update", 1, 2)], [create_read(2, ("1", ""))], {"atomicity"}),
        ([("update", 1, 2)], [create_read(4, ("1 1", "1 1"))], {"atomicity"}),
        ([("update", 1, 2)], [create_read(4)], {"freshness"}),
        ([("update", 1, 2, "40001")], [create_read(4, ("1", "1"))], {"atomicity"}),
        ([("update", 1, 2, CONNECTION_LOST)], [create_read(4)], set()),
        (
            [("update", 1, 2, CONNECTION_LOST)],
            [create_read(4, ("1", "1")), create_read(6)],
            {"freshness"},
        ),
        (
            [("update", 1, 2), ("update", 2, 2)],
            [create_read(4, ("1 2", "2 1"))],
            {"atomicity"},
        ),
        ([("transaction", 1, 2)], [create_read(2, ("1", "1"))], {"atomicity"}),
        ([("insert", 1, 2), ("delete", 1, 4)], [create_read(4)], set()),
        (
            [("insert", 1, 2), ("delete", 1, 4)],
            [create_read(6, entries=("1", "1"))],
            {"freshness"},
        ),
        ([("replace", 1, 2)], [create_read(4, generations=("1", "1"))], set()),
        ([("replace", 1, 2)], [create_read(4)], {"freshness"}),
        ([("replace", 1, 2)], [create_read(2, generations=())], {"atomicity"}),
    ],
)
def test_checker_finds_planted_violations(writes, reads, expected_claims):
    history = History(NODES, probes=reads)
    history.distributed_writes = [
        create_timed_write(*write) for write in [("replace", 0, 0), *writes]
    ]
    violations = DistributedChecker(history).check_reads()
    assert {violation.claim for violation in violations} == expected_claims
