"""Extends time windows to the present, and checks their answers against the concurrent writes.

Each column of such an answer is a key, or is monotonic in the set of written rows. It must lie between the answer with the writes that
were acknowledged before the query's submission, and the answer with those that were submitted before its last row.
"""

import math
import multiprocessing
import os
import re
from collections import Counter, defaultdict
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from datetime import datetime
from functools import partial
from pathlib import Path

import duckdb
from answers import Rows, encode_rows, normalize_value
from measure import MAX_WRONG_ROW_COUNT, UNCHECKED_OUTCOME, Measurement
from reference import Record

from full_size.expected import get_history_partials_path, load_assets
from full_size.grid import HISTORY_END, load_grid
from full_size.history import HISTORY_TABLES, TIME_COLUMNS
from full_size.queries import Variant, list_variants, read_shapes

# A query's interval is rounded outward to this, so that the panels of a refresh share their bounds.
TIME_RESOLUTION_SECONDS = 0.05
UPPER_BOUND = re.compile(rf"([\w.]+) < TIMESTAMP '{HISTORY_END}'")


def extend_window(sql: str, first_write_time: datetime) -> str:
    """The gap leaves out the writes of earlier scenarios, which this one has no record of."""
    return UPPER_BOUND.sub(rf"(\g<0> OR \1 >= TIMESTAMP '{first_write_time}')", sql)


def open_window(query: Record, first_write_time: datetime) -> Record:
    """Returns `query` unchanged if its shape has no open_columns."""
    if query["class"] not in ("recent", "panel"):
        return query
    if "open_columns" not in read_shapes(query["class"])[query["shape"]]:
        return query
    return query | {
        "sql": extend_window(query["sql"], first_write_time),
        "has_open_window": True,
    }


def append_written_rows(
    directory: Path, write: Record, sent_seconds: float, acknowledged_seconds: float
) -> None:
    """`acknowledged_seconds` is infinite if the outcome is unknown. One write in append mode, so that processes can share the file."""
    if write["shape"] not in HISTORY_TABLES:
        return
    suffix = f", {write['node']}, {sent_seconds}, {acknowledged_seconds}\n"
    values = write["sql"].partition(" VALUES ")[2][1:-1]
    with (directory / f"{write['shape']}.csv").open("ab", buffering=0) as file:
        file.write((values.replace("), (", suffix) + suffix).encode())


def load_written_rows(
    database: duckdb.DuckDBPyConnection, directory: Path, first_write_time: datetime
) -> None:
    schema = Path(__file__).with_name("schema.sql").read_text()
    for table, time_column in TIME_COLUMNS.items():
        [columns] = re.findall(rf"(?s)CREATE TABLE {table} \((.*?)\n\);", schema)
        columns = re.sub(r" REFERENCES \w+", "", columns)
        database.execute(
            f"CREATE TABLE written_{table} ({columns}, cutwise_node TEXT, sent_seconds DOUBLE, acknowledged_seconds DOUBLE)"
        )
        if (path := directory / f"{table}.csv").exists():
            database.execute(
                f"COPY written_{table} FROM '{path}' (DELIMITER ', ', QUOTE '''', NULL 'NULL', HEADER false, AUTO_DETECT false)"
            )
        database.execute(
            f"DELETE FROM written_{table} WHERE {time_column} < ?", [first_write_time]
        )


def compute_answers(
    database: duckdb.DuckDBPyConnection,
    bundle: Path,
    variant: Variant,
    time_column: str,
    instants: Iterable[float],
) -> dict[float, Rows]:
    """Returns for each of `instants` the answer with the written rows whose `time_column` is at most that."""
    partial_sql = UPPER_BOUND.sub("true", variant.format_text("partial"))
    answers: dict[float, Rows] = {}
    with database.cursor() as cursor:
        cursor.execute(
            f"CREATE TEMP TABLE partials AS FROM '{get_history_partials_path(bundle, variant)}'"
        )
        previous_instant = -1e9
        for instant in sorted(set(instants)):
            increments = ", ".join(
                f"{table} AS (FROM written_{table} WHERE {time_column} > {previous_instant}::DOUBLE AND {time_column} <= {instant}::DOUBLE)"
                for table in HISTORY_TABLES
            )
            cursor.execute(f"INSERT INTO partials WITH {increments} {partial_sql}")
            rows = cursor.execute(variant.format_text("merge")).fetchall()
            answers[instant], previous_instant = encode_rows(rows), instant
    return answers


