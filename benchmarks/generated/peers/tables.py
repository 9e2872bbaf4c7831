"""The tables of the reference mix, as the peers store them.

The small pinned tables are copied to every node, and decimals are stored as scaled integers.
"""

import tempfile
from pathlib import Path

import duckdb
import pyarrow as pa

# The columns that the queries read, with their PostgreSQL types. "?" marks a nullable column.
TABLES = {
    "readings": {
        "meter_id": "bigint",
        "read_at": "timestamp",
        "energy_wh": "integer?",
        "voltage": "float8",
        "quality": "smallint",
    },
    "meters": {"meter_id": "bigint", "feeder_id": "integer", "tariff_code": "text"},
    "feeders": {"feeder_id": "integer", "substation_id": "integer"},
    "faults": {
        "fault_id": "bigint",
        "section_id": "bigint",
        "occurred_at": "timestamp",
        "severity": "smallint",
        "cause": "text?",
        "repair_minutes": "integer?",
    },
    "section_links": {"from_section": "bigint", "to_section": "bigint"},
    "substations": {
        "substation_id": "integer",
        "name": "text",
        "district_id": "integer",
        "region_id": "integer",
    },
    "regions": {"region_id": "integer", "name": "text"},
    "tariffs": {"tariff_code": "text", "customer_class": "text", "price": "integer"},
    "line_sections": {"section_id": "bigint", "feeder_id": "integer"},
    "failure_model": {
        "factor_id": "bigint",
        "variables": "text",
        "states": "text",
        "weight": "float8",
    },
    "meter_registry": {
        "postcode": "integer",
        "meter_id": "bigint",
        "customer_id": "bigint",
        "model": "text",
    },
    "invoices": {
        "billed_on": "date",
        "customer_id": "bigint",
        "amount_cents": "integer",
        "is_paid": "smallint",
    },
    "work_orders": {
        "opened_on": "date",
        "section_id": "bigint",
        "customer_id": "bigint",
        "trade": "text",
        "cost_cents": "integer",
    },
}
REPLICATED_TABLES = ("substations", "regions", "tariffs")
# These stay on their one home.
LARGE_PINNED_TABLES = ("meter_registry", "invoices", "work_orders")
# A NULL join key matches nothing. Neither do these substitutes, in the joins that are timed.
DERIVED_COLUMNS = {
    "energy_wh": "(energy_kwh * 1000)::INTEGER",
    "price": "(price_per_kwh * 10000)::INTEGER",
    "amount_cents": "(amount * 100)::INTEGER",
    "cost_cents": "(cost * 100)::INTEGER",
    "is_paid": "is_paid::SMALLINT",
    "feeder_id": "coalesce(feeder_id, -1)",
    "customer_id": "coalesce(customer_id, -1)",
    "tariff_code": "coalesce(tariff_code, '-')",
}


def list_homes(bundle: Path, table: str) -> list[str]:
    return sorted(path.parent.name for path in bundle.glob(f"data/*/{table}.parquet"))


def count_rows(bundle: Path, table: str) -> int:
    return len(duckdb.read_parquet(str(bundle / f"data/*/{table}.parquet")))


def find_sort_column(table: str) -> str:
    """Return the timestamp column of `table`, or else its first column."""
    return min(TABLES[table], key=lambda name: TABLES[table][name] != "timestamp")


def read_fragment(bundle: Path, node: str, table: str) -> pa.Table:
    """Returns the rows that `node` stores."""
    pattern = f"data/{'*' if table in REPLICATED_TABLES else node}/{table}.parquet"
    columns = ", ".join(
        f"({DERIVED_COLUMNS.get(name, name)})::{kind.rstrip('?')} AS {name}"
        for name, kind in TABLES[table].items()
    )
    with duckdb.connect(config={"threads": 1}) as connection:
        paths = list(bundle.glob(pattern))
        sample_path = next(bundle.glob(f"data/*/{table}.parquet"))
        rows = connection.read_parquet(list(map(str, paths or [sample_path])))
        rows = rows.filter(str(bool(paths))).project(columns)
        return rows.order(find_sort_column(table)).to_arrow_table()


def export_fragment(bundle: Path, node: str, table: str) -> bytes:
    """Returns the rows that `node` stores as tab-separated text, which ClickHouse and PostgreSQL load."""
    with (
        duckdb.connect(config={"threads": 1}) as connection,
        tempfile.NamedTemporaryFile() as file,
    ):
        rows = connection.from_arrow(read_fragment(bundle, node, table))
        rows.write_csv(file.name, sep="\t", na_rep="\\N", header=False)
        return Path(file.name).read_bytes()
