"""The part of the oracle that runs on every machine: DuckDB over shares of the history.

A share has all rows of some feeders, whichever nodes store them. No meter, section, switch or
feeder spans shares, so their windows and percentiles are complete in one share.
"""

import itertools
import zipfile
from collections.abc import Iterable
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa

from full_size.assets import ASSET_TABLES, generate_assets, generate_pinned_table
from full_size.grid import HOURS_PER_WEEK, Grid, load_grid
from full_size.history import HISTORY_TABLES, generate_feeder_rows
from full_size.queries import list_variants

PARTIALS_FILE = "partials.zip"
# Of readings.
SHARE_ROW_COUNT = 4_000_000
MIN_SHARE_COUNT = 3
SHARE_MEMORY_LIMIT = "3GiB"


def list_shares(grid: Grid) -> list[range]:
    """Divides the feeders into ranges with about equally many meters."""
    meter_count = len(grid.meters.ids)
    row_count = meter_count * HOURS_PER_WEEK * grid.options.week_count
    share_count = max(MIN_SHARE_COUNT, row_count // SHARE_ROW_COUNT)
    starts = np.unique(
        grid.meters.feeders[np.arange(share_count) * meter_count // share_count]
    )
    return [
        range(*ends)
        for ends in itertools.pairwise([*starts.tolist(), len(grid.feeder_nodes)])
    ]


def create_table(
    database: duckdb.DuckDBPyConnection, name: str, parts: Iterable[pa.Table]
) -> None:
    database.from_arrow(pa.concat_tables(parts)).create(name)


def load_share(grid: Grid, feeders: range) -> duckdb.DuckDBPyConnection:
    database = duckdb.connect(
        config={"threads": 1, "memory_limit": SHARE_MEMORY_LIMIT, "temp_directory": ""}
    )
    database.execute("SET enable_progress_bar = false")
    for table in HISTORY_TABLES:
        create_table(
            database, f"stored_{table}", generate_feeder_rows(grid, table, feeders)
        )
        database.execute(
            f"CREATE VIEW {table} AS SELECT *, printf('s%03d', node_index) AS cutwise_node FROM stored_{table}"
        )
    for table in ASSET_TABLES:
        create_table(database, table, [generate_assets(grid, table, feeders)])
    for table in ("regions", "substations", "tariffs"):
        create_table(database, table, [generate_pinned_table(grid, table)])
    registry = generate_pinned_table(grid, "meter_registry")
    meter_ids = grid.meters.ids[grid.meters.list_feeder_keys(feeders)]
    create_table(
        database,
        "meter_registry",
        [registry.filter(np.isin(registry["meter_id"], meter_ids))],
    )
    return database


def compute_partials(bundle: Path, feeders: range) -> dict[str, pa.Table]:
    """Returns the partial result of each variant that has one, by its id."""
    grid = load_grid(bundle)
    with load_share(grid, feeders) as database:
        return {
            variant.id: database.sql(sql).to_arrow_table()
            for variant in list_variants(grid)
            if variant.query_class != "marginal"
            and (sql := variant.format_text("partial"))
        }


def write_partials(shares: list[dict[str, pa.Table]], path: Path) -> None:
    """Writes a ZIP archive with one Arrow stream for each variant. `path` appears atomically."""
    temporary_path = path.with_suffix(".tmp")
    options = pa.ipc.IpcWriteOptions(compression="zstd", use_threads=False)
    with zipfile.ZipFile(temporary_path, "w") as archive:
        for variant_id in shares[0] if shares else []:
            table = pa.concat_tables(
                share[variant_id] for share in shares
            ).combine_chunks()
            with (
                archive.open(variant_id, "w") as member,
                pa.ipc.new_stream(member, table.schema, options=options) as writer,
            ):
                writer.write_table(table)
    temporary_path.rename(path)


def read_partials(archives: list[zipfile.ZipFile], variant_id: str) -> pa.Table:
    return pa.concat_tables(
        pa.ipc.open_stream(archive.read(variant_id)).read_all()
        for archive in archives
        if archive.filelist
    )
