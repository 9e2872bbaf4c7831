"""The embedded engines that run the partial queries of scatter_gather.py."""

import contextlib
import importlib.metadata
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import pyarrow as pa

from peers.workload import StatementError, Table

CLICKHOUSE_TYPES = {
    pa.bool_(): "Bool",
    pa.int16(): "Int16",
    pa.int32(): "Int32",
    pa.int64(): "Int64",
    pa.float64(): "Float64",
    pa.string(): "String",
    pa.date32(): "Date",
    pa.timestamp("us"): "DateTime64(3)",
}
CLICKHOUSE_SETTINGS = {
    "max_threads": 1,
    "session_timezone": "'UTC'",
    # These make results those of standard SQL.
    "join_use_nulls": 1,
    "group_by_use_nulls": 1,
    "aggregate_functions_null_for_empty": 0,
    "joined_subquery_requires_alias": 0,
    "output_format_arrow_compression_method": "'none'",
    "use_query_condition_cache": 0,
}
LOADED_PART_ROW_COUNT = 1_000_000


def merge_parts(table: Table) -> Iterator[pa.Table]:
    """Yields at least one part."""
    pending: list[pa.Table] = []
    for part in table.generate_parts():
        if sum(map(len, pending)) >= LOADED_PART_ROW_COUNT:
            yield pa.concat_tables(pending)
            pending = []
        pending.append(part)
    yield pa.concat_tables(pending)


class DuckDb:
    """Stores a table compressed and in the order of its times, which its zone maps then prune."""

    version = f"DuckDB {duckdb.__version__}"

    def __init__(self, directory: Path, timeout_seconds: int) -> None:
        directory.mkdir(parents=True)
        self.timeout_seconds = timeout_seconds
        self.connection = duckdb.connect(
            directory / "tables.duckdb",
            config={"threads": 1, "storage_compatibility_version": "latest"},
        )
        self.connection.execute("SET enable_progress_bar = false")

    def load_table(self, table: Table) -> None:
        with self.connection.cursor() as cursor:
            # One transaction writes its row groups directly, instead of through the log.
            cursor.begin()
            for index, part in enumerate(merge_parts(table)):
                rows = cursor.from_arrow(part)
                (rows.insert_into if index else rows.create)(table.name)
            cursor.commit()

    def load_tables(self, tables: list[Table]) -> None:
        with ThreadPoolExecutor(len(tables) or 1) as threads:
            list(threads.map(self.load_table, tables))
        self.connection.execute("CHECKPOINT")

    def run_query(self, sql: str) -> pa.Table:
        timer = threading.Timer(self.timeout_seconds, self.connection.interrupt)
        timer.start()
        try:
            return self.connection.sql(sql).to_arrow_table()
        except duckdb.Error as error:
            raise StatementError(error) from error
        finally:
            timer.cancel()


def format_clickhouse_type(data_type: pa.DataType, is_nullable: bool) -> str:
    if pa.types.is_dictionary(data_type):
        return f"LowCardinality({format_clickhouse_type(data_type.value_type, is_nullable)})"
    if pa.types.is_decimal(data_type):
        name = f"Decimal({data_type.precision}, {data_type.scale})"
    else:
        name = CLICKHOUSE_TYPES[data_type]
    return f"Nullable({name})" if is_nullable else name


class Chdb:
    """ClickHouse as a library. A history table has a partition for each week, sorted by key and time."""

    version = "chDB"
    with contextlib.suppress(importlib.metadata.PackageNotFoundError):
        version += f" (ClickHouse {importlib.metadata.version('chdb-core')})"

    def __init__(self, directory: Path, timeout_seconds: int) -> None:
        # The library does not survive a fork.
        sessions = importlib.import_module("chdb.session")
        directory.mkdir(parents=True)
        self.directory, self.timeout_seconds = directory, timeout_seconds
        self.session = sessions.Session(str(directory / "tables"))
        for name, value in CLICKHOUSE_SETTINGS.items():
            self.session.query(f"SET {name} = {value}")

    def create_table(self, table: Table, schema: pa.Schema) -> None:
        columns = ", ".join(
            f"{field.name} {format_clickhouse_type(field.type, field.name in table.nullable_columns)}"
            for field in schema
        )
        order = ", ".join(filter(None, [table.key_column, table.time_column]))
        is_partitioned = table.key_column and table.time_column
        self.session.query(
            f"CREATE TABLE {table.name} ({columns}) ENGINE = MergeTree ORDER BY ({order or 'tuple()'})"
            + (f" PARTITION BY toMonday({table.time_column})" if is_partitioned else "")
            # A file for each column halves the time of a scan.
            + " SETTINGS min_bytes_for_wide_part = 0"
        )

    def load_tables(self, tables: list[Table]) -> None:
        path = self.directory / "part.arrow"
        self.session.query("SET max_partitions_per_insert_block = 0")
        for table in tables:
            for index, part in enumerate(merge_parts(table)):
                if not index:
                    self.create_table(table, part.schema)
                with pa.ipc.new_stream(path, part.schema) as writer:
                    writer.write_table(part.unify_dictionaries())
                self.session.query(
                    f"INSERT INTO {table.name} SELECT * FROM file('{path}', ArrowStream)"
                )
            self.session.query(
                f"OPTIMIZE TABLE {table.name} FINAL SETTINGS optimize_skip_merged_partitions = 1"
            )
        self.session.query(f"SET max_execution_time = {self.timeout_seconds}")

    def run_query(self, sql: str) -> pa.Table:
        try:
            result = self.session.query(sql, "ArrowStream")
        except RuntimeError as error:
            raise StatementError(error) from error
        rows = pa.ipc.open_stream(result.bytes()).read_all()
        # ClickHouse gives every timestamp a time zone.
        fields = [
            field.with_type(pa.timestamp(field.type.unit))
            if pa.types.is_timestamp(field.type)
            else field
            for field in rows.schema
        ]
        return rows.cast(pa.schema(fields))


ENGINES: dict[str, type[DuckDb | Chdb]] = {"duckdb": DuckDb, "chdb": Chdb}
