"""Draws the queries of a grid: several variants of each shape, with different literals."""

import functools
import json
import re
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path
from typing import Any

import numpy as np

from full_size.assets import REGION_NAMES, TARIFFS, TRADES, draw_customers, get_postcode
from full_size.grid import HISTORY_END, Grid
from full_size.history import CAUSES
from full_size.model import (
    INCIDENT_COUNT,
    INSPECTION_COUNT,
    STATE_COUNT,
    STORM,
    SUPPLY,
    WEATHER,
    draw_incident,
    draw_poles,
    encode_variable,
    format_inspection_update,
    format_variables,
    get_inspection,
    get_site,
    is_monitored,
)

CLASS_TITLES = {
    "recent": "Recent windows",
    "marginal": "Marginals",
    "history": "Mergeable aggregates over the whole history",
    "series": "Windows, percentiles and self-joins by key",
    "transfer": "Queries that must move many bytes",
    "selected": "Queries of the homes with a current copy",
}
# The classes of ad-hoc queries, and the shapes that only the screens show.
VARIANT_COUNTS = {
    "recent": 10,
    "marginal": 30,
    "history": 3,
    "series": 1,
    "transfer": 2,
    "panel": 1,
    "selected": 5,
}
MARGINAL_SHAPES = (
    "failure_in_storm",
    "poles_after_supply_failure",
    "storm_from_outages",
    "supply_under_live_evidence",
    "prior_of_poles",
    "supply_after_inspection",
)
CONTROL_CENTRE_PERCENT = 80
# A query of the whole history starts within this first fraction of it.
HISTORY_START_FRACTION = 0.02


@dataclass(frozen=True)
class Variant:
    """A shape with its literals."""

    id: str
    shape: str
    query_class: str
    client: int
    definition: dict[str, Any]
    literals: dict[str, Any]
    # Of the nodes and of the history.
    selected_nodes: list[int]
    selected_fraction: float

    def format_text(self, field: str) -> str:
        """Each of partial and merge defaults to sql."""
        text = self.definition.get(field, self.definition["sql"])
        return str(text.strip().format_map(self.literals))

    def is_ordered(self) -> bool:
        return bool(re.search(r"ORDER BY [^()]*$", self.definition["sql"]))


@functools.cache
def read_shapes(query_class: str) -> dict[str, dict[str, Any]]:
    return tomllib.loads(
        (Path(__file__).parent / f"shapes/{query_class}.toml").read_text()
    )


def draw_client(grid: Grid, random: np.random.Generator) -> int:
    if random.integers(100) < CONTROL_CENTRE_PERCENT:
        return int(random.choice(grid.control_centres))
    return int(random.integers(len(grid.names)))


def draw_literals(
    grid: Grid, random: np.random.Generator, minutes: int
) -> dict[str, Any]:
    meter = random.integers(len(grid.meters.ids), size=1)
    region_id = int(random.integers(grid.region_count))
    week_start = HISTORY_END - timedelta(days=int(random.integers(5, 10)))
    return {
        "start": f"TIMESTAMP '{HISTORY_END - timedelta(minutes=minutes)}'",
        "end": f"TIMESTAMP '{HISTORY_END}'",
        "week_date": f"DATE '{week_start.date()}'",
        "meter_id": grid.meters.ids[meter].item(),
        "customer_id": draw_customers(grid)[meter].item(),
        "postcode": get_postcode(meter).item(),
        "feeder_id": grid.meters.feeders[meter].item(),
        "region_id": region_id,
        "region": f"'{REGION_NAMES[region_id]}'",
        "cause": f"'{random.choice(CAUSES[:4])}'",
        "tariff": f"'{random.choice(list(TARIFFS)[:4])}'",
        "trade": f"'{random.choice(TRADES)}'",
        "severity": random.integers(3, 6),
        "quality": random.integers(1, 5),
        "low_voltage": random.integers(2030, 2120) / 10,
        "energy_kwh": random.integers(100, 900) / 1000,
        "duration_ms": random.integers(5_000, 30_000),
        "amount": random.integers(20, 200),
        "gap_minutes": random.integers(61, 120),
        "band_seconds": random.integers(30, 121),
        "jump_factor": random.integers(40, 60) / 10,
    }


