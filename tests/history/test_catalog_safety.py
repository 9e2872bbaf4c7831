"""Plants wrong replies from tables, views and roles, and checks their detection."""

import pytest
from catalog_safety import CatalogChecker, check_default_privileges
from catalog_workload import STATEMENTS, get_expected_reply
from faults import Fault
from history import CatalogChange, CatalogRead, History, Probe
from test_availability import RING


def create_read(object_name, start, version, **fields):
    """Returns a read at node c with the reply of `version`."""
    password = "first" if object_name.startswith("role") else ""
    read = CatalogRead(
        node="c",
        object_name=object_name,
        start=start,
        end=start + 0.1,
        **{"password": password} | fields,
    )
    read.status, read.columns, read.rows = get_expected_reply(read, version)
    return read


def create_history(object_name, version_count, last_status="ok"):
    """Returns a history in which change n runs at node a, from second n to n + 0.5."""
    changes = [
        CatalogChange(
            node="a",
            object_name=object_name,
            version=version,
            start=version,
            end=version + 0.5,
        )
        for version in range(1, version_count + 1)
    ]
    changes[-1].status = last_status
    final_read = create_read(
        object_name, 100, version_count - changes[-1].is_refused(), is_final=True
    )
    return History(list(RING), catalog_changes=changes, catalog_reads=[final_read])


def get_violated_claims(history, *faults):
    return {
        violation.claim
        for violation in CatalogChecker(history, RING, list(faults)).check_history()
    }


@pytest.mark.parametrize("kind", STATEMENTS)
def test_accepts_either_version_during_change(kind):
    history = create_history(f"{kind}_0", len(STATEMENTS[kind]))
    for change in history.catalog_changes:
        history.catalog_reads += [
            create_read(change.object_name, change.start + 0.1, change.version - age)
            for age in (0, 1)
        ]
    assert get_violated_claims(history) == set()


@pytest.mark.parametrize(
    ("object_name", "version_count", "reply", "expected"),
    [
        pytest.param("table_0", 1, {"status": "42P01"}, "catalog", id="lost_table"),
        pytest.param("table_0", 2, {"columns": ["a"]}, "catalog", id="lost_row"),
        pytest.param(
            "table_0", 3, {"columns": ["a"], "rows": [[7]]}, "catalog", id="lost_column"
        ),
        pytest.param(
            "table_0",
            4,
            {"columns": ["a", "b"], "rows": [[7, None]]},
            "catalog",
            id="lost_drop",
        ),
        pytest.param(
            "table_0",
            5,
            {"columns": ["c"], "rows": [[7]]},
            "catalog",
            id="row_of_dropped_table",
        ),
        pytest.param(
            "view_0", 2, {"columns": ["a"], "rows": [[1]]}, "catalog", id="old_view"
        ),
        pytest.param("view_0", 2, {"status": "XX000"}, "errors", id="internal_error"),
        pytest.param(
            "role_0", 7, {"login_version": 6}, "access", id="session_of_old_password"
        ),
        pytest.param(
            "role_0",
            2,
            {"login_version": 1},
            "access",
            id="session_of_read_only_role",
        ),
        pytest.param(
            "role_0",
            6,
            {"login_version": 4},
            "access",
            id="session_of_replaced_role",
        ),
        pytest.param(
            "role_0", 1, {"password": "second"}, "access", id="wrong_password"
        ),
        pytest.param(
            "role_0",
            1,
            {"password": "first", "status": "28P01"},
            "access",
            id="lost_role",
        ),
        pytest.param(
            "role_0", 2, {"password": "first"}, "access", id="write_of_read_only_role"
        ),
        pytest.param(
            "role_0",
            3,
            {"password": "first", "status": "42501"},
            "access",
            id="old_password",
        ),
        pytest.param(
            "role_0", 5, {"password": "second"}, "access", id="write_of_dropped_role"
        ),
        pytest.param(
            "role_0",
            5,
            {"password": "second", "status": "42501"},
            "access",
            id="login_of_dropped_role",
        ),
        pytest.param(
            "role_0",
            5,
            {"password": "second", "is_http": True},
            "access",
            id="http_of_dropped_role",
        ),
    ],
)
def test_detects_wrong_reply(object_name, version_count, reply, expected):
    history = create_history(object_name, version_count)
    history.catalog_reads.append(
        CatalogRead(node="c", object_name=object_name, start=10, end=11, **reply)
    )
    assert get_violated_claims(history) == {expected}


@pytest.mark.parametrize(
    ("status", "expected"), [("57P03", {"catalog"}), ("40003", set())]
)
def test_allows_failed_change_to_apply_only_after_unknown_outcome(status, expected):
    history = create_history("view_0", 2, last_status=status)
    history.catalog_reads.append(create_read("view_0", 10, 2))
    assert get_violated_claims(history) == expected


def test_detects_final_disagreement():
    history = create_history("view_0", 2, last_status="40003")
    history.catalog_reads.append(create_read("view_0", 100, 1, is_final=True))
    assert get_violated_claims(history) == {"catalog"}


def test_detects_missing_final_read():
    history = create_history("view_0", 1)
    history.catalog_reads[0].status = "57P03"
    assert get_violated_claims(history) == {"catalog"}


@pytest.mark.parametrize(
    ("object_name", "fault", "expected"),
    [
        ("role_0", Fault("partition", ["c"], 1.9, 20), set()),
        ("role_0", Fault("pause", ["c"], 1.9, 10), {"access"}),
        ("role_0", Fault("pause", ["b", "d"], 1.9, 10), set()),
        ("view_0", Fault("partition", ["c"], 1.9, 20), {"catalog"}),
        ("role_0", Fault("kill", ["b", "d"], 1.9, 20), set()),
        ("role_0", Fault("kill", ["b"], 1.9, 20), {"access"}),
        ("role_0", Fault("older_disk", ["c"], 1.9, 10), {"access"}),
        ("role_0", Fault("partition", ["c"], 3, 20), {"access"}),
        ("role_0", Fault("partition", ["c"], 1.9, 4), {"access"}),
        ("table_0", Fault("partition", ["c"], 1.9, 20), {"catalog"}),
    ],
)
def test_allows_old_version_only_on_cut_off_node(object_name, fault, expected):
    history = create_history(object_name, 2)
    history.catalog_reads.append(create_read(object_name, 10, 1))
    assert get_violated_claims(history, fault) == expected


def test_requires_each_statement_to_succeed_once():
    changes = [
        change
        for kind, statements in STATEMENTS.items()
        for change in create_history(f"{kind}_0", len(statements)).catalog_changes
    ]
    checker = CatalogChecker(History(list(RING), catalog_changes=changes), RING, [])
    assert list(checker.check_coverage()) == []
    changes[-1].status = "57P03"
    assert [violation.claim for violation in checker.check_coverage()] == ["coverage"]


@pytest.mark.parametrize(
    ("statuses", "expected"),
    [(["42501"], []), (["42501", "ok"], ["access"]), (["28P01"], ["coverage"])],
)
def test_classifies_queries_of_new_roles(statuses, expected):
    probes = [Probe(node="a", claim="access", status=status) for status in statuses]
    violations = check_default_privileges(History(["a"], probes=probes))
    assert [violation.claim for violation in violations] == expected
