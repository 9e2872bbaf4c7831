"""Checks the oracle and the reference time of the generated workloads."""

import json
import math
from decimal import Decimal
from random import Random

import duckdb
import pytest
from answers import are_rows_equal
from forms import TREE_FORMS, format_query
from idioms import IDIOMS
from join_trees import list_join_trees
from measure import Measurement
from mesh import Mesh
from oracle import Oracle
from query import COUNT_ROWS, Join, Output, Query
from reference import QueryGenerator, format_forms
from report import add_comparisons, format_summary
from rows import write_table
from schema import (
    Entity,
    Key,
    SchemaGenerator,
    Table,
    format_schema,
    repeat_fact_rows,
)
from shapes import ShapeGenerator
from sql_text import format_factorized_query
from survivors import Survivors
from walk import WalkSearch
from writes import WriteGenerator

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


@pytest.mark.parametrize(("seed", "rows_per_node"), [(2, 0), (3, 200)])
def test_every_form_has_the_expected_answer_after_the_writes(
    mesh, tmp_path, seed, rows_per_node
):
    schema = repeat_fact_rows(
        SchemaGenerator(seed, mesh, 200, 200).draw_schema(), rows_per_node
    )
    assert any(table.copy_count > 1 for table in schema.tables) == bool(rows_per_node)
    stored = duckdb.connect(config={"threads": 1})
    with duckdb.connect(tmp_path / "oracle") as database:
        for table in schema.tables:
            write_table(seed, schema, table, mesh, tmp_path, database)
            stored.execute(
                f"CREATE TABLE {table.name} AS FROM '{tmp_path}/data/*/{table.name}/*.parquet'"
            )
    writes = WriteGenerator(seed, schema, mesh)
    for _ in range(15):
        stored.execute(
            writes.draw_write()["sql"].removesuffix(" ON CONFLICT DO NOTHING")
        )
    oracle = Oracle(tmp_path / "oracle", 500, 60)
    generator = QueryGenerator(seed, schema, mesh, oracle)
    covered = set()
    for index in range(90):
        query = generator.draw_query(index, 0)
        if (
            len(query.tables) <= 4
            and Survivors(query, mesh, oracle).count_join_rows() < 10_000
        ):
            expected = generator.compute_reference(query, 0)["expected"]
            for form, sql in format_forms(query).items():
                assert are_rows_equal(
                    stored.execute(sql).fetchall(), expected, False
                ), sql
                covered |= {form, query.shape}
    assert covered >= {*TREE_FORMS, *IDIOMS}


def test_writes_add_private_and_shared_join_values(mesh):
    schema = SchemaGenerator(3, mesh, 200, 200).draw_schema()
    table = next(table for table in schema.tables if table.name == "f1")
    key = table.list_growing_keys()[0]
    database = duckdb.connect()
    columns = [column for key in table.keys for column in key.list_columns()]
    writes, holders = WriteGenerator(3, schema, mesh), {}
    for write in (writes.draw_write() for _ in range(400)):
        if write["sql"].startswith("INSERT INTO f1 "):
            rows = write["sql"].removeprefix("INSERT INTO f1 ")
            sql = f"SELECT {', '.join(key.list_columns())} FROM ({rows}) written({', '.join(columns)})"
            for value in database.execute(sql).fetchall():
                holders.setdefault(value, set()).add(write["node"])
    assert {1, 2} <= {len(nodes) for nodes in holders.values()}


def test_consecutive_seeds_include_undeclared_joins_and_many_tables(mesh):
    texts = [
        format_schema(SchemaGenerator(seed, mesh, 200, 200).draw_schema(), mesh)
        for seed in (9, 10, 11)
    ]
    assert ["REFERENCES" in text for text in texts] == [True, False, True]
    assert [text.count("CREATE TABLE") for text in texts] == [13, 13, 32]


def test_summary_counts_a_refusal_as_a_miss_in_every_comparison():
    def create_measurement(phase, shape_index, outcome, seconds):
        query = {
            "id": f"q{shape_index}",
            "phase": phase,
            "shape_index": shape_index,
            "reference_seconds": 0.5,
        }
        return Measurement(query, outcome, seconds)

    measurements = [
        create_measurement("first", 0, "exact", 0.6),
        create_measurement("first", 1, "54000: refused", 0.1),
        create_measurement("new_literals", 0, "exact", 0.5),
        create_measurement("new_literals", 1, "exact", 0.5),
        create_measurement("forms", 0, "exact", 0.4),
        create_measurement("forms", 0, "exact", 0.7),
        create_measurement("forms", 0, "exact", 0.9),
        create_measurement("forms", 0, "54000: refused", 0.1),
    ]
    add_comparisons(measurements)
    summary = format_summary(measurements)
    assert "above 3x the reference time: 1 of 2 (50%)" in summary
    assert "above 2.0x plus 0.3 s of that: 1 of 2 q1" in summary
    assert "above 1.5x plus 0.2 s of that: 2 of 4" in summary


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
