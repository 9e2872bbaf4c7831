"""Compares the oracle of the analytics scenario with SQLite, and plants faults in its copied tables."""

import sqlite3
from contextlib import closing
from random import Random

import pytest
from analytics_safety import COMPLETE_COPY_ROWS, EMPTY_COPY_ROWS, check_copy
from analytics_workload import RELATIONS, generate_relation_query
from history import CatalogChange, CatalogRead, Change
from oracle import Oracle
from workload import GROUP_COUNT, MAX_AMOUNT, NODE_KEY_STRIDE


@pytest.mark.parametrize("kind", RELATIONS)
def test_oracle_matches_sqlite(kind):
    random, oracle = Random(1), Oracle(1)
    keys = [*range(2000), *range(NODE_KEY_STRIDE, NODE_KEY_STRIDE + 2000)]
    query = generate_relation_query(random, ["north"], kind)
    with closing(sqlite3.connect(":memory:")) as database:
        database.create_function("repeat", 2, lambda text, _: text)
        for table in query.tables:
            rows = [
                (random.choice(keys), random.randrange(MAX_AMOUNT)) for _ in range(5000)
            ]
            oracle.apply_change(Change(table, 0, rows[:500], rows), 1)
            database.execute(
                f"CREATE TABLE {table} (meter_id, amount, PRIMARY KEY (meter_id, amount))"
            )
            database.executemany(f"INSERT INTO {table} VALUES (?, ?)", rows[500:])
        expected = database.execute(
            f"WITH relation (number, amount) AS ({RELATIONS[kind][1].format(*query.literals)}) "
            f"SELECT 'answer', CAST(number % {GROUP_COUNT} AS TEXT), count(*), sum(amount), 0 "
            "FROM relation GROUP BY 2 ORDER BY 2"
        ).fetchall()
    assert expected
    assert list(map(tuple, oracle.evaluate_query(query))) == expected


@pytest.mark.parametrize(
    ("status", "replies", "expected"),
    [
        ("ok", ["42P01", COMPLETE_COPY_ROWS, COMPLETE_COPY_ROWS], []),
        ("40003", [EMPTY_COPY_ROWS, COMPLETE_COPY_ROWS], []),
        ("57P03", ["42P01"], []),
        ("57P03", [EMPTY_COPY_ROWS], ["refusal"]),
        ("40003", [[[2**20, 1]]], ["atomicity"]),
        ("ok", [EMPTY_COPY_ROWS, COMPLETE_COPY_ROWS], ["freshness"]),
        ("ok", ["42P01"], ["durability"]),
        ("40003", [COMPLETE_COPY_ROWS, EMPTY_COPY_ROWS], ["monotonicity"]),
        ("ok", ["XX000", COMPLETE_COPY_ROWS], ["errors"]),
    ],
)
def test_checks_the_reads_of_a_copy(status, replies, expected):
    change = CatalogChange(node="north", object_name="copy", version=1, status=status)
    reads = [
        CatalogRead(
            node="north",
            object_name="copy",
            start=time,
            end=time,
            is_final=time == len(replies),
            **{"status" if isinstance(reply, str) else "rows": reply},
        )
        for time, reply in enumerate(replies, 1)
    ]
    assert [violation.claim for violation in check_copy(change, reads)] == expected
