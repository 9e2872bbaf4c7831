"""Checks the full-size generator, and its decomposed oracle against a centralized one."""

import json
import math
from collections import defaultdict
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from fractions import Fraction
from random import Random

import duckdb
import numpy as np
import pyarrow as pa
import pytest
from answers import is_expected_answer
from full_size.availability import Availability, Fault, MeshState
from full_size.expected import write_queries
from full_size.faults import FAULT_PLANS, FaultPlanner
from full_size.fragments import list_node_tables, write_fragment
from full_size.grid import GridOptions, define_grid, load_grid
from full_size.history import HISTORY_TABLES, TIME_COLUMNS, generate_fragment
from full_size.open_windows import (
    append_written_rows,
    check_answers,
    is_within_bounds,
    open_window,
)
from full_size.partials import (
    PARTIALS_FILE,
    compute_partials,
    list_shares,
    write_partials,
)
from full_size.queries import list_variants
from full_size.schedules import schedule_panels, schedule_queries, shift_timestamps
from full_size.writes import TABLE_WEIGHTS, draw_factor_update, draw_write
from measure import check_rows
from mesh import Mesh

OPTIONS = GridOptions(
    seed=5,
    node_count=6,
    min_row_count=10_000,
    max_row_count=80_000,
    model_row_count=96,
    week_count=2,
    variable_names="uuid",
    model_kind="monitored",
    variant_factor=0.1,
)
MACHINE_COUNT = 2


def write_ring(bundle, node_count):
    names = [f"s{index:03}" for index in range(node_count)]
    links = [
        {
            "source": names[index - 1],
            "target": name,
            "bandwidth_bps": 2_000_000,
            "latency_ms": 5,
        }
        for index, name in enumerate(names)
    ]
    topology = {"nodes": [{"id": name} for name in names], "links": links}
    (bundle / "topology.json").write_text(json.dumps(topology))


@pytest.fixture(scope="module")
def bundle(tmp_path_factory):
    path = tmp_path_factory.mktemp("bundle")
    write_ring(path, OPTIONS.node_count)
    define_grid(path, OPTIONS)
    return path


@pytest.fixture(scope="module")
def queries(bundle):
    shares, directories = list_shares(load_grid(bundle)), []
    for index in range(MACHINE_COUNT):
        directories.append(bundle / f"machine{index}")
        directories[-1].mkdir()
        partials = [
            compute_partials(bundle, share) for share in shares[index::MACHINE_COUNT]
        ]
        write_partials(partials, directories[-1] / PARTIALS_FILE)
    write_queries(bundle, [directory.as_uri() for directory in directories])
    return list(map(json.loads, (bundle / "queries.jsonl").read_text().splitlines()))


@pytest.fixture(scope="module")
def database(bundle):
    """The files that the nodes are seeded from, and some background writes."""
    grid, tables = load_grid(bundle), set()
    for node, name in enumerate(grid.names):
        for table in list_node_tables(grid, node):
            write_fragment(bundle, table, node, bundle / f"data/cutwise_node={name}")
            tables.add(table)
    connection = duckdb.connect(config={"threads": 2})
    for table in tables:
        connection.execute(
            f"CREATE TABLE {table} AS FROM read_parquet('{bundle}/data/*/{table}.parquet', hive_partitioning = true)"
        )
    connection.execute("CREATE SCHEMA cutwise")
    connection.execute(
        "CREATE TABLE cutwise.nodes AS SELECT unnest(?) AS node, true AS has_current_copy",
        [grid.names],
    )
    random = Random(1)
    for table in sorted(TABLE_WEIGHTS.keys() - {"failure_model"}) * 12:
        node = random.randrange(len(grid.names))
        insert_rows(connection, draw_write(grid, random, node, table))
    return connection


def insert_rows(database, write):
    values = write["sql"].removeprefix(f"INSERT INTO {write['shape']} ")
    database.execute(
        f"INSERT INTO {write['shape']} SELECT *, '{write['node']}' FROM ({values})"
    )