def is_within_bounds(definition: Record, rows: Rows, lower: Rows, upper: Rows) -> bool:
    """`lower` is the answer with the fewest writes, and `upper` that with the most. All rows are encoded."""
    kinds: list[str] = definition["open_columns"]
    if any(len(row) != len(kinds) for row in rows):
        return False
    key_count = kinds.count("key")
    normalized = [
        [tuple(map(normalize_value, row)) for row in side]
        for side in (lower, rows, upper)
    ]
    if "ORDER BY" in definition["sql"]:
        sorted_rows = normalized[1].copy()
        for column in reversed(definition.get("open_order", range(1, key_count + 1))):
            sorted_rows.sort(key=lambda row: row[abs(column) - 1], reverse=column < 0)
        if sorted_rows != normalized[1]:
            return False
    key_counts = [Counter(row[:key_count] for row in side) for side in normalized]
    if not key_counts[0] <= key_counts[1] <= key_counts[2]:
        return False
    groups = [{row[:key_count]: row for row in side} for side in normalized]
    for key in groups[1]:
        for index in range(key_count, len(kinds)):
            values = [side[key][index] for side in groups if key in side]
            if values != sorted(values, reverse=kinds[index] == "decreasing"):
                return False
    return True


def round_interval(query: Record) -> tuple[float, float]:
    start, end = (
        query[name] / TIME_RESOLUTION_SECONDS
        for name in ("sent_seconds", "received_seconds")
    )
    return (
        math.floor(start) * TIME_RESOLUTION_SECONDS,
        math.ceil(end) * TIME_RESOLUTION_SECONDS,
    )


def check_variant(
    database: duckdb.DuckDBPyConnection,
    bundle: Path,
    variant: Variant,
    items: list[Measurement],
) -> None:
    starts, ends = zip(*(round_interval(item.query) for item in items), strict=True)
    lower = compute_answers(database, bundle, variant, "acknowledged_seconds", starts)
    upper = compute_answers(database, bundle, variant, "sent_seconds", ends)
    verdicts: dict[tuple[float, float, str], bool] = {}
    for item, start, end in zip(items, starts, ends, strict=True):
        rows, item.unchecked_rows = item.unchecked_rows or [], None
        if (key := (start, end, repr(rows))) not in verdicts:
            verdicts[key] = is_within_bounds(
                variant.definition, rows, lower[start], upper[end]
            )
        item.outcome = "exact" if verdicts[key] else "WRONG"
        if not verdicts[key]:
            item.wrong_rows = rows[:MAX_WRONG_ROW_COUNT]
            item.query["bounds"] = [lower[start], upper[end]]


def check_answers(
    bundle: Path, directory: Path, first_write_time: datetime, items: list[Measurement]
) -> list[Measurement]:
    """Returns `items` with their outcomes. `directory` has the files of append_written_rows."""
    grid = load_grid(bundle)
    variants = {variant.id: variant for variant in list_variants(grid)}
    groups = defaultdict(list)
    for item in items:
        groups[item.query["id"]].append(item)
    with (
        load_assets(grid) as database,
        ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads,
    ):
        load_written_rows(database, directory, first_write_time)
        check = partial(check_variant, database, bundle)
        list(threads.map(check, [variants[name] for name in groups], groups.values()))
    return items


def check_open_windows(
    bundle: Path,
    directory: Path,
    first_write_time: datetime,
    measurements: list[Measurement],
) -> list[Measurement]:
    """Returns `measurements` without an unchecked one. DuckDB runs in another process, because this one forks clients."""
    unchecked = [item for item in measurements if item.outcome == UNCHECKED_OUTCOME]
    if not unchecked:
        return measurements
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
        checked = process.submit(
            check_answers, bundle, directory, first_write_time, unchecked
        ).result()
    return [
        item for item in measurements if item.outcome != UNCHECKED_OUTCOME
    ] + checked
