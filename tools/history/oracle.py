"""Centralized evaluation of the workload's queries, in exact integer arithmetic."""

from collections import Counter, defaultdict
from math import prod
from typing import Any

from history import Change, Query
from workload import CHAIN_BATCH, CHAIN_WEIGHTS, GROUP_COUNT


class Oracle:
    """Maintains the answers incrementally, because successive snapshots differ by few writes."""

    def __init__(self, node_count: int) -> None:
        self.variable_count = node_count + 1
        self.reading_counts: Counter[int] = Counter()
        self.reading_sums: Counter[int] = Counter()
        self.meter_groups: defaultdict[int, Counter[int]] = defaultdict(Counter)
        self.factor_weights: defaultdict[int, Counter[int]] = defaultdict(Counter)
        self.join_counts = [0] * GROUP_COUNT
        self.join_sums = [0] * GROUP_COUNT

    def apply_change(self, change: Change, sign: int) -> None:
        """Applies `change` if `sign` is 1, and reverts it if `sign` is -1."""
        if change.batch != CHAIN_BATCH:
            for rows, multiplicity in ((change.added, sign), (change.removed, -sign)):
                for key, amount in rows:
                    self.add_row(change.table, key, amount, multiplicity)

    def add_row(self, table: str, key: int, amount: int, multiplicity: int) -> None:
        if table == "factors":
            self.factor_weights[key][amount] += multiplicity
        elif table == "meters":
            group = amount % GROUP_COUNT
            self.meter_groups[key][group] += multiplicity
            self.join_counts[group] += multiplicity * self.reading_counts[key]
            self.join_sums[group] += multiplicity * self.reading_sums[key]
        else:
            self.reading_counts[key] += multiplicity
            self.reading_sums[key] += multiplicity * amount
            if self.reading_counts[key] == 0:
                del self.reading_counts[key]
            for group, meter_count in self.meter_groups[key].items():
                self.join_counts[group] += multiplicity * meter_count
                self.join_sums[group] += multiplicity * meter_count * amount

    def evaluate_query(self, query: Query) -> list[list[Any]]:
        """Returns the rows that `query` tags as its answer."""
        if query.kind == "join":
            return [
                ["answer", str(group), count, self.join_sums[group], 0]
                for group, count in enumerate(self.join_counts)
                if count
            ]
        if query.kind == "distinct":
            return [["answer", "", len(self.reading_counts), 0, 0]]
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
