"""Analysts' questions that are no plain join tree, each in several equivalent forms of SQL.

An idiom's Query is the join tree that moves the same keys and values, and gives its network time.
Its forms give the answer and DuckDB's time. The form that DuckDB usually runs fastest comes first.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace
from datetime import timedelta
from random import Random

from filters import add_predicate, exclude_written_rows, format_literal
from forms import list_join_conditions
from query import Aggregate, Column, Comparison, Join, Output, Query
from schema import DAY_COUNT, FIRST_DATE, Schema, Table
from shapes import list_key_columns
from sql_text import format_clause

CATEGORY = Column(0, "category")
DAY = Column(0, "event_date")


class IdiomFormatter:
    def __init__(self, query: Query, is_weighted: bool) -> None:
        self.query, self.is_weighted = query, is_weighted
        self.conditions = [
            condition
            for join in query.joins
            for condition in list_join_conditions(query, join)
        ]

    def format_sum(self, argument: str, atom: int) -> str:
        """Sums `argument` over the rows of `atom`."""
        copy_count = self.query.tables[atom].copy_count
        return f"sum({argument})" + f" * {copy_count}" * (
            self.is_weighted and copy_count > 1
        )

    def format_table(self, atom: int) -> str:
        return f"{self.query.tables[atom].name} t{atom}"

    def format_predicates(self, keyword: str, atom: int, *predicates: str) -> str:
        return format_clause(
            keyword, filter(None, [*predicates, self.query.filters.get(atom)]), " AND "
        )

    def format_source(self, atom: int, *predicates: str) -> str:
        return f"FROM {self.format_table(atom)}{self.format_predicates('WHERE', atom, *predicates)}"

    def format_left_join(self, right_side: str | None = None, *predicates: str) -> str:
        """`right_side` includes its ON clause, and is atom 1 by default."""
        right_side = right_side or self.format_table(1) + self.format_predicates(
            "ON", 1, *self.conditions
        )
        return f"FROM {self.format_table(0)} LEFT JOIN {right_side}{self.format_predicates('WHERE', 0, *predicates)}"

    def format_key(self, atom: int) -> str:
        return ", ".join(
            map(str, list_key_columns(atom, self.query.get_key(atom, 1 - atom)))
        )

    def format_calendar(self) -> str:
        assert self.query.calendar
        first, last = self.query.calendar
        return f"(SELECT instant::date AS day FROM generate_series(TIMESTAMP '{first}', TIMESTAMP '{last}', INTERVAL '1 day') AS series(instant)) calendar"

    def format_scalar_forms(self, subquery: str) -> dict[str, str]:
        """The forms that give each row of atom 0 the `value` of a correlated subquery."""
        return {
            "correlated": f"SELECT t0.category, ({subquery}) AS value {self.format_source(0)}",
            "lateral": f"SELECT t0.category, value {self.format_left_join(f'LATERAL ({subquery}) matched ON true')}",
        }

    def format_totals(self) -> dict[str, str]:
        """A total for each dimension row, also for one without facts."""
        total, key = f"{self.format_sum('t1.amount', 1)} AS value", self.format_key(1)
        grouped = f"(SELECT {key}, {total} {self.format_source(1)} GROUP BY {key}) t1 ON {' AND '.join(self.conditions)}"
        forms = {
            "grouped": f"SELECT t0.category, value {self.format_left_join(grouped)}",
            "left_join": f"SELECT t0.category, {total} {self.format_left_join()} GROUP BY {self.format_key(0)}, t0.category",
        } | self.format_scalar_forms(
            f"SELECT {total} {self.format_source(1, *self.conditions)}"
        )
        return {
            name: f"WITH totals AS ({rows}) SELECT category, count(*), count(value), max(value) FROM totals GROUP BY category"
            for name, rows in forms.items()
        }

    def format_unmatched(self) -> dict[str, str]:
        """The dimension rows without facts."""
        matches = self.format_source(1, *self.conditions)
        sources = {
            "not_exists": self.format_source(0, f"NOT EXISTS (SELECT 1 {matches})"),
            "left_join": self.format_left_join(None, "t1.amount IS NULL"),
            "correlated": self.format_source(0, f"(SELECT count(*) {matches}) = 0"),
        }
        return {
            name: f"SELECT t0.category, count(*) {source} GROUP BY t0.category"
            for name, source in sources.items()
        }

    def format_daily_values(self) -> dict[str, str]:
        """A sum or a distinct count for each day of a calendar."""
        values, calendar = self.query.output.values, self.format_calendar()
        value = (
            f"count(DISTINCT {values[0]})"
            if values
            else self.format_sum("t0.amount", 0)
        )
        grouped = (
            f"SELECT {DAY}, {value} AS value {self.format_source(0)} GROUP BY {DAY}"
        )
        return {
            "grouped": f"WITH daily AS ({grouped}) SELECT day, coalesce(value, 0) FROM {calendar} LEFT JOIN daily ON event_date = day",
            "left_join": f"SELECT day, coalesce({value}, 0) FROM {calendar} LEFT JOIN {self.format_rows_of_day('ON')} GROUP BY day",
            "correlated": f"SELECT day, (SELECT coalesce({value}, 0) FROM {self.format_rows_of_day('WHERE')}) FROM {calendar}",
        }

    def format_empty_days(self) -> dict[str, str]:
        """The days of a calendar without rows."""
        days = f"SELECT day FROM {self.format_calendar()}"
        return {
            "except": f"{days} EXCEPT SELECT {DAY} {self.format_source(0)}",
            "not_exists": f"{days} WHERE NOT EXISTS (SELECT 1 FROM {self.format_rows_of_day('WHERE')})",
            "left_join": f"{days} LEFT JOIN {self.format_rows_of_day('ON')} WHERE {DAY} IS NULL",
        }

    def format_rows_of_day(self, keyword: str) -> str:
        """The join with the calendar takes the place of the predicate on its range."""
        predicates = self.format_predicates(keyword, 0).removesuffix(
            format_calendar_range(self.query)
        )
        return f"{self.format_table(0)}{predicates}{DAY} = day"

    def format_reconciliation(self) -> dict[str, str]:
        """Compares two tables' totals for each key that either has."""
        keys = [
            list_key_columns(atom, self.query.get_key(atom, 1 - atom))
            for atom in (0, 1)
        ]
        names = ", ".join(f"key{index}" for index in range(len(keys[0])))
        definitions = ", ".join(
            f"side{atom} ({names}, total{atom}) AS (SELECT {self.format_key(atom)}, {self.format_sum(f't{atom}.amount', atom)}"
            f" {self.format_source(atom)} GROUP BY {self.format_key(atom)})"
            for atom in (0, 1)
        )
        pairs = {
            "full_join": f"SELECT total0, total1 FROM side0 FULL JOIN side1 USING ({names})",
            "union": f"SELECT sum(total0) AS total0, sum(total1) AS total1 FROM (SELECT {names}, total0, NULL AS total1 FROM side0"
            f" UNION ALL SELECT {names}, NULL, total1 FROM side1) sides GROUP BY {names}",
            "left_joins": f"SELECT total0, total1 FROM side0 LEFT JOIN side1 USING ({names})"
            f" UNION ALL SELECT total0, total1 FROM side1 LEFT JOIN side0 USING ({names}) WHERE total0 IS NULL",
        }
        return {
            name: f"WITH {definitions} SELECT count(*), count(total0), count(total1), sum(abs(total0 - total1)) FROM ({rows}) pairs"
            for name, rows in pairs.items()
        }

    def format_as_of(self) -> dict[str, str]:
        """Joins each row of atom 0 with the latest row of atom 1 that is not after it."""
        key = self.format_key(1)
        next_date = f"lead(t1.event_date, 1, DATE '9999-12-31') OVER (PARTITION BY {key} ORDER BY t1.event_date, t1.amount)"
        periods = (
            f"(SELECT {key}, t1.event_date, t1.amount AS value, {next_date} AS next_date {self.format_source(1)}) t1"
            f" ON {' AND '.join(self.conditions)} AND {DAY} < next_date"
        )
        forms = {
            "periods": f"SELECT t0.category, value {self.format_left_join(periods)}"
        } | self.format_scalar_forms(
            f"SELECT t1.amount AS value {self.format_source(1, *self.conditions)} ORDER BY t1.event_date DESC, t1.amount DESC LIMIT 1"
        )
        return {
            name: f"SELECT category, {self.format_sum('value', 0)} FROM ({rows}) latest GROUP BY category"
            for name, rows in forms.items()
        }


