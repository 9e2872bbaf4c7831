"""Draws the joins and the output of a query."""

import itertools
from dataclasses import replace
from random import Random

from query import COUNT_ROWS, Aggregate, Column, Comparison, Join, Output, Query
from schema import Key, Schema, Table

SHAPES = ["path", "star", "snowflake", "cycle", "self_join"]
TABLE_COUNT_WEIGHTS = {2: 24, 3: 28, 4: 20, 5: 12, 6: 8, 7: 4, 8: 4}
OUTPUT_WEIGHTS = {
    "exists": 12,
    "aggregate": 36,
    "distinct_count": 12,
    "top_groups": 10,
    "top_rows": 10,
    "percentile": 6,
    "percentile_per_key": 3,
    "latest_row": 4,
    "gaps": 3,
    "ranked_groups": 4,
}


class ShapeGenerator:
    def __init__(self, random: Random, schema: Schema) -> None:
        self.random = random
        self.schema = schema

    def draw_query(self) -> Query:
        random = self.random
        shape = random.choice(SHAPES)
        while True:
            [table_count] = random.choices(
                list(TABLE_COUNT_WEIGHTS), list(TABLE_COUNT_WEIGHTS.values())
            )
            tables, joins = self.draw_tree(shape, table_count)
            comparisons = self.close_cycle(tables, joins) if shape == "cycle" else []
            if comparisons or shape != "cycle":
                break
        query = Query(shape, tables, joins, comparisons, Output("exists"), {})
        self.draw_join_kinds(query)
        while random.random() < 0.25:
            comparisons.append(self.draw_comparison(query))
        if random.random() < 0.15:
            comparisons += self.draw_time_range(random.choice(query.joins))
        return replace(query, output=self.draw_output(query))

    def draw_tree(self, shape: str, table_count: int) -> tuple[list[Table], list[Join]]:
        all_tables = self.schema.tables
        tables = self.random.choices(
            all_tables, [1 if table.is_dimension() else 5 for table in all_tables]
        )
        joins: list[Join] = []
        for child in range(1, table_count):
            used_keys = {(join.parent, join.parent_key) for join in joins}
            used_keys |= {(join.child, join.child_key) for join in joins}
            parents = {"star": [0], "path": [child - 1], "cycle": [child - 1]}.get(
                shape, range(child)
            )
            targets = tables if shape == "self_join" and child == 1 else all_tables
            candidates = [
                (table, Join(parent, parent_key, child, key))
                for parent in parents
                for parent_key in tables[parent].keys
                for table in targets
                for key in table.keys
                if key.entity == parent_key.entity
            ]
            weights = []
            for table, join in candidates:
                is_lookup = join.child_key.distribution == "primary"
                is_expansion = join.parent_key.distribution == "primary"
                weight = 1.0 if is_expansion else 0.5
                if is_lookup:
                    weight = (
                        0.01
                        if is_expansion
                        else 20
                        if shape in ("star", "snowflake")
                        else 3
                    )
                weight *= 0.05 if (join.parent, join.parent_key) in used_keys else 1
                weights.append(weight * (0.1 if table in tables else 1))
            [(table, join)] = self.random.choices(candidates, weights)
            tables.append(table)
            joins.append(join)
        return tables, joins

    def close_cycle(self, tables: list[Table], joins: list[Join]) -> list[Comparison]:
        """Equates two keys that the tree leaves independent. Returns [] if there are none."""
        variables = {
            (atom, key): (atom, key)
            for atom, table in enumerate(tables)
            for key in table.keys
        }
        for join in joins:
            variables[join.child, join.child_key] = variables[
                join.parent, join.parent_key
            ]
        pairs = [
            (left, right)
            for left, right in itertools.combinations(variables, 2)
            if left[1].entity == right[1].entity
            and right[0] - left[0] >= 2
            and variables[right] == right
        ]
        if not pairs:
            return []
        sides = [list_key_columns(*side) for side in self.random.choice(pairs)]
        return [
            Comparison(left, "=", right) for left, right in zip(*sides, strict=True)
        ]

    def draw_join_kinds(self, query: Query) -> None:
        cycle_atoms = {
            atom for comparison in query.comparisons for atom in comparison.get_atoms()
        }
        for index, join in enumerate(query.joins):
            subtree = query.collect_subtree(join.child, join.parent)
            if self.random.random() < 0.15 and subtree.isdisjoint(cycle_atoms):
                is_outer_leaf = len(subtree) == 1 and join.parent in query.list_atoms(
                    ("inner",)
                )
                kinds = ["semi", "anti"] + ["left", "left"] * is_outer_leaf
                query.joins[index] = replace(join, kind=self.random.choice(kinds))

    def draw_comparison(self, query: Query) -> Comparison:
        pairs = list(itertools.combinations(query.list_atoms(("inner",)), 2))
        left, right = self.random.choice(
            pairs + [(join.parent, join.child) for join in query.joins]
        )
        name, operator = self.random.choice(
            [
                ("category", "="),
                ("label", "="),
                ("event_date", "="),
                ("event_date", "<"),
                ("grade", "<>"),
                ("amount", ">"),
            ]
        )
        return Comparison(Column(left, name), operator, Column(right, name))

    def draw_time_range(self, join: Join) -> list[Comparison]:
        """One side's date is in the other's validity period, or in a band after its date."""
        point, period = self.random.sample([join.parent, join.child], 2)
        day, start = Column(point, "event_date"), Column(period, "event_date")
        upper_bounds = [
            Comparison(day, "<", Column(period, "end_date")),
            Comparison(day, "<=", start, self.random.choice([1, 3, 7])),
        ]
        return [Comparison(day, ">=", start), self.random.choice(upper_bounds)]

    def draw_output(self, query: Query) -> Output:
        random = self.random
        atoms = query.list_atoms(("inner", "left"))

        def draw_columns(names: list[str], count: int) -> list[Column]:
            return random.sample(
                [Column(atom, name) for atom in atoms for name in names], count
            )

        def draw_sum(names: list[str]) -> Aggregate:
            factor_atoms = random.sample(
                atoms, min(len(atoms), random.choice([1, 1, 2, 2, 3]))
            )
            return Aggregate(
                "sum",
                tuple(Column(atom, random.choice(names)) for atom in factor_atoms),
            )

        [kind] = random.choices(list(OUTPUT_WEIGHTS), list(OUTPUT_WEIGHTS.values()))
        groups = draw_columns(["category", "grade"], 2)
        if random.random() < 0.3:
            groups[:1] = draw_columns(["label", "event_date"], 1)
        optional_group = groups[: random.randint(0, 1)]
        atom = random.choice(query.list_atoms(("inner",)))
        key = list_key_columns(atom, random.choice(query.tables[atom].keys))
        exact_sum = draw_sum(["amount", "price"])
        limit = random.choice([1, 10, 10, 100])
        match kind:
            case "aggregate":
                function = random.choice(["min", "max", "avg", "count"])
                other = Aggregate(
                    function, tuple(draw_columns(["amount", "price", "ratio"], 1))
                )
                any_sum = draw_sum(["ratio"]) if random.random() < 0.15 else exact_sum
                aggregates = random.sample(
                    [COUNT_ROWS, any_sum, other], random.randint(1, 3)
                )
                return Output(
                    kind, groups[: random.choice([0, 1, 1, 2])], [], aggregates
                )
            case "distinct_count":
                return Output(
                    kind,
                    optional_group,
                    random.choice([key[:1], draw_columns(["code", "label"], 1)]),
                )
            case "top_groups":
                return Output(
                    kind, key, [], [random.choice([COUNT_ROWS, exact_sum])], limit
                )
            case "ranked_groups":
                return Output(kind, groups[::-1], [], [exact_sum], 3)
            case "top_rows":
                order = Column(atom, random.choice(["amount", "price", "event_date"]))
                return Output(
                    kind,
                    [],
                    [order, *key, *draw_columns(["code", "label"], 1)],
                    [],
                    limit,
                )
            case "percentile" | "percentile_per_key":
                values = draw_columns(["amount", "price"], 1)
                return Output(
                    kind,
                    optional_group if kind == "percentile" else key,
                    values,
                    [],
                    random.choice([25, 50, 75]),
                )
            case "latest_row":
                return Output(kind, key, [Column(0, "event_date"), Column(0, "amount")])
            case "gaps":
                return Output(
                    kind, key, [Column(0, "event_date")], [], random.choice([1, 7, 60])
                )
        return Output(kind)


def list_key_columns(atom: int, key: Key) -> list[Column]:
    return [Column(atom, name) for name in key.list_columns()]
