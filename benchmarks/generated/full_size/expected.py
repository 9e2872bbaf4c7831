"""The part of the oracle that runs on the driver's machine. It writes queries.jsonl."""

import functools
import io
import json
import re
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from answers import MAX_LISTED_ROW_COUNT, compute_digest, encode_rows
from cluster import download_file
from mesh import Mesh
from reference import Record

from full_size.assets import ASSET_TABLES, generate_assets, generate_pinned_table
from full_size.grid import Grid, load_grid
from full_size.history import HISTORY_TABLES
from full_size.model import compute_marginal
from full_size.partials import PARTIALS_FILE, create_table, read_partials
from full_size.preparation import create_process_pool
from full_size.queries import Variant, list_variants

SUM_ROOFLINE_NS = 1.2
DOWNLOAD_THREAD_COUNT = 16
SOCKET_TIMEOUT_SECONDS = 60
HISTORY_PARTIALS_DIRECTORY = "history_partials"


def get_history_partials_path(bundle: Path, variant: Variant) -> Path:
    """The check of an open window merges these partial results with those of the written rows."""
    return bundle / HISTORY_PARTIALS_DIRECTORY / f"{variant.id}.parquet"


def download_archive(machine_url: str) -> zipfile.ZipFile:
    return zipfile.ZipFile(
        io.BytesIO(
            download_file(f"{machine_url}/{PARTIALS_FILE}", SOCKET_TIMEOUT_SECONDS)
        )
    )


def load_assets(grid: Grid) -> duckdb.DuckDBPyConnection:
    """Returns a database with everything but the history, and with the table moves of the moved meters."""
    database = duckdb.connect()
    database.execute("SET enable_progress_bar = false")
    for table in ASSET_TABLES:
        create_table(
            database,
            table,
            [generate_assets(grid, table, range(len(grid.feeder_nodes)))],
        )
    for table in grid.homes.keys() - {"observations"}:
        create_table(database, table, [generate_pinned_table(grid, table)])
    meters = grid.meters
    moves = {
        "feeder_id": meters.feeders,
        "former_node_index": meters.former_nodes,
        "moved_at": np.datetime64(grid.start_time, "ms") + meters.move_times_ms,
    }
    create_table(
        database, "moves", [pa.table(moves).filter(meters.former_nodes != meters.nodes)]
    )
    return database


def list_required_nodes(grid: Grid, variant: Variant) -> list[int]:
    words = set(re.findall(r"\w+", variant.format_text("sql")))
    is_fragmented = not words.isdisjoint(
        [*HISTORY_TABLES, *ASSET_TABLES, "failure_model"]
    )
    homes = {home for table, home in grid.homes.items() if table in words}
    return sorted(homes.union(variant.selected_nodes * is_fragmented))


def compute_limits(
    grid: Grid,
    mesh: Mesh,
    variant: Variant,
    nodes: list[int],
    cut_bytes: list[tuple[int, float]],
) -> Record:
    """`cut_bytes` has the bytes that must cross the links of a node in one direction."""
    words = set(re.findall(r"\w+", variant.definition["sql"]))
    row_count = (
        grid.row_counts[nodes].max()
        * variant.selected_fraction
        * len(words.intersection(HISTORY_TABLES))
    )
    compute_seconds = (
        row_count * variant.definition.get("roofline_ns", SUM_ROOFLINE_NS) / 1e9
    )
    transfer_seconds = max(
        (
            float(byte_count) / mesh.node_capacities[node]
            for node, byte_count in cut_bytes
        ),
        default=0,
    )
    round_trip_seconds = 2 * mesh.latencies[variant.client, nodes].max()
    return {
        "round_trip_seconds": round_trip_seconds,
        "compute_seconds": compute_seconds,
        "transfer_seconds": transfer_seconds,
        "limit_seconds": round_trip_seconds + max(compute_seconds, transfer_seconds),
    }


def compute_marginal_rows(
    bundle: Path, variant: Variant
) -> list[tuple[str, int, float]]:
    grid = load_grid(bundle)
    return [
        (name, state, probability)
        for name, target in variant.definition["targets"].items()
        for state, probability in enumerate(
            compute_marginal(grid, target, variant.definition["evidence"])
        )
        if probability
    ]


def merge_partials(
    database: duckdb.DuckDBPyConnection,
    archives: list[zipfile.ZipFile],
    variant: Variant,
) -> tuple[Record, list[tuple[int, float]]]:
    """Returns the query's expected rows or their digest, and the bytes that must enter or leave some nodes."""
    if variant.format_text("partial"):
        database.register("partials", read_partials(archives, variant.id))
    rows = database.execute(variant.format_text("merge")).fetchall()
    has_cut = "cut_bytes" in variant.definition
    cut_bytes = (
        database.execute(variant.format_text("cut_bytes")).fetchall() if has_cut else []
    )
    if len(rows) > MAX_LISTED_ROW_COUNT and not variant.is_ordered():
        return {"expected_digest": compute_digest(rows)}, cut_bytes
    return {"expected": encode_rows(rows)}, cut_bytes


def write_queries(bundle: Path, machine_urls: list[str]) -> None:
    """Keeps an existing queries.jsonl."""
    queries_path = bundle / "queries.jsonl"
    if queries_path.exists() and (bundle / HISTORY_PARTIALS_DIRECTORY).exists():
        return
    queries_path.unlink(missing_ok=True)
    (bundle / HISTORY_PARTIALS_DIRECTORY).mkdir(exist_ok=True)
    start_time = time.monotonic()
    grid, mesh = load_grid(bundle), Mesh(bundle / "topology.json")
    variants = list_variants(grid)
    marginal_variants = [
        variant for variant in variants if variant.query_class == "marginal"
    ]
    with create_process_pool(0) as processes:
        rows = processes.map(
            functools.partial(compute_marginal_rows, bundle), marginal_variants
        )
        database = load_assets(grid)
        marginals = dict(
            zip((variant.id for variant in marginal_variants), rows, strict=True)
        )
    with ThreadPoolExecutor(DOWNLOAD_THREAD_COUNT) as threads:
        archives = list(threads.map(download_archive, machine_urls))
    lines = []
    for variant in variants:
        expected, cut_bytes = (
            ({"expected": marginals[variant.id], "tolerance": 0}, [])
            if variant.id in marginals
            else merge_partials(database, archives, variant)
        )
        if "open_columns" in variant.definition:
            pq.write_table(
                read_partials(archives, variant.id),
                get_history_partials_path(bundle, variant),
            )
        nodes = list_required_nodes(grid, variant)
        query = {
            "id": variant.id,
            "shape": variant.shape,
            "class": variant.query_class,
            "node": grid.names[variant.client],
            "sql": variant.format_text("sql"),
            "ordered": variant.is_ordered(),
            "required_nodes": None if len(nodes) == len(grid.names) else nodes,
        }
        if "update" in variant.definition:
            query["update"] = variant.definition["update"]
        lines.append(
            json.dumps(
                query | compute_limits(grid, mesh, variant, nodes, cut_bytes) | expected
            )
        )
    (bundle / "queries.tmp").write_text("\n".join(lines) + "\n")
    (bundle / "queries.tmp").rename(queries_path)
    print(
        f"Merged {len(lines)} expected answers in {time.monotonic() - start_time:.0f} s",
        flush=True,
    )
