"""Writes a join tree in several equivalent forms of SQL.

plain      JOIN, LEFT JOIN, EXISTS and NOT EXISTS
cte        each filtered table is a CTE
union      the largest table is a UNION ALL of its earlier and its later rows
outer      inner and anti joins are a LEFT JOIN with a test for NULL
subquery   semi and anti joins are IN, or a correlated count
lateral    the last join of each block is a LATERAL subquery
"""

from datetime import timedelta

from filters import format_literal
from query import Aggregate, Join, Query
from schema import DAY_COUNT, FIRST_DATE
from shapes import list_key_columns
from sql_text import format_clause, format_output

TREE_FORMS = ["plain", "cte", "union", "outer", "subquery", "lateral"]
UNION_SPLIT_DATE = format_literal(FIRST_DATE + timedelta(DAY_COUNT // 2))


def format_tree_forms(query: Query) -> dict[str, str]:
    """Leaves out a form whose text equals that of an earlier one."""
    names: dict[str, str] = {}
    for form in TREE_FORMS:
        names.setdefault(format_query(query, form), form)
    return {form: sql for sql, form in names.items()}


def format_aggregate(aggregate: Aggregate) -> str:
    return f"{aggregate.function}({' * '.join(map(str, aggregate.factors)) or '*'})"


def format_query(query: Query, form: str = "plain") -> str:
    source = BlockFormatter(query, form).format_block(0, [])
    definitions = (
        f"filtered{atom} AS (SELECT * FROM {query.tables[atom].name} t{atom} WHERE {predicate})"
        for atom, predicate in query.filters.items()
        if form == "cte"
    )
    return f"{format_clause('WITH', definitions)} {format_output(query, source, str, format_aggregate)}".strip()


def list_join_conditions(query: Query, join: Join) -> list[str]:
    pairs = zip(
        join.child_key.list_columns(), join.parent_key.list_columns(), strict=True
    )
    return [
        f"t{join.child}.{child} = t{join.parent}.{parent}" for child, parent in pairs
    ] + [
        comparison.format_sql()
        for comparison in query.comparisons
        if max(comparison.get_atoms()) == join.child
    ]


class BlockFormatter:
    def __init__(self, query: Query, form: str) -> None:
        self.query, self.form = query, form

    def list_filters(self, atom: int) -> list[str]:
        filters = self.query.filters
        return [filters[atom]] if atom in filters and self.form != "cte" else []

    def format_table(self, atom: int) -> str:
        tables = self.query.tables
        name = tables[atom].name
        if self.form == "cte" and atom in self.query.filters:
            name = f"filtered{atom}"
        elif self.form == "union" and atom == tables.index(
            max(tables, key=lambda table: table.row_count)
        ):
            branches = (
                f"SELECT * FROM {name} WHERE event_date {operator} {UNION_SPLIT_DATE}"
                for operator in ("<", ">=")
            )
            name = f"({' UNION ALL '.join(branches)})"
        return f"{name} t{atom}"

    def format_block(self, first_atom: int, correlations: list[str]) -> str:
        """Returns the FROM and WHERE clauses of the query, or of one of its subqueries."""
        query = self.query
        atoms = query.list_atoms(("inner",), first_atom)
        last_atom = query.list_atoms(("inner", "left"), first_atom)[-1]
        text = f"FROM {self.format_table(first_atom)}"
        predicates = correlations + [
            predicate for atom in atoms for predicate in self.list_filters(atom)
        ]
        for join in (join for join in query.joins if join.parent in atoms):
            is_leaf = not query.list_children(join.child, join.parent)
            tests_null = self.form == "outer" and (
                join.kind == "inner" or join.kind == "anti" and is_leaf
            )
            if tests_null:
                key = list_key_columns(join.child, join.child_key)[0]
                predicates.append(
                    f"{key} IS {'NOT NULL' if join.kind == 'inner' else 'NULL'}"
                )
            elif join.kind in ("semi", "anti"):
                predicates.append(self.format_subquery(join))
                continue
            conditions = list_join_conditions(query, join)
            if join.kind != "inner":
                conditions += self.list_filters(join.child)
            table, condition = self.format_table(join.child), " AND ".join(conditions)
            if self.form == "lateral" and join.child == last_atom:
                table, condition = (
                    f"LATERAL (SELECT * FROM {table} WHERE {condition}) t{join.child}",
                    "true",
                )
            operator = "LEFT JOIN" if tests_null or join.kind == "left" else "JOIN"
            text += f" {operator} {table} ON {condition}"
        return text + format_clause("WHERE", predicates, " AND ")

    def format_subquery(self, join: Join) -> str:
        conditions = list_join_conditions(self.query, join)
        block, is_semi = self.format_block(join.child, conditions), join.kind == "semi"
        if self.form != "subquery":
            return f"{'EXISTS' if is_semi else 'NOT EXISTS'} (SELECT 1 {block})"
        if is_semi and len(conditions) == len(join.child_key.list_columns()):
            outer = ", ".join(map(str, list_key_columns(join.parent, join.parent_key)))
            inner = ", ".join(map(str, list_key_columns(join.child, join.child_key)))
            return f"({outer}) IN (SELECT {inner} {self.format_block(join.child, [])})"
        return f"(SELECT count(*) {block}) {'>' if is_semi else '='} 0"
