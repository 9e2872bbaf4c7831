"""Formats a scenario's measurements as Markdown tables."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from measure import Measurement
from report import get_percentile

from full_size.faults import BASELINE_SECTION, STORM_SECTION, UNRESTRICTED_SECTION
from full_size.queries import CLASS_TITLES

SHORT_LIMIT_SECONDS = 1
REFUSAL_SECONDS, STORM_SLACK_SECONDS, STORM_FACTOR = 11, 3, 1.5
MAX_LISTED_QUERY_COUNT = 80
SLOWEST_QUERY_COUNT = 12
MAX_LISTED_SHAPE_COUNT = 5
TRACE_PHASES = ("arrived", "pinned", "computed", "finished")
BUSY_SHARES = ("computing", "sending", "disk")
MIN_LISTED_SHARE = 0.02
LEGEND = (
    "Times are seconds. Triples are the times until half, 90% and all of the nodes had finished a phase. "
    "Shares are of all nodes' time until 90% had computed."
)


def is_late_refusal(item: Measurement) -> bool:
    seconds: float = item.query.get("unanswerable_seconds", 0)
    return item.outcome != "exact" and seconds > REFUSAL_SECONDS


def list_misses(measurements: list[Measurement]) -> list[Measurement]:
    """A statement that was not answerable may be refused: a query within REFUSAL_SECONDS of becoming so."""
    return [
        item
        for item in measurements
        if item.outcome == "WRONG"
        or is_late_refusal(item)
        and "row_count" not in item.query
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
    for name, title in (
        ("panel", "Panels"),
        ("write", "Writes"),
        ("load", "Loads, with retries"),
    ):
        groups[title] = [item for item in answerable if item.query["class"] == name]
    groups["Not counted as answerable: only one of two candidates was reachable"] = [
        item for item in measurements if item.query.get("has_current_copies")
    ]
    for title, items in groups.items():
        if items:
            yield format_class_row(title, items)
        if title in (CLASS_TITLES["recent"], "Panels"):
            yield from list_window_rows(title, items)


def list_window_rows(title: str, items: list[Measurement]) -> Iterator[list[str]]:
    open_items = [item for item in items if item.query.get("has_open_window")]
    closed_items = [item for item in items if not item.query.get("has_open_window")]
    if open_items:
        yield format_class_row(f"{title}, until now", open_items)
        if closed_items:
            yield format_class_row(f"{title}, closed", closed_items)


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
    groups = defaultdict(list)
    for item in misses:
        groups[item.outcome[:5], item.query["class"]].append(item)
    for (outcome, query_class), items in sorted(groups.items(), reverse=True):
        shapes = [
            shape
            for shape, _ in Counter(item.query["shape"] for item in items).most_common()
        ]
        names = ", ".join(
            shapes if outcome == "WRONG" else shapes[:MAX_LISTED_SHAPE_COUNT]
        )
        message = " ".join(items[0].outcome.split())[:300]
        yield f"- {len(items)} of class {query_class} ({names}), such as on {items[0].query['node']}: {message}"


def format_unanswerable(measurements: list[Measurement]) -> Iterator[str]:
    for kind, is_write in (("queries", False), ("writes", True)):
        items = [
            item
            for item in measurements
            if not item.query.get("is_answerable", True)
            and ("row_count" in item.query) == is_write
        ]
        times = [
            item.elapsed_seconds
            for item in items
            if item.outcome not in ("exact", "WRONG")
        ]
        if items:
            yield (
                f"{len(items)} further {kind} were not answerable throughout. Of those, {len(times)} failed, "
                f"{sum(map(is_late_refusal, items))} over {REFUSAL_SECONDS} s after they became unanswerable, "
                f"and the last after {max(times, default=0):.1f} s."
            )


def format_client_delays(measurements: list[Measurement]) -> Iterator[str]:
    delays = [
        item.query["client_delay_seconds"]
        for item in measurements
        if "client_delay_seconds" in item.query and "retry_seconds" not in item.query
    ]
    if delays:
        yield (
            f"The driver submitted {len(delays)} statements late, by up to {max(delays):.2f} s, "
            "because it was busy or had to connect. Their times include that."
        )


def compare_with_baseline(measurements: list[Measurement]) -> Iterator[str]:
    """A query's baseline is the median time of its shape in BASELINE_SECTION."""
    sections: dict[str, dict[tuple[str, str], list[float]]] = defaultdict(
        lambda: defaultdict(list)
    )
    for item in measurements:
        if (
            "section" in item.query
            and item.query["is_answerable"]
            and "row_count" not in item.query
        ):
            section = item.query["section"].replace(UNRESTRICTED_SECTION, STORM_SECTION)
            sections[section][item.query["class"], item.query["shape"]].append(
                item.get_latency()
            )
    for kind, classes in (("ad-hoc queries", CLASS_TITLES), ("panels", ["panel"])):
        storm = {
            key: times
            for key, times in sections[STORM_SECTION].items()
            if key[0] in classes
        }
        medians = {
            key: get_percentile(sections[BASELINE_SECTION][key] or [math.inf], 0.5)
            for key in storm
        }
        outcomes = [
            seconds <= STORM_SLACK_SECONDS + STORM_FACTOR * medians[key]
            for key, times in storm.items()
            if math.isfinite(medians[key])
            for seconds in times
        ]
        if storm:
            yield (
                f"Of {sum(map(len, storm.values()))} answerable {kind} in the storm, {len(outcomes)} have a baseline on the "
                f"damaged mesh, and {sum(outcomes)} finished within {STORM_SLACK_SECONDS} s plus {STORM_FACTOR} times that."
            )


def format_sections(measurements: list[Measurement]) -> Iterator[str]:
    sections = defaultdict(list)
    for item in sorted(
        measurements, key=lambda item: item.query.get("offset_seconds", 0)
    ):
        if item.query["class"] != "check":
            sections[item.query.get("section") or "Class"].append(item)
    for title, items in sections.items():
        header = [
            title,
            "Count",
            "Misses",
            "p50",
            "p90",
            "p99",
            "Slowest",
            "Median limit",
            "Time over limit: p50, max",
        ]
        yield format_table(header, list_class_rows(items))
        yield from format_unanswerable(items)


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
        *format_sections(measurements),
        *format_client_delays(measurements),
        *compare_with_baseline(measurements),
        f"Wrong answers: {wrong_count}. Other misses: {len(misses) - wrong_count}.",
        "\n".join(format_misses(misses)),
    ]
    return "\n\n".join(filter(None, sections))
