"""Draws the background writes. They add join values and variables, and scale factors. They change only the answers of open windows."""

import functools
import json
from datetime import UTC, datetime, timedelta
from random import Random
from typing import Any

import numpy as np
from mesh import Integers
from reference import Record

from full_size.grid import Grid
from full_size.history import CAUSES, format_switch_names
from full_size.model import (
    POLE,
    build_factor_rows,
    draw_likelihoods,
    encode_variable,
    format_update,
    get_pole_count,
    is_monitored,
    list_sensor_poles,
)

TABLE_WEIGHTS = {"readings": 78, "faults": 10, "switch_states": 10, "failure_model": 2}
# Of all writes, in a monitored model.
FACTOR_UPDATE_FRACTION = 0.04
ROWS_PER_STATEMENT = 30
NEW_KEY_STATEMENT_FRACTION = 0.1
LATE_ROW_FRACTION = 0.01
MAX_DELAY_SECONDS = 3 * 86_400
# Above all generated ids.
NEW_ID_RANGES = {"readings": (3 * 10**11, 10**12), "faults": (3 * 10**8, 10**9)}


def format_literal(value: Any) -> str:
    if isinstance(value, list):
        return "'{" + json.dumps(value)[1:-1] + "}'"
    if isinstance(value, str | datetime):
        return f"'{value}'"
    return "NULL" if value is None else str(value)


def format_insertion(table: str, rows: list[tuple[Any, ...]]) -> str:
    values = ", ".join(f"({', '.join(map(format_literal, row))})" for row in rows)
    return f"INSERT INTO {table} VALUES {values}"


def build_write(
    grid: Grid, node: int, table: str, rows: list[tuple[Any, ...]]
) -> Record:
    return {
        "class": "write",
        "shape": table,
        "node": grid.names[node],
        "sql": format_insertion(table, rows),
        "row_count": len(rows),
        "expected": [],
        "ordered": False,
    }


@functools.cache
def get_node_ids(grid: Grid, table: str, node: int) -> Integers:
    keys = grid.get_keys(table)
    return keys.ids[slice(*np.searchsorted(keys.nodes, [node, node + 1]))]


def draw_ids(grid: Grid, random: Random, table: str, node: int) -> list[int]:
    """Some statements have two keys that no node has, and one that a neighbour has."""
    own_ids = get_node_ids(grid, table, node)
    ids = own_ids[random.choices(range(len(own_ids)), k=ROWS_PER_STATEMENT)].tolist()
    if random.random() < NEW_KEY_STATEMENT_FRACTION:
        id_range = NEW_ID_RANGES.get(table, NEW_ID_RANGES["faults"])
        other_ids = get_node_ids(grid, table, random.choice(grid.neighbours[node]))
        ids[:3] = (
            random.randrange(*id_range),
            random.randrange(*id_range),
            int(random.choice(other_ids)),
        )
    return list(ids)


def draw_row(
    random: Random, table: str, key: int | str, time: datetime
) -> tuple[Any, ...]:
    bits = random.getrandbits(24)
    if table == "readings":
        return key, time, bits % 2000 / 1000, (2270 + (bits >> 17)) / 10, 0
    if table == "faults":
        return (
            key,
            time,
            1 + (bits >> 22),
            CAUSES[bits % len(CAUSES)],
            40 * (bits % 64 + 2),
        )
    return key, time, bits % 2 == 0, bits % 7 > 0


def draw_factor_update(grid: Grid, random: Random, node: int) -> Record:
    """Scales a likelihood. That changes every message from `node` to the root, and no marginal."""
    index, pole = random.choice(list(enumerate(list_sensor_poles(grid, node))))
    numerators = draw_likelihoods(grid, pole) * random.randrange(1, 2**32)
    return build_write(grid, node, "failure_model", []) | {
        "shape": "factor_update",
        "sql": format_update(grid, [pole], -1 - index, numerators),
        "row_count": len(numerators),
    }


def draw_write(
    grid: Grid, random: Random, node: int, table: str | None = None
) -> Record:
    """Rows have the present time, which is after the history."""
    if not table and is_monitored(grid) and random.random() < FACTOR_UPDATE_FRACTION:
        return draw_factor_update(grid, random, node)
    table = (
        table or random.choices(list(TABLE_WEIGHTS), list(TABLE_WEIGHTS.values()))[0]
    )
    if table == "failure_model":
        # A new leaf changes no marginal of the other variables.
        numbers = [
            random.randrange(get_pole_count(grid)),
            random.randrange(2**30, 2**32),
        ]
        factor = build_factor_rows(
            grid, encode_variable(POLE, node, np.array([numbers])), numbers[1]
        )
        return build_write(
            grid, node, table, [tuple(row.values()) for row in factor.to_pylist()]
        )
    ids, now = (
        draw_ids(grid, random, table, node),
        datetime.now(UTC).replace(tzinfo=None, microsecond=0),
    )
    times = [
        now - timedelta(seconds=random.randrange(MAX_DELAY_SECONDS))
        if random.random() < LATE_ROW_FRACTION
        else now
        for _ in ids
    ]
    keys = (
        format_switch_names(np.array(ids)).to_pylist()
        if table == "switch_states"
        else ids
    )
    rows = [
        draw_row(random, table, key, time)
        for key, time in zip(keys, times, strict=True)
    ]
    return build_write(grid, node, table, rows)


def draw_missed_readings(
    grid: Grid, random: Random, node: int, hours_ago: int
) -> Record:
    """One reading of each meter of `node`."""
    time = datetime.now(UTC).replace(
        tzinfo=None, minute=0, second=0, microsecond=0
    ) - timedelta(hours=hours_ago)
    ids = get_node_ids(grid, "readings", node).tolist()
    return build_write(
        grid, node, "readings", [draw_row(random, "readings", key, time) for key in ids]
    ) | {"class": "load"}
