"""Plants late, failed and missing replies in the lifecycle scenario, and checks their detection."""

import pytest
from faults import Fault
from history import History, Probe, Query
from liveness import IDLE_METRICS, LivenessChecker
from test_availability import RING


@pytest.fixture
def history():
    probes = [
        Probe(
            node=node, claim=claim, rows=[list(item) for item in IDLE_METRICS.items()]
        )
        for claim in ("progress", "cleanup")
        for node in "abd"
    ]
    return History(list(RING), probes=probes)


def get_violated_claims(history):
    faults = [Fault("permanent_loss", ["c"], 100, 3600), Fault("kill", ["b"], 120, 121)]
    checker = LivenessChecker(history, RING, faults)
    return {
        violation.claim
        for violation in [*checker.check_replies(), *checker.check_final_state()]
    }


@pytest.mark.parametrize(
    ("status", "end", "expected"),
    [("57014", 2, set()), ("57014", 60, {"cancellation"}), ("ok", 2, {"cancellation"})],
)
def test_classifies_cancelled_query(history, status, end, expected):
    history.probes.append(
        Probe(
            node="a",
            claim="cancellation",
            interruption="cancel",
            interruption_delay=1,
            status=status,
            end=end,
        )
    )
    assert get_violated_claims(history) == expected


@pytest.mark.parametrize(
    ("status", "expected"), [("53200", set()), ("connection_lost", {"overload"})]
)
def test_classifies_query_above_memory_limit(history, status, expected):
    history.probes.append(Probe(node="a", claim="overload", status=status))
    assert get_violated_claims(history) == expected


@pytest.mark.parametrize(
    ("status", "rows", "expected"),
    [
        ("ok", [[2_000_000]], set()),
        ("53200", [], set()),
        ("ok", [[1_999_999]], {"overload"}),
        ("connection_lost", [], {"overload"}),
    ],
)
def test_classifies_spilling_query(history, status, rows, expected):
    history.probes.append(Probe(node="a", claim="spill", status=status, rows=rows))
    assert get_violated_claims(history) == expected


@pytest.mark.parametrize(
    ("start", "is_burst", "statuses", "expected"),
    [
        (10, True, ["ok", "53000"], set()),
        (10, True, ["53000"], {"overload"}),
        (10, True, ["ok", "57014"], {"overload"}),
        (122, False, ["57P03"], set()),
        (130, False, ["57P03"], {"permanent_loss"}),
        (130, False, ["ok"], set()),
    ],
)
def test_classifies_failed_query(history, start, is_burst, statuses, expected):
    history.queries.extend(
        Query(
            node="a",
            kind="join",
            tables=[],
            homes=list(RING),
            start=start,
            end=start + 1,
            is_burst=is_burst,
            status=status,
        )
        for status in statuses
    )
    assert get_violated_claims(history) == expected


def test_detects_node_that_cannot_write(history):
    history.probes[0].status = "57P03"
    assert get_violated_claims(history) == {"progress"}


def test_detects_missing_probe(history):
    del history.probes[0]
    assert get_violated_claims(history) == {"progress"}


@pytest.mark.parametrize("metric_index", range(len(IDLE_METRICS)))
def test_detects_leaked_resource(history, metric_index):
    history.probes[-1].rows[metric_index][1] = 1
    assert get_violated_claims(history) == {"cleanup"}


def test_detects_long_query_that_was_refused_before_its_interruption(history):
    history.probes.append(Probe(node="a", claim="cancellation", status="54000"))
    assert get_violated_claims(history) == {"coverage"}
