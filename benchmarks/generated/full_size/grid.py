"""The sizes, keys and sites of a grid.

Every machine must derive identical rows, whatever its processor. Whatever needs floating-point
functions is therefore decided once, by `define_grid`, and stored in the bundle.
"""

import functools
import json
from dataclasses import asdict, dataclass
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np
from mesh import Integers, Mesh
from numpy.typing import NDArray

Hashes: TypeAlias = NDArray[np.uint64]

DEFINITION_FILE = "full_size.json"
# The background writes have later times.
HISTORY_END = datetime.fromisoformat("2025-01-01")
HOUR_MS = 3_600_000
HOURS_PER_WEEK = 168
WEEK_MS = HOURS_PER_WEEK * HOUR_MS
METERS_PER_FEEDER = 200
METERS_PER_SECTION = 5
MOVED_KEY_PERCENT = 2
MAX_REGION_COUNT = 8
CONTROL_CENTRE_COUNT = 3
CELLULAR_PERCENT, SATELLITE_PERCENT = 27, 3
# The relative event rates of sections and switches.
ACTIVITY_LEVELS = np.array([1] * 8 + [2] * 6 + [4] * 4 + [8, 24])


@dataclass(frozen=True)
class GridOptions:
    seed: int = 1
    node_count: int = 640
    min_row_count: int = 2_000_000
    max_row_count: int = 60_000_000
    model_row_count: int = 2_000_000
    week_count: int = 52
    variable_names: str = "structured"
    model_kind: str = "prior"
    links: str = "calm"
    inserted_hours: int = 0
    insertion_row_count: int = 30
    variant_factor: float = 1


@dataclass(frozen=True)
class Keys:
    """Meters or sections, in the order of their feeders."""

    ids: Integers
    hashes: Hashes
    feeders: Integers
    nodes: Integers
    # A key's rows before move_times_ms are on its former node.
    former_nodes: Integers
    move_times_ms: Integers

    def list_stored_keys(self, node: int) -> Integers:
        return np.flatnonzero((self.nodes == node) | (self.former_nodes == node))

    def list_feeder_keys(self, feeders: range) -> Integers:
        return np.arange(*np.searchsorted(self.feeders, [feeders.start, feeders.stop]))


def mix_bits(values: NDArray[Any], salt: int = 0) -> Hashes:
    """The output function of SplitMix64."""
    bits = values.astype(np.uint64)
    bits += np.uint64((salt + 1) * 0x9E3779B97F4A7C15 % 2**64)
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        bits ^= bits >> np.uint64(shift)
        bits *= np.uint64(factor)
    bits ^= bits >> np.uint64(31)
    return bits


def extract_bits(hashes: Hashes, shift: int, bit_count: int) -> Integers:
    return (hashes.view(np.int64) >> shift) & ((1 << bit_count) - 1)


def number_within_groups(group_sizes: Integers) -> Integers:
    """Returns 0, 1, ... for each group in turn."""
    starts = np.cumsum(group_sizes) - group_sizes
    return np.arange(group_sizes.sum()) - np.repeat(starts, group_sizes)


