"""The tables and queries of a generated bundle, rewritten in the peers' favour.

Every filter, projection, partial aggregate and limit runs on the node that has the rows. The small
pinned tables are copied to every node beforehand, and decimals are stored as scaled integers.
A meter's readings and its row in `meters` can be on different nodes, so joins cannot be local.
"""

import re
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import duckdb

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
}
REPLICATED_TABLES = {"substations", "regions", "tariffs"}
# A NULL join key matches nothing, and neither do these substitutes.
DERIVED_COLUMNS = {
    "energy_wh": "(energy_kwh * 1000)::INTEGER",
    "price": "(price_per_kwh * 10000)::INTEGER",
    "feeder_id": "coalesce(feeder_id, -1)",
    "tariff_code": "coalesce(tariff_code, '-')",
}


def export_fragment(bundle: Path, node: str, table: str, scratch_path: Path) -> bytes:
    """Return the rows that `node` stores as tab-separated text, which both peers can load."""
    pattern = f"data/{'*' if table in REPLICATED_TABLES else node}/{table}.parquet"
    if not any(bundle.glob(pattern)):
        return b""
    columns = ", ".join(DERIVED_COLUMNS.get(name, name) for name in TABLES[table])
    rows = duckdb.read_parquet(str(bundle / pattern)).project(columns)
    rows.write_csv(str(scratch_path), sep="\t", na_rep="\\N", header=False)
    return scratch_path.read_bytes()


class Gather(NamedTuple):
    """A query over all fragments of `table`, whose work is pushed to the nodes."""

    table: str
    keys: str
    condition: str = "1 = 1"
    # The name of each result, and its sum or count for each group of `keys`.
    aggregates: tuple[tuple[str, str], ...] = ()
    order_and_limit: str = ""

    def format_select(self, source: str) -> str:
        results = "".join(f", {call} AS {name}" for name, call in self.aggregates)
        grouping = f"GROUP BY {self.keys}" if self.aggregates else self.order_and_limit
        return f"SELECT {self.keys}{results} FROM {source} WHERE {self.condition} {grouping}"


class Dialect(NamedTuple):
    format_gather: Callable[[Gather], str]
    join_keyword: str


class Rewriter:
    """Each `rewrite_<shape>` method returns a peer's SQL for one query of that shape."""

    def __init__(self, sql: str, dialect: Dialect) -> None:
        self.sql = re.sub(r"\b[a-z]\d?\.|TIMESTAMP ", "", sql)
        self.dialect = dialect

    def find_clause(self, pattern: str) -> str:
        match = re.search(pattern, self.sql)
        if match is None:
            raise ValueError(f"no clause matches {pattern!r} in {self.sql!r}")
        return match[0]

    def find_window(self) -> str:
        return self.find_clause(
            r"\w+ >= '[^']+' AND \w+ < '[^']+'( AND severity >= \d+)?"
        )

    def gather_rows(
        self, table: str, keys: str, condition: str = "1 = 1", **calls: str
    ) -> str:
        return self.dialect.format_gather(
            Gather(table, keys, condition, tuple(calls.items()))
        )

    def join_queries(self, columns: str, left: str, right: str, key: str) -> str:
        join = self.dialect.join_keyword
        return (
            f"SELECT {columns} FROM ({left}) AS l {join} ({right}) AS r USING ({key})"
        )

    def gather_energy(self) -> str:
        return self.gather_rows(
            "readings", "meter_id", self.find_window(), total="sum(energy_wh)"
        )

    def join_feeders(self, totals: str, measures: str = "total") -> str:
        meters = self.gather_rows("meters", "meter_id, feeder_id")
        joined = self.join_queries(f"feeder_id, {measures}", totals, meters, "meter_id")
        feeders = self.gather_rows("feeders", "feeder_id, substation_id")
        return self.join_queries(
            f"feeder_id, substation_id, {measures}", joined, feeders, "feeder_id"
        )

    def join_substations(
        self, column: str, totals: str, measures: str = "total"
    ) -> str:
        substations = f"SELECT substation_id, {column} FROM substations"
        feeders = self.join_feeders(totals, measures)
        return self.join_queries(
            f"{column}, {measures}", feeders, substations, "substation_id"
        )

    def rewrite_load_per_region(self) -> str:
        substations = self.join_substations("region_id", self.gather_energy())
        joined = self.join_queries(
            "name, total", substations, "SELECT * FROM regions", "region_id"
        )
        return f"SELECT name, sum(total) / 1e3 FROM ({joined}) AS j GROUP BY name ORDER BY name"

    def rewrite_load_per_substation(self) -> str:
        joined = self.join_substations("name", self.gather_energy())
        return f"SELECT name, sum(total) / 1e3 FROM ({joined}) AS j GROUP BY name"

    def rewrite_revenue_per_customer_class(self) -> str:
        meters = self.gather_rows("meters", "meter_id, tariff_code")
        totals = self.join_queries(
            "tariff_code, total", self.gather_energy(), meters, "meter_id"
        )
        joined = self.join_queries(
            "customer_class, total, price",
            totals,
            "SELECT * FROM tariffs",
            "tariff_code",
        )
        return f"SELECT customer_class, sum(total * price) / 1e7 FROM ({joined}) AS j GROUP BY customer_class"

    def rewrite_voltage_per_district(self) -> str:
        condition = f"quality = 0 AND {self.find_window()}"
        totals = self.gather_rows(
            "readings",
            "meter_id",
            condition,
            total="sum(voltage)",
            row_count="count(*)",
        )
        joined = self.join_substations("district_id", totals, "total, row_count")
        mean = "sum(total) / sum(row_count)"
        return f"SELECT district_id, {mean} FROM ({joined}) AS j GROUP BY district_id"

    def rewrite_top_meters(self) -> str:
        limit = self.find_clause(r"LIMIT \d+")
        return (
            f"SELECT meter_id, total / 1e3 FROM ({self.gather_energy()}) AS t"
            f" ORDER BY total DESC NULLS LAST, meter_id {limit}"
        )

    def rewrite_voltage_sags_per_quality(self) -> str:
        condition = self.find_clause(r"voltage < [\d.]+ AND ") + self.find_window()
        return self.gather_rows("readings", "quality", condition, row_count="count(*)")

    def rewrite_faults_per_cause(self) -> str:
        groups = self.gather_rows(
            "faults",
            "cause",
            self.find_window(),
            row_count="count(*)",
            total="sum(repair_minutes)",
        )
        return f"{groups} ORDER BY cause NULLS LAST"

    def rewrite_latest_faults(self) -> str:
        gather = Gather(
            "faults", "fault_id, occurred_at, severity, cause", self.find_window()
        )
        return self.dialect.format_gather(
            gather._replace(order_and_limit=self.find_clause("ORDER BY .*"))
        )

    def rewrite_fault_pairs_per_cause(self) -> str:
        first = self.gather_rows("faults", "section_id, cause", self.find_window())
        second = self.gather_rows("faults", "section_id", self.find_window())
        links = self.gather_rows("section_links", "from_section, to_section")
        links = f"SELECT from_section AS section_id, to_section FROM ({links}) AS k"
        second = f"SELECT section_id AS to_section FROM ({second}) AS f"
        linked = self.join_queries("to_section, cause", links, first, "section_id")
        pairs = self.join_queries("cause", linked, second, "to_section")
        return f"SELECT cause, count(*) FROM ({pairs}) AS j GROUP BY cause"


SHAPES: dict[str, Callable[[Rewriter], str]] = {
    name.removeprefix("rewrite_"): method
    for name, method in vars(Rewriter).items()
    if name.startswith("rewrite_")
}
