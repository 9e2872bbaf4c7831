"""The full-size workload, as the peers store and query it.

Unlike in cutwise, all rows of a key are on one node, as if they had moved with it. The oracle's
`partial` and `merge` queries are then complete plans. plans.toml has the exceptions.
"""

import json
import re
import tomllib
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import sqlglot
from answers import is_expected_answer
from full_size.assets import ASSET_TABLES, generate_assets, generate_pinned_table
from full_size.expected import write_queries
from full_size.fragments import TIME_COLUMNS
from full_size.grid import load_grid
from full_size.history import (
    HISTORY_TABLES,
    build_rows,
    draw_events,
    format_switch_names,
    locate_events,
)
from full_size.preparation import Machine, prepare_machine
from full_size.queries import Variant, list_variants
from machine_data import EXPORT_DIRECTORY
from mesh import Integers
from reference import Record
from sqlglot import exp

from peers.trino import compute_buckets
from peers.workload import Plan, Statement, Table

COMPARED_CLASSES = ("recent", "history", "series", "transfer")
SMALL_TABLES = ("regions", "substations", "tariffs")
LARGE_PINNED_TABLES = ("meter_registry", "invoices", "work_orders")
NULLABLE_COLUMNS = frozenset(["energy_kwh", "cause", "tariff_code"])
KEY_COLUMNS = {
    "readings": "meter_id",
    "faults": "section_id",
    "switch_states": "switch_name",
    "meters": "meter_id",
    "meter_registry": "meter_id",
    "line_sections": "section_id",
    "section_links": "from_section",
    "switches": "switch_name",
    "work_orders": "section_id",
    "invoices": "customer_id",
}
PLANS = tomllib.loads(Path(__file__).with_name("plans.toml").read_text())
ROW_INDEX_BIT_COUNT = 28


def write_expected_answers(bundle: Path) -> None:
    """Keeps an existing queries.jsonl."""
    if not (bundle / "queries.jsonl").exists():
        directory = bundle / EXPORT_DIRECTORY
        prepare_machine(bundle, Machine(0, 1, directory, directory), [], print)
        write_queries(bundle, [directory.as_uri()])


def translate_to_clickhouse(sql: str) -> str:
    tree = sqlglot.parse_one(sql, dialect="duckdb")
    # ClickHouse would keep the table's alias in the column's name.
    for select in list(tree.find_all(exp.Select)):
        for column in list(select.expressions):
            if isinstance(column, exp.Column) and column.table:
                column.replace(column.as_(column.name))
    text = tree.sql("clickhouse")
    # A nullable constant would make its comparison nullable.
    text = re.sub(r"AS Nullable\((DateTime|DATE)\)", r"AS \1", text)
    return re.sub(r"(?i)dateTrunc\('month', [\w.]+\)", r"toDateTime64(\g<0>, 3)", text)


def translate_to_trino(sql: str) -> str:
    tree = sqlglot.parse_one(sql, dialect="postgres")
    # A column of USING belongs to neither table.
    names = re.findall(r"USING \((\w+)\)", sql)
    for column in tree.find_all(exp.Column):
        if column.name in names:
            column.set("table", None)
    return str(tree.sql("trino")).replace("ISODOW", "DAY_OF_WEEK")


