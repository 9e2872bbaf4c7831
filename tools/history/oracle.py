"""Centralized evaluation of the workload's queries, in exact integer arithmetic."""

from collections import Counter, defaultdict
from math import prod
from typing import Any

from analytics_oracle import evaluate_relation_query
from analytics_workload import RELATIONS
from history import Change, Query, Row
from workload import CHAIN_BATCH, CHAIN_WEIGHTS, GROUP_COUNT, JOINS, ROUTED_TABLE


class JoinAggregate:
    """The row count and the sum of `summed_table` for each group of `grouping_table`."""

    def __init__(self, summed_table: str, grouping_table: str) -> None:
        self.summed_table = summed_table
        self.grouping_table = grouping_table
        self.key_counts: Counter[int] = Counter()
        self.key_sums: Counter[int] = Counter()
        self.key_groups: defaultdict[int, Counter[int]] = defaultdict(Counter)
        self.group_counts = [0] * GROUP_COUNT
        self.group_sums = [0] * GROUP_COUNT

    def add_row(self, table: str, key: int, amount: int, multiplicity: int) -> None:
        if table == self.grouping_table:
            group = amount % GROUP_COUNT
            self.key_groups[key][group] += multiplicity
            self.group_counts[group] += multiplicity * self.key_counts[key]
            self.group_sums[group] += multiplicity * self.key_sums[key]
        elif table == self.summed_table:
            self.key_counts[key] += multiplicity
            self.key_sums[key] += multiplicity * amount
            if self.key_counts[key] == 0:
                del self.key_counts[key]
            for group, row_count in self.key_groups[key].items():
                self.group_counts[group] += multiplicity * row_count
                self.group_sums[group] += multiplicity * row_count * amount


class Oracle:
    """Maintains the answers incrementally, because successive snapshots differ by few writes."""

    def __init__(self, node_count: int) -> None:
        self.variable_count = node_count + 1
        self.factor_weights: defaultdict[int, Counter[int]] = defaultdict(Counter)
        self.rows: dict[str, Counter[Row]] = {
            tables[-1]: Counter() for tables, _ in RELATIONS.values()
        }
        self.joins = {kind: JoinAggregate(*tables) for kind, tables in JOINS.items()}

    def apply_change(self, change: Change, sign: int) -> None:
        """Applies `change` if `sign` is 1, and reverts it if `sign` is -1."""
        if change.batch != CHAIN_BATCH and change.table != ROUTED_TABLE:
            for rows, multiplicity in ((change.added, sign), (change.removed, -sign)):
                for key, amount in rows:
                    self.add_row(change.table, key, amount, multiplicity)

    def add_row(self, table: str, key: int, amount: int, multiplicity: int) -> None:
        if table == "factors":
            self.factor_weights[key][amount] += multiplicity
        elif table in self.rows:
            self.rows[table][key, amount] += multiplicity
        for join in self.joins.values():
            join.add_row(table, key, amount, multiplicity)

    def evaluate_query(self, query: Query) -> list[list[Any]]:
        """Returns the rows that `query` tags as its answer."""
        if join := self.joins.get(query.kind):
            return [
                ["answer", str(group), count, join.group_sums[group], 0]
                for group, count in enumerate(join.group_counts)
                if count
            ]
        readings = self.joins["join"]
        if query.kind in RELATIONS:
            return evaluate_relation_query(
                query,
                list(self.rows[query.tables[-1]].elements()),
                readings.key_counts,
                readings.key_sums,
            )
        if query.kind == "distinct":
            return [["answer", "", len(readings.key_counts), 0, 0]]
        return self.compute_marginals(query) if query.kind == "marginals" else []

    def compute_marginals(self, query: Query) -> list[list[Any]]:
        """Runs the forward-backward algorithm. Python rounds a quotient of integers correctly."""
        states = (0, 1)
        weights = [
            [
                prod(self.factor_weights[2 * variable + state].elements())
                for state in states
            ]
            for variable in range(self.variable_count)
        ]
        for variable, state in query.evidence:
            weights[variable][1 - state] = 0
        forward, backward = [[1, 1]], [[1, 1]]
        for weight in weights[:-1]:
            forward.append(
                [
                    sum(
                        forward[-1][left] * weight[left] * CHAIN_WEIGHTS[left][right]
                        for left in states
                    )
                    for right in states
                ]
            )
        for weight in reversed(weights[1:]):
            backward.append(
                [
                    sum(
                        backward[-1][right] * weight[right] * CHAIN_WEIGHTS[left][right]
                        for right in states
                    )
                    for left in states
                ]
            )
        backward.reverse()
        rows: list[list[Any]] = []
        for variable in query.variables:
            products = [
                forward[variable][state]
                * weights[variable][state]
                * backward[variable][state]
                for state in states
            ]
            rows += [
                ["answer", f"v{variable}", state, 0, product / sum(products)]
                for state, product in enumerate(products)
            ]
        return rows
