"""Plants faults in histories that a brute-force evaluator answers, and checks their detection."""

from collections import defaultdict
from dataclasses import replace
from itertools import product
from math import prod

import pytest
from history import History, Query
from lifecycle_workload import LifecycleWriteGenerator
from routed_workload import WRITES_PER_COPY, RoutedWriteGenerator
from safety import SafetyChecker
from workload import (
    CHAIN_BATCH,
    CHAIN_WEIGHTS,
    GROUP_COUNT,
    JOINS,
    LOCAL_TABLES,
    PINNED_TABLES,
    TABLES,
)

NODES = ["north", "south"]
PINNED_HOMES = {"tariffs": ["north"], "orders": ["south"]}


def get_rows(writes):
    batches = defaultdict(list)
    for write in writes:
        for change in write.changes:
            rows = batches[change.table, write.node, change.batch]
            removed = set(change.removed)
            rows[:] = [row for row in rows if row not in removed] + change.added
    return [(*batch, *row) for batch, rows in batches.items() for row in rows]


def aggregate_rows(rows, key_count):
    groups = defaultdict(list)
    for row in rows:
        groups[row[:key_count]].append(row[-1])
    return [[*key, len(amounts), sum(amounts)] for key, amounts in groups.items()]


def compute_join(rows, kind="join"):
    summed_table, grouping_table = JOINS[kind]
    groups = defaultdict(list)
    for table, _, _, key, amount in rows:
        if table == grouping_table:
            groups[key].append(str(amount % GROUP_COUNT))
    joined = [
        ("answer", group, amount)
        for table, _, _, key, amount in rows
        if table == summed_table
        for group in groups[key]
    ]
    return [[*row, 0] for row in aggregate_rows(joined, 2)]


def compute_marginals(rows):
    entries = [
        divmod(key, 2) + (weight,)
        for table, _, batch, key, weight in rows
        if table == "factors" and batch != CHAIN_BATCH
    ]
    totals = [0, 0]
    for states in product((0, 1), (0, 1), (1,)):
        weight = (
            CHAIN_WEIGHTS[states[0]][states[1]] * CHAIN_WEIGHTS[states[1]][states[2]]
        )
        totals[states[0]] += weight * prod(
            entry for variable, state, entry in entries if states[variable] == state
        )
    return [
        ["answer", "v0", state, 0, total / sum(totals)]
        for state, total in enumerate(totals)
    ]


class HistoryBuilder:
    """Builds a sequential history. Queries read the writes in `applied`."""

    def __init__(self, mutation_count=100):
        self.history = History(NODES)
        self.time = 0
        self.applied = []
        self.generators = [
            LifecycleWriteGenerator(NODES, index, 1, PINNED_HOMES) for index in range(2)
        ]
        for generator in self.generators:
            for write in generator.generate_initial_writes():
                self.add_write(write)
            for _ in range(mutation_count):
                generator.record_outcome(self.add_write(generator.generate_mutation()))
        self.routed_generators = [
            RoutedWriteGenerator(NODES, index, 1) for index in range(2)
        ]
        for generator in self.routed_generators:
            self.add_write(*generator.generate_initial_writes())

    def assign_times(self, operation):
        operation.start, operation.end = self.time, self.time + 1
        self.time += 2
        return operation

    def add_write(self, write):
        self.history.writes.append(self.assign_times(write))
        self.applied.append(write)
        return write

    def add_insertion(self, index=0, tables=("readings",), status="ok"):
        write = self.add_write(self.generators[index].generate_insertion(*tables))
        write.status = status
        return write

    def add_query(self, kind="aggregate", omitted=None, homes=NODES):
        rows = get_rows(
            write
            for write in self.applied
            if write is not omitted and write.node in homes
        )
        query = Query(
            node="north",
            kind=kind,
            tables=TABLES + PINNED_TABLES,
            pinned_homes=PINNED_HOMES,
            homes=NODES,
            variables=[0],
            evidence=[(2, 1)],
        )
        query.rows = [[*row, 0] for row in aggregate_rows(rows, 2)]
        if kind == "audit":
            query.rows = aggregate_rows(rows, 3)
        elif kind in JOINS:
            query.rows += compute_join(rows, kind)
        elif kind == "marginals":
            query.rows += compute_marginals(rows)
        elif kind == "distinct":
            query.rows.append(
                [
                    "answer",
                    "",
                    len({row[3] for row in rows if row[0] == "readings"}),
                    0,
                    0,
                ]
            )
        self.history.queries.append(self.assign_times(query))
        return query

    def get_violated_claims(self):
        self.add_query("audit")
        return {
            violation.claim for violation in SafetyChecker(self.history).check_history()
        }


