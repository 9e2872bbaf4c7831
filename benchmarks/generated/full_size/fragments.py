"""Writes a node's fragments as Parquet files."""

from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from full_size.assets import ASSET_TABLES, generate_assets, generate_pinned_table
from full_size.grid import Grid, load_grid
from full_size.history import HISTORY_TABLES, generate_fragment
from full_size.model import generate_model, generate_observations

MIN_ROW_GROUP_SIZE = 200_000
TIME_COLUMNS = ("read_at", "occurred_at", "changed_at")


def list_node_tables(grid: Grid, node: int) -> list[str]:
    pinned_tables = [table for table, home in grid.homes.items() if home == node]
    return [*HISTORY_TABLES, "failure_model", *ASSET_TABLES, *pinned_tables]


def generate_table(grid: Grid, table: str, node: int) -> Iterable[pa.Table]:
    if table in HISTORY_TABLES:
        return generate_fragment(grid, table, node)
    if table == "failure_model":
        return generate_model(grid, node)
    if table == "observations":
        return [generate_observations(grid)]
    if table in ASSET_TABLES:
        feeders = range(*np.searchsorted(grid.feeder_nodes, [node, node + 1]))
        return [generate_assets(grid, table, feeders)]
    return [generate_pinned_table(grid, table)]


def merge_small_tables(tables: Iterable[pa.Table]) -> Iterator[pa.Table]:
    pending: list[pa.Table] = []
    for table in tables:
        if sum(map(len, pending)) >= MIN_ROW_GROUP_SIZE:
            yield pa.concat_tables(pending)
            pending = []
        pending.append(table)
    yield pa.concat_tables(pending)


def write_fragment(bundle: Path, table: str, node: int, output_directory: Path) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    row_groups = merge_small_tables(generate_table(load_grid(bundle), table, node))
    first_group = next(row_groups)
    names = first_group.column_names
    with pq.ParquetWriter(
        output_directory / f"{table}.parquet",
        first_group.schema,
        compression="lz4",
        use_dictionary=[name for name in names if name not in TIME_COLUMNS]
        + [f"{name}.list.element" for name in names],
        column_encoding={
            name: "DELTA_BINARY_PACKED" for name in names if name in TIME_COLUMNS
        },
        write_statistics=False,
        store_decimal_as_integer=True,
        store_schema=False,
    ) as writer:
        writer.write_table(first_group)
        for row_group in row_groups:
            writer.write_table(row_group)
