#!/usr/bin/env python3
"""Plots the latencies in `cutwise bench --output` files as SVG. Needs matplotlib."""

import argparse
import json
from pathlib import Path
from typing import Any

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure


def create_axes(title: str, height_inches: float) -> tuple[Figure, Axes]:
    figure = Figure(figsize=(8, height_inches), layout="constrained")
    axes = figure.add_subplot(title=title, xscale="log", xlabel="latency in seconds")
    axes.xaxis.set_major_formatter("{x:g}")
    axes.grid(which="both", alpha=0.25)
    return figure, axes


def plot_distributions(reports: list[dict[str, Any]], title: str) -> Figure:
    figure, axes = create_axes(title, 4)
    for report in reports:
        queries = [
            query
            for query in report["queries"]
            if query["novelty"] != "exact_repeat" and not query["refusal_ok"]
        ]
        exact = sorted(
            query["latency_seconds"] for query in queries if query["outcome"] == "exact"
        )
        shares = [(index + 1) / len(queries) for index in range(len(exact))]
        axes.step(
            exact, shares, where="post", label=f"{report['scenario']} ({len(queries)})"
        )
    axes.set(ylabel="share of queries answered exactly", ylim=(0, 1.02))
    axes.legend(title="scenario (queries)")
    return figure


def plot_shapes(report: dict[str, Any], title: str) -> Figure:
    figure, axes = create_axes(f"{title}: {report['scenario']}", 8)
    summaries = report["by_shape"]
    names = sorted(summaries, key=lambda name: summaries[name]["p50"] or float("inf"))
    for statistic, marker in [("p50", "o"), ("max", "|")]:
        axes.plot(
            [summaries[name][statistic] for name in names],
            names,
            marker,
            label=statistic,
        )
    axes.legend()
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("results", type=Path, nargs="+")
    parser.add_argument("--title", default="Reference mix")
    arguments = parser.parse_args()
    reports = [
        report for path in arguments.results for report in json.loads(path.read_text())
    ]
    largest = max(reports, key=lambda report: len(report["queries"]))
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "cutwise"})
    for name, figure in [
        ("latency-by-scenario.svg", plot_distributions(reports, arguments.title)),
        ("latency-by-shape.svg", plot_shapes(largest, arguments.title)),
    ]:
        figure.savefig(arguments.output_directory / name, metadata={"Date": None})


if __name__ == "__main__":
    main()
