"""Time inserts, lookups and selective joins on random keys, and check every answer.

docs/performance-operators.md has the results.
"""

import argparse
import hashlib
import random
import statistics
import tempfile
import time
from pathlib import Path

import duckdb
from compare_duckdb import Engine, run_cluster, write_topology

SCHEMA = """
CREATE TABLE events (id TEXT PRIMARY KEY, code BIGINT, site INT, slot INT, v BIGINT)
    WITH (nodes = 'home');
CREATE TABLE alerts (id TEXT, code BIGINT, v BIGINT, batch INT) WITH (nodes = 'home');
"""
MULTIPLIER, MODULUS = 2_654_435_761, 4_294_967_291
CODE = f"i * {MULTIPLIER} % {MODULUS}"
ALERT_COUNT, KEYS_PER_BATCH = 1000, 10
RUN_COUNT, MEASURED_RUN_COUNT = 20, 7


def write_bundle(bundle: Path, row_count: int) -> None:
    (bundle / "data/home").mkdir(parents=True)
    keys = f"md5(i::TEXT) AS id, {CODE} AS code, i AS v"
    step = row_count // ALERT_COUNT
    queries = {
        "events": f"""SELECT {keys}, (code % 1000)::INT AS site, (code // 1000 % 1000)::INT AS slot
            FROM range({row_count}) AS t (i)""",
        "alerts": f"""SELECT {keys}, (i // {step} % {ALERT_COUNT // KEYS_PER_BATCH})::INT AS batch
            FROM range(0, {step * ALERT_COUNT}, {step}) AS t (i)""",
    }
    for table, query in queries.items():
        path = bundle / f"data/home/{table}.parquet"
        duckdb.execute(f"COPY ({query}) TO '{path}' (COMPRESSION zstd)")
        duckdb.execute(f"CREATE VIEW {table} AS FROM '{path}'")
    (bundle / "schema.sql").write_text(SCHEMA)
    write_topology(bundle)


def format_id(number: int) -> str:
    return f"'{hashlib.md5(str(number).encode()).hexdigest()}'"


def draw_statements(row_count: int) -> dict[str, tuple[str, str]]:
    """Return statements with new literals, each with a cheap query that has the same result."""
    numbers = random.sample(range(row_count), KEYS_PER_BATCH)
    number, new_number = numbers[0], random.randrange(row_count, 1 << 62)
    code, batch = number * MULTIPLIER % MODULUS, number % 100
    new_rows = [f"({format_id(new_number + index)}, 1)" for index in range(31)]
    insert, select = "INSERT INTO events (id, v) VALUES", "SELECT v FROM events WHERE"
    pair = f"{select} site = {code % 1000} AND slot = {code // 1000 % 1000}"
    join = "SELECT events.v FROM events JOIN alerts USING ({}) WHERE batch = {}"
    alerts = f"SELECT v FROM alerts WHERE batch = {batch}"
    return {
        "insert": (f"{insert} {new_rows[0]} RETURNING v", "SELECT 1"),
        "insert of 30 rows": (
            f"{insert} {', '.join(new_rows[1:])} RETURNING v",
            "SELECT 1 FROM range(30)",
        ),
        "text key": (f"{select} id = {format_id(number)}", f"SELECT {number}"),
        "10 text keys": (
            f"{select} id IN ({', '.join(map(format_id, numbers))})",
            f"SELECT unnest({numbers})",
        ),
        "join on 10 text keys": (join.format("id", batch), alerts),
        "integer key": (f"{select} code = {code}", f"SELECT {number}"),
        "join on 10 integer keys": (join.format("code", batch), alerts),
        "two integer columns": (pair, pair),
    }


def measure_statement(
    engine: Engine, name: str, row_count: int, run_count: int
) -> None:
    cpu_times = []
    for _ in range(run_count):
        statement, reference = draw_statements(row_count)[name]
        rows, timing = engine.time_query(statement)
        if sorted(rows) != sorted(duckdb.execute(reference).fetchall()):
            raise RuntimeError(f"wrong rows {rows} for {statement}")
        cpu_times.append(timing.cpu_ms)
        wait_until_idle(engine)
    median = statistics.median(cpu_times[-MEASURED_RUN_COUNT:])
    print(f"{name:24} CPU: first {cpu_times[0]:7.1f} ms, last runs {median:7.1f} ms")


def wait_until_idle(engine: Engine) -> None:
    """Keep background builds out of the next statement's time."""
    idle_count = 0
    while idle_count < 15:
        time.sleep(0.01)
        threads = Path(f"/proc/{engine.pid}/task").glob("*/stat")
        try:
            is_idle = all(") S " in thread.read_text() for thread in threads)
        except (FileNotFoundError, ProcessLookupError):
            is_idle = False
        idle_count = idle_count + 1 if is_idle else 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cutwise", type=Path, default=Path("target/release/cutwise"))
    parser.add_argument("--row-count", type=int, default=20_000_000)
    parser.add_argument("--run-count", type=int, default=RUN_COUNT)
    parser.add_argument("--base-port", type=int, default=16000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        write_bundle(directory / "bundle", arguments.row_count)
        for names in [list(draw_statements(arguments.row_count)), ["insert"]]:
            with run_cluster(directory, arguments) as engine:
                print("started")
                for name in names:
                    measure_statement(
                        engine, name, arguments.row_count, arguments.run_count
                    )
        for suffix in [".segment", "-0.index", "-1.index", "-2_3.index"]:
            paths = directory.glob(f"cluster/**/home/**/*{suffix}")
            print(f"*{suffix}: {sum(path.stat().st_size for path in paths)} bytes")


if __name__ == "__main__":
    main()
