#!/usr/bin/env python3
"""Summarizes measurements. As a command, it pools the results.json files of several runs."""

import json
import math
import sys
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import asdict, replace
from pathlib import Path

from bundle import INTERACTIVE_REFERENCE_SECONDS
from measure import Measurement

MIN_DUCKDB_SECONDS = 0.1
MAX_PREDICTION_FACTOR = 3
MAX_REFERENCE_FACTOR = 3
# Release 0.1.0 prints whole rounds.
BOUND_ROUNDING = 0.5
PHASE_TITLES = {
    "first": "First run of a shape",
    "new_literals": "Repeated shape with new literals",
    "forms": "Equivalent forms of the first runs, without the content cache",
    "open_loop": "Reference time under 1 s, 30 queries a minute",
    "burst": "Reference time under 1 s, all at once",
}
# A title, and the factor and seconds by which a latency may exceed its comparison_seconds.
COMPARISONS = {
    "first": ("latency over that of the run with new literals", 2.0, 0.3),
    "forms": ("latency over that of the fastest form", 1.5, 0.2),
}


def get_percentile(values: list[float], fraction: float) -> float:
    """By nearest rank."""
    return sorted(values)[math.ceil(fraction * len(values)) - 1]


def format_distribution(values: Iterable[float]) -> str:
    ordered = sorted(values)
    fractions = {"median": 0.5, "p90": 0.9, "p99": 0.99, "max": 1} if ordered else {}
    parts = [
        f"{name} {get_percentile(ordered, fraction):.2f}"
        for name, fraction in fractions.items()
    ]
    return ", ".join([*parts, f"n = {len(ordered)}"])


def format_line(item: Measurement) -> str:
    query = item.query
    text = f"{query['id']:7} {query['class']:30} {query.get('form', ''):10} {item.elapsed_seconds:6.2f} s"
    if "reference_seconds" in query:
        text += f" {item.get_ratio():6.1f}x (network {query['network_seconds']:.2f} + DuckDB {query['duckdb_seconds']:.2f})"
    if item.busiest_node:
        text += f" cpu {item.cpu_seconds:.2f} on {item.busiest_node},"
    return f"{text} rounds {item.rounds or 0:.0f}, attempts {item.attempt_count}: {item.outcome[:100]}"


def format_details(item: Measurement) -> str:
    steps = [f"Reference walk: {step}" for step in item.query.get("walk", [])]
    return "\n".join(
        [
            format_line(item),
            f"On {item.query['node']}: {item.query['sql']}",
            *steps,
            item.plan,
            "",
        ]
    )


def summarize_references(items: list[Measurement]) -> Iterator[str]:
    interactive = (
        item.get_latency()
        for item in items
        if item.query["reference_seconds"] < INTERACTIVE_REFERENCE_SECONDS
    )
    yield f"the same where the reference time is under {INTERACTIVE_REFERENCE_SECONDS} s: {format_distribution(interactive)}"
    yield f"latency over reference time: {format_distribution(item.get_ratio() for item in items)}"
    slow_count = sum(item.get_ratio() > MAX_REFERENCE_FACTOR for item in items)
    yield f"above {MAX_REFERENCE_FACTOR}x the reference time: {slow_count} of {len(items)} ({slow_count / len(items):.0%})"
    cpu_ratios = [
        item.cpu_seconds / item.query["duckdb_seconds"]
        if item.outcome == "exact"
        else math.inf
        for item in items
        if item.busiest_node and item.query["duckdb_seconds"] >= MIN_DUCKDB_SECONDS
    ]
    if cpu_ratios:
        yield f"busiest node's CPU over DuckDB's: {format_distribution(cpu_ratios)}"


def summarize_comparison(
    items: list[Measurement], title: str, factor: float, slack_seconds: float
) -> Iterator[str]:
    yield f"{title}: {format_distribution(item.get_latency() / item.comparison_seconds for item in items)}"
    slow = [
        item.query["id"]
        for item in items
        if item.get_latency() > factor * item.comparison_seconds + slack_seconds
    ]
    yield f"above {factor}x plus {slack_seconds} s of that: {len(slow)} of {len(items)} {' '.join(slow)}"


def summarize_predictions(items: list[Measurement]) -> Iterator[str]:
    ratios = [item.predicted_seconds / item.elapsed_seconds for item in items]
    accurate_count = sum(
        1 / MAX_PREDICTION_FACTOR <= ratio <= MAX_PREDICTION_FACTOR for ratio in ratios
    )
    yield f"predicted over measured time: {format_distribution(ratios)}"
    yield f"predictions within {MAX_PREDICTION_FACTOR}x: {accurate_count} of {len(ratios)}"
    yield f"printed bounds above the measured rounds: {sum(item.bound_rounds > item.rounds + BOUND_ROUNDING for item in items)}"


def summarize_phase(items: list[Measurement]) -> Iterator[str]:
    answered = [item for item in items if item.outcome == "exact"]
    wrong_count = sum(item.outcome == "WRONG" for item in items)
    yield f"{len(items)} queries, {wrong_count} wrong, {len(items) - len(answered) - wrong_count} refused or timed out"
    yield f"latency in seconds: {format_distribution(item.get_latency() for item in items)}"
    if "reference_seconds" in items[0].query:
        yield from summarize_references(items)
    if attempts := Counter(item.attempt_count for item in items if item.attempt_count):
        yield "answers by attempt count: " + ", ".join(
            f"{attempts[count]} with {count}" for count in sorted(attempts)
        )
    if compared := [item for item in items if math.isfinite(item.comparison_seconds)]:
        yield from summarize_comparison(compared, *COMPARISONS[items[0].query["phase"]])
    if predicted := [
        item for item in answered if math.isfinite(item.predicted_seconds)
    ]:
        yield from summarize_predictions(predicted)


def add_comparisons(measurements: list[Measurement]) -> None:
    """Sets comparison_seconds. The measurements must be of one bundle."""
    for phase, other_phase in (("first", "new_literals"), ("forms", "forms")):
        for item in measurements:
            if item.query["phase"] == phase:
                latencies = (
                    other.get_latency()
                    for other in measurements
                    if other.query["phase"] == other_phase
                    and other.query["shape_index"] == item.query["shape_index"]
                )
                item.comparison_seconds = min(latencies, default=math.nan)


def format_summary(measurements: list[Measurement]) -> str:
    sections = []
    for phase, title in PHASE_TITLES.items():
        if items := [item for item in measurements if item.query["phase"] == phase]:
            sections.append(f"{title}: " + "\n  ".join(summarize_phase(items)))
    return "\n".join(sections)


def write_results(measurements: list[Measurement], output_directory: Path) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    records = [
        asdict(replace(item, query=item.query | {"expected": None}))
        for item in measurements
    ]
    (output_directory / "results.json").write_text(json.dumps(records))
    for item in measurements:
        (output_directory / f"{item.query['id']}.txt").write_text(format_details(item))


if __name__ == "__main__":
    print(
        format_summary(
            [
                Measurement(**record)
                for path in sys.argv[1:]
                for record in json.loads(Path(path).read_text())
            ]
        )
    )
