"""Centralized evaluation of the relations in analytics_workload.py."""

from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Any

from analytics_workload import SPILLED_COPY_COUNT
from history import Query, Row
from workload import GROUP_COUNT, NODE_KEY_STRIDE

Partial = tuple[int, int, int]
"""A number that selects a group, a row count and a sum of amounts."""


def number_rows(rows: Iterable[Row]) -> Iterator[Partial]:
    """Numbers the rows of each key by ascending amount."""
    previous_key, number = None, 0
    for key, amount in sorted(rows):
        previous_key, number = key, number + 1 if key == previous_key else 1
        yield number, 1, amount


def list_partials(
    query: Query, rows: list[Row], counts: Counter[int], sums: Counter[int]
) -> Iterable[Partial]:
    divisor, remainder = query.literals
    match query.kind:
        case "top_rows":
            amounts = sorted((amount for _, amount in rows), reverse=True)
            return [
                (amount, 1, amount) for amount in amounts[remainder:][: divisor * 100]
            ]
        case "filtered_join":
            selected = [
                (key + amount % 2 * NODE_KEY_STRIDE, amount)
                for key, amount in rows
                if amount % divisor == remainder
            ]
            return [(amount, counts[key], sums[key]) for key, amount in selected]
        case "misestimated_join":
            return [
                (amount, counts[key], sums[key] + counts[key] * amount)
                for key, amount in rows
            ]
        case "left_join":
            return [
                (amount + remainder, counts[key], sums[key])
                if key in counts
                else (amount + remainder, 1, 1)
                for key, amount in rows
            ]
        case "anti_join":
            return [
                (amount + remainder, 1, amount)
                for key, amount in rows
                if key not in counts
            ]
        case "key_window":
            return [
                (number + remainder, 1, amount)
                for number, _, amount in number_rows(rows)
            ]
        case "spilling_groups":
            return [
                (amount + remainder, SPILLED_COPY_COUNT, SPILLED_COPY_COUNT * amount)
                for number, _, amount in number_rows(rows)
                if number == 1
            ]
        case "shuffled_window":
            return number_rows(
                (amount // 64 % 1000, amount)
                for _, amount in rows
                if amount % divisor <= remainder // 2
            )
    raise ValueError(f"unknown kind of query: {query.kind}")


def evaluate_relation_query(
    query: Query, rows: list[Row], counts: Counter[int], sums: Counter[int]
) -> list[list[Any]]:
    """`rows` are those of the last table of `query`. `counts` and `sums` aggregate `readings` by key, without zero counts."""
    group_counts, group_sums = [0] * GROUP_COUNT, [0] * GROUP_COUNT
    for number, row_count, amount in list_partials(query, rows, counts, sums):
        group_counts[number % GROUP_COUNT] += row_count
        group_sums[number % GROUP_COUNT] += amount
    return [
        ["answer", str(group), row_count, group_sums[group], 0]
        for group, row_count in enumerate(group_counts)
        if row_count
    ]