def test_merged_partials_equal_centralized_answers(queries, database):
    selected = [query for query in queries if query["class"] != "marginal"]
    answers = {
        query["id"]: database.execute(
            shift_timestamps(query, 999 * (index % 2))["sql"]
        ).fetchall()
        for index, query in enumerate(selected)
    }
    assert [
        query["id"]
        for query in selected
        if not is_expected_answer(query, answers[query["id"]])
    ] == []
    assert len({query["shape"] for query in selected}) >= 45
    assert sum(not rows for rows in answers.values()) <= 2


def test_open_windows_must_include_exactly_the_permitted_writes(
    bundle, queries, database, tmp_path
):
    grid, random = load_grid(bundle), Random(2)
    first_write_time = datetime.now(UTC).replace(tzinfo=None) - timedelta(days=1)
    opened = [open_window(query, first_write_time) for query in queries]
    opened = [query for query in opened if query.get("has_open_window")]
    assert len({query["shape"] for query in opened}) >= 20
    snapshots = []
    with database.cursor() as cursor:
        cursor.begin()
        for table, column in TIME_COLUMNS.items():
            cursor.execute(
                f"DELETE FROM {table} WHERE {column} >= ?", [first_write_time]
            )
        # The second batch has an unknown outcome.
        for interval in [(1, 2), (3, math.inf), (5, 6)]:
            for table in HISTORY_TABLES:
                for node in range(len(grid.names)):
                    write = draw_write(grid, random, node, table)
                    insert_rows(cursor, write)
                    append_written_rows(tmp_path, write, *interval)
            snapshots.append(
                [cursor.execute(query["sql"]).fetchall() for query in opened]
            )
        cursor.rollback()
    # The snapshot, the query's interval, and whether it is right.
    cases = [
        (0, 2.5, 2.6, True),
        (0, 4, 4.5, True),
        (1, 4, 4.5, True),
        (1, 2.5, 9, True),
        (2, 7, 8, True),
        (1, 2.5, 2.6, False),
        (0, 7, 8, False),
    ]
    items = [
        check_rows(query | {"sent_seconds": start, "received_seconds": end}, rows, 0)
        for snapshot, start, end, _ in cases
        for query, rows in zip(opened, snapshots[snapshot], strict=True)
    ]
    checked = iter(check_answers(bundle, tmp_path, first_write_time, items))
    for *case, is_right in cases:
        wrong_ids = [item["id"] for item in opened if next(checked).outcome == "WRONG"]
        assert wrong_ids == [] if is_right else len(wrong_ids) >= 15, case


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        ([["a", 5, "1.50"]], True),
        ([["a", 4, "2.00"], ["b", 9, None]], True),
        ([["b", 9, None], ["a", 4, "2.00"]], False),
        ([["a", 6, "1.50"]], False),
        ([["a", 5, "10.00"]], False),
        ([["a", 5, None]], False),
        ([["a", 5, "1.50"], ["a", 5, "1.50"]], False),
        ([["a", 5, "1.50"], ["b", 6, "1.00"]], False),
        ([["a", 5, "1.50"], ["c", 9, "1.00"]], False),
        ([], False),
    ],
)
def test_bounds_check_groups_values_and_order(rows, expected):
    definition = {
        "sql": "ORDER BY 1",
        "open_columns": ["key", "decreasing", "increasing"],
    }
    lower, upper = [["a", 5, "1.50"]], [["a", 3, "2.50"], ["b", 7, "1.00"]]
    assert is_within_bounds(definition, rows, lower, upper) == expected


def eliminate_all_variables(factors, target, evidence):
    """Multiplies all factors of the stored model as dictionaries. It relies on no property of the model."""
    factors = factors + [((name,), {(state,): 1}) for name, state in evidence.items()]
    remaining = {name for names, _ in factors for name in names}

    def list_scope(name):
        return sorted(
            {other for names, _ in factors if name in names for other in names}
        )

    while True:
        name = min(
            remaining, key=lambda name: (name == target, len(list_scope(name)), name)
        )
        scope, weights = list_scope(name), defaultdict(Fraction)
        kept = tuple(other for other in scope if other != name or name == target)
        for states in np.ndindex(*[4] * len(scope)):
            assignment, product = dict(zip(scope, states, strict=True)), 1
            for names, entries in factors:
                if name in names:
                    product *= entries.get(tuple(map(assignment.get, names)), 0)
            weights[tuple(map(assignment.get, kept))] += product
        if name == target:
            return [
                (name, state, float(weight / sum(weights.values())))
                for (state,), weight in weights.items()
                if weight
            ]
        factors = [factor for factor in factors if name not in factor[0]] + [
            (kept, weights)
        ]
        remaining.remove(name)


