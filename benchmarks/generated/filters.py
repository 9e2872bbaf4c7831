"""Draws filters. A template belongs to a query's shape, and its literals to one submission."""

import math
from dataclasses import dataclass, replace
from datetime import date
from random import Random
from typing import Any

from query import Query
from schema import STATUSES, WRITE_DATE, draw_log_uniform

Row = dict[str, Any]


@dataclass(frozen=True)
class FilterTemplate:
    atom: int
    kind: str
    columns: list[str]
    # The fraction of rows that a range keeps.
    fraction: float


def draw_templates(random: Random, query: Query) -> list[FilterTemplate]:
    """At most one atom may keep as little as one row, so that most answers have rows."""
    templates = []
    main_atom = random.randrange(len(query.tables))
    is_selective = random.random() < 0.55
    for atom, table in enumerate(query.tables):
        if random.random() > (0.9 if atom == main_atom else 0.25):
            continue
        choices = [
            ("range", [name])
            for name in ["event_date", "event_date", "amount", "price"]
        ]
        choices += [("equal", ["category"]), ("equal", ["category", "grade"])]
        choices += [(random.choice(["prefix", "substring"]), ["label"])]
        choices += [
            random.choice(
                [("unequal", ["category"]), ("either", ["category", "label"])]
            )
        ]
        minimum = 0.05
        if atom == main_atom and is_selective:
            minimum = 1 / table.row_count
            choices += [
                ("equal", random.choice(table.keys).list_columns()),
                ("equal", ["code"]),
            ]
            choices += [
                ("list", [random.choice(["code", "label"])]),
                ("equal", ["event_date", "category"]),
                ("rare", ["status"]),
                ("rare", ["status"]),
            ]
        templates.append(
            FilterTemplate(
                atom, *random.choice(choices), draw_log_uniform(random, minimum, 1)
            )
        )
    return templates


def format_literal(value: object) -> str:
    if isinstance(value, date):
        return f"DATE '{value}'"
    return f"'{value}'" if isinstance(value, str) else str(value)


def add_predicate(query: Query, atom: int, predicate: str) -> Query:
    text = (
        f"{query.filters[atom]} AND {predicate}" if atom in query.filters else predicate
    )
    return replace(query, filters=query.filters | {atom: text})


def exclude_written_rows(query: Query, atom: int) -> Query:
    """Written rows join only with each other, so a predicate on one preserved atom removes them all."""
    if not query.tables[atom].list_growing_keys() or "event_date" in query.filters.get(
        atom, ""
    ):
        return query
    return add_predicate(
        query, atom, f"t{atom}.event_date < {format_literal(WRITE_DATE)}"
    )


def draw_predicate(random: Random, template: FilterTemplate, sample: list[Row]) -> str:
    """Takes the literals from `sample`, so frequent values are drawn more often."""
    row, name = random.choice(sample), template.columns[0]
    column = f"t{template.atom}.{name}"
    match template.kind:
        case "range":
            values = sorted(row[name] for row in sample)
            length = math.ceil(template.fraction * len(values))
            start = random.randint(0, len(values) - length)
            return f"{column} BETWEEN {format_literal(values[start])} AND {format_literal(values[start + length - 1])}"
        case "list":
            return f"{column} IN ({', '.join(format_literal(row[name]) for row in random.choices(sample, k=4))})"
        case "prefix":
            return f"{column} LIKE '{row[name].split()[0]}%'"
        case "substring":
            return f"{column} LIKE '% {row[name].split()[1]} %'"
        case "rare":
            return f"{column} = {format_literal(random.choice(STATUSES[1:]))}"
        case "unequal":
            return f"{column} <> {format_literal(row[name])}"
    terms = [
        f"t{template.atom}.{name} "
        + ("IS NULL" if row[name] is None else f"= {format_literal(row[name])}")
        for name in template.columns
    ]
    return (
        f"({' OR '.join(terms)})" if template.kind == "either" else " AND ".join(terms)
    )
