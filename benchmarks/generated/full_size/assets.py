"""Generates the tables that describe the grid's assets, and those of the back offices."""

import functools

import numpy as np
import pyarrow as pa
from mesh import Integers

from full_size.columns import build_decimals, build_labels
from full_size.grid import HISTORY_END, Grid, draw_unique_ids, extract_bits, mix_bits
from full_size.history import format_switch_names

ASSET_TABLES = ("feeders", "meters", "line_sections", "section_links", "switches")
REGION_NAMES = (
    "North",
    "Coast",
    "Lakes",
    "Highlands",
    "Valley",
    "Capital",
    "Forest",
    "Plains",
)
TARIFFS = {
    "RES-FLAT": ("residential", 2150),
    "RES-TOU": ("residential", 1975),
    "RES-EV": ("residential", 1730),
    "COM-S": ("commercial", 1890),
    "COM-L": ("commercial", 1610),
    "AGR": ("agricultural", 1425),
    "IND": ("industrial", 1180),
}
SWITCH_KINDS = ("breaker", "recloser", "sectionalizer", "tie")
METER_MODELS = tuple(
    f"{maker}-{series}" for maker in "AEKL" for series in (100, 220, 350)
)
TRADES = ("line crew", "tree crew", "cable crew", "inspection")
METERS_PER_POSTCODE = 400
BILLING_PERIOD_DAYS = 28
WORK_ORDERS_PER_SECTION = 8


def generate_assets(grid: Grid, table: str, feeders: range) -> pa.Table:
    if table == "feeders":
        indexes = np.arange(feeders.start, feeders.stop)
        meter_counts = np.bincount(grid.meters.feeders)[indexes]
        capacities = meter_counts * (3 + extract_bits(mix_bits(indexes), 0, 2))
        columns = (indexes, grid.feeder_nodes[indexes], capacities)
        return pa.table(
            [column.astype(np.int32) for column in columns],
            ["feeder_id", "substation_id", "capacity_kw"],
        )
    keys = grid.meters if table == "meters" else grid.sections
    indexes = keys.list_feeder_keys(feeders)
    ids, hashes = keys.ids[indexes], keys.hashes[indexes]
    feeder_ids = keys.feeders[indexes].astype(np.int32)
    if table == "meters":
        tariffs = np.minimum(extract_bits(hashes, 24, 3), extract_bits(hashes, 27, 3))
        rows = pa.table(
            {
                "meter_id": ids,
                "feeder_id": feeder_ids,
                "tariff_code": build_labels(tariffs, list(TARIFFS)),
            }
        )
        # One meter in 256 sends readings without being listed.
        return rows.filter(extract_bits(hashes, 32, 8) > 0)
    if table == "line_sections":
        lengths = (50 + extract_bits(hashes, 0, 11)).astype(np.int32)
        return pa.table(
            {"section_id": ids, "feeder_id": feeder_ids, "length_m": lengths}
        )
    if table == "switches":
        kinds = build_labels(extract_bits(hashes, 11, 2), SWITCH_KINDS)
        return pa.table(
            {"switch_name": format_switch_names(ids), "section_id": ids, "kind": kinds}
        )
    sources, targets = draw_section_links(grid)
    is_selected = np.isin(sources, indexes)
    return pa.table(
        {
            "from_section": keys.ids[sources[is_selected]],
            "to_section": keys.ids[targets[is_selected]],
        }
    )


@functools.cache
def draw_section_links(grid: Grid) -> tuple[Integers, Integers]:
    """A feeder is a tree, and its last section has a tie to a section of a neighbouring node."""
    random, sections = grid.create_random(5), grid.sections
    indexes = np.arange(len(sections.ids))
    first_indexes = np.searchsorted(sections.feeders, sections.feeders)
    parents = np.maximum(first_indexes, indexes - random.integers(1, 4, len(indexes)))
    is_child = indexes > first_indexes
    ends = np.flatnonzero(np.diff(sections.feeders, append=-1))
    neighbours = grid.draw_neighbours(random, sections.nodes[ends])
    ties = random.integers(
        *np.searchsorted(sections.nodes, [neighbours, neighbours + 1])
    )
    return np.concatenate([parents[is_child], ends]), np.concatenate(
        [indexes[is_child], ties]
    )


@functools.cache
def draw_customers(grid: Grid) -> Integers:
    """Returns the customer of each meter. Some have several meters, anywhere in the grid."""
    random, meter_count = grid.create_random(6), len(grid.meters.ids)
    customers = draw_unique_ids(random, meter_count, 10**9)
    is_further = random.integers(10, size=meter_count) == 0
    customers[is_further] = random.choice(customers[~is_further], is_further.sum())
    return customers


def get_postcode(meter_index: Integers) -> Integers:
    return 10_000 + meter_index // METERS_PER_POSTCODE


def build_dates(days_before_end: Integers) -> pa.Array:
    return pa.array(np.datetime64(HISTORY_END, "D") - days_before_end)


@functools.cache
def generate_pinned_table(grid: Grid, table: str) -> pa.Table:
    day_count = grid.hour_count // 24
    if table == "regions":
        region_ids = np.arange(grid.region_count, dtype=np.int32)
        return pa.table(
            {"region_id": region_ids, "name": REGION_NAMES[: grid.region_count]}
        )
    if table == "substations":
        return pa.table(
            {
                "substation_id": np.arange(len(grid.names), dtype=np.int32),
                "name": [f"Substation {name}" for name in grid.names],
                "region_id": grid.regions.astype(np.int32),
            }
        )
    if table == "tariffs":
        classes, prices = zip(*TARIFFS.values(), strict=True)
        return pa.table(
            {
                "tariff_code": list(TARIFFS),
                "customer_class": classes,
                "price_per_kwh": build_decimals(np.array(prices), 4),
            }
        )
    if table == "meter_registry":
        # In the order of the ids, and without one meter in 128.
        indexes = np.argsort(grid.meters.ids)
        indexes = indexes[extract_bits(grid.meters.hashes[indexes], 40, 7) > 0]
        models = extract_bits(grid.meters.hashes[indexes], 48, 16) % len(METER_MODELS)
        return pa.table(
            {
                "meter_id": grid.meters.ids[indexes],
                "customer_id": draw_customers(grid)[indexes],
                "model": build_labels(models, METER_MODELS),
                "postcode": get_postcode(indexes).astype(np.int32),
            }
        )
    if table == "invoices":
        random, customers = grid.create_random(7), np.unique(draw_customers(grid))
        phases = customers % BILLING_PERIOD_DAYS
        days = range(day_count, 0, -1)
        billed = [customers[phases == day % BILLING_PERIOD_DAYS] for day in days]
        row_count = sum(map(len, billed))
        return pa.table(
            {
                "customer_id": np.concatenate(billed),
                "billed_on": build_dates(np.repeat(days, list(map(len, billed)))),
                "amount": build_decimals(random.integers(2_000, 40_000, row_count), 2),
                "is_paid": random.integers(40, size=row_count) > 0,
            }
        )
    random = grid.create_random(8)
    row_count = WORK_ORDERS_PER_SECTION * len(grid.sections.ids)
    return pa.table(
        {
            "section_id": random.choice(grid.sections.ids, row_count),
            "opened_on": build_dates(
                -np.sort(-random.integers(1, day_count + 1, row_count))
            ),
            "trade": build_labels(random.integers(len(TRADES), size=row_count), TRADES),
            "cost": build_decimals(random.integers(5_000, 900_000, row_count), 2),
        }
    )