def draw_sql_variant(
    grid: Grid, query_class: str, shape_index: int, number: int
) -> Variant:
    shape, definition = list(read_shapes(query_class).items())[shape_index]
    random = grid.create_random(
        10, list(VARIANT_COUNTS).index(query_class), shape_index, number
    )
    low, high = definition.get(
        "hours", [(1 - HISTORY_START_FRACTION) * grid.hour_count, grid.hour_count]
    )
    minutes = int(random.integers(round(60 * low), 60 * high + 1))
    literals = draw_literals(grid, random, minutes)
    client, nodes = draw_client(grid, random), list(range(len(grid.names)))
    if "{nearby_nodes}" in definition["sql"]:
        client = int(random.choice(nodes))
        nodes = sorted([client, *grid.neighbours[client]])
        literals["nearby_nodes"] = ", ".join(f"'{grid.names[node]}'" for node in nodes)
    for name, node in (grid.homes | {"client": client}).items():
        literals[f"{name}_index"] = node
    fraction = min(1, minutes / 60 / grid.hour_count)
    return Variant(
        f"{shape}.{number}",
        shape,
        query_class,
        client,
        definition,
        literals,
        nodes,
        fraction,
    )


def draw_marginal_variant(grid: Grid, shape: str, number: int) -> Variant:
    """The definition has the targets and the evidence as encoded variables."""
    random = grid.create_random(11, MARGINAL_SHAPES.index(shape), number)
    nodes = list(range(len(grid.names)))
    node, incident_id = int(random.choice(nodes)), int(random.integers(INCIDENT_COUNT))
    storm = encode_variable(STORM, int(grid.regions[node]))
    state = int(random.integers(STATE_COUNT))
    evidence, preparation = draw_incident(grid, incident_id), {}
    if shape == "failure_in_storm":
        targets = [encode_variable(SUPPLY, node), *draw_poles(grid, random, [node])]
        evidence = {storm: state}
    elif shape == "poles_after_supply_failure":
        targets = draw_poles(grid, random, [node, *grid.neighbours[node][:2]])
        evidence = {encode_variable(SUPPLY, node): state}
    elif shape == "storm_from_outages":
        targets = [
            encode_variable(STORM, incident_id % grid.region_count),
            encode_variable(WEATHER, 0),
        ]
    elif shape == "supply_under_live_evidence":
        targets = [encode_variable(SUPPLY, node)]
    elif shape == "supply_after_inspection":
        inspection = get_inspection(grid, number % INSPECTION_COUNT)
        targets = [
            encode_variable(SUPPLY, get_site(inspection)),
            encode_variable(WEATHER, 0),
        ]
        evidence = {inspection: state}
        preparation = {
            "update": format_inspection_update(grid, number % INSPECTION_COUNT)
        }
    else:
        targets, evidence = draw_poles(grid, random, random.choice(nodes, 4)), {}
    names = format_variables(grid, np.array([*targets, *evidence])).to_pylist()
    arguments = ["'failure_model'", f"ARRAY{names[: len(targets)]}"]
    if shape == "supply_under_live_evidence":
        arguments += [
            f"(SELECT json_object_agg(variable, state) FROM observations WHERE incident_id = {incident_id})"
        ]
    elif evidence:
        arguments += [
            f"'{json.dumps(dict(zip(names[len(targets) :], evidence.values(), strict=True)))}'"
        ]
    definition = {
        "sql": "SELECT variable, state, probability FROM marginals({arguments})",
        "targets": dict(zip(names, targets, strict=False)),
        "evidence": evidence,
        "roofline_ns": 0,
    } | preparation
    literals = {"arguments": ", ".join(arguments)}
    client = draw_client(grid, random)
    return Variant(
        f"{shape}.{number}", shape, "marginal", client, definition, literals, nodes, 0
    )


def count_variants(grid: Grid, default_count: int) -> int:
    return max(1, round(default_count * grid.options.variant_factor))


def draw_variants(grid: Grid) -> Iterator[Variant]:
    for query_class, default_count in VARIANT_COUNTS.items():
        if query_class == "marginal":
            for shape in MARGINAL_SHAPES[: None if is_monitored(grid) else -1]:
                for number in range(count_variants(grid, default_count)):
                    yield draw_marginal_variant(grid, shape, number)
            continue
        for shape_index, definition in enumerate(read_shapes(query_class).values()):
            for number in range(
                count_variants(grid, definition.get("variant_count", default_count))
            ):
                yield draw_sql_variant(grid, query_class, shape_index, number)


@functools.cache
def list_variants(grid: Grid) -> list[Variant]:
    return list(draw_variants(grid))
