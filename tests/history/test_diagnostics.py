"""Plants refusals and answers that omit a fragment's name, and checks their detection."""

import pytest
from diagnostics import check_diagnostics
from faults import Fault
from history import History, Query


@pytest.mark.parametrize(
    ("reply", "expected_count"),
    [
        ({"status": "57P03", "message": "cannot reach readings on s001"}, 0),
        ({"status": "57P03", "message": "cannot reach s001"}, 1),
        ({"status": "57P03", "message": "cannot reach readings"}, 1),
        ({"start": 1}, 0),
        ({"start": 20, "notices": ["read a replica of s001"]}, 0),
        ({"start": 20}, 1),
    ],
)
def test_requires_fragment_names(reply, expected_count):
    nodes = ["s000", "s001"]
    query = Query(
        node="s000", kind="distinct", tables=["readings"], homes=nodes, **reply
    )
    faults = [Fault("permanent_loss", ["s001"], 10, 3600)]
    assert (
        len(list(check_diagnostics(History(nodes, queries=[query]), faults)))
        == expected_count
    )
