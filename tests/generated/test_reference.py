"""Checks the oracle and the reference time of the generated workloads."""

import json
import math
from decimal import Decimal
from random import Random

import duckdb
import pytest
from answers import are_rows_equal
from join_trees import list_join_trees
from mesh import Mesh
from oracle import Oracle
from query import COUNT_ROWS, Join, Output, Query
from rows import write_table
from schema import Entity, Key, SchemaGenerator, Table
from shapes import ShapeGenerator
from sql_text import format_factorized_query, format_query
from survivors import Survivors
from walk import WalkSearch

HOP_SECONDS = 0.005
LINK_BYTES_PER_SECOND = 250_000
KEY_COUNT = 200_000


@pytest.fixture
def mesh(tmp_path):
    """A line of four nodes."""
    link = {
        "bandwidth_bps": 8 * LINK_BYTES_PER_SECOND,
        "latency_ms": 1000 * HOP_SECONDS,
    }
    links = [
        link | {"source": pair[0], "target": pair[1]} for pair in ["ab", "bc", "cd"]
    ]
    path = tmp_path / "topology.json"
    path.write_text(
        json.dumps({"nodes": [{"id": name} for name in "abcd"], "links": links})
    )
    return Mesh(path)


def test_factorized_rewrite_equals_the_query(mesh, tmp_path):
    schema = SchemaGenerator(1, mesh, 200, 200).draw_schema()
    with duckdb.connect(tmp_path / "oracle") as database:
        for table in schema.tables:
            write_table(1, schema, table, mesh, tmp_path, database)
    oracle = Oracle(tmp_path / "oracle", 500, 60)
    compared_count = 0
    for seed in range(200):
        random = Random(seed)
        query = ShapeGenerator(random, schema).draw_query()
        if Survivors(query, mesh, oracle).count_join_rows() < 100_000:
            tree = random.choice(list(list_join_trees(query)))
            rewrite = format_factorized_query(
                tree, random.choice(tree.list_atoms(("inner",)))
            )
            expected = oracle.run_query(format_query(query)).rows
            assert are_rows_equal(oracle.run_query(rewrite).rows, expected, False), (
                format_query(query)
            )
            compared_count += 1
    assert compared_count > 150


@pytest.mark.parametrize(
    ("homes", "filters", "expected_seconds"),
    [
        # The far table's keys cross three links as a bitmap.
        ([[0], [3]], {}, 6 * HOP_SECONDS + KEY_COUNT / 8 / LINK_BYTES_PER_SECOND),
        # Ten keys travel with the query, and their matches return.
        ([[0], [3]], {0: "t0.k_id < 10"}, 6 * HOP_SECONDS),
        # Every key is private to one node.
        ([[0, 1, 2, 3], [0, 1, 2, 3]], {}, 6 * HOP_SECONDS),
    ],
)
def test_network_time_of_a_two_table_join(
    mesh, tmp_path, homes, filters, expected_seconds
):
    key = Key("k", Entity("k", KEY_COUNT, "dense"), "primary")
    tables = [
        Table(f"r{index}", KEY_COUNT, [key], "regional", nodes, {}, 1, 0, False, False)
        for index, nodes in enumerate(homes)
    ]
    with duckdb.connect(tmp_path / "oracle") as database:
        for table, nodes in zip(tables, homes, strict=True):
            database.execute(f"""CREATE TABLE {table.name} AS SELECT range AS k_id, range AS k_ordinal,
                {nodes}[1 + range % {len(nodes)}] AS node FROM range({KEY_COUNT})""")
    output = Output("aggregate", aggregates=[COUNT_ROWS])
    query = Query("path", tables, [Join(0, key, 1, key)], [], output, filters)
    search = WalkSearch(
        Survivors(query, mesh, Oracle(tmp_path / "oracle", 500, 60)), client=0
    )
    seconds = search.compute_network_seconds(search.find_best_walk(), 1)
    assert math.isclose(seconds, expected_seconds, rel_tol=0.01)


def test_answers_differ_in_any_digit_duplicate_or_required_order():
    assert are_rows_equal(
        [(Decimal("1.50"), None), (0.1 + 0.2, "a")], [[0.3, "a"], ["1.5", None]], False
    )
    assert not are_rows_equal([(Decimal(10**30),)], [[10**30 + 1]], False)
    assert not are_rows_equal([(1,), (1,), (2,)], [[1], [2], [2]], False)
    assert not are_rows_equal([(2,), (1,)], [[1], [2]], True)
    assert not are_rows_equal([(None,)], [[0]], False)
