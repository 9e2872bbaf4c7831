"""Time first runs on one node with one core, on cutwise, DuckDB and ClickHouse.

  readings   60 million meter readings from a bulk load
  ad_hoc     aggregates of those rows that no stored summary answers
  aged       the same rows from 30,000 insertions with 1% late rows, updates and deletions
  clustered  the same rows, with each segment sorted by meter and time
  cores      some statements on 1, 2 and 4 cores
  events     10 million log messages
  rooflines  plain C loops over 60 million rows, at any --day-count

Every statement runs in a new process, with its files in the page cache, and every answer is compared with DuckDB's.
All sections take about 30 minutes and 9 GB. With under three cores, the engines take turns on the first.
Needs a C compiler and `pip install duckdb chdb numpy pyarrow 'psycopg[binary]'`.
"""

import argparse
import pickle
import shutil
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from datasets import (
    age_readings,
    write_clustered_readings,
    write_events,
    write_meters,
    write_readings,
)
from engines import (
    CORES,
    Cutwise,
    Query,
    Result,
    are_rows_equal,
    call_in_process,
    load_clickhouse,
    load_duckdb,
    read_cpu_seconds,
    read_thread_cpu_seconds,
    run_cutwise,
    time_clickhouse,
    time_duckdb,
    write_bundle_files,
)
from statements import (
    AD_HOC_QUERIES,
    EVENT_QUERIES,
    list_reading_queries,
    list_second_reading_queries,
    list_window_queries,
)

SECTIONS = ["readings", "ad_hoc", "aged", "clustered", "cores", "events", "rooflines"]
STATEMENT_SETS = {
    "first": list_reading_queries,
    "second": list_second_reading_queries,
    "windows": list_window_queries,
}
SORT_KEYS = {
    "readings": "PARTITION BY toYYYYMM(read_at) ORDER BY (meter_id, read_at)",
    "events": "ORDER BY logged_at",
}
PARALLEL_QUERY_NAMES = [
    "by_meter_and_hour",
    "float_correlation",
    "register_steps",
    "sag_energy",
    "loaded_voltage",
    "feeder_hours",
]
# Longer than the interval after which a node rewrites a segment with deleted rows.
IDLE_INTERVAL_S = 7


def write_files(directory: Path, section: str, arguments: argparse.Namespace) -> Path:
    """Write the bundle of `section`, and return the directory of its Parquet files."""
    data_directory = directory / "bundle/data/home"
    data_directory.mkdir(parents=True)
    readings_path = data_directory / "readings.parquet"
    if section == "events":
        write_events(
            data_directory / "events.parquet",
            arguments.day_count * 158_000,
            arguments.seed,
        )
    else:
        write_meters(data_directory / "meters.parquet")
        write_readings(
            readings_path,
            1 if section == "aged" else arguments.day_count,
            arguments.seed,
            False,
        )
    if section == "clustered":
        source_path = readings_path.rename(directory / "source.parquet")
        write_clustered_readings(source_path, readings_path)
        source_path.unlink()
    if section == "aged":
        write_readings(
            data_directory / "arrivals.parquet",
            arguments.day_count,
            arguments.seed,
            True,
        )
    write_bundle_files(directory)
    if section == "aged":
        readings_path.unlink()
    return data_directory


def load_peers(directory: Path, section: str, arguments: argparse.Namespace) -> None:
    if not directory.exists():
        write_files(directory, section, arguments)
        call_in_process(load_duckdb, directory)
        call_in_process(load_clickhouse, directory, SORT_KEYS)
        shutil.rmtree(directory / "bundle")


def time_peers(directory: Path, query: Query, reuses_results: bool) -> list[Result]:
    path = directory / f"{query.name}.pickle"
    if not (reuses_results and path.exists()):
        is_parallel = len(CORES) >= 3
        with ThreadPoolExecutor(2 if is_parallel else 1) as executor:
            futures = [
                executor.submit(
                    call_in_process,
                    call,
                    directory,
                    query,
                    [CORES[index if is_parallel else 0]],
                )
                for index, call in enumerate([time_duckdb, time_clickhouse], 1)
            ]
            path.write_bytes(pickle.dumps([future.result() for future in futures]))
    return list(pickle.loads(path.read_bytes()))


def count_megabytes(path: Path) -> int:
    return round(
        sum(file.stat().st_size for file in [path, *path.rglob("*")] if file.is_file())
        / 1e6
    )


def compare_engines(
    cutwise: Cutwise, peer_directory: Path, queries: list[Query], reuses_results: bool
) -> None:
    paths = [
        Path(cutwise.home["data_dir"]),
        peer_directory / "peer.duckdb",
        peer_directory / "clickhouse",
    ]
    print(
        "MB on disk: cutwise {}, DuckDB {}, ClickHouse {}".format(
            *map(count_megabytes, paths)
        )
    )
    print(f"{'CPU seconds':24} cutwise repeated  DuckDB ClickHouse   ratio")
    ratios = []
    for query in queries:
        with cutwise.restart_home(CORES[:1]) as connection:
            result, repeated = (
                cutwise.time_query(connection, query.sql) for _ in range(2)
            )
        reference, clickhouse = time_peers(peer_directory, query, reuses_results)
        for engine, other in {
            "DuckDB": reference,
            "cutwise": result,
            "ClickHouse": clickhouse,
        }.items():
            if other.error or not are_rows_equal(other.rows, reference.rows):
                raise SystemExit(
                    f"{query.name} on {engine}: {other.error or 'the rows differ from those of DuckDB'}"
                )
        ratios.append(result.cpu_s / min(reference.cpu_s, clickhouse.cpu_s))
        cells = "".join(
            f"{value.cpu_s:8.3f} "
            for value in (result, repeated, reference, clickhouse)
        )
        print(f"{query.name:23} {cells} {ratios[-1]:7.2f}", flush=True)
    if ratios:
        print(
            f"over the faster peer: geometric mean {statistics.geometric_mean(ratios):.2f}, worst {max(ratios):.2f}"
        )


