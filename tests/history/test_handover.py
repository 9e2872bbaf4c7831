"""Plants refused writes during a long partition, and checks their detection."""

import pytest
from faults import Fault
from handover import check_handovers
from history import History, Probe, Write


@pytest.mark.parametrize(
    ("probe_status", "start", "violation_count"),
    [("ok", 30, 0), ("ok", 50, 1), ("57P03", 50, 0)],
)
def test_classifies_refused_write(probe_status, start, violation_count):
    probe = Probe(node="a", claim="quorum", start=20, end=21, status=probe_status)
    write = Write(
        node="a", sequence=0, changes=[], start=start, end=start + 3, status="57P03"
    )
    history = History(["a"], writes=[write], probes=[probe])
    violations = list(check_handovers(history, [Fault("partition", ["a"], 10, 70)]))
    assert len(violations) == violation_count