def draw_unique_ids(random: np.random.Generator, count: int, base: int) -> Integers:
    """Returns sparse ids from `base` to at most twice `base`, in random order."""
    gaps = random.integers(1, max(2, base // count), count)
    return random.permutation(base + np.cumsum(gaps))


class Grid:
    def __init__(self, bundle: Path) -> None:
        definition = json.loads((bundle / DEFINITION_FILE).read_text())
        self.options = GridOptions(**definition["options"])
        self.names: list[str] = definition["names"]
        self.neighbours: list[list[int]] = definition["neighbours"]
        self.control_centres: list[int] = definition["control_centres"]
        self.homes: dict[str, int] = definition["homes"]
        self.row_counts = np.array(definition["row_counts"])
        self.regions = np.array(definition["regions"])
        # The node that supplies each node, or -1 for the first node of a region.
        self.suppliers: list[int] = definition["suppliers"]
        self.region_count = int(self.regions.max()) + 1
        self.hour_count = HOURS_PER_WEEK * self.options.week_count
        self.start_time = HISTORY_END - timedelta(hours=self.hour_count)

        meter_counts = np.maximum(4, self.row_counts // self.hour_count)
        self.feeder_counts = np.maximum(2, meter_counts // METERS_PER_FEEDER)
        self.feeder_nodes = np.repeat(np.arange(len(self.names)), self.feeder_counts)
        self.meters = self.draw_keys(1, meter_counts, 10**11)
        section_counts = np.maximum(6, meter_counts // METERS_PER_SECTION)
        self.sections = self.draw_keys(2, section_counts, 10**8)
        self.weekly_row_counts = {
            "readings": np.full(len(self.meters.ids), HOURS_PER_WEEK),
            "faults": self.draw_weekly_row_counts(3),
            "switch_states": self.draw_weekly_row_counts(4),
        }

    def create_random(self, *stream: int) -> np.random.Generator:
        return np.random.default_rng([self.options.seed, *stream])

    def get_keys(self, table: str) -> Keys:
        """Each section has one switch."""
        return self.meters if table == "readings" else self.sections

    def draw_keys(self, stream: int, counts: Integers, base_id: int) -> Keys:
        random = self.create_random(stream)
        nodes = np.repeat(np.arange(len(counts)), counts)
        first_feeders = np.cumsum(self.feeder_counts) - self.feeder_counts
        feeders = (
            first_feeders[nodes]
            + number_within_groups(counts) * self.feeder_counts[nodes] // counts[nodes]
        )
        former_nodes = nodes.copy()
        is_moved = random.integers(100, size=len(nodes)) < MOVED_KEY_PERCENT
        former_nodes[is_moved] = self.draw_neighbours(random, nodes[is_moved])
        ids = draw_unique_ids(random, len(nodes), base_id)
        move_times_ms = random.integers(self.hour_count * HOUR_MS, size=len(nodes))
        hashes = mix_bits(ids, self.options.seed)
        return Keys(ids, hashes, feeders, nodes, former_nodes, move_times_ms)

    def draw_neighbours(self, random: np.random.Generator, nodes: Integers) -> Integers:
        degrees = np.array(list(map(len, self.neighbours)))
        offsets = (np.cumsum(degrees) - degrees)[nodes] + random.integers(
            degrees[nodes]
        )
        return np.asarray(np.concatenate(self.neighbours)[offsets])

    def draw_weekly_row_counts(self, stream: int) -> Integers:
        nodes = self.sections.nodes
        levels = self.create_random(stream).choice(ACTIVITY_LEVELS, len(nodes))
        totals = np.bincount(nodes, levels).astype(np.int64) * self.options.week_count
        return np.asarray(
            np.maximum(1, levels * self.row_counts[nodes] // totals[nodes])
        )


@functools.cache
def load_grid(bundle: Path) -> Grid:
    return Grid(bundle)


def is_full_size(bundle: Path) -> bool:
    return (bundle / DEFINITION_FILE).exists()


def divide_into_regions(mesh: Mesh, region_count: int) -> tuple[list[int], list[int]]:
    """Grows connected regions in turns, from distant nodes. Returns each node's region and supplier."""
    roots = [0]
    while len(roots) < region_count:
        roots.append(int(mesh.latencies[roots].min(axis=0).argmax()))
    regions = {root: region for region, root in enumerate(roots)}
    suppliers = dict.fromkeys(roots, -1)
    frontiers = [[(root, other) for other in mesh.graph[root]] for root in roots]
    while any(frontiers):
        for region, frontier in enumerate(frontiers):
            frontier[:] = [link for link in frontier if link[1] not in regions]
            if frontier:
                supplier, node = frontier.pop(0)
                regions[node], suppliers[node] = region, supplier
                frontier += [(node, other) for other in mesh.graph[node]]
    nodes = range(mesh.node_count)
    return [regions[node] for node in nodes], [suppliers[node] for node in nodes]


def draw_link_qualities(path: Path, options: GridOptions) -> None:
    """Rewrites the topology at `path`. The nodes ignore jitter_ms and loss_percent, which the relay applies."""
    topology, random = (
        json.loads(path.read_text()),
        np.random.default_rng([options.seed, 12]),
    )
    links = topology["links"]
    for rank, index in enumerate(random.permutation(len(links))):
        percent = 100 * rank / len(links) if options.links == "real" else 100
        links[index]["loss_percent"] = 0
        if percent < SATELLITE_PERCENT:
            links[index] |= {"latency_ms": 25, "loss_percent": 1}
        elif percent < SATELLITE_PERCENT + CELLULAR_PERCENT:
            rate = 10_000 * int(random.integers(50, 201))
            links[index] |= {
                "latency_ms": 40,
                "jitter_ms": 20,
                "bandwidth_bps": rate,
                "loss_percent": 0.5,
            }
    path.write_text(json.dumps(topology))


def define_grid(bundle: Path, options: GridOptions) -> None:
    """Adds schema.sql and DEFINITION_FILE to a bundle with a topology.json."""
    mesh = Mesh(bundle / "topology.json")
    random = np.random.default_rng([options.seed, 0])
    row_counts = np.geomspace(
        options.min_row_count, options.max_row_count, mesh.node_count
    )
    region_count = max(2, min(MAX_REGION_COUNT, mesh.node_count // 4))
    regions, suppliers = divide_into_regions(mesh, region_count)
    by_degree = sorted(
        random.permutation(mesh.node_count).tolist(), key=mesh.graph.degree
    )
    # A hub, and two well-connected ordinary nodes. The back offices have the fewest links.
    centres = [
        by_degree[-1 - index * len(by_degree) // 8]
        for index in range(CONTROL_CENTRE_COUNT)
    ]
    homes = dict.fromkeys(["regions", "substations", "observations"], centres[0]) | {
        "meter_registry": by_degree[0],
        "invoices": by_degree[1],
        "tariffs": by_degree[1],
        "work_orders": by_degree[len(by_degree) // 4],
    }
    schema = Path(__file__).with_name("schema.sql").read_text()
    (bundle / "schema.sql").write_text(
        schema.format_map({table: mesh.names[home] for table, home in homes.items()})
    )
    definition = {
        "options": asdict(options),
        "names": mesh.names,
        "neighbours": [sorted(mesh.graph[node]) for node in range(mesh.node_count)],
        "control_centres": centres,
        "homes": homes,
        "row_counts": random.permutation(row_counts).round().astype(int).tolist(),
        "regions": regions,
        "suppliers": suppliers,
    }
    if options.links != "calm":
        draw_link_qualities(bundle / "topology.json", options)
    (bundle / DEFINITION_FILE).write_text(json.dumps(definition))
