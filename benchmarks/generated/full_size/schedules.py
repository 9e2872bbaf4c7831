"""The arrivals of ad-hoc queries, panel refreshes and writes."""

import itertools
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import datetime, timedelta
from random import Random

from reference import Record

from full_size.availability import STARTUP_SECONDS
from full_size.grid import Grid
from full_size.writes import draw_missed_readings, draw_write

CLASS_PERCENTAGES = {
    "recent": 60,
    "history": 18,
    "marginal": 12,
    "series": 7,
    "transfer": 3,
}
SCREEN_COUNT, PANELS_PER_SCREEN = 50, 10
REFRESH_INTERVAL_SECONDS = 5
# Writers and panels connect in this time before a scenario starts.
PREPARATION_SECONDS = 6
# The ad-hoc queries of this many seconds get their connections then too.
PREPARED_QUERY_SECONDS = 3
# A panel whose previous refresh is unfinished needs a second connection.
CONNECTIONS_PER_PANEL = 2
# If the panels need further connections, all open at once, which takes seconds.
PANEL_CONNECTION_LEAD_SECONDS = 4
MICROSECONDS_PER_MILLISECOND = 1000
MISSED_HOUR_COUNT, LOAD_RETRY_SECONDS = 4, 120


def shift_timestamps(query: Record, microseconds: int) -> Record:
    """Returns `query` with a new text and the same answer.

    Stored times are whole milliseconds, and queries compare them with literals only by >= and <.
    Subtracting 1 to 999 `microseconds` from each literal therefore selects the same rows.
    """

    def shift_literal(match: re.Match[str]) -> str:
        return f"TIMESTAMP '{datetime.fromisoformat(match[1]) - timedelta(microseconds=microseconds)}'"

    return query | {"sql": re.sub(r"TIMESTAMP '(.*?)'", shift_literal, query["sql"])}


def group_by_shape(queries: list[Record]) -> list[list[Record]]:
    shapes = defaultdict(list)
    for query in queries:
        shapes[query["shape"]].append(query)
    return list(shapes.values())


def cycle_variants(queries: list[Record], random: Random) -> Iterator[Record]:
    """The shapes take turns, and so do the variants of each. A first run's variant comes last."""
    shapes = group_by_shape(queries)
    random.shuffle(shapes)
    cycles = [
        itertools.cycle(random.sample(shape[1:], len(shape) - 1) + shape[:1])
        for shape in shapes
    ]
    return map(next, itertools.cycle(cycles))


def schedule_queries(
    queries: list[Record],
    per_minute: float,
    duration_seconds: float,
    seed: int,
    text_random: Random,
    percentages: dict[str, int] = CLASS_PERCENTAGES,
) -> list[Record]:
    """Poisson arrivals, of which `seed` decides everything but the microseconds of the literals."""
    random = Random(seed)
    classes = [
        name
        for name, percentage in percentages.items()
        for _ in range(percentage)
        if any(query["class"] == name for query in queries)
    ]
    variants = {
        name: cycle_variants(
            [query for query in queries if query["class"] == name], random
        )
        for name in dict.fromkeys(classes)
    }
    count = round(per_minute * duration_seconds / 60) if classes else 0
    selected = [
        next(variants[classes[index * len(classes) // count]]) for index in range(count)
    ]
    random.shuffle(selected)
    offsets = sorted(random.uniform(0, duration_seconds) for _ in selected)
    shifts = itertools.cycle(
        text_random.sample(range(1, MICROSECONDS_PER_MILLISECOND), 999)
    )
    text_counts: Counter[str] = Counter()
    schedule = []
    for query, offset in zip(selected, offsets, strict=True):
        shifted = shift_timestamps(query, next(shifts))
        schedule.append(
            shifted
            | {"offset_seconds": offset, "is_repeat": text_counts[shifted["sql"]] > 0}
        )
        text_counts[shifted["sql"]] += 1
    return schedule


def schedule_connections(grid: Grid, nodes: list[int]) -> Iterator[Record]:
    """Opens a connection for each entry of `nodes` before the scenario starts."""
    for index, node in enumerate(nodes):
        offset = (PREPARATION_SECONDS - 1) * index / len(nodes) - PREPARATION_SECONDS
        yield {"node": grid.names[node], "offset_seconds": offset, "lead_seconds": 0}


def prepend_connections(grid: Grid, queries: list[Record]) -> list[Record]:
    """The queries of the first seconds would otherwise all connect at once."""
    nodes = [
        grid.names.index(query["node"])
        for query in queries
        if query["offset_seconds"] < PREPARED_QUERY_SECONDS
    ]
    return [*schedule_connections(grid, nodes), *queries]


def schedule_panels(
    grid: Grid,
    queries: list[Record],
    screens: range,
    duration_seconds: float,
    first_shift: int,
) -> Iterator[Record]:
    """All screens refresh together. A panel has one text on all screens, and a new one in each refresh."""
    shapes = group_by_shape(
        [query for query in queries if query["class"] in ("recent", "panel")]
    )
    panels = [variants[-1] for variants in shapes]
    centres = grid.control_centres
    screen_nodes = {screen: centres[screen % len(centres)] for screen in screens}
    yield from schedule_connections(
        grid, list(screen_nodes.values()) * PANELS_PER_SCREEN * CONNECTIONS_PER_PANEL
    )
    for refresh, offset in enumerate(
        range(0, round(duration_seconds), REFRESH_INTERVAL_SECONDS)
    ):
        shift = 1 + (first_shift + refresh) % (MICROSECONDS_PER_MILLISECOND - 1)
        lead_seconds = PANEL_CONNECTION_LEAD_SECONDS if refresh else 0.5
        texts = [shift_timestamps(panel, shift) for panel in panels]
        for screen, node in screen_nodes.items():
            for panel in Random(screen).sample(
                texts, min(len(texts), PANELS_PER_SCREEN)
            ):
                yield {
                    name: value
                    for name, value in panel.items()
                    if not name.endswith("_seconds")
                } | {
                    "class": "panel",
                    "node": grid.names[node],
                    "offset_seconds": offset,
                    "lead_seconds": lead_seconds,
                }


def schedule_writes(
    grid: Grid, nodes: list[int], per_second: float, table: str | None = None
) -> Iterator[Record]:
    """`nodes` take turns without end. Each run has other new keys, because the earlier ones are stored."""
    random = Random()
    phase = random.random()
    yield from schedule_connections(
        grid, nodes * math.ceil(2 * per_second / len(nodes))
    )
    for index, node in enumerate(itertools.cycle(random.sample(nodes, len(nodes)))):
        yield draw_write(grid, random, node, table) | {
            "offset_seconds": round((index + phase) / per_second, 4)
        }


def schedule_loads(grid: Grid, restart_offsets: dict[int, float]) -> Iterator[Record]:
    """A restarted node gets the readings that it has missed. A refused statement is repeated."""
    random = Random(0)
    for node in sorted(restart_offsets, key=restart_offsets.__getitem__):
        for hours_ago in range(MISSED_HOUR_COUNT, 0, -1):
            yield draw_missed_readings(grid, random, node, hours_ago) | {
                "offset_seconds": restart_offsets[node] + STARTUP_SECONDS,
                "retry_seconds": LOAD_RETRY_SECONDS,
            }