def format_calendar_range(query: Query) -> str:
    assert query.calendar
    return f"{DAY} BETWEEN {' AND '.join(map(format_literal, query.calendar))}"


def draw_calendar(random: Random, query: Query) -> Query:
    day_count = query.output.parameter
    first = FIRST_DATE + timedelta(random.randrange(DAY_COUNT - day_count + 1))
    query = replace(query, calendar=(first, first + timedelta(day_count - 1)))
    return add_predicate(query, 0, format_calendar_range(query))


def restrict_both_sides(_: Random, query: Query) -> Query:
    """A full join preserves both atoms, and treats NULL keys otherwise than GROUP BY does."""
    for atom in (0, 1):
        column = list_key_columns(atom, query.get_key(atom, 1 - atom))[0]
        query = add_predicate(
            exclude_written_rows(query, atom), atom, f"{column} IS NOT NULL"
        )
    return query


@dataclass(frozen=True)
class Idiom:
    formatter: Callable[[IdiomFormatter], dict[str, str]]
    add_predicates: Callable[[Random, Query], Query] = lambda _, query: query

    def format_forms(self, query: Query, is_weighted: bool) -> dict[str, str]:
        """With `is_weighted`, the SQL is for DuckDB's tables, and multiplies by their copy_count."""
        return self.formatter(IdiomFormatter(query, is_weighted))


