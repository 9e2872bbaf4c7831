"""Generates and seeds one machine's nodes, and computes its shares of the oracle."""

import multiprocessing
import os
import shutil
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from mesh import Integers
from reference import Record

from full_size.fragments import list_node_tables, write_fragment
from full_size.grid import load_grid
from full_size.partials import (
    PARTIALS_FILE,
    compute_partials,
    list_shares,
    write_partials,
)

# One node is seeded for this many cores. That bounds the Parquet files that exist at once.
CORES_PER_SEEDED_NODE = 2
ORACLE_NICENESS = 10


@dataclass(frozen=True)
class Machine:
    index: int
    machine_count: int
    export_directory: Path
    scratch_directory: Path


def count_stored_rows(bundle: Path, stored_homes: list[list[str]]) -> Integers:
    """Returns each node's rows of one history table and of the model, with those of its replicas."""
    grid = load_grid(bundle)
    row_counts = dict(
        zip(grid.names, grid.row_counts + grid.options.model_row_count, strict=True)
    )
    return np.array([sum(row_counts[home] for home in homes) for homes in stored_homes])


def create_process_pool(niceness: int) -> ProcessPoolExecutor:
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["__main__", __name__])
    return ProcessPoolExecutor(
        len(os.sched_getaffinity(0)), context, os.nice, (niceness,)
    )


class FragmentCache:
    """Generates each home's files once, and deletes them when the last of `nodes` that needs them is seeded."""

    def __init__(
        self,
        bundle: Path,
        directory: Path,
        nodes: list[Record],
        processes: ProcessPoolExecutor,
    ) -> None:
        self.bundle, self.directory, self.processes = bundle, directory, processes
        self.reference_counts = Counter(
            home for node in nodes for home in node["homes"]
        )
        self.futures: dict[str, list[Future[None]]] = {}
        self.lock = threading.Lock()

    def generate_homes(self, homes: list[str]) -> None:
        grid = load_grid(self.bundle)
        with self.lock:
            for home in set(homes) - self.futures.keys():
                node = grid.names.index(home)
                self.futures[home] = [
                    self.processes.submit(
                        write_fragment, self.bundle, table, node, self.directory / home
                    )
                    for table in list_node_tables(grid, node)
                ]
        for home in homes:
            for future in self.futures[home]:
                future.result()

    def release_homes(self, homes: list[str]) -> None:
        with self.lock:
            for home in homes:
                self.reference_counts[home] -= 1
                if not self.reference_counts[home]:
                    shutil.rmtree(self.directory / home)


def write_bundle_data(bundle: Path, homes: list[str] | None) -> None:
    with create_process_pool(0) as processes:
        cache = FragmentCache(bundle, bundle / "data", [], processes)
        cache.generate_homes(homes or load_grid(bundle).names)


def seed_generated_nodes(
    bundle: Path,
    scratch_directory: Path,
    nodes: list[Record],
    seed_node: Callable[[Record, Path], None],
) -> None:
    """Starts with the nodes that store the most rows."""
    row_counts = count_stored_rows(bundle, [node["homes"] for node in nodes])
    thread_count = max(1, len(os.sched_getaffinity(0)) // CORES_PER_SEEDED_NODE)
    with (
        tempfile.TemporaryDirectory(dir=scratch_directory) as directory,
        create_process_pool(0) as processes,
        ThreadPoolExecutor(thread_count) as threads,
    ):
        cache = FragmentCache(bundle, Path(directory), nodes, processes)

        def generate_and_seed(node: Record) -> None:
            cache.generate_homes(node["homes"])
            seed_node(node, cache.directory)
            cache.release_homes(node["homes"])

        list(
            threads.map(
                generate_and_seed, [nodes[index] for index in np.argsort(-row_counts)]
            )
        )


def prepare_machine(
    bundle: Path,
    machine: Machine,
    nodes: list[Record],
    seed_node: Callable[[Record, Path], None],
) -> None:
    """Seeds `nodes`, and writes PARTIALS_FILE unless it exists. The oracle uses the cores that seeding leaves idle."""
    path = machine.export_directory / PARTIALS_FILE
    if path.exists() and not nodes:
        return
    start_time = time.monotonic()
    for directory in (machine.export_directory, machine.scratch_directory):
        directory.mkdir(parents=True, exist_ok=True)
    shares = [] if path.exists() else list_shares(load_grid(bundle))
    with create_process_pool(ORACLE_NICENESS) as processes:
        futures = [
            processes.submit(compute_partials, bundle, feeders)
            for feeders in shares[machine.index :: machine.machine_count]
        ]
        try:
            seed_generated_nodes(bundle, machine.scratch_directory, nodes, seed_node)
            seed_seconds = time.monotonic() - start_time
            if not path.exists():
                write_partials([future.result() for future in futures], path)
        finally:
            processes.shutdown(cancel_futures=True)
    free_gib = shutil.disk_usage(machine.export_directory).free / 2**30
    print(
        f"Seeded {len(nodes)} nodes after {seed_seconds:.0f} s, computed {len(futures)} oracle shares "
        f"after {time.monotonic() - start_time:.0f} s; {free_gib:.1f} GiB of disk is free",
        flush=True,
    )
