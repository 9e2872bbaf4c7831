"""Time scalar functions over one fragment, on cutwise and on DuckDB, one core each.

Each statement runs on a table with few distinct values and on one with many. cutwise runs it once
after each start, so no cached result helps. docs/performance-operators.md has the results.
"""

import argparse
import math
import os
import statistics
import tempfile
from collections import defaultdict
from decimal import Decimal
from pathlib import Path

import duckdb
from compare_duckdb import Engine, Rows, load_duckdb, run_cluster

# The type of each column, and its value for row number `i` with few and with many distinct values.
COLUMNS = {
    "id": ("BIGINT", "i % 20000", "hash(i) >> 24"),
    "serial": (
        "TEXT",
        "printf('Meter-%07d', i % 20000 * 37)",
        "printf('Meter-%07x', hash(i) >> 30)",
    ),
    "status": (
        "TEXT",
        "['ok', 'estimated', 'missing'][i % 3 + 1]",
        "printf('Mode %d', hash(-i) >> 40)",
    ),
    "read_at": (
        "TIMESTAMP",
        "TIMESTAMP '2024-03-30' + to_minutes(i // 20000 * 15)",
        "TIMESTAMP '2023-01-01' + to_seconds(hash(i + 1) % 90000000)",
    ),
    "day": (
        "DATE",
        "DATE '2024-01-01' + (i // 50000)::INT",
        "DATE '1990-01-01' + (hash(i + 2) % 14000)::INT",
    ),
    "kwh": (
        "DECIMAL(12,3)",
        "(hash(i + 3) % 5000 + 1) * 0.001",
        "(hash(i + 3) % 900000000 + 1) * 0.001",
    ),
    "voltage": (
        "DOUBLE PRECISION",
        "220 + hash(i + 4) % 200 / 10",
        "220 + hash(i + 4) / 1e18",
    ),
    "rating": (
        "INTEGER",
        "nullif(hash(i + 5) % 10, 0)",
        "if(hash(i) % 10 > 0, hash(i + 5) % 1000000 + 1, NULL)",
    ),
}
TABLES = ["few", "many"]
# An aggregate, or a predicate after WHERE. DuckDB's spelling follows " | " if it differs.
FAMILIES = {
    "Arithmetic": [
        "max(id * 3 + rating)",
        "max(id % 97)",
        "max(kwh * 1.19 - 0.5)",
        "max(voltage * voltage / rating)",
    ],
    "Numeric division": [
        "max(kwh / 1000)",
        "max(round(kwh / rating, 2))",
    ],
    "Rounding": [
        "max(round(kwh, 1))",
        "max(floor(kwh))",
        "max(round(voltage))",
        "max(round(voltage::numeric, 1)) | max(round(voltage::decimal(18,12), 1))",
    ],
    "Mathematics": [
        "max(sqrt(voltage))",
        "max(ln(voltage))",
        "max(power(voltage, 1.5))",
    ],
    "Conditionals": [
        "max(CASE WHEN voltage > 235 THEN id WHEN voltage > 225 THEN rating ELSE 0 END)",
        "max(CASE WHEN voltage > 230 THEN kwh ELSE 0 END)",
        "max(coalesce(rating, id))",
        "max(least(voltage, 230))",
    ],
    "Dates": [
        "max(extract(month FROM read_at))",
        "max(extract(hour FROM read_at))",
        "max(extract(year FROM day))",
        "max(date_trunc('month', read_at))",
        "max(read_at + interval '1 month')",
        "max(date_bin('15 minutes', read_at, '2000-01-03')) | max(time_bucket(interval '15 minutes', read_at))",
    ],
    "Time zones": [
        "max(read_at AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Berlin')",
        "max(extract(hour FROM read_at AT TIME ZONE 'Asia/Tokyo' AT TIME ZONE 'America/Chicago'))",
    ],
    "Formatting": [
        "max(to_char(read_at, 'YYYY-MM')) | max(strftime(read_at, '%Y-%m'))",
        "max(to_char(read_at, 'YYYY-MM-DD HH24:MI:SS')) | max(strftime(read_at, '%Y-%m-%d %H:%M:%S'))",
        "max(id::text)",
        "max(length(voltage::text))",
    ],
    "Text": [
        "max(length(status))",
        "max(upper(serial))",
        "max(substring(serial, 7, 3))",
        "max(length(lower(serial) || '/' || status))",
        "max(strpos(serial, '12'))",
        "max(split_part(serial, '-', 2))",
        "max(length(replace(serial, '1', 'one')))",
        "max(md5(serial))",
    ],
    "Text comparison": [
        "WHERE serial = 'Meter-0000370'",
        "WHERE serial > 'Meter-03'",
        "WHERE serial < status",
        "WHERE lower(serial) = 'meter-0000370'",
    ],
    "Patterns": [
        "WHERE serial LIKE '%123%'",
        "WHERE serial ILIKE 'meter-_0%7'",
        "WHERE serial ~ '[1-4]{3}$' | WHERE regexp_matches(serial, '[1-4]{3}$')",
        "max(length(regexp_replace(serial, '0+', '', 'g')))",
    ],
}
RESULT_QUERY = "SELECT * FROM {table} WHERE rating % 4 = 1"


