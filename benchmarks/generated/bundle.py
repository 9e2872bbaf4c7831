"""Writes the bundle of a seed: topology, schema, data, and queries with their reference times."""

import contextlib
import gc
import itertools
import json
import multiprocessing
import os
import shutil
import sys
import tempfile
from collections import deque
from collections.abc import Generator, Iterator
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from random import Random

import duckdb
from mesh import Mesh, generate_mesh
from oracle import Oracle
from reference import QueryGenerator, Record
from rows import write_table
from schema import Schema, SchemaGenerator, format_schema, repeat_fact_rows
from writes import WriteGenerator, get_default_write_rate

# Raise it with any change to what a seed draws or to the reference time.
GENERATOR_VERSION = 4
FULL_SIZE_ROWS = 60_000_000
MAX_REFERENCE_SECONDS = 30
INTERACTIVE_REFERENCE_SECONDS = 1
CONCURRENT_QUERY_COUNT = 30
MAX_VARIANT_COUNT = 30
WRITE_SECONDS_PER_SHAPE = 20
LOOKAHEAD_QUERY_COUNT = 24

worker_generator: QueryGenerator


@dataclass(frozen=True)
class BundleOptions:
    seed: int
    node_count: int
    max_rows: int
    fragmented_rows: int
    shape_count: int
    rows_per_node: int
    # Later phases are not drawn.
    last_phase: str = "burst"

    def get_name(self) -> str:
        suffix = "" if self.last_phase == "burst" else f"-{self.last_phase}"
        return f"v{GENERATOR_VERSION}-seed{self.seed}-{self.node_count}n-{self.max_rows}r-{self.fragmented_rows}f-{self.rows_per_node}p-{self.shape_count}q{suffix}"


def start_worker(
    options: BundleOptions, schema: Schema, mesh: Mesh, database_path: Path
) -> None:
    global worker_generator
    scale = options.max_rows / FULL_SIZE_ROWS
    oracle = Oracle(
        database_path,
        round(1500 + 8000 * scale),
        3 + 2 * MAX_REFERENCE_SECONDS * scale,
    )
    worker_generator = QueryGenerator(options.seed, schema, mesh, oracle)


def draw_record(identifier: tuple[int, int]) -> Record:
    # The previous query's caches hold large arrays in reference cycles.
    gc.collect()
    return worker_generator.draw_record(*identifier)


def draw_in_order(
    pool: Executor, identifiers: Iterator[tuple[int, int]]
) -> Generator[Record]:
    """Works ahead, so that one slow query does not leave the other processes idle."""
    futures = (pool.submit(draw_record, identifier) for identifier in identifiers)
    queue = deque(itertools.islice(futures, LOOKAHEAD_QUERY_COUNT))
    try:
        while queue:
            yield queue.popleft().result()
            queue.extend(itertools.islice(futures, 1))
    finally:
        for future in queue:
            future.cancel()


def draw_records(pool: Executor, shape_count: int, last_phase: str) -> list[Record]:
    """Draws the phases up to `last_phase`. No SQL text occurs twice."""
    records: dict[str, Record] = {}

    def draw_phases(
        phases: list[str], identifiers: Iterator[tuple[int, int]], max_seconds: float
    ) -> list[Record]:
        """Draws one query for each element of `phases`."""
        accepted: list[Record] = []
        with contextlib.closing(draw_in_order(pool, identifiers)) as drawn:
            for record in (record for record in drawn if record["sql"] not in records):
                is_accepted = record.get("reference_seconds", max_seconds) < max_seconds
                records[record["sql"]] = {
                    "phase": phases[len(accepted)] if is_accepted else "excluded",
                    "refusal_ok": not is_accepted,
                } | record
                accepted += [record] * is_accepted
                if len(accepted) == len(phases):
                    break
        print(f"drew {len(accepted)} queries up to phase {phases[-1]}", file=sys.stderr)
        return accepted

    shapes = draw_phases(
        ["first"] * shape_count,
        zip(itertools.count(), itertools.repeat(0)),
        MAX_REFERENCE_SECONDS,
    )
    if last_phase != "first":
        repeats = ((record["shape_index"], 1) for record in shapes)
        draw_phases(["new_literals"] * shape_count, repeats, MAX_REFERENCE_SECONDS)
    if last_phase == "burst":
        interactive = (
            (record["shape_index"], variant)
            for variant in range(2, MAX_VARIANT_COUNT)
            for record in shapes
            if record["reference_seconds"] < INTERACTIVE_REFERENCE_SECONDS
        )
        count = min(shape_count, CONCURRENT_QUERY_COUNT)
        draw_phases(
            ["open_loop"] * count + ["burst"] * count,
            interactive,
            INTERACTIVE_REFERENCE_SECONDS,
        )
    return list(records.values())


def write_definitions(
    options: BundleOptions, binary: Path, bundle: Path
) -> tuple[Mesh, Schema]:
    """Writes topology.json and schema.sql."""
    kind = Random(f"topology {options.seed}").choice(["mesh", "mesh", "two-meshes"])
    mesh = generate_mesh(binary, bundle, kind, options.node_count, options.seed)
    schema = SchemaGenerator(
        options.seed, mesh, options.max_rows, options.fragmented_rows
    ).draw_schema()
    schema = repeat_fact_rows(schema, options.rows_per_node)
    (bundle / "schema.sql").write_text(format_schema(schema, mesh))
    return mesh, schema


def write_data(
    seed: int,
    mesh: Mesh,
    schema: Schema,
    bundle: Path,
    job_count: int,
    database: duckdb.DuckDBPyConnection | None = None,
) -> None:
    shutil.rmtree(bundle / "data", ignore_errors=True)
    with ThreadPoolExecutor(job_count) as threads:
        list(
            threads.map(
                lambda table: write_table(seed, schema, table, mesh, bundle, database),
                schema.tables,
            )
        )


def write_bundle(
    options: BundleOptions, binary: Path, bundle: Path, job_count: int
) -> None:
    """queries.jsonl appears last, and marks the bundle as complete."""
    mesh, schema = write_definitions(options, binary, bundle)
    generator = WriteGenerator(options.seed, schema, mesh)
    write_count = (
        get_default_write_rate(mesh.node_count)
        * WRITE_SECONDS_PER_SHAPE
        * options.shape_count
    )
    with (bundle / "writes.jsonl").open("w") as file:
        file.writelines(
            json.dumps(generator.draw_write()) + "\n" for _ in range(write_count)
        )
    with tempfile.TemporaryDirectory(dir=bundle) as directory:
        database_path = Path(directory) / "oracle.duckdb"
        with duckdb.connect(database_path, config={"threads": job_count}) as database:
            write_data(options.seed, mesh, schema, bundle, job_count, database)
        # Idle BLAS threads spin, which would count as DuckDB's CPU time.
        os.environ["OPENBLAS_NUM_THREADS"] = "1"
        with ProcessPoolExecutor(
            job_count,
            multiprocessing.get_context("spawn"),
            start_worker,
            (options, schema, mesh, database_path),
        ) as pool:
            records = draw_records(pool, options.shape_count, options.last_phase)
        for name, is_excluded in (("excluded.jsonl", True), ("queries.jsonl", False)):
            lines = [
                json.dumps(record) + "\n"
                for record in records
                if (record["phase"] == "excluded") == is_excluded
            ]
            (Path(directory) / name).write_text("".join(lines))
            (Path(directory) / name).rename(bundle / name)
