"""Inserts the last inserted_hours of the history into running nodes, in small statements."""

import itertools
import multiprocessing
import os
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from cluster import Cluster

from full_size.grid import Grid, load_grid
from full_size.history import HISTORY_TABLES, generate_fragment
from full_size.writes import format_insertion

# Empty while the insertions run.
MARKER_FILE = "inserted-rows"
THREADS_PER_PROCESS = 48


def insert_fragment(grid: Grid, cluster: Cluster, name: str, table: str) -> int:
    """Returns the row count."""
    row_count = 0
    with cluster.connect_to_node(name) as connection:
        for rows in generate_fragment(
            grid, table, grid.names.index(name), is_inserted=True
        ):
            for batch in rows.to_batches(grid.options.insertion_row_count):
                if batch.num_rows:
                    connection.execute(
                        format_insertion(
                            table, [tuple(row.values()) for row in batch.to_pylist()]
                        )
                    )
            row_count += len(rows)
    return row_count


def insert_node_rows(bundle: Path, cluster: Cluster, names: list[str]) -> int:
    tasks = list(itertools.product(names, HISTORY_TABLES))
    with ThreadPoolExecutor(THREADS_PER_PROCESS) as threads:
        return sum(
            threads.map(
                partial(insert_fragment, load_grid(bundle), cluster),
                *zip(*tasks, strict=True),
            )
        )


def insert_latest_rows(bundle: Path, data_directory: Path) -> None:
    """Does nothing if the nodes of `data_directory` already have these rows."""
    marker_path = data_directory / MARKER_FILE
    if (
        not load_grid(bundle).options.inserted_hours
        or marker_path.exists()
        and marker_path.read_text()
    ):
        return
    if marker_path.exists():
        raise SystemExit(
            f"{marker_path} is empty, so earlier insertions were interrupted; seed the nodes again"
        )
    cluster = Cluster(data_directory / "cluster.json", [])
    cluster.wait_until_ready()
    marker_path.touch()
    start_time, names = time.monotonic(), list(cluster.nodes)
    count = min(len(names), len(os.sched_getaffinity(0)))
    with ProcessPoolExecutor(count, multiprocessing.get_context("fork")) as processes:
        parts = [names[index::count] for index in range(count)]
        row_count = sum(
            processes.map(partial(insert_node_rows, bundle, cluster), parts)
        )
    marker_path.write_text(f"{row_count}\n")
    print(
        f"Inserted {row_count} rows in {time.monotonic() - start_time:.0f} s",
        flush=True,
    )