def compare_core_counts(
    cutwise: Cutwise, peer_directory: Path, queries: list[Query]
) -> None:
    print(
        f"{'Wall seconds':23} cores cutwise  DuckDB ClickHouse; CPU seconds of cutwise, and of its busiest thread"
    )
    for query in queries:
        for cores in (CORES[:1], CORES[:2], CORES[:4]):
            with cutwise.restart_home(cores) as connection:
                start_seconds = read_thread_cpu_seconds(cutwise.pid)
                results = [cutwise.time_query(connection, query.sql)]
                thread_seconds = max(
                    seconds - start_seconds.get(thread, 0)
                    for thread, seconds in read_thread_cpu_seconds(cutwise.pid).items()
                )
            results += [
                call_in_process(call, peer_directory, query, cores)
                for call in (time_duckdb, time_clickhouse)
            ]
            print(
                f"{query.name:23} {len(cores):5}"
                + "".join(f"{result.wall_s:8.2f}" for result in results)
                + f"{results[0].cpu_s:8.2f}{thread_seconds:8.2f}",
                flush=True,
            )


def measure_section(root: Path, section: str, arguments: argparse.Namespace) -> None:
    peer_section = "events" if section == "events" else "readings"
    directory, peer_directory = (
        root / ("readings" if section in ("ad_hoc", "cores") else section),
        root / f"peers-{peer_section}",
    )
    load_peers(peer_directory, peer_section, arguments)
    reading_queries = STATEMENT_SETS[arguments.statements](arguments.day_count)
    queries = {
        "events": EVENT_QUERIES,
        "ad_hoc": AD_HOC_QUERIES,
        "cores": reading_queries + AD_HOC_QUERIES,
    }.get(section, reading_queries)
    names = arguments.only or (PARALLEL_QUERY_NAMES if section == "cores" else None)
    queries = [query for query in queries if not names or query.name in names]
    data_directory = (
        None if directory.exists() else write_files(directory, section, arguments)
    )
    start_time = time.monotonic()
    with run_cutwise(arguments.binary, arguments.base_port, directory) as cutwise:
        if data_directory:
            for path in data_directory.iterdir():
                path.unlink()
            if section == "aged":
                start_time = time.monotonic()
                with cutwise.connect_to_home() as connection:
                    age_readings(connection, arguments.day_count)
            print(f"loaded in {time.monotonic() - start_time:.1f} s")
        cutwise.wait_until_idle(IDLE_INTERVAL_S)
        print(
            f"the home is idle, after {read_cpu_seconds(cutwise.pid):.1f} s of CPU time"
        )
        if section == "cores":
            compare_core_counts(cutwise, peer_directory, queries)
        else:
            compare_engines(
                cutwise, peer_directory, queries, arguments.reuse_peer_results
            )
    if not arguments.directory:
        shutil.rmtree(directory)


def measure_rooflines(directory: Path) -> None:
    source_path, program = (
        Path(__file__).with_name("rooflines.c"),
        directory / "rooflines",
    )
    subprocess.run(
        [
            "cc",
            "-O3",
            "-march=native",
            "-ffp-contract=off",
            source_path,
            "-lm",
            "-o",
            program,
        ],
        check=True,
    )
    subprocess.run([program], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--binary", type=Path, default=Path("target/release/cutwise"))
    parser.add_argument("--base-port", type=int, default=10000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--day-count",
        type=int,
        default=63,
        help="a day has 960,000 readings; scales all tables",
    )
    parser.add_argument(
        "--statements",
        choices=STATEMENT_SETS,
        default="first",
        help="on readings; the other sets were written after the tuning on the first",
    )
    parser.add_argument(
        "--only",
        type=lambda names: names.split(","),
        help="statement names, separated by commas",
    )
    parser.add_argument(
        "--directory",
        type=Path,
        help="keeps the loaded data for later runs with the same options",
    )
    parser.add_argument(
        "--reuse-peer-results", action="store_true", help="time only cutwise again"
    )
    parser.add_argument("sections", nargs="*", default=SECTIONS)
    arguments = parser.parse_args()
    if unknown_sections := set(arguments.sections) - set(SECTIONS):
        parser.error(
            f"unknown sections {sorted(unknown_sections)}; expected some of {SECTIONS}"
        )
    with tempfile.TemporaryDirectory() as name:
        for section in arguments.sections:
            print(f"\n{section}", flush=True)
            if section == "rooflines":
                measure_rooflines(Path(name))
            else:
                measure_section(arguments.directory or Path(name), section, arguments)


if __name__ == "__main__":
    main()
