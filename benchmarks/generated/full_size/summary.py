"""Formats a scenario's measurements as Markdown tables."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator

from measure import Measurement
from report import get_percentile

from full_size.queries import CLASS_TITLES

SHORT_LIMIT_SECONDS = 1
MAX_LISTED_QUERY_COUNT = 80
SLOWEST_QUERY_COUNT = 12
MAX_LISTED_MISS_COUNT = 20
TRACE_PHASES = ("arrived", "pinned", "computed", "finished")
BUSY_SHARES = ("computing", "sending", "disk")
MIN_LISTED_SHARE = 0.02
LEGEND = (
    "Times are seconds. Triples are the times until half, 90% and all of the nodes had finished a phase. "
    "Shares are of all nodes' time until 90% had computed."
)


def list_misses(measurements: list[Measurement]) -> list[Measurement]:
    """A statement that was not answerable may be refused."""
    return [
        item
        for item in measurements
        if item.outcome == "WRONG"
        or item.outcome != "exact"
        and item.query.get("is_answerable", True)
    ]


def format_progress(item: Measurement) -> str:
    return (
        f"{item.query['class']:9}{item.query['shape']:38}{item.elapsed_seconds:7.2f} s, "
        f"limit {item.query['limit_seconds']:5.2f}, CPU {item.cpu_seconds:5.2f} on {item.busiest_node}, "
        f"{item.attempt_count} attempts: {item.outcome[:300]}"
    )


def format_table(header: list[str], rows: Iterable[list[str]]) -> str:
    lines = [header, ["---"] * len(header), *rows]
    return "\n".join(
        f"| {' | '.join(' '.join(cell.split()) for cell in line)} |" for line in lines
    )


def format_class_row(title: str, items: list[Measurement]) -> list[str]:
    latencies = [item.get_latency() for item in items]
    limits = [item.query.get("limit_seconds", math.nan) for item in items]
    row = [title, str(len(items)), str(sum(item.outcome != "exact" for item in items))]
    row += [
        f"{get_percentile(latencies, fraction):.3f}" for fraction in (0.5, 0.9, 0.99, 1)
    ]
    if math.isnan(limits[0]):
        return [*row, "", ""]
    # A query of the client's own tables has no round trip.
    ratios = [
        latency / max(limit, 0.001)
        for latency, limit in zip(latencies, limits, strict=True)
    ]
    return [
        *row,
        f"{get_percentile(limits, 0.5):.2f}",
        f"{get_percentile(ratios, 0.5):.1f}, {max(ratios):.1f}",
    ]


def list_class_rows(measurements: list[Measurement]) -> Iterator[list[str]]:
    answerable = [
        item for item in measurements if item.query.get("is_answerable", True)
    ]
    new_items = [item for item in answerable if not item.query.get("is_repeat")]
    groups = {
        title: [item for item in new_items if item.query["class"] == name]
        for name, title in CLASS_TITLES.items()
    }
    groups[f"All of these with a limit under {SHORT_LIMIT_SECONDS} s"] = [
        item
        for item in new_items
        if item.query.get("limit_seconds", math.inf) < SHORT_LIMIT_SECONDS
    ]
    groups["Exact repeats"] = [
        item for item in answerable if item.query.get("is_repeat")
    ]
    for name, title in (("panel", "Panels"), ("write", "Writes")):
        groups[title] = [item for item in answerable if item.query["class"] == name]
    return (format_class_row(title, items) for title, items in groups.items() if items)


def format_phase(item: Measurement, name: str) -> str:
    rows = [row for row in (item.trace or {}).get("phases", []) if row["phase"] == name]
    times_ms = [
        row[column] for row in rows for column in ("half_ms", "p90_ms", "all_ms")
    ]
    return ", ".join(
        "never" if value is None else f"{value / 1000:.2f}" for value in times_ms
    )


def format_query_row(item: Measurement) -> list[str]:
    summary = next(iter((item.trace or {}).get("summary", [])), {})
    shares = {
        name.removesuffix("_share"): value or 0
        for name, value in summary.items()
        if name.endswith("_share")
    }
    waits = [
        f"{name.removesuffix('_wait')} {share:.0%}"
        for name, share in sorted(shares.items(), key=lambda pair: -pair[1])
        if name not in BUSY_SHARES and share >= MIN_LISTED_SHARE
    ]
    cpu = (
        f"Busiest: {item.cpu_seconds:.2f} s of CPU on {item.busiest_node}"
        if item.busiest_node
        else ""
    )
    return [
        f"`{item.query['shape']}`",
        f"{item.elapsed_seconds:.2f}"
        + f" ({item.outcome[:5]})" * (item.outcome != "exact"),
        f"{item.query['limit_seconds']:.2f}",
        str(item.attempt_count or ""),
        *(format_phase(item, name) for name in TRACE_PHASES),
        *(f"{shares[name]:.0%}" if name in shares else "" for name in BUSY_SHARES),
        ", ".join(waits),
        summary.get("slowest_description") or cpu,
    ]


def format_misses(misses: list[Measurement]) -> Iterator[str]:
    counts = Counter(
        (item.outcome[:5], item.query["class"], item.query["shape"]) for item in misses
    )
    examples = {
        (item.outcome[:5], item.query["class"], item.query["shape"]): item
        for item in misses
    }
    for key in sorted(counts, key=lambda key: (key[0] != "WRONG", -counts[key]))[
        :MAX_LISTED_MISS_COUNT
    ]:
        item = examples[key]
        message = " ".join(item.outcome.split())[:300]
        yield f"- {counts[key]} of {key[1]} `{key[2]}`, such as on {item.query['node']}: {message}"


def format_summary(measurements: list[Measurement]) -> str:
    queries = [item for item in measurements if item.query["class"] in CLASS_TITLES]
    if len(queries) > MAX_LISTED_QUERY_COUNT:
        queries.sort(
            key=lambda item: (
                not item.trace,
                item.query["limit_seconds"] - item.elapsed_seconds,
            )
        )
        queries = queries[:SLOWEST_QUERY_COUNT]
    misses = list_misses(measurements)
    wrong_count = sum(item.outcome == "WRONG" for item in misses)
    sections = [
        LEGEND,
        format_table(
            [
                "Query",
                "Took",
                "Limit",
                "Attempts",
                *map(str.capitalize, TRACE_PHASES + BUSY_SHARES),
                "Waiting for",
                "Why the last was last",
            ],
            map(format_query_row, queries),
        ),
        format_table(
            [
                "Class",
                "Count",
                "Misses",
                "p50",
                "p90",
                "p99",
                "Slowest",
                "Median limit",
                "Time over limit: p50, max",
            ],
            list_class_rows(measurements),
        ),
        f"Wrong answers: {wrong_count}. Other misses: {len(misses) - wrong_count}.",
        "\n".join(format_misses(misses)),
    ]
    return "\n\n".join(filter(None, sections))
