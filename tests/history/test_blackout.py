"""Plants late replies, wrong commands and missing copies in the blackout scenario, and checks their detection."""

from dataclasses import replace

import pytest
from blackout import BlackoutChecker
from faults import Fault, find_lost_nodes, find_reachable_nodes
from history import History, Probe, Query, Write
from schedule import Schedule

NODES = list("abcde")
FAULTS = [
    Fault("power_loss", NODES, 4, 10),
    Fault("permanent_loss", ["d"], 9, 3600),
    Fault("permanent_loss", ["e"], 9, 3600),
]


@pytest.fixture
def history():
    query = Query(node="a", kind="join", tables=[], homes=NODES, start=20, end=21)
    rows = [["readings", "d", 0, 30, 1], ["readings", "d", 1, 3, 1]]
    return History(
        NODES,
        writes=[Write(node="a", sequence=0, changes=[], start=20, end=21)],
        queries=[query, replace(query, kind="audit", start=100, end=101, rows=rows)],
        probes=[
            Probe(node="a", claim="refusal", message="`cutwise recover --lost e,d`"),
            Probe(node="a", claim="status", message="cutwise recover --lost d,e\n"),
            Probe(node="a", claim="recover"),
            Probe(node="a", claim="redundancy", rows=[["readings", "d", 33]]),
            Probe(node="b", claim="redundancy", rows=[["readings", "d", 33]]),
        ],
    )


def get_violated_claims(history, line="abcde"):
    graph = {
        node: set(line[max(0, index - 1) : index + 2]) - {node}
        for index, node in enumerate(line)
    }
    checker = BlackoutChecker(history, graph, FAULTS)
    checks = [checker.check_return, checker.check_procedure, checker.check_redundancy]
    return {violation.claim for check in checks for violation in check()}


def test_accepts_return_without_command(history):
    del history.probes[:3]
    assert get_violated_claims(history) == set()


def test_detects_late_first_answer(history):
    history.queries[0].end = 71
    assert get_violated_claims(history) == {"blackout"}


@pytest.mark.parametrize("attribute", ["queries", "writes"])
@pytest.mark.parametrize(
    ("node", "end", "expected"),
    [("a", 69, set()), ("a", 71, {"blackout"}), ("d", 71, set())],
)
def test_classifies_failure(history, attribute, node, end, expected):
    operations = getattr(history, attribute)
    operations.append(replace(operations[0], node=node, end=end, status="57P03"))
    assert get_violated_claims(history) == expected


@pytest.mark.parametrize("probe_index", [0, 1])
def test_detects_incomplete_command(history, probe_index):
    history.probes[probe_index].message = "cutwise recover --lost d"
    assert get_violated_claims(history) == {"procedure"}


def test_detects_failed_command(history):
    history.probes[2].status = "exit_1"
    assert get_violated_claims(history) == {"procedure"}


@pytest.mark.parametrize(
    ("line", "notice", "status", "expected"),
    [
        ("abcde", "WARNING: d", "ok", set()),
        ("dabce", "WARNING: d", "ok", {"procedure"}),
        ("abcde", "WARNING: d", "exit_1", {"procedure"}),
        ("abcde", "NOTICE: d", "ok", {"diagnostics"}),
    ],
)
def test_classifies_forced_recovery(history, line, notice, status, expected):
    command = history.probes[2]
    command.status, command.message = "exit_1", "node d may lose writes (--force)"
    history.probes.append(replace(command, sql="--force", status=status))
    for query in history.queries:
        query.notices = [notice]
    assert get_violated_claims(history, line) == expected


def test_detects_incomplete_copy(history):
    history.probes[-1].rows[0][2] = 30
    assert get_violated_claims(history) == {"redundancy"}


@pytest.mark.parametrize("seed", range(20))
def test_schedule_keeps_surviving_nodes_connected(seed):
    ring = {str(i): {str((i - 1) % 9), str((i + 1) % 9)} for i in range(9)}
    schedule = Schedule(ring, seed)
    schedule.add_blackout_faults("power_loss", 126)
    lost_nodes = find_lost_nodes(schedule.faults)
    source = min(ring.keys() - lost_nodes)
    assert len(lost_nodes) == 3
    assert len(find_reachable_nodes(ring, source, lost_nodes)) == 6
