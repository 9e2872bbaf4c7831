"""The queries of the reference mix, rewritten in the peers' favour.

Every filter, projection, partial aggregate and limit runs on the node that has the rows. A meter's
readings and its row in `meters` can be on different nodes, so joins cannot be local. A join with a
large pinned table runs on that table's home, or fetches the selected keys first.
"""

import re
from collections.abc import Callable
from typing import NamedTuple

from peers.workload import Client, Statement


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
    join_keyword: str = "JOIN"
    has_typed_literals: bool = True


class Rewriter:
    """Each `rewrite_<shape>` method returns the statement that answers one query of that shape.

    It may first run other statements through `client`. A shape with several plausible plans has a
    method `rewrite_<shape>_via_<plan>` for each.
    """

    def __init__(self, sql: str, dialect: Dialect, client: Client) -> None:
        self.sql = re.sub(r"\b[a-z]\d?\.", "", sql)
        if not dialect.has_typed_literals:
            self.sql = re.sub("TIMESTAMP |DATE ", "", self.sql)
        self.dialect = dialect
        self.client = client

    def find_clause(self, pattern: str) -> str:
        match = re.search(pattern, self.sql)
        if match is None:
            raise ValueError(f"no clause matches {pattern!r} in {self.sql!r}")
        return match[0]

    def find_window(self) -> str:
        return self.find_clause(
            r"\w+ >= \w* ?'[^']+' AND \w+ < \w* ?'[^']+'( AND severity >= \d+)?"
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

    def find_days(self, column: str) -> str:
        return self.find_clause(rf"{column} BETWEEN \w* ?'[^']+' AND \w* ?'[^']+'")

    def find_cents(self, column: str) -> str:
        """Return the lower bound on the decimal `column`, as a condition on its integer form."""
        condition = self.find_clause(rf"{column} > \d+\.\d\d")
        return condition.replace(column, f"{column}_cents").replace(".", "")

    def fetch_keys(self, table: str, key: str, condition: str) -> str:
        """Return a condition that `key` has one of the values that `condition` selects in `table`."""
        sql = f"SELECT DISTINCT {key} FROM {table} WHERE {condition}"
        rows = list(self.client(Statement(sql, table)))
        return (
            f"{key} IN ({','.join(str(row[0]) for row in rows)})" if rows else "1 = 0"
        )

    def select_debts(self) -> Gather:
        condition = f"is_paid = 0 AND {self.find_days('billed_on')}"
        return Gather(
            "invoices", "customer_id", condition, (("total", "sum(amount_cents)"),)
        )

    def select_orders(self, keys: str) -> Gather:
        return Gather("work_orders", keys, self.find_days("opened_on"))

    def join_registry(
        self, totals: str, key: str, scale: str, condition: str = "1 = 1"
    ) -> Statement:
        registry = f"SELECT {key}, model FROM meter_registry WHERE {condition}"
        joined = self.join_queries("model, total", registry, totals, key)
        return Statement(
            f"SELECT model, sum(total) / {scale} FROM ({joined}) AS j GROUP BY model",
            "meter_registry",
        )

    def join_registry_by_keys(self, condition: str) -> Statement:
        meters = self.fetch_keys("meter_registry", "meter_id", condition)
        totals = self.gather_rows(
            "readings",
            "meter_id",
            f"{meters} AND {self.find_window()}",
            total="sum(energy_wh)",
        )
        return self.join_registry(totals, "meter_id", "1e3", condition)

    def rewrite_load_per_region(self) -> Statement:
        substations = self.join_substations("region_id", self.gather_energy())
        joined = self.join_queries(
            "name, total", substations, "SELECT * FROM regions", "region_id"
        )
        return Statement(
            f"SELECT name, sum(total) / 1e3 FROM ({joined}) AS j GROUP BY name ORDER BY name"
        )

    def rewrite_load_per_substation(self) -> Statement:
        joined = self.join_substations("name", self.gather_energy())
        return Statement(
            f"SELECT name, sum(total) / 1e3 FROM ({joined}) AS j GROUP BY name"
        )

    def rewrite_revenue_per_customer_class(self) -> Statement:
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
        return Statement(
            f"SELECT customer_class, sum(total * price) / 1e7 FROM ({joined}) AS j GROUP BY customer_class"
        )

    def rewrite_voltage_per_district(self) -> Statement:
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
        return Statement(
            f"SELECT district_id, {mean} FROM ({joined}) AS j GROUP BY district_id"
        )

    def rewrite_top_meters(self) -> Statement:
        limit = self.find_clause(r"LIMIT \d+")
        return Statement(
            f"SELECT meter_id, total / 1e3 FROM ({self.gather_energy()}) AS t"
            f" ORDER BY total DESC NULLS LAST, meter_id {limit}"
        )

    def rewrite_voltage_sags_per_quality(self) -> Statement:
        condition = self.find_clause(r"voltage < [\d.]+ AND ") + self.find_window()
        return Statement(
            self.gather_rows("readings", "quality", condition, row_count="count(*)")
        )

    def rewrite_faults_per_cause(self) -> Statement:
        groups = self.gather_rows(
            "faults",
            "cause",
            self.find_window(),
            row_count="count(*)",
            total="sum(repair_minutes)",
        )
        return Statement(f"{groups} ORDER BY cause NULLS LAST")

    def rewrite_latest_faults(self) -> Statement:
        gather = Gather(
            "faults", "fault_id, occurred_at, severity, cause", self.find_window()
        )
        return Statement(
            self.dialect.format_gather(
                gather._replace(order_and_limit=self.find_clause("ORDER BY .*"))
            )
        )

    def rewrite_fault_pairs_per_cause(self) -> Statement:
        first = self.gather_rows("faults", "section_id, cause", self.find_window())
        second = self.gather_rows("faults", "section_id", self.find_window())
        links = self.gather_rows("section_links", "from_section, to_section")
        links = f"SELECT from_section AS section_id, to_section FROM ({links}) AS k"
        second = f"SELECT section_id AS to_section FROM ({second}) AS f"
        linked = self.join_queries("to_section, cause", links, first, "section_id")
        pairs = self.join_queries("cause", linked, second, "to_section")
        return Statement(f"SELECT cause, count(*) FROM ({pairs}) AS j GROUP BY cause")

    def rewrite_readings_of_meter(self) -> Statement:
        condition = self.find_clause(r"meter_id = \d+ AND ") + self.find_window()
        rows = self.gather_rows("readings", "read_at, energy_wh, voltage", condition)
        return Statement(
            f"SELECT read_at, energy_wh / 1e3, voltage FROM ({rows}) AS r ORDER BY read_at"
        )

    def rewrite_suspect_meter_count(self) -> Statement:
        condition = self.find_clause(r"quality >= \d+ AND ") + self.find_window()
        meters = self.gather_rows(
            "readings", "meter_id", condition, row_count="count(*)"
        )
        return Statement(f"SELECT count(*) FROM ({meters}) AS m")

    def rewrite_marginal(self) -> Statement:
        """No peer has inference, so it only fetches the model. That is a lower bound."""
        return Statement(
            self.gather_rows("failure_model", "factor_id, variables, states, weight")
        )

    def rewrite_load_per_meter_model(self) -> Statement:
        return self.join_registry(self.gather_energy(), "meter_id", "1e3")

    def rewrite_load_of_customer(self) -> Statement:
        return self.join_registry_by_keys(self.find_clause(r"customer_id = \d+"))

    def rewrite_load_of_postcode_via_keys(self) -> Statement:
        return self.join_registry_by_keys(self.find_clause(r"postcode = \d+"))

    def rewrite_load_of_postcode_via_totals(self) -> Statement:
        return self.join_registry(
            self.gather_energy(), "meter_id", "1e3", self.find_clause(r"postcode = \d+")
        )

    def rewrite_debt_per_meter_model(self) -> Statement:
        return self.join_registry(
            self.dialect.format_gather(self.select_debts()), "customer_id", "1e2"
        )

    def rewrite_repair_cost_per_region(self) -> Statement:
        costs = self.gather_rows(
            "work_orders",
            "section_id",
            self.find_days("opened_on"),
            total="sum(cost_cents)",
        )
        for column, right, key in [
            (
                "feeder_id",
                self.gather_rows("line_sections", "section_id, feeder_id"),
                "section_id",
            ),
            (
                "substation_id",
                self.gather_rows("feeders", "feeder_id, substation_id"),
                "feeder_id",
            ),
            (
                "region_id",
                "SELECT substation_id, region_id FROM substations",
                "substation_id",
            ),
            ("name", "SELECT * FROM regions", "region_id"),
        ]:
            costs = self.join_queries(f"{column}, total", costs, right, key)
        return Statement(
            f"SELECT name, sum(total) / 1e2 FROM ({costs}) AS j GROUP BY name",
            "work_orders",
        )

    def rewrite_billing_per_day(self) -> Statement:
        return Statement(
            f"SELECT billed_on, sum(amount_cents) / 1e2 FROM invoices WHERE {self.find_days('billed_on')}"
            " GROUP BY billed_on ORDER BY billed_on",
            "invoices",
        )

    def rewrite_orders_on_faulted_sections(self) -> Statement:
        orders = self.select_orders("section_id, trade").format_select("work_orders")
        faults = self.gather_rows("faults", "section_id", self.find_window())
        joined = self.join_queries("trade", orders, faults, "section_id")
        return Statement(
            f"SELECT trade, count(*) FROM ({joined}) AS j GROUP BY trade", "work_orders"
        )

    def rewrite_orders_of_debtors_via_orders(self) -> Statement:
        orders = self.dialect.format_gather(self.select_orders("customer_id"))
        joined = self.join_queries(
            "customer_id",
            orders,
            self.select_debts().format_select("invoices"),
            "customer_id",
        )
        return Statement(f"SELECT count(*) FROM ({joined}) AS j", "invoices")

    def rewrite_orders_of_debtors_via_debtors(self) -> Statement:
        debtors = self.dialect.format_gather(
            self.select_debts()._replace(aggregates=())
        )
        return Statement(
            f"SELECT count(*) FROM work_orders WHERE {self.find_days('opened_on')} AND customer_id IN ({debtors})",
            "work_orders",
        )

    def rewrite_debtor_with_costly_order(self) -> Statement:
        residents = self.fetch_keys(
            "meter_registry", "customer_id", self.find_clause(r"postcode = \d+")
        )
        debtors = self.fetch_keys(
            "invoices",
            "customer_id",
            f"{residents} AND is_paid = 0 AND {self.find_cents('amount')}",
        )
        orders = f"SELECT customer_id FROM work_orders WHERE {debtors} AND {self.find_cents('cost')} LIMIT 1"
        return Statement(f"SELECT count(*) > 0 FROM ({orders}) AS w", "work_orders")


Rewrite = Callable[[Rewriter], Statement]


def list_rewrites(query_class: str, shape: str) -> list[Rewrite]:
    """Return each plan for a query. The list is empty if `shape` has no rewrite."""
    prefix = f"rewrite_{query_class if query_class == 'marginal' else shape}"
    return [
        method
        for name, method in vars(Rewriter).items()
        if name.partition("_via_")[0] == prefix
    ]