@pytest.fixture
def builder():
    return HistoryBuilder()


def test_accepts_correct_history(builder):
    for kind in ("aggregate", *JOINS, "distinct", "marginals"):
        builder.add_insertion(tables=LOCAL_TABLES)
        builder.add_insertion(status="40003")
        builder.applied.remove(builder.add_insertion(status="connection_lost"))
        builder.applied.remove(builder.add_insertion(status="57P03"))
        builder.add_query(kind)
    assert builder.get_violated_claims() == set()


def test_reports_undecided_without_audit(builder):
    for _ in range(3):
        builder.add_insertion(status="40003")
        builder.add_query()
    checker = SafetyChecker(builder.history)
    assert list(checker.check_history()) == []
    durability, answers = checker.list_undecided_checks()
    assert durability.startswith("durability") and "3 queries" in answers


def test_detects_stale_read_without_audit_if_all_outcomes_are_known(builder):
    builder.add_query(omitted=builder.add_insertion())
    checker = SafetyChecker(builder.history)
    assert {violation.claim for violation in checker.check_history()} == {"freshness"}


def test_accepts_omitted_concurrent_write(builder):
    write = builder.add_insertion()
    builder.add_query("join", omitted=write).start = write.start
    assert builder.get_violated_claims() == set()


def test_detects_lost_write(builder):
    builder.applied.remove(builder.add_insertion())
    assert builder.get_violated_claims() == {"durability"}


@pytest.mark.parametrize("sign", [1, -1], ids=["counted_twice", "dropped"])
def test_detects_wrong_multiplicity_of_partial(builder, sign):
    rows = [
        row for row in get_rows(builder.applied) if row[:2] != ("readings", "south")
    ]
    _, group, row_count, amount, _ = compute_join(rows)[0]
    row = next(
        row for row in builder.add_query("join").rows if row[:2] == ["answer", group]
    )
    row[2] += sign * row_count
    row[3] += sign * amount
    assert builder.get_violated_claims() == {"exactness"}


def test_accepts_routed_writes_with_scattered_changes(builder):
    generator = builder.routed_generators[0]
    for _ in range(2 * WRITES_PER_COPY):
        generator.record_outcome(builder.add_write(generator.generate_write()))
    builder.add_query()
    removed = max((write.changes[0].removed for write in builder.applied), key=len)
    keys = {key for key, _ in removed}
    assert sum(key - 1 not in keys for key in keys) > 2048
    assert builder.get_violated_claims() == set()


@pytest.mark.parametrize(
    ("status", "application_count", "expected"),
    [
        ("ok", 0, {"durability"}),
        ("ok", 2, {"durability"}),
        ("40003", 0, set()),
        ("40003", 1, set()),
        ("40003", 2, {"durability"}),
        ("57P03", 1, {"refusal"}),
    ],
)
def test_classifies_routed_insertion(builder, status, application_count, expected):
    write = builder.add_write(builder.routed_generators[0].generate_routed_insertion())
    write.status, write.connected_node = status, "south"
    change = replace(write.changes[0], added=application_count * write.changes[0].added)
    builder.applied[-1] = replace(write, changes=[change])
    assert builder.get_violated_claims() == expected


@pytest.mark.parametrize(
    ("listed_homes", "read_homes", "notice", "expected"),
    [
        (["north"], ["north"], "left out south", set()),
        (["north"], ["north"], "", {"completeness"}),
        (NODES, ["north"], "left out south", {"completeness"}),
        (["north"], NODES, "left out south", {"completeness"}),
    ],
)
def test_classifies_query_of_readable_nodes(
    builder, listed_homes, read_homes, notice, expected
):
    builder.add_query("join")
    query = builder.add_query("join", homes=read_homes)
    query.is_readable_only, query.tables, query.notices = True, TABLES, [notice]
    query.rows = [row for row in query.rows if row[0] not in PINNED_TABLES]
    query.rows += [["readable", home, 0, 0, 0] for home in listed_homes]
    assert builder.get_violated_claims() == expected


@pytest.mark.parametrize(
    ("was_read", "expected"), [(False, set()), (True, {"monotonicity"})]
)
def test_classifies_routed_write_that_commits_after_a_later_one(
    builder, was_read, expected
):
    generator = builder.routed_generators[0]
    insertion = builder.add_write(generator.generate_routed_insertion())
    delayed = builder.add_write(generator.generate_routed_insertion())
    delayed.status, delayed.connected_node = "connection_lost", "south"
    if was_read:
        builder.add_query()
    (change,) = insertion.changes
    builder.add_write(
        generator.create_write("", [replace(change, removed=change.added, added=[])])
    )
    builder.add_query(omitted=delayed)
    assert builder.get_violated_claims() == expected