def test_marginals_equal_elimination_of_the_whole_model(bundle, queries, database):
    grid, random = load_grid(bundle), Random(1)
    updates = [query["update"] for query in queries if "update" in query]
    updates += [draw_factor_update(grid, random, node)["sql"] for node in range(3)]
    for update in updates:
        assert database.execute(update).fetchone()[0] in (4, 16)
    entries = defaultdict(dict)
    for _, names, states, weight, _ in database.execute(
        "FROM failure_model"
    ).fetchall():
        entries[tuple(names)][tuple(states)] = Fraction(weight)
    selected = [
        query
        for query in queries
        if query["class"] == "marginal" and query["id"].endswith(".0")
    ]
    variants = {variant.id: variant for variant in list_variants(grid)}
    assert len(selected) == 6
    for query in selected:
        _, _, argument = query["sql"].partition("], ")
        text = (
            database.execute(
                f"SELECT ({argument}".replace("json_object_agg", "json_group_object")
            ).fetchone()[0]
            if argument
            else "{}"
        )
        rows = [
            row
            for target in variants[query["id"]].definition["targets"]
            for row in eliminate_all_variables(
                list(entries.items()), target, json.loads(text)
            )
        ]
        assert is_expected_answer(query, rows), query["id"]


def test_history_has_moved_meters_and_late_rows(database):
    [(moved_fraction,)] = database.execute(
        "SELECT avg((n > 1)::INTEGER) FROM (SELECT count(DISTINCT cutwise_node) AS n FROM readings GROUP BY meter_id)"
    ).fetchall()
    [(late_fraction,)] = database.execute(
        """SELECT avg((occurred_at < latest)::INTEGER) FROM (
        SELECT occurred_at, max(occurred_at) OVER (PARTITION BY cutwise_node ORDER BY rowid) AS latest FROM faults)"""
    ).fetchall()
    assert 0.01 < moved_fraction < 0.04
    assert 0.008 < late_fraction < 0.012


def test_scheduled_queries_have_new_texts(queries):
    schedule = schedule_queries(queries, 300, 60, 1, Random(1))
    texts = [query["sql"] for query in schedule if not query["is_repeat"]]
    assert len(schedule) == 300
    assert len(set(texts)) == len(texts) > 250
    assert {query["shape"] for query in schedule} == {
        query["shape"]
        for query in queries
        if query["class"] not in ("panel", "selected")
    }


def test_screens_show_40_shapes_and_connect_before_the_start(bundle, queries):
    schedule = list(schedule_panels(load_grid(bundle), queries, range(50), 5, 0))
    panels = [entry for entry in schedule if "sql" in entry]
    assert (len(panels), len({panel["shape"] for panel in panels})) == (500, 40)
    assert sum(entry["offset_seconds"] < 0 for entry in schedule) == 1000


def test_balancing_keeps_part_sizes(tmp_path):
    write_ring(tmp_path, 12)
    weights = np.array([30, 28, 25, 20] + [2] * 8)
    parts = Mesh(tmp_path / "topology.json").balance_parts(
        np.arange(12).reshape(2, 6).tolist(), weights
    )
    assert list(map(len, parts)) == [6, 6]
    assert max(weights[part].sum() for part in parts) <= 1.1 * weights.sum() / 2


def test_inserted_rows_complete_the_seeded_rows(bundle, tmp_path):
    write_ring(tmp_path, OPTIONS.node_count)
    define_grid(tmp_path, replace(OPTIONS, inserted_hours=30))
    for table in HISTORY_TABLES:
        seeded, inserted, whole = (
            pa.concat_tables(generate_fragment(load_grid(path), table, 1, is_inserted))
            for path, is_inserted in (
                (tmp_path, False),
                (tmp_path, True),
                (bundle, False),
            )
        )
        assert 0.08 < len(inserted) / len(whole) < 0.1
        assert pa.concat_tables([seeded, inserted]).equals(whole)


