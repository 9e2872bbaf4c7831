#!/usr/bin/env python3
"""Summarizes measurements. As a command, it pools the results.json files of several runs."""

import json
import math
import sys
from collections.abc import Iterable
from dataclasses import asdict, replace
from pathlib import Path

from measure import Measurement

MIN_DUCKDB_SECONDS = 0.1
MAX_PREDICTION_FACTOR = 3
# Release 0.1.0 prints whole rounds.
BOUND_ROUNDING = 0.5
PHASE_TITLES = {
    "first": "First run of a shape",
    "new_literals": "Repeated shape with new literals",
    "open_loop": "Reference time under 1 s, 30 queries a minute",
    "burst": "Reference time under 1 s, all at once",
}


def format_distribution(values: Iterable[float]) -> str:
    """Percentiles are by nearest rank."""
    ordered = sorted(values)
    fractions = {"median": 0.5, "p90": 0.9, "p99": 0.99, "max": 1} if ordered else {}
    parts = [
        f"{name} {ordered[math.ceil(fraction * len(ordered)) - 1]:.2f}"
        for name, fraction in fractions.items()
    ]
    return ", ".join([*parts, f"n = {len(ordered)}"])


def format_line(item: Measurement) -> str:
    query = item.query
    text = f"{query['id']:7} {query['class']:30} {item.elapsed_seconds:6.2f} s"
    if "reference_seconds" in query:
        text += f" {item.get_ratio():6.1f}x (network {query['network_seconds']:.2f} + DuckDB {query['duckdb_seconds']:.2f})"
    return (
        f"{text} cpu {item.cpu_seconds:.2f} on {item.busiest_node}, predicted {item.predicted_seconds:.2f},"
        f" explain {item.explain_seconds:.2f}, rounds {item.rounds:.0f}, attempts {item.attempt_count}: {item.outcome[:100]}"
    )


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


def summarize_phase(items: list[Measurement]) -> list[str]:
    answered = [item for item in items if item.outcome == "exact"]
    wrong_count = sum(item.outcome == "WRONG" for item in items)
    lines = [
        f"{len(items)} queries, {wrong_count} wrong, {len(items) - len(answered) - wrong_count} refused or timed out",
        f"latency in seconds: {format_distribution(item.get_latency() for item in items)}",
    ]
    if not items[0].busiest_node:
        return lines
    if "reference_seconds" in items[0].query:
        cpu_ratios = (
            item.cpu_seconds / item.query["duckdb_seconds"]
            if item.outcome == "exact"
            else math.inf
            for item in items
            if item.query["duckdb_seconds"] >= MIN_DUCKDB_SECONDS
        )
        lines.append(
            f"latency over reference time: {format_distribution(item.get_ratio() for item in items)}"
        )
        lines.append(
            f"busiest node's CPU over DuckDB's: {format_distribution(cpu_ratios)}"
        )
    ratios = [item.predicted_seconds / item.elapsed_seconds for item in answered]
    accurate_count = sum(
        1 / MAX_PREDICTION_FACTOR <= ratio <= MAX_PREDICTION_FACTOR for ratio in ratios
    )
    return [
        *lines,
        f"planning and index builds in seconds: {format_distribution(item.explain_seconds for item in items)}",
        f"predicted over measured time: {format_distribution(filter(math.isfinite, ratios))}",
        f"predictions within {MAX_PREDICTION_FACTOR}x: {accurate_count} of {len(ratios)}",
        f"printed bounds above the measured rounds: {sum(item.bound_rounds > item.rounds + BOUND_ROUNDING for item in answered)}",
    ]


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