def test_detects_dropped_fragment(builder):
    builder.add_query().rows.pop()
    assert builder.get_violated_claims() == {"completeness"}


def test_detects_inexact_marginal(builder):
    builder.add_query("marginals").rows[-1][4] *= 1 - 1e-15
    assert builder.get_violated_claims() == {"exactness"}


def test_detects_stale_replica_read(builder):
    builder.add_query(omitted=builder.add_insertion())
    assert builder.get_violated_claims() == {"freshness"}


def test_detects_missing_fence(builder):
    first_write = builder.add_insertion(index=0)
    builder.add_insertion(index=1)
    builder.add_query(omitted=first_write).start = first_write.start
    assert builder.get_violated_claims() == {"order"}


def test_detects_visible_refused_write(builder):
    builder.add_insertion(status="57P03")
    assert builder.get_violated_claims() == {"refusal"}


def test_detects_partial_statement(builder):
    rows = builder.add_insertion().changes[0].added
    last_row = rows.pop()
    builder.add_query()
    rows.append(last_row)
    assert builder.get_violated_claims() == {"atomicity"}


def test_detects_partial_transaction(builder):
    changes = builder.add_insertion(
        tables=("readings", "meters"), status="40003"
    ).changes
    last_change = changes.pop()
    builder.add_query()
    changes.append(last_change)
    assert builder.get_violated_claims() == {"atomicity"}


def test_detects_non_monotonic_read(builder):
    write = builder.add_insertion(status="40003")
    builder.add_query()
    builder.add_query(omitted=write)
    assert builder.get_violated_claims() == {"monotonicity"}


def test_detects_rollback_after_read(builder):
    write = builder.add_insertion(status="40003")
    builder.add_query()
    builder.applied.remove(write)
    assert builder.get_violated_claims() == {"monotonicity"}


def test_detects_undocumented_error(builder):
    builder.add_query().status = "XX000"
    assert builder.get_violated_claims() == {"errors"}


@pytest.mark.parametrize("kind", ["tariff_join", "order_join"])
def test_detects_join_with_stale_pinned_table(builder, kind):
    stale_answer = compute_join(get_rows(builder.applied), kind)
    builder.add_insertion(tables=("tariffs",))
    query = builder.add_query(kind)
    query.rows = [row for row in query.rows if row[0] != "answer"] + stale_answer
    assert builder.get_violated_claims() == {"exactness"}


@pytest.mark.parametrize(
    ("interruption", "status", "is_applied", "expected"),
    [
        ("malformed_row", "22P02", False, set()),
        ("malformed_row", "22P02", True, {"refusal"}),
        ("malformed_row", "ok", True, {"errors"}),
        ("", "22P02", False, {"errors"}),
        ("abandon", "abandoned", False, set()),
        ("abandon", "abandoned", True, {"refusal"}),
        ("cancel", "57014", True, {"refusal"}),
        ("cancel", "40003", True, set()),
        ("", "ok", False, {"durability"}),
    ],
)
def test_classifies_copy(builder, interruption, status, is_applied, expected):
    write = builder.add_write(builder.generators[0].generate_copy(100, interruption))
    write.status = status
    if not is_applied:
        builder.applied.remove(write)
    assert builder.get_violated_claims() == expected


@pytest.mark.parametrize(
    "stored_row_count", [50, 200], ids=["partial", "applied_twice"]
)
def test_detects_wrong_final_rows_of_copy(builder, stored_row_count):
    write = builder.add_write(builder.generators[0].generate_copy(100))
    write.status = "connection_lost"
    change = write.changes[0]
    stored_change = replace(change, added=(2 * change.added)[:stored_row_count])
    builder.applied[-1] = replace(write, changes=[stored_change])
    assert builder.get_violated_claims() == {"durability"}


@pytest.mark.parametrize(("round_count", "expected"), [(0, {"coverage"}), (8, set())])
def test_requires_writes_that_change_answers(round_count, expected):
    builder = HistoryBuilder(mutation_count=0)
    for round_index in range(round_count + 1):
        for generator in builder.generators * (20 if round_index else 0):
            generator.record_outcome(builder.add_write(generator.generate_mutation()))
        for kind in (*JOINS, "marginals"):
            builder.add_query(kind)
    builder.add_query("audit")
    checker = SafetyChecker(builder.history)
    assert list(checker.check_history()) == []
    assert {
        violation.claim for violation in checker.sensitivity.check_coverage()
    } == expected
