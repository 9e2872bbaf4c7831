"""Checks which failures the fault schedule excuses."""

import pytest
from availability import AvailabilityChecker
from faults import Fault
from history import History, Query, Write

RING = {"a": {"b", "d"}, "b": {"a", "c"}, "c": {"b", "d"}, "d": {"a", "c"}}


def get_violated_claims(fault, **operations):
    checker = AvailabilityChecker(History(list(RING), **operations), RING, [fault])
    return {violation.claim for violation in checker.check_history()}


@pytest.mark.parametrize(
    ("kind", "nodes", "status", "expected"),
    [
        ("kill", ["a"], "57P03", set()),
        ("kill", ["c"], "57P03", {"availability"}),
        ("partition", ["c", "d"], "57P03", set()),
        ("clock_skew", ["a"], "57P03", {"availability"}),
        ("silent_crash", ["c"], "ok", {"recovery"}),
    ],
)
def test_classifies_slow_query(kind, nodes, status, expected):
    query = Query(
        node="a",
        kind="join",
        tables=[],
        homes=list(RING),
        scheduled=11,
        start=11,
        end=21,
        status=status,
    )
    assert get_violated_claims(Fault(kind, nodes, 10, 30), queries=[query]) == expected


@pytest.mark.parametrize(("latency", "expected"), [(0.03, set()), (1, {"partition"})])
def test_compares_write_latency_during_partition(latency, expected):
    writes = [
        Write(node="a", sequence=0, changes=[], scheduled=1, start=1, end=1.02),
        Write(
            node="a", sequence=1, changes=[], scheduled=11, start=11, end=11 + latency
        ),
    ]
    assert (
        get_violated_claims(Fault("partition", ["c", "d"], 10, 30), writes=writes)
        == expected
    )


@pytest.mark.parametrize(
    ("connected_node", "expected"), [("b", {"availability"}), ("c", set())]
)
def test_requires_routed_write_only_within_a_partition(connected_node, expected):
    write = Write(
        node="a",
        connected_node=connected_node,
        sequence=0,
        changes=[],
        start=11,
        end=12,
        status="57P03",
    )
    fault = Fault("partition", ["c", "d"], 10, 30)
    assert get_violated_claims(fault, writes=[write]) == expected
