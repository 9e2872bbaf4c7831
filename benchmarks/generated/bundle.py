"""Writes the bundle of a seed: topology, schema, data, and queries with their reference times."""

import gc
import itertools
import json
import multiprocessing
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from random import Random

import duckdb
from mesh import Mesh
from oracle import Oracle
from reference import QueryGenerator, Record
from rows import write_table
from schema import Schema, SchemaGenerator, format_schema, repeat_fact_rows
from writes import WriteGenerator, get_default_write_rate

# Raise it with any change to what a seed draws or to the reference time.
GENERATOR_VERSION = 3
FULL_SIZE_ROWS = 60_000_000
MAX_REFERENCE_SECONDS = 30
INTERACTIVE_REFERENCE_SECONDS = 1
CONCURRENT_QUERY_COUNT = 30
MAX_VARIANT_COUNT = 30
WRITE_SECONDS_PER_SHAPE = 20

worker_generator: QueryGenerator


@dataclass(frozen=True)
class BundleOptions:
    seed: int
    node_count: int
    max_rows: int
    fragmented_rows: int
    shape_count: int
    rows_per_node: int
    # Whether there are phases after the first.
    has_repeats: bool = True

    def get_name(self) -> str:
        suffix = "" if self.has_repeats else "-first"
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


def draw_records(pool: Executor, shape_count: int, has_repeats: bool) -> list[Record]:
    """Draws every phase. No SQL text occurs twice."""
    records: dict[str, Record] = {}

    def draw_phase(
        phase: str,
        identifiers: Iterator[tuple[int, int]],
        count: int,
        max_seconds: float,
    ) -> list[Record]:
        accepted: list[Record] = []
        while batch := list(itertools.islice(identifiers, count - len(accepted))):
            for record in pool.map(draw_record, batch):
                is_accepted = record.get("reference_seconds", max_seconds) < max_seconds
                if record["sql"] not in records:
                    records[record["sql"]] = {
                        "phase": phase if is_accepted else "excluded",
                        "refusal_ok": not is_accepted,
                    } | record
                    accepted += [record] * is_accepted
        print(f"drew {len(accepted)} queries for phase {phase}", file=sys.stderr)
        return accepted

    shapes = draw_phase(
        "first",
        zip(itertools.count(), itertools.repeat(0)),
        shape_count,
        MAX_REFERENCE_SECONDS,
    )
    if not has_repeats:
        return list(records.values())
    draw_phase(
        "new_literals",
        ((record["shape_index"], 1) for record in shapes),
        shape_count,
        MAX_REFERENCE_SECONDS,
    )
    interactive = (
        (record["shape_index"], variant)
        for variant in range(2, MAX_VARIANT_COUNT)
        for record in shapes
        if record["reference_seconds"] < INTERACTIVE_REFERENCE_SECONDS
    )
    for phase in ("open_loop", "burst"):
        draw_phase(
            phase,
            interactive,
            min(shape_count, CONCURRENT_QUERY_COUNT),
            INTERACTIVE_REFERENCE_SECONDS,
        )
    return list(records.values())


def write_definitions(
    options: BundleOptions, binary: Path, bundle: Path
) -> tuple[Mesh, Schema]:
    """Writes topology.json and schema.sql."""
    bundle.mkdir(parents=True, exist_ok=True)
    kind = Random(f"topology {options.seed}").choice(["mesh", "mesh", "two-meshes"])
    arguments = [
        f"--kind={kind}",
        f"--nodes={options.node_count}",
        f"--seed={options.seed}",
    ]
    subprocess.run(
        [
            binary,
            "generate",
            "topology",
            *arguments,
            "--output",
            bundle / "topology.json",
        ],
        check=True,
    )
    mesh = Mesh(bundle / "topology.json")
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
            records = draw_records(pool, options.shape_count, options.has_repeats)
        for name, is_excluded in (("excluded.jsonl", True), ("queries.jsonl", False)):
            lines = [
                json.dumps(record) + "\n"
                for record in records
                if (record["phase"] == "excluded") == is_excluded
            ]
            (Path(directory) / name).write_text("".join(lines))
            (Path(directory) / name).rename(bundle / name)