IDIOMS = {
    "totals": Idiom(IdiomFormatter.format_totals),
    "unmatched": Idiom(IdiomFormatter.format_unmatched),
    "daily": Idiom(IdiomFormatter.format_daily_values, draw_calendar),
    "empty_days": Idiom(IdiomFormatter.format_empty_days, draw_calendar),
    "reconciliation": Idiom(IdiomFormatter.format_reconciliation, restrict_both_sides),
    "as_of": Idiom(IdiomFormatter.format_as_of),
}


def draw_join(
    random: Random, schema: Schema, is_from_dimension: bool, kind: str
) -> tuple[list[Table], list[Join]]:
    """Joins a fact table to another one, or to a dimension, which is mostly a pinned one."""
    choices = [
        ([left, right], [Join(0, left_key, 1, right_key, kind)])
        for left in schema.tables
        if left.is_dimension() == is_from_dimension
        for left_key in (left.keys[:1] if is_from_dimension else left.keys)
        for right in schema.tables
        if right is not left and not right.is_dimension()
        for right_key in right.keys
        if right_key.entity == left_key.entity
    ]
    weights = [
        3 if is_from_dimension and tables[0].placement == "pinned" else 1
        for tables, _ in choices
    ]
    return random.choices(choices, weights)[0]


def draw_idiom(random: Random, schema: Schema) -> Query:
    name = random.choice(list(IDIOMS))
    amounts = (Column(0, "amount"), Column(1, "amount"))
    comparisons = []
    match name:
        case "daily" | "empty_days":
            tables = [
                random.choice(
                    [table for table in schema.tables if not table.is_dimension()]
                )
            ]
            joins: list[Join] = []
            output = Output(
                "aggregate",
                [DAY],
                [],
                [Aggregate("sum", amounts[:1])],
                random.choice([7, 30, 90]),
            )
            if name == "daily" and random.random() < 0.5:
                key = list_key_columns(0, random.choice(tables[0].keys))
                output = replace(
                    output, kind="distinct_count", values=key[:1], aggregates=[]
                )
        case "totals":
            tables, joins = draw_join(random, schema, True, "left")
            output = Output(
                "aggregate", [CATEGORY], [], [Aggregate("sum", amounts[1:])]
            )
        case "unmatched":
            tables, joins = draw_join(random, schema, True, "anti")
            output = Output("aggregate", [CATEGORY], [], [Aggregate("count")])
        case "reconciliation":
            tables, joins = draw_join(random, schema, False, "inner")
            output = Output(
                "top_groups",
                list_key_columns(0, joins[0].parent_key),
                [],
                [Aggregate("sum", amounts)],
            )
        case _:
            tables, joins = draw_join(random, schema, False, "left")
            comparisons = [Comparison(Column(1, "event_date"), "<=", DAY)]
            output = Output(
                "aggregate", [CATEGORY], [], [Aggregate("max", amounts[1:])]
            )
    return Query(name, tables, joins, comparisons, output, {})