class FullSizeWorkload:
    has_buckets = True

    def __init__(self, bundle: Path, run_index: int) -> None:
        self.bundle, self.grid = bundle, load_grid(bundle)
        shape_variants: dict[str, list[Variant]] = {}
        for variant in list_variants(self.grid):
            if variant.query_class in COMPARED_CLASSES:
                shape_variants.setdefault(variant.shape, []).append(variant)
        chosen = (items[run_index % len(items)] for items in shape_variants.values())
        self.variants = {variant.id: variant for variant in chosen}
        # A machine that only serves has no expected answers.
        path = bundle / "queries.jsonl"
        lines = path.read_text().splitlines() if path.exists() else []
        self.queries = [
            query for query in map(json.loads, lines) if query["id"] in self.variants
        ]
        self.homes = {"readings": self.grid.names} | {
            table: [self.grid.names[self.grid.homes[table]]]
            for table in LARGE_PINNED_TABLES
        }

    def list_coordinators(self) -> set[str]:
        nodes = [variant.client for variant in self.variants.values()]
        nodes += [self.grid.homes[table] for table in LARGE_PINNED_TABLES]
        return {self.grid.names[node] for node in nodes}

    def generate_history(self, table: str, key_indexes: Integers) -> Iterator[pa.Table]:
        for week in range(self.grid.options.week_count):
            events = draw_events(self.grid, table, key_indexes, week)
            offsets_ms = events.times_ms - events.times_ms.min(initial=2**62)
            order = np.sort(
                offsets_ms << ROW_INDEX_BIT_COUNT | np.arange(len(offsets_ms))
            )
            events = events.select_rows(order & (1 << ROW_INDEX_BIT_COUNT) - 1)
            yield build_rows(self.grid, table, key_indexes, events)

    def generate_located_faults(self, node: int) -> Iterator[pa.Table]:
        """Yields the last week's faults that cutwise stores on `node`, with the column cutwise_node."""
        grid = self.grid
        key_indexes = grid.sections.list_stored_keys(node)
        events = draw_events(grid, "faults", key_indexes, grid.options.week_count - 1)
        events = events.select_rows(
            locate_events(grid, "faults", key_indexes, events) == node
        )
        rows = build_rows(grid, "faults", key_indexes, events)
        yield rows.append_column("cutwise_node", pa.repeat(grid.names[node], len(rows)))

    def describe_history(
        self, node: int, select_keys: Callable[[str], Integers]
    ) -> Iterator[Table]:
        for name, time_column in zip(HISTORY_TABLES, TIME_COLUMNS, strict=True):
            generate_parts = partial(self.generate_history, name, select_keys(name))
            yield Table(
                name, NULLABLE_COLUMNS, generate_parts, KEY_COLUMNS[name], time_column
            )
        yield Table(
            "located_faults",
            NULLABLE_COLUMNS,
            partial(self.generate_located_faults, node),
        )

    def describe_table(self, name: str, feeders: range | None = None) -> Table:
        """An asset table has the rows of `feeders`, by default all."""

        def generate_parts() -> Iterator[pa.Table]:
            if name in ASSET_TABLES:
                all_feeders = range(len(self.grid.feeder_nodes))
                yield generate_assets(self.grid, name, feeders or all_feeders)
            else:
                yield generate_pinned_table(self.grid, name)

        return Table(name, NULLABLE_COLUMNS, generate_parts, KEY_COLUMNS.get(name))

    def list_pinned_tables(self, node: str) -> list[str]:
        return [
            *SMALL_TABLES,
            *(name for name in LARGE_PINNED_TABLES if self.homes[name] == [node]),
        ]

    def list_node_tables(self, node: str) -> Iterator[Table]:
        index = self.grid.names.index(node)
        feeders = range(*np.searchsorted(self.grid.feeder_nodes, [index, index + 1]))
        yield from self.describe_history(
            index, lambda name: self.grid.get_keys(name).list_feeder_keys(feeders)
        )
        for name in [*ASSET_TABLES, *self.list_pinned_tables(node)]:
            yield self.describe_table(name, feeders)

    def list_copied_tables(self, node: str) -> Iterator[Table]:
        return map(self.describe_table, [*ASSET_TABLES, *self.list_pinned_tables(node)])

    def list_file_tables(self, index: int) -> Iterator[Table]:
        bucket_count = len(self.grid.names)

        def select_keys(name: str) -> Integers:
            ids = self.grid.get_keys(name).ids
            keys = (
                format_switch_names(ids) if name == "switch_states" else pa.array(ids)
            )
            return np.flatnonzero(compute_buckets(keys, bucket_count) == index)

        def generate_bucket(table: Table) -> Iterator[pa.Table]:
            for part in table.generate_parts():
                yield part.filter(
                    compute_buckets(part[table.key_column], bucket_count) == index
                )

        yield from self.describe_history(index, select_keys)
        for table in map(
            self.describe_table, [*ASSET_TABLES, *SMALL_TABLES, *LARGE_PINNED_TABLES]
        ):
            if table.key_column:
                yield table._replace(generate_parts=partial(generate_bucket, table))
            elif not index:
                yield table

    def build_statement(self, system_name: str, variant: Variant) -> Statement:
        plan = PLANS.get(variant.shape, {})

        def format_text(field: str) -> str:
            if field in plan:
                return str(plan[field].strip().format_map(variant.literals))
            return variant.format_text(field)

        if system_name == "trino":
            if "trino" in plan:
                return Statement(format_text("trino"))
            return Statement(translate_to_trino(variant.format_text("sql")))
        sql = format_text(
            f"{system_name}_merge" if f"{system_name}_merge" in plan else "merge"
        )
        if partial_sql := format_text("partial"):
            if system_name == "chdb" and "chdb" in plan:
                partial_sql = format_text("chdb")
            elif system_name == "chdb":
                partial_sql = translate_to_clickhouse(partial_sql)
            if "keys" in plan:
                partial_sql = partial_sql.replace(
                    "(keys)", f"(list_values($v${format_text('keys')}$v$))"
                )
            targets = "readings"
            if "nearby_nodes" in variant.literals:
                targets = ",".join(
                    self.grid.names[node] for node in variant.selected_nodes
                )
            source = f"gather('{targets}', $${partial_sql}$$)"
            sql = re.sub(r"\bpartials\b", lambda _: source, sql)
        return Statement(sql, plan.get("home_table"))

    def list_plans(self, system_name: str, query: Record) -> list[Plan]:
        statement = self.build_statement(system_name, self.variants[query["id"]])
        return [lambda _: statement]

    def is_peer_answer_expected(self, query: Record, rows: list[Any]) -> bool:
        return is_expected_answer(query, rows)