def write_bundle(bundle: Path, row_count: int) -> None:
    directory = bundle / "data" / "home"
    directory.mkdir(parents=True)
    for index, table in enumerate(TABLES, 1):
        values = ", ".join(
            f"({column[index]})::{column[0]} AS {name}"
            for name, column in COLUMNS.items()
        )
        duckdb.execute(
            f"COPY (SELECT {values} FROM range({row_count}) AS t (i)) TO '{directory}/{table}.parquet'"
        )
    definitions = ", ".join(f"{name} {column[0]}" for name, column in COLUMNS.items())
    (bundle / "schema.sql").write_text(
        "".join(
            f"CREATE TABLE {table} ({definitions}) WITH (nodes = 'home');\n"
            for table in TABLES
        )
    )
    (bundle / "topology.json").write_text(
        '{"nodes": [{"id": "home"}, {"id": "replica"}], "links": [{"source": "home",'
        ' "target": "replica", "bandwidth_bps": 2000000, "latency_ms": 0}]}'
    )


def build_statement(text: str, table: str) -> str:
    if text.startswith("WHERE"):
        return f"SELECT count(*) FROM {table} {text}"
    return f"SELECT {text} FROM {table}"


def check_answer(sql: str, rows: Rows, expected_rows: Rows) -> None:
    [(actual,)], [(expected,)] = rows, expected_rows
    # DuckDB divides decimals as doubles.
    is_close = isinstance(actual, float | Decimal) and math.isclose(actual, expected)
    if actual != expected and not is_close:
        raise AssertionError(f"{actual!r}, expected {expected!r}, for {sql}")


def time_statements(
    cutwise: Engine, reference: Engine, families: list[str]
) -> dict[tuple[str, str, str], tuple[float, float]]:
    """Map each family, statement and table to the CPU milliseconds of both engines."""
    times = {}
    for table in TABLES:
        for family in filter(FAMILIES.__contains__, families):
            for spellings in (text.split(" | ") for text in FAMILIES[family]):
                sql = build_statement(spellings[0], table)
                rows, timing = cutwise.time_query(sql)
                expected_rows, reference_timing = reference.time_query(
                    build_statement(spellings[-1], table)
                )
                check_answer(sql, rows, expected_rows)
                times[family, spellings[0], table] = (
                    timing.cpu_ms,
                    reference_timing.cpu_ms,
                )
        if "Results" in families:
            sql = RESULT_QUERY.format(table=table)
            rows, timing = cutwise.time_query(sql)
            counts, reference_timing = reference.time_query(
                f"COPY ({sql}) TO '/dev/null' (FORMAT csv, USE_TMP_FILE false)"
            )
            check_answer(sql, [(len(rows),)], counts)
            times["Results", "8 columns as text", table] = (
                timing.cpu_ms,
                reference_timing.cpu_ms,
            )
    return times


def run_benchmark(directory: Path, arguments: argparse.Namespace) -> None:
    if not (directory / "bundle").exists():
        write_bundle(directory / "bundle", arguments.row_count)
    reference = load_duckdb(directory / "bundle", reads_parquet=False)
    runs = []
    for _ in range(arguments.restart_count):
        with run_cluster(directory, arguments) as cutwise:
            for table in TABLES:
                cutwise.time_query(f"SELECT count(*) FROM {table}")
            runs.append(time_statements(cutwise, reference, arguments.families))
    print(
        f"{arguments.row_count:,} rows, DuckDB {duckdb.__version__}, load {os.getloadavg()[0]:.0f}"
    )
    print(
        "Median CPU nanoseconds per row of cutwise and of DuckDB, for few and for many values"
    )
    cells: dict[str, str] = defaultdict(str)
    ratios: dict[tuple[str, str], list[float]] = defaultdict(list)
    for key in runs[0]:
        family, text, table = key
        actual, expected = (
            1e6
            * statistics.median(run[key][engine] for run in runs)
            / arguments.row_count
            for engine in range(2)
        )
        cells[text] += f"{actual:8.1f} {expected:6.1f}  "
        ratios[family, table].append(actual / expected)
    for text, line in cells.items():
        print(line, text)
    print(
        "CPU time over DuckDB's: median (worst)\n| Family | Few values | Many values |\n| --- | --- | --- |"
    )
    for family in arguments.families:
        summaries = (
            f"{statistics.median(ratios[family, table]):.2f} ({max(ratios[family, table]):.2f})"
            for table in TABLES
        )
        print(f"| {family} | {' | '.join(summaries)} |")


def main() -> None:
    families = [*FAMILIES, "Results"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cutwise", type=Path, default=Path("target/release/cutwise"))
    parser.add_argument("--row-count", type=int, default=4_000_000)
    parser.add_argument("--families", nargs="+", choices=families, default=families)
    parser.add_argument("--restart-count", type=int, default=3)
    parser.add_argument("--base-port", type=int, default=12100)
    parser.add_argument(
        "--work-directory", type=Path, help="keep and reuse the data here"
    )
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="cutwise-functions-") as directory:
        run_benchmark(arguments.work_directory or Path(directory), arguments)


if __name__ == "__main__":
    main()