def create_ring_state():
    """Each of six homes has its two neighbours as candidates."""
    links = [(node, node + 1) for node in range(5)] + [(0, 5)]
    return MeshState(
        links, [[node, (node - 1) % 6, (node + 1) % 6] for node in range(6)]
    )


def test_a_copy_that_missed_writes_makes_no_query_answerable():
    faults = [
        Fault(10, 2, "off"),
        Fault(20, 3, "off"),
        Fault(30, 4, "off"),
        Fault(40, 2, "up"),
        Fault(50, 4, "up"),
    ]
    availability = Availability(create_ring_state(), faults)

    def assess_query(offset, seconds=1, nodes=None):
        query = {"offset_seconds": offset, "required_nodes": nodes}
        return availability.assess_statement(0, query, seconds)

    assert assess_query(15) == (True, True, 0, set())
    # Nodes 2 and 3 may be writing as a pair.
    assert assess_query(18, seconds=5) == (False, True, 3, {2, 3})
    assert assess_query(25, seconds=6)[:3] == (False, False, 6)
    assert assess_query(35, nodes=[0, 1, 5]).is_answerable
    # Node 2 has returned, but node 3 wrote to node 4 alone while it was off.
    assert assess_query(47)[:2] == assess_query(52)[:2] == (False, False)
    assert assess_query(56).is_answerable
    write = {"offset_seconds": 35, "row_count": 1}
    assert availability.assess_statement(0, write, 1).is_answerable
    assert not availability.assess_statement(3, write, 1).is_answerable


def test_a_restarted_home_is_readable_only_with_a_proof_of_its_disk():
    faults = [Fault(10, node, "off") for node in (2, 3, 4)]
    faults += [Fault(20, 2, "up"), Fault(40, 4, "up")]
    availability = Availability(create_ring_state(), faults)
    # Node 4 is a witness of node 2, whose candidate 3 stays off.
    for offset, is_answerable in [(30, False), (50, True)]:
        for statement in [{"required_nodes": [2]}, {"row_count": 1}]:
            statement["offset_seconds"] = offset
            assessment = availability.assess_statement(2, statement, 1)
            assert assessment.is_answerable == is_answerable


def test_a_restart_beside_a_long_absent_node_needs_no_witness():
    for absent, restarted in [(3, 2), (2, 3)]:
        faults = [Fault(10, absent, "off"), Fault(12, 4, "off")]
        faults += [Fault(60, restarted, "off"), Fault(62, restarted, "up")]
        state = Availability(create_ring_state(), faults).states[-1]
        assert 2 not in state.unproven_homes


def test_a_minority_may_omit_an_unreachable_home_only_after_its_read_lease():
    links = [(node, node + 1) for node in range(5)]
    state = MeshState(links, [[0, 1]] + [[node, node - 1] for node in range(1, 6)])
    availability = Availability(state, [Fault(10, 2, "off")])
    for offset, expected in [(12, {3, 4, 5}), (25, {2, 3, 4, 5})]:
        query = {"offset_seconds": offset, "class": "selected"}
        assert availability.assess_statement(0, query, 1).unreadable_homes == expected


def test_storm_leaves_every_fragment_readable_until_its_last_quarter(bundle):
    grid = load_grid(bundle)
    for seed in range(20):
        planner = FaultPlanner(grid, create_ring_state(), 80, seed)
        schedule = planner.plan_storm()
        availability = Availability(create_ring_state(), schedule.faults)
        query = {"offset_seconds": 0, "required_nodes": None}
        for centre in grid.control_centres:
            seconds = max(schedule.sections) - 1
            assert availability.assess_statement(centre, query, seconds).is_answerable


@pytest.mark.parametrize("name", FAULT_PLANS)
def test_fault_schedules_repeat_and_end_repaired(bundle, name):
    first, second = (
        FAULT_PLANS[name](FaultPlanner(load_grid(bundle), create_ring_state(), 40, 3))
        for _ in range(2)
    )
    assert first == second
    offsets = [fault.offset_seconds for fault in first.faults]
    assert offsets and offsets == sorted(offsets)
    assert set({target: state for _, target, state in first.faults}.values()) == {"up"}
